import { refuseNesting } from "./call.js";
import type { Options } from "./client.js";
import { InDoubtError } from "./errors.js";
import { noteChanged } from "./floats.js";
import { readReply } from "./native.js";
import type { Tx } from "./tx.js";

/** Makes a request that is not part of a transaction. */
type Ask = <T>(options: Options | undefined, verb: string, ...args: unknown[]) => Promise<T>;

/** The kinds of change. */
export type Op = "create" | "set" | "remove" | "put" | "take" | "reclaim";

type ChangeReply = [string, Op, Uint8Array, string | null, Uint8Array, Uint8Array];

const decodeReply = (bytes: Uint8Array): unknown => readReply(Buffer.from(bytes), 0);

/** What one committed transaction did to the variables that a feed follows. */
export interface Transaction {
  /** Save this once the transaction has been dealt with. Positions sort as text. */
  position: string;
  /** When it committed, by its hosts' clocks. */
  time: Date;
  changes: Change[];
}

/** One change to one variable. A handle inside it may already have been reclaimed. */
export class Change<K = any, V = any> {
  /** The `id` of the handle that is followed. */
  readonly variable: string;
  readonly op: Op;
  /** The counter field of a record, if nothing else in that record has changed. */
  readonly field: string | null;
  readonly #reply: ChangeReply;

  /** @internal */
  constructor(reply: ChangeReply) {
    [this.variable, this.op, , this.field] = this.#reply = reply;
  }

  /** A map's key, an array's index, or a number for an item of a bag or queue. Otherwise `null`. */
  get key(): K {
    return decodeReply(this.#reply[2]) as K;
  }

  /** The new value or count, or the item that was put or taken. */
  get value(): V {
    return this.#decode(this.#reply[4], false);
  }

  /** What was set over or removed. */
  get old(): V | null {
    return this.#decode(this.#reply[5], true);
  }

  #decode(reply: Uint8Array, isOld: boolean): V {
    const value = decodeReply(reply);
    noteChanged(this.variable, () => this.key, isOld);
    return value as V;
  }
}

/** A consumer that is open, from `Tessel.feed`. Use `for await` to get each transaction. */
export class Feed {
  readonly #ask: Ask;
  readonly #number: number;
  /** What an iteration has fetched and not yet yielded, last first, and the position before. */
  #unread: Transaction[] = [];
  #readTo = "";
  /** The number of their batch. The library keeps each batch until it is asked for the next. */
  #batch = 0;

  /** @internal */
  constructor(ask: Ask, number: number) {
    this.#ask = ask;
    this.#number = number;
  }

  /** Waits for the next transactions, through outages too. A timeout or an abort loses nothing. */
  async next(options?: Options): Promise<Transaction[]> {
    refuseNesting();
    const start = performance.now();
    while (this.#unread.length === 0) {
      // Another reader may get the batch, and the time must not start again then.
      const timeout = options?.timeout && options.timeout - (performance.now() - start);
      await this.#fetch({ ...options, timeout }, this.#batch + 1);
    }
    return this.#unread.splice(0).reverse();
  }

  /** Waits for a batch with at least this number, keeps it if it is new, and gives the position. */
  async #fetch(options: Options | undefined, wanted: number): Promise<string> {
    const [batch, before, after, transactions] = await this.#ask<
      [number, string, string, [string, number, ChangeReply[]][]]
    >(options, "feed.batch", this.#number, this.#batch, wanted);
    if (batch > this.#batch) {
      [this.#batch, this.#readTo] = [batch, before];
      this.#unread = transactions.reverse().map(([position, seconds, changes]) => ({
        position,
        time: new Date(1000 * seconds),
        changes: changes.map((change) => new Change(change)),
      }));
    }
    return this.#unread.length > 0 ? this.#readTo : after;
  }

  /** Every transaction up to here has been returned. It advances while nothing changes, too. */
  async position(): Promise<string> {
    return this.#fetch(undefined, 0);
  }

  /** Records that the consumer is done up to `position`, and is to resume there. */
  async save(position: string, options?: Options): Promise<void> {
    refuseNesting();
    await this.#ask(options, "feed.save", this.#number, position);
  }

  /** As `save`, as part of a transaction. */
  saveIn(tx: Tx, position: string): Promise<void> {
    return tx.scope.ask("save_feed", [this.#number, position]);
  }

  /** Saves `position` and goes on from there. It may be a snapshot's, or be kept elsewhere. */
  async seek(position: string, options?: Options): Promise<void> {
    refuseNesting();
    try {
      await this.#ask(options, "feed.seek", this.#number, position);
    } catch (error) {
      // They may be on the wrong side of the position.
      if (error instanceof InDoubtError) this.#unread = [];
      throw error;
    }
    await this.#fetch(undefined, 0);
  }

  /** Stops reading. A consumer that has a name stays, until `Tessel.dropFeed`. */
  async close(): Promise<void> {
    await this.#ask(undefined, "feed.close", this.#number);
  }

  /** It never fails, since that would hide the block's own error, which may be a doubt. */
  [Symbol.asyncDispose](): Promise<void> {
    return this.close().catch(() => {});
  }

  async *[Symbol.asyncIterator](): AsyncIterator<Transaction> {
    for (;;) {
      refuseNesting();
      while (this.#unread.length === 0) await this.#fetch(undefined, this.#batch + 1);
      const transaction = this.#unread.pop()!;
      this.#readTo = transaction.position;
      yield transaction;
    }
  }
}
