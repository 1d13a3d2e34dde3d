//! Applying the feed's changes to the state in a backup.
//!
//! A cut commits its undecided transactions at timestamps of its own. So a backup may have an item under
//! another index than its host later gave it, and under a higher one than the items that follow it.
//! In a work queue, one of the two may even have it as a plain item, and the other as a record.

use std::collections::{BTreeMap, BTreeSet};

use tessel_shapes::Jobs;
use tessel_wire::feed::{Change, Form};
use tessel_wire::frame::{self, FrameError};
use tessel_wire::jobs::{Job, Stage, TALLY, bag_of, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Timestamp, Value, VarId};

use super::{Items, State};

/// Applies the feed's transactions to one backup's state, or to the states of its hosts.
///
/// An item that it puts in a queue has the index that its host gave it. So only the backup's own items
/// may have to be found by their values.
#[derive(Clone, Debug, Default)]
pub struct Replayer {
    /// The index of the first item that it has put in each queue. The backup's items are below that.
    first_puts: BTreeMap<VarId, u64>,
}

impl Replayer {
    /// Applies one change. The state's timestamp bound then covers it.
    pub fn apply(&mut self, state: &mut State, change: Change) -> Result<(), FrameError> {
        let var = change.var();
        let queue = match change {
            Change::Item { key, form: Form::Queue { .. }, is_put: true, .. } => {
                self.first_puts.entry(var).or_insert_with(|| {
                    state.move_below(key);
                    key.index
                });
                var
            }
            Change::Cell { form: Form::Bag { .. }, .. } => dead_letters_of(var),
            _ => var,
        };
        state.replay(change, self.first_puts.get(&queue).copied().unwrap_or(u64::MAX))
    }
}

impl State {
    /// Prepares one transaction's changes for a [`Replayer`]. Each dead letter that leaves with its record gets
    /// the index that it has here, since other letters may be equal to it.
    pub fn locate_letters(&self, changes: &mut [Change]) {
        let moved = BTreeMap::from_iter(changes.iter().filter_map(|change| {
            let Change::Cell { key, form: Form::Bag { .. }, old, .. } = change else { return None };
            let there = dead_letters_of(key.var).at(letter_of(old)?);
            Some((there, letter_of(&self.cell(*key)?.content)?))
        }));
        for change in changes {
            if let Change::Item { key, is_put: false, .. } = change {
                key.index = moved.get(key).copied().unwrap_or(key.index);
            }
        }
    }

    /// From `first_put` on, the queue that the change is about has its host's indexes.
    fn replay(&mut self, change: Change, first_put: u64) -> Result<(), FrameError> {
        let var = change.var();
        let mutation = match change {
            Change::Cell { key, form: Form::Bag { .. }, old, new } if key.index != 0 => {
                self.make_way(key, &old);
                // The feed has no change of a tally, which holds nothing.
                let version = new.version.max(self.version(var.at(TALLY)).next()).max(Timestamp(2));
                self.timestamp_bound = self.timestamp_bound.max(version);
                let tally = Cell { version, content: Content::Count(0) };
                self.apply(Mutation::Cell(var.at(TALLY), tally));
                let content = self
                    .with_own_letter(key, [&old, &new.content], first_put)
                    .unwrap_or(new.content);
                Mutation::Cell(key, Jobs::cell_for(key.index, content, version))
            }
            // The feed may have the changes to a count in another order than their versions.
            Change::Cell { key, new, .. } => {
                Mutation::Cell(key, Cell { version: new.version.max(self.version(key)), ..new })
            }
            Change::Item { key: Key { var, index }, value, is_put, .. } => {
                let Some(items) = self.variable(var).and_then(|it| it.items()) else {
                    return Ok(());
                };
                match is_put {
                    true => Mutation::Item(var.at(place_for(items, index)), Some(value)),
                    false if items.is_queue() => Mutation::Item(
                        var.at(self.find_in_queue(var.at(index), &value, first_put)),
                        None,
                    ),
                    false => self.removal(var.at(index), &value),
                }
            }
            Change::Free(var, _) => Mutation::Free(vec![var]),
            Change::Other(_, encoded) => match frame::decode(&encoded)? {
                Mutation::JobStep(key, step) => {
                    return self
                        .change_by_step(key, step)
                        .map_or(Ok(()), |it| self.replay(it, first_put));
                }
                other => other,
            },
            Change::Context(..) => return Ok(()),
        };
        self.timestamp_bound = self.timestamp_bound.max(match mutation {
            Mutation::Cell(_, Cell { version, .. }) | Mutation::Create(_, _, version) => version,
            Mutation::Item(key, _) => Timestamp(key.index),
            _ => Timestamp::NEVER,
        });
        self.apply(mutation);
        self.recount_jobs(var);
        Ok(())
    }

    /// The jobs of the work queue whose dead letters `var` is, if it is any's.
    pub(super) fn jobs_behind(&self, var: VarId) -> Option<&Jobs> {
        self.variable(bag_of(var))?.jobs()
    }

    /// Gives a queue's items, and the records that name them, indexes below that of `next`.
    fn move_below(&mut self, next @ Key { var, .. }: Key) {
        let Some(queue) = self.variable(var).and_then(|it| it.items()) else { return };
        let dead = self.jobs_behind(var).map(|it| it.order().dead().clone()).unwrap_or_default();
        let items = queue.items.clone();
        // A record may still name a letter that has been taken.
        let used = BTreeSet::from_iter(items.keys().chain(dead.keys()).copied());
        let moves = used.into_iter().rev().zip((0..next.index).rev());
        for (from, to) in Vec::from_iter(moves.take_while(|(from, to)| from > to)).into_iter().rev()
        {
            if let Some(item) = items.get(&from) {
                self.apply(Mutation::Item(var.at(from), None));
                self.apply(Mutation::Item(var.at(to), Some(item.clone())));
            }
            if let Some(key) = dead.get(&from).map(|&index| bag_of(var).at(index))
                && let Some(cell) = self.cell(key)
                && let Some(job) = job_in(&cell.content)
            {
                let cell = Cell { version: cell.version, content: with_letter(job, to) };
                self.apply(Mutation::Cell(key, cell));
            }
        }
    }

    /// The index here of the item that its host has at `key`, in a queue.
    fn find_in_queue(&self, Key { var, index }: Key, value: &Value, first_put: u64) -> u64 {
        let queue = self.variable(var).and_then(|it| it.items()).filter(|_| index < first_put);
        let Some(Items { items, .. }) = queue else { return index };
        let mut equal = items.range(..first_put).filter(|it| it.1 == value).map(|it| *it.0);
        // Only a dead letter may leave from anywhere but the front.
        let Some(jobs) = self.jobs_behind(var) else { return equal.next().unwrap_or(index) };
        if items.get(&index) == Some(value) {
            return index;
        }
        let front = items.get_min().map(|it| it.0);
        let (before, after): (Vec<_>, Vec<_>) = equal
            .filter(|&at| Some(at) == front || !jobs.order().dead().contains_key(&at))
            .partition(|&at| at < index);
        after.first().or(before.last()).copied().unwrap_or(index)
    }

    /// If `new` is a dead job's record, the same with the index that its letter has here.
    fn with_own_letter(
        &self,
        key: Key,
        [old, new]: [&Content; 2],
        first_put: u64,
    ) -> Option<Content> {
        let (job, there) = (job_in(new)?, letter_of(new)?);
        let letter = match Some(there) == letter_of(old) {
            true => letter_of(&self.cell(key)?.content)?,
            false => {
                self.find_in_queue(dead_letters_of(key.var).at(there), &job.payload(), first_put)
            }
        };
        Some(with_letter(job, letter))
    }

    /// Prepares to replace the record `old` at `key`, which this state may have elsewhere.
    fn make_way(&mut self, key: Key, old: &Content) {
        let found = self.cell(key).and_then(|it| item_in(key, &it.content));
        let expected = item_in(key, old);
        if found == expected {
            return;
        }
        if let Some(item) = expected {
            self.apply(self.removal(key, &item));
        }
        if let Some(items) = found.as_ref().and(self.variable(key.var)).and_then(|it| it.items()) {
            let index = place_for(items, items.head.version.0);
            self.timestamp_bound = self.timestamp_bound.max(Timestamp(index));
            self.apply(Mutation::Item(key.var.at(index), found));
        }
    }

    /// Removes a bag's item that its host had at `key`, or else a record that is as good.
    fn removal(&self, key @ Key { var, index }: Key, item: &Value) -> Mutation {
        let variable = self.variable(var);
        let items = variable.and_then(|it| it.items());
        if let Some(index) = items.and_then(|it| place_of(it, index, item)) {
            return Mutation::Item(var.at(index), None);
        }
        let emptied = |mutation| match mutation {
            Mutation::Cell(key, it) if item_in(key, &it.content).as_ref() == Some(item) => {
                let empty = Content::Value(Value::default());
                Some(Mutation::Cell(key, Jobs::cell_for(key.index, empty, it.version)))
            }
            _ => None,
        };
        let record = variable.and_then(|it| it.clone().mutations(var).find_map(emptied));
        record.unwrap_or(Mutation::Item(key, None))
    }

    /// How many jobs a commit makes claimable depends on the commits that its host has applied before it.
    fn recount_jobs(&mut self, var: VarId) {
        let variable = self.variable(var).filter(|it| it.jobs().is_some());
        if let Some(bag) = variable.and_then(|it| it.items()) {
            let head =
                Cell { content: Content::Count(bag.len() as i64), version: bag.head.version };
            self.apply(Mutation::Cell(var.head(), head));
        }
    }
}

fn job_in(content: &Content) -> Option<Job<'_>> {
    if let Content::Value(record) = content { Job::of(record) } else { None }
}

fn item_in(key: Key, content: &Content) -> Option<Value> {
    job_in(content)?.as_item(key.index)
}

fn letter_of(content: &Content) -> Option<u64> {
    if let Stage::Dead { letter } = job_in(content)?.stage { Some(letter) } else { None }
}

fn with_letter(job: Job, letter: u64) -> Content {
    Content::Value(Job { stage: Stage::Dead { letter }, ..job }.to_value())
}

/// Where to put an item that its host put at `index`.
fn place_for(items: &Items, index: u64) -> u64 {
    match items.items.get_max() {
        Some((last, _)) if items.is_queue() || items.items.contains_key(&index) => {
            index.max(last + 1)
        }
        _ => index,
    }
}

/// Where to find an item that its host took from `index` of a bag. Equal items are as good as each other.
fn place_of(items: &Items, index: u64, value: &Value) -> Option<u64> {
    match items.items.get(&index) {
        Some(there) if there == value => Some(index),
        _ => items.items.iter().rfind(|it| it.1 == value).map(|it| *it.0),
    }
}

#[test]
fn a_dead_job_keeps_its_own_letter_behind_one_that_the_cut_has_put_far_ahead() {
    use tessel_wire::{HostId, Shape, jobs::JobKey};

    let (mut state, bag) = (State::default(), VarId { host: HostId(1), maker: 1, serial: 2 });
    let letters = dead_letters_of(bag);
    state.apply(Mutation::Create(bag, Shape::Bag, Timestamp(2)));
    state.apply(Mutation::Create(letters, Shape::Queue { capacity: None }, Timestamp(2)));
    let [of_bag, form] = [bag, letters].map(|it| state.variable(it).unwrap().outline().into());
    let steps = [(900, b"a", true), (10, b"b", true), (11, b"a", true), (11, b"a", false)];
    // The first letter is the backup's own, so the replayer of the others has not seen it.
    let mut replayers = [Replayer::default(), Replayer::default()];
    for (nth, (letter, job, is_put)) in steps.into_iter().enumerate() {
        let replayer = &mut replayers[nth.min(1)];
        let (value, key) = (Value::from(&job[..]), bag.at(JobKey::Generated.at(letter)));
        let record = |is_dead: bool| is_dead.then(|| Job::of_letter(letter, &value).to_value());
        let [old, content] =
            [!is_put, is_put].map(|it| Content::Value(record(it).unwrap_or_default()));
        let mut changes = [
            Change::Item { key: letters.at(letter), form, value, is_put },
            Change::Cell {
                key,
                form: of_bag,
                old,
                new: Cell { version: Timestamp(letter), content },
            },
        ];
        state.locate_letters(&mut changes);
        changes.into_iter().for_each(|change| replayer.apply(&mut state, change).unwrap());
    }
    let dead = state.jobs_behind(letters).unwrap().order().dead();
    let indexes = state.variable(letters).unwrap().items().unwrap().items.keys();
    assert_eq!(Vec::from_iter(indexes.map(|it| JobKey::Item.at(dead[it]))), [900, 10]);
}
