//! The gateway: it acts for a node's workers.
//!
//! A worker thus talks to one nearby process, and a host to a few dozen gateways rather than
//! thousands of workers. A gateway logs nothing. Whatever it was doing when it died, the hosts and
//! workers can finish through another.
//!
//! | Part | Owns |
//! | --- | --- |
//! | `sessions` | the workers' connections, open requests and holds |
//! | `transport` | the route to each host's leader, the requests in flight, and the clock |
//! | `coordinator` | commit rounds, their recovery, and forgetting |
//! | `reads` | queries, and the reads that woken calls share |
//! | `scheduler` | each call's priority and leases, and admission |
//! | `combiner` | batches of calls on hot variables |
//! | `parking` | parked transactions, their watches, and the order of waking |
//! | `bounds` | the check that a commit which waits for a host could succeed |
//! | `looks` | the questions that one host has for another, about its claims' guards |
//! | `calls` | the figures of the workers' calls, for an operator |
//! | `introductions` | a new host's question for the directory, about the feed |
//!
//! Each part owns its state, sends through the transport, and calls no other part. `request` takes
//! a worker's request from state to state, and `events` routes what the parts report.

mod activity;
mod bounds;
mod calls;
mod collection;
mod combiner;
mod coordinator;
mod events;
mod expect;
pub mod holds;
mod ids;
mod introductions;
mod looks;
mod parking;
mod poll;
mod reads;
mod request;
pub mod rules;
mod scheduler;
mod sessions;
mod timing;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_wire::activity::Activity;
use tessel_wire::host::FromHost;
use tessel_wire::status::GatewayStatus;
use tessel_wire::worker::{FromWorker, Response, ToWorker};
use tessel_wire::*;

use self::bounds::BoundsChecks;
use self::calls::Calls;
use self::combiner::Combiner;
use self::coordinator::Coordinator;
#[cfg(feature = "sabotage")]
pub use self::coordinator::claims::with_operations_refused;
use self::looks::Looks;
use self::parking::{Ending, Parking};
use self::reads::Reads;
use self::scheduler::Scheduler;
#[cfg(feature = "sabotage")]
pub use self::scheduler::with_stuck_limit;
use self::sessions::Sessions;
pub use self::transport::Outgoing;
use self::transport::{CutOffCheck, Transport};

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Gateway {
    sessions: Sessions,
    transport: Transport,
    cut_off: CutOffCheck,
    coordinator: Coordinator,
    reads: Reads,
    scheduler: Scheduler,
    combiner: Combiner,
    parking: Parking,
    looks: Looks,
    bounds: BoundsChecks,
    calls: Calls,
    /// The new hosts for which the directory has been asked about the feed.
    introducing: std::collections::BTreeSet<HostId>,
}

/// Inputs and outputs.
impl Gateway {
    /// `seed` keeps the requests of this start apart from those of earlier ones.
    pub fn new(node: NodeId, map: Arc<ClusterMap>, seed: u64) -> Self {
        let (sessions, cut_off, coordinator, reads, scheduler, parking, looks) = Default::default();
        let (transport, combiner) = (Transport::new(node, map, seed), Combiner::new(seed));
        Self {
            sessions,
            transport,
            cut_off,
            coordinator,
            reads,
            scheduler,
            combiner,
            parking,
            looks,
            bounds: BoundsChecks::default(),
            calls: Calls::default(),
            introducing: Default::default(),
        }
    }

    /// The newest map that the gateway has been given.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.transport.map
    }

    /// Uses a newer map from now on.
    pub fn set_map(&mut self, map: Arc<ClusterMap>, now: Time) {
        let before = self.transport.map.clone();
        self.transport.set_map(map);
        self.sessions.renew_fallbacks(&before, &self.transport, now);
    }

    /// Welcomes a worker.
    pub fn handle_joined(&mut self, conn: ConnId, role: Role, now: Time) {
        self.sessions.join(conn, role, &self.transport, now);
        self.scheduler.on_joined(conn, now);
    }

    /// What the worker on a connection has proved itself to be. An unknown connection has the lowest role.
    pub fn role(&self, conn: ConnId) -> Role {
        self.sessions.role(conn)
    }

    /// The session that the worker on a connection has proved to be its own.
    pub fn session(&self, conn: ConnId) -> Option<SessionId> {
        self.sessions.session(conn)
    }

    /// As [`Self::handle_left`], for a connection that the driver has closed.
    pub fn handle_closed(&mut self, conn: ConnId, now: Time) {
        self.handle_left(conn, now);
        self.sessions.forget(conn);
    }

    /// Drops a worker's requests, locks and parks. Its commits run to their end.
    pub fn handle_left(&mut self, conn: ConnId, now: Time) {
        self.parking.orphan(conn, self.sessions.take_parks(conn), now);
        for (caller, _) in self.sessions.requests(conn).collect::<Vec<_>>() {
            self.cancel(caller, now);
        }
        for priority in self.scheduler.calls_of(conn) {
            self.end_locks(priority, &[]);
        }
        for priority in self.parking.reruns_of(conn) {
            self.end_rerun(priority, Ending::Left, now);
        }
        self.scheduler.on_left(conn);
        self.calls.on_left(conn);
        self.sessions.leave(conn);
        self.drain(now);
    }

    /// Takes in a worker's request. Requests about the node itself are the node's to answer.
    pub fn handle_worker(&mut self, conn: ConnId, message: FromWorker, now: Time) {
        if let Some((caller, bytes)) =
            self.sessions.receive(conn, &message, &mut self.transport, now)
        {
            self.begin(caller, message.request, bytes, now);
            self.drain(now);
        }
    }

    /// Checks a request that the node will answer. One that fails the checks is answered here.
    pub fn check(&mut self, conn: ConnId, message: &FromWorker, now: Time) -> bool {
        self.sessions.receive(conn, message, &mut self.transport, now).is_some()
    }

    /// The node that leads `host`. If that is unknown or in doubt, a search begins.
    pub fn sound_leader(&mut self, host: HostId, now: Time) -> Option<NodeId> {
        self.transport.sound_leader(host, now)
    }

    /// Finds out whether the leader of `host` still answers.
    pub fn sound_out(&mut self, host: HostId, now: Time) {
        self.transport.sound_out(host, now);
    }

    /// Takes in a replica's reply.
    pub fn handle_host(&mut self, from: NodeId, message: FromHost, now: Time) {
        self.transport.handle(from, message, now);
        self.drain(now);
    }

    /// Takes in the news that `leader` serves `host` in `term`, which other nodes have passed on.
    pub fn hear_of_leader(&mut self, host: HostId, term: Term, leader: NodeId, now: Time) {
        self.transport.hear_of_leader(host, term, leader, now);
        self.drain(now);
    }

    /// Repeats what may have been lost on the link to `node`, which may also have died.
    pub fn handle_broken_link(&mut self, node: NodeId, is_dead: bool, now: Time) {
        if is_dead && !self.transport.hosts_led_by(node).is_empty() {
            self.scheduler.admission.on_leader_lost();
        }
        self.transport.handle_broken_link(node, is_dead, now);
    }

    /// Takes in how long a round trip to `node` has just spent in queues.
    pub fn handle_delay(&mut self, node: NodeId, delay: Duration, is_contended: bool, now: Time) {
        self.scheduler.admission.observe(node, delay, is_contended, now);
    }

    /// Whether the budget has room for background work that can wait.
    pub fn has_spare_budget(&self) -> bool {
        self.scheduler.admission.has_spare()
    }

    /// Accepts priorities of any age for a while. After a failover, workers move here with calls
    /// that have long been queued.
    pub fn expect_movers(&mut self, now: Time) {
        self.scheduler.on_failover(now);
    }

    /// Sets whether hosts keep bare acknowledgements for long, as they do in a large cluster.
    pub fn expect_leisure(&mut self, is_expected: bool) {
        let longer = timing::TIDYING_LINGER + timing::LAST_WORD_LINGER;
        self.transport.acknowledgement_delay =
            timing::ACKNOWLEDGEMENT_DELAY + longer * u32::from(is_expected);
    }

    /// Records whether the node has any reason to think that it is cut off.
    pub fn set_partitioned(&mut self, is_partitioned: bool, now: Time) {
        if self.cut_off.set_partitioned(is_partitioned) {
            self.scheduler.on_failover(now);
        }
    }

    /// Finds out a transaction's outcome, and tells its participants.
    pub fn recover(&mut self, id: TxId, hosts: Vec<HostId>, now: Time) {
        self.coordinator.recover(id, hosts, &mut self.transport, now);
        self.drain(now);
    }

    /// Lets the hosts forget a commit that no worker will ask about again.
    pub fn release(&mut self, id: TxId, hosts: Vec<HostId>, timestamp: Timestamp, now: Time) {
        self.coordinator.release(id, hosts, timestamp, &mut self.transport, now);
        self.drain(now);
    }

    /// Has the host of this queue decide the commits that push onto it, as if some had conflicted.
    #[cfg(feature = "sabotage")]
    pub fn expect_contention(&mut self, queue: VarId) {
        self.coordinator.queues.add(queue);
    }

    /// Commits these as one batch, with their own read conditions. This is for the model checker,
    /// which has no bodies to run.
    #[cfg(feature = "sabotage")]
    pub fn commit_together(&mut self, commits: Vec<(ConnId, FromWorker)>, now: Time) {
        let mut batch = coordinator::BatchCommit::default();
        for (conn, message) in commits {
            let worker::Request::Commit { id, priority, parts } = message.request else { continue };
            let caller = ids::Caller { conn, id: message.id, serial: 0 };
            let conditions = parts.iter().flat_map(|(_, part)| part.conditions.clone());
            batch.add(id, priority, &parts, conditions.collect());
            self.sessions.open(caller, sessions::Open::Commit { priority, id, since: now });
            self.coordinator
                .add_member(&coordinator::Commit { caller, id, call: priority, parts }, now);
        }
        self.coordinator.commit_batch(batch, Priority::default(), &[], &mut self.transport, now);
        self.drain(now);
    }

    /// A request that has ended, and that some part still keeps. It searches the gateway's `Debug` text,
    /// so that no table can be left out.
    #[cfg(any(test, feature = "sabotage"))]
    pub fn stray_caller(&self) -> Option<String> {
        let open = Vec::from_iter(self.sessions.callers().map(|it| format!("{it:?}")));
        let text = format!("{self:?}");
        let kept = text.match_indices("Caller {").map(|(at, _)| &text[at..]);
        let mut kept = kept.filter_map(|rest| rest.split_inclusive('}').next());
        kept.find(|caller| !open.iter().any(|it| it == caller)).map(String::from)
    }

    /// Whether a hot key is held until some worker's body ends, which should take microseconds.
    pub fn awaits_body(&self) -> bool {
        self.combiner.awaits_body()
    }

    /// Moves the messages for other nodes, and for this node's own replicas, to `out`.
    pub fn take_outgoing(&mut self, now: Time, out: &mut Vec<Outgoing>) {
        self.transport.take_outgoing(now, out);
    }

    /// Takes the messages for workers, each with its session's credits.
    pub fn take_responses(&mut self) -> impl Iterator<Item = (ConnId, ToWorker)> {
        let admission = &mut self.scheduler.admission;
        let grant = |(conn, it)| (conn, ToWorker { credits: admission.grant(conn), ..it });
        self.sessions.take_responses().map(grant)
    }

    /// Takes the nodes to which the driver should get a link ready.
    pub fn take_expected(&mut self) -> impl Iterator<Item = NodeId> {
        self.sessions.take_expected()
    }

    /// Queues a message for a worker.
    pub fn respond(&mut self, conn: ConnId, id: RequestId, response: Response, now: Time) {
        self.sessions.respond(conn, id, response, &self.transport, now);
    }

    /// Whether every commit that has been admitted has been answered and decided.
    pub fn is_quiet(&self) -> bool {
        self.coordinator.is_idle() && !self.sessions.has_open_commit()
    }

    /// Counts for an operator.
    pub fn status(&self) -> GatewayStatus {
        let (queued, in_flight) = self.sessions.count_waiting();
        GatewayStatus {
            queued,
            in_flight,
            workers: self.sessions.len() as u64,
            parked: self.parking.len() as u64,
            watches: self.parking.watch_count() as u64,
            rounds: self.coordinator.len() as u64,
            commits: self.coordinator.stats().commits,
            conflicts: self.coordinator.stats().conflicts,
        }
    }

    /// Takes in how long a flush of the node's log has taken.
    pub fn note_flush(&mut self, took: Duration, now: Time) {
        self.calls.on_flush(took, now);
    }

    /// How the workers' calls have gone. The records of counter fields are left for the hosts to give.
    pub fn calls(&self, now: Time) -> tessel_wire::calls::Summary {
        self.calls.summary(self.sessions.arrivals(), now)
    }

    /// What the workers are doing. The hot keys are left empty, since only hosts know them.
    pub fn activity(&self, now: Time) -> Activity {
        let (Self { scheduler, coordinator, parking, .. }, holds) = (self, self.holds());
        Activity {
            awaited: Vec::new(),
            latency: coordinator.stats().latency.clone(),
            hot: Vec::new(),
            oldest: activity::oldest(scheduler.summaries(), coordinator.summaries(), holds, now),
            parked: activity::most_parked(parking.summaries(), parking.len(), holds, now),
        }
    }
}
