// Tells the decoder which class each kind of handle has.

import { type Handle, Lease, TArray, TBag, TBoundedBag, TChan, TCopied } from "./kinds.js";
import { TCounter, TMVar, TMap, TQueue, TRecordMap, TSem, TSpreadArray } from "./kinds.js";
import { TTimer, TVar, TWorkQueue } from "./kinds.js";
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
