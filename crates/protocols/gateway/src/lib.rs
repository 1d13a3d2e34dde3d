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
//!
//! Each part owns its state, sends through the transport, and calls no other part. It returns or
//! queues events, and [`Gateway`] only routes them. No part has an event queued between calls to
//! the gateway.

mod activity;
mod combiner;
mod coordinator;
pub mod holds;
mod ids;
mod parking;
mod reads;
pub mod rules;
mod scheduler;
mod sessions;
mod timing;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{Clock, ConnId, Time};
use tessel_wire::activity::Activity;
use tessel_wire::host::{FromHost, Reply};
use tessel_wire::reclaim::{Holder, Roots, Why};
use tessel_wire::status::GatewayStatus;
use tessel_wire::worker::{FromWorker, Park, Receipt, Request, Response, ToWorker};
use tessel_wire::*;

use self::combiner::{Combiner, Finished};
use self::coordinator::{Commit, Coordinator, Outcome};
use self::ids::Caller;
use self::parking::{Ending, Parking, Rerun};
use self::reads::{Gathered, Reads};
#[cfg(feature = "sabotage")]
pub use self::scheduler::with_stuck_limit;
use self::scheduler::{Eviction, Occasion, Scheduler, Submitted};
use self::sessions::{Open, Sessions};
pub use self::transport::Outgoing;
use self::transport::{CutOffCheck, Purpose, Transport};
use crate::holds::Holds;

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
}

/// Inputs and outputs.
impl Gateway {
    /// `seed` keeps the requests of this start apart from those of earlier ones.
    pub fn new(node: NodeId, map: Arc<ClusterMap>, seed: u64) -> Self {
        let (sessions, cut_off, coordinator, reads, scheduler, parking) = Default::default();
        let (transport, combiner) = (Transport::new(node, map, seed), Combiner::new(seed));
        Self { sessions, transport, cut_off, coordinator, reads, scheduler, combiner, parking }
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
    }

    /// What the worker on a connection has proved itself to be.
    pub fn role(&self, conn: ConnId) -> Role {
        self.sessions.role(conn)
    }

    /// Drops a worker's requests, locks and parks. Its commits run to their end.
    pub fn handle_left(&mut self, conn: ConnId, now: Time) {
        for (caller, open) in self.sessions.requests(conn).collect::<Vec<_>>() {
            if let Open::Park(id) = open {
                self.parking.keep_pins(id);
            }
            self.cancel(caller, now);
        }
        for priority in self.scheduler.calls_of(conn) {
            self.end_locks(priority, &[]);
        }
        for priority in self.parking.reruns_of(conn) {
            self.end_rerun(priority, Ending::Left, now);
        }
        self.scheduler.admission.on_left(conn);
        self.sessions.leave(conn);
    }

    /// Takes in a worker's request. Requests about the node itself are the node's to answer.
    pub fn handle_worker(&mut self, conn: ConnId, message: FromWorker, now: Time) {
        let Self { sessions, transport, .. } = self;
        let Some(bytes) = sessions.receive(conn, &message, transport, now) else { return };
        let caller = Caller { conn, id: message.id };
        if let Request::Query { queries, .. } = &message.request {
            for (host, query) in queries {
                if let tessel_wire::Query::Enrol(enrolment) = query {
                    sessions.holds.note_enrolment(conn, *host, enrolment);
                }
            }
        }
        match message.request {
            // A request sends nothing now if its commit has a round, or if the map has none of its hosts.
            Request::Resolve { id, hosts }
                if self.coordinator.has_round(id)
                    || !hosts.iter().any(|host| transport.map.hosts.contains_key(host))
                    || !rules::ResolvesAwaitAdmission.kept() =>
            {
                self.scheduler.admission.on_resolve(caller, &hosts, now);
                self.resolve(caller, id, hosts, now);
            }
            request
            @ (Request::Query { .. } | Request::Commit { .. } | Request::Resolve { .. }) => {
                self.submit(caller, request, bytes, now)
            }
            Request::Park(park) => self.park(caller, park, now),
            Request::Cancel => self.cancel(caller, now),
            Request::Leave(priority) => self.end_call(priority, &[], Ending::Left, now),
            Request::Return(priority, key) => self.scheduler.unlock(priority, key, transport),
            Request::Release(Receipt { id, hosts, timestamp, .. }) => {
                self.release(id, hosts, timestamp, now)
            }
            Request::Ping => self.respond(conn, caller.id, Response::Pong, now),
            Request::Map => self.respond(conn, caller.id, Response::Map(self.map().clone()), now),
            Request::Holds { taken, dropped } => {
                sessions.change_holds(conn, taken, dropped, transport)
            }
            Request::Identify(secret) => sessions.identify(conn, secret.session()),
            Request::Attach(holder) => sessions.holds.attach(conn, holder),
            Request::Enrol(host, adopted, sponsors) => {
                sessions.holds.enrol_later(conn, host, adopted, sponsors)
            }
            Request::Goodbye => sessions.holds.goodbye(conn),
            Request::Alive
            | Request::Status
            | Request::Backup(..)
            | Request::Override { .. }
            | Request::OverrideSeed(_)
            | Request::Found(_)
            | Request::Why(_)
            | Request::Residences(_)
            | Request::Condemn(_) => {}
        }
    }

    /// Takes in a replica's reply.
    pub fn handle_host(&mut self, from: NodeId, message: FromHost, now: Time) {
        self.transport.handle(from, message, now);
        self.drain_transport(now);
    }

    /// Repeats what may have been lost on the link to `node`, which may also have died.
    pub fn handle_broken_link(&mut self, node: NodeId, is_dead: bool, now: Time) {
        let watched = self.watched_hosts_led_by(node);
        self.transport.handle_broken_link(node, is_dead, now);
        watched.into_iter().for_each(|host| self.transport.sound_out(host, now));
    }

    /// The link to `node` has broken while a detour was in use. Nothing was lost, but `node` may have
    /// died.
    pub fn doubt_leader(&mut self, node: NodeId, now: Time) {
        for host in self.watched_hosts_led_by(node) {
            self.transport.sound_out(host, now);
        }
    }

    /// The hosts to look for if `node` dies. A leader that comes from an old disk does not know that
    /// this node has watches, and so will not announce itself.
    fn watched_hosts_led_by(&self, node: NodeId) -> Vec<HostId> {
        let mut watched = self.transport.hosts_led_by(node);
        watched.retain(|&host| self.parking.is_watching(host));
        watched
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

    /// Records whether the node has any reason to think that it is cut off.
    pub fn set_partitioned(&mut self, is_partitioned: bool, now: Time) {
        if self.cut_off.set_partitioned(is_partitioned, self.parking.len() > 0, now) {
            self.scheduler.on_failover(now);
        }
    }

    /// Finds out a transaction's outcome, and tells its participants.
    pub fn recover(&mut self, id: TxId, hosts: Vec<HostId>, now: Time) {
        self.coordinator.recover(id, hosts, &mut self.transport, now);
        self.drain_coordinator(now);
    }

    /// Lets the hosts forget a commit that no worker will ask about again.
    pub fn release(&mut self, id: TxId, hosts: Vec<HostId>, timestamp: Timestamp, now: Time) {
        self.coordinator.release(id, hosts, timestamp, &mut self.transport, now);
        self.drain_coordinator(now);
    }

    /// Commits these as one batch, with their own read conditions. This is for the model checker,
    /// which has no bodies to run.
    #[cfg(feature = "sabotage")]
    pub fn commit_together(&mut self, commits: Vec<(ConnId, FromWorker)>, now: Time) {
        let mut batch = coordinator::BatchCommit::default();
        for (conn, message) in commits {
            let Request::Commit { id, priority, parts } = message.request else { continue };
            let caller = Caller { conn, id: message.id };
            let conditions = parts.iter().flat_map(|(_, part)| part.conditions.clone());
            batch.add(id, priority, &parts, conditions.collect());
            self.sessions.open(caller, Open::Commit { priority, id, since: now });
            self.coordinator.add_member(&Commit { caller, id, call: priority, parts }, now);
        }
        self.coordinator.commit_batch(batch, Priority::default(), &[], &mut self.transport, now);
        self.drain_coordinator(now);
    }

    /// Runs the timers, and sends what the parts have been gathering since the last poll.
    pub fn poll(&mut self, detector: &mut Detector, now: Time) {
        self.transport.poll(detector, now);
        self.drain_transport(now);
        self.poll_leases(now);
        while let Some((caller, request)) = self.scheduler.next_rested(now) {
            self.start(caller, request, now);
        }
        self.combiner.poll(detector.timeout(now), now);
        self.drain_combiner(now);
        self.reads.poll_straddles(now);
        self.drain_reads(now);
        self.coordinator.poll(&mut self.transport, now);
        self.drain_coordinator(now);
        self.parking.poll(now);
        self.drain_parking(now);
        self.parking.update_watches(&mut self.transport, now);
        self.poll_cut_off(now);
        self.poll_admission(detector.timeout(now), now);
    }

    /// When to poll again.
    pub fn next_timer(&self) -> Time {
        (self.transport.next_timer().min(self.cut_off.next_timer()))
            .min(self.coordinator.next_timer())
            .min(self.scheduler.next_timer())
            .min(self.combiner.next_timer())
            .min(self.parking.next_timer())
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
        self.sessions.respond(Caller { conn, id }, response, &self.transport, now);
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

    /// What the workers are doing. The hot keys are left empty, since only hosts know them.
    pub fn activity(&self, now: Time) -> Activity {
        let (Self { scheduler, coordinator, parking, .. }, holds) = (self, self.holds());
        Activity {
            latency: coordinator.stats().latency.clone(),
            hot: Vec::new(),
            oldest: activity::oldest(scheduler.summaries(), coordinator.summaries(), holds, now),
            parked: activity::most_parked(parking.summaries(), parking.len(), holds, now),
        }
    }
}

/// For garbage collection.
impl Gateway {
    /// The references that this gateway's workers hold.
    pub fn holds(&self) -> &Holds {
        &self.sessions.holds
    }

    /// The same, to change.
    pub fn holds_mut(&mut self) -> &mut Holds {
        &mut self.sessions.holds
    }

    /// The answer to a [`Request::Roots`](tessel_wire::reclaim::Request::Roots).
    pub fn roots(&mut self, holders: &[Holder], hosts: &[HostId], now: Time) -> Roots {
        self.sessions.holds.note_asked(holders, now);
        let heard = |conn| self.sessions.last_heard(conn, now);
        self.holds().roots(holders, hosts, self.coordinator.undecided_refs(), heard, now)
    }

    /// Tells a worker that `host` has accepted its enrolment, if it is still on that connection.
    pub fn confirm_enrolment(&mut self, holder: &Holder, host: HostId, now: Time) {
        if let Some(conn) = self.holds().connection_of(holder) {
            self.sessions.notify(conn, Response::Enrolled(host), &self.transport, now);
        }
    }

    /// Ends the quiet connections from a machine that an operator has declared gone. If a worker is
    /// in fact still running there, it gets no answers, and so reconnects and enrols again.
    pub fn condemn(&mut self, machine: &str, now: Time) {
        for conn in self.holds().quiet_on(machine, |conn| self.sessions.last_heard(conn, now), now)
        {
            self.handle_left(conn, now);
        }
    }

    /// Ends every connection that has holds, and returns them for a deposit if that is safe.
    pub fn final_holds(&mut self, now: Time) -> Vec<(Holder, tessel_wire::reclaim::Bitmaps)> {
        if rules::DepositEndsConnections.kept() {
            self.holds().attached().into_iter().for_each(|conn| self.handle_left(conn, now));
        }
        let is_undecided = self.coordinator.undecided_refs().next().is_some();
        match is_undecided && rules::DepositWaitsForCommits.kept() {
            true => Vec::new(),
            false => self.holds().to_deposit(),
        }
    }

    /// The workers here that hold `var`, and those that are parked on it.
    pub fn why(&self, var: VarId, now: Time) -> Why {
        Why {
            holders: self.holds().holders_of(var, |conn| self.sessions.last_heard(conn, now), now),
            parked: self.parking.parked_on(var).map(|conn| self.holds().holder(conn)).collect(),
            ..Why::default()
        }
    }
}

/// Routing a worker's request, from its start to its end.
impl Gateway {
    fn submit(&mut self, caller: Caller, request: Request, bytes: usize, now: Time) {
        match self.scheduler.submit(caller, request, bytes, &mut self.transport, now) {
            Submitted::Start(request) => self.start(caller, request, now),
            Submitted::Queued => self.sessions.open(caller, Open::Queued),
            Submitted::Resting(priority) => {
                self.revoke_locks(priority);
                self.sessions.open(caller, Open::Queued);
            }
        }
    }

    fn start(&mut self, caller: Caller, request: Request, now: Time) {
        match request {
            Request::Query { priority, attempt, queries } => {
                self.query(caller, (priority, attempt), queries, now)
            }
            // The commit has waited again, and the coordinator has kept its parts.
            Request::Commit { id, .. }
                if matches!(self.sessions.get(caller), Some(Open::Commit { .. })) =>
            {
                self.coordinator.try_prepare(id, &mut self.transport, now);
                self.drain_coordinator(now);
            }
            Request::Commit { id, priority, parts } => {
                self.commit(Commit { caller, id, call: priority, parts }, now)
            }
            Request::Resolve { id, hosts } => self.resolve(caller, id, hosts, now),
            _ => unreachable!("only requests for hosts are scheduled"),
        }
    }

    fn resolve(&mut self, caller: Caller, id: TxId, hosts: Vec<HostId>, now: Time) {
        self.sessions.open(caller, Open::Resolve(id));
        self.coordinator.resolve(Some(caller), id, hosts, &mut self.transport, now);
        self.drain_coordinator(now);
    }

    fn query(
        &mut self,
        caller: Caller,
        (priority, attempt): (Priority, u32),
        queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let Self { sessions, transport, scheduler, combiner, .. } = self;
        // If this worker's clock is ahead, every call that starts later would otherwise be older.
        transport.clock.observe(priority.drawn, now);
        sessions.open(caller, Open::Query { priority, since: now });
        scheduler.on_query(caller.conn, (priority, attempt), &queries, transport, now);
        combiner.abandon(priority);
        if combiner::is_batchable(&queries) && scheduler.may_batch(priority) {
            let at_hosts = scheduler.priority(priority, Occasion::Read, &mut transport.clock, now);
            combiner.offer(caller, priority, at_hosts, queries.clone());
        }
        self.scatter(caller, priority, queries, now);
    }

    fn scatter(
        &mut self,
        to: Caller,
        priority: Priority,
        queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let Self { transport, reads, scheduler, .. } = self;
        let at_hosts = |clock: &mut Clock| scheduler.priority(priority, Occasion::Read, clock, now);
        if let Some(gathered) = reads.scatter(to, priority, queries, at_hosts, transport, now) {
            self.on_gathered(gathered, now);
        }
    }

    fn commit(&mut self, commit: Commit, now: Time) {
        let Self { sessions, transport, coordinator, scheduler, combiner, parking, .. } = self;
        let Commit { caller, id, call: priority, ref parts } = commit;
        sessions.open(caller, Open::Commit { priority, id, since: now });
        scheduler.on_commit(priority, parts, transport, now);
        parking.on_commit(priority, parts);
        if coordinator.has_round(id) {
            // The commit was delayed, and its worker has already resolved it on another connection.
            combiner.abandon(priority);
            let hosts = parts.iter().map(|(host, _)| *host).collect();
            coordinator.resolve(Some(caller), id, hosts, transport, now);
        } else if combiner.try_add(&commit) {
            coordinator.add_member(&commit, now);
        } else {
            let at_hosts =
                scheduler.priority(priority, Occasion::Commit, &mut transport.clock, now);
            coordinator.commit(commit, at_hosts, transport, now);
        }
        self.drain_coordinator(now);
    }

    fn park(&mut self, caller: Caller, mut park: Park, now: Time) {
        // A prefetch passes no admission, and all of them may be made at once. That is safe only if
        // each answer takes about as much memory as its ask, which is not so for a page of cells.
        let mut asks = park.prefetch.iter().flat_map(|(_, query)| query.asks());
        if asks.any(|ask| ask.want.is_page()) {
            park.prefetch = Vec::new();
        }
        self.end_call(park.priority, &[], Ending::Parked(&park.reads), now);
        let id = self.parking.park(caller, park, now);
        self.sessions.open(caller, Open::Park(id));
        self.drain_parking(now);
    }

    /// Sends a request's response, unless the request has been answered or cancelled already.
    fn answer(&mut self, caller: Caller, response: Response, now: Time) {
        if self.close(caller, now).is_some() {
            self.sessions.respond(caller, response, &self.transport, now);
        }
    }

    /// Answers a query or a prefetch without waiting for its hosts.
    fn answer_early(&mut self, caller: Caller, response: Response, now: Time) {
        self.reads.cancel(caller, &mut self.transport);
        self.answer(caller, response, now);
    }

    fn cancel(&mut self, caller: Caller, now: Time) {
        match self.close(caller, now) {
            Some(Open::Query { .. } | Open::Waking { .. }) => {
                self.reads.cancel(caller, &mut self.transport)
            }
            Some(Open::Commit { id, .. } | Open::Resolve(id)) => {
                self.coordinator.cancel(caller, id, &mut self.transport, now);
                self.drain_coordinator(now);
            }
            Some(Open::Park(id)) => self.parking.cancel(id),
            Some(Open::Queued) => self.scheduler.withdraw(caller),
            None => {}
        }
    }

    /// Ends a request, if it is open. Every request ends here, whether answered or cancelled.
    fn close(&mut self, caller: Caller, now: Time) -> Option<Open> {
        let open = self.sessions.close(caller)?;
        self.scheduler.admission.on_closed(caller, now);
        match open {
            Open::Query { priority, since } | Open::Commit { priority, since, .. } => {
                self.scheduler.on_answer(priority, since, &self.transport.clock, now);
                self.combiner.withdraw(caller);
            }
            Open::Waking { priority, .. } => self.scheduler.on_prefetched(priority, now),
            Open::Queued | Open::Resolve(_) | Open::Park(_) => {}
        }
        Some(open)
    }

    /// Ends a call in every part. The hosts in `released` have released its locks themselves.
    fn end_call(&mut self, priority: Priority, released: &[HostId], ending: Ending, now: Time) {
        self.end_locks(priority, released);
        self.end_rerun(priority, ending, now);
    }

    fn end_locks(&mut self, priority: Priority, released: &[HostId]) {
        self.combiner.abandon(priority);
        self.scheduler.end(priority, released, &mut self.transport);
    }

    /// Takes away the locks of a call that has not ended.
    fn revoke_locks(&mut self, priority: Priority) {
        self.combiner.abandon(priority);
        self.scheduler.revoke(priority, &mut self.transport);
    }

    /// If the call had been woken, it leaves its wave, and more parks may be woken after it.
    fn end_rerun(&mut self, priority: Priority, ending: Ending, now: Time) {
        if self.parking.on_call_ended(priority, ending, now) {
            self.reads.leave_wave(priority);
            self.drain_parking(now);
        }
    }
}

/// Routing the parts' events.
impl Gateway {
    fn drain_transport(&mut self, now: Time) {
        while let Some(event) = self.transport.next_event() {
            match event {
                transport::Event::Reply { purpose, host, term, reply } => {
                    self.on_reply(purpose, host, term, reply, now)
                }
                transport::Event::News(term, changes) => self.parking.on_news(term, &changes, now),
                transport::Event::Holding(host, priorities) => {
                    self.scheduler.on_holding(host, priorities, &mut self.transport, now)
                }
                transport::Event::Undecided(id, hosts) => {
                    self.coordinator.recover(id, hosts, &mut self.transport, now);
                    self.coordinator.seek_help(id, &mut self.transport, now);
                }
                transport::Event::NewTerm(host) => {
                    self.parking.on_new_leader(host);
                    self.scheduler.on_failover(now);
                }
                transport::Event::Unreachable(id, host) => {
                    self.reads.on_answer(id, Err(host), &mut self.transport)
                }
                transport::Event::Stuck(id, host) => {
                    for (caller, priority) in self.reads.waiting_for(id) {
                        self.scheduler.on_stuck(priority, host, &mut self.transport, now);
                        self.scheduler.admission.on_stuck(caller, now);
                    }
                }
            }
            self.drain_reads(now);
            self.drain_coordinator(now);
            self.drain_parking(now);
        }
    }

    fn on_reply(&mut self, purpose: Purpose, host: HostId, term: Term, reply: Reply, now: Time) {
        let Self { transport, coordinator, reads, scheduler, combiner, parking, .. } = self;
        match (purpose, reply) {
            (Purpose::Query(id), Reply::Answer(it)) => {
                for (_, priority) in reads.waiting_for(id) {
                    scheduler.on_granted(priority, host, transport, now);
                }
                reads.on_answer(id, Ok(it), transport)
            }
            (Purpose::Snapshot(batch), Reply::Answer(it)) => combiner.on_snapshot(batch, host, it),
            (Purpose::Vote(id), Reply::Vote(vote)) => coordinator.on_vote(id, vote, transport, now),
            (Purpose::Decide(id), Reply::Done) => coordinator.on_decided(id, now),
            (Purpose::Watch, Reply::Versions(changes)) => parking.on_versions(term, &changes, now),
            (Purpose::Tidy, Reply::Done) => {}
            (purpose, reply) => tracing::warn!(%host, ?purpose, ?reply, "a reply fits no request"),
        }
    }

    fn drain_coordinator(&mut self, now: Time) {
        while let Some(event) = self.coordinator.next_event(&mut self.transport, now) {
            match event {
                coordinator::Event::Outcome(outcome) => self.on_outcome(outcome, now),
                coordinator::Event::Held { caller, id, call, hosts, lost } => {
                    self.revoke_locks(call);
                    self.scheduler.admission.wait_again(caller, id, call, &hosts, lost, now);
                }
            }
        }
    }

    /// Does everything that follows from the end of a commit. A call that failed keeps its locks
    /// for its rerun.
    fn on_outcome(&mut self, outcome: Outcome, now: Time) {
        let (callers, response, finished) = match outcome {
            Outcome::Committed { callers, timestamp, call, hosts } => {
                (callers, Response::Committed(timestamp), call.map(|call| (call, hosts)))
            }
            Outcome::Failed { callers, response } => (callers, response, None),
        };
        callers.into_iter().for_each(|caller| self.answer(caller, response.clone(), now));
        if let Some((priority, hosts)) = finished {
            self.end_call(priority, &hosts, Ending::Finished, now);
        }
    }

    fn drain_reads(&mut self, now: Time) {
        while let Some(event) = self.reads.next_event() {
            let Self { transport, reads, scheduler, .. } = self;
            match event {
                reads::Event::Gathered(gathered) => self.on_gathered(gathered, now),
                reads::Event::Unreachable(caller, host) => self.deliver(caller, Err(host), now),
                reads::Event::Unlock(priority, key) => scheduler.unlock(priority, key, transport),
                reads::Event::Refetch(priority, refetch) => {
                    let clock = &mut transport.clock;
                    let at_hosts = scheduler.priority(priority, Occasion::Read, clock, now);
                    reads.refetch(refetch, at_hosts, transport, now);
                }
            }
        }
    }

    fn on_gathered(&mut self, gathered: Gathered, now: Time) {
        let Gathered { caller, priority, answers, is_confirmed } = gathered;
        if let Some(queries) = self.combiner.on_granted(caller, &mut self.transport, now) {
            return self.scatter(caller, priority, queries, now);
        }
        self.deliver(caller, Ok(answers), now);
        if is_confirmed {
            self.end_rerun(priority, Ending::Finished, now);
        }
    }

    /// Answers a query or a prefetch with its hosts' answers, or the host that is unreachable.
    fn deliver(&mut self, caller: Caller, answers: Result<Vec<Answer>, HostId>, now: Time) {
        let response = match self.sessions.get(caller) {
            Some(Open::Waking { reason, .. }) => {
                Response::Rerun(reason, answers.unwrap_or_default())
            }
            _ => answers.map_or_else(Response::Unreachable, Response::Answers),
        };
        self.answer(caller, response, now);
    }

    fn drain_combiner(&mut self, now: Time) {
        while let Some(event) = self.combiner.next_event(&mut self.transport, now) {
            match event {
                combiner::Event::Answer(caller, answers) => {
                    self.answer_early(caller, Response::Answers(answers), now)
                }
                combiner::Event::CommitBatch(batch) => self.commit_batch(batch, now),
            }
        }
    }

    fn commit_batch(&mut self, batch: Finished, now: Time) {
        let Finished { commit, priority, locked, too_slow } = batch;
        too_slow.iter().for_each(|&call| self.scheduler.exclude_from_batches(call));
        // The calls leave the wait queues first, or the hosts would grant them the batch's locks.
        too_slow.into_iter().chain(commit.calls()).for_each(|call| self.revoke_locks(call));
        self.coordinator.commit_batch(commit, priority, &locked, &mut self.transport, now);
        self.drain_coordinator(now);
    }

    fn drain_parking(&mut self, now: Time) {
        while let Some(event) = self.parking.next_event() {
            match event {
                parking::Event::Wake(wave, reruns) => {
                    self.reads.start_wave(wave, reruns.iter().map(|it| (it.priority, it.caller)));
                    reruns.into_iter().for_each(|rerun| self.wake(rerun, now));
                }
                parking::Event::Late(callers) => {
                    for caller in callers {
                        if let Some(Open::Waking { reason, .. }) = self.sessions.get(caller) {
                            self.answer_early(caller, Response::Rerun(reason, Vec::new()), now);
                        }
                    }
                }
                parking::Event::Expired(wave) => self.reads.end_wave(wave),
            }
        }
    }

    fn wake(&mut self, Rerun { caller, priority, prefetch, reason }: Rerun, now: Time) {
        if prefetch.is_empty() {
            return self.answer(caller, Response::Rerun(reason, Vec::new()), now);
        }
        self.sessions.open(caller, Open::Waking { priority, reason });
        self.scheduler.on_prefetch(caller.conn, priority, &prefetch, &mut self.transport, now);
        self.scatter(caller, priority, prefetch, now);
    }

    fn poll_leases(&mut self, now: Time) {
        if self.scheduler.begin_sweep(now) {
            self.evict(self.scheduler.misjudged(&self.transport.clock, now), now);
            let last_heard = |conn| self.sessions.last_heard(conn, now);
            let expired = self.scheduler.expired(last_heard, now);
            self.evict(expired, now);
            self.evict(self.scheduler.over_lock_limit(), now);
        }
    }

    /// Tells the evicted calls to send their open queries again, and takes their locks away.
    fn evict(&mut self, evictions: Vec<Eviction>, now: Time) {
        for eviction in evictions {
            let is_evicted = |(_, open): &(_, Open)| matches!(open, Open::Query { priority, .. } if eviction.calls.contains(priority));
            let queries: Vec<_> =
                self.sessions.requests(eviction.conn).filter(is_evicted).collect();
            queries.into_iter().for_each(|(it, _)| self.answer_early(it, Response::Again, now));
            eviction.calls.iter().for_each(|&call| self.combiner.abandon(call));
            self.scheduler.evict(eviction, &mut self.transport, now);
        }
    }

    fn poll_admission(&mut self, timeout: Duration, now: Time) {
        let background = self.coordinator.recovery_load(&mut self.transport, now);
        self.scheduler.admission.poll(background, timeout, &mut self.transport, now);
        for (caller, host) in self.scheduler.admission.take_failed() {
            self.hand_back(caller, Response::Unreachable(host), now);
        }
        while let Some((caller, request)) =
            self.scheduler.admission.next_admitted(&mut self.transport, now)
        {
            self.start(caller, request, now);
        }
        while let Some((caller, response)) =
            self.scheduler.admission.next_to_hand_back(&self.transport, now)
        {
            self.hand_back(caller, response, now);
        }
        for conn in self.scheduler.admission.take_short_sessions() {
            self.sessions.notify(conn, Response::Credits, &self.transport, now);
        }
    }

    /// Answers a request that is stuck. `response` is given only if the request has had no effect.
    fn hand_back(&mut self, caller: Caller, response: Response, now: Time) {
        match self.sessions.get(caller) {
            Some(Open::Query { priority, .. }) => {
                self.answer_early(caller, response, now);
                self.revoke_locks(priority);
            }
            Some(Open::Commit { priority, id, .. }) => {
                if self.coordinator.hand_back(id, response, &mut self.transport, now) {
                    self.drain_coordinator(now);
                    self.revoke_locks(priority);
                } else {
                    // The commit goes on, and its worker asks for the outcome instead.
                    let is_kept = rules::OnlyUnsentAreHandedBack.kept();
                    let response = if is_kept { Response::Again } else { Response::Stuck };
                    self.cancel(caller, now);
                    self.respond(caller.conn, caller.id, response, now);
                }
            }
            Some(Open::Resolve(_)) => {
                self.cancel(caller, now);
                self.respond(caller.conn, caller.id, Response::Stuck, now);
            }
            _ => self.answer(caller, response, now),
        }
    }

    fn poll_cut_off(&mut self, now: Time) {
        let Self { cut_off, parking, sessions, transport, .. } = self;
        cut_off.probe(parking.hosts(), transport, now);
        let parked_at = |host| parking.parked_at(host);
        for (host, conn) in cut_off.hints(parked_at, sessions.waiting(now), transport, now) {
            sessions.notify(conn, Response::Unreachable(host), transport, now);
        }
    }
}
