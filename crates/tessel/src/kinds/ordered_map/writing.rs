//! Changing an ordered map's records and its trees together.
//!
//! All that a change needs is read first. The records and the trees are then written with no wait between them, so
//! neither a joined future nor a commit ever sees one without the other.

use std::borrow::Borrow;
use std::collections::HashSet;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Shape, Value, VarId};
use tessel_worker::tree::{Edit, Entry};

use super::TOrderedMap;
use super::layout::OrderedLayout;
use super::whole::WholeLayout;
use crate::key::marking::marked;
use crate::key::sorting::Collation;
use crate::key::wide;
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::record_map::slot::Slot;
use crate::{AnyMap, Attempt, Dynamic, Error, Result, Tx, exact, value};

/// A key, and what is to become of its record.
struct Change {
    hash: u64,
    key: Dynamic,
    /// The new record's one encoding, and what is stored of that. Its entries in the trees come from the latter.
    record: Option<(Value, Dynamic)>,
    /// The new record's entries in the trees. A removal has none.
    entries: Vec<(VarId, Entry)>,
    /// Whether an indexed field has a negative wide integer.
    has_negative: bool,
}

impl Change {
    fn new<V>(tx: &Tx, layout: &OrderedLayout, slot: &Slot, new: Option<&V>) -> Result<Self>
    where
        V: Serialize + DeserializeOwned,
    {
        let (hash, key, collation) =
            (slot.hash(), slot.key().place.key.clone(), layout.orders[0].collation);
        // Only its marks show that a key has a part with no order.
        slot.key().marked.iter().try_for_each(|key| collation.write(key, &mut Entry::new()))?;
        let Some(new) = new else {
            return Ok(Self { hash, key, record: None, entries: Vec::new(), has_negative: false });
        };
        let encoded = tx.encode(new)?;
        let mut record = value::decode(&encoded, layout.records)?;
        let mut has_negative = false;
        if let Dynamic::Map(fields) = &mut record
            && layout.all_orders().any(|order| !order.fields.is_empty())
            && !exact::is_untyped::<V>()
        {
            let marked = marked(new)?;
            let indexed = || layout.all_orders().flat_map(|order| &order.fields);
            for (name, field) in fields {
                if let Some(name) = indexed().find(|it| name.as_str() == Some(it)) {
                    layout.check_wide_integers(&marked[&name[..]])?;
                    has_negative |= wide::has_negative(&marked[&name[..]]);
                    wide::settle(collation, &marked[&name[..]], field);
                }
            }
        }
        let entries = layout.entries_for(&key, hash, &record)?;
        if let Some(twins) = &layout.twins {
            twins.entries_for(&slot.within(&twins.tables)?, &record)?;
        }
        Ok(Self { hash, key, record: Some((encoded, record)), entries, has_negative })
    }

    /// The edits that it makes, if the key has this record now.
    fn edits(&self, layout: &OrderedLayout, old: Option<&Dynamic>) -> Result<Vec<Edit>> {
        let old = old.map(|record| layout.entries_of(&self.key, self.hash, record));
        Ok(edits_between(&old.transpose()?.unwrap_or_default(), &self.entries))
    }

    /// The edits that can be foreseen before the old record has been read.
    fn likely_edits(&self, layout: &OrderedLayout) -> Result<Vec<Edit>> {
        match self.entries[..] {
            [] => Ok(vec![edit(
                layout.orders[0].entry_for(&self.key, self.hash, &Dynamic::Nil)?,
                true,
            )]),
            _ => self.edits(layout, None),
        }
    }
}

impl OrderedLayout {
    /// Has hosts refuse a change to this slot, unless the map still has this layout.
    pub(super) fn name_epoch(&self, tx: &Tx, slot: &Slot) -> Attempt<()> {
        if self.epoch == 0 { Ok(()) } else { Ok(tx.core.name_epoch(slot.table(), self.epoch)?) }
    }

    /// A wide integer has one form in the order of release 0.3, and another in the present one.
    fn check_wide_integers(&self, marked: &Dynamic) -> Result<()> {
        let has_both = self.orders[0].collation == Collation::V0_3 && self.published().is_some();
        if has_both && wide::has_any(marked) {
            let why = "a map of release 0.3 cannot sort by an `i128` or a `u128` while it is being rebuilt";
            return Err(Error::Invalid(why.into()));
        }
        Ok(())
    }
}

/// The edits that replace a record's `old` entries with its `new` ones.
pub(super) fn edits_between(old: &[(VarId, Entry)], new: &[(VarId, Entry)]) -> Vec<Edit> {
    let gone = old.iter().filter(|it| !new.contains(it)).map(|it| edit(it.clone(), true));
    let come = new.iter().filter(|it| !old.contains(it)).map(|it| edit(it.clone(), false));
    gone.chain(come).collect()
}

fn edit((tree, entry): (VarId, Entry), is_removal: bool) -> Edit {
    Edit { tree, entry, is_removal }
}

impl<K, V: Serialize + DeserializeOwned> TOrderedMap<K, V> {
    /// Sets or removes some records in order, and returns the one that each replaces.
    pub(super) async fn replace(
        &self,
        tx: &Tx,
        entries: &[(&impl Serialize, Option<&V>)],
    ) -> Attempt<Vec<Option<V>>> {
        let layout = tx.whole_layout_of(&self.any).await?;
        let old = self.replace_by(tx, &layout, entries).await;
        tx.unless_outdated(&self.any, &layout, old).await
    }

    async fn replace_by(
        &self,
        tx: &Tx,
        layout: &WholeLayout,
        entries: &[(&impl Serialize, Option<&V>)],
    ) -> Attempt<Vec<Option<V>>> {
        let records = self.records::<Dynamic, V>(layout);
        let keys = layout.keys(&Vec::from_iter(entries.iter().map(|it| it.0)))?;
        let slots = Slot::all_to_write(tx, records.tables(tx).await?, &keys).await?;
        let changes =
            slots.iter().zip(entries).map(|(slot, it)| Change::new(tx, layout, slot, it.1));
        let changes = changes.collect::<Result<Vec<_>>>()?;
        let mut negatives = HashSet::new();
        if layout.orders[0].collation == Collation::V0_3 {
            for (change, (key, _)) in changes.iter().zip(entries) {
                layout.check_wide_integers(&marked(key)?)?;
                if change.has_negative || wide::has_negative(&marked(key)?) {
                    negatives.extend(change.entries.iter().map(|it| it.1.clone()));
                }
            }
        }
        if let ([slot], [change]) = (&slots[..], &changes[..]) {
            tx.core.look_ahead(&slot.cells()?, &change.likely_edits(layout)?).await?;
        }
        Slot::read_all(tx, &slots).await?;
        let plan = tx.listing("`TOrderedMap::insert`", || async {
            let (mut edits, mut hashes) = (Vec::new(), HashSet::new());
            // Only the last change of each key reaches the trees.
            for (change, slot) in
                changes.iter().zip(&slots).rev().filter(|it| hashes.insert(it.0.hash))
            {
                edits.append(&mut change.edits(layout, slot.reload()?.record()?.as_ref())?);
            }
            let doubted = layout.doubted_by(&edits, &negatives);
            Ok((tx.core.plan_edits(edits, |tree| layout.is_building(tree)).await?, doubted))
        });
        let (plan, doubted) = plan.await?;
        for slot in &slots {
            if slot.is_outdated()? {
                return Box::pin(self.replace(tx, entries)).await;
            }
        }
        let old = tx.all_or_nothing(|| {
            slots.iter().try_for_each(|slot| layout.name_epoch(tx, slot))?;
            let mut old = Vec::with_capacity(slots.len());
            for ((slot, change), &(_, new)) in slots.iter().zip(changes).zip(entries) {
                // The old record is decoded first, so that a write which would drop its fields is refused.
                let loaded = slot.reload()?;
                old.push(records.record_of(tx, &loaded)?);
                if let Some((new, (encoded, _))) = new.zip(change.record.as_ref()) {
                    tx.refuse_losses::<V>(new, encoded)?;
                }
                slot.replace(loaded, change.record.map(|(_, record)| record))?;
            }
            doubted.iter().try_for_each(|tree| tx.core.add(tree.at(Shape::TURNOVER), 1))?;
            Ok(tx.core.apply_plan(plan).map(|()| old)?)
        })?;
        if let Some(twins) = &layout.twins {
            Box::pin(twins.follow(tx, &slots)).await?;
        }
        Ok(old)
    }
}

impl<K, V: Serialize + DeserializeOwned> AnyMap for TOrderedMap<K, V> {
    type Key = K;
    type Value = V;
    const INSERTS_CONFLICT: bool = true;

    fn replace_many(
        &self,
        tx: &Tx,
        entries: &[(impl Serialize, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TOrderedMap::insert_many`", async move {
            let entries =
                Vec::from_iter(entries.iter().map(|(key, new)| (key, Some(new.borrow()))));
            Box::pin(self.replace(tx, &entries)).await
        })
    }

    async fn part_count(&self, tx: &Tx) -> Attempt<usize> {
        Ok(tx.whole_layout_of(&self.any).await?.tables.parts.len())
    }

    async fn partitions(&self, tx: &Tx) -> Attempt<Option<Arc<RecordLayout>>> {
        let tables = tx.whole_layout_of(&self.any).await?.tables.clone();
        Ok(Some(tables).filter(|it| it.prefix_len > 0))
    }
}
