//! Refusing a write that would drop the stored fields which the reader's type does not have.
//!
//! A read that [loses a field](compare) succeeds, so that an older program can read a newer record.
//! The [memory] of that loss then refuses three writes:
//!
//! 1. In the same attempt, any [record](records) of that type, in or out of a type that wraps it.
//! 2. In a later one, a record that equals the one which was read, unless an equal record has been
//!    read whole since.
//! 3. In a later one, a record of that type over a value that has such fields. A write cannot wait,
//!    so its target is read once the body has returned.

mod compare;
pub(crate) mod memory;
pub(crate) mod records;

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::OnceLock;

use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Key, Value, VarId};
use tessel_worker as worker;

use self::compare::Loss;
use self::records::Record;
use crate::handle::holding;
use crate::value::read_back;
use crate::{Attempt, ClusterId, Error, Id, Result, Storable, Tx, exact, value};

/// Decodes a value as one type, and gives what that loses.
type Reader = fn(&Value, Id) -> Option<Vec<Loss>>;

/// Readers, by the names of their types.
type Readers = BTreeMap<&'static str, Reader>;

/// What this process has read with a loss.
#[derive(Default)]
struct Lossy {
    /// Each type is listed under its own name, and under that of its outermost record, so that a
    /// variable which was read as an `Option<T>` is checked when it is written as a `T`.
    readers: BTreeMap<&'static str, Readers>,
    /// The [families](Record::family) of the records that have lost a field.
    families: BTreeSet<&'static str>,
}

/// It is unset until there is a loss.
static LOSSY: OnceLock<RwLock<Lossy>> = OnceLock::new();

/// What one attempt knows of unknown fields.
#[derive(Default)]
pub(crate) struct Unknown {
    pub(crate) memory: memory::OfAttempt,
    /// One loss for each type of record in each variable.
    by_var: BTreeMap<VarId, BTreeMap<String, Loss>>,
    /// One loss for each [family](Record::family) of structs, and for whether another type wrapped it.
    by_name: BTreeMap<(&'static str, bool), Loss>,
    /// The latest write to each cell, if its target has yet to be read.
    overwrites: BTreeMap<Key, (Id, Readers, Vec<Record>)>,
}

impl Tx {
    /// Decodes a value that was found in `id`. This connection holds the handles in it.
    pub(crate) fn decode<T: Serialize + DeserializeOwned>(
        &self,
        value: &Value,
        id: Id,
    ) -> Result<T> {
        self.decode_with::<T, T>(value, id)
    }

    /// As [`Self::decode`], for a `T` in which this library keeps the program's `Item`.
    pub(crate) fn decode_with<T, Item>(&self, value: &Value, id: Id) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        Item: Serialize + DeserializeOwned,
    {
        let cluster = self.welcome.cluster;
        let (decoded, losses) =
            self.holding_handles(value, || read_and_remember::<T, Item>(value, id, cluster))?;
        self.note_losses(id.var, losses);
        Ok(decoded)
    }

    /// Encodes a value that is to be stored. It fails the attempt if that would drop a field.
    pub(crate) fn encode<T: Storable>(&self, value: &T) -> Result<Value> {
        Ok(self.encode_over::<T>(value, None)?.0)
    }

    /// As [`Self::encode`], for a value that is read as a `T`, and that replaces one in the variable `over` if that
    /// is given. It also gives the value's records, unless they needed no check.
    pub(crate) fn encode_over<T: Storable>(
        &self,
        value: &impl Serialize,
        over: Option<VarId>,
    ) -> Result<(Value, Vec<Record>)> {
        let encoded = read_back::encode::<T>(value, self.welcome.cluster)?;
        let records = self.refuse_losses(value, &encoded, over)?;
        Ok((encoded, records))
    }

    /// The check that [`Self::encode_over`] makes, for a value that is `encoded` already.
    pub(crate) fn refuse_losses(
        &self,
        value: &impl Serialize,
        encoded: &Value,
        over: Option<VarId>,
    ) -> Result<Vec<Record>> {
        if LOSSY.get().is_none() {
            return Ok(Vec::new());
        }
        let records = records::of(value, encoded.bytes());
        self.check_records(&records, over).map(|()| records)
    }

    /// Sets the cell `id`, which the attempt may not have read.
    pub(crate) fn overwrite<T: Storable>(&self, id: Id, value: &T) -> Attempt<()> {
        let (encoded, records) = self.encode_over::<T>(value, Some(id.var))?;
        self.core.write(id.key(), encoded)?;
        self.note_overwrite::<T>(id.key(), id, records);
        Ok(())
    }

    /// Notes that a `T` with these records has been written to `cell`, which belongs to `id`.
    pub(crate) fn note_overwrite<T>(&self, cell: Key, id: Id, records: Vec<Record>) {
        let readers = readers_of::<T>(&records);
        if !readers.is_empty() {
            let unknown = &mut self.notes.lock().unknown;
            if !unknown.memory.may_drop {
                unknown.overwrites.insert(cell, (id, readers, records));
            }
        }
    }

    /// The last step of a body that has returned, if it needs one: it reads what its writes replace.
    pub(crate) fn check_overwrites(&self) -> Option<impl Future<Output = Attempt<()>>> {
        LOSSY.get()?;
        let overwrites = mem::take(&mut self.notes.lock().unknown.overwrites);
        let check = async move {
            let keys = Vec::from_iter(overwrites.keys().copied());
            let replaced = self.core.read_replaced(&keys).await?;
            for ((id, readers, records), stored) in overwrites.into_values().zip(replaced) {
                let Some(stored) = stored else { continue };
                // A value of quite another type is not one that the program has read and changed.
                let read = |reader: &Reader| self.holding_handles(&stored, || reader(&stored, id));
                let mut losses = readers.values().filter_map(read).flatten();
                if let Some(loss) = losses.find(|loss| loss.is_replaced_by(&records)) {
                    return Err(self.refuse(loss.objection()).into());
                }
            }
            Ok(())
        };
        Some(Box::pin(check))
    }

    pub(crate) fn holding_handles<T>(&self, value: &Value, decode: impl FnOnce() -> T) -> T {
        if value.refs().is_empty() {
            return decode();
        }
        // A snapshot may read more than fits in memory.
        if !self.core.is_snapshot() {
            self.notes.lock().referring.push(value.clone());
        }
        holding::decoding_for(self.core.worker(), decode)
    }

    fn note_losses(&self, var: VarId, losses: Vec<Loss>) {
        for loss in losses {
            let record = &loss.record;
            let unknown = &mut self.notes.lock().unknown;
            unknown.memory.note_kind(&record.kind, &loss.objection());
            if !record.name.is_empty() || record.is_flattened {
                let name = (record.family(), record.is_wrapped());
                unknown.by_name.entry(name).or_insert_with(|| loss.clone());
            }
            unknown.by_var.entry(var).or_default().insert(record.kind.clone(), loss);
        }
    }

    fn check_records(&self, records: &[Record], over: Option<VarId>) -> Result<()> {
        for record in records {
            self.check_record(&record.kind, self.fingerprint(record.label(), record.digest))?;
        }
        let objection = {
            let unknown = &self.notes.lock().unknown;
            let losses = over.and_then(|var| unknown.by_var.get(&var));
            let mut losses = losses.into_iter().flat_map(BTreeMap::values);
            let is_moved = |loss: &&Loss| {
                records.iter().any(|it| loss.is_rewrapped_as(it) || loss.is_reflattened_as(it))
            };
            let loss = losses.find(|loss| loss.is_replaced_by(records));
            let loss = loss.or_else(|| unknown.by_name.values().find(is_moved));
            loss.filter(|_| !unknown.memory.may_drop).map(Loss::objection)
        };
        objection.map_or(Ok(()), |why| Err(self.refuse(why)))
    }

    /// Fails the attempt, even if its body swallows the error that this returns.
    fn refuse(&self, why: String) -> Error {
        self.core.fail(worker::Error::Refused(why.clone()));
        Error::Misuse(why)
    }
}

/// Decodes a value that no attempt has read, such as one from the feed.
pub(crate) fn decode<T: Serialize + DeserializeOwned>(
    value: &Value,
    id: Id,
    cluster: ClusterId,
) -> Result<T> {
    Ok(read_and_remember::<T, T>(value, id, cluster)?.0)
}

/// Every value that a program gets is decoded here, so that the process remembers what it has lost.
fn read_and_remember<T, Item>(value: &Value, id: Id, cluster: ClusterId) -> Result<(T, Vec<Loss>)>
where
    T: Serialize + DeserializeOwned,
    Item: Serialize + DeserializeOwned,
{
    let (decoded, losses) = read::<T>(value, id)?;
    let fingerprint = |record: &Record| memory::fingerprint(cluster, record.label(), record.digest);
    if may_have_lost(&decoded) {
        let lossy = BTreeSet::from_iter(losses.iter().map(|it| it.record.digest));
        let records = records::of(&decoded, &value::pack(&decoded).unwrap_or_default());
        for whole in records.iter().filter(|it| !lossy.contains(&it.digest)) {
            memory::note(fingerprint(whole), None);
        }
    }
    if !losses.is_empty() {
        let reader: Reader = |value, id| Some(read::<Item>(value, id).ok()?.1);
        let is_bare = type_name::<T>() == type_name::<Item>();
        let outermost = records::types_in(&decoded).first().map(|it| it.owner);
        let mut lossy = LOSSY.get_or_init(RwLock::default).write();
        for name in outermost.filter(|_| is_bare).into_iter().chain([type_name::<Item>()]) {
            lossy.readers.entry(name).or_default().insert(type_name::<Item>(), reader);
        }
        lossy.families.extend(losses.iter().map(|it| it.record.family()));
    }
    for loss in &losses {
        memory::note(fingerprint(&loss.record), Some(&loss.objection()));
    }
    Ok((decoded, losses))
}

/// The types that may have read, with a loss, a variable to which a `T` of these records is written.
fn readers_of<T>(records: &[Record]) -> Readers {
    let Some((outermost, lossy)) = records.first().zip(LOSSY.get()) else { return Readers::new() };
    let readers = &lossy.read().readers;
    let listed = [type_name::<T>(), outermost.owner].map(|name| readers.get(name));
    listed.into_iter().flatten().flat_map(Readers::clone).collect()
}

/// Whether `value` has a record of a family that has been read with a loss, through any type.
fn may_have_lost(value: &impl Serialize) -> bool {
    let Some(lossy) = LOSSY.get() else { return false };
    let records = records::types_in(value);
    let families = &lossy.read().families;
    records.iter().any(|it| families.contains(it.family()))
}

/// Decodes a value, and finds the fields that this loses. It fails if a number would change.
fn read<T: Serialize + DeserializeOwned>(value: &Value, id: Id) -> Result<(T, Vec<Loss>)> {
    let (decoded, needs_comparing) = exact::watch(|| {
        value::decode::<T>(value, id).or_else(|error| match &error {
            Error::WrongType { reason, .. } => {
                value::addresses::parse_as_text(value, reason).ok_or(error)
            }
            _ => Err(error),
        })
    });
    let decoded = decoded?;
    if !needs_comparing || exact::is_untyped::<T>() {
        return Ok((decoded, Vec::new()));
    }
    match compare::losses(value.bytes(), &decoded) {
        Ok(losses) => Ok((decoded, losses)),
        Err(reason) => {
            Err(Error::WrongType { id, expected: type_name::<T>(), reason, result: None })
        }
    }
}
