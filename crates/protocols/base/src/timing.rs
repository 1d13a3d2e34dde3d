//! The durations that the protocols wait for, and how each follows from another.
//!
//! Three durations are chosen: [`WAKE_DEADLINE`], [`HEARTBEAT`] and [`KEEPALIVE`]. One is measured:
//! the timeout of the [failure detector](crate::detector), which follows round trips between
//! [`MIN_TIMEOUT`] and [`MAX_TIMEOUT`]. The rest are derived from those. A duration that only one
//! protocol needs is in that protocol's `timing` module. The relations that must hold across
//! protocols are checked as this file is compiled.
//!
//! A driver's own durations, such as how long it polls or waits for a socket, are in the driver.
//!
//! No safety rule rests on any of them. A wrong value can cost time, but cannot cause a wrong
//! answer.

use std::time::Duration;

use crate::Time;

/// Promise P4: a parked transaction reruns within this long of a change to what it read.
pub const WAKE_DEADLINE: Duration = Duration::from_secs(1);
/// The shortest time between a leader's heartbeats, and the tick that elections count.
pub const HEARTBEAT: Duration = Duration::from_millis(50);
/// How often a worker speaks while a body that holds locks is running.
pub const KEEPALIVE: Duration = Duration::from_millis(20);

// Detecting failures.

/// The failure detector's timeout on an idle cluster.
pub const MIN_TIMEOUT: Duration = HEARTBEAT;
/// The failure detector's longest timeout, unless most links are slower still. A peer is suspected
/// after two timeouts.
pub const MAX_TIMEOUT: Duration = part(WAKE_DEADLINE, 1, 5);
/// How often a link that is in use has its round trip measured.
pub const SAMPLE_INTERVAL: Duration = part(HEARTBEAT, 1, 5);
/// An idle node earns a packet of its [retry budget](crate::budget) in this long for each pair of members.
pub const RETRY_INTERVAL_PER_PAIR: Duration = part(MAX_RETRY_INTERVAL, 1, 10_000);
/// However large its cluster is, it earns one in this long.
pub const MAX_RETRY_INTERVAL: Duration = part(MAX_TIMEOUT, 1, 2);
/// How quickly the detector forgets a long round trip.
pub const DELAY_HALF_LIFE: Duration = WAKE_DEADLINE;
/// How often a part that is waiting for something overdue checks on it.
pub const SWEEP_INTERVAL: Duration = part(HEARTBEAT, 1, 5);
/// The longest pause between two tries at anything that is polled for, such as a leader.
pub const MAX_BACKOFF: Duration = times(MAX_TIMEOUT, 2);
/// How long a message that no one is waiting for waits for a packet to travel in.
pub const LINGER: Duration = HEARTBEAT;
/// In a large cluster, how long a decision's acknowledgement waits so, and then the request to forget its commit.
pub const TIDYING_LINGER: Duration = part(RELEASE_LINGER, 4, 5);
/// And how long the acknowledgement of that request waits.
pub const LAST_WORD_LINGER: Duration = times(WAKE_DEADLINE, 4);
/// How long a gateway waits for a bare acknowledgement before it suspects the host. No call is
/// waiting for one.
pub const ACKNOWLEDGEMENT_DELAY: Duration = WAKE_DEADLINE;
/// In a large cluster, a peer that is merely late is left alone for this long.
pub const PATIENCE: Duration = times(WAKE_DEADLINE, 2);
/// A gateway leaves a late leader alone for this long for each member, if that is longer, since all may then check on it.
pub const PATIENCE_PER_MEMBER: Duration = part(PATIENCE, 1, 400);
/// A host that has had no leader for this long may have moved, or been restored from an old disk.
pub const LOST_AFTER: Duration = WAKE_DEADLINE;
/// A host that has had no leader for this long is unreachable. The requests that can safely fail
/// then do.
pub const UNREACHABLE_AFTER: Duration = times(WAKE_DEADLINE, 5);
/// A new request for an unreachable host still waits this long, in case the host's majority has
/// only just come back.
pub const LAST_CHANCE: Duration = WAKE_DEADLINE;

// Controlling overload.

/// The queueing delay, in a round trip, at which a gateway stops admitting more work.
pub const TARGET_DELAY: Duration = part(MIN_TIMEOUT, 1, 2);
/// The target for the work that a gateway sends to one node. That node's own gateway backs off
/// first, but only just, or its workers would get far less than their share.
pub const TARGET_NODE_DELAY: Duration = part(TARGET_DELAY, 6, 5);
/// It stays contended for this long afterwards.
pub const CONTENTION_MEMORY: Duration = times(WAKE_DEADLINE, 2);
/// How much of a link's time the pieces of large messages may take up ahead of a small message.
pub const PIECE_QUEUE_DELAY: Duration = HEARTBEAT;
/// Whatever the round trips say, a gateway has no more in flight than it finishes in this long.
pub const MAX_BACKLOG: Duration = times(WAKE_DEADLINE, 2);
/// A read that has waited this long is taken to be waiting for a host that is down.
pub const STUCK_AFTER: Duration = WAKE_DEADLINE;

// Waking parked calls. `WAKE_DEADLINE` is spent as the assertions below show.

/// The longest that a due park is left asleep, counted from the commit.
pub const MAX_WAKE_DELAY: Duration = part(WAKE_DEADLINE, 59, 100);
/// How long a wave of wakeups waits for the one before it, and a wakeup for its prefetched reads.
pub const WAVE_TIMEOUT: Duration = part(WAKE_DEADLINE, 1, 10);
/// How long a gateway delays a watch that only consumers need. They normally hear of items by
/// offers.
pub const CONSUMER_WATCH_DELAY: Duration = DUE_NOTICE_DELAY;
/// A worker is told that its park is due, if the park is still asleep this long after the commit.
pub const DUE_NOTICE_DELAY: Duration = part(WAKE_DEADLINE, 12, 100);
/// That worker wakes the call by itself this long after the commit.
pub const SELF_WAKE_DELAY: Duration = part(WAKE_DEADLINE, 4, 5);
/// All of a key's watchers are notified within this long of the commit.
pub const MAX_NOTIFY_SPREAD: Duration = part(WAKE_DEADLINE, 1, 10);
/// While a wakeup depends on a host, a gateway probes its leader once that has answered nothing for this long.
pub const WATCH_LEASE: Duration = part(WAKE_DEADLINE, 2, 5);

// Moving a worker away from a node that cannot reach a host.

/// A host that has had no leader for this long is out of reach, even if its replicas answer.
pub const OUT_OF_REACH_AFTER: Duration = part(UNREACHABLE_AFTER, 1, 2);
/// For how long a worker that is told of such a host looks for a node that reaches it.
pub const MOVE_SEARCH_TIMEOUT: Duration = times(WAKE_DEADLINE, 2);
/// How long a worker waits for one address before it also tries the next.
pub const HEAD_START: Duration = times(MIN_TIMEOUT, 2);
/// Once it has found one, how long it gives its own node to reach the host too.
pub const MOVE_GRACE: Duration = times(MIN_TIMEOUT, 2);

// Locks and priorities.

/// A worker may at first be silent for this long before its running bodies lose their locks.
pub const INITIAL_IDLE_TIMEOUT: Duration = part(KEEPALIVE, 13, 4);
/// A read without a lock that still meets new intents after this long is refused, to retry with one.
pub const UNLOCKED_READ_TIMEOUT: Duration = part(STUCK_AFTER, 4, 5);
/// A host drops a query that is blocked on an intent for this long, in case it has been abandoned.
pub const BLOCKED_QUERY_TIMEOUT: Duration = STUCK_AFTER;
/// How long a consumer that takes no other locks waits for a free item.
pub const FREE_ITEM_TIMEOUT: Duration = part(WAVE_TIMEOUT, 9, 10);

// Batches of calls on hot variables.

/// The stages of a batch's life.
#[derive(Clone, Copy, Debug)]
pub struct BatchTimes {
    /// How long it may take to read its snapshot.
    pub snapshot: Duration,
    /// For how long it then starts new calls.
    pub run: Duration,
    /// How much longer it waits for the commits of the calls that it has started.
    pub drain: Duration,
}

impl BatchTimes {
    /// They follow the failure detector's `timeout`, so a batch on a slow machine takes as many calls.
    pub const fn new(timeout: Duration) -> Self {
        Self { snapshot: timeout, run: part(timeout, 3, 10), drain: part(timeout, 3, 10) }
    }
}

// Read barriers on busy counters.

/// A barrier holds votes for as long as its reader has waited already, up to this long.
pub const MAX_VOTE_HOLD: Duration = times(HEARTBEAT, 3);
/// How long a reader relies on holding votes before its barrier closes.
pub const HOLD_STAGE_TIMEOUT: Duration = times(MAX_VOTE_HOLD, 4);

// Logging, forgetting and backing up.

/// How long a worker's release of a commit waits for a message to travel with.
pub const RELEASE_LINGER: Duration = WAKE_DEADLINE;
/// A host that answers a worker this long after its commit has been there to take the release.
pub const RELEASE_DELIVERED: Duration = times(RELEASE_LINGER, 2);
/// How far the watermark trails the clock. A commit delayed by more than this may have to rerun.
pub const FENCE_LIFETIME: Duration = UNREACHABLE_AFTER;

// Slow machines.

/// The span over which a node averages its machine's delays.
pub const SLOWNESS_WINDOW: Duration = times(HEARTBEAT, 10);
/// A home that has given up the leadership for being slow, for the first time, gets it back once its machine has been
/// quick for this long.
pub const PROBATION: Duration = times(SLOWNESS_WINDOW, 20);

// Membership and reports.

/// And then on having hosts log the goodbyes of its workers.
pub const GOODBYE_LIMIT: Duration = times(HEARTBEAT, 20);

// A worker's connection.

/// The unit in which a worker counts its node's silence.
pub const PING_TICK: Duration = part(WAKE_DEADLINE, 1, 10);
/// How long a node may be silent before a worker that is only parked pings it.
pub const PARKED_SILENCE: Duration = times(PING_TICK, 3);
/// How long a worker keeps a park, or a request to resolve a commit, if its gateway is not ready for it.
pub const PUT_OFF_PAUSE: Duration = HEARTBEAT;

/// The ticks for which a follower waits for its leader, on an idle cluster.
pub const ELECTION_TICKS: u32 = 6;
/// The ticks for which a worker waits for the answer to a ping, at first.
pub const PING_TICKS: u32 = 5;

// A replica's other waits, in ticks of one heartbeat.

/// A stall of a node's event loop is logged if it is this long. After a slightly longer one, the
/// node's followers stand for election.
pub const LONG_STALL: Duration = times(HEARTBEAT, ELECTION_TICKS - 1);

const _: () = {
    // A wakeup is in time, though its prefetch is slow or its consumer's watch was put off.
    assert!(fits(&[MAX_WAKE_DELAY, WAVE_TIMEOUT], WAKE_DEADLINE));
    assert!(fits(&[CONSUMER_WATCH_DELAY, MAX_NOTIFY_SPREAD], MAX_WAKE_DELAY));
    assert!(fits(&[FREE_ITEM_TIMEOUT], WAVE_TIMEOUT));
    // A worker whose node stalls has either left it in time, or been told to wake by itself.
    assert!(fits(
        &[DUE_NOTICE_DELAY, PARKED_SILENCE, times(PING_TICK, PING_TICKS), PUT_OFF_PAUSE],
        WAKE_DEADLINE
    ));
    assert!(fits(&[MAX_WAKE_DELAY, WAVE_TIMEOUT], SELF_WAKE_DELAY));
    // A wakeup is in time though its host's leader dies. An election takes about two more
    // heartbeats.
    let election = times(HEARTBEAT, ELECTION_TICKS + 2);
    assert!(fits(&[election, MAX_TIMEOUT.saturating_sub(MIN_TIMEOUT)], MAX_WAKE_DELAY));
    // A wakeup is in time though the nodes are split. The gateway's lease runs out, or its leader resigns and says so.
    // It then waits for its probe, and for two timeouts on the replicas. The worker's first try is in vain. Such waits
    // are urgent, so no patience lengthens them in a large cluster.
    assert!(fits(&[times(HEARTBEAT, ELECTION_TICKS + 1)], WATCH_LEASE));
    let search = times(MIN_TIMEOUT.saturating_add(SWEEP_INTERVAL), 3);
    assert!(fits(&[WATCH_LEASE, search, HEAD_START, MOVE_GRACE, WAVE_TIMEOUT], WAKE_DEADLINE));
    // A worker has moved before its call fails.
    assert!(fits(&[OUT_OF_REACH_AFTER, MOVE_SEARCH_TIMEOUT, MOVE_GRACE], UNREACHABLE_AFTER));
    // A gateway goes on looking for a host between the repeats of a request that it has put off.
    assert!(fits(&[PUT_OFF_PAUSE, PUT_OFF_PAUSE], MAX_TIMEOUT));
    // A wakeup is in time though the commit's gateway dies, or the worker's own.
    assert!(fits(&[MAX_TIMEOUT, MAX_TIMEOUT, WAVE_TIMEOUT], MAX_WAKE_DELAY));
    let ping = times(PING_TICK, PING_TICKS);
    assert!(fits(&[PARKED_SILENCE, ping, PUT_OFF_PAUSE, WAVE_TIMEOUT], WAKE_DEADLINE));
    // A body keeps its locks though three of its worker's keepalives are late.
    assert!(fits(&[times(KEEPALIVE, 3)], INITIAL_IDLE_TIMEOUT));
    // A batch is over before a host asks whether its locks are still wanted.
    let BatchTimes { snapshot, run, drain } = BatchTimes::new(MIN_TIMEOUT);
    assert!(fits(&[snapshot, run, drain], times(MIN_TIMEOUT, 2)));
    // A reader has been through both stages of its barrier before its query is dropped.
    assert!(fits(&[HOLD_STAGE_TIMEOUT, MAX_VOTE_HOLD], BLOCKED_QUERY_TIMEOUT));
    assert!(fits(&[UNLOCKED_READ_TIMEOUT], BLOCKED_QUERY_TIMEOUT));
    // Admission gives way well before delay looks like failure, or a commit's id grows too old.
    assert!(fits(&[TARGET_DELAY], MIN_TIMEOUT) && fits(&[TARGET_NODE_DELAY], MAX_TIMEOUT));
    assert!(fits(&[MAX_BACKLOG, MAX_BACKLOG], FENCE_LIFETIME));
    // An acknowledgement that waits for a heartbeat and then for a packet is not yet late.
    assert!(fits(&[HEARTBEAT, LINGER], ACKNOWLEDGEMENT_DELAY));
    // A host has been told to forget a commit while the worker would still repeat its release to another node.
    assert!(fits(&[HEARTBEAT, TIDYING_LINGER], RELEASE_LINGER));
    assert!(fits(&[RELEASE_LINGER, HEARTBEAT, TIDYING_LINGER], RELEASE_DELIVERED));
};

// Collecting garbage. The longer spans follow from the operator's [`Pace`](crate::Pace).

/// How long a collector waits for a reply, over a link that has not broken, before it tries another node.
pub const COLLECTOR_TIMEOUT: Duration = MAX_BACKLOG;
/// The longest that a collector waits while calls are using all of the gateway's budget.
pub const COLLECTOR_LONG_TIMEOUT: Duration = times(MAX_BACKLOG, 4);
/// The pause between two slices of a collection's work.
pub const COLLECTOR_REST: Duration = part(HEARTBEAT, 1, 50);

/// When to repeat something that was first tried at `since`. The pause is as long as the wait so
/// far, but at least `least` and at most [`MAX_BACKOFF`].
pub fn back_off(since: Time, least: Duration, now: Time) -> Time {
    now + (now - since).min(MAX_BACKOFF).max(least)
}

/// Lengthens `interval` in proportion, if the failure detector's `timeout` shows that most links are congested.
pub fn stretch(interval: Duration, timeout: Duration) -> Duration {
    interval * (timeout.as_micros() / MAX_TIMEOUT.as_micros()).max(1) as u32
}

/// Limits how often something is done, while letting a burst through.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    interval: Duration,
    burst: u32,
    /// When the bucket will be full again.
    full_at: Time,
}

impl TokenBucket {
    /// A full bucket of `burst` tokens, which gains one each `interval`.
    pub fn new(interval: Duration, burst: u32) -> Self {
        Self { interval, burst, full_at: Time(0) }
    }

    /// Takes a token, if there is one.
    pub fn take(&mut self, now: Time) -> bool {
        let has_one = self.full_at < now + self.interval * self.burst;
        if has_one {
            self.full_at = self.full_at.max(now) + self.interval;
        }
        has_one
    }
}

/// `count` times `span`.
pub const fn times(span: Duration, count: u32) -> Duration {
    span.saturating_mul(count)
}

/// A fraction of `span`.
pub const fn part(span: Duration, numerator: u32, denominator: u32) -> Duration {
    Duration::from_micros(span.as_micros() as u64 * numerator as u64 / denominator as u64)
}

/// Whether `spans`, one after another, take less than `limit`.
const fn fits(spans: &[Duration], limit: Duration) -> bool {
    match spans {
        [] => !limit.is_zero(),
        [first, rest @ ..] => fits(rest, limit.saturating_sub(*first)),
    }
}
