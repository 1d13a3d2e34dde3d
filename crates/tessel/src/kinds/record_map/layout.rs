//! How a record map is stored. A restore lays records out by this too.
//!
//! The map's own variable lists its parts and the names of its counter fields. Each part is a
//! [record table](Shape::RecordTable). A record is stored as in a map, but each of its counter fields
//! holds a *pointer*: the index of the count, which follows from the key and the field's name.
//! That counter is one more than the field, or 0 if there is no record.

use std::collections::BTreeSet;

use tessel_wire::pointers::POINTER;
use tessel_wire::{ClusterId, HostId, Shape, Value, VarId};
use twox_hash::XxHash64;

use crate::kinds::spread::place_of;
use crate::{AnyHandle, Dynamic, Error, Id, Result, binding, value};

/// The most records and counts in one page. It is well within a transaction's limit.
const PAGE_KEYS: usize = tessel_wire::limits::KEYS / 8;

/// What a record map's own variable holds.
#[derive(Clone, Debug, PartialEq)]
pub struct RecordLayout {
    /// The tables, of which there is at least one.
    pub parts: Vec<Id>,
    /// The names of the counter fields.
    pub counters: Vec<String>,
    /// How many items of a key choose its part, or zero if the whole key does. It is stored only if
    /// it is not zero. Release 0.4 takes such a layout for damaged, and so never misplaces a record.
    pub prefix_len: usize,
}

impl RecordLayout {
    /// The layout that `value` holds, if it holds one.
    pub fn stored_in(value: &Value) -> Option<Self> {
        #[derive(serde::Deserialize)]
        struct Layout(Vec<Dynamic>, Vec<String>, #[serde(default)] usize);

        let Layout(parts, counters, prefix_len) = value::parse(value).ok()?;
        let parts = parts.iter().map(|part| Some(binding::unheld(part)?.id()));
        let parts = parts.collect::<Option<Vec<_>>>().filter(|parts| !parts.is_empty())?;
        Some(Self { parts, counters, prefix_len })
    }

    /// What a record map's variable holds if it has this layout. `keeper` keeps the parts.
    pub(crate) fn to_value(&self, keeper: &AnyHandle, cluster: ClusterId) -> Result<Value> {
        let parts = Vec::from_iter(self.parts.iter().map(|&part| keeper.part(part)));
        match self.prefix_len {
            0 => value::encode(&(parts, &self.counters), cluster),
            prefix_len => value::encode(&(parts, &self.counters, prefix_len), cluster),
        }
    }

    pub(crate) fn hosts(&self) -> Vec<HostId> {
        self.parts.iter().map(|part| part.var.host).collect()
    }

    /// The most records that one page may have, with all their counts.
    pub(crate) fn page_len(&self) -> usize {
        PAGE_KEYS.div_ceil(1 + self.counters.len())
    }

    /// The table for a record that is [placed](Self::placed) at this hash.
    pub fn table_for(&self, hash: u64) -> VarId {
        self.parts[place_of(hash, self.parts.len())].var
    }

    /// The index of the record whose key has this hash. It keeps the hashes' order.
    pub fn record_index(hash: u64) -> u64 {
        Shape::FIELD_COUNTS.end | hash >> 1
    }

    /// The least hash of the records at `index`.
    pub(crate) fn first_hash_at(index: u64) -> u64 {
        index << 1
    }

    /// The index of a field's count. `key` is the bytes by which the record's key is hashed.
    pub fn count_index(key: &[u8], field: &str) -> u64 {
        let seed = XxHash64::oneshot(0, field.as_bytes());
        Shape::FIELD_COUNTS.start | XxHash64::oneshot(seed, key) >> 2
    }

    /// Replaces each counter field of `record` with a pointer. Returns their indexes and counts.
    pub fn split(&self, key: &[u8], record: &mut Dynamic) -> Result<Vec<(u64, i64)>> {
        let split = |name: &String| {
            let invalid = |why| Error::Invalid(format!("the counter field `{name}` {why}"));
            let field = field_of(record, name)
                .ok_or_else(|| invalid("is missing from the record".to_owned()))?;
            let count =
                field.as_i64().ok_or_else(|| match field.as_f64().filter(|_| !field.is_u64()) {
                    Some(float) => {
                        invalid(format!("must be an integer, and the float {float:?} is not"))
                    }
                    None => invalid(format!("must be a signed 64-bit integer, and {field} is not")),
                })?;
            let index = Self::count_index(key, name);
            *field = Dynamic::Ext(POINTER, index.to_be_bytes().into());
            Ok((index, count))
        };
        let counts = self.counters.iter().map(split).collect::<Result<Vec<_>>>()?;
        if Self::pointers(record).count() != counts.len() {
            let why = format!("a record map keeps the extension type {POINTER} for its counters");
            return Err(Error::Unencodable(why));
        }
        if BTreeSet::from_iter(counts.iter().map(|it| it.0)).len() != counts.len() {
            return Err(Error::Invalid("two counter fields have the same hash at this key".into()));
        }
        Ok(counts)
    }

    /// As [`Self::split`], with what each count's cell is to hold.
    pub(crate) fn stored_counts(
        &self,
        key: &[u8],
        record: &mut Dynamic,
    ) -> Result<Vec<(u64, i64)>> {
        let stored = |((index, count), name): ((u64, i64), &String)| match count.checked_add(1) {
            Some(stored @ 1..) => Ok((index, stored)),
            _ => Err(Error::Invalid(format!("the counter field `{name}` cannot hold {count}"))),
        };
        self.split(key, record)?.into_iter().zip(&self.counters).map(stored).collect()
    }

    /// The counter fields of a stored record, each with the index of its count.
    pub fn pointers(record: &mut Dynamic) -> impl Iterator<Item = (u64, &mut Dynamic)> {
        fields_of(record).iter_mut().filter_map(|(_, field)| Some((pointer_in(field)?, field)))
    }

    /// The names of those fields, each with the index of its count.
    pub(crate) fn named_pointers(record: &Dynamic) -> impl Iterator<Item = (&str, u64)> {
        let fields = record.as_map().into_iter().flatten();
        fields.filter_map(|(name, field)| name.as_str().zip(pointer_in(field)))
    }
}

fn pointer_in(field: &Dynamic) -> Option<u64> {
    let (_, index) = field.as_ext().filter(|&(tag, _)| tag == POINTER)?;
    Some(u64::from_be_bytes(index.try_into().ok()?))
}

fn fields_of(record: &mut Dynamic) -> &mut [(Dynamic, Dynamic)] {
    if let Dynamic::Map(fields) = record { fields } else { &mut [] }
}

pub(super) fn field_of<'a>(record: &'a mut Dynamic, name: &str) -> Option<&'a mut Dynamic> {
    fields_of(record).iter_mut().find(|(it, _)| it.as_str() == Some(name)).map(|(_, field)| field)
}
