//! The links to other nodes: one connection a pair, made when there is first something to send,
//! or soon may be.
//!
//! - A message is encoded once, into one buffer, and a connection's buffer dies with it. So a
//!   message may be lost but is never sent twice.
//! - Whenever a message may have been lost, the core is told that the link broke. It repeats
//!   nothing otherwise.
//! - A peer has a link, or a dial, or neither. With neither, or with an idle link, it costs nothing.
//! - When two nodes dial each other at once, the lower node's dial wins if it has sent its hello,
//!   and otherwise the higher node's does. Neither side has sent a message by then.
//! - No link is made with a peer whose build is older than the map requires. That peer is told so
//!   when it dials.
//! - A peer dials only when it has no link, so its hello replaces the link that we have, unless the
//!   hello is the older of the two.
//! - A link that stalls, and can be made again at once, may be on a path that loses large packets, as
//!   one with a wrong MTU does. So for a while both ends send only small ones (compare RFC 4821).

use std::collections::BTreeSet;
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use rustc_hash::FxHashMap;
use tessel_base::timing;
use tessel_io::Input;
use tessel_tls::Identity;
use tessel_wire::format::Unsupported;
use tessel_wire::handshake::{Greeting, LinkId, Rejection};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{AddressClaim, ClusterId, ClusterMap, Format, NodeId};

use super::addresses::Addresses;
use super::closed_window::{self, Delivery};
use super::dial::{Dial, Dialler, Dials, Pacer, Progress};
use super::framing::Framing;
use crate::connection::{Broken, Connection};
use crate::mailbox::{Mail, Mailbox};
use crate::reactor::{Owner, Registry};
use crate::{NodeError, system};

const READ_BYTES: usize = 256 << 10;
/// The interval between dials that no message is waiting for. Every node may start to expect every
/// other at the same moment.
const DIAL_AHEAD_EVERY: Duration = Duration::from_millis(8);
/// No such dial starts while this many dials are under way, so a slow network sets the pace.
const FEW_DIALS: usize = 4;
/// A link that is made again within this long of a stall sends only small packets.
const PROMPT_RELINK: Duration = Duration::from_secs(1);
/// It then tries large ones again, which costs another stall if they are still lost. Small packets carry
/// far less, and most stalls are brief cuts, so the first try comes soon.
const FIRST_SMALL_SPELL: Duration = Duration::from_secs(2);
const MAX_SMALL_SPELL: Duration = Duration::from_secs(60);
/// A stall within this long of such a try makes the next spell four times as long.
const RELAPSE: Duration = Duration::from_secs(10);

/// A time for which the link to a peer sends only small packets.
#[derive(Clone, Copy)]
pub(super) struct SmallSpell {
    pub length: Duration,
    pub until: Instant,
}

impl SmallSpell {
    /// The spell that a stall begins. A stall during the `last` one was not caused by large packets.
    pub fn after(last: Option<Self>, now: Instant) -> Self {
        let length = match last {
            Some(last) if now < last.until => last.length,
            Some(last) if now < last.until + RELAPSE => MAX_SMALL_SPELL.min(4 * last.length),
            _ => FIRST_SMALL_SPELL,
        };
        Self { length, until: now + length }
    }
}

struct Link {
    connection: Connection,
    framing: Framing,
    /// The peer's id for this link.
    theirs: LinkId,
    /// Whether the peer is known to use this link. If not, it may be a dial that the peer had given
    /// up.
    confirmed: bool,
    /// The [`Dialler::stall_limit`] that the kernel was last told of.
    stall_limit: Duration,
    small_packets_until: Option<Instant>,
    /// Whether the kernel may have bytes left to send, and what the last review found.
    needs_review: bool,
    is_window_closed: bool,
    _high: Option<std::os::fd::OwnedFd>,
}

impl Link {
    fn new(mut connection: Connection, theirs: LinkId, confirmed: bool) -> Self {
        connection.keep_large_buffer();
        let _high = crate::system::fo('h').then(|| rustix::io::fcntl_dupfd_cloexec(connection.socket(), 3000).unwrap());
        Self {
            _high,
            connection,
            framing: Framing::new(),
            theirs,
            confirmed,
            stall_limit: Duration::ZERO,
            small_packets_until: None,
            needs_review: false,
            is_window_closed: false,
        }
    }
}

pub struct Links {
    dialler: Dialler,
    mailbox: Arc<Mailbox>,
    links: FxHashMap<NodeId, Link>,
    dials: Dials,
    pacer: Pacer,
    /// When the link to each peer stalled, if there has been none since.
    stalled: FxHashMap<NodeId, Instant>,
    /// The latest spell of small packets to each peer.
    small_spells: FxHashMap<NodeId, SmallSpell>,
    /// No dial is due before this.
    dials_due: Option<Instant>,
    /// Peers to dial ahead of need, and when the next may be.
    expected: BTreeSet<NodeId>,
    dial_ahead_at: Instant,
    /// When to look for [closed windows](closed_window).
    review_at: Option<Instant>,
    /// The peers whose sockets are ready.
    ready: BTreeSet<NodeId>,
    unflushed: BTreeSet<NodeId>,
    /// The peers for which large replies are waiting, and the bytes that those share equally.
    answered: BTreeSet<NodeId>,
    pub reply_budget_bytes: usize,
    buffer: Box<[u8]>,
}

impl Links {
    pub fn new(
        me: NodeId,
        map: Arc<ClusterMap>,
        registry: Registry,
        mailbox: Arc<Mailbox>,
        identity: Option<&'static Identity>,
    ) -> Self {
        let last_link = LinkId { run: system::random(), serial: 0 };
        Self {
            dialler: Dialler {
                me,
                addresses: Addresses::new(map, mailbox.clone()),
                registry,
                identity,
                last_link,
                slowdown: 1,
                dials: 0,
            },
            mailbox,
            links: FxHashMap::default(),
            dials: Dials::default(),
            pacer: Pacer::new(Instant::now()),
            stalled: FxHashMap::default(),
            small_spells: FxHashMap::default(),
            dials_due: None,
            expected: BTreeSet::new(),
            dial_ahead_at: Instant::now(),
            review_at: None,
            ready: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            answered: BTreeSet::new(),
            reply_budget_bytes: usize::MAX,
            buffer: vec![0; READ_BYTES].into(),
        }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.dialler.addresses.map
    }

    /// Hangs up on whoever is at the old address of a peer that has moved.
    pub fn set_map(&mut self, map: Arc<ClusterMap>, now: Instant, inputs: &mut Vec<Input>) {
        for peer in self.dialler.addresses.set_map(map) {
            tracing::info!(%peer, address = self.map().members[&peer].address, "a node has moved");
            inputs.extend(self.links.remove(&peer).map(|_| Input::LinkBroken(peer)));
            if let Some(dial) = self.dials.get_mut(&peer) {
                dial.rest(&self.dialler, now);
                self.ready.insert(peer);
            }
        }
    }

    pub fn note_saved(&mut self, map: Arc<ClusterMap>) {
        self.dialler.addresses.saved = map;
    }

    /// Uses the timeout that the core has derived from its round trips.
    pub fn set_timeout(&mut self, timeout: Duration) {
        let slowdown = (timeout.div_duration_f32(timing::MIN_TIMEOUT) as u32).next_power_of_two();
        // A longer timeout must reach every link at once, since one may be stalling already. A
        // shorter timeout can wait for the link's next write.
        if mem::replace(&mut self.dialler.slowdown, slowdown) < slowdown {
            let limit = self.dialler.stall_limit();
            let behind = self.links.iter().filter(|(_, link)| link.stall_limit < limit);
            self.unflushed.extend(behind.map(|(&peer, _)| peer));
        }
    }

    pub fn resolved(&mut self, peer: NodeId, found: Vec<SocketAddr>, now: Instant) {
        self.dialler.addresses.resolved(peer, found, now);
        if let Some(dial) = self.dials.get_mut(&peer) {
            dial.resolved(now);
            self.ready.insert(peer);
        }
    }

    /// Judges a peer's hello. The peer need not be in the map: it may have joined a moment ago.
    pub fn check(
        &self,
        cluster: ClusterId,
        from: NodeId,
        to: NodeId,
        offered: LinkId,
        claim: AddressClaim,
        format: Format,
    ) -> Result<(), Rejection> {
        let (me, ours, required) =
            (self.dialler.me, self.map().cluster, self.map().formats.required);
        let newer =
            |link: &Link| link.theirs.run == offered.run && link.theirs.serial > offered.serial;
        let outranked = me < from && self.has_said_hello(from);
        if cluster != ours {
            Err(Rejection::OtherCluster(ours))
        } else if to != me || from == me {
            Err(Rejection::OtherNode(me))
        } else if format < required {
            Err(Rejection::Outdated(required))
        } else if let Err(rejection) = self.dialler.addresses.check(from, claim) {
            Err(rejection)
        } else if outranked || self.links.get(&from).is_some_and(newer) {
            Err(Rejection::Duplicate)
        } else {
            Ok(())
        }
    }

    pub fn has_said_hello(&self, peer: NodeId) -> bool {
        self.dials.get(&peer).is_some_and(Dial::has_said_hello)
    }

    /// Makes a link of a connection whose hello has passed [`Links::check`].
    pub fn admit(
        &mut self,
        peer: NodeId,
        theirs: LinkId,
        mut connection: Connection,
        inputs: &mut Vec<Input>,
    ) {
        let watched = self.dialler.watch(&connection);
        // Dials that timed out while this node was paused are still in its backlog.
        if !connection.has_hung_up()
            && watched.and_then(|()| connection.hand_to(Owner::Peer(peer))).is_ok()
        {
            connection.queue_opening(&Greeting::Peer(self.dialler.next_link()));
            self.establish(peer, Link::new(connection, theirs, false), inputs);
        }
    }

    fn establish(&mut self, peer: NodeId, mut link: Link, inputs: &mut Vec<Input>) {
        tracing::debug!(%peer, "linked");
        let now = Instant::now();
        if let Some(dial) = self.dials.remove(&peer) {
            dial.held.iter().for_each(|message| link.framing.send(message, &mut link.connection));
            if self.pacer.hurry(&dial, &mut self.dials, &self.dialler, now) {
                self.dials_due = Some(now);
            }
        }
        // A peer replaces a link that has stalled at its end.
        let stalled = self.stalled.remove(&peer);
        if self.links.contains_key(&peer) || stalled.is_some_and(|at| now < at + PROMPT_RELINK) {
            let spell = SmallSpell::after(self.small_spells.get(&peer).copied(), now);
            self.small_spells.insert(peer, spell);
            link.small_packets_until = Some(spell.until);
        }
        if self.links.insert(peer, link).is_some() {
            inputs.push(Input::LinkBroken(peer));
        }
        self.expected.remove(&peer);
        self.ready.insert(peer);
        self.unflushed.insert(peer);
        inputs.push(Input::PeerLinked(peer));
    }

    pub fn note(&mut self, peer: NodeId, event: &Event) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.connection.note(event);
            if link.connection.can_flush() {
                self.unflushed.insert(peer);
            }
        } else if let Some(dial) = self.dials.get_mut(&peer) {
            dial.note(event);
        }
        self.ready.insert(peer);
    }

    /// Reads once from each link that has input, and moves the dials along.
    pub fn poll(&mut self, now: Instant, inputs: &mut Vec<Input>) {
        if self.review_at.take_if(|at| *at <= now).is_some() {
            self.review_windows(now);
        }
        self.dial_ahead(now);
        self.ready.extend(self.pacer.scout(&mut self.dials, &self.dialler, now));
        if self.dials_due.is_some_and(|due| due <= now) {
            self.dials_due = self.dials.values().map(|dial| dial.due).filter(|&at| now < at).min();
            let due = self.dials.iter().filter(|(_, dial)| dial.due <= now);
            self.ready.extend(due.map(|(&peer, _)| peer));
        }
        for peer in mem::take(&mut self.ready) {
            self.receive(peer, now, inputs);
            self.advance(peer, now, inputs);
        }
    }

    fn review_windows(&mut self, now: Instant) {
        for link in self.links.values_mut().filter(|link| link.needs_review) {
            let delivery = closed_window::delivery(link.connection.socket());
            let is_closed = delivery == Delivery::WindowClosed;
            // If the socket has failed, the next write says so.
            if is_closed {
                _ = link.connection.socket().set_tcp_user_timeout(Some(closed_window::TIMEOUT));
            } else if link.is_window_closed {
                _ = self.dialler.watch(&link.connection);
            }
            (link.needs_review, link.is_window_closed) = (delivery != Delivery::Done, is_closed);
            if link.needs_review {
                self.review_at = Some(now + closed_window::REVIEW_EVERY);
            }
        }
    }

    pub fn next_timer(&self, now: Instant) -> Option<Instant> {
        let is_idle = self.ready.is_empty() && self.unflushed.is_empty();
        let ahead = (!self.expected.is_empty()).then_some(self.dial_ahead_at);
        let timers = [self.dials_due, ahead, self.review_at, self.pacer.next_timer(&self.dials)];
        if is_idle { timers.into_iter().flatten().min() } else { Some(now) }
    }

    /// How many connects each dial has started.
    #[cfg(test)]
    pub fn tries(&self) -> impl Iterator<Item = usize> {
        self.dials.values().map(|dial| dial.tries)
    }

    pub fn expect(&mut self, peer: NodeId) {
        if !self.links.contains_key(&peer) {
            self.expected.insert(peer);
        }
    }

    /// Dials the next expected peer. Each node goes through the peers in order, starting from its
    /// own number.
    fn dial_ahead(&mut self, now: Instant) {
        if self.dial_ahead_at <= now
            && let Some(&peer) = self.expected.range(self.dialler.me..).chain(&self.expected).next()
        {
            self.dial_ahead_at = now + DIAL_AHEAD_EVERY;
            if self.dials.len() < FEW_DIALS {
                self.dial(peer, now);
                self.expected.remove(&peer);
            }
        }
    }

    fn receive(&mut self, peer: NodeId, now: Instant, inputs: &mut Vec<Input>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if !link.connection.can_receive() {
            return;
        }
        let deliver = |message| {
            link.confirmed = true;
            inputs.push(Input::Peer(peer, message));
        };
        match link.framing.receive(&mut link.connection, &mut self.buffer, now, deliver) {
            Ok(()) => {
                self.ready.extend(link.connection.can_receive().then_some(peer));
                self.unflushed
                    .extend(link.framing.can_flush(&link.connection, now).then_some(peer));
            }
            Err(why) => self.unlink(peer, &why, now, inputs),
        }
    }

    fn advance(&mut self, peer: NodeId, now: Instant, inputs: &mut Vec<Input>) {
        self.dialler.dials = self.dials.len();
        let Some(dial) = self.dials.get_mut(&peer) else { return };
        let progress = dial.advance(&mut self.dialler, now);
        self.dials_due = Some(self.dials_due.map_or(dial.due, |due| due.min(dial.due)));
        match progress {
            Progress::Pending => {}
            Progress::Refused => inputs.push(Input::PeerLost(peer)),
            Progress::Dropped => inputs.push(Input::LinkBroken(peer)),
            Progress::Outdated(required) => {
                self.mailbox.post(Mail::Stop(NodeError::Outdated(Unsupported::TooNew(required))))
            }
            Progress::Unwanted => drop(self.dials.remove(&peer)),
            Progress::Linked(connection, theirs) => {
                self.establish(peer, Link::new(*connection, theirs, true), inputs);
            }
        }
    }

    fn unlink(&mut self, peer: NodeId, why: &Broken, now: Instant, inputs: &mut Vec<Input>) {
        let link = self.links.remove(&peer).expect("only a link can break");
        self.answered.remove(&peer);
        tracing::info!(%peer, %why, "lost a link");
        inputs.push(match why {
            Broken::Closed if link.confirmed => Input::PeerLost(peer),
            _ => Input::LinkBroken(peer),
        });
        // The link stalled with messages on their way, and the core will want to repeat them.
        if let Broken::Failed(_) = why {
            self.stalled.insert(peer, now);
            self.dial(peer, now);
        }
    }

    fn dial(&mut self, peer: NodeId, now: Instant) -> &mut Dial {
        self.dials.entry(peer).or_insert_with(|| {
            self.ready.insert(peer);
            Dial::new(peer, now)
        })
    }

    /// Queues a message for the next flush, or holds it until there is a link.
    pub fn send(&mut self, peer: NodeId, message: &PeerMessage, now: Instant) {
        let Some(link) = self.links.get_mut(&peer) else {
            return self.dial(peer, now).hold(now).push(message.clone());
        };
        link.framing.send(message, &mut link.connection);
        self.unflushed.insert(peer);
    }

    pub fn flush(&mut self, now: Instant, inputs: &mut Vec<Input>) {
        for peer in mem::take(&mut self.unflushed) {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            link.needs_review = true;
            self.review_at.get_or_insert_with(|| now + closed_window::REVIEW_EVERY);
            let Link { connection, framing, stall_limit, small_packets_until, .. } = link;
            connection.keep_packets_small(small_packets_until.is_some_and(|until| now < until));
            let limit = self.dialler.stall_limit();
            if mem::replace(stall_limit, limit) != limit {
                // If the socket has failed, the write says so.
                _ = self.dialler.watch(connection);
            }
            let flushed = framing.flush(connection, now);
            match framing.pieces.has_replies() {
                true => self.answered.insert(peer),
                false => self.answered.remove(&peer),
            };
            framing.pieces.limit_replies(self.reply_budget_bytes / self.answered.len().max(1));
            match flushed {
                Ok(()) => self.unflushed.extend(framing.can_flush(connection, now).then_some(peer)),
                Err(why) => self.unlink(peer, &why, now, inputs),
            }
        }
    }
}
