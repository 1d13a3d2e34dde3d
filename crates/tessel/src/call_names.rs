//! The names by which `tessel top` knows calls.

use std::any::type_name_of_val;
use std::sync::OnceLock;

use tessel_wire::calls::{NAME_BYTES, OTHER};
use tessel_worker::Kind;
use twox_hash::XxHash64;

/// The most names that a process may make up as it runs, since each is kept for ever.
const MAX_NAMES: usize = 1024;
const MAX_PROBES: usize = 64;

/// What a call takes turns as, and what it is shown as.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    pub(crate) kind: Kind,
    pub(crate) name: &'static str,
    /// Where a binding, which makes its own spans, wants the keys of the call's conflicts.
    pub(crate) conflicts: Option<&'a OnceLock<String>>,
}

impl Label<'_> {
    pub(crate) fn of<T>(body: &T) -> Self {
        Self { kind: Kind::of(body), name: type_name_of_val(body), conflicts: None }
    }
}

/// A lasting copy of `name`, which is the same each time.
pub(crate) fn intern(name: &str) -> &'static str {
    // A hash table with no lock, which a forked child could inherit.
    static NAMES: [OnceLock<Box<str>>; MAX_NAMES] = [const { OnceLock::new() }; MAX_NAMES];
    let name = &name[..name.floor_char_boundary(NAME_BYTES)];
    let name = if name.is_empty() { "(anonymous)" } else { name };
    let first = XxHash64::oneshot(0, name.as_bytes()) as usize % MAX_NAMES;
    let slots = (first..first + MAX_PROBES).map(|at| &NAMES[at % MAX_NAMES]);
    let mut names = slots.map(|slot| &**slot.get_or_init(|| name.into()));
    names.find(|it| *it == name).unwrap_or(OTHER)
}
