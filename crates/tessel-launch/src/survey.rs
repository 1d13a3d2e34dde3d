//! What every node of a running cluster says about itself.
//!
//! The answers are not from one instant, so a survey informs an operator or a test, and no safety
//! rule may rest on one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tessel_server::in_parallel;
use tessel_wire::reclaim::{Progress, Why};
use tessel_wire::status::{CopyStatus, NodeStatus, Role};
use tessel_wire::{ClusterMap, HostId, NodeId, VarId};

use crate::{Error, Probe};

/// The state of a cluster, as seen from outside.
#[derive(Clone, Debug)]
pub struct Survey {
    /// The map, which lists the nodes that should be running.
    pub map: Arc<ClusterMap>,
    /// Each member's report, or why it gave none.
    pub nodes: BTreeMap<NodeId, Result<NodeStatus, String>>,
    /// The hosts that answered a read though no leader reported. See [`Survey::look_further`].
    pub served_unseen: BTreeSet<HostId>,
}

impl Survey {
    /// Learns the members from any of `addresses`, and asks them all at once. Each has `timeout`.
    pub fn take(addresses: &[String], timeout: Duration) -> Result<Self, Error> {
        Ok(Self::of(newest_map(addresses, timeout)?, &BTreeMap::new(), timeout))
    }

    /// Asks the members of `map`, those in `shortcuts` at the address given there.
    pub(crate) fn of(
        map: Arc<ClusterMap>,
        shortcuts: &BTreeMap<NodeId, &str>,
        timeout: Duration,
    ) -> Self {
        let reports = in_parallel(&map.members, |(&node, member)| {
            let address = shortcuts.get(&node).copied().unwrap_or(&member.address);
            (node, Probe { address, cluster: map.cluster, node, timeout }.status())
        });
        Self { nodes: reports.into_iter().collect(), map, served_unseen: BTreeSet::new() }
    }

    /// Tries a read of each host for which the reports show no leader, though some replica knows of
    /// one. The silent replicas may be serving while their addresses lead elsewhere, as when the
    /// machines that they replaced have taken their names back.
    pub fn look_further(&mut self, timeout: Duration) {
        let map = &self.map;
        let hosts = map.hosts.keys().copied().filter(|&host| self.leader(host).is_none());
        let is_led = |it: &CopyStatus| takes_part(&it.replica.role) && it.replica.leader.is_some();
        let through = |host| Some((host, self.replicas(host).find(|(_, it)| is_led(it))?.0));
        let served = in_parallel(hosts.filter_map(through), |(host, node)| {
            let address = &map.members[&node].address;
            Probe { address, cluster: map.cluster, node, timeout }.reaches(host).then_some(host)
        });
        self.served_unseen = served.into_iter().flatten().collect();
    }

    /// What `node` said of its replica of `host`.
    pub fn replica(&self, host: HostId, node: NodeId) -> Option<&CopyStatus> {
        self.report(node)?.copies.iter().find(|hosted| hosted.host == host)
    }

    /// What `node` said, if it answered.
    pub fn report(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.get(&node)?.as_ref().ok()
    }

    /// The replicas of `host` that answered.
    pub fn replicas(&self, host: HostId) -> impl Iterator<Item = (NodeId, &CopyStatus)> {
        self.map.holders(host).filter_map(move |node| Some((node, self.replica(host, node)?)))
    }

    /// The node that serves `host`: one that leads it, with a majority behind it.
    pub fn leader(&self, host: HostId) -> Option<NodeId> {
        let (node, leader) = (self.replicas(host).filter(|(_, hosted)| hosted.leader.is_some()))
            .max_by_key(|(_, hosted)| hosted.replica.term)?;
        self.has_majority(host, leader).then_some(node)
    }

    /// The replica that leads `host` with a majority behind it, even if it does not serve. It can
    /// move the host's replicas.
    pub fn elected(&self, host: HostId) -> Option<(NodeId, &CopyStatus)> {
        self.replicas(host).find(|(_, hosted)| {
            hosted.replica.role == Role::Leader && self.has_majority(host, hosted)
        })
    }

    /// The voters of `host` that take part in the term of `leader`.
    pub fn backers(&self, host: HostId, leader: &CopyStatus) -> Vec<NodeId> {
        let backers = self.replicas(host).filter(|(node, hosted)| {
            let is_current = hosted.replica.term == leader.replica.term;
            is_current && leader.replica.voters.contains(node) && takes_part(&hosted.replica.role)
        });
        backers.map(|(node, _)| node).collect()
    }

    /// The voters of `host`, according to its most advanced replica.
    pub fn voters(&self, host: HostId) -> Option<&[NodeId]> {
        let replicas = self.replicas(host).map(|(_, hosted)| &hosted.replica);
        Some(&replicas.max_by_key(|replica| replica.last_index)?.voters)
    }

    /// The same, if there are only two.
    pub fn pair(&self, host: HostId) -> Option<&[NodeId]> {
        self.voters(host).filter(|voters| voters.len() == 2)
    }

    /// Whether the replica of `host` on `node` has rejoined, and has not been logged out.
    pub fn takes_part(&self, host: HostId, node: NodeId) -> bool {
        self.replica(host, node).is_some_and(|hosted| takes_part(&hosted.replica.role))
            && self.voters(host).is_none_or(|voters| voters.contains(&node))
    }

    fn has_majority(&self, host: HostId, leader: &CopyStatus) -> bool {
        self.backers(host, leader).len() > leader.replica.voters.len() / 2
    }

    /// The nodes whose replicas of `host` have diverged, according to any replica that answered.
    pub fn divergent(&self, host: HostId) -> BTreeSet<NodeId> {
        self.replicas(host).flat_map(|(_, hosted)| &hosted.replica.divergent).copied().collect()
    }

    /// Whether every host has a leader.
    pub fn is_served(&self) -> bool {
        self.map
            .hosts
            .keys()
            .all(|host| self.leader(*host).is_some() || self.served_unseen.contains(host))
    }

    /// Whether every replica of every host takes part, so that a host with three can lose any one.
    pub fn is_whole(&self) -> bool {
        self.map
            .hosts
            .iter()
            .all(|(&host, nodes)| nodes.iter().all(|&it| self.takes_part(host, it)))
    }

    /// Whether the nodes that answered have fully recovered: every host has a leader and is not
    /// moving, all their replicas take part, and each home among them leads.
    pub fn is_settled(&self) -> bool {
        self.map.hosts.keys().all(|&host| self.has_settled(host))
    }

    pub(crate) fn has_settled(&self, host: HostId) -> bool {
        let Some(replicas) = self.map.hosts.get(&host) else { return false };
        let is_back = |&node: &NodeId| self.report(node).is_none() || self.takes_part(host, node);
        let is_right = |leader| leader == replicas[0] || self.report(replicas[0]).is_none();
        !self.map.moves.contains_key(&host)
            && replicas.iter().all(is_back)
            && self.leader(host).is_some_and(is_right)
    }

    /// The live variables of `host`, according to its most advanced replica. An array counts as one.
    pub fn variables(&self, host: HostId) -> u64 {
        self.newest(host).map_or(0, |hosted| hosted.variables)
    }

    /// The dormant variables of `host`.
    pub fn dormant(&self, host: HostId) -> u64 {
        self.newest(host).map_or(0, |hosted| hosted.dormant)
    }

    fn newest(&self, host: HostId) -> Option<&CopyStatus> {
        self.replicas(host)
            .map(|(_, hosted)| hosted)
            .max_by_key(|hosted| hosted.replica.applied_index)
    }

    /// The dormant variables of all hosts.
    pub fn dormant_variables(&self) -> u64 {
        self.map.hosts.keys().map(|&host| self.dormant(host)).sum()
    }

    /// The progress of reclaiming, over the nodes that have completed a collection of each host
    /// that they lead.
    pub fn reclaiming(&self) -> Option<Progress> {
        let known = self.nodes.values().flatten().filter_map(|report| report.reclaiming.clone());
        known.reduce(|mut sum, progress| {
            sum.add(&progress);
            sum
        })
    }

    /// As [`Self::reclaiming`], but `None` unless that covers every node that answered.
    pub fn reclaiming_everywhere(&self) -> Option<Progress> {
        let is_whole = self.nodes.values().flatten().all(|report| report.reclaiming.is_some());
        self.reclaiming().filter(|_| is_whole)
    }

    /// Asks every member why a variable is kept.
    pub fn why(&self, var: VarId, timeout: Duration) -> Vec<(NodeId, Result<Why, String>)> {
        in_parallel(&self.map.members, |(&node, member)| {
            (
                node,
                Probe { address: &member.address, cluster: self.map.cluster, node, timeout }
                    .why(var),
            )
        })
    }

    /// The variables of all hosts.
    pub fn live_variables(&self) -> u64 {
        self.map.hosts.keys().map(|&host| self.variables(host)).sum()
    }
}

fn takes_part(role: &Role) -> bool {
    matches!(role, Role::Leader | Role::Follower)
}

/// The newest map that any of `addresses` has, of the cluster that the first to answer is in.
/// The others are asked too, since a node that is cut off may have an old one.
pub fn newest_map(addresses: &[String], timeout: Duration) -> Result<Arc<ClusterMap>, Error> {
    let answers = in_parallel(addresses, |address| tessel_server::fetch_map(address, timeout));
    let maps = || answers.iter().flatten();
    let ours = maps().filter(|map| maps().next().is_some_and(|first| first.cluster == map.cluster));
    ours.max_by_key(|map| map.epoch).cloned().ok_or_else(|| {
        let why = answers.iter().find_map(|answer| answer.as_ref().err());
        let why = why.map_or("no address was given".to_owned(), ToString::to_string);
        Error::NoNode { addresses: addresses.join(", "), why }
    })
}
