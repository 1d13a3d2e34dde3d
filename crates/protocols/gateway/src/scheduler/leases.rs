//! Ending the locks that no worker is using.
//!
//! A host keeps a call's locks until this gateway releases them or stops answering pings, so they
//! need no renewal. The gateway releases the locks of a worker that is paused or dead, and those of
//! a body that never ends. How soon depends on the call's [lease terms](super::call).
//!
//! A host asks the gateway about any lock that has been held for a long time. The gateway releases
//! that lock in two cases: its call is gone, so an earlier release must have been lost, or its call
//! is waiting for a host that is down. A host also says when a query is stuck behind an undecided
//! transaction, and the gateway then releases the call's locks at other hosts.
//!
//! A call that turns to a host which is known to be lost gives up its locks without being asked.
//! Otherwise each such call in a wait queue would keep the lock until its host asked.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::{Clock, ConnId, Time};
use tessel_wire::host::Request;
use tessel_wire::{HostId, Priority, limits};

use super::{Call, Occasion, Scheduler};
use crate::transport::Transport;
use crate::{rules, timing};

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
    /// Starts a sweep if one is due. Its steps are [`Self::misjudged`], [`Self::expired`] and
    /// [`Self::over_lock_limit`], and each step's evictions are made before the next step.
    pub fn begin_sweep(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_sweep();
        if is_due {
            self.swept_at = now;
        }
        is_due
    }

    /// A call that waits for one host keeps its locks at the others, so it must soon learn if that host is down.
    pub fn hurry_lock_holders(&self, transport: &mut Transport, now: Time) {
        for Call { locks, .. } in self.calls.values() {
            if locks.open_requests > 0 && !locks.hosts.is_empty() {
                transport.hurry(&locks.contacted, now);
            }
        }
    }

    /// The calls whose claimed age was capped, but would be accepted now. That happens when a
    /// worker notices a failover before its new node does. These calls start afresh.
    pub fn misjudged(&self, clock: &Clock, now: Time) -> Vec<Eviction> {
        let capped = self.calls.iter().filter(|(_, call)| call.locks.is_age_capped);
        capped
            .filter(|&(&it, call)| {
                self.priorities.accepts(it, Some(call.conn), clock.read(now), now)
            })
            .map(|(&it, call)| Eviction {
                conn: call.conn,
                calls: [it].into(),
                cause: Cause::Misjudged,
            })
            .collect()
    }

    /// The calls that are past their hold limit or idle timeout.
    pub fn expired(&mut self, last_heard: impl Fn(ConnId) -> Time, now: Time) -> Vec<Eviction> {
        let keys_in_use = self.keys_in_use();
        let charged = match rules::SlowAnswersAreNotCharged.kept() {
            true => timing::MAX_CHARGED_ROUND_TRIP,
            false => timing::KEEPALIVE,
        };
        let (mut silent, mut overrun_keys) = (BTreeSet::new(), 0);
        let mut overrun = BTreeMap::<ConnId, BTreeSet<Priority>>::new();
        for (&claimed, call) in &mut self.calls {
            let (is_in_body, answered) = (call.locks.open_requests == 0, call.locks.last_answered);
            if is_in_body && now - answered.max(last_heard(call.conn)) > call.idle_timeout {
                silent.insert(call.conn);
            }
            // Time in which other connections or a slow host keep the call waiting does not count. The start of each
            // request does, or a body that reads for ever would never be over its limit.
            let is_over = if is_in_body || now - answered < charged {
                let is_over = call.charge(timing::KEEPALIVE);
                overrun_keys |= if call.has_used_full_limit() { call.locks.keys } else { 0 };
                is_over
            } else {
                keys_in_use.get(&call.conn).is_some_and(|keys| keys & call.locks.keys != 0)
                    && call.charge_wait(timing::KEEPALIVE)
            };
            if is_over {
                overrun.entry(call.conn).or_default().insert(claimed);
            }
        }
        if overrun_keys != 0 {
            let waiting = self.calls.values_mut().filter(|call| call.locks.open_requests > 0);
            let behind = waiting.filter(|call| call.locks.keys & overrun_keys != 0);
            behind.for_each(|call| call.overruns_ahead += 1);
        }
        // A silent worker's queued calls are evicted too. Otherwise each would hold up its wait
        // queue when it was granted its lock. On a starved machine most workers are silent at once,
        // so one pass finds the calls of all of them.
        let mut idle = BTreeMap::<ConnId, BTreeSet<Priority>>::new();
        for (&claimed, &Call { conn, idle_timeout, .. }) in &self.calls {
            if silent.contains(&conn)
                && now - last_heard(conn) > idle_timeout
                && !overrun.get(&conn).is_some_and(|calls| calls.contains(&claimed))
            {
                idle.entry(conn).or_default().insert(claimed);
            }
        }
        let overrun = overrun.into_iter().map(|(conn, calls)| (conn, calls, Cause::HoldLimit));
        let idle = idle.into_iter().map(|(conn, calls)| (conn, calls, Cause::IdleTimeout));
        overrun.chain(idle).map(|(conn, calls, cause)| Eviction { conn, calls, cause }).collect()
    }

    /// The keys that each connection's running bodies keep others from. Those are their own keys, and
    /// the keys of the connection's calls that wait for any of these.
    fn keys_in_use(&self) -> BTreeMap<ConnId, u128> {
        let mut conns = BTreeMap::<ConnId, (u128, Vec<u128>)>::new();
        for call in self.calls.values() {
            let (in_use, waiting) = conns.entry(call.conn).or_default();
            match call.locks.open_requests {
                0 => *in_use |= call.locks.keys,
                _ => waiting.push(call.locks.keys),
            }
        }
        let follow = |(conn, (mut in_use, waiting)): (_, (u128, Vec<u128>))| loop {
            let add = |in_use, &keys| if in_use & keys == 0 { in_use } else { in_use | keys };
            match waiting.iter().fold(in_use, add) {
                more if more != in_use => in_use = more,
                _ => break (conn, in_use),
            }
        };
        conns.into_iter().map(follow).collect()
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

    /// Answers a host that has long kept locks for these `priorities`.
    pub fn on_holding(
        &mut self,
        host: HostId,
        priorities: Vec<Priority>,
        transport: &mut Transport,
        now: Time,
    ) {
        for priority in priorities {
            let call = self.claims.get(&priority).and_then(|claimed| self.calls.get(claimed));
            let is_wanted = call.is_some_and(|Call { locks, .. }| {
                // The host that asks is not down, however slow its link has just been.
                let mut hosts = locks.contacted.iter().filter(|&&it| it != host);
                locks.open_requests == 0 || hosts.all(|&it| transport.is_sound(it, now))
            });
            if !is_wanted {
                transport.tell(host, Request::Leave(priority));
            }
        }
    }

    /// Releases a call's locks at every host but the one at which it is stuck.
    pub fn on_stuck(
        &mut self,
        claimed: Priority,
        at: HostId,
        transport: &mut Transport,
        now: Time,
    ) {
        let Some(call) = self.calls.get_mut(&claimed) else { return };
        if call.locks.hosts.iter().any(|&host| host != at) && call.yields(now) {
            for &host in call.locks.hosts.iter().filter(|&&host| host != at) {
                transport.tell(host, Request::Leave(call.priority));
            }
        }
    }

    /// Releases the locks that `host` has just granted, if the same request waits for a lost host.
    pub fn on_granted(
        &self,
        claimed: Priority,
        host: HostId,
        transport: &mut Transport,
        now: Time,
    ) {
        if let Some(call) = self.calls.get(&claimed)
            && call.locks.lost_host.is_some_and(|lost| transport.is_lost(lost, now))
        {
            transport.tell(host, Request::Leave(call.priority));
        }
    }

    pub(super) fn next_sweep(&self) -> Time {
        if self.calls.is_empty() { Time::NEVER } else { self.swept_at + timing::KEEPALIVE }
    }
}

/// Releases a call's locks, if one of the `hosts` that it is about to send a request to is lost.
pub(super) fn yield_if_lost(
    call: &mut Call,
    mut hosts: impl Iterator<Item = HostId>,
    transport: &mut Transport,
    now: Time,
) {
    call.locks.lost_host = hosts.find(|&host| transport.is_lost(host, now));
    if let Some(lost) = call.locks.lost_host {
        for &host in call.locks.hosts.iter().filter(|&&host| host != lost) {
            transport.tell(host, Request::Leave(call.priority));
        }
    }
}

/// One call holds the first key, and waits for the second behind a call that waits for the third. A
/// queue of the same connection's calls each keep that one for just under their limit.
#[test]
fn a_wait_for_a_connections_own_bodies_is_followed_from_key_to_key() {
    use std::time::Duration;

    use tessel_wire::{Timestamp, VarId};

    let (mut scheduler, conn, host) = (Scheduler::default(), ConnId(1), HostId(1));
    let priority = |drawn| Priority { drawn: Timestamp(drawn), ..Priority::default() };
    let call = |drawn, keys: &[u64], open_requests| {
        let mut call = Call::new(conn, priority(drawn), 2, Time(0));
        keys.iter().for_each(|&at| call.ask_for_lock(host, VarId::root(host).at(at)));
        call.locks.open_requests = open_requests;
        (priority(drawn), call)
    };
    let (queued, elsewhere) = (call(4, &[1], 1), call(5, &[4], 1));
    scheduler.calls.extend([call(2, &[2, 3], 1), call(3, &[1, 2], 1), queued, elsewhere]);
    let mut evicted = BTreeSet::new();
    for now in (1..450).map(|tick| Time(0) + Duration::from_millis(20) * tick) {
        scheduler.calls.extend([call(1, &[3], 0)]);
        evicted.extend(scheduler.expired(|_| now, now).into_iter().flat_map(|it| it.calls));
    }
    assert_eq!(evicted, [2, 3, 4].map(priority).into());
}
