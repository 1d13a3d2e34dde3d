//! What a node does to keep its cluster of one kind (`tessel-wire/src/machines.rs`).
//!
//! - A node that has been started on another machine joins no host until the map shows it there. Each replica
//!   can then tell whether it may take part there.
//! - Release 0.4 let a cluster grow, and a folder from before then is another, older cluster under the same id.
//!   It may have confirmed commits of its own, so its node stops when it hears of the grown cluster, and
//!   discards nothing.

use tessel_replica::Assignment;
use tessel_wire::format::Unsupported;
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::Node;

/// How a node's build or folder has been left behind by its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outdated {
    /// The map requires a later build.
    Build(Unsupported),
    /// The folder is from before the cluster grew from one machine, or from one replica.
    Folder,
}

/// A node's machine, which the map of this epoch did not show.
pub struct NewMachine {
    name: String,
    epoch: u64,
}

impl NewMachine {
    /// `name`, unless the `map` has the node `me` there already.
    pub fn of(name: String, map: &ClusterMap, me: NodeId) -> Option<Self> {
        let is_new = map.members.get(&me).is_some_and(|it| it.machine != name);
        is_new.then_some(Self { name, epoch: map.epoch })
    }
}

impl Node {
    pub(super) fn assignment(&self, host: HostId) -> Assignment {
        let mut assignment = Assignment::of(self.map(), host, self.id);
        assignment.is_misplaced |= self.new_machine.is_some() && host != HostId::DIRECTORY;
        assignment
    }

    /// Returns whether `map` is the first to show this node on its new machine. It need not be the newest map,
    /// since a neighbour may have renamed that machine again.
    pub(super) fn note_machine(&mut self, map: &ClusterMap) -> bool {
        let shown = map.members.get(&self.id).map(|me| &me.machine);
        self.new_machine.take_if(|it| map.epoch >= it.epoch && shown == Some(&it.name)).is_some()
    }
}
