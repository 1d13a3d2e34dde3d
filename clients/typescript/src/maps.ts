// Maps and record maps.

import { Handle } from "./handle.js";
import { type Due, dueArgument, firstDate } from "./kinds.js";
import type { Guard } from "./later.js";
import { itemsOf } from "./iterators.js";
import { keysAndValues } from "./load.js";
import { scopeOf } from "./scope.js";
import type { Tx } from "./tx.js";

/** Where a page of a map starts. */
export type Cursor = number | bigint;

/** Millions of entries. Transactions conflict, and wake each other, only over the same key. */
export class TMap<K, V> extends Handle {
  readonly kind: "map" | "record-map" | "ordered-map" = "map";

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

  /** The value for each of `keys`, if there is one, in one round trip. */
  getMany(tx: Tx, keys: Iterable<K>): Promise<(V | undefined)[]> {
    const all = itemsOf(scopeOf(tx), keys);
    return scopeOf(tx).ask("map.get_many", [this, all], (found: [number, V][]) => {
      const values = new Array<V | undefined>(all.length).fill(undefined);
      for (const [at, value] of found) values[at] = value;
      return values;
    });
  }

  /**
   * Inserts these in order, in one round trip, and returns how many of their keys are new. For more
   * than fit in a transaction, use `Tessel.load`.
   */
  insertMany(tx: Tx, entries: Iterable<readonly [K, V]>): Promise<number> {
    const [keys, values] = keysAndValues(itemsOf(scopeOf(tx), entries));
    const count = (replaced: unknown[]) => keys.length - replaced.length;
    return scopeOf(tx).ask("map.insert_many", [this, keys, values], count);
  }

  /** Removes `key`, and returns the value that it had. */
  remove(tx: Tx, key: K): Promise<V | undefined> {
    return scopeOf(tx).ask("map.remove", [this, key], first<V>);
  }

  /**
   * Has the map's host remove `key` once it is due. Returns whether there is such a key. To insert the
   * key again ends its expiry.
   */
  expire(tx: Tx, key: K, due: Due): Promise<boolean> {
    return scopeOf(tx).ask("map.expire", [this, key, dueArgument(due)]);
  }

  /** When `key` is due to be removed, if it is there and has an expiry. */
  expires(tx: Tx, key: K): Promise<Date | undefined> {
    return scopeOf(tx).ask("map.expires", [this, key], firstDate);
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
   * page may be read in a transaction of its own. A page of a spread map may be empty though it is
   * not the last.
   */
  page(tx: Tx, from: Cursor | null = null): Promise<[entries: [K, V][], next: Cursor | null]> {
    return scopeOf(tx).ask("map.page", [this, from]);
  }
}

/** The names of the fields of `V` that could be counters. */
export type CounterOf<V> = string &
  { [F in keyof V]: V[F] extends number | bigint ? F : never }[keyof V];

/**
 * A map of records in which some fields are counters. Those are plain integers in the record, and
 * many transactions can change one at once. Reading a whole record gives its exact counts, and so
 * conflicts with those changes.
 *
 * An operation that takes a field fails with `Misuse` if there is no such record or field.
 */
export class TRecordMap<K, V> extends TMap<K, V> {
  override readonly kind: "record-map" | "ordered-map" = "record-map";

  /** Raises a counter field. A first attempt leaves it to the commit to find a missing record. */
  add(tx: Tx, key: K, field: CounterOf<V>, amount: number | bigint = 1): Promise<void> {
    return scopeOf(tx).ask("map.add", [this, key, field, amount]);
  }

  /** Lowers a counter field, or retries if it is less than `amount`. */
  take(tx: Tx, key: K, field: CounterOf<V>, amount: number | bigint = 1): Promise<void> {
    return scopeOf(tx).ask("map.take", [this, key, field, amount]);
  }

  /** As `take`, but saves a round trip as `TCounter.deduct` does. */
  deduct(tx: Tx, key: K, field: CounterOf<V>, amount: number | bigint = 1): Promise<void> {
    return scopeOf(tx).ask("map.deduct", [this, key, field, amount]);
  }

  /**
   * Retries unless a field holds an integer that `guard` allows. Like `deduct`, a first attempt leaves
   * that to the commit, and so saves a round trip.
   */
  checkField(tx: Tx, key: K, field: CounterOf<V>, guard: Guard): Promise<void> {
    const bounds = [guard.min ?? null, guard.max ?? null];
    return scopeOf(tx).ask("map.check_field", [this, key, field, ...bounds]);
  }

  /** One field of a record. This does not conflict with changes to its other counter fields. */
  field<F extends string & keyof V>(tx: Tx, key: K, field: F): Promise<V[F]> {
    return scopeOf(tx).ask("map.field", [this, key, field]);
  }

  /** The same field of several records, in one request. */
  fieldMany<F extends string & keyof V>(tx: Tx, keys: K[], field: F): Promise<V[F][]> {
    return scopeOf(tx).ask("map.field_many", [this, keys, field]);
  }
}

function first<V>(found: V[]): V | undefined {
  return found[0];
}
