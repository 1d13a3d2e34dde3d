//! Choosing the [`Collation`] of a new ordered map. The newest must wait until an upgrade is finalised.
//!
//! Creating a variable cannot wait for an answer. So it goes by what the connection has last heard, and that is
//! checked once the body has ended.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tessel_wire::Format;

use super::Schema;
use crate::key::sorting::Collation;
use crate::{Attempt, Error, Tessel, Tx};

/// What a connection has heard of its cluster's format.
#[derive(Default)]
pub(crate) struct Heard {
    was_older: AtomicBool,
    is_finalised: AtomicBool,
}

impl Heard {
    fn collation(&self) -> Collation {
        let is_older = self.was_older.load(Relaxed) && !self.is_finalised.load(Relaxed);
        if is_older { Collation::V0_3 } else { Collation::V0_4 }
    }
}

/// Whether the cluster has format 0.4. The connection asks each time, until it hears that it has.
pub async fn is_finalised(tx: &Tx) -> Attempt<bool> {
    let heard = &tx.directories.format;
    if !heard.is_finalised.load(Relaxed) {
        let is_older =
            tx.core.worker().format_in_use().await.map_err(Error::from_core)? < Format::V0_4;
        (if is_older { &heard.was_older } else { &heard.is_finalised }).store(true, Relaxed);
    }
    Ok(heard.is_finalised.load(Relaxed))
}

/// What an attempt has presumed for the maps that it creates.
pub(crate) struct Presumed {
    collation: Collation,
    has_numbers: bool,
}

impl Tx {
    pub(super) fn collation_for(&self, schema: &Schema) -> Collation {
        let (collation, notes) = (self.directories.format.collation(), &mut self.notes.lock());
        let presumed = notes.new_orders.get_or_insert(Presumed { collation, has_numbers: false });
        presumed.has_numbers |= !schema.indexed_numbers().is_empty();
        presumed.collation
    }
}

impl Tessel {
    /// The last step of a body that has created an ordered map. If the attempt has presumed wrongly, it is rerun.
    pub(crate) fn check_new_orders(
        &self,
        tx: &Tx,
        has_returned: bool,
    ) -> Option<impl Future<Output = Attempt<()>>> {
        let presumed = tx.notes.lock().new_orders.take()?;
        // A body may have failed only because the older order refuses more.
        if !has_returned && presumed.collation != Collation::V0_3 {
            return None;
        }
        Some(Box::pin(async move {
            let heard = &tx.directories.format;
            is_finalised(tx).await?;
            if presumed.collation != heard.collation() {
                return Err(tx.core.rerun().into());
            }
            if has_returned && presumed.has_numbers && presumed.collation == Collation::V0_3 {
                let why = "an index on a decimal or other declared number needs format 0.4; finalise the upgrade first";
                return Err(Error::Invalid(why.into()).into());
            }
            Ok(())
        }))
    }
}
