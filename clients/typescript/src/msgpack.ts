// MessagePack, for the values that docs/values.md describes.
//
// The usual packages cannot do what other languages' values need: they either round integers above
// 2 ** 53 or write those above 2 ** 32 as floats, and they turn a map's keys into strings.

import { TesselError } from "./errors.js";

const HANDLE_EXTENSION = 84;
const MARK_EXTENSION = 85;
const HANDLE_BYTES = 33;
/**
 * These two limits are above the native library's exact ones. They only stop a value that contains
 * itself.
 */
const MAX_DEPTH = 300;
const MAX_BYTES = 16 << 20;
const TOO_LARGE =
  "this is too much for one operation: a value may have 1 MiB, and a transaction 8 MiB";
/** A string up to this long is copied by hand if it is ASCII, which is faster than a call. */
const SHORT_STRING = 31;

/** The ASCII keys that were read lately, by a hash. A new string is slow to make and to use as a key. */
const NAME_SLOTS = 1024;
const names: string[] = new Array(NAME_SLOTS).fill("");
const INHERITED = new Set(Object.getOwnPropertyNames(Object.prototype));

/** The key of the method that gives a handle's stored bytes. */
export const packed = Symbol("packed");

/** Where a value has floats that are whole: it is one, or has them under these keys or indexes. */
export type Floats = number | Map<unknown, Floats>;

/** A `Map`'s floats have, under this, those of its keys that are themselves whole floats. */
const KEYS = Symbol("keys");

/** The floats of several values have, under this, those of the values that are whole floats. */
const BARE = Symbol("bare");

/** Adds the floats of one value to those of several, and shares no part of them. */
export function addFloats(all: Map<unknown, Floats>, more: Floats): void {
  const part = (key: unknown) =>
    (all.get(key) ?? all.set(key, new Map()).get(key)) as Map<unknown, Floats>;
  if (typeof more === "number") return void part(BARE).set(more, more);
  for (const [key, it] of more) {
    if (key !== KEYS) addFloats(part(key), it);
    else for (const [name, float] of it as Map<unknown, number>) part(KEYS).set(name, float);
  }
}

function wasFloat(value: number, floats: Floats | undefined): boolean {
  if (typeof floats !== "object") return value === floats;
  return (floats.get(BARE) as Map<unknown, Floats> | undefined)?.has(value) ?? false;
}

/** Those of each array, object and `Map` that was read with any. */
const floatsIn = new WeakMap<object, Map<unknown, Floats>>();

/** Those of the reply that was decoded last. */
export const latest: { floats?: Floats } = {};

/** A value that is written over one that had these floats. */
export class Over {
  constructor(
    readonly value: unknown,
    readonly floats?: Floats,
  ) {}
}

/** The first item of a marked array in a key. See docs/abi.md. */
export class Mark {
  constructor(readonly letter: string) {}
}

/** Encodes values into a buffer that grows. */
export class Writer {
  bytes = Buffer.allocUnsafeSlow(4096);
  length = 0;

  /** A canonical writer gives equal keys the same bytes. */
  constructor(private readonly isCanonical = false) {}

  value(value: unknown, depth = 0, floats?: Floats): void {
    switch (typeof value) {
      case "number":
        return Number.isSafeInteger(value) && !Object.is(value, -0) && !wasFloat(value, floats)
          ? this.#integer(value)
          : void this.#room(0xcb, 8).writeDoubleBE(value, this.length - 8);
      case "bigint":
        return this.isCanonical && Number.isSafeInteger(Number(value))
          ? this.#integer(Number(value))
          : this.#bigint(value);
      case "string":
        return this.#string(value);
      case "boolean":
        return void this.#room(value ? 0xc3 : 0xc2, 0);
      case "undefined":
      case "object":
        return value == null ? void this.#room(0xc0, 0) : this.#object(value, depth + 1, floats);
      default:
        throw new TesselError("BadValue", `a ${typeof value} cannot be stored`);
    }
  }

  arrayHeader(length: number): void {
    this.#header(0x90, 0xdd, length);
  }

  #object(value: object, depth: number, replaced?: Floats): void {
    if (depth > MAX_DEPTH) {
      throw new TesselError("BadValue", "the value holds itself, or is nested too deeply");
    }
    if (value instanceof Over) return this.value(value.value, depth, value.floats);
    const known = this.isCanonical ? undefined : (floatsIn.get(value) ?? replaced);
    const floats = known instanceof Map ? known : undefined;
    if (packed in value) {
      const bytes = (value[packed] as () => Uint8Array)();
      this.#room(0xc7, 2 + HANDLE_BYTES).set(bytes, this.length - HANDLE_BYTES);
      this.bytes[this.length - HANDLE_BYTES - 2] = HANDLE_BYTES;
      this.bytes[this.length - HANDLE_BYTES - 1] = HANDLE_EXTENSION;
    } else if (value instanceof Mark) {
      this.#room(0xd4, 2).set([MARK_EXTENSION, value.letter.charCodeAt(0)], this.length - 2);
    } else if (Array.isArray(value)) {
      this.arrayHeader(value.length);
      for (let i = 0; i < value.length; i++) this.value(value[i], depth, floats?.get(i));
    } else if (value instanceof Uint8Array) {
      this.#sized(0xc6, value.length).set(value, this.length - value.length);
    } else if (this.isCanonical) {
      const fields = () => Object.entries(plain(value)).filter(([, it]) => it !== undefined);
      this.#sorted(value instanceof Map ? [...value] : fields(), depth);
    } else if (value instanceof Map) {
      const entries = [...value];
      this.#header(0x80, 0xdf, entries.length);
      const keys = floats?.get(KEYS) as Map<unknown, number> | undefined;
      for (const [key, item] of entries) {
        const float = keys?.get(key); // A `Map` has made 0 of the key -0.
        this.value(float ?? key, depth, float);
        this.value(item, depth, floats?.get(slotOf(key)));
      }
    } else {
      this.#fields(plain(value), depth, floats);
    }
  }

  #sorted(entries: [unknown, unknown][], depth: number): void {
    this.#header(0x80, 0xdf, entries.length);
    const start = this.length;
    const texts = entries.map((entry) => {
      const from = this.length;
      for (const it of entry) this.value(it, depth);
      return this.bytes.toString("latin1", from, this.length);
    });
    this.bytes.write(texts.sort().join(""), start, "latin1");
  }

  /** A field that is undefined is left out, so the count is filled in afterwards. */
  #fields(record: Record<string, unknown>, depth: number, floats?: Map<unknown, Floats>): void {
    this.#room(0xdf, 4);
    const countAt = this.length - 4;
    let count = 0;
    for (const name of Object.keys(record)) {
      const field = record[name];
      if (field === undefined) continue;
      this.#string(name);
      this.value(field, depth, floats?.get(name));
      count++;
    }
    this.bytes.writeUInt32BE(count, countAt);
  }

  /** The native library writes each number and length again in its shortest form. */
  #integer(value: number): void {
    if (value >= 0 && value < 0x80) this.#room(value, 0);
    else if (value === (value | 0)) this.#room(0xd2, 4).writeInt32BE(value, this.length - 4);
    else this.#bigint(BigInt(value));
  }

  #bigint(value: bigint): void {
    if (value < -(2n ** 63n) || value >= 2n ** 64n) {
      throw new TesselError("BadValue", "an integer must fit in 64 bits");
    }
    this.#room(value < 0 ? 0xd3 : 0xcf, 8).writeBigUInt64BE(
      BigInt.asUintN(64, value),
      this.length - 8,
    );
  }

  #string(text: string): void {
    if (text.length <= SHORT_STRING) {
      const start = this.length;
      const bytes = this.#room(0xa0 | text.length, text.length);
      let seen = 0;
      for (let i = 0; i < text.length; i++) seen |= bytes[start + 1 + i] = text.charCodeAt(i);
      if (seen < 0x80) return;
      this.length = start;
    }
    if (!text.isWellFormed()) throw new TesselError("BadValue", "a string has a lone surrogate");
    const length = Buffer.byteLength(text);
    this.#sized(0xdb, length).write(text, this.length - length);
  }

  #header(short: number, long: number, count: number): void {
    if (count < 16) this.#room(short | count, 0);
    else this.#room(long, 4).writeUInt32BE(count, this.length - 4);
  }

  /** As `#room`, with the length written after the marker. */
  #sized(marker: number, length: number): Buffer {
    this.#room(marker, 4 + length).writeUInt32BE(length, this.length - length - 4);
    return this.bytes;
  }

  /** Writes a marker, and adds `length` bytes for the caller to fill in. */
  #room(marker: number, length: number): Buffer {
    const end = this.length + 1 + length;
    if (end > this.bytes.length) {
      if (end > MAX_BYTES) throw new TesselError("TooLarge", TOO_LARGE);
      const larger = Buffer.allocUnsafeSlow(Math.min(2 * end, MAX_BYTES));
      this.bytes.copy(larger, 0, 0, this.length);
      this.bytes = larger;
    }
    this.bytes[this.length] = marker;
    this.length = end;
    return this.bytes;
  }
}

const namer = new Writer(true);

/** Text that equal keys share, in whatever order their fields are. */
export function textOf(value: unknown): string {
  namer.length = 0;
  namer.value(value);
  return namer.bytes.toString("latin1", 0, namer.length);
}

/**
 * What a `Map`'s floats know an entry by. Each read makes another object for one key, so that goes by
 * its text, after a lone surrogate, which no stored string has.
 */
function slotOf(key: unknown): unknown {
  return typeof key === "object" && key !== null ? `\ud800${textOf(key)}` : key;
}

/** A value as it is now, with the same handles and whole floats. */
export function snapshot<T>(value: T, copies = new Map<unknown, unknown>()): T {
  if (typeof value !== "object" || value === null || packed in value) return value;
  if (copies.has(value)) return copies.get(value) as T;
  copies.set(value, value); // One that holds itself is left for the writer to refuse.
  const part = (it: unknown) => snapshot(it, copies);
  let copy: object;
  if (Array.isArray(value)) copy = value.map(part);
  else if (value instanceof Uint8Array) copy = new Uint8Array(value);
  else if (value instanceof Map)
    copy = new Map([...value].map(([key, it]) => [part(key), part(it)]));
  else
    copy = Object.fromEntries(Object.entries(plain(value)).map(([name, it]) => [name, part(it)]));
  const floats = floatsIn.get(value);
  if (floats) floatsIn.set(copy, floats);
  copies.set(value, copy);
  return copy as T;
}

function plain(value: object): Record<string, unknown> {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) return value as Record<string, unknown>;
  throw new TesselError(
    "BadValue",
    `a ${value.constructor?.name} cannot be stored; use null, a boolean, number, bigint, string, ` +
      "Uint8Array, array, Map, plain object or handle",
  );
}

/** Decodes what the native library wrote, which is always well formed. */
export class Reader {
  /** The whole floats of the value that was decoded last. */
  floats?: Floats;

  constructor(
    private readonly bytes: Buffer,
    private offset: number,
    private readonly handle: (packed: Uint8Array) => unknown,
  ) {}

  value(): unknown {
    const bytes = this.bytes;
    const marker = bytes[this.offset++]!;
    this.floats = undefined;
    if (marker < 0x80) return marker;
    if (marker < 0x90) return this.#map(marker - 0x80);
    if (marker < 0xa0) return this.#array(marker - 0x90);
    if (marker < 0xc0) return this.#string(marker - 0xa0);
    if (marker >= 0xe0) return marker - 0x100;
    // prettier-ignore
    switch (marker) {
      case 0xc0: return null;
      case 0xc2: return false;
      case 0xc3: return true;
      case 0xc4: case 0xc5: case 0xc6: return this.#binary(this.#unsigned(marker - 0xc4));
      case 0xca: return this.#float(bytes.readFloatBE(this.#skip(4)));
      case 0xcb: return this.#float(bytes.readDoubleBE(this.#skip(8)));
      case 0xcc: case 0xcd: case 0xce: return this.#unsigned(marker - 0xcc);
      case 0xcf: return exact(bytes.readBigUInt64BE(this.#skip(8)));
      case 0xd0: return bytes.readInt8(this.#skip(1));
      case 0xd1: return bytes.readInt16BE(this.#skip(2));
      case 0xd2: return bytes.readInt32BE(this.#skip(4));
      case 0xd3: return exact(bytes.readBigInt64BE(this.#skip(8)));
      case 0xd9: case 0xda: case 0xdb: return this.#string(this.#unsigned(marker - 0xd9));
      case 0xdc: case 0xdd: return this.#array(this.#unsigned(marker - 0xdb));
      case 0xde: case 0xdf: return this.#map(this.#unsigned(marker - 0xdd));
    }
    if (marker === 0xc7 && bytes[this.#skip(2) + 1] === HANDLE_EXTENSION) {
      return this.handle(this.#binary(HANDLE_BYTES));
    }
    throw new TesselError("WrongType", "the value uses an unknown MessagePack extension");
  }

  /** An integer of `2 ** order` bytes. */
  #unsigned(order: number): number {
    return this.bytes.readUIntBE(this.#skip(1 << order), 1 << order);
  }

  #float(value: number): number {
    if (Number.isSafeInteger(value)) this.floats = value;
    return value;
  }

  #noted<T extends object>(value: T, floats?: Map<unknown, Floats>): T {
    if (floats) floatsIn.set(value, floats);
    this.floats = floats;
    return value;
  }

  #string(length: number): string {
    return this.bytes.toString("utf8", this.#skip(length), this.offset);
  }

  #binary(length: number): Uint8Array {
    return new Uint8Array(this.bytes.subarray(this.#skip(length), this.offset));
  }

  #array(length: number): unknown[] {
    const items = [];
    let floats: Map<unknown, Floats> | undefined;
    for (let i = 0; i < length; i++) {
      items.push(this.value());
      if (this.floats !== undefined) (floats ??= new Map()).set(i, this.floats);
    }
    return this.#noted(items, floats);
  }

  /** A plain object if every key is a string, and otherwise a `Map`. */
  #map(length: number): unknown {
    const keys: unknown[] = new Array(length);
    const items: unknown[] = new Array(length);
    let floats: Map<unknown, Floats> | undefined;
    let floatKeys: Map<unknown, Floats> | undefined;
    let isRecord = true;
    for (let i = 0; i < length; i++) {
      const key = (keys[i] = this.#key());
      isRecord &&= typeof key === "string";
      if (typeof key === "number" && this.floats !== undefined) {
        (floatKeys ??= new Map()).set(key, key);
      }
      items[i] = this.value();
      if (this.floats !== undefined) (floats ??= new Map()).set(slotOf(key), this.floats);
    }
    if (floatKeys) (floats ??= new Map()).set(KEYS, floatKeys);
    if (isRecord) return this.#noted(recordOf(keys as string[], items), floats);
    const map = new Map(keys.map((key, i) => [key, items[i]]));
    if (map.size === length) return this.#noted(map, floats);
    throw new TesselError("WrongType", "the value has keys that are equal in JavaScript");
  }

  /** As `value`, but it gives the same string again for a field's name that it has met lately. */
  #key(): unknown {
    const { bytes, offset } = this;
    const length = bytes[offset]! - 0xa0;
    if (length < 0 || length > SHORT_STRING) return this.value();
    let slot = 0;
    for (let i = 1; i <= length; i++) {
      if (bytes[offset + i]! >= 0x80) return this.value();
      slot = (31 * slot + bytes[offset + i]!) & (NAME_SLOTS - 1);
    }
    const known = names[slot]!;
    let isSame = known.length === length;
    for (let i = 0; isSame && i < length; i++)
      isSame = known.charCodeAt(i) === bytes[offset + 1 + i];
    if (!isSame) return (names[slot] = this.value() as string);
    this.#skip(1 + length);
    return known;
  }

  /** Moves past `length` bytes, and returns where they start. */
  #skip(length: number): number {
    return (this.offset += length) - length;
  }
}

function recordOf(keys: string[], items: unknown[]): object {
  // To assign such a field, as `__proto__` is, could run a setter.
  if (keys.some((key) => INHERITED.has(key))) {
    return Object.fromEntries(keys.map((key, i) => [key, items[i]]));
  }
  const record: Record<string, unknown> = {};
  for (let i = 0; i < keys.length; i++) record[keys[i]!] = items[i];
  return record;
}

/** An integer is a number unless that would round it. */
function exact(value: bigint): number | bigint {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}
