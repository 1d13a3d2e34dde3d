//! Takes and puts that leave a bag or queue exactly as it was. Like a write of the same bytes, they are not
//! applied, so they change no version and wake no one.
//!
//! The order counts, in a bag too. A consumer that puts an item back expects to get another one next.
//! A dead letter that is put back is a new job with a new id, so that is always a change.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use tessel_state::{State, Variable};
use tessel_wire::deferred::Returned;
use tessel_wire::host::Proposal;
use tessel_wire::jobs::bag_of;
use tessel_wire::{Value, VarId, Write};

use crate::jobs::writes::is_work_queue;

/// The most items that are compared, besides those that a commit has put.
const MAX_COMPARED: usize = 1024;

/// The indexes that a commit takes from one bag or queue, and the items that it puts there.
#[derive(Default)]
struct Traffic<'a> {
    taken: BTreeSet<u64>,
    put: Vec<&'a Value>,
}

/// The bags and queues that a proposal would leave as they are. In a batch, so must each member.
pub fn unchanged_by(proposal: &Proposal, results: &[Returned], state: &State) -> FxHashSet<VarId> {
    let mut vars = unchanged(&proposal.part.writes, results, state);
    let mut rest = &proposal.part.writes[..];
    for member in &proposal.members {
        let Some(writes) = rest.split_off(..member.writes as usize).filter(|_| !vars.is_empty())
        else {
            break;
        };
        let by_member = unchanged(writes, results, state);
        for var in writes.iter().map(|it| it.cell().var).filter(|it| !by_member.contains(it)) {
            vars.remove(&var);
        }
    }
    vars
}

fn unchanged(writes: &[Write], results: &[Returned], state: &State) -> FxHashSet<VarId> {
    if !may_put_back(writes) {
        return FxHashSet::default();
    }
    let mut all = BTreeMap::<VarId, Traffic>::new();
    for write in writes {
        match *write {
            Write::Take(item) => _ = all.entry(item.var).or_default().taken.insert(item.index),
            Write::Put(var, ref value) => all.entry(var).or_default().put.push(value),
            Write::PutResult(var, number) => match results.get(usize::from(number)) {
                Some(result) => all.entry(var).or_default().put.push(&result.value),
                None => return FxHashSet::default(),
            },
            _ => {}
        }
    }
    all.into_iter().filter(|(var, it)| it.cancels_out(*var, state)).map(|(var, _)| var).collect()
}

/// A test that allocates nothing, and that most commits fail.
fn may_put_back(writes: &[Write]) -> bool {
    let (mut takes, mut puts) = (0_u64, 0_u64);
    for write in writes {
        match write {
            Write::Job(..) => return false,
            Write::Take(item) => takes |= 1 << (item.var.serial % u64::BITS),
            Write::Put(var, _) | Write::PutResult(var, _) => puts |= 1 << (var.serial % u64::BITS),
            _ => {}
        }
    }
    takes & puts != 0
}

impl Traffic<'_> {
    fn cancels_out(&self, var: VarId, state: &State) -> bool {
        let items = state.variable(var).and_then(Variable::items).filter(|it| !it.has_jobs());
        let (Some(items), Some(&first)) = (items, self.taken.first()) else { return false };
        let kept = items.items.range(first..).filter(|(index, _)| !self.taken.contains(index));
        let after = kept.map(|(_, item)| item).chain(self.put.iter().copied());
        let before = items.items.range(first..).map(|(_, item)| item);
        !is_work_queue(bag_of(var), state)
            && self.taken.len() == self.put.len()
            && before.take(self.put.len() + MAX_COMPARED).eq(after)
    }
}

#[test]
#[should_panic(expected = "it counts as a change")]
fn known_issue_an_item_that_is_put_back_behind_any_number_of_equal_ones_changes_nothing() {
    use tessel_wire::log::Mutation;
    use tessel_wire::{HostId, Shape, Timestamp};

    let is_unchanged = |behind: usize| {
        let (queue, item) = (VarId { host: HostId(1), maker: 1, serial: 1 }, Value::from(&[7][..]));
        let mut state = State::default();
        state.apply(Mutation::Create(queue, Shape::Queue { capacity: None }, Timestamp(1)));
        for index in 2..=2 + behind as u64 {
            state.apply(Mutation::Item(queue.at(index), Some(item.clone())));
        }
        unchanged(&[Write::Take(queue.at(2)), Write::Put(queue, item)], &[], &state)
            .contains(&queue)
    };
    assert!(is_unchanged(MAX_COMPARED));
    assert!(is_unchanged(MAX_COMPARED + 1), "it counts as a change");
}
