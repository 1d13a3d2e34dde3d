//! An ordered map's layout, as a worker remembers it.
//!
//! Two variables hold it: the map's own has the orders, and its record map's has the tables. An alteration changes
//! both in one commit.
//!
//! - One attempt reads both, and they are remembered and forgotten together. An operation takes both from that value.
//! - An error that may come of an outdated layout stands only once the layout has been read afresh.

use std::ops::Deref;
use std::sync::Arc;

use tessel_wire::{Value, VarId};

use super::layout::OrderedLayout;
use crate::kinds::record_map::layout::RecordLayout;
use crate::{Abort, AnyHandle, Attempt, Error, Result, Tx};

/// See the [module](self).
#[derive(Debug, PartialEq)]
pub(crate) struct WholeLayout {
    pub(super) ordered: OrderedLayout,
    pub tables: Arc<RecordLayout>,
}

impl Deref for WholeLayout {
    type Target = OrderedLayout;

    fn deref(&self) -> &OrderedLayout {
        &self.ordered
    }
}

impl WholeLayout {
    fn decode(map: VarId, [root, records]: &[Value; 2]) -> Result<Self> {
        let ordered = ordered_in(map, root)?;
        let tables = RecordLayout::stored_in(records);
        let tables = tables.ok_or(Error::Mislabelled(ordered.records.var.head()))?.into();
        Ok(Self { ordered, tables })
    }
}

fn ordered_in(map: VarId, root: &Value) -> Result<OrderedLayout> {
    OrderedLayout::stored_in(root).ok_or(Error::Mislabelled(map.head()))
}

impl Tx {
    pub(crate) async fn whole_layout_of(&self, map: &AnyHandle) -> Attempt<Arc<WholeLayout>> {
        let (var, known) = (self.admit(map)?.var, &self.directories.orders);
        let generation = self.core.layout_generation()?;
        if let Some(layout) = known.recall(var, generation) {
            return Ok(layout);
        }
        let stored = Box::pin(self.read_whole_layout(var)).await?;
        Ok(known.remember(self, var, generation, stored, |it| {
            Ok(WholeLayout::decode(var, it)?.into())
        })?)
    }

    async fn read_whole_layout(&self, map: VarId) -> Attempt<[Value; 2]> {
        let root = self.core.read_layout(map).await?;
        // A map keeps its record map for ever.
        let records = match self.directories.orders.latest(map) {
            Some(known) => known.records,
            None => ordered_in(map, &root)?.records,
        };
        Ok([root, self.core.read_layout(records.var).await?])
    }

    /// Gives `result`, unless that is an error which may come of remembering an old layout. The attempt then runs again.
    pub(super) async fn unless_outdated<T>(
        &self,
        map: &AnyHandle,
        layout: &WholeLayout,
        result: Attempt<T>,
    ) -> Attempt<T> {
        let var = map.id().var;
        if result.as_ref().is_err_and(Abort::is_invalid)
            && self.core.stopped().is_none()
            && let Some(generation) = self.core.layout_generation()?
            && WholeLayout::decode(var, &Box::pin(self.read_whole_layout(var)).await?)? != *layout
        {
            self.core.end_layout_generation(generation);
            return Err(self.core.rerun().into());
        }
        result
    }
}
