//! Finding and mending what a build has missed, once every writer keeps what it has built.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_wire::VarId;
use tessel_worker::tree::{Edit, Entry, Span};

use super::super::layout::{Order, Pending};
use super::super::search::cells_of;
use super::super::twin::Twins;
use super::indexer::{Indexer, Record};
use super::run::{Run, Step, TableScan};
use super::{Found, Setback};
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::record_map::slot::Slot;
use crate::{Attempt, Dynamic, Error, Result, Tx, value};

/// How many of a tree's entries are compared at a time.
const COMPARED: usize = 2048;
/// How many entries or records one transaction mends, and how many such transactions run side by side.
/// Writers wait for the leaves that those are changing.
const MENDED: usize = 16;
const MENDERS: usize = 2;

impl Run {
    /// Makes all that has been published exact.
    pub(super) async fn check(&self, found: &Found, pending: &Pending) -> Result<(), Setback> {
        self.begin_step(Step::Checking, &found.tables).await?;
        let mut indexer = Indexer::new(self, found, pending);
        match &found.layout.twins {
            Some(twins) => self.check_twins(found, twins, &mut indexer).await?,
            None => {
                for place in 0..found.tables.parts.len() {
                    self.check_trees(found, place, &mut indexer).await?;
                }
            }
        }
        indexer.finish()
    }

    async fn check_trees(
        &self,
        found: &Found,
        place: usize,
        indexer: &mut Indexer<'_>,
    ) -> Result<(), Setback> {
        let mut scan = TableScan::of(found.tables.parts[place].var, false);
        let (mut fits, mut comparisons) = (Ok(()), Vec::new());
        self.in_snapshots(async |tx| {
            if let Some(cells) = scan.page(tx).await? {
                fits = indexer.add(&cells).map(drop);
                return Ok(fits.is_err());
            }
            if comparisons.is_empty() {
                let (mut wanted, trees) =
                    (indexer.take_entries(), indexer.orders.iter().map(|it| it.trees[place]));
                comparisons.extend(
                    trees.map(|tree| {
                        Comparison::new(tree, wanted.remove(&tree).unwrap_or_default())
                    }),
                );
            }
            match comparisons.iter_mut().find(|it| !it.rest.is_empty()) {
                Some(next) => next.advance(tx).await.map(|()| false),
                None => Ok(true),
            }
        })
        .await?;
        fits?;
        for (order, Comparison { tree, suspects, .. }) in indexer.orders.iter().zip(comparisons) {
            let mend = async |tx: &Tx, entries: &[Entry]| {
                let cells = tx.core.read_many(&cells_of(&found.tables, entries)).await?;
                mend_tree(tx, (order, tree), entries, indexer.decode(&cells)?).await.map(|()| None)
            };
            self.mend(&suspects, mend).await?;
        }
        Ok(())
    }

    /// Gives each record an equal twin, and then removes the twins that have no record.
    async fn check_twins(
        &self,
        found: &Found,
        twins: &Twins,
        indexer: &mut Indexer<'_>,
    ) -> Result<(), Setback> {
        let (map, tables) = (found.layout.records, Arc::new(found.tables.clone()));
        let mend = async |tx: &Tx, keys: &[Dynamic]| {
            twins.make_equal(tx, &Slot::exactly(tx, map, &tables, keys)?).await
        };
        for (is_first, from, to) in
            [(true, &tables, &twins.tables), (false, &twins.tables, &tables)]
        {
            for part in &from.parts {
                let (mut scan, mut fits, mut suspects) =
                    (TableScan::of(part.var, true), Ok(()), Vec::new());
                self.in_snapshots(async |tx| {
                    // A page and its counterparts must come from one snapshot.
                    let mut ahead = scan.clone();
                    let Some(cells) = ahead.page(tx).await? else { return Ok(true) };
                    match if is_first {
                        indexer.survey(&cells)
                    } else {
                        Ok(indexer.decode(&cells)?)
                    } {
                        Ok(records) => suspects.extend(self.unequal(tx, found, to, records).await?),
                        Err(setback) => fits = Err(setback),
                    }
                    scan = ahead;
                    Ok(fits.is_err())
                })
                .await?;
                fits?;
                self.mend(&suspects, &mend).await?;
            }
            if let [records, twins] = self.lengths([&tables, &twins.tables]).await?
                && records == twins
            {
                return Ok(());
            }
        }
        Err(Setback::Misfit("its copy does not have as many records as it has".into()))
    }

    /// The keys of those records that `others` lacks, or has otherwise.
    async fn unequal(
        &self,
        tx: &Tx,
        found: &Found,
        others: &Arc<RecordLayout>,
        records: Vec<Record>,
    ) -> Attempt<Vec<Dynamic>> {
        let (encode, mut unequal) =
            (|it: &Dynamic| value::encode(it, self.tessel.cluster()), Vec::new());
        for records in records.chunks(others.page_len()) {
            let slots =
                Slot::exactly(tx, found.layout.records, others, records.iter().map(|it| &it.key))?;
            Slot::read_all(tx, &slots).await?;
            for (slot, Record { key, value, .. }) in slots.iter().zip(records) {
                if slot.reload()?.record()?.as_ref().map(encode).transpose()?
                    != Some(encode(value)?)
                {
                    unequal.push(key.clone());
                }
            }
        }
        Ok(unequal)
    }

    /// Runs `body` on a few of the suspects at a time. It says why a record does not fit, if one does not.
    async fn mend<T>(
        &self,
        suspects: &[T],
        body: impl AsyncFn(&Tx, &[T]) -> Attempt<Option<String>>,
    ) -> Result<(), Setback> {
        let mend = async |some: &[T]| {
            let mut left = vec![some];
            while let Some(some) = left.pop() {
                match self.commit(async |tx| body(tx, some).await).await {
                    Err(Error::TooLarge { .. }) if some.len() > 1 => {
                        left.extend(some.chunks(some.len() / 2))
                    }
                    misfit => misfit?.map_or(Ok(()), |why| Err(Setback::Misfit(why)))?,
                }
            }
            Ok(())
        };
        stream::iter(suspects.chunks(MENDED))
            .map(&mend)
            .buffer_unordered(MENDERS)
            .try_collect()
            .await
    }
}

/// Has a tree hold those of the `suspects` that these records give it, and none of the others.
async fn mend_tree(
    tx: &Tx,
    (order, tree): (&Order, VarId),
    suspects: &[Entry],
    records: Vec<Record>,
) -> Attempt<()> {
    let mut right = Vec::new();
    for Record { key, hash, value, .. } in records {
        order.add_entries(&key, hash, &value, |_, entry| right.push(entry))?;
    }
    let edit =
        |entry: &Entry| Edit { tree, entry: entry.clone(), is_removal: !right.contains(entry) };
    let plan = tx.core.plan_edits(suspects.iter().map(edit).collect(), |_| true).await?;
    Ok(tx.core.apply_plan(plan)?)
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
