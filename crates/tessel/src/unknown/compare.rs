//! What a read has lost: the decoded value is encoded again, and compared with the stored one.
//!
//! That finds a loss however the type is decoded, even in `serde`'s own buffers, where no deserializer
//! can look. A type may also read a field and write it under another name, or not at all. So a field
//! that is not written again is lost only if the type notices neither a repeat of it nor its absence.

use std::collections::{HashMap, HashSet};
use std::panic::catch_unwind;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::records::{self, Record};
use crate::Dynamic;
use crate::value::{self, Item};

/// To ask about a field costs two decodings of the whole value, so one read asks about only this many
/// for each kind of record. The rest count as ignored if any of those was.
const QUESTIONS: usize = 64;
/// Past this many kinds of record in one value, the rest of each type share their answers.
const KINDS: usize = 64;
/// How many fields an objection names. A newer program most often adds its own last.
const NAMED: usize = 8;

/// A record that was read without a stored field.
#[derive(Clone)]
pub(super) struct Loss {
    pub(super) record: Record,
    fields: Vec<String>,
}

impl Loss {
    pub(super) fn objection(&self) -> String {
        format!(
            "this would drop the stored fields {:?}, which the type that read them does not have; \
             keep them in a `#[serde(flatten)]` map, or call `tx.drop_unknown_fields()` first",
            &self.fields[self.fields.len().saturating_sub(NAMED)..]
        )
    }

    /// Whether to store `records` in the same variable would drop a field. Another variant or type
    /// counts there too, if it shares a field with the record that was read.
    pub(super) fn is_replaced_by(&self, records: &[Record]) -> bool {
        records.iter().any(|it| it.kind == self.record.kind || self.is_cut_by(it))
    }

    /// Whether `record` may be the struct that was read, since put into a wrapper or taken out of one.
    pub(super) fn is_rewrapped_as(&self, record: &Record) -> bool {
        record.name == self.record.name
            && (record.is_wrapped() || self.record.is_wrapped())
            && self.is_cut_by(record)
    }

    /// Whether `record` may be the struct that was read, since put into a flattened field or taken out of one.
    /// `serde` does not name a flattened struct, so it is known by having the same fields in the same order.
    pub(super) fn is_reflattened_as(&self, record: &Record) -> bool {
        let holds = |outer: &Record, inner: &Record| {
            let is_struct =
                (inner.is_flattened || !inner.name.is_empty()) && !inner.keys.is_empty();
            outer.is_flattened
                && is_struct
                && outer.keys.windows(inner.keys.len()).any(|it| it == inner.keys)
        };
        (holds(&self.record, record) || holds(record, &self.record)) && self.is_cut_by(record)
    }

    fn is_cut_by(&self, record: &Record) -> bool {
        let has = |field| rmp_serde::to_vec(field).is_ok_and(|key| record.keys.contains(&key));
        record.keys.iter().any(|key| self.record.keys.contains(key)) && !self.fields.iter().all(has)
    }
}

/// The records of `decoded` that lack a field of `stored`, or why a number of it has changed.
pub(super) fn losses<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    decoded: &T,
) -> Result<Vec<Loss>, String> {
    // What cannot be encoded cannot be written back.
    let again = value::pack(decoded).ok().filter(|it| !is_same(it, stored));
    let outlines = again.as_ref().and_then(|it| value::outline(stored).zip(value::outline(it)));
    let Some((stored, again)) = outlines else { return Ok(Vec::new()) };
    check_numbers(&stored, &again)?;
    let mut records = records::of(decoded, again.bytes);
    if records.iter().any(Record::has_suffix) {
        crate::exact::note_structs::<T>(stored.bytes);
        records = records::of(decoded, again.bytes);
    }
    let mut search = Search {
        stored: stored.bytes,
        again: again.bytes,
        round_trip: |bytes| value::pack(&value::parse::<T>(&bytes.into()).ok()?).ok(),
        records,
        answers: HashMap::new(),
        losses: Vec::new(),
    };
    search.compare(&stored, &again);
    Ok(search.losses)
}

/// Whether two encodings have the same bytes in any order, as those of equal maps and sets do.
fn is_same(one: &[u8], other: &[u8]) -> bool {
    let counts = |bytes: &[u8]| {
        let mut counts = [0u32; 256];
        bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        counts
    };
    one == other || one.len() == other.len() && counts(one) == counts(other)
}

/// Fails if a stored number has gone, and a float that it rounds or overflows to has appeared.
fn check_numbers(stored: &Item, again: &Item) -> Result<(), String> {
    let (mut old, mut new) = (Vec::new(), Vec::new());
    large_numbers(stored, None, &mut old);
    large_numbers(again, None, &mut new);
    let (gone, appeared) = unmatched(&old, &new, |(number, _)| number.bytes);
    let floats = appeared
        .iter()
        .filter_map(|(it, _)| it.decode().filter(|it| !matches!(it, Dynamic::Integer(_))));
    let floats: HashSet<_> = floats.filter_map(|it| Some(it.as_f64()?.to_bits())).collect();
    for (number, key) in gone {
        let Some(number) = number.decode() else { continue };
        let whole = number.as_i64().map(i128::from).or(number.as_u64().map(i128::from));
        let casts = match (whole, number.as_f64().unwrap_or_default()) {
            (Some(whole), _) => [whole as f64, f64::from(whole as f32)],
            (None, real) => [real, f64::from(real as f32)],
        };
        let is_changed = |cast: f64| match whole {
            Some(whole) => cast as i128 != whole,
            None => cast.is_infinite() && casts[0].is_finite(),
        };
        if casts.iter().any(|&cast| is_changed(cast) && floats.contains(&cast.to_bits())) {
            let place = key.and_then(Item::decode).map(|key| format!(" in the field {key}"));
            return Err(crate::exact::inexact(number, &place.unwrap_or_default()));
        }
    }
    Ok(())
}

/// Lists the floats and the integers of over 16 bits, each with the key that it is under.
fn large_numbers<'a>(
    item: &'a Item<'a>,
    key: Option<&'a Item<'a>>,
    found: &mut Vec<(&'a Item<'a>, Option<&'a Item<'a>>)>,
) {
    if matches!(item.bytes[0], 0xca | 0xcb | 0xce | 0xcf | 0xd2 | 0xd3) {
        found.push((item, key));
    }
    for (at, part) in item.parts.iter().enumerate() {
        let is_value = item.map.is_some() && at % 2 == 1;
        large_numbers(part, if is_value { Some(&item.parts[at - 1]) } else { key }, found);
    }
}

/// What is left of two lists, once the members that have the same bytes have been paired off.
fn unmatched<'a, T>(
    old: &'a [T],
    new: &'a [T],
    bytes: impl Fn(&'a T) -> &'a [u8],
) -> (Vec<&'a T>, Vec<&'a T>) {
    let without = |all: &'a [T], others: &'a [T]| {
        let mut counts = HashMap::<_, isize>::new();
        others.iter().for_each(|it| *counts.entry(bytes(it)).or_default() += 1);
        let mut is_left =
            |it| counts.get_mut(bytes(it)).is_none_or(|n| std::mem::replace(n, *n - 1) < 1);
        Vec::from_iter(all.iter().filter(|it| is_left(it)))
    };
    (without(old, new), without(new, old))
}

struct Search<'a> {
    stored: &'a [u8],
    again: &'a [u8],
    /// Decodes bytes as the reader's type, and encodes the result.
    round_trip: fn(&[u8]) -> Option<Vec<u8>>,
    /// The records of `again`.
    records: Vec<Record>,
    /// For each kind of record, whether it ignores each field that it has been asked about.
    answers: HashMap<String, HashMap<String, bool>>,
    losses: Vec<Loss>,
}

impl Search<'_> {
    fn compare(&mut self, stored: &Item, again: &Item) {
        match (stored.map, again.map) {
            _ if stored.bytes == again.bytes || stored.parts.is_empty() => {}
            (Some(_), Some(number)) => self.compare_maps(stored, again, number),
            // A set comes back in another order, and without the items that have become equal.
            (None, None) => {
                let (old, new) = unmatched(&stored.parts, &again.parts, |it| it.bytes);
                let new = new.into_iter().chain(again.parts.iter().rev().cycle());
                old.into_iter().zip(new).for_each(|(old, new)| self.compare(old, new));
            }
            _ => {}
        }
    }

    fn compare_maps(&mut self, stored: &Item, again: &Item, number: usize) {
        let mut new: HashMap<_, _> = again.entries().map(|(key, it)| (key.bytes, it)).collect();
        let mut missing = Vec::new();
        for (key, old) in stored.entries() {
            match new.remove(key.bytes) {
                Some(new) => self.compare(old, new),
                None => missing.push((key, old)),
            }
        }
        let mut fields = Vec::new();
        for (key, old) in missing {
            let field = key.decode().and_then(|it| String::try_from(it).ok());
            // A struct with a flattened field does not say which fields it omits.
            let is_left_out = self.records.get(number).is_some_and(|record| {
                field.as_deref().is_some_and(|it| record.omitted.contains(&it))
                    || record.is_flattened && new.is_empty()
            });
            match field {
                Some(field) if self.ignores(number, &field, stored, (key, old)) => {
                    fields.push(field)
                }
                Some(field) if is_left_out => self.find_ignored(number, &field, old, &mut fields),
                // It may be under another key now.
                _ if !old.parts.is_empty() => {
                    let added = again.entries().filter(|(key, _)| new.contains_key(key.bytes));
                    added.take(QUESTIONS).for_each(|(_, new)| self.compare(old, new));
                }
                _ => {}
            }
        }
        if !fields.is_empty() {
            self.losses.push(Loss { record: self.records[number].clone(), fields });
        }
    }

    /// Lists the fields that are ignored inside `part`, which the record with this number reads and then leaves out.
    fn find_ignored(&mut self, number: usize, path: &str, part: &Item, found: &mut Vec<String>) {
        if part.map.is_none() {
            return part.parts.iter().for_each(|item| self.find_ignored(number, path, item, found));
        }
        for (key, inner) in part.entries() {
            let name = key.decode().and_then(|it| String::try_from(it).ok());
            let path = format!("{path}.{}", name.as_deref().unwrap_or("*"));
            match name.is_some() && self.ignores(number, &path, part, (key, inner)) {
                true => found.push(path),
                false => self.find_ignored(number, &path, inner, found),
            }
        }
    }

    /// Whether the record with this number has ignored `field`, which is this entry of `map`.
    fn ignores(&mut self, number: usize, field: &str, map: &Item, entry: (&Item, &Item)) -> bool {
        let Some(Record { kind, owner, omitted, .. }) = self.records.get(number) else {
            return false;
        };
        let has_room = self.answers.len() < KINDS || self.answers.contains_key(kind);
        let kind = if has_room { kind.as_str() } else { owner };
        let answers = self.answers.get(kind);
        match answers.and_then(|it| it.get(field)) {
            _ if omitted.contains(&field) => false,
            Some(&is_ignored) => is_ignored,
            None if answers.is_some_and(|it| it.len() == QUESTIONS) => {
                answers.is_some_and(|it| it.values().any(|&it| it))
            }
            None => {
                let is_ignored = [2, 0].iter().all(|&times| self.overlooks(map, entry, times));
                self.answers.entry(kind.into()).or_default().insert(field.into(), is_ignored);
                is_ignored
            }
        }
    }

    /// Whether the type reads the same value if `map` has this entry that many `times`.
    fn overlooks(&self, map: &Item, (key, value): (&Item, &Item), times: usize) -> bool {
        let (stored, end) = (self.stored, value.start + value.bytes.len());
        let mut changed = stored[..map.start].to_vec();
        _ = rmp::encode::write_map_len(&mut changed, (map.parts.len() / 2 - 1 + times) as u32);
        changed.extend(&stored[map.parts[0].start..key.start]);
        changed.extend(stored[key.start..end].repeat(times));
        changed.extend(&stored[end..]);
        // A decoder that is written by hand may panic at the lack of a field that it needs.
        let round_trip = self.round_trip;
        let is_as_before =
            |bytes| Some(is_same(&catch_unwind(|| round_trip(bytes)).ok()??, self.again));
        // A default such as the present time makes every reading differ, so only a failure tells.
        is_as_before(&changed).is_some_and(|is_same| is_same || is_as_before(stored) == Some(false))
    }
}
