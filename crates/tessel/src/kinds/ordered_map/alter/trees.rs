//! Building new trees beside a map's records, and then making them exact. Each goes through one part at a time.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_wire::{Value, VarId};
use tessel_worker::tree::{self, Edit, Entry, Span};

use super::super::layout::{Order, Pending};
use super::super::search::cells_of;
use super::run::{Run, Step, TableScan};
use super::{Findings, Found, Setback, handles_of};
use crate::key::Placing;
use crate::key::sorting::Collation;
use crate::{AnyHandle, Attempt, Dynamic, Result, Tx, value};

/// The most bytes that one commit writes in bulk, besides its last cell. Other commits wait behind it.
const CHUNK_BYTES: usize = 128 << 10;
/// How many of a tree's entries are compared at a time.
const COMPARED: usize = 2048;
/// How many entries one transaction mends, and how many such transactions run side by side.
const MENDED: usize = 32;
const MENDERS: usize = 4;

/// Turns records into the entries of some new orders.
struct Indexer<'a> {
    run: &'a Run,
    found: &'a Found,
    pending: &'a Pending,
    orders: Vec<&'a Order>,
    new_fields: BTreeSet<&'a str>,
    findings: Findings,
}

impl<'a> Indexer<'a> {
    fn new(run: &'a Run, found: &'a Found, pending: &'a Pending) -> Self {
        let orders = Vec::from_iter(pending.new_orders(&found.layout.orders));
        let fields = orders.iter().flat_map(|order| &order.fields).map(String::as_str);
        let new_fields = &fields.collect() - &found.layout.fields();
        Self { run, found, pending, orders, new_fields, findings: Findings::default() }
    }

    fn is_of_old_map(&self) -> bool {
        self.found.layout.orders[0].collation == Collation::V0_3
    }

    /// Adds the entries of the records in `cells` to a list for each order. It fails with why one does not fit.
    fn add(&mut self, cells: &[Value], lists: &mut [Vec<Entry>]) -> Result<(), String> {
        for cell in cells {
            for (key, hash, record) in
                self.run.records_in(self.found, cell).map_err(|it| it.to_string())?
            {
                if self.is_of_old_map() {
                    self.findings.note(&self.found.layout, &key, &record);
                }
                for name in &self.new_fields {
                    self.findings.note_new_field(name, &record[*name]);
                }
                for (order, list) in self.orders.iter().zip(&mut *lists) {
                    order
                        .add_entries(&key, hash, &record, |_, entry| list.push(entry))
                        .map_err(|why| format!("at the key {key}, {why}"))?;
                }
            }
        }
        self.run.count(cells.len());
        self.findings.check_bytes(&self.pending.choices)
    }

    /// Fails if the records have left the type of a field in doubt.
    fn finish(self) -> Result<(), Setback> {
        let old_fields = self.found.layout.fields().into_iter().filter(|name| {
            self.is_of_old_map()
                && self.orders.iter().flat_map(|it| &it.fields).any(|it| it == name)
        });
        self.findings.check(old_fields, &self.pending.choices).map_err(Setback::Misfit)
    }
}

impl Run {
    /// Creates and fills the trees that a plan lacks. Returns their handles, and the plan with them.
    pub(super) async fn build(
        &self,
        found: &Found,
        plan: &Pending,
    ) -> Result<(Vec<AnyHandle>, Pending), Setback> {
        let hosts = Vec::from_iter(found.tables.parts.iter().map(|part| part.var.host));
        let (mut held, mut built) = (Vec::new(), plan.clone());
        for order in built.orders.iter_mut().filter(|order| order.trees.is_empty()) {
            let mut trees = self.commit(async |tx| tx.record_tables(&hosts)).await?;
            order.trees = handles_of(&trees);
            held.append(&mut trees);
        }
        self.begin_step(Step::Building, &found.tables).await?;
        let mut indexer = Indexer::new(self, found, &built);
        for (place, part) in found.tables.parts.iter().enumerate() {
            let (mut scan, mut lists) =
                (TableScan::of(part.var), vec![Vec::new(); indexer.orders.len()]);
            let mut fits = Ok(());
            self.in_snapshots(async |tx| {
                let Some(cells) = scan.page(tx).await? else { return Ok(true) };
                fits = indexer.add(&cells, &mut lists);
                Ok(fits.is_err())
            })
            .await?;
            fits.map_err(Setback::Misfit)?;
            for (order, entries) in indexer.orders.iter().zip(lists) {
                self.write_tree(order.trees[place], entries).await?;
            }
        }
        indexer.finish()?;
        Ok((held, built))
    }

    async fn write_tree(&self, tree: VarId, entries: Vec<Entry>) -> Result<()> {
        let mut pages = tree::build(entries);
        while !pages.is_empty() {
            let (mut chunk, mut bytes) = (Vec::new(), 0);
            while let Some((index, page)) = pages.pop_if(|_| bytes < CHUNK_BYTES) {
                bytes += page.weight();
                chunk.push((tree.at(index), page));
            }
            let write = async |tx: &Tx| {
                Ok(chunk.iter().try_for_each(|it| tx.core.write(it.0, it.1.clone()))?)
            };
            self.commit(write).await?;
        }
        Ok(())
    }

    /// Makes the published trees exact.
    pub(super) async fn check(&self, found: &Found, pending: &Pending) -> Result<(), Setback> {
        self.begin_step(Step::Checking, &found.tables).await?;
        let mut indexer = Indexer::new(self, found, pending);
        for (place, part) in found.tables.parts.iter().enumerate() {
            let (mut scan, mut lists) =
                (TableScan::of(part.var), vec![Vec::new(); indexer.orders.len()]);
            let (mut fits, mut comparisons) = (Ok(()), Vec::new());
            self.in_snapshots(async |tx| {
                if let Some(cells) = scan.page(tx).await? {
                    fits = indexer.add(&cells, &mut lists);
                    return Ok(fits.is_err());
                }
                let compare =
                    |(order, wanted): (&&Order, _)| Comparison::new(order.trees[place], wanted);
                comparisons.extend(indexer.orders.iter().zip(lists.drain(..)).map(compare));
                let Some(next) = comparisons.iter_mut().find(|it| !it.rest.is_empty()) else {
                    return Ok(true);
                };
                next.advance(tx).await.map(|()| false)
            })
            .await?;
            fits.map_err(Setback::Misfit)?;
            for (order, Comparison { tree, suspects, .. }) in indexer.orders.iter().zip(comparisons)
            {
                let mend = |chunk| {
                    self.commit(async move |tx| self.mend(tx, found, (order, tree), chunk).await)
                };
                let mending = stream::iter(suspects.chunks(MENDED)).map(mend);
                mending.buffer_unordered(MENDERS).try_collect::<()>().await?;
            }
        }
        indexer.finish()
    }

    /// Has a tree hold those of these entries that its records give it now, and none of the others.
    async fn mend(
        &self,
        tx: &Tx,
        found: &Found,
        (order, tree): (&Order, VarId),
        suspects: &[Entry],
    ) -> Attempt<()> {
        let mut right = Vec::new();
        for cell in tx.core.read_many(&cells_of(&found.tables, suspects)).await? {
            for (key, hash, record) in self.records_in(found, &cell)? {
                order.add_entries(&key, hash, &record, |_, entry| right.push(entry))?;
            }
        }
        let edit =
            |entry: &Entry| Edit { tree, entry: entry.clone(), is_removal: !right.contains(entry) };
        let plan = tx.core.plan_edits(suspects.iter().map(edit).collect(), |_| true).await?;
        Ok(tx.core.apply_plan(plan)?)
    }

    /// The records in a cell, each with its key and that key's hash.
    fn records_in(&self, found: &Found, cell: &Value) -> Result<Vec<(Dynamic, u64, Dynamic)>> {
        if cell.bytes().is_empty() {
            return Ok(Vec::new());
        }
        let with_hash = |(key, record): (Dynamic, Dynamic)| {
            let hash = found.tables.placed(&key, Placing::of(self.tessel.cluster(), &key)?.index);
            Ok((key, hash, record))
        };
        value::decode::<Vec<_>>(cell, found.layout.records)?.into_iter().map(with_hash).collect()
    }
}

/// A comparison of a tree with the entries that it should have.
struct Comparison {
    tree: VarId,
    /// What has yet to be compared. The entries are in descending order.
    rest: Span,
    wanted: Vec<Entry>,
    /// The entries that only one of the two has, in order.
    suspects: Vec<Entry>,
}

impl Comparison {
    fn new(tree: VarId, mut wanted: Vec<Entry>) -> Self {
        wanted.sort_unstable_by(|a, b| b.cmp(a));
        Self { tree, rest: Span::all(), wanted, suspects: Vec::new() }
    }

    async fn advance(&mut self, tx: &Tx) -> Attempt<()> {
        let entries = tx.core.range(&[self.tree], self.rest.clone(), false, COMPARED).await?;
        match entries.get(COMPARED - 1) {
            Some(last) => self.rest.skip_through(last, false),
            None => self.rest.start = self.rest.end.clone(),
        }
        for entry in entries {
            self.pass_missing(&entry);
            if self.wanted.pop_if(|next| *next == entry).is_none() {
                self.suspects.push(entry);
            }
        }
        self.pass_missing(&self.rest.start.clone());
        Ok(())
    }

    fn pass_missing(&mut self, end: &Entry) {
        self.suspects.extend(std::iter::from_fn(|| self.wanted.pop_if(|next| *next < *end)));
    }
}
