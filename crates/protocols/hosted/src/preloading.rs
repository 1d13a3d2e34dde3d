//! The large commits whose values are being preloaded, or are next to be.
//!
//! The leader has not seen them, so to it they are like requests that the network has delayed.

use std::collections::VecDeque;

use tessel_replica::Replica;
use tessel_wire::host::{Proposal, ToHost};
use tessel_wire::{NodeId, Timestamp, TxId};

/// No further load starts while this much is on its way.
const MAX_TRAVELLING_BYTES: usize = 3 << 20;
/// With this much waiting here, further commits go straight to the leader, which has limits of its own.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// See the [module](self).
#[derive(Default)]
pub struct Preloading {
    /// Oldest first, each with its weight.
    commits: VecDeque<(NodeId, ToHost, usize)>,
    /// For how many of them a load has been started.
    started: usize,
}

fn proposal(message: &ToHost) -> &Proposal {
    message.request.proposal().expect("only a commit is preloaded")
}

impl Preloading {
    /// When the oldest of the commits was born.
    pub fn oldest(&self) -> Option<Timestamp> {
        self.commits.iter().map(|it| proposal(&it.1).id.born).min()
    }

    pub fn has_room(&self) -> bool {
        self.weight_of_first(self.commits.len()) < MAX_WAITING_BYTES
    }

    fn weight_of_first(&self, count: usize) -> usize {
        self.commits.iter().take(count).map(|&(.., weight)| weight).sum()
    }

    pub fn add(&mut self, from: NodeId, message: ToHost) {
        let weight = proposal(&message).part.weight();
        self.commits.push_back((from, message, weight));
    }

    /// Starts the loads that there is room for.
    pub fn start_loads(&mut self, replica: &mut Replica) {
        while let Some((_, message, _)) = self.commits.get(self.started)
            && self.weight_of_first(self.started) < MAX_TRAVELLING_BYTES
        {
            replica.preload(proposal(message));
            self.started += 1;
        }
    }

    /// A commit that need wait no longer.
    pub fn next_ready(&self, replica: &Replica) -> Option<TxId> {
        let mut ids = self.commits.iter().take(self.started).map(|it| proposal(&it.1).id);
        ids.find(|&id| !replica.is_preloading(id))
    }

    pub fn remove(&mut self, id: TxId) -> Option<(NodeId, ToHost)> {
        let place = self.commits.iter().position(|it| proposal(&it.1).id == id)?;
        self.started -= usize::from(place < self.started);
        self.commits.remove(place).map(|(from, message, _)| (from, message))
    }

    pub fn take(&mut self) -> impl Iterator<Item = (NodeId, ToHost)> + use<> {
        std::mem::take(self).commits.into_iter().map(|(from, message, _)| (from, message))
    }
}
