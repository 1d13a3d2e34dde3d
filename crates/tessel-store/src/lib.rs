//! A node's data folder. It carries out the core's [`DiskJob`](tessel_io::disk::DiskJob)s, and
//! reads back what they left.
//!
//! ```text
//! lock                locked by the running node, whose pid it holds
//! token               drawn before joining, and gone once the node has run
//! store/              appears whole, when the node becomes a member
//!     identity, map
//!     manifest        which segments make up the log, in order
//!     segment-N       the log, shared by all the node's replicas
//!     seal            how far the log is known to go
//!     snapshot-HOST
//! ```
//!
//! - Nothing is reported or read back before it is durable.
//! - A write that finds the disk full waits for room, unless it can be left undone. After any other
//!   failed write, or a failed flush, nothing more is reported.
//! - A crash loses only what was never reported. Any other loss is *damage*: the replicas that it
//!   touches come back blank, or the start fails if one of them is its host's only replica.

pub mod archive;
pub mod changes;
mod descriptors;
mod dormant;
mod error;
mod file;
mod folder;
mod log;
mod mark;
mod recovery;
mod snapshot;
mod space;
mod store;
#[cfg(test)]
mod tests;

pub use error::StoreError;
pub use folder::{Folder, Identity, LockIdentity};
pub use mark::{Mark, Replacing};
pub use space::{DiskGauge, LEAST_FREE_BYTES};
pub use store::Store;
