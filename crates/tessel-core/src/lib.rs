//! Tessel's protocols, as state machines with no socket, file, thread, clock or unseeded
//! randomness inside. A node drives them with real I/O and the simulator with seeded faults.
//!
//! ```text
//!  worker ──► gateway ──► host (its leader) ──► replica ──► disk
//!            └──────────────────── node ─────────────────────────┘
//! ```
//!
//! `docs/architecture.md` follows a transaction through them.

pub mod backup;
pub mod disk;
pub mod gateway;
pub mod host;
pub mod node;
pub mod placement;
pub mod reclaim;
pub mod replica;
pub mod rules;
pub mod state;
mod time;
pub mod worker;

pub use time::{Clock, Time};
