//! Telling leaders which nodes are nearly full, so that they refuse what would grow.
//!
//! A follower must store whatever its leader accepts. So a node that is short tells every node with
//! which it shares a host, any of which may come to lead. It repeats that while the shortage lasts,
//! and the others forget a shortage that is not repeated, as when its node has died.
//!
//! A host refuses growth if any of its nodes is short of memory, since that node would be killed. A node whose
//! disk fills is only left behind. So a shortage of disk counts only if the host cannot commit without the short
//! nodes. Each repetition has that judged again.
//!
//! A node whose disk is [exhausted](Fullness::Exhausted) is past such help, and counts as a failed
//! node: it lets the others grow without it, and hands over its leads as a slow machine does.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_hosted::HostedReplica;
use tessel_io::Fullness;
use tessel_wire::NodeId;
use tessel_wire::capacity::{Resource, Shortage};
use tessel_wire::peer::PeerMessage;

use super::Node;
use crate::timing;

/// What all a node's replicas together keep for the feed during a shortage. The reserve covers that.
const BACKLOG_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct Shortages {
    own: Fullness,
    /// The other nodes' shortages, each with the time at which it is forgotten.
    heard: BTreeMap<NodeId, (Resource, Time)>,
    /// When to tell the others of this node, and when to bring the leaders here up to date.
    tell_at: Option<Time>,
    review_at: Option<Time>,
}

impl Shortages {
    pub fn set_own(&mut self, fullness: Fullness, now: Time) {
        (self.own, self.tell_at) = (fullness, Some(now));
    }

    pub fn own(&self) -> Fullness {
        self.own
    }

    pub fn hear(&mut self, from: NodeId, resource: Option<Resource>, now: Time) {
        self.heard.remove(&from);
        self.heard.extend(resource.map(|it| (from, (it, now + timing::SHORTAGE_MEMORY))));
        self.review_at = Some(now);
    }

    pub fn next_timer(&self) -> Time {
        self.tell_at.unwrap_or(Time::NEVER).min(self.review_at.unwrap_or(Time::NEVER))
    }
}

impl Node {
    pub(super) fn poll_shortages(&mut self, now: Time) {
        if self.shortages.own == Fullness::Exhausted {
            self.note_flush(timing::WAKE_DEADLINE);
        }
        if now < self.shortages.next_timer() {
            return;
        }
        let Shortages { own, heard, tell_at, review_at } = &mut self.shortages;
        let (here, told) = match *own {
            Fullness::Roomy => (None, None),
            Fullness::Short(resource) => (Some(resource), Some(resource)),
            Fullness::Strained => (Some(Resource::Memory), Some(Resource::Memory)),
            Fullness::Exhausted => (Some(Resource::Disk), None),
        };
        let map = self.gateway.map();
        if tell_at.is_some_and(|at| at <= now) {
            *tell_at = here.map(|_| now + timing::SHORTAGE_INTERVAL);
            let holders = self.replicas.keys().flat_map(|&host| map.holders(host));
            let peers = holders.filter(|&it| it != self.id);
            for peer in BTreeSet::from_iter(peers) {
                self.outbox.send(peer, PeerMessage::Shortage(told));
            }
        }
        heard.retain(|_, (_, until)| now < *until);
        *review_at = heard.values().map(|&(_, until)| until).min();
        let backlog = |it: &HostedReplica| it.replica.speculative().state().backlog().bytes();
        let all_backlogs: u64 = self.replicas.values().map(backlog).sum();
        let share = BACKLOG_BYTES / self.replicas.values().count().max(1) as u64;
        for (&host, hosted) in self.replicas.iter_mut() {
            let unused = BACKLOG_BYTES.saturating_sub(all_backlogs - backlog(hosted));
            let of_peer = |node| Some(Shortage { node, resource: heard.get(&node)?.0 });
            let here = here.map(|resource| Shortage { node: self.id, resource });
            let all = Vec::from_iter(here.into_iter().chain(map.holders(host).filter_map(of_peer)));
            let goes_on =
                hosted.replica.can_commit_without(|node| all.iter().any(|it| it.node == node));
            let counts = |it: &Shortage| it.resource == Resource::Memory || !goes_on;
            hosted.set_fullness(*own, all.into_iter().find(counts), unused.max(share));
        }
    }
}
