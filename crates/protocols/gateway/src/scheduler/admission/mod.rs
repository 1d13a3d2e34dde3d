//! Admission control: one budget bounds all that the gateway has in flight.
//!
//! Past the cluster's capacity, more requests in flight only make each of them slower. So a new
//! call's first request waits here until the budget has room. The budget is divided among the sessions
//! as [credits], so nearly all of a backlog waits in the workers, and little of it here.
//!
//! This file keeps the account of each request. [`congestion`] says how much may be in flight,
//! [`fairness`] whose turn it is, [`large`] limits bytes, and [`outages`] looks after the requests that
//! are only waiting.
//!
//! - Work that is under way does not wait: reruns, later reads, commits that rely on reads, and
//!   woken calls. Nor does a request for an item, since consumers work off a backlog. These
//!   requests still count against the budget unless they ask for locks, and so does recovery. The
//!   exception is a large commit, which may wait even in a rerun, unless it stores references.
//!   Another is a read or a request for an item while its host is down, since thousands of those would
//!   otherwise start together as the outage ends. A rerun, or a call with locks, waits so only if many
//!   of its session's requests are waiting for the outage already. It then gives up its locks.
//! - A running body uses no credit, so thousands of one session's calls can be under way, and all come to
//!   commit at once. The commits of a session that **floods** the gateway so wait for the budget too, unless
//!   they store references. They wait for nothing else, since others may be waiting for their locks.
//! - A request that waits here has had no effect, so dropping it is the same as never sending it.
//! - A request to resolve a commit waits too, since a worker that reconnects may have thousands. It
//!   needs only the budget and a leader for one of its hosts, whose answer may settle it. No other call
//!   depends on it, because a host that has an undecided commit asks for its recovery by itself.

mod congestion;
mod credits;
mod fairness;
mod large;
mod outages;
mod requests;
mod stuck;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_base::cache::prefetch_any;
use tessel_base::{BoxedMap, ConnId, Time};
use tessel_wire::worker::Request;
use tessel_wire::*;

use self::congestion::Congestion;
use self::credits::{Accounts, Use};
use self::fairness::{Gate, Place, Queues};
pub use self::large::LARGE_BYTES;
use self::large::{Large, LargeCommits, as_large};
use self::requests::{has_no_refs, hosts_of, is_new, keys_to_lock, only_reads};
use self::stuck::StuckRequests;
#[cfg(feature = "sabotage")]
pub use self::stuck::with_stuck_limit;
use crate::ids::Caller;
use crate::timing;
use crate::transport::Transport;

/// A request that has not started.
#[derive(Clone, Debug)]
pub struct Waiting {
    caller: Caller,
    request: Request,
    bytes: usize,
    large: Option<Large>,
    /// Whether it waits only because its session floods the gateway.
    is_under_way: bool,
    /// When it was first seen to wait for a host that is unreachable.
    last_chance_from: Option<Time>,
}

impl Waiting {
    fn is_resolve(&self) -> bool {
        matches!(self.request, Request::Resolve { .. })
    }

    /// A request to resolve a commit never fails, since that commit may have been applied.
    fn may_fail(&self) -> bool {
        !self.is_resolve()
    }
}

/// A request that has not been answered.
#[derive(Clone, Debug)]
struct Entry {
    state: State,
    /// What the request costs its session.
    usage: Use,
}

#[derive(Clone, Debug)]
enum State {
    Waiting(Gate, Place),
    Started(Started),
}

#[derive(Clone, Debug, Default)]
struct Started {
    at: Time,
    is_query: bool,
    bytes: usize,
    /// How much of the budget it uses.
    cost: usize,
    /// Whether it has waited out an outage for a call that is under way, whose commit will not wait.
    is_resumed: bool,
    /// Its hosts, each with the node whose window it is counted in.
    hosts: SmallVec<[(HostId, Option<NodeId>); 4]>,
    large: Option<Large>,
    /// The first few keys that it asks to lock.
    locks: SmallVec<[Key; 2]>,
    /// If it is a rerun that asks for locks, the nodes at which it may be waiting.
    queued_at: SmallVec<[NodeId; 4]>,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Admission {
    congestion: Congestion,
    large: LargeCommits,
    queues: Queues,
    entries: BoxedMap<Caller, Entry>,
    accounts: Accounts,
    stuck: StuckRequests,
    /// The waiting requests whose last chance has just ended, each with its unreachable host.
    failed: Vec<(Caller, HostId)>,
    /// The keys for which a request for locks has recently ended, and when. Their wait queues are
    /// moving.
    moved_at: FxHashMap<Key, Time>,
    /// The budget that each connection's resumed requests used. It stays taken until their calls' next
    /// requests come, or until the next sweep, since a read may be answered at once.
    kept: FxHashMap<ConnId, usize>,
    sweep_at: Time,
}

impl Admission {
    /// Receives a worker's request of `bytes`, and returns it if it may start now.
    pub fn submit(
        &mut self,
        caller: Caller,
        request: Request,
        bytes: usize,
        has_locks: bool,
        transport: &mut Transport,
        now: Time,
    ) -> Option<Request> {
        let large = as_large(&request, bytes);
        let may_wait = match &request {
            Request::Commit { parts, .. } if large.is_some() => {
                parts.iter().all(|(_, part)| has_no_refs(part))
            }
            Request::Resolve { .. } => true,
            _ if !has_locks && is_new(&request) => true,
            _ => {
                let is_first = !has_locks && matches!(request, Request::Query { attempt: 1, .. });
                transport.is_searching()
                    && only_reads(&request)
                    && (is_first || self.accounts.has_backlog(caller.conn))
                    && hosts_of(&request).any(|host| !transport.is_sound(host, now))
            }
        };
        if let Some(kept @ 1..) = self.kept.get_mut(&caller.conn).filter(|_| !may_wait) {
            *kept -= 1;
            self.congestion.budget.remove(1, now);
        }
        let is_under_way = !may_wait
            && self.accounts.floods(caller.conn, self.congestion.budget.limit())
            && matches!(&request, Request::Commit { parts, .. } if parts.iter().all(|it| has_no_refs(&it.1)));
        let new = Waiting { caller, request, bytes, large, is_under_way, last_chance_from: None };
        let gate = (may_wait || is_under_way)
            .then(|| self.obstacle(&new, transport, now).unwrap_or(Gate::Budget));
        let is_clear = self.queues.by_gate.is_empty() && self.congestion.has_budget();
        match gate.filter(|&gate| gate != Gate::Budget || !is_clear) {
            Some(gate) => {
                let arrival = self.queues.arrive();
                self.enqueue(gate, arrival, new);
                None
            }
            None => Some(self.start(new, false, transport, now)),
        }
    }

    /// The next waiting request that may start.
    pub fn next_admitted(
        &mut self,
        transport: &mut Transport,
        now: Time,
    ) -> Option<(Caller, Request)> {
        loop {
            let (gate, place) = self.next_open_gate()?;
            let waiting = self.queues.dequeue(gate, place);
            if gate == Gate::Budget {
                self.accounts.on_left_front(place.0);
            }
            match self.obstacle(&waiting, transport, now) {
                Some(other) => self.enqueue(other, place.1, waiting),
                None => {
                    self.accounts.on_admitted(waiting.caller.conn);
                    self.queues.on_admitted(gate);
                    return Some((waiting.caller, self.start(waiting, true, transport, now)));
                }
            }
        }
    }

    /// Notes that a request has been answered or cancelled.
    pub fn on_closed(&mut self, caller: Caller, now: Time) {
        let Some(mut entry) = self.entries.remove(&caller) else { return };
        let usage = entry.usage;
        self.accounts.remove(caller.conn, usage);
        self.stuck.remove(caller);
        match entry.state {
            State::Waiting(gate, place) => drop(self.queues.dequeue(gate, place)),
            State::Started(ref mut started) => {
                if started.is_resumed {
                    *self.kept.entry(caller.conn).or_default() += std::mem::take(&mut started.cost);
                }
                self.uncount(started, |_| false, now);
                started.queued_at.iter().for_each(|&node| self.congestion.node(node).reruns -= 1);
                if usage != Use::Stuck {
                    self.moved_at.extend(started.locks.iter().map(|&key| (key, now)));
                }
                started.large.inspect(|&it| self.large.remove(it));
            }
        }
    }

    /// Starts to load what is kept of these requests and their sessions.
    pub fn prefetch(&self, callers: &[Caller]) {
        callers.iter().for_each(|caller| prefetch_any(self.entries.get(caller)));
        callers.iter().for_each(|caller| self.accounts.prefetch(caller.conn));
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.accounts.close(conn);
        self.queues.on_left(conn);
    }

    /// Records the queueing delay of a round trip to `node`.
    pub fn observe(&mut self, node: NodeId, delay: Duration, is_contended: bool, now: Time) {
        self.congestion.observe(node, delay, is_contended, now);
    }

    /// Whether background work that can wait may be sent now. It comes after every call.
    pub fn has_spare(&self) -> bool {
        !self.queues.by_gate.contains_key(&Gate::Budget) && self.congestion.has_budget()
    }

    /// The credits to grant a session, in a message that is about to be sent to it.
    pub fn grant(&mut self, conn: ConnId) -> u32 {
        self.accounts.grant(conn, self.congestion.budget.limit())
    }

    /// Takes the sessions that have used all their credits, and are owed more.
    pub fn take_short_sessions(&mut self) -> Vec<ConnId> {
        self.accounts.take_short(self.congestion.budget.limit())
    }

    /// Counts the `background` work in flight, and stops counting the requests that are only
    /// waiting. A request is taken to be waiting once it has been out for two of the failure
    /// detector's `timeout`s, which is longer than any queue in the network would explain.
    pub fn poll(
        &mut self,
        background: usize,
        timeout: Duration,
        transport: &mut Transport,
        now: Time,
    ) {
        self.congestion.background = background;
        self.rejoin_after_outage(transport, now);
        if now < self.next_timer() {
            return;
        }
        self.kept.drain().for_each(|(_, kept)| self.congestion.budget.remove(kept, now));
        self.sweep_at = now + timing::MIN_TIMEOUT;
        self.rejoin_resolves(transport, now);
        self.congestion.scale(self.accounts.active(), transport);
        self.find_waiters(timeout, transport, now);
        self.find_stuck_at_gates(transport, now);
        self.uncount_large(2 * timeout, transport, now);
        self.end_last_chances(transport, now);
    }

    pub fn next_timer(&self) -> Time {
        if self.entries.is_empty() { Time::NEVER } else { self.sweep_at }
    }

    /// What keeps a request from starting, apart from the budget.
    fn obstacle(&mut self, it: &Waiting, transport: &mut Transport, now: Time) -> Option<Gate> {
        if it.is_under_way {
            return None;
        }
        if let Request::Resolve { hosts, .. } = &it.request {
            let can_ask = hosts.iter().any(|&host| transport.is_sound(host, now));
            return hosts.first().filter(|_| !can_ask).map(|&host| Gate::Leader(host));
        }
        // An unreachable host comes first, since the request is to fail whatever its other hosts do.
        if let Some(host) = hosts_of(&it.request).find(|&host| transport.is_unreachable(host, now))
        {
            return Some(Gate::Leader(host));
        }
        let mut full = None;
        for host in hosts_of(&it.request) {
            match transport.sound_leader(host, now) {
                Some(node) => {
                    full = full.or((!self.congestion.node(node).has_room()).then_some(node))
                }
                None => return Some(Gate::Leader(host)),
            }
        }
        let large = it.large.filter(|large| !self.large.has_room(large.host));
        large.map(|large| Gate::Large(large.host)).or(full.map(Gate::Node))
    }

    /// The waiting request whose turn is next, if there is room for it.
    fn next_open_gate(&mut self) -> Option<(Gate, Place)> {
        let next = self.queues.next(&self.accounts, |gate| match gate {
            Gate::Budget => true,
            Gate::Node(node) => self.congestion.is_open_for_waiter(node),
            Gate::Large(host) => self.large.has_room(host),
            Gate::Leader(_) => false,
        })?;
        if !self.congestion.has_budget() {
            self.congestion.budget.note_full();
            return None;
        }
        Some(next)
    }

    fn enqueue(&mut self, gate: Gate, arrival: u64, waiting: Waiting) {
        let usage = match gate {
            Gate::Budget => Use::Active,
            Gate::Node(_) | Gate::Large(_) => Use::Blocked,
            Gate::Leader(_) => Use::Stuck,
        };
        let caller = waiting.caller;
        let place = self.queues.enqueue(gate, arrival, waiting, &mut self.accounts);
        self.record(caller, State::Waiting(gate, place), usage);
    }

    /// A request that `has_waited` counts even if it asks for locks, so that it holds back the next.
    fn start(
        &mut self,
        waiting: Waiting,
        has_waited: bool,
        transport: &mut Transport,
        now: Time,
    ) -> Request {
        // A request to resolve a commit keeps its other hosts busy even if one is unreachable. It does
        // not wait for their windows, and so must not fill them.
        let is_resolve = waiting.is_resolve();
        let Waiting { caller, request, bytes, large, .. } = waiting;
        let is_resumed = has_waited && only_reads(&request) && !is_new(&request);
        let locks: SmallVec<_> = keys_to_lock(&request).take(limits::BATCH_MEMBER_KEYS).collect();
        let usage = match hosts_of(&request).any(|host| transport.is_unreachable(host, now)) {
            _ if is_resolve => Use::Active,
            true => Use::Stuck,
            false if !locks.is_empty() && !is_resumed => Use::Blocked,
            false => Use::Active,
        };
        let is_counted = usage == Use::Active;
        let with_node = |host| (host, transport.leader(host).filter(|_| is_counted && !is_resolve));
        let hosts: SmallVec<_> = hosts_of(&request).map(with_node).collect();
        let cost = if is_counted { hosts.len() } else { 0 };
        self.congestion.budget.add(cost);
        hosts
            .iter()
            .filter_map(|&(_, node)| node)
            .for_each(|node| self.congestion.node(node).window.add(1));
        large.inspect(|&it| self.large.add(it));
        let is_query = matches!(request, Request::Query { .. });
        let is_rerun =
            usage == Use::Blocked && matches!(request, Request::Query { attempt: 2.., .. });
        let queued_at = hosts.iter().filter(|_| is_rerun).filter_map(|it| transport.leader(it.0));
        let queued_at: SmallVec<_> = queued_at.collect();
        queued_at.iter().for_each(|&node| self.congestion.node(node).reruns += 1);
        let started =
            Started { at: now, is_query, bytes, cost, is_resumed, hosts, large, locks, queued_at };
        self.record(caller, State::Started(started), usage);
        request
    }

    /// Takes a request out of the budget, and out of its nodes' windows except for the hosts to
    /// `keep`.
    fn uncount(&mut self, started: &mut Started, keep: impl Fn(HostId) -> bool, now: Time) {
        self.congestion.budget.remove(std::mem::take(&mut started.cost), now);
        for (host, node) in &mut started.hosts {
            if let Some(node) = node.take_if(|_| !keep(*host)) {
                self.congestion.node(node).window.remove(1, now);
            }
        }
    }

    #[inline]
    fn record(&mut self, caller: Caller, state: State, usage: Use) {
        let old = self.entries.insert(caller, Entry { state, usage }).map(|old| old.usage);
        if old != Some(usage) {
            self.accounts.add(caller.conn, usage);
            old.inspect(|&old| self.accounts.remove(caller.conn, old));
        }
    }
}
