//! The faults, and the seeded schedule that injects them.
//!
//! Node faults and worker faults run concurrently, each from its own **deck**: a shuffled list that
//! has every kind once, and is reshuffled when it runs out. Each fault makes its choices from its
//! own seed, so the schedule does not depend on how long anything took.

mod members;
mod nodes;
#[allow(missing_docs, reason = "it is public only for the benchmarks to borrow")]
pub mod proxy;
mod schedule;
pub mod shim;
mod twins;
mod workers;

pub use self::nodes::{NodeFaults, SLOW_MBIT_PER_SECOND};
pub use self::schedule::{Fault, Injector};
pub use self::workers::WorkerFaults;
