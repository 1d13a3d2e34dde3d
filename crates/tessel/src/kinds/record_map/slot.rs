//! Finding, reading and replacing one record of a record map, whatever its type.

use std::collections::HashSet;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Bounds, Key, Value, VarId, fields};
use tessel_worker::{FieldChange, RecordKey, field_count};

use super::layout::{RecordLayout, field_of};
use super::width;
use crate::key::Canonical;

use crate::{Attempt, Dynamic, Error, Id, Result, Tx, value};

/// How a cell begins: with a list of one entry, which is a pair.
const ONE_ENTRY: &[u8] = &[0x91, 0x92];

/// The keys and stored records in one cell. A key whose hash is taken is refused, so there is at most one.
pub(super) type Entries = Vec<(Dynamic, Dynamic)>;

/// A record map, with the layout that an operation goes by.
pub(crate) type Tables = (Id, Arc<RecordLayout>);

/// Where the record for one key is, or would be.
pub(crate) struct Slot<'a> {
    tx: &'a Tx,
    map: Id,
    layout: Arc<RecordLayout>,
    key: Canonical,
    cell: Key,
}

/// What a slot holds.
pub(crate) struct Loaded {
    entry: Option<(Dynamic, Dynamic)>,
    others: Entries,
    counts: Vec<(Key, Option<i64>)>,
}

impl Loaded {
    /// Whether it has counts and no record. Those are stray, or are another key's.
    pub fn has_only_counts(&self) -> bool {
        self.entry.is_none() && self.counts.iter().any(|(_, count)| count.is_some())
    }

    /// Whether it is a record without its counts, as a spread of release 0.3 could leave.
    pub fn is_spoilt(&self) -> bool {
        self.entry.is_some() && self.counts.iter().any(|(_, count)| count.is_none())
    }

    /// The record, with its counts in their fields.
    pub fn record(&self) -> Result<Option<Dynamic>> {
        let Some((key, mut record)) = self.entry.clone() else { return Ok(None) };
        for (index, field) in RecordLayout::pointers(&mut record) {
            let count = self.counts.iter().find(|it| it.0.index == index).and_then(|it| it.1);
            let lost = || {
                Error::Invalid(format!(
                    "the record at {key} has a field with no count; replace or remove it"
                ))
            };
            *field = count.ok_or_else(lost)?.into();
        }
        Ok(Some(record))
    }
}

impl<'a> Slot<'a> {
    pub async fn of(tx: &'a Tx, (map, layout): Tables, key: &impl Serialize) -> Attempt<Self> {
        let mut slot = [Self::new(tx, map, layout, key)?];
        if !slot[0].key.others.is_empty() {
            Box::pin(Self::respell(tx, &mut slot, false)).await?;
        }
        let [slot] = slot;
        Ok(slot)
    }

    /// As [`Self::of`], for many keys.
    pub async fn all(tx: &'a Tx, map: Tables, keys: &[impl Serialize]) -> Attempt<Vec<Self>> {
        Self::find(tx, map, keys, false).await
    }

    /// As [`Self::all`], for keys that are to be written in this order. Each finds the records of those before it.
    pub async fn all_to_write(
        tx: &'a Tx,
        map: Tables,
        keys: &[impl Serialize],
    ) -> Attempt<Vec<Self>> {
        Self::find(tx, map, keys, true).await
    }

    async fn find(
        tx: &'a Tx,
        (map, layout): Tables,
        keys: &[impl Serialize],
        are_written: bool,
    ) -> Attempt<Vec<Self>> {
        let slots = keys.iter().map(|key| Self::new(tx, map, layout.clone(), key));
        let mut slots = slots.collect::<Result<Vec<_>>>()?;
        Box::pin(Self::respell(tx, &mut slots, are_written)).await.map(|()| slots)
    }

    /// Moves each slot to the first of its key's other spellings that has a record, if any has.
    async fn respell(tx: &'a Tx, slots: &mut [Self], are_written: bool) -> Attempt<()> {
        let mut others = Vec::new();
        for (nth, slot) in slots.iter().enumerate() {
            let spelled =
                slot.key.others.iter().map(|key| Self::new(tx, slot.map, slot.layout.clone(), key));
            let spelled = spelled.collect::<Result<Vec<_>>>()?;
            if spelled.iter().any(|other| other.cell != slot.cell) {
                others.extend(spelled.into_iter().map(|other| (nth, other)));
            }
        }
        if others.is_empty() {
            return Ok(());
        }
        let cells = Vec::from_iter(others.iter().map(|(_, other)| other.cell));
        let stored = tx.core.read_many(&cells).await?;
        let (mut others, mut written) = (others.into_iter().zip(stored).peekable(), HashSet::new());
        for (nth, slot) in slots.iter_mut().enumerate() {
            let mut is_found = false;
            while let Some(((_, other), stored)) = others.next_if(|((of, _), _)| *of == nth) {
                if !is_found
                    && (written.contains(&other.hash()) || other.parse(&stored)?.0.is_some())
                {
                    (*slot, is_found) = (other, true);
                }
            }
            written.extend(are_written.then(|| slot.hash()));
        }
        Ok(())
    }

    /// Whether a joined future has stored a record under another of the key's spellings since the slot was chosen.
    pub fn is_outdated(&self) -> Attempt<bool> {
        for key in &self.key.others {
            let other = Self::new(self.tx, self.map, self.layout.clone(), key)?;
            if other.cell != self.cell
                && other.parse(&self.tx.core.reread(other.cell)?)?.0.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn new(tx: &'a Tx, map: Id, layout: Arc<RecordLayout>, key: &impl Serialize) -> Result<Self> {
        let mut key = Canonical::of(tx, key)?;
        key.place.index = layout.placed(&key.place.key, key.place.index);
        let table = layout.table_for(key.place.index);
        let cell = table.at(RecordLayout::record_index(key.place.index));
        Ok(Self { tx, map, layout, key, cell })
    }

    /// The slots of these keys as they are stored, in the tables of `layout`.
    pub fn exactly<'k>(
        tx: &'a Tx,
        map: Id,
        layout: &Arc<RecordLayout>,
        keys: impl IntoIterator<Item = &'k Dynamic>,
    ) -> Result<Vec<Self>> {
        keys.into_iter().map(|key| Self::new(tx, map, layout.clone(), key)).collect()
    }

    /// The slot of the same key in other tables.
    pub fn within(&self, layout: &Arc<RecordLayout>) -> Result<Self> {
        Self::new(self.tx, self.map, layout.clone(), &self.key.place.key)
    }

    pub fn key(&self) -> &Canonical {
        &self.key
    }

    /// The hash by which the record is stored.
    pub fn hash(&self) -> u64 {
        self.key.place.index
    }

    pub fn table(&self) -> VarId {
        self.cell.var
    }

    /// The cells that [`Self::load`] reads.
    pub fn cells(&self) -> Result<Vec<Key>> {
        Ok(self.counters()?.into_iter().chain([self.cell]).collect())
    }

    /// The cell of a counter field.
    fn counter(&self, name: &str) -> Result<Key> {
        let Self { map, layout, .. } = self;
        if !self.is_counter(name) {
            let all = layout.counters.join("`, `");
            let why = format!("`{name}` is not a counter field of {map}, which has `{all}`");
            return Err(Error::Invalid(why));
        }
        Ok(self.cell.var.at(RecordLayout::count_index(self.key.hashed.bytes(), name)))
    }

    /// Changes a counter field, whose type holds at `most` this.
    pub async fn change(&self, name: &str, change: FieldChange, most: i64) -> Attempt<()> {
        let is_in = |stored: &Value| matches!(self.parse(stored), Ok((Some(_), _)));
        let record = RecordKey { cell: self.cell, start: self.start(), is_in };
        let (core, counter) = (&self.tx.core, self.counter(name)?);
        let exists = match change {
            FieldChange::Add(amount) if most < i64::MAX => {
                core.add_to_field_within(record, counter, amount, most).await?
            }
            _ => core.change_field(record, counter, change).await?,
        };
        if exists { Ok(()) } else { Err(self.missing().into()) }
    }

    /// The largest count with which the record would still be a `V`.
    pub async fn most_in<V: DeserializeOwned>(&self, name: &str) -> Attempt<i64> {
        match width::most_in::<V>(name) {
            Some(most) => Ok(most),
            None => Box::pin(self.most_in_stored::<V>(name)).await,
        }
    }

    async fn most_in_stored<V: DeserializeOwned>(&self, name: &str) -> Attempt<i64> {
        let (counter, cluster) = (self.counter(name)?.index, self.tx.welcome.cluster);
        let (stored, _) = self.tx.core.read_record(self.cell, &[]).await?;
        let (_, record) = self.parse(&stored)?.0.ok_or_else(|| self.missing())?;
        Ok(width::most_that(|count| {
            let mut record = record.clone();
            for (index, field) in RecordLayout::pointers(&mut record) {
                *field = if index == counter { count } else { 1 }.into();
            }
            value::encode(&record, cluster).is_ok_and(|it| value::parse::<V>(&it).is_ok())
        }))
    }

    /// The bytes of a cell that holds this key, as far as its record. No other key's bytes begin with a
    /// key's, but they do not tell one handle from another.
    fn start(&self) -> Option<Value> {
        let key = &self.key.stored;
        key.refs().is_empty().then(|| Value::from(&[ONE_ENTRY, key.bytes()].concat()[..]))
    }

    /// Retries unless a field holds a whole number within `bounds`.
    pub async fn check(&self, name: &str, bounds: Bounds) -> Attempt<()> {
        if let Some(start) = self.start().filter(|_| !self.is_counter(name))
            && self.tx.core.presume_field(self.cell, &start, name, bounds).await?
        {
            return Ok(());
        }
        let field =
            Box::pin(read_fields(self.tx, std::slice::from_ref(self), name)).await?.remove(0);
        let number = field.as_i64().ok_or_else(|| {
            Error::Invalid(format!(
                "the field `{name}` holds {field}, and no signed 64-bit integer"
            ))
        })?;
        self.tx.check(bounds.covers(Bounds::exactly(number)))
    }

    fn missing(&self) -> Error {
        Error::Invalid(format!("{} has no record with the key {}", self.map, self.key.place.key))
    }

    /// Reads the record and its counts, in one round.
    pub async fn load(&self) -> Attempt<Loaded> {
        let cells = self.counters()?;
        let read = self.tx.core.read_record(self.cell, &cells).await?;
        self.loaded(cells, read)
    }

    /// Empties the counts that a spread of release 0.3 has left here without their record. The slot has been read.
    pub async fn drop_stray_counts(&self) -> Attempt<()> {
        let cells = self.counters()?;
        let (stored, counts) = self.tx.core.reread_record(self.cell, &cells)?;
        let counted = Vec::from_iter(
            cells.into_iter().zip(counts).filter_map(|(cell, it)| it.and(Some(cell))),
        );
        if stored.bytes().is_empty() && !counted.is_empty() {
            Box::pin(self.tx.core.drop_stray_counts(&counted)).await?;
        }
        Ok(())
    }

    /// Reads the record's cell, and returns it if the record is there. It reads no count.
    pub async fn occupied_cell(&self) -> Attempt<Option<Key>> {
        if self.parse(&self.tx.core.read(self.cell).await?)?.0.is_some() {
            return Ok(Some(self.cell));
        }
        // This ends the attempt if an earlier change has presumed that the record exists.
        Ok(Box::pin(self.load()).await?.entry.and(Some(self.cell)))
    }

    /// Reads the records and counts of all these slots, in one round.
    pub async fn read_all(tx: &Tx, slots: &[Self]) -> Attempt<()> {
        let (cells, mut counters) = (Vec::from_iter(slots.iter().map(|it| it.cell)), Vec::new());
        for slot in slots {
            counters.append(&mut slot.counters()?);
        }
        Ok(tx.core.read_records(&cells, &counters).await.map(drop)?)
    }

    /// As [`Self::load`], for a slot that has been read. It never waits.
    pub fn reload(&self) -> Attempt<Loaded> {
        let cells = self.counters()?;
        let read = self.tx.core.reread_record(self.cell, &cells)?;
        self.loaded(cells, read)
    }

    fn loaded(
        &self,
        cells: Vec<Key>,
        (stored, counts): (Value, Vec<Option<i64>>),
    ) -> Attempt<Loaded> {
        let (entry, others) = self.parse(&stored)?;
        Ok(Loaded { entry, others, counts: cells.into_iter().zip(counts).collect() })
    }

    /// A field that is no counter, if the record is in the cell that holds `stored`.
    fn field_in(&self, stored: &Value, name: &str) -> Attempt<Option<Dynamic>> {
        let entry = stored.bytes().strip_prefix(ONE_ENTRY).filter(|_| stored.refs().is_empty());
        let record = entry.and_then(|entry| entry.strip_prefix(self.key.stored.bytes()));
        if let Some(field) = record.and_then(|record| fields::field(record, name)) {
            return Ok(Some(value::decode(&field.into(), self.map)?));
        }
        let (Some((key, mut record)), _) = self.parse(stored)? else { return Ok(None) };
        let absent = || Error::Invalid(format!("the record at {key} has no field `{name}`"));
        let field = field_of(&mut record, name).ok_or_else(absent)?;
        Ok(Some(std::mem::replace(field, Dynamic::Nil)))
    }

    /// Stores a record, or removes it. Nothing may have been awaited since it was loaded.
    pub fn replace(&self, loaded: Loaded, mut record: Option<Dynamic>) -> Attempt<()> {
        let Loaded { entry: old, others: mut entries, counts: old_counts } = loaded;
        let (was_there, is_there) = (old.is_some(), record.is_some());
        let counts: Vec<_> = match &mut record {
            Some(record) => {
                let counts = self.layout.split(self.key.hashed.bytes(), record)?.into_iter();
                counts.map(|(index, count)| (self.cell.var.at(index), Some(count))).collect()
            }
            None if was_there => old_counts.iter().map(|&(cell, _)| (cell, None)).collect(),
            None => return Ok(()),
        };
        let key = old.map_or_else(|| self.key.place.key.clone(), |(key, _)| key);
        let is_counted = old_counts.iter().any(|(_, count)| count.is_some());
        if !was_there && (is_counted || !entries.is_empty()) {
            let why = format!("the key {key} has the same hash as another key of {}", self.map);
            return Err(Error::Invalid(why).into());
        }
        entries.extend(record.map(|record| (key, record)));
        let stored = match entries.is_empty() {
            true => Value::default(),
            false => value::encode(&entries, self.tx.welcome.cluster)?,
        };
        if !was_there {
            self.layout.check_key(&self.key.place.key)?;
            value::repeats::refuse(self.key.stored.bytes())?;
        }
        self.tx.core.write_record(self.cell, stored, &counts)?;
        if was_there != is_there {
            self.tx.core.note_turnover(self.cell, was_there)?;
        }
        Ok(())
    }

    fn is_counter(&self, name: &str) -> bool {
        self.layout.counters.iter().any(|it| it == name)
    }

    fn counters(&self) -> Result<Vec<Key>> {
        self.layout.counters.iter().map(|name| self.counter(name)).collect()
    }

    /// This key's entry, and the others in its cell.
    fn parse(&self, stored: &Value) -> Attempt<(Option<(Dynamic, Dynamic)>, Entries)> {
        let mut entries = entries_in(stored, self.map)?;
        let at = entries.iter().position(|(other, _)| self.key.place.matches(self.tx, other));
        Ok((at.map(|at| entries.remove(at)), entries))
    }
}

/// One field of each of these records. It reads the records, and no counts but that field's.
pub(super) async fn read_fields(tx: &Tx, slots: &[Slot<'_>], name: &str) -> Attempt<Vec<Dynamic>> {
    let cells = Vec::from_iter(slots.iter().map(|slot| slot.cell));
    let counters = slots.iter().filter(|slot| slot.is_counter(name)).map(|slot| slot.counter(name));
    let counters = counters.collect::<Result<Vec<_>>>()?;
    let (stored, counts) = tx.core.read_records(&cells, &counters).await?;
    let mut fields = Vec::with_capacity(slots.len());
    for (at, (slot, stored)) in slots.iter().zip(&stored).enumerate() {
        let field = slot.field_in(stored, name)?;
        fields.push(match counts.get(at) {
            Some(count) => field.and(count.map(Dynamic::from)),
            None => field,
        });
    }
    let Some(missing) = fields.iter().position(Option::is_none) else {
        return Ok(fields.into_iter().flatten().collect());
    };
    // This ends the attempt if an earlier change has presumed that the record exists.
    Box::pin(slots[missing].load()).await?;
    Err(slots[missing].missing().into())
}

pub(super) fn entries_in(stored: &Value, map: Id) -> Result<Entries> {
    if stored.bytes().is_empty() { Ok(Vec::new()) } else { value::decode(stored, map) }
}

/// Replaces the pointers in these records with their counts, in one round. `tables` has each record's table.
/// It leaves out any record that is [spoilt](Loaded::is_spoilt).
pub(super) async fn fill_counts(tx: &Tx, tables: &[VarId], entries: &mut Entries) -> Attempt<()> {
    let (mut cells, mut fields) = (Vec::new(), Vec::new());
    for ((_, record), table) in entries.iter_mut().zip(tables) {
        for (index, field) in RecordLayout::pointers(record) {
            cells.push(table.at(index));
            fields.push(field);
        }
    }
    let counts = tx.core.count_many(&cells).await?;
    for (field, count) in fields.into_iter().zip(counts.into_iter().map(field_count)) {
        count.inspect(|&count| *field = count.into());
    }
    entries.retain_mut(|(_, record)| RecordLayout::pointers(record).next().is_none());
    Ok(())
}
