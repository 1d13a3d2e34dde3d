// The names by which `tessel top` knows the calls that a program has not named.

/** The names of the anonymous bodies, by their codes. */
const places = new Map<number, string>();

/** @internal The body's own name, or else the function or the line that first called `atomically` with it. */
export function nameOf(body: { name: string }, code: number): string {
  if (typeof body?.name === "string" && body.name) return body.name;
  let place = places.get(code);
  if (place === undefined) {
    // The first frames are those of this function and of `atomically`.
    const frame = String(new Error().stack).split("\n")[3] ?? "";
    const caller = /^\s*at (?:async )?([^\s<]+) \(/.exec(frame)?.[1];
    place = caller ?? /([^/\\]+:\d+):\d+\)?$/.exec(frame)?.[1] ?? "";
    places.set(code, place);
  }
  return place;
}
