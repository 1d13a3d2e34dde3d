//! Links of limited speed. Messages pass through the shipped [`Pieces`]. Every frame takes time to
//! send, and must respect the real size limit. A reassembled message then enters the network, which
//! adds latency and faults.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_base::pieces::Pieces;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{NodeId, frame, limits};

use super::{Event, World};
use crate::dice::us;

/// Both ends of every link.
#[derive(Default)]
pub struct Ends {
    /// Indexed by the end's node, and then by its peer.
    ends: BTreeMap<(NodeId, NodeId), End>,
    /// How many times each node has started.
    starts: BTreeMap<NodeId, u32>,
    /// How many times the link between each pair of nodes has broken, by the lower node first.
    breaks: BTreeMap<(NodeId, NodeId), u32>,
    /// The speeds, in Mbit/s, of the nodes that receive more slowly than the hardware allows.
    slowed: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
struct End {
    pieces: Pieces,
    /// When the last frame that was written will have left.
    busy_until: Time,
}

/// One frame on its way.
pub struct Frame {
    from: NodeId,
    to: NodeId,
    link: u32,
    body: Vec<u8>,
}

impl Ends {
    /// Ends the links of a node that is starting again, with whatever was waiting on them.
    pub fn reset(&mut self, node: NodeId) {
        *self.starts.entry(node).or_default() += 1;
        self.ends.retain(|&(from, to), _| from != node && to != node);
    }

    /// Ends a link that has broken, with whatever was waiting on it, as a driver does.
    pub fn break_link(&mut self, a: NodeId, b: NodeId) {
        *self.breaks.entry((a.min(b), a.max(b))).or_default() += 1;
        self.ends.remove(&(a, b));
        self.ends.remove(&(b, a));
    }

    fn of(&mut self, from: NodeId, to: NodeId) -> &mut End {
        self.ends.entry((from, to)).or_default()
    }

    /// Numbers the links between two nodes. A break, or a restart of either, makes a new one.
    fn link(&self, from: NodeId, to: NodeId) -> u32 {
        let breaks = self.breaks.get(&(from.min(to), from.max(to)));
        [from, to].iter().filter_map(|node| self.starts.get(node)).chain(breaks).sum()
    }
}

impl World {
    /// Slows every link towards `node`. The hardware must give links a speed.
    pub fn slow_links_to(&mut self, node: NodeId, mbit_per_second: u64) {
        self.ends.slowed.insert(node, mbit_per_second);
    }

    /// Sends a message over its link, at the link's speed if it has one.
    pub(super) fn transmit(&mut self, from: NodeId, to: NodeId, message: PeerMessage) {
        if self.hardware.mbit_per_second.is_none() {
            return self.send(from, to, message);
        }
        let mut bytes = Vec::new();
        let sent = self.ends.of(from, to).pieces.send(&message, &mut bytes);
        sent.expect("a simulated load does not overrun a link");
        self.write_frames(from, to, bytes);
    }

    pub(super) fn finish_frame(&mut self, Frame { from, to, link, body }: Frame) {
        if link != self.ends.link(from, to) {
            return;
        }
        let now = self.now();
        let whole = self.ends.of(to, from).pieces.receive(&body, now).expect("a frame decodes");
        // What a node had yet to send dies with it.
        if let Some(message) = whole.filter(|_| self.process(from).is_some()) {
            self.send(from, to, message);
        }
        self.write_frames(to, from, Vec::new());
    }

    /// Writes `bytes`, and whatever else the link has room for.
    fn write_frames(&mut self, from: NodeId, to: NodeId, mut bytes: Vec<u8>) {
        let (now, link) = (self.now(), self.ends.link(from, to));
        let speed = self.ends.slowed.get(&to).copied().or(self.hardware.mbit_per_second);
        let bits_per_us = speed.expect("only such a link has frames");
        let end = self.ends.of(from, to);
        end.pieces.poll(usize::MAX, now, &mut bytes);
        let mut rest = &bytes[..];
        while let Some(body) = frame::take_raw(&mut rest, limits::FRAME_BYTES).expect("it fits") {
            let takes = us((8 * body.len() as u64).div_ceil(bits_per_us));
            end.busy_until = end.busy_until.max(now) + takes;
            let frame = Frame { from, to, link, body: body.to_vec() };
            self.agenda.at(end.busy_until, Event::Frame(frame));
        }
    }
}
