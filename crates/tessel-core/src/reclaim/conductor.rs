//! Taking the nodes through one trace after another. The directory's leader does it.
//!
//! - No node is given an order until every node has answered the one before.
//! - Whoever misses the muster is left out. Whoever fails after it ends the trace.
//! - A trace's number is never used twice: it starts with the directory's term. An operator's override
//!   can take that term back, so a conductor that musters a later number than its own steps down,
//!   and the directory's next term is above it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_wire::reclaim::{Answer, Body, Cast, Order, Progress, Report, Shade, TraceId};
use tessel_wire::{ClusterMap, Content, HostId, NodeId, Term, Timestamp, frame};

use super::census::{Attendance, Census, Findings};
use super::{Outbox, Pace, Retention, Site};
use crate::Time;
use crate::rules::Rule;

/// A trace's number is the directory's term, and then this many bits that count that term's traces.
const COUNT_BITS: u32 = 32;

pub struct Conductor {
    term: Term,
    last: TraceId,
    /// When to start the next trace, or to repeat this one's order.
    due: Time,
    trace: Option<Trace>,
    census: Census,
    cycle: Cycle,
    pub progress: Progress,
}

/// The traces that share their bright marks.
#[derive(Clone, Copy, Default)]
struct Cycle {
    id: TraceId,
    began: Time,
    /// Nothing until one of its traces has finished.
    ends: Option<Time>,
}

impl Cycle {
    /// Goes on with the nodes' cycle, unless it is over or they disagree.
    fn choose(&mut self, nodes: BTreeSet<TraceId>, trace: TraceId, now: Time) -> TraceId {
        let agreed = nodes.first().copied().filter(|_| nodes.len() == 1);
        let is_over = |id| id == self.id && self.ends.is_some_and(|ends| ends <= now);
        let id = agreed.filter(|&id| !is_over(id)).unwrap_or(trace);
        if id != self.id {
            *self = Self { id, began: now, ends: None };
        }
        id
    }

    /// Marking afresh takes a tenth of the time, unless old garbage would then stay for too long.
    fn finish(&mut self, pace: Pace, now: Time) {
        self.ends.get_or_insert(self.began + ((now - self.began) * 10).min(pace.0 * 6));
    }
}

struct Trace {
    id: TraceId,
    began: Time,
    map: Arc<ClusterMap>,
    present: Attendance,
    /// No host's clock was past this when it froze.
    clock: Timestamp,
    findings: Findings,
    stage: Stage,
    step: u32,
    order: Order,
    /// When it was last put to every node.
    asked: Time,
    /// Those that are yet to answer it, and when each was last heard.
    open: BTreeMap<NodeId, Time>,
    answers: BTreeMap<NodeId, Answer>,
}

enum Stage {
    Muster,
    Begin,
    Freeze,
    Report,
    /// With the answers of the last look at every node.
    Mark(Shade, BTreeMap<NodeId, Answer>),
    Sweep,
}

enum Ending {
    Finished,
    Failed,
    /// A node has seen this trace, whose number is not below the new one's.
    Superseded(TraceId),
}

impl Conductor {
    pub fn new(term: Term, retention: Retention, site: &Site) -> Self {
        let (census, progress) = (Census::new(retention), Progress::default());
        let (last, due) = (TraceId(term.0 << COUNT_BITS), site.now + site.pace().0 / 2);
        Self { term, last, due, trace: None, census, cycle: Cycle::default(), progress }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn next_timer(&self) -> Time {
        self.due
    }

    pub fn hear(&mut self, node: NodeId, to: (TraceId, u32), answer: Answer, now: Time) {
        let Some(trace) = self.trace.as_mut().filter(|it| (it.id, it.step) == to) else { return };
        let Some(heard) = trace.open.get_mut(&node) else { return };
        *heard = now;
        if answer != Answer::Working {
            trace.open.remove(&node);
            trace.answers.insert(node, answer);
        }
    }

    pub fn poll(&mut self, site: &mut Site, out: &mut Outbox) {
        let (now, pace) = (site.now, site.pace());
        if self.trace.is_none() && now >= self.due {
            self.last.0 += 1;
            self.trace = Some(Trace::new(self.last, site));
        }
        let Some(trace) = &mut self.trace else { return };
        match trace.advance(&mut self.census, &mut self.cycle, site) {
            Ok(moved_on) if moved_on || now >= self.due => {
                self.due = now + pace.resend();
                trace.send(out);
            }
            Ok(_) => {}
            Err(Ending::Finished) => {
                self.cycle.finish(pace, now);
                self.due = (trace.began + pace.0).max(now + pace.retry());
                self.progress = Progress {
                    finished: self.progress.finished + 1,
                    failed: self.progress.failed,
                    took_ms: (now - trace.began).as_millis() as u64,
                    absent_hosts: std::mem::take(&mut trace.present.absent_hosts),
                    unheard: std::mem::take(&mut trace.findings.unheard),
                };
                self.trace = None;
            }
            Err(Ending::Superseded(newest)) => {
                if let Some(directory) = site.copies.get_mut(&HostId::DIRECTORY) {
                    directory.replica.step_down(Term(newest.0 >> COUNT_BITS));
                }
                (self.due, self.trace) = (now + pace.retry(), None);
            }
            Err(Ending::Failed) => {
                tracing::debug!(step = trace.step, "a trace was given up");
                self.progress.failed += 1;
                (self.due, self.trace) = (now + pace.retry(), None);
            }
        }
    }
}

impl Trace {
    fn new(id: TraceId, site: &Site) -> Self {
        let (map, began) = (site.gateway.map().clone(), site.now);
        let open = map.members.keys().map(|&node| (node, began)).collect();
        let (present, clock, findings, answers) = Default::default();
        Self {
            id,
            began,
            map,
            present,
            clock,
            findings,
            stage: Stage::Muster,
            step: 0,
            order: Order::Muster,
            asked: began,
            open,
            answers,
        }
    }

    fn send(&self, out: &mut Outbox) {
        for node in self.open.keys() {
            let life = self.present.nodes.get(node).map_or(0, |(life, _)| *life);
            let order = match (&self.order, self.findings.sweeps.get(node)) {
                (Order::Sweep(_), Some(sweep)) => Order::Sweep(Box::new(sweep.clone())),
                (order, _) => order.clone(),
            };
            out.send(*node, self.id, Body::Order { step: self.step, life, order });
        }
    }

    /// Says whether there is something new to send.
    fn advance(
        &mut self,
        census: &mut Census,
        cycle: &mut Cycle,
        site: &mut Site,
    ) -> Result<bool, Ending> {
        let (now, patience) = (site.now, site.pace().patience());
        let is_overdue = self.open.values().any(|&heard| now - heard > patience);
        let has_failed = self.answers.values().any(|answer| *answer == Answer::Failed);
        if has_failed || is_overdue && !matches!(self.stage, Stage::Muster) {
            return Err(Ending::Failed);
        }
        if self.open.is_empty() || is_overdue {
            let answers = std::mem::take(&mut self.answers);
            (self.stage, self.order) = self.conclude(answers, census, cycle, site)?;
            self.step += 1;
            self.open.clear();
        } else if now - self.asked <= patience {
            return Ok(false);
        }
        // In a long step even those that have answered are asked again. The others may be waiting
        // for one that has since died, and each must know that the trace goes on.
        self.asked = now;
        self.present.nodes.keys().for_each(|&node| _ = self.open.entry(node).or_insert(now));
        Ok(true)
    }

    /// Takes in a whole step's answers, and says what comes next.
    fn conclude(
        &mut self,
        answers: BTreeMap<NodeId, Answer>,
        census: &mut Census,
        cycle: &mut Cycle,
        site: &mut Site,
    ) -> Result<(Stage, Order), Ending> {
        let mark = |shade, seen| (Stage::Mark(shade, seen), Order::Mark(shade));
        Ok(match &self.stage {
            Stage::Muster => (Stage::Begin, Order::Begin(Arc::new(self.muster(answers, cycle)?))),
            Stage::Begin => (Stage::Freeze, Order::Freeze),
            Stage::Freeze => {
                let clock =
                    |answer| if let Answer::Frozen(clock) = answer { Some(clock) } else { None };
                self.clock = answers.into_values().filter_map(clock).max().unwrap_or_default();
                (Stage::Report, Order::Report)
            }
            // A host that has joined meanwhile may have been given references.
            Stage::Report if newest_epoch(site) > self.map.epoch => return Err(Ending::Failed),
            Stage::Report => {
                self.findings = census.take(self.id, &self.present, &reports(answers)?);
                self.findings.sweeps.values_mut().for_each(|sweep| sweep.clock = self.clock);
                mark(Shade::Bright, BTreeMap::new())
            }
            // A node that was idle at its look may since have been sent more to mark.
            Stage::Mark(shade, seen) if *seen != answers && Rule::MarkingEndsEverywhere.kept() => {
                mark(*shade, answers)
            }
            Stage::Mark(Shade::Bright, _) => {
                mark(Shade::Dim(self.findings.horizon), BTreeMap::new())
            }
            Stage::Mark(Shade::Dim(_), _) => (Stage::Sweep, Order::Sweep(Box::default())),
            Stage::Sweep => return Err(Ending::Finished),
        })
    }

    fn muster(
        &mut self,
        answers: BTreeMap<NodeId, Answer>,
        cycle: &mut Cycle,
    ) -> Result<Cast, Ending> {
        let (mut leaders, mut cycles) = (BTreeMap::new(), BTreeSet::new());
        for (node, answer) in answers {
            let Answer::Present { life, machine, leads, newest, cycle } = answer else {
                return Err(Ending::Failed);
            };
            if newest >= self.id {
                return Err(Ending::Superseded(newest));
            }
            cycles.extend(cycle);
            self.present.nodes.insert(node, (life, machine));
            for (host, term) in
                leads.into_iter().filter(|(host, _)| self.map.hosts.contains_key(host))
            {
                let best = leaders.entry(host).or_insert((term, node));
                *best = (term, node).max(*best);
            }
        }
        // Its report proves that this node leads it still, and so knows of every host.
        if !leaders.contains_key(&HostId::DIRECTORY) {
            return Err(Ending::Failed);
        }
        let (hosts, members) = (self.map.hosts.keys().copied(), self.map.members.keys().copied());
        self.present.absent_hosts =
            hosts.clone().filter(|host| !leaders.contains_key(host)).collect();
        let last_host = hosts.max().unwrap_or_default();
        let led =
            (0..=last_host.0).map(HostId).map(|host| (host, leaders.get(&host).map(|it| it.1)));
        Ok(Cast {
            moved: led.filter(|(host, leader)| *leader != Some(NodeId(host.0))).collect(),
            last_host,
            cycle: cycle.choose(cycles, self.id, self.began),
            terms: leaders.iter().map(|(&host, &(term, _))| (host, term)).collect(),
            absent_nodes: members.filter(|node| !self.present.nodes.contains_key(node)).collect(),
        })
    }
}

fn reports(answers: BTreeMap<NodeId, Answer>) -> Result<BTreeMap<NodeId, Report>, Ending> {
    let report = |(node, answer)| match answer {
        Answer::Report(report) => Ok((node, *report)),
        _ => Err(Ending::Failed),
    };
    answers.into_iter().map(report).collect()
}

/// Of the map in the directory itself, which the node's own may lag.
fn newest_epoch(site: &mut Site) -> u64 {
    let Some((_, step)) = site.reign(HostId::DIRECTORY) else { return u64::MAX };
    match step.speculative.state().cell(ClusterMap::KEY).map(|cell| &cell.content) {
        Some(Content::Value(value)) => {
            frame::decode::<ClusterMap>(value.bytes()).map_or(0, |map| map.epoch)
        }
        _ => 0,
    }
}
