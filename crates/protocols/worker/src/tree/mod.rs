//! Sorted sets of byte strings, each kept as a B+ tree in the cells of one record table. The library builds
//! ordered maps and their indexes from them.
//!
//! The design follows "A practical scalable distributed B-tree" (Aguilera, Golab and Shah, 2008). Hosts know
//! nothing of it. They see ordinary reads and writes of cells.
//!
//! - The [pages](page) of each level divide all entries among them, with no gap or overlap. Each page says
//!   which level and span it has, and a page that leaves its tree is emptied. So any stored leaf whose span
//!   has an entry is the right leaf, however it was found. Inner pages only guide the search, and are
//!   [cached](access) outside transactions.
//! - An entry is in its leaf, or else in exactly one [inbox] that its leaf lists. Edits of an inbox
//!   do not conflict with each other.
//! - A [range read](range) relies on every leaf and inbox that overlaps the span which it reports. Any
//!   [edit] in that span changes one of those, so there are no phantoms.
//! - A page that splits or merges changes in the same commit as its parent, which that commit has read.

mod access;
mod edit;
mod inbox;
mod page;
mod range;
mod shape;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::{Key, Value, VarId};

pub(crate) use self::access::Cache;
pub use self::edit::{Edit, Plan};
use self::page::Page;
pub use self::page::{ENTRY_BYTES, Entry, Span, landmark};
pub(crate) use self::range::RangeRead;
pub use self::shape::build;
use crate::small_map::SmallMap;

/// What one attempt knows of trees, besides what is in its view.
#[derive(Default)]
pub(crate) struct Notes {
    /// The trees that it has used.
    pub trees: BTreeSet<VarId>,
    pub ranges: Vec<RangeRead>,
    /// The entries that it has inserted or removed, in any branch.
    pub edited: FxHashSet<Entry>,
    pub has_removed: bool,
    /// The [epochs](crate::epochs) that it has named, by their record tables.
    pub epochs: SmallMap<VarId, tessel_wire::Bounds>,
    /// The pages that it has fetched without relying on them.
    pub glimpsed: FxHashMap<Key, Value>,
    /// The value that each page was last decoded from or encoded to, with that page.
    decoded: Mutex<FxHashMap<Key, (Value, Arc<Page>)>>,
    /// What a host has said is in each inbox, by the inbox's label.
    listed: FxHashMap<Key, inbox::Listed>,
    /// How many numbers it has drawn for new pages and inboxes.
    drawn: u64,
    /// Whether it has tried to rotate an inbox in a transaction apart.
    has_run_errand: bool,
}
