//! The wall clocks that were set while their nodes were stopped. Nothing else excuses a delay that is early or late.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::{ClusterMap, HostId, NodeId};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct ClockFaults {
    /// When each node last started with its wall clock further ahead than its disk can know of.
    started_ahead: BTreeMap<NodeId, Time>,
    /// The periods within which most of a host's replicas did so.
    misled: Vec<(HostId, Time, Time)>,
    /// When any node started with its wall clock set back.
    started_behind: Vec<Time>,
}

impl ClockFaults {
    pub(crate) fn note_start_ahead(&mut self, node: NodeId, map: &ClusterMap, now: Time) {
        self.started_ahead.insert(node, now);
        for (&host, replicas) in &map.hosts {
            let is_holder = |node: &NodeId| map.holders(host).any(|it| it == *node);
            let starts = self.started_ahead.iter().filter(|it| is_holder(it.0));
            let mut starts = Vec::from_iter(starts.map(|it| *it.1));
            starts.sort_unstable();
            self.misled
                .extend(starts.iter().nth_back(replicas.len() / 2).map(|&at| (host, at, now)));
        }
    }

    pub(crate) fn note_start_behind(&mut self, now: Time) {
        self.started_behind.push(now);
    }

    /// Whether a delay that ran between these times may be early, on a host that `is_its_host` accepts.
    pub fn excuse_early(&self, is_its_host: impl Fn(HostId) -> bool, from: Time, to: Time) -> bool {
        self.misled
            .iter()
            .any(|&(host, first, last)| is_its_host(host) && from <= first && last <= to)
    }

    /// Whether a delay that ran between these times may have lost some of them.
    pub fn excuse_late(&self, from: Time, to: Time) -> bool {
        self.started_behind.iter().any(|at| (from..=to).contains(at))
    }
}
