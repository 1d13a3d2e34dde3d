//! Measuring how much larger a part would make its host.
//!
//! The part is applied to a clone of the variables, and each key that changed is compared. So the measure knows
//! nothing of writes, and includes all that the host stores because of them.
//!
//! Besides bytes it counts **data**, which is what programs have stored. A job is the same data as an item, a
//! timer, a record or a dead letter. All small values count the same. Lowering a count adds no data, and nor does
//! giving an entry an expiry. The host's one [`Freeze`] and a record table's one epoch count for nothing, since an index is
//! dropped by writing those.

use std::collections::BTreeSet;

use tessel_state::{Changed, Position, SpeculativeState, State, Variable};
use tessel_wire::deferred::{RESULT_BYTES, Returned};
use tessel_wire::host::Proposal;
use tessel_wire::jobs::{Job, Listed, Stage, TRIES_BYTES, bag_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Delivery, Freeze, Key, Shape, Value, VarId, Write, expiry, frame};

use crate::Step;
use crate::jobs::writes::is_work_queue;
use crate::participant::Participant;

/// The least data that a value counts for. A failure's reason may be this long for nothing.
const SMALL_BYTES: usize = 64;

/// How much larger a part makes its host. Each number may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// The bytes that it adds to the variables in a snapshot.
    pub(crate) bytes: isize,
    pub(crate) data: isize,
    /// How many more jobs are leased, if it changes any that is or was.
    pub(crate) leases: Option<isize>,
}

impl Growth {
    /// Adds what `key` holds in `state`, or subtracts it if `sign` is negative.
    fn add(&mut self, sign: isize, key: Key, state: &State) {
        let (bytes, data) = size(key, state).unwrap_or_default();
        self.bytes += sign * bytes.cast_signed();
        self.data += sign * data.cast_signed();
        let job = state.variable(key.var).and_then(|it| it.jobs()?.job(key.index));
        if job.is_some_and(|job| job.stage.lease().is_some()) {
            *self.leases.get_or_insert(0) += sign;
        }
    }
}

impl Participant {
    /// The part must be valid.
    pub(crate) fn measure(&self, proposal: &Proposal, step: &Step) -> Growth {
        let (before, after) = (step.state(), self.rehearse(proposal, step));
        let (mut created, mut keys, mut growth) =
            (BTreeSet::new(), BTreeSet::new(), Growth::default());
        for (_, changed) in after.changes_after(Position::default()) {
            match changed {
                Changed::Created(var) => created.insert(var),
                Changed::Key(key, _) | Changed::JobStep(key, _) => keys.insert(key),
            };
        }
        for &var in &created {
            match after.state().variable(var) {
                Some(Variable::One(_) | Variable::Timer(_)) => _ = keys.insert(var.head()),
                Some(collection) => {
                    let bytes: usize =
                        collection.mutations(var).map(|it| frame::encoded_len(&it)).sum();
                    growth.bytes += bytes.cast_signed();
                    growth.data += data_of(bytes).cast_signed();
                    keys.extract_if(var.head()..=var.at(u64::MAX), |_| true).for_each(drop);
                }
                None => {}
            }
        }
        keys.remove(&Freeze::key(self.host));
        keys.retain(|key| {
            key.index != Shape::EPOCH || !before.table(key.var).is_some_and(|it| it.has_records())
        });
        for key in keys {
            let data = growth.data;
            growth.add(-1, key, before);
            growth.add(1, key, after.state());
            let contents = [before, after.state()].map(|it| it.cell(key).map(|cell| &cell.content));
            if matches!(contents, [Some(Content::Count(old)), Some(Content::Count(new))] if new < old)
            {
                growth.data = data;
            }
        }
        growth
    }

    /// Applies a part to a clone of the variables.
    fn rehearse(&self, proposal: &Proposal, step: &Step) -> SpeculativeState {
        let mut clone = SpeculativeState::new(step.state().clone_variables());
        let step = &mut Step { speculative: &mut clone, now: step.now };
        let mut participant = Self::with_intents(self.host, self.term, 0, step);
        participant.timer_clocks = self.timer_clocks.clone();
        // A result that another host has yet to give may be of the largest size.
        let last = proposal.part.writes.iter().filter_map(Write::stored_result).max();
        let results = last.map_or(Vec::new(), |last| {
            let value = Value::from(&vec![0; RESULT_BYTES][..]);
            vec![Returned { value, ..Returned::default() }; usize::from(last) + 1]
        });
        let timestamp = self.clock.next(proposal.id.born, step.now);
        participant.clock.raise(timestamp, step);
        participant.apply_part(proposal, timestamp, &results, step);
        clone
    }
}

/// The bytes that `key` takes in a snapshot, and its data. It is `None` if the key takes no room.
fn size(key: Key, state: &State) -> Option<(usize, usize)> {
    let variable = state.variable(key.var).filter(|it| it.is_stored(key.index))?;
    let Some(cell) = variable.cell(key.index) else {
        let item = variable.items()?.items.get(&key.index)?;
        let bytes = frame::encoded_len(&Mutation::Item(key, Some(item.clone())));
        let is_letter = is_work_queue(bag_of(key.var), state);
        return Some((bytes, data_of(item.weight() + if is_letter { TRIES_BYTES } else { 0 })));
    };
    let data = match (variable, &cell.content) {
        (_, content) if content.weight() == 0 => 0,
        (Variable::Items(_), Content::Count(_)) => 0,
        (Variable::Items(_), Content::Value(record)) if let Some(job) = Job::of(record) => {
            data_of_job(job, key.var)
        }
        (Variable::Timer(_), Content::Value(cell))
            if let Some(delivery) = Delivery::of(cell)
                && is_work_queue(delivery.target, state) =>
        {
            data_of_job(Job::of_item(0, &delivery.item), delivery.target)
        }
        (Variable::Timer(_), content) => {
            data_of(content.weight().saturating_sub(Delivery::OVERHEAD_BYTES))
        }
        (Variable::Table(_), Content::Value(cell))
            if let Some((entry, _)) = expiry::split(cell.bytes()) =>
        {
            data_of(entry.len() + size_of_val(cell.refs()))
        }
        (_, content) => data_of(content.weight()),
    };
    Some((frame::encoded_len(&Mutation::Cell(key, cell.clone())), data))
}

/// The data of a value of this weight, with its index.
fn data_of(weight: usize) -> usize {
    weight.max(SMALL_BYTES) + size_of::<u64>()
}

fn data_of_job(job: Job, bag: VarId) -> usize {
    let payload = match job.bytes.len() + size_of_val(job.refs) {
        // Its letter stands for the job.
        0 if matches!(job.stage, Stage::Dead { .. }) => 0,
        weight => data_of(weight + TRIES_BYTES),
    };
    let given_id = if Listed::parse(job.id, bag).is_some() { "" } else { job.id };
    payload + given_id.len() + job.group.len() + job.reason.len().saturating_sub(SMALL_BYTES)
}
