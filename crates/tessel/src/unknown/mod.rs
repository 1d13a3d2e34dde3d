//! Refusing a write that would drop the stored fields which the reader's type does not have.
//!
//! A read that [loses a field](compare) succeeds, so that an older program can read a newer record.
//! The [memory] of that loss then refuses three writes:
//!
//! 1. In the same attempt, any [record](records) of that type.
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
use crate::{Attempt, Dynamic, Error, Id, Result, Tx, exact, value};

/// Decodes a value as one type, and gives what that loses.
type Reader = fn(&Value, Id) -> Option<Vec<Loss>>;

/// The types that this process has read with a loss, by their names. It is unset until there is one.
static READERS: OnceLock<RwLock<BTreeMap<&'static str, Reader>>> = OnceLock::new();

/// What one attempt knows of unknown fields.
#[derive(Default)]
pub(crate) struct Unknown {
    pub(crate) memory: memory::OfAttempt,
    /// One loss for each type of record in each variable.
    by_var: BTreeMap<VarId, BTreeMap<String, Loss>>,
    /// The latest write to each cell, if its target has yet to be read.
    overwrites: BTreeMap<Key, (Id, Reader, Vec<Record>)>,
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
        let (decoded, losses) = self.holding_handles(value, || read(value, id))?;
        if reader_of::<Item>().is_some() {
            let lossy = BTreeSet::from_iter(losses.iter().map(|it| it.record.digest));
            let records =
                records::of(&decoded, &rmp_serde::to_vec_named(&decoded).unwrap_or_default());
            for whole in records.iter().filter(|it| !lossy.contains(&it.digest)) {
                self.forget_loss(&whole.kind, whole.digest);
            }
        }
        if !losses.is_empty() {
            let reader: Reader = |value, id| Some(read::<Item>(value, id).ok()?.1);
            READERS.get_or_init(RwLock::default).write().insert(type_name::<Item>(), reader);
            self.note_losses(id.var, losses);
        }
        Ok(decoded)
    }

    /// Encodes a value that is to be stored. It fails the attempt if that would drop a field.
    pub(crate) fn encode(&self, value: &impl Serialize) -> Result<Value> {
        Ok(self.encode_over(value, None)?.0)
    }

    /// As [`Self::encode`], for a value that replaces one in the variable `over`, if that is given.
    /// It also gives the value's records, unless they needed no check.
    pub(crate) fn encode_over(
        &self,
        value: &impl Serialize,
        over: Option<VarId>,
    ) -> Result<(Value, Vec<Record>)> {
        let encoded = value::encode(value, self.welcome.cluster)?;
        if READERS.get().is_none() {
            return Ok((encoded, Vec::new()));
        }
        let records = records::of(value, encoded.bytes());
        self.check_records(&records, over)?;
        Ok((encoded, records))
    }

    /// Sets the cell `id`, which the attempt may not have read.
    pub(crate) fn overwrite<T: Serialize>(&self, id: Id, value: &T) -> Attempt<()> {
        let (encoded, records) = self.encode_over(value, Some(id.var))?;
        self.core.write(id.key(), encoded)?;
        if !records.is_empty()
            && let Some(reader) = reader_of::<T>()
        {
            let unknown = &mut self.notes.lock().unknown;
            if !unknown.memory.may_drop {
                unknown.overwrites.insert(id.key(), (id, reader, records));
            }
        }
        Ok(())
    }

    /// The last step of a body that has returned, if it needs one: it reads what its writes replace.
    pub(crate) fn check_overwrites(&self) -> Option<impl Future<Output = Attempt<()>>> {
        READERS.get()?;
        let overwrites = mem::take(&mut self.notes.lock().unknown.overwrites);
        let check = async move {
            let keys = Vec::from_iter(overwrites.keys().copied());
            let replaced = self.core.read_replaced(&keys).await?;
            for ((id, reader, records), stored) in overwrites.into_values().zip(replaced) {
                // A value of quite another type is not one that the program has read and changed.
                let losses = stored.and_then(|it| self.holding_handles(&it, || reader(&it, id)));
                let mut losses = losses.iter().flatten();
                if let Some(loss) = losses.find(|loss| loss.is_replaced_by(&records)) {
                    return Err(self.refuse(loss.objection()).into());
                }
            }
            Ok(())
        };
        Some(Box::pin(check))
    }

    fn holding_handles<T>(&self, value: &Value, decode: impl FnOnce() -> T) -> T {
        if value.refs().is_empty() {
            return decode();
        }
        self.notes.lock().referring.push(value.clone());
        holding::decoding_for(self.core.worker(), decode)
    }

    fn note_losses(&self, var: VarId, losses: Vec<Loss>) {
        for loss in losses {
            let Record { kind, digest, .. } = &loss.record;
            self.remember_loss(kind, *digest, &loss.objection());
            self.notes.lock().unknown.by_var.entry(var).or_default().insert(kind.clone(), loss);
        }
    }

    fn check_records(&self, records: &[Record], over: Option<VarId>) -> Result<()> {
        records.iter().try_for_each(|it| self.check_record(&it.kind, it.digest))?;
        let objection = {
            let unknown = &self.notes.lock().unknown;
            let losses = over.and_then(|var| unknown.by_var.get(&var));
            let mut losses = losses.into_iter().flat_map(BTreeMap::values);
            let loss = losses.find(|loss| !unknown.memory.may_drop && loss.is_replaced_by(records));
            loss.map(Loss::objection)
        };
        objection.map_or(Ok(()), |why| Err(self.refuse(why)))
    }

    /// Fails the attempt, even if its body swallows the error that this returns.
    fn refuse(&self, why: String) -> Error {
        self.core.fail(worker::Error::Refused(why.clone()));
        Error::Misuse(why)
    }
}

fn reader_of<T>() -> Option<Reader> {
    READERS.get()?.read().get(type_name::<T>()).copied()
}

/// Decodes a value, and finds the fields that this loses. It fails if a number would change.
fn read<T: Serialize + DeserializeOwned>(value: &Value, id: Id) -> Result<(T, Vec<Loss>)> {
    let dynamic = [type_name::<Dynamic>(), type_name::<Vec<(Dynamic, Dynamic)>>()];
    let (decoded, needs_comparing) = exact::watch(|| value::decode::<T>(value, id));
    let decoded = decoded?;
    if !needs_comparing || dynamic.contains(&type_name::<T>()) {
        return Ok((decoded, Vec::new()));
    }
    match compare::losses(value.bytes(), &decoded) {
        Ok(losses) => Ok((decoded, losses)),
        Err(reason) => Err(Error::WrongType { id, expected: type_name::<T>(), reason }),
    }
}
