//! Finding the garbage in the subgraph that a collection has read.

use std::collections::VecDeque;

use smallvec::{SmallVec, smallvec};
use tessel_wire::reclaim::{Missing, Party, Request, Residence};
use tessel_wire::{HostId, Timestamp};

use super::{Collection, Page, Stage};
use crate::exchange::Exchange;
use crate::graph::{Index, Mark, Vertex};
use crate::reenrolling::Doubt;
use crate::roots::{Absentee, RootSet, Turn, UNBOUNDED};
use crate::rules;

/// The most variables that one collection hands on to the next as its starting points. Any others
/// are not lost: deleting a variable makes its host suspect all that it referred to.
const MAX_FRONTIER: usize = 1024;

impl Collection {
    /// Does this stage's work for one vertex. Returns how much that was.
    pub(super) fn visit(&mut self, index: Index) -> usize {
        let vertex = &self.graph[index];
        match self.stage {
            Stage::Discount => {
                let is_unread = vertex.residence.is_none() || self.has_unread_page(index);
                self.is_closed &= !(vertex.is_in_scope && is_unread);
                return self.graph.discount_edges(index);
            }
            Stage::Accuse if vertex.is_candidate() => self.accuse(index),
            Stage::Accuse => {}
            Stage::Judge if vertex.is_in_scope => self.judge(index),
            Stage::MarkRoots if self.is_unborn(vertex) => self.is_closed = false,
            _ if !vertex.is_candidate() || vertex.mark == Mark::Stored => {}
            Stage::MarkStored => self.graph.raise(index, vertex.outside_mark()),
            _ => self.graph.raise(index, self.root_mark(index)),
        }
        1
    }

    /// Has a variable doomed if it is garbage, or reprieved if it no longer is.
    fn accuse(&mut self, index: Index) {
        let (hosts, vertex) = (self.keepers(index), &mut self.graph[index]);
        let is_garbage = vertex.mark == Mark::Garbage;
        let is_lost = |host| self.peers.get(host).is_some_and(|peer| peer.is_lost);
        if vertex.is_doomed != is_garbage {
            vertex.is_doomed = is_garbage;
            for host in hosts {
                let peer = self.peers.entry(host).or_default();
                peer.has_dooms |= is_garbage;
                if is_garbage { &mut peer.doom } else { &mut peer.reprieve }.push_back(vertex.var);
            }
        } else if is_garbage && hosts.iter().any(is_lost) && rules::LostDoomsAreRevivals.kept() {
            self.revive(index);
        }
    }

    /// The hosts that have something of a variable to delete: its own, and any that may have a list for it.
    fn keepers(&self, index: Index) -> SmallVec<[HostId; 4]> {
        match self.graph[index].was_passed_on {
            true => self.graph.hosts(index).into(),
            false => smallvec![self.graph[index].var.host],
        }
    }

    pub(super) fn revive(&mut self, index: Index) {
        self.graph.raise(index, Mark::Unsure);
        self.must_accuse_again = true;
    }

    /// Has the collector's host log the sentence, if anything has been doomed.
    pub(super) fn ask_to_sentence(&mut self, exchange: &mut Exchange) {
        let hosts = self.peers.iter().filter(|(_, peer)| peer.has_dooms).map(|(&host, _)| host);
        let hosts = Vec::from_iter(hosts);
        if !hosts.is_empty() {
            exchange.ask(Party::Host(self.id.0), Request::Sentence(self.id, hosts, self.clock));
        }
    }

    /// Whether the variable is missing from its host's snapshot only because the commit that
    /// creates it was not yet decided. The collection cannot know what that variable will refer to,
    /// and its references may close a cycle without making another suspect.
    fn is_unborn(&self, vertex: &Vertex) -> bool {
        vertex.residence == Some(Residence::Gone) && self.used.contains(vertex.var)
    }

    fn has_unread_page(&self, index: Index) -> bool {
        let vertex = &self.graph[index];
        self.next_pages.contains_key(&index) && !vertex.is_named && !vertex.is_skipped
    }

    /// Whether any variable may be garbage, so that gateways have to be asked. If so, this starts the
    /// set of roots.
    pub(super) fn start_roots(&mut self) -> bool {
        let is_doubtful = |it: &Vertex| it.is_candidate() && it.mark < Mark::Stored;
        let is_needed = self.graph.vertices().any(is_doubtful);
        if is_needed {
            let hosts = Vec::from_iter(self.peers.keys().copied());
            let turn = Turn { host: self.id.0, period: self.id.1 as u32 as usize };
            self.roots = RootSet::new(hosts, self.suspects.clone(), self.map.clone(), turn);
        }
        is_needed
    }

    /// Every page of every host's enrolments, and of its sponsors' accounts so far.
    pub(super) fn all_pages(&self) -> VecDeque<(HostId, Page)> {
        let mut pages = VecDeque::new();
        for (&host, peer) in &self.peers {
            pages.extend((0..peer.enrolled.len()).map(|number| (host, Page::Enrolled(number))));
            for &sponsors in peer.enrolled.iter().flat_map(|it| &it.sponsors) {
                let count = self.roots.account(sponsors).map_or(0, <[_]>::len);
                pages.extend((0..count).map(|number| (host, Page::Sponsored(sponsors, number))));
            }
        }
        pages
    }

    /// Does this stage's work for one page. Returns how much that was. No response is outstanding
    /// during such a stage, so no host is lost meanwhile.
    pub(super) fn visit_page(
        &mut self,
        (host, page): (HostId, Page),
        mut mark_for: impl FnMut(Absentee) -> Mark,
    ) -> usize {
        let peer = self.peers.get_mut(&host).expect("the page is a peer's");
        let mut absentees = Vec::new();
        let size = match page {
            Page::Enrolled(number) => {
                let page = &peer.enrolled[number];
                let size = page.holders.len();
                match self.stage {
                    Stage::List => self.roots.list(page.holders.iter().map(|it| &it.0)),
                    Stage::Tally => peer.tally(self.roots.missing_from(page, self.doubt)),
                    _ => absentees = self.roots.absentees_among(page),
                }
                size
            }
            Page::Sponsored(sponsors, number) => {
                let page = &self.roots.account(sponsors).expect("it has this page")[number];
                if self.stage == Stage::Horizons {
                    absentees = self.roots.sponsored_absentees(page, &peer.enrolled[0]);
                } else if self.stage == Stage::Tally {
                    let silent_sponsored = Some(self.roots.silent_on(page).collect());
                    peer.tally(Missing { silent_sponsored, ..Missing::default() });
                }
                page.others.len()
            }
        };
        for (absentee, horizon) in absentees {
            let known = peer.horizons.entry(mark_for(absentee)).or_default();
            *known = horizon.max(*known);
        }
        1 + size
    }

    /// Asks about the connections that are enrolled at any host that may refer to a doubtful variable.
    pub(super) fn ask_gateways(&mut self, exchange: &mut Exchange) {
        self.roots.ask(None, exchange);
        let pages = self.peers.values().flat_map(|peer| &peer.enrolled);
        self.roots.ask_sponsors(pages.flat_map(|it| &it.sponsors).copied().collect(), exchange);
    }

    pub(super) fn ask_to_validate(&mut self, exchange: &mut Exchange) {
        for (&host, peer) in
            self.peers.iter_mut().filter(|(_, it)| it.snapshot.is_some() && !it.is_lost)
        {
            let missing = peer.missing.pop_back().unwrap_or_default();
            exchange.ask(Party::Host(host), Request::Validate(self.id, missing));
        }
    }

    pub(super) fn set_horizons_of_lost(&mut self, mut mark_for: impl FnMut(Absentee) -> Mark) {
        for (&host, peer) in &mut self.peers {
            if peer.is_lost && rules::AbsentReferrerKeeps.kept() {
                peer.horizons.insert(mark_for(Absentee::Host(host)), Timestamp(u64::MAX));
            }
        }
    }

    /// Keeps what a worker may hold, if an override has lost its enrolment. A variable that is older than the
    /// override has no birth.
    pub(super) fn set_horizons_of_unenrolled(
        &mut self,
        mut mark_for: impl FnMut(Absentee) -> Mark,
    ) {
        for peer in self.peers.values_mut() {
            let lists_sponsors = peer.enrolled.iter().any(|page| !page.sponsors.is_empty());
            let horizon = match self.doubt {
                Doubt::None => return,
                Doubt::Older if !lists_sponsors => Timestamp::NEVER,
                Doubt::Older | Doubt::All => UNBOUNDED,
            };
            let known = peer.horizons.entry(mark_for(Absentee::Unenrolled)).or_default();
            *known = horizon.max(*known);
        }
    }

    /// The mark that a variable gets because a worker holds it, a transaction used it during the
    /// collection, or an [`Absentee`] may have a reference to it.
    fn root_mark(&self, index: Index) -> Mark {
        let vertex = &self.graph[index];
        let var = vertex.var;
        if self.roots.live.contains(var) {
            return Mark::Held;
        }
        let horizons = self.graph.hosts(index).iter().flat_map(|host| &self.peers[host].horizons);
        (horizons.filter(|(_, horizon)| vertex.born <= **horizon).map(|(&mark, _)| mark))
            .chain(self.used.contains(var).then_some(Mark::Unsure))
            .chain(self.roots.possibly_live.contains(var).then_some(Mark::PossiblyLive))
            .fold(Mark::Garbage, Mark::max)
    }

    fn judge(&mut self, index: Index) {
        let vertex = &self.graph[index];
        let Some(residence) = vertex.residence else { return };
        // A lost host has not validated its snapshot, so that snapshot may show changes that were
        // never committed.
        let is_certain = self
            .graph
            .hosts(index)
            .iter()
            .all(|host| self.peers.get(host).is_none_or(|it| !it.is_lost));
        let is_cleared = match (residence, vertex.mark) {
            (Residence::Gone, _) => is_certain && !self.is_unborn(vertex),
            _ if vertex.is_harmless() => is_certain,
            (Residence::Live, _) if vertex.is_named => is_certain,
            // If the scope lacks something that the suspect leads to, a reference from outside the
            // scope may be part of the suspect's own cycle.
            (Residence::Live, Mark::Stored) => self.is_closed && !self.is_interrupted,
            _ => false,
        } && vertex.is_suspect;
        self.cleared.extend(is_cleared.then_some(vertex.var));
        self.settled += usize::from(is_cleared || vertex.mark == Mark::Garbage);
        let peer = self.peers.entry(vertex.var.host).or_default();
        match (residence, vertex.mark) {
            (Residence::Live | Residence::Dormant, Mark::Garbage) => {
                if self.is_partial || self.is_interrupted {
                    let targets = vertex.edges.iter().map(|&to| &self.graph[to]);
                    let kept = targets.filter(|it| {
                        !it.is_in_scope || it.residence.is_none() || it.mark > Mark::Garbage
                    });
                    self.frontier
                        .extend(kept.map(|it| it.var).take(MAX_FRONTIER - self.frontier.len()));
                }
                let targets = vertex.edges.iter().map(|&to| &self.graph[to]);
                let garbage = targets.filter(|it| it.is_candidate() && it.mark == Mark::Garbage);
                peer.forget.extend(garbage.map(|it| it.var));
                for host in self.keepers(index) {
                    let peer = self.peers.entry(host).or_default();
                    // Before format 0.4 nothing is doomed, so a fault can leave a list behind.
                    let is_freed = vertex.is_doomed || host == vertex.var.host;
                    if is_freed { &mut peer.free } else { &mut peer.forget }.push_back(vertex.var);
                }
            }
            (Residence::Live, Mark::PossiblyLive) => peer.spill.push_back(vertex.var),
            (Residence::Dormant, Mark::Held | Mark::Stored) => peer.load.push_back(vertex.var),
            _ => {}
        }
    }
}
