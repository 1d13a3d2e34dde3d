// Gathering the entries of a load into chunks, which the native library stores.

import { refuseNesting } from "./call.js";
import { PartlyLoadedError, TesselError } from "./errors.js";
import { snapshot } from "./msgpack.js";

const FIRST_CHUNK = 64;

type Entry = readonly [unknown, unknown];

/** Stores one chunk, and gives how many entries the next should have. */
type Store = (keys: unknown[], values: unknown[]) => Promise<number>;

/** @internal */
export function keysAndValues(entries: Iterable<Entry>): [unknown[], unknown[]] {
  const [keys, values]: [unknown[], unknown[]] = [[], []];
  for (const entry of entries) {
    if (!Array.isArray(entry) || entry.length !== 2) {
      throw new TesselError("Misuse", "an entry must be an array of a key and a value");
    }
    keys.push(entry[0]);
    values.push(entry[1]);
  }
  return [keys, values];
}

/** @internal See `Tessel.load`. */
export async function load(
  entries: Iterable<Entry> | AsyncIterable<Entry>,
  store: Store,
  progress?: (loaded: number) => unknown,
): Promise<number> {
  let [loaded, length] = [0, FIRST_CHUNK];
  const chunk: Entry[] = [];
  const flush = async () => {
    length = await storeInParts(chunk, store);
    loaded += chunk.splice(0).length;
    await progress?.(loaded);
  };
  try {
    refuseNesting();
    // A generator may refill one row, so each entry is copied as it comes.
    // To await each entry of a plain iterable would cost more than to store it.
    if (Symbol.asyncIterator in entries) {
      for await (const entry of entries) if (chunk.push(snapshot(entry)) === length) await flush();
    } else {
      for (const entry of entries) if (chunk.push(snapshot(entry)) === length) await flush();
    }
    if (chunk.length > 0) await flush();
    return loaded;
  } catch (error) {
    if (error instanceof TesselError) throw new PartlyLoadedError(loaded, error);
    if (error instanceof PartlyLoadedError && error.inDoubt.length > 0) {
      throw new PartlyLoadedError(loaded, error.cause, error.inDoubt);
    }
    if (error instanceof Error) Reflect.set(error, "loaded", loaded);
    throw error;
  }
}

async function storeInParts(chunk: Entry[], store: Store): Promise<number> {
  try {
    return await store(...keysAndValues(chunk));
  } catch (error) {
    const half = chunk.length >> 1;
    if (!(error instanceof TesselError && error.code === "TooLarge" && half > 0)) throw error;
    await storeInParts(chunk.slice(0, half), store);
    return storeInParts(chunk.slice(half), store);
  }
}
