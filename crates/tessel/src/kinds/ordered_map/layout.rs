//! How an ordered map is stored. `docs/values.md` specifies it, and a restore rebuilds the trees by it too.
//!
//! The entries are in a record map. Beside each of its parts there is one [tree](tessel_worker::tree) for each
//! *order*: that of the keys, and that of each index. A tree's entry for a record is the sort form of the indexed
//! fields if there are any, then that of the key, and then the key's hash, which leads to the record.
//!
//! Text that spells a time in another zone, or in a far year, does not sort where its spelling would. If an order
//! begins with such text, the record has an *alias* too, by which a prefix finds it: [`ALIAS`], the start of the
//! spelling, and the entry.

use std::collections::BTreeSet;

use tessel_wire::{Value, VarId};
use tessel_worker::tree::Entry;

use crate::key::sorting::{Collation, END, SORTED_BYTES, TUPLE, write_number};
use crate::kinds::spread::place_of;
use crate::{Dynamic, Error, Id, Kind, Result, binding};

/// What an alias begins with. Every entry is less.
pub(super) const ALIAS: u8 = 127;
/// How many bytes of a spelling an alias has. A shorter spelling is filled up with zeros.
const SPELLED_BYTES: usize = 32;

/// What an ordered map's own variable holds. Only a [rebuild](super::rebuild) changes it.
#[derive(Debug, PartialEq)]
pub struct OrderedLayout {
    /// The record map that has the entries.
    pub records: Id,
    /// The order of the keys, and then the indexes.
    pub orders: Vec<Order>,
}

/// One order of a map's entries.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// The index's name. That of the keys is empty.
    pub name: String,
    /// The fields that the index sorts by. That of the keys has none.
    pub fields: Vec<String>,
    /// The tables that the trees are in, of which there is at least one.
    pub trees: Vec<VarId>,
    /// How it sorts. All the orders of a map have the same.
    pub collation: Collation,
    /// The map's fields that are declared numbers.
    pub numbers: Vec<String>,
}

impl OrderedLayout {
    /// The layout that `value` holds, if it holds one.
    pub fn stored_in(value: &Value) -> Option<Self> {
        type Stored = (String, Vec<String>, Vec<Dynamic>);
        #[derive(serde::Deserialize)]
        struct Layout(Dynamic, Vec<Stored>, #[serde(default)] Option<Vec<String>>);

        let Layout(records, orders, numbers) = crate::value::parse(value).ok()?;
        let collation = if numbers.is_some() { Collation::V0_4 } else { Collation::V0_3 };
        let order = |(name, fields, trees): Stored| {
            let trees = trees.iter().map(|tree| Some(binding::unheld(tree)?.id().var));
            let trees = trees.collect::<Option<Vec<_>>>().filter(|trees| !trees.is_empty())?;
            Some(Order {
                name,
                fields,
                trees,
                collation,
                numbers: numbers.clone().unwrap_or_default(),
            })
        };
        let records =
            Some(binding::unheld(&records)?.id()).filter(|id| id.kind == Kind::RecordMap)?;
        let orders = orders.into_iter().map(order).collect::<Option<Vec<_>>>()?;
        (!orders.is_empty()).then_some(Self { records, orders })
    }

    /// The same trees in the present order, with these fields declared numbers.
    pub fn with_numbers(&self, numbers: &[String]) -> Self {
        let order = |it: &Order| Order {
            collation: Collation::V0_4,
            numbers: numbers.into(),
            ..it.clone()
        };
        Self { records: self.records, orders: self.orders.iter().map(order).collect() }
    }

    /// The fields that any index sorts by.
    pub(super) fn fields(&self) -> BTreeSet<&str> {
        self.orders.iter().flat_map(|order| &order.fields).map(String::as_str).collect()
    }

    /// The entries and aliases that a record has in all the orders, with their trees. `hash` is that of its key.
    pub fn entries_for(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
    ) -> Result<Vec<(VarId, Entry)>> {
        let mut entries = Vec::with_capacity(self.orders.len());
        for order in &self.orders {
            let (tree, entry) = order.entry_for(key, hash, record)?;
            let text = order.leading(key, record).as_str().filter(|_| order.has_aliases());
            if let Some(mut alias) = text.filter(|it| order.collation.moves(it)).map(start_of_alias)
            {
                alias.resize(1 + SPELLED_BYTES, 0);
                alias.extend_from_slice(&entry);
                entries.push((tree, alias));
            }
            entries.push((tree, entry));
        }
        Ok(entries)
    }
}

impl Order {
    /// The entry that a record has in this order, with its tree.
    pub fn entry_for(&self, key: &Dynamic, hash: u64, record: &Dynamic) -> Result<(VarId, Entry)> {
        let mut entry = match &self.fields[..] {
            [] => Entry::new(),
            _ => short_form(|out| self.write_indexed(record, out)).map_err(|why| {
                Error::Invalid(format!("the index `{}` cannot have this record: {why}", self.name))
            })?,
        };
        entry.extend_from_slice(&short_form(|out| self.collation.write(key, out))?);
        entry.extend_from_slice(&hash.to_be_bytes());
        Ok((self.trees[place_of(hash, self.trees.len())], entry))
    }

    fn has_aliases(&self) -> bool {
        self.collation != Collation::V0_3
    }

    /// What the order compares first: the key, or else its first field.
    pub(super) fn leading<'a>(&self, key: &'a Dynamic, record: &'a Dynamic) -> &'a Dynamic {
        self.fields.first().map_or(key, |name| &record[&name[..]])
    }

    /// What all its entries begin with. Several fields sort as one tuple.
    pub(super) fn opening(&self) -> Entry {
        (self.fields.len() > 1).then_some(TUPLE).into_iter().collect()
    }

    pub(super) fn is_number(&self, nth: usize) -> bool {
        self.fields.get(nth).is_some_and(|name| self.numbers.contains(name))
    }

    /// Appends the sort form of a value of its `nth` field, or of a key. Records and bounds both use this.
    pub(super) fn write_field(&self, nth: usize, value: &Dynamic, out: &mut Entry) -> Result<()> {
        if self.is_number(nth) {
            write_number(value, out)
        } else {
            self.collation.write(value, out)
        }
    }

    /// A field that the record lacks counts as nil.
    fn write_indexed(&self, record: &Dynamic, out: &mut Entry) -> Result<()> {
        if !record.is_map() {
            return Err(Error::Invalid("it has no named fields".into()));
        }
        out.extend(self.opening());
        for (nth, name) in self.fields.iter().enumerate() {
            self.write_field(nth, &record[&name[..]], out)?;
        }
        out.extend((self.fields.len() > 1).then_some(END));
        Ok(())
    }
}

/// What the aliases begin with, of all the times whose spellings begin with `text`.
pub(super) fn start_of_alias(text: &str) -> Entry {
    [ALIAS].into_iter().chain(text.bytes().take(SPELLED_BYTES)).collect()
}

/// The entry that an alias stands for.
pub(super) fn entry_in(alias: &Entry) -> Entry {
    alias.get(1 + SPELLED_BYTES..).unwrap_or_default().into()
}

/// The hash of the key that a tree's entry is for.
pub(super) fn hash_in(entry: &Entry) -> u64 {
    entry.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

fn short_form(write: impl FnOnce(&mut Entry) -> Result<()>) -> Result<Entry> {
    let mut form = Entry::new();
    write(&mut form)?;
    if form.len() > SORTED_BYTES {
        let why = format!(
            "an ordered map sorts by at most {SORTED_BYTES} bytes, and this would take {}",
            form.len()
        );
        return Err(Error::Invalid(why));
    }
    Ok(form)
}
