//! The durations that the protocols wait for, and how each follows from another.
//!
//! Three durations are chosen: [`WAKE_DEADLINE`], [`HEARTBEAT`] and [`KEEPALIVE`]. One is measured:
//! the timeout of the [failure detector](crate::detector), which follows round trips between
//! [`MIN_TIMEOUT`] and [`MAX_TIMEOUT`]. The rest are derived here, and the relations that must hold
//! between them are checked as this file is compiled.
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
/// How quickly the detector forgets a long round trip.
pub const DELAY_HALF_LIFE: Duration = WAKE_DEADLINE;
/// How often a part that is waiting for something overdue checks on it.
pub const SWEEP_INTERVAL: Duration = part(HEARTBEAT, 1, 5);
/// The longest pause between two tries at anything that is polled for, such as a leader.
pub const MAX_BACKOFF: Duration = times(MAX_TIMEOUT, 2);
/// A gateway that is searching for many leaders probes one host's replicas this often.
pub const PROBE_INTERVAL: Duration = part(MAX_BACKOFF, 1, 10);
/// How long a message that no one is waiting for waits for a packet to travel in.
pub const LINGER: Duration = HEARTBEAT;
/// How long a gateway waits for a bare acknowledgement before it suspects the host. No call is
/// waiting for one.
pub const ACKNOWLEDGEMENT_DELAY: Duration = WAKE_DEADLINE;
/// How often two nodes that talk through a relay try their own link again.
pub const DETOUR_REVIEW_INTERVAL: Duration = UNREACHABLE_AFTER;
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
/// The target that replaces `TARGET_DELAY` on the links of a contended node.
pub const CONTENDED_TARGET_DELAY: Duration = part(MIN_TIMEOUT, 1, 5);
/// A node is contended once a call has waited this long for a lock there.
pub const CONTENDED_WAIT: Duration = MAX_TIMEOUT;
/// It stays contended for this long afterwards.
pub const CONTENTION_MEMORY: Duration = times(WAKE_DEADLINE, 2);
/// How often a congestion window is adjusted. It covers the two round trips of a slow commit.
pub const CONTROL_INTERVAL: Duration = times(MIN_TIMEOUT, 2);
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
/// How long a wave is remembered, and so how long its calls may share reads.
pub const WAVE_LIFETIME: Duration = WAKE_DEADLINE;
/// Parks' deadlines are rounded down to this, so that more wake together and can share their reads.
pub const WAKE_GRANULARITY: Duration = HEARTBEAT;
/// How long a gateway delays a watch that only consumers need. They normally hear of items by
/// offers.
pub const CONSUMER_WATCH_DELAY: Duration = part(WAKE_DEADLINE, 1, 4);
/// All of a key's watchers are notified within this long of the commit.
pub const MAX_NOTIFY_SPREAD: Duration = part(WAKE_DEADLINE, 1, 10);
/// A key's watchers are notified at most this far apart.
pub const MAX_NOTIFY_INTERVAL: Duration = part(MAX_NOTIFY_SPREAD, 1, 100);
/// How long a node has to act on an offer before the item is offered to the next.
pub const OFFER_TIMEOUT: Duration = KEEPALIVE;
/// How long a node stays a subscriber with nothing watched.
pub const IDLE_SUBSCRIBER_TIMEOUT: Duration = times(WAKE_DEADLINE, 60);
/// For how long a new leader lets the watchers of a count wait for a transaction that it has inherited.
pub const INHERITED_COUNT_WAIT: Duration = part(WAKE_DEADLINE, 1, 2);
/// How often a gateway checks on the leaders of the hosts that its workers are parked on.
pub const PARKED_HOST_CHECK_INTERVAL: Duration = LOST_AFTER;
/// How often it does so while its node may be cut off.
pub const CUT_OFF_CHECK_INTERVAL: Duration = times(HEARTBEAT, ELECTION_TICKS);

// Moving a worker away from a node that cannot reach a host.

/// A host that has had no leader for this long is out of reach, even if its replicas answer.
pub const OUT_OF_REACH_AFTER: Duration = part(UNREACHABLE_AFTER, 1, 2);
/// For how long a worker that is told of such a host looks for a node that reaches it.
pub const MOVE_SEARCH_TIMEOUT: Duration = times(WAKE_DEADLINE, 2);
/// Once it has found one, how long it gives its own node to reach the host too.
pub const MOVE_GRACE: Duration = times(MIN_TIMEOUT, 2);
/// The shortest pause before a gateway tells its workers of such a host again.
pub const MIN_MOVE_HINT_PAUSE: Duration = WAKE_DEADLINE;
/// The pause is this long for each worker that it has told.
pub const MOVE_HINT_PAUSE_EACH: Duration = SWEEP_INTERVAL;

// Locks and priorities.

/// A worker may at first be silent for this long before its running bodies lose their locks.
pub const INITIAL_IDLE_TIMEOUT: Duration = part(KEEPALIVE, 13, 4);
/// A call may at first hold locks for this long before its priority is reset.
pub const INITIAL_HOLD_LIMIT: Duration = WAKE_DEADLINE;
/// Locks outlast a suspicion of their gateway by this long, once their call has lost some to one.
pub const FIRST_GRACE: Duration = MAX_BACKOFF;
/// How long a host remembers that a call has lost its locks so.
pub const GRACE_MEMORY: Duration = times(WAKE_DEADLINE, 60);
/// How old a priority may be when a gateway first sees it.
pub const MAX_CLAIMED_AGE: Duration = part(WAKE_DEADLINE, 1, 4);
/// For this long after a failover, while workers move, a priority of any age is accepted.
pub const FAILOVER_WINDOW: Duration = times(UNREACHABLE_AFTER, 2);
/// A priority that has aged at a gateway is remembered for this long, or up to twice as long.
pub const AGE_MEMORY: Duration = WAKE_DEADLINE;
/// A timer's delay starts again if it started by a wall clock more than this far ahead of the leader's.
/// It is also the longest that a leader holds back a delay which its wall clock has cut short.
pub const WALL_CLOCK_TOLERANCE: Duration = WAKE_DEADLINE;
/// How often a leader looks for emptied elements of tables that are old enough to purge.
pub const PURGE_INTERVAL: Duration = times(WAKE_DEADLINE, 10);
/// How long a one-host commit waits before it is refused, so that it retries with locks.
pub const COMMIT_WAIT_TIMEOUT: Duration = times(MIN_TIMEOUT, 2);
/// A read without a lock that still meets new intents after this long is refused, to retry with one.
pub const UNLOCKED_READ_TIMEOUT: Duration = part(STUCK_AFTER, 4, 5);
/// A host drops a query that is blocked on an intent for this long, in case it has been abandoned.
pub const BLOCKED_QUERY_TIMEOUT: Duration = STUCK_AFTER;
/// How long a rerun's first read keeps its locks on some hosts while it waits at another.
pub const YIELD_TIMEOUT: Duration = part(KEEPALIVE, 1, 5);
/// The first pause before the rerun of a call that keeps losing its locks. Each is twice the last.
pub const FIRST_RESPITE: Duration = times(YIELD_TIMEOUT, 2);
/// How long a consumer that takes no other locks waits for a free item.
pub const FREE_ITEM_TIMEOUT: Duration = part(WAVE_TIMEOUT, 9, 10);
/// The longest that a push is delayed for the consumers that wait in a queue's line.
pub const MAX_PUSH_DELAY: Duration = times(HEARTBEAT, 3);
/// The delay for each of those consumers.
pub const PUSH_DELAY_EACH: Duration = part(MAX_PUSH_DELAY, 1, 1500);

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
/// It holds them for at least this long.
pub const MIN_VOTE_HOLD: Duration = part(MAX_VOTE_HOLD, 1, 5);
/// No votes are held behind an intent this old, which may be waiting for a failover.
pub const STUCK_INTENT_TIMEOUT: Duration = times(MIN_VOTE_HOLD, 2);
/// How long a reader relies on holding votes before its barrier closes.
pub const HOLD_STAGE_TIMEOUT: Duration = times(MAX_VOTE_HOLD, 4);
/// Many requests that are blocked on one key are retried at most this far apart.
pub const MAX_BLOCKED_RETRY_INTERVAL: Duration = times(HEARTBEAT, 2);
/// That interval is this much for each of them.
pub const BLOCKED_RETRY_INTERVAL_EACH: Duration = part(MAX_BLOCKED_RETRY_INTERVAL, 1, 2000);

// Logging, forgetting and backing up.

/// A small log entry does not follow an unsettled one more closely than this.
pub const SMALL_ENTRY_SPACING: Duration = part(HEARTBEAT, 1, 25);
/// A leader waits at least this long for its quickest followers before it sends an entry to the
/// spare ones.
pub const MIN_HEDGE_DELAY: Duration = part(HEARTBEAT, 1, 50);
/// A log that has had entries to apply for this long, and has applied none, is reported as stalled.
pub const STALL_TIMEOUT: Duration = UNREACHABLE_AFTER;
/// How often each host is sent the commits that it may forget.
pub const FORGET_INTERVAL: Duration = HEARTBEAT;
/// How long a worker's release of a commit waits for a message to travel with.
pub const RELEASE_LINGER: Duration = WAKE_DEADLINE;
/// A goodbye that a host has not taken in this long is logged elsewhere, in case its gateway crashes.
pub const GOODBYE_PATIENCE: Duration = times(HEARTBEAT, 5);
/// How long a decided round waits for its release. After that, a release repeats the decision.
pub const RELEASE_TIMEOUT: Duration = times(RELEASE_LINGER, 2);
/// If a node still reaches hosts this long after a commit, it has passed the release on.
pub const RELEASE_KEPT: Duration = times(RELEASE_LINGER, 3);
/// A host that answers a worker this long after its commit has been there to take the release.
pub const RELEASE_DELIVERED: Duration = times(RELEASE_LINGER, 2);
/// How far the watermark trails the clock. A commit delayed by more than this may have to rerun.
pub const FENCE_LIFETIME: Duration = UNREACHABLE_AFTER;
/// The longest that the watermark waits for that rerun.
pub const MAX_WATERMARK_PAUSE: Duration = times(FENCE_LIFETIME, 12);
/// The longest that a backup keeps a host from forgetting.
pub const FORGET_PAUSE_TIMEOUT: Duration = UNREACHABLE_AFTER;
/// The longest that a backup keeps a host from committing.
pub const COMMIT_PAUSE_TIMEOUT: Duration = part(WAKE_DEADLINE, 1, 4);
/// How long after many variables were deleted a replica saves a smaller snapshot.
pub const SHRINK_DELAY: Duration = times(WAKE_DEADLINE, 5);
/// How much later each next node does so.
pub const SHRINK_STAGGER: Duration = times(WAKE_DEADLINE, 4);

// Slow machines.

/// The span over which a node averages its machine's delays.
pub const SLOWNESS_WINDOW: Duration = times(HEARTBEAT, 10);
/// A machine whose delays add up to less than this is not slow, however quick the others are.
pub const MIN_SLOW_DELAY: Duration = part(HEARTBEAT, 2, 25);
/// A leader transfers the leadership once its machine has been slow for this long.
pub const SLOW_LEADER_TIMEOUT: Duration = times(SLOWNESS_WINDOW, 4);
/// After the first such transfer, the home gets the leadership back once its machine has been quick
/// for this long.
pub const PROBATION: Duration = times(SLOW_LEADER_TIMEOUT, 5);

// Membership and reports.

/// How often the directory's leader checks which nodes are up.
pub const ROLL_CALL_INTERVAL: Duration = times(LOST_AFTER, 3);
/// How often it reviews the map while a change is under way.
pub const PLACEMENT_INTERVAL: Duration = times(HEARTBEAT, 2);
/// How often a node that is leaving, and holds nothing, asks whether it has been dropped.
pub const DEPARTURE_CHECK_INTERVAL: Duration = part(LOST_AFTER, 1, 2);
/// The longest that a stopping node spends on handing over its leads.
pub const HAND_OVER_LIMIT: Duration = times(WAKE_DEADLINE, 5);
/// And then on having hosts log the goodbyes of its workers.
pub const GOODBYE_LIMIT: Duration = times(HEARTBEAT, 20);
/// And then on finishing commits, since its workers wait meanwhile. They resolve the rest
/// elsewhere. It is also how long the node waits for another to take its deposit.
pub const CLOSE_LIMIT: Duration = times(HEARTBEAT, 5);
/// The span over which the hottest keys are counted.
pub const HEAT_WINDOW: Duration = times(WAKE_DEADLINE, 5);
/// How much unused time workers may save up for advancing a gateway's clock.
pub const CLOCK_BURST: Duration = WAKE_DEADLINE;
/// How often a gateway whose clock seems to be behind asks its home host for the time.
pub const CLOCK_PROBE_INTERVAL: Duration = KEEPALIVE;

// A worker's connection.

/// The unit in which a worker counts its node's silence.
pub const PING_TICK: Duration = part(WAKE_DEADLINE, 1, 10);
/// How much shorter one worker's ticks may be, so that workers do not all leave a node together.
pub const MAX_PING_JITTER: Duration = part(PING_TICK, 1, 10);
/// How long a node may be silent before a worker that is only parked pings it.
pub const PARKED_SILENCE: Duration = times(PING_TICK, 3);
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
/// How long a worker keeps a park, or a request to resolve a commit, if its gateway is not ready for it.
pub const PUT_OFF_PAUSE: Duration = HEARTBEAT;
/// The pause between the messages in which a worker reports many dropped references.
pub const DROP_INTERVAL: Duration = part(KEEPALIVE, 1, 10);

/// The ticks for which a follower waits for its leader, on an idle cluster.
pub const ELECTION_TICKS: u32 = 6;
/// The ticks between a leader's messages to a follower that answers, when there is nothing to log.
pub const IDLE_HEARTBEAT_TICKS: u32 = ELECTION_TICKS / 3;
/// The ticks for which a worker waits for the answer to a ping, at first.
pub const PING_TICKS: u32 = 5;

// A replica's other waits, in ticks of one heartbeat.

/// How long a candidate waits for votes at first. The wait doubles with each failed election, for
/// slow disks and links.
pub const CANDIDATE_TICKS: usize = ELECTION_TICKS as usize / 2;
/// A replica keeps a longer election timeout for this long after a term last wasted a large entry.
pub const PATIENCE_TICKS: usize = 600;
/// A host that has been led for this long between two such terms is not stuck on one entry. Leaders that
/// are paused more often than this are taken for stuck, so it is kept short.
pub const UNSTUCK_TICKS: usize = 40;
/// A replica whose disk has finished nothing for this long answers no poll.
pub const DISK_STALL_TICKS: usize = 2;
/// A leader steps down if its disk finishes nothing for this long while its followers' disks work.
pub const STUCK_DISK_TICKS: usize = 20;
/// A leader tells a follower that it is behind, once it has acknowledged nothing for this long.
pub const LAGGARD_TICKS: usize = 20;
/// A follower is not ready while it may lack an entry that was committed this long ago.
pub const LAG_TICKS: u64 = 40;
/// A leader stops keeping entries for a follower that has been silent for this long.
pub const ABSENCE_TICKS: usize = 60;
/// How long a successor must have kept up before the first try at transferring the lead to it.
pub const STEADY_TICKS: u32 = ELECTION_TICKS;
/// How long the first try at transferring the lead may take. Each later one gets a tick more.
pub const DRAIN_TICKS: u32 = 3;
/// A stalled window of a snapshot's chunks is sent again after this long, and then at doubling gaps.
pub const RESEND_TICKS: u32 = 4;
/// The longest of those gaps.
pub const LONGEST_RESEND_TICKS: u32 = 32;
/// A stall of a node's event loop is logged if it is this long. After a slightly longer one, the
/// node's followers stand for election.
pub const LONG_STALL: Duration = times(HEARTBEAT, ELECTION_TICKS - 1);

const _: () = {
    // A wakeup is in time, though its prefetch is slow or its consumer's watch was put off.
    assert!(fits(&[MAX_WAKE_DELAY, WAVE_TIMEOUT], WAKE_DEADLINE));
    assert!(fits(&[CONSUMER_WATCH_DELAY, MAX_NOTIFY_SPREAD], MAX_WAKE_DELAY));
    assert!(fits(&[FREE_ITEM_TIMEOUT], WAVE_TIMEOUT));
    // A wakeup is in time though its host's leader dies. An election takes about two more
    // heartbeats.
    let election = times(HEARTBEAT, ELECTION_TICKS + 2);
    assert!(fits(&[election, MAX_TIMEOUT.saturating_sub(MIN_TIMEOUT)], MAX_WAKE_DELAY));
    // A wakeup is in time though the worker's node is cut off, and takes three timeouts to be sure.
    assert!(fits(&[election, times(MIN_TIMEOUT, 3), MOVE_GRACE, WAVE_TIMEOUT], WAKE_DEADLINE));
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
};

// Collecting garbage. The longer spans follow from the operator's [`Pace`](crate::reclaim::Pace).

/// How long a collector waits for a reply, over a link that has not broken, before it tries another node.
pub const COLLECTOR_TIMEOUT: Duration = MAX_BACKLOG;
/// The longest that a collector waits while calls are using all of the gateway's budget.
pub const COLLECTOR_LONG_TIMEOUT: Duration = times(MAX_BACKLOG, 4);
/// The pause between two slices of a collection's work.
pub const COLLECTOR_REST: Duration = part(HEARTBEAT, 1, 50);
/// The pause between two slices while calls are using all of the gateway's budget.
pub const COLLECTOR_LONG_REST: Duration = SWEEP_INTERVAL;

/// When to repeat something that was first tried at `since`. The pause is as long as the wait so
/// far, but at least `least` and at most [`MAX_BACKOFF`].
pub fn back_off(since: Time, least: Duration, now: Time) -> Time {
    now + (now - since).min(MAX_BACKOFF).max(least)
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

    /// Adds tokens ahead of their time.
    pub fn add(&mut self, tokens: u32) {
        self.full_at = self.full_at - self.interval * tokens;
    }
}

const fn times(span: Duration, count: u32) -> Duration {
    span.saturating_mul(count)
}

const fn part(span: Duration, numerator: u32, denominator: u32) -> Duration {
    Duration::from_micros(span.as_micros() as u64 * numerator as u64 / denominator as u64)
}

/// Whether `spans`, one after another, take less than `limit`.
const fn fits(spans: &[Duration], limit: Duration) -> bool {
    match spans {
        [] => !limit.is_zero(),
        [first, rest @ ..] => fits(rest, limit.saturating_sub(*first)),
    }
}
