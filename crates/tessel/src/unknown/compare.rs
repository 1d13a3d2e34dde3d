//! What a read has lost: the decoded value is encoded again, and compared with the stored one.
//!
//! That finds a loss however the type is decoded, even in `serde`'s own buffers, where no deserializer
//! can look. A type may also read a field and write it under another name, or not at all. So a field
//! that is not written again is lost only if the type notices neither a repeat of it nor its absence.

use std::collections::{HashMap, HashSet};
use std::panic::catch_unwind;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::loss::Loss;
use super::records::{self, Record};
use crate::Dynamic;
use crate::value::{self, Item};

/// To ask about a field costs two decodings of the whole value, so one read asks about only this many
/// for each kind of record. The rest count as ignored if any of those was.
const QUESTIONS: usize = 64;
/// Past this many kinds of record in one value, the rest of each type share their answers.
const KINDS: usize = 64;

/// What `decoded` has lost of `stored`, or why it cannot stand for a number there.
pub(super) fn losses<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    decoded: &T,
) -> Result<Vec<Loss>, String> {
    // What cannot be encoded cannot be written back.
    let again = value::pack(decoded).ok().filter(|it| !is_same(it, stored));
    let outlines = again.as_ref().and_then(|it| value::outline(stored).zip(value::outline(it)));
    let Some((stored, again)) = outlines else { return Ok(Vec::new()) };
    let records = records::of(decoded, &again);
    let losses = compare_numbers(&stored, &again, &records)?;
    let mut search = Search {
        stored: stored.bytes,
        again: again.bytes,
        round_trip: |bytes| value::pack(&value::parse::<T>(&bytes.into()).ok()?).ok(),
        records,
        answers: HashMap::new(),
        losses,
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

/// Finds each stored number that has gone, where a float that it rounds to has appeared. That is a loss
/// for a float, and an error for an integer or if it overflows.
fn compare_numbers(stored: &Item, again: &Item, records: &[Record]) -> Result<Vec<Loss>, String> {
    let (mut old, mut new) = (Vec::new(), Vec::new());
    large_numbers(stored, None, &mut old);
    large_numbers(again, None, &mut new);
    let (gone, appeared) = unmatched(&old, &new, |(number, _)| number.bytes);
    let bits_of = |item: &Item| {
        let float = item.decode().filter(|it| !matches!(it, Dynamic::Integer(_)))?;
        Some(float.as_f64()?.to_bits())
    };
    let floats: HashSet<_> = appeared.iter().filter_map(|(it, _)| bits_of(it)).collect();
    let mut rounded = HashMap::new();
    for (number, place) in gone {
        let Some(number) = number.decode() else { continue };
        let whole = number.as_i64().map(i128::from).or(number.as_u64().map(i128::from));
        let casts = match (whole, number.as_f64().unwrap_or_default()) {
            (Some(whole), _) => [whole as f64, f64::from(whole as f32)],
            (None, real) => [real, f64::from(real as f32)],
        };
        for cast in casts.into_iter().filter(|it| floats.contains(&it.to_bits())) {
            if whole.map_or(cast.is_infinite() && casts[0].is_finite(), |it| cast as i128 != it) {
                let key = place.and_then(|(_, key)| key.decode());
                let place = key.map(|key| format!(" in the field {key}"));
                return Err(crate::exact::inexact(number, &place.unwrap_or_default()));
            } else if whole.is_none() && cast != casts[0] && !cast.is_nan() {
                rounded.insert(cast.to_bits(), casts[0]);
            }
        }
    }
    let mut owners = HashSet::new();
    let losses = new.iter().filter_map(|(number, place)| {
        let stored = *rounded.get(&bits_of(number)?)?;
        let place = place.and_then(|(map, key)| records.get(map).zip(key.decode()));
        let is_first = owners.insert(place.as_ref().map(|(it, _)| (it.owner, it.name)));
        is_first.then(|| Loss::of_precision(stored, place))
    });
    Ok(losses.collect())
}

/// The number of the innermost map around an item, and the key that the item is under there.
type Place<'a> = Option<(usize, &'a Item<'a>)>;

/// Lists the floats and the integers of over 16 bits.
fn large_numbers<'a>(
    item: &'a Item<'a>,
    place: Place<'a>,
    found: &mut Vec<(&'a Item<'a>, Place<'a>)>,
) {
    if matches!(item.bytes[0], 0xca | 0xcb | 0xce | 0xcf | 0xd2 | 0xd3) {
        found.push((item, place));
    }
    for (at, part) in item.parts.iter().enumerate() {
        large_numbers(part, item.map.map(|map| (map, &item.parts[at & !1])).or(place), found);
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
        if let Some(record) = self.records.get(number).filter(|_| !fields.is_empty())
            && self.losses.last().is_none_or(|it| it.type_of() != [record.owner, record.name])
        {
            self.losses.push(Loss::of_fields(record, &fields));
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
