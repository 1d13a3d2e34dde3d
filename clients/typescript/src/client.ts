import { nameOf } from "./call-names.js";
import { Call, refuseNesting } from "./call.js";
import { PartlyAlteredError, PartlyLoadedError, TesselError, stillInDoubt } from "./errors.js";
import "./classes.js";
import { Feed } from "./feed.js";
import { FloatsRead } from "./floats.js";
import { claimOf } from "./jobs.js";
import { type Handle, type Kind, ofKind } from "./handle.js";
import type { TMap } from "./maps.js";
import { Later, type Results, itemOf, received } from "./later.js";
import { load } from "./load.js";
import { Connection, askProcess } from "./native.js";
import type { Alteration, TOrderedMap } from "./ordered.js";
import { runs } from "./run.js";
import type { Body } from "./tx.js";
import { withSpellings } from "./spellings.js";

/** When a call is to stop waiting. */
export interface Options {
  /** Aborting it ends the call with `Cancelled`, whose `cause` is the signal's reason. */
  signal?: AbortSignal;
  /** After this many milliseconds the call ends with `Timeout`. */
  timeout?: number;
}

/** The calls that each signal would cancel. One listener serves any number of them. */
const cancellations = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * The number that `codeOf` gave to each body's source. Only generated code could make this map
 * reach its limit.
 */
const codes = new Map<string, number>();
const MAX_CODES = 10_000;

/**
 * A connection to a cluster, which any number of tasks may use at once. If its node goes away it
 * connects to another, and its transactions carry on.
 */
export class Tessel {
  readonly #connection = new Connection();
  #home = 0;

  private constructor() {}

  /** Connects to one of `addresses` that answers, or with none to `$TESSEL_ADDRESS`. */
  static async connect(addresses: string | string[] = [], options?: Options): Promise<Tessel> {
    const tessel = new Tessel();
    try {
      tessel.#home = await tessel.#ask(options, "connect", ...[addresses].flat());
      return tessel;
    } catch (error) {
      await tessel.close();
      throw error;
    }
  }

  /**
   * Has this process use TLS, with a folder from `tessel certs`, in place of `$TESSEL_TLS`. Call it
   * before the first connection.
   */
  static useIdentity(folder: string): void {
    askProcess("use_identity", folder);
  }

  /** The host on which variables are made, unless `tx.on` names another. */
  get home(): number {
    return this.#home;
  }

  /**
   * Runs `body` as one transaction, and resolves to its result once that is on disk.
   *
   * The body may run many times, so it should do nothing but use `tx`. If it throws, or returns
   * without awaiting an operation, nothing is applied. A timeout, an abort or `close` that comes
   * while a commit is on its way gives an `InDoubtError`, and so may an operator's declaring this
   * process gone. Every other error applied nothing.
   *
   * `tessel top` and metrics show the call under `name`. By default that is the body's name, or else
   * where the body was first run from. A name is for a kind of call, so put no id in it.
   */
  atomically<T>(body: Body<T>, options?: Options & { name?: string }): Promise<T> {
    const code = codeOf(body);
    return this.#run(body, options, "begin", code, options?.name ?? nameOf(body, code));
  }

  /**
   * Runs `read` once, on one state of the whole cluster. That state has every commit that returned
   * before this call.
   *
   * Any function that only reads can take the snapshot for its `tx`. It takes no locks and has no
   * limit of size, and can `scan` whole collections. Since `read` never runs again, it may have side
   * effects. Reads fail with `SnapshotLost` after `lifetime` milliseconds (five minutes unless given,
   * and an hour at most), if a node that has part of the snapshot fails, or if the snapshot keeps too
   * much memory that has since been overwritten.
   */
  snapshot<T>(read: Body<T>, options?: Options & { lifetime?: number }): Promise<T> {
    const outsideAnyRun: Body<T> = (snapshot) => runs.exit(read, snapshot);
    return this.#run(outsideAnyRun, options, "snapshot", seconds({ timeout: options?.lifetime }));
  }

  #run<T>(
    body: Body<T>,
    options: Options | undefined,
    verb: string,
    ...rest: unknown[]
  ): Promise<T> {
    return new Promise((resolve, reject) => {
      const token = this.#connection.newToken();
      refuseNesting();
      const stopWatching = this.#watch(options?.signal, token);
      const caller = {
        resolve: (value: T) => (stopWatching?.(), resolve(value)),
        reject: (error: unknown) => (stopWatching?.(), reject(withCause(error, options))),
      };
      const call = new Call(this.#connection, token, body, caller, options);
      call.isSnapshot = verb === "snapshot";
      this.#connection.start([verb, seconds(options), ...rest], call, token);
    });
  }

  /**
   * Inserts any number of entries, in many transactions, and resolves to how many there were.
   *
   * Now and then it tells `progress` how many of the first entries are on disk. A load is not atomic.
   * If it fails, those entries stay, and so may some later ones. It is safe to go on from that count,
   * which any error has as `loaded`. In place of a `TesselError` it throws a `PartlyLoadedError`.
   * If a key comes twice, its last value wins.
   */
  async load<K, V>(
    map: TMap<K, V>,
    entries: Iterable<readonly [K, V]> | AsyncIterable<readonly [K, V]>,
    options?: Options & { progress?: (loaded: number) => unknown },
  ): Promise<number> {
    const start = performance.now();
    const store = (keys: unknown[], values: unknown[]) => {
      const timeout = options?.timeout && options.timeout - (performance.now() - start);
      const args = new FloatsRead().restore("map.insert_many", [map, keys, values]);
      return this.#ask<number>(
        { ...options, timeout },
        "load",
        ...withSpellings("map.insert_many", args),
      );
    };
    return load(entries, store, options?.progress);
  }

  /**
   * Changes an ordered map while it is in use, and resolves to whether there was anything to do.
   *
   * If a record does not fit, `Misuse` names it, and the map stays as it was. After a
   * `PartlyAlteredError` the alteration may be under way. Then make the same call again, or resume
   * or cancel it.
   */
  async alter<K, V>(
    map: TOrderedMap<K, V>,
    alteration: Alteration<V>,
    options?: Options,
  ): Promise<boolean> {
    refuseNesting();
    const given = Object.entries(alteration).filter(([, value]) => value !== undefined);
    const snakeCase = (name: string) => name.replace(/[A-Z]/g, (it) => `_${it.toLowerCase()}`);
    const changes = Object.fromEntries(given.map(([name, value]) => [snakeCase(name), value]));
    return this.#ask<boolean>(options, "alter", map, changes);
  }

  /**
   * Opens the consumer with this name, to follow the changes `of` some variables, or else of
   * everything. A new consumer starts now, and any other at its saved position. With `null` for a
   * name it saves nothing.
   *
   * Each host keeps up to `keepBytes` of changes for a consumer (256 MiB unless given). It fails
   * with `FeedLost` if it falls further behind, or is opened again elsewhere.
   */
  async feed(
    name: string | null,
    of: Handle[] = [],
    options?: Options & { keepBytes?: number },
  ): Promise<Feed> {
    refuseNesting();
    const number = await this.#ask<number>(options, "feed.open", name, of, options?.keepBytes);
    return new Feed(this.#ask.bind(this), number);
  }

  /** Ends the consumer with this name, if there is one, so that nothing is kept for it. */
  async dropFeed(name: string, options?: Options): Promise<void> {
    refuseNesting();
    await this.#ask(options, "feed.drop", name);
  }

  /** The hosts that variables can be made on. */
  hosts(options?: Options): Promise<number[]> {
    return this.#ask(options, "hosts");
  }

  /** Makes a new, empty host, for variables that are used together. It is never deleted. */
  newHost(options?: Options): Promise<number> {
    return this.#ask(options, "new_host");
  }

  /**
   * Whether the commit of an `InDoubtError` was applied. Any process may ask, and gets a
   * `ForgottenError` if the process that made the commit has been gone for some minutes.
   */
  resolve(id: string, options?: Options): Promise<boolean> {
    return this.#ask<boolean>(options, "resolve", id).catch(stillInDoubt(id));
  }

  /**
   * As `resolve`, but gives `null` if the commit was not applied, and otherwise its `Later`s, in the
   * order in which the body made them.
   */
  async resolveWithResults(id: string, options?: Options): Promise<Later<unknown>[] | null> {
    const results = await this.#ask<Results | null>(options, "resolve_with_results", id).catch(
      stillInDoubt(id),
    );
    return (
      results && received(results).map((it) => new Later<unknown>(0, it[2] ? claimOf : itemOf, it))
    );
  }

  /** A reference as text, which keeps its variable for `milliseconds` whoever else holds it. */
  export(handle: Handle, milliseconds: number, options?: Options): Promise<string> {
    return this.#ask(options, "export", handle, milliseconds / 1000);
  }

  /** The handle that was exported as `text`. Fails with `NotFound` once that has expired. */
  async import<H extends Handle>(text: string, kind: Kind<H>, options?: Options): Promise<H> {
    const [handle, hold] = await this.#ask<[Handle, number]>(options, "import", text);
    askProcess("release", hold);
    return ofKind(handle, kind);
  }

  /** Ends the connection. Calls that are waiting fail with `Closed` or an `InDoubtError`. */
  close(): Promise<void> {
    return this.#connection.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Makes a request that is not part of a transaction. */
  async #ask<T>(options: Options | undefined, verb: string, ...args: unknown[]): Promise<T> {
    const token = this.#connection.newToken();
    const stopWatching = this.#watch(options?.signal, token);
    try {
      return await this.#connection.ask([verb, seconds(options), ...args], token);
    } catch (error) {
      throw withCause(error, options);
    } finally {
      stopWatching?.();
    }
  }

  /** Has `signal` cancel the request `token`, until the function that this returns is called. */
  #watch(signal: AbortSignal | undefined, token: number): (() => void) | undefined {
    if (!signal) return;
    if (signal.aborted) {
      throw withCause(new TesselError("Cancelled", "the call was cancelled"), { signal });
    }
    const calls = cancellations.get(signal) ?? new Set();
    if (!cancellations.has(signal)) {
      cancellations.set(signal, calls);
      signal.addEventListener("abort", () => calls.forEach((cancel) => cancel()));
    }
    // This fails only if the connection is closed, which ends every wait too.
    const cancel = () => void this.#connection.ask(["cancel", token]).catch(() => {});
    calls.add(cancel);
    return () => calls.delete(cancel);
  }
}

/**
 * Under overload, the calls of different bodies take turns. JavaScript cannot tell which closures
 * share their code, so the source stands for it. Bodies beyond `MAX_CODES` share one turn.
 */
function codeOf(body: Body<unknown>): number {
  const source = String(body);
  const known = codes.get(source);
  if (known !== undefined || codes.size === MAX_CODES) return known ?? 0;
  return codes.set(source, codes.size + 1).size;
}

function seconds(options?: Options): number | undefined {
  return options?.timeout === undefined ? undefined : options.timeout / 1000;
}

function withCause(error: unknown, options?: Options): unknown {
  if (error instanceof PartlyLoadedError || error instanceof PartlyAlteredError) {
    withCause(error.cause, options);
  }
  if (error instanceof TesselError && error.code === "Cancelled") {
    error.cause ??= options?.signal?.reason;
  }
  return error;
}
