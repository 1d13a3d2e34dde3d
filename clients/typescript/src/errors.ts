import type { Later } from "./later.js";

/** The kinds of `TesselError`. */
export type ErrorCode =
  | "Unreachable"
  | "Timeout"
  | "Cancelled"
  | "Closed"
  | "NotFound"
  | "NameTaken"
  | "TooLarge"
  | "BadValue"
  | "WrongType"
  | "Overflow"
  | "LeaseLost"
  | "Full"
  | "SnapshotLost"
  | "FeedLost"
  | "Misuse"
  | "Folder";

/** The call applied nothing, and never will. It is always safe to make it again. */
export class TesselError extends Error {
  override readonly name = "TesselError";

  constructor(
    readonly code: ErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/**
 * The caller stopped waiting while its commit was on the way. Do not simply run the transaction
 * again: `tessel.resolve(error.id)` says whether it was applied.
 */
export class InDoubtError extends Error {
  override readonly name = "InDoubtError";

  constructor(readonly id: string) {
    const brief = id.replace(/\+.*/, "+"); // Taken items follow a plus.
    super(`the transaction may or may not have committed; resolve ${brief} to find out`);
  }
}

/**
 * `resolve` came too long after the process that made the commit had gone. The transaction may or
 * may not have been applied.
 */
export class ForgottenError extends Error {
  override readonly name = "ForgottenError";
}

/**
 * JavaScript cannot hold a `Later`'s item, or a job. It has been taken or claimed all the same, so
 * this is not a `TesselError`.
 */
export class UndecodableError extends Error {
  override readonly name = "UndecodableError";
  /** The `Later`, whose `bytes` has the item. A job has none, since it is still in its work queue. */
  declare readonly item?: Later<unknown>;

  constructor(cause: Error, item?: Later<unknown>) {
    const taken = `${cause.message}; its transaction has committed, and this error has the item`;
    super(item ? taken : `the job could not be decoded: ${cause.message}`, { cause });
    // It is not enumerable, so that no log gets the item.
    Object.defineProperty(this, "item", { value: item });
  }
}

/** A `TesselError` has ended a load. Some entries may have been stored, so this is not one itself. */
export class PartlyLoadedError extends Error {
  override readonly name = "PartlyLoadedError";

  /**
   * `loaded` is how many of the first entries are on disk. `inDoubt` has the commits that were on
   * their way. Once each has been resolved, nothing more is stored.
   */
  constructor(
    readonly loaded: number,
    override readonly cause: TesselError,
    readonly inDoubt: readonly string[] = [],
  ) {
    super(`the load has stored its first ${loaded} entries, and maybe more: ${cause.message}`);
  }
}

/** A `TesselError` has ended `alter`. The alteration may be under way, so this is not one itself. */
export class PartlyAlteredError extends Error {
  override readonly name = "PartlyAlteredError";

  /** `inDoubt` has the commits that were on their way. Resolve each before you cancel it. */
  constructor(
    override readonly cause: TesselError,
    readonly inDoubt: readonly string[],
  ) {
    super(`the alteration may be under way, so repeat, resume or cancel it: ${cause.message}`);
  }
}

/**
 * Unwinds a body that has retried or met a conflict. A body that catches it still cannot commit.
 */
export class Retry extends Error {
  override readonly name = "Retry";
}

/** It is thrown often and never shown, so one instance is reused and no stack is captured. */
const retry = new Retry("this attempt is over; let the error pass");

/** @internal The error for a reply of the native library. */
export function errorOf(kind: string, message: string): Error {
  if (kind === "Retry") return retry;
  if (kind === "InDoubt") return new InDoubtError(message);
  if (kind === "Forgotten") return new ForgottenError(message);
  if (kind === "PartlyLoaded" || kind === "PartlyAltered") {
    const end = message.indexOf("\n");
    const [code, ...inDoubt] = message.slice(0, end).split(" ");
    const cause = new TesselError(code as ErrorCode, message.slice(end + 1));
    if (kind === "PartlyLoaded") return new PartlyLoadedError(0, cause, inDoubt);
    return new PartlyAlteredError(cause, inDoubt);
  }
  if (kind === "Internal") return new Error(message);
  return new TesselError(kind as ErrorCode, message);
}

/** @internal The errors that a call itself is sure to end with, once an operation has had them. */
export const LIMITS = ["Timeout", "Cancelled", "Closed"];

/** @internal Rethrows the error of a `resolve`. A limit must not say that nothing was applied. */
export function stillInDoubt(id: string): (error: unknown) => never {
  return (error) => {
    throw error instanceof TesselError && LIMITS.includes(error.code)
      ? new InDoubtError(id)
      : error;
  };
}
