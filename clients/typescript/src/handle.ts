// What every kind of handle has: its identity, and its hold on the variable.

import { TesselError } from "./errors.js";
import { packed } from "./msgpack.js";
import { askProcess } from "./native.js";

type Description = [kind: string, id: string, host: number, size: number];

const collected = new FinalizationRegistry((hold: number) => askProcess("release", hold));

function handlesCannotBeCloned() {}

/**
 * A reference to a variable, which can be stored inside values. The variable is kept until this
 * object is garbage collected or closed.
 */
export abstract class Handle {
  /** The kind of its variable. */
  abstract readonly kind: string;
  readonly #bytes: Uint8Array;
  #hold?: number;
  #id?: string;
  /**
   * @internal `structuredClone` would make plain data of a handle, with no reference in it. It
   * refuses an object that has a function among its own properties.
   */
  readonly refusesCloning = handlesCannotBeCloned;

  /** @internal */
  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
    this.#hold = askProcess<number>("hold", { [packed]: () => bytes });
    collected.register(this, this.#hold, this);
  }

  /** Its name in logs and commands. */
  get id(): string {
    return (this.#id ??= this.describe()[1]);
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

  /** Throws, because JSON would lose the reference. Use `id` for logs, or `Tessel.export`. */
  toJSON(): never {
    throw new TesselError("BadValue", `the handle ${this.id} cannot be written as JSON`);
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

/** The class of a kind of handle, such as `TBag<Job>`. */
export type Kind<H extends Handle> = abstract new (...args: never[]) => H;

/** @internal Checks the kind of a handle that was found by name. */
export function ofKind<H extends Handle>(handle: Handle, kind: Kind<H>): H {
  if (handle instanceof kind) return handle;
  throw new TesselError("WrongType", `${handle} is not a ${kind.name}`);
}
