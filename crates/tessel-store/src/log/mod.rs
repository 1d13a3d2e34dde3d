//! The one log that a node's replicas share.
//!
//! It is a run of numbered *batches*, each one write and one flush, laid in *segments*. A segment
//! is filled before it is needed and reused afterwards, so a flush has no metadata to write. The
//! *manifest* lists the segments, so the loss of any is noticed.
//!
//! A batch is written only when the one before it is durable. So a batch that cannot be read is a
//! torn write if nothing with a later number is on the disk, and is damage otherwise. So that this
//! also works for the last batch, the next number is written to the *seal* after each flush, and
//! before the batch is reported. The seal has no flush of its own unless the log falls idle.
//!
//! A power cut can ruin the whole of a block that is being written, and a disk loses data a block
//! at a time. So every batch has blocks of its own:
//!
//! - A block that holds a durable batch is never written again until its segment is reused.
//! - Whatever vouches for a batch, be it a later batch, the seal or the manifest, is in another block.
//!
//! The padding that this takes is later [packed](packing) away, if that saves snapshots.

mod appender;
mod batch;
mod ledger;
mod maintainer;
mod manifest;
mod pacer;
mod packing;
mod replay;
mod seal;

pub use appender::Appender;
pub use batch::Batch;
pub use ledger::SharedLedger;
pub use maintainer::{Limit, Maintainer};
pub use manifest::{create, owns};
pub use pacer::Pacer;
pub use replay::{History, Replay, read};

#[cfg(test)]
mod packed_tests;
#[cfg(test)]
mod packing_tests;
#[cfg(test)]
mod tests;
