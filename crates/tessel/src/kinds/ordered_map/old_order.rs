//! Ranges of a map that has the [order of release 0.3](Collation::V0_3). One answers only where that order is the
//! order of its values, and is otherwise refused until the map has been [rebuilt](super::alter).
//!
//! Only a *doubtful* value can be out of place: an unusual time, a negative wide integer, or text in an index that
//! may be a decimal. A range reads the whole order to find out, unless that is known to have no such value:
//!
//! - Each commit that adds or removes a doubtful entry raises a counter of its tree.
//! - A connection remembers the orders that it has found with no doubtful entry while their counters were zero.
//!
//! Clients of 0.4 do not raise the counters, so a range also looks at the entries that it finds.
//!
//! A wide integer is 16 bytes, as a UUID is. Only the reader's types tell them apart, so it decodes a few such entries.

use std::any::type_name;
use std::collections::{BTreeSet, HashMap, HashSet};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Shape, VarId};
use tessel_worker::tree::{Edit, Entry, Span};

use super::layout::{Order, OrderedLayout, hash_in};
use super::range::Range;
use super::search::{Search, cells_of};
use crate::key::listed::Extent;
use crate::key::marking::marked;
use crate::key::sorting::{Collation, is_number, read_form};
use crate::key::{spellings, wide};
use crate::kinds::record_map::layout::RecordLayout;
use crate::{AnyHandle, Attempt, Dynamic, Error, Result, TRecordMap, Tx, exact};

const REMEDY: &str = "run `tessel rebuild` with its name or id";

/// The orders that have been found with no doubtful entry, by their first trees and their readers' types.
pub(crate) type Undoubted = HashMap<(VarId, &'static str), Sixteens>;

/// What a reader makes of the values of 16 bytes in an order.
#[derive(Clone, Default)]
pub(crate) struct Sixteens {
    /// The path to each that it has decoded, with its first bit. One stands for all that have the same.
    seen: BTreeSet<(Vec<usize>, bool)>,
    has_integers: bool,
    has_negative: bool,
}

impl Sixteens {
    /// Decodes those of `entries` that have such a value where none has been seen.
    async fn learn<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
        &mut self,
        tx: &Tx,
        (map, order, tables, records): (&AnyHandle, &Order, &RecordLayout, &TRecordMap<K, V>),
        entries: &[Entry],
    ) -> Attempt<()> {
        if exact::is_untyped::<K>() && exact::is_untyped::<V>() {
            return Ok(());
        }
        let is_new = |entry: &&Entry| {
            let before = self.seen.len();
            let mut note = |path: &[usize], bit| _ = self.seen.insert((path.into(), bit));
            wide::each_place(&order.values_in(entry).into(), &[], &mut note);
            self.seen.len() > before
        };
        let samples = Vec::from_iter(entries.iter().filter(is_new).cloned());
        if samples.is_empty() {
            return Ok(());
        }
        let samples = records.entries_at(tx, &cells_of(tables, &samples), None).await?;
        for (key, record) in tx.typed_keys::<K, V>(map, samples, Extent::Part).await? {
            let record = if order.fields.is_empty() { Dynamic::Nil } else { marked(&record)? };
            let fields = order.fields.iter().map(|name| record[&name[..]].clone());
            let values = fields.chain([marked(&key)?]).collect();
            self.has_integers |= wide::has_any(&values);
            self.has_negative |= wide::has_negative(&values);
        }
        Ok(())
    }
}

/// The first `most` entries of a range of `map`.
pub(super) async fn search<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
    tx: &Tx,
    (map, layout, tables): (&AnyHandle, &OrderedLayout, &RecordLayout),
    records: &TRecordMap<K, V>,
    range: &Range,
    most: usize,
) -> Attempt<Vec<Entry>> {
    let (id, order) = (map.id(), range.order(layout)?);
    let refusal = |why: &str| {
        let what = match &order.name[..] {
            "" => "its keys do".into(),
            name => format!("its index `{name}` does"),
        };
        Error::Invalid(format!(
            "{id} has the order of release 0.3, in which {what} not sort by value; {why}"
        ))
    };
    let mut range = range.clone();
    for bound in range.bounds.iter_mut().filter_map(|(_, bound)| bound.as_mut().ok()) {
        if wide::has_negative(bound) {
            return Err(refusal(super::alter::COPY_INTEGERS).into());
        }
        let marked = bound.clone();
        wide::settle(Collation::V0_3, &marked, bound);
        *bound = spellings::as_in_0_3(bound);
    }
    // Wherever the range answers, the stored entries have the present forms. So its bounds must have those too.
    let present = layout.with_numbers(&[]);
    let find = async |sixteens: &Sixteens| {
        let mut range = range.clone();
        let bounds = range.bounds.iter_mut().filter_map(|(_, bound)| bound.as_mut().ok());
        bounds.filter(|_| sixteens.has_integers).for_each(|it| *it = wide::with_bytes(it));
        let search = Search::new(&range, &present).map_err(|why| match why {
            Error::Invalid(why) => {
                Error::Invalid(format!("{why}; {id} has the order of release 0.3, so {REMEDY}"))
            }
            other => other,
        })?;
        search.without_aliases().run(tx, tables, most).await
    };
    let counters = Vec::from_iter(order.trees.iter().map(|tree| tree.at(Shape::TURNOVER)));
    let is_unmarked = tx.core.count_many(&counters).await?.iter().all(|&count| count == 0);
    let (known, reader) = (&tx.directories.undoubted, (order.trees[0], type_name::<(K, V)>()));
    let remembered = known.lock().get(&reader).filter(|_| is_unmarked).cloned();
    if let Some(mut sixteens) = remembered {
        let (found, seen) = (find(&sixteens).await?, sixteens.seen.len());
        sixteens.learn(tx, (map, order, tables, records), &found).await?;
        if sixteens.seen.len() == seen && !found.iter().any(|entry| order.is_doubtful(entry)) {
            return Ok(found);
        }
    }
    known.lock().remove(&reader);
    let all = tx.core.range(&order.trees, Span::all(), false, usize::MAX).await?;
    let mut sixteens = Sixteens::default();
    sixteens.learn(tx, (map, order, tables, records), &all).await?;
    if sixteens.has_negative {
        return Err(refusal(super::alter::COPY_INTEGERS).into());
    }
    let found = find(&sixteens).await?;
    if !all.iter().any(|entry| order.is_doubtful(entry)) {
        // An empty order has shown nothing of its reader's types.
        known.lock().extend((is_unmarked && !all.is_empty()).then_some((reader, sixteens)));
        return Ok(found);
    }
    range.bookmark = None;
    match disorder(layout, &range, &all)? {
        Some(why) => Err(refusal(why).into()),
        None => Ok(found),
    }
}

/// What to do if `all` the entries of a range's order are not sorted by value, or are not bounded by value.
fn disorder(layout: &OrderedLayout, range: &Range, all: &[Entry]) -> Result<Option<&'static str>> {
    let order = range.order(layout)?;
    let rows = Vec::from_iter(all.iter().map(|entry| order.values_in(entry)));
    if rows.iter().flatten().any(wide::may_be_negative) {
        return Ok(Some(super::alter::COPY_INTEGERS));
    }
    if rows.iter().flatten().any(has_misplaced_time) {
        return Ok(Some(REMEDY));
    }
    let fields = order.fields.iter().enumerate();
    let numbers = fields.filter(|&(nth, _)| rows.iter().all(|row| is_number(&row[nth])));
    let numbers = Vec::from_iter(numbers.map(|(_, name)| name.clone()));
    // A bound that is no number, or a prefix of text, shows that its field is text.
    let without = |text: &String| Vec::from_iter(numbers.iter().filter(|&it| it != text).cloned());
    let readings = [numbers.clone()].into_iter().chain(numbers.iter().map(without));
    let mut readings = readings.map(|it| layout.with_numbers(&it));
    let Some(as_numbers) = readings.find(|it| Search::new(range, it).is_ok()) else {
        return Ok(None);
    };
    let entry_for = |(row, entry): (&Vec<Dynamic>, &Entry)| {
        let fields = order.fields.iter().map(|name| name.as_str().into()).zip(row.clone());
        let (key, record) = (&row[row.len() - 1], Dynamic::Map(fields.collect()));
        Ok(range.order(&as_numbers)?.entry_for(key, hash_in(entry), &record)?.1)
    };
    let by_value = rows.iter().zip(all).map(entry_for).collect::<Result<Vec<_>>>()?;
    let as_text = layout.with_numbers(&[]);
    let (given, wanted) = (Search::new(range, &as_text)?, Search::new(range, &as_numbers)?);
    let has_same = all.iter().zip(&by_value).all(|(old, new)| given.has(old) == wanted.has(new));
    Ok((!has_same || !by_value.is_sorted()).then_some(REMEDY))
}

fn has_misplaced_time(value: &Dynamic) -> bool {
    match (value, value.as_str()) {
        (Dynamic::Array(items), _) => items.iter().any(has_misplaced_time),
        (_, Some(text)) => {
            let [old, new] = [Collation::V0_3, Collation::V0_4].map(|it| it.time(text));
            old.as_deref().unwrap_or(text) != new.as_deref().unwrap_or(text)
        }
        _ => false,
    }
}

impl Order {
    /// The indexed fields in an entry of the old order, and then its key. Each time is spelled as it sorts.
    pub(super) fn values_in(&self, entry: &Entry) -> Vec<Dynamic> {
        let mut form = &entry[..];
        let mut values = match self.fields.len() {
            0 => Vec::new(),
            1 => vec![read_form(&mut form)],
            _ => read_form(&mut form).try_into().unwrap_or_default(),
        };
        values.resize(self.fields.len(), Dynamic::Nil);
        values.push(read_form(&mut form));
        values
    }

    fn is_doubtful(&self, entry: &Entry) -> bool {
        let values = self.values_in(entry);
        values[..self.fields.len()].iter().any(|field| field.is_str() && is_number(field))
            || values.iter().any(|it| has_misplaced_time(it) || wide::may_be_negative(it))
    }
}

impl OrderedLayout {
    /// The trees of the old order in which these edits add or remove a doubtful entry. `negatives` has the entries that
    /// their writer knows to have a negative wide integer.
    pub(super) fn doubted_by(&self, edits: &[Edit], negatives: &HashSet<Entry>) -> Vec<VarId> {
        let old = self.orders.iter().filter(|order| order.collation == Collation::V0_3);
        let of_order = |order: &Order| {
            let is_doubtful = |it: &&Edit| {
                order.trees.contains(&it.tree)
                    && (order.is_doubtful(&it.entry) || negatives.contains(&it.entry))
            };
            Vec::from_iter(edits.iter().filter(is_doubtful).map(|it| it.tree))
        };
        old.flat_map(of_order).collect()
    }
}
