//! A type that has been read with a loss, and which records count as being of that type.
//!
//! `serde` hides a struct's type where another type wraps it, or has it in a flattened field. In a
//! wrapper it still has the name that `serde` gives it. Once flattened, it has only its fields.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;

use serde::Serialize;

use super::records::{self, Record};
use crate::handle::holding;
use crate::value::{self, Item};
use crate::{Storable, exact};

/// How many fields an objection names. A newer program most often adds its own last.
const NAMED: usize = 8;

#[derive(Clone)]
pub(super) struct Loss {
    /// It is `None` for a float that is in no record.
    record: Option<Arc<Record>>,
    objection: Arc<str>,
}

impl Loss {
    /// `record` was read without these stored fields.
    pub(super) fn of_fields(record: &Record, fields: &[String]) -> Self {
        let (owner, fields) = (record.owner, &fields[fields.len().saturating_sub(NAMED)..]);
        let objection = format!(
            "this process has read a `{owner}` without its stored fields {fields:?}, so a write of that \
             type could drop them; add `#[serde(flatten)] unknown: BTreeMap<String, tessel::Dynamic>` \
             to it, or call `tx.drop_unknown_fields()` first"
        );
        Self { record: Some(Arc::new(record.clone())), objection: objection.into() }
    }

    /// The stored `number` was rounded to 32 bits, under this key of this record if it is in one.
    pub(super) fn of_precision(number: f64, place: Option<(&Record, impl Display)>) -> Self {
        let (record, what) = match place {
            Some((it, key)) => (Some(it), format!("the field {key} of a `{}`", it.owner)),
            None => (None, "an `f32` outside any struct".into()),
        };
        let objection = format!(
            "this process has rounded the stored {number} to read it as {what}, so a write of that type \
             could change it; declare it as `f64`, or call `tx.drop_unknown_fields()` first"
        );
        Self { record: record.cloned().map(Arc::new), objection: objection.into() }
    }

    /// The names that Rust and `serde` have for the record's type.
    pub(super) fn type_of(&self) -> [&'static str; 2] {
        self.record.as_ref().map_or(["f32", ""], |it| [it.owner, it.name])
    }
}

/// Why `value`, which is `encoded` and is read as a `T`, may not be written after these losses.
pub(super) fn objection<T: Storable>(
    losses: &[Loss],
    value: &impl Serialize,
    encoded: &[u8],
) -> Option<String> {
    let outline = value::outline(encoded)?;
    let records = records::of(value, &outline);
    let mut probed = HashSet::new();
    let found = losses.iter().find(|loss| {
        let Some(lossy) = &loss.record else { return has_loose_float(&outline) };
        records.iter().any(|it| {
            it.owner == lossy.owner
                || is_rewrapped(lossy, it)
                || (has_flattened(lossy, it) || has_flattened(it, lossy))
                    && probed.insert(it.owner)
                    && !keeps_unknown_fields::<T>(it, encoded)
        })
    });
    found.map(|loss| loss.objection.to_string())
}

/// Whether it has a float of 32 bits that is in no map.
fn has_loose_float(item: &Item) -> bool {
    item.bytes[0] == 0xca || item.map.is_none() && item.parts.iter().any(has_loose_float)
}

/// Whether these may be one struct, which has been put into a wrapper or taken out of one.
fn is_rewrapped(one: &Record, other: &Record) -> bool {
    one.name == other.name && (one.is_wrapped() || other.is_wrapped())
}

/// Whether `outer` may have `inner` in a flattened field, since it has the same fields in the same order.
fn has_flattened(outer: &Record, inner: &Record) -> bool {
    let is_struct = (inner.is_flattened || !inner.name.is_empty()) && !inner.keys.is_empty();
    outer.is_flattened
        && is_struct
        && outer.keys.windows(inner.keys.len()).any(|it| it == inner.keys)
}

/// Whether a record of `encoded` has a place for unknown fields. An empty place leaves no trace in an
/// encoding, so this gives the record one more field, and sees whether a `T` keeps that.
fn keeps_unknown_fields<T: Storable>(record: &Record, encoded: &[u8]) -> bool {
    const ENTRY: &[u8] = b"\xa1\0\xc0";
    let mut wider = encoded[..record.header.start].to_vec();
    _ = rmp::encode::write_map_len(&mut wider, record.keys.len() as u32 + 1);
    wider.extend([ENTRY, &encoded[record.header.end..]].concat());
    let read = exact::watch(|| holding::without_holds(|| T::read_back(&wider))).0;
    let again = read.and_then(|it| value::pack(&it));
    again.is_ok_and(|it| it.len() > encoded.len() && it.windows(ENTRY.len()).any(|it| it == ENTRY))
}
