//! Laying out the maps of a dump. Only keys and values are taken from its lines. An entry's index,
//! its part of a spread map, each map's counts and an ordered map's trees are derived from those.
//!
//! An entry stays at an index that an earlier version chose for it, since the program that wrote
//! it may know that its key holds a set or a time, and so would not look for it anywhere else.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use tessel::binding::{self, Placing, RecordLayout};
use tessel::{Dynamic, Kind};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Schedule, Shape, Span, Value, VarId, expiry};
use tessel_worker::{stored_field, tree};

use super::FIRST;
use super::outline::{Outline, Room};
use super::values::{Values, within_limit};
use crate::inspector::id;
use crate::json::to_json;

pub struct Maps {
    values: Values,
    maps: BTreeMap<VarId, Map>,
    /// The canonical cells of the entries that are where an earlier version put them.
    vacated: BTreeSet<Key>,
    /// The cells of the entries whose lines had no index for them, or a wrong one.
    added: BTreeSet<Key>,
    /// The entries of each tree that has yet to be built.
    trees: BTreeMap<VarId, Vec<tree::Entry>>,
    /// The pages of the latest tree that have yet to be given.
    pages: Vec<(Key, Value)>,
    /// The epochs that have yet to be given.
    epochs: Vec<(VarId, i64)>,
}

#[derive(Default)]
struct Map {
    entries: i64,
    indexes: BTreeSet<u64>,
}

impl Maps {
    pub fn new(values: Values, outline: &Outline) -> Self {
        let (maps, vacated, added, trees, pages) = Default::default();
        Self { values, maps, vacated, added, trees, pages, epochs: outline.epochs() }
    }

    /// Creates a map, unless that has been done for an entry which came before the map's own line.
    pub fn create(&mut self, var: VarId, shape: Shape, part: &mut Vec<Mutation>) {
        self.maps.entry(var).or_insert_with(|| {
            part.push(Mutation::Create(var, shape, FIRST));
            Map::default()
        });
    }

    /// Adds the entries of one line, which may say that they are `at` an index of `var`.
    pub fn fill(
        &mut self,
        outline: &Outline,
        (var, at): (VarId, Option<u64>),
        (list, due): (&Value, Option<Schedule>),
        part: &mut Vec<Mutation>,
    ) -> Result<()> {
        let pairs = pairs_in(list).context("its value is not a list of `[key, value]`")?;
        let (mut cells, mut is_as_dumped) = (BTreeMap::<Key, Vec<Dynamic>>::new(), true);
        let mut keys = HashSet::new();
        for [given, value] in pairs {
            let placing = Placing::of(self.values.0, &given)?;
            let is_earlier = at == Some(placing.earlier_index) && at != Some(placing.index);
            let canonical = outline.home_of(var, placing.index).at(placing.index);
            let (cell, key) = if is_earlier {
                ensure!(!self.added.contains(&canonical), twice(&given));
                self.vacated.insert(canonical);
                (var.at(placing.earlier_index), given)
            } else if at == Some(placing.index) && placing.was_canonical {
                (canonical, given)
            } else {
                ensure!(!self.vacated.contains(&canonical), twice(&given));
                self.added.insert(canonical);
                is_as_dumped = false;
                (canonical, placing.key)
            };
            let map = self.open(outline, cell.var, Shape::Table, part)?;
            // Keys that differ and have one hash are on one line.
            let is_free = map.indexes.insert(cell.index) || cells.contains_key(&cell);
            ensure!(is_free && keys.insert(placing.identity.bytes().to_vec()), twice(&key));
            map.entries += 1;
            cells.entry(cell).or_default().push(vec![key, value].into());
        }
        let is_as_dumped = is_as_dumped && cells.len() == 1;
        for (cell, pairs) in cells {
            let list = match is_as_dumped {
                true => list.clone(),
                false => self.values.encode(&to_json(&pairs.into()), &[])?,
            };
            part.push(Mutation::Cell(cell, Cell { version: FIRST, content: expiring(list, due)? }));
        }
        Ok(())
    }

    /// Adds the records of one line, each to the part of its record map that it belongs in.
    pub fn fill_records(
        &mut self,
        outline: &Outline,
        var: VarId,
        (list, due): (&Value, Option<Schedule>),
        part: &mut Vec<Mutation>,
    ) -> Result<()> {
        // No record map lists a table that is garbage, and so its fields are left as they are.
        let alone = RecordLayout {
            parts: vec![id(Kind::Map, var, 0)],
            counters: Vec::new(),
            prefix_len: 0,
        };
        let layout = outline.layout_of(var).unwrap_or(&alone);
        for [given, mut record] in
            pairs_in(list).context("its value is not a list of `[key, value]`")?
        {
            let placing = Placing::of(self.values.0, &given)?;
            layout.check_key(&placing.key)?;
            let hash = layout.placed(&placing.key, placing.index);
            let table = layout.table_for(hash);
            if let Some(orders) = outline.orders_of(var) {
                ensure!(due.is_none(), "an ordered map's entries cannot expire");
                for (tree, entry) in orders.entries_of(&placing.key, hash, &record)? {
                    ensure!(
                        matches!(outline.get(tree), Some((_, Room::Tree))),
                        "its index {tree} is not created"
                    );
                    self.trees.entry(tree).or_default().push(entry);
                }
            }
            let mut cells = Vec::new();
            for (index, count) in layout.split(placing.hashed().bytes(), &mut record)? {
                cells.push((index, Content::Count(stored_field(table.at(index), Some(count))?)));
            }
            let entry = Dynamic::Array(vec![vec![placing.key, record].into()]);
            let entry = expiring(self.values.encode(&to_json(&entry), &[])?, due)?;
            cells.push((RecordLayout::record_index(hash), entry));
            let map = self.open(outline, table, Shape::RecordTable, part)?;
            map.entries += 1;
            for (index, content) in cells {
                ensure!(map.indexes.insert(index), twice(&given));
                part.push(Mutation::Cell(table.at(index), Cell { version: FIRST, content }));
            }
        }
        Ok(())
    }

    fn open(
        &mut self,
        outline: &Outline,
        var: VarId,
        shape: Shape,
        part: &mut Vec<Mutation>,
    ) -> Result<&mut Map> {
        let is_map = outline.get(var).is_some_and(|(_, room)| *room == Room::of(var, &shape));
        ensure!(is_map, "the entry belongs in {var}, which is not created as a map");
        self.create(var, shape, part);
        Ok(self.maps.get_mut(&var).expect("it is created"))
    }

    /// One more page of a tree, once every entry has been added.
    pub fn next_page(&mut self) -> Option<(Key, Value)> {
        if self.pages.is_empty() {
            let (var, entries) = self.trees.pop_first()?;
            self.pages
                .extend(tree::build(entries).into_iter().map(|(at, page)| (var.at(at), page)));
        }
        self.pages.pop()
    }

    /// The length or the epoch of one more map, once every entry has been added.
    pub fn next_count(&mut self) -> Option<Mutation> {
        if let Some((table, epoch)) = self.epochs.pop() {
            let epoch = Cell { version: FIRST, content: Content::Count(epoch) };
            return Some(Mutation::Cell(table.at(Shape::EPOCH), epoch));
        }
        let (var, map) =
            std::iter::from_fn(|| self.maps.pop_first()).find(|it| it.1.entries > 0)?;
        let length = Cell { version: FIRST, content: Content::Count(map.entries) };
        Some(Mutation::Cell(var.head(), length))
    }
}

/// What a cell holds if its entry is to expire when it is `due`.
fn expiring(cell: Value, due: Option<Schedule>) -> Result<Content> {
    ensure!(
        !matches!(due, Some(Schedule::Unstarted(Span::Lease, _))),
        "an entry has no `lease_us`"
    );
    Ok(Content::Value(match due {
        Some(_) => within_limit(
            expiry::with(&cell, due).context("keys that have one hash cannot expire")?,
        )?,
        None => cell,
    }))
}

fn pairs_in(list: &Value) -> Option<Vec<[Dynamic; 2]>> {
    let pairs = Vec::<Dynamic>::try_from(binding::decode(list)?).ok()?;
    pairs.into_iter().map(|pair| Vec::<Dynamic>::try_from(pair).ok()?.try_into().ok()).collect()
}

fn twice(key: &Dynamic) -> String {
    format!("the map has the key {} twice", to_json(key))
}
