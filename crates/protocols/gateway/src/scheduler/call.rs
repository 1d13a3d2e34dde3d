//! The scheduler's record of one call.
//!
//! Workers are not trusted to say how much time a call needs. So a call may keep its locks only
//! within two time limits, its **lease terms**. Both start short, and grow only after the gateway
//! has seen the call overrun them.
//!
//! - The call keeps its locks through any silence of its worker shorter than its **idle timeout**.
//!   An attempt that fails after longer than that may have lost its locks, so the timeout doubles.
//!   No machine or link is therefore too slow to commit.
//! - The call may work with locks for its **hold limit**. After that the call loses its locks and
//!   gets a new, young priority, and the limit quadruples. So any body that ends can commit, and
//!   other calls go first meanwhile. The same happens to a call that waits several times that long for
//!   keys that other calls of its connection are working with, or each of a worker's queued calls would
//!   get the limit in turn. The two times are not added up, so a wait leaves a body its full limit.
//! - Many connections could still each get the limit in turn. So once a call has waited behind several
//!   that overran their full limits, it too is taken to be one of a crowd, and has only a fraction of its
//!   limit until its next overrun. Overruns of that fraction do not count against others, or a crowd of
//!   honest bodies would keep itself going.
//!
//! A call that is stuck behind an undecided transaction yields its locks at other hosts. That
//! transaction may only be slow, so each time the call waits twice as long before it yields again.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tessel_base::{ConnId, Time};
use tessel_wire::activity::Stage;
use tessel_wire::{HostId, Key, Priority};

use crate::activity::CallSummary;
use crate::timing;

/// For how many hold limits a call may wait behind its own connection's calls. So a queue of a few
/// seconds keeps its order.
const OWN_WAIT_LIMITS: u32 = 8;
/// A call that has waited behind this many overruns has its hold limit divided by `CROWD_DIVISOR`.
const CROWD_OVERRUNS: usize = 8;
const CROWD_DIVISOR: u32 = 16;

#[derive(Clone, Debug)]
pub struct Call {
    /// The connection that sent its last query.
    pub conn: ConnId,
    /// The priority that the hosts know it by, which may be younger than its worker claims.
    pub priority: Priority,
    pub attempt: u32,
    pub attempt_began: Time,
    pub idle_timeout: Duration,
    hold_limit: Duration,
    /// How much of the hold limit it has used.
    held: Duration,
    /// How long it has waited behind its own connection's calls, with this hold limit.
    queued: Duration,
    /// How many calls have overrun their full hold limits on keys that it was waiting for, since its
    /// own last overrun.
    pub overruns_ahead: usize,
    /// How long it may be stuck before it yields its locks.
    patience: Duration,
    /// Whether a batch has had to commit without it.
    pub is_too_slow_to_batch: bool,
    pub locks: Locks,
}

/// The part of a call's record that starts afresh after its locks have been revoked.
#[derive(Clone, Debug, Default)]
pub struct Locks {
    /// When the call asked for the first of these locks.
    pub since: Time,
    /// The hosts that it has asked for locks, and how many locks it has asked for in all.
    pub hosts: Vec<HostId>,
    pub count: usize,
    /// A bit for each key that it has asked for, by the key's hash. Several keys may share a bit.
    pub keys: u128,
    /// The hosts that it has sent any request to.
    pub contacted: Vec<HostId>,
    pub open_requests: u32,
    /// A host that its last request needs, and that was lost already when the request was sent.
    pub lost_host: Option<HostId>,
    pub last_answered: Time,
    /// Whether it was given a younger priority than it claims, and has had no answer since.
    pub is_age_capped: bool,
    /// Since when it has been stuck, with no answer, and without yielding.
    stuck_since: Option<Time>,
}

impl Locks {
    fn new(now: Time) -> Self {
        Self { since: now, last_answered: now, ..Self::default() }
    }
}

impl Call {
    pub fn new(conn: ConnId, priority: Priority, attempt: u32, now: Time) -> Self {
        Self {
            conn,
            priority,
            attempt,
            attempt_began: now,
            idle_timeout: timing::INITIAL_IDLE_TIMEOUT,
            hold_limit: timing::INITIAL_HOLD_LIMIT,
            held: Duration::ZERO,
            queued: Duration::ZERO,
            overruns_ahead: 0,
            patience: Duration::ZERO,
            is_too_slow_to_batch: false,
            locks: Locks::new(now),
        }
    }

    /// The record of a call that asks for locks again, after its earlier ones were revoked.
    pub fn resume(self, conn: ConnId, now: Time) -> Self {
        Self { conn, locks: Locks::new(now), ..self }
    }

    /// Moves on to `attempt`, unless that is the current attempt.
    pub fn begin_attempt(&mut self, attempt: u32, now: Time) {
        if attempt != self.attempt {
            if now - self.attempt_began > self.idle_timeout {
                self.idle_timeout *= 2;
            }
            (self.attempt, self.attempt_began) = (attempt, now);
        }
    }

    pub fn ask_for_lock(&mut self, host: HostId, key: Key) {
        self.locks.count += 1;
        self.locks.keys |= 1 << (FxBuildHasher.hash_one(key) % u64::from(u128::BITS));
        add_once(&mut self.locks.hosts, host);
    }

    /// Counts a request that is about to go to `hosts`.
    pub fn send(&mut self, hosts: impl Iterator<Item = HostId>) {
        self.locks.open_requests += 1;
        hosts.for_each(|host| add_once(&mut self.locks.contacted, host));
    }

    /// Counts a request that has ended.
    pub fn receive(&mut self, now: Time) {
        let locks = &mut self.locks;
        (locks.open_requests, locks.last_answered) = (locks.open_requests.saturating_sub(1), now);
        (locks.is_age_capped, locks.stuck_since) = (false, None);
    }

    /// Notes that the call is stuck, and returns whether it is to yield its locks now.
    pub fn yields(&mut self, now: Time) -> bool {
        let is_due = now - *self.locks.stuck_since.get_or_insert(now) >= self.patience;
        if is_due {
            self.locks.stuck_since = Some(now);
            self.patience = (self.patience * 2).max(timing::STUCK_AFTER);
        }
        is_due
    }

    /// Counts time in which the call has worked with its locks. Returns whether it is over its
    /// limit.
    pub fn charge(&mut self, worked: Duration) -> bool {
        self.held += worked;
        let divisor = if self.overruns_ahead < CROWD_OVERRUNS { 1 } else { CROWD_DIVISOR };
        self.held > self.hold_limit / divisor
    }

    /// Whether it is over its limit even if it is not one of a crowd.
    pub fn has_used_full_limit(&self) -> bool {
        self.held > self.hold_limit
    }

    /// Counts time in which the call has waited behind its own connection's calls. Returns whether
    /// that has gone on for too long.
    pub fn charge_wait(&mut self, waited: Duration) -> bool {
        self.queued += waited;
        self.queued > self.hold_limit * OWN_WAIT_LIMITS
    }

    /// Gives a call that has overrun its hold limit a new `priority`, and a longer limit.
    pub fn demote(&mut self, priority: Priority) {
        (self.priority, self.hold_limit) = (priority, self.hold_limit * 4);
        (self.held, self.queued, self.overruns_ahead) = (Duration::ZERO, Duration::ZERO, 0);
    }

    pub fn summary(&self, claimed: Priority) -> CallSummary<'_> {
        CallSummary {
            priority: claimed,
            conn: Some(self.conn),
            since: self.locks.since,
            attempt: self.attempt,
            stage: if self.locks.open_requests == 0 { Stage::Body } else { Stage::Reading },
            hosts: &self.locks.contacted,
        }
    }
}

fn add_once(hosts: &mut Vec<HostId>, host: HostId) {
    if !hosts.contains(&host) {
        hosts.push(host);
    }
}
