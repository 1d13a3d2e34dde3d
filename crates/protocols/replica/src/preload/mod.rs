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
//! - A load that makes no headway is given up, and its commit is replicated whole.

mod dictionary;
mod load;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tessel_wire::host::Proposal;
use tessel_wire::log::{Entry, Outcome};
use tessel_wire::preload::{Message, Run};
use tessel_wire::replica::Body;
use tessel_wire::{Content, Format, NodeId, Part, Shape, Term, TxId, Write, limits};

use self::load::Load;
use crate::timing::{LOAD_KEPT_TICKS, LOAD_STALL_TICKS, SLICES_KEPT_TICKS};
use crate::{Replica, rules};

/// A shorter value is not preloaded, since a reference to it would save little.
const MIN_VALUE_BYTES: usize = 256;
/// A commit is preloaded if its longer values come to this much.
const MIN_LOAD_BYTES: usize = 256 << 10;
/// A smaller entry is sent as it is.
const MIN_ENTRY_BYTES: usize = 32 << 10;
/// Beyond this, the oldest loads that no commit waits for are dropped early.
const KEPT_BYTES: usize = 2 * limits::TRANSACTION_BYTES;

/// A leader's loads, oldest first.
#[derive(Default)]
pub struct Loads {
    all: VecDeque<Load>,
    next_number: u64,
    /// For how long commits have waited with no slice being acknowledged.
    stalled_ticks: usize,
}

impl Loads {
    /// Forgets which slices `node` has.
    pub fn forget(&mut self, node: NodeId) {
        self.all.iter_mut().for_each(|load| load.forget(node));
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

fn long_values(part: &Part) -> impl Iterator<Item = &[u8]> {
    let created = part.creates.iter().filter_map(|(_, shape)| match shape {
        Shape::One(Content::Value(value))
        | Shape::Array { fill: Content::Value(value), .. }
        | Shape::Timer(value) => Some(value),
        _ => None,
    });
    let values = created.chain(part.writes.iter().filter_map(Write::value));
    values.map(|value| value.bytes()).filter(|bytes| bytes.len() >= MIN_VALUE_BYTES)
}

/// The leader's side.
impl Replica {
    /// Whether this part should be preloaded before it is logged.
    pub fn should_preload(&self, part: &Part) -> bool {
        long_values(part).map(<[u8]>::len).sum::<usize>() >= MIN_LOAD_BYTES
            && self.leader_state.as_ref().is_some_and(|it| it.needed > 0)
            && self.format() >= Format::V0_4
            && rules::LargeValuesArePreloaded.kept()
    }

    /// Starts to send a commit's values to the followers.
    pub fn preload(&mut self, proposal: &Proposal) {
        self.drop_old_loads();
        let Some(loads) = self.loads() else { return };
        let bytes = Vec::from_iter(long_values(&proposal.part)).concat();
        let load = Load::new(proposal.id, loads.next_number, bytes.into());
        loads.next_number = load.numbers.end;
        loads.all.push_back(load);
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
        let Some(Loads { all, .. }) = self.loads() else { return };
        let (mut bytes, mut end) = (all.iter().map(Load::bytes).sum::<usize>(), None);
        while let Some(load) = all.pop_front_if(|load| {
            !load.is_awaited && (load.idle_ticks >= LOAD_KEPT_TICKS || bytes > KEPT_BYTES)
        }) {
            (bytes, end) = (bytes - load.bytes(), Some(load.numbers.end));
        }
        if let Some(end) = end {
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
        let shorten = |entry: &Entry| {
            let loads = leader_state.loads.all.iter().rev();
            let mut runs = vec![Run::Literal(entry.data.clone())];
            for load in loads.filter(|_| entry.data.len() >= MIN_ENTRY_BYTES) {
                runs = runs.into_iter().flat_map(|run| load.shorten(to, run)).collect();
            }
            (entry.point, runs)
        };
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
