//! The counter fields of records, which are counts in a [record table](tessel_wire::Shape::RecordTable).
//!
//! A field's cell holds its count plus one, or zero if no record has it. The cell is found by a hash, so
//! a key that is missing may lead to another key's count.
//!
//! - A count is changed only by a commit that has read its record, or that has the host check the key.
//! - A body learns nothing of a count that it has changed until the key has been checked.
//! - What an attempt presumes of a record is checked by its commit, and by any read of that record.

use tessel_wire::fields::Expected;
pub use tessel_wire::pointers::field_count;
use tessel_wire::pointers::pointers_in;
use tessel_wire::{Answer, Ask, Bounds, Found, Key, Lock, Query, Seen, Value, Want};

use super::attempt::{Attempt, Halt, each};
use super::{Error, Stop, Tx, rules};

/// A change to a counter field, with its amount. Each is as the [`Tx`] method of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the methods say what they do")]
pub enum FieldChange {
    Add(i64),
    Take(i64),
    Deduct(i64),
}

/// What the cell at `key` holds if its field has this count.
pub fn stored_field(key: Key, count: Option<i64>) -> Result<i64, Error> {
    match count {
        Some(count @ ..0) => Err(Error::Negative(count)),
        Some(count) => count.checked_add(1).ok_or(Error::Overflow(key)),
        None => Ok(0),
    }
}

/// Where the record with some key would be, and how to know it.
pub struct RecordKey<F> {
    /// The cell that would hold it.
    pub cell: Key,
    /// Bytes with which only a cell that holds it can begin, if there are any.
    pub start: Option<Value>,
    /// Whether a cell with this value holds it.
    pub is_in: F,
}

impl Tx {
    /// Changes a field by escrow. Returns false, and changes nothing, if its record does not exist.
    /// On a call's first attempt, only a take asks whether it does.
    pub async fn change_field(
        &self,
        record: RecordKey<impl Fn(&Value) -> bool>,
        key: Key,
        change: FieldChange,
    ) -> Result<bool, Stop> {
        self.run(|attempt| {
            let exists =
                !rules::FieldsNeedTheirRecord.kept() || attempt.has_record(&record, key, change)?;
            if exists { attempt.change_field(key, change).map(|()| true) } else { Ok(false) }
        })
        .await
    }

    /// As [`FieldChange::Add`], but it fails with [`Error::Overflow`] if the field would be over `most`. The check
    /// is by escrow too, so additions still do not conflict while there is room.
    pub async fn add_to_field_within(
        &self,
        record: RecordKey<impl Fn(&Value) -> bool>,
        key: Key,
        amount: i64,
        most: i64,
    ) -> Result<bool, Stop> {
        self.run(|attempt| {
            let exists = attempt.has_record(&record, key, FieldChange::Add(amount))?;
            if exists {
                attempt.require_field_at_most(key, most.saturating_sub(amount))?;
                attempt.change_field(key, FieldChange::Add(amount))?;
            }
            Ok(exists)
        })
        .await
    }

    /// Leaves it to the commit to check that a cell begins with `start`, and that the record after that
    /// has a whole number within `bounds` in its field `name`. Returns false if the body must instead
    /// read the record and check for itself.
    pub async fn presume_field(
        &self,
        cell: Key,
        start: &Value,
        name: &str,
        bounds: Bounds,
    ) -> Result<bool, Stop> {
        if self.is_on_cut() {
            return Ok(false);
        }
        self.run(|attempt| Ok(attempt.presume_number(cell, start, name, bounds))).await
    }

    /// Some records' cells and some fields' counts, in one round.
    pub async fn read_records(
        &self,
        cells: &[Key],
        fields: &[Key],
    ) -> Result<(Vec<Value>, Vec<Option<i64>>), Stop> {
        self.run(|attempt| {
            let counts = each(fields, |key| attempt.count(key).map(field_count));
            both(each(cells, |cell| attempt.read(cell)), counts)
        })
        .await
    }

    /// A record's cell and the counts of its fields, in one round.
    pub async fn read_record(
        &self,
        cell: Key,
        fields: &[Key],
    ) -> Result<(Value, Vec<Option<i64>>), Stop> {
        self.run(|attempt| {
            attempt.require_known(cell, fields)?;
            attempt.read_record(cell, fields)
        })
        .await
    }

    /// As [`Self::read_record`], for a record that the attempt has read before. It never waits.
    pub fn reread_record(
        &self,
        cell: Key,
        fields: &[Key],
    ) -> Result<(Value, Vec<Option<i64>>), Stop> {
        self.with(|state| without_asking(state.attempt.read_record(cell, fields)))
    }

    /// Sets a cell and the fields that [`Self::read_record`] has read. A count of `None` says that
    /// the record no longer exists.
    pub fn write_record(
        &self,
        cell: Key,
        value: Value,
        fields: &[(Key, Option<i64>)],
    ) -> Result<(), Stop> {
        self.hold(value.refs());
        self.with(|state| without_asking(state.attempt.write_record(cell, value, fields)))
    }

    /// Empties these counts of one table, which the attempt has read, unless one belongs to a record.
    ///
    /// It searches the table outside the attempt, and takes no locks. A count's record stays where it is while
    /// the count is unchanged, which the commit checks. So the search cannot miss that record.
    pub async fn drop_stray_counts(&self, counts: &[Key]) -> Result<(), Stop> {
        let (table, mut next) = (counts[0].var, Some(0));
        let read = |asks: Vec<(Key, Want)>| async move {
            let asks = asks.into_iter().map(|(key, want)| Ask { key, want, lock: Lock::None });
            match self.worker().ask(table.host, Query::ConfirmedRead(asks.collect())).await? {
                Answer::Read { seen, .. } if !seen.is_empty() => Ok(seen),
                _ => Err(self.rerun()),
            }
        };
        let owns_one = |seen: &Seen| matches!(&seen.found, Found::Value(cell) if pointers_in(cell).any(|it| counts.contains(&table.at(it.1))));
        while let Some(from) = next {
            let page = read(vec![(table.head(), Want::Listing(from))]).await?.remove(0).found;
            let Found::Listing(page) = page else { return Err(self.rerun()) };
            let mut rest = &page.indexes[..];
            while !rest.is_empty() {
                let seen =
                    read(rest.iter().map(|&it| (table.at(it), Want::Exact)).collect()).await?;
                if seen.iter().any(owns_one) {
                    return Ok(());
                }
                rest = rest.get(seen.len()..).unwrap_or_default();
            }
            next = page.next;
        }
        self.run(|attempt| {
            // A count that the attempt has set belongs to a record that the search could not see.
            if counts.iter().any(|&key| attempt.changes.touches(key)) {
                return Ok(());
            }
            counts.iter().try_for_each(|&key| attempt.take(key, attempt.count(key)?))
        })
        .await
    }
}

fn without_asking<T>(result: Result<T, Halt>) -> Result<T, Stop> {
    result.map_err(|halt| match halt {
        Halt::Stop(stop) => stop,
        Halt::Ask(_) => Error::Invalid("the record has not been read".into()).into(),
    })
}

impl Attempt {
    /// Asks in one round for whichever of a stored value and some counts are not known yet.
    pub fn require_known(&self, value: Key, counts: &[Key]) -> Result<(), Halt> {
        let require = |key| match key == value {
            true => self.read_stored(key).map(drop),
            false => self.count(key).map(drop),
        };
        each(&[&[value], counts].concat(), require).map(drop)
    }

    fn read_record(&self, cell: Key, fields: &[Key]) -> Result<(Value, Vec<Option<i64>>), Halt> {
        Ok((self.read(cell)?, each(fields, |key| self.count(key).map(field_count))?))
    }

    fn write_record(
        &mut self,
        cell: Key,
        value: Value,
        fields: &[(Key, Option<i64>)],
    ) -> Result<(), Halt> {
        let step = |&(key, count): &_| Ok((key, stored_field(key, count)? - self.count(key)?));
        let steps = fields.iter().map(step).collect::<Result<Vec<_>, Halt>>()?;
        // A cell that is left alone does not conflict with the readers of the other fields.
        if self.read(cell)? != value {
            self.write(cell, value)?;
        }
        steps.into_iter().try_for_each(|(key, step)| match step {
            0 => Ok(()),
            1.. => Ok(self.add(key, step)?),
            _ => self.take(key, -step),
        })
    }

    /// Presumes that a cell begins with `start`, unless the attempt knows or presumes something else of it.
    fn presume_record(&mut self, cell: Key, start: &Value) -> Option<&mut Expected> {
        if !self.may_presume || self.view.known(cell).is_some() || self.changes.touches(cell) {
            return None;
        }
        let new = || Expected { start: start.clone(), number: None };
        Some(self.presumed_records.entry(cell).or_insert_with(new)).filter(|it| it.start == *start)
    }

    fn presume_number(&mut self, cell: Key, start: &Value, name: &str, bounds: Bounds) -> bool {
        let Some(record) = self.presume_record(cell, start) else { return false };
        let (field, presumed) = record.number.get_or_insert((name.as_bytes().into(), Bounds::ANY));
        let is_same_field = field.bytes() == name.as_bytes();
        if is_same_field && rules::PresumedFieldIsChecked.kept() {
            *presumed = presumed.and(bounds);
        }
        is_same_field
    }

    /// Whether the record exists, or may be presumed to. What `change` needs is asked in the same round.
    fn has_record(
        &mut self,
        RecordKey { cell, start, is_in }: &RecordKey<impl Fn(&Value) -> bool>,
        key: Key,
        change: FieldChange,
    ) -> Result<bool, Halt> {
        let (taken, may_presume) = match change {
            FieldChange::Add(_) => (0, self.may_presume),
            FieldChange::Deduct(amount) => (amount, self.may_presume),
            FieldChange::Take(amount) => (amount, false),
        };
        let taken = stored_field(key, Some(taken))?;
        if let Some(start) = start
            && may_presume
            && self.view.known(key).is_none()
            && self.presumed_fields.get(&key).is_none_or(|it| it == cell)
            && self.presume_record(*cell, start).is_some()
        {
            self.presumed_fields.insert(key, *cell);
            return Ok(true);
        }
        let stored = match self.read(*cell) {
            Ok(stored) => stored,
            Err(Halt::Ask(mut asks)) => {
                if let Err(Halt::Ask(more)) = self.require_enough(key, taken) {
                    asks.extend(more);
                }
                return Err(Halt::Ask(asks));
            }
            Err(stop) => return Err(stop),
        };
        self.check_presumed(key).map(|()| is_in(&stored))
    }

    /// Takes the one that stands for the record along with the amount, and puts that one back.
    fn change_field(&mut self, key: Key, change: FieldChange) -> Result<(), Halt> {
        match change {
            FieldChange::Add(_) => self.deduct(key, 1)?,
            FieldChange::Take(amount) => self.take(key, stored_field(key, Some(amount))?)?,
            FieldChange::Deduct(amount) => self.deduct(key, stored_field(key, Some(amount))?)?,
        }
        self.add(key, 1)?;
        if let FieldChange::Add(amount) = change {
            self.add(key, amount)?;
        }
        Ok(())
    }
}

/// Both results, or else all that the two must ask for.
fn both<A, B>(first: Result<A, Halt>, second: Result<B, Halt>) -> Result<(A, B), Halt> {
    match (first, second) {
        (Err(Halt::Ask(mut asks)), Err(Halt::Ask(more))) => {
            asks.extend(more);
            Err(Halt::Ask(asks))
        }
        (first, second) => Ok((first?, second?)),
    }
}
