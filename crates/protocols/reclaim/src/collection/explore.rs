//! Reading the subgraph that a collection's suspects lead to.

use tessel_wire::reclaim::{Examined, Questions};
use tessel_wire::{HostId, Timestamp};

use super::Collection;
use crate::graph::Index;
use crate::rules;

/// Within this many references of a suspect, a variable's own references are followed only once
/// every host has confirmed that the variable has no name. Otherwise a suspect that refers to a
/// large named structure would bring all of that structure into scope.
const CAUTIOUS_DEPTH: u32 = 3;

impl Collection {
    /// Takes one step that needs no response, if there is one.
    pub(super) fn explore(&mut self) -> bool {
        if let Some(index) = self.described.pop_front() {
            self.ask_for_counts(index);
        } else if let Some(seeds) = &mut self.seeds {
            match seeds.next() {
                Some(Some((var, is_cyclic))) if self.scope < self.budget / 2 => {
                    let index = self.graph.find_or_add(var);
                    (self.graph[index].is_suspect, self.graph[index].may_be_in_cycle) =
                        (true, is_cyclic);
                    self.want(index);
                }
                Some(None) => {}
                rest => (self.seeds, self.is_partial) = (None, rest.is_some()),
            }
        } else if let Some((index, edge)) = self.expanding.pop_front() {
            self.follow(index, edge);
        } else {
            return false;
        }
        true
    }

    /// Brings a vertex into scope.
    fn want(&mut self, index: Index) {
        let vertex = &mut self.graph[index];
        if !std::mem::replace(&mut vertex.is_in_scope, true) {
            self.scope += 1;
            match vertex.residence {
                Some(_) => self.described.push_back(index),
                None => {
                    self.peers.entry(vertex.var.host).or_default().describe.push_back((index, 0))
                }
            }
        }
    }

    fn ask_for_counts(&mut self, index: Index) {
        let vertex = &self.graph[index];
        if vertex.is_candidate() && !vertex.is_named {
            for &host in self.graph.hosts(index).iter().filter(|&&host| host != vertex.var.host) {
                self.peers.entry(host).or_default().count.push_back(index);
            }
            let is_large = self.next_pages.contains_key(&index);
            match self.depth < CAUTIOUS_DEPTH || is_large {
                true => self.deferred.push(index),
                false => self.expanding.push_back((index, 0)),
            }
        }
    }

    /// Follows one edge of a vertex. If no edge is left, asks the variable's host for the next page
    /// of its references.
    fn follow(&mut self, index: Index, edge: usize) {
        let vertex = &self.graph[index];
        let to = vertex.edges.get(edge).copied();
        if vertex.is_named || to.is_none() && !self.next_pages.contains_key(&index) {
            return;
        }
        if vertex.is_harmless() {
            self.graph[index].is_skipped = true;
        } else if self.scope >= self.budget {
            (self.is_partial, self.is_closed) = (true, false);
        } else if let Some(to) = to {
            self.expanding.push_front((index, edge + 1));
            self.graph[to].may_be_in_cycle = true;
            if std::mem::take(&mut self.graph[to].is_skipped) {
                self.expanding.push_back((to, 0));
            }
            self.want(to);
        } else {
            let peer = self.peers.entry(vertex.var.host).or_default();
            peer.describe.push_back((index, self.next_pages[&index]));
        }
    }

    pub(super) fn take_in(
        &mut self,
        host: HostId,
        asked: Questions,
        counting: Vec<Index>,
        mut reply: Examined,
    ) {
        for passed_on in reply.descriptions.extract_if(.., |it| it.var.host != host) {
            let index = self.graph.find_or_add(passed_on.var);
            for &to in passed_on.referrers.iter().filter(|_| rules::PassedOnIsFollowed.kept()) {
                if self.graph.add_host(index, to) {
                    self.peers.entry(to).or_default().count.push_back(index);
                }
            }
            self.graph[index].was_passed_on = true;
        }
        let peer = self.peers.entry(host).or_default();
        peer.snapshot = Some(reply.snapshot);
        if let Some((mut page, next)) = reply.enrolled {
            // The sponsored sessions' horizons are kept together, to be searched.
            if let Some(first) = peer.enrolled.first_mut() {
                first.horizons.append(&mut page.horizons);
            }
            peer.enrolled.push(page);
            peer.next_enrolled = next.filter(|_| rules::EveryEnrolmentIsRead.kept());
        }
        for &(var, first) in asked.describe.iter().skip(reply.descriptions.len()) {
            peer.describe.push_front((self.graph.find_or_add(var), first));
        }
        counting.into_iter().zip(reply.counts).for_each(|(index, it)| self.graph[index].count(it));
        for description in reply.descriptions {
            let (index, next) = (self.graph.find_or_add(description.var), description.next);
            if description.first > 0 {
                self.expanding.push_back((index, self.graph[index].edges.len()));
                self.graph.add_edges(index, &description.refs);
                self.next_pages.remove(&index);
            } else if self.graph[index].residence.is_none() {
                let is_unlisted =
                    description.born == Timestamp::NEVER && rules::UnlistedAsksEveryHost.kept();
                let others = if is_unlisted { &self.all_hosts[..] } else { &[] };
                self.graph.describe(index, description, others);
                self.described.extend(self.graph[index].is_in_scope.then_some(index));
            } else {
                continue;
            }
            self.next_pages.extend(next.map(|next| (index, next)));
        }
    }
}
