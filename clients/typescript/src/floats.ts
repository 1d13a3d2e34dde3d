// Writing a float that is whole, such as 2.0, back as a float.
//
// JavaScript cannot tell 2.0 from 2, but other languages can. So the reader notes where a value had
// such floats, and the writer stores the same number in the same place as a float again. The place
// is within the array or object that was read, wherever that is written. For a copy, or for a bare
// number, it is within the variable or entry that the attempt read it from. The fields of a copy are
// also known to later attempts, but a bare number is not: it says nothing of the variable's type.
// A copy does not say which item of a queue or bag it is of, so those have the floats of all their
// items that the attempt has read.

import type { Handle } from "./handle.js";
import { type Floats, Over, addFloats, latest, textOf } from "./msgpack.js";
import { unpadded } from "./spellings.js";

/** The verbs whose reply is a stored value, and those whose reply is a list of one or none. */
const READS = /\.(read|take|pop|peek|wait_for)$/;
const LOOKS_UP = /^map\.(get|insert|remove)$/;
/** Their reply has the values that were found, each after the position of its key. */
const LOOKS_UP_MANY = /^map\.(get|insert)_many$/;
/** The verbs whose first argument after the handle, and after any key or target, is stored. */
const WRITES = /\.(write|put|put_later|push|insert|submit|arm)$/;
/** The ids of the variables whose places each hold one value, unlike a bag or a queue. */
const IN_PLACE = /^(var|mvar|copied|[a-z-]*map|spread-var-array):/;

/** How many variables and entries the process remembers the floats of. */
const REMEMBERED = 100_000;

/** Those of the arrays and objects that any attempt has read, by the names of their places. */
const earlier = { newer: new Map<string, Floats>(), older: new Map<string, Floats>() };

/**
 * The name by which a scan or the feed knows each element of a spread array. It has the array's id,
 * and not its handle, which would keep the whole array alive.
 */
const elements = new WeakMap<object, string>();

function remember(name: string, floats: Floats | undefined): void {
  if (!IN_PLACE.test(name)) return;
  earlier.older.delete(name);
  if (!(floats instanceof Map)) return void earlier.newer.delete(name);
  if (earlier.newer.size === REMEMBERED)
    [earlier.older, earlier.newer] = [earlier.newer, new Map()];
  earlier.newer.set(name, floats);
}

function recall(name: string): Floats | undefined {
  return earlier.newer.get(name) ?? earlier.older.get(name);
}

function remembersAny(): boolean {
  return earlier.newer.size + earlier.older.size > 0;
}

/**
 * Notes those of a value from the feed, which has just been decoded. The feed may be behind what the
 * process has read, so this forgets none, and an old value replaces none.
 */
export function noteChanged(id: string, key: () => unknown, isOld: boolean): void {
  const floats = latest.floats;
  if (!(floats instanceof Map)) return;
  const name = nameIn(id, key);
  const known = fieldsOf(recall(name));
  remember(name, new Map(isOld ? [...floats, ...known] : [...known, ...floats]));
}

/** Where one attempt has read whole floats. */
export class FloatsRead {
  #places?: Map<string, Floats | undefined>;

  /** Notes those in `reply`, which has just been decoded. */
  note(verb: string, args: readonly any[], reply: any): void {
    const floats = latest.floats;
    if (verb === "spread-array.at") return void elements.set(reply, nameOf(args));
    if (floats === undefined && !this.#places && !(remembersAny() && isObject(reply))) return;
    const [map, keys] = args;
    const listed = (entries: [unknown, object][], found?: Floats) =>
      entries.forEach(([key, value], i) => {
        const fields = keys?.only ? Object.keys(value ?? {}) : undefined;
        this.#set([map, key], within(within(found, i), 1), fields);
      });
    const field = (key: unknown, found?: Floats) =>
      this.#set([map, key], found === undefined ? found : new Map([[args[2], found]]), [args[2]]);
    const place = args.slice(0, verb.startsWith("map.") ? 2 : 1);
    if (verb === "read_many") args.forEach((cell, i) => this.#set([cell], within(floats, i)));
    else if (/^map\.(entries|range|first|last)$/.test(verb)) listed(reply, floats);
    else if (/^map\.(range_)?page$/.test(verb)) listed(reply[0], within(floats, 0));
    else if (verb === "scan" && reply) noteScanned(map.id, reply, within(floats, 0));
    else if (verb === "map.field") field(keys, floats);
    else if (verb === "map.field_many")
      reply.forEach((_: unknown, i: number) => field(keys[i], within(floats, i)));
    else if (LOOKS_UP_MANY.test(verb)) {
      reply.forEach(([at]: [number], i: number) =>
        this.#set([map, keys[at]], within(within(floats, i), 1)),
      );
    } else if (LOOKS_UP.test(verb)) this.#set(place, within(floats, 0));
    else if (READS.test(verb)) this.#set(place, floats);
  }

  /** Notes those of a job of `queue`, which has just been decoded. */
  noteJob(queue: Handle): void {
    this.#set([queue], latest.floats);
  }

  /** The arguments of a request, with the floats of whatever its value replaces. */
  restore(verb: string, args: readonly unknown[]): readonly unknown[] {
    if (!(this.#places || remembersAny())) return args;
    if (verb === "map.insert_many") {
      const [map, keys, values] = args as [unknown, unknown[], unknown[]];
      return [map, keys, values.map((it, i) => this.restore("map.insert", [map, keys[i], it])[2])];
    }
    if (!WRITES.test(verb)) return args;
    const at = /^(map|timer)\./.test(verb) ? 2 : 1;
    if (!this.#places && !isObject(args[at])) return args;
    const floats = this.#get(args.slice(verb === "timer.arm" ? 1 : 0, at));
    return args.map((it, i) => (i === at ? new Over(it, floats) : it));
  }

  #get(place: readonly unknown[]): Floats | undefined {
    const name = nameOf(place);
    const element = elements.get(place[0] as object);
    return this.#places?.get(name) ?? (element ? recall(element) : undefined) ?? recall(name);
  }

  /** If only some `fields` of a record were read, the others keep what is known of them. */
  #set(place: readonly unknown[], found: Floats | undefined, fields?: unknown[]): void {
    if (found === undefined && !this.#places && !remembersAny()) return;
    if (fields) {
      const others = fieldsOf(this.#get(place)).filter(([name]) => !fields.includes(name));
      if (others.length > 0) found = new Map([...others, ...fieldsOf(found)]);
    }
    const name = nameOf(place);
    if (!IN_PLACE.test(name)) return this.#add(name, found);
    if (found !== undefined || this.#places) (this.#places ??= new Map()).set(name, found);
    remember(name, found);
    const element = elements.get(place[0] as object);
    if (element) remember(element, undefined);
  }

  #add(name: string, found: Floats | undefined): void {
    if (found === undefined) return;
    const places = (this.#places ??= new Map());
    addFloats(places.get(name) ?? places.set(name, new Map()).get(name), found);
  }
}

/** A snapshot writes nothing, and may be of any size, so only the process remembers these. */
function noteScanned(id: string, [items, [first, step]]: [any[], number[]], found?: Floats): void {
  const isMap = /map:/.test(id);
  if (!isMap && !/var-array:/.test(id)) return;
  items.forEach((item, i) => {
    const name = nameIn(id, () => (isMap ? item[0] : first! + i * step!));
    remember(name, isMap ? within(within(found, i), 1) : within(found, i));
  });
}

function isObject(value: unknown): boolean {
  return typeof value === "object" && value !== null;
}

function within(floats: Floats | undefined, key: unknown): Floats | undefined {
  return floats instanceof Map ? floats.get(key) : undefined;
}

function fieldsOf(floats: Floats | undefined): [unknown, Floats][] {
  return floats instanceof Map ? [...floats] : [];
}

function nameOf([handle, key]: readonly unknown[]): string {
  return nameIn((handle as Handle)?.id ?? "", () => key);
}

/**
 * The name of the variable with this id, or of its entry or element. It is empty for a bad key, which
 * only a request may report.
 */
function nameIn(id: string, key: () => unknown): string {
  try {
    if (id.startsWith("ordered-map:")) return `${id} ${textOf(unpadded(key()))}`;
    if (!id.startsWith("var-array:"))
      return /(map|array):/.test(id) ? `${id} ${textOf(key())}` : id;
    const index = key(); // The result is the id of that element.
    return `var:${id.split(":")[1]}${index ? `:${index}` : ""}`;
  } catch {
    return "";
  }
}
