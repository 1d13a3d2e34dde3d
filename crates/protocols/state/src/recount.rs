//! Counting the references of large variables in slices.
//!
//! A variable's references leave the host's counts when it is deleted, and move to another count when
//! it goes dormant or wakes. It may hold millions of them. So such a mutation counts only one slice,
//! and leaves the rest as a **recount**, which each replica works through in its own time.
//!
//! - The variables themselves change at once. Only the counts, and the suspects that they make, lag.
//! - Changes to the counts commute, so a recount needs no order among later mutations or their undoing.
//! - Once no recount is left, the counts are exact. A collection reads them only then.

use std::collections::VecDeque;
use std::iter::from_fn;

use tessel_wire::VarId;
use tessel_wire::log::{Mutation, Suspicion};

use super::Variable;
use super::heap::Place;
use super::references::{References, Source};

/// About how many references are counted in one slice.
pub(super) const SLICE_REFS: usize = 8192;
/// Going on to another page of a variable costs as much as counting this many references.
const PAGE_COST: usize = 16;

#[cfg(test)]
thread_local! {
    /// How many references have been recounted.
    static RECOUNTED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// The references of one variable, which are to be added to the counts or removed from them.
#[derive(Clone, Debug)]
pub(super) struct Recount {
    var: VarId,
    source: Source,
    is_added: bool,
    /// The variable as it was when it moved, and where to go on scanning it.
    contents: Place,
    next: u64,
}

impl Recount {
    pub(super) fn new(var: VarId, place: &Place, is_added: bool) -> Self {
        let source = if let Place::Live(_) = place { Source::of(var) } else { Source::Disk };
        Self { var, source, is_added, contents: place.contents(), next: 0 }
    }

    /// Counts until `allowance` is spent. Returns whether the recount is complete.
    fn advance(&mut self, references: &mut References, allowance: &mut usize) -> bool {
        while *allowance > 0 {
            let next = self.contents.scan(self.next, |refs| {
                #[cfg(test)]
                RECOUNTED.set(RECOUNTED.get() + refs.len());
                *allowance = allowance.saturating_sub(refs.len());
                match self.is_added {
                    true => references.add_initial(self.var, self.source, refs),
                    false => references.remove(self.source, refs),
                }
            });
            let Some(next) = next else { return true };
            (self.next, *allowance) = (next, allowance.saturating_sub(PAGE_COST));
        }
        false
    }
}

/// The recounts that are not complete, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Recounts(VecDeque<Recount>);

impl Recounts {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Does as much of a new recount as `allowance` covers, and keeps the rest.
    pub(super) fn start(
        &mut self,
        mut recount: Recount,
        references: &mut References,
        allowance: &mut usize,
    ) {
        if !recount.advance(references, allowance) {
            self.0.push_back(recount);
        }
    }

    /// Mutations that make suspects of all that the recounts have yet to reach, a page at a time. A
    /// snapshot needs nothing else of them, since whoever reads it counts for itself.
    pub(super) fn into_suspects(self) -> impl Iterator<Item = Mutation> + Send {
        self.0.into_iter().flat_map(|Recount { contents, next, .. }| {
            let mut next = Some(next);
            from_fn(move || {
                let mut vars = Vec::new();
                next = contents.scan(next?, |refs| vars.extend(refs));
                Some(Mutation::Suspects(Suspicion::AddCyclic(vars)))
            })
        })
    }

    /// Goes on for `allowance`. Returns the variables that it no longer needs, which may be large.
    pub(super) fn resume(
        &mut self,
        references: &mut References,
        mut allowance: usize,
    ) -> Vec<Variable> {
        let mut done = Vec::new();
        while let Some(recount) = self.0.pop_front_if(|it| it.advance(references, &mut allowance)) {
            if let Place::Live(live) = recount.contents {
                done.push(live.variable);
            }
        }
        debug_assert!(
            !self.is_empty() || !references.is_overdrawn(),
            "what is removed was counted"
        );
        done
    }
}

/// Recounts overlap with each other, with changes to their variable, and with a lost lead.
#[test]
fn the_counts_end_up_exact_whatever_happens_during_a_recount() {
    use tessel_wire::{HostId, Shape, Timestamp, Value};

    use super::{SpeculativeState, State};

    const ITEMS: u64 = 300;
    let var = |serial| VarId { host: HostId(1), maker: 1, serial };
    let (bag, mut base) = (var(1), State::founding(HostId(1)));
    base.apply(Mutation::Create(bag, Shape::Bag, Timestamp(1)));
    for index in 1..=ITEMS {
        let refs = (0..100).map(|it| var(2 + index as u32 * 50 + it)).collect();
        base.apply(Mutation::Item(bag.at(index), Some(Value::new(&[1], refs))));
    }
    for seed in 0..20 {
        let (mut rng, mut at_once) = (fastrand::Rng::with_seed(seed), base.clone());
        let mut sliced = SpeculativeState::new(base.clone());
        for _ in 0..20 {
            let mutation = match rng.u32(..12) {
                0..3 => Mutation::Sleep(vec![bag]),
                3..6 => Mutation::Wake(vec![bag]),
                6..10 => Mutation::Item(bag.at(rng.u64(1..=ITEMS)), None),
                10 => Mutation::Free(vec![bag]),
                _ => {
                    sliced.roll_back();
                    at_once = base.clone();
                    continue;
                }
            };
            at_once.apply(mutation.clone());
            sliced.mutation(mutation);
            (0..rng.u32(..2)).for_each(|_| sliced.recount());
        }
        while sliced.state().heap().is_recounting() {
            sliced.recount();
        }
        assert!(sliced.state().heap().references() == at_once.heap().references(), "seed {seed}");
    }
}

/// A leader streams a snapshot, or a backup, from its event loop.
#[test]
fn a_snapshot_has_the_suspects_of_a_recount_without_finishing_it() {
    use tessel_wire::{HostId, Shape, Timestamp, Value};

    use super::State;

    let var = |serial| VarId { host: HostId(1), maker: 1, serial };
    let (bag, mut state) = (var(1), State::founding(HostId(1)));
    let targets = Vec::from_iter((2..).take(4 * SLICE_REFS).map(var));
    state.apply(Mutation::Create(bag, Shape::Bag, Timestamp(1)));
    for (index, refs) in (1..).zip(targets.chunks(8)) {
        state.apply(Mutation::Item(bag.at(index), Some(Value::new(&[1], refs.into()))));
    }
    for mutation in [Mutation::Free(vec![bag]), Mutation::Sleep(vec![bag])] {
        let mut state = state.clone();
        state.apply(Mutation::Suspects(Suspicion::Reset));
        state.apply_without_recount(mutation);
        assert!(state.heap().is_recounting());
        RECOUNTED.set(0);
        let snapshot = Vec::from_iter(state.clone().into_mutations());
        assert_eq!(RECOUNTED.get(), 0, "the snapshot finished the recount");

        let mut copy = State::default();
        snapshot.into_iter().for_each(|it| copy.apply(it));
        assert!(copy.heap() == state.heap());
        assert!(targets.iter().all(|&it| copy.heap().references().is_cycle_suspect(it)));
    }
}
