//! Messages on their way to other nodes.
//!
//! The cost of sending is per packet, not per message. So a message that nothing is waiting for
//! stays here until a packet goes to the same node anyway, or until it has waited long enough. The
//! failure detector's measurements travel in those packets too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_io::disk::DiskJob;
use tessel_wire::host::Reply;
use tessel_wire::leisure::Leisure;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{ClusterMap, HostId, NodeId, Predecessors, Runs};

use super::Effect;
use crate::packets::{PacketCounts, PacketKind};
use crate::{rules, timing};

const TICK_US: u64 = timing::HEARTBEAT.as_micros() as u64;

#[derive(Default)]
pub struct Outbox {
    ready: Vec<Effect>,
    lingering: BTreeMap<NodeId, (Time, Vec<PeerMessage>)>,
    /// A time no later than when the first waiting message is due.
    due: Option<Time>,
    map: Option<Arc<ClusterMap>>,
    pub sent: PacketCounts,
}

impl Outbox {
    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.ready.push(Effect::Peer(to, message));
    }

    /// In a cluster that `is_large`, two nodes seldom exchange packets, so some messages wait far longer.
    pub fn send_later(&mut self, to: NodeId, message: PeerMessage, is_large: bool, now: Time) {
        let due = match long_linger(&message).filter(|_| is_large) {
            // These fall due on a tick, when the node is awake anyway.
            Some(linger) => now + linger - Duration::from_micros((now + linger).0 % TICK_US),
            None => now + timing::LINGER,
        };
        self.due = Some(self.next_timer().min(due));
        let (first_due, messages) = self.lingering.entry(to).or_insert((due, Vec::new()));
        *first_due = due.min(*first_due);
        messages.push(message);
    }

    pub fn save(&mut self, map: Arc<ClusterMap>) {
        self.map = Some(map);
    }

    pub fn save_runs(&mut self, runs: Runs) {
        self.ready.push(Effect::Disk(DiskJob::Runs(runs)));
    }

    pub fn save_predecessors(&mut self, predecessors: Predecessors) {
        self.ready.push(Effect::Disk(DiskJob::Predecessors(predecessors.into())));
    }

    pub fn discard(&mut self, host: HostId) {
        self.ready.push(Effect::Disk(DiskJob::Discard(host)));
    }

    /// Adds the messages that are ready to `effects`. The effects from index `first` on are about
    /// to be carried out.
    pub fn flush(
        &mut self,
        detector: &mut Detector,
        now: Time,
        effects: &mut Vec<Effect>,
        first: usize,
    ) {
        if let Some(map) = self.map.take() {
            // The map goes first, because it has the addresses of new peers and the hosts of new
            // replicas.
            effects.insert(first, Effect::Disk(DiskJob::Map(map)));
        }
        effects.append(&mut self.ready);
        let mut packets = Packets::default();
        detector.take_due().into_iter().for_each(|to| packets.add(to, PacketKind::Ping, false));
        for effect in &effects[first..] {
            if let Effect::Peer(to, message) = effect {
                packets.add(*to, PacketKind::of(message), is_last_word(message));
            }
        }
        if self.due.is_some_and(|due| due <= now) {
            let dues = self.lingering.iter().map(|(&to, &(due, _))| (to, due));
            let overdue = dues.clone().filter(|&(_, due)| due <= now);
            overdue.for_each(|(to, _)| packets.add(to, PacketKind::Tidying, false));
            self.due = dues.map(|(_, due)| due).filter(|&due| now < due).min();
        }
        for (to, kind, only_answers) in packets.0 {
            self.sent.add(kind);
            detector.budget.earn(u32::from(!kind.is_suspicion()));
            let lingering = self.lingering.remove(&to).map(|(_, all)| all).unwrap_or_default();
            let timing = match only_answers && lingering.is_empty() {
                true => detector.stamp_last_word(to, now),
                false => detector.stamp(to, now),
            };
            let messages = lingering.into_iter().chain(timing.map(PeerMessage::Timing));
            effects.extend(messages.map(|message| Effect::Peer(to, message)));
        }
    }

    pub fn next_timer(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }
}

/// The packets of one turn, by receiver. Each has its first kind, and whether all of it is a follower's answers.
#[derive(Default)]
struct Packets(Vec<(NodeId, PacketKind, bool)>);

impl Packets {
    fn add(&mut self, to: NodeId, kind: PacketKind, is_answer: bool) {
        match self.0.binary_search_by_key(&to, |it| it.0) {
            Ok(at) => self.0[at] = (to, kind.min(self.0[at].1), is_answer && self.0[at].2),
            Err(at) => self.0.insert(at, (to, kind, is_answer)),
        }
    }
}

/// How long the message may wait in a large cluster, if that is longer than in a small one.
fn long_linger(message: &PeerMessage) -> Option<Duration> {
    let linger = match message {
        PeerMessage::ToHost(it) if it.id.leisure() == Leisure::Forgetting => timing::TIDYING_LINGER,
        PeerMessage::FromHost(it) if it.reply == Reply::Done => match it.id.leisure() {
            Leisure::None => return None,
            Leisure::Decision => timing::TIDYING_LINGER,
            Leisure::Forgetting => timing::LAST_WORD_LINGER,
        },
        _ => return None,
    };
    rules::TidyingWaitsForPackets.kept().then_some(linger)
}

/// Whether this is a follower's answer to its leader, or a leader's pulse. The receiver may then send nothing for longer
/// than the failure detector waits, so its silence means nothing.
fn is_last_word(message: &PeerMessage) -> bool {
    let PeerMessage::Replica(_, Message::Linked { body, .. }) = message else { return false };
    matches!(
        body,
        Body::Alive
            | Body::Appended { .. }
            | Body::Checked { .. }
            | Body::Slowness { .. }
            | Body::Conditions(_)
            | Body::Tempo(_)
    )
}
