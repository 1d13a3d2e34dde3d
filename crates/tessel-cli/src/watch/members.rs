//! A copy of a collection that the feed keeps up to date, so that `tessel watch` can show each of its states.

use std::collections::{BTreeMap, HashMap, VecDeque};

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use tessel::binding::{self, OrderedLayout, Placing};
use tessel::feed::{Change, Op};
use tessel::{AnyHandle, Attempt, Dynamic, Kind, Tessel, Tx};

use crate::json::{from_json, to_json};
use crate::place::{self, Place, UNORDERED, is_map};

/// The most members that are copied.
const COPIED: usize = 100_000;

pub struct Members {
    /// What `tessel get` showed when the copy was made.
    summary: Value,
    /// How many members are shown.
    shown: usize,
    content: Content,
}

enum Content {
    /// The elements that are shown.
    Array(Vec<Value>),
    /// Each item with its number in the feed, which those of the first copy lack.
    Items(VecDeque<(Option<u64>, Value)>),
    Map(Table),
}

/// A map's entries, by the identities of their keys.
struct Table {
    /// How each of `orders` sorts. The keys go by their hashes unless the map gives them an order.
    sortings: Vec<Option<binding::Order>>,
    entries: HashMap<Vec<u8>, Entry>,
    /// The identities by their ranks, in the order of the keys and then in that of each index.
    orders: Vec<BTreeMap<Vec<u8>, Vec<u8>>>,
}

struct Entry {
    key: Value,
    value: Value,
    ranks: Vec<Vec<u8>>,
}

/// What a snapshot has of a collection.
pub struct Listing {
    kind: Kind,
    shown: usize,
    summary: Value,
    layout: Option<OrderedLayout>,
}

pub fn is_collection(kind: Kind) -> bool {
    is_map(kind)
        || place::is_array(kind)
        || matches!(kind, Kind::Bag | Kind::BoundedBag | Kind::Queue)
}

impl Listing {
    pub async fn of(tx: &Tx, collection: &AnyHandle, limit: Option<usize>) -> Attempt<Self> {
        let kind = collection.kind();
        let shown = place::shown_members(kind, limit);
        let listed = if place::is_array(kind) { shown } else { COPIED };
        let summary = Place::Variable(collection.clone()).content(tx, Some(listed)).await?;
        let layout = match kind {
            Kind::OrderedMap => {
                OrderedLayout::stored_in(&binding::read(tx, collection.id().key()).await?)
            }
            _ => None,
        };
        Ok(Self { kind, shown, summary, layout })
    }
}

impl Members {
    pub fn new(
        Listing { kind, shown, mut summary, layout }: Listing,
        tessel: &Tessel,
    ) -> Result<Self> {
        let all: Vec<Value> = serde_json::from_value(summary["first"].take())?;
        if place::is_array(kind) {
            return Ok(Self { summary, shown, content: Content::Array(all) });
        }
        ensure!(summary["length"] == all.len(), "the collection has over {COPIED} members");
        if !is_map(kind) {
            let items = all.into_iter().map(|item| (None, item)).collect();
            return Ok(Self { summary, shown, content: Content::Items(items) });
        }
        let mut sortings =
            layout.map_or(vec![None], |it| it.orders.into_iter().map(Some).collect());
        sortings[0].take_if(|_| summary.get(UNORDERED).is_some());
        sortings.retain(|it| {
            it.as_ref().is_none_or(|it| summary["indexes"][&it.name].get(UNORDERED).is_none())
        });
        let orders = vec![BTreeMap::new(); sortings.len()];
        let mut table = Table { sortings, entries: HashMap::new(), orders };
        let parse = |json: &Value| from_json(tessel, json).map_err(|why| anyhow!("{why}"));
        for entry in all {
            let key = Placing::of(tessel.cluster(), &parse(&entry[0])?)?;
            table.insert(&key, &parse(&entry[1])?)?;
        }
        Ok(Self { summary, shown, content: Content::Map(table) })
    }

    pub fn apply(&mut self, change: &Change, tessel: &Tessel) -> tessel::Result<()> {
        let (number, value) = (change.key.as_u64(), to_json(&change.value));
        match (&mut self.content, change.op) {
            (Content::Array(elements), Op::Set) => {
                if let Some(element) = number.and_then(|it| elements.get_mut(it as usize)) {
                    *element = value;
                }
            }
            (Content::Items(items), Op::Put) => {
                items.insert(items.partition_point(|it| it.0 <= number), (number, value));
            }
            (Content::Items(items), Op::Take) => {
                let numbered = items.binary_search_by_key(&number, |it| it.0).ok();
                let at = numbered.or_else(|| items.iter().position(|it| it.1 == value));
                at.and_then(|at| items.remove(at));
            }
            (Content::Map(table), Op::Set | Op::Remove) => {
                table.apply(&Placing::of(tessel.cluster(), &change.key)?, change)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// What `tessel get` would show.
    pub fn summary(&self) -> Value {
        let (mut summary, shown) = (self.summary.clone(), self.shown);
        summary["first"] = match &self.content {
            Content::Array(elements) => elements.clone().into(),
            Content::Items(items) => {
                summary["length"] = items.len().into();
                items.iter().take(shown).map(|it| it.1.clone()).collect()
            }
            Content::Map(table) => {
                summary["length"] = table.entries.len().into();
                for (nth, index) in table.sortings.iter().enumerate().skip(1) {
                    let Some(index) = index else { continue };
                    let keys = table.in_order(nth).take(shown).map(|it| it.key.clone());
                    summary["indexes"][&index.name]["first_keys"] = keys.collect();
                }
                table.in_order(0).take(shown).map(|it| json!([it.key, it.value])).collect()
            }
        };
        summary
    }
}

impl Table {
    fn apply(&mut self, key: &Placing, change: &Change) -> tessel::Result<()> {
        if let Some((field, entry)) =
            change.field.as_ref().zip(self.entries.get_mut(key.identity.bytes()))
        {
            entry.value.get_mut(field).into_iter().for_each(|it| *it = to_json(&change.value));
            return Ok(());
        }
        if let Some(Entry { ranks, .. }) = self.entries.remove(key.identity.bytes()) {
            self.orders.iter_mut().zip(&ranks).for_each(|(order, rank)| _ = order.remove(rank));
        }
        if change.op == Op::Set { self.insert(key, &change.value) } else { Ok(()) }
    }

    fn insert(&mut self, key: &Placing, value: &Dynamic) -> tessel::Result<()> {
        let identity = key.identity.bytes().to_vec();
        let rank = |sorting: &Option<binding::Order>| match sorting {
            Some(order) => Ok(order.entry_for(&key.key, key.index, value)?.1.to_vec()),
            None => Ok([&key.index.to_be_bytes(), &identity[..]].concat()),
        };
        let ranks: Vec<_> = self.sortings.iter().map(rank).collect::<tessel::Result<_>>()?;
        for (order, rank) in self.orders.iter_mut().zip(&ranks) {
            order.insert(rank.clone(), identity.clone());
        }
        self.entries
            .insert(identity, Entry { key: to_json(&key.key), value: to_json(value), ranks });
        Ok(())
    }

    fn in_order(&self, nth: usize) -> impl Iterator<Item = &Entry> {
        self.orders[nth].values().map(|identity| &self.entries[identity])
    }
}
