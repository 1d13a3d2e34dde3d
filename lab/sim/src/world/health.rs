//! Tracks when the promises' time limits apply.
//!
//! The limits apply while every host has a working majority,
//! messages and disks are prompt, and the worker can reach a working node. So one node's
//! outage is seldom an excuse, but a second outage soon after it restarts the limit.
//!
//! A call may need both sides of a cut, so cuts suspend those limits. But a split in two leaves each host its
//! majority on one side, and so a split that is the only fault is no excuse for a late wakeup.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::NodeId;
use tessel_wire::status::Role;

use super::{Event, Weather, World};
use crate::dice::ms;

/// How often recovery is checked while some node is unhealthy.
const REVIEW_EVERY: Duration = ms(20);
/// Outages closer together than this are not single failovers.
const APART: Duration = ms(1000);

#[derive(Default)]
pub struct Health {
    ailing: BTreeSet<NodeId>,
    /// When a node last became healthy or unhealthy.
    changed: Option<Time>,
    review_booked: bool,
    /// Whether the limits on time and attempts are suspended, however healthy the nodes are.
    delays_excused: bool,
}

impl World {
    /// Whether every node is up and caught up, and nothing is wrong between them.
    pub fn is_healthy(&self) -> bool {
        self.health.ailing.is_empty() && !self.is_stormy()
    }

    /// Suspends or restores the limits on time and attempts.
    pub(crate) fn excuse_delays(&mut self, excused: bool) {
        self.health.delays_excused = excused;
        self.review_health();
    }

    pub(super) fn review_health_as_booked(&mut self) {
        self.health.review_booked = false;
        if self.mended {
            self.stop_waiting_for_the_gone();
        }
        self.give_needed_words();
        self.review_health();
    }

    pub(super) fn review_health(&mut self) {
        let now = self.now();
        let ailing: BTreeSet<_> = self.nodes().into_iter().filter(|&n| self.ails(n)).collect();
        if ailing != self.health.ailing {
            let hard_on_heels = self.health.changed.replace(now).is_some_and(|at| now - at < APART);
            if hard_on_heels && !ailing.is_subset(&self.health.ailing) {
                self.note_jolt(None);
            }
        }
        let is_lost =
            |hosted: &&NodeId| ailing.contains(hosted) || self.map.has_dismissed(**hosted);
        let short = |replicas: &[NodeId]| {
            let working = replicas.iter().filter(|it| !is_lost(it));
            2 * working.count() <= replicas.len()
        };
        let troubled = self.health.delays_excused
            || self.is_stormy()
            || self.map.hosts.values().any(|replicas| short(replicas))
            || self.moving_voters().any(|voters| short(&voters));
        self.health.ailing = ailing;

        let mut all_well = self.is_healthy()
            && self.map.moves.is_empty()
            && self.map.hosting.unborn.is_empty()
            && !self.machines.iter().any(|m| m.suspect);
        self.history.borrow_mut().troubles.set(None, troubled, now);
        for worker in self.workers() {
            let cut_off = self.is_cut_off(worker);
            self.history.borrow_mut().troubles.set(Some(worker), cut_off, now);
            all_well &= !cut_off;
        }
        if !all_well && !std::mem::replace(&mut self.health.review_booked, true) {
            self.agenda.after(REVIEW_EVERY, Event::ReviewHealth);
        }
    }

    /// Notes that a split begins, if nothing else has been wrong lately.
    pub(super) fn begin_lone_split(&mut self) {
        let now = self.now();
        if self.is_healthy()
            && self.health.changed.is_none_or(|at| now - at >= APART)
            && self.map.moves.is_empty()
        {
            self.probes.hit("a split was the only fault");
            self.history.borrow_mut().lone_splits.push(now..Time::NEVER);
        }
    }

    /// Notes that a split has ended, or is the only fault no longer.
    pub(super) fn end_lone_split(&mut self) {
        if let Some(split) = self.history.borrow_mut().lone_splits.last_mut() {
            split.end = split.end.min(self.agenda.now());
        }
    }

    /// Records an instantaneous fault that affects one worker, or all.
    pub(super) fn note_jolt(&mut self, worker: Option<usize>) {
        self.history.borrow_mut().troubles.set(worker, true, self.now());
    }

    pub(super) fn ails(&mut self, id: NodeId) -> bool {
        if self.runs_original(id) {
            return true;
        }
        let caught_up = self.node(id).is_some_and(|node| {
            let replicas = node.status().copies;
            // A new replica, or one that has been removed, does not weaken its host by lagging.
            let mut voting = replicas.iter().filter(|hosted| self.has_vote(hosted.host, id));
            voting.all(|hosted| matches!(hosted.replica.role, Role::Follower | Role::Leader))
        });
        let (epoch, may_owe) = (self.map.epoch, self.may_have_unseen_vote(id));
        let machine = self.machine(id);
        let is_informed = machine.disk.durable_state.map.epoch == epoch;
        let is_rebuilt =
            caught_up && !may_owe && !machine.disk.durable_state.predecessors.is_rebuilding();
        machine.suspect &= !(is_rebuilt && is_informed && machine.disk.is_idle());
        !caught_up || self.is_out(id)
    }

    /// Whether a doubtful node lags in a host that is moving to it, while a node that may have given it a vote is down.
    fn may_have_unseen_vote(&self, id: NodeId) -> bool {
        let node = self.node(id).filter(|_| self.machines[id.0 as usize - 1].suspect);
        node.into_iter().flat_map(|node| node.status().copies).any(|hosted| {
            self.map.moves.get(&hosted.host).is_some_and(|it| it.visited.contains(&id))
                && !matches!(hosted.replica.role, Role::Follower | Role::Leader)
                && self.map.holders(hosted.host).any(|other| self.node(other).is_none())
        })
    }

    fn is_out(&self, id: NodeId) -> bool {
        let process = &self.machines[id.0 as usize - 1].process;
        process.as_ref().is_none_or(|it| it.schedule.paused || it.node.is_retiring())
            || self.runs_original(id)
            || self.is_isolated(id)
    }

    fn is_isolated(&self, id: NodeId) -> bool {
        let cuts = self.network.cuts.iter().filter(|(from, to)| *from == id || *to == id).count();
        cuts > 0 && cuts == 2 * (self.machines.len() - 1)
    }

    fn is_stormy(&self) -> bool {
        let partial = |&(from, to): &_| !self.is_isolated(from) && !self.is_isolated(to);
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        self.network.weather != Weather::default()
            || !self.network.filters.is_empty()
            || self.network.cuts.iter().any(partial)
            || self.machines.iter().any(|machine| machine.disk_stalled_until > self.now())
            || self.machines.iter().any(|machine| machine.is_slow())
            || processes.any(|process| !process.clock.keeps_time())
    }

    /// When the last stall of a connection ends, even of one that its worker has left.
    pub(crate) fn stalls_end(&self) -> tessel_base::Time {
        self.connections.iter().map(|it| it.stalled_until).fold(self.now(), Ord::max)
    }

    fn is_cut_off(&self, worker: usize) -> bool {
        let client = &self.clients[worker];
        let Some(conn) = client.conn.filter(|_| client.welcomed) else { return true };
        let connection = &self.connections[conn.0 as usize];
        client.schedule.paused
            || connection.broken
            || connection.stalled_until > self.now()
            || self.is_out(connection.node)
            || self.map.has_dismissed(connection.node)
    }
}
