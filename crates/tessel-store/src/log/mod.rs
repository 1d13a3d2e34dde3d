//! The one log that a node's replicas share.
//!
//! It is a run of numbered *batches*, each one write and one flush, laid in *segments*. A segment
//! is filled before it is needed and reused afterwards, so a flush has no metadata to write. The
//! *manifest* lists the segments, so the loss of any is noticed.
//!
//! A batch is written only when the one before it is durable. So a batch that cannot be read is a
//! torn write if nothing with a later number is on the disk, and is damage otherwise. So that this
//! also works for the last batch, an empty batch, the *seal*, is written after each flush. The seal
//! has no flush of its own unless the log falls idle, and the next batch overwrites it.

mod appender;
mod batch;
mod ledger;
mod maintainer;
mod manifest;
mod replay;

pub use appender::Appender;
pub use ledger::SharedLedger;
pub use maintainer::{Limit, Maintainer};
pub use manifest::{create, owns};
pub use replay::{History, Replay, read};

#[cfg(test)]
mod tests;
