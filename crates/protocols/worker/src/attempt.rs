//! What each operation means, given what the attempt has seen and changed so far.
//!
//! An operation either completes, or changes nothing and returns what it must first ask a host. It
//! is then simply run again, so concurrent operations cannot disturb each other halfway.
//!
//! Everything that the body is told comes from the attempt's view. Only a deduction or a check of a
//! record's field may be *presumed* without asking. That tells the body nothing, and is left to the
//! commit.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tessel_wire::fields::Expected;
use tessel_wire::jobs::{JobKey, TALLY};
use tessel_wire::{Bounds, Content, Key, Listing, Shape, Value, VarId, Want, limits};

use super::aside::rarely;
use super::changes::{Change, Changes};
use super::error::check_size;
use super::operations::Operations;
use super::small_map::{SmallMap, clear};
use super::view::View;
use super::work_queue::JobUse;
use super::{Error, Hold, Items, Later, Stop};

/// Why an operation did not complete.
pub enum Halt {
    /// Ask for these keys, and run the operation again.
    Ask(Vec<(Key, Want)>),
    Stop(Stop),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Stop(error.into())
    }
}

fn ask<T>(key: Key, want: Want) -> Result<T, Halt> {
    Err(Halt::Ask(vec![(key, want)]))
}

const RETRY: Halt = Halt::Stop(Stop::Retry);

#[derive(Default)]
pub struct Attempt {
    pub view: View,
    pub changes: Changes,
    pub operations: Operations,
    /// The holds on every variable that the attempt has created, or read or written a reference to.
    pub holds: Vec<(VarId, Hold)>,
    /// Those of the variables that came from the program, and not from a host. The body can read such a
    /// reference back, and so have a new handle, though the commit may not store it.
    pub given: Vec<VarId>,
    /// Whether a deduction may proceed without asking, and the bounds that such deductions rely on.
    /// The bounds are not in the view, and only the commit finds out whether they hold.
    pub may_presume: bool,
    pub presumed: SmallMap<Key, Bounds>,
    /// The counter fields among them, each with its record's cell.
    pub presumed_fields: SmallMap<Key, Key>,
    /// What is presumed of the cells of records. The commit checks that, and so does a read of the cell.
    pub presumed_records: SmallMap<Key, Expected>,
    /// Whether operations may be [deferred](crate::deferred), and the results of all that could be.
    pub may_defer: bool,
    pub results: Vec<Later>,
    pub layouts: crate::layouts::LayoutUse,
    pub forwards: crate::forwards::Forwards,
    /// It is set once the attempt uses a [tree](crate::tree).
    pub trees: Option<Box<crate::tree::Notes>>,
    /// Whether it splits as few of a tree's pages as it can, because a host had no room for the last attempt.
    pub is_frugal: bool,
    pub job_use: JobUse,
    /// The bags that it has asked for an item.
    pub bags: SmallMap<VarId, ()>,
}

impl Attempt {
    /// Whether it has removed an entry from some tree.
    pub fn has_removed_entries(&self) -> bool {
        self.trees.as_ref().is_some_and(|notes| notes.has_removed)
    }

    /// Makes it as new, but for its buffers.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self {
            view,
            changes,
            operations,
            holds,
            given,
            may_presume,
            presumed,
            presumed_fields,
            presumed_records,
            may_defer,
            results,
            layouts,
            forwards,
            trees,
            is_frugal,
            job_use,
            bags,
        } = self;
        view.clear();
        changes.clear();
        operations.clear();
        job_use.clear();
        clear(holds);
        clear(given);
        clear(results);
        presumed.clear();
        presumed_fields.clear();
        presumed_records.clear();
        bags.clear();
        (*may_presume, *may_defer, *layouts, *is_frugal) = Default::default();
        if trees.is_some() | !forwards.is_empty() {
            rarely(|| (*trees, *forwards) = Default::default());
        }
    }

    /// Whether the body has gone on from something that only a commit can check.
    pub fn has_presumed(&self) -> bool {
        !(self.presumed.is_empty() && self.presumed_records.is_empty()) || self.view.has_guess()
    }

    pub fn is_holding(&self) -> bool {
        !self.holds.is_empty()
    }
}

/// Plain variables.
impl Attempt {
    pub fn create(&mut self, var: VarId, shape: Shape) -> Result<(), Error> {
        if let Shape::Array { len, .. } = shape {
            check_size(len as usize, limits::ARRAY_LEN as usize)?;
        }
        match &shape {
            Shape::One(content) | Shape::Array { fill: content, .. } => match content {
                Content::Value(value) => check_value(value)?,
                Content::Count(count) => check_amount(*count)?,
            },
            Shape::Timer(cell) => check_value(cell)?,
            Shape::BoundedBag { .. } | Shape::Queue { .. } => {
                check_amount(shape.capacity().unwrap_or(0))?
            }
            Shape::Bag | Shape::Table | Shape::RecordTable => {}
        }
        match shape {
            Shape::Timer(cell) => {
                self.changes.create(var, Shape::Timer(Value::default()));
                self.changes.change(var.head(), Change::Set(cell));
            }
            other => self.changes.create(var, other),
        }
        Ok(())
    }

    pub fn read(&self, key: Key) -> Result<Value, Halt> {
        match self.changes.cell(key) {
            Some(Change::Set(value)) => Ok(value.clone()),
            Some(Change::Add(_)) => Err(Error::WrongKind(key).into()),
            None => self.read_stored(key),
        }
    }

    pub fn read_stored(&self, key: Key) -> Result<Value, Halt> {
        match self.stored(key)? {
            Some(Content::Value(value)) => match self.presumed_records.get(&key) {
                Some(presumed) if !presumed.is_true_of(value) => Err(Halt::Stop(Stop::Conflict)),
                _ => Ok(value.clone()),
            },
            Some(Content::Count(_)) => Err(Error::WrongKind(key).into()),
            None => ask(key, Want::Exact),
        }
    }

    pub fn write(&mut self, key: Key, value: Value) -> Result<(), Error> {
        check_value(&value)?;
        if matches!(self.stored(key)?, Some(Content::Count(_)))
            || matches!(self.changes.cell(key), Some(Change::Add(_)))
        {
            return Err(Error::WrongKind(key));
        }
        self.changes.change(key, Change::Set(value));
        Ok(())
    }

    /// What the key held before this attempt's changes, if that is known exactly.
    fn stored(&self, key: Key) -> Result<Option<&Content>, Error> {
        static EMPTY: LazyLock<Content> = LazyLock::new(|| Content::Value(Value::default()));
        self.changes.deferred.note_use(key);
        let content = match self.changes.created(key.var) {
            Some(Shape::One(content)) => (key.index == 0).then_some(content),
            Some(Shape::Array { len, fill }) => (key.index < *len).then_some(fill),
            Some(Shape::Bag) => match JobKey::of(key.index) {
                JobKey::Generated | JobKey::Named => Some(&*EMPTY),
                JobKey::Item if key.index > TALLY => None,
                _ => Some(const { &Content::Count(0) }),
            },
            Some(Shape::BoundedBag { .. } | Shape::Queue { .. }) => {
                (key.index == 0).then_some(const { &Content::Count(0) })
            }
            Some(table @ (Shape::Table | Shape::RecordTable))
                if key.index < table.first_value() =>
            {
                Some(const { &Content::Count(0) })
            }
            Some(Shape::Table | Shape::RecordTable) => Some(&*EMPTY),
            // A new timer's first content is among the changes.
            Some(Shape::Timer(_)) => (key.index == 0).then_some(&*EMPTY),
            None => match self.view.known(key).and_then(|known| known.exact.as_ref()) {
                Some(content) => content.as_ref(),
                None => return Ok(None),
            },
        };
        content.map(Some).ok_or(Error::NotFound(key))
    }
}

/// Counters.
impl Attempt {
    pub fn add(&mut self, key: Key, amount: i64) -> Result<(), Error> {
        check_amount(amount)?;
        let added = self.added(key)?.checked_add(amount).ok_or(Error::Overflow(key))?;
        let stored = self.stored_count(key)?.unwrap_or(0);
        stored.checked_add(added).ok_or(Error::Overflow(key))?;
        self.changes.change(key, Change::Add(added));
        Ok(())
    }

    pub fn take(&mut self, key: Key, amount: i64) -> Result<(), Halt> {
        let needed = self.require_enough(key, amount)?;
        self.changes.change(key, Change::Add(-needed.min));
        Ok(())
    }

    /// Retries unless `amount` could be taken. Returns the bounds that the stored count is within.
    pub fn require_enough(&self, key: Key, amount: i64) -> Result<Bounds, Halt> {
        let needed = self.needed(key, amount)?;
        self.check_presumed(key)?;
        self.require(key, needed, i64::MAX).map(|()| needed)
    }

    pub fn deduct(&mut self, key: Key, amount: i64) -> Result<(), Halt> {
        let is_unseen = self.view.known(key).is_none() && self.changes.created(key.var).is_none();
        if !(self.may_presume && is_unseen) {
            return self.take(key, amount);
        }
        let needed = self.needed(key, amount)?;
        let presumed = self.presumed.entry(key).or_insert(needed);
        *presumed = presumed.and(needed);
        self.changes.change(key, Change::Add(-needed.min));
        Ok(())
    }

    /// Fails unless a counter field is at most `most`. Its cell holds one more than the field does.
    pub fn require_field_at_most(&mut self, key: Key, most: i64) -> Result<(), Halt> {
        let max = most.saturating_add(1).saturating_sub(self.added(key)?);
        let bounds = Bounds { max, ..Bounds::ANY };
        let is_unseen = self.view.known(key).is_none() && self.changes.created(key.var).is_none();
        if self.may_presume && is_unseen && most >= 0 {
            let presumed = self.presumed.entry(key).or_insert(bounds);
            *presumed = presumed.and(bounds);
            return Ok(());
        }
        self.check_presumed(key)?;
        match self.require(key, bounds, i64::MAX) {
            Err(Halt::Stop(Stop::Retry)) => Err(Error::Overflow(key).into()),
            checked => checked,
        }
    }

    pub fn count(&self, key: Key) -> Result<i64, Halt> {
        let added = self.added(key)?;
        let Some(stored) = self.stored_count(key)? else { return ask(key, Want::Exact) };
        self.check_presumed(key)?;
        Ok(stored.checked_add(added).ok_or(Error::Overflow(key))?)
    }

    /// The bounds that the stored count must be within for `amount` more to be taken.
    fn needed(&self, key: Key, amount: i64) -> Result<Bounds, Halt> {
        check_amount(amount)?;
        // No count is ever enough for takes that add up to more than a count can hold.
        let min = amount.checked_sub(self.added(key)?).ok_or(RETRY)?;
        Ok(Bounds { min, ..Bounds::ANY })
    }

    /// The body is about to learn something of a count, which must agree with what it has deducted.
    pub fn check_presumed(&self, key: Key) -> Result<(), Halt> {
        if let Some(&cell) = self.presumed_fields.get(&key) {
            self.read_stored(cell)?;
        }
        match self.presumed.get(&key).map(|&bounds| self.require(key, bounds, i64::MAX)) {
            Some(Err(Halt::Stop(Stop::Retry))) => Err(Halt::Stop(Stop::Conflict)),
            checked => checked.unwrap_or(Ok(())),
        }
    }

    pub fn added(&self, key: Key) -> Result<i64, Error> {
        match self.changes.cell(key) {
            None => Ok(0),
            Some(Change::Add(amount)) => Ok(*amount),
            Some(Change::Set(_)) => Err(Error::WrongKind(key)),
        }
    }

    pub fn stored_count(&self, key: Key) -> Result<Option<i64>, Error> {
        match self.stored(key)? {
            None => Ok(None),
            Some(Content::Count(count)) => Ok(Some(*count)),
            Some(Content::Value(_)) => Err(Error::WrongKind(key)),
        }
    }

    /// Retries unless the stored count, which cannot exceed `capacity`, is within `bounds`.
    fn require(&self, key: Key, bounds: Bounds, capacity: i64) -> Result<(), Halt> {
        if let Some(count) = self.stored_count(key)? {
            return if bounds.covers(Bounds::exactly(count)) { Ok(()) } else { Err(RETRY) };
        }
        let seen = self.view.known(key).map_or(Bounds::ANY, |known| known.bounds);
        let known = seen.and(Bounds { min: 0, max: capacity });
        if bounds.covers(known) { Ok(()) } else { ask(key, Want::Within(bounds)) }
    }
}

/// Where the next item of a bag or queue comes from.
enum Front {
    /// It is stored, behind this many dead letters whose jobs the attempt has cancelled or revived.
    Stored { passed: usize },
    /// It is the letter of the job at this key, which the attempt has made dead.
    Dead(Key),
    /// The attempt has put it.
    Put,
}

/// Bags and queues.
impl Attempt {
    pub fn put(&mut self, items: Items, value: Value) -> Result<(), Error> {
        check_value(&value)?;
        self.stored_count(items.var().head())?;
        self.changes.put(items, value);
        Ok(())
    }

    pub fn put_bounded(&mut self, items: Items, capacity: i64, value: Value) -> Result<(), Halt> {
        check_amount(capacity)?;
        let max = capacity.saturating_sub(self.changes.traffic(items).growth() + 1);
        self.require(items.var().head(), Bounds { max, ..Bounds::ANY }, capacity)?;
        Ok(self.put(items, value)?)
    }

    /// Runs `operation` once the presumed leases have been checked. While the view is empty, an operation can tell the
    /// body nothing of any host. So it may then complete with no check, or else shares its round with the check.
    pub fn run_checked<T>(
        &mut self,
        operation: impl Fn(&mut Self) -> Result<T, Halt>,
    ) -> Result<T, Halt> {
        if self.job_use.presumed.is_empty() {
            return operation(self);
        }
        let checks = match self.check_leases() {
            Err(Halt::Ask(checks)) if self.view.is_empty() => checks,
            checked => checked.map(|()| Vec::new())?,
        };
        let mut result = operation(self);
        if let Err(Halt::Ask(asks)) = &mut result {
            asks.splice(..0, checks);
        }
        result
    }

    pub fn len(&mut self, items: Items) -> Result<i64, Halt> {
        let head = items.var().head();
        let Some(stored) = self.stored_count(head)? else { return ask(head, Want::Exact) };
        Ok(stored + self.changes.traffic(items).growth() + self.growth_by_jobs(items)?)
    }

    /// Unless it `may_reserve` the item, it reads a listing, which conflicts with every push too.
    pub fn peek(&mut self, items: Items, may_reserve: bool) -> Result<Value, Halt> {
        if !may_reserve && self.changes.is_empty() {
            return self.stored_listing(items.var(), 0)?.items.into_iter().next().ok_or(RETRY);
        }
        Ok(self.front(items)?.1)
    }

    fn front(&mut self, items: Items) -> Result<(Front, Value), Halt> {
        if let Items::Bag(bag) = items {
            self.bags.insert(bag, ());
        }
        let (head, seen) = (items.var().head(), self.stored_items(items));
        let left = &seen[self.changes.traffic(items).stored_taken..];
        if let Some(passed) = left.iter().position(|it| !self.has_removed(items.var().at(it.0))) {
            return Ok((Front::Stored { passed }, left[passed].1.clone()));
        }
        if self.stored_count(head)?.is_none_or(|len| len > seen.len() as i64) {
            let taken = self.view.known(head).map(|known| match items {
                Items::Bag(_) => known.taken.for_bag(),
                Items::Queue(_) => known.taken.for_queue(),
            });
            return ask(head, Want::Item { taken: taken.unwrap_or_default() });
        }
        if let Some((key, job)) = self.death_before_pushes(items)? {
            return Ok((Front::Dead(key), job));
        }
        Ok((Front::Put, self.changes.traffic(items).kept().first().cloned().ok_or(RETRY)?))
    }

    pub fn pop(&mut self, items: Items) -> Result<Value, Halt> {
        let (front, value) = self.front(items)?;
        match front {
            Front::Stored { passed } => (0..=passed).for_each(|_| self.changes.take_stored(items)),
            Front::Dead(key) => self.store_job(key, None),
            Front::Put => self.changes.take_own(items),
        }
        Ok(value)
    }

    /// Whether a bag or queue has an item, apart from what this attempt has done to it.
    pub fn is_stocked(&self, head: Key) -> Result<bool, Halt> {
        match self.require(head, Bounds { min: 1, ..Bounds::ANY }, i64::MAX) {
            Err(Halt::Stop(Stop::Retry)) => Ok(false),
            required => required.map(|()| true),
        }
    }

    pub fn stored_items(&self, items: Items) -> &[(u64, Value)] {
        self.view.known(items.var().head()).map_or(&[], |known| &known.items)
    }
}

/// Tables.
impl Attempt {
    pub fn list(&self, table: VarId, from: u64) -> Result<Listing, Halt> {
        let Listing { indexes, next, .. } = self.stored_listing(table, from)?;
        let mut indexes = BTreeSet::from_iter(indexes);
        let is_covered = |(index, _): &(u64, _)| next.is_none_or(|next| *index < next);
        for (index, value) in self.changes.sets_from(table.at(from)).take_while(is_covered) {
            match value.bytes() {
                [] => indexes.remove(&index),
                _ => indexes.insert(index),
            };
        }
        Ok(Listing { indexes: indexes.into_iter().collect(), items: Vec::new(), next })
    }

    /// A page of a table, bag or queue, without this attempt's own changes.
    pub fn stored_listing(&self, var: VarId, from: u64) -> Result<Listing, Halt> {
        let head = var.head();
        self.stored_count(head)?;
        if self.changes.created(var).is_some() {
            return Ok(Listing::default());
        }
        match self.view.known(head).and_then(|known| known.listings.get(&from)) {
            Some(stored) => Ok(stored.clone()),
            None => ask(head, Want::Listing(from)),
        }
    }
}

/// Runs `operation` on each key, and gathers all that they need to ask into one round.
pub fn each<T>(keys: &[Key], operation: impl Fn(Key) -> Result<T, Halt>) -> Result<Vec<T>, Halt> {
    let (mut results, mut asks) = (Vec::new(), Vec::new());
    for &key in keys {
        match operation(key) {
            Ok(result) => results.push(result),
            Err(Halt::Ask(more)) => asks.extend(more),
            Err(stop) => return Err(stop),
        }
    }
    if asks.is_empty() { Ok(results) } else { Err(Halt::Ask(asks)) }
}

fn check_value(value: &Value) -> Result<(), Error> {
    check_size(value.weight(), limits::VALUE_BYTES)
}

fn check_amount(amount: i64) -> Result<(), Error> {
    if amount < 0 { Err(Error::Negative(amount)) } else { Ok(()) }
}
