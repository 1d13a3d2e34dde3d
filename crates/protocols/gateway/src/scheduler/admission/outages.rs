//! The requests that are only waiting: for a lock, or for a host that is slow or down.
//!
//! - Such a request causes no load, and uses none of the budget. So a dead host or a hot key does not
//!   hold up the calls that do not need it.
//! - A request that waits here for a host stays until that host is back, and then takes its turn like
//!   a new one. If the host stays unreachable, the request fails without ever starting.
//! - A commit that has started, but is unsent because a host is lost, comes back to wait in the same
//!   way. Its call has given up its locks, and the coordinator still protects its references.
//! - Only so many of a connection's requests stay [stuck](super::stuck) here during an outage.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{HostId, Part, Priority, TxId};

use super::credits::{Accounts, Use};
use super::fairness::Gate;
use super::large::{LARGE_BYTES, Large};
use super::requests::hosts_of;
use super::{Admission, Entry, Started, State, Waiting, stuck};
use crate::ids::Caller;
use crate::timing;
use crate::transport::Transport;

impl Admission {
    /// Has a commit that has started, and has been sent to no host, wait for the `lost` one of its
    /// `hosts`, and then for its turn. It is admitted with empty parts, since the coordinator
    /// keeps the real ones.
    pub fn wait_again(
        &mut self,
        caller: Caller,
        id: TxId,
        priority: Priority,
        hosts: &[HostId],
        lost: HostId,
        now: Time,
    ) {
        let Some(Entry { state: State::Started(started), .. }) = self.entries.get(&caller) else {
            return;
        };
        let (bytes, large) = (started.bytes, started.large);
        self.on_closed(caller, now);
        let parts = hosts.iter().map(|&host| (host, Part::default())).collect();
        let request = Request::Commit { id, priority, parts };
        let arrival = self.queues.arrive();
        let waiting =
            Waiting { caller, request, bytes, large, is_under_way: false, last_chance_from: None };
        self.enqueue(Gate::Leader(lost), arrival, waiting);
    }

    /// Has the next poll take the requests that a dead node holds out of the budget. They may have filled it
    /// while the node was dying.
    pub fn on_leader_lost(&mut self) {
        self.sweep_at = Time(0);
    }

    /// Notes that a worker has asked for the outcome of a commit that has a round here already, or whose
    /// hosts are all missing from the map. That sends nothing, and may take as long as an outage.
    pub fn on_resolve(&mut self, caller: Caller, hosts: &[HostId], now: Time) {
        let hosts = hosts.iter().map(|&host| (host, None)).collect();
        let started = Started { at: now, hosts, ..Started::default() };
        self.record(caller, State::Started(started), Use::Stuck);
    }

    /// Notes that a request is waiting for a transaction that has long been undecided. If its queue
    /// has not moved either, a host is taken to be down, though this gateway may know of none. Once
    /// one of a session's requests has stalled like that, the later ones need not wait to stall too.
    pub fn on_stuck(&mut self, caller: Caller, now: Time) {
        let Some(Entry { state: State::Started(started), usage }) = self.entries.get(&caller)
        else {
            return;
        };
        if matches!(usage, Use::Stalled | Use::Stuck)
            || self.stuck.has_any(caller.conn) && !self.is_moving(started)
        {
            let mut started = started.clone();
            self.uncount(&mut started, |_| false, now);
            self.stuck.add(caller, started.bytes);
            self.record(caller, State::Started(started), Use::Stuck);
        }
    }

    /// Whether some key that a request asks to lock has a wait queue that is moving.
    fn is_moving(&self, started: &Started) -> bool {
        started.locks.iter().any(|key| self.moved_at.contains_key(key))
    }

    /// The next [stuck] request that must be answered now, and the response. The calls for a host
    /// that is unreachable fail, since a call that waited in its worker would never find that out.
    pub fn next_to_hand_back(
        &self,
        transport: &Transport,
        now: Time,
    ) -> Option<(Caller, Response)> {
        let caller = self.stuck.excess()?;
        let response = match &self.entries[&caller].state {
            State::Started(Started { hosts, .. }) => {
                let lost = hosts.iter().find(|&&(host, _)| transport.is_unreachable(host, now));
                lost.map_or(Response::Stuck, |&(host, _)| Response::Unreachable(host))
            }
            &State::Waiting(gate @ Gate::Leader(host), place)
                if transport.is_unreachable(host, now)
                    && self.queues.by_gate[&gate][&place].may_fail() =>
            {
                Response::Unreachable(host)
            }
            State::Waiting(..) => Response::Stuck,
        };
        Some((caller, response))
    }

    /// Takes the requests that must now fail, each with its unreachable host. None has been sent.
    pub fn take_failed(&mut self) -> Vec<(Caller, HostId)> {
        std::mem::take(&mut self.failed)
    }

    /// Stops counting the started requests that have turned out to be only waiting.
    pub(super) fn find_waiters(&mut self, timeout: Duration, transport: &mut Transport, now: Time) {
        self.moved_at.retain(|_, &mut at| now - at <= timing::STUCK_AFTER);
        let is_outage = transport.is_searching();
        let mut waiting = Vec::new();
        for (&caller, Entry { state, usage }) in self.entries.iter() {
            let State::Started(started @ Started { at, is_query, hosts, .. }) = state else {
                continue;
            };
            // A request in a wait queue that is moving is never stalled, however long the queue is.
            // It stays blocked, and so can hold back its session's new calls.
            let is_stalled =
                *is_query && now - *at > timing::STUCK_AFTER && !self.is_moving(started);
            let is_stuck = is_outage && hosts.iter().any(|it| !transport.is_sound(it.0, now));
            if is_stuck
                && (*is_query || may_hand_back_commit(caller, started.bytes, &self.accounts))
                && hosts.iter().any(|it| transport.is_lost(it.0, now))
            {
                self.stuck.add(caller, started.bytes);
            }
            match usage {
                Use::Active | Use::Blocked | Use::Stalled if is_stuck => {
                    waiting.push((caller, Use::Stuck))
                }
                Use::Active | Use::Blocked if is_stalled => waiting.push((caller, Use::Stalled)),
                Use::Active if now - *at > 2 * timeout => waiting.push((caller, Use::Blocked)),
                _ => {}
            }
        }
        let oldest_votes =
            if waiting.is_empty() { Default::default() } else { transport.oldest_votes() };
        for (caller, usage) in waiting {
            let State::Started(mut started) = self.entries[&caller].state.clone() else { continue };
            // A commit stays counted at each host that has yet to vote, so a slow host is sent no
            // more.
            let (at, is_commit) = (started.at, usage == Use::Blocked && !started.is_query);
            let is_owed =
                |host| is_commit && oldest_votes.get(&host).is_some_and(|&since| since <= at);
            self.uncount(&mut started, is_owed, now);
            self.record(caller, State::Started(started), usage);
        }
    }

    /// Finds the requests that wait for a lost host, and that could wait in their workers.
    pub(super) fn find_stuck_at_gates(&mut self, transport: &Transport, now: Time) {
        for (gate, queue) in &self.queues.by_gate {
            if matches!(*gate, Gate::Leader(host) if transport.is_lost(host, now)) {
                let may_go_back = |it: &&Waiting| {
                    matches!(it.request, Request::Query { .. })
                        || may_hand_back_commit(it.caller, it.bytes, &self.accounts)
                };
                queue
                    .values()
                    .filter(may_go_back)
                    .for_each(|it| self.stuck.add(it.caller, it.bytes));
            }
        }
    }

    /// Finds the requests that have waited for an unreachable host for [`timing::LAST_CHANCE`]. If they
    /// were started so that they could fail, and the host came back first, it would get them all at once.
    pub(super) fn end_last_chances(&mut self, transport: &Transport, now: Time) {
        let queues = self.queues.by_gate.range_mut(Gate::Leader(HostId(0))..);
        for it in queues.flat_map(|(_, queue)| queue.values_mut()).filter(|it| it.may_fail()) {
            if let Some(host) =
                hosts_of(&it.request).find(|&host| transport.is_unreachable(host, now))
                && now - *it.last_chance_from.get_or_insert(now) >= timing::LAST_CHANCE
            {
                self.failed.push((it.caller, host));
            }
        }
    }

    /// Stops counting the large commits that their hosts have voted on, once they have been out for
    /// longer than `patience`. They wait only for other hosts, which may be down.
    pub(super) fn uncount_large(&mut self, patience: Duration, transport: &Transport, now: Time) {
        let mut oldest_votes = None;
        for entry in self.entries.values_mut() {
            let State::Started(Started { at, large, .. }) = &mut entry.state else { continue };
            let has_voted = |large: &mut Large| {
                let votes = oldest_votes.get_or_insert_with(|| transport.oldest_votes());
                votes.get(&large.host).is_none_or(|since| since > at)
            };
            if now - *at > patience
                && let Some(large) = large.take_if(has_voted)
            {
                self.large.remove(large);
            }
        }
    }

    /// Moves the requests whose host has a leader again to the back of their sessions' queues. With
    /// their old places they would all go before any other session's.
    pub(super) fn rejoin_after_outage(&mut self, transport: &mut Transport, now: Time) {
        let is_over = |gate: &Gate, _: &mut _| matches!(*gate, Gate::Leader(host) if transport.is_sound(host, now));
        let queues: Vec<_> =
            self.queues.by_gate.extract_if(Gate::Leader(HostId(0)).., is_over).collect();
        for ((_, arrival), waiting) in queues.into_iter().flat_map(|(_, queue)| queue) {
            self.stuck.remove(waiting.caller);
            self.enqueue(Gate::Budget, arrival, waiting);
        }
    }

    /// Does the same for the requests to resolve a commit, if any other of their hosts has a leader again.
    pub(super) fn rejoin_resolves(&mut self, transport: &mut Transport, now: Time) {
        let mut ready = Vec::new();
        for (&gate, queue) in self.queues.by_gate.range(Gate::Leader(HostId(0))..) {
            for (&place, it) in queue.iter().filter(|(_, it)| it.is_resolve()) {
                if hosts_of(&it.request).any(|host| transport.is_sound(host, now)) {
                    ready.push((gate, place));
                }
            }
        }
        for (gate, place) in ready {
            let waiting = self.queues.dequeue(gate, place);
            self.stuck.remove(waiting.caller);
            self.enqueue(Gate::Budget, place.1, waiting);
        }
    }
}

/// To hand back a commit costs its call an attempt, or delays its outcome. So small commits, and requests
/// to resolve one, stay for as long as their connection has room to spare.
fn may_hand_back_commit(caller: Caller, bytes: usize, accounts: &Accounts) -> bool {
    bytes >= LARGE_BYTES || accounts.is_nearly_full(caller.conn) || stuck::test_limit().is_some()
}
