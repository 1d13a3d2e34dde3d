//! Finding the fields that a flattened struct has left out, which `serde` does not report.
//!
//! The outer struct is read once more, with another record's fields added, as a newer program might have stored it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use parking_lot::RwLock;

use super::records::{self, Record, Written};
use crate::handle::holding;
use crate::{Storable, value};

/// An encoded value, with the means to read it as its type.
pub(super) struct Specimen<'a> {
    encoded: Cow<'a, [u8]>,
    read: fn(&[u8]) -> Option<Written>,
}

impl<'a> Specimen<'a> {
    pub(super) fn of<T: Storable>(encoded: impl Into<Cow<'a, [u8]>>) -> Self {
        Self { encoded: encoded.into(), read: written_by::<T> }
    }

    /// Whether its record `outer` flattens a record of `other`, once it is given the fields that only that one has.
    pub(super) fn would_flatten(&self, outer: &Record, other: &Specimen, inner: &Record) -> bool {
        /// A type, the name that `serde` gives it, its fields and its tags.
        type Form = (&'static str, &'static str, Vec<Vec<u8>>, Vec<[Vec<u8>; 2]>);
        static ANSWERS: RwLock<BTreeMap<[Form; 2], bool>> = RwLock::new(BTreeMap::new());
        let is_missing = |key: &[u8]| {
            inner.fields().iter().any(|it| it == key) && outer.keys.iter().all(|it| it != key)
        };
        if !outer.is_flattened || !inner.fields().iter().any(|key| is_missing(key)) {
            return false;
        }
        let question =
            [outer, inner].map(|it| (it.owner, it.name, it.fields().to_vec(), it.tags.clone()));
        if let Some(&answer) = ANSWERS.read().get(&question) {
            return answer;
        }
        let stored = value::outline(&other.encoded[inner.header.start..]);
        let added = stored.iter().flat_map(|it| it.entries()).filter(|it| is_missing(it.0.bytes));
        let added = Vec::from_iter(added.map(|(key, field)| [key.bytes, field.bytes]));
        let written = (self.read)(&outer.widened(&self.encoded, &added)).unwrap_or_default();
        let answer = written.records.iter().any(|it| it.owner == outer.owner && it.flattens(inner));
        ANSWERS.write().insert(question, answer);
        answer
    }
}

fn written_by<T: Storable>(stored: &[u8]) -> Option<Written> {
    let read = value::caught(|| holding::without_holds(|| T::read_back(stored))).ok()?;
    Some(records::of(&read, None))
}
