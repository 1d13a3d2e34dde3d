//! What the driver does to a folder before a node starts on it, and the operator's overrides.

use std::sync::Arc;

use tessel_node::{Origin, add_predecessors, confirmed_claim};
use tessel_wire::status::Role;
use tessel_wire::worker::Request;
use tessel_wire::{NodeId, Predecessor, PredecessorId, WallTime};

use super::World;

impl World {
    /// Makes the folder's claim, and records its predecessor. Returns false if the folder is retired.
    pub(super) fn prepare_folder(&mut self, id: NodeId, clock: WallTime, nonce: u64) -> bool {
        let machine = self.machine(id);
        let origin = std::mem::replace(&mut machine.origin, Origin::InPlace);
        let rival = std::mem::take(&mut machine.rival_generation);
        let folder = &mut machine.disk.durable_state;
        if let Some(confirmed) = confirmed_claim(&folder.map, id, &folder.runs) {
            Arc::make_mut(&mut folder.map).accept(id, confirmed);
        }
        let has_stopped = std::mem::take(&mut folder.has_stopped_cleanly);
        let (map, stopped) = (folder.map.clone(), folder.runs.get(&id).copied());
        let Some(own) = map.claim(id).filter(|_| origin != Origin::InPlace) else { return true };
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
        add_predecessors(predecessors, [(earlier, stopped.filter(|_| has_stopped))], &map, id);
        true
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

    /// Whether the node is in a pair, and has no proof that its earlier process has stopped.
    pub fn needs_word(&self, id: NodeId) -> bool {
        let replicas = self.node(id).into_iter().flat_map(|node| node.status().copies);
        replicas.into_iter().any(|hosted| hosted.replica.role == Role::Waiting(vec![id]))
    }

    /// The operator gives the word that `tessel status` asks for.
    pub(super) fn give_needed_words(&mut self) {
        for id in self.nodes() {
            if self.has_paired && self.needs_word(id) {
                self.probes.hit("word given to a pair");
                self.stop_predecessors(id);
            }
        }
    }

    /// An override promises nothing if the waiting disk is old, so none is given then. Nor is one given
    /// that could skip a witness, or to a replacement that passed for a restart.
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
            self.has_overridden = true;
            self.tell_node(id, &Request::Override { host, gone });
        }
    }
}
