//! The snapshots that this node's workers have asked for, or have open.
//!
//! The node renews a reader's leases for as long as its connection and its lifetime last. If the
//! connection ends they are left to expire, so that the worker can resume at another node.
//!
//! A reader that names its hosts is a transaction's rerun, which can use locks instead. So it is refused
//! if its cut is slow to come.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_wire::snapshot::{Cut, Failure, Message, Reply, Scope};
use tessel_wire::{NodeId, Priority, RequestId, limits};

use super::covers;
use super::post::{Caller, Post};
use crate::timing;

type Reader = (ConnId, Priority);

#[derive(Default)]
pub struct Readers {
    opening: BTreeMap<Reader, Opening>,
    /// The reader that each unanswered [`Message::Open`] is for.
    asked: BTreeMap<RequestId, Reader>,
    open: BTreeMap<Reader, Open>,
    due: Option<Time>,
}

struct Opening {
    /// It is `None` once the caller has been refused.
    caller: Option<Caller>,
    refused_at: Time,
    scope: Scope,
    life_ms: u64,
    /// The node that has been asked for the cut, unless that request may have been lost.
    cutter: Option<NodeId>,
    request: RequestId,
    /// When the first host was last known to have a leader.
    led_at: Time,
}

struct Open {
    cut: Cut,
    renew_at: Time,
    ends: Time,
}

impl Readers {
    pub fn open(
        &mut self,
        caller: Caller,
        priority: Priority,
        (mut scope, life_ms): (Scope, u64),
        post: &mut Post,
    ) {
        let reader = (caller.conn, priority);
        self.close(reader, post);
        if self.is_full(caller.conn) {
            return post.refuse(caller, "snapshots", limits::OPEN_REQUESTS);
        }
        let mut refused_at = post.now + timing::RERUN_PATIENCE;
        if scope.needed.is_empty() {
            (scope.needed, refused_at) = (post.all_hosts(), Time::NEVER);
        }
        let (caller, request) = (Some(caller), RequestId::default());
        let opening =
            Opening { caller, refused_at, scope, life_ms, cutter: None, request, led_at: post.now };
        self.pursue(reader, opening, post);
    }

    pub fn resume(&mut self, reader: Reader, (cut, life_ms): (Cut, u64), post: &mut Post) {
        if !self.is_full(reader.0) {
            self.keep(reader, (cut, life_ms), post.now, post.now);
        }
    }

    pub fn close(&mut self, reader: Reader, post: &mut Post) {
        // The cut may be made all the same. Its lease then ends as soon as it is known.
        self.opening.entry(reader).and_modify(|opening| opening.life_ms = 0);
        if let Some(Open { cut, .. }) = self.open.remove(&reader) {
            tell_images(&cut, &Message::End(cut.id, reader.1), post);
        }
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.opening.retain(|reader, _| reader.0 != conn);
        self.asked.retain(|_, reader| reader.0 != conn);
        self.open.retain(|reader, _| reader.0 != conn);
    }

    pub fn on_broken_path(&mut self, peer: NodeId) {
        self.opening.values_mut().for_each(|it| _ = it.cutter.take_if(|node| *node == peer));
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.asked.contains_key(&id)
    }

    pub fn on_reply(&mut self, id: RequestId, reply: Reply, post: &mut Post) {
        let Some(reader) = self.asked.remove(&id) else { return };
        let Some(Opening { caller, life_ms, .. }) = self.opening.remove(&reader) else { return };
        if let Reply::Opened(cut) = &reply {
            self.keep(reader, (cut.clone(), life_ms), next_renewal(post), post.now);
        }
        if let Some(caller) = caller {
            post.respond(caller, reply);
        }
    }

    pub fn poll(&mut self, post: &mut Post) {
        let now = post.now;
        if self.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        for (reader, opening) in std::mem::take(&mut self.opening) {
            post.gateway.sound_out(opening.scope.needed[0], now);
            self.pursue(reader, opening, post);
        }
        for (reader, Open { cut, .. }) in self.open.extract_if(.., |_, it| it.ends <= now) {
            tell_images(&cut, &Message::End(cut.id, reader.1), post);
        }
        let mut renewals = BTreeMap::new();
        for (reader, Open { cut, renew_at, .. }) in &mut self.open {
            if *renew_at <= now {
                *renew_at = next_renewal(post);
                renewals.entry(cut.id).or_insert((&*cut, Vec::new())).1.push(reader.1);
            }
        }
        for (cut, readers) in renewals.into_values() {
            tell_images(cut, &Message::Keep(cut.id, readers), post);
            cut.images.iter().for_each(|image| _ = covers::renew(image.host, image.term, post));
        }
        if let Some(next) = self.open.values().map(|it| it.renew_at.min(it.ends)).min() {
            self.wake_at(next.max(now + timing::HEARTBEAT));
        }
    }

    pub fn next_timer(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Sees to it that the node which leads the reader's first host has been asked for a cut.
    fn pursue(&mut self, reader: Reader, mut opening: Opening, post: &mut Post) {
        let (host, now) = (opening.scope.needed[0], post.now);
        let refusal = Reply::Failed(Failure::Unreachable(host));
        if let Some(caller) = opening.caller.take_if(|_| opening.refused_at <= now) {
            opening.life_ms = 0;
            post.respond(caller, refusal.clone());
        }
        if let Some(leader) = post.gateway.sound_leader(host, now) {
            opening.led_at = now;
            if opening.cutter.replace(leader) != Some(leader) {
                self.asked.remove(&opening.request);
                opening.request =
                    post.ask(leader, host, Message::Open(reader.1, opening.scope.clone()));
                self.asked.insert(opening.request, reader);
            }
        } else if now - opening.led_at >= timing::UNREACHABLE_AFTER {
            self.asked.remove(&opening.request);
            return opening.caller.map_or((), |caller| post.respond(caller, refusal));
        }
        self.opening.insert(reader, opening);
        self.wake_at(now + timing::HEARTBEAT);
    }

    fn keep(&mut self, reader: Reader, (cut, life_ms): (Cut, u64), renew_at: Time, now: Time) {
        let ends = now + Duration::from_millis(life_ms);
        self.open.insert(reader, Open { cut, renew_at, ends });
        self.wake_at(renew_at.min(ends));
    }

    fn is_full(&self, conn: ConnId) -> bool {
        fn count<T>(all: &BTreeMap<Reader, T>, conn: ConnId) -> usize {
            all.range((conn, Priority::default())..).take_while(|it| it.0.0 == conn).count()
        }
        self.opening.len() + self.open.len() >= limits::OPEN_REQUESTS
            && count(&self.opening, conn) + count(&self.open, conn) >= limits::OPEN_REQUESTS
    }

    fn wake_at(&mut self, time: Time) {
        self.due = Some(self.next_timer().min(time));
    }
}

fn next_renewal(post: &Post) -> Time {
    post.now + post.gateway.holds().pace.snapshot_lease() / 6
}

fn tell_images(cut: &Cut, message: &Message, post: &mut Post) {
    for image in &cut.images {
        if post.gateway.map().members.contains_key(&image.node) {
            post.tell(image.node, image.host, message.clone());
        }
    }
}
