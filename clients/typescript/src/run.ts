// One run of a body, and the work that it leaves behind.
//
// A task that a body did not await, and that has yet to use its `tx`, is often waiting for a timer
// or a file. So the attempt stays open until those have ended, and any use of `tx` meanwhile fails
// it. The wait is short and ends in a commit, since a correct body may leave work that has no `tx`.

import { AsyncLocalStorage, createHook } from "node:async_hooks";
import timers from "node:timers";

// A program's tests may replace these with fakes that never fire. If they have done so already,
// then no attempt waits.
const { clearTimeout, setImmediate, setTimeout } = timers;
const samples = [setTimeout(() => {}), setImmediate(() => {})];
const areTimersReal = samples.every((it) => (it as Partial<Timer>)._destroyed === false);

/** Node's names for the requests that call back exactly once: for files, and for DNS. */
const REQUESTS = ["FSREQCALLBACK", "FSREQPROMISE", "FILEHANDLECLOSEREQ", "GETADDRINFOREQWRAP"];

/** A timeout, an interval or an immediate. Only the first two have a length. */
type Timer = { hasRef(): boolean; _destroyed: boolean; _idleTimeout?: number; _repeat?: unknown };

/** The run whose body the current task is in, or was started from. */
export const runs = new AsyncLocalStorage<Run>();

/** The async ids of the requests that bodies have made, and that have not called back. */
const unanswered = new Set<number>();

createHook({
  init(id, type, _, resource) {
    if (type !== "PROMISE") runs.getStore()?.note(id, type, resource);
  },
  after: (id) => void unanswered.delete(id),
}).enable();

export class Run {
  isRunning = true;
  /** The timers and requests that it has made. It has no list once it no longer waits for them. */
  #made?: (Timer | number)[] = [];

  note(id: number, type: string, resource: object): void {
    if (type === "Timeout" || type === "Immediate") this.#made?.push(resource as Timer);
    else if (REQUESTS.includes(type) && this.#made?.push(id)) unanswered.add(id);
  }

  /**
   * Waits up to `patience` milliseconds for its work, unless `isSpoilt`. It ignores intervals,
   * unreferenced timers and those that are too long. It tells `ended` whether there was any work.
   */
  awaitWork(patience: number, isSpoilt: () => boolean, ended: (hadWork: boolean) => void): void {
    if (this.#made!.length === 0) {
      this.#made = undefined;
      return ended(false);
    }
    let isLate = false;
    let limit: NodeJS.Timeout | undefined;
    const isComing = (it: Timer | number) =>
      typeof it === "number"
        ? unanswered.has(it)
        : !it._destroyed && !it._repeat && it.hasRef() && (it._idleTimeout ?? 0) < patience;
    const look = () => {
      const mayWait = areTimersReal && patience > 0 && !isLate && !isSpoilt();
      if (mayWait && this.#made!.some(isComing)) {
        // Unlike a look at the clock, this comes after all that was due, even if the loop has stalled.
        limit ??= setTimeout(() => setImmediate(() => (isLate = true)), patience);
        return void setTimeout(look, 1);
      }
      clearTimeout(limit);
      this.#made = undefined;
      ended(limit !== undefined);
    };
    look();
  }
}
