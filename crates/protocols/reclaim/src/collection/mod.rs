//! One collection, from its first question to its last deletion. It works in slices.
//!
//! - No gateway is asked until every snapshot has been taken, and no host is sent a report or asked to
//!   validate until every gateway has responded.
//! - A host that fails to respond, or responds from another snapshot, is *lost*. The collection goes
//!   on, and keeps every variable that the host owns or is listed for.
//! - Nothing is deleted until the [sentence](crate::sentences) is durable.

mod explore;
mod judge;
mod peer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_state::VarSet;
use tessel_wire::reclaim::{CollectionId, Party, Reply, Request, Sponsors, Sweep};
use tessel_wire::{ClusterMap, HostId, Timestamp, VarId};

use self::peer::{Peer, next_slice};
use super::exchange::{Exchange, Response};
use super::graph::{Graph, Index, Mark};
use super::reenrolling::Doubt;
use super::roots::{Absentee, RootSet, Union};
use crate::rules;

/// Commits wait while a slice runs, so slices start at this many variables, and grow with the scope.
const MIN_SLICE: usize = 64;
const MAX_SLICE: usize = 1024;
/// Visiting a vertex in a pass over the graph is this many times cheaper than reading a variable
/// from its host.
const PASS_SPEED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Examine,
    /// These three, `Accuse` and `Judge` are passes over the vertices.
    Discount,
    MarkStored,
    MarkRoots,
    /// `List`, `Tally` and `Horizons` are passes over the pages of the hosts' enrolments.
    List,
    Roots,
    Tally,
    Report,
    Validate,
    Horizons,
    /// Lists the garbage for `Doom`, which finds what programs have revived of it. The two are
    /// repeated until all that is doomed is garbage.
    Accuse,
    Doom,
    Sentence,
    Judge,
    Sweep,
    /// Clears the suspects that `Sweep` made needlessly. Deleting a variable makes suspects of all
    /// that it referred to, even of variables that the same sweep deleted.
    Forget,
    Done,
}

/// A numbered page of the connections that are enrolled at a host, or of those that one of its pairs
/// of sponsors has named.
#[derive(Clone, Copy)]
enum Page {
    Enrolled(usize),
    Sponsored(Sponsors, usize),
}

/// The suspects that a collection starts from, each with whether it is a cycle suspect.
pub type Seeds = Box<dyn Iterator<Item = Option<(VarId, bool)>> + Send>;

pub struct Collection {
    pub id: CollectionId,
    map: Arc<ClusterMap>,
    all_hosts: Vec<HostId>,
    stage: Stage,
    suspects: VarSet,
    seeds: Option<Seeds>,
    graph: Graph,
    peers: BTreeMap<HostId, Peer>,
    /// The most variables that may be in scope, and how many are.
    budget: usize,
    pub scope: usize,
    /// How many of those have been found to be garbage, or cleared of suspicion.
    pub settled: usize,
    /// Whether the collector is behind, so that the collection works in its largest slices from the
    /// start.
    pub is_hurried: bool,
    /// Whether the budget left out a suspect, or something that a suspect leads to.
    pub is_partial: bool,
    /// Whether the scope is known to have everything that its suspects lead to.
    is_closed: bool,
    /// Whether a host was lost after it had responded.
    pub is_interrupted: bool,
    /// How far an override has put the hosts' enrolments in doubt.
    pub doubt: Doubt,
    /// Three queues of vertices in scope. `described` has those that their hosts have just
    /// described. `deferred` has those that wait for other hosts' counts. `expanding` has those
    /// whose edges are being followed, each with its next edge.
    described: VecDeque<Index>,
    deferred: Vec<Index>,
    expanding: VecDeque<(Index, usize)>,
    depth: u32,
    /// For each variable that has been read only in part, the offset of its next page.
    next_pages: BTreeMap<Index, u64>,
    /// How far the pass of this stage has come.
    cursor: Index,
    /// The pages that the pass of this stage has yet to visit.
    pages: VecDeque<(HostId, Page)>,
    pub roots: RootSet,
    used: Union,
    /// Whether some garbage has been revived, or a host lost, since the last `Accuse` began.
    must_accuse_again: bool,
    clock: Timestamp,
    /// The suspects that have been shown not to be garbage, or to be deleted already.
    pub cleared: Vec<VarId>,
    /// Some variables that the deleted garbage referred to, and that may have been kept only
    /// because this collection did not examine them fully. The next collection starts from these.
    pub frontier: Vec<VarId>,
}

impl Collection {
    /// `seeds` are the `suspects` to examine. The iterator is lazy, and yields `None` for a suspect
    /// that it skips, so that skipping counts as work too.
    pub fn new(
        id: CollectionId,
        map: Arc<ClusterMap>,
        suspects: VarSet,
        seeds: Seeds,
        budget: usize,
    ) -> Self {
        let (graph, peers, described, deferred, expanding, next_pages) = Default::default();
        Self {
            id,
            all_hosts: map.hosts.keys().copied().collect(),
            map,
            stage: Stage::Examine,
            suspects,
            seeds: Some(seeds),
            graph,
            peers,
            budget,
            scope: 0,
            settled: 0,
            is_hurried: false,
            is_partial: false,
            is_closed: true,
            is_interrupted: false,
            doubt: Doubt::None,
            described,
            deferred,
            expanding,
            depth: 0,
            next_pages,
            cursor: 0,
            pages: VecDeque::new(),
            roots: RootSet::default(),
            used: Union::default(),
            must_accuse_again: false,
            clock: Timestamp::NEVER,
            cleared: Vec::new(),
            frontier: Vec::new(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    /// How many hosts and gateways it has asked.
    pub fn parties(&self) -> usize {
        self.peers.len() + self.roots.parties
    }

    pub fn lost_hosts(&self) -> impl Iterator<Item = HostId> {
        self.peers.iter().filter(|(_, peer)| peer.is_lost).map(|(&host, _)| host)
    }

    /// Does one slice. Returns whether there is more to do that needs no response. `mark_for` gives
    /// the mark of what an absentee may reach.
    pub fn work(
        &mut self,
        exchange: &mut Exchange,
        mut mark_for: impl FnMut(Absentee) -> Mark,
    ) -> bool {
        let mut effort = self.slice() * PASS_SPEED;
        while effort > 0 {
            let spent = match exchange.take() {
                Some(response) => self.handle(response, exchange) * PASS_SPEED,
                None => match self.step(exchange, &mut mark_for) {
                    Some(spent) => spent,
                    None => return false,
                },
            };
            effort = effort.saturating_sub(spent);
        }
        // Send requests before the slice ends, so that the hosts work on them while this collector
        // rests.
        self.ask_hosts(self.slice(), exchange);
        true
    }

    fn slice(&self) -> usize {
        if self.is_hurried { MAX_SLICE } else { (self.scope / 512).clamp(MIN_SLICE, MAX_SLICE) }
    }

    /// Returns how much work it did, or nothing if it has to wait.
    fn step(
        &mut self,
        exchange: &mut Exchange,
        mark_for: impl FnMut(Absentee) -> Mark,
    ) -> Option<usize> {
        if self.graph.propagate() {
            return Some(1);
        }
        let is_pass = matches!(
            self.stage,
            Stage::Discount | Stage::MarkStored | Stage::MarkRoots | Stage::Accuse | Stage::Judge
        );
        if is_pass && (self.cursor as usize) < self.graph.len() {
            self.cursor += 1;
            return Some(self.visit(self.cursor - 1));
        }
        if let Some(page) = self.pages.pop_front() {
            return Some(self.visit_page(page, mark_for));
        }
        if self.stage == Stage::Examine && self.explore() {
            return Some(PASS_SPEED);
        }
        self.ask_hosts(1, exchange);
        if !exchange.is_idle() || self.is_done() {
            return None;
        }
        (self.stage, self.cursor) = (self.next_stage(exchange, mark_for), 0);
        if matches!(self.stage, Stage::List | Stage::Tally | Stage::Horizons) {
            self.pages = self.all_pages();
        }
        Some(1)
    }

    fn next_stage(
        &mut self,
        exchange: &mut Exchange,
        mut mark_for: impl FnMut(Absentee) -> Mark,
    ) -> Stage {
        match self.stage {
            Stage::Examine if !self.deferred.is_empty() => {
                self.depth += 1;
                self.expanding.extend(self.deferred.drain(..).map(|index| (index, 0)));
                Stage::Examine
            }
            Stage::Examine => Stage::Discount,
            Stage::Discount => Stage::MarkStored,
            Stage::MarkStored => match self.start_roots() {
                true => Stage::List,
                false => Stage::Tally,
            },
            Stage::List => {
                self.ask_gateways(exchange);
                Stage::Roots
            }
            Stage::Roots => Stage::Tally,
            Stage::Tally if rules::EverySilentWorkerIsReported.kept() => Stage::Report,
            Stage::Tally | Stage::Report => {
                self.ask_to_validate(exchange);
                Stage::Validate
            }
            Stage::Validate => {
                self.set_horizons_of_lost(&mut mark_for);
                self.set_horizons_of_unenrolled(mark_for);
                Stage::Horizons
            }
            Stage::Horizons => Stage::MarkRoots,
            Stage::MarkRoots => Stage::Accuse,
            Stage::Accuse => Stage::Doom,
            Stage::Doom if std::mem::take(&mut self.must_accuse_again) => Stage::Accuse,
            Stage::Doom => {
                self.ask_to_sentence(exchange);
                Stage::Sentence
            }
            Stage::Sentence => Stage::Judge,
            Stage::Judge => Stage::Sweep,
            Stage::Sweep if self.is_interrupted => Stage::Done,
            Stage::Sweep => Stage::Forget,
            Stage::Forget | Stage::Done => Stage::Done,
        }
    }

    /// Returns how many variables the response was about.
    fn handle(&mut self, response: Response, exchange: &mut Exchange) -> usize {
        let (
            Party::Host(host),
            request @ (Request::Examine(..)
            | Request::Report(..)
            | Request::Validate(..)
            | Request::Doom(..)
            | Request::Reprieve(..)
            | Request::Sentence(..)
            | Request::Sweep(_)),
            reply,
        ) = response
        else {
            return (self.roots.handle(response, exchange) / PASS_SPEED).max(MIN_SLICE / 2);
        };
        let peer = self.peers.entry(host).or_default();
        let counting = peer.counting.take().unwrap_or_default();
        let is_same = |snapshot| {
            peer.snapshot.is_none_or(|it| it == snapshot) || !rules::OneSnapshotPerHost.kept()
        };
        match (request, reply) {
            (Request::Examine(_, questions), Some(Reply::Examined(it))) if is_same(it.snapshot) => {
                let holders = it.enrolled.as_ref().map_or(0, |(page, _)| page.holders.len());
                let size = it.descriptions.len() + (it.counts.len() + holders) / PASS_SPEED;
                self.take_in(host, questions, counting, it);
                return size;
            }
            // A newer map may have a host that refers to a variable with no list.
            (_, Some(Reply::Validated(it)))
                if is_same(it.snapshot) && it.epoch <= self.map.epoch =>
            {
                peer.snapshot = Some(it.snapshot);
                it.used.into_iter().for_each(|bitmap| _ = self.used.add(bitmap));
                self.clock = self.clock.max(it.clock);
                if it.horizon != Timestamp::NEVER && rules::FirmRegistrationsKeep.kept() {
                    peer.horizons.insert(Mark::Unsure, it.horizon);
                }
            }
            (_, Some(Reply::Revived(vars))) => {
                for var in vars {
                    let index = self.graph.find_or_add(var);
                    self.revive(index);
                }
            }
            (
                Request::Report(..)
                | Request::Reprieve(..)
                | Request::Sentence(..)
                | Request::Sweep(_),
                Some(Reply::Done),
            ) => {}
            // The hosts will ask whether it was logged.
            (Request::Sentence(..), _) => (self.stage, self.is_interrupted) = (Stage::Done, true),
            _ => {
                self.must_accuse_again |= self.stage == Stage::Doom;
                self.is_interrupted |= peer.snapshot.is_some();
                peer.lose();
            }
        }
        1
    }

    /// Sends a request to each host that has none outstanding and at least `least` things to be told.
    fn ask_hosts(&mut self, least: usize, exchange: &mut Exchange) {
        let size = self.slice();
        for (&host, peer) in
            self.peers.iter_mut().filter(|(_, it)| it.counting.is_none() && !it.is_lost)
        {
            let request = match self.stage {
                Stage::Examine if peer.unasked() >= least => {
                    peer.questions(&self.graph, size).map(|it| Request::Examine(self.id, it))
                }
                Stage::Report if peer.missing.len() > 1 => {
                    peer.missing.pop_front().map(|it| Request::Report(self.id, it))
                }
                Stage::Doom => peer.doom_or_reprieve(self.id, size * PASS_SPEED),
                Stage::Sweep => peer.sweep(self.clock, size).map(Request::Sweep),
                Stage::Forget => next_slice(&mut peer.forget, size * PASS_SPEED)
                    .map(|it| Request::Sweep(Sweep::Forget(it))),
                _ => None,
            };
            if let Some(request) = request {
                peer.counting.get_or_insert_default();
                exchange.ask(Party::Host(host), request);
            }
        }
    }
}
