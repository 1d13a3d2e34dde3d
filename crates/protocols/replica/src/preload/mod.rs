//! [Preloading](tessel_wire::preload), which keeps a large commit from holding up its host's log.
//!
//! A log is replicated in order, so every later commit would wait while a large entry crossed a slow link.
//! So the commit's values go to the followers first, as a **load** of slices, which appends overtake. The
//! leader sees the commit only once a majority has them. Its entries then travel as references to the
//! slices, and each follower puts them together again before Raft or the disk sees them.
//!
//! - A follower expands a reference only from a slice that the same incarnation sent it in the same term.
//!   A leader never gives two slices one number in a term. So the entry is the leader's, byte for byte.
//! - Slices are only in memory. An append that names a missing one is dropped, as if it had been lost.
//! - No entry is searched. Its encoder notes where each long value went, and a load knows its values by their addresses.
//! - A load that makes no headway is given up, and its commit is replicated whole.

mod load;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tessel_wire::frame::Copied;
use tessel_wire::host::Proposal;
use tessel_wire::log::{Entry, Outcome};
use tessel_wire::preload::{Message, Run};
use tessel_wire::replica::Body;
use tessel_wire::{Content, NodeId, Part, Shape, Term, TxId, Value, Write, limits};

use self::load::Load;
use crate::timing::{LOAD_KEPT_TICKS, LOAD_STALL_TICKS, SLICES_KEPT_TICKS};
use crate::{Replica, rules};

/// A commit is preloaded if its longer values come to this much.
const MIN_LOAD_BYTES: usize = 256 << 10;
/// Beyond this, the oldest loads that no commit waits for are dropped early.
const KEPT_BYTES: usize = 2 * limits::TRANSACTION_BYTES;

/// A leader's loads, oldest first.
#[derive(Default)]
pub struct Loads {
    all: VecDeque<Load>,
    /// For the address of each of their values, the first slice of its latest load, and where in that load it starts.
    places: FxHashMap<usize, (u64, usize)>,
    next_number: u64,
    /// For how long commits have waited with no slice being acknowledged.
    stalled_ticks: usize,
}

impl Loads {
    /// Whether a commit waits for any.
    pub fn is_awaited(&self) -> bool {
        self.all.iter().any(|it| it.is_awaited)
    }

    /// Forgets which slices `node` has.
    pub fn forget(&mut self, node: NodeId) {
        self.all.iter_mut().for_each(|load| load.forget(node));
    }

    fn add(&mut self, commit: TxId, values: Vec<Value>) {
        let (load, mut start) = (Load::new(commit, self.next_number, values), 0);
        for bytes in load.values.iter().map(Value::bytes) {
            self.places.insert(bytes.as_ptr().addr(), (load.numbers.start, start));
            start += bytes.len();
        }
        self.next_number = load.numbers.end;
        self.all.push_back(load);
    }

    /// Drops the oldest loads that are no longer worth keeping. Returns the first slice that is left, if any went.
    fn drop_old(&mut self) -> Option<u64> {
        let (mut bytes, mut end) = (self.all.iter().map(Load::bytes).sum::<usize>(), None);
        while let Some(load) = self.all.pop_front_if(|load| {
            !load.is_awaited && (load.idle_ticks >= LOAD_KEPT_TICKS || bytes > KEPT_BYTES)
        }) {
            (bytes, end) = (bytes - load.bytes(), Some(load.numbers.end));
            for address in load.values.iter().map(|value| value.bytes().as_ptr().addr()) {
                if self.places.get(&address).is_some_and(|it| it.0 == load.numbers.start) {
                    self.places.remove(&address);
                }
            }
        }
        end
    }

    /// Notes which of the values that were `copied` into the entry with this `index` have been preloaded.
    pub fn note_entry(&mut self, index: u64, data: &[u8], copied: &[Copied]) {
        for Copied { address, to } in copied {
            if let Some(&(number, start)) = self.places.get(address)
                && let Ok(place) = self.all.binary_search_by_key(&number, |it| it.numbers.start)
                && let Some(value) = data.get(to.clone())
            {
                self.all[place].note_use(index, to.start, value, start);
            }
        }
    }

    /// The same bytes as `entry` has, with references to the slices that `node` has.
    fn shorten(&self, node: NodeId, entry: &Entry) -> Vec<Run> {
        let mut references = Vec::new();
        self.all.iter().for_each(|it| it.add_references(node, entry.point.index, &mut references));
        load::shorten(&entry.data, references)
    }
}

/// The slices that a follower keeps.
#[derive(Default)]
pub struct Slices {
    /// The link and the term in which they came.
    origin: (u64, Term),
    by_number: BTreeMap<u64, Bytes>,
    idle_ticks: usize,
}

fn long_values(part: &Part) -> impl Iterator<Item = &Value> {
    let created = part.creates.iter().filter_map(|(_, shape)| match shape {
        Shape::One(Content::Value(value))
        | Shape::Array { fill: Content::Value(value), .. }
        | Shape::Timer(value) => Some(value),
        _ => None,
    });
    let values = created.chain(part.writes.iter().filter_map(Write::value));
    // A reference to a shorter value would save little.
    values.filter(|value| value.bytes().len() >= Copied::MIN_BYTES)
}

/// The leader's side.
impl Replica {
    /// Whether this part should be preloaded before it is logged.
    pub fn should_preload(&self, part: &Part) -> bool {
        long_values(part).map(|value| value.bytes().len()).sum::<usize>() >= MIN_LOAD_BYTES
            && self.leader_state.as_ref().is_some_and(|it| it.needed > 0)
            && rules::LargeValuesArePreloaded.kept()
    }

    /// Starts to send a commit's values to the followers.
    pub fn preload(&mut self, proposal: &Proposal) {
        self.drop_old_loads();
        let Some(loads) = self.loads() else { return };
        loads.add(proposal.id, long_values(&proposal.part).cloned().collect());
        self.send_slices();
    }

    /// Whether a commit's values are still on their way to a majority.
    pub fn is_preloading(&self, commit: TxId) -> bool {
        let mut loads = self.leader_state.iter().flat_map(|it| &it.loads.all);
        loads.any(|load| load.commit == commit && load.is_awaited)
    }

    fn loads(&mut self) -> Option<&mut Loads> {
        self.leader_state.as_mut().map(|it| &mut it.loads)
    }

    fn send_slices(&mut self) {
        let Some(leader_state) = &mut self.leader_state else { return };
        let mut slices = Vec::new();
        for load in leader_state.loads.all.iter_mut().filter(|load| load.is_awaited) {
            for (&node, _) in leader_state.followers.iter().filter(|it| it.1.is_caught_up()) {
                slices.extend(std::iter::from_fn(|| load.next_slice(node)).map(|it| (node, it)));
            }
        }
        slices.into_iter().for_each(|(node, slice)| self.tell(node, Body::Preload(slice)));
    }

    fn note_slice_arrived(&mut self, node: NodeId, number: u64) {
        let Some(mut loads) = self.loads().map(std::mem::take) else { return };
        for load in &mut loads.all {
            if load.note_arrived(node, number) && load.is_awaited {
                let lacks = |node| node != self.me && !load.has_reached(node);
                (load.is_awaited, loads.stalled_ticks) = (!self.can_commit_without(lacks), 0);
            }
        }
        *self.loads().expect("this replica still leads") = loads;
        self.send_slices();
    }

    /// Gives up the loads that have stalled, and drops those that no further entry will repeat.
    pub(super) fn tick_loads(&mut self) {
        let Some(leader_state) = &mut self.leader_state else { return };
        let Loads { all, stalled_ticks, .. } = &mut leader_state.loads;
        *stalled_ticks = if all.iter().any(|it| it.is_awaited) { *stalled_ticks + 1 } else { 0 };
        for load in all.iter_mut() {
            load.is_awaited &= *stalled_ticks < LOAD_STALL_TICKS;
            // A decision logs its part's writes again.
            let outcome = self.speculative.state().outcome(load.commit);
            let is_needed = load.is_awaited || matches!(outcome, Some(Outcome::Prepared(_)));
            load.idle_ticks = if is_needed { 0 } else { load.idle_ticks + 1 };
        }
        *stalled_ticks %= LOAD_STALL_TICKS;
        self.drop_old_loads();
        self.send_slices();
    }

    fn drop_old_loads(&mut self) {
        if let Some(end) = self.loads().and_then(Loads::drop_old) {
            self.tell_all(&Body::Preload(Message::DropBelow(end)));
        }
    }

    /// Takes out of an append whatever its receiver has been preloaded with.
    pub(super) fn shorten(&self, to: NodeId, body: Body) -> Body {
        let (Body::Append { after, entries, commit }, Some(leader_state)) =
            (&body, self.leader_state.as_ref().filter(|it| !it.loads.all.is_empty()))
        else {
            return body;
        };
        let shorten = |entry: &Entry| (entry.point, leader_state.loads.shorten(to, entry));
        let entries = Vec::from_iter(entries.iter().map(shorten));
        if entries.iter().flat_map(|(_, runs)| runs).all(|run| matches!(run, Run::Literal(_))) {
            return body;
        }
        Body::Preload(Message::Append { after: *after, entries, commit: *commit })
    }
}

/// The receiver's side.
impl Replica {
    /// Handles a message about preloading. Returns any other message, and a shortened append as a whole one.
    pub(super) fn handle_preload(
        &mut self,
        from: NodeId,
        origin @ (_, term): (u64, Term),
        body: Body,
    ) -> Option<Body> {
        let Body::Preload(message) = body else { return Some(body) };
        let is_current = term == self.term();
        let has_slices = self.slices.origin == origin;
        match message {
            Message::Append { after, entries, commit } => {
                let expand = |(point, runs): (_, Vec<_>)| {
                    let data =
                        has_slices.then(|| load::expand(&runs, &self.slices.by_number))??;
                    Some(Entry { point, data })
                };
                match entries.into_iter().map(expand).collect() {
                    Some(entries) => return Some(Body::Append { after, entries, commit }),
                    None => self.tell(from, Body::Preload(Message::Lacks)),
                }
            }
            Message::Slice { number, data } if is_current => {
                if !has_slices {
                    self.slices = Slices { origin, ..Slices::default() };
                }
                self.slices.by_number.insert(number, data);
                self.slices.idle_ticks = 0;
                self.tell(from, Body::Preload(Message::Has(number)));
            }
            Message::DropBelow(end) if has_slices => {
                self.slices.by_number.retain(|&number, _| number >= end)
            }
            Message::Has(number) if is_current => self.note_slice_arrived(from, number),
            Message::Lacks if is_current => self.loads()?.forget(from),
            _ => {}
        }
        None
    }

    /// Drops the slices of a leader that has gone, or whose word to drop them was lost.
    pub(super) fn tick_slices(&mut self) {
        self.slices.idle_ticks += 1;
        if self.slices.idle_ticks == SLICES_KEPT_TICKS {
            self.slices.by_number.clear();
        }
    }
}
