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
  /** If `Later.get` threw `WrongType`, that `Later`. Its transaction has committed. */
  declare result?: Later<unknown>;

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
