//! What a flood client writes to its standard output.

use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Nanos};
use crate::findings::Promise;

/// Every client counts its calls over the same periods of this length.
pub const TICK: Nanos = 100 * MILLISECOND;

/// A line of a client's output.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    Tick(Tick),
    Wrong(Promise, String),
    /// Its last call ended.
    Drained(Nanos),
}

/// What one client did in the [`TICK`] that began at `start`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub start: Nanos,
    pub commits: u64,
    pub doubts: u64,
    /// The calls that were open at its end.
    pub open: u64,
    /// When the newest of the calls that failed with `Unreachable` or `Disconnected` had begun.
    pub failed_since: Option<Nanos>,
}
