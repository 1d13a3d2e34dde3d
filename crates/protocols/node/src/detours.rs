//! Going round a broken link, by way of a third node.
//!
//! A host survives a broken link by its majority, but a gateway needs the one node that leads. So
//! two nodes that cannot hear each other agree on a **relay**, which forwards what their gateways
//! and leaders say to each other, and the failure detector's measurements too. The relay keeps no
//! state. Replicas' messages and runs never take a detour, so [fencing](super::fencing) is as it
//! was.
//!
//! A node that is waiting for a peer, and suspects it, **calls** it directly and through a few other
//! nodes. If the peer answers, and yet stays suspected for another timeout, the node **turns** to the
//! path by which the answer came, and so does the peer. A peer that is only slow or paused is heard
//! on the old path as soon as it answers at all, so it causes no turn.
//!
//! A path keeps the contract of a link (see [`PeerMessage`]):
//!
//! - A message is sent by one path, and forwarded once. So it is never delivered twice.
//! - Each turn counts as a broken link, at both ends.
//! - A node whose link to the relay breaks turns back to the direct path.
//! - A node drops what comes by any path but its own. So if the two disagree, because a turn was
//!   lost or one has restarted, each is silent to the other until one of them turns again.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_wire::peer::{Carried, Envelope, PeerMessage};
use tessel_wire::{ClusterMap, NodeId};

use super::{Effect, Node};
use crate::{rules, timing};

/// How many relays are tried at a time.
const RELAYS_TRIED: usize = 3;
/// How many of the peer's neighbours take turns at that. If every member did, one dead node would
/// have all the others link to each other, and dial it. Only a node that may be cut off asks them all.
const NEIGHBOURS_TRIED: usize = 3 * RELAYS_TRIED;
/// The packets that a round of calls takes, if all are answered.
const ROUND_PACKETS: u32 = 4 * RELAYS_TRIED as u32 + 2;

/// See the [module](self). A path is named by its first node, which is the peer itself if it is direct.
#[derive(Default)]
pub struct Detours {
    taken: BTreeMap<NodeId, Detour>,
    searches: BTreeMap<NodeId, Search>,
    /// When a turn to each peer was last logged, and how many there have been since.
    logged: BTreeMap<NodeId, (Time, u32)>,
}

struct Detour {
    relay: NodeId,
    /// When to find out whether the direct link works again.
    call_directly_at: Time,
}

/// The search for a path to a suspected peer.
struct Search {
    since: Time,
    call_at: Time,
    relays_tried: usize,
    /// The path of the first answer, and when it came.
    found: Option<(NodeId, Time)>,
}

impl Detours {
    pub fn path_to(&self, peer: NodeId) -> NodeId {
        self.taken.get(&peer).map_or(peer, |detour| detour.relay)
    }

    /// Each break of the link to a relay causes a turn, so on a lossy network most go unlogged.
    fn log_turn(&mut self, peer: NodeId, path: NodeId, now: Time) {
        match self.logged.get_mut(&peer) {
            Some((at, unlogged)) if now - *at < timing::DETOUR_REVIEW_INTERVAL => *unlogged += 1,
            _ => {
                let unlogged = self.logged.insert(peer, (now, 0)).map_or(0, |(_, count)| count);
                tracing::info!(%peer, through = %path, unlogged, "took another path to a node");
            }
        }
    }

    /// Whether a message that came straight from `peer` should have come through a relay.
    pub fn is_astray(&self, peer: NodeId, message: &PeerMessage) -> bool {
        use PeerMessage::{FromHost, Timing, ToHost};
        self.taken.contains_key(&peer) && matches!(message, ToHost(_) | FromHost(_) | Timing(_))
    }
}

impl Node {
    /// Looks for other paths to the peers that were suspected during the last poll.
    pub(super) fn seek_detours(&mut self, now: Time) {
        for (peer, haste) in self.detector.take_suspects() {
            let is_partitioned = self.replicas.is_any_leaderless();
            let timeout = self.detector.timeout_for(peer, now);
            let new = || Search { since: now, call_at: now, relays_tried: 0, found: None };
            let search = self.detours.searches.entry(peer).or_insert_with(new);
            if self.detector.has_heard(peer, search.since) {
                *search = new();
            }
            match search.found {
                Some((path, at)) if now - at >= timeout => {
                    self.turn(peer, path, Carried::Turn, now)
                }
                None if search.call_at <= now
                    && rules::BrokenLinksAreGoneRound.kept()
                    && self.detector.budget.take(ROUND_PACKETS, haste, search.call_at, now) =>
                {
                    let all = relays_to(self.gateway.map(), peer, self.id, is_partitioned);
                    let turn = all.iter().cycle().skip(search.relays_tried % all.len().max(1));
                    let relays = turn.copied().take(RELAYS_TRIED.min(all.len()));
                    search.relays_tried += RELAYS_TRIED;
                    search.call_at = timing::back_off(search.since, timeout, now);
                    for path in Vec::from_iter(relays.chain([peer])) {
                        self.signal(peer, path, Carried::Call);
                    }
                }
                _ => {}
            }
        }
    }

    /// Takes in an envelope that `path` has passed to this node, to forward or to open.
    pub(super) fn handle_envelope(&mut self, path: NodeId, envelope: Box<Envelope>, now: Time) {
        let peer = envelope.from;
        if envelope.to != self.id {
            if path == peer && self.map().members.contains_key(&envelope.to) {
                self.outbox.send(envelope.to, PeerMessage::Envelope(envelope));
            }
            return;
        }
        if self.map().has_dismissed(peer) && rules::DismissedAreIgnored.kept() {
            return;
        }
        let is_on_path = path == self.detours.path_to(peer);
        match envelope.carried {
            Carried::Call => self.signal(peer, path, Carried::Answer),
            Carried::Answer if path == peer && !is_on_path => {
                self.turn(peer, path, Carried::Turn, now)
            }
            Carried::Answer => {
                if let Some(search) = self.detours.searches.get_mut(&peer) {
                    search.found.get_or_insert((path, now));
                }
            }
            Carried::Turn => self.turn(peer, path, Carried::Turned, now),
            Carried::Turned if is_on_path => self.handle_turn(peer, now),
            // Two turns have crossed, and each node has taken the other's path. One gives way.
            Carried::Turned if peer < self.id => self.turn(peer, path, Carried::Turn, now),
            Carried::ToHost(it) if is_on_path => {
                self.handle_peer(peer, PeerMessage::ToHost(it), now)
            }
            Carried::FromHost(it) if is_on_path => {
                self.handle_peer(peer, PeerMessage::FromHost(it), now)
            }
            Carried::Timing(it) if is_on_path => {
                self.handle_peer(peer, PeerMessage::Timing(it), now)
            }
            Carried::Turned | Carried::ToHost(_) | Carried::FromHost(_) | Carried::Timing(_) => {}
        }
    }

    /// Gives up the detours through `relay`, since the link to it has broken.
    pub(super) fn leave_relay(&mut self, relay: NodeId, now: Time) {
        let through = self.detours.taken.iter().filter(|(_, detour)| detour.relay == relay);
        for peer in Vec::from_iter(through.map(|(&peer, _)| peer)) {
            self.turn(peer, peer, Carried::Turn, now);
        }
    }

    /// Readdresses to their relays the messages, from index `first` on, that are to take a detour.
    pub(super) fn take_detours(&mut self, effects: &mut Vec<Effect>, first: usize, now: Time) {
        if self.detours.taken.is_empty() {
            return;
        }
        for effect in effects.split_off(first) {
            let (to, carried) = match effect {
                Effect::Peer(to, message) if self.detours.taken.contains_key(&to) => {
                    match message {
                        PeerMessage::ToHost(it) => (to, Carried::ToHost(it)),
                        PeerMessage::FromHost(it) => (to, Carried::FromHost(it)),
                        PeerMessage::Timing(it) => (to, Carried::Timing(it)),
                        direct => {
                            effects.push(Effect::Peer(to, direct));
                            continue;
                        }
                    }
                }
                other => {
                    effects.push(other);
                    continue;
                }
            };
            let detour = self.detours.taken.get_mut(&to).expect("the peer has a detour");
            effects.push(Effect::Peer(detour.relay, enclose(self.id, to, carried)));
            if detour.call_directly_at <= now {
                detour.call_directly_at = now + timing::DETOUR_REVIEW_INTERVAL;
                effects.push(Effect::Peer(to, enclose(self.id, to, Carried::Call)));
            }
        }
    }

    /// Starts to use `path`, and tells the peer so with `signal`.
    fn turn(&mut self, peer: NodeId, path: NodeId, signal: Carried, now: Time) {
        if path != self.detours.path_to(peer) {
            self.detours.log_turn(peer, path, now);
        }
        let call_directly_at = now + timing::DETOUR_REVIEW_INTERVAL;
        match path == peer {
            true => self.detours.taken.remove(&peer),
            false => self.detours.taken.insert(peer, Detour { relay: path, call_directly_at }),
        };
        self.detours.searches.remove(&peer);
        self.detector.measure_afresh(peer);
        self.signal(peer, path, signal);
        self.handle_turn(peer, now);
    }

    fn handle_turn(&mut self, peer: NodeId, now: Time) {
        if rules::TurnIsABrokenLink.kept() {
            self.handle_broken_path(peer, false, now);
        }
    }

    fn signal(&mut self, peer: NodeId, path: NodeId, signal: Carried) {
        self.outbox.send(path, enclose(self.id, peer, signal));
    }
}

/// The nodes that `me` may ask to relay to `peer`, best first. The peer's neighbours are those that share
/// a host with it, and then those that follow it in the map. If it hears none of the first, its replicas
/// lose their leaders, and it searches for itself.
fn relays_to(map: &ClusterMap, peer: NodeId, me: NodeId, ask_all: bool) -> Vec<NodeId> {
    let sharers = map.hosts.values().filter(|replicas| replicas.contains(&peer)).flatten().copied();
    let followers = map.others_from(map.members.range(..peer).count(), peer);
    let mut seen = BTreeSet::from([peer, me]);
    let relays = sharers.chain(followers).filter(|&node| seen.insert(node));
    relays.take(if ask_all { usize::MAX } else { NEIGHBOURS_TRIED }).collect()
}

fn enclose(from: NodeId, to: NodeId, carried: Carried) -> PeerMessage {
    PeerMessage::Envelope(Box::new(Envelope { from, to, carried }))
}
