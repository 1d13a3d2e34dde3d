//! Passing workers' reads on to the nodes that have the images.
//!
//! Only a few reads are on their way to each node, so their answers never crowd its link.

use std::collections::{BTreeMap, VecDeque};

use tessel_base::{ConnId, Time};
use tessel_wire::snapshot::{ImageAt, Message, Reply};
use tessel_wire::{HostId, NodeId, RequestId, limits};

use super::lost;
use super::post::{Caller, Post};
use crate::timing;

/// How many reads may be on their way to one node.
const WINDOW: usize = 16;

#[derive(Default)]
pub struct Reads(BTreeMap<NodeId, Line>);

/// The reads for one node. There is at least one.
struct Line {
    sent: BTreeMap<RequestId, Read>,
    /// The connections take turns, so a flood of reads delays only its sender.
    waiting: BTreeMap<ConnId, VecDeque<Read>>,
    last_served: ConnId,
    /// When the node last answered, or else when it was first asked.
    heard: Time,
    /// When to send again, after a break.
    paused_until: Option<Time>,
}

struct Read {
    caller: Caller,
    host: HostId,
    message: Message,
}

impl Reads {
    pub fn add(&mut self, caller: Caller, at: ImageAt, message: Message, post: &mut Post) {
        if !post.gateway.map().members.contains_key(&at.node) {
            return post.respond(caller, lost(at.host));
        }
        let line = self.0.entry(at.node).or_insert_with(|| {
            let (sent, waiting) = Default::default();
            Line { sent, waiting, last_served: caller.conn, heard: post.now, paused_until: None }
        });
        let waiting = line.waiting.entry(caller.conn).or_default();
        if waiting.len() >= limits::OPEN_REQUESTS {
            return post.refuse(caller, "requests", limits::OPEN_REQUESTS);
        }
        waiting.push_back(Read { caller, host: at.host, message });
        line.send(at.node, post);
    }

    pub fn on_reply(&mut self, from: NodeId, id: RequestId, reply: Reply, post: &mut Post) {
        let Some(line) = self.0.get_mut(&from) else { return };
        let Some(read) = line.sent.remove(&id) else { return };
        post.respond(read.caller, reply);
        line.heard = post.now;
        line.send(from, post);
        if line.is_idle() {
            self.0.remove(&from);
        }
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.0.retain(|_, line| {
            line.waiting.remove(&conn);
            !line.is_idle()
        });
    }

    pub fn on_handed_back(&mut self, from: NodeId, id: RequestId, now: Time) {
        if self.0.get(&from).is_some_and(|line| line.sent.contains_key(&id)) {
            self.on_broken_path(from, now);
        }
    }

    pub fn on_broken_path(&mut self, peer: NodeId, now: Time) {
        let Some(line) = self.0.get_mut(&peer) else { return };
        for read in std::mem::take(&mut line.sent).into_values() {
            line.waiting.entry(read.caller.conn).or_default().push_front(read);
        }
        line.paused_until = Some(now + timing::PUT_OFF_PAUSE);
    }

    pub fn poll(&mut self, post: &mut Post) {
        let now = post.now;
        for (_, line) in self.0.extract_if(.., |_, line| line.deadline() <= now) {
            let reads = line.sent.into_values().chain(line.waiting.into_values().flatten());
            reads.for_each(|read| post.respond(read.caller, lost(read.host)));
        }
        for (&node, line) in &mut self.0 {
            line.paused_until.take_if(|until| *until <= now);
            line.send(node, post);
        }
    }

    pub fn next_timer(&self) -> Time {
        let next = |line: &Line| line.paused_until.unwrap_or(Time::NEVER).min(line.deadline());
        self.0.values().map(next).fold(Time::NEVER, Time::min)
    }
}

impl Line {
    fn send(&mut self, node: NodeId, post: &mut Post) {
        while self.paused_until.is_none()
            && self.sent.len() < WINDOW
            && let Some(read) = self.next_in_turn()
        {
            self.sent.insert(post.ask(node, read.host, read.message.clone()), read);
        }
    }

    fn next_in_turn(&mut self) -> Option<Read> {
        let later = self.waiting.range(self.last_served..).find(|it| *it.0 != self.last_served);
        self.last_served = *later.or(self.waiting.first_key_value())?.0;
        let reads = self.waiting.get_mut(&self.last_served)?;
        let read = reads.pop_front();
        if reads.is_empty() {
            self.waiting.remove(&self.last_served);
        }
        read
    }

    fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.waiting.is_empty()
    }

    fn deadline(&self) -> Time {
        self.heard + timing::IMAGE_LOST_AFTER
    }
}
