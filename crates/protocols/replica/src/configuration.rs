//! Moving a host's replicas. The map says where they should be, and the log's [`Configuration`] says where
//! they are. The leader closes the gap one entry at a time:
//!
//! ```text
//! A B C  ──►  A B C (D)  ──►  A B C D  ──►  A B D       C is well
//! A B C  ──►  A B C (D)  ──►  A B (D)  ──►  A B D       C cannot keep up, or is on the machine of D
//! ```
//!
//! A new replica is first a learner, shown in brackets. It must hear from every replica before it
//! takes part, so a lost replica is removed first. That loses nothing, since the remaining
//! replicas were the only possible majority. A leaver that trails or is slow (`keeping_up`) is removed once the
//! learner is ready. A voter that trails and stays need only have the last configuration.
//!
//! - A configuration is in force as soon as it is in the log, as in Ongaro's thesis.
//! - Each configuration differs from the last by at most one voter, and is proposed only once the
//!   last is applied.
//! - Every voter of a configuration is named in the one before, which `rejoin` relies on.
//! - If the cluster has several machines, no learner gets a vote while a voter is on its machine.
//! - A host with one replica may move, but never grows.
//! - Hosts grow to five and shrink to three by the same steps. `logging_out` has the steps that need no order.
//! - A leader never removes itself. It transfers the leadership, and the next leader removes it.

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_wire::log::{Configuration, Mutation, Point};
use tessel_wire::replica::{Footing, KnownReplicas};
use tessel_wire::{ClusterMap, Format, HostId, NodeId, Replication, Standing};

use super::Replica;
use super::leader_state::LeaderState;
use super::log::Log;
use crate::rules;
use crate::timing;

/// What a map says of one host.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// The map's epoch.
    pub epoch: u64,
    /// The format that entries and messages must keep to.
    pub format: Format,
    /// Where the replicas were when they last stopped moving.
    pub settled: Configuration,
    /// Whether some of those may never have had a log, as the followers of a joiner's host have none at first.
    pub has_newcomers: bool,
    /// Whether the host is still being made, and so has had no commit.
    pub is_unborn: bool,
    /// Where they should be, the home first.
    pub replicas: Vec<NodeId>,
    /// Every node that an unfinished order has named, and that has not been dismissed. Any of them
    /// may have a vote.
    pub visited: Vec<NodeId>,
    /// The nodes with a replica that were declared gone.
    pub gone: Vec<NodeId>,
    /// Whether enough nodes may have replicas for five of them to have been voters.
    pub may_have_five: bool,
    /// The number of the order to move them there, if a move has been ordered.
    pub order: Option<u64>,
    /// Whether the cluster was founded on one machine.
    pub is_on_one_machine: bool,
    /// If it was not, each two of the host's nodes that share a machine.
    pub neighbours: BTreeSet<(NodeId, NodeId)>,
    /// Whether this node has moved to a machine on which it may not have this replica, or the map has yet to show
    /// where it is.
    pub is_misplaced: bool,
}

impl Assignment {
    /// Reads the assignment of `host` from the map, for the node `me`. `host` must be in the map.
    pub fn of(map: &ClusterMap, host: HostId, me: NodeId) -> Self {
        let at = map.arrivals.get(&host).copied().unwrap_or_default();
        let is_on_one_machine = map.is_on_one_machine();
        let pairs = map.holders(host).flat_map(|one| map.holders(host).map(move |it| (one, it)));
        let neighbours =
            pairs.filter(|&(one, other)| !is_on_one_machine && map.clash(one, &[other]).is_some());
        Self {
            epoch: map.epoch,
            format: map.formats.in_use,
            settled: Configuration {
                at,
                voters: map.settled(host).expect("the host is in the map").to_vec(),
                ..Configuration::default()
            },
            has_newcomers: at == Point::default()
                && host != HostId::DIRECTORY
                && Some(&host) > map.name_hosts.last(),
            is_unborn: map.hosting.unborn.contains_key(&host),
            replicas: map.wanted(host).to_vec(),
            visited: map.holders(host).filter(|&node| !map.has_dismissed(node)).collect(),
            gone: (map.holders(host))
                .filter(|node| map.standings.get(node) == Some(&Standing::Gone))
                .collect(),
            may_have_five: map.holders(host).count() >= Replication::Five.count(),
            order: map.moves.get(&host).map(|under_way| under_way.order),
            is_on_one_machine,
            neighbours: neighbours.collect(),
            // The directory must go on, since it records each machine's next change.
            is_misplaced: host != HostId::DIRECTORY && map.misplaced_beside(host, me).is_some(),
        }
    }

    /// Where the replicas may be, according to the map alone. This is for a node that has no
    /// replica to ask. A host with one replica moves before the map records that.
    pub fn known_replicas(&self, is_rebuilding: bool) -> KnownReplicas {
        let mut known_replicas = KnownReplicas::from(&self.settled);
        if is_rebuilding {
            known_replicas.footing = Footing::Rebuilding;
        }
        if self.settled.voters.len() == 1 {
            known_replicas.nodes.extend(&self.visited);
        }
        known_replicas
    }

    /// Whether the two nodes may not both have a vote, since they share one of several machines.
    pub(super) fn must_part(&self, one: NodeId, other: NodeId) -> bool {
        self.neighbours.contains(&(one, other))
    }

    /// Where the replicas may be, according to the map and to a replica's `log`.
    pub(super) fn known_with(&self, log: &Log) -> KnownReplicas {
        let is_ahead = log.configuration().order > self.epoch;
        let mut known_replicas =
            log.known_replicas(if is_ahead { 2 } else { self.fewest_members() });
        // A host's only replica moves by way of two voters, and no one has been logged out of those.
        known_replicas.has_pair &= self.replicas.len() > 2 || is_ahead;
        known_replicas.merge((&self.settled).into());
        known_replicas
    }
}

impl Replica {
    /// Uses a newer map from now on.
    pub fn set_assignment(&mut self, assignment: Assignment, now: Time) {
        self.assignment = assignment;
        self.review_spread();
        self.rejoin.hear_of(self.me, (&self.assignment.settled).into());
        self.next_tick = self.next_tick.min(now + timing::HEARTBEAT);
        self.try_to_join();
    }

    /// The configuration that carried out the map's order, once it is committed.
    pub fn arrival(&self) -> Option<Configuration> {
        let (configuration, assignment) =
            (self.consensus.log().settled_configuration(), &self.assignment);
        if Some(configuration.order) != assignment.order {
            return None;
        }
        if self.is_only_reordered(configuration) {
            // The map goes on naming every member, and so must keep to an entry that named them.
            let (order, voters) = (configuration.order, assignment.replicas.clone());
            return Some(Configuration { order, voters, ..assignment.settled.clone() });
        }
        configuration.is_exactly(&assignment.replicas).then(|| configuration.clone())
    }

    /// Whether the log follows an order that is newer than this node's map. Such a map may leave
    /// this replica out just as the leader starts to count on it.
    pub fn is_ahead_of_map(&self) -> bool {
        self.configuration().order > self.assignment.epoch && rules::OldMapsAreIgnored.kept()
    }

    /// Whether this replica believes that it is its host's only one, although the host has since
    /// gained others. The replica would have logged that change itself, so its disk must be old. It
    /// had no other replica to ask, so it may have logged entries that the others never saw.
    pub fn is_stale_lone_replica(&self) -> bool {
        self.configuration().voters == [self.me]
            && self.assignment.settled.voters != [self.me]
            && self.configuration().at < self.assignment.settled.at
            && rules::LoneReplicaGivesWay.kept()
    }

    pub(super) fn configuration(&self) -> &Configuration {
        self.consensus.log().configuration()
    }

    /// Where the replicas should be, the home first.
    pub(super) fn wanted(&self) -> &[NodeId] {
        if self.is_ahead_of_map() {
            &self.configuration().voters
        } else {
            &self.assignment.replicas
        }
    }

    /// Logs the next step of a move, if it is time for one. The entry holds nothing else.
    pub(super) fn propose_configuration(&mut self, now: Time) {
        if self.leader_state.is_none() || self.is_ahead_of_map() {
            return;
        }
        let is_free = self.configuration().at.index <= self.consensus.applied();
        // A leader that can save nothing serves no one, but it may bring a voter in.
        let is_in_charge = |it: &LeaderState| it.is_open && !it.leader_transfer.is_draining();
        let may_move = self.leader_state.as_ref().is_some_and(is_in_charge)
            && !self.is_divergent()
            && self.consensus.is_voter();
        if !may_move || (!is_free && rules::OneStepAtATime.kept()) {
            return;
        }
        self.brief_replicas();
        let next = self.next_log_out().or_else(|| self.next_configuration());
        let Some(mut configuration) = next else { return };
        while self.append_batch(now) {}
        configuration.at = Point { term: self.term(), index: self.end().index + 1 };
        let place =
            |node: &NodeId| self.assignment.replicas.iter().take_while(|&it| it != node).count();
        configuration.voters.sort_by_key(place);
        tracing::info!(host = %self.host, ?configuration.voters, ?configuration.learners, "moving replicas");
        self.speculative.mutation(Mutation::Configuration(Box::new(configuration)));
        self.append_batch(now);
    }

    /// Tells all the replicas of each other's latest runs, if a learner is to get a vote
    /// (`node/fencing.rs`).
    fn brief_replicas(&mut self) {
        if self.configuration().learners.is_empty() || !rules::NewcomersAreBriefed.kept() {
            return;
        }
        for node in self.follower_nodes() {
            if self.peers.brief(node) {
                self.send(node, self.peers.question(node));
            }
        }
    }

    fn next_configuration(&self) -> Option<Configuration> {
        // A member that was logged out comes back under the last order.
        let (now, wanted) = (self.configuration(), &self.assignment.replicas);
        let lacks_voter = (2..wanted.len()).contains(&now.voters.len());
        let order = self.assignment.order.or(lacks_voter.then_some(now.order))?;
        let mut next = now.clone();
        if next.order != order {
            next.order = order;
            if self.is_only_reordered(&next) {
                return Some(next);
            }
            next.learners = wanted.iter().copied().filter(|it| !next.voters.contains(it)).collect();
            // Add only learners that have answered. Every restarted replica would wait for one that
            // never does.
            next.learners.retain(|&it| self.can_take_part(it) || !self.may_stay_out(it));
            let are_there = next.learners.iter().all(|&it| self.can_take_part(it));
            // Release 0.4 may have left such an order. The planner calls it off.
            let would_grow = self.assignment.settled.voters.len() == 1 && wanted.len() > 1;
            return (are_there && !would_grow).then_some(next);
        }
        if let Some(next) = self.next_log_in() {
            return Some(next);
        }
        let followers = &self.leader_state.as_ref()?.followers;
        let is_caught_up =
            |node: &NodeId| followers.get(node).is_none_or(|follower| follower.is_caught_up());
        let is_leaver = |node: &NodeId| *node != self.me && !wanted.contains(node);
        let must_part =
            |one, other| self.assignment.must_part(one, other) && rules::VotersKeepApart.kept();
        let is_free = |&learner: &NodeId| !next.voters.iter().any(|&it| must_part(it, learner));
        let free = next.learners.iter().rposition(is_free);
        let is_in_the_way =
            |voter| free.is_none() && next.learners.iter().any(|&it| must_part(voter, it));
        let leavers = next.voters.iter().copied().filter(is_leaver);
        let leaver = leavers.min_by_key(|it| (is_caught_up(it), !is_in_the_way(*it)));
        let is_relieved = !next.learners.is_empty() && next.learners.iter().all(is_caught_up);
        let is_spare = |leaver: &NodeId| {
            let it = &followers[leaver];
            let goes_first =
                it.is_lost() || (is_relieved && (it.trails() || is_in_the_way(*leaver)));
            next.voters.len() > wanted.len() || (next.voters.len() > 2 && goes_first)
        };
        let are_briefed = followers.keys().all(|&node| self.peers.is_briefed(node))
            || !rules::NewcomersAreBriefed.kept();
        let are_ready = are_briefed && next.learners.iter().all(is_caught_up);
        let had_five = next.voters.len() >= Replication::Five.count();
        if let Some(leaver) = leaver.filter(is_spare) {
            next.voters.retain(|&voter| voter != leaver);
            // Of five, two may be lost. The second is not waited for, since it goes next.
            let is_lost = |node: &&NodeId| had_five && is_leaver(node) && followers[node].is_lost();
            let second = next.voters.iter().find(is_lost);
            let mut others = next.voters.iter().filter(|&it| *it != self.me && Some(it) != second);
            let are_well =
                others.all(|&it| self.is_ready_to_shrink(it, self.is_in_step(it, &next)));
            (are_well || !rules::OneStepAtATime.kept()).then_some(next)
        } else if next.voters.len() <= wanted.len() && are_ready {
            next.voters.push(next.learners.remove(free?));
            let are_in_step = next.voters.iter().all(|&it| self.is_in_step(it, &next));
            (are_in_step || !rules::OneStepAtATime.kept()).then_some(next)
        } else {
            None
        }
    }

    /// Whether the step to `next` need not wait for `node`. It has caught up, or else it has the current
    /// configuration and most of the next voters have caught up.
    fn is_in_step(&self, node: NodeId, next: &Configuration) -> bool {
        let follower = |node: NodeId| self.leader_state.as_ref()?.followers.get(&node);
        let is_caught_up = |node: NodeId| follower(node).is_none_or(|it| it.is_caught_up());
        let quick = next.voters.iter().filter(|&&it| is_caught_up(it)).count();
        is_caught_up(node)
            || (follower(node).is_some_and(|it| it.trails() && !it.is_lost())
                && self.consensus.progress(node).matched >= self.configuration().at.index.max(1)
                && 2 * quick > next.voters.len())
    }

    /// Makes Raft and the leader state use the last configuration in the log.
    pub(super) fn apply_configuration(&mut self) {
        if self.applied_configuration == Some(self.configuration().at) {
            return;
        }
        let configuration = self.configuration().clone();
        self.applied_configuration = Some(configuration.at);
        self.peers.forget_briefings();
        self.unlink_logged_out();
        if self.is_short() && self.has_joined() {
            self.call_roll();
        }
        self.consensus.set_configuration(&configuration);
        self.review_spread();
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.apply_configuration(&configuration, self.me);
            // Do not send a replica its own removal. It could then neither stand for election nor
            // vote for a shorter log.
            self.consensus.retain_messages(|to| configuration.names(to));
        }
    }
}
