// The TypeScript client of Tessel: distributed, durable software transactional memory.

import "./classes.js";

export { type Options, Tessel } from "./client.js";
export { type ErrorCode, ForgottenError, InDoubtError, Retry, TesselError } from "./errors.js";
export { Handle, TArray, TBag, TChan, TCounter, TMVar, TMap, TQueue, TSem, TVar } from "./kinds.js";
export { Claim, Lease, TBoundedBag, TSpreadArray, TTimer, TWorkQueue } from "./kinds.js";
export { TCopied, TRecordMap } from "./kinds.js";
export type { CounterOf, Cursor, Due, Kind, Target } from "./kinds.js";
export { type Guard, Later } from "./later.js";
export { type Range, type Schema, TOrderedMap } from "./ordered.js";
export { type Body, Delay, type Reason, Tx } from "./tx.js";
