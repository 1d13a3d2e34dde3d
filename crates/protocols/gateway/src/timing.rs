//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

// Detecting failures.

/// Checks on a host stay urgent for this long after a parked call or a holder of locks has needed it.
pub const URGENCY_MEMORY: Duration = times(WAKE_DEADLINE, 2);
/// Between its searches for a newer map a gateway waits this long for each member, since each may need new links.
pub const MAP_SEARCH_INTERVAL_PER_MEMBER: Duration = part(MAX_BACKOFF, 1, 100);

// Controlling overload.

/// The target that replaces `TARGET_DELAY` on the links of a contended node.
pub const CONTENDED_TARGET_DELAY: Duration = part(MIN_TIMEOUT, 1, 5);
/// How often a congestion window is adjusted. It covers the two round trips of a slow commit.
pub const CONTROL_INTERVAL: Duration = times(MIN_TIMEOUT, 2);
/// A gateway asks about the bounds of commits that wait for a host no more often than this.
pub const BOUNDS_CHECK_INTERVAL: Duration = part(WAKE_DEADLINE, 1, 1000);

// Waking parked calls.

/// How long a wave is remembered, and so how long its calls may share reads.
pub const WAVE_LIFETIME: Duration = WAKE_DEADLINE;
/// Parks' deadlines are rounded down to this, so that more wake together and can share their reads.
pub const WAKE_GRANULARITY: Duration = HEARTBEAT;

// Moving a worker away from a node that cannot reach a host.

/// The shortest pause before a gateway tells its workers of such a host again.
pub const MIN_MOVE_HINT_PAUSE: Duration = WAKE_DEADLINE;
/// The pause is this long for each worker that it has told.
pub const MOVE_HINT_PAUSE_EACH: Duration = SWEEP_INTERVAL;

// Locks and priorities.

/// A call may at first hold locks for this long before its priority is reset.
pub const INITIAL_HOLD_LIMIT: Duration = WAKE_DEADLINE;
/// No more than this of each request's time counts towards that limit.
pub const MAX_CHARGED_ROUND_TRIP: Duration = part(KEEPALIVE, 1, 4);
/// How old a priority may be when a gateway first sees it.
pub const MAX_CLAIMED_AGE: Duration = part(WAKE_DEADLINE, 1, 4);
/// For this long after a failover, while workers move, a priority of any age is accepted.
pub const FAILOVER_WINDOW: Duration = times(UNREACHABLE_AFTER, 2);
/// A priority that has aged at a gateway is remembered for this long, or up to twice as long.
pub const AGE_MEMORY: Duration = WAKE_DEADLINE;
/// How long a rerun's first read keeps its locks on some hosts while it waits at another.
pub const YIELD_TIMEOUT: Duration = part(KEEPALIVE, 1, 5);
/// The first pause before the rerun of a call that keeps losing its locks. Each is twice the last.
pub const FIRST_RESPITE: Duration = times(YIELD_TIMEOUT, 2);

// Logging, forgetting and backing up.

/// How often each host is sent the commits that it may forget.
pub const FORGET_INTERVAL: Duration = HEARTBEAT;
/// How long a decided round waits for its release. After that, a release repeats the decision.
pub const RELEASE_TIMEOUT: Duration = times(RELEASE_LINGER, 2);

// Membership and reports.

/// How much unused time workers may save up for advancing a gateway's clock.
pub const CLOCK_BURST: Duration = WAKE_DEADLINE;
/// How often a gateway whose clock seems to be behind asks its home host for the time.
pub const CLOCK_PROBE_INTERVAL: Duration = KEEPALIVE;
/// The span over which calls are summed up for an operator, who is shown the last one or two.
pub const CALLS_WINDOW: Duration = times(WAKE_DEADLINE, 5);
/// A gateway that has too many names of calls forgets those that have not been used for this long.
pub const NAME_MEMORY: Duration = times(WAKE_DEADLINE, 600);

/// A trial's setting.
pub fn fo(name: char) -> bool {
    static ALL: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    ALL.get_or_init(|| std::env::var("FO").unwrap_or_default()).contains(name)
}
