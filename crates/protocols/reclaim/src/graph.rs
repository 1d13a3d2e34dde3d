//! The subgraph that one collection has read, and the marking of it.
//!
//! A variable is *in scope* once a suspect is known to lead to it. Subtracting the edges within the
//! scope from its reference counts leaves the references from outside. Any scope is safe, since a
//! smaller one only leaves more references outside.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use tessel_wire::reclaim::{Counts, Description, Residence};
use tessel_wire::{HostId, Timestamp, VarId};

use crate::rules;

const CHUNK: usize = 4096;

/// A vertex's index in its graph.
pub type Index = u32;

/// The best reason that has been found to keep a variable. Marking passes it along every edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    Garbage,
    /// Only a worker or a host that has long been silent may reach it, so it belongs on disk.
    PossiblyLive,
    /// It was used during the collection, or a worker or host that may reach it has only just gone
    /// silent.
    Unsure,
    /// A worker that has been heard from recently holds it.
    Held,
    /// A name, or a variable in memory that is outside the scope, refers to it.
    Stored,
}

pub struct Vertex {
    pub var: VarId,
    /// `None` until its host has described it.
    pub residence: Option<Residence>,
    pub born: Timestamp,
    /// The hosts that may refer to it, as an index into [`Graph::host_lists`].
    hosts: u32,
    pub edges: SmallVec<[Index; 2]>,
    /// The references to it that have been counted and not yet accounted for.
    in_memory: i32,
    spilled: i32,
    pub is_named: bool,
    /// Whether any variable in memory refers to this one. The referrer need not be in scope.
    is_referred_to: bool,
    pub is_suspect: bool,
    /// Whether the variable may be part of a cycle: it is a suspect for some reason other than
    /// being new, or the collection has reached it by an edge.
    pub may_be_in_cycle: bool,
    /// Whether its edges were left unfollowed because it [is harmless](Self::is_harmless).
    pub is_skipped: bool,
    pub is_in_scope: bool,
    /// Whether some host other than its own has a list for it.
    pub was_passed_on: bool,
    /// Whether its host has been asked to doom it, and not to reprieve it.
    pub is_doomed: bool,
    pub mark: Mark,
}

#[derive(Default)]
pub struct Graph {
    /// Each variable's vertex. This is a tree, and the vertices are kept in chunks, because a hash
    /// table or a single vector would stall the node each time that it grew.
    indexes: BTreeMap<VarId, Index>,
    chunks: Vec<Vec<Vertex>>,
    host_lists: IndexSet<Vec<HostId>, FxBuildHasher>,
    /// The vertices whose marks have yet to be passed along, each with the next edge to follow.
    unscanned: Vec<(Index, usize)>,
}

impl Vertex {
    /// Whether it is in scope and exists.
    pub fn is_candidate(&self) -> bool {
        self.is_in_scope && self.residence.is_some_and(|it| it != Residence::Gone)
    }

    /// Whether the variable is a suspect only because it is new, and some other variable refers to
    /// it. The collection need not follow its edges: if it is garbage, then so is its referrer, and
    /// some other suspect leads to both.
    pub fn is_harmless(&self) -> bool {
        let is_new = self.residence == Some(Residence::Live) && self.born != Timestamp::NEVER;
        is_new && self.is_referred_to && !self.may_be_in_cycle
    }

    pub fn count(&mut self, counts: Counts) {
        let add = |sum: i32, count: u64| sum.saturating_add(count.try_into().unwrap_or(i32::MAX));
        self.is_named |= counts.named > 0;
        self.is_referred_to |= counts.in_memory > 0;
        self.in_memory = add(self.in_memory, counts.in_memory);
        self.spilled = add(self.spilled, counts.spilled);
    }

    /// The mark that references from outside the scope give it, once every edge has been
    /// subtracted.
    pub fn outside_mark(&self) -> Mark {
        match self {
            Self { is_named: true, .. } | Self { in_memory: 1.., .. } => Mark::Stored,
            Self { spilled: 1.., .. } => Mark::PossiblyLive,
            _ => Mark::Garbage,
        }
    }
}

impl Graph {
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn vertices(&self) -> impl Iterator<Item = &Vertex> {
        self.chunks.iter().flatten()
    }

    /// Adds a vertex for `var` if there is none.
    pub fn find_or_add(&mut self, var: VarId) -> Index {
        let next = self.len();
        *self.indexes.entry(var).or_insert_with(|| {
            self.chunks.resize_with(next / CHUNK + 1, Vec::new);
            self.chunks[next / CHUNK].push(Vertex {
                var,
                residence: None,
                born: Timestamp::NEVER,
                hosts: 0,
                edges: SmallVec::new(),
                in_memory: 0,
                spilled: 0,
                is_named: false,
                is_referred_to: false,
                is_suspect: false,
                may_be_in_cycle: false,
                is_skipped: false,
                is_in_scope: false,
                was_passed_on: false,
                is_doomed: false,
                mark: Mark::Garbage,
            });
            next as Index
        })
    }

    /// Records the first page of a variable. The `others` may refer to it, besides those on its list.
    pub fn describe(&mut self, index: Index, it: Description, others: &[HostId]) {
        let mut hosts = it.referrers;
        hosts.extend(others.iter().filter(|_| it.residence != Residence::Gone));
        hosts.push(it.var.host);
        hosts.sort_unstable();
        hosts.dedup();
        let hosts = self.host_lists.insert_full(hosts).0 as u32;
        let vertex = &mut self[index];
        (vertex.residence, vertex.born, vertex.hosts) = (Some(it.residence), it.born, hosts);
        vertex.count(it.counts);
        self.add_edges(index, &it.refs);
    }

    /// Adds to the hosts of a described vertex. Returns whether `host` is new among them.
    pub fn add_host(&mut self, index: Index, host: HostId) -> bool {
        let Err(at) = self.hosts(index).binary_search(&host) else { return false };
        let mut hosts = self.hosts(index).to_vec();
        hosts.insert(at, host);
        self[index].hosts = self.host_lists.insert_full(hosts).0 as u32;
        true
    }

    pub fn add_edges(&mut self, from: Index, refs: &[VarId]) {
        for &var in refs {
            let to = self.find_or_add(var);
            self[from].edges.push(to);
        }
    }

    /// The hosts that may store a reference to a described vertex, or have shown one to a worker.
    pub fn hosts(&self, index: Index) -> &[HostId] {
        &self.host_lists[self[index].hosts as usize]
    }

    /// Subtracts a vertex's edges from the counts of their targets. Returns how much work that was.
    pub fn discount_edges(&mut self, from: Index) -> usize {
        let Vertex { var, residence, .. } = self[from];
        let edges = if self[from].is_candidate() { self[from].edges.len() } else { 0 };
        for edge in 0..edges {
            let to = self[from].edges[edge];
            // A faulty worker can store a reference at a host that is not in the target's list. The
            // collection has not counted that reference, so it must not subtract it either.
            let is_counted = || self.hosts(to).binary_search(&var.host).is_ok();
            if self[to].is_candidate() && (is_counted() || !rules::OnlyCountedRefsCancel.kept()) {
                let Vertex { in_memory, spilled, .. } = &mut self[to];
                *if residence == Some(Residence::Dormant) { spilled } else { in_memory } -= 1;
            }
        }
        1 + edges
    }

    /// Gives a vertex at least this mark. [`Self::propagate`] then passes it on.
    pub fn raise(&mut self, index: Index, mark: Mark) {
        if self[index].mark < mark && self[index].is_candidate() {
            self[index].mark = mark;
            self.unscanned.push((index, 0));
        }
    }

    /// Follows one edge from a vertex whose mark has risen. Returns false if there is none left.
    pub fn propagate(&mut self) -> bool {
        let Some((from, edge)) = self.unscanned.pop() else { return false };
        if let Some(&to) = self[from].edges.get(edge) {
            if edge + 1 < self[from].edges.len() {
                self.unscanned.push((from, edge + 1));
            }
            self.raise(to, self[from].mark);
        }
        true
    }
}

impl std::ops::Index<Index> for Graph {
    type Output = Vertex;

    fn index(&self, index: Index) -> &Vertex {
        &self.chunks[index as usize / CHUNK][index as usize % CHUNK]
    }
}

impl std::ops::IndexMut<Index> for Graph {
    fn index_mut(&mut self, index: Index) -> &mut Vertex {
        &mut self.chunks[index as usize / CHUNK][index as usize % CHUNK]
    }
}

/// A faulty worker has stored a reference on host 3 without listing it. Host 2 has the counted one.
#[test]
fn only_counted_refs_cancel() {
    let var = |host| VarId { host: HostId(host), maker: 1, serial: 1 };
    let mark_of_target = || {
        let mut graph = Graph::default();
        let [target, _] = [(1, vec![HostId(2)], vec![]), (3, vec![], vec![var(1)])].map(|it| {
            let (var, referrers, refs, born) = (var(it.0), it.1, it.2, Timestamp(1));
            let (index, residence, counts) =
                (graph.find_or_add(var), Residence::Live, Counts::default());
            let it =
                Description { var, residence, born, referrers, counts, refs, first: 0, next: None };
            graph.describe(index, it, &[]);
            graph[index].is_in_scope = true;
            index
        });
        graph[target].count(Counts { in_memory: 1, ..Counts::default() });
        (0..2).for_each(|index| _ = graph.discount_edges(index));
        graph[target].outside_mark()
    };
    assert_eq!(mark_of_target(), Mark::Stored);
    assert_eq!(rules::OnlyCountedRefsCancel.broken_in(mark_of_target), Mark::Garbage);
}
