//! The faults, and the seeded schedule that deals them.
//!
//! Faults of nodes and faults of workers come from two decks, dealt side by side. Each deck holds
//! every kind once and is shuffled anew when it runs out. A fault's choices come from a seed of its
//! own, so the schedule does not depend on how long anything took.

mod members;
mod nodes;
#[allow(missing_docs, reason = "it is public only for the benchmarks to borrow")]
pub mod proxy;
mod schedule;
pub mod shim;
mod workers;

pub use self::nodes::NodeFaults;
pub use self::schedule::{Fault, Injector};
pub use self::workers::WorkerFaults;
