//! Saying which of an ordered map's entries to read.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::layout::{Order, OrderedLayout};
use crate::key::marking::with_marks;
use crate::{Bytes, Dynamic, Error, Result};

/// Some of a [`TOrderedMap`](crate::TOrderedMap)'s entries, in some order.
///
/// Each bound narrows the range. It is a key, and a tuple sorts just before the longer keys that begin with it.
/// In an index it is a value of the first field, or a tuple of the first few, and only those fields are compared.
/// Where the first field is itself a tuple, a tuple of the first few must begin with one.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Range {
    index: Option<String>,
    pub(super) bounds: Vec<(Edge, Result<Dynamic, String>)>,
    pub(super) conversions: Vec<(String, Dynamic, Dynamic)>,
    pub(super) uuids: Option<(Dynamic, Dynamic)>,
    pub(super) is_reverse: bool,
    pub(super) limit: Option<usize>,
    pub(super) bookmark: Option<Bookmark>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Edge {
    Start,
    After,
    Before,
    Through,
    Prefix,
}

/// Where a [page](crate::TOrderedMap::range_page) of a range has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Bookmark(pub(super) Bytes);

impl Range {
    /// Every entry, in the order of the keys.
    pub fn all() -> Self {
        Self::default()
    }

    /// Every entry, in the order of an index. Entries that tie there are in the order of their keys.
    pub fn by(index: &str) -> Self {
        Self { index: Some(index.into()), ..Self::default() }
    }

    /// Leaves out all that is less than `least`.
    pub fn start(self, least: impl Serialize) -> Self {
        self.bound(Edge::Start, &least)
    }

    /// Leaves out `key`, and all that is less.
    pub fn after(self, key: impl Serialize) -> Self {
        self.bound(Edge::After, &key)
    }

    /// Leaves out `key`, and all that is greater.
    pub fn before(self, key: impl Serialize) -> Self {
        self.bound(Edge::Before, &key)
    }

    /// Leaves out all that is greater than `greatest`.
    pub fn through(self, greatest: impl Serialize) -> Self {
        self.bound(Edge::Through, &greatest)
    }

    /// Keeps only what equals `value`.
    pub fn equal(self, value: impl Serialize) -> Self {
        self.start(&value).through(&value)
    }

    /// Keeps only the text or bytes that begin with `start`, or the tuples that begin with its items.
    pub fn prefix(self, start: impl Serialize) -> Self {
        self.bound(Edge::Prefix, &start)
    }

    /// Goes through the same entries from the other end.
    pub fn reverse(self) -> Self {
        Self { is_reverse: !self.is_reverse, ..self }
    }

    /// Stops after `most` entries.
    pub fn limit(self, most: usize) -> Self {
        Self { limit: Some(most), ..self }
    }

    /// Goes on from where a page of this range ended.
    pub fn resume(self, bookmark: Bookmark) -> Self {
        Self { bookmark: Some(bookmark), ..self }
    }

    fn bound(mut self, edge: Edge, key: &impl Serialize) -> Self {
        self.bounds.push((edge, with_marks(key)));
        self
    }

    /// Has a bound that is `given` for this field stand for `converted`. A binding that knows the types of fields
    /// uses it, since only the map knows which fields an index has. If it gives a second form for the same bound, a
    /// search for equal fields finds both.
    #[doc(hidden)]
    pub fn converting(mut self, field: String, given: Dynamic, converted: Dynamic) -> Self {
        self.conversions.push((field, given, converted));
        self
    }

    /// Says where the reader takes text for a UUID, so that it sorts as that UUID's bytes do. `key` is a *pattern*, and
    /// `record` maps fields to patterns. A pattern is true for a UUID, nil for what has none, a list of patterns for a
    /// tuple, or `{"each": pattern}` for a list.
    #[doc(hidden)]
    pub fn with_uuids(self, key: Dynamic, record: Dynamic) -> Self {
        Self { uuids: Some((key, record)), ..self }
    }

    /// The bookmark of a page that ends with `last`. It is a place just beyond that entry, which ends in the
    /// [stamp](Self::stamp). So a client of 0.4, which knows no stamps, goes on from the right place too.
    pub(super) fn bookmark_at(&self, last: &[u8], order: &Order) -> Bookmark {
        let (mut place, stamp) = (last.to_vec(), self.stamp(order));
        if let Some(hash) = place.last_chunk_mut().filter(|_| self.is_reverse && !stamp.is_empty())
        {
            *hash = u64::from_be_bytes(*hash).saturating_sub(1).to_be_bytes();
        }
        place.extend(stamp);
        Bookmark(place.into())
    }

    /// What its bookmarks end with, so that no other order takes them. A field that has been declared a number stays
    /// one, so their count tells an index from what it was. One that has been added may share only its name with another.
    pub(super) fn stamp(&self, order: &Order) -> Vec<u8> {
        let count = (0..order.fields.len()).filter(|&nth| order.is_number(nth)).count() as u64;
        let hash_field = |seed, (nth, name): (usize, &String)| {
            XxHash64::oneshot(seed ^ u64::from(order.is_number(nth)), name.as_bytes())
        };
        let of_fields = if order.is_added {
            order.fields.iter().enumerate().fold(0, hash_field)
        } else {
            count
        };
        // An entry ends with the hash that places its record.
        match of_fields ^ u64::from(order.placing) << u32::BITS {
            0 => Vec::new(),
            stamp => [&stamp.to_be_bytes()[..], &[self.is_reverse.into()]].concat(),
        }
    }

    pub(super) fn order<'a>(&self, layout: &'a OrderedLayout) -> Result<&'a Order> {
        let Some(name) = &self.index else { return Ok(&layout.orders[0]) };
        layout.index(name).map_err(Error::Invalid)
    }
}
