//! Refusing the parts that would make a host larger, while its nodes are nearly full.
//!
//! A part's [`Growth`] is measured by applying it to a clone of the variables, and comparing each key that
//! changed. So the measure knows nothing of writes, and includes all that the host stores because of them.
//!
//! - During a shortage, no part adds to the host's **data**, which is what programs have stored. A job is the
//!   same data as an item, a timer, a record or a dead letter, and all small values count the same. So claims go
//!   on, and a number or a status may be rewritten with a longer one.
//! - Such steps still take some bytes. The host's **overdraft** is their sum, less what has been freed since. It
//!   has a limit, which the reserve covers.
//! - The leader's own commits are never refused. Each ends something that a worker's commit began.
//!
//! A refusal is like any other, so no safety rule rests on this.

use std::collections::BTreeSet;

use tessel_state::{Changed, Position, SpeculativeState, State, Variable};
use tessel_wire::capacity::Shortage;
use tessel_wire::deferred::{RESULT_BYTES, Returned};
use tessel_wire::host::Proposal;
use tessel_wire::jobs::{Job, Stage, TRIES_BYTES};
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Delivery, HostId, Key, Refusal, Value, Write, frame};

use super::{Participant, firing};
use crate::Step;

/// The least data that a value counts for. A failure's reason may be this long for nothing.
const SMALL_BYTES: usize = 64;
/// The overdraft may be this large, or one part in [`OVERDRAFT_SHARE`] of the host if that is more.
const OVERDRAFT_BYTES: usize = 4 << 20;
const OVERDRAFT_SHARE: usize = 5;

/// How much larger a part makes its host. Both numbers may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// The bytes that it adds to the variables in a snapshot.
    pub(super) bytes: isize,
    pub(super) data: isize,
}

impl Growth {
    fn add(&mut self, sign: isize, (bytes, data): (usize, usize)) {
        self.bytes += sign * bytes.cast_signed();
        self.data += sign * data.cast_signed();
    }
}

/// What a leader knows of the room that its host has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    shortage: Option<Shortage>,
    overdraft_bytes: usize,
}

impl Room {
    pub fn shortage(&self) -> Option<Shortage> {
        self.shortage
    }

    pub fn set_shortage(&mut self, shortage: Option<Shortage>) {
        *self = Self { shortage, overdraft_bytes: shortage.map_or(0, |_| self.overdraft_bytes) };
    }

    pub(super) fn note_accepted(&mut self, growth: Growth) {
        self.overdraft_bytes = self.overdraft_bytes.saturating_add_signed(growth.bytes);
    }

    fn allows(&self, growth: Growth, state: &State) -> bool {
        let overdraft = self.overdraft_bytes.saturating_add_signed(growth.bytes);
        growth.data <= 0
            && (overdraft <= self.overdraft_bytes.max(OVERDRAFT_BYTES)
                || overdraft <= state.heap().weight() / OVERDRAFT_SHARE)
    }
}

impl Participant {
    /// Measures an otherwise valid part during a shortage, and refuses it if there is no room. The directory
    /// may always grow, since an operator needs it to add nodes.
    pub(super) fn check_growth(&self, proposal: &Proposal, step: &Step) -> Result<Growth, Refusal> {
        let Some(shortage) = self.room.shortage.filter(|_| self.host != HostId::DIRECTORY) else {
            return Ok(Growth::default());
        };
        let growth = self.measure(proposal, step);
        let fits = proposal.id.session == firing::LEADER || self.room.allows(growth, step.state());
        if fits { Ok(growth) } else { Err(Refusal::Full(shortage)) }
    }

    fn measure(&self, proposal: &Proposal, step: &Step) -> Growth {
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
                    let bytes = collection.mutations(var).map(|it| frame::encoded_len(&it)).sum();
                    growth.add(1, (bytes, data_of(bytes)));
                    keys.extract_if(var.head()..=var.at(u64::MAX), |_| true).for_each(drop);
                }
                None => {}
            }
        }
        for key in keys {
            growth.add(-1, size(key, before).unwrap_or_default());
            growth.add(1, size(key, after.state()).unwrap_or_default());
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
        return Some((bytes, data_of(item.weight())));
    };
    let data = match (variable, &cell.content) {
        (_, content) if content.weight() == 0 => 0,
        (Variable::Items(_), Content::Count(_)) => 0,
        (Variable::Items(_), Content::Value(record)) if let Some(job) = Job::of(record) => {
            data_of_job(job)
        }
        (Variable::Timer(_), content) => {
            data_of(content.weight().saturating_sub(Delivery::OVERHEAD_BYTES))
        }
        (_, content) => data_of(content.weight()),
    };
    Some((frame::encoded_len(&Mutation::Cell(key, cell.clone())), data))
}

/// The data of a value of this weight, with its index.
fn data_of(weight: usize) -> usize {
    weight.max(SMALL_BYTES) + size_of::<u64>()
}

fn data_of_job(job: Job) -> usize {
    let payload = match job.bytes.len() + size_of_val(job.refs) {
        // Its letter stands for the job.
        0 if matches!(job.stage, Stage::Dead { .. }) => 0,
        weight => data_of(weight + TRIES_BYTES),
    };
    payload + job.id.len() + job.group.len() + job.reason.len().saturating_sub(SMALL_BYTES)
}
