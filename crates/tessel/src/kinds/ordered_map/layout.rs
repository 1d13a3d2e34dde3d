//! How an ordered map is stored. `docs/values.md` specifies it, and a restore rebuilds the trees by it too.
//!
//! The entries are in a record map. Beside each of its parts there is one [tree](tessel_worker::tree) for each
//! *order*: that of the keys, and that of each index. A tree's entry for a record is the sort form of the indexed
//! fields if there are any, then that of the key, and then the key's hash, which leads to the record.

use tessel_wire::{Value, VarId};
use tessel_worker::tree::Entry;

use crate::key::sorting::{SORTED_BYTES, sort_form};
use crate::kinds::spread::place_of;
use crate::{Dynamic, Error, Id, Kind, Result, binding};

/// What an ordered map's own variable holds. It never changes.
#[derive(Debug, PartialEq)]
pub struct OrderedLayout {
    /// The record map that has the entries.
    pub records: Id,
    /// The order of the keys, and then the indexes.
    pub orders: Vec<Order>,
}

/// One order of a map's entries.
#[derive(Debug, PartialEq)]
pub struct Order {
    /// The index's name. That of the keys is empty.
    pub name: String,
    /// The fields that the index sorts by. That of the keys has none.
    pub fields: Vec<String>,
    /// The tables that the trees are in, of which there is at least one.
    pub trees: Vec<VarId>,
}

impl OrderedLayout {
    /// The layout that `value` holds, if it holds one.
    pub fn stored_in(value: &Value) -> Option<Self> {
        type Stored = (String, Vec<String>, Vec<Dynamic>);
        let (records, orders): (Dynamic, Vec<Stored>) = crate::value::parse(value).ok()?;
        let order = |(name, fields, trees): Stored| {
            let trees = trees.iter().map(|tree| Some(binding::unheld(tree)?.id().var));
            let trees = trees.collect::<Option<Vec<_>>>().filter(|trees| !trees.is_empty())?;
            Some(Order { name, fields, trees })
        };
        let records =
            Some(binding::unheld(&records)?.id()).filter(|id| id.kind == Kind::RecordMap)?;
        let orders = orders.into_iter().map(order).collect::<Option<Vec<_>>>()?;
        (!orders.is_empty()).then_some(Self { records, orders })
    }

    /// The entry that a record has in each order, with its tree. `hash` is that of its key.
    pub fn entries_for(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
    ) -> Result<Vec<(VarId, Entry)>> {
        self.orders.iter().map(|order| order.entry_for(key, hash, record)).collect()
    }
}

impl Order {
    pub(super) fn entry_for(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
    ) -> Result<(VarId, Entry)> {
        let mut entry = match &self.fields[..] {
            [] => Entry::new(),
            _ => self.indexed(record).and_then(|fields| short_form(&fields)).map_err(|why| {
                Error::Invalid(format!("the index `{}` cannot have this record: {why}", self.name))
            })?,
        };
        entry.extend_from_slice(&short_form(key)?);
        entry.extend_from_slice(&hash.to_be_bytes());
        Ok((self.trees[place_of(hash, self.trees.len())], entry))
    }

    /// What the index sorts a record by. A field that the record lacks counts as nil.
    fn indexed(&self, record: &Dynamic) -> Result<Dynamic> {
        if !record.is_map() {
            return Err(Error::Invalid("it has no named fields".into()));
        }
        Ok(match &self.fields[..] {
            [only] => record[&only[..]].clone(),
            several => several.iter().map(|name| record[&name[..]].clone()).collect(),
        })
    }
}

/// The hash of the key that a tree's entry is for.
pub(super) fn hash_in(entry: &Entry) -> u64 {
    entry.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

fn short_form(key: &Dynamic) -> Result<Entry> {
    match sort_form(key)? {
        form if form.len() > SORTED_BYTES => Err(Error::Invalid(format!(
            "an ordered map sorts by at most {SORTED_BYTES} bytes, and this would take {}",
            form.len()
        ))),
        form => Ok(form),
    }
}
