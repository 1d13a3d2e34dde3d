// Keeping the errors that only unwind a body from ending the process.
//
// A body may start two async helpers and await them in turn. If its attempt stops, both helpers are
// rejected, and no one awaits the second. Node.js ends a process that has an unhandled rejection.
// The promise is the program's own, so this package cannot give it a handler. It hides the event
// instead, for its own errors alone: a listener would change how all other rejections are treated.

import { Retry } from "./errors.js";

const UNCAUGHT = ["uncaughtException", "uncaughtExceptionMonitor"];

const unwinding = new WeakSet<object>();
const hidden = new WeakSet<object>();

/** Notes that `error` only stops a task of a body or branch whose fate is decided already. */
export function noteUnwinding(error: unknown): void {
  if (error instanceof Error) unwinding.add(error);
}

function isUnwinding(error: any): boolean {
  return error instanceof Retry || unwinding.has(error);
}

let wrapper: unknown;

/**
 * Wraps `process.emit`, unless it is this package's wrapper already. Another package may replace it
 * at any time with a function that it found earlier, as signal-exit does.
 */
export function hideUnwinding(): void {
  if (process.emit === wrapper) return;
  const emit: (...args: any[]) => unknown = process.emit;
  wrapper = process.emit = function (this: unknown, ...args: any[]) {
    const [event, first, second] = args;
    if (event === "unhandledRejection" && isUnwinding(first)) {
      hidden.add(second);
      return true;
    }
    // With `--unhandled-rejections=strict`, Node.js first raises it as an uncaught exception.
    if (UNCAUGHT.includes(event) && second === "unhandledRejection" && isUnwinding(first)) {
      return true;
    }
    return (event === "rejectionHandled" && hidden.has(first)) || emit.apply(this, args);
  } as typeof process.emit;
}
