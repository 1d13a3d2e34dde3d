//! Reporting the nodes that cannot keep up, so that the placement controller replaces them within seconds.
//!
//! A restarted replica waits for every other replica of its host. So until a dead node has been
//! replaced, a restart of any **neighbour**, which is a node that shares a host with it, stops that
//! host. Five kinds of node are reported:
//!
//! - A leader reports a follower that is silent. It does not report one that said it was stopping,
//!   which is likely to be back before its data could be copied.
//! - A node that is told to stop reports its silent neighbours, and waits until they are replaced.
//! - Any node reports another that keeps crashing, which may never be silent for long.
//! - A leader reports a follower that is slow (`replica/keeping_up.rs`).
//! - A node whose disk is stuck reports itself, and tells its neighbours too (`stuck_disk.rs`).
//!
//! The directory's replicas each call a node that is reported as silent, and refute the report if it
//! answers. A host has only two voters during a repair, which is worse than one broken link.
//!
//! A node forgets the others' crashes when it restarts. So it **trusts** another only if it took that one out of service
//! itself, or has seen it stop cleanly or stay up for [`timing::SHORT_RUN`]. Further crashes end that. A node that has
//! been replaced gets no replica until the controller's node trusts it.
//!
//! Reports go to all the directory's replicas, so a new controller has them at once. They only bring
//! moves forward, and no safety rule rests on them.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_wire::peer::PeerMessage;
use tessel_wire::placement::{Message, Suspicion};
use tessel_wire::{HostId, NodeId};

use super::Node;
use crate::timing;

/// A node is crashing once it has restarted this often in a row, with only short runs in between.
const RESTARTS: u32 = 4;

/// How often a node has restarted in a row, and when it last did.
struct Restarts {
    count: u32,
    last: Time,
    /// Whether it soon died again. Its run was then short, however long its supervisor waits.
    has_died: bool,
}

impl Restarts {
    fn is_crashing(&self, now: Time) -> bool {
        self.count >= RESTARTS && now < self.last + timing::SHORT_RUN
    }

    fn may_go_on(&self, now: Time) -> bool {
        now < self.last + if self.has_died { timing::RELAPSE_WITHIN } else { timing::SHORT_RUN }
    }
}

/// What a node has itself seen of the others' stops and starts.
#[derive(Default)]
pub struct Suspects {
    /// When each node said that it was stopping, unless it has started since.
    stops: BTreeMap<NodeId, Time>,
    restarts: BTreeMap<NodeId, Restarts>,
    pub trusted: BTreeSet<NodeId>,
    /// When the latest run of each node was first heard of.
    first_heard: BTreeMap<NodeId, Time>,
    /// The neighbours that could be replaced, and have not answered this node's word that it is stopping.
    unanswered: BTreeSet<NodeId>,
    /// The nodes whose disks are stuck, as the replicas here were last told.
    stuck_disks: BTreeSet<NodeId>,
    /// When each node was last a slow follower here. Its report outlasts that, or the move that replaces it
    /// would be called off just before its end.
    slow: BTreeMap<NodeId, Time>,
    next_report: Time,
}

impl Suspects {
    pub fn note_restart(&mut self, node: NodeId, now: Time) {
        let earlier = self.restarts.remove(&node).filter(|it| it.may_go_on(now));
        self.first_heard.insert(node, now);
        if self.stops.remove(&node).is_none() {
            let count = earlier.map_or(1, |it| it.count + 1);
            self.restarts.insert(node, Restarts { count, last: now, has_died: false });
            if count >= RESTARTS {
                self.trusted.remove(&node);
            }
        }
    }

    /// Notes that `node` has answered a call, and returns whether it is trusted.
    pub fn weigh_answer(&mut self, node: NodeId, now: Time) -> bool {
        if *self.first_heard.entry(node).or_insert(now) + timing::SHORT_RUN <= now {
            self.trusted.insert(node);
        }
        self.trusted.contains(&node)
    }

    pub fn note_death(&mut self, node: NodeId) {
        self.restarts.entry(node).and_modify(|it| it.has_died = true);
    }

    pub fn note_stop(&mut self, node: NodeId, now: Time) {
        self.stops.insert(node, now);
        self.trusted.insert(node);
        self.note_answer(node);
    }

    /// The nodes that have stopped cleanly, and that the map may not show as absent yet.
    pub fn stopped(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let recent = self.stops.iter().filter(move |(_, at)| now < **at + 2 * timing::ABSENT_AFTER);
        recent.map(|(&node, _)| node)
    }

    fn note_answer(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
    }
}

impl Node {
    /// Tells the neighbours and the directory's replicas that this node is stopping.
    pub(super) fn announce_stop(&mut self, now: Time) {
        let map = self.gateway.map();
        let Suspects { stops, unanswered, next_report, .. } = &mut self.suspects;
        let mut told = BTreeSet::from_iter(map.holders(HostId::DIRECTORY));
        for &host in self.replicas.keys() {
            for node in map.holders(host).filter(|&node| node != self.id) {
                told.insert(node);
                let stops_too = stops.get(&node).is_some_and(|&at| now < at + timing::JOINT_STOP);
                if !stops_too && tessel_placement::can_replace(map, host, node) {
                    unanswered.insert(node);
                }
            }
        }
        *next_report = now + timing::PLACEMENT_INTERVAL;
        for node in told.into_iter().filter(|&node| node != self.id) {
            self.outbox.send(node, PeerMessage::Placement(Message::Stopping));
        }
    }

    /// Whether a host here is about to have a dead replica replaced, or is having that done.
    pub(super) fn awaits_repair(&self) -> bool {
        let map = self.map();
        let is_being_repaired = |host: &HostId| {
            map.moves
                .get(host)
                .is_some_and(|it| !it.to.iter().any(|node| map.absent.contains(node)))
                && map.hosts[host].iter().any(|node| map.absent.contains(node))
        };
        self.suspects.unanswered.iter().any(|&node| map.is_active(node))
            || self.replicas.keys().any(is_being_repaired)
    }

    /// A node that has neighbours is woken by its replicas' ticks. One whose disk is stuck may have none left.
    pub(super) fn report_timer(&self) -> Time {
        if self.disk_watch.is_stuck() { self.suspects.next_report } else { Time::NEVER }
    }

    pub(super) fn report_suspects(&mut self, now: Time) {
        let Suspects { stops, restarts, slow, unanswered, next_report, .. } = &mut self.suspects;
        if now < *next_report {
            return;
        }
        *next_report = now + timing::REPORT_INTERVAL;
        restarts.retain(|_, it| it.may_go_on(now));
        let map = self.gateway.map();
        let (absent, directory) = (&map.absent, map.settled(HostId::DIRECTORY).unwrap_or_default());
        if 2 * directory.iter().filter(|node| unanswered.contains(node)).count() > directory.len() {
            // No order could reach this node, so there is no repair to wait for.
            unanswered.clear();
        }
        self.reports.expire(now);
        for node in self.reports.of(Suspicion::Silent).filter(|&node| node != self.id) {
            self.outbox.send(node, PeerMessage::RollCall);
        }
        let lost = self.replicas.values().flat_map(|hosted| hosted.replica.silent_replicas());
        let silent = lost.filter(|node| !stops.contains_key(node) && !absent.contains(node));
        let crashing = restarts.iter().filter(|(_, it)| it.is_crashing(now));
        let mut suspects = BTreeSet::from_iter(silent.map(|node| (node, Suspicion::Silent)));
        suspects.extend(unanswered.iter().map(|&node| (node, Suspicion::DelaysStop)));
        suspects.extend(crashing.map(|(&node, _)| (node, Suspicion::Crashing)));
        for (&host, hosted) in self.replicas.iter() {
            // With no spare, taking the node out of service would only keep new hosts from being made.
            let can_go = |node: &NodeId| {
                absent.contains(node) || tessel_placement::can_replace(map, host, *node)
            };
            slow.extend(hosted.replica.slow_followers().filter(can_go).map(|node| (node, now)));
        }
        slow.retain(|_, at| now < *at + timing::SHORT_RUN);
        suspects.extend(slow.keys().map(|&node| (node, Suspicion::Slow)));
        suspects.extend(self.disk_watch.is_stalled().then_some((self.id, Suspicion::Away)));
        if !suspects.is_empty() {
            self.tell_directory(&Message::Suspects(Vec::from_iter(suspects)), now);
        }
        self.look_at_disk(now);
        self.share_stuck_disks(now);
    }

    /// This node's report of itself, if its disk is stuck.
    pub(super) fn own_stuck_disk(&self) -> Option<Message> {
        self.disk_watch.is_stuck().then(|| Message::Suspects(vec![(self.id, Suspicion::Stuck)]))
    }

    /// Reports this node if its disk is stuck, and tells the replicas here whose disks are.
    fn share_stuck_disks(&mut self, now: Time) {
        if let Some(report) = self.own_stuck_disk() {
            let hosts = Vec::from_iter(self.replicas.keys().copied().chain([HostId::DIRECTORY]));
            self.tell_holders(&hosts, &report, now);
        }
        self.note_stuck_disks();
    }

    /// Tells the replicas here whose disks are stuck.
    pub(super) fn note_stuck_disks(&mut self) {
        let stuck = BTreeSet::from_iter(self.reports.of(Suspicion::Stuck));
        if !(stuck.is_empty() && self.suspects.stuck_disks.is_empty()) {
            self.replicas.values_mut().for_each(|hosted| hosted.replica.set_stuck_disks(&stuck));
            self.suspects.stuck_disks = stuck;
        }
    }

    /// Notes that `node` has answered a call.
    pub(super) fn clear_of_suspicion(&mut self, node: NodeId, now: Time) {
        self.suspects.note_answer(node);
        if self.reports.has(node, Suspicion::Silent) {
            self.tell_directory(&Message::Suspects(vec![(node, Suspicion::Unfounded)]), now);
        }
    }

    /// Sends `message` to every node that may be running the controller.
    pub(super) fn tell_directory(&mut self, message: &Message, now: Time) {
        self.tell_holders(&[HostId::DIRECTORY], message, now);
    }

    fn tell_holders(&mut self, hosts: &[HostId], message: &Message, now: Time) {
        for node in BTreeSet::from_iter(hosts.iter().flat_map(|&host| self.map().holders(host))) {
            match node == self.id {
                true => self.handle_placement(node, message.clone(), now),
                false => self.outbox.send(node, PeerMessage::Placement(message.clone())),
            }
        }
    }
}
