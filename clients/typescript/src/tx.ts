import { Retry, TesselError } from "./errors.js";
import { type Claim, type TWorkQueue, claimOf } from "./jobs.js";
import { type Handle, type Kind, ofKind } from "./handle.js";
import { TCounter, safeCount } from "./kinds.js";
import type { TCopied, Target } from "./kinds.js";
import type { TArray, TBag, TChan, TMVar, TQueue, TSem } from "./kinds.js";
import type { TBoundedBag, TSpreadArray, TTimer, TVar } from "./kinds.js";
import type { CounterOf, TMap, TRecordMap } from "./maps.js";
import { type Later, askLater } from "./later.js";
import { askProcess } from "./native.js";
import type { Schema, TOrderedMap } from "./ordered.js";
import { type Ending, Scope, scopeOf } from "./scope.js";

/** The body of a transaction, or a branch of one. */
export type Body<T> = (tx: Tx) => T | PromiseLike<T>;

/** Why an attempt runs. */
export type Reason = "first" | "conflict" | "woken";

type Cell = TVar<any> | TCounter;
type Contents<C extends readonly Cell[]> = {
  -readonly [I in keyof C]: C[I] extends TVar<infer T> ? T : number;
};
type Page = [items: any[], place: [first: number, step: number, next: unknown]];
type Result<B extends Body<unknown>[]> = Awaited<ReturnType<B[number]>>;

/**
 * One attempt at a transaction, or one branch of an attempt.
 *
 * All that is read through it comes from one state of the whole cluster. Writes are kept until the
 * commit. Operations may run together, under `Promise.all`, but not beside `orElse` or `catch`.
 * A variable is made on the connection's home, and exists once the transaction commits.
 */
export class Tx {
  /** @internal */
  readonly scope: Scope;
  /** How many times the body has been run in this call, this time included. */
  readonly attempt: number;
  /** Why this attempt runs. */
  readonly reason: Reason;
  readonly #host?: number;

  /** @internal */
  constructor(scope: Scope, attempt: number, reason: Reason, host?: number) {
    this.scope = scope;
    this.attempt = attempt;
    this.reason = reason;
    this.#host = host;
  }

  /**
   * Abandons this attempt, and parks the transaction until a commit changes something that it read.
   * Inside `orElse` it abandons only the branch. A body that catches the error still cannot commit.
   */
  retry(): never {
    return this.scope.now("retry");
  }

  /** Retries unless `condition` holds. */
  check(condition: boolean): void {
    // An operation that was not awaited would always be true.
    if (typeof condition !== "boolean") throw new TesselError("Misuse", "`check` needs a boolean");
    if (!condition) this.retry();
  }

  /**
   * Runs the first branch, and if that retries, undoes its writes and runs the next, and so on. If
   * all retry, a change to what any of them read wakes the transaction. A branch must use the `tx`
   * that it is given.
   */
  orElse<B extends [Body<unknown>, ...Body<unknown>[]]>(...branches: B): Promise<Result<B>> {
    const [first, ...others] = branches;
    const rest = () => this.orElse(...(others as B));
    const isLast = others.length === 0;
    return this.#branch(first, () => (isLast ? "never" : "if_retried"), rest) as Promise<Result<B>>;
  }

  /**
   * Runs `body`, and if that throws, undoes its writes and runs `handler`. A plain `try` would keep
   * those writes. Retries and conflicts pass through, and so do errors that are not of the class
   * `only`, if that is given.
   */
  catch<T, U = T, E = unknown>(
    body: Body<T>,
    handler: (tx: Tx, error: E) => U | PromiseLike<U>,
    only?: abstract new (...args: never[]) => E,
  ): Promise<T | U> {
    const catches = (error: unknown) =>
      !(error instanceof Retry) && (!only || error instanceof only);
    const undo = (error: unknown) => (catches(error) ? "if_failed" : "never");
    return this.#branch<T | U>(body, undo, (error) => handler(this, error as E));
  }

  /**
   * Has `action` run once, after the commit and before `atomically` resolves. Like a write, it is
   * dropped with an attempt or branch that is abandoned. It does not run if the call ends in doubt.
   * If it throws, that is only a warning, because an error would tell the caller that nothing was
   * applied.
   */
  afterCommit(action: () => unknown): void {
    this.scope.now("admit");
    this.scope.actions.push(action);
  }

  /**
   * Takes from the first of `sources` that has an item, or retries if none has.
   *
   * Their host chooses the item as it commits, so takers never conflict. See `Later`. The first few
   * sources may be on another host than the rest, as a rush queue for all workers is.
   */
  takeLater<T>(sources: readonly Target<T>[]): Promise<Later<T>> {
    return askLater(this.scope, "take_later", [...sources]);
  }

  /** As `takeLater`, but claims a job as `TWorkQueue.claim` does. */
  claimLater<T>(queues: readonly TWorkQueue<T>[], milliseconds: number): Promise<Later<Claim<T>>> {
    return askLater(this.scope, "claim_later", [milliseconds / 1000, ...queues], claimOf<T>);
  }

  /** Reads variables and counters in one round, whichever hosts they are on. */
  readMany<const C extends readonly Cell[]>(cells: C): Promise<Contents<C>> {
    const check = (value: any, i: number) =>
      cells[i] instanceof TCounter ? safeCount(value) : value;
    return this.scope.ask("read_many", cells, (values) => values.map(check));
  }

  /**
   * Goes through a whole collection in a snapshot: `for await (const [key, value] of s.scan(map))`.
   * The hosts of a spread collection are read side by side, so it comes in no useful order.
   */
  scan<K, V>(map: TMap<K, V>): AsyncIterable<[key: K, value: V]>;
  scan<C extends Cell>(
    array: TArray<C> | TSpreadArray<C>,
  ): AsyncIterable<[index: number, content: Contents<[C]>[0]]>;
  scan<T>(items: TBag<T> | TBoundedBag<T> | TQueue<T>): AsyncIterable<T>;
  async *scan(collection: Handle): AsyncIterable<unknown> {
    const isArray = collection.kind.endsWith("array");
    const hasCounts = askProcess<[string]>("describe", collection)[0].includes("counter");
    let page: Page | null = null;
    while ((page = await this.scope.ask<Page | null>("scan", [collection, page?.[1][2] ?? null]))) {
      const [items, [first, step]]: Page = page;
      for (let i = 0; i < items.length; i++) {
        yield isArray ? [first + i * step, hasCounts ? safeCount(items[i]) : items[i]] : items[i];
      }
    }
  }

  /** A snapshot has exactly the transactions that the feed has up to this position. */
  position(): Promise<string> {
    return this.scope.ask("position", []);
  }

  /** The same attempt, but making its variables on `host`: `tx.on(host).var(0)`. */
  on(host: number): Tx {
    return new Tx(this.scope, this.attempt, this.reason, host);
  }

  /** Makes a variable. */
  var<T>(value: T): TVar<T> {
    return this.#create("var", value);
  }

  /** Makes a counter. */
  counter(count: number | bigint = 0): TCounter {
    return this.#create("counter", count);
  }

  /** Makes an empty bag. */
  bag<T>(): TBag<T> {
    return this.#create("bag");
  }

  /** Makes a bag with room for `capacity` items. */
  boundedBag<T>(capacity: number): TBoundedBag<T> {
    return this.#create("bounded_bag", capacity);
  }

  /**
   * Makes an empty work queue. A job that has been claimed `maxTries` times without being finished
   * goes to its dead letters.
   */
  workQueue<T>(maxTries: number): TWorkQueue<T> {
    return this.#create("work_queue", maxTries);
  }

  /** Makes a timer that is not armed. A bag's or queue's `putLater` makes one that is. */
  timer(): TTimer {
    return this.#create("timer");
  }

  /** Makes an empty queue. */
  queue<T>(capacity = Infinity): TQueue<T> {
    return this.#create(capacity === Infinity ? "queue" : "bounded_queue", capacity);
  }

  /** Makes `length` variables that each hold `fill`, in the time that it takes to make one. */
  array<T>(length: number, fill: T): TArray<TVar<T>> {
    return this.#create("array", length, fill);
  }

  /** As `array`, but of counters. */
  counters(length: number, fill: number | bigint = 0): TArray<TCounter> {
    return this.#create("counters", length, fill);
  }

  /** Makes an empty map. */
  map<K, V>(): TMap<K, V> {
    return this.#create("map");
  }

  /**
   * As `map`, but its entries are spread evenly over `hosts`. If that is null, a spread collection of
   * any kind lies on every host, and follows the cluster as that grows.
   */
  spreadMap<K, V>(hosts: number[] | null = null): TMap<K, V> {
    return this.#create("spread_map", hosts);
  }

  /** As `map`, for records in which the named fields are counters. */
  recordMap<K, V>(counters: CounterOf<V>[]): TRecordMap<K, V> {
    return this.#create("record_map", counters);
  }

  /** As `recordMap`, but its records are spread evenly over `hosts`. */
  spreadRecordMap<K, V>(hosts: number[] | null, counters: CounterOf<V>[]): TRecordMap<K, V> {
    return this.#create("spread_record_map", hosts, counters);
  }

  /** Makes a map that is sorted by its keys, and by the indexes in `schema`. */
  orderedMap<K, V>(schema: Schema<V> = {}): TOrderedMap<K, V> {
    return this.#create("ordered_map", ...schemaParts(schema));
  }

  /** As `orderedMap`, but its entries are spread evenly over `hosts`. */
  spreadOrderedMap<K, V>(hosts: number[] | null, schema: Schema<V> = {}): TOrderedMap<K, V> {
    return this.#create("spread_ordered_map", hosts, ...schemaParts(schema));
  }

  /**
   * Makes a variable with a copy on each of `hosts`. Any other host gets its copy when a transaction
   * there first reads the variable, up to 1,000 copies in all.
   */
  copied<T>(hosts: number[], value: T): TCopied<T> {
    return this.#create("copied", hosts, value);
  }

  /** As `array`, but spread over `hosts`. */
  spreadArray<T>(hosts: number[] | null, length: number, fill: T): TSpreadArray<TVar<T>> {
    return this.#create("spread_array", hosts, length, fill);
  }

  /** As `counters`, but spread over `hosts`. */
  spreadCounters(
    hosts: number[] | null,
    length: number,
    fill: number | bigint = 0,
  ): TSpreadArray<TCounter> {
    return this.#create("spread_counters", hosts, length, fill);
  }

  /** Makes a box, which is empty unless it is given a value. */
  mvar<T>(...value: [] | [T]): TMVar<T> {
    return this.#create("mvar", ...value);
  }

  /** Makes a channel that is also its own first reader. */
  chan<T>(): TChan<T> {
    return this.#create("chan");
  }

  /** Makes a channel that is only for writing and for making readers. */
  broadcastChan<T>(): TChan<T> {
    return this.#create("broadcast_chan");
  }

  /** Makes a semaphore. */
  sem(units = 1): TSem {
    return this.#create("sem", units);
  }

  /** Gives `handle` a name, which keeps it. Fails with `NameTaken` if another has that name. */
  register(name: string, handle: Handle): Promise<void> {
    return this.scope.ask("name.register", [name, handle]);
  }

  /** Gives `handle` a name, and returns whatever had that name before. */
  replace(name: string, handle: Handle): Promise<Handle | null> {
    return this.scope.ask("name.replace", [name, handle]);
  }

  /** Frees a name and returns what had it, or fails with `NotFound`. */
  unregister(name: string): Promise<Handle> {
    return this.scope.ask("name.unregister", [name]);
  }

  /** What has this name: `tx.lookup("jobs", TBag<Job>)`. Fails with `NotFound` or `WrongType`. */
  lookup<H extends Handle>(name: string, kind: Kind<H>): Promise<H> {
    return this.scope.ask("name.lookup", [name], (handle) => ofKind(handle, kind));
  }

  /** As `lookup`, but retries while nothing has the name. */
  waitFor<H extends Handle>(name: string, kind: Kind<H>): Promise<H> {
    return this.scope.ask("name.wait_for", [name], (handle) => ofKind(handle, kind));
  }

  /** The names that start with `prefix`. This conflicts with every change to any name. */
  names(prefix = ""): Promise<Record<string, Handle>> {
    return this.scope.ask("name.names", [prefix]);
  }

  #create<H>(kind: string, ...args: unknown[]): H {
    return this.scope.now("new", kind, this.#host, ...args);
  }

  /** Runs `body` as a branch, and `otherwise` if that is undone by the rule that `undo` gives. */
  #branch<T>(
    body: Body<T>,
    undo: (error: unknown) => string,
    otherwise: (error: unknown) => T | PromiseLike<T>,
  ): Promise<T> {
    const run = async (outer: Scope) => {
      const scope = new Scope(outer.connection, outer.call, outer.now("branch"), outer);
      const tx = new Tx(scope, this.attempt, this.reason, this.#host);
      const ending = await new Promise<Ending<T>>((ended) => scope.run(() => body(tx), ended));
      const error = ending.outcome === "returned" ? undefined : ending.error;
      if (scope.now("leave", ending.outcome, undo(error))) return otherwise(error);
      outer.actions.push(...scope.actions);
      if (ending.outcome === "returned") return ending.value;
      throw error;
    };
    return this.scope.track(run(this.scope));
  }
}

/**
 * A span of time that a branch of `orElse` can wait for. Make it outside the body, or each rerun
 * would start it afresh. It is kept by this process, and cannot be stored.
 */
export class Delay {
  readonly #end: number;

  /** A delay that starts now. */
  constructor(milliseconds: number) {
    this.#end = askProcess("delay", milliseconds / 1000);
  }

  /** Whether it has ended. If not, and the attempt retries, its end wakes the transaction. */
  isOver(tx: Tx): boolean {
    return scopeOf(tx).now("is_over", this.#end);
  }

  /** Retries until it has ended. */
  wait(tx: Tx): void {
    tx.check(this.isOver(tx));
  }
}

/** A schema as the native library takes it. */
function schemaParts<V>(schema: Schema<V>): unknown[] {
  const { indexes = {}, counters = [], numbers = [], partitionBy = 0 } = schema;
  return [indexes, counters, numbers, null, partitionBy];
}
