//! A node's three parts in snapshots.
//!
//! - For its own workers, it asks for cuts, passes on reads and renews leases (`readers`, `reads`).
//! - For any node's readers, it makes [cuts](tessel_hosted::cut) (`cutter`). Readers turn to the node
//!   that leads the first of their hosts, so those that wait together share one cut.
//! - It answers reads from its replicas' images, a little in each turn of the event loop (this file).
//!   Scans give way to commits (`scans`). It has later leaders keep what the images refer to (`covers`).
//!
//! An image stays at the node that took it, even if its replica moves away. So these messages go to
//! nodes, and not through the gateway's search for leaders.

mod covers;
mod cutter;
mod post;
mod readers;
mod reads;
mod scans;

use std::collections::VecDeque;

use tessel_base::{ConnId, Time};
use tessel_gateway::Outgoing;
use tessel_host::Owner;
use tessel_hosted::cut::Images;
use tessel_io::Effect;
use tessel_wire::backup::Order;
use tessel_wire::host::{self, FromHost, ToHost};
use tessel_wire::snapshot::{CutId, Failure, Message, Read, Reply, Request};
use tessel_wire::worker::{self, FromWorker};
use tessel_wire::{HostId, NodeId};

use self::covers::Covers;
use self::cutter::Cutter;
pub use self::post::is_for_snapshots;
use self::post::{Asker, Caller, Ids, Post};
use self::readers::Readers;
use self::reads::Reads;
use self::scans::Scans;
use super::Node;

/// A turn answers no further read once its answers have this many bytes.
const BYTES_PER_TURN: usize = 64 << 10;
/// What each answer counts as, at the least.
const MIN_ANSWER_BYTES: usize = 1 << 10;

/// See the [module](self).
pub struct Snapshots {
    ids: Ids,
    parts: Parts,
    /// The messages that the node has yet to pass on.
    pub out: Vec<Outgoing>,
    /// The reads of this node's images that wait for a turn, and those that wait for the disk.
    asked: VecDeque<Asked>,
    stalled: Vec<Asked>,
    scans: Scans<Asked>,
    covers: Covers,
    /// The orders that [wait for decisions](tessel_hosted::HostedReplica::must_wait).
    settling: Vec<(Asker, CutId, Order)>,
    pub settling_backups: Vec<(ConnId, FromWorker)>,
    /// The images of replicas that have been discarded, for as long as they have readers.
    detached: Vec<(HostId, Images)>,
}

#[derive(Default)]
struct Parts {
    readers: Readers,
    reads: Reads,
    cutter: Cutter,
}

type Asked = (Asker, CutId, Read);

impl Snapshots {
    pub fn new(seed: u64) -> Self {
        let (parts, out, asked, stalled, covers, settling, detached) = Default::default();
        Self {
            ids: Ids::new(seed),
            parts,
            out,
            asked,
            stalled,
            scans: Scans::new(),
            covers,
            settling,
            settling_backups: Vec::new(),
            detached,
        }
    }

    pub fn note_commit(&mut self) {
        self.scans.note_commit();
    }

    /// Takes over the images of a replica that is about to be discarded.
    pub fn inherit(&mut self, host: HostId, images: &mut Images) {
        self.detached.extend(images.detach().map(|images| (host, images)));
        self.handle_fetched();
    }

    pub fn handle_left(&mut self, conn: ConnId) {
        self.parts.readers.on_left(conn);
        self.parts.reads.on_left(conn);
        self.settling_backups.retain(|it| it.0 != conn);
    }

    pub fn handle_broken_path(&mut self, peer: NodeId, now: Time) {
        self.parts.readers.on_broken_path(peer);
        self.parts.reads.on_broken_path(peer, now);
        self.parts.cutter.on_broken_path(peer, now);
    }

    pub fn handle_fetched(&mut self) {
        self.asked.extend(self.stalled.drain(..));
    }

    pub fn next_timer(&self) -> Time {
        let Parts { readers, reads, cutter } = &self.parts;
        let serve_at = if self.asked.is_empty() { Time::NEVER } else { Time(0) };
        let sweeps = self.detached.iter().map(|(_, images)| images.next_timer());
        let serve_at = sweeps.fold(serve_at.min(self.scans.next_timer()), Time::min);
        let serve_at = serve_at.min(self.covers.next_timer());
        serve_at.min(readers.next_timer()).min(reads.next_timer()).min(cutter.next_timer())
    }
}

impl Node {
    /// Takes in a worker's [`worker::Request::Snapshot`].
    pub(super) fn handle_reader(&mut self, conn: ConnId, message: FromWorker, now: Time) {
        if !self.gateway.check(conn, &message, now) {
            return;
        }
        let worker::Request::Snapshot(reader, request) = message.request else { return };
        let caller = Caller { conn, id: message.id };
        let (Parts { readers, reads, .. }, mut post) = self.snapshot_parts(now);
        match *request {
            Request::Open { scope, life_ms } => {
                readers.open(caller, reader, (scope, life_ms), &mut post)
            }
            Request::Resume { cut, life_ms } => {
                readers.resume((conn, reader), (cut, life_ms), &mut post)
            }
            Request::Close => readers.close((conn, reader), &mut post),
            Request::Read(cut, at, read) => {
                reads.add(caller, at, Message::Read(cut, reader, read), &mut post)
            }
        }
    }

    /// Takes in a node's [`host::Request::Snapshot`]. Commits may be waiting for it, so it does not
    /// queue behind other requests.
    pub(super) fn handle_snapshot_message(&mut self, from: NodeId, message: ToHost, now: Time) {
        let ToHost { host, id, request: host::Request::Snapshot(message), .. } = message else {
            return;
        };
        let asker = Asker { node: from, host, id };
        if let Message::Open(reader, scope) = *message {
            let (parts, mut post) = self.snapshot_parts(now);
            parts.cutter.add(asker, reader, scope, &mut post);
        } else if let Some(reply) = self.tell_replica(asker, *message, now) {
            self.snapshot_parts(now).1.reply(asker, reply);
        }
    }

    pub(super) fn handle_snapshot_reply(&mut self, from: NodeId, message: FromHost, now: Time) {
        if self.snapshots.covers.on_reply(message.id, &message.reply) {
            return;
        }
        let (Parts { readers, reads, cutter }, mut post) = self.snapshot_parts(now);
        match message.reply {
            reply if cutter.awaits(message.id) => cutter.on_reply(message.id, reply, &mut post),
            host::Reply::Snapshot(reply) if readers.awaits(message.id) => {
                readers.on_reply(message.id, *reply, &mut post)
            }
            host::Reply::Snapshot(reply) => reads.on_reply(from, message.id, *reply, &mut post),
            // The link had no room for a large request, and sent a probe in its place.
            _ => reads.on_handed_back(from, message.id, now),
        }
    }

    pub(super) fn poll_snapshots(&mut self, now: Time, effects: &mut Vec<Effect>) {
        if now < self.snapshots.next_timer() {
            return;
        }
        self.poll_covers(now);
        self.answer_reads(now);
        self.snapshots.detached.retain_mut(|(_, images)| {
            images.poll_leases(now, effects);
            images.next_timer() != Time::NEVER
        });
        let (Parts { readers, reads, cutter }, mut post) = self.snapshot_parts(now);
        readers.poll(&mut post);
        reads.poll(&mut post);
        cutter.poll(&mut post);
    }

    /// Carries out the orders whose wait for decisions is over.
    pub(super) fn settle_images(&mut self, now: Time) {
        for (conn, message) in std::mem::take(&mut self.snapshots.settling_backups) {
            self.handle_worker(conn, message, now);
        }
        for (asker, cut, order) in std::mem::take(&mut self.snapshots.settling) {
            if let Some(reply) = self.tell_replica(asker, Message::Order(cut, order), now) {
                self.snapshot_parts(now).1.reply(asker, reply);
            }
        }
    }

    fn poll_covers(&mut self, now: Time) {
        if now >= self.snapshots.covers.next_timer() {
            let mut covers = std::mem::take(&mut self.snapshots.covers);
            covers.prune(|host, cut| self.images(host, cut)?.kept_until(cut));
            covers.renew(&mut self.snapshot_parts(now).1);
            self.snapshots.covers = covers;
        }
    }

    /// A cover that was last renewed before this has ended. The rest of its life is left for the reader to
    /// tell the hosts of its handles.
    fn oldest_cover(&self, now: Time) -> Time {
        now - self.gateway.holds().pace.snapshot_lease() * 5 / 6
    }

    fn tell_replica(&mut self, asker: Asker, message: Message, now: Time) -> Option<Reply> {
        let until = now + self.gateway.holds().pace.snapshot_lease();
        let host = asker.host;
        match (message, self.replicas.get_mut(&host)) {
            (Message::Pace | Message::Order(..), None) => return Some(lost(host)),
            (Message::Pace, Some(hosted)) => return Some(hosted.pace(now)),
            (Message::Order(cut, order), Some(hosted)) => {
                if hosted.must_wait(Owner::Snapshot(cut), &order) {
                    self.snapshots.settling.push((asker, cut, order));
                    return None;
                }
                if let Order::Hold | Order::HoldAndTell = order {
                    let Some((leader, mut step)) = hosted.as_leader(now) else {
                        return Some(lost(host));
                    };
                    leader.participant().cover_images(until - now, &mut step);
                    self.snapshots.covers.begin((host, cut), leader.term(), now);
                }
                let report = hosted.obey(Owner::Snapshot(cut), order, now, &mut self.from_leaders);
                hosted.images().keep_for_cutter(cut, until);
                return Some(Reply::Report(report));
            }
            (Message::Abandon(cut), hosted) => hosted?.abandon_cut(Owner::Snapshot(cut), now),
            (Message::Keep(cut, readers), _) => self.images(host, cut)?.keep(cut, &readers, until),
            (Message::End(cut, reader), _) => self.images(host, cut)?.end_lease(cut, reader),
            (Message::Read(.., Read::DelayClock), hosted) => {
                let leader = hosted.and_then(|hosted| hosted.as_leader(now));
                let us = leader.map(|(leader, _)| leader.clocks().readings().delays_us);
                return Some(us.map_or(lost(host), |us| Reply::DelayClock { us }));
            }
            (Message::Read(cut, reader, read), _) => {
                let Some(images) = self.images(host, cut) else { return Some(lost(host)) };
                images.keep(cut, &[reader], until);
                match read {
                    Read::Scan(_) => self.snapshots.scans.push((asker, cut, read), now),
                    _ => self.snapshots.asked.push_back((asker, cut, read)),
                }
            }
            (Message::Open(..), _) => {}
        }
        None
    }

    /// The images among which a cut's image of `host` would be.
    fn images(&mut self, host: HostId, cut: CutId) -> Option<&mut Images> {
        match self.snapshots.detached.iter_mut().find(|it| it.0 == host && it.1.has(cut)) {
            Some((_, images)) => Some(images),
            None => Some(self.replicas.get_mut(&host)?.images()),
        }
    }

    fn answer_reads(&mut self, now: Time) {
        self.snapshots.scans.begin_turn(now);
        // Lookups come first, but a flood of them leaves each turn one page.
        let (mut bytes, mut page) = (0, self.snapshots.scans.pop(now));
        while let Some((asker, cut, read)) =
            self.snapshots.asked.pop_front_if(|_| bytes < BYTES_PER_TURN).or_else(|| page.take())
        {
            let reply = match self.images(asker.host, cut) {
                Some(images) => images.read(asker.host, cut, &read),
                None => Some(lost(asker.host)),
            };
            bytes += MIN_ANSWER_BYTES + reply.as_ref().map_or(0, Reply::weight);
            let is_covered =
                self.snapshots.covers.is_renewed_after((asker.host, cut), self.oldest_cover(now))
                    || !tessel_base::rules::ReferencesNeedCover.kept();
            match reply {
                Some(reply) if !is_covered && reply.has_refs() => {
                    self.snapshot_parts(now).1.reply(asker, lost(asker.host))
                }
                Some(reply) => self.snapshot_parts(now).1.reply(asker, reply),
                None => self.snapshots.stalled.push((asker, cut, read)),
            }
        }
    }

    fn snapshot_parts(&mut self, now: Time) -> (&mut Parts, Post<'_>) {
        let Snapshots { ids, parts, out, .. } = &mut self.snapshots;
        (parts, Post { node: self.id, gateway: &mut self.gateway, ids, out, now })
    }
}

fn lost(host: HostId) -> Reply {
    Reply::Failed(Failure::Lost(host))
}
