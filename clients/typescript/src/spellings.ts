// `toISOString()` spells a whole second with `.000`, and other languages store that key without it.

import { Mark } from "./msgpack.js";

const WHOLE_SECOND = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.000)?Z$/;
/** Each spelling of a key costs a read. */
const MOST_VARIED = 3;
const ON_MANY_KEYS = ["map.get_many", "map.insert_many", "map.field_many"];

/**
 * The arguments of a request. A key of an ordered map is made to find another language's entry for
 * the same time, if it has none under its own text. A new entry gets the text as it was given.
 */
export function withSpellings(verb: string, args: readonly unknown[]): readonly unknown[] {
  const [map, key] = args;
  if (!verb.startsWith("map.") || (map as { kind?: string })?.kind !== "ordered-map") return args;
  const spelled = ON_MANY_KEYS.includes(verb) && Array.isArray(key) ? key.map(spell) : spell(key);
  return spelled === key ? args : [map, spelled, ...args.slice(2)];
}

/** The spelling that other languages give the same key. */
export function unpadded(key: unknown): unknown {
  return respelled(key, () => "Z", new Set());
}

function spell(key: unknown): unknown {
  let times = 0;
  respelled(key, () => (times++, "Z"), new Set());
  if (times === 0) return key;
  // Each bit pads one time. Any times past the last bit are spelled alike.
  const bits = Math.min(times, MOST_VARIED);
  const padding = (mask: number) => {
    let nth = 0;
    return () => ((mask >> Math.min(nth++, bits - 1)) & 1 ? ".000Z" : "Z");
  };
  const others = Array.from({ length: 2 ** bits }, (_, mask) => padding(mask))
    .map((end) => respelled(key, end, new Set()))
    .filter((it) => !Object.is(it, key));
  return [new Mark("o"), key, ...others, key];
}

/** It leaves an array that holds itself for the encoder to refuse. */
function respelled(key: unknown, end: () => string, within: Set<unknown>): unknown {
  if (typeof key === "string") return WHOLE_SECOND.test(key) ? key.replace(/(\.000)?Z$/, end) : key;
  if (!Array.isArray(key) || within.has(key)) return key;
  const items = key.map((item) => respelled(item, end, within.add(key)));
  within.delete(key);
  return items.every((item, at) => Object.is(item, key[at])) ? key : items;
}
