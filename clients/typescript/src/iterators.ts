// An iterator can be used only once, but a body that is given one may run many times.

import { snapshot } from "./msgpack.js";
import type { Scope } from "./scope.js";

/** What each iterator has given, and the call that it gave that to. */
const used = new WeakMap<object, Pick<Scope, "connection" | "call"> & { items: unknown[] }>();

/** @internal The items of `iterable`, even if an earlier attempt of this call has used it up. */
export function itemsOf<T>({ connection, call }: Scope, iterable: Iterable<T>): T[] {
  const earlier = used.get(iterable);
  if (earlier?.connection === connection && earlier.call === call) return earlier.items as T[];
  const items = Array.from(iterable, (it) => snapshot(it)); // It may refill one row.
  if ("next" in Object(iterable)) used.set(iterable, { connection, call, items });
  return items;
}
