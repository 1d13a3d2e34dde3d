//! Refusing a listed key that would miss its own entry.
//!
//! A key is read as leniently as a value, but is found by its bytes. So a key that lacks a newer field, say, is read as
//! a key that is stored elsewhere. To use that would miss the entry, make a second one, or change another's. Nor can it
//! be sent to the listed entry, since nothing tells it from an equal key that the program has made.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::IgnoredAny;
use tessel_wire::{Value, VarId};

use super::Canonical;
use crate::{Dynamic, Error, Result, Tx, value};

/// This is more keys than a transaction can list. A snapshot has no such limit.
const MOST: usize = 1 << 18;

/// What an attempt knows of such keys. Each is known by the hash of its canonical form.
#[derive(Default)]
pub(crate) struct Misread {
    /// By its map and itself, the stored keys that each was read from.
    sources: BTreeMap<(VarId, u64), BTreeMap<u64, Dynamic>>,
    /// The keys that have been looked for since. A program that names a stored key knows of its entry.
    named: BTreeSet<u64>,
}

/// Whether every key that is read as a `K` is stored as that would be.
fn is_always_exact<K>() -> bool {
    let exact = [type_name::<Dynamic>(), type_name::<String>(), "u32", "u64", "i32", "i64"];
    exact.contains(&type_name::<K>())
}

impl Tx {
    /// Notes the `entries` of `map` that have been read from these `cells`, in order.
    pub(crate) fn note_listed<K: Serialize, V>(
        &self,
        map: VarId,
        cells: &[Value],
        entries: &[(K, V)],
    ) {
        if is_always_exact::<K>() || self.notes.lock().misread.sources.len() > MOST {
            return;
        }
        let keys_in = |cell| value::parse::<Vec<(Dynamic, IgnoredAny)>>(cell).unwrap_or_default();
        let stored = Vec::from_iter(cells.iter().flat_map(keys_in));
        if stored.len() != entries.len() {
            return; // A spoilt record has been left out, so the keys cannot be paired.
        }
        for ((stored, _), (key, _)) in stored.into_iter().zip(entries) {
            if let (Ok(own), Ok(source)) = (self.hash_of(key), self.hash_of(&stored))
                && own != source
            {
                let Misread { sources, named } = &mut self.notes.lock().misread;
                named.remove(&source);
                sources.entry((map, own)).or_default().insert(source, stored);
            }
        }
    }

    /// Checks a lookup in a map that has these `parts`. It looks for the key with the hash `own`, and for `others`.
    pub(crate) fn check_listed<'a>(
        &self,
        parts: impl IntoIterator<Item = VarId>,
        own: u64,
        others: impl IntoIterator<Item = &'a Dynamic>,
    ) -> Result<()> {
        if self.notes.lock().misread.sources.is_empty() {
            return Ok(());
        }
        let others = others.into_iter().map(|it| self.hash_of(it)).collect::<Result<Vec<_>>>()?;
        let Misread { sources, named } = &mut self.notes.lock().misread;
        named.extend(others.into_iter().chain([own]));
        let mut listed = parts.into_iter().filter_map(|part| sources.get(&(part, own))).flatten();
        match listed.find(|(source, _)| !named.contains(source)) {
            Some((_, stored)) => Err(Error::Misuse(format!(
                "this key was listed from the key {stored}, which its type would store otherwise, so it would \
                 miss that entry; use the entry through a handle with no type"
            ))),
            None => Ok(()),
        }
    }

    fn hash_of(&self, key: &impl Serialize) -> Result<u64> {
        Ok(Canonical::of(self, key)?.place.index)
    }
}
