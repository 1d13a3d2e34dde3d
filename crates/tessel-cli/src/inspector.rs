//! Finds what variables are, and the paths that lead to them from names.
//!
//! It only [inspects](tessel_wire::inspect), so it holds nothing and delays no transaction. A path
//! is therefore a hint, which was true a moment ago.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use tessel::binding::{Order, RecordLayout};
use tessel::{AnyHandle, Dynamic, Id, Kind, binding};
use tessel_launch::{Line, Probe, Survey};
use tessel_wire::inspect::{Inspect, Inspection, Outline};
use tessel_wire::jobs::{About, Counts, Question, Report};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{
    Answer, Ask, Found, HostId, Key, Lock, Priority, Query, Timestamp, Value, VarId, Want,
};
use tessel_worker::{Copies, WorkQueue};

use crate::json::to_json;
use crate::path::{DEAD_LETTERS, Path, Root, Step};

/// Asks for no values.
pub const OUTLINE: Inspect = Inspect { cells: 0, only_referring: false };
/// Asks for the value at the key.
pub const VALUE: Inspect = Inspect { cells: 1, only_referring: false };

/// How many handles a search follows before it gives up.
const MAX_HANDLES: usize = 100_000;
/// About the most memory that a path may take, since a search keeps a path for each handle. A
/// search does not follow a heavier one.
const MAX_PATH_BYTES: usize = 2048;
/// How many variables one request asks about. A host commits nothing while it answers.
const BATCH: usize = 128;

/// A connection to one node, which passes each question on to the host that it is for.
pub struct Inspector {
    line: Line,
    /// The hosts not to ask, since they would not answer.
    unserved: BTreeSet<HostId>,
    deadline: Instant,
}

impl Inspector {
    /// Goes through the node that `probe` names, and asks nothing more once its timeout has passed.
    pub fn open(probe: Probe) -> Option<Self> {
        let deadline = Instant::now() + probe.timeout;
        Some(Self { line: probe.open().ok()?, unserved: BTreeSet::new(), deadline })
    }

    /// Goes through any node that leads a host.
    pub fn of(survey: &Survey, timeout: std::time::Duration) -> Option<Self> {
        let hosts = || survey.map.hosts.keys().copied();
        let node = hosts().find_map(|host| survey.leader(host))?;
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        let unserved = hosts().filter(|&host| survey.leader(host).is_none()).collect();
        Some(Self { unserved, ..Self::open(Probe { address, cluster, node, timeout })? })
    }

    /// The answer to each question, in order. There is none for a variable that is gone or dormant,
    /// or whose host does not answer in time.
    pub fn inspect(&mut self, asks: &[(Key, Inspect)]) -> Vec<Option<Inspection>> {
        let mut answers = vec![None; asks.len()];
        let is_served = |at: &usize| !self.unserved.contains(&asks[*at].0.host());
        let mut order: Vec<_> = (0..asks.len()).filter(is_served).collect();
        order.sort_by_key(|&at| asks[at].0.host());
        for batch in order.chunks(BATCH) {
            let parts = || batch.chunk_by(|&a, &b| asks[a].0.host() == asks[b].0.host());
            let ask = |&at: &usize| Ask {
                key: asks[at].0,
                want: Want::Inspect(asks[at].1),
                lock: Lock::None,
            };
            let query = |part: &[usize]| {
                let read =
                    Query::Read { asks: part.iter().map(ask).collect(), at: Timestamp::NEVER };
                (asks[part[0]].0.host(), read)
            };
            for (part, answer) in parts().zip(self.query(parts().map(query).collect())) {
                let Answer::Read { seen, .. } = answer else { continue };
                for (&at, seen) in part.iter().zip(seen) {
                    if let Found::Inspection(inspection) = seen.found {
                        answers[at] = Some(*inspection);
                    }
                }
            }
        }
        answers
    }

    /// The outline of one variable. If that is dormant, an ordinary read first brings it back.
    pub fn outline_waking(&mut self, var: VarId) -> Option<Outline> {
        let outline = |it: &mut Self| Some(it.inspect(&[(var.head(), OUTLINE)]).pop()??.outline);
        outline(self).or_else(|| {
            self.is_missing(var);
            outline(self)
        })
    }

    /// Whether the host answers that it has no such variable. This read brings back one that is dormant.
    pub fn is_missing(&mut self, var: VarId) -> bool {
        self.read(var.head()) == Some(Found::Missing)
    }

    /// An ordinary read of one cell, unless its host does not answer.
    pub fn read(&mut self, key: Key) -> Option<Found> {
        let host = Some(key.host()).filter(|it| !self.unserved.contains(it))?;
        let asks = vec![Ask { key, want: Want::Exact, lock: Lock::None }];
        let answer = self.query(vec![(host, Query::Read { asks, at: Timestamp::NEVER })]).pop()?;
        let Answer::Read { mut seen, .. } = answer else { return None };
        Some(seen.pop()?.found)
    }

    /// The counts of the work queue with this bag.
    pub fn count_jobs(&mut self, bag: VarId) -> Option<Counts> {
        let want = Want::Jobs(Question { about: About::Glance, own: Vec::new() }.into());
        let asks = vec![Ask { key: bag.head(), want, lock: Lock::None }];
        let answer =
            self.query(vec![(bag.host, Query::Read { asks, at: Timestamp::NEVER })]).pop()?;
        let Answer::Read { mut seen, .. } = answer else { return None };
        let Found::Jobs(report) = seen.pop()?.found else { return None };
        if let Report::Counts(counts) = *report { Some(counts) } else { None }
    }

    fn query(&mut self, queries: Vec<(HostId, Query)>) -> Vec<Answer> {
        if Instant::now() >= self.deadline {
            return Vec::new();
        }
        match self.line.ask(Request::Query { priority: Priority::default(), attempt: 1, queries }) {
            Ok(Response::Answers(answers)) => answers,
            Ok(_) => Vec::new(),
            Err(_) => {
                // Ask nothing more, because a late answer would be mistaken for the next
                // question's.
                self.deadline = Instant::now();
                Vec::new()
            }
        }
    }

    /// Shows `visit` the variables that can be reached from the names that `hosts` keep, nearest
    /// first. It does not look at the items of bags, queues and timers, which no path leads to.
    /// Returns whether it has shown all the others.
    pub fn search(
        &mut self,
        hosts: impl IntoIterator<Item = HostId>,
        mut visit: impl FnMut(&Reached) -> ControlFlow<()>,
    ) -> bool {
        let mut pages: VecDeque<_> = hosts.into_iter().map(Page::of_names).collect();
        let (mut seen, mut is_complete) = (BTreeSet::new(), true);
        while !pages.is_empty() && Instant::now() < self.deadline {
            let batch: Vec<_> = pages.drain(..pages.len().min(BATCH)).collect();
            let answers = self.inspect(&batch.iter().map(Page::ask).collect::<Vec<_>>());
            for (page, answer) in batch.into_iter().zip(answers) {
                let answer = answer.filter(|_| Instant::now() < self.deadline);
                is_complete &= answer.is_some();
                let Some(Inspection { values, next, .. }) = answer else { continue };
                for reached in values.iter().flat_map(|(index, value)| page.leads_to(*index, value))
                {
                    if reached.path.weight() > MAX_PATH_BYTES || !seen.insert(reached.id) {
                        continue;
                    }
                    if visit(&reached).is_break() || seen.len() >= MAX_HANDLES {
                        return false;
                    }
                    pages.extend(Page::first(reached));
                }
                pages.extend(page.continued(next));
            }
        }
        is_complete && pages.is_empty()
    }
}

/// A variable that a path leads to, or one of those that it is made of.
#[derive(Clone)]
pub struct Reached {
    pub path: Path,
    /// The kind of what the path leads to.
    pub kind: Kind,
    pub id: Id,
    /// For a part of a spread array, its place and the number of parts.
    spread: (u64, u64),
    /// For a tree of an ordered map, the order that it keeps.
    pub order: Option<Arc<Order>>,
}

impl Reached {
    pub fn whole(path: Path, id: Id) -> Self {
        Self { path, kind: id.kind(), id, spread: (0, 1), order: None }
    }

    fn part(&self, id: Id) -> Self {
        Self { id, ..self.clone() }
    }

    /// The path to this array's element at `index`.
    pub fn element(&self, index: u64) -> Path {
        let (place, parts) = self.spread;
        self.path.then(Step::Key(index.saturating_mul(parts).saturating_add(place).into()))
    }
}

/// Some cells of a variable that a search has yet to look at.
struct Page {
    /// The variable that the cells belong to, or `None` for a table of names.
    of: Option<Reached>,
    start: Key,
    is_one_cell: bool,
}

impl Page {
    fn of_names(host: HostId) -> Self {
        Self { of: None, start: VarId::names(host).head(), is_one_cell: false }
    }

    fn first(of: Reached) -> Option<Self> {
        let head = of.id.variable().head();
        let (start, is_one_cell) = match of.id.kind() {
            // A channel's links could go on for as long as its items do.
            Kind::Var if of.kind == Kind::Chan => return None,
            Kind::Var | Kind::MVar => (of.id.key(), true),
            Kind::WorkQueue
            | Kind::Copied
            | Kind::RecordMap
            | Kind::OrderedMap
            | Kind::SpreadMap
            | Kind::SpreadVarArray
            | Kind::SpreadCounterArray => (head, true),
            Kind::VarArray | Kind::Map | Kind::Chan => (head, false),
            _ => return None,
        };
        Some(Self { of: Some(of), start, is_one_cell })
    }

    fn ask(&self) -> (Key, Inspect) {
        let cells = if self.is_one_cell { 1 } else { u16::MAX };
        (self.start, Inspect { cells, only_referring: true })
    }

    fn continued(self, next: Option<u64>) -> Option<Self> {
        let start = self.start.var.at(next.filter(|_| !self.is_one_cell)?);
        Some(Self { start, ..self })
    }

    /// What the value at `index` refers to.
    fn leads_to(&self, index: u64, value: &Value) -> Vec<Reached> {
        let Some(of) = &self.of else {
            let named =
                |(name, it): (_, AnyHandle)| Reached::whole(Path::of(Root::Name(name)), it.id());
            return names_in(value).map(named).collect();
        };
        let mut found = Vec::new();
        match of.id.kind() {
            Kind::Map => entries_in(value).iter().for_each(|(key, value)| {
                find_handles(&mut of.path.then(entry_step(key, index)), value, &mut found)
            }),
            Kind::VarArray => find_in_variable(&of.element(index), value, &mut found),
            Kind::Chan => {
                found.extend(value.refs().iter().map(|&var| of.part(id(Kind::Var, var, 0))))
            }
            Kind::WorkQueue => {
                let (ready, dead) = parts_of_work_queue(of.id);
                let path = of.path.then(Step::Key(DEAD_LETTERS.into()));
                found.extend([of.part(ready), Reached::whole(path, dead)]);
            }
            Kind::SpreadMap | Kind::SpreadVarArray | Kind::SpreadCounterArray => {
                let parts = parts_in(value);
                let part =
                    |(place, &id)| Reached { spread: (place, parts.len() as u64), ..of.part(id) };
                found.extend((0..).zip(&parts).map(part));
            }
            Kind::RecordMap => {
                let parts = RecordLayout::stored_in(value).into_iter().flat_map(|it| it.parts);
                found.extend(parts.map(|part| of.part(part)));
            }
            Kind::OrderedMap => {
                if let Some(layout) = binding::OrderedLayout::stored_in(value) {
                    found.push(of.part(layout.records));
                    for order in layout.all_orders().cloned().map(Arc::new) {
                        found.extend(order.trees.iter().map(|&tree| Reached {
                            order: Some(order.clone()),
                            ..of.part(id(Kind::OrderedMap, tree, 0))
                        }));
                    }
                }
            }
            Kind::Copied => {
                for copy in Copies::listed_in(value).iter().flat_map(Copies::all) {
                    found.push(of.part(id(Kind::Counter, copy.stamp.var, 0)));
                    found.push(of.part(id(Kind::Var, copy.value.var, 0)));
                }
            }
            _ => find_in_variable(&of.path, value, &mut found),
        }
        found
    }
}

/// A work queue's bag of ready jobs, and its queue of dead letters.
pub fn parts_of_work_queue(whole: Id) -> (Id, Id) {
    let queue = WorkQueue { root: whole.variable(), max_tries: 1 };
    (id(Kind::Bag, queue.ready(), 0), id(Kind::Queue, queue.dead_letters(), 0))
}

/// The parts that the directory of a spread map or array lists.
pub fn parts_in(directory: &Value) -> Vec<Id> {
    let parts = binding::decode(directory).and_then(|parts| Vec::<Dynamic>::try_from(parts).ok());
    parts.iter().flatten().filter_map(binding::unheld).map(|part| part.id()).collect()
}

fn find_in_variable(path: &Path, value: &Value, found: &mut Vec<Reached>) {
    let Some(value) = binding::decode(value) else { return };
    match binding::unheld(&value) {
        Some(handle) => found.push(Reached::whole(path.then(Step::Follow), handle.id())),
        None => find_handles(&mut path.clone(), &value, found),
    }
}

/// Finds the handles in `value`, which is at `path`. The path ends up as it was.
fn find_handles(path: &mut Path, value: &Dynamic, found: &mut Vec<Reached>) {
    if path.weight() > MAX_PATH_BYTES {
        return;
    }
    let mut descend = |key: &Dynamic, inner: &Dynamic| {
        if matches!(inner, Dynamic::Array(_) | Dynamic::Map(_) | Dynamic::Ext(..)) {
            path.steps.push(Step::Key(to_json(key)));
            find_handles(path, inner, found);
            path.steps.pop();
        }
    };
    match value {
        Dynamic::Array(items) => (0u64..).zip(items).for_each(|(at, it)| descend(&at.into(), it)),
        Dynamic::Map(fields) => fields.iter().for_each(|(key, it)| descend(key, it)),
        _ => found
            .extend(binding::unheld(value).map(|handle| Reached::whole(path.clone(), handle.id()))),
    }
}

/// The step to the entry of a map that has `key`, and is stored at `hash`.
pub fn entry_step(key: &Dynamic, hash: u64) -> Step {
    /// Whether JSON can represent `key` exactly, so that it hashes the same when it is read back.
    fn is_exact(key: &Dynamic) -> bool {
        match key {
            Dynamic::Array(items) => items.iter().all(is_exact),
            Dynamic::Map(fields) => fields.iter().all(|(name, it)| name.is_str() && is_exact(it)),
            Dynamic::F32(_) | Dynamic::F64(_) | Dynamic::Ext(..) => false,
            _ => true,
        }
    }
    if is_exact(key) { Step::Key(to_json(key)) } else { Step::Hash(hash) }
}

/// The keys and values in one cell of a map. There is one pair, unless hashes collide.
pub fn entries_in(cell: &Value) -> Vec<(Dynamic, Dynamic)> {
    let pairs = binding::decode(cell).and_then(|pairs| Vec::try_from(pairs).ok());
    let pair = |pair: Dynamic| <[_; 2]>::try_from(Vec::try_from(pair).ok()?).ok().map(Into::into);
    pairs.into_iter().flatten().filter_map(pair).collect()
}

/// What one cell of a table of names holds.
pub fn names_in(cell: &Value) -> impl Iterator<Item = (String, AnyHandle)> + use<> {
    let named = |(name, handle): (Dynamic, Dynamic)| {
        Some((name.try_into().ok()?, binding::unheld(&handle)?))
    };
    entries_in(cell).into_iter().filter_map(named)
}

/// The id of a whole variable. Its host cannot tell a box, a semaphore or a channel from the
/// variables and counters that they are made of.
pub fn id_from_outline(var: VarId, outline: Outline) -> Id {
    match outline {
        Outline::Var => id(Kind::Var, var, 0),
        Outline::Counter => id(Kind::Counter, var, 0),
        Outline::VarArray { len } => id(Kind::VarArray, var, len),
        Outline::CounterArray { len } => id(Kind::CounterArray, var, len),
        Outline::Bag { capacity: None, .. } => id(Kind::Bag, var, 0),
        Outline::Bag { capacity: Some(most), .. } => id(Kind::BoundedBag, var, most.unsigned_abs()),
        Outline::Timer => id(Kind::Timer, var, 0),
        Outline::Queue { capacity, .. } => {
            id(Kind::Queue, var, capacity.unwrap_or(0).unsigned_abs())
        }
        Outline::Table => id(Kind::Map, var, 0),
    }
}

pub fn id(kind: Kind, var: VarId, extent: u64) -> Id {
    format!("{kind}:{var}:{extent}").parse().expect("this is how an id is written")
}

#[test]
fn no_value_gives_its_handles_large_paths() {
    // A handle's kind, and then zeros for its cluster, variable and extent.
    let handle = Dynamic::Ext(84, [&[Kind::Bag as u8][..], &[0; 32]].concat());
    let found_under = |key: Dynamic| {
        let (mut path, mut found) = (Path::of(Root::Name("settings".into())), Vec::new());
        find_handles(&mut path, &Dynamic::Map(vec![(key, handle.clone())]), &mut found);
        found.len()
    };
    let nested =
        |depth| (0..depth).fold("k".into(), |key, _| Dynamic::Map(vec![(key, Dynamic::Nil)]));
    assert_eq!([0, 1, 2, 40].map(|depth| found_under(nested(depth))), [1, 1, 1, 0]);
    assert_eq!([500, 500_000].map(|len| found_under("k".repeat(len).into())), [1, 0]);
}
