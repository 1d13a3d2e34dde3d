//! Writing in bulk all that a plan lacks. Nothing lists it yet, so its commits conflict with nothing.

use std::collections::HashSet;

use tessel_wire::{Key, Shape, Value, VarId};
use tessel_worker::tree;

use super::super::layout::Pending;
use super::indexer::{Indexer, Record};
use super::run::{Run, Step, TableScan};
use super::{Found, Setback};
use crate::kinds::record_map::layout::RecordLayout;
use crate::{AnyHandle, Error, Result, Tx, value};

/// The most bytes and cells that one commit writes, besides those of its last record or page. Other commits wait
/// behind it.
const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_CELLS: usize = 2048;

/// Some writes to cells that have never been written.
#[derive(Default)]
struct Chunk {
    values: Vec<(Key, Value)>,
    additions: Vec<(Key, i64)>,
    bytes: usize,
}

impl Chunk {
    fn set(&mut self, cell: Key, value: Value) {
        self.bytes += value.weight();
        self.values.push((cell, value));
    }

    fn is_full(&self) -> bool {
        self.bytes >= CHUNK_BYTES || self.values.len() + self.additions.len() >= CHUNK_CELLS
    }
}

impl Run {
    /// Returns the handles that keep the new tables, and the plan with those.
    pub(super) async fn build(
        &self,
        found: &Found,
        plan: &Pending,
    ) -> Result<(Vec<AnyHandle>, Pending), Setback> {
        let (held, built) = self.create_tables(found, plan).await?;
        self.begin_step(Step::Building, &found.tables).await?;
        let (mut indexer, mut taken) = (Indexer::new(self, found, &built), HashSet::new());
        let twins = built.records.as_ref().map(|it| &it.tables);
        for part in &found.tables.parts {
            let (mut scan, mut outcome) = (TableScan::of(part.var, twins.is_some()), Ok(()));
            self.in_snapshots(async |tx| {
                let Some(cells) = scan.page(tx).await? else { return Ok(true) };
                outcome = match (indexer.add(&cells), twins) {
                    // The snapshot keeps the variables that the records refer to.
                    (Ok(records), Some(tables)) => {
                        self.write_twins(tables, records, &mut taken).await
                    }
                    (records, _) => records.map(drop),
                };
                Ok(outcome.is_err())
            })
            .await?;
            outcome?;
            // A new part may have records from every old one.
            if twins.is_none() || Some(part) == found.tables.parts.last() {
                for (tree, entries) in indexer.take_entries() {
                    self.write_pages(tree, tree::build(entries)).await?;
                }
            }
        }
        indexer.finish()?;
        Ok((held, built))
    }

    async fn create_tables(
        &self,
        found: &Found,
        plan: &Pending,
    ) -> Result<(Vec<AnyHandle>, Pending)> {
        let hosts =
            plan.records.as_ref().map_or_else(|| found.tables.hosts(), |it| it.hosts.clone());
        let (mut held, mut built) = (Vec::new(), plan.clone());
        let mut create = async || {
            let tables = self.commit(async |tx| tx.record_tables(&hosts)).await?;
            let ids = Vec::from_iter(tables.iter().map(AnyHandle::id));
            held.extend(tables);
            Result::<_, Error>::Ok(ids)
        };
        for order in built.orders.iter_mut().filter(|order| order.trees.is_empty()) {
            order.trees = create().await?.iter().map(|id| id.var).collect();
        }
        if let Some(records) = &mut built.records {
            records.tables.parts = create().await?;
        }
        Ok((held, built))
    }

    /// `taken` has a digest of each cell that has been written so far.
    async fn write_twins(
        &self,
        tables: &RecordLayout,
        records: Vec<Record>,
        taken: &mut HashSet<u64>,
    ) -> Result<(), Setback> {
        let mut chunk = Chunk::default();
        for Record { key, hashed, hash, mut value } in records {
            let misfit = |why| Setback::Misfit(format!("at the key {key}, {why}"));
            let (table, index) = (tables.table_for(hash), RecordLayout::record_index(hash));
            let counts = tables
                .check_key(&key)
                .and_then(|()| tables.stored_counts(hashed.bytes(), &mut value));
            let counts = counts.map_err(misfit)?;
            let mut indexes = counts.iter().map(|it| it.0).chain([index]);
            if !indexes.all(|index| taken.insert(index ^ u64::from(table.serial).rotate_right(32)))
            {
                return Err(misfit(Error::Invalid("another key would have the same hash".into())));
            }
            chunk.set(
                table.at(index),
                value::encode(&[(&key, value)][..], self.tessel.cluster()).map_err(misfit)?,
            );
            chunk
                .additions
                .extend(counts.into_iter().map(|(index, stored)| (table.at(index), stored)));
            chunk.additions.push((table.at(Shape::TURNOVER), 1));
            if chunk.is_full() {
                self.write_chunk(&mut chunk).await?;
            }
        }
        Ok(self.write_chunk(&mut chunk).await?)
    }

    async fn write_pages(&self, tree: VarId, pages: Vec<(u64, Value)>) -> Result<()> {
        let mut chunk = Chunk::default();
        for (index, page) in pages {
            chunk.set(tree.at(index), page);
            if chunk.is_full() {
                self.write_chunk(&mut chunk).await?;
            }
        }
        self.write_chunk(&mut chunk).await
    }

    async fn write_chunk(&self, chunk: &mut Chunk) -> Result<()> {
        let Chunk { values, additions, .. } = std::mem::take(chunk);
        self.commit(async |tx: &Tx| {
            values.iter().try_for_each(|(cell, value)| tx.core.write(*cell, value.clone()))?;
            Ok(additions.iter().try_for_each(|&(cell, amount)| tx.core.add(cell, amount))?)
        })
        .await
    }
}
