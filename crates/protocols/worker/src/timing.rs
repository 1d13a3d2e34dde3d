//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

// Logging, forgetting and backing up.

/// If a node still reaches hosts this long after a commit, it has passed the release on.
pub const RELEASE_KEPT: Duration = times(RELEASE_LINGER, 3);

// A worker's connection.

/// How much shorter one worker's ticks may be, so that workers do not all leave a node together.
pub const MAX_PING_JITTER: Duration = part(PING_TICK, 1, 10);
/// After this long without a hang-up, a worker forgets the earlier ones.
pub const HANG_UP_MEMORY: Duration = times(WAKE_DEADLINE, 30);
/// How long calls wait for a connection.
pub const CONNECT_TIMEOUT: Duration = times(UNREACHABLE_AFTER, 2);
/// Once that time has passed, each new call still waits this long, so that a caller that loops does
/// not spin.
pub const CONNECT_LAST_CHANCE: Duration = part(LAST_CHANCE, 1, 2);
/// A busy worker moves its timer only when it is this close, and not after every response.
pub const TIMER_SLACK: Duration = part(RELEASE_LINGER, 7, 10);
/// A large read that is out for this long no longer holds up those that were deferred behind it.
pub const LARGE_READ_TIMEOUT: Duration = STUCK_AFTER;
/// How long a worker keeps a query that its gateway has handed back as stuck. A host has a blocked
/// query sent again as often.
pub const SET_ASIDE_PAUSE: Duration = BLOCKED_QUERY_TIMEOUT;
/// The same for an enrolment, or the outcome of deferred operations. The call may be as good as parked.
pub const BRIEF_SET_ASIDE_PAUSE: Duration = part(WAKE_DEADLINE, 1, 4);
/// The pause between the messages in which a worker reports many dropped references.
pub const DROP_INTERVAL: Duration = part(KEEPALIVE, 1, 10);
/// How often a worker that has parks left to repeat looks whether its new connection has room for more.
pub const REPARK_INTERVAL: Duration = part(KEEPALIVE, 1, 20);
/// A park that follows a longer enrolment than this is woken without delay, as a repeated one is.
pub const SLOW_ENROLMENT: Duration = part(WAKE_DEADLINE, 1, 10);

// Deferred operations.

/// An attempt whose commit loses to another sends a new one only if its first left under this long ago.
pub const LAST_RESEND: Duration = part(WAKE_DEADLINE, 1, 4);

// Snapshots.

/// How long a snapshot lasts, unless its program says otherwise.
pub const SNAPSHOT_LIFETIME: Duration = times(WAKE_DEADLINE, 300);
/// A body that only reads, and takes this long, is rerun on a cut and not with locks.
pub const SLOW_BODY: Duration = HEARTBEAT;

// Reports of calls.

/// A report goes with any other message after this long, and by itself after the second span. That is
/// longer than a release lingers, so that a commit's report can go with its release.
pub const REPORT_DELAY: Duration = part(RELEASE_LINGER, 1, 2);
pub const LONGEST_REPORT_DELAY: Duration = part(RELEASE_LINGER, 3, 2);

/// A trial's setting.
pub fn fo(name: char) -> bool {
    static ALL: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    ALL.get_or_init(|| std::env::var("FO").unwrap_or_default()).contains(name)
}
