// Writing a float that is whole, such as 2.0, back as a float.
//
// JavaScript cannot tell 2.0 from 2, but other languages can. So the reader notes where a value had
// such floats, and the writer stores the same number in the same place as a float again. The place
// is within the array or object that was read, wherever that is written. For a copy, or for a bare
// number, it is within the variable or entry that the attempt read it from. The fields of a copy are
// also known to later attempts, but a bare number is not: it says nothing of the variable's type.

import { type Floats, Over, Writer, latest } from "./msgpack.js";

/** The verbs whose reply is a stored value, and those whose reply is a list of one or none. */
const READS = /\.(read|take|pop|peek|wait_for)$/;
const LOOKS_UP = /^map\.(get|insert|remove)$/;
/** Their reply has the values that were found, each after the position of its key. */
const LOOKS_UP_MANY = /^map\.(get|insert)_many$/;
/** The verbs on a place that holds one value, unlike a bag or a queue. */
const IN_PLACE = /^(var\.|mvar\.|map\.|read_many)/;
/** The verbs whose first argument after the handle, and after any key, is stored. */
const WRITES = /\.(write|put|put_later|push|insert)$/;

/** How many variables and entries the process remembers the floats of. */
const REMEMBERED = 100_000;

/** Those of the arrays and objects that any attempt has read, by their places. */
const earlier = { newer: new Map<string, Floats>(), older: new Map<string, Floats>() };

function remember(name: string, floats: Floats | undefined): void {
  earlier.older.delete(name);
  if (!(floats instanceof Map)) return void earlier.newer.delete(name);
  if (earlier.newer.size === REMEMBERED)
    [earlier.older, earlier.newer] = [earlier.newer, new Map()];
  earlier.newer.set(name, floats);
}

function remembersAny(): boolean {
  return earlier.newer.size + earlier.older.size > 0;
}

/** Where one attempt has read whole floats. */
export class FloatsRead {
  #places?: Map<string, Floats | undefined>;

  /** Notes those in `reply`, which has just been decoded. */
  note(verb: string, args: readonly unknown[], reply: any): void {
    const floats = latest.floats;
    const isKnown = this.#places || (remembersAny() && isObject(reply));
    if (floats === undefined && !isKnown) return;
    const set = (place: readonly unknown[], found?: Floats) => {
      const name = (found !== undefined || isKnown || this.#places) && nameOf(place);
      if (!name) return;
      if (found !== undefined || this.#places) (this.#places ??= new Map()).set(name, found);
      if (IN_PLACE.test(verb)) remember(name, found);
    };
    const place = args.slice(0, verb.startsWith("map.") ? 2 : 1);
    const entries = (all: [unknown, unknown][], found?: Floats) =>
      all.forEach(([key], i) => set([args[0], key], within(within(found, i), 1)));
    if (verb === "read_many") args.forEach((cell, i) => set([cell], within(floats, i)));
    else if (/^map\.(entries|range|first|last)$/.test(verb)) entries(reply, floats);
    else if (/^map\.(range_)?page$/.test(verb)) entries(reply[0], within(floats, 0));
    else if (LOOKS_UP_MANY.test(verb)) {
      const keys = args[1] as unknown[];
      entries(
        reply.map(([at]: [number]) => [keys[at]]),
        floats,
      );
    } else if (LOOKS_UP.test(verb)) set(place, within(floats, 0));
    else if (READS.test(verb)) set(place, floats);
  }

  /** The arguments of a request, with the floats of whatever its value replaces. */
  restore(verb: string, args: readonly unknown[]): readonly unknown[] {
    if (!(this.#places || remembersAny())) return args;
    if (verb === "map.insert_many") {
      const [map, keys, values] = args as [unknown, unknown[], unknown[]];
      return [map, keys, values.map((it, i) => this.restore("map.insert", [map, keys[i], it])[2])];
    }
    if (!WRITES.test(verb)) return args;
    const at = verb.startsWith("map.") ? 2 : 1;
    if (!this.#places && !isObject(args[at])) return args;
    const name = nameOf(args.slice(0, at));
    const floats = this.#places?.get(name) ?? earlier.newer.get(name) ?? earlier.older.get(name);
    return args.map((it, i) => (i === at ? new Over(it, floats) : it));
  }
}

function isObject(value: unknown): boolean {
  return typeof value === "object" && value !== null;
}

function within(floats: Floats | undefined, key: unknown): Floats | undefined {
  return floats instanceof Map ? floats.get(key) : undefined;
}

const namer = new Writer();

/** It is empty for a closed handle or a bad key, which only a request may report. */
function nameOf(place: readonly unknown[]): string {
  namer.length = 0;
  try {
    namer.value(place);
  } catch {
    return "";
  }
  return namer.bytes.toString("latin1", 0, namer.length);
}
