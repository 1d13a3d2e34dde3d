// An iterator can be used only once, but a body that is given one may run many times.

import { TesselError } from "./errors.js";
import { snapshot } from "./msgpack.js";
import type { Scope } from "./scope.js";

/** What an iterator has given, and the body or branch that it gave that to. */
interface Use extends Pick<Scope, "connection" | "call"> {
  scope: WeakRef<Scope>;
  /** It has none if it failed. */
  items?: unknown[];
}

const used = new WeakMap<object, Use>();

/** @internal The items of `iterable`, even if an earlier attempt of this call has used it up. */
export function itemsOf<T>(scope: Scope, iterable: Iterable<T>): T[] {
  const draw = () => Array.from(iterable, (it) => snapshot(it)); // It may refill one row.
  if ([Array, Map, Set].some((kind) => iterable instanceof kind)) return draw();
  const { connection, call } = scope;
  const use = { connection, call, scope: new WeakRef(scope) };
  const earlier = used.get(iterable);
  const wasUsed = earlier?.connection === connection && earlier.call === call;
  used.set(iterable, use);
  const items = draw();
  if (wasUsed && !earlier.items) {
    throw new TesselError("Misuse", "this iterator has already failed in this call; pass an array");
  }
  if (wasUsed && items.length === 0 && earlier.items?.length) {
    used.set(iterable, { ...use, items: earlier.items });
    if (earlier.scope.deref() === scope) return items; // The earlier use has not been undone.
    // Only the language's own iterators are sure not to have been refilled, with nothing.
    const kind = Object.prototype.toString.call(iterable);
    if (/Generator|Iterator/.test(kind)) return earlier.items as T[];
    throw new TesselError("Misuse", "this call has already used up this iterator; pass an array");
  }
  used.set(iterable, { ...use, items });
  return items;
}
