//! Moving a host's copies. The map says where they should be, and the log's [`Configuration`] says where
//! they are. The leader closes the gap one entry at a time:
//!
//! ```text
//! A B C  ──►  A B C (D)  ──►  A B C D  ──►  A B D       C is well
//! A B C  ──►  A B C (D)  ──►  A B (D)  ──►  A B D       C is silent
//! ```
//!
//! A newcomer is first a learner, in brackets. It must hear from every copy before it takes part,
//! so a silent one leaves first; the others were the only majority anyway.
//!
//! - A configuration is in force as soon as it is in the log, as in Ongaro's thesis.
//! - Each differs from the last by at most one voter, and follows only once that one is applied.
//! - Every voter of a configuration is named in the one before, which `rejoin` relies on.
//! - A leader never removes itself. It hands over, and the next one does.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tessel_wire::log::{Configuration, Mutation, Point};
use tessel_wire::replica::Company;
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::witness::{Seeds, Witnesses};
use super::{Lead, Replica, codec};
use crate::rules::Rule;
use crate::{Time, timing};

/// What a map says of one host.
#[derive(Clone, Debug)]
pub struct Wish {
    /// The map's.
    pub epoch: u64,
    /// Where the copies were when they last stopped moving.
    pub settled: Configuration,
    /// Where they should be, the home first.
    pub copies: Vec<NodeId>,
    /// The order to take them there, if one is out.
    pub order: Option<u64>,
    /// Who would know if a copy on this node were no longer the only one.
    pub witnesses: Witnesses,
}

impl Wish {
    /// As it concerns the node `me`. `host` must be in the map.
    pub fn of(map: &ClusterMap, host: HostId, me: NodeId, seeds: &Seeds) -> Self {
        let at = map.arrivals.get(&host).copied().unwrap_or_default();
        Self {
            epoch: map.epoch,
            settled: Configuration {
                at,
                voters: map.hosts[&host].clone(),
                ..Configuration::default()
            },
            copies: map.wanted(host).to_vec(),
            order: map.moves.get(&host).map(|under_way| under_way.order),
            witnesses: Witnesses::of(map, me, seeds),
        }
    }

    /// Who the copies may be, for a node that has none to tell from. A lone copy gains company
    /// before the map records it.
    pub fn company(&self) -> Company {
        let mut company = Company::from(&self.settled);
        if self.settled.voters.len() == 1 {
            company.nodes.extend(&self.copies);
        }
        company
    }
}

impl Replica {
    /// Goes by a newer map from now on.
    pub fn set_wish(&mut self, wish: Wish, now: Time) {
        if self.is_alone() {
            self.rejoin.suspect(&wish.copies);
        }
        self.rejoin.hear_of((&wish.settled).into());
        self.wish = wish;
        self.next_tick = self.next_tick.min(now + timing::HEARTBEAT);
        self.try_to_join();
    }

    /// The configuration that carried out the map's order, once it is committed.
    pub fn arrival(&self) -> Option<&Configuration> {
        let configuration = self.raft.store().settled_configuration();
        (Some(configuration.order) == self.wish.order
            && configuration.is_exactly(&self.wish.copies))
        .then_some(configuration)
    }

    /// Whether the log follows an order that the map has not heard of. Such a map may leave this
    /// copy out just as the leader starts to count on it.
    pub fn is_ahead_of_map(&self) -> bool {
        self.configuration().order > self.wish.epoch && Rule::OldMapsAreIgnored.kept()
    }

    /// Whether this copy takes itself for the only one, though the host has since gained others.
    /// It would have written that configuration itself, so its disk is old; and having had no one to ask,
    /// it may have logged what the others never saw.
    pub fn is_usurper(&self) -> bool {
        self.is_alone()
            && self.wish.settled.voters != [self.me]
            && self.configuration().at < self.wish.settled.at
            && Rule::LoneCopyGivesWay.kept()
    }

    pub(super) fn configuration(&self) -> &Configuration {
        self.raft.store().configuration()
    }

    /// Where the copies should be, the home first.
    pub(super) fn wanted(&self) -> &[NodeId] {
        if self.is_ahead_of_map() { &self.configuration().voters } else { &self.wish.copies }
    }

    /// Logs the next step of a move, if it is time for one. The entry holds nothing else.
    pub(super) fn propose_configuration(&mut self) {
        let Some(order) = self.wish.order.filter(|_| !self.is_ahead_of_map()) else { return };
        let is_free = self.configuration().at.index <= self.raft.raft_log.applied;
        let serves = matches!(self.lead(), Lead::Serving(_)) && self.raft.promotable();
        if !serves || (!is_free && Rule::OneStepAtATime.kept()) {
            return;
        }
        let Some(mut configuration) = self.next_configuration(order) else { return };
        while self.append_batch() {}
        configuration.at = Point { term: self.term(), index: self.end().index + 1 };
        let place = |node: &NodeId| self.wish.copies.iter().take_while(|&it| it != node).count();
        configuration.voters.sort_by_key(place);
        tracing::info!(host = %self.host, ?configuration.voters, ?configuration.learners, "moving copies");
        self.speculative.mutation(Mutation::Configuration(Box::new(configuration)));
        self.append_batch();
    }

    fn next_configuration(&self, order: u64) -> Option<Configuration> {
        let (mut next, wanted) = (self.configuration().clone(), &self.wish.copies);
        if next.order != order {
            next.order = order;
            next.learners = wanted.iter().copied().filter(|it| !next.voters.contains(it)).collect();
            // Each restart would wait for a learner that never turned up.
            let are_there = next.learners.iter().all(|&it| self.peers.is_linked(it));
            return (are_there && self.hindrance().is_none()).then_some(next);
        }
        let followers = &self.office.as_ref()?.followers;
        let is_level =
            |node: &NodeId| followers.get(node).is_none_or(|follower| follower.is_level());
        let leavers = next.voters.iter().filter(|&it| *it != self.me && !wanted.contains(it));
        let leaver = leavers.copied().min_by_key(is_level);
        let is_spare = |leaver: &NodeId| {
            next.voters.len() > wanted.len()
                || (next.voters.len() > 2 && followers[leaver].is_lost())
        };
        if let Some(leaver) = leaver.filter(is_spare) {
            next.voters.retain(|&voter| voter != leaver);
        } else if next.voters.len() <= wanted.len() && next.learners.iter().all(is_level) {
            next.voters.push(next.learners.pop()?);
        } else {
            return None;
        }
        (next.voters.iter().all(is_level) || !Rule::OneStepAtATime.kept()).then_some(next)
    }

    /// Has Raft, and the office, go by the last configuration in the log.
    pub(super) fn conform(&mut self) {
        if self.conformed == Some(self.configuration().at) {
            return;
        }
        let configuration = self.configuration().clone();
        self.conformed = Some(configuration.at);
        let tracked = self.raft.prs().iter().filter_map(|(&id, _)| codec::node(id));
        let leavers: Vec<_> = tracked.filter(|&node| !configuration.names(node)).collect();
        for (nodes, change) in [
            (&configuration.voters, ConfChangeType::AddNode),
            (&configuration.learners, ConfChangeType::AddLearnerNode),
            (&leavers, ConfChangeType::RemoveNode),
        ] {
            nodes.iter().for_each(|&node| self.tell_raft(node, change));
        }
        if let Some(office) = &mut self.office {
            office.conform(&configuration, self.me);
            // A copy that had logged its own removal could neither stand nor back a shorter log.
            self.raft.msgs.retain(|message| configuration.names(NodeId(message.to as u32)));
        }
    }

    fn tell_raft(&mut self, node: NodeId, change_type: ConfChangeType) {
        let one = ConfChangeSingle { change_type, node_id: codec::id(node), ..Default::default() };
        let change = ConfChangeV2 { changes: vec![one].into(), ..Default::default() };
        self.raft.apply_conf_change(&change).expect("a roster has a voter");
    }
}
