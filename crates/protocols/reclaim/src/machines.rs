//! Finding the nodes on a machine whose name is not in the map.
//!
//! Only a node on a worker's machine can prove that the worker has gone. But the map may have another
//! name for that node's machine, because of `--machine` or because its folder has moved. Such a node
//! tells its real machine's *registrars* where it is, once a period. They are a few nodes that the
//! machine's name picks (rendezvous hashing), so any host can ask them.
//!
//! This decides only which nodes are asked to look for a process, so no safety rests on it.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::reclaim::Body;
use tessel_wire::{ClusterMap, NodeId, RequestId};
use twox_hash::XxHash64;

use super::roots::INSPECTORS;
use super::{Outbox, Site};

const REGISTRARS: usize = 3;

#[derive(Default)]
pub struct Machines {
    /// The real machine of each node that has registered here.
    registered: BTreeMap<NodeId, String>,
    /// When this node next registers, if it has to.
    due: Time,
    is_renamed: bool,
}

impl Machines {
    pub fn next_timer(&self) -> Time {
        if self.is_renamed { self.due } else { Time::NEVER }
    }

    /// Registers this node as being on `machine`, if that is due.
    pub fn poll(&mut self, machine: &str, site: &Site, out: &mut Outbox) {
        if site.now < self.due {
            return;
        }
        let map = site.gateway.map();
        self.due = site.now + site.pace().0;
        self.is_renamed = map.members.get(&out.me).is_some_and(|me| me.machine != machine);
        self.registered.retain(|node, _| map.members.contains_key(node));
        if self.is_renamed {
            for registrar in registrars(machine, map) {
                out.send(registrar, RequestId::default(), Body::RunsOn(machine.into()));
            }
        }
    }

    pub fn register(&mut self, node: NodeId, machine: String) {
        self.registered.insert(node, machine);
    }

    pub fn nodes_on(&self, machine: &str) -> Vec<NodeId> {
        self.registered.iter().filter(|it| it.1 == machine).map(|it| *it.0).collect()
    }
}

/// The registrars of `machine`. A cluster has none if it is so small that every node is asked anyway.
pub fn registrars(machine: &str, map: &ClusterMap) -> Vec<NodeId> {
    if map.members.len() <= INSPECTORS + 1 {
        return Vec::new();
    }
    let mut nodes = Vec::from_iter(map.members.keys().copied().filter(|&it| map.is_active(it)));
    nodes.sort_by_cached_key(|node| XxHash64::oneshot(node.0.into(), machine.as_bytes()));
    nodes.truncate(REGISTRARS);
    nodes
}
