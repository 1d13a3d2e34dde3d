//! The records in a value: each map that it is stored with, and the Rust type that wrote that map.

use std::io;
use std::ops::Range;

use serde::Serialize;

use crate::key::marking::Marked;
use crate::thread_locals::{self, Scoped};
use crate::value::Item;

#[derive(Clone, Default)]
pub(crate) struct Record {
    /// The name of its type and of any variant. Records of one kind ignore the same fields.
    pub(super) kind: String,
    /// The name of its type alone.
    pub(super) owner: &'static str,
    /// The name that `serde` gives it, or else is empty. That passes through a type which only wraps it.
    pub(super) name: &'static str,
    /// Where the encoded value has the number of its entries.
    pub(super) header: Range<usize>,
    /// Its keys, as they are encoded.
    pub(super) keys: Vec<Vec<u8>>,
    /// The fields that its type has, and has left out.
    pub(super) omitted: Vec<&'static str>,
    /// Whether it is a struct with a flattened field.
    pub(super) is_flattened: bool,
}

impl Record {
    /// Whether it is a struct in a transparent type, or in a variant that adds no map of its own.
    pub(super) fn is_wrapped(&self) -> bool {
        let path = self.owner.split('<').next().unwrap_or_default();
        !self.name.is_empty() && path.rsplit("::").next() != Some(self.name)
    }
}

thread_local! {
    /// It is set only while [`of`] runs.
    static STARTED: Scoped<Vec<Record>> = const { thread_locals::unset() };
}

/// The records of `value`, which is `encoded`, in the order in which they start.
pub(super) fn of(value: &impl Serialize, encoded: &Item) -> Vec<Record> {
    let _outer = thread_locals::set(&STARTED, Vec::new());
    _ = rmp_serde::encode::write_named(&mut io::sink(), &Marked::<_, false>(value));
    let mut records = STARTED.with_borrow_mut(|it| it.take()).unwrap_or_default();
    describe(encoded, &mut records);
    records
}

/// Runs `encode`, and returns the records that it starts instead of listing them.
pub(crate) fn set_aside<T>(encode: impl FnOnce() -> T) -> (T, Vec<Record>) {
    let before = STARTED.with_borrow(|all| all.as_ref().map_or(0, Vec::len));
    (
        encode(),
        STARTED
            .with_borrow_mut(|all| all.as_mut().map(|it| it.split_off(before)))
            .unwrap_or_default(),
    )
}

/// Lists records that were [set aside](set_aside).
pub(crate) fn resume(records: Vec<Record>) {
    STARTED.with_borrow_mut(|all| all.as_mut().map(|it| it.extend(records)));
}

fn describe(item: &Item, records: &mut [Record]) {
    if let Some(record) = item.map.and_then(|number| records.get_mut(number)) {
        record.header = item.start..item.parts.first().map_or(item.start + 1, |it| it.start);
        record.keys = item.entries().map(|(key, _)| key.bytes.to_vec()).collect();
    }
    item.parts.iter().for_each(|part| describe(part, records));
}

/// The serializer's way to describe a map that it has started. It does nothing outside [`of`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Started(Option<usize>);

impl Started {
    /// Notes that the type with this name has started a map, for `variant` unless that is empty.
    pub(crate) fn by(type_name: &'static str, variant: &str) -> Self {
        Self(STARTED.with_borrow_mut(|records| {
            let records = records.as_mut()?;
            let owner = pointee(type_name);
            records.push(Record { kind: [owner, variant].join(" "), owner, ..Record::default() });
            Some(records.len() - 1)
        }))
    }

    pub(crate) fn named(self, name: &'static str) -> Self {
        self.change(|record| record.name = name);
        self
    }

    /// Notes a value of the map. A bare `str` is most likely the tag of an enum.
    pub(crate) fn note_value<T: Serialize + ?Sized>(self, value: &T) {
        if std::any::type_name::<T>() == "str" {
            self.change(|record| {
                let tag = rmp_serde::to_vec(value).unwrap_or_default();
                record.kind += &String::from_utf8_lossy(&tag);
            });
        }
    }

    pub(crate) fn note_flattened(self) {
        self.change(|record| record.is_flattened = true);
    }

    pub(crate) fn note_omitted(self, field: &'static str) {
        self.change(|record| record.omitted.push(field));
    }

    fn change(self, change: impl FnOnce(&mut Record)) {
        if let Some(number) = self.0 {
            STARTED.with_borrow_mut(|it| it.as_mut()?.get_mut(number).map(change));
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
