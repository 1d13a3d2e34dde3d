//! Admission control: one budget bounds all that the gateway has in flight.
//!
//! Past the cluster's capacity, more requests in flight only make each of them slower. So a new
//! call's first request waits here until the budget has room. The budget is a congestion
//! [window](Window), counted in requests to hosts. It is divided among the sessions as
//! [credits], so nearly all of a backlog waits in the workers, and little of it here.
//!
//! - Work that is under way does not wait: reruns, later reads, commits that rely on reads, and
//!   woken calls. Nor does a request for an item, since consumers work off a backlog. These
//!   requests still count against the budget unless they ask for locks, and so does recovery. The
//!   exception is a large commit, which may wait even in a rerun, unless it stores references.
//! - The sessions are served fairly, by start-time fair queueing, so a session that floods delays
//!   only itself. Requests wait in a separate queue for each thing that they lack (a [`Gate`]), and
//!   every such queue is fair. So is the choice between the queues.
//! - A request that is only waiting, for a lock or for a slow or dead host, causes no load and uses
//!   none of the budget. So a dead host or a hot key does not hold up the calls that do not need
//!   it.
//! - Each node has its own window, so an overloaded node is sent less while the others are not
//!   slowed. Large commits have a limit in bytes for each host, and small commits pass them.
//! - If a host's wait queues are long, each new call that conflicts makes them longer. So while
//!   many of this gateway's reruns wait at a node, only a few new requests at a time are sent
//!   there.
//! - A request that waits here has had no effect, so dropping it is the same as never sending it.
//! - A request that waits here for a host stays until that host is back, and then takes its turn like
//!   a new one. If the host stays unreachable, the request fails without ever starting.
//! - A commit that has started, but is unsent because a host is lost, comes back to wait in the same
//!   way. Its call has given up its locks, and the coordinator still protects its references.
//! - A request to resolve a commit waits too, since a worker that reconnects may have thousands. It
//!   needs only the budget and a leader for one of its hosts, whose answer may settle it. No other call
//!   depends on it, because a host that has an undecided commit asks for its recovery by itself.
//! - Only so many of a connection's requests stay [stuck] here during an outage.

mod credits;
mod stuck;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_base::{ConnId, Time};
use tessel_wire::worker::{Request, Response};
use tessel_wire::*;

use self::credits::{Accounts, Use};
use self::stuck::StuckRequests;
#[cfg(feature = "sabotage")]
pub use self::stuck::with_stuck_limit;
use self::window::{Policy, Window};
use crate::ids::Caller;
use crate::timing;
use crate::transport::Transport;

const BUDGET: Policy = Policy { target: timing::TARGET_DELAY, least: 4.0, initial: 32.0 };
/// The gateways of a small cluster have at least this budget in total. That many requests are too
/// few to cause a long queue, so sending fewer would not help a machine that is slow for some other
/// reason.
const MIN_FOR_A_CLUSTER: f64 = 128.0;
const NODE_WINDOW: Policy = Policy { target: timing::TARGET_NODE_DELAY, least: 8.0, initial: 32.0 };
/// A node is **crowded** once this many reruns from the whole cluster wait there. A gateway sees
/// only its own reruns, so it divides this number by the number of gateways, and keeps the result
/// within `CROWDED_SHARE`. For its own node, a gateway uses the top of that range.
const CROWDED_RERUNS: usize = 1152;
const CROWDED_SHARE: RangeInclusive<usize> = 24..=128;
/// What a gateway may have in flight at a crowded node. Calls that need no hot key still get
/// through.
const CROWDED_WINDOW: usize = 4;
/// A commit of this size is large.
const LARGE_BYTES: usize = 32 << 10;
/// No more large commits go to a host while this many bytes of them are in flight to it.
const MAX_LARGE_BYTES: usize = 4 << 20;

/// A **gate** is what a request is waiting for. Each gate has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Gate {
    /// Only room in the budget. Requests at the other gates need that too.
    Budget,
    /// Room in this node's window.
    Node(NodeId),
    /// Room among the large commits for this host.
    Large(HostId),
    /// A leader for this host.
    Leader(HostId),
}

/// A request's start tag in its gate's queue, and its number in the order of arrival. The tags of
/// two gates cannot be compared.
type Place = (u64, u64);

/// A request that has not started.
#[derive(Clone, Debug)]
struct Waiting {
    caller: Caller,
    request: Request,
    bytes: usize,
    large: Option<Large>,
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

/// The size of a large commit, and the host that gets most of it.
#[derive(Clone, Copy, Debug)]
struct Large {
    host: HostId,
    bytes: usize,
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
    /// Its hosts, each with the node whose window it is counted in.
    hosts: SmallVec<[(HostId, Option<NodeId>); 4]>,
    large: Option<Large>,
    /// The first few keys that it asks to lock.
    locks: SmallVec<[Key; 2]>,
    /// If it is a rerun that asks for locks, the nodes at which it may be waiting.
    queued_at: SmallVec<[NodeId; 4]>,
}

/// What the gateway has outstanding at one node.
#[derive(Clone, Debug)]
struct Destination {
    window: Window,
    /// The reruns that have asked the node for locks, and how many of them make it crowded.
    reruns: usize,
    max_reruns: usize,
}

impl Destination {
    fn is_crowded(&self) -> bool {
        self.reruns > self.max_reruns
    }

    fn has_room(&self) -> bool {
        self.window.has_room(0) && !(self.is_crowded() && self.window.in_flight() >= CROWDED_WINDOW)
    }
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Admission {
    budget: Window,
    /// The work in flight that no worker requested, such as recovery.
    background: usize,
    nodes: FxHashMap<NodeId, Destination>,
    large_bytes: FxHashMap<HostId, usize>,
    /// The waiting requests at each gate. Each connection's limit on open requests bounds their
    /// number. No queue is empty.
    queues: BTreeMap<Gate, BTreeMap<Place, Waiting>>,
    /// For each queue at a node or for large commits, the last tag that each session has had there.
    gate_tags: BTreeMap<Gate, FxHashMap<ConnId, u64>>,
    arrivals: u64,
    /// How many requests have been admitted from a queue, and which of them each gate last let through.
    admissions: u64,
    served: BTreeMap<Gate, u64>,
    entries: FxHashMap<Caller, Entry>,
    accounts: Accounts,
    stuck: StuckRequests,
    /// The waiting requests whose last chance has just ended, each with its unreachable host.
    failed: Vec<(Caller, HostId)>,
    /// The keys for which a request for locks has recently ended, and when. Their wait queues are
    /// moving.
    moved_at: FxHashMap<Key, Time>,
    swept_at: Time,
}

impl Default for Admission {
    fn default() -> Self {
        let (background, nodes, large_bytes, queues, gate_tags) = Default::default();
        let (arrivals, entries, accounts, stuck, moved_at, swept_at) = Default::default();
        let (admissions, served, failed) = Default::default();
        Self {
            budget: Window::new(BUDGET),
            background,
            nodes,
            large_bytes,
            queues,
            gate_tags,
            arrivals,
            admissions,
            served,
            entries,
            accounts,
            stuck,
            failed,
            moved_at,
            swept_at,
        }
    }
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
            _ => !has_locks && is_new(&request),
        };
        let new = Waiting { caller, request, bytes, large, last_chance_from: None };
        let gate = may_wait.then(|| self.obstacle(&new, transport, now).unwrap_or(Gate::Budget));
        let is_clear = self.queues.is_empty() && self.budget.has_room(self.background);
        match gate.filter(|&gate| gate != Gate::Budget || !is_clear) {
            Some(gate) => {
                self.arrivals += 1;
                self.enqueue(gate, self.arrivals, new);
                None
            }
            None => Some(self.start(new, transport, now)),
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
            let waiting = self.dequeue(gate, place);
            if gate == Gate::Budget {
                self.accounts.on_left_front(place.0);
            }
            match self.obstacle(&waiting, transport, now) {
                Some(other) => self.enqueue(other, place.1, waiting),
                None => {
                    self.accounts.on_admitted(waiting.caller.conn);
                    self.admissions += 1;
                    self.served.insert(gate, self.admissions);
                    return Some((waiting.caller, self.start(waiting, transport, now)));
                }
            }
        }
    }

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
        self.arrivals += 1;
        let waiting = Waiting { caller, request, bytes, large, last_chance_from: None };
        self.enqueue(Gate::Leader(lost), self.arrivals, waiting);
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
                if transport.is_unreachable(host, now) && self.queues[&gate][&place].may_fail() =>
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

    /// Notes that a request has been answered or cancelled.
    pub fn on_closed(&mut self, caller: Caller, now: Time) {
        let Some(Entry { state, usage }) = self.entries.remove(&caller) else { return };
        self.accounts.remove(caller.conn, usage);
        self.stuck.remove(caller);
        match state {
            State::Waiting(gate, place) => drop(self.dequeue(gate, place)),
            State::Started(mut started) => {
                self.uncount(&mut started, |_| false, now);
                started.queued_at.iter().for_each(|&node| self.node(node).reruns -= 1);
                if usage != Use::Stuck {
                    self.moved_at.extend(started.locks.iter().map(|&key| (key, now)));
                }
                started
                    .large
                    .inspect(|it| *self.large_bytes.entry(it.host).or_default() -= it.bytes);
            }
        }
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.accounts.close(conn);
        self.gate_tags.values_mut().for_each(|tags| _ = tags.remove(&conn));
    }

    /// Records the queueing delay of a round trip to `node`.
    ///
    /// Some queueing raises throughput, because each message and flush then carries more. But a
    /// call that waits for a lock pays the delay again for each call ahead of it. So the delay is
    /// given more weight if `is_contended`, which says that calls have recently waited long for
    /// locks at either node.
    pub fn observe(&mut self, node: NodeId, delay: Duration, is_contended: bool, now: Time) {
        let weight = timing::TARGET_DELAY.div_duration_f64(timing::CONTENDED_TARGET_DELAY);
        self.budget.observe(if is_contended { delay.mul_f64(weight) } else { delay }, now);
        self.node(node).window.observe(delay, now);
    }

    /// Whether background work that can wait may be sent now. It comes after every call.
    pub fn has_spare(&self) -> bool {
        !self.queues.contains_key(&Gate::Budget) && self.budget.has_room(self.background)
    }

    /// The credits to grant a session, in a message that is about to be sent to it.
    pub fn grant(&mut self, conn: ConnId) -> u32 {
        self.accounts.grant(conn, self.budget.limit())
    }

    /// Takes the sessions that have used all their credits, and are owed more.
    pub fn take_short_sessions(&mut self) -> Vec<ConnId> {
        self.accounts.take_short(self.budget.limit())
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
        self.background = background;
        self.rejoin_after_outage(transport, now);
        if now < self.next_timer() {
            return;
        }
        self.swept_at = now;
        self.rejoin_resolves(transport, now);
        let gateways = transport.map.members.len().max(1);
        self.budget.set_sessions(self.accounts.active());
        self.budget.set_least((MIN_FOR_A_CLUSTER / gateways as f64).max(BUDGET.least));
        let share = (CROWDED_RERUNS / gateways).clamp(*CROWDED_SHARE.start(), *CROWDED_SHARE.end());
        let others = self.nodes.iter_mut().filter(|&(&node, _)| node != transport.node);
        others.for_each(|(_, other)| other.max_reruns = share);
        self.moved_at.retain(|_, &mut at| now - at <= timing::STUCK_AFTER);
        let is_outage = transport.is_searching();
        let mut waiting = Vec::new();
        for (&caller, Entry { state, usage }) in &self.entries {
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
        for (gate, queue) in &self.queues {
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
        self.uncount_large(2 * timeout, transport, now);
        self.end_last_chances(transport, now);
    }

    /// Finds the requests that have waited for an unreachable host for [`timing::LAST_CHANCE`]. If they
    /// were started so that they could fail, and the host came back first, it would get them all at once.
    fn end_last_chances(&mut self, transport: &Transport, now: Time) {
        let queues = self.queues.range_mut(Gate::Leader(HostId(0))..);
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
    fn uncount_large(&mut self, patience: Duration, transport: &Transport, now: Time) {
        let mut oldest_votes = None;
        for entry in self.entries.values_mut() {
            let State::Started(Started { at, large, .. }) = &mut entry.state else { continue };
            let has_voted = |large: &mut Large| {
                let votes = oldest_votes.get_or_insert_with(|| transport.oldest_votes());
                votes.get(&large.host).is_none_or(|since| since > at)
            };
            if now - *at > patience
                && let Some(Large { host, bytes }) = large.take_if(has_voted)
            {
                *self.large_bytes.entry(host).or_default() -= bytes;
            }
        }
    }

    /// Moves the requests whose host has a leader again to the back of their sessions' queues. With
    /// their old places they would all go before any other session's.
    fn rejoin_after_outage(&mut self, transport: &mut Transport, now: Time) {
        let is_over = |gate: &Gate, _: &mut _| matches!(*gate, Gate::Leader(host) if transport.is_sound(host, now));
        let queues: Vec<_> = self.queues.extract_if(Gate::Leader(HostId(0)).., is_over).collect();
        for ((_, arrival), waiting) in queues.into_iter().flat_map(|(_, queue)| queue) {
            self.stuck.remove(waiting.caller);
            self.enqueue(Gate::Budget, arrival, waiting);
        }
    }

    /// Does the same for the requests to resolve a commit, if any other of their hosts has a leader again.
    fn rejoin_resolves(&mut self, transport: &mut Transport, now: Time) {
        let mut ready = Vec::new();
        for (&gate, queue) in self.queues.range(Gate::Leader(HostId(0))..) {
            for (&place, it) in queue.iter().filter(|(_, it)| it.is_resolve()) {
                if hosts_of(&it.request).any(|host| transport.is_sound(host, now)) {
                    ready.push((gate, place));
                }
            }
        }
        for (gate, place) in ready {
            let waiting = self.dequeue(gate, place);
            self.stuck.remove(waiting.caller);
            self.enqueue(Gate::Budget, place.1, waiting);
        }
    }

    pub fn next_timer(&self) -> Time {
        if self.entries.is_empty() { Time::NEVER } else { self.swept_at + timing::MIN_TIMEOUT }
    }

    /// What keeps a request from starting, apart from the budget.
    fn obstacle(&mut self, it: &Waiting, transport: &mut Transport, now: Time) -> Option<Gate> {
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
                Some(node) => full = full.or((!self.node(node).has_room()).then_some(node)),
                None => return Some(Gate::Leader(host)),
            }
        }
        let large = it.large.filter(|large| !self.has_room_for_large(large.host));
        large.map(|large| Gate::Large(large.host)).or(full.map(Gate::Node))
    }

    /// The gate with room whose first request is from the session that has lately been served least.
    /// The gates of one session take turns, since others may be waiting behind it at any of them.
    fn next_open_gate(&mut self) -> Option<(Gate, Place)> {
        let has_budget = self.budget.has_room(self.background);
        let mut next: Option<(_, Gate, Place)> = None;
        for (&gate, queue) in &self.queues {
            let is_open = match gate {
                Gate::Budget => true,
                Gate::Node(node) => {
                    let node = self.nodes.get_mut(&node).expect("a full window exists");
                    if !node.is_crowded() {
                        node.window.note_full();
                    }
                    node.has_room()
                }
                Gate::Large(host) => self.has_room_for_large(host),
                Gate::Leader(_) => false,
            };
            if !is_open {
                continue;
            }
            let (&place, first) = queue.first_key_value().expect("no queue is empty");
            let rank = (self.accounts.next_turn(first.caller.conn), self.served.get(&gate));
            if next.is_none_or(|(best, ..)| rank < best) {
                next = Some((rank, gate, place));
            }
        }
        if next.is_some() && !has_budget {
            self.budget.note_full();
        }
        next.filter(|_| has_budget).map(|(_, gate, place)| (gate, place))
    }

    fn has_room_for_large(&self, host: HostId) -> bool {
        self.large_bytes.get(&host).is_none_or(|&bytes| bytes < MAX_LARGE_BYTES)
    }

    fn enqueue(&mut self, gate: Gate, arrival: u64, waiting: Waiting) {
        let usage = match gate {
            Gate::Budget => Use::Active,
            Gate::Node(_) | Gate::Large(_) => Use::Blocked,
            Gate::Leader(_) => Use::Stuck,
        };
        let place = match gate {
            Gate::Budget => (self.accounts.next_tag(waiting.caller.conn), arrival),
            Gate::Node(_) | Gate::Large(_) => self.place_at(gate, waiting.caller.conn, arrival),
            // This queue is emptied all at once.
            Gate::Leader(_) => (0, arrival),
        };
        self.record(waiting.caller, State::Waiting(gate, place), usage);
        self.queues.entry(gate).or_default().insert(place, waiting);
    }

    /// Chooses a request's place in the queue of a slow gate. That queue does not keep up with the
    /// virtual time, so a tag from anywhere else would put the request behind everything there, or a
    /// flood's whole backlog ahead of it. Instead, each session's requests are numbered from the front
    /// of that queue, so the sessions take turns.
    fn place_at(&mut self, gate: Gate, conn: ConnId, arrival: u64) -> Place {
        let front = self.queues.get(&gate).and_then(|queue| queue.keys().next());
        let front = front.map_or(0, |&(front, _)| front);
        let last = self.gate_tags.entry(gate).or_default().entry(conn).or_default();
        *last = front.max(*last + 1);
        (*last, arrival)
    }

    fn dequeue(&mut self, gate: Gate, place: Place) -> Waiting {
        let queue = self.queues.get_mut(&gate).expect("a waiting request has a queue");
        let waiting = queue.remove(&place).expect("a waiting request has a place");
        if queue.is_empty() {
            self.queues.remove(&gate);
            self.gate_tags.remove(&gate);
        }
        waiting
    }

    fn start(&mut self, waiting: Waiting, transport: &mut Transport, now: Time) -> Request {
        // A request to resolve a commit keeps its other hosts busy even if one is unreachable. It does
        // not wait for their windows, and so must not fill them.
        let is_resolve = waiting.is_resolve();
        let Waiting { caller, request, bytes, large, .. } = waiting;
        let locks: SmallVec<_> = keys_to_lock(&request).take(limits::BATCH_MEMBER_KEYS).collect();
        let usage = match hosts_of(&request).any(|host| transport.is_unreachable(host, now)) {
            _ if is_resolve => Use::Active,
            true => Use::Stuck,
            false if !locks.is_empty() => Use::Blocked,
            false => Use::Active,
        };
        let is_counted = usage == Use::Active;
        let with_node = |host| (host, transport.leader(host).filter(|_| is_counted && !is_resolve));
        let hosts: SmallVec<_> = hosts_of(&request).map(with_node).collect();
        let cost = if is_counted { hosts.len() } else { 0 };
        self.budget.add(cost);
        hosts.iter().filter_map(|&(_, node)| node).for_each(|node| self.node(node).window.add(1));
        large.inspect(|it| *self.large_bytes.entry(it.host).or_default() += it.bytes);
        let is_query = matches!(request, Request::Query { .. });
        let is_rerun =
            usage == Use::Blocked && matches!(request, Request::Query { attempt: 2.., .. });
        let queued_at = hosts.iter().filter(|_| is_rerun).filter_map(|it| transport.leader(it.0));
        let queued_at: SmallVec<_> = queued_at.collect();
        queued_at.iter().for_each(|&node| self.node(node).reruns += 1);
        let started = Started { at: now, is_query, bytes, cost, hosts, large, locks, queued_at };
        self.record(caller, State::Started(started), usage);
        request
    }

    /// Takes a request out of the budget, and out of its nodes' windows except for the hosts to
    /// `keep`.
    fn uncount(&mut self, started: &mut Started, keep: impl Fn(HostId) -> bool, now: Time) {
        self.budget.remove(std::mem::take(&mut started.cost), now);
        for (host, node) in &mut started.hosts {
            if let Some(node) = node.take_if(|_| !keep(*host)) {
                self.node(node).window.remove(1, now);
            }
        }
    }

    fn record(&mut self, caller: Caller, state: State, usage: Use) {
        let old = self.entries.insert(caller, Entry { state, usage }).map(|old| old.usage);
        if old != Some(usage) {
            self.accounts.add(caller.conn, usage);
            old.inspect(|&old| self.accounts.remove(caller.conn, old));
        }
    }

    fn node(&mut self, node: NodeId) -> &mut Destination {
        let max_reruns = *CROWDED_SHARE.end();
        let new = || Destination { window: Window::new(NODE_WINDOW), reruns: 0, max_reruns };
        self.nodes.entry(node).or_insert_with(new)
    }
}

/// To hand back a commit costs its call an attempt, or delays its outcome. So small commits, and requests
/// to resolve one, stay for as long as their connection has room to spare.
fn may_hand_back_commit(caller: Caller, bytes: usize, accounts: &Accounts) -> bool {
    bytes >= LARGE_BYTES || accounts.is_nearly_full(caller.conn) || stuck::test_limit().is_some()
}

fn hosts_of(request: &Request) -> impl Iterator<Item = HostId> {
    let (queries, parts, hosts): (&[_], &[_], &[_]) = match request {
        Request::Query { queries, .. } => (queries, &[], &[]),
        Request::Commit { parts, .. } => (&[], parts, &[]),
        Request::Resolve { hosts, .. } => (&[], &[], hosts),
        _ => (&[], &[], &[]),
    };
    let named = queries.iter().map(|(host, _)| host).chain(parts.iter().map(|(host, _)| host));
    named.chain(hosts).copied()
}

/// The keys that a request asks to lock. The request may wait at these for as long as older calls
/// want them.
fn keys_to_lock(request: &Request) -> impl Iterator<Item = Key> {
    let queries = if let Request::Query { queries, .. } = request { &queries[..] } else { &[] };
    let asks = queries.iter().flat_map(|(_, query)| query.asks());
    asks.filter(|ask| ask.wants_lock()).map(|ask| ask.key)
}

/// Whether a request is its call's first, and so relies on nothing that could grow stale. A request
/// for an item is let through, since consumers work off a backlog.
fn is_new(request: &Request) -> bool {
    let is_first_read = |query: &Query| {
        let (Query::Read { asks, at: Timestamp::NEVER } | Query::ConfirmedRead(asks)) = query
        else {
            return false;
        };
        asks.iter()
            .all(|ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_)))
    };
    let is_blind = |part: &Part| {
        part.conditions.iter().all(|it| matches!(it, ReadCondition::Within(..)))
            && has_no_refs(part)
    };
    match request {
        Request::Query { queries, .. } => queries.iter().all(|(_, query)| is_first_read(query)),
        Request::Commit { parts, .. } => parts.iter().all(|(_, part)| is_blind(part)),
        _ => false,
    }
}

/// What a commit of `bytes` counts for, if it is large.
fn as_large(request: &Request, bytes: usize) -> Option<Large> {
    let Request::Commit { parts, .. } = request else { return None };
    if bytes < LARGE_BYTES {
        return None;
    }
    let (host, _) = parts.iter().max_by_key(|(_, part)| frame::encoded_len(part))?;
    Some(Large { host: *host, bytes })
}

/// Whether a part stores no references. Only such a commit may wait here. Otherwise its worker's
/// later message that it has dropped those references could overtake the commit.
fn has_no_refs(part: &Part) -> bool {
    part.refs().next().is_none()
}
