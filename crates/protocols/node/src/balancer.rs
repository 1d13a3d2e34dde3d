//! Decides when the placement controller acts on the nodes' reports of load.
//!
//! It relieves a node only once that has been overloaded for a while, and a host that it has moved
//! then stays for much longer. So neither a burst nor a load that follows its host makes it flap.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_placement::balance::{self, Reports};
use tessel_placement::room::{Budget, Rooms};
use tessel_wire::placement::NodeLoad;
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::timing;

#[derive(Default)]
pub struct Balancer {
    reports: Reports,
    reported_at: BTreeMap<NodeId, Time>,
    /// When each overloaded node made the first of the reports that have all shown it so.
    overloaded_since: BTreeMap<NodeId, Time>,
    /// Until when each host that was moved is left alone.
    resting: BTreeMap<HostId, Time>,
    next_review: Time,
}

impl Balancer {
    pub fn hear(&mut self, from: NodeId, load: NodeLoad, now: Time) {
        self.reports.insert(from, load);
        self.reported_at.insert(from, now);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.reports.len() > 1 && now >= self.next_review
    }

    /// Gives its orders in `next`, whose epoch has been raised.
    pub fn review(&mut self, next: &mut ClusterMap, rooms: &Rooms, now: Time) {
        self.next_review = now + timing::ROLL_CALL_INTERVAL;
        self.reports.retain(|&node, _| next.is_active(node));
        self.reported_at.retain(|&node, _| next.is_active(node));
        self.resting.retain(|_, until| now < *until);
        next.hosting.full = balance::full(next, &self.reports);
        let since = |node| *self.overloaded_since.get(&node).unwrap_or(&self.reported_at[&node]);
        let mut sources = balance::overloaded(&self.reports);
        self.overloaded_since = sources.iter().map(|&node| (node, since(node))).collect();
        sources.retain(|it| {
            self.reported_at[it] - self.overloaded_since[it] >= timing::OVERLOAD_PATIENCE
        });
        if sources.is_empty() {
            return;
        }
        let mut shifts =
            balance::shifts(next, &self.reports, &sources, |it| !self.resting.contains_key(&it));
        let budget = Budget::of(next, rooms);
        shifts.retain(|it| next.hosts[&it.host].contains(&it.to) || budget.fits(it.host, it.to));
        for shift in shifts {
            tracing::info!(?shift, "relieving a node");
            self.resting.insert(shift.host, now + timing::REST_AFTER_MOVE);
            self.overloaded_since.remove(&shift.from);
            shift.order(next);
        }
    }
}
