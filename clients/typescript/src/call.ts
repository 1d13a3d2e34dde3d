// One transaction's loop. It uses callbacks, because each promise costs about a microsecond.

import { AsyncResource } from "node:async_hooks";
import { inspect } from "node:util";
import { Retry, TesselError } from "./errors.js";
import { type Results, received } from "./later.js";
import type { Connection, Waiter } from "./native.js";
import { Run, runs } from "./run.js";
import { type Ending, Scope } from "./scope.js";
import { type Body, type Reason, Tx } from "./tx.js";

/** The longest wait for the work that a body has left behind. The attempt may be holding locks. */
const PATIENCE_MS = 100;

/**
 * Throws inside a body. A transaction that was started there would commit again each time that the
 * body reran.
 */
export function refuseNesting(): void {
  if (runs.getStore()?.isRunning) {
    throw new TesselError("Misuse", "a transaction was started inside another; use its `tx`");
  }
}

/** Waits for the replies to `begin` and `end`, and runs the body for each attempt that they give. */
export class Call<T> implements Waiter {
  /** Bodies and actions see the caller's `AsyncLocalStorage`, and not that of whoever woke them. */
  readonly #context = new AsyncResource("tessel");
  #last?: { ending: Ending<T>; scope: Scope };
  /** When its timeout ends, by `performance.now`. */
  readonly #deadline: number;
  #mayWait: boolean;
  /** The error of a snapshot's function always stands, since it may be the doubt of a call. */
  isSnapshot = false;

  constructor(
    private readonly connection: Connection,
    private readonly token: number,
    private readonly body: Body<T>,
    private readonly caller: Waiter,
    options?: { timeout?: number; signal?: AbortSignal },
  ) {
    this.#deadline = performance.now() + (options?.timeout ?? Infinity);
    // No one knows when an abort will come, so any wait could cancel a call that would commit.
    this.#mayWait = !options?.signal;
  }

  resolve(
    next: [scope: number, attempt: number, reason: Reason, results: Results | null] | null,
  ): void {
    if (next && !next[3]) {
      return this.#context.runInAsyncScope(this.#attempt, this, next[0], next[1], next[2]);
    }
    const { ending, scope } = this.#last!;
    const { actions } = scope;
    if (next?.[3]) scope.deliver(received(next[3]));
    if (ending.outcome !== "returned") return this.caller.reject(ending.error);
    if (actions.length === 0) return this.caller.resolve(ending.value);
    const acting = this.#context.runInAsyncScope(runActions, null, actions);
    void acting.then(() => this.caller.resolve(ending.value));
  }

  reject(error: unknown): void {
    const ending = this.isSnapshot ? this.#last?.ending : undefined;
    const hasOwn = ending?.outcome === "failed" && !(ending.error instanceof Retry);
    this.caller.reject(hasOwn ? ending.error : error);
  }

  #attempt(number: number, attempt: number, reason: Reason): void {
    const scope = new Scope(this.connection, this.token, number);
    const run = new Run();
    const end = (ending: Ending<T>) => {
      this.#last = { ending, scope };
      this.connection.start(["end", this.token, number, ending.outcome], this);
    };
    scope.run(
      () => runs.run(run, this.body, new Tx(scope, attempt, reason)),
      (ending) => {
        run.isRunning = false;
        const hasReturned = (scope.isLingering = ending.outcome === "returned");
        const isSpoilt = () => !hasReturned || scope.forgotten;
        const patience = Math.min(PATIENCE_MS, (this.#deadline - performance.now()) / 4);
        run.awaitWork(this.#mayWait ? patience : 0, isSpoilt, (hadWork) => {
          scope.isLingering = false;
          if (hasReturned && scope.forgotten) return end({ outcome: "unawaited", error: null });
          // The wait may cause a conflict, so a rerun does not wait for the same harmless work.
          if (hadWork) this.#mayWait = false;
          end(ending);
        });
      },
    );
  }
}

async function runActions(actions: (() => unknown)[]): Promise<void> {
  for (const action of actions) {
    try {
      await action();
    } catch (error) {
      const message = `an action failed after its transaction committed: ${describe(error)}`;
      process.emitWarning(message, "Tessel");
    }
  }
}

/** An error's own code may throw when it is printed. */
function describe(error: unknown): string {
  try {
    return inspect(error);
  } catch {
    return "its error cannot be printed";
  }
}
