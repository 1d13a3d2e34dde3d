//! Laying out the maps of a dump. Only keys and values are taken from its lines. An entry's index,
//! its part of a spread map, and each map's counts are derived from those.
//!
//! An entry stays at an index that an earlier version chose for it, since the program that wrote
//! it may know that its key holds a set or a time, and so would not look for it anywhere else.

use std::collections::{BTreeMap, BTreeSet, HashSet};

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
            let map = self.open(outline, cell.var, part)?;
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
            part.push(Mutation::Cell(cell, Cell { version: FIRST, content: Content::Value(list) }));
        }
        Ok(())
    }

    fn open(
        &mut self,
        outline: &Outline,
        var: VarId,
        part: &mut Vec<Mutation>,
    ) -> Result<&mut Map> {
        let is_map = matches!(outline.get(var), Some((_, Room::Map)));
        ensure!(is_map, "the entry belongs in {var}, which is not created as a map");
        self.create(var, part);
        Ok(self.maps.get_mut(&var).expect("it is created"))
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
