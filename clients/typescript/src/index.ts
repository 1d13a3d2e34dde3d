// The TypeScript client of Tessel: distributed, durable software transactional memory.

import "./classes.js";

export { type Options, Tessel } from "./client.js";
export { type ErrorCode, ForgottenError, InDoubtError, Retry, TesselError } from "./errors.js";
export { PartlyAlteredError, PartlyLoadedError, UndecodableError } from "./errors.js";
export { Change, Feed, type Op, type Transaction } from "./feed.js";
export { Handle, type Kind } from "./handle.js";
export { Claim, JobInfo, Lease, TWorkQueue } from "./jobs.js";
export type { JobCounts, JobOptions, JobState } from "./jobs.js";
export { TArray, TBag, TChan, TCounter, TMVar, TQueue, TSem, TVar } from "./kinds.js";
export { TBoundedBag, TCopied, TSpreadArray, TTimer } from "./kinds.js";
export type { Due, Target } from "./kinds.js";
export { type Guard, Later } from "./later.js";
export { type CounterOf, type Cursor, TMap, TRecordMap } from "./maps.js";
export { type Alteration, type Only, type Range, type Schema, TOrderedMap } from "./ordered.js";
export { type Body, Delay, type Reason, Tx } from "./tx.js";
