//! One collection, from its first question to its last deletion. It works in slices.
//!
//! - No gateway is asked until every snapshot has been taken, and no host is asked to validate until
//!   every gateway has responded.
//! - A host that fails to respond, or responds from another snapshot, is *lost*. The collection goes
//!   on, and keeps every variable that the host owns or is listed for.
//! - A long list costs no round trip for each link. When a host is asked about a few variables time
//!   after time, it is asked for more and more of their neighbours too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_wire::reclaim::{
    CollectionId, Enrolled, Examined, Party, Questions, Reply, Request, Residence, Sweep,
};
use tessel_wire::{ClusterMap, HostId, RequestId, Timestamp, VarId};

use super::exchange::{Exchange, Response};
use super::graph::{Graph, Index, Mark, Vertex};
use super::roots::{Absentee, RootSet, Turn, Union};
use crate::rules::Rule;
use crate::state::VarSet;

/// Commits wait while a slice runs, so slices start at this many variables, and grow with the scope.
const MIN_SLICE: usize = 64;
const MAX_SLICE: usize = 1024;
/// A pass over the graph does this many vertices in the time that reading one takes.
const PASS_SPEED: usize = 8;
/// For this many steps from the suspects, a variable's references are followed only once it is known
/// to have no name. That keeps a large named structure out of the scope of a suspect that refers to it.
const CAUTIOUS_DEPTH: u32 = 3;
/// The most variables that one collection hands on to the next. Their referrers' hosts suspect the rest.
const MAX_FRONTIER: usize = 1024;
/// How many times a host is asked about only a few variables before prefetching starts.
const ROUNDS_BEFORE_PREFETCH: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Examine,
    /// These three, and `Judge`, are passes over the vertices.
    Discount,
    MarkStored,
    MarkRoots,
    Roots,
    Validate,
    Judge,
    Sweep,
    Done,
}

/// One host's part in a collection.
#[derive(Default)]
struct Peer {
    /// What it is yet to be asked to describe, each from a place in the variable, and to count.
    describe: VecDeque<(Index, u64)>,
    count: VecDeque<Index>,
    /// The vertices whose counts it is being asked for. Nothing if it has no request outstanding.
    counting: Option<Vec<Index>>,
    small_rounds: u32,
    last_described: Option<VarId>,
    snapshot: Option<RequestId>,
    enrolled: Enrolled,
    is_lost: bool,
    /// The least marks of the variables that it may refer to, each for those born up to a timestamp.
    horizons: BTreeMap<Mark, Timestamp>,
    free: VecDeque<VarId>,
    spill: VecDeque<VarId>,
    load: VecDeque<VarId>,
}

/// The suspects that a collection starts from, each with whether it is a cycle suspect.
pub type Seeds = Box<dyn Iterator<Item = Option<(VarId, bool)>> + Send>;

pub struct Collection {
    id: CollectionId,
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
    /// Whether it does the largest slices from the start.
    pub is_hurried: bool,
    /// Whether the budget left out a suspect, or something that a suspect leads to.
    pub is_partial: bool,
    /// Whether the scope is known to have everything that its suspects lead to.
    is_closed: bool,
    /// Whether a host was lost after it had responded.
    pub is_interrupted: bool,
    /// Vertices in scope that have just been described, that wait for their counts, and whose edges
    /// are to be followed from the given one on.
    described: VecDeque<Index>,
    deferred: Vec<Index>,
    expanding: VecDeque<(Index, usize)>,
    depth: u32,
    /// Where the large variables go on.
    next_pages: BTreeMap<Index, u64>,
    /// How far the pass of this stage has come.
    cursor: Index,
    pub roots: RootSet,
    used: Union,
    clock: Timestamp,
    /// The suspects that are known to be no garbage, or to be gone.
    pub cleared: Vec<VarId>,
    /// Some of what its garbage referred to, and was perhaps kept only for lack of examining.
    pub frontier: Vec<VarId>,
}

impl Collection {
    /// `seeds` are the `suspects` to examine. Each costs a little to produce, and some are left out.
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
            described,
            deferred,
            expanding,
            depth: 0,
            next_pages,
            cursor: 0,
            roots: RootSet::default(),
            used: Union::default(),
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
        // The hosts can work while the node rests.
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
            Stage::Discount | Stage::MarkStored | Stage::MarkRoots | Stage::Judge
        );
        if is_pass && (self.cursor as usize) < self.graph.len() {
            self.cursor += 1;
            return Some(self.visit(self.cursor - 1));
        }
        if self.stage == Stage::Examine && self.explore() {
            return Some(PASS_SPEED);
        }
        self.ask_hosts(1, exchange);
        if !exchange.is_idle() || self.is_done() {
            return None;
        }
        (self.stage, self.cursor) = (self.next_stage(exchange, mark_for), 0);
        Some(1)
    }

    fn next_stage(
        &mut self,
        exchange: &mut Exchange,
        mark_for: impl FnMut(Absentee) -> Mark,
    ) -> Stage {
        match self.stage {
            Stage::Examine if !self.deferred.is_empty() => {
                self.depth += 1;
                self.expanding.extend(self.deferred.drain(..).map(|index| (index, 0)));
                Stage::Examine
            }
            Stage::Examine => Stage::Discount,
            Stage::Discount => Stage::MarkStored,
            Stage::MarkStored => {
                self.ask_gateways(exchange);
                Stage::Roots
            }
            Stage::Roots => {
                self.ask_to_validate(exchange);
                Stage::Validate
            }
            Stage::Validate => {
                self.set_horizons(mark_for);
                Stage::MarkRoots
            }
            Stage::MarkRoots => Stage::Judge,
            Stage::Judge => Stage::Sweep,
            Stage::Sweep | Stage::Done => Stage::Done,
        }
    }

    /// Returns how many variables the response was about.
    fn handle(&mut self, response: Response, exchange: &mut Exchange) -> usize {
        let (
            Party::Host(host),
            request @ (Request::Examine(..) | Request::Validate(..) | Request::Sweep(_)),
            reply,
        ) = response
        else {
            self.roots.handle(response, exchange);
            return MIN_SLICE / 2;
        };
        let peer = self.peers.entry(host).or_default();
        let counting = peer.counting.take().unwrap_or_default();
        let is_same = |snapshot| {
            peer.snapshot.is_none_or(|it| it == snapshot) || !Rule::OneSnapshotPerHost.kept()
        };
        match (request, reply) {
            (Request::Examine(_, questions), Some(Reply::Examined(it))) if is_same(it.snapshot) => {
                let size = it.descriptions.len() + it.counts.len() / PASS_SPEED;
                self.take_in(host, questions, counting, it);
                return size;
            }
            // A newer map may have a host that refers to a variable with no list.
            (_, Some(Reply::Validated(it)))
                if is_same(it.snapshot) && it.epoch <= self.map.epoch =>
            {
                it.used.into_iter().for_each(|bitmap| _ = self.used.add(bitmap));
                self.clock = self.clock.max(it.clock);
            }
            (Request::Sweep(_), Some(Reply::Done)) => {}
            _ => {
                self.is_interrupted |= peer.snapshot.is_some();
                let snapshot = peer.snapshot;
                *peer = Peer { is_lost: true, snapshot, ..Peer::default() };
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
                Stage::Examine if peer.describe.len() + peer.count.len() >= least => {
                    peer.questions(&self.graph, size).map(|it| Request::Examine(self.id, it))
                }
                Stage::Sweep => peer.sweep(self.clock, size).map(Request::Sweep),
                _ => None,
            };
            if let Some(request) = request {
                peer.counting.get_or_insert_default();
                exchange.ask(Party::Host(host), request);
            }
        }
    }
}

/// Reading the subgraph.
impl Collection {
    /// Takes one step that needs no response, if there is one.
    fn explore(&mut self) -> bool {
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

    /// Follows one edge of a vertex, or asks for its next page if that was the last.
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

    fn take_in(&mut self, host: HostId, asked: Questions, counting: Vec<Index>, reply: Examined) {
        let peer = self.peers.entry(host).or_default();
        peer.snapshot = Some(reply.snapshot);
        if let Some(enrolled) = reply.enrolled {
            peer.enrolled = enrolled;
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
                self.graph.describe(index, description, &self.all_hosts);
                self.described.extend(self.graph[index].is_in_scope.then_some(index));
            } else {
                continue;
            }
            self.next_pages.extend(next.map(|next| (index, next)));
        }
    }
}

/// Finding the garbage in it.
impl Collection {
    /// Does this stage's work for one vertex. Returns how much that was.
    fn visit(&mut self, index: Index) -> usize {
        let vertex = &self.graph[index];
        match self.stage {
            Stage::Discount => {
                let is_unread = vertex.residence.is_none() || self.has_unread_page(index);
                self.is_closed &= !(vertex.is_in_scope && is_unread);
                return self.graph.discount_edges(index);
            }
            Stage::Judge if vertex.is_in_scope => self.judge(index),
            Stage::MarkRoots if self.is_unborn(vertex) => self.is_closed = false,
            _ if !vertex.is_candidate() || vertex.mark == Mark::Stored => {}
            Stage::MarkStored => self.graph.raise(index, vertex.outside_mark()),
            _ => self.graph.raise(index, self.root_mark(index)),
        }
        1
    }

    /// Whether the commit that creates it may have been undecided at its host's snapshot. What it will
    /// refer to is unknown, and may close a cycle that makes no further suspect.
    fn is_unborn(&self, vertex: &Vertex) -> bool {
        vertex.residence == Some(Residence::Gone) && self.used.contains(vertex.var)
    }

    fn has_unread_page(&self, index: Index) -> bool {
        let vertex = &self.graph[index];
        self.next_pages.contains_key(&index) && !vertex.is_named && !vertex.is_skipped
    }

    /// Asks about the connections that are enrolled at any host that may refer to a doubtful variable.
    fn ask_gateways(&mut self, exchange: &mut Exchange) {
        let is_doubtful = |it: &Vertex| it.is_candidate() && it.mark < Mark::Stored;
        if self.graph.vertices().any(is_doubtful) {
            let hosts = Vec::from_iter(self.peers.keys().copied());
            let turn = Turn { host: self.id.0, period: self.id.1 as u32 as usize };
            self.roots = RootSet::new(hosts, self.suspects.clone(), self.map.clone(), turn);
            let enrolled = self.peers.values().map(|peer| &peer.enrolled);
            let holders = enrolled.clone().flat_map(|it| &it.holders).map(|it| &it.0);
            self.roots.ask(holders, None, exchange);
            self.roots
                .ask_sponsors(enrolled.flat_map(|it| &it.sponsors).copied().collect(), exchange);
        }
    }

    fn ask_to_validate(&mut self, exchange: &mut Exchange) {
        for (&host, peer) in
            self.peers.iter().filter(|(_, it)| it.snapshot.is_some() && !it.is_lost)
        {
            let missing = self.roots.missing_from(&peer.enrolled);
            exchange.ask(Party::Host(host), Request::Validate(self.id, missing));
        }
    }

    fn set_horizons(&mut self, mut mark_for: impl FnMut(Absentee) -> Mark) {
        for (&host, peer) in &mut self.peers {
            if peer.is_lost && Rule::AbsentReferrerKeeps.kept() {
                peer.horizons.insert(mark_for(Absentee::Host(host)), Timestamp(u64::MAX));
            }
            for (absentee, horizon) in self.roots.absentees_among(&peer.enrolled) {
                let known = peer.horizons.entry(mark_for(absentee)).or_default();
                *known = horizon.max(*known);
            }
        }
    }

    /// The mark that a variable has by being held, being used, or being known to an absentee.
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
        // What a lost host said may never have been committed.
        let is_certain = self
            .graph
            .hosts(index)
            .iter()
            .all(|host| self.peers.get(host).is_none_or(|it| !it.is_lost));
        let is_cleared = match (residence, vertex.mark) {
            (Residence::Gone, _) => is_certain && !self.is_unborn(vertex),
            _ if vertex.is_harmless() => is_certain,
            (Residence::Live, _) if vertex.is_named => is_certain,
            // A reference from outside may come from the suspect's own cycle, unless the scope is closed.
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
                peer.free.push_back(vertex.var)
            }
            (Residence::Live, Mark::PossiblyLive) => peer.spill.push_back(vertex.var),
            (Residence::Dormant, Mark::Held | Mark::Stored) => peer.load.push_back(vertex.var),
            _ => {}
        }
    }
}

impl Peer {
    fn questions(&mut self, graph: &Graph, size: usize) -> Option<Questions> {
        let wanted = std::iter::from_fn(|| self.describe.pop_front());
        let unknown =
            wanted.filter(|&(index, first)| first > 0 || graph[index].residence.is_none());
        let describe: Vec<_> =
            unknown.take(size).map(|(it, first)| (graph[it].var, first)).collect();
        let counting: Vec<_> = self.count.drain(..self.count.len().min(size * 2)).collect();
        if describe.is_empty() && counting.is_empty() {
            return None;
        }
        let count = self.counting.insert(counting).iter().map(|&index| graph[index].var).collect();
        let prefetch = self.prefetch(&describe);
        Some(Questions { is_first: self.snapshot.is_none(), describe, prefetch, count })
    }

    /// How many neighbours to ask for, in the direction that the questions have been moving.
    fn prefetch(&mut self, describe: &[(VarId, u64)]) -> i32 {
        let Some(&(var, 0)) = describe.first().filter(|_| describe.len() < MIN_SLICE) else {
            return 0;
        };
        self.small_rounds += 1;
        let Some(doublings) = self.small_rounds.checked_sub(ROUNDS_BEFORE_PREFETCH) else {
            return 0;
        };
        let each = ((8 << doublings.min(16)).min(MAX_SLICE) / describe.len()) as i32;
        if self.last_described.replace(var) > Some(var) { -each } else { each }
    }

    fn sweep(&mut self, clock: Timestamp, size: usize) -> Option<Sweep> {
        let next = |vars: &mut VecDeque<VarId>| {
            let mut slice = Vec::from_iter(vars.drain(..vars.len().min(size)));
            slice.sort_unstable();
            Some(slice).filter(|slice| !slice.is_empty())
        };
        (next(&mut self.load).map(Sweep::Load))
            .or_else(|| next(&mut self.free).map(|vars| Sweep::Free(vars, clock)))
            .or_else(|| next(&mut self.spill).map(Sweep::Spill))
    }
}
