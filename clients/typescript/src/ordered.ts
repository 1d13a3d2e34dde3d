// Ordered maps. The native library sorts the keys and keeps the indexes.

import { type CounterOf, TRecordMap } from "./maps.js";
import { scopeOf } from "./scope.js";
import type { Tx } from "./tx.js";

/** The indexes and the counter fields of a new ordered map. */
export interface Schema<V> {
  /** The fields that each index sorts by, under its name. */
  indexes?: Record<string, (string & keyof V)[]>;
  /** The fields that are counters. No index may have one. */
  counters?: CounterOf<V>[];
  /** The fields that hold the text of decimals. Later indexes sort them as numbers too. */
  numbers?: (string & keyof V)[];
  /**
   * How many of a key's first items choose its host in a spread map. A range of keys that share those
   * items involves only that host.
   */
  partitionBy?: number;
}

/** Some changes to an ordered map, which `Tessel.alter` makes together. */
export interface Alteration<V> {
  /** As `indexes` in a `Schema`. To give an index other fields, drop it too. */
  addIndexes?: Schema<V>["indexes"];
  /** The names of the indexes to drop. */
  dropIndexes?: string[];
  /** The names of the indexes to build anew. The old ones answer until then. */
  rebuildIndexes?: string[];
  /** As in a `Schema`. Any index that has sorted such a field as text is rebuilt. */
  numbers?: Schema<V>["numbers"];
  /** The fields to make counters. */
  counters?: Schema<V>["counters"];
  /** Gives the map a part on every host. */
  spread?: boolean;
  /** Gives the map a part on each of these hosts. */
  hosts?: number[];
  /** As in a `Schema`. */
  partitionBy?: number;
  /** Says that no indexed value of 16 bytes is an integer of Rust's. */
  bytes?: boolean;
  /** Finishes the alteration that is under way, if one is. It goes alone. */
  resume?: boolean;
  /** Calls off the alteration that is under way, if one is. It goes alone. */
  cancel?: boolean;
}

/** Some of an ordered map's entries, in some order. Each bound narrows it, unless it is undefined. */
export interface Range {
  /** The index to sort by. A bound is then on its first field, or is an array of the first few. */
  index?: string;
  /** The least key in the range. */
  start?: unknown;
  /** The greatest key in the range. */
  through?: unknown;
  /** Every key in the range is greater than this. */
  after?: unknown;
  /** Every key in the range is less than this. */
  before?: unknown;
  /** Both `start` and `through`. */
  equal?: unknown;
  /** Keeps the strings or bytes that begin with this, or the arrays that begin with its items. */
  prefix?: unknown;
  /** Goes through the same entries from the other end. */
  reverse?: boolean;
  /** The most entries to read. */
  limit?: number;
  /** Goes on from where a page of this range ended. */
  resume?: Uint8Array;
}

/**
 * A map that can be read in the order of its keys, or of an index on its records' fields.
 *
 * A key is a string, bytes, a number or an array of those. For a time, use its `toISOString()`.
 * Reading a range conflicts with a key that is added to it, and a transaction can retry until one is.
 */
export class TOrderedMap<K, V> extends TRecordMap<K, V> {
  override readonly kind = "ordered-map";

  /** The entries in a range, in its order. */
  range(tx: Tx, range: Range = {}): Promise<[K, V][]> {
    return scopeOf(tx).ask("map.range", [this, given(range)]);
  }

  /** The entry at which a range begins, unless it is empty. */
  first(tx: Tx, range: Range = {}): Promise<[K, V] | undefined> {
    return scopeOf(tx).ask("map.first", [this, given(range)], (found: [K, V][]) => found[0]);
  }

  /** The entry at which a range ends, unless it is empty. */
  last(tx: Tx, range: Range = {}): Promise<[K, V] | undefined> {
    return scopeOf(tx).ask("map.last", [this, given(range)], (found: [K, V][]) => found[0]);
  }

  /**
   * The entries in a range up to its limit, or else a thousand. Unless the bookmark is null, give it
   * as `resume` to go on. Each page may be read in a transaction of its own, or all in one snapshot.
   */
  rangePage(tx: Tx, range: Range = {}): Promise<[entries: [K, V][], bookmark: Uint8Array | null]> {
    return scopeOf(tx).ask("map.range_page", [this, given(range)]);
  }

  /**
   * For ranges that give only these fields of each record. Such a range does not conflict with changes
   * to any other counter field. A field that a record lacks is left out.
   */
  only<F extends string & keyof V>(...fields: F[]): Only<K, Pick<V, F>> {
    const narrowed = (range: Range = {}) => ({ ...range, only: [fields] });
    return {
      range: (tx, range) => this.range(tx, narrowed(range)),
      first: (tx, range) => this.first(tx, narrowed(range)),
      last: (tx, range) => this.last(tx, narrowed(range)),
      rangePage: (tx, range) => this.rangePage(tx, narrowed(range)),
    };
  }
}

/** Some fields of an ordered map's records. It comes from `TOrderedMap.only`. */
export type Only<K, T> = Pick<TOrderedMap<K, T>, "range" | "first" | "last" | "rangePage">;

function given(range: Range): Range {
  return Object.fromEntries(Object.entries(range).filter(([, value]) => value !== undefined));
}
