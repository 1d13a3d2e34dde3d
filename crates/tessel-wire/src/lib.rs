//! Everything Tessel writes to a socket or a disk, as plain Rust types.
//!
//! The root has what they are all made of: ids, values, the parts of a transaction, and the map.
//!
//! - [`frame`] and [`handshake`]: how messages are encoded, and how every connection begins.
//! - [`worker`]: between a worker and the gateway in its node.
//! - [`peer`]: between nodes. It wraps the next three.
//! - [`host`]: between a gateway and the leader of a host.
//! - [`replica`]: between the replicas of one host.
//! - [`reclaim`]: between the nodes that look for garbage.
//! - [`deferred`]: the operations that a host runs as it commits.
//! - [`jobs`]: how a work queue stores its jobs.
//! - [`backup`] and [`snapshot`]: between whoever cuts or reads one state of a cluster, and its hosts.
//! - [`feed`]: between a consumer of changes and the hosts.
//! - [`status`], [`activity`] and [`calls`]: what a node tells an operator.
//! - [`log`]: what a replica keeps on disk.
//! - [`limits`] and [`demand`]: how large any of it may be.
//!
//! The encoding is `postcard`, which goes by position, so read [`format`](mod@format) before changing a type.
//! No type here is recursive, so no input can exhaust a decoder's stack.

// A field is documented when its name and its type's comment leave something unsaid.
#![allow(missing_docs)]

pub mod activity;
pub mod backup;
mod block;
pub mod calls;
pub mod capacity;
mod codec;
pub mod consistency;
pub mod deferred;
pub mod demand;
pub mod expiry;
pub mod feed;
pub mod fields;
pub mod format;
pub mod forward;
pub mod frame;
mod freeze;
pub mod handshake;
pub mod host;
mod hosting;
mod ids;
pub mod inspect;
pub mod jobs;
pub mod leisure;
pub mod limits;
pub mod log;
mod machines;
mod map;
mod map_change;
#[cfg(next_format)]
pub mod next;
pub mod overrides;
pub mod peer;
pub mod placement;
pub mod pointers;
mod predecessor;
pub mod preload;
pub mod reclaim;
pub mod replica;
mod replication;
mod role;
mod seal;
pub mod snapshot;
pub mod status;
mod timer;
mod txn;
mod value;
pub mod worker;

pub use block::Block;
pub use format::{Format, Formats};
pub use freeze::Freeze;
pub use hosting::{Hosting, Numbers};
pub use ids::*;
pub use map::*;
pub use map_change::MapChange;
pub use predecessor::{Predecessor, PredecessorId, Predecessors, RunState, Seat, StopMarks, Trail};
pub use replication::Replication;
pub use role::Role;
pub use seal::Secret;
pub use timer::*;
pub use txn::*;
pub use value::*;
