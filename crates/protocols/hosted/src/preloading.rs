//! The large commits whose values are being preloaded, or are next to be.
//!
//! The leader has not seen them, so to it they are like requests that the network has delayed. A question
//! about one is delayed with it. Alone it would fence the commit out, and a commit that went ahead to answer it
//! would enter the log with all its values.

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
    /// Oldest first.
    commits: VecDeque<Delayed>,
    /// For how many of them a load has been started.
    started: usize,
}

/// A commit, and what has been said of it since it came, each with its sender.
pub struct Delayed {
    pub commit: (NodeId, ToHost),
    pub later: Vec<(NodeId, ToHost)>,
    weight: usize,
}

impl Delayed {
    fn proposal(&self) -> &Proposal {
        self.commit.1.request.proposal().expect("only a commit is preloaded")
    }

    /// All its messages, in the order of their arrival.
    pub fn messages(self) -> impl Iterator<Item = (NodeId, ToHost)> {
        [self.commit].into_iter().chain(self.later)
    }
}

impl Preloading {
    /// When the oldest of the commits was born.
    pub fn oldest(&self) -> Option<Timestamp> {
        self.commits.iter().map(|it| it.proposal().id.born).min()
    }

    pub fn has_room(&self) -> bool {
        self.weight_of_first(self.commits.len()) < MAX_WAITING_BYTES
    }

    fn weight_of_first(&self, count: usize) -> usize {
        self.commits.iter().take(count).map(|it| it.weight).sum()
    }

    pub fn add(&mut self, from: NodeId, message: ToHost) {
        let weight = message.request.proposal().map_or(0, |it| it.part.weight());
        self.commits.push_back(Delayed { commit: (from, message), later: Vec::new(), weight });
    }

    pub fn get_mut(&mut self, id: TxId) -> Option<&mut Delayed> {
        self.commits.iter_mut().find(|it| it.proposal().id == id)
    }

    /// Starts the loads that there is room for.
    pub fn start_loads(&mut self, replica: &mut Replica) {
        while let Some(next) = self.commits.get(self.started)
            && self.weight_of_first(self.started) < MAX_TRAVELLING_BYTES
        {
            replica.preload(next.proposal());
            self.started += 1;
        }
    }

    /// A commit that need wait no longer.
    pub fn next_ready(&self, replica: &Replica) -> Option<TxId> {
        let mut ids = self.commits.iter().take(self.started).map(|it| it.proposal().id);
        ids.find(|&id| !replica.is_preloading(id))
    }

    pub fn remove(&mut self, id: TxId) -> Option<Delayed> {
        let place = self.commits.iter().position(|it| it.proposal().id == id)?;
        self.started -= usize::from(place < self.started);
        self.commits.remove(place)
    }

    pub fn take(&mut self) -> impl Iterator<Item = (NodeId, ToHost)> + use<> {
        std::mem::take(self).commits.into_iter().flat_map(Delayed::messages)
    }
}
