// Work queues, their jobs and their leases.

import { UndecodableError } from "./errors.js";
import { Handle } from "./handle.js";
import { type Due, type TQueue, type TTimer, dueArgument, firstDate } from "./kinds.js";
import type { Result } from "./later.js";
import { askProcess, readReply } from "./native.js";
import { type Scope, scopeOf } from "./scope.js";
import type { Tx } from "./tx.js";

/** How a job is to be queued. */
export interface JobOptions {
  /** While a job with this id is in the queue, submitting another does nothing. */
  id?: string;
  /** For how many milliseconds the id stays taken once its job has been finished or cancelled. */
  remember?: number;
  /** Jobs with a higher priority are claimed first. The default is zero. */
  priority?: number;
  /** The job's group, such as a customer or an aisle. */
  group?: string;
  /** The job is claimed only while fewer than this many of its group are out. The default is one. */
  limit?: number;
  /** The job is not claimed before this. */
  due?: Due;
}

/** The states by which jobs are counted and listed. */
export type JobState = "ready" | "delayed" | "leased" | "dead";

/** How many jobs are in each state, and for how many milliseconds the oldest has been ready. */
export type JobCounts = Record<JobState | "oldest", number>;

type Described = [
  id: string,
  state: JobState | "ended",
  job: Uint8Array,
  priority: number,
  group: string | null,
  tries: number,
  due: number[],
  reason: string | null,
];

/**
 * Jobs that outlive their workers.
 *
 * A worker claims a job in one transaction, works on it outside any, and finishes it in another,
 * together with the job's effects. If the claim's lease runs out first, the job comes again and the
 * late worker's `finish` fails, so the effects apply once.
 */
export class TWorkQueue<T> extends Handle {
  readonly kind = "work-queue";

  /** Adds a job that has no options. */
  put(tx: Tx, job: T): void {
    scopeOf(tx).now("work-queue.put", this, job);
  }

  /** Adds a job and gives its id, or does nothing and gives undefined if `options.id` is taken. */
  submit(tx: Tx, job: T, options: JobOptions = {}): Promise<string | undefined> {
    const given = Object.entries(options).filter(([, value]) => value !== undefined);
    const native: Record<string, unknown> = Object.fromEntries(given);
    if (options.due !== undefined) native.due = dueArgument(options.due);
    if (options.remember !== undefined) native.remember = options.remember / 1000;
    return scopeOf(tx).ask(
      "work-queue.submit",
      [this, job, native],
      (id: string | null) => id ?? undefined,
    );
  }

  /** Adds a job when it is due, by a new timer. */
  putLater(tx: Tx, job: T, due: Due): TTimer {
    return scopeOf(tx).now("work-queue.put_later", this, job, dueArgument(due));
  }

  /** Claims the next job until `milliseconds` after the commit, or retries if there is none. */
  claim(tx: Tx, milliseconds: number): Promise<Claim<T>> {
    const [scope, claim, seconds] = [scopeOf(tx), new Claim<T>(), milliseconds / 1000];
    const fill = (reply: [Lease, number, Uint8Array, string]) => {
      claim.fill(...reply);
      scope.floats.noteJob(this);
      return claim;
    };
    const fillLater = (number: number) => (scope.expect(number, (it) => claimOf(it, claim)), claim);
    return scope.askEither(
      ["work-queue.claim", [this, seconds], fill],
      ["claim_later", [seconds, this], fillLater],
    );
  }

  /** How many jobs can be claimed now. This conflicts with every put and claim. */
  size(tx: Tx): Promise<number> {
    return scopeOf(tx).ask("work-queue.len", [this]);
  }

  /** The job with this id, if the queue has it or still remembers it. */
  job(tx: Tx, id: string): Promise<JobInfo<T> | undefined> {
    const scope = scopeOf(tx);
    const described = ([it]: Described[]) => it && infoOf<T>(scope, this, it);
    return scope.ask("work-queue.job", [this, id], described);
  }

  /** Ends a job, whatever its state. Gives whether there was one. */
  cancel(tx: Tx, id: string): Promise<boolean> {
    return scopeOf(tx).ask("work-queue.cancel", [this, id]);
  }

  /** Gives a job another priority, if there is one. */
  setPriority(tx: Tx, id: string, priority: number): Promise<boolean> {
    return scopeOf(tx).ask("work-queue.set_priority", [this, id, priority]);
  }

  /** Gives a ready or delayed job another due time, if there is one. */
  reschedule(tx: Tx, id: string, due: Due): Promise<boolean> {
    return scopeOf(tx).ask("work-queue.reschedule", [this, id, dueArgument(due)]);
  }

  /** Queues a dead job again, with all its tries. Gives whether it was dead. */
  revive(tx: Tx, id: string): Promise<boolean> {
    return scopeOf(tx).ask("work-queue.revive", [this, id]);
  }

  /**
   * How many jobs are in each state. This holds up no claim if it is a whole body, or is read in a
   * snapshot. A transaction that does more conflicts with every change to the queue.
   */
  counts(tx: Tx): Promise<JobCounts> {
    type Reply = [number, number, number, number, number];
    const named = ([ready, delayed, leased, dead, oldest]: Reply) => {
      return { ready, delayed, leased, dead, oldest: 1000 * oldest };
    };
    return scopeOf(tx).ask("work-queue.counts", [this], named);
  }

  /**
   * Up to `limit` of the jobs in a state, which may be 1,000 at most. Unless that is the last page,
   * `next` is the cursor of the one after it. This conflicts as `counts` does.
   */
  page(
    tx: Tx,
    state: JobState,
    cursor?: string,
    limit?: number,
  ): Promise<{ jobs: JobInfo<T>[]; next: string | undefined }> {
    const scope = scopeOf(tx);
    const described = ([jobs, next]: [Described[], string | null]) => {
      return { jobs: jobs.map((it) => infoOf<T>(scope, this, it)), next: next ?? undefined };
    };
    return scope.ask("work-queue.page", [this, state, cursor ?? null, limit ?? null], described);
  }

  /** How many times a job may be claimed. */
  get maxTries(): number {
    return this.describe()[3];
  }

  /** The jobs that have had all their tries, oldest first. This sends no message. */
  deadLetters(): TQueue<unknown> {
    return askProcess("dead_letters", this);
  }
}

/** Something that has a job, which may not have been decoded. */
export abstract class WithJob<T> {
  /** The id that the job was given, or else one that begins with `#`. */
  readonly id!: string;
  /** How many tries the job has used, including one that is under way. */
  readonly tries!: number;
  /**
   * Why the job could not be decoded, if it could not. It is claimed all the same: leave its lease
   * to run out, and it goes to another worker or the dead letters.
   */
  readonly error?: UndecodableError;
  #job?: T;

  /** @internal */
  protected decode(id: string, tries: number, job: Uint8Array): this {
    try {
      this.#job = readReply(Buffer.from(job), 0) as T;
    } catch (error) {
      Object.assign(this, { error: new UndecodableError(error as Error) });
    }
    return Object.assign(this, { id, tries });
  }

  /**
   * The job, or else this throws `error`. In the claiming body, test `error` first: to throw there
   * would undo the claim, and leave the job at the front for every worker to fail on.
   */
  get job(): T {
    if (this.error) throw this.error;
    return this.#job as T;
  }
}

/** A job that has been claimed. */
export class Claim<T> extends WithJob<T> {
  /** The right to finish it. */
  readonly lease!: Lease;

  /** @internal */
  fill(lease: Lease, tries: number, job: Uint8Array, id: string): this {
    return Object.assign(this.decode(id, tries, job), { lease });
  }
}

/** All that a work queue knows of one job. An ended job has no `job`. */
export class JobInfo<T> extends WithJob<T> {
  readonly state: JobState | "ended";
  readonly priority: number;
  readonly group: string | undefined;
  /** When its delay or its lease ends. */
  readonly due: Date | undefined;
  /** Why its last try failed. */
  readonly reason: string | undefined;

  /** @internal */
  constructor([id, state, job, priority, group, tries, due, reason]: Described) {
    super();
    this.decode(id, tries, job);
    [this.state, this.priority, this.due] = [state, priority, firstDate(due)];
    [this.group, this.reason] = [group ?? undefined, reason ?? undefined];
  }
}

function infoOf<T>(scope: Scope, queue: Handle, described: Described): JobInfo<T> {
  const info = new JobInfo<T>(described);
  scope.floats.noteJob(queue);
  return info;
}

/** @internal */
export function claimOf<T>([, job, tries, [lease], id]: Result, claim = new Claim<T>()): Claim<T> {
  return claim.fill(lease as Lease, tries, job, id);
}

/**
 * The right to finish one claim of a job. Like any handle, it can be stored and passed on.
 *
 * Each operation that changes it fails with `LeaseLost` once it has run out or been ended. Closing
 * it does not end it: the job comes again when the lease runs out.
 */
export class Lease extends Handle {
  readonly kind = "lease";

  /** Ends the job. Make its effects in the same transaction, and they apply exactly once. */
  finish(tx: Tx): Promise<void> {
    return scopeOf(tx).ask("lease.finish", [this]);
  }

  /** Has the lease run out `milliseconds` after the commit. */
  extend(tx: Tx, milliseconds: number): Promise<void> {
    return scopeOf(tx).ask("lease.extend", [this, milliseconds / 1000]);
  }

  /** Ends the lease, and has the job come again after `milliseconds`. It still counts as a try. */
  putBack(tx: Tx, milliseconds = 0): Promise<void> {
    return scopeOf(tx).ask("lease.put_back", [this, milliseconds / 1000]);
  }

  /**
   * As `putBack`, but the job keeps the `reason`. Its delay is `backoff` milliseconds after its first
   * try, and doubles after each further one, up to an hour.
   */
  fail(tx: Tx, reason: string, backoff = 1000): Promise<void> {
    // The native library keeps 4,096 bytes, and far more would not fit in a request.
    if (reason?.length > 2 * 4096) reason = [...reason.slice(0, 2 * 4096)].slice(0, 4096).join("");
    return scopeOf(tx).ask("lease.fail", [this, reason, backoff / 1000]);
  }

  /** Ends the lease without using a try, and has the job come again when it is due. */
  putOff(tx: Tx, due: Due): Promise<void> {
    return scopeOf(tx).ask("lease.put_off", [this, dueArgument(due)]);
  }

  /** When it runs out, if it is still held. */
  expires(tx: Tx): Promise<Date | undefined> {
    return scopeOf(tx).ask("lease.expires", [this], firstDate);
  }
}
