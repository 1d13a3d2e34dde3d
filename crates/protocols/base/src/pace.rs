//! The pace of collecting garbage, which an operator can set.

use std::time::Duration;

use crate::timing;

/// The time from one of a host's collections to the next. Every other interval follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace(pub Duration);

impl Default for Pace {
    fn default() -> Self {
        Self(Duration::from_secs(20))
    }
}

impl Pace {
    /// With a shorter period, one slow flush would make a collection give up on a host.
    pub const QUICKEST: Self = Self(Duration::from_millis(100));

    /// How often a worker that holds references sends a heartbeat.
    pub fn heartbeat(self) -> Duration {
        self.0 / 2
    }

    /// After a worker has been silent for this long, the variables that only it holds are spilled
    /// to disk.
    pub fn silence(self) -> Duration {
        self.0 * 3
    }

    /// How often a host's replicas compare their states.
    pub fn consistency_period(self) -> Duration {
        self.0 * 3
    }

    /// After a host has not answered for this long, or no gateway has known a connection for this
    /// long, the variables that only it may reach are spilled to disk.
    pub fn absence(self) -> Duration {
        self.0 * 3 / 2
    }

    /// How long a request waits for its reply over a link that has not broken.
    pub fn reply_timeout(self) -> Duration {
        (self.0 * 3 / 2).min(timing::COLLECTOR_TIMEOUT)
    }

    /// The same under overload. A reply can be lost on another node's link, and must then cost only a
    /// few of the periods that P5 allows.
    pub fn long_reply_timeout(self) -> Duration {
        (self.0 * 3).min(timing::COLLECTOR_LONG_TIMEOUT)
    }

    /// How long to wait before going on with work that could not be finished.
    pub fn retry(self) -> Duration {
        self.0 / 10
    }

    /// The longest that a host waits after a costly collection.
    pub fn longest_rest(self) -> Duration {
        self.0 * 3
    }

    /// How long a host keeps its part of a program's snapshot after the reader's node last spoke.
    pub fn snapshot_lease(self) -> Duration {
        self.0.min(timing::UNREACHABLE_AFTER) * 6
    }

    /// How long a snapshot, or the holds of a closed connection, are kept after anyone last asked.
    pub fn expiry(self) -> Duration {
        self.0 * 15
    }
}
