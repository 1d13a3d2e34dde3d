//! The new record tables that an [alteration](super::alter) is filling, with their trees.
//!
//! Each record has a *twin* there. Whoever changes a record then makes its twin equal, in the same commit. The
//! twins' trees and lengths follow the twins, and so are exact at all times.
//!
//! Whoever writes a twin has read its record, and so can commit only while both tables exist. It therefore names any
//! epoch for the twin's table. That changes once the alteration is about to end, to turn away all other writers.

use std::collections::HashSet;
use std::sync::Arc;

use futures_util::future::try_join;
use tessel_wire::VarId;
use tessel_worker::tree::Entry;

use super::layout::OrderedLayout;
use super::writing::edits_between;
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::record_map::slot::Slot;
use crate::{Attempt, Dynamic, Result, Tx};

/// See the [module](self).
#[derive(Debug, PartialEq)]
pub(super) struct Twins {
    pub tables: Arc<RecordLayout>,
    pub layout: OrderedLayout,
}

impl Twins {
    /// The entries that this record's twin would have. It fails if the record does not fit.
    pub fn entries_for(&self, twin: &Slot, record: &Dynamic) -> Result<Vec<(VarId, Entry)>> {
        let key = &twin.key().place.key;
        self.tables.check_key(key)?;
        self.tables.stored_counts(twin.key().hashed.bytes(), &mut record.clone())?;
        self.layout.entries_for(key, twin.hash(), record)
    }

    /// Follows a change to these records. The attempt cannot commit that change unless this succeeds.
    pub async fn follow(&self, tx: &Tx, changed: &[Slot<'_>]) -> Attempt<()> {
        let copying = tx.core.start_operation("the copying of a record for an alteration");
        self.make_equal(tx, changed).await?;
        tx.core.finish_operation(copying);
        Ok(())
    }

    /// Makes these records' twins equal to them. It passes over those that do not fit, and says why one does not.
    pub async fn make_equal(&self, tx: &Tx, records: &[Slot<'_>]) -> Attempt<Option<String>> {
        let mut hashes = HashSet::new();
        let distinct = Vec::from_iter(records.iter().filter(|it| hashes.insert(it.hash())));
        let twins =
            distinct.iter().map(|it| it.within(&self.tables)).collect::<Result<Vec<_>>>()?;
        try_join(Slot::read_all(tx, records), Slot::read_all(tx, &twins)).await?;
        let plan = tx.listing("the copying of a record for an alteration", || async {
            let (mut edits, mut writes, mut misfit) = (Vec::new(), Vec::new(), None);
            for (slot, twin) in distinct.iter().zip(&twins) {
                let (old, new) = (twin.reload()?.record()?, slot.reload()?.record()?);
                let key = &twin.key().place.key;
                let old =
                    old.map(|it| self.layout.entries_of(key, twin.hash(), &it)).transpose()?;
                match new.as_ref().map(|it| self.entries_for(twin, it)).transpose() {
                    Ok(entries) => {
                        edits.extend(edits_between(
                            &old.unwrap_or_default(),
                            &entries.unwrap_or_default(),
                        ));
                        writes.push((twin, new));
                    }
                    Err(why) => misfit = Some(format!("at the key {key}, {why}")),
                }
            }
            Ok((tx.core.plan_edits(edits, |_| false).await?, writes, misfit))
        });
        let (plan, writes, misfit) = plan.await?;
        for (twin, record) in writes {
            tx.core.name_any_epoch(twin.table())?;
            twin.replace(twin.reload()?, record)?;
        }
        Ok(tx.core.apply_plan(plan).map(|()| misfit)?)
    }
}
