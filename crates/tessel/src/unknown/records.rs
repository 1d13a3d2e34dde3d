//! The records in a value: each map that it is stored with, and the Rust type that wrote that map.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use serde::Serialize;

use crate::Dynamic;
use crate::key::marking::Marked;
use crate::thread_locals::{self, Scoped};
use crate::value::{self, Item};

#[derive(Clone, Default)]
pub(crate) struct Record {
    /// The name of its type.
    pub(super) owner: &'static str,
    /// The name that `serde` gives it, or else is empty. That passes through a type which only wraps it.
    pub(super) name: &'static str,
    /// Where the encoded value has the number of its entries.
    pub(super) header: Range<usize>,
    /// Its keys, as they are encoded.
    pub(super) keys: Vec<Vec<u8>>,
    /// The fields that its type has, and has left out.
    pub(super) omitted: Vec<&'static str>,
    /// The keys of the fields that another record of its type may leave out, such as an `Option` or a `Vec`.
    pub(super) optional: Vec<Vec<u8>>,
    /// Whether it is a struct with a flattened field.
    pub(super) is_flattened: bool,
    /// If so, the keys that are fields of a struct, and not entries of a flattened map.
    pub(super) declared: Vec<Vec<u8>>,
    /// The declared keys that come from its flattened fields.
    pub(super) inner: Vec<Vec<u8>>,
    /// The declared keys that are the tags of enums, each with its variant's name.
    pub(super) tags: Vec<[Vec<u8>; 2]>,
    /// Whether it is a map such as a `HashMap`, and no struct or variant.
    pub(super) is_collection: bool,
    /// The number of the innermost struct or variant around it.
    pub(super) within: Option<usize>,
    /// The types of the program's own that it has outside any inner record, each with its field's encoded key. That is
    /// empty where the field is not known.
    pub(super) own: BTreeSet<(Vec<u8>, &'static str)>,
    /// The key of the field that is being written.
    field: Vec<u8>,
}

/// The types that a value is written with.
#[derive(Default)]
pub(super) struct Written {
    /// One for each map, in the order in which they start.
    pub(super) records: Vec<Record>,
    /// The encoded name of each variant with no content, and the enums that have written it. A type of the
    /// program's own that is stored as text counts as such an enum.
    pub(super) variants: BTreeMap<Vec<u8>, BTreeSet<&'static str>>,
    /// The types of the parts that are outside any struct.
    pub(super) loose: BTreeSet<&'static str>,
    /// The types of the program's own, at any depth.
    pub(super) own: BTreeSet<&'static str>,
    /// The numbers of the structs and variants that have been started and not ended.
    open: Vec<usize>,
}

/// The name that [`Written::loose`] has for any float of 32 bits.
pub(crate) const FLOAT: &str = "f32";

impl Written {
    /// Its structs, enums and maps.
    pub(super) fn types(&self) -> impl Iterator<Item = &'static str> {
        let records = self.records.iter().filter(|it| !it.is_dynamic()).map(|it| it.owner);
        records.chain(self.variants.values().flatten().copied())
    }

    /// The types of the program's own under one `key` of a record, such as a newtype of a set. A struct, an enum or a
    /// text is not among them, since its own losses are told apart, and nor is a type that `serde` has derived.
    pub(super) fn plain_types_in(&self, record: &Record, key: &[u8]) -> Vec<&'static str> {
        let own = record.own.iter().filter(|it| it.0.is_empty() || it.0 == key).map(|it| it.1);
        own.filter(|&name| !name.contains("::__") && self.types().all(|it| it != name)).collect()
    }

    /// The types that may hold a loss which is outside any struct. A `String` changes only bytes, so it counts
    /// only if there is no other.
    pub(super) fn loose_types(&self) -> impl Iterator<Item = &'static str> {
        const PASSIVE: [&str; 6] =
            ["(", "[", "core::option::Option<", "alloc::vec::Vec<", "rmpv::", "tessel::handle::"];
        let active = || {
            let is_active =
                |name: &&str| name.contains("::") && !PASSIVE.iter().any(|it| name.starts_with(it));
            self.loose.iter().copied().filter(is_active)
        };
        let has_others = active().any(|it| it != type_name::<String>());
        active().filter(move |&it| !has_others || it != type_name::<String>())
    }
}

impl Record {
    /// A [`Dynamic`] keeps all that it is given.
    pub(super) fn is_dynamic(&self) -> bool {
        self.owner == type_name::<Dynamic>()
    }

    /// The keys that are fields of a struct.
    pub(super) fn fields(&self) -> &[Vec<u8>] {
        if self.name.is_empty() { &self.declared } else { &self.keys }
    }

    /// Whether it may have `inner` in a flattened field.
    pub(super) fn flattens(&self, inner: &Self) -> bool {
        let is_shared = |key| self.inner.contains(key);
        inner.fields().iter().any(is_shared)
            && inner.fields().iter().all(|key| is_shared(key) || inner.optional.contains(key))
    }

    /// The `encoded` value that it is in, with these keys and values added to it.
    pub(super) fn widened(&self, encoded: &[u8], added: &[[&[u8]; 2]]) -> Vec<u8> {
        let mut wider = encoded[..self.header.start].to_vec();
        _ = rmp::encode::write_map_len(&mut wider, (self.keys.len() + added.len()) as u32);
        wider.extend(added.as_flattened().concat());
        wider.extend(&encoded[self.header.end..]);
        wider
    }

    /// Whether it is a struct in a transparent type, or in a variant that adds no map of its own.
    pub(super) fn is_wrapped(&self) -> bool {
        let path = self.owner.split('<').next().unwrap_or_default();
        !self.name.is_empty() && path.rsplit("::").next() != Some(self.name)
    }
}

thread_local! {
    /// It is set only while [`of`] runs.
    static WRITTEN: Scoped<Written> = const { thread_locals::unset() };
}

fn note<T>(change: impl FnOnce(&mut Written) -> T) -> Option<T> {
    WRITTEN.with_borrow_mut(|written| written.as_mut().map(change))
}

/// The types of `value`. Its records have their keys and places only if it is given as it is `encoded`.
pub(super) fn of(value: &impl Serialize, encoded: Option<&Item>) -> Written {
    let _outer = thread_locals::set(&WRITTEN, Written::default());
    _ = value::caught(|| {
        Ok(rmp_serde::encode::write_named(&mut io::sink(), &Marked::<_, false>(value)))
    });
    let mut written = note(std::mem::take).unwrap_or_default();
    encoded.inspect(|it| describe(it, None, &mut written.records));
    written
}

/// Runs `encode`, and returns the records that it starts instead of listing them.
pub(crate) fn set_aside<T>(encode: impl FnOnce() -> T) -> (T, Vec<Record>) {
    let before = note(|it| it.records.len()).unwrap_or_default();
    (encode(), note(|it| it.records.split_off(before)).unwrap_or_default())
}

/// Lists records that were [set aside](set_aside).
pub(crate) fn resume(records: Vec<Record>) {
    note(|it| it.records.extend(records));
}

/// Notes that a part of the type with this name is being written.
pub(crate) fn note_part(type_name: &'static str) {
    note(|it| {
        let name = pointee(type_name);
        it.loose.extend(it.open.is_empty().then_some(name));
        if is_programs_own(name) {
            it.own.insert(name);
            if let Some(record) = it.open.last().and_then(|&number| it.records.get_mut(number)) {
                record.own.insert((record.field.clone(), name));
            }
        }
    });
}

/// Whether a type is from none of the libraries whose types any struct may have.
pub(super) fn is_programs_own(name: &str) -> bool {
    const LIBRARIES: [&str; 14] = [
        "alloc::",
        "core::",
        "std::",
        "(",
        "[",
        "bigdecimal::",
        "chrono::",
        "jiff::",
        "rmpv::",
        "rust_decimal::",
        "serde_json::",
        "tessel::",
        "time::",
        "uuid::",
    ];
    !LIBRARIES.iter().any(|it| name.starts_with(it)) && name.contains(':')
}

/// Notes that the type with this name is stored as `text`.
pub(crate) fn note_text(type_name: &'static str, text: &str) {
    if note(|_| is_programs_own(pointee(type_name))) == Some(true) {
        note_variant(type_name, text);
    }
}

/// Notes that the enum with this name has written a variant with no content.
pub(crate) fn note_variant(type_name: &'static str, variant: &str) {
    note(|it| {
        let name = rmp_serde::to_vec(variant).unwrap_or_default();
        it.variants.entry(name).or_default().insert(pointee(type_name));
    });
}

fn describe(item: &Item, mut within: Option<usize>, records: &mut [Record]) {
    if let Some(record) = item.map.and_then(|number| records.get_mut(number)) {
        record.header = item.start..item.parts.first().map_or(item.start + 1, |it| it.start);
        record.keys = item.entries().map(|(key, _)| key.bytes.to_vec()).collect();
        record.within = within;
        within = item.map.filter(|_| !record.is_collection && !record.is_dynamic()).or(within);
    }
    item.parts.iter().for_each(|part| describe(part, within, records));
}

/// The serializer's way to describe a map that it has started. It does nothing outside [`of`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Started(Option<usize>);

impl Started {
    /// Notes that the type with this name has started a map, which must be [ended](Self::end).
    pub(crate) fn by(type_name: &'static str) -> Self {
        Self(note(|it| {
            it.records.push(Record { owner: pointee(type_name), ..Record::default() });
            it.open.push(it.records.len() - 1);
            it.records.len() - 1
        }))
    }

    pub(crate) fn named(self, name: &'static str) -> Self {
        self.change(|record| record.name = name);
        self
    }

    /// Notes that the map is no struct. It then needs no end.
    pub(crate) fn note_collection(self) -> Self {
        self.change(|record| record.is_collection = true);
        self.end();
        Self::default()
    }

    pub(crate) fn note_flattened(self) {
        self.change(|record| record.is_flattened = true);
    }

    /// Notes the next key of a struct that has a flattened field. It is given only if it is declared.
    pub(crate) fn note_key(self, declared: Option<&Dynamic>, is_inner: bool) {
        self.change(|record| {
            record.field = declared.and_then(|it| rmp_serde::to_vec(it).ok()).unwrap_or_default();
            if declared.is_some() {
                record.inner.extend(is_inner.then(|| record.field.clone()));
                record.declared.push(record.field.clone());
            }
        });
    }

    /// Notes an entry of such a struct. Only an enum's tag has a bare `str` as its value.
    pub(crate) fn note_entry<K: Serialize + ?Sized, V: Serialize + ?Sized>(self, key: &K, it: &V) {
        if type_name::<(&K, &V)>() == type_name::<(&str, &str)>() {
            self.change(|record| {
                let tag = [rmp_serde::to_vec(key), rmp_serde::to_vec(it)];
                record.tags.push(tag.map(Result::unwrap_or_default));
            });
        }
    }

    /// Notes a field of a struct, which holds a `T`.
    pub(crate) fn note_field<T: ?Sized>(self, field: &str) {
        self.change(|record| {
            record.field.clear();
            _ = rmp::encode::write_str(&mut record.field, field);
            if type_name::<T>().ends_with('>') {
                record.optional.push(record.field.clone());
            }
        });
    }

    pub(crate) fn note_omitted(self, field: &'static str) {
        self.change(|record| record.omitted.push(field));
    }

    pub(crate) fn end(self) {
        if self.0.is_some() {
            note(|it| it.open.pop());
        }
    }

    fn change(self, change: impl FnOnce(&mut Record)) {
        if let Some(number) = self.0 {
            note(|it| it.records.get_mut(number).map(change));
        }
    }
}

/// The name of a type, or of what it points to or guards, since `serde` passes through those.
fn pointee(name: &str) -> &str {
    const WRAPPERS: [&str; 8] =
        ["::Box", "::Rc", "::Arc", "::Cow", "::Cell", "::RefCell", "::Mutex", "::RwLock"];
    let name = name.trim_start_matches("'_, ").trim_start_matches('&').trim_start_matches("mut ");
    match name.split_once('<') {
        Some((outer, inner)) if WRAPPERS.iter().any(|it| outer.ends_with(it)) => {
            pointee(inner.strip_suffix('>').unwrap_or(inner))
        }
        _ if name.starts_with('&') => pointee(name),
        _ => name,
    }
}
