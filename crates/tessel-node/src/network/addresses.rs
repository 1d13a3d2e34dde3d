//! Where peers are. Names are looked up on threads of their own, so the loop never waits for one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tessel_wire::{ClusterMap, NodeId};

use crate::mailbox::{Mail, Mailbox};
use crate::system;

/// How often a name is looked up again while its node is being dialled.
const REFRESH: Duration = Duration::from_secs(1);

struct Lookup {
    found: Vec<SocketAddr>,
    /// When to look the name up again. It is `None` while a lookup is running.
    refresh_at: Option<Instant>,
}

pub struct Addresses {
    pub map: Arc<ClusterMap>,
    lookups: FxHashMap<NodeId, Lookup>,
    mailbox: Arc<Mailbox>,
}

impl Addresses {
    pub fn new(map: Arc<ClusterMap>, mailbox: Arc<Mailbox>) -> Self {
        Self { map, lookups: FxHashMap::default(), mailbox }
    }

    /// Where to dial `peer` after so many tries, if that is known yet.
    pub fn pick(&mut self, peer: NodeId, tries: usize, now: Instant) -> Option<SocketAddr> {
        let address = &self.map.members.get(&peer)?.address;
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        let unknown = Lookup { found: Vec::new(), refresh_at: Some(now) };
        let lookup = self.lookups.entry(peer).or_insert(unknown);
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
    }
}
