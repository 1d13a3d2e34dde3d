//! Altering an ordered map while it is in use, as PostgreSQL's `CREATE INDEX CONCURRENTLY` does.
//!
//! An alteration builds new trees. To change the counter fields, the hosts or the partitioning, it also builds new
//! record tables, in which each record has a [twin](super::twin).
//!
//! 1. **Plan.** The layout says what is to be built. Writers take no notice of that.
//! 2. **Build.** It is [written in bulk](build) from snapshots, and so lacks the changes that are made meanwhile.
//! 3. **Publish.** One commit lists it, and gives the record tables a new [epoch](tessel_wire::Shape::EPOCH). From
//!    then on every writer keeps it too. More commits wait until the last earlier writer has been decided.
//! 4. **Check.** It is [compared](check) with the records, and a transaction mends each difference.
//! 5. **Switch.** One commit lets readers use it, and [deletes](switch) the tables that are no longer listed. A
//!    worker that remembers those finds them missing, and reads the layout again.
//!
//! Call an entry *wrong* if a tree has it and no record should, or the reverse. Call a twin wrong if it differs from
//! its record, or only one of the two exists. These invariants make the result exact:
//!
//! - After step 3, a writer makes right each entry and twin whose truth it changes. So does a mending. Whatever is
//!   wrong has therefore been wrong, in the same way, since step 3.
//! - So step 4 sees all that is wrong, even if it goes from one snapshot to another.
//! - A table that a layout has let readers use is exact for as long as it exists.
//!
//! Only the layout records how far an alteration has come, and each step commits only if that is unchanged. So any
//! number of processes may carry one out, or cancel it, or die.

mod build;
mod check;
#[cfg(test)]
mod fault_tests;
mod findings;
mod indexer;
mod request;
mod run;
mod switch;

use std::cell::Cell;
use std::future::pending;
use std::panic;
use std::pin::pin;

use futures_util::future::{select, try_join_all};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Value, VarId};
use tokio::runtime;
use tokio::sync::mpsc;

pub(super) use self::findings::COPY_INTEGERS;
pub use self::findings::{Choices, Findings};
pub use self::request::Alteration;
use self::request::check_hosts;
use self::run::Run;
pub use self::run::{Progress, Step};
use self::switch::Switch;
use super::TOrderedMap;
use super::layout::{Order, OrderedLayout, Pending};
use super::typed_fields::TypedFields;
use crate::blocking::in_runtime;
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::respread::read_layout;
use crate::{AlterFailure, AnyHandle, Attempt, Error, Failure, Id, Result, Tessel, Tx, limited};

impl Tessel {
    /// Changes an ordered map's indexes, counter fields, hosts or partitioning while programs go on using it. Returns
    /// false if there was nothing to do. Now and then it tells `progress` how far it has come.
    ///
    /// Every handle keeps working. A range of a new index fails until that is complete. If a record does not fit, the
    /// error names it, and the map is left as it was. After [`AlterFailure::PartlyAltered`], or if the future is dropped,
    /// make the same call again, or [resume](Alteration::resume) or [cancel](Alteration::cancel) the alteration from any process.
    ///
    /// ```
    /// use std::collections::BTreeMap;
    ///
    /// use tessel::{Alteration, Range, Schema};
    ///
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let lots = tessel.ordered_map(&Schema::new()).await?;
    /// let lot = |n: u32| (n, BTreeMap::from([("day".to_owned(), 100 - n)]));
    /// tessel.load(&lots, (0..100).map(lot), drop).await?;
    /// tessel.alter(&lots, &Alteration::new().add_index("expiry", &["day"]), drop).await?;
    /// let oldest = tessel.atomically(async |tx| lots.first(tx, Range::by("expiry")).await).await?;
    /// assert_eq!(oldest, Some(lot(99)));
    /// # Ok(()) }
    /// ```
    pub async fn alter<K, V: Serialize + DeserializeOwned>(
        &self,
        map: &TOrderedMap<K, V>,
        alteration: &Alteration,
        progress: impl FnMut(Progress),
    ) -> Result<bool, AlterFailure> {
        self.alter_until(pending(), map, alteration, progress).await
    }

    /// As [`alter`](Self::alter), but gives up when `stop` completes, with [`Error::Cancelled`] as the cause.
    #[doc(hidden)]
    pub async fn alter_until<K, V: Serialize + DeserializeOwned>(
        &self,
        stop: impl Future<Output = ()>,
        map: &TOrderedMap<K, V>,
        alteration: &Alteration,
        mut progress: impl FnMut(Progress),
    ) -> Result<bool, AlterFailure> {
        let mut stop = pin!(stop);
        let alteration = tokio::select! {
            biased;
            () = &mut stop => Err(Error::Cancelled),
            admitted = self.admit_alteration::<V>(map.erase(), alteration) => admitted,
        }?;
        let (reports, mut reported) = mpsc::unbounded_channel();
        let run = Run::new(self.clone(), map.erase(), reports);
        // Sorting millions of entries would hold up the program's other tasks.
        let work = move || runtime::Handle::current().block_on(run.until_abandoned(&alteration));
        let working = in_runtime(|| tokio::task::spawn_blocking(work));
        let report = async move {
            while let Some(report) = reported.recv().await {
                progress(report);
            }
        };
        drop(select(stop, Box::pin(report)).await);
        match working.await.map_err(|failure| failure.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => panic::resume_unwind(panic),
            Err(Err(_never_begun)) => Err(Error::Closed.into()),
        }
    }

    /// Checks an alteration, and gives it its hosts. It writes nothing.
    async fn admit_alteration<V: Serialize + DeserializeOwned>(
        &self,
        map: AnyHandle,
        alteration: &Alteration,
    ) -> Result<Alteration> {
        // The other transactions run on another thread, where they could not tell that this is inside a body.
        self.atomically(async move |tx| Ok(tx.admit(&map).map(drop)?)).await?;
        let TypedFields { known, decimals, defaulted } =
            TypedFields::of::<V>(&alteration.fields())?;
        let alteration = alteration.clone().typed(&known, &decimals, &defaulted);
        if !alteration.has_one_aim() {
            return Err(Error::Invalid(
                "to resume or cancel an alteration, give nothing else".into(),
            ));
        }
        alteration.with_hosts_of(self).await
    }
}

/// A map as one transaction has found it.
struct Found {
    stored: Value,
    layout: OrderedLayout,
    tables: RecordLayout,
}

/// Why a step has not been completed.
enum Setback {
    /// The records do not allow the alteration.
    Misfit(String),
    Error(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl Run {
    /// Carries out an alteration for as long as its caller wants that, and says truly what a failure has left.
    async fn until_abandoned(&self, alteration: &Alteration) -> Result<bool, AlterFailure> {
        let is_under_way = Cell::new(false);
        let work = Box::pin(self.carry_out(alteration, &is_under_way));
        let (cause, in_doubt) = match limited::until(self.abandoned(), false, work).await {
            Ok(Ok(has_changed)) => return Ok(has_changed),
            Ok(Err(cause)) | Err(Failure::NotApplied(cause)) => (cause, Vec::new()),
            Err(Failure::InDoubt(id)) if self.is_abandoned() => (Error::Cancelled, vec![id]),
            Err(Failure::InDoubt(id)) => (Error::Closed, vec![id]),
        };
        match is_under_way.get() || !in_doubt.is_empty() {
            true => Err(AlterFailure::PartlyAltered { cause, in_doubt }),
            false => Err(cause.into()),
        }
    }

    /// Takes one step after another. Each begins from the stored layout, and ends if someone else changes that.
    async fn carry_out(&self, alteration: &Alteration, is_under_way: &Cell<bool>) -> Result<bool> {
        if alteration.cancels {
            return self.cancel(None).await;
        }
        let Some((before, mut own)) = self.begin(alteration).await? else { return Ok(false) };
        is_under_way.set(true);
        loop {
            let found = self.find().await?;
            let Some(pending) = found.layout.pending.as_ref().filter(|it| it.id == own.id) else {
                return match own.has_led_to(&found, &before) {
                    true => Ok(true),
                    false => Err(Error::Invalid(
                        "the alteration has been cancelled, or another has followed it".into(),
                    )),
                };
            };
            own = pending.clone();
            let step = async { self.apart().await.advance(&found, pending).await };
            let change = self.await_change(&found);
            match select(Box::pin(step), Box::pin(change)).await.factor_first().0 {
                Ok(()) => {}
                Err(Setback::Misfit(why)) => {
                    self.cancel(Some(own.id)).await?;
                    is_under_way.set(false);
                    return Err(Error::Invalid(format!(
                        "the map has not been altered, since {why}"
                    )));
                }
                Err(Setback::Error(_)) if self.find().await?.stored != found.stored => {}
                Err(Setback::Error(error)) => return Err(error),
            }
        }
    }

    /// Records the plan, unless it has been recorded or has nothing to build. Returns it, with the orders so far.
    async fn begin(&self, alteration: &Alteration) -> Result<Option<(Vec<Order>, Pending)>> {
        loop {
            let found = self.find().await?;
            let Found { layout, tables, .. } = &found;
            let before = layout.orders.clone();
            if alteration.resumes {
                // A restore onto fewer hosts may have left a plan that cannot be built.
                let unbuilt = layout.pending.as_ref().filter(|it| !it.is_published());
                if let Some(new) = unbuilt.and_then(|it| it.records.as_ref()) {
                    check_hosts(&self.tessel, &new.hosts).await?;
                }
                return Ok(layout.pending.clone().map(|pending| (before, pending)));
            }
            let plan = alteration.plan(layout, tables).map_err(Error::Invalid)?;
            let is_recorded = match &layout.pending {
                _ if plan.orders == before => return Ok(None),
                Some(pending) if pending.is_as_planned(&plan, &before) => {
                    return Ok(Some((before, pending.clone())));
                }
                Some(_) => {
                    let why =
                        "another alteration of the map is under way; resume or cancel that first";
                    return Err(Error::Invalid(why.into()));
                }
                None => self.switch(&Switch::beginning(&found, &plan)).await?,
            };
            if is_recorded {
                return Ok(Some((before, plan)));
            }
        }
    }

    async fn advance(&self, found: &Found, pending: &Pending) -> Result<(), Setback> {
        let (_held, next) = self.prepare_next(found, pending).await?;
        Ok(self.switch(&next).await.map(drop)?)
    }

    /// Does all that must come before the map's next layout. Returns the handles that keep any new tables, too.
    async fn prepare_next<'a>(
        &self,
        found: &'a Found,
        pending: &Pending,
    ) -> Result<(Vec<AnyHandle>, Switch<'a>), Setback> {
        let Found { layout, tables, .. } = found;
        if !pending.is_published() {
            let (held, built) = self.build(found, pending).await?;
            return Ok((held, Switch::new(found, layout.with_pending(Some(built)), tables)));
        }
        let drain = |&Id { var, .. }| {
            self.commit(async move |tx| Ok(tx.core.drain_writers(var, layout.epoch)?))
        };
        try_join_all(tables.parts.iter().map(drain)).await?;
        self.check(found, pending).await?;
        let tables = pending.records.as_ref().map_or(tables, |it| &it.tables);
        Ok((Vec::new(), Switch::new(found, layout.with_orders(&pending.orders), tables)))
    }

    /// Calls off the alteration that has this id, or else any. Returns whether there was one.
    async fn cancel(&self, id: Option<u32>) -> Result<bool> {
        loop {
            let found = self.find().await?;
            if found.layout.pending.as_ref().is_none_or(|it| id.is_some_and(|id| id != it.id)) {
                return Ok(false);
            }
            if self.switch(&Switch::cancelling(&found)).await? {
                return Ok(true);
            }
        }
    }

    async fn find(&self) -> Result<Found> {
        self.commit(async |tx| {
            let stored = self.stored(tx).await?;
            let layout =
                OrderedLayout::stored_in(&stored).ok_or(Error::Mislabelled(self.root().head()))?;
            let tables = read_layout(tx, &self.map.part(layout.records)).await?;
            Ok(Found { stored, layout, tables })
        })
        .await
    }

    async fn await_change(&self, found: &Found) -> Result<(), Setback> {
        Ok(self.commit(async |tx| tx.check(self.stored(tx).await? != found.stored)).await?)
    }

    async fn stored(&self, tx: &Tx) -> Attempt<Value> {
        Ok(tx.core.read_layout(tx.admit(&self.map)?.var).await?)
    }

    fn root(&self) -> VarId {
        self.map.id().var
    }
}

impl Pending {
    /// Whether it is `plan` at some stage, for a map that has the orders `before`.
    fn is_as_planned(&self, plan: &Self, before: &[Order]) -> bool {
        let shape = |it: &Self| {
            it.records.clone().map(|it| (it.hosts, it.tables.counters, it.tables.prefix_len))
        };
        are_as_planned(&self.orders, &plan.orders, before) && shape(self) == shape(plan)
    }

    /// Whether it has been completed, for a map that had the orders `before`.
    fn has_led_to(&self, Found { layout, tables, .. }: &Found, before: &[Order]) -> bool {
        are_as_planned(&layout.orders, &self.orders, before)
            && self.records.as_ref().is_none_or(|new| {
                // A restore may have moved published tables to other hosts than the plan's.
                new.tables == *tables
                    || (&new.hosts, &new.tables.counters, new.tables.prefix_len)
                        == (&tables.hosts(), &tables.counters, tables.prefix_len)
            })
    }
}

/// Whether these are the `planned` orders, with new trees or none wherever those have none.
fn are_as_planned(orders: &[Order], planned: &[Order], before: &[Order]) -> bool {
    let as_planned = |(order, planned): (&Order, &Order)| {
        let is_new = before.iter().all(|old| old.trees != order.trees);
        let trees =
            if is_new && planned.trees.is_empty() { Vec::new() } else { order.trees.clone() };
        Order { trees, ..order.clone() } == *planned
    };
    orders.len() == planned.len() && orders.iter().zip(planned).all(as_planned)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dynamic, HostId, Schema};

    async fn empty_map() -> (Tessel, TOrderedMap<u32, Dynamic>, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let t = Tessel::open(folder.path()).await.unwrap();
        let map = t.ordered_map(&Schema::new()).await.unwrap();
        (t, map, folder)
    }

    #[tokio::test]
    async fn a_plan_for_a_host_that_is_not_there_can_only_be_cancelled() {
        let (t, map, _folder) = empty_map().await;
        let (reports, _reported) = mpsc::unbounded_channel();
        let elsewhere = Alteration::new().spread_over(&[HostId(9)]);
        Run::new(t.clone(), map.erase(), reports).begin(&elsewhere).await.unwrap();
        let why = t.alter(&map, &Alteration::new().resume(), drop).await.unwrap_err().to_string();
        assert!(why.contains("the cluster has no host 9"), "{why}");
        assert!(t.alter(&map, &Alteration::new().cancel(), drop).await.unwrap());
    }

    #[tokio::test]
    async fn an_alteration_that_was_cancelled_does_not_take_another_copy_for_its_own() {
        let (t, map, _folder) = empty_map().await;
        let (reports, _reported) = mpsc::unbounded_channel();
        let paused = Run::new(t.clone(), map.erase(), reports);
        let [own, other] = ["own", "other"].map(|field| Alteration::new().counter(field));
        let (before, plan) = paused.begin(&own).await.unwrap().unwrap();
        t.alter(&map, &Alteration::new().cancel(), drop).await.unwrap();
        t.alter(&map, &other, drop).await.unwrap();
        assert!(!plan.has_led_to(&paused.find().await.unwrap(), &before));

        let (before, plan) = paused.begin(&own).await.unwrap().unwrap();
        t.alter(&map, &Alteration::new().resume(), drop).await.unwrap();
        assert!(plan.has_led_to(&paused.find().await.unwrap(), &before));
    }
}
