//! What the placement controller knows of the nodes' disks and memories.
//!
//! A new controller knows nothing of them, and no controller knows a node that has just joined or returned. So
//! the controller calls such nodes at once, and gives them a moment to answer before it plans.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_placement::room::Rooms;
use tessel_wire::{ClusterMap, NodeId};

use crate::timing;

#[derive(Default)]
pub struct KnownRooms {
    pub measured: Rooms,
    /// Until when each other node is waited for.
    deadlines: BTreeMap<NodeId, Time>,
}

impl KnownRooms {
    pub fn review(&mut self, map: &ClusterMap, now: Time) {
        let is_there = |node: &NodeId| !map.absent.contains(node) && !map.has_dismissed(*node);
        self.measured.retain(|node, _| is_there(node));
        // If not even the controller's own node tells its room, the cluster's format is too old for that.
        let is_due = |node: &NodeId| !self.measured.is_empty() && !self.measured.contains_key(node);
        let deadline = |node| *self.deadlines.get(node).unwrap_or(&(now + timing::ROOM_PATIENCE));
        let unknown = map.members.keys().filter(|node| is_there(node) && is_due(node));
        self.deadlines = unknown.map(|node| (*node, deadline(node))).collect();
    }

    pub fn awaited(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.deadlines.iter().filter(move |(_, until)| now < **until).map(|(&node, _)| node)
    }
}
