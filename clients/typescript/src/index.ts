// The TypeScript client of Tessel: distributed, durable software transactional memory.

import "./classes.js";

export { type Options, Tessel } from "./client.js";
export { type ErrorCode, ForgottenError, InDoubtError, Retry, TesselError } from "./errors.js";
export { Change, Feed, type Op, type Transaction } from "./feed.js";
export { Claim, JobInfo, Lease, TWorkQueue } from "./jobs.js";
export type { JobCounts, JobOptions, JobState } from "./jobs.js";
export { Handle, TArray, TBag, TChan, TCounter, TMVar, TMap, TQueue, TSem, TVar } from "./kinds.js";
export { TBoundedBag, TSpreadArray, TTimer } from "./kinds.js";
export { TCopied, TRecordMap } from "./kinds.js";
export type { CounterOf, Cursor, Due, Kind, Target } from "./kinds.js";
export { type Guard, Later } from "./later.js";
export { type Range, type Schema, TOrderedMap } from "./ordered.js";
export { type Body, Delay, type Reason, Tx } from "./tx.js";
