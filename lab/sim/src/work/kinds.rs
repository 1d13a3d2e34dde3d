//! The steps on copied variables and on records with a counter field.

use tessel_wire::fields::Expected;
use tessel_wire::{Bounds, HostId, Key, Value};
use tessel_worker::{Copied, Copies, FieldChange, RecordKey, Stop};

use super::body::{Attempted, Body};
use crate::dice::Dice;
use crate::model::{self, Act, Op, Thing};

/// Every record begins with this key.
const KEY: &[u8] = b"key";
/// A map follows, with one field `n`. That holds the count with which the record was stored.
const FIELD: &[u8] = b"\x81\xa1n";

/// A copied variable is named by its own copy, and a record by its cell.
#[derive(Clone, Debug)]
pub enum KindStep {
    /// Creates a copied variable on the first host, with copies on the others too.
    CreateCopied(HostId, Vec<HostId>),
    /// Reads one.
    ReadCopied(Key),
    /// Writes a new value to one.
    SetCopied(Key),
    /// Writes back what it reads.
    RewriteCopied(Key),
    /// Retries until one differs from what the call first saw in it.
    AwaitCopied(Key),
    /// Reads a record and its count.
    GetRecord(Key),
    /// Stores a record with this count, or removes it.
    SetRecord(Key, Option<i64>),
    /// Changes a record's count, unless there is no such record.
    ChangeField(Key, FieldChange),
    /// The same for a key that is never stored, though it has that record's hashes.
    ChangeStranger(Key, FieldChange),
    /// Retries unless a record exists, and was stored with at least this count.
    CheckField(Key, i64),
}

impl KindStep {
    pub(crate) fn on_copied(key: Key, dice: &mut Dice) -> Self {
        match dice.below(12) {
            0 | 1 => Self::SetCopied(key),
            2 => Self::RewriteCopied(key),
            3 => Self::AwaitCopied(key),
            _ => Self::ReadCopied(key),
        }
    }

    pub(crate) fn on_record(cell: Key, dice: &mut Dice) -> Self {
        let amount = dice.within(0..=5) as i64;
        match dice.below(13) {
            0 | 1 => Self::SetRecord(cell, Some(amount)),
            2 => Self::SetRecord(cell, None),
            3 => Self::GetRecord(cell),
            4..7 => Self::ChangeField(cell, FieldChange::Add(amount)),
            7 => Self::ChangeField(cell, FieldChange::Take(amount)),
            8 => {
                let change = dice.pick(&[FieldChange::Add, FieldChange::Take, FieldChange::Deduct]);
                Self::ChangeStranger(cell, change(amount))
            }
            9 | 10 => Self::CheckField(cell, amount / 2),
            _ => Self::ChangeField(cell, FieldChange::Deduct(amount)),
        }
    }
}

impl Body<'_> {
    pub(super) async fn kind_step(&self, step: &KindStep) -> Attempted {
        match *step {
            KindStep::CreateCopied(home, ref hosts) => self.create_copied(home, hosts),
            KindStep::ReadCopied(key) => self.read_copied(key).await.map(drop),
            KindStep::SetCopied(key) => self.write_copied(key, self.fresh()).await,
            KindStep::RewriteCopied(key) => {
                self.write_copied(key, self.read_copied(key).await?).await
            }
            KindStep::AwaitCopied(key) => self.await_change(key, self.read_copied(key).await?),
            KindStep::GetRecord(cell) => self.get_record(cell).await.map(drop),
            KindStep::SetRecord(cell, count) => self.set_record(cell, count).await,
            KindStep::ChangeField(cell, change) => self.change_field(cell, change).await,
            KindStep::CheckField(cell, least) => self.check_field(cell, least).await,
            KindStep::ChangeStranger(cell, change) => {
                Ok(self.change_as(b"stranger", cell, change).await.map(drop)?)
            }
        }
    }

    fn create_copied(&self, home: HostId, hosts: &[HostId]) -> Attempted {
        let value = self.fresh();
        let var @ Copied(root) = Copied::create(self.tx, home, hosts, &value)?;
        let content = self.tx.reread(root.head())?;
        let key = Copies::listed_in(&content).expect("it is a root").own(var).value;
        self.context.history.borrow_mut().copied.add(key, root, &content);
        self.note(Op::On(key, Act::Create(Thing::Value(value))));
        Ok(())
    }

    fn copied(&self, key: Key) -> Copied {
        Copied(self.context.history.borrow().copied.root_of(key).expect("it was created as one"))
    }

    async fn read_copied(&self, key: Key) -> Attempted<Value> {
        let value = self.copied(key).read(self.tx).await?;
        self.note(Op::On(key, Act::Read(value.clone())));
        Ok(value)
    }

    /// A write reads the variable too, and a retry would then park on it.
    async fn write_copied(&self, key: Key, value: Value) -> Attempted {
        self.read_copied(key).await?;
        self.copied(key).write(self.tx, value.clone()).await?;
        self.note(Op::On(key, Act::Write(value)));
        Ok(())
    }

    /// Returns what the field's cell holds, which is one more than its count.
    async fn get_record(&self, cell: Key) -> Attempted<i64> {
        let field = model::field_of(cell);
        let (record, counts) = self.tx.read_record(cell, &[field]).await?;
        let stored = counts[0].map_or(0, |count| count + 1);
        self.note(Op::On(cell, Act::Read(record)));
        self.note(Op::On(field, Act::Count(stored)));
        Ok(stored)
    }

    async fn set_record(&self, cell: Key, count: Option<i64>) -> Attempted {
        let (field, old) = (model::field_of(cell), self.get_record(cell).await?);
        let record = count
            .map(|count| {
                Value::from(&[KEY, FIELD, &[count as u8], self.fresh().bytes()].concat()[..])
            })
            .unwrap_or_default();
        self.tx.write_record(cell, record.clone(), &[(field, count)])?;
        self.note(Op::On(cell, Act::Write(record)));
        self.note(Op::On(field, Act::Take(old)));
        self.note(Op::On(field, Act::Add(count.map_or(0, |count| count + 1))));
        Ok(())
    }

    async fn check_field(&self, cell: Key, min: i64) -> Attempted {
        let (start, bounds) = (Value::from(KEY), Bounds { min, ..Bounds::ANY });
        let is_presumed = self.tx.presume_field(cell, &start, "n", bounds).await?;
        let expected = Expected { start, number: Some((b"n"[..].into(), bounds)) };
        if is_presumed {
            self.note(Op::On(cell, Act::Presume(expected)));
            return Ok(());
        }
        let stored = self.tx.read(cell).await?;
        self.note(Op::On(cell, Act::Read(stored.clone())));
        if expected.is_true_of(&stored) { Ok(()) } else { Err(self.tx.retry().into()) }
    }

    /// Changes the count for `key`, and notes the record if that was read.
    async fn change_as(&self, key: &[u8], cell: Key, change: FieldChange) -> Result<bool, Stop> {
        let is_in = |stored: &Value| {
            self.note(Op::On(cell, Act::Read(stored.clone())));
            stored.bytes().starts_with(key)
        };
        let record = RecordKey { cell, start: Some(key.into()), is_in };
        let field = model::field_of(cell);
        let exists = self.tx.change_field(record, field, change).await?;
        if !exists {
            // The count is fetched along with the record.
            self.note(Op::On(field, Act::Count(self.tx.count(field).await?)));
        }
        Ok(exists)
    }

    async fn change_field(&self, cell: Key, change: FieldChange) -> Attempted {
        let field = model::field_of(cell);
        let deduct = if self.tx.may_presume() { Act::Deduct } else { Act::Take };
        let (take, down, up) = match change {
            FieldChange::Add(amount) => (deduct, 1, amount + 1),
            FieldChange::Deduct(amount) => (deduct, amount + 1, 1),
            FieldChange::Take(amount) => (Act::Take as fn(i64) -> Act, amount + 1, 1),
        };
        let result = self.change_as(KEY, cell, change).await;
        let acts = match result {
            Ok(true) => vec![take(down), Act::Add(up)],
            Err(Stop::Retry) => vec![Act::Short(down)],
            Ok(false) | Err(_) => Vec::new(),
        };
        acts.into_iter().for_each(|act| self.note(Op::On(field, act)));
        Ok(result.map(drop)?)
    }
}
