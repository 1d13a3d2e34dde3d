//! What the driver does to a folder before a node starts on it, and the operator's overrides.

use std::sync::Arc;

use tessel_node::{Origin, add_predecessors, confirmed_claim};
use tessel_wire::overrides::TERM_GAP;
use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::worker::Request;
use tessel_wire::{HostId, NodeId, Predecessor, PredecessorId, WallTime};

use super::World;
use crate::verdict::{Promise, Verdict};

impl World {
    /// Makes the folder's claim, and records its predecessor. Returns false if the folder is retired.
    pub(super) fn prepare_folder(&mut self, id: NodeId, clock: WallTime, nonce: u64) -> bool {
        let machine = self.machine(id);
        let origin = std::mem::replace(&mut machine.origin, Origin::InPlace);
        let has_rival = std::mem::take(&mut machine.has_rebooted) || origin != Origin::InPlace;
        let rival = std::mem::take(&mut machine.rival_generation);
        let folder = &mut machine.disk.durable_state;
        if let Some(confirmed) = confirmed_claim(&folder.map, id, &folder.runs) {
            Arc::make_mut(&mut folder.map).accept(id, confirmed);
        }
        let map = folder.map.clone();
        let Some(own) = map.claim(id).filter(|_| has_rival) else { return true };
        let address = own.address.clone();
        if origin.must_claim(&map, id, &address) {
            let peers = self.all_nodes().into_iter().filter(|&peer| peer != id);
            let heard = peers.filter_map(|peer| self.map_in_reach(id, peer)?.claim(id));
            let heard = Vec::from_iter(heard);
            let mut latest = heard.iter().fold(&own, Ord::max).clone();
            latest.generation = latest.generation.max(rival);
            let predecessors = &mut self.machine(id).disk.durable_state.predecessors;
            let Some(claim) =
                origin.next_claim(&address, &own, &latest, predecessors, clock, nonce)
            else {
                return false;
            };
            Arc::make_mut(&mut self.machine(id).disk.durable_state.map).accept(id, claim);
        }
        let (machine, pid, started_us) = Default::default();
        let earlier =
            Predecessor { id: PredecessorId(nonce as u32), address, machine, pid, started_us };
        let predecessors = &mut self.machine(id).disk.durable_state.predecessors;
        add_predecessors(predecessors, [earlier], origin, &map, id);
        true
    }

    /// Stops the node, and starts it on a complete copy of its folder.
    pub fn restart_on_copy(&mut self, id: NodeId) {
        self.crash(id, true);
        self.machine(id).origin = Origin::Copied;
        self.boot(id);
    }

    /// The operator stops the node's original, if it has one, and says so to the node.
    pub fn stop_predecessors(&mut self, id: NodeId) {
        self.bury_original(id);
        let predecessors = self.node(id).map_or(&[][..], |node| node.predecessors());
        let stopped: Vec<_> = predecessors.iter().map(|process| process.id).collect();
        if !stopped.is_empty() {
            self.tell_node(id, &Request::Stopped(stopped));
        }
    }

    /// The hosts in which the node's replica waits for `whom`.
    fn hosts_awaiting(&self, id: NodeId, whom: NodeId) -> Vec<HostId> {
        let replicas = self.node(id).into_iter().flat_map(|node| node.status().copies);
        let waits = |role: &Role| matches!(role, Role::Waiting(on) if on.contains(&whom));
        replicas.filter(|it| waits(&it.replica.role)).map(|it| it.host).collect()
    }

    /// Whether a replica on the node waits for the word that its earlier process has stopped.
    pub fn needs_word(&self, id: NodeId) -> bool {
        !self.hosts_awaiting(id, id).is_empty()
    }

    /// Whether a replica on the node waits for an operator to accept a loss.
    pub fn needs_consent(&self, id: NodeId) -> bool {
        !self.hosts_awaiting(id, Role::OPERATOR).is_empty()
    }

    /// The operator runs `tessel override` for this node, and accepts all that it asks.
    pub fn consent(&mut self, id: NodeId) {
        self.stop_predecessors(id);
        for host in self.hosts_awaiting(id, Role::OPERATOR) {
            self.tell_node(id, &Request::Override { host, gone: Role::OPERATOR });
        }
    }

    /// The operator does what `tessel status` asks for, if the manual says that it may ask. A pair gets that
    /// once the faults have ended, and the recovery of a lost machine amid them. Any other wait fails the run.
    pub(super) fn give_needed_words(&mut self) {
        self.has_lost_two &= self.machines.iter().any(|it| it.suspect);
        if !self.mended && !self.has_lost_two {
            return;
        }
        for id in self.nodes() {
            let (risked, rivalled) =
                (self.hosts_awaiting(id, Role::OPERATOR), self.hosts_awaiting(id, id));
            if risked.is_empty() {
                let is_due =
                    !rivalled.is_empty() && rivalled.iter().all(|it| self.paired.contains(it));
                if self.mended && is_due {
                    self.probes.hit("word given to a pair");
                    self.stop_predecessors(id);
                }
            } else if risked.iter().all(|&host| self.may_have_lost_quorum(host))
                && self.is_ready_to_recover(id)
            {
                self.probes.hit("loss accepted");
                self.consent(id);
            }
        }
    }

    /// Checks that no replica shows a gap in its terms, which its leader would take for an override, unless one was given.
    pub(crate) fn check_gaps(&self) -> Verdict {
        let nodes = self.nodes().into_iter().filter(|_| !self.has_overridden);
        let mut copies = nodes.filter_map(|id| self.node(id)).flat_map(|it| it.status().copies);
        match copies.find(|it| it.replica.term.0 >= TERM_GAP) {
            Some(it) => Promise::Saved.broken(format!("host {} skipped terms unasked", it.host)),
            None => Ok(()),
        }
    }

    /// Whether the manual lets `host` wait for a loss to be accepted: two of its folders are in doubt now,
    /// or it is a pair now, one folder is in doubt, and the partner has restarted. Before format 0.4 a partner cannot
    /// show that it has not. A voter whose log was discarded after an override
    /// counts as a second lost folder, until it has been rebuilt.
    fn may_have_lost_quorum(&self, host: HostId) -> bool {
        let is_restarted_pair = self.is_restarted_pair(host);
        let is_discarded = |node: NodeId| {
            // Only the recovery of this very host makes its terms leap so far.
            let is_blank = |it: ReplicaStatus| {
                it.last_index == 0 && it.term.0 >= 1 << 19 && it.voters.contains(&node)
            };
            self.has_overridden
                && !self.is_in_doubt(&node)
                && self.replica_on(node, host).is_some_and(is_blank)
        };
        match self.map.holders(host).filter(|it| self.is_in_doubt(it)).count() {
            0 => false,
            1 => is_restarted_pair || self.map.holders(host).any(is_discarded),
            _ => is_restarted_pair || self.has_lost_two,
        }
    }

    fn is_in_doubt(&self, node: &NodeId) -> bool {
        self.machines[node.0 as usize - 1].suspect
    }

    fn replica_on(&self, node: NodeId, host: HostId) -> Option<ReplicaStatus> {
        Some(self.node(node)?.status().copies.into_iter().find(|it| it.host == host)?.replica)
    }

    /// Whether a replica with this `role` can show that it has kept running.
    fn is_current(&self, role: &Role) -> bool {
        matches!(role, Role::Leader | Role::Follower)
    }

    /// Whether neither member of the host's latest pair can show that it has kept running. A member that was
    /// logged out may still take itself for one of an earlier pair, which shows nothing.
    fn is_restarted_pair(&self, host: HostId) -> bool {
        let of_pair = |node| self.replica_on(node, host).filter(|it| it.voters.len() == 2);
        let pairs = self.map.holders(host).filter_map(of_pair);
        pairs.max_by_key(|it| (it.term, it.last_index)).is_some_and(|latest| {
            !latest.voters.into_iter().filter_map(of_pair).any(|it| self.is_current(&it.role))
        })
    }

    /// Whether the node lists every member, and has been answered by no retired folder.
    fn is_ready_to_recover(&self, id: NodeId) -> bool {
        let folder = |node: NodeId| &self.machines[node.0 as usize - 1].disk.durable_state;
        let hosts = self.hosts_awaiting(id, Role::OPERATOR);
        let is_misled_by = |node: NodeId| {
            let (heard, latest) = (folder(id).runs.get(&node), folder(node).map.claim(node));
            hosts.iter().any(|host| folder(node).replicas.contains_key(host))
                && heard.zip(latest).is_some_and(|(run, claim)| run.claim < claim.generation)
        };
        self.nodes().into_iter().all(|node| {
            folder(id).map.members.contains_key(&node)
                && !self.runs_original(node)
                && !is_misled_by(node)
        })
    }

    /// An override promises nothing if the waiting disk is old, so none is given then. Nor is one given
    /// to a replacement that passed for a restart.
    pub(super) fn give_override(&mut self, id: NodeId, gone: NodeId, stops_original: bool) {
        let map = self.map.clone();
        let machine = self.machine(id);
        let is_whole = !machine.suspect || machine.is_exact_copy;
        let is_replicated = map.hosts.values().all(|replicas| replicas.len() > 2);
        let is_unaware = self.replacements_origin(id) == Some(Origin::InPlace);
        if !is_whole || !is_replicated || is_unaware || self.runs_original(id) {
            return;
        }
        let is_held_up = self.node(id).is_some_and(|node| !node.predecessors().is_empty());
        self.probes.hit(match (is_held_up && self.has_twin(id), stops_original) {
            (true, false) => "override refused beside a live original",
            (true, true) => "override given once the original was stopped",
            (false, _) => "override given",
        });
        if stops_original {
            self.stop_predecessors(id);
        }
        for host in map.replicas_on(id).filter(|host| map.hosts[host].contains(&gone)) {
            self.tell_node(id, &Request::Override { host, gone });
        }
    }
}
