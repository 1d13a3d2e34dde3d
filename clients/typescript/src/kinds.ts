// The kinds of variable. What each operation does is decided in the native library.
//
// An operation that returns a promise must be awaited. Any other takes effect when it is called.

import { TesselError } from "./errors.js";
import { Handle } from "./handle.js";
import type { Claim } from "./jobs.js";
import { type Guard, type Later, askLater, itemOf, numberOf } from "./later.js";
import { askProcess } from "./native.js";
import { scopeOf } from "./scope.js";
import type { Tx } from "./tx.js";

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
    const scope = scopeOf(tx);
    // Another task may write it before the reply is used, so the first read only fetches it.
    const write = () => this.write(tx, change(scope.now("var.reread", this)));
    return scope.track(this.read(tx).then(() => scope.alone(write)));
  }

  /** Sets it to the result of one of this attempt's operations. For a claim, that is its job. */
  writeResult(tx: Tx, result: Later<T> | Later<Claim<T>>): Promise<void> {
    return scopeOf(tx).ask("var.write_result", [this, numberOf(result)]);
  }

  /**
   * Adds to its integer and gives the sum, or retries if `guard` does not allow that. Its host adds as
   * it commits, so such transactions never conflict. See `Later`.
   *
   * The sum has the type of `amount`. One that is not a safe integer, or for a `bigint` that needs more
   * than 64 bits, fails the transaction with `Overflow`.
   */
  addLater(tx: Tx, amount: number, guard?: Guard): Promise<Later<number>>;
  addLater(tx: Tx, amount: bigint, guard?: Guard): Promise<Later<bigint>>;
  addLater(tx: Tx, amount: number | bigint, guard?: Guard): Promise<Later<number | bigint>> {
    return this.addToFieldLater(tx, [], amount as number, guard);
  }

  /**
   * As `addLater`, for a field of the record that it holds. `path` has the field's name, after those of
   * any fields that lead to it.
   */
  addToFieldLater(
    tx: Tx,
    path: readonly string[],
    amount: number,
    guard?: Guard,
  ): Promise<Later<number>>;
  addToFieldLater(
    tx: Tx,
    path: readonly string[],
    amount: bigint,
    guard?: Guard,
  ): Promise<Later<bigint>>;
  addToFieldLater(
    tx: Tx,
    path: readonly string[],
    amount: number | bigint,
    guard?: Guard,
  ): Promise<Later<number | bigint>> {
    const args = [this, amount, path, guard?.min ?? null, guard?.max ?? null];
    if (typeof amount === "bigint") {
      return askLater(scopeOf(tx), "var.add_later", args, (it) => BigInt(itemOf<bigint>(it)));
    }
    args.push(Number.MIN_SAFE_INTEGER, Number.MAX_SAFE_INTEGER);
    return askLater(scopeOf(tx), "var.add_later", args);
  }
}

/**
 * A variable for a setting, which many transactions read and few write. Each host has a copy, so a
 * read adds no host to its transaction. A write needs all those hosts.
 */
export class TCopied<T> extends Handle {
  readonly kind = "copied";

  /** Its value. The first attempt after a change may get the old value, and is then rerun. */
  read(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("copied.read", [this]);
  }

  /** Sets every copy, if the transaction commits. */
  write(tx: Tx, value: T): Promise<void> {
    return scopeOf(tx).ask("copied.write", [this, value]);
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

  /** Adds an item when it is due, by a new timer. */
  putLater(tx: Tx, item: T, due: Due): TTimer {
    return scopeOf(tx).now("bag.put_later", this, item, dueArgument(due));
  }

  /** Removes the oldest free item, or retries if there is none. */
  take(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("bag.take", [this]);
  }

  /** How many items it holds. This conflicts with every put and take. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("bag.len", [this]);
  }

  /** Puts the result of one of this attempt's operations. For a claim, that is its job. */
  putResult(tx: Tx, result: Later<T> | Later<Claim<T>>): Promise<void> {
    return scopeOf(tx).ask("bag.put_result", [this, numberOf(result)]);
  }
}

/** A bag that makes producers wait while it is full. */
export class TBoundedBag<T> extends Handle {
  readonly kind = "bounded-bag";

  /** Adds an item, or retries if the bag is full. */
  put(tx: Tx, item: T): Promise<void> {
    return scopeOf(tx).ask("bounded-bag.put", [this, item]);
  }

  /** Adds an item when it is due and there is room, by a new timer. */
  putLater(tx: Tx, item: T, due: Due): TTimer {
    return scopeOf(tx).now("bounded-bag.put_later", this, item, dueArgument(due));
  }

  /** Removes the oldest free item, or retries if there is none. */
  take(tx: Tx): Promise<T> {
    return scopeOf(tx).ask("bounded-bag.take", [this]);
  }

  /** How many items it holds. This conflicts with every put and take. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("bounded-bag.len", [this]);
  }

  /** The most items that it can hold. */
  get capacity(): number {
    return this.describe()[3];
  }

  /** Puts the result of one of this attempt's operations. For a claim, that is its job. */
  putResult(tx: Tx, result: Later<T> | Later<Claim<T>>): Promise<void> {
    return scopeOf(tx).ask("bounded-bag.put_result", [this, numberOf(result)]);
  }
}

/** Items in a strict order, first in and first out. Two transactions that both pop conflict. */
export class TQueue<T> extends Handle {
  readonly kind = "queue";

  /** Adds an item at the back, or retries if the queue is full. */
  push(tx: Tx, item: T): Promise<void> {
    return scopeOf(tx).ask("queue.push", [this, item]);
  }

  /** Adds an item when it is due and there is room, by a new timer. */
  putLater(tx: Tx, item: T, due: Due): TTimer {
    return scopeOf(tx).now("queue.put_later", this, item, dueArgument(due));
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

  /** Pushes the result of one of this attempt's operations. For a claim, that is its job. */
  pushResult(tx: Tx, result: Later<T> | Later<Claim<T>>): Promise<void> {
    return scopeOf(tx).ask("queue.push_result", [this, numberOf(result)]);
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

/** Like a `TArray`, but its elements are spread round-robin over several hosts. */
export class TSpreadArray<E extends TVar<any> | TCounter> extends Handle {
  readonly kind = "spread-array";

  /** How many elements it has, which never changes. */
  get length(): number {
    return this.describe()[3];
  }

  /** A handle on one element. Only a connection's first use of the array sends a message. */
  at(tx: Tx, index: number): Promise<E> {
    return scopeOf(tx).ask("spread-array.at", [this, index]);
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

/**
 * A semaphore: units that transactions wait for and give back. If a process takes a unit and then
 * dies, the unit is lost.
 */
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

/**
 * When a timer fires: some milliseconds after the commit, or at a date. A delay is measured in
 * elapsed time. A date goes by the wall clock of the host's leader.
 */
export type Due = number | Date;

/** What a timer can put an item in. */
export type Target<T> = TBag<T> | TBoundedBag<T> | TQueue<T>;

/**
 * Puts an item in a bag or queue at a later time, exactly once, whatever has been restarted by then.
 *
 * Arming, moving and cancelling a timer are writes like any others. A timer whose target is full
 * waits for room. An armed timer is kept even if no one refers to it.
 */
export class TTimer extends Handle {
  readonly kind = "timer";

  /**
   * Has the timer put `item` in `target` when it is due, in place of whatever it was armed to do.
   * The two must be on one host.
   */
  arm<T>(tx: Tx, target: Target<T>, item: NoInfer<T>, due: Due): void {
    scopeOf(tx).now("timer.arm", this, target, item, dueArgument(due));
  }

  /** Disarms it. Returns whether it was still armed, in which case its item is never delivered. */
  cancel(tx: Tx): Promise<boolean> {
    return scopeOf(tx).ask("timer.cancel", [this]);
  }

  /** Changes when it is due, if it is still armed. Returns whether it was. */
  reschedule(tx: Tx, due: Due): Promise<boolean> {
    return scopeOf(tx).ask("timer.reschedule", [this, dueArgument(due)]);
  }

  /** When it is due, if it is still armed. */
  due(tx: Tx): Promise<Date | undefined> {
    return scopeOf(tx).ask("timer.due", [this], firstDate);
  }
}

/** @internal */
export function safeCount(count: number | bigint): number {
  if (typeof count === "number") return count;
  throw new TesselError("Overflow", `the count ${count} is too large for a number`);
}

/** @internal */
export function firstDate([seconds]: number[]): Date | undefined {
  return seconds === undefined ? undefined : new Date(Math.round(1000 * seconds));
}

/** @internal */
export function dueArgument(due: Due): [base: string, seconds: number] {
  return due instanceof Date ? ["at", due.getTime() / 1000] : ["after", due / 1000];
}
