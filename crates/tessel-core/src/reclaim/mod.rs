//! Reclaiming what no one can reach, by tracing the whole cluster again and again.
//!
//! ```text
//! Muster   who is there, and who leads what                          conductor
//! Begin    gateways stop forgetting the holds that workers drop      holds
//! Freeze   each host's leader keeps a clone of its variables         tracer
//! Report   gateways and hosts say who the holders are                census
//! Mark     bright from names and heard workers, dim from the rest    marker, courier
//! Sweep    bright stays, dim goes dormant, the rest is deleted       sweeper
//! ```
//!
//! Take any moment after the last freeze and before the first report. What is garbage then stays
//! garbage. Whatever is reachable then gets marked, because each reference on the way to it is in
//! a clone, or was stored after the freeze by a worker that held it after `Begin`. If that worker's
//! holds are not reported, the `census` knows that someone is silent, and sets a *horizon*:
//! everything born before it may be held, and is dim.
//!
//! A trace also drops the `outcomes` of commits whose workers are gone.
//!
//! Bright marks last for a *cycle* of several traces (`marker`). So a trace that meets a restart or a
//! failover is given up, but the next goes on from where it stopped. And once a large heap has been
//! marked, the other traces of its cycle scan only what has changed. Time decides
//! when a variable leaves memory, but never whether it may be deleted.

mod census;
mod conductor;
mod courier;
mod effort;
mod holds;
mod marker;
mod outcomes;
mod sweeper;
mod tracer;
mod why;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::{Body, Cast, Message, Progress, TraceId};
use tessel_wire::{HostId, NodeId, SessionId, VarId};

use self::conductor::Conductor;
pub(crate) use self::holds::{Holds, Statement};
pub use self::outcomes::Retention;
use self::tracer::Tracer;
use crate::disk::DiskJob;
use crate::gateway::Gateway;
use crate::host::{Leader, Step};
use crate::io::Effect;
use crate::node::HostCopy;
use crate::replica::Lead;
use crate::rules::Rule;
use crate::{Time, timing};

/// The time from one trace to the next. Every other interval follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace(pub Duration);

impl Default for Pace {
    fn default() -> Self {
        Self(Duration::from_secs(20))
    }
}

impl Pace {
    /// Any quicker, and a trace would give up on a node for one slow flush.
    pub const QUICKEST: Self = Self(Duration::from_millis(100));

    /// How often a worker that holds references speaks.
    pub fn heartbeat(self) -> Duration {
        self.0 / 2
    }

    /// After this long without a word from it, what only it holds goes dormant.
    pub fn silence(self) -> Duration {
        self.0 * 3
    }

    /// How often a host's replicas compare their states.
    pub fn consistency_period(self) -> Duration {
        self.0 * 3
    }

    fn resend(self) -> Duration {
        (self.0 / 10).min(timing::MAX_BACKOFF)
    }

    /// How long a node may leave an order unanswered before it is left out, or ends the trace.
    fn patience(self) -> Duration {
        self.resend() * 15
    }

    /// From a trace that failed to the next.
    fn retry(self) -> Duration {
        self.0 / 10
    }
}

/// The parts of a node that a trace works on.
pub(crate) struct Site<'a> {
    pub gateway: &'a mut Gateway,
    pub copies: &'a mut BTreeMap<HostId, HostCopy>,
    pub now: Time,
}

impl Site<'_> {
    fn pace(&self) -> Pace {
        self.gateway.holds().pace
    }

    /// A host's leader, if it is here and takes mutations.
    fn reign(&mut self, host: HostId) -> Option<(&mut Leader, Step<'_>)> {
        self.copies.get_mut(&host)?.reign(self.now)
    }
}

/// Variables to go through a few at a time.
pub(crate) type Vars = Box<dyn Iterator<Item = VarId> + Send>;

/// Messages for other nodes, or for this one.
#[derive(Default)]
struct Outbox(Vec<(NodeId, Message)>);

impl Outbox {
    fn send(&mut self, to: NodeId, trace: TraceId, body: Body) {
        self.0.push((to, Message { trace, body }));
    }
}

/// The node that has frozen `host`, if any has.
fn leader_in(cast: &Cast, host: HostId) -> Option<NodeId> {
    match cast.moved.binary_search_by_key(&host, |(host, _)| *host) {
        Ok(at) => cast.moved[at].1,
        Err(_) => (host <= cast.last_host).then_some(NodeId(host.0)),
    }
}

/// The term of the leader that has frozen `host`, if any has.
fn term_in(cast: &Cast, host: HostId) -> Option<tessel_wire::Term> {
    cast.terms.binary_search_by_key(&host, |(host, _)| *host).ok().map(|at| cast.terms[at].1)
}

/// One node's part of reclaiming.
pub(crate) struct Reclaimer {
    me: NodeId,
    pub retention: Retention,
    tracer: Tracer,
    /// While this node leads the directory.
    conductor: Option<Conductor>,
    inbox: VecDeque<(NodeId, Message)>,
}

impl Reclaimer {
    /// `life` must be drawn afresh at every start.
    pub fn new(me: NodeId, life: u64) -> Self {
        Self {
            me,
            retention: Retention::default(),
            tracer: Tracer::new(me, life),
            conductor: None,
            inbox: VecDeque::new(),
        }
    }

    /// Offers to find out whether the processes of this machine still exist.
    pub fn set_machine(&mut self, machine: String) {
        self.tracer.machine = machine;
    }

    /// To be told of every message from another node, of whatever kind.
    pub fn note_contact(&mut self, node: NodeId) {
        self.tracer.note_contact(node);
    }

    pub fn note_dead(&mut self, session: SessionId) {
        self.tracer.dead.insert(session);
    }

    pub fn condemn(&mut self, machine: String) {
        self.tracer.condemn(machine);
    }

    pub fn handle(&mut self, from: NodeId, message: Message) {
        self.inbox.push_back((from, message));
    }

    pub fn poll(&mut self, site: &mut Site, effects: &mut Vec<Effect>) {
        // A hand-over may come to nothing. A second conductor in one term would repeat its numbers.
        let term = match site.copies.get(&HostId::DIRECTORY).map(|copy| copy.replica.lead()) {
            Some(Lead::Serving(term)) => Some(term),
            Some(Lead::Draining(term)) if Rule::OneConductorPerTerm.kept() => Some(term),
            _ => None,
        };
        if term != self.conductor.as_ref().map(Conductor::term) {
            self.conductor = term.map(|term| Conductor::new(term, self.retention, site));
        }
        let mut out = Outbox::default();
        loop {
            while let Some((from, message)) = self.inbox.pop_front() {
                self.deliver(from, message, site, &mut out, effects);
            }
            self.tracer.poll(site, &mut out);
            effects.extend(self.tracer.litter.drain(..).map(DiskJob::Dispose).map(Effect::Disk));
            if let Some(conductor) = &mut self.conductor {
                conductor.poll(site, &mut out);
            }
            for (to, message) in out.0.drain(..) {
                match to == self.me {
                    true => self.inbox.push_back((to, message)),
                    false => effects.push(Effect::Peer(to, PeerMessage::Reclaim(message))),
                }
            }
            if self.inbox.is_empty() {
                return;
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.tracer
            .next_timer()
            .min(self.conductor.as_ref().map_or(Time::NEVER, Conductor::next_timer))
    }

    pub fn progress(&self) -> Option<Progress> {
        self.conductor.as_ref().map(|conductor| conductor.progress.clone())
    }

    fn deliver(
        &mut self,
        sender: NodeId,
        Message { trace, body }: Message,
        site: &mut Site,
        out: &mut Outbox,
        effects: &mut Vec<Effect>,
    ) {
        match body {
            Body::Order { step, life, order } => {
                let suspects = self.tracer.obey((sender, trace, step), life, order, site, out);
                effects.extend(suspects.into_iter().map(Effect::Suspect));
            }
            Body::Answer { step, answer } => {
                if let Some(conductor) = &mut self.conductor {
                    conductor.hear(sender, (trace, step), answer, site.now);
                }
            }
            Body::Errand { from, to, number, errand } if to == self.me => {
                self.tracer.run_errand(trace, (from, sender), number, errand, out);
            }
            Body::Errand { from, to, .. } if from == sender => out.send(to, trace, body),
            Body::Errand { .. } => {}
        }
    }
}
