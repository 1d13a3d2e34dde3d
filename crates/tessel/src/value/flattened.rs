//! Storing a struct that has `#[serde(flatten)]` fields.
//!
//! An entry of such a struct is *declared* by a field or a tag, or is *spare*: it comes from a flattened map.
//! `serde` gives that map the entries of a flattened enum as well, so it holds a stale copy of each. The copies are
//! left out here. The other spare entries are sorted, since the map may be a `HashMap`.

use std::any::type_name;
use std::cell::Cell;
use std::collections::HashSet;

use serde::Serialize;
use serde::ser::SerializeMap;

use super::{Addresses, digest, pack_with};
use crate::Dynamic;
use crate::unknown::records::{self, Record};

thread_local! {
    static DECLARED: Cell<u64> = const { Cell::new(0) };
}

/// Runs `encode`, and gives a digest of the names of the declared entries that it stores.
pub(crate) fn watch<T>(encode: impl FnOnce() -> T) -> (T, u64) {
    let outer = DECLARED.replace(0);
    (encode(), DECLARED.replace(outer))
}

/// The entries of a map whose length was not known at its start.
pub(crate) struct Flattened {
    addresses: Addresses,
    entries: Vec<Entry>,
}

struct Entry {
    is_declared: bool,
    key: Dynamic,
    value: Dynamic,
    /// Those in its key and value. Records are listed in their stored order, so these move with the entry.
    records: Vec<Record>,
}

impl Flattened {
    pub(crate) fn new(addresses: Addresses) -> Self {
        Self { addresses, entries: Vec::new() }
    }

    /// Returns the key if it is declared.
    pub(crate) fn add_key<T: Serialize + ?Sized>(
        &mut self,
        key: &T,
    ) -> Result<Option<&Dynamic>, String> {
        let is_declared = ["str", "&str"].contains(&type_name::<T>());
        let (key, records) = self.untyped(key)?;
        self.entries.push(Entry { is_declared, key, value: Dynamic::Nil, records });
        Ok(self.entries.last().filter(|_| is_declared).map(|it| &it.key))
    }

    pub(crate) fn add_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), String> {
        let (value, records) = self.untyped(value)?;
        let entry = self.entries.last_mut().ok_or("a map has a value with no key")?;
        entry.value = value;
        entry.records.extend(records);
        Ok(())
    }

    pub(crate) fn write_to<M: SerializeMap>(mut self, map: &mut M) -> Result<(), M::Error> {
        let declared = self.entries.iter().filter(|it| it.is_declared);
        let names: HashSet<String> =
            declared.filter_map(|it| it.key.as_str()).map(Into::into).collect();
        for name in &names {
            DECLARED.set(DECLARED.get().wrapping_add(digest(name.as_bytes())));
        }
        // A map with no declared entry is no struct, and its order may matter.
        if !names.is_empty() {
            self.entries.retain(|it| {
                it.is_declared || !it.key.as_str().is_some_and(|key| names.contains(key))
            });
            for spare in self.entries.split_mut(|it| it.is_declared) {
                spare.sort_by(|a, b| a.key.as_str().cmp(&b.key.as_str()));
            }
            // A flattened struct may have a flattened map of its own, which gets the same entries.
            let mut seen = HashSet::new();
            self.entries.retain(|it| {
                it.is_declared || seen.insert(rmp_serde::to_vec(&(&it.key, &it.value)).ok())
            });
        }
        self.entries.into_iter().try_for_each(|entry| {
            records::resume(entry.records);
            map.serialize_entry(&entry.key, &entry.value)
        })
    }

    fn untyped<T: Serialize + ?Sized>(&self, part: &T) -> Result<(Dynamic, Vec<Record>), String> {
        let (bytes, records) = records::set_aside(|| pack_with(part, self.addresses));
        Ok((rmpv::decode::read_value(&mut &bytes?[..]).map_err(|why| why.to_string())?, records))
    }
}
