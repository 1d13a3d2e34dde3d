//! The [epochs](Shape::EPOCH) by which hosts turn away a writer that remembers an old [layout](crate::layouts).
//!
//! - An attempt names the epoch of a table before it changes a record or a count there, unless that epoch is zero.
//! - All its changes to one table go by one epoch.

use tessel_wire::{Bounds, ReadCondition, Shape, VarId};

use crate::attempt::Attempt;
use crate::call::Parts;
use crate::{Stop, Tx};

impl Tx {
    /// Has a commit that changes this record table refused, unless the table is still at `epoch`.
    pub fn name_epoch(&self, table: VarId, epoch: i64) -> Result<(), Stop> {
        let epoch = Bounds::exactly(epoch);
        self.with(|state| {
            let Attempt { trees, changes, .. } = &mut state.attempt;
            let epochs = &mut trees.get_or_insert_default().epochs;
            let had_another = match epochs.insert(table, epoch) {
                Some(named) => named != epoch,
                None => changes.changed_cells().any(|key| key.var == table),
            };
            if had_another { Err(Stop::Conflict) } else { Ok(()) }
        })
    }

    /// Lets a commit change this record table whatever its epoch, unless the attempt has named one. Something else
    /// must keep an outdated writer out.
    pub fn name_any_epoch(&self, table: VarId) -> Result<(), Stop> {
        self.with(|state| {
            let epochs = &mut state.attempt.trees.get_or_insert_default().epochs;
            if epochs.get(&table).is_none() {
                epochs.insert(table, Bounds { min: 0, max: i64::MAX });
            }
            Ok(())
        })
    }

    /// Gives a record table a new epoch.
    pub async fn set_epoch(&self, table: VarId, epoch: i64) -> Result<(), Stop> {
        let key = table.at(Shape::EPOCH);
        match epoch - self.count(key).await? {
            0 => Ok(()),
            rise @ 1.. => self.add(key, rise),
            fall => self.take(key, -fall).await,
        }
    }

    /// Has the commit wait until every commit that changes this table by an earlier epoch has been decided.
    pub fn drain_writers(&self, table: VarId, epoch: i64) -> Result<(), Stop> {
        self.name_epoch(table, epoch)?;
        self.add(table.at(Shape::DRAINS), 1)
    }
}

impl Attempt {
    /// Adds the epoch of each table that the parts change to their conditions.
    #[cold]
    pub(crate) fn name_epochs(&self, parts: &mut Parts) {
        for (&table, &epoch) in self.trees.iter().flat_map(|notes| notes.epochs.iter()) {
            if let Some(part) = parts.get_mut(&table.host)
                && part.writes.iter().any(|write| write.cell().var == table)
            {
                let key = table.at(Shape::EPOCH);
                part.conditions.push(ReadCondition::Within(key, epoch));
            }
        }
    }
}
