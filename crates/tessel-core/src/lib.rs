//! Tessel's protocols, as state machines with no socket, file, thread, clock or unseeded
//! randomness inside. A node drives them with real I/O and the simulator with seeded faults.
//!
//! ```text
//!  worker ──► gateway ──► host (its leader) ──► state ──► replica ──► disk
//!            └───────────────────────── node ─────────────────────────────┘
//! ```
//!
//! `docs/architecture.md` follows a transaction through those modules. Of the others, [`reclaim`]
//! deletes unreachable variables, [`placement`] decides where replicas go, and [`backup`] takes a
//! consistent snapshot of a running cluster. [`pieces`] carries messages of any size between nodes,
//! and [`rules`] lists the safety rules that the promises rest on.

pub mod backup;
pub mod detector;
pub mod disk;
pub mod gateway;
pub mod host;
mod io;
pub mod node;
pub mod pieces;
pub mod placement;
pub mod reclaim;
pub mod replica;
pub mod rules;
pub mod state;
mod time;
pub mod timing;
pub mod worker;

pub use time::{Clock, Time, WallClock};
