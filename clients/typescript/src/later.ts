// The results of operations that a host runs at the commit.

import { TesselError, UndecodableError } from "./errors.js";
import type { Handle } from "./handle.js";
import { askProcess, readReply } from "./native.js";
import type { Scope } from "./scope.js";

/**
 * @internal One result, as the native library gives it. The handles keep the item's variables until
 * it is decoded. A claim has tries, and its lease is the first handle.
 */
export type Result = [
  number: number,
  item: Uint8Array,
  tries: number,
  handles: Handle[],
  id: string,
];

/** @internal The results of one commit. */
export type Results = [results: Result[], cluster: unknown, hold: number];

/** Has `addLater` retry while its sum would be outside a range, or `checkField` while its field is. */
export interface Guard {
  min?: number | bigint;
  max?: number | bigint;
}

/**
 * The result of `tx.takeLater`, `tx.claimLater` or `addLater`. The body can store it, as by
 * `writeResult`, or return it, but cannot look at it. So no key is held while the body runs, and any
 * number of transactions can share one queue or number.
 *
 * Such an operation means just what reading and then writing would. It is fastest if the body does
 * its other reads first, and if its operations are all on one host.
 */
export class Later<T> {
  /** @internal */
  readonly number: number;
  /** @internal */
  result?: Result;
  readonly #decode: (result: Result) => T;

  /** @internal */
  constructor(number: number, decode: (result: Result) => T, result?: Result) {
    this.number = number;
    this.result = result;
    this.#decode = decode;
  }

  /**
   * The result. This throws `Misuse` unless its transaction has committed. An item that JavaScript
   * cannot hold throws an `UndecodableError`, which has it. It has been taken all the same.
   */
  get(): T {
    const result = this.#committed();
    try {
      return this.#decode(result);
    } catch (error) {
      throw error instanceof TesselError ? new UndecodableError(error, this) : error;
    }
  }

  /** The item, job or sum as MessagePack, for a value that JavaScript cannot hold. */
  bytes(): Uint8Array {
    // The item is a reply, which starts with a byte for its array and one for nil.
    return new Uint8Array(this.#committed()[1].subarray(2));
  }

  #committed(): Result {
    if (this.result) return this.result;
    const why = "a `Later` has no result until its transaction has committed";
    throw new TesselError("Misuse", `${why}; return it from the body`);
  }
}

/** @internal */
export function itemOf<T>([, item]: Result): T {
  return readReply(Buffer.from(item), 0) as T;
}

/** @internal Makes a request whose result comes with the commit. */
export function askLater<T>(
  scope: Scope,
  verb: string,
  args: readonly unknown[],
  decode = itemOf<T>,
): Promise<Later<T>> {
  return scope.ask(verb, args, (number: number) => {
    const later = new Later(number, decode);
    scope.expect(number, (result) => (later.result = result));
    return later;
  });
}

/** @internal The number of a result, which a program without types may not have awaited. */
export function numberOf(later: Later<unknown>): number {
  if (later instanceof Later) return later.number;
  throw new TesselError("Misuse", "that is not the result of an operation; await the operation");
}

/** @internal Their handles have been decoded, so the reply's own hold is released. */
export function received([results, , hold]: Results): Result[] {
  if (hold) askProcess("release", hold);
  return results;
}
