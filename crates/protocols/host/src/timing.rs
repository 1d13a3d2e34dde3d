//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

// Controlling overload.

/// A node is contended once a call has waited this long for a lock there.
pub const CONTENDED_WAIT: Duration = MAX_TIMEOUT;
/// A leader follows a count's extremes for at least this long after an attempt has asked about it.
pub const EXTREMES_MEMORY: Duration = WAKE_DEADLINE;

// Spreading a collection anew.

/// A freeze ends by itself if it has not been renewed for this long.
pub const FREEZE_LIFE: Duration = times(LOST_AFTER, 5);
/// How long the renewals that have waited for a freeze get to commit. A worker may have set one aside.
pub const EXPIRY_REPRIEVE: Duration = times(BLOCKED_QUERY_TIMEOUT, 2);

// Waking parked calls.

/// A key's watchers are notified at most this far apart.
pub const MAX_NOTIFY_INTERVAL: Duration = part(MAX_NOTIFY_SPREAD, 1, 100);
/// How long a node has to act on an offer before the item is offered to the next.
pub const OFFER_TIMEOUT: Duration = KEEPALIVE;
/// How long a node stays a subscriber with nothing watched.
pub const IDLE_SUBSCRIBER_TIMEOUT: Duration = times(WAKE_DEADLINE, 60);
/// For how long a new leader lets the watchers of a count wait for a transaction that it has inherited.
pub const INHERITED_COUNT_WAIT: Duration = part(WAKE_DEADLINE, 1, 2);

// Claims.

/// The least time between checks of a guard that keep serving no claim. It is about a round trip between machines.
pub const VAIN_CHECK_GAP: Duration = part(WAKE_DEADLINE, 1, 2000);
/// How long an item is kept for a claim whose other participants are preparing.
pub const PROMISE_TIMEOUT: Duration = COMMIT_WAIT_TIMEOUT;
/// How long a claim's place in line is kept for its rerun.
pub const PLACE_KEPT: Duration = UNREACHABLE_AFTER;
/// Stale claims are woken at most this far apart.
pub const STALE_CLAIM_GAP: Duration = part(WAKE_DEADLINE, 1, 1000);
/// The last of them is woken within this long of the change.
pub const MAX_STALE_WAIT: Duration = part(WAKE_DEADLINE, 1, 4);
/// A leader asks for its guards' versions no more often than this.
pub const VERSION_LOOK_GAP: Duration = part(WAKE_DEADLINE, 1, 1000);
/// The longest that a look waits at the guard's host.
pub const LOOK_TIMEOUT: Duration = part(LOST_AFTER, 1, 2);

// Locks and priorities.

/// Locks outlast a suspicion of their gateway by this long, once their call has lost some to one.
pub const FIRST_GRACE: Duration = MAX_BACKOFF;
/// How long a host remembers that a call has lost its locks so.
pub const GRACE_MEMORY: Duration = times(WAKE_DEADLINE, 60);
/// How often a leader looks for emptied elements of tables that are old enough to purge.
pub const PURGE_INTERVAL: Duration = times(WAKE_DEADLINE, 10);
/// How long a one-host commit waits before it is refused, so that it retries with locks.
pub const COMMIT_WAIT_TIMEOUT: Duration = times(MIN_TIMEOUT, 2);
/// How long the write of a copied variable waits for its readers. Under overload those can outlast a commit's wait.
pub const COPY_WRITE_TIMEOUT: Duration = times(COMMIT_WAIT_TIMEOUT, 4);
/// Claims pass over a job once a transaction that has looked it up has been undecided for this long.
pub const JOB_READER_TIMEOUT: Duration = times(COMMIT_WAIT_TIMEOUT, 3);
/// The longest that a push is delayed for the consumers that wait in a queue's line.
pub const MAX_PUSH_DELAY: Duration = times(HEARTBEAT, 3);
/// The delay for each of those consumers.
pub const PUSH_DELAY_EACH: Duration = part(MAX_PUSH_DELAY, 1, 1500);

// Read barriers on busy counters.

/// It holds them for at least this long.
pub const MIN_VOTE_HOLD: Duration = part(MAX_VOTE_HOLD, 1, 5);
/// A reader that has waited this long keeps its hold on votes while it is queued. A consumer has stopped
/// waiting for a free item by then.
pub const OLD_READER_AGE: Duration = times(FREE_ITEM_TIMEOUT, 2);
/// No votes are held behind an intent this old, which may be waiting for a failover.
pub const STUCK_INTENT_TIMEOUT: Duration = times(MIN_VOTE_HOLD, 2);
/// Many requests that are blocked on one key are retried at most this far apart.
pub const MAX_BLOCKED_RETRY_INTERVAL: Duration = times(HEARTBEAT, 2);
/// That interval is this much for each of them.
pub const BLOCKED_RETRY_INTERVAL_EACH: Duration = part(MAX_BLOCKED_RETRY_INTERVAL, 1, 2000);

// Timers.

/// How often a host with an armed lease logs its clocks. A failover adds up to this much to a lease.
pub const LEASE_READING_INTERVAL: Duration = part(WAKE_DEADLINE, 1, 4);
/// How often a host with only delays does. Its replicas count the time in between.
pub const DELAY_READING_INTERVAL: Duration = times(WAKE_DEADLINE, 10);
/// Leases stop running once no reading has become durable for this long.
pub const LEASE_STALL: Duration = times(LEASE_READING_INTERVAL, 3);

// Logging, forgetting and backing up.

/// The longest that the watermark waits for that rerun.
pub const MAX_WATERMARK_PAUSE: Duration = times(FENCE_LIFETIME, 12);
/// The longest that a backup keeps a host from forgetting.
pub const FORGET_PAUSE_TIMEOUT: Duration = UNREACHABLE_AFTER;
/// The longest that a backup keeps a host from committing.
pub const COMMIT_PAUSE_TIMEOUT: Duration = part(WAKE_DEADLINE, 1, 4);
/// A pause counts as at least this long, for the work of taking the image.
pub const SHORTEST_PAUSE: Duration = part(HEARTBEAT, 1, 500);
/// A pause counts as no longer than this, unless those before it were long too.
pub const LONG_PAUSE: Duration = KEEPALIVE;
/// How much rest the writers may be owed before snapshots wait, so that a few in a row need not.
pub const REST_OWED: Duration = times(WAKE_DEADLINE, 2);

/// How often a new host asks to be introduced to the feed's consumers.
pub const INTRODUCTION_INTERVAL: Duration = Duration::from_millis(50);
/// A temporary consumer of the feed is dropped once it has been silent for this long.
pub const TEMPORARY_CONSUMER_LIFETIME: Duration = Duration::from_secs(60);
/// The longest pause between two slices of trimming a backlog.
pub const TRIM_REST: Duration = Duration::from_millis(1);
