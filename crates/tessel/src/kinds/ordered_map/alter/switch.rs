//! Storing a map's next layout, and deleting the tables that only the last one lists.
//!
//! A worker may remember any layout that it was ever shown. One of release 0.5 may also remember a layout whose commit
//! a failover has lost, or the orders of one layout with the tables of another. Hosts turn all of those away:
//!
//! - A switch that changes what writers must keep gives the record tables a new [epoch](tessel_wire::Shape::EPOCH).
//!   Epochs are drawn at random, so that the epoch of a lost commit never comes back.
//! - New record tables are **sealed** before any commit lists them as the map's own: they get an epoch that no layout
//!   has. That happens as the old ones are frozen. Any sooner, it would refuse the [twins](super::super::twin) that
//!   workers of release 0.5 write, since those name no epoch.

use futures_util::future::try_join_all;
use tessel_worker::respread::{Freezer, Stage};

use super::super::layout::{OrderedLayout, Pending};
use super::Found;
use super::run::{Patience, Run};
use crate::kinds::record_map::layout::RecordLayout;
use crate::link::random;
use crate::{Attempt, Error, Result, Tx};

/// One change of a map's layout.
pub(super) struct Switch<'a> {
    found: &'a Found,
    pub layout: OrderedLayout,
    pub tables: RecordLayout,
    pub freezer: Freezer,
}

/// Whether the map was still as it had been found, or else why its tables cannot be frozen or deleted now.
type Written = Result<bool, tessel_worker::Error>;

impl<'a> Switch<'a> {
    pub fn new(found: &'a Found, mut layout: OrderedLayout, tables: &RecordLayout) -> Self {
        let (old, kept) = (found.layout.all_tables(&found.tables), layout.all_tables(tables));
        let has_new_orders = layout.orders != found.layout.orders;
        if has_new_orders || kept != old {
            layout.epoch = new_epoch();
        }
        let freezer = Freezer {
            vars: Vec::from_iter(&old - &kept),
            new_hosts: kept.iter().filter(|_| has_new_orders).map(|table| table.host).collect(),
            token: random(),
            forward: None,
        };
        Self { found, layout, tables: tables.clone(), freezer }
    }

    /// It records a plan, or carries it out if it has nothing to build.
    pub fn beginning(found: &'a Found, plan: &Pending) -> Self {
        let layout = match plan.is_published() {
            true => found.layout.with_orders(&plan.orders),
            false => found.layout.with_pending(Some(plan.clone())),
        };
        Self::new(found, layout, &found.tables)
    }

    pub fn cancelling(found: &'a Found) -> Self {
        Self::new(found, found.layout.with_pending(None), &found.tables)
    }

    async fn set_epochs(&self, tx: &Tx, epoch: i64) -> Attempt<()> {
        let set = self.tables.parts.iter().map(|part| tx.core.set_epoch(part.var, epoch));
        Ok(try_join_all(set).await.map(drop)?)
    }
}

impl Run {
    /// Returns false if the map is no longer as it was found.
    pub(super) async fn switch(&self, switch: &Switch<'_>) -> Result<bool> {
        let mut patience = Patience::new();
        loop {
            let deleted = match self.freeze(switch).await? {
                Ok(true) => {
                    self.commit(async |tx| self.write(tx, switch, Stage::Delete).await).await?
                }
                other => other,
            };
            match deleted {
                Ok(is_switched) => return Ok(is_switched),
                Err(why) => patience.wait(Error::from_core(why)).await?,
            }
        }
    }

    pub(super) async fn freeze(&self, switch: &Switch<'_>) -> Result<Written> {
        match switch.freezer.vars.is_empty() {
            true => Ok(Ok(true)),
            false => self.commit(async |tx| self.write(tx, switch, Stage::Freeze).await).await,
        }
    }

    async fn write(&self, tx: &Tx, switch: &Switch<'_>, stage: Stage) -> Attempt<Written> {
        let Switch { found, layout, tables, freezer } = switch;
        if self.stored(tx).await? != found.stored {
            return Ok(Ok(false));
        }
        if let Err(why) = freezer.write(&tx.core, stage).await? {
            return Ok(Err(why));
        }
        let (cluster, has_new_tables) = (self.tessel.cluster(), *tables != found.tables);
        if stage == Stage::Freeze && has_new_tables {
            switch.set_epochs(tx, new_epoch()).await?;
        } else if stage == Stage::Delete {
            if layout.epoch != found.layout.epoch {
                switch.set_epochs(tx, layout.epoch).await?;
            }
            tx.core.write(self.root().head(), layout.to_value(&self.map, cluster)?)?;
            if has_new_tables {
                tx.core.write(layout.records.var.head(), tables.to_value(&self.map, cluster)?)?;
            }
        }
        Ok(Ok(true))
    }
}

fn new_epoch() -> i64 {
    (random() >> 2) as i64 + 1
}
