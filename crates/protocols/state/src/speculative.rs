//! A state that runs ahead of its log.
//!
//! A leader applies each mutation at once, so the next transaction need not wait for a flush. A
//! mutation is **durable** once its entry is on a majority of the host's disks, and **settled** once
//! this replica's disk has it too. The speculative state keeps the inverse of every mutation that is
//! not yet settled, to take it back if the lead is lost. Reads then have one place to look, whatever
//! kind of variable they ask about.

use std::collections::{BTreeSet, VecDeque};

use tessel_wire::frame::Copied;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Key, VarId, frame};

use super::{Chores, Fetch, Fetched, State, Undo};
use crate::rules;

/// A batch this large takes no further transaction. A log entry is one batch, so it holds at most
/// this much and the writes of one more transaction.
pub const FULL_BATCH_BYTES: usize = 1 << 20;

/// A count of the mutations made through a speculative state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

/// An encoded `Vec<Mutation>`, the position that it reaches, and where its long values are.
pub type Batch = (Vec<u8>, Position, Vec<Copied>);

/// What a mutation has given a new version.
pub enum Changed<'a> {
    /// A cell, with what it was before, or else an item.
    Key(Key, Option<&'a Cell>),
    /// A job's record that has kept its payload, with what the rest of it was before.
    JobStep(Key, &'a Cell),
    /// Every key of a new variable.
    Created(VarId),
}

/// A state, with the mutations in it that are not yet durable.
#[derive(Clone, Debug, Default)]
pub struct SpeculativeState {
    state: State,
    /// The inverses of the mutations after `settled`, oldest first.
    undo: VecDeque<Undo>,
    settled: Position,
    durable: Position,
    /// The batches that are full and have not been handed to the log, oldest first, and their size.
    full: VecDeque<Batch>,
    full_bytes: usize,
    /// The encoded mutations after the full batches, their number, and where their long values are.
    batch: Vec<u8>,
    batched: usize,
    copied: Vec<Copied>,
    /// The dormant variables for the next fetch. Only one fetch is under way at a time.
    wanted: BTreeSet<VarId>,
    is_fetching: bool,
    /// The outcomes recorded here, once a simulator has asked for them. It has no other way to learn
    /// of a commit that was applied, read and taken back within one poll.
    #[cfg(feature = "sabotage")]
    pub shown: Option<Vec<(tessel_wire::TxId, tessel_wire::log::Outcome)>>,
}

impl SpeculativeState {
    /// Starts from a committed state.
    pub fn new(state: State) -> Self {
        Self { state, ..Self::default() }
    }

    /// The newest state, durable or not.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The same, for good.
    pub fn into_state(self) -> State {
        self.state
    }

    /// Applies a mutation now, and adds it to the next batch.
    pub fn mutation(&mut self, mutation: Mutation) {
        #[cfg(feature = "sabotage")]
        if let Mutation::Outcome(id, Some(outcome)) = &mutation {
            self.shown.iter_mut().for_each(|shown| shown.push((*id, outcome.clone())));
        }
        debug_assert!(!self.state.would_miss(&mutation), "the feed records every change");
        frame::encode_noting(&mutation, &mut self.batch, &mut self.copied);
        self.batched += 1;
        self.undo.push_back(self.state.exchange(mutation));
    }

    /// Starts another batch if this one is full, or if writes of this `weight` would fill one alone. The
    /// wakeups for the mutations so far then do not wait for those writes. A leader calls this before
    /// it logs a transaction's writes, so the state between two batches never has part of a transaction.
    pub fn begin_transaction(&mut self, weight: usize) {
        let is_large = weight >= FULL_BATCH_BYTES && rules::LargePartsStartAnEntry.kept();
        if (is_large || self.batch.len() >= FULL_BATCH_BYTES)
            && let Some(batch) = self.close_batch()
        {
            self.full_bytes += batch.0.len();
            self.full.push_back(batch);
        }
    }

    /// Everything in [`Self::state`] is durable once this position is.
    pub fn head(&self) -> Position {
        Position(self.settled.0 + self.undo.len() as u64)
    }

    /// How far the mutations are durable.
    pub fn durable(&self) -> Position {
        self.durable
    }

    /// What the mutations after `position` have changed, if they are not yet durable. They are oldest
    /// first, each with its position.
    pub fn changes_after(
        &self,
        position: Position,
    ) -> impl Iterator<Item = (Position, Changed<'_>)> {
        let after = position.max(self.durable).0;
        let undo = self.undo.range((after - self.settled.0) as usize..).zip(after + 1..);
        undo.filter_map(|(undo, at)| {
            let changed = match undo {
                Undo::Mutation(Mutation::Cell(key, old)) => Changed::Key(*key, Some(old)),
                Undo::Mutation(Mutation::JobStep(key, old)) => Changed::JobStep(*key, old),
                Undo::Mutation(Mutation::Item(key, _)) => Changed::Key(*key, None),
                Undo::Create(var, _) => Changed::Created(*var),
                _ => return None,
            };
            Some((Position(at), changed))
        })
    }

    /// The size of the mutations that have not been handed to the log.
    pub fn batch_bytes(&self) -> usize {
        self.full_bytes + self.batch.len()
    }

    /// The oldest batch.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let full = self.full.pop_front().inspect(|(data, ..)| self.full_bytes -= data.len());
        full.or_else(|| self.close_batch())
    }

    fn close_batch(&mut self) -> Option<Batch> {
        if self.batched == 0 {
            return None;
        }
        let count = std::mem::take(&mut self.batched);
        let mut data = Vec::with_capacity(frame::encoded_len(&count) + self.batch.len());
        frame::encode_into(&count, &mut data);
        let mut copied = std::mem::take(&mut self.copied);
        copied.iter_mut().for_each(|it| it.to = data.len() + it.to.start..data.len() + it.to.end);
        data.append(&mut self.batch);
        Some((data, self.head(), copied))
    }

    /// Notes that the batch that reached `position` is durable, though perhaps not on this
    /// replica's disk.
    pub fn note_durable(&mut self, position: Position) {
        assert!(position <= self.head(), "only mutations that were made become durable");
        self.durable = self.durable.max(position);
    }

    /// Notes that the batch that reached `position` is durable, and on this replica's disk.
    pub fn settle(&mut self, position: Position) {
        assert!((self.settled..=self.head()).contains(&position), "batches settle in order");
        let settled = self.undo.drain(..(position.0 - self.settled.0) as usize);
        settled.for_each(|undo| self.state.settle(undo));
        self.settled = position;
        self.note_durable(position);
    }

    /// Takes back every mutation that is not settled. Those that are durable come again from the log.
    pub fn roll_back(&mut self) {
        self.durable = self.settled;
        self.undo.drain(..).rev().for_each(|undo| self.state.undo(undo));
        self.batch.clear();
        self.copied.clear();
        self.full.clear();
        (self.batched, self.full_bytes) = (0, 0);
    }

    /// Applies mutations that some leader has committed.
    pub fn follow(&mut self, mutations: Vec<Mutation>) {
        assert!(self.undo.is_empty(), "a replica rolls back before it follows");
        self.state.apply_all(mutations);
    }

    /// Does one slice of the work that [`Heap::is_recounting`](super::Heap::is_recounting) tells of.
    pub fn recount(&mut self) {
        self.state.variables.recount(super::recount::SLICE_REFS);
    }

    /// Does one slice of a compaction. Returns whether any is left.
    pub fn compact(&mut self, compaction: &mut super::Compaction) -> bool {
        self.state.variables.compact(compaction)
    }

    /// What the mutations so far have left for the disk to do.
    pub fn chores(&mut self) -> &mut Chores {
        &mut self.state.variables.chores
    }

    /// Whether these can be woken without reading the disk. If not, they are to be fetched.
    pub fn can_wake(&mut self, vars: &[VarId]) -> bool {
        let is_spilled = vars.iter().any(|&var| self.state.variables.is_spilled(var));
        if is_spilled {
            // Fetch all of them. Otherwise those that are in memory now could be spilled by the
            // time the rest arrive.
            self.wanted.extend(vars);
        }
        !is_spilled
    }

    /// Whether any variables are yet to be fetched.
    pub fn awaits_fetch(&self) -> bool {
        self.is_fetching || !self.wanted.is_empty()
    }

    /// The next work for the disk, if it has finished the last.
    pub fn start_fetch(&mut self) -> Option<Fetch> {
        if self.is_fetching || self.wanted.is_empty() {
            return None;
        }
        let fetch = self.state.variables.fetch(std::mem::take(&mut self.wanted));
        self.is_fetching = fetch.is_some();
        fetch
    }

    /// Returns the dormant variables that can now be woken.
    pub fn end_fetch(&mut self, fetched: Fetched) -> Vec<VarId> {
        self.is_fetching = false;
        self.state.variables.take_in(fetched)
    }

    /// Sends back to the disk the fetched variables that are not to be woken after all.
    pub fn spill_again(&mut self, vars: &[VarId]) {
        vars.iter().for_each(|&var| self.state.variables.spill_again(var));
    }

    /// The state without the mutations that are not settled, for a snapshot or a digest.
    pub fn settled_state(&self) -> State {
        let mut state = self.state.clone();
        self.undo.iter().rev().for_each(|undo| state.undo(undo.clone()));
        state
    }
}

#[test]
fn a_large_variable_is_left_for_the_driver_to_drop_once_its_deletion_is_durable() {
    use tessel_wire::{Cell, Content, HostId, Shape, Timestamp};
    let [small, large] = [1, 2].map(|serial| VarId { host: HostId(1), maker: 1, serial });
    let mut state = State::default();
    for (var, len) in [(small, 1), (large, 10_000)] {
        let cell = Cell { version: Timestamp(2), content: Content::Count(1) };
        state.apply(Mutation::Create(
            var,
            Shape::Array { len, fill: Content::Count(0) },
            Timestamp(1),
        ));
        state.apply(Mutation::Cells(var.at(0), vec![cell; len as usize]));
    }
    let (mut leader, mut follower) =
        (SpeculativeState::new(state.clone()), SpeculativeState::new(state));
    leader.mutation(Mutation::Free(vec![small, large]));
    assert!(leader.chores().bulky.is_empty());
    leader.settle(leader.head());
    follower.follow(vec![Mutation::Free(vec![small, large])]);
    assert_eq!([leader.chores().bulky.len(), follower.chores().bulky.len()], [1, 1]);
}
