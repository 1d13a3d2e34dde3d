//! The gateway: it acts for a node's workers.
//!
//! It finds each host's leader (`links`, `route`), sends out a worker's queries and gathers the
//! answers (`queries`), runs commit `rounds`, keeps `locks` alive, forms each `batch`, and holds
//! `parks`. A worker thus talks to one nearby process, and a host to a few dozen gateways rather than
//! thousands of workers.
//!
//! - A gateway logs nothing. Whatever it was doing when it died, the hosts and workers can finish
//!   through another.
//! - It acts on no request before that has passed `check`.
//! - A request is answered at most once, and not after it is cancelled or its connection ends.

mod activity;
mod admission;
mod batch;
mod check;
mod holds;
mod leash;
mod links;
mod locks;
mod members;
mod parks;
mod pool;
mod queries;
mod ration;
mod respite;
mod rounds;
mod route;
mod standing;
mod straddle;
mod stranded;
mod watches;
mod waves;
mod window;

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::activity::Histogram;
use tessel_wire::host::{FromHost, Reply};
use tessel_wire::reclaim::TraceId;
use tessel_wire::status::GatewayStatus;
use tessel_wire::worker::{FromWorker, Reason, Receipt, Request, Response, ToWorker, Welcome};
use tessel_wire::*;

use self::admission::Admission;
use self::batch::Batches;
use self::leash::Leash;
pub use self::links::Outgoing;
use self::links::{Event, Links, Purpose};
use self::locks::Locks;
use self::parks::Parks;
use self::queries::Queries;
use self::respite::Respites;
use self::rounds::Rounds;
use self::watches::Watches;
use self::waves::{Ending, Waves};
use crate::io::ConnId;
use crate::reclaim::Holds;
use crate::{Clock, Time, placement};

/// How many other nodes a worker is told of.
const FALLBACKS: usize = 4;

/// Where a response goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Caller {
    conn: ConnId,
    id: RequestId,
}

/// A worker's connection.
#[derive(Clone, Debug, Default)]
struct Conn {
    role: Role,
    heard: Time,
    /// Its requests that await a response.
    open: FxHashMap<RequestId, Open>,
    parked: usize,
    /// What those that are not light weigh, each and together.
    heavy: FxHashMap<RequestId, usize>,
    weight: usize,
    /// The last roll call that it answered, or that came before it.
    answered: TraceId,
}

impl Conn {
    fn charge(&mut self, message: &FromWorker, weight: usize) {
        if weight > check::LIGHT_BYTES && !matches!(message.request, Request::Release(_)) {
            self.heavy.insert(message.id, weight);
            self.weight += weight;
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Open {
    /// A query or a commit that has not been admitted yet.
    Waiting(admission::Gate, admission::Place),
    /// A rerun's first query, which is put off until then.
    Resting(Time),
    /// These two have when they began.
    Query(Priority, Time),
    Commit(Priority, TxId, Time),
    Resolve(TxId),
    Park(parks::ParkId),
    /// A park that is over, but for fetching what its rerun will ask.
    Waking(Priority, Reason),
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Gateway {
    node: NodeId,
    clock: Clock,
    leash: Leash,
    conns: FxHashMap<ConnId, Conn>,
    admission: Admission,
    links: Links,
    queries: Queries,
    locks: Locks,
    respites: Respites,
    batches: Batches,
    rounds: Rounds,
    parks: Parks,
    watches: Watches,
    waves: Waves,
    pub(crate) holds: Holds,
    /// The hosts that a worker has held a variable on, and the homes of the latest.
    held_on: FxHashSet<HostId>,
    expected: Vec<NodeId>,
    /// When to see whether parks are `stranded`.
    next_look: Option<Time>,
    /// Whether its node was adrift when last asked. Nothing until it first was not.
    was_adrift: Option<bool>,
    responses: Vec<(ConnId, ToWorker)>,
    commits: u64,
    conflicts: u64,
    latency: Histogram,
}

impl Gateway {
    /// `seed` keeps the requests of this start apart from those of earlier ones.
    pub fn new(node: NodeId, map: Arc<ClusterMap>, seed: u64) -> Self {
        Self {
            node,
            clock: Clock::default(),
            leash: Leash::default(),
            conns: FxHashMap::default(),
            admission: Admission::default(),
            links: Links::new(map, seed),
            queries: Queries::default(),
            locks: Locks::default(),
            respites: Respites::default(),
            batches: Batches::new(seed),
            rounds: Rounds::default(),
            parks: Parks::default(),
            watches: Watches::default(),
            waves: Waves::default(),
            holds: Holds::default(),
            held_on: FxHashSet::default(),
            expected: Vec::new(),
            next_look: None,
            was_adrift: None,
            responses: Vec::new(),
            commits: 0,
            conflicts: 0,
            latency: Histogram::default(),
        }
    }

    /// The newest map that it has been given.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.links.map
    }

    /// Goes by a newer map from now on.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        self.links.set_map(map);
    }

    /// Welcomes a worker.
    pub fn handle_joined(&mut self, conn: ConnId, role: Role, now: Time) {
        let answered = self.holds.called();
        self.conns.insert(conn, Conn { role, heard: now, answered, ..Conn::default() });
        let map = self.map();
        let after = map.members.range(NodeId(self.node.0 + 1)..);
        let others = after.chain(map.members.range(..self.node));
        let staying = others.filter(|(node, member)| member.permanent && !map.is_leaving(**node));
        let fallbacks = staying.map(|(_, member)| member).take(FALLBACKS);
        let welcome = Welcome {
            cluster: map.cluster,
            node: self.node,
            home: placement::home_host(self.node),
            name_hosts: map.name_hosts.clone(),
            fallbacks: fallbacks.map(|member| member.address.clone()).collect(),
            heartbeat_ms: self.holds.pace.heartbeat().as_millis() as u64,
        };
        self.respond(conn, RequestId::default(), Response::Welcome(Box::new(welcome)), now);
    }

    /// What the worker on a connection has proved itself to be.
    pub fn role(&self, conn: ConnId) -> Role {
        self.conns.get(&conn).map_or(Role::Worker, |conn| conn.role)
    }

    /// Drops all that a worker had going, except commits, which run to their end.
    pub fn handle_left(&mut self, conn: ConnId, now: Time) {
        let open = self.conns.get(&conn).map(|conn| conn.open.keys().copied().collect::<Vec<_>>());
        for id in open.unwrap_or_default() {
            self.cancel(Caller { conn, id }, now);
        }
        for priority in self.locks.of(conn) {
            self.end_locks(priority, &[]);
        }
        for priority in self.waves.of(conn) {
            self.end_rerun(priority, Ending::Left, now);
        }
        if let Some(Conn { heard, .. }) = self.conns.remove(&conn) {
            self.holds.close(conn, heard);
        }
    }

    /// Takes in a worker's request. Those about the node itself are the node's to answer.
    pub fn handle_worker(&mut self, conn: ConnId, message: FromWorker, now: Time) {
        let caller = Caller { conn, id: message.id };
        let verdict = self.check(conn, &message, now);
        let Some(state) = self.conns.get_mut(&conn) else {
            return verdict.map_or((), |_| self.handle_forgotten(message, now));
        };
        state.heard = now;
        match verdict {
            Ok(weight) => state.charge(&message, weight),
            Err(response) => return self.respond(conn, message.id, response, now),
        }
        match message.request {
            request @ (Request::Query { .. } | Request::Commit { .. }) => {
                if let Some(request) = self.unless_resting(caller, request, now) {
                    self.admit(caller, request, now);
                }
            }
            Request::Resolve { id, hosts } => {
                self.open(caller, Open::Resolve(id));
                self.resolve(Some(caller), id, hosts, now);
            }
            Request::Park(park) => self.park(caller, park, now),
            Request::Cancel => self.cancel(caller, now),
            Request::Leave(priority) => {
                self.end_locks(priority, &[]);
                self.end_rerun(priority, Ending::Left, now);
            }
            Request::Return(priority, key) => self.return_lock(priority, key),
            Request::Release(Receipt { id, hosts, timestamp, .. }) => {
                self.release(id, hosts, timestamp, now)
            }
            Request::Ping => self.answer_ping(caller, now),
            Request::Map => self.respond(conn, message.id, Response::Map(self.map().clone()), now),
            Request::Holds { taken, dropped } => self.change_holds(conn, taken, dropped),
            Request::Attach(holder) => self.holds.attach(conn, holder),
            Request::Here(trace) => state.answered = trace,
            Request::Goodbye => self.holds.goodbye(conn),
            Request::Alive
            | Request::Status
            | Request::Backup(..)
            | Request::Override { .. }
            | Request::OverrideSeed(_)
            | Request::Why(_)
            | Request::Residences(_)
            | Request::Condemn(_) => {}
        }
    }

    /// Takes in a copy's reply.
    pub fn handle_host(&mut self, from: NodeId, message: FromHost, now: Time) {
        self.clock.observe(message.clock, now);
        self.links.handle(from, message, now);
        self.handle_events(now);
    }

    /// Stops waiting for a node that has probably died.
    pub fn handle_peer_lost(&mut self, node: NodeId, now: Time) {
        self.links.lose(node, now);
        self.handle_events(now);
    }

    /// Finds out what became of a transaction, and tells its participants.
    pub fn recover(&mut self, id: TxId, hosts: Vec<HostId>, now: Time) {
        // An abort is sent only once, to the known leader, and must reach the one here that asked.
        self.links.probe_copies_on(self.node, &hosts);
        self.resolve(None, id, hosts, now);
    }

    /// Runs the timers, and sends what it has been gathering since the last poll.
    pub fn poll(&mut self, now: Time) {
        self.links.poll(now);
        self.handle_events(now);
        self.poll_locks(now);
        self.poll_respites(now);
        self.poll_batches(now);
        self.poll_straddles(now);
        self.poll_rounds(now);
        self.poll_parks(now);
        self.poll_stranded(now);
        self.poll_admission(now);
    }

    /// When to poll again.
    pub fn next_timer(&self) -> Time {
        (self.links.next_timer().min(self.locks.next_timer()))
            .min(self.admission.next_timer())
            .min(self.respites.next_timer())
            .min(self.batches.next_timer())
            .min(self.rounds.next_timer())
            .min(self.parks.next_timer())
            .min(self.watches.next_timer())
            .min(self.waves.next_timer())
            .min(self.next_look.unwrap_or(Time::NEVER))
    }

    /// Moves its messages for other nodes, and for this node's own copies, to `out`.
    pub fn take_outgoing(&mut self, now: Time, out: &mut Vec<Outgoing>) {
        self.links.take_outgoing(self.clock.read(now), out);
    }

    /// Its messages for workers.
    pub fn take_responses(&mut self) -> impl Iterator<Item = (ConnId, ToWorker)> {
        self.responses.drain(..)
    }

    /// Queues a message for a worker.
    pub fn respond(&mut self, conn: ConnId, id: RequestId, response: Response, now: Time) {
        self.responses.push((conn, ToWorker { id, clock: self.clock.read(now), response }));
    }

    /// Whether every commit that it has admitted has been answered and decided.
    pub fn is_quiet(&self) -> bool {
        let mut open = self.conns.values().flat_map(|conn| conn.open.values());
        self.rounds.are_done() && !open.any(|open| matches!(open, Open::Commit(..)))
    }

    /// A report for an operator.
    pub fn status(&self) -> GatewayStatus {
        GatewayStatus {
            workers: self.conns.len() as u64,
            parked: self.parks.len() as u64,
            watches: self.watches.len() as u64,
            rounds: self.rounds.len() as u64,
            commits: self.commits,
            conflicts: self.conflicts,
        }
    }

    fn handle_events(&mut self, now: Time) {
        while let Some(event) = self.links.next_event() {
            match event {
                Event::Reply { purpose, host, term, reply } => match (purpose, reply) {
                    (Purpose::Query(id), Reply::Answer(answer)) => self.gather(id, Ok(answer), now),
                    (Purpose::Snapshot(batch), Reply::Answer(answer)) => {
                        self.batches.gather(batch, host, answer)
                    }
                    (Purpose::Vote(id), Reply::Vote(vote)) => self.count_vote(id, vote, now),
                    (Purpose::Vote(id), Reply::Done) => self.end_glance(id, now),
                    (Purpose::Decide(id), Reply::Done) => self.count_decided(id, now),
                    (Purpose::Watch, Reply::Versions(changes)) => {
                        self.note_changes(term, &changes, now)
                    }
                    (Purpose::Tidy, Reply::Done) => {}
                    (purpose, reply) => {
                        tracing::warn!(%host, ?purpose, ?reply, "a reply fits no request")
                    }
                },
                Event::News(term, changes) => {
                    changes.iter().for_each(|change| self.watches.note_news(change, now));
                    self.note_changes(term, &changes, now);
                }
                Event::NewTerm(host) => {
                    self.watches.start_over(host);
                    self.expect_movers(now);
                }
                Event::Unreachable(id, host) => self.gather(id, Err(host), now),
            }
        }
    }

    fn start(&mut self, caller: Caller, request: Request, now: Time) {
        match request {
            Request::Query { priority, attempt, queries } => {
                // If its worker's clock is ahead, every new priority would otherwise be the older.
                self.clock.observe(priority.drawn, now);
                self.open(caller, Open::Query(priority, now));
                self.note_query(caller.conn, (priority, attempt), &queries, now);
                self.await_batch(caller, priority, &queries, now);
                self.scatter(caller, priority, queries, now);
            }
            Request::Commit { id, priority, parts } => {
                self.open(caller, Open::Commit(priority, id, now));
                self.locks.note_request(priority, &parts);
                self.waves.note_commit(priority, &parts);
                self.commit(caller, id, priority, parts, now);
            }
            _ => unreachable!("only queries and commits are admitted"),
        }
    }

    fn open(&mut self, caller: Caller, open: Open) {
        let conn = self.conns.get_mut(&caller.conn).expect("a request comes from a connection");
        conn.parked += usize::from(matches!(open, Open::Park(_)));
        conn.open.insert(caller.id, open);
    }

    fn opened(&self, caller: Caller) -> Option<Open> {
        self.conns.get(&caller.conn)?.open.get(&caller.id).copied()
    }

    /// Nothing if the request was cancelled, or its worker has gone.
    fn close(&mut self, caller: Caller, now: Time) -> Option<Open> {
        let conn = self.conns.get_mut(&caller.conn)?;
        let open = conn.open.remove(&caller.id)?;
        conn.weight -= conn.heavy.remove(&caller.id).unwrap_or(0);
        match open {
            Open::Query(priority, since) | Open::Commit(priority, _, since) => {
                self.note_answer(priority, since, now)
            }
            Open::Park(_) => conn.parked -= 1,
            Open::Waking(priority, _) => {
                conn.parked -= 1;
                self.locks.note_response(priority, now);
            }
            Open::Waiting(gate, place) => drop(self.admission.withdraw(gate, place)),
            Open::Resting(until) => self.respites.end(until, caller),
            Open::Resolve(_) => {}
        }
        self.admission.note_closed(caller, now);
        self.batches.note_closed(caller);
        Some(open)
    }

    fn answer(&mut self, caller: Caller, response: Response, now: Time) {
        if self.close(caller, now).is_some() {
            self.respond(caller.conn, caller.id, response, now);
        }
    }

    fn cancel(&mut self, caller: Caller, now: Time) {
        match self.close(caller, now) {
            Some(Open::Query(..) | Open::Waking(..)) => {
                self.queries.abandon(caller, &mut self.links)
            }
            Some(Open::Park(park)) => self.cancel_park(park),
            Some(Open::Commit(_, id, _) | Open::Resolve(id)) => self.leave_round(caller, id, now),
            Some(Open::Waiting(..) | Open::Resting(_)) | None => {}
        }
    }
}
