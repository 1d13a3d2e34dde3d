// Keeping count of a body's operations, so that one that was never awaited fails the attempt.

import { LIMITS, Retry, TesselError } from "./errors.js";
import { FloatsRead } from "./floats.js";
import type { Result } from "./later.js";
import type { Connection, Waiter } from "./native.js";
import { hideUnwinding, noteUnwinding } from "./unwinding.js";
import { withSpellings } from "./spellings.js";

/** The requests that may write a plain variable at any moment, on the native library's thread. */
const LATE_WRITES = new Set(["var.add_later", "var.write_result"]);

/** The requests that may return what they remove or replace. */
const TAKES = /\.(take|pop|insert|insert_many|remove)$|^chan\.read$/;

/** How a body or a branch ended, in the native library's words, with its value or error. */
export type Ending<T> =
  { outcome: "returned"; value: T } | { outcome: "failed" | "unawaited"; error: unknown };

/** A request that may wait, and what to make of its reply. */
type Request<T> = [verb: string, args: readonly unknown[], convert: (reply: any) => T];

/** One attempt's body, or one branch of it. */
export class Scope {
  /** What is to run after the commit. */
  readonly actions: (() => unknown)[] = [];
  /** Where the attempt has read whole floats. */
  readonly floats: FloatsRead;
  /** The operations that are running, or whose result no one has asked for. */
  unfinished = 0;
  /**
   * Whether the body returned before its operations ended. They then never settle, so their tasks
   * stop quietly.
   */
  forgotten = false;
  /** Whether the body has returned, and its attempt is waiting for the work that it left behind. */
  isLingering = false;
  /** The retry that has been thrown in this scope, if any. */
  #retry?: Retry;
  #requests = 0;
  #hasFailed = false;
  /** The replies that its `LATE_WRITES` are waiting for. */
  #writing?: Set<Promise<void>>;
  /** What to do with each result of the attempt's commit, by its number. */
  #expected?: Map<number, (result: Result) => unknown>;
  /** Whether an attempt's body has been called, and has yet to return or make a request. */
  #isStarting = false;
  /** Starts the request that `askEither` has held back. It is given what the body has returned. */
  #heldBack?: (returned?: unknown) => void;

  constructor(
    readonly connection: Connection,
    readonly call: number,
    readonly number: number,
    private readonly outer?: Scope,
  ) {
    this.floats = outer ? outer.floats : new FloatsRead();
  }

  /** Makes a request that never waits. */
  now<T>(verb: string, ...args: unknown[]): T {
    this.#count();
    try {
      const sent = this.floats.restore(verb, args);
      return this.connection.now([verb, this.call, this.number, ...sent]);
    } catch (error) {
      throw this.thrown(this.noted(error));
    }
  }

  /** Returns an error that is about to reach the program, after noting whether it is a retry. */
  thrown(error: unknown): unknown {
    if (error instanceof Retry) this.#retry = error;
    return error;
  }

  /** Returns the error of a request, after noting whether it only unwinds a task. */
  noted(error: unknown): unknown {
    hideUnwinding();
    if (!(error instanceof TesselError)) return error;
    if (this.#hasFailed || LIMITS.includes(error.code)) noteUnwinding(error);
    else this.outer?.noted(error);
    return error;
  }

  /** Makes a request that may wait. Its result is what `convert` makes of the reply. */
  ask<T>(verb: string, args: readonly unknown[], convert?: (reply: any) => T): Promise<T> {
    const operation = this.#begin<T>((reply) => {
      this.floats.note(verb, args, reply);
      return convert ? convert(reply) : reply;
    });
    const sent = withSpellings(verb, this.floats.restore(verb, args));
    const waiter = LATE_WRITES.has(verb) ? this.#asWriting(operation) : operation;
    const token = this.connection.newToken();
    const request = [verb, this.call, this.number, ...sent];
    this.connection.start(request, TAKES.test(verb) ? this.#undoing(waiter, token) : waiter, token);
    operation.started();
    return operation;
  }

  /** Runs `steps` as soon as no request can write a plain variable in the middle of them. */
  alone(steps: () => void): void | Promise<void> {
    if (!this.#writing?.size) return steps();
    return Promise.all(this.#writing).then(() => this.alone(steps));
  }

  /**
   * Makes the request `usual`. But if the body only returns this operation, and so cannot look at its
   * value, it makes the request `alone` instead.
   */
  askEither<T>(usual: Request<T>, alone: Request<T>): Promise<T> {
    if (!this.#isStarting) return this.ask(...usual);
    let [verb, args, convert] = usual;
    const operation = this.#begin<T>((reply) => convert(reply));
    this.#heldBack = (returned) => {
      this.#heldBack = undefined;
      if (returned === operation && !operation.isClaimed) [verb, args, convert] = alone;
      this.connection.start([verb, this.call, this.number, ...args], operation);
      operation.started();
    };
    return operation;
  }

  /** Has `receive` called with the result that has this number, if the attempt commits. */
  expect(number: number, receive: (result: Result) => unknown): void {
    if (this.outer) this.outer.expect(number, receive);
    else (this.#expected ??= new Map()).set(number, receive);
  }

  deliver(results: Result[]): void {
    for (const result of results) this.#expected?.get(result[0])?.(result);
  }

  /** Counts other work as an operation. */
  track<T>(work: Promise<T>): Promise<T> {
    const operation = this.#begin<T>();
    operation.started();
    work.then(
      (value) => operation.resolve(value),
      (error) => operation.reject(error),
    );
    return operation;
  }

  /** Runs this scope's function, and tells `ended` how that went. */
  run<T>(body: () => T | PromiseLike<T>, ended: (ending: Ending<T>) => void): void {
    const failed = (error: unknown) => {
      this.#hasFailed = true;
      ended({ outcome: "failed", error });
    };
    const returned = (value: T) => {
      // A body that swallows a retry still retries, whatever that has left unfinished.
      if (this.#retry) return failed(this.#retry);
      const requests = this.#requests;
      this.forgotten = this.unfinished > 0;
      // A task that was not awaited may be between two operations. Let it start the next one first,
      // so that it is noticed.
      afterMicrotasks(() => {
        this.forgotten ||= this.#requests > requests;
        ended(
          this.forgotten ? { outcome: "unawaited", error: null } : { outcome: "returned", value },
        );
      });
    };
    try {
      Promise.resolve(this.#start(body)).then(returned, failed);
    } catch (error) {
      failed(error);
    }
  }

  #start<T>(body: () => T): T {
    let returned: T | undefined;
    this.#isStarting = !this.outer;
    try {
      return (returned = body());
    } finally {
      this.#isStarting = false;
      this.#heldBack?.(returned);
    }
  }

  /** Gives back what a request has removed, if JavaScript cannot hold that. */
  #undoing(waiter: Waiter, token: number): Waiter {
    const reject = (error: unknown) => {
      if (error instanceof TesselError && error.code === "WrongType") {
        // If this fails, the attempt cannot commit.
        const ignoring = { resolve() {}, reject() {} };
        this.connection.start(["give_back", this.call, this.number, token], ignoring);
      }
      waiter.reject(error);
    };
    return { resolve: (value) => waiter.resolve(value), reject };
  }

  #asWriting(waiter: Waiter): Waiter {
    const writing = (this.#writing ??= new Set());
    let end!: () => void;
    const reply = new Promise<void>((resolve) => (end = () => (writing.delete(reply), resolve())));
    writing.add(reply);
    return {
      resolve: (value) => (end(), waiter.resolve(value)),
      reject: (error) => (end(), waiter.reject(error)),
    };
  }

  #count(): void {
    this.#isStarting = false;
    this.#heldBack?.();
    this.#requests++;
    this.forgotten ||= this.isLingering;
  }

  #begin<T>(convert?: (reply: any) => T): Operation<T> {
    this.#count();
    this.unfinished++;
    return new Operation(this, convert);
  }
}

/**
 * A promise that notices whether anyone asks for its result. It settles only if someone does, so a
 * forgotten operation is reported once, by its transaction, and never as an unhandled rejection.
 */
class Operation<T> extends Promise<T> implements Waiter {
  readonly #scope: Scope;
  readonly #convert?: (reply: any) => T;
  readonly #fulfil: (value: T) => void;
  readonly #fail: (error: unknown) => void;
  #isClaimed = false;
  #maySettle = false;
  /** One of the two functions above, with its argument, once there is a reply. */
  #settle?: (result: any) => void;
  #result: unknown;

  static {
    // `await`, `then`, `catch` and `Promise.all` each read a promise's constructor. Given `Promise`,
    // they treat this as a plain one, which costs far less than to call an overridden `then`.
    Object.defineProperty(this.prototype, "constructor", {
      get(this: object) {
        if (#isClaimed in this && !this.#isClaimed) {
          this.#isClaimed = true;
          this.#finish();
        }
        return Promise;
      },
    });
  }

  constructor(scope: Scope, convert?: (reply: any) => T) {
    let fulfil!: (value: T) => void, fail!: (error: unknown) => void;
    super((resolve, reject) => ((fulfil = resolve), (fail = reject)));
    this.#scope = scope;
    this.#convert = convert;
    this.#fulfil = fulfil;
    this.#fail = fail;
  }

  /** Whether anyone has asked for its result. */
  get isClaimed(): boolean {
    return this.#isClaimed;
  }

  /**
   * An operation that has its reply already still takes a moment. Otherwise a task that the body
   * did not await could run ahead of the body's return, and go unnoticed.
   */
  started(): void {
    if (!this.#settle) this.#maySettle = true;
    else afterMicrotasks(() => ((this.#maySettle = true), this.#finish()));
  }

  resolve(reply: unknown): void {
    this.#result = this.#convert ? this.#convert(reply) : reply;
    this.#settle = this.#fulfil;
    this.#finish();
  }

  reject(error: unknown): void {
    this.#result = this.#scope.noted(error);
    this.#settle = this.#fail;
    this.#finish();
  }

  #finish(): void {
    if (!this.#settle || !this.#maySettle || !this.#isClaimed || this.#scope.forgotten) return;
    this.#scope.unfinished--;
    this.#settle(this.#settle === this.#fail ? this.#scope.thrown(this.#result) : this.#result);
  }
}

let waitingForMicrotasks: (() => void)[] = [];

/** Called from a microtask, this runs `action` once no microtask is left. */
function afterMicrotasks(action: () => void): void {
  if (waitingForMicrotasks.push(action) > 1) return;
  process.nextTick(() => {
    const actions = waitingForMicrotasks;
    waitingForMicrotasks = [];
    for (const action of actions) action();
  });
}

/** The scope of `tx`, which a program without types may have left out. */
export function scopeOf(tx: { readonly scope: Scope }): Scope {
  if (tx?.scope instanceof Scope) return tx.scope;
  throw new TesselError("Misuse", "an operation needs the `tx` of a transaction");
}
