//! Where peers are. Names are looked up on threads of their own, so the loop never waits for one.
//! Every member's name is looked up ahead of need, one at a time, so a failover waits for none either.
//!
//! When a peer has a new address, this node links to no earlier one again. It does not link to the
//! new one either until that is on its disk, so that a restart cannot make it go back
//! (`relocation`).

use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tessel_io::Input;
use tessel_wire::handshake::Rejection;
use tessel_wire::{AddressClaim, ClusterMap, Member, NodeId};

use crate::mailbox::{Mail, Mailbox};
use crate::{NodeError, system};

/// How often a name is looked up again while its node is being dialled.
const REFRESH: Duration = Duration::from_secs(1);

struct Lookup {
    name: String,
    found: Vec<SocketAddr>,
    /// When to look the name up again. It is `None` while a lookup is running.
    refresh_at: Option<Instant>,
}

pub struct Addresses {
    pub map: Arc<ClusterMap>,
    /// The map on the disk.
    pub saved: Arc<ClusterMap>,
    lookups: FxHashMap<NodeId, Lookup>,
    mailbox: Arc<Mailbox>,
}

impl Addresses {
    pub fn new(map: Arc<ClusterMap>, mailbox: Arc<Mailbox>) -> Self {
        let mut addresses =
            Self { saved: map.clone(), map, lookups: FxHashMap::default(), mailbox };
        addresses.look_ahead(Instant::now());
        addresses
    }

    /// Starts to look up one name that never has been. The end of that lookup starts the next.
    fn look_ahead(&mut self, now: Instant) {
        let is_new = |&(&node, member): &(&NodeId, &Member)| {
            let is_name =
                || !member.address.is_empty() && member.address.parse::<SocketAddr>().is_err();
            !self.lookups.contains_key(&node) && is_name() && !self.is_unsaved(node)
        };
        if let Some((&node, _)) = self.map.members.iter().find(is_new) {
            self.pick(node, 0, now);
        }
    }

    /// Returns the members whose addresses have changed.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) -> Vec<NodeId> {
        let before = mem::replace(&mut self.map, map);
        self.look_ahead(Instant::now());
        let claimed = self.map.news_to(&before).into_iter();
        let moved = claimed.filter(|(node, claim)| before.members[node].address != claim.address);
        moved.map(|(node, _)| node).collect()
    }

    /// Judges the claim in a hello from `peer`. A new address goes to the core, and the peer must
    /// call again. An earlier claim is a retired folder's.
    pub fn check(&self, peer: NodeId, claim: AddressClaim) -> Result<(), Rejection> {
        let is_settled = |known: &AddressClaim| known.address == claim.address && *known <= claim;
        match self.map.claim(peer).filter(|known| !is_settled(known)) {
            Some(known) if known > claim => Err(Rejection::Superseded(known.address)),
            Some(_) => {
                self.mailbox.post(Mail::Input(Input::Relocated(peer, claim)));
                Err(Rejection::SavingAddress)
            }
            None if self.is_unsaved(peer) => Err(Rejection::SavingAddress),
            None => Ok(()),
        }
    }

    /// Stops this node, since a peer has a later claim for it, at `address`.
    pub fn give_way(&self, address: String) {
        let rival = AddressClaim { generation: 0, address };
        self.mailbox.post(Mail::Stop(NodeError::Superseded(rival)));
    }

    fn is_unsaved(&self, peer: NodeId) -> bool {
        self.saved.generations.get(&peer) < self.map.generations.get(&peer)
            || self.map.claim(peer).is_some_and(|claim| self.saved.is_news(peer, &claim))
    }

    /// Where to dial `peer` after so many tries, if that is known yet.
    pub fn pick(&mut self, peer: NodeId, tries: usize, now: Instant) -> Option<SocketAddr> {
        let address = &self.map.members.get(&peer).filter(|_| !self.is_unsaved(peer))?.address;
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        let unknown = || Lookup { name: address.clone(), found: Vec::new(), refresh_at: Some(now) };
        let lookup = self.lookups.entry(peer).or_insert_with(unknown);
        if lookup.name != *address {
            // A thread that is looking up the old name must finish first.
            lookup.refresh_at?;
            *lookup = unknown();
        }
        if lookup.refresh_at.is_some_and(|at| at <= now) {
            let (address, mailbox) = (address.clone(), self.mailbox.clone());
            let look_up = move || {
                let found = system::resolve(&address).inspect_err(
                    |error| tracing::warn!(%peer, address, %error, "cannot find peer"),
                );
                mailbox.post(Mail::Resolved(peer, found.unwrap_or_default()));
            };
            let spawned = thread::Builder::new().name("tessel-lookup".into()).spawn(look_up);
            lookup.refresh_at = spawned.is_err().then(|| now + REFRESH);
        }
        lookup.found.get(tries.checked_rem(lookup.found.len())?).copied()
    }

    /// Records the result of a lookup. If it failed, the last addresses are kept.
    pub fn resolved(&mut self, peer: NodeId, found: Vec<SocketAddr>, now: Instant) {
        let lookup = self.lookups.get_mut(&peer).expect("only lookups that began can end");
        lookup.refresh_at = Some(now + REFRESH);
        if !found.is_empty() {
            lookup.found = found;
        }
        self.look_ahead(now);
    }
}
