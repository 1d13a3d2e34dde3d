//! Messages between nodes. They may be lost, delayed and reordered, but are never delivered twice.
//!
//! As over TCP, a message is lost only when its link breaks. Nodes learn of the break as late as a
//! driver may tell them, which is when a later message gets through. A long overdue message also
//! breaks its link, and may still arrive afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_io::Input;
use tessel_wire::host::{Reply, Request, ToHost, Vote};
use tessel_wire::log::{Configuration, Entry, Mutation};
use tessel_wire::peer::{Carried, PeerMessage};
use tessel_wire::reclaim::{self, Body};
use tessel_wire::replica;
use tessel_wire::{NodeId, Refusal, Timestamp, frame};

use super::{Event, World};
use crate::dice::ms;

/// A message on its way.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub message: PeerMessage,
    /// A serial number within the run.
    number: u64,
}

/// A connection that has not delivered a message for this long has been replaced.
const OVERDUE: Duration = ms(200);

/// How badly every link behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that it is late.
    pub lateness: f64,
    /// How late it may be.
    pub delay: Duration,
    /// If set, only the messages of this protocol step are affected.
    pub only: Option<&'static str>,
    /// Requests lose the clock that they carry, so hosts' clocks drift apart. Carrying the clock is
    /// only an optimisation, and would otherwise hide a missing rule that raises a clock.
    pub muffles_clocks: bool,
}

type Filter = Box<dyn Fn(&Packet) -> bool>;

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// Nothing passes from the first node of a pair to the second.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The machines that are cut off as a whole, so that their workers find no better node.
    pub isolated: BTreeSet<NodeId>,
    /// How much longer each message to or from a node takes.
    pub slow_links: FxHashMap<NodeId, Duration>,
    /// And each message between these nodes and the others.
    pub slow_uplink: (Vec<NodeId>, Duration),
    pub filters: Vec<Filter>,
    pub held: Vec<Packet>,
    /// The second node of each pair has missed a message from the first, and does not yet know.
    pub gaps: BTreeSet<(NodeId, NodeId)>,
    /// The second node of each pair has hung up on the first, which does not yet know.
    hang_ups: BTreeSet<(NodeId, NodeId)>,
    /// The numbers of the messages that are late or held back, and have not arrived.
    delayed: BTreeSet<u64>,
    sent: u64,
    /// When the last punctual message on each link arrives.
    last: FxHashMap<(NodeId, NodeId), Time>,
}

impl Network {
    pub fn heal(&mut self) {
        self.cuts.clear();
        self.isolated.clear();
    }
}

impl Packet {
    /// What the gateway asks, if it is a request to a host.
    pub fn request(&self) -> Option<&Request> {
        if let PeerMessage::ToHost(message) = &self.message { Some(&message.request) } else { None }
    }

    /// What the host says, if it is a host's reply.
    pub fn reply(&self) -> Option<&Reply> {
        if let PeerMessage::FromHost(message) = &self.message { Some(&message.reply) } else { None }
    }

    /// What a collector asks, if it is such a request.
    pub fn collecting(&self) -> Option<&reclaim::Request> {
        match &self.message {
            PeerMessage::Reclaim(reclaim::Message { body: Body::Request(_, request), .. }) => {
                Some(request)
            }
            _ => None,
        }
    }

    /// The body of a message between two linked replicas, if it is one.
    pub fn body(&self) -> Option<&replica::Body> {
        match &self.message {
            PeerMessage::Replica(_, replica::Message::Linked { body, .. }) => Some(body),
            _ => None,
        }
    }

    /// The configurations among the entries that it carries.
    pub fn configurations(&self) -> impl Iterator<Item = Configuration> {
        let entries = match self.body() {
            Some(replica::Body::Append { entries, .. }) => &entries[..],
            _ => &[],
        };
        entries.iter().filter_map(configuration_in)
    }

    /// The protocol step that the message belongs to, if a fault there could do harm.
    fn moment(&self) -> Option<&'static str> {
        if let PeerMessage::Reclaim(_) = &self.message {
            return match self.collecting()? {
                reclaim::Request::Examine(..) => Some("sent: examine"),
                reclaim::Request::Roots(..) => Some("sent: ask for roots"),
                reclaim::Request::Validate(..) => Some("sent: validate"),
                reclaim::Request::Sweep(_) => Some("sent: sweep"),
                _ => None,
            };
        }
        if self.configurations().next().is_some() {
            return Some("sent: configuration");
        }
        Some(match (self.request(), self.reply()) {
            (Some(Request::Commit(proposal) | Request::Prepare(proposal)), _)
                if proposal.hosts.len() > 1 =>
            {
                "sent: prepare"
            }
            (Some(Request::CommitLast(..)), _) => "sent: a decider's part",
            (Some(Request::Commit(_)), _) => "sent: one-host commit",
            (Some(Request::QueryAndFence(_)), _) => "sent: status query",
            (Some(Request::Decide(..)), _) => "sent: decision",
            (Some(Request::Forget(_)), _) => "sent: forget",
            (Some(Request::Watch(_)), _) => "sent: watch",
            (_, Some(Reply::Vote(Vote::Yes(_) | Vote::YesWithoutJobs(_)))) => "sent: yes",
            (_, Some(Reply::Vote(Vote::Committed(_)) | Reply::Returned(_))) => "sent: committed",
            (_, Some(Reply::Vote(Vote::No(Refusal::NotEnrolled)))) => "sent: not enrolled",
            (_, Some(Reply::Vote(Vote::Absent))) => "sent: absent",
            (_, Some(Reply::News(news))) if news.changes.is_empty() => "sent: new leader",
            (_, Some(Reply::News(_))) => "sent: news",
            (_, Some(Reply::Unknown)) => "sent: deposed, unknown",
            (_, Some(Reply::Undecided(..))) => "sent: undecided",
            (_, Some(Reply::Holding(_))) => "sent: holding",
            (_, Some(Reply::Busy)) => "sent: busy",
            _ => return None,
        })
    }
}

/// The configuration that `entry` holds, if it is such an entry.
pub(super) fn configuration_in(entry: &Entry) -> Option<Configuration> {
    let data = Some(&entry.data).filter(|data| data.len() < 32)?;
    match frame::decode::<Vec<Mutation>>(data).as_deref() {
        Ok([Mutation::Configuration(it)]) => Some(Configuration::clone(it)),
        _ => None,
    }
}

impl World {
    pub(super) fn send(&mut self, from: NodeId, to: NodeId, mut message: PeerMessage) {
        if self.hardware.encodes {
            message = frame::decode(&frame::encode(&message)).expect("a message decodes");
        }
        if let (PeerMessage::ToHost(request), true) =
            (&mut message, self.network.weather.muffles_clocks)
        {
            request.clock = Timestamp::NEVER;
        }
        if let PeerMessage::Replica(host, replica::Message::Linked { term, body, .. }) = &message
            && let replica::Body::Append { .. }
            | replica::Body::Preload(tessel_wire::preload::Message::Append { .. }) = body
        {
            self.history.borrow_mut().led(*host, *term, self.now());
        }
        self.network.sent += 1;
        let packet = Packet { from, to, message, number: self.network.sent };
        let moment = packet.moment();
        if let Some(moment) = moment {
            self.sight(moment, from, to);
        }
        if self.network.filters.iter().any(|holds| holds(&packet)) {
            self.delay(&packet);
            return self.network.held.push(packet);
        }
        let spared = self.network.weather.only.is_some_and(|only| moment != Some(only));
        let Weather { loss, lateness, delay, .. } =
            if spared { Weather::default() } else { self.network.weather };
        if self.network.cuts.contains(&(from, to)) || self.dice.chance(loss) {
            self.network.gaps.insert((from, to));
            return self.trace.note(self.now(), format_args!("lost {packet:?}"));
        }
        let now = self.now();
        let mut arrives = self.occupancy.send(from, to, self.hardware.costs, now) + self.latency();
        for end in [from, to] {
            arrives = arrives + self.network.slow_links.get(&end).copied().unwrap_or_default();
        }
        let (rack, extra) = &self.network.slow_uplink;
        if rack.contains(&from) != rack.contains(&to) {
            arrives = arrives + *extra;
        }
        if self.dice.chance(lateness) {
            self.delay(&packet);
            arrives = arrives + self.dice.span(ms(1), delay);
        } else if !self.hardware.reorders {
            arrives = arrives.max(self.network.last.get(&(from, to)).copied().unwrap_or_default());
            self.network.last.insert((from, to), arrives);
        }
        self.agenda.at(arrives, Event::Packet(packet));
    }

    pub(super) fn latency(&mut self) -> Duration {
        self.dice.span(self.hardware.latency / 2, self.hardware.latency)
    }

    fn delay(&mut self, &Packet { from, to, number, .. }: &Packet) {
        self.network.delayed.insert(number);
        self.agenda.after(OVERDUE, Event::Overdue { from, to, number });
    }

    pub(super) fn check_overdue(&mut self, from: NodeId, to: NodeId, number: u64) {
        if self.network.delayed.remove(&number) {
            self.network.gaps.insert((from, to));
        }
    }

    pub(super) fn deliver(&mut self, Packet { from, to, message, number }: Packet) {
        self.network.delayed.remove(&number);
        if self.process(to).is_none() {
            self.network.gaps.insert((from, to));
            return;
        }
        if let PeerMessage::Envelope(envelope) = &message
            && (envelope.to == to && envelope.from != from)
            && let Carried::ToHost(ToHost {
                request: Request::Commit(_) | Request::Prepare(_) | Request::CommitLast(..),
                ..
            }) = envelope.carried
        {
            self.probes.hit("commit relayed");
        }
        let has_gap = self.network.gaps.remove(&(from, to));
        if has_gap {
            self.ends.break_link(from, to);
        }
        if has_gap | self.network.hang_ups.remove(&(to, from)) {
            self.probes.hit("link broken");
            self.feed(to, Input::LinkBroken(from));
        }
        if has_gap {
            self.network.hang_ups.insert((from, to));
        }
        for (node, peer) in [(from, to), (to, from)] {
            let both_up = self.process(peer).is_some();
            if both_up && self.process(node).is_some_and(|process| process.linked.insert(peer)) {
                self.feed(node, Input::PeerLinked(peer));
            }
        }
        self.feed(to, Input::Peer(from, message));
    }
}
