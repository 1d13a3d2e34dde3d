//! Keeping locks alive for the workers that are using them, and for no others.
//!
//! A host lets a call's locks expire unless its gateway renews them. The gateway renews them while
//! the call is waiting for a host or its worker is being heard from, so a paused or dead worker
//! soon loses them. So does a call whose host has gone silent, since others may still reach theirs,
//! and a body that never ends. How soon depends on the call's [lease terms](super::call).
//!
//! A call that is only queued needs no renewal: its query is repeated, and that keeps its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::Request;
use tessel_wire::{HostId, Priority, Query, Timestamp, limits};

use super::{Call, Occasion, Scheduler};
use crate::gateway::reads::is_straddle;
use crate::gateway::transport::Transport;
use crate::io::ConnId;
use crate::{Clock, Time};

const RENEW_INTERVAL: Duration = Duration::from_millis(20);
/// The most that one connection counts for in a crowd, so that it cannot slow the others by itself.
const MOST_OF_A_CROWD: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Sweep {
    last: Time,
    /// How many reruns have locks at each host, or are queued for them, as of the last sweep.
    crowds: BTreeMap<HostId, usize>,
}

/// Some calls of one connection that are to lose their locks and their places in the wait queues.
/// The gateway answers their open queries, and then calls [`Scheduler::evict`].
#[derive(Clone, Debug)]
pub struct Eviction {
    pub conn: ConnId,
    pub calls: BTreeSet<Priority>,
    cause: Cause,
}

#[derive(Clone, Copy, Debug)]
enum Cause {
    Misjudged,
    HoldLimit,
    IdleTimeout,
    TooManyLocks,
}

impl Scheduler {
    /// Starts a sweep if one is due. Its steps are [`Self::misjudged`], [`Self::renew`] and
    /// [`Self::over_lock_limit`], and each step's evictions are made before the next step.
    pub fn begin_sweep(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_sweep();
        if is_due {
            self.sweep = Sweep { last: now, crowds: self.count_crowds() };
        }
        is_due
    }

    /// The calls whose age was capped, but would be accepted now: a worker may notice a failover
    /// before its new node does. They start afresh.
    pub fn misjudged(&self, clock: &Clock, now: Time) -> Vec<Eviction> {
        let capped = self.calls.iter().filter(|(_, call)| call.locks.is_age_capped);
        capped
            .filter(|&(&claimed, _)| self.priorities.accepts(claimed, clock.read(now), now))
            .map(|(&it, call)| Eviction {
                conn: call.conn,
                calls: [it].into(),
                cause: Cause::Misjudged,
            })
            .collect()
    }

    /// Renews the leases, and returns the calls that are past their hold limit or idle timeout.
    pub fn renew(
        &mut self,
        last_heard: impl Fn(ConnId) -> Time,
        transport: &mut Transport,
        now: Time,
    ) -> Vec<Eviction> {
        self.send_renewals(transport, now);
        let (mut silent, mut overrun) = (BTreeSet::new(), BTreeSet::new());
        for (&claimed, call) in &mut self.calls {
            let (is_in_body, answered) = (call.locks.open_requests == 0, call.locks.last_answered);
            if is_in_body && now - answered.max(last_heard(call.conn)) > call.idle_timeout {
                silent.insert(call.conn);
            }
            // Time in which the call is kept waiting does not count.
            if (is_in_body || now - answered < RENEW_INTERVAL) && call.charge(RENEW_INTERVAL) {
                overrun.insert((claimed, call.conn));
            }
        }
        // A silent worker's queued calls go too, or each would hold up its queue when its lock came.
        // On a starved machine most workers are silent at once, so one pass finds the calls of all.
        let mut idle = BTreeMap::<ConnId, BTreeSet<Priority>>::new();
        for (&claimed, &Call { conn, idle_timeout, .. }) in &self.calls {
            if silent.contains(&conn)
                && now - last_heard(conn) > idle_timeout
                && !overrun.contains(&(claimed, conn))
            {
                idle.entry(conn).or_default().insert(claimed);
            }
        }
        let overrun = overrun.into_iter().map(|(it, conn)| (conn, [it].into(), Cause::HoldLimit));
        let idle = idle.into_iter().map(|(conn, calls)| (conn, calls, Cause::IdleTimeout));
        overrun.chain(idle).map(|(conn, calls, cause)| Eviction { conn, calls, cause }).collect()
    }

    /// All the calls of each connection that has asked for more locks than it may.
    pub fn over_lock_limit(&self) -> Vec<Eviction> {
        let counts = self.calls.values().map(|call| (call.conn, call.locks.count));
        if counts.clone().map(|(_, count)| count).sum::<usize>() + self.revoked.len()
            <= limits::LOCKS
        {
            return Vec::new();
        }
        let mut totals = BTreeMap::<ConnId, usize>::new();
        for (conn, count) in counts.chain(self.revoked.values().map(|call| (call.conn, 1))) {
            *totals.entry(conn).or_default() += count;
        }
        totals.retain(|_, total| *total > limits::LOCKS);
        let evict = |conn| {
            let calls = self.calls_of(conn).into_iter().collect();
            Eviction { conn, calls, cause: Cause::TooManyLocks }
        };
        totals.into_keys().map(evict).collect()
    }

    pub fn evict(&mut self, eviction: Eviction, transport: &mut Transport, now: Time) {
        for claimed in eviction.calls {
            self.revoke(claimed, transport);
            match eviction.cause {
                Cause::Misjudged | Cause::TooManyLocks => drop(self.revoked.remove(&claimed)),
                Cause::HoldLimit => {
                    let call = self.revoked.get_mut(&claimed).expect("it has just been revoked");
                    let clock = &mut transport.clock;
                    call.demote(self.priorities.assign(claimed, Occasion::Overrun, clock, now));
                }
                Cause::IdleTimeout => {}
            }
        }
    }

    /// The call keeps what it has been granted while it asks for more, so it needs renewals.
    pub fn on_refetch(&mut self, claimed: Priority) {
        if let Some(call) = self.calls.get_mut(&claimed) {
            call.locks.is_only_queued = false;
        }
    }

    pub(super) fn next_sweep(&self) -> Time {
        if self.calls.is_empty() { Time::NEVER } else { self.sweep.last + RENEW_INTERVAL }
    }

    pub(super) fn crowd(&self, host: HostId) -> usize {
        self.sweep.crowds.get(&host).map_or(0, |&crowd| crowd.min(self.calls.len()))
    }

    fn count_crowds(&self) -> BTreeMap<HostId, usize> {
        let mut of_conn = FxHashMap::<(HostId, ConnId), usize>::default();
        for Call { conn, locks, .. } in self.calls.values().filter(|call| call.attempt > 1) {
            locks.hosts.iter().for_each(|&host| *of_conn.entry((host, *conn)).or_default() += 1);
        }
        let mut reruns = BTreeMap::<HostId, usize>::new();
        for ((host, _), count) in of_conn {
            *reruns.entry(host).or_default() += count.min(MOST_OF_A_CROWD);
        }
        reruns
    }

    fn send_renewals(&self, transport: &mut Transport, now: Time) {
        let mut renewals = BTreeMap::<HostId, Vec<Priority>>::new();
        for Call { priority, locks, .. } in self.calls.values() {
            let is_due = !locks.is_only_queued && now - locks.since >= RENEW_INTERVAL;
            let mut hosts = locks.contacted.iter();
            if is_due && (locks.open_requests == 0 || hosts.all(|&it| transport.is_sound(it, now)))
            {
                locks
                    .hosts
                    .iter()
                    .for_each(|&host| renewals.entry(host).or_default().push(*priority));
            }
        }
        for (host, priorities) in renewals {
            transport.tell(host, Request::Renew(priorities));
        }
    }
}

/// Whether a call that is about to send `queries` has no lock to renew until they are answered.
pub fn holds_nothing_meanwhile(call: &Call, queries: &[(HostId, Query)]) -> bool {
    let hosts = &call.locks.hosts;
    let is_first =
        |(_, query): &(_, Query)| matches!(query, Query::Read { at: Timestamp::NEVER, .. });
    call.locks.open_requests == 0
        && (matches!(queries, [only] if is_first(only)) || is_straddle(queries))
        && queries.iter().filter(|(host, _)| hosts.contains(host)).count() == hosts.len()
}
