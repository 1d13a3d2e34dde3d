//! One node's part in a trace: its gateway's holds, and the hosts that it leads.
//!
//! - Each order is carried out once, however often it comes, and only by the life that mustered.
//! - A host's clone, and its list of holders, are answered for only once a mutation made with them is
//!   durable. That proves that they are committed, and that this node still led when it took them.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_wire::reclaim::{Answer, Body, Cast, Errand, Holder, Order, Report, Sweep, TraceId};
use tessel_wire::{HostId, NodeId, SessionId, Term, Timestamp};

use super::effort::Effort;
use super::marker::Marker;
use super::sweeper::Sweeper;
use super::{Outbox, Site, leader_in, outcomes, term_in};
use crate::Time;
use crate::disk::Litter;
use crate::node::HostCopy;
use crate::state::Position;

/// How many machines one node passes on an operator's word about, in one trace.
const CONDEMNED: usize = 1024;

pub struct Tracer {
    me: NodeId,
    life: u64,
    pub machine: String,
    /// The last trace that it has begun.
    begun: TraceId,
    part: Option<Part>,
    /// The marker of the last part, if that has lapsed.
    lapsed: Option<Marker>,
    /// For each node, the trace that had last begun when it was last heard from.
    contacts: FxHashMap<NodeId, TraceId>,
    /// To be told to the conductor.
    pub dead: BTreeSet<SessionId>,
    condemned: Vec<String>,
    /// Parts that are over. One that was given up has whole heaps in it.
    pub litter: Vec<Litter>,
}

struct Part {
    conductor: NodeId,
    cast: Arc<Cast>,
    hosts: Vec<HostId>,
    /// When to give up, if the conductor has said no more.
    lapses: Time,
    /// The last order, what is left to do for it, and its answer.
    step: u32,
    task: Task,
    marker: Marker,
    /// How many of the condemned machines it has reported.
    told: usize,
}

/// Where a mutation was made at each host.
type Mutations = Vec<(HostId, Term, Position)>;

enum Task {
    /// Answer once the large commits that the gateway had at this time have reached their hosts.
    Begin(Time),
    /// Answer once these mutations are durable.
    Log(Mutations, Answer),
    Mark,
    Sweep(Sweeper),
    Answered(Answer),
}

impl Tracer {
    pub fn new(me: NodeId, life: u64) -> Self {
        let (machine, begun, contacts, dead, condemned, litter) = Default::default();
        Self {
            me,
            life,
            machine,
            begun,
            part: None,
            lapsed: None,
            contacts,
            dead,
            condemned,
            litter,
        }
    }

    pub fn note_contact(&mut self, node: NodeId) {
        self.contacts.insert(node, self.begun);
    }

    pub fn condemn(&mut self, machine: String) {
        if self.condemned.len() < CONDEMNED && !self.condemned.contains(&machine) {
            self.condemned.push(machine);
        }
    }

    /// Takes in an order. Returns the holders whose processes are to be looked for.
    pub fn obey(
        &mut self,
        (conductor, trace, step): (NodeId, TraceId, u32),
        life: u64,
        order: Order,
        site: &mut Site,
        out: &mut Outbox,
    ) -> Vec<Holder> {
        let mut answer = |answer| out.send(conductor, trace, Body::Answer { step, answer });
        match &order {
            Order::Muster => answer(self.present(site)),
            Order::Begin(cast)
                if trace > self.begun && life == self.life && self.may_join(cast, trace) =>
            {
                self.begin(conductor, trace, cast.clone(), site);
            }
            _ => {}
        }
        let is_ours = trace == self.begun && life == self.life;
        let Some(mut part) = self.part.take_if(|_| is_ours && order != Order::Muster) else {
            if order != Order::Muster {
                answer(Answer::Failed);
            }
            return Vec::new();
        };
        part.lapses = site.now + site.pace().patience() * 4;
        let mut suspects = Vec::new();
        match &part.task {
            _ if step < part.step => {}
            Task::Answered(given) if step == part.step => answer(given.clone()),
            _ if step == part.step => answer(Answer::Working),
            _ => {
                let task = self.start(&mut part, order, site, &mut suspects);
                (part.step, part.task) =
                    (step, task.unwrap_or(Task::Log(Vec::new(), Answer::Failed)));
            }
        }
        self.part = Some(part);
        suspects
    }

    pub fn run_errand(
        &mut self,
        trace: TraceId,
        (from, via): (NodeId, NodeId),
        number: u64,
        errand: Errand,
        out: &mut Outbox,
    ) {
        let Some(part) = self.part.as_mut().filter(|_| trace == self.begun) else { return };
        match errand {
            Errand::Marks(shade, vars) => {
                part.marker.receive(shade, vars);
                let errand = Errand::Marked;
                out.send(via, trace, Body::Errand { from: self.me, to: from, number, errand });
            }
            Errand::Marked => part.marker.courier.acknowledge(from, number),
        }
    }

    pub fn poll(&mut self, site: &mut Site, out: &mut Outbox) {
        if let Some(part) = self.part.take_if(|part| part.lapses <= site.now) {
            self.lapsed = Some(part.marker);
            site.gateway.holds_mut().abandon();
        }
        let Some(part) = &mut self.part else { return };
        part.marker.work(site.now);
        let more_will_come = part.marker.has_work();
        let (patience, has_spare_budget) = (site.pace().resend(), site.gateway.has_spare_budget());
        part.marker.courier.poll(site.now, patience, more_will_come, has_spare_budget, out);
        if let Some(answer) = part.finish_task(site) {
            part.task = Task::Answered(answer.clone());
            out.send(part.conductor, self.begun, Body::Answer { step: part.step, answer });
        }
    }

    pub fn next_timer(&self) -> Time {
        let Some(part) = &self.part else { return Time::NEVER };
        let sweeps =
            if let Task::Sweep(sweeper) = &part.task { sweeper.next_timer() } else { Time::NEVER };
        part.lapses.min(part.marker.next_timer()).min(sweeps)
    }

    fn cycle(&self) -> Option<TraceId> {
        self.part.as_ref().map(|part| &part.marker).or(self.lapsed.as_ref()).map(Marker::cycle)
    }

    /// A late order may have changed this node's cycle since the muster.
    fn may_join(&self, cast: &Cast, trace: TraceId) -> bool {
        cast.cycle == trace || self.cycle().is_none_or(|cycle| cycle == cast.cycle)
    }

    fn present(&self, site: &mut Site) -> Answer {
        let led = |(&host, copy): (_, &mut HostCopy)| Some((host, copy.reign(site.now)?.0.term()));
        let leads = site.copies.iter_mut().filter_map(led).collect();
        let logged = site.copies.values().map(|copy| copy.replica.speculative().state().trace());
        let newest = logged.fold(site.gateway.holds().newest(), TraceId::max);
        Answer::Present {
            life: self.life,
            machine: self.machine.clone(),
            leads,
            newest,
            cycle: self.cycle(),
        }
    }

    fn begin(&mut self, conductor: NodeId, trace: TraceId, cast: Arc<Cast>, site: &mut Site) {
        self.begun = trace;
        site.gateway.holds_mut().begin(trace);
        site.gateway.catch_up(trace, site.now);
        let candidates = cast.moved.iter().map(|(host, _)| *host).chain([HostId(self.me.0)]);
        let hosts: BTreeSet<_> =
            candidates.filter(|&host| leader_in(&cast, host) == Some(self.me)).collect();
        let effort = Effort::new(site.pace(), site.now);
        let mut marker = Marker::new(self.me, conductor, trace, cast.clone(), effort);
        match self.part.take().map(|part| part.marker).or(self.lapsed.take()) {
            Some(last) if last.cycle() == cast.cycle => marker.inherit(last),
            last => self.litter.extend(last.map(Litter::of)),
        }
        self.part = Some(Part {
            conductor,
            marker,
            cast,
            hosts: hosts.into_iter().collect(),
            lapses: site.now,
            step: 0,
            task: Task::Mark,
            told: 0,
        });
    }

    /// Nothing if a host that it was to speak for is no longer led here.
    fn start(
        &mut self,
        part: &mut Part,
        order: Order,
        site: &mut Site,
        suspects: &mut Vec<Holder>,
    ) -> Option<Task> {
        Some(match order {
            Order::Muster | Order::Begin(_) => Task::Begin(site.now),
            Order::Freeze => {
                let (mutations, clock) = part.log(self.begun, site)?;
                for &host in &part.hosts {
                    let (leader, step) = site.reign(host)?;
                    if term_in(&part.cast, host) != Some(leader.term()) {
                        return None;
                    }
                    let written = leader.take_written();
                    part.marker.freeze(host, step.speculative.state(), leader.in_doubt(), written);
                }
                Task::Log(mutations, Answer::Frozen(clock))
            }
            Order::Report => {
                let (mutations, _) = part.log(self.begun, site)?;
                Task::Log(mutations, Answer::Report(Box::new(self.report(part, site)?)))
            }
            Order::Mark(shade) => {
                part.marker.start(shade);
                Task::Mark
            }
            Order::Sweep(mut sweep) => {
                *suspects = std::mem::take(&mut sweep.suspects);
                self.sweep(part, *sweep, site)
            }
        })
    }

    fn report(&mut self, part: &mut Part, site: &mut Site) -> Option<Report> {
        let (mut enrolled, mut undecided) = (Vec::new(), BTreeSet::new());
        for &host in &part.hosts {
            let (_, step) = site.reign(host)?;
            enrolled.extend(step.speculative.state().holders().values().cloned());
            undecided.extend(outcomes::undecided(step.speculative.state()));
        }
        let statement = site.gateway.report_holds(site.now);
        part.marker.add_holds(statement.bright, statement.dim);
        part.told = self.condemned.len();
        // If it did not take part in the trace before this one, the conductor assumes contact.
        let before = TraceId(self.begun.0 - 1);
        let was_heard = |node| self.contacts.get(node).is_some_and(|&last| last >= before);
        let is_absent = |host| leader_in(&part.cast, host).is_none();
        Some(Report {
            attached: statement.attached,
            enrolled,
            remembered: outcomes::sessions(part.marker.commits()),
            undecided: undecided.into_iter().collect(),
            dead: std::mem::take(&mut self.dead).into_iter().collect(),
            condemned: self.condemned.clone(),
            contact: part.cast.absent_nodes.iter().any(was_heard)
                || site.gateway.holds().sent_since(before).any(is_absent),
        })
    }

    fn sweep(&mut self, part: &mut Part, sweep: Sweep, site: &mut Site) -> Task {
        self.condemned.drain(..std::mem::take(&mut part.told));
        site.gateway.forget_holders(&sweep.forget, site.now);
        Task::Sweep(Sweeper::new(part.marker.finish(), sweep, Effort::new(site.pace(), site.now)))
    }
}

impl Part {
    /// Makes a mutation at each host. Returns those, and the highest of the hosts' clocks.
    fn log(&self, trace: TraceId, site: &mut Site) -> Option<(Mutations, Timestamp)> {
        let (mut mutations, mut clock) = (Vec::new(), Timestamp::NEVER);
        for &host in &self.hosts {
            let (leader, mut step) = site.reign(host)?;
            clock = clock.max(leader.join_trace(trace, &mut step));
            mutations.push((host, leader.term(), step.speculative.head()));
        }
        Some((mutations, clock))
    }

    fn finish_task(&mut self, site: &mut Site) -> Option<Answer> {
        match &mut self.task {
            Task::Begin(at) => (!site.gateway.delays_trace(*at, site.now)).then_some(Answer::Done),
            Task::Log(mutations, answer) => {
                for &(host, term, position) in &*mutations {
                    match site.reign(host).filter(|(leader, _)| leader.term() == term) {
                        None => return Some(Answer::Failed),
                        Some((_, step)) if step.speculative.durable() < position => return None,
                        Some(_) => {}
                    }
                }
                Some(answer.clone())
            }
            Task::Mark => self.marker.idle().map(Answer::Idle),
            Task::Sweep(sweeper) => sweeper.work(site).then_some(Answer::Done),
            Task::Answered(_) => None,
        }
    }
}
