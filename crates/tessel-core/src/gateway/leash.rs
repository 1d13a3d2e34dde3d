//! How far a worker's timestamps may pull the cluster's clocks.
//!
//! Clocks never go back, so one that reached [`Timestamp::LIMIT`] would end all commits for good. But a
//! gateway starts at zero, and a worker's clock runs on through an outage of any length, so being
//! far ahead of the gateway proves nothing.
//!
//! No honest clock gets as far as [`FREE`], and up to there a worker is believed: a jump does no
//! harm. Beyond it, workers can pull a gateway along only so fast, and the limit is generations away.
//! A worker that is too far ahead is told to ask again, while the gateway catches up.

use std::time::Duration;

use tessel_wire::Timestamp;
use tessel_wire::host::Request;

use super::Gateway;
use crate::{Time, placement};

/// 142 years, and a thousandth of the limit.
const FREE: Timestamp = Timestamp(1 << 52);
/// How many times faster than time itself workers may pull.
const PULL: u64 = 10;
/// How much time's worth of pulling can be saved up.
const SAVED: Duration = Duration::from_secs(1);
/// How often a gateway that seems to be behind asks a host what the time is.
const ASK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, Default)]
pub struct Leash {
    /// The time up to which the pulling has been used.
    spent: Time,
    asked: Time,
}

impl Gateway {
    /// Says whether a request that carries `timestamp` may be acted on.
    pub(super) fn follow_worker(&mut self, timestamp: Timestamp, now: Time) -> bool {
        let clock = self.clock.read(now).max(FREE);
        if timestamp <= clock {
            return true;
        }
        let since = self.leash.spent.max(now - SAVED);
        let pulled = (timestamp.0 - clock.0).min(now.0.saturating_sub(since.0) * PULL);
        self.leash.spent = Time(since.0 + pulled.div_ceil(PULL));
        self.clock.observe(Timestamp(clock.0 + pulled), now);
        let has_caught_up = timestamp.0 <= clock.0 + pulled;
        if !has_caught_up && now - self.leash.asked >= ASK_EVERY {
            self.leash.asked = now;
            self.links.tell(placement::home_host(self.node), Request::Probe);
        }
        has_caught_up
    }
}
