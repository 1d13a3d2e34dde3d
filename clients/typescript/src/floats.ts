// Writing a float that is whole, such as 2.0, back as a float.
//
// JavaScript cannot tell 2.0 from 2, but other languages can. So the reader notes where a value had
// such floats, and the writer stores the same number in the same place as a float again. The place
// is within the array or object that was read, wherever that is written. For a copy, or for a bare
// number, it is within the variable or entry that the attempt read it from.

import { type Floats, Over, Writer, latest } from "./msgpack.js";

/** The verbs whose reply is a stored value, and those whose reply is a list of one or none. */
const READS = /\.(read|take|pop|peek|wait_for)$/;
const LOOKS_UP = /^map\.(get|insert|remove)$/;
/** The verbs whose first argument after the handle, and after any key, is stored. */
const WRITES = /\.(write|put|put_later|push|insert)$/;

/** Where one attempt has read whole floats. */
export class FloatsRead {
  #places?: Map<string, Floats | undefined>;

  /** Notes those in `reply`, which has just been decoded. */
  note(verb: string, args: readonly unknown[], reply: any): void {
    const floats = latest.floats;
    if (floats === undefined && !this.#places) return;
    const set = (place: readonly unknown[], found?: Floats) => {
      const name = (found !== undefined || this.#places) && nameOf(place);
      if (name) (this.#places ??= new Map()).set(name, found);
    };
    const place = args.slice(0, verb.startsWith("map.") ? 2 : 1);
    const entries = (all: [unknown, unknown][], found?: Floats) =>
      all.forEach(([key], i) => set([args[0], key], within(within(found, i), 1)));
    if (verb === "read_many") args.forEach((cell, i) => set([cell], within(floats, i)));
    else if (verb === "map.entries") entries(reply, floats);
    else if (verb === "map.page") entries(reply[0], within(floats, 0));
    else if (LOOKS_UP.test(verb)) set(place, within(floats, 0));
    else if (READS.test(verb)) set(place, floats);
  }

  /** The arguments of a request, with the floats of whatever its value replaces. */
  restore(verb: string, args: readonly unknown[]): readonly unknown[] {
    if (!this.#places || !WRITES.test(verb)) return args;
    const at = verb.startsWith("map.") ? 2 : 1;
    const floats = this.#places.get(nameOf(args.slice(0, at)));
    return args.map((it, i) => (i === at ? new Over(it, floats) : it));
  }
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
