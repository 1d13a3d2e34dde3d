//! Hashes states for the consistency check, and can make a replica diverge to test that check.

use rustc_hash::FxHashMap;
use tessel_io::disk::{CheckId, DiskEvent};
use tessel_state::State;
use tessel_wire::consistency::Digest;
use tessel_wire::log::Mutation;
use tessel_wire::{HostId, NodeId};

use super::{Event, World};
use crate::dice::{ms, us};

/// The simulator compares the digests too, so a difference fails a run even if it does not last.
#[derive(Default)]
pub struct Digests {
    /// The first digest that was computed for each check, and the nodes that took part in it.
    first: FxHashMap<(HostId, CheckId), (Digest, Vec<NodeId>)>,
    diverged: Option<HostId>,
}

impl World {
    /// A host whose replicas have had different digests in some check.
    pub fn diverged(&self) -> Option<HostId> {
        self.digests.diverged
    }

    /// For a story that made replicas differ, once it has repaired them.
    pub fn forget_divergence(&mut self) {
        self.digests = Digests::default();
    }

    /// Changes the snapshot of `host` on one node's disk, as a bug might. It shows after a restart.
    pub fn tamper(&mut self, node: NodeId, host: HostId, mutation: Mutation) {
        let files = self.machine(node).disk.durable_state.replicas.get_mut(&host);
        let snapshot = files.and_then(|files| files.snapshot.as_mut());
        snapshot.expect("the node has a snapshot of the host").state.apply(mutation);
    }

    /// Forgets the checks that only the `lost` nodes took part in. If no other node knew of their terms,
    /// a later leader may use the same term and number again.
    pub(super) fn forget_checks_among(&mut self, lost: &[NodeId]) {
        self.digests.first.retain(|_, (_, nodes)| nodes.iter().any(|node| !lost.contains(node)));
    }

    pub(super) fn hash(&mut self, node: NodeId, host: HostId, check: CheckId, state: State) {
        let digest = state.into_digest();
        let (first, nodes) =
            self.digests.first.entry((host, check)).or_insert((digest, Vec::new()));
        nodes.push(node);
        if *first != digest {
            self.digests.diverged = Some(host);
        } else if nodes.len() > 1 {
            self.probes.hit("digests compared");
        }
        let takes = self.dice.span(us(200), ms(10));
        let event = DiskEvent::Digested(host, check, digest);
        self.after_disk(node, takes, |node, life| Event::Fetched(node, life, event));
    }
}
