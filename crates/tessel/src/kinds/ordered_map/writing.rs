//! Changing an ordered map's records and its trees together.
//!
//! All that a change needs is read first. The records and the trees are then written with no wait between them, so
//! neither a joined future nor a commit ever sees one without the other.

use std::borrow::Borrow;
use std::collections::HashSet;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::VarId;
use tessel_worker::tree::{Edit, Entry};

use super::TOrderedMap;
use super::layout::OrderedLayout;
use super::range::marked;
use crate::kinds::record_map::slot::Slot;
use crate::{AnyMap, Attempt, Dynamic, Result, Tx};

/// A key, and what is to become of its record.
struct Change {
    hash: u64,
    key: Dynamic,
    /// The new record's entries in the trees. A removal has none.
    entries: Vec<(VarId, Entry)>,
}

impl Change {
    /// The edits that it makes, if the key has this record now.
    fn edits(&self, layout: &OrderedLayout, old: Option<&Dynamic>) -> Result<Vec<Edit>> {
        let old = old.map(|record| layout.entries_for(&self.key, self.hash, record));
        let old = old.transpose()?.unwrap_or_default();
        let gone =
            old.iter().filter(|it| !self.entries.contains(it)).map(|it| edit(it.clone(), true));
        let come =
            self.entries.iter().filter(|it| !old.contains(it)).map(|it| edit(it.clone(), false));
        Ok(gone.chain(come).collect())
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
        let (layout, records) = self.open(tx).await?;
        let tables = tx.layout_of(&records.erase()).await?;
        let (mut slots, mut changes) = (Vec::new(), Vec::new());
        for &(key, new) in entries {
            let key = marked(key, tx.welcome.cluster)?;
            let slot = Slot::new(tx, self.id(), tables.clone(), &key)?;
            let entries =
                new.map(|it| layout.entries_for(&key, slot.hash(), &records.untyped(tx, it)?));
            changes.push(Change {
                hash: slot.hash(),
                key,
                entries: entries.transpose()?.unwrap_or_default(),
            });
            slots.push(slot);
        }
        if let ([slot], [change]) = (&slots[..], &changes[..]) {
            tx.core.look_ahead(&slot.cells()?, &change.likely_edits(&layout)?).await?;
        }
        Slot::read_all(tx, &slots).await?;
        let plan = tx.listing("`TOrderedMap::insert`", || async {
            let (mut edits, mut hashes) = (Vec::new(), HashSet::new());
            // Only the last change of each key reaches the trees.
            for (change, slot) in
                changes.iter().zip(&slots).rev().filter(|it| hashes.insert(it.0.hash))
            {
                edits.append(&mut change.edits(&layout, slot.reload()?.record()?.as_ref())?);
            }
            Ok(tx.core.plan_edits(edits).await?)
        });
        let plan = plan.await?;
        tx.all_or_nothing(|| {
            let exchange = |(slot, &(_, new)): (&Slot, &(_, Option<&V>))| {
                records.exchange(tx, slot, slot.reload()?, new)
            };
            let old = slots.iter().zip(entries).map(exchange).collect::<Attempt<_>>()?;
            Ok(tx.core.apply_plan(plan).map(|()| old)?)
        })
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
        self.open(tx).await?.1.part_count(tx).await
    }
}
