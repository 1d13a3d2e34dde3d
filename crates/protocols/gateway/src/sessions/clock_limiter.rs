//! Limits how fast workers' timestamps may advance the cluster's clocks.
//!
//! Clocks never go back, so a clock that reached [`Timestamp::LIMIT`] would stop all commits for
//! good. But a gateway's clock starts at zero, and a worker's keeps running through an outage of
//! any length, so a worker that is far ahead of its gateway may be honest.
//!
//! No honest clock reaches [`TRUSTED_UP_TO`], and any timestamp below that is accepted, since a
//! jump does no harm. Above it, a token bucket limits the rate of advance, which puts the limit
//! many decades away. A worker that is too far ahead is told to try again while the gateway catches
//! up.

use tessel_base::Time;
use tessel_wire::Timestamp;
use tessel_wire::host::Request;

use crate::timing;
use crate::transport::Transport;

/// 142 years in microseconds, which is a thousandth of the limit.
const TRUSTED_UP_TO: Timestamp = Timestamp(1 << 52);
/// How many times faster than real time workers may advance the clock.
const MAX_SPEEDUP: u64 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct ClockLimiter {
    /// The time up to which the bucket's tokens have been used.
    spent: Time,
    probed: Time,
}

impl ClockLimiter {
    /// Advances the clock towards a request's `timestamp`. Returns whether the request may go on.
    pub fn admit(&mut self, timestamp: Timestamp, transport: &mut Transport, now: Time) -> bool {
        let clock = transport.clock.read(now).max(TRUSTED_UP_TO);
        if timestamp <= clock {
            return true;
        }
        let since = self.spent.max(now - timing::CLOCK_BURST);
        let advance = (timestamp.0 - clock.0).min(now.0.saturating_sub(since.0) * MAX_SPEEDUP);
        self.spent = Time(since.0 + advance.div_ceil(MAX_SPEEDUP));
        transport.clock.observe(Timestamp(clock.0 + advance), now);
        let has_caught_up = timestamp.0 <= clock.0 + advance;
        if !has_caught_up && now - self.probed >= timing::CLOCK_PROBE_INTERVAL {
            self.probed = now;
            transport.tell(transport.map.own_host(transport.node), Request::Probe);
        }
        has_caught_up
    }
}
