//! Applying the feed's changes to the state in a backup.
//!
//! A cut commits its undecided transactions at timestamps of its own. So a backup may have an item under
//! another index than its host later gave it, and under a higher one than the items that follow it.
//! In a work queue, one of the two may even have it as a plain item, and the other as a record.

use tessel_shapes::Jobs;
use tessel_wire::feed::{Change, Form};
use tessel_wire::frame::{self, FrameError};
use tessel_wire::jobs::{Job, TALLY, bag_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Timestamp, Value, VarId};

use super::{Items, State};

impl State {
    /// Applies one change. The state's timestamp bound then covers it.
    pub fn replay(&mut self, change: Change) -> Result<(), FrameError> {
        let var = change.var();
        let mutation = match change {
            Change::Cell { key, form: Form::Bag { .. }, old, new } if key.index != 0 => {
                self.make_way(key, &old);
                // The feed has no change of a tally, which holds nothing.
                let version = new.version.max(self.version(var.at(TALLY)).next()).max(Timestamp(2));
                self.timestamp_bound = self.timestamp_bound.max(version);
                let tally = Cell { version, content: Content::Count(0) };
                self.apply(Mutation::Cell(var.at(TALLY), tally));
                Mutation::Cell(key, Jobs::cell_for(key.index, new.content, version))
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
                    true => Mutation::Item(
                        var.at(place_for(items, index, self.keeps_order(var))),
                        Some(value),
                    ),
                    false => self.removal(var.at(index), &value),
                }
            }
            Change::Free(var, _) => Mutation::Free(vec![var]),
            Change::Other(_, encoded) => frame::decode(&encoded)?,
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

    /// Whether `var` is a queue whose items are in the feed's order. Deaths commute, so dead letters are not.
    pub fn keeps_order(&self, var: VarId) -> bool {
        self.variable(var).and_then(|it| it.items()).is_some_and(Items::is_queue)
            && self.variable(bag_of(var)).and_then(|it| it.jobs()).is_none()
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
            let index = place_for(items, items.head.version.0, false);
            self.timestamp_bound = self.timestamp_bound.max(Timestamp(index));
            self.apply(Mutation::Item(key.var.at(index), found));
        }
    }

    /// Removes an item that its host had at `key`, or else a record that is as good.
    fn removal(&self, key @ Key { var, index }: Key, item: &Value) -> Mutation {
        let variable = self.variable(var);
        if let Some(index) =
            variable.and_then(|it| place_of(it.items()?, index, item, self.keeps_order(var)))
        {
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

fn item_in(key: Key, content: &Content) -> Option<Value> {
    let Content::Value(record) = content else { return None };
    Job::of(record)?.as_item(key.index)
}

/// Where to put an item that its host put at `index`.
fn place_for(items: &Items, index: u64, in_order: bool) -> u64 {
    match items.items.get_max() {
        Some((last, _)) if in_order || items.items.contains_key(&index) => index.max(last + 1),
        _ => index,
    }
}

/// Where to find an item that its host took from `index`. Equal items are as good as each other.
fn place_of(items: &Items, index: u64, value: &Value, in_order: bool) -> Option<u64> {
    let mut equal = items.items.iter().filter(|it| it.1 == value).map(|it| *it.0);
    match in_order {
        true => equal.next(),
        false if items.items.get(&index) == Some(value) => Some(index),
        false => equal.next_back(),
    }
}
