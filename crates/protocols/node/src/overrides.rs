//! What lets a restarted replica do without a third node: an operator's override, and the proof that its
//! run is unrivalled.
//!
//! A node that is skipped, or logged out, is never told of this run, so nothing would keep an earlier one
//! from counting. The node therefore keeps, on its disk, its **predecessors**: the earlier processes that
//! the driver could not prove to have ended. A run is **unrivalled** in a host if it has none, or if the
//! host is fenced against them. An override and a pair (`replica/rejoin/pairing.rs`) both need that. `fencing.rs`
//! has the proof for overrides. A host is fenced in one of two ways:
//!
//! - A replica on this folder has joined it.
//! - Another replica has answered, and an operator says that the predecessors have stopped.
//!
//! The same file says whether the folder is **rebuilding**: it was empty, damaged or a copy, and some replica
//! on it has yet to catch up. Until its own replica has, a log there does not count (`replica/rejoin/verdict.rs`).
//! Each host that has caught up is recorded, and is then as it would be on a node that had no other host.
//! A folder that is copied or damaged again loses those records.
//!
//! None of this trusts the disk to be new. The predecessors are saved before the folder's claim is, and
//! only grow fewer under one claim. So a disk that goes back has more of them, or has a claim that its
//! peers refuse.

use tessel_base::Time;

use tessel_replica::{Credentials, Replica};
use tessel_wire::worker::Response;
use tessel_wire::{ClusterMap, HostId, NodeId, Predecessor, PredecessorId, Predecessors, Run};

use crate::{Node, Origin, rules};

/// How many predecessors are named. The oldest are dropped first.
const MAX_PREDECESSORS: usize = 8;

/// Adds to the predecessors of the node `me`, whose folder has `map` and this `origin`. The driver must save
/// them before the folder records that it has been started here.
pub fn add_predecessors(
    predecessors: &mut Predecessors,
    new: impl IntoIterator<Item = Predecessor>,
    origin: Origin,
    map: &ClusterMap,
    me: NodeId,
) {
    let rebuilding = predecessors.take_rebuilding();
    let Predecessors { processes, fenced, ended, .. } = predecessors;
    for process in new {
        if !fenced.is_empty() && map.replicas_on(me).all(|host| fenced.contains(&host)) {
            processes.clear();
        }
        *ended = None;
        fenced.clear();
        processes.push(process);
    }
    processes.drain(..processes.len().saturating_sub(MAX_PREDECESSORS));
    match origin {
        Origin::InPlace | Origin::Moved => fenced.extend(rebuilding),
        _ => predecessors.set_rebuilding(true),
    }
}

impl Node {
    /// The predecessors that keep some replica here from skipping a node.
    pub fn predecessors(&self) -> &[Predecessor] {
        let is_held_up = self.replicas.keys().any(|&host| !self.is_unrivalled(host));
        if is_held_up { &self.fence.predecessors.processes } else { &[] }
    }

    /// Whether it is certain that no earlier run of this node can count in `host`.
    fn is_unrivalled(&self, host: HostId) -> bool {
        let Predecessors { processes, fenced, .. } = &self.fence.predecessors;
        processes.is_empty() || fenced.contains(&host) || !rules::OverrideNeedsEndedRuns.kept()
    }

    pub(crate) fn credentials(&self, host: HostId) -> Credentials {
        Credentials {
            is_unrivalled: self.is_unrivalled(host),
            is_confirmed: !self.is_tentative(),
            has_live_original: self.fence.predecessors.processes.iter().any(|it| it.pid.is_some()),
            is_rebuilding: self.fence.predecessors.is_rebuilding_in(host),
        }
    }

    /// Once a replica here has caught up, its log is known not to be old, and counts.
    pub(crate) fn note_if_rebuilt(&mut self) {
        let is_settled = self.unmapped.is_empty() && self.discarding.is_empty();
        if !self.fence.predecessors.is_rebuilding() || !is_settled {
            return;
        }
        let predecessors = &mut self.fence.predecessors;
        let count = predecessors.fenced.len();
        let rebuilt = self.replicas.iter().filter(|(_, hosted)| hosted.replica.is_rebuilt());
        let rebuilt = Vec::from_iter(rebuilt.map(|(&host, _)| host));
        if !rebuilt.is_empty() && rebuilt.len() == self.replicas.keys().count() {
            predecessors.set_rebuilding(false);
        } else if rules::HostsAreRebuiltOneByOne.kept() {
            rebuilt.into_iter().for_each(|host| predecessors.set_rebuilt_in(host));
        }
        if predecessors.fenced.len() != count {
            self.outbox.save_predecessors(predecessors.clone());
            self.renew_credentials();
        }
    }

    /// Call this whenever the credentials may have changed.
    pub(crate) fn renew_credentials(&mut self) {
        let all = Vec::from_iter(self.replicas.keys().map(|&host| self.credentials(host)));
        self.replicas.values_mut().zip(all).for_each(|(it, new)| it.replica.set_credentials(new));
    }

    pub(crate) fn override_wait(&mut self, host: HostId, gone: NodeId, now: Time) -> Response {
        if self.replicas.contains_key(&host) && !self.is_unrivalled(host) {
            return self.refuse_override();
        }
        self.replicas.entry(host).and_modify(|hosted| hosted.replica.override_wait(gone, now));
        self.status_response(now)
    }

    /// Whether a replica here has obeyed an override, for a checker.
    #[cfg(feature = "sabotage")]
    pub fn has_obeyed_override(&self) -> bool {
        self.replicas.values().any(|hosted| hosted.replica.has_obeyed_override())
    }

    fn refuse_override(&self) -> Response {
        Response::Invalid(format!(
            "an earlier process of node {} may still be running, and could form a second majority \
             with the skipped node; `tessel override` names it, and takes \
             the word that it has stopped once another replica of the host has answered",
            self.id
        ))
    }

    /// Takes an operator's word that these predecessors have stopped. It counts only if it names them
    /// all, and only in the hosts where some other replica has saved this run. Elsewhere a predecessor's
    /// folder could still be started again, and be answered by every replica.
    pub(crate) fn note_stopped(&mut self, stopped: &[PredecessorId]) -> Response {
        if self.fence.predecessors.processes.iter().all(|process| stopped.contains(&process.id)) {
            self.fence_hosts(|replica| replica.has_an_answer() || !rules::StopNeedsAnAnswer.kept());
        }
        Response::Predecessors(self.predecessors().to_vec())
    }

    /// Records that no predecessor can count again in the hosts whose replicas pass `test`.
    pub(crate) fn fence_hosts(&mut self, test: impl Fn(&Replica) -> bool) {
        let Predecessors { processes, fenced, .. } = &mut self.fence.predecessors;
        if processes.is_empty() {
            return;
        }
        let (count, replicas) = (fenced.len(), self.replicas.iter());
        fenced.extend(replicas.filter(|(_, hosted)| test(&hosted.replica)).map(|(host, _)| host));
        if fenced.len() > count {
            self.outbox.save_predecessors(self.fence.predecessors.clone());
            self.renew_credentials();
        }
    }

    /// Takes the start time of a predecessor from a peer, which knows of this `run` of an earlier
    /// folder. It only helps an operator to find the process.
    pub(crate) fn date_predecessor(&mut self, run: Run) {
        if let Some(last) = self.fence.predecessors.processes.last_mut()
            && last.machine.is_none()
        {
            last.started_us = last.started_us.max(Some(run.generation));
        }
    }
}
