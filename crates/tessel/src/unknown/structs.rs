//! Which structs a value is made of, as it is serialized.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::key::marking::Marked;

/// The fields that were written, by the name of their struct.
type Structs = BTreeMap<&'static str, BTreeSet<&'static str>>;

thread_local! {
    /// It is set only while [`structs_in`] runs.
    static WRITTEN: RefCell<Option<Structs>> = const { RefCell::new(None) };
}

pub(super) fn structs_in(value: &impl Serialize) -> Structs {
    let outer = WRITTEN.replace(Some(Structs::new()));
    _ = rmp_serde::encode::write_named(&mut std::io::sink(), &Marked::<_, false>(value));
    WRITTEN.replace(outer).unwrap_or_default()
}

/// The serializer calls this as it starts a struct, and again for each field.
pub(crate) fn note_written(name: &'static str, field: Option<&'static str>) {
    WRITTEN.with_borrow_mut(|written| {
        written.iter_mut().for_each(|it| it.entry(name).or_default().extend(field));
    });
}
