//! What a node has been told of the nodes that cannot keep up (`suspects.rs`), and what follows from that.
//!
//! A node is **unfit** while it is reported as crashing, slow or stuck. It answers the roll, but is replaced
//! as a silent node is. It may well recover once it has no replicas, and fail again when it gets them back.
//! So if it keeps relapsing it stays out of service for ever longer, on **probation**. A clean stop ends that, so that
//! an operator who has mended the node need not wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::placement::Suspicion;
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::timing;

const UNFIT: [Suspicion; 3] = [Suspicion::Crashing, Suspicion::Slow, Suspicion::Stuck];
/// How often the probation may double.
const DOUBLINGS: u32 = 4;

/// See the [module](self).
#[derive(Default)]
pub struct Reports {
    /// When each report was first and last made.
    made: BTreeMap<(NodeId, Suspicion), (Time, Time)>,
    records: BTreeMap<NodeId, Record>,
}

/// When a node's last spell of being unfit began and ended, and how many came before it.
struct Record {
    began: Time,
    last: Time,
    relapses: u32,
}

impl Record {
    /// A broken link may interrupt the reports of one spell. That is no relapse while the spell is young,
    /// and the first relapse costs nothing.
    fn extend(&mut self, now: Time) {
        if now >= (self.last + timing::REPORT_LIFE).max(self.began + timing::SHORT_RUN) {
            (self.began, self.relapses) = (now, self.relapses + 1);
        }
        self.last = now;
    }

    fn end_of_probation(&self) -> Time {
        let length = |earlier: u32| timing::FIRST_PROBATION * (1 << earlier.min(DOUBLINGS));
        self.last + self.relapses.checked_sub(2).map_or(Duration::ZERO, length)
    }
}

impl Reports {
    pub fn note(&mut self, suspects: Vec<(NodeId, Suspicion)>, now: Time) {
        for (node, suspicion) in suspects {
            self.made.entry((node, suspicion)).or_insert((now, now)).1 = now;
            if UNFIT.contains(&suspicion) && self.has_stood(node, suspicion) {
                let first = Record { began: now, last: now, relapses: 0 };
                self.records.entry(node).or_insert(first).extend(now);
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.made.retain(|_, (_, last)| now < *last + timing::REPORT_LIFE);
        self.records.retain(|_, it| now < it.end_of_probation() + timing::RELAPSE_WITHIN);
    }

    pub fn end_probation(&mut self, node: NodeId) {
        self.records.remove(&node);
    }

    pub fn has(&self, node: NodeId, suspicion: Suspicion) -> bool {
        self.made.contains_key(&(node, suspicion))
    }

    pub fn of(&self, suspicion: Suspicion) -> impl Iterator<Item = NodeId> {
        self.made.keys().filter(move |(_, it)| *it == suspicion).map(|&(node, _)| node)
    }

    /// Whether `node` is reported as silent, and no other node has refuted that.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.has(node, Suspicion::Silent) && !self.has(node, Suspicion::Unfounded)
    }

    /// Whether a report has stood for so long that any others with the same cause have come too. A disk
    /// is also given the time to get over a hiccup.
    fn has_stood(&self, node: NodeId, suspicion: Suspicion) -> bool {
        let is_of_disk = suspicion == Suspicion::Stuck;
        let needed = if is_of_disk { timing::STUCK_PATIENCE } else { timing::REPORT_LIFE };
        self.made.get(&(node, suspicion)).is_some_and(|&(first, last)| last - first >= needed)
    }

    /// The nodes for which a new host would have to wait.
    pub fn away(&self) -> impl Iterator<Item = NodeId> {
        self.made.iter().filter_map(|(&(node, suspicion), &(first, last))| {
            let is_away = match suspicion {
                Suspicion::Away => true,
                Suspicion::Unfounded | Suspicion::DelaysStop => false,
                Suspicion::Silent if !self.is_silent(node) => false,
                _ => last - first >= timing::REPORT_LIFE,
            };
            is_away.then_some(node)
        })
    }

    /// The unfit nodes whose hosts all have a majority without them. Any other host could not finish a move.
    /// Its data may also be what fills or crashes its nodes, so it must not be copied to further ones.
    pub fn replaceable(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let standing = |&it: &Suspicion| self.of(it).filter(move |&node| self.has_stood(node, it));
        let mut unfit = &BTreeSet::from_iter(UNFIT.iter().flat_map(standing)) - &map.absent;
        if unfit.is_empty() {
            return unfit;
        }
        let is_out = |node: &&NodeId| self.is_unfit(**node) || map.absent.contains(node);
        for replicas in map.hosts.values() {
            if replicas.iter().filter(is_out).count() > replicas.len() / 2 {
                unfit.retain(|node| !replicas.contains(node));
            }
        }
        unfit
    }

    /// Whether `node`, which is absent and answers, must stay out of service. One that has recovered with
    /// replicas to keep needs no probation. Nor is a node kept out while another's replicas have nowhere to go.
    pub fn keeps_out(&self, node: NodeId, map: &ClusterMap, now: Time) -> bool {
        let is_lost = |it: &NodeId| map.absent.contains(it) || map.has_dismissed(*it);
        let needs_it = |&host: &HostId| {
            host != HostId::DIRECTORY
                && (map.holders(host).any(|it| it == node) || map.wanted(host).iter().any(is_lost))
        };
        self.is_unfit(node)
            || (self.records.get(&node).is_some_and(|record| now < record.end_of_probation())
                && !map.hosts.keys().any(needs_it))
    }

    fn is_unfit(&self, node: NodeId) -> bool {
        UNFIT.iter().any(|&suspicion| self.has(node, suspicion))
    }
}
