// One transaction's loop. It uses callbacks, because each promise costs about a microsecond.

import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
import { inspect } from "node:util";
import { TesselError } from "./errors.js";
import type { Connection, Waiter } from "./native.js";
import { type Ending, Scope } from "./scope.js";
import { type Body, type Reason, Tx } from "./tx.js";

/** The attempt whose body the current task is in, or was started from. */
const bodies = new AsyncLocalStorage<{ isRunning: boolean }>();

/**
 * Throws inside a body. A transaction that was started there would commit again each time that the
 * body reran.
 */
export function refuseNesting(): void {
  if (bodies.getStore()?.isRunning) {
    throw new TesselError("Misuse", "a transaction was started inside another; use its `tx`");
  }
}

/** Waits for the replies to `begin` and `end`, and runs the body for each attempt that they give. */
export class Call<T> implements Waiter {
  /** Bodies and actions see the caller's `AsyncLocalStorage`, and not that of whoever woke them. */
  readonly #context = new AsyncResource("tessel");
  #last?: { ending: Ending<T>; actions: (() => unknown)[] };

  constructor(
    private readonly connection: Connection,
    private readonly token: number,
    private readonly body: Body<T>,
    private readonly caller: Waiter,
  ) {}

  resolve(next: [scope: number, attempt: number, reason: Reason] | null): void {
    if (next) return this.#context.runInAsyncScope(this.#attempt, this, ...next);
    const { ending, actions } = this.#last!;
    if (ending.outcome !== "returned") return this.caller.reject(ending.error);
    if (actions.length === 0) return this.caller.resolve(ending.value);
    const acting = this.#context.runInAsyncScope(runActions, null, actions);
    void acting.then(() => this.caller.resolve(ending.value));
  }

  reject(error: unknown): void {
    this.caller.reject(error);
  }

  #attempt(number: number, attempt: number, reason: Reason): void {
    const scope = new Scope(this.connection, this.token, number);
    const state = { isRunning: true };
    scope.run(
      () => bodies.run(state, this.body, new Tx(scope, attempt, reason)),
      (ending) => {
        state.isRunning = false;
        this.#last = { ending, actions: scope.actions };
        this.connection.start(["end", this.token, number, ending.outcome], this);
      },
    );
  }
}

async function runActions(actions: (() => unknown)[]): Promise<void> {
  for (const action of actions) {
    try {
      await action();
    } catch (error) {
      const message = `an action failed after its transaction committed: ${inspect(error)}`;
      process.emitWarning(message, "Tessel");
    }
  }
}
