// Tells the decoder which class each kind of handle has.

import type { Handle } from "./handle.js";
import { Lease, TWorkQueue } from "./jobs.js";
import { TArray, TBag, TBoundedBag, TChan, TCopied, TCounter } from "./kinds.js";
import { TMVar, TQueue, TSem, TSpreadArray, TTimer, TVar } from "./kinds.js";
import { TMap, TRecordMap } from "./maps.js";
import { decoding } from "./native.js";
import { TOrderedMap } from "./ordered.js";

/** The class for each kind, indexed by the number that a stored handle starts with. */
const CLASSES: (new (bytes: Uint8Array) => Handle)[] = [
  TVar,
  TCounter,
  TBag,
  TQueue,
  TArray,
  TArray,
  TMap,
  TMVar,
  TChan,
  TSem,
  TBoundedBag,
  TTimer,
  TWorkQueue,
  Lease,
  TMap,
  TSpreadArray,
  TSpreadArray,
  TCopied,
  TRecordMap,
  TOrderedMap,
];

decoding.handle = (bytes) => new CLASSES[bytes[0]!]!(bytes);
