// The kinds of variable. What each operation does is decided in the native library.
//
// An operation that returns a promise must be awaited. Any other takes effect when it is called.

import { TesselError } from "./errors.js";
import { packed } from "./msgpack.js";
import { askProcess, decoding } from "./native.js";
import { scopeOf } from "./scope.js";
import type { Tx } from "./tx.js";

type Description = [kind: string, id: string, host: number, size: number];

const collected = new FinalizationRegistry((hold: number) => askProcess("release", hold));

/**
 * A reference to a variable, which can be stored inside values. The variable is kept until this
 * object is garbage collected or closed.
 */
export abstract class Handle {
  /** The kind of its variable. */
  abstract readonly kind: string;
  readonly #bytes: Uint8Array;
  #hold?: number;

  /** @internal */
  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
    this.#hold = askProcess<number>("hold", { [packed]: () => bytes });
    collected.register(this, this.#hold, this);
  }

  /** Its name in logs and commands. */
  get id(): string {
    return this.describe()[1];
  }

  /** The host that owns its variable. */
  get host(): number {
    return this.describe()[2];
  }

  /** Whether the two refer to the same variable. */
  equals(other: unknown): boolean {
    return other instanceof Handle && Buffer.compare(this.#bytes, other.#bytes) === 0;
  }

  /** Lets go of the variable now. This object must not be used afterwards. */
  close(): void {
    if (collected.unregister(this)) askProcess("release", this.#hold);
    this.#hold = undefined;
  }

  [Symbol.dispose](): void {
    this.close();
  }

  toString(): string {
    return this.id;
  }

  /** @internal */
  [packed](): Uint8Array {
    if (this.#hold !== undefined) return this.#bytes;
    throw new TesselError("Misuse", `the handle ${this.id} has been closed`);
  }

  /** @internal */
  protected describe(): Description {
    return askProcess("describe", { [packed]: () => this.#bytes });
  }
}

/** A variable that holds any value of up to 1 MiB. A write conflicts with a read. */
export class TVar<T> extends Handle {
  readonly kind = "var";

  /** A copy of its value: to change the variable, write it. */
  read(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("var.read", [this]);
  }

  /** Sets it, if the transaction commits. */
  write(tx: Tx, value: T): void {
    scopeOf(tx).now("var.write", this, value);
  }

  /** Writes what `change` makes of its value. */
  modify(tx: Tx, change: (value: T) => T): Promise<void> {
    return scopeOf(tx).track(this.read(tx).then((value) => this.write(tx, change(value))));
  }
}

/** A count that is never negative, and that many transactions can change at once. */
export class TCounter extends Handle {
  readonly kind = "counter";

  /** Raises the count. */
  add(tx: Tx, amount: number | bigint = 1): void {
    scopeOf(tx).now("counter.add", this, amount);
  }

  /** Lowers the count, or retries if it is less than `amount`. */
  take(tx: Tx, amount: number | bigint = 1): Promise<void> {
    return scopeOf(tx).ask("counter.take", [this, amount]);
  }

  /**
   * As `take`, but saves a round trip by leaving the check to the commit. If the count is short,
   * the body runs again and retries here. The rest of the body must not depend on its success.
   */
  deduct(tx: Tx, amount: number | bigint = 1): Promise<void> {
    return scopeOf(tx).ask("counter.deduct", [this, amount]);
  }

  /** The exact count. This conflicts with every change to it. */
  get(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("counter.get", [this], safeCount);
  }

  /** As `get`, for a count that may be above `Number.MAX_SAFE_INTEGER`. */
  getBigInt(tx: Tx): Promise<bigint> {
    return scopeOf(tx).ask("counter.get", [this], BigInt);
  }
}

/** Items that many transactions can put and take at once. */
export class TBag<T> extends Handle {
  readonly kind = "bag";

  /** Adds an item. */
  put(tx: Tx, item: T): void {
    scopeOf(tx).now("bag.put", this, item);
  }

  /** Removes the oldest free item, or retries if there is none. */
  take(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("bag.take", [this]);
  }

  /** How many items it holds. This conflicts with every put and take. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("bag.len", [this]);
  }
}

/** Items in a strict order, first in and first out. Two transactions that both pop conflict. */
export class TQueue<T> extends Handle {
  readonly kind = "queue";

  /** Adds an item at the back, or retries if the queue is full. */
  push(tx: Tx, item: T): Promise<void> {
    return scopeOf(tx).ask("queue.push", [this, item]);
  }

  /** Removes the item at the front, or retries if there is none. */
  pop(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("queue.pop", [this]);
  }

  /** As `pop`, but leaves the item there. */
  peek(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("queue.peek", [this]);
  }

  /** How many items it holds. This conflicts with every push and pop. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("queue.len", [this]);
  }

  /** The most items that it can hold. */
  get capacity(): number {
    return this.describe()[3] || Infinity;
  }
}

/** Millions of variables or counters under one reference. Its elements conflict separately. */
export class TArray<E extends TVar<any> | TCounter> extends Handle {
  readonly kind = "array";

  /** How many elements it has, which never changes. */
  get length(): number {
    return this.describe()[3];
  }

  /** A handle on one element. This sends no message. */
  at(index: number): E {
    return askProcess("element", this, index);
  }

  *[Symbol.iterator](): Iterator<E> {
    for (let index = 0, length = this.length; index < length; index++) yield this.at(index);
  }
}

/** Where a page of a map starts. */
export type Cursor = number | bigint;

/** Millions of entries. Transactions conflict, and wake each other, only over the same key. */
export class TMap<K, V> extends Handle {
  readonly kind = "map";

  /** The value for `key`, if there is one. */
  get(tx: Tx, key: K): Promise<V | undefined> {
    return scopeOf(tx).ask("map.get", [this, key], first<V>);
  }

  /** The value for `key`, or retries if there is none. */
  waitFor(tx: Tx, key: K): Promise<V> {
    return scopeOf(tx).ask("map.wait_for", [this, key]);
  }

  /** Sets the value for `key`, and returns the value that it replaces. */
  insert(tx: Tx, key: K, value: V): Promise<V | undefined> {
    return scopeOf(tx).ask("map.insert", [this, key, value], first<V>);
  }

  /** Removes `key`, and returns the value that it had. */
  remove(tx: Tx, key: K): Promise<V | undefined> {
    return scopeOf(tx).ask("map.remove", [this, key], first<V>);
  }

  /** How many entries it has. This conflicts with the adding and removing of any key. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("map.len", [this]);
  }

  /** Every entry, in no order. One transaction can read about 200,000. */
  entries(tx: Tx): Promise<[K, V][]> {
    return scopeOf(tx).ask("map.entries", [this]);
  }

  /**
   * Up to about a thousand entries, and where the next page starts unless this is the last. Each
   * page may be read in a transaction of its own.
   */
  page(tx: Tx, from: Cursor | null = null): Promise<[entries: [K, V][], next: Cursor | null]> {
    return scopeOf(tx).ask("map.page", [this, from]);
  }
}

/** A box that holds one value or none: a reply slot, a mailbox, or a token to pass around. */
export class TMVar<T> extends Handle {
  readonly kind = "mvar";

  /** Fills it, or retries if it is full. */
  put(tx: Tx, value: T): Promise<void> {
    return scopeOf(tx).ask("mvar.put", [this, value]);
  }

  /** Empties it and returns what it held, or retries if it is empty. */
  take(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("mvar.take", [this]);
  }

  /** As `take`, but leaves it full. */
  read(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("mvar.read", [this]);
  }

  /** Fills it, in place of whatever it holds. */
  write(tx: Tx, value: T): void {
    scopeOf(tx).now("mvar.write", this, value);
  }

  /** Whether it holds nothing. */
  isEmpty(tx: Tx): Promise<boolean> {
    return scopeOf(tx).ask("mvar.is_empty", [this]);
  }
}

/**
 * A stream of items in a strict order, of which each reader gets every one. Those who use the same
 * handle are one reader, and share its items.
 */
export class TChan<T> extends Handle {
  readonly kind = "chan";

  /** Adds an item for every reader. */
  write(tx: Tx, item: T): Promise<void> {
    return scopeOf(tx).ask("chan.write", [this, item]);
  }

  /** This reader's next item, or retries if it has read them all. */
  read(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("chan.read", [this]);
  }

  /** As `read`, but leaves the item to be read again. */
  peek(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("chan.peek", [this]);
  }

  /** Whether this reader has nothing to read. */
  isEmpty(tx: Tx): Promise<boolean> {
    return scopeOf(tx).ask("chan.is_empty", [this]);
  }

  /** A new reader, which gets what is written from now on. */
  dup(tx: Tx): Promise<TChan<T>> {
    return scopeOf(tx).ask("chan.dup", [this]);
  }

  /** As `dup`, but the new reader also gets what this one has yet to read. */
  fork(tx: Tx): Promise<TChan<T>> {
    return scopeOf(tx).ask("chan.fork", [this]);
  }
}

/** Units that transactions wait for and give back. A unit whose taker dies is lost. */
export class TSem extends Handle {
  readonly kind = "sem";

  /** Takes `units`, or retries if fewer are free. */
  acquire(tx: Tx, units = 1): Promise<void> {
    return scopeOf(tx).ask("sem.wait", [this, units]);
  }

  /** Frees `units`. */
  release(tx: Tx, units = 1): void {
    scopeOf(tx).now("sem.signal", this, units);
  }

  /** How many units are free. This conflicts with every change. */
  available(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("sem.available", [this], safeCount);
  }
}

/** By the number that a stored handle starts with. */
const CLASSES: (new (bytes: Uint8Array) => Handle)[] = [
  TVar,
  TCounter,
  TBag,
  TQueue,
  TArray,
  TArray,
  TMap,
  TMVar,
  TChan,
  TSem,
];

decoding.handle = (bytes) => new CLASSES[bytes[0]!]!(bytes);

/** The class of a kind of handle, such as `TBag<Job>`. */
export type Kind<H extends Handle> = abstract new (...args: never[]) => H;

/** @internal Checks the kind of a handle that was found by name. */
export function ofKind<H extends Handle>(handle: Handle, kind: Kind<H>): H {
  if (handle instanceof kind) return handle;
  throw new TesselError("WrongType", `${handle} is not a ${kind.name}`);
}

/** @internal */
export function safeCount(count: number | bigint): number {
  if (typeof count === "number") return count;
  throw new TesselError("Overflow", `the count ${count} is too large for a number`);
}

function first<V>(found: V[]): V | undefined {
  return found[0];
}
