//! The clock that all processes of a run share, and the durations that several modules use.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Nanoseconds, on the clock of [`now`] if it is an instant.
pub type Nanos = u64;

pub const MILLISECOND: Nanos = 1_000_000;

pub const SECOND: Nanos = 1_000 * MILLISECOND;

/// The clock that all processes share. Injected clock jumps do not affect it.
pub fn now() -> Nanos {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Nanos * SECOND + time.tv_nsec as Nanos
}

/// How long a healed cluster gets for anything that has no limit of its own.
pub const HEALED_TIMEOUT: Duration = Duration::from_secs(60);

/// Short enough that collections finish between faults, and that a paused worker's variables go dormant.
pub const COLLECT_EVERY: Nanos = 250 * MILLISECOND;
