//! Turning stored records into the entries of a plan's new orders.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::{Value, VarId};
use tessel_worker::tree::Entry;

use super::super::layout::{Order, Pending};
use super::run::Run;
use super::{Findings, Found, Setback};
use crate::key::Placing;
use crate::key::sorting::Collation;
use crate::{Dynamic, Result, value};

/// A record that has been read from its cell.
pub(super) struct Record {
    pub key: Dynamic,
    /// The bytes by which its key is hashed, and the hash by which the altered map stores it.
    pub hashed: Value,
    pub hash: u64,
    pub value: Dynamic,
}

pub(super) struct Indexer<'a> {
    run: &'a Run,
    found: &'a Found,
    pending: &'a Pending,
    pub orders: Vec<&'a Order>,
    /// The fields that no index has had so far.
    new_fields: BTreeSet<&'a str>,
    findings: Findings,
    entries: BTreeMap<VarId, Vec<Entry>>,
}

impl<'a> Indexer<'a> {
    pub fn new(run: &'a Run, found: &'a Found, pending: &'a Pending) -> Self {
        let orders = Vec::from_iter(pending.new_orders(&found.layout.orders));
        let fields = orders.iter().flat_map(|order| &order.fields).map(String::as_str);
        let (new_fields, (findings, entries)) =
            (&fields.collect() - &found.layout.fields(), Default::default());
        Self { run, found, pending, orders, new_fields, findings, entries }
    }

    /// The records in these cells.
    pub fn decode(&self, cells: &[Value]) -> Result<Vec<Record>> {
        let tables = self.pending.records.as_ref().map_or(&self.found.tables, |it| &it.tables);
        let mut records = Vec::with_capacity(cells.len());
        for cell in cells.iter().filter(|cell| !cell.bytes().is_empty()) {
            for (key, value) in
                value::decode::<Vec<(Dynamic, Dynamic)>>(cell, self.found.layout.records)?
            {
                let placing = Placing::of(self.run.tessel.cluster(), &key)?;
                let (hashed, hash) = (placing.hashed(), tables.placed(&key, placing.index));
                records.push(Record { key, hashed, hash, value });
            }
        }
        Ok(records)
    }

    /// Decodes the next records of a pass through the map, and notes what they show of their types.
    pub fn survey(&mut self, cells: &[Value]) -> Result<Vec<Record>, Setback> {
        let records = self.decode(cells)?;
        for Record { key, value, .. } in &records {
            let fits = self.orders.iter().try_for_each(|order| order.check_required(value));
            fits.map_err(|why| Setback::Misfit(format!("at the key {key}, {why}")))?;
            if self.is_of_old_map() {
                self.findings.note(&self.found.layout, key, value);
            }
            for name in &self.new_fields {
                self.findings.note_new_field(name, &value[*name]);
            }
        }
        self.run.count(records.len());
        self.findings.check_bytes(&self.pending.choices).map(|()| records).map_err(Setback::Misfit)
    }

    /// As [`Self::survey`], and it gathers their entries.
    pub fn add(&mut self, cells: &[Value]) -> Result<Vec<Record>, Setback> {
        let records = self.survey(cells)?;
        for Record { key, hash, value, .. } in &records {
            for order in &self.orders {
                order
                    .add_entries(key, *hash, value, |tree, entry| {
                        self.entries.entry(tree).or_default().push(entry)
                    })
                    .map_err(|why| Setback::Misfit(format!("at the key {key}, {why}")))?;
            }
        }
        Ok(records)
    }

    /// The entries that have been gathered, by their trees.
    pub fn take_entries(&mut self) -> BTreeMap<VarId, Vec<Entry>> {
        std::mem::take(&mut self.entries)
    }

    /// Fails if the records have left the type of a field in doubt.
    pub fn finish(self) -> Result<(), Setback> {
        let is_rebuilt =
            |name: &&str| self.orders.iter().flat_map(|it| &it.fields).any(|it| it == name);
        let old_fields = self
            .found
            .layout
            .fields()
            .into_iter()
            .filter(|name| self.is_of_old_map() && is_rebuilt(name));
        self.findings.check(old_fields, &self.pending.choices).map_err(Setback::Misfit)
    }

    fn is_of_old_map(&self) -> bool {
        self.found.layout.orders[0].collation == Collation::V0_3
    }
}
