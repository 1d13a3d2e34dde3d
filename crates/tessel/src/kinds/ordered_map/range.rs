//! Saying which of an ordered map's entries to read.

use serde::{Deserialize, Serialize};
use tessel_wire::ClusterId;
use tessel_worker::tree::Span;

use super::layout::{Order, OrderedLayout};
use crate::key::marking::Marked;
use crate::key::sorting::{prefix_form, sort_form};
use crate::{Bytes, Dynamic, Error, Result, value};

/// Some of a [`TOrderedMap`](crate::TOrderedMap)'s entries, in some order.
///
/// Each bound narrows the range. It is a key, and a tuple sorts just before the longer keys that begin with it.
/// In an index it is a value of the first field, or a tuple of the first few, and only those fields are compared.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Range {
    index: Option<String>,
    bounds: Vec<(Edge, Result<Dynamic, String>)>,
    pub(super) is_reverse: bool,
    pub(super) limit: Option<usize>,
    bookmark: Option<Bookmark>,
}

#[derive(Clone, Copy, Debug)]
enum Edge {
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
        let key = rmp_serde::to_vec_named(&Marked::<_, true>(key)).map_err(|why| why.to_string());
        self.bounds.push((edge, key.and_then(|bytes| value::parse(&bytes[..].into()))));
        self
    }

    /// The order that it is in, and its span of that order's trees.
    pub(super) fn within<'a>(&self, layout: &'a OrderedLayout) -> Result<(&'a Order, Span)> {
        let (order, mut span) = (self.order(layout)?, Span::all());
        for (edge, key) in &self.bounds {
            let mut key = key.clone().map_err(Error::Unencodable)?;
            if order.fields.len() > 1 && !is_tuple(&key) {
                key = vec![key].into();
            }
            let is_prefix = order.fields.len() > 1 || matches!(edge, Edge::Prefix);
            let form = if is_prefix { prefix_form(&key) } else { sort_form(&key) };
            let Span { start, end } = Span::of_prefix(&form?);
            let allowed = match edge {
                Edge::Start => Span { start, ..Span::all() },
                Edge::After => Span { start: end, ..Span::all() },
                Edge::Before => Span { end: start, ..Span::all() },
                Edge::Through => Span { end, ..Span::all() },
                Edge::Prefix => Span { start, end },
            };
            span = Span { start: span.start.max(allowed.start), end: span.end.min(allowed.end) };
        }
        self.bookmark.iter().for_each(|Bookmark(last)| span.skip_through(last, self.is_reverse));
        Ok((order, span))
    }

    fn order<'a>(&self, OrderedLayout { orders, .. }: &'a OrderedLayout) -> Result<&'a Order> {
        let Some(name) = &self.index else { return Ok(&orders[0]) };
        orders[1..].iter().find(|order| order.name == *name).ok_or_else(|| {
            let names = Vec::from_iter(orders[1..].iter().map(|order| &order.name));
            Error::Invalid(format!("the map has no index `{name}`; its indexes are {names:?}"))
        })
    }
}

/// A time is an array too, but it starts with a mark.
fn is_tuple(key: &Dynamic) -> bool {
    key.is_array() && !key[0].is_ext()
}

/// A key with its marks.
pub(super) fn marked(key: &impl Serialize, cluster: ClusterId) -> Result<Dynamic> {
    value::parse(&value::encode(&Marked::<_, true>(key), cluster)?).map_err(Error::Unencodable)
}
