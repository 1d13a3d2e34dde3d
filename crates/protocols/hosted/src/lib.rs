//! A node's replica of one host, with the host's [`Leader`] for as long as Raft says that the
//! replica leads.

// A method is documented when its name leaves something unsaid.
#![allow(missing_docs)]

mod compacting;
pub mod cut;
mod heat;
mod loan;
mod prefetch;
mod preloading;
mod replicas;
mod shrink;
mod timing;

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_base::detector::Detector;
use tessel_base::{MachineTime, Time};
use tessel_host::{Leader, Output, Owner, Step};
use tessel_io::disk::{DiskEvent, DiskJob, Litter};
use tessel_io::{Effect, Fullness};
use tessel_replica::{Lead, Replica};
use tessel_state::Fetched;
use tessel_wire::activity::{Awaited, Hot};
use tessel_wire::backup::{Order, Report};
use tessel_wire::capacity::{Resource, Shortage};
use tessel_wire::host::{Decision, FromHost, Reply, Request, ToHost};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::overrides::Overrides;
use tessel_wire::status::CopyStatus;
use tessel_wire::{ClusterMap, HostId, Key, NodeId, Query, Term, Timestamp, TxId, VarId};

use self::compacting::Compacting;
use self::heat::Heat;
pub use self::loan::Loan;
use self::preloading::{Delayed, Preloading};
use self::replicas::Sleep;
pub use self::replicas::{Readings, Replicas};
use self::shrink::Shrink;
use crate::cut::{HeldCommits, Images};

/// What a leader has done in its term.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub commits: u64,
    pub messages: u64,
}

impl Work {
    #[must_use]
    pub fn since(self, before: Self) -> Self {
        Self {
            commits: self.commits.saturating_sub(before.commits),
            messages: self.messages.saturating_sub(before.messages),
        }
    }
}

pub struct HostedReplica {
    host: HostId,
    pub replica: Replica,
    leader: Option<Leader>,
    images: Images,
    held: HeldCommits,
    preloading: Preloading,
    heat: Heat,
    machine_time: MachineTime,
    /// The last read index round. The numbering continues from one leader to the next.
    round: u64,
    /// The epoch of the last map that this leader was shown.
    epoch: u64,
    shrink: Shrink,
    compacting: Compacting,
    shortage: Option<Shortage>,
    backlog_bytes: u64,
    /// Whether the host was added after its cluster was founded.
    is_latecomer: bool,
    /// The earliest time for the next slice of a recount.
    recount_at: Time,
    /// Each node's last probe that was handed back. They are answered once a leader here serves.
    waiting_probes: BTreeMap<NodeId, ToHost>,
    /// The overrides that the node knows of, and whether the leader here has yet to be shown them.
    overrides: (Arc<Overrides>, bool),
    sleep: Sleep,
}

impl HostedReplica {
    pub fn new(host: HostId, node: NodeId, replica: Replica) -> Self {
        Self {
            host,
            replica,
            leader: None,
            images: Images::default(),
            held: HeldCommits::default(),
            preloading: Preloading::default(),
            heat: Heat::default(),
            machine_time: MachineTime::default(),
            round: 0,
            epoch: 0,
            shrink: Shrink::new(node),
            compacting: Compacting::default(),
            shortage: None,
            backlog_bytes: 0,
            is_latecomer: false,
            recount_at: Time(0),
            waiting_probes: BTreeMap::new(),
            overrides: Default::default(),
            sleep: Sleep::NEVER,
        }
    }

    /// Tells the replica whether its host is among those that the cluster of this `map` was founded with.
    #[must_use]
    pub fn in_cluster(self, map: &ClusterMap) -> Self {
        Self { is_latecomer: Some(&self.host) > map.name_hosts.last(), ..self }
    }

    /// The leader and its state, if it is here and takes mutations.
    pub fn as_leader(&mut self, now: Time) -> Option<(&mut Leader, Step<'_>)> {
        let lead = self.replica.lead();
        let leader = self.leader.as_mut().filter(|leader| lead == Lead::Serving(leader.term()))?;
        Some((leader, Step { speculative: self.replica.speculative_mut(), now }))
    }

    fn take_readings(&mut self, Readings { machine_time: time, timeout }: Readings) {
        self.replica.set_timeout(timeout);
        self.machine_time = time;
        self.replica.set_machine_time(time);
        self.leader.iter_mut().for_each(|it| it.clocks().advance(time, self.replica.format()));
    }

    /// Notes how full this node is. The leader here, and any later one, refuses growth for as long as there is
    /// a `shortage`, and meanwhile keeps at most `backlog_bytes` for the feed.
    pub fn set_fullness(&mut self, own: Fullness, shortage: Option<Shortage>, backlog_bytes: u64) {
        (self.shortage, self.backlog_bytes) = (shortage, backlog_bytes);
        self.replica.set_fullness(own);
        self.compacting.is_wanted =
            matches!(own, Fullness::Strained | Fullness::Short(Resource::Memory));
        self.tell_leader_of_room();
        if own == Fullness::Strained {
            self.images.save_memory();
        }
    }

    fn tell_leader_of_room(&mut self) {
        if let Some(participant) = self.leader.as_mut().map(Leader::participant) {
            participant.room.set_shortage(self.shortage, self.backlog_bytes);
            participant.throttle.set(self.replica.must_slow_writers());
        }
    }

    /// Has the leader here, and any later one, follow these overrides before it takes another request.
    pub fn set_overrides(&mut self, known: Arc<Overrides>) {
        self.overrides = (known, true);
    }

    fn follow_overrides(&mut self, now: Time) {
        let known = self.overrides.0.clone();
        if let Some((leader, step)) = &mut self.as_leader(now) {
            leader.follow_overrides(&known, step);
            self.overrides.1 = false;
        }
    }

    pub fn host(&self) -> HostId {
        self.host
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    pub fn handle(&mut self, from: NodeId, message: ToHost, now: Time, out: &mut Vec<Output>) {
        if let Some(proposal) = message.request.proposal()
            && self.replica.should_preload(&proposal.part)
            && matches!(self.replica.lead(), Lead::Serving(_))
            && self.shortage.is_none()
            && self.preloading.has_room()
        {
            return self.preloading.add(from, message);
        }
        match message.request {
            Request::Decide(id, Decision::Refused | Decision::Absent)
                if let Some(Delayed { commit: (gateway, commit), later, .. }) =
                    self.preloading.remove(id) =>
            {
                out.push(hand_back(gateway, &commit, self.replica.term(), Reply::Dropped));
                self.serve(from, message, now, out);
                later.into_iter().for_each(|(from, it)| self.serve(from, it, now, out));
            }
            Request::Decide(id, _) | Request::QueryAndFence(id)
                if let Some(delayed) = self.preloading.get_mut(id) =>
            {
                delayed.later.push((from, message));
                if !tessel_replica::rules::QuestionsAwaitPreloads.kept() {
                    self.serve_preloaded(id, now, out);
                }
            }
            _ => self.serve(from, message, now, out),
        }
    }

    fn serve_preloaded(&mut self, id: TxId, now: Time, out: &mut Vec<Output>) {
        let messages = self.preloading.remove(id).into_iter().flat_map(Delayed::messages);
        messages.for_each(|(from, it)| self.serve(from, it, now, out));
    }

    /// Serves the commits whose values have been preloaded, or hands all back if the lead is lost.
    fn poll_preloading(&mut self, now: Time, out: &mut Vec<Output>) {
        match self.replica.lead() {
            Lead::Serving(_) => {
                while let Some(id) = self.preloading.next_ready(&self.replica) {
                    self.serve_preloaded(id, now, out);
                }
                self.preloading.start_loads(&mut self.replica);
            }
            Lead::Draining(_) => {}
            Lead::Elsewhere(_) => {
                self.preloading.take().for_each(|(from, it)| self.serve(from, it, now, out))
            }
        }
    }

    fn serve(&mut self, from: NodeId, message: ToHost, now: Time, out: &mut Vec<Output>) {
        self.follow_lead(now, out);
        match (&mut self.leader, self.replica.lead()) {
            (Some(leader), Lead::Serving(_)) => {
                // The answer renews the gateway's lease, so this leader must now notice if it loses its majority.
                if tessel_replica::rules::RequestsEndRests.kept() {
                    self.replica.rouse();
                }
                if self.held.must_hold(&message.request, leader, now) {
                    return self.held.hold(from, message);
                }
                if let Some(proposal) = message.request.proposal() {
                    self.heat.note(&proposal.part, self.replica.speculative().state(), now);
                }
                leader.handle(
                    from,
                    message,
                    &mut Step { speculative: self.replica.speculative_mut(), now },
                );
            }
            _ => {
                self.replica.rouse();
                out.push(bounce(from, &message, self.replica.term()));
                if message.request == Request::Probe {
                    self.waiting_probes.insert(from, message);
                }
            }
        }
    }

    /// Takes in dormant variables that have been read from the disk. A leader loads them for the
    /// requests that it has handed back. A follower continues to apply its log.
    pub fn handle_fetched(&mut self, fetched: Fetched, now: Time) {
        if let Some(number) = fetched.image {
            return self.images.handle_fetched(number, fetched);
        }
        let vars = self.replica.handle_fetched(fetched);
        match self.as_leader(now).filter(|_| !vars.is_empty()) {
            Some((_, step)) => step.speculative.mutation(Mutation::Wake(vars)),
            None => self.replica.speculative_mut().spill_again(&vars),
        }
    }

    /// Carries out one order of a cut.
    pub fn obey(&mut self, owner: Owner, order: Order, now: Time, out: &mut Vec<Output>) -> Report {
        self.follow_lead(now, out);
        // A leader that is handing over can log no new bound for its clock.
        if matches!(order, Order::ReleaseAbove(_)) && self.as_leader(now).is_none() {
            self.abandon_cut(owner, now);
            return Report::Lapsed;
        }
        let mut step = Step { speculative: self.replica.speculative_mut(), now };
        self.images.obey(owner, (self.host, order), self.leader.as_mut(), &mut step)
    }

    pub fn abandon_cut(&mut self, owner: Owner, now: Time) {
        self.images.abandon(owner, self.leader.as_mut(), now);
    }

    pub fn handle_broken_link(&mut self, node: NodeId, is_dead: bool, now: Time) {
        self.replica.handle_broken_link(node);
        let Some(leader) = &mut self.leader else { return };
        leader.handle_broken_link(node, now);
        if is_dead {
            leader.participant().on_gateway_lost(node, now);
            leader.on_node_lost(now);
        }
    }

    /// Hands back every request that a leader here holds, since the replica is being discarded.
    pub fn discard(mut self, now: Time, out: &mut Vec<Output>) {
        let term = self.replica.term();
        let waiting = self.held.take().into_iter().chain(self.preloading.take());
        out.extend(waiting.map(|(from, message)| bounce(from, &message, term)));
        if let Some(leader) = self.leader {
            leader.depose(&Step { speculative: self.replica.speculative_mut(), now }, out);
        }
    }

    /// Counts one more slice of the references in large variables that have been deleted or moved.
    pub fn recount(&mut self, now: Time) {
        if now >= self.recount_at {
            self.recount_at = now + timing::COLLECTOR_REST;
            self.replica.speculative_mut().recount();
        }
    }

    pub fn poll_leader(
        &mut self,
        map: &ClusterMap,
        detector: &mut Detector,
        now: Time,
        out: &mut Vec<Output>,
    ) {
        self.follow_lead(now, out);
        if now >= self.held.due(self.leader.as_ref()) {
            self.held.take().into_iter().for_each(|(from, it)| self.serve(from, it, now, out));
        }
        self.poll_preloading(now, out);
        let Some(leader) = &mut self.leader else { return };
        leader.participant().expect_commit(self.preloading.oldest());
        let (lead, checked) = (self.replica.lead(), self.replica.checked());
        let mut step = Step { speculative: self.replica.speculative_mut(), now };
        if let Lead::Serving(_) = lead {
            if std::mem::replace(&mut self.epoch, map.epoch) != map.epoch {
                leader.drop_dismissed(map, &mut step);
            }
            for (node, probe) in std::mem::take(&mut self.waiting_probes) {
                leader.handle(node, probe, &mut step);
            }
            leader.poll(checked, detector, &mut step, out);
        }
        leader.release(checked, &step, out);
    }

    /// Hands the leader's mutations to the log, and the log's progress to the leader.
    pub fn poll_replica(&mut self, now: Time, effects: &mut Vec<Effect>, out: &mut Vec<Output>) {
        if let Some(round) = self.leader.as_mut().and_then(Leader::start_check) {
            self.round = round;
            self.replica.request_read_index(round);
        }
        if let Some(delays_us) = self.as_leader(now).and_then(|it| it.0.clocks().delays_us()) {
            self.replica.tell_time(delays_us);
        }
        self.replica.set_awaited(self.leader.as_ref().is_none_or(Leader::is_awaited));
        if self.shrink.poll(self.replica.speculative_mut().chores().freed_bytes, now) {
            self.replica.handle_disk(DiskEvent::WantSnapshot(self.host), now);
        }
        self.replica.poll(now, effects);
        self.start_chores(effects);
        self.compacting.poll(self.replica.speculative_mut(), now);
        self.images.poll(self.replica.speculative_mut(), now, effects);
        if self.follow_lead(now, out) {
            self.replica.poll(now, effects);
        }
        if let Some(leader) = &mut self.leader {
            let checked = self.replica.checked();
            leader.release(
                checked,
                &Step { speculative: self.replica.speculative_mut(), now },
                out,
            );
        }
    }

    pub fn next_timer(&self) -> Time {
        let is_recounting = self.replica.speculative().state().heap().is_recounting();
        let recount_at = if is_recounting { self.recount_at } else { Time::NEVER };
        let timer = self.replica.next_timer().min(self.shrink.due).min(recount_at);
        let timer = timer.min(self.compacting.next_timer());
        let timer = timer.min(self.images.next_timer()).min(self.held.due(self.leader.as_ref()));
        match (&self.leader, self.replica.lead()) {
            (Some(_), Lead::Serving(_)) if !self.waiting_probes.is_empty() => Time(0),
            (_, Lead::Serving(_)) if self.preloading.next_ready(&self.replica).is_some() => Time(0),
            (_, Lead::Elsewhere(_)) if self.preloading.oldest().is_some() => Time(0),
            (Some(leader), Lead::Serving(_)) => leader.next_timer().min(timer),
            _ => timer,
        }
    }

    pub fn hot(&self, now: Time) -> impl Iterator<Item = Hot> {
        self.leader.iter().flat_map(move |_| self.heat.hot(now))
    }

    /// The busiest counter fields, each with the index of its record.
    pub fn busy_records(&self, now: Time) -> impl Iterator<Item = (Key, u64)> {
        self.leader.iter().flat_map(move |_| self.heat.records(now))
    }

    pub fn awaited(&self, now: Time) -> impl Iterator<Item = Awaited> {
        self.leader.iter().flat_map(move |leader| leader.awaited(now))
    }

    pub fn work(&self) -> Work {
        let work = |it: &Leader| Work { commits: it.commits(), messages: it.status().messages };
        self.leader.as_ref().map(work).unwrap_or_default()
    }

    pub fn status(&self) -> CopyStatus {
        let state = self.replica.speculative().state();
        let undecided =
            state.outcomes().filter(|(_, outcome)| matches!(outcome, Outcome::Prepared(..)));
        CopyStatus {
            host: self.host,
            replica: self.replica.status(),
            // The variables that the host was created with belong to no program, so they are not
            // counted.
            variables: state.heap().live_count().saturating_sub(VarId::inborn(self.host).len())
                as u64,
            dormant: state.heap().dormant_count() as u64,
            undecided: undecided.count() as u64,
            outcomes: state.outcomes().len() as u64,
            leader: self.leader.as_ref().map(Leader::status),
        }
    }

    fn start_chores(&mut self, effects: &mut Vec<Effect>) {
        let fetch = self.replica.speculative_mut().start_fetch();
        effects.extend(fetch.map(|fetch| Effect::Disk(DiskJob::Fetch(self.host, fetch))));
        let chores = self.replica.speculative_mut().chores();
        effects.extend(chores.unspilled.drain(..).map(DiskJob::Spill).map(Effect::Disk));
        effects
            .extend(chores.bulky.drain(..).map(Litter::of).map(DiskJob::Dispose).map(Effect::Disk));
    }

    /// Creates or drops the [`Leader`] to match Raft's state. Returns whether it created one.
    fn follow_lead(&mut self, now: Time, out: &mut Vec<Output>) -> bool {
        let lead = self.replica.lead();
        let mut step = Step { speculative: self.replica.speculative_mut(), now };
        let leads_in = |term| lead == Lead::Serving(term) || lead == Lead::Draining(term);
        if let Some(deposed) = self.leader.take_if(|leader| !leads_in(leader.term())) {
            deposed.depose(&step, out);
        }
        let (None, Lead::Serving(term)) = (&self.leader, lead) else {
            if self.overrides.1 && self.leader.is_some() {
                self.follow_overrides(now);
            }
            return false;
        };
        self.epoch = 0;
        let mut leader = Leader::new(self.host, term, self.round, &mut step);
        if self.is_latecomer {
            leader.set_latecomer();
        }
        let clocks = self.leader.insert(leader).clocks();
        clocks.catch_up(self.replica.agreed_time().unwrap_or(0));
        clocks.advance(self.machine_time, self.replica.format());
        self.tell_leader_of_room();
        let name = self.replica.name_of_term();
        self.as_leader(now).into_iter().for_each(|(it, mut step)| it.open_term(name, &mut step));
        self.follow_overrides(now);
        true
    }
}

/// How many keys a request names.
pub fn key_count(request: &Request) -> usize {
    match request {
        Request::Query(_, query) => match &**query {
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                conditions.len()
            }
            Query::Enrol(enrolment) => enrolment.adopted.len(),
            other => other.asks().len(),
        },
        Request::Commit(proposal)
        | Request::Prepare(proposal)
        | Request::CommitLast(proposal, _) => {
            let part = &proposal.part;
            part.conditions.len() + part.creates.len() + part.writes.len()
        }
        Request::Watch(keys) | Request::StandBy(keys) => keys.len(),
        Request::Unwatch(watches) => watches.len(),
        Request::Forget(ids) => ids.len(),
        Request::Pin(pins) => pins.len(),
        _ => 0,
    }
}

/// Hands a request back untouched, since its host is not led here.
pub fn bounce(to: NodeId, message: &ToHost, term: Term) -> Output {
    hand_back(to, message, term, Reply::NotLeader)
}

fn hand_back(to: NodeId, message: &ToHost, term: Term, reply: Reply) -> Output {
    let (host, id) = (message.host, message.id);
    Output::Send(to, FromHost { host, id, term, clock: Timestamp::NEVER, reply })
}
