//! Changing the counter fields of an ordered map's records.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_worker::FieldChange;

use super::TOrderedMap;
use crate::kinds::record_map::slot::Slot;
use crate::{AsKey, Attempt, Tx};

impl<K, V: Serialize + DeserializeOwned> TOrderedMap<K, V> {
    /// See [`TRecordMap::add`](crate::TRecordMap::add).
    pub fn add(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation(
            "`TOrderedMap::add`",
            self.change(tx, key, field, FieldChange::Add(amount), None),
        )
    }

    /// See [`TRecordMap::add_within`](crate::TRecordMap::add_within).
    #[doc(hidden)]
    pub fn add_within(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
        most: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation(
            "`TOrderedMap::add`",
            self.change(tx, key, field, FieldChange::Add(amount), Some(most)),
        )
    }

    /// See [`TRecordMap::take`](crate::TRecordMap::take).
    pub fn take(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation(
            "`TOrderedMap::take`",
            self.change(tx, key, field, FieldChange::Take(amount), Some(i64::MAX)),
        )
    }

    /// See [`TRecordMap::deduct`](crate::TRecordMap::deduct).
    pub fn deduct(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation(
            "`TOrderedMap::deduct`",
            self.change(tx, key, field, FieldChange::Deduct(amount), Some(i64::MAX)),
        )
    }

    /// The field holds at `most` this, or else what its type does.
    async fn change(
        &self,
        tx: &Tx,
        key: impl Serialize,
        field: &str,
        change: FieldChange,
        most: Option<i64>,
    ) -> Attempt<()> {
        let layout = tx.whole_layout_of(&self.any).await?;
        let changed = async {
            let slot =
                Slot::of(tx, (layout.records, layout.tables.clone()), &layout.key(&key)?).await?;
            let most = match most {
                Some(most) => most,
                None => slot.most_in::<V>(field).await?,
            };
            layout.name_epoch(tx, &slot)?;
            slot.change(field, change, most).await?;
            match &layout.twins {
                Some(twins) => Box::pin(twins.follow(tx, &[slot])).await,
                None => Ok(()),
            }
        };
        let changed = changed.await;
        tx.unless_outdated(&self.any, &layout, changed).await
    }
}
