//! Refusing a write that would drop the stored fields which the reader's type does not have.
//!
//! `serde` skips such fields without a word. So the attempt keeps each value that it has decoded, and
//! when it writes a record, decodes those again while [watching]. That shows which plain structs have
//! skipped a field, and the [serializer](structs) knows those by their names.
//!
//! A tagged enum or a flattened struct skips fields where no deserializer can see. But it refuses a
//! field that it knows if that comes twice. So the attempt also decodes *probes*: copies of the value
//! in which some entries are repeated or left out. A map is probed at most once, when the attempt writes a value
//! that could have been made from it, and that has no map with just the same keys.

pub(crate) mod structs;
mod watching;

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Value, VarId};

use self::watching::{Seen, Skipped};
use crate::Dynamic;
use crate::value::{self, Keys, StoredMap};

/// An entry that no field has: nil, under the number 255.
const STRAY: &[u8] = &[0xcc, 255, 0xc0];

/// All that is written of a struct that has left out every field.
const EMPTY_MAP: u8 = 0x80;

/// Each record that is examined costs several decodings of its whole value. So one write examines
/// this many in a value, and more only while that many copies of the value would fit in these bytes.
const RECORDS: usize = 32;
const RECORDS_BYTES: usize = 4 << 20;

/// What an attempt has read that may have unknown fields.
#[derive(Default)]
pub(crate) struct Unknown {
    /// Set once the program has said that they may be dropped.
    pub(crate) may_drop: bool,
    reads: Vec<Read>,
    /// How many of `reads` have had their maps listed in `maps`.
    listed: usize,
    skipped: Skipped,
    /// One map for each member of `seen`, with its place in `reads`. It is taken to be probed.
    maps: Vec<Option<(usize, StoredMap)>>,
    seen: BTreeSet<(VarId, &'static str, Keys)>,
    /// These find the places in `maps` that a write concerns, however many others there are.
    by_var: BTreeMap<VarId, Places>,
    by_key: BTreeMap<Vec<u8>, Places>,
    /// The records that were read without some of their fields, and the variables that had them.
    partial: BTreeMap<Partial, BTreeSet<VarId>>,
}

/// Places in [`Unknown::maps`], by their maps' keys.
type Places = BTreeMap<Keys, Vec<usize>>;

struct Read {
    var: VarId,
    value: Value,
    type_name: &'static str,
    decode: fn(&[u8]) -> Option<Seen>,
    /// How many errors the type recovers from as it decodes the value. It is set when the read is
    /// listed.
    errors: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Partial {
    known: Keys,
    unknown: Keys,
}

/// Whether `value` is a map or an array.
pub(crate) fn may_have_fields(value: &Value) -> bool {
    matches!(value.bytes(), [0x80..=0x9f | 0xdc..=0xdf, ..])
}

/// Whether reading `value` as a `T` could skip a field.
pub(crate) fn may_skip<T>(value: &Value) -> bool {
    let dynamic = [type_name::<Dynamic>(), type_name::<Vec<(Dynamic, Dynamic)>>()];
    may_have_fields(value) && !dynamic.contains(&type_name::<T>())
}

impl Unknown {
    /// Notes that `value`, which was found in `var`, has been read as a `T`.
    pub(crate) fn note<T: DeserializeOwned>(&mut self, var: VarId, value: &Value) {
        let (value, type_name, decode) = (value.clone(), type_name::<T>(), watching::decode::<T>);
        self.reads.push(Read { var, value, type_name, decode, errors: 0 });
    }

    /// Why `value`, which is `encoded`, must not be stored, if it has a record that was read with more
    /// fields. `over` is the variable in which it replaces a value.
    pub(crate) fn objection(
        &mut self,
        value: &impl Serialize,
        encoded: &Value,
        over: Option<VarId>,
    ) -> Option<String> {
        if self.may_drop || self.reads.is_empty() {
            return None;
        }
        let written = value::maps_in(encoded.bytes());
        if written.is_empty() && !encoded.bytes().contains(&EMPTY_MAP) {
            return None;
        }
        self.list_reads();
        let lost = self.lost_by_record(&written, over).or_else(|| self.lost_by_struct(value))?;
        Some(format!(
            "this would drop the stored fields {lost:?}, which the type that read them does not have; \
             keep them in a `#[serde(flatten)]` map, or call `tx.drop_unknown_fields()` first"
        ))
    }

    /// Two types may share a name, so a struct that writes any other field is taken for another.
    fn lost_by_struct(&self, value: &impl Serialize) -> Option<Vec<String>> {
        if self.skipped.is_empty() {
            return None;
        }
        let written = structs::structs_in(value);
        let (_, lost) = self.skipped.iter().find(|((name, fields), _)| {
            written.get(name).is_some_and(|written| written.iter().all(|it| fields.contains(it)))
        })?;
        Some(vec![lost.clone()])
    }

    fn lost_by_record(
        &mut self,
        written: &BTreeMap<Keys, StoredMap>,
        over: Option<VarId>,
    ) -> Option<Vec<String>> {
        // In the variable that it came from, a record is recognised by any of its fields. Elsewhere
        // it must have them all, since another type may share a few.
        let mut suspects = Vec::new();
        let mut suspect = |places: Option<&mut Places>| {
            let is_changed = |keys: &Keys, _: &mut _| !written.contains_key(keys);
            let changed = places.into_iter().flat_map(|it| it.extract_if(.., is_changed));
            suspects.extend(changed.flat_map(|it| it.1));
        };
        suspect(over.and_then(|var| self.by_var.get_mut(&var)));
        for keys in written.keys() {
            let rarest = keys.iter().min_by_key(|key| self.by_key.get(*key).map_or(0, Places::len));
            suspect(rarest.and_then(|key| self.by_key.get_mut(key)));
        }
        let mut by_read = BTreeMap::<usize, Vec<StoredMap>>::new();
        for (at, map) in suspects.into_iter().filter_map(|it| self.maps[it].take()) {
            by_read.entry(at).or_default().push(map);
        }
        for (at, maps) in by_read {
            let mut left = RECORDS.max(RECORDS_BYTES / self.reads[at].value.bytes().len());
            for record in self.reads[at].partial_among(&maps, &mut left) {
                self.partial.entry(record).or_default().insert(self.reads[at].var);
            }
        }

        let (lost, _) = self.partial.iter().find(|(record, vars)| {
            let shares = |keys: &Keys| record.known.iter().any(|key| keys.contains(key));
            let is_cut = |keys| shares(keys) && !includes(keys, &record.unknown);
            written.contains_key(&record.known)
                || over.is_some_and(|var| vars.contains(&var)) && written.keys().any(is_cut)
        })?;
        Some(lost.unknown.iter().filter_map(|key| rmp_serde::from_slice(key).ok()).collect())
    }

    fn list_reads(&mut self) {
        for (at, read) in self.reads.iter_mut().enumerate().skip(self.listed) {
            let seen = (read.decode)(read.value.bytes());
            let Some(seen) = seen.filter(|it| it.may_have_skipped) else { continue };
            read.errors = seen.errors;
            self.skipped.extend(seen.skipped);
            for (keys, map) in value::maps_in(read.value.bytes()) {
                if !self.seen.insert((read.var, read.type_name, keys.clone())) {
                    continue;
                }
                let list =
                    |it: &mut Places| it.entry(keys.clone()).or_default().push(self.maps.len());
                list(self.by_var.entry(read.var).or_default());
                keys.iter().for_each(|key| list(self.by_key.entry(key.clone()).or_default()));
                self.maps.push(Some((at, map)));
            }
        }
        self.listed = self.reads.len();
    }
}

impl Read {
    /// Those of `maps` that were read without some of their fields. `left` is how many more records
    /// may be examined.
    fn partial_among(&self, maps: &[StoredMap], left: &mut usize) -> Vec<Partial> {
        let bytes = self.value.bytes();
        let entry = |(key, end): &(Range<usize>, usize)| &bytes[key.start..*end];
        // Only a record refuses to have all its entries repeated, so one probe clears many maps.
        let repeated = maps.iter().map(|map| (map, map.entries.iter().map(entry).collect()));
        if *left == 0 || self.with(repeated).is_some() {
            return Vec::new();
        }
        let [map] = maps else {
            let (first, second) = maps.split_at(maps.len() / 2);
            let among = |maps| self.partial_among(maps, left);
            return [first, second].into_iter().flat_map(among).collect();
        };
        *left -= 1;
        // A record that keeps its unknown fields by name, or denies them, has no place for this.
        if self.with([(map, vec![STRAY])]).is_none() {
            return Vec::new();
        }
        let is_unnoticed = |probe: Option<Seen>| probe.is_some_and(|it| it.errors == self.errors);
        let (mut known, mut unknown) = (Vec::new(), Vec::new());
        for it in &map.entries {
            // A flattened enum overlooks a repeat of its variant, but not the lack of it.
            let is_unknown = is_unnoticed(self.with([(map, vec![entry(it)])]))
                && is_unnoticed(self.without(map, it.0.start..it.1));
            let keys = if is_unknown { &mut unknown } else { &mut known };
            keys.push(bytes[it.0.clone()].to_vec());
        }
        known.sort_unstable();
        unknown.sort_unstable();
        let record = Partial { known: known.into(), unknown: unknown.into() };
        Vec::from_iter((!record.unknown.is_empty()).then_some(record))
    }

    /// Decodes the value once each of these maps has been given more entries.
    fn with<'a>(
        &self,
        more: impl IntoIterator<Item = (&'a StoredMap, Vec<&'a [u8]>)>,
    ) -> Option<Seen> {
        let mut more = Vec::from_iter(more);
        more.sort_unstable_by_key(|(map, _)| map.start);
        let (bytes, mut probe, mut copied) = (self.value.bytes(), Vec::new(), 0);
        for (map, entries) in more {
            probe.extend_from_slice(&bytes[copied..map.start]);
            _ = rmp::encode::write_map_len(&mut probe, (map.entries.len() + entries.len()) as u32);
            probe.extend(entries.concat());
            copied = map.entries[0].0.start;
        }
        probe.extend_from_slice(&bytes[copied..]);
        (self.decode)(&probe)
    }

    /// Decodes the value without one of `map`'s entries.
    fn without(&self, map: &StoredMap, entry: Range<usize>) -> Option<Seen> {
        let bytes = self.value.bytes();
        let mut probe = bytes[..map.start].to_vec();
        _ = rmp::encode::write_map_len(&mut probe, map.entries.len() as u32 - 1);
        probe.extend_from_slice(&bytes[map.entries[0].0.start..entry.start]);
        probe.extend_from_slice(&bytes[entry.end..]);
        (self.decode)(&probe)
    }
}

fn includes(keys: &Keys, part: &Keys) -> bool {
    part.iter().all(|key| keys.binary_search(key).is_ok())
}
