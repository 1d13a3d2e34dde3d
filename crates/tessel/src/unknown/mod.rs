//! Once a process has read a type with a loss, it writes no record of that type.
//!
//! A read that [loses part of what is stored](crate::value::comparison) succeeds, so that an older program can read a
//! newer record. Nothing tells a changed copy of that record from a new one, so every later write of its
//! type is refused, unless the attempt has called [`Tx::drop_unknown_fields`].

mod compare;
mod loss;
mod omitted;
pub(crate) mod records;
mod specimen;

use std::any::type_name;
use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Value;
use tessel_worker as worker;

use self::loss::{Barred, Identity};
use self::specimen::Specimen;
use crate::handle::holding;
use crate::value::read_back;
use crate::{Error, Id, Result, Storable, Tx, exact, value};

/// The types that have been read with a loss. It is unset until there is one.
static LOSSES: OnceLock<RwLock<BTreeMap<Identity, Barred>>> = OnceLock::new();

impl Tx {
    /// Decodes a value that was found in `id`. This connection holds the handles in it.
    pub(crate) fn decode<T: Serialize + DeserializeOwned>(
        &self,
        value: &Value,
        id: Id,
    ) -> Result<T> {
        self.holding_handles(value, || decode(value, id))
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

    /// Encodes a value that is to be stored. It fails the attempt if that could drop a field.
    pub(crate) fn encode<T: Storable>(&self, value: &T) -> Result<Value> {
        self.encode_as::<T>(value)
    }

    /// As [`Self::encode`], for a value that is read as a `T`.
    pub(crate) fn encode_as<T: Storable>(&self, value: &impl Serialize) -> Result<Value> {
        let encode = || read_back::encode::<T>(value, self.welcome.cluster);
        let encoded = crate::handle::holding::encoding_for(self, encode)?;
        self.refuse_losses::<T>(value, &encoded).map(|()| encoded)
    }

    /// The check that [`Self::encode_as`] makes, for a value that is `encoded` already.
    pub(crate) fn refuse_losses<T: Storable>(
        &self,
        value: &impl Serialize,
        encoded: &Value,
    ) -> Result<()> {
        let Some(losses) = LOSSES.get().filter(|_| !exact::is_untyped::<T>()) else {
            return Ok(());
        };
        // The program's own code runs below, and may read, so the lock is not held.
        let losses = Vec::from_iter(losses.read().values().cloned());
        let written = records::of(value, value::outline(encoded.bytes()).as_ref());
        let objection = loss::objection(&losses, &written, &Specimen::of::<T>(encoded.bytes()));
        objection.map_or(Ok(()), |why| self.refuse_to_drop(why))
    }

    /// Unless it may drop fields, this fails the attempt, even if its body swallows the error.
    pub(crate) fn refuse_to_drop(&self, why: String) -> Result<()> {
        if self.notes.lock().may_drop {
            return Ok(());
        }
        self.core.fail(worker::Error::Refused(why.clone()));
        Err(Error::Misuse(why))
    }
}

/// Makes the process as one that has lost nothing. It is for this library's own tests.
pub fn forget_losses() {
    LOSSES.get().inspect(|it| it.write().clear());
}

/// Every value that a program gets is decoded here, so that the process remembers what it has lost.
pub(crate) fn decode<T: Serialize + DeserializeOwned>(value: &Value, id: Id) -> Result<T> {
    let decoded = value::decode::<T>(value, id)?;
    if exact::is_untyped::<T>() || value::is_packed_as(&decoded, value.bytes()) {
        return Ok(decoded);
    }
    let losses = compare::barred(value.bytes(), &decoded).map_err(|reason| Error::WrongType {
        id,
        expected: type_name::<T>(),
        reason,
    })?;
    for loss in losses {
        LOSSES.get_or_init(RwLock::default).write().entry(loss.identity()).or_insert(loss);
    }
    Ok(decoded)
}
