//! Turning the cells that a transaction changed into the keys and values that a program knows.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::feed::{self as wire, Form};
use tessel_wire::jobs::{Job, Listed, State, bag_of};
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Content, Delivery, Freeze, Key, Shape, Value, VarId, expiry, frame};
use tessel_worker::field_count;

use super::Position;
use super::consumers::{PREFIX, is_saved_position};
use super::selection::{Role, Selection};
use crate::binding::RecordLayout;
use crate::key::listed;
use crate::key::marking::marked;
use crate::{Dynamic, Error, Id, Kind, Result, unknown, value};

/// What one committed transaction did to the variables that a feed follows.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Transaction {
    /// Save this once the transaction has been dealt with.
    pub position: Position,
    /// When it committed, by its hosts' wall clocks. Times need not rise from one transaction to the next.
    pub time: SystemTime,
    /// There is at least one.
    pub changes: Vec<Change>,
}

/// One change to one variable. A handle inside it does not keep its variable alive.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Change {
    /// The id of the handle that was chosen. Anything else is named as its host stores it, so a spread
    /// collection then appears as its parts.
    pub variable: Id,
    /// What happened.
    pub op: Op,
    /// A map's key, an array's index, or a number for an item of a bag or queue. Otherwise nil.
    pub key: Dynamic,
    /// The counter field of a record, if nothing else in that record has changed.
    pub field: Option<String>,
    /// The new value or count, or the item that was put or taken. Nil if there is none.
    pub value: Dynamic,
    /// What was set over or removed. Nil if there was nothing.
    pub old: Dynamic,
    cluster: ClusterId,
}

/// The kinds of [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Op {
    /// The variable was created, with this value. For an array, that is every element's.
    Create,
    /// A variable, counter, element, entry or field has a new value, or a timer was armed with this item.
    ///
    /// A job that has options or has been claimed is an entry too, with the fields `job`, `state` and `tries`.
    Set,
    /// A map's entry was removed, or an mvar or timer was emptied.
    Remove,
    /// An item was added to a bag or queue. A queue's items are in the order of their keys.
    Put,
    /// The item that was put with this key was taken. A snapshot gives no keys, so find its items by value.
    Take,
    /// The variable was deleted, since nothing referred to it.
    Reclaim,
}

impl Op {
    /// Its name in lower case.
    pub fn word(self) -> &'static str {
        match self {
            Self::Create => "create",
            Self::Set => "set",
            Self::Remove => "remove",
            Self::Put => "put",
            Self::Take => "take",
            Self::Reclaim => "reclaim",
        }
    }
}

impl Change {
    /// The key, as a type of the program's. It is [`Error::WrongType`] if that would miss the key's entry.
    pub fn key_as<K: Serialize + DeserializeOwned>(&self) -> Result<K> {
        let key = value::decode(&value::encode(&self.key, self.cluster)?, self.variable)?;
        let both = (&self.key, &marked(&key)?);
        listed::check_in_feed(self.cluster, self.variable, both, type_name::<K>()).map(|()| key)
    }

    /// The value, as a type of the program's.
    pub fn value_as<T: Serialize + DeserializeOwned>(&self) -> Result<T> {
        self.typed(&self.value)
    }

    /// The old value, as a type of the program's.
    pub fn old_as<T: Serialize + DeserializeOwned>(&self) -> Result<T> {
        self.typed(&self.old)
    }

    fn typed<T: Serialize + DeserializeOwned>(&self, dynamic: &Dynamic) -> Result<T> {
        let bytes =
            rmp_serde::to_vec(dynamic).map_err(|why| Error::Unencodable(why.to_string()))?;
        unknown::decode(&bytes[..].into(), self.variable)
    }
}

/// The transaction as a program sees it, unless that would have no changes.
pub(super) fn decode(
    stored: wire::Transaction,
    selection: &Selection,
    cluster: ClusterId,
) -> Option<Transaction> {
    let changes = Vec::with_capacity(stored.changes.len());
    let mut decoder = Decoder { selection, records: Records::of(&stored.changes), changes };
    stored.changes.iter().for_each(|change| decoder.add(change));
    decoder.changes.iter_mut().for_each(|change| change.cluster = cluster);
    let (position, time) = (Position::new(cluster, stored.position), stored.time.into());
    Some(Transaction { position, time, changes: decoder.changes })
        .filter(|it| !it.changes.is_empty())
}

struct Decoder<'a> {
    selection: &'a Selection,
    records: Records,
    changes: Vec<Change>,
}

impl Decoder<'_> {
    fn add(&mut self, change: &wire::Change) {
        self.add_jobs_of_timer(change);
        match *change {
            wire::Change::Cell { key, form: Form::Table, ref old, ref new } => {
                self.add_table(key, old, &new.content)
            }
            wire::Change::Cell { key, form: Form::Bag { .. }, ref old, ref new } => {
                let jobs = [old, &new.content].map(|content| match content {
                    Content::Value(record) => Job::of(record),
                    Content::Count(_) => None,
                });
                self.add_job(key.var, Listed::At(key.index), jobs)
            }
            wire::Change::Cell { form: Form::Queue { .. }, .. } | wire::Change::Context(..) => {}
            wire::Change::Cell { old: Content::Value(ref old), .. } if is_saved_position(old) => {}
            wire::Change::Cell { key, .. } if key == Freeze::key(key.host()) => {}
            wire::Change::Cell { key, form, ref old, ref new } => {
                let is_array = matches!(form, Form::VarArray { .. } | Form::CounterArray { .. });
                let index = if is_array { key.index.into() } else { Dynamic::Nil };
                let [old, new] = [old, &new.content].map(|it| content(it, form));
                self.push(key, replacement(id_of(key.var, form), index, old, new));
            }
            wire::Change::Item { key, form, ref value, is_put } => {
                let op = if is_put { Op::Put } else { Op::Take };
                let name = match self.is_work_queue(key.var) {
                    true => Listed::At(key.index).id().into(),
                    false => key.index.into(),
                };
                let item = replacement(id_of(key.var, form), name, None, dynamic(value));
                self.push(key, Change { op, ..item });
            }
            wire::Change::Free(var, form) => self.add_whole(var, form, Op::Reclaim, None),
            wire::Change::Other(var, ref encoded) => {
                if let Ok(Mutation::Create(_, shape, _)) = frame::decode(encoded) {
                    self.add_creation(var, shape);
                }
            }
        }
    }

    fn add_creation(&mut self, var: VarId, shape: Shape) {
        let capacity = shape.capacity().unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let (form, first) = match shape {
            Shape::One(Content::Value(value)) if is_saved_position(&value) => return,
            Shape::One(first @ Content::Value(_)) => (Form::Var, Some(first)),
            Shape::One(first) => (Form::Counter, Some(first)),
            Shape::Array { len, fill: fill @ Content::Value(_) } => {
                (Form::VarArray { len: len as u32 }, Some(fill))
            }
            Shape::Array { len, fill } => (Form::CounterArray { len: len as u32 }, Some(fill)),
            Shape::Bag | Shape::BoundedBag { .. } => (Form::Bag { capacity }, None),
            Shape::Queue { .. } => (Form::Queue { capacity }, None),
            Shape::Timer(cell) => (Form::Timer, Some(Content::Value(cell))),
            Shape::Table | Shape::RecordTable => (Form::Table, None),
        };
        self.add_whole(var, form, Op::Create, first.and_then(|it| content(&it, form)));
    }

    fn add_whole(&mut self, var: VarId, form: Form, op: Op, value: Option<Dynamic>) {
        self.push(
            var.head(),
            Change { op, ..replacement(id_of(var, form), Dynamic::Nil, None, value) },
        );
    }

    /// Whether `var` is the bag of a chosen work queue.
    fn is_work_queue(&self, var: VarId) -> bool {
        self.selection.roles(var).iter().any(|(id, _)| id.kind == Kind::WorkQueue)
    }

    fn add_jobs_of_timer(&mut self, change: &wire::Change) {
        let deliveries = change.deliveries();
        let targets = deliveries.iter().flatten().flat_map(|it| [it.target, bag_of(it.target)]);
        for bag in BTreeSet::from_iter(targets.filter(|&it| self.is_work_queue(it))) {
            let jobs = deliveries.each_ref().map(|it| Job::of_delivery(bag, it.as_ref()?));
            self.add_job(bag, Listed::Timer(change.var()), jobs);
        }
    }

    fn add_job(&mut self, bag: VarId, listed: Listed, jobs: [Option<Job>; 2]) {
        let jobs = jobs.map(|job| job.filter(|it| it.stage.state() != State::Ended));
        let key = match jobs[0].or(jobs[1]) {
            None => return,
            Some(Job { id: "", .. }) => listed.id().into(),
            Some(job) => job.id.into(),
        };
        let describe = |job: Job| {
            Dynamic::Map(vec![
                ("job".into(), dynamic(&job.payload()).unwrap_or(Dynamic::Nil)),
                ("state".into(), job.stage.state().word().into()),
                ("tries".into(), job.known_tries().into()),
            ])
        };
        let [old, new] = jobs.map(|job| job.map(describe));
        if old != new {
            self.push(
                bag.head(),
                replacement(id_of(bag, Form::Bag { capacity: 0 }), key, old, new),
            );
        }
    }

    fn add_table(&mut self, cell: Key, old: &Content, new: &Content) {
        let id = id_of(cell.var, Form::Table);
        let (Content::Value(old), Content::Value(new)) = (old, new) else {
            if let Some((key, field)) = self.records.fields.remove(&cell) {
                let [old, new] =
                    self.records.counts[&cell].map(|it| field_count(it).map(Dynamic::from));
                self.push(cell, Change { field: Some(field), ..replacement(id, key, old, new) });
            }
            return;
        };
        if has_same_entries(old, new) {
            return;
        }
        let [mut old, new] =
            [(0, old), (1, new)].map(|(nth, it)| self.records.entries(cell.var, it, nth));
        let is_consumer = |key: &Dynamic| {
            cell.var == VarId::names(cell.host())
                && key.as_str().is_some_and(|it| it.starts_with(PREFIX))
        };
        // A cell has more than one entry only if their keys have the same hash.
        for (key, value) in new.into_iter().filter(|it| !is_consumer(&it.0)) {
            let was = old.iter().position(|it| is_same(&it.0, &key)).map(|at| old.remove(at).1);
            if was.as_ref().is_none_or(|was| !is_same(was, &value)) {
                self.push(cell, replacement(id, key, was, Some(value)));
            }
        }
        for (key, was) in old.into_iter().filter(|it| !is_consumer(&it.0)) {
            self.push(cell, replacement(id, key, Some(was), None));
        }
    }

    /// Adds a change of the stored `cell`, once for each chosen variable that has that cell.
    fn push(&mut self, cell: Key, change: Change) {
        let roles = self.selection.roles(cell.var).iter();
        let is_whole = matches!(change.op, Op::Create | Op::Reclaim);
        let roles = roles.filter(|(_, role)| match *role {
            Role::Cell(index) => index == cell.index || is_whole,
            Role::Part { place, .. } => place == 0 || !is_whole,
        });
        let count = roles.clone().count();
        if count == 0 && self.selection.has_everything {
            return self.changes.push(change);
        }
        let is_element =
            !is_whole && matches!(change.variable.kind, Kind::VarArray | Kind::CounterArray);
        for (&(variable, role), change) in roles.zip(std::iter::repeat_n(change, count)) {
            let key = match role {
                Role::Cell(_) => Dynamic::Nil,
                Role::Part { place, of } if is_element => (cell.index * of + place).into(),
                Role::Part { .. } => change.key,
            };
            self.changes.push(Change { variable, key, ..change });
        }
    }
}

/// What a transaction shows of the records whose counter fields it has used.
#[derive(Default)]
struct Records {
    /// What each field's cell held before and after.
    counts: BTreeMap<Key, [i64; 2]>,
    /// The record's key and the field's name for each such cell, unless the record itself has changed.
    fields: BTreeMap<Key, (Dynamic, String)>,
}

impl Records {
    fn of(changes: &[wire::Change]) -> Self {
        let (mut records, mut unchanged) = (Self::default(), BTreeMap::new());
        for change in changes {
            match *change {
                wire::Change::Context(key, Content::Count(count)) => {
                    _ = records.counts.insert(key, [count; 2])
                }
                wire::Change::Context(key, Content::Value(ref record)) => {
                    _ = unchanged.insert(key, record)
                }
                wire::Change::Cell { key, form: Form::Table, ref old, ref new } => {
                    match (old, &new.content) {
                        _ if key.index < Shape::TABLE_COUNTERS => {}
                        (&Content::Count(old), &Content::Count(new)) => {
                            _ = records.counts.insert(key, [old, new])
                        }
                        (Content::Value(old), Content::Value(new))
                            if has_same_entries(old, new) =>
                        {
                            _ = unchanged.insert(key, new)
                        }
                        _ => _ = unchanged.remove(&key),
                    }
                }
                _ => {}
            }
        }
        for (cell, stored) in unchanged {
            for (key, record) in entries_in(stored) {
                for (name, index) in RecordLayout::named_pointers(&record) {
                    records.fields.insert(cell.var.at(index), (key.clone(), name.into()));
                }
            }
        }
        records
    }

    /// A cell's entries, with the counts from before the transaction (0) or after it (1) in their fields.
    fn entries(&self, table: VarId, stored: &Value, nth: usize) -> Vec<(Dynamic, Dynamic)> {
        let mut entries = entries_in(stored);
        for (index, field) in entries.iter_mut().flat_map(|it| RecordLayout::pointers(&mut it.1)) {
            if let Some(count) =
                self.counts.get(&table.at(index)).and_then(|it| field_count(it[nth]))
            {
                *field = count.into();
            }
        }
        entries
    }
}

/// Whether two cells of a table differ at most in when their entry expires.
fn has_same_entries(a: &Value, b: &Value) -> bool {
    (expiry::of(a).is_some() || expiry::of(b).is_some())
        && expiry::with(a, None).is_some_and(|a| Some(a) == expiry::with(b, None))
}

/// Whether two values are stored alike. `==` would tell a NaN from itself, and not 0.0 from -0.0.
fn is_same(a: &Dynamic, b: &Dynamic) -> bool {
    match (a, b) {
        (Dynamic::F64(a), Dynamic::F64(b)) => a.to_bits() == b.to_bits(),
        (Dynamic::F32(a), Dynamic::F32(b)) => a.to_bits() == b.to_bits(),
        (Dynamic::Array(a), Dynamic::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_same(a, b))
        }
        (Dynamic::Map(a), Dynamic::Map(b)) => {
            a.len() == b.len()
                && a.iter().zip(b).all(|(a, b)| is_same(&a.0, &b.0) && is_same(&a.1, &b.1))
        }
        _ => a == b,
    }
}

fn entries_in(stored: &Value) -> Vec<(Dynamic, Dynamic)> {
    match stored.bytes() {
        [] => Vec::new(),
        bytes => value::parse(stored).unwrap_or_else(|_| vec![(Dynamic::Nil, bytes.into())]),
    }
}

fn replacement(variable: Id, key: Dynamic, old: Option<Dynamic>, new: Option<Dynamic>) -> Change {
    let op = if new.is_some() { Op::Set } else { Op::Remove };
    let [value, old] = [new, old].map(|it| it.unwrap_or(Dynamic::Nil));
    Change { variable, op, key, field: None, value, old, cluster: ClusterId::default() }
}

/// What a cell holds, unless it is empty.
fn content(content: &Content, form: Form) -> Option<Dynamic> {
    match content {
        Content::Count(count) => Some((*count).into()),
        Content::Value(cell) if form == Form::Timer => dynamic(&Delivery::of(cell)?.item),
        Content::Value(value) => dynamic(value),
    }
}

/// A value that is not MessagePack is given as its bytes. To fail would stop the consumer for good.
fn dynamic(value: &Value) -> Option<Dynamic> {
    let parse = |_| value::parse(value).unwrap_or_else(|_| value.bytes().into());
    value.bytes().first().map(parse)
}

fn id_of(var: VarId, form: Form) -> Id {
    let (kind, extent) = match form {
        Form::Var => (Kind::Var, 0),
        Form::Counter => (Kind::Counter, 0),
        Form::VarArray { len } => (Kind::VarArray, len),
        Form::CounterArray { len } => (Kind::CounterArray, len),
        Form::Bag { capacity: 0 } => (Kind::Bag, 0),
        Form::Bag { capacity } => (Kind::BoundedBag, capacity),
        Form::Queue { capacity } => (Kind::Queue, capacity),
        Form::Table => (Kind::Map, 0),
        Form::Timer => (Kind::Timer, 0),
    };
    Id { kind, var, extent: extent.into() }
}
