//! How an ordered map is stored. A restore rebuilds the trees by this too.
//!
//! The entries are in a record map. Beside each of its parts there is one [tree](tessel_worker::tree) for each
//! *order*: that of the keys, and that of each index. A tree's entry for a record is the sort form of the indexed
//! fields if there are any, then that of the key, and then the key's hash, which leads to the record.
//!
//! Text that spells a time in another zone, or in a far year, does not sort where its spelling would. If an order
//! begins with such text, the record has an *alias* too, by which a prefix finds it: [`ALIAS`], the start of the
//! spelling, and the entry.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_wire::{HostId, Value, VarId};
use tessel_worker::tree::{Entry, landmark};

use super::alter::Choices;
use super::twin::Twins;
use crate::key::sorting::{Collation, END, SORTED_BYTES, TUPLE, write_number};
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::spread::place_of;
use crate::{Dynamic, Error, Id, Result};

/// What an alias begins with. Every entry is less.
pub(super) const ALIAS: u8 = 127;
/// How many bytes of a spelling an alias has. A shorter spelling is filled up with zeros.
const SPELLED_BYTES: usize = 32;

/// What an ordered map's own variable holds. Only an alteration changes it.
#[derive(Clone, Debug, PartialEq)]
pub struct OrderedLayout {
    /// The record map that has the entries.
    pub records: Id,
    /// The order of the keys, and then the indexes.
    pub orders: Vec<Order>,
    /// The [epoch](tessel_wire::Shape::EPOCH) of its record tables.
    pub epoch: i64,
    /// The alteration that is under way.
    pub pending: Option<Pending>,
    /// The new orders of that, once it has been published. Writers edit them too, but they may be inexact.
    pub(super) building: Vec<Order>,
    /// In place of those, its new record tables with their own orders, if it has any.
    pub(super) twins: Option<Arc<Twins>>,
}

/// An alteration that is under way.
#[derive(Clone, Debug, PartialEq)]
pub struct Pending {
    pub(super) id: u32,
    /// All the orders that the map will have. The new ones have no trees until it has been published.
    pub orders: Vec<Order>,
    pub(super) records: Option<NewRecords>,
    pub(super) choices: Choices,
}

/// The record tables that an alteration gives a map. All its orders are then new too.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct NewRecords {
    pub hosts: Vec<HostId>,
    /// It has no parts until the alteration has been published.
    pub tables: RecordLayout,
}

impl Pending {
    /// Whether writers have to keep its orders.
    pub fn is_published(&self) -> bool {
        self.orders.iter().all(|order| !order.trees.is_empty())
    }

    /// The orders that it builds, for a map that has the `present` ones.
    pub fn new_orders(&self, present: &[Order]) -> impl Iterator<Item = &Order> {
        self.orders.iter().filter(|new| present.iter().all(|old| old.trees != new.trees))
    }
}

/// One order of a map's entries.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// The index's name. That of the keys is empty.
    pub name: String,
    /// The fields that the index sorts by. That of the keys has none.
    pub fields: Vec<String>,
    /// The tables that the trees are in. Each part of the map has one.
    pub trees: Vec<VarId>,
    /// How it sorts. All the orders of a map have the same.
    pub collation: Collation,
    /// The map's fields that sort as numbers.
    pub numbers: Vec<String>,
    /// Those of them that only a type has shown, so that a later type may differ. The others were declared by name,
    /// or may have been, since release 0.5 does not record which.
    pub inferred: Vec<String>,
    /// The map's indexed fields that every record must have. A type that has declared the index reads a missing one as
    /// a default, whereas the index would take it for nil.
    pub required: Vec<String>,
    /// Whether an alteration added it. An earlier index may then have had its name.
    pub is_added: bool,
    /// The placing of the map's records, if an alteration has changed that. Otherwise zero.
    pub placing: u16,
}

impl OrderedLayout {
    pub(super) fn new(
        records: Id,
        orders: Vec<Order>,
        epoch: i64,
        pending: Option<Pending>,
    ) -> Self {
        let mut layout =
            Self { records, orders, epoch, pending, building: Vec::new(), twins: None };
        match layout.published() {
            Some(Pending { records: Some(new), orders, .. }) => {
                let twins =
                    Twins { tables: new.tables.clone().into(), layout: layout.with_orders(orders) };
                layout.twins = Some(twins.into());
            }
            Some(pending) => {
                layout.building = pending.new_orders(&layout.orders).cloned().collect()
            }
            None => {}
        }
        layout
    }

    /// The same map with this alteration under way, or none.
    pub fn with_pending(&self, pending: Option<Pending>) -> Self {
        Self::new(self.records, self.orders.clone(), self.epoch, pending)
    }

    /// The layout with these orders, and no alteration.
    pub(super) fn with_orders(&self, orders: &[Order]) -> Self {
        Self::new(self.records, orders.into(), self.epoch, None)
    }

    /// The same trees in the present order, with these fields declared numbers.
    pub fn with_numbers(&self, numbers: &[String]) -> Self {
        let order = |it: &Order| Order {
            collation: Collation::V0_4,
            numbers: numbers.into(),
            ..it.clone()
        };
        self.with_orders(&Vec::from_iter(self.orders.iter().map(order)))
    }

    /// The fields that any index sorts by.
    pub(super) fn fields(&self) -> BTreeSet<&str> {
        self.orders.iter().flat_map(|order| &order.fields).map(String::as_str).collect()
    }

    /// Whether it is beyond release 0.4, because an alteration has built something or is about to.
    pub fn is_altered(&self) -> bool {
        self.epoch != 0 || self.pending.is_some()
    }

    /// The alteration that is under way, if writers have to keep what it builds.
    pub(super) fn published(&self) -> Option<&Pending> {
        self.pending.as_ref().filter(|it| it.is_published())
    }

    /// Every table of a map that has these record `tables`.
    pub(super) fn all_tables(&self, tables: &RecordLayout) -> BTreeSet<VarId> {
        let twins = self.twins.iter().flat_map(|it| &it.tables.parts);
        self.trees().chain(tables.parts.iter().chain(twins).map(|part| part.var)).collect()
    }

    /// The orders that it has, and those that it is about to have.
    pub fn all_orders(&self) -> impl Iterator<Item = &Order> {
        self.orders
            .iter()
            .chain(self.published().into_iter().flat_map(|it| it.new_orders(&self.orders)))
    }

    /// The orders that writers keep for the present record tables.
    fn kept_orders(&self) -> impl Iterator<Item = &Order> {
        self.orders.iter().chain(&self.building)
    }

    /// The trees of all its orders.
    pub fn trees(&self) -> impl Iterator<Item = VarId> {
        self.all_orders().flat_map(|order| &order.trees).copied()
    }

    pub(super) fn is_building(&self, tree: VarId) -> bool {
        self.building.iter().any(|order| order.trees.contains(&tree))
    }

    /// The index that readers know by this name.
    pub(super) fn index(&self, name: &str) -> Result<&Order, String> {
        let is_named = |order: &&Order| order.name == name;
        let mut coming = self.pending.iter().flat_map(|it| &it.orders[1..]);
        self.orders[1..].iter().find(is_named).ok_or_else(|| match coming.find(is_named) {
            Some(_) => format!(
                "the index `{name}` is still being built; if nothing is building it, run `tessel alter` with --resume \
                 or --cancel"
            ),
            None => {
                let names = Vec::from_iter(self.orders[1..].iter().map(|order| &order.name));
                format!("the map has no index `{name}`; its indexes are {names:?}")
            }
        })
    }

    /// The entries and aliases that a new record has in all the orders, with their trees. `hash` is that of its key.
    pub(super) fn entries_for(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
    ) -> Result<Vec<(VarId, Entry)>> {
        let mut entries = Vec::with_capacity(self.orders.len());
        for order in self.kept_orders() {
            order.check_required(record)?;
            order.add_entries(key, hash, record, |tree, entry| entries.push((tree, entry)))?;
        }
        Ok(entries)
    }

    /// The same for a record that is stored already. It may not fit an order that is being built, and has none there.
    pub fn entries_of(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
    ) -> Result<Vec<(VarId, Entry)>> {
        let mut entries = Vec::with_capacity(self.orders.len());
        for order in &self.orders {
            order.add_entries(key, hash, record, |tree, entry| entries.push((tree, entry)))?;
        }
        for order in &self.building {
            _ = order.add_entries(key, hash, record, |tree, entry| entries.push((tree, entry)));
        }
        Ok(entries)
    }
}

impl Order {
    /// Fails if a record lacks a field that this order requires. A client of release 0.5 may have stored such a record,
    /// so one can still be replaced, removed or restored.
    pub(super) fn check_required(&self, record: &Dynamic) -> Result<()> {
        let lacks = |name: &&String| {
            self.fields.contains(name)
                && record
                    .as_map()
                    .is_some_and(|all| all.iter().all(|it| it.0.as_str() != Some(name)))
        };
        self.required.iter().find(lacks).map_or(Ok(()), |name| {
            Err(Error::Invalid(format!(
                "the index `{}` cannot have this record: it lacks the field `{name}`, which the index's type would \
                 read as a default; store the record with that field",
                self.name
            )))
        })
    }

    /// Gives `add` a record's entry and any alias, with their tree.
    pub(super) fn add_entries(
        &self,
        key: &Dynamic,
        hash: u64,
        record: &Dynamic,
        mut add: impl FnMut(VarId, Entry),
    ) -> Result<()> {
        let (tree, entry) = self.entry_for(key, hash, record)?;
        let text = self.leading(key, record).as_str().filter(|_| self.has_aliases());
        if let Some(mut alias) = text.filter(|it| self.collation.moves(it)).map(start_of_alias) {
            alias.resize(1 + SPELLED_BYTES, 0);
            alias.extend_from_slice(&entry);
            add(tree, alias);
        }
        add(tree, entry);
        Ok(())
    }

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

    /// The indexed fields and then the key, of some record that this cell of one of its trees lists.
    pub fn values_near(&self, cell: &Value) -> Option<Vec<Dynamic>> {
        let entry = landmark(cell)?;
        let entry = if entry.first() == Some(&ALIAS) { entry_in(&entry) } else { entry };
        Some(self.values_in(&entry))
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
