//! Laying out the maps of a dump. Only keys and values are taken from its lines. An entry's index,
//! its part of a spread map, and each map's counts are derived from those.
//!
//! An entry stays at an index that an earlier version chose for it, since the program that wrote
//! it may know that its key holds a set or a time, and so would not look for it anywhere else.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tessel::Dynamic;
use tessel::binding::{self, Placing};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Shape, Value, VarId};

use super::FIRST;
use super::outline::{Outline, Room};
use super::values::Values;
use crate::json::to_json;

pub struct Maps {
    values: Values,
    maps: BTreeMap<VarId, Map>,
    /// The canonical cells of the entries that are where an earlier version put them.
    vacated: BTreeSet<Key>,
    /// The cells of the entries whose lines had no index for them, or a wrong one.
    added: BTreeSet<Key>,
}

#[derive(Default)]
struct Map {
    entries: i64,
    indexes: BTreeSet<u64>,
}

impl Maps {
    pub fn new(values: Values) -> Self {
        Self { values, maps: BTreeMap::new(), vacated: BTreeSet::new(), added: BTreeSet::new() }
    }

    /// Creates a map, unless that has been done for an entry which came before the map's own line.
    pub fn create(&mut self, var: VarId, part: &mut Vec<Mutation>) {
        self.maps.entry(var).or_insert_with(|| {
            part.push(Mutation::Create(var, Shape::Table, FIRST));
            Map::default()
        });
    }

    /// Adds the entries of one line, which may say that they are `at` an index of `var`.
    pub fn fill(
        &mut self,
        outline: &Outline,
        (var, at): (VarId, Option<u64>),
        list: &Value,
        part: &mut Vec<Mutation>,
    ) -> Result<()> {
        let pairs = pairs_in(list).context("its value is not a list of `[key, value]`")?;
        let (count, mut cells) = (pairs.len(), BTreeMap::<Key, Vec<Dynamic>>::new());
        for [key, value] in pairs {
            let (cell, key) = self.place(outline, (var, at), key)?;
            let is_map = matches!(outline.get(cell.var), Some((_, Room::Map)));
            ensure!(is_map, "the entry belongs in {}, which is not created as a map", cell.var);
            self.create(cell.var, part);
            let map = self.maps.get_mut(&cell.var).expect("it is created");
            // Keys that differ and have one hash are on one line.
            let sharers = cells.entry(cell).or_default();
            let shares = Some(cell.index) == at
                && !sharers.is_empty()
                && sharers.iter().all(|pair| pair[0] != key);
            ensure!(map.indexes.insert(cell.index) || shares, twice(&key));
            map.entries += 1;
            sharers.push(vec![key, value].into());
        }
        for (cell, pairs) in cells {
            let list = match Some(cell.index) == at && pairs.len() == count {
                true => list.clone(),
                false => self.values.encode(&to_json(&pairs.into()), &[])?,
            };
            part.push(Mutation::Cell(cell, Cell { version: FIRST, content: Content::Value(list) }));
        }
        Ok(())
    }

    /// The cell in which an entry belongs, and the form that its key has there.
    fn place(
        &mut self,
        outline: &Outline,
        (var, at): (VarId, Option<u64>),
        given: Dynamic,
    ) -> Result<(Key, Dynamic)> {
        let Placing { key, index, earlier_index } = Placing::of(self.values.0, &given)?;
        let canonical = outline.home_of(var, index).at(index);
        if at == Some(index) {
            Ok((canonical, given))
        } else if at == Some(earlier_index) {
            ensure!(!self.added.contains(&canonical), twice(&key));
            self.vacated.insert(canonical);
            Ok((var.at(earlier_index), given))
        } else {
            ensure!(!self.vacated.contains(&canonical), twice(&key));
            self.added.insert(canonical);
            Ok((canonical, key))
        }
    }

    /// The length of one more map, once every entry has been added.
    pub fn next_length(&mut self) -> Option<Mutation> {
        let (var, map) =
            std::iter::from_fn(|| self.maps.pop_first()).find(|it| it.1.entries > 0)?;
        let length = Cell { version: FIRST, content: Content::Count(map.entries) };
        Some(Mutation::Cell(var.head(), length))
    }
}

fn pairs_in(list: &Value) -> Option<Vec<[Dynamic; 2]>> {
    let pairs = Vec::<Dynamic>::try_from(binding::decode(list)?).ok()?;
    pairs.into_iter().map(|pair| Vec::<Dynamic>::try_from(pair).ok()?.try_into().ok()).collect()
}

fn twice(key: &Dynamic) -> String {
    format!("the map has the key {} twice", to_json(key))
}
