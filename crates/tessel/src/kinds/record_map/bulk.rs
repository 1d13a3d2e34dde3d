//! Reading and inserting many records in one round trip.

use std::borrow::Borrow;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::TRecordMap;
use super::slot::Slot;
use crate::{AnyMap, AsKey, Attempt, Tx};

impl<K, V: Serialize + DeserializeOwned> TRecordMap<K, V> {
    /// See [`TMap::insert_many`](crate::TMap::insert_many).
    pub fn insert_many(
        &self,
        tx: &Tx,
        entries: &[(impl AsKey<K>, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<usize>> {
        tx.insert_many(self, entries)
    }

    /// See [`TMap::get_many`](crate::TMap::get_many).
    pub fn get_many(
        &self,
        tx: &Tx,
        keys: &[impl AsKey<K>],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TRecordMap::get_many`", async move {
            let slots = Slot::all(tx, self.tables(tx).await?, keys).await?;
            Slot::read_all(tx, &slots).await?;
            slots.iter().map(|slot| Ok(self.record_of(tx, &slot.reload()?)?)).collect()
        })
    }
}

impl<K, V: Serialize + DeserializeOwned> AnyMap for TRecordMap<K, V> {
    type Key = K;
    type Value = V;

    fn replace_many(
        &self,
        tx: &Tx,
        entries: &[(impl Serialize, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TRecordMap::insert_many`", async move {
            let keys = Vec::from_iter(entries.iter().map(|(key, _)| key));
            let slots = Slot::all_to_write(tx, self.tables(tx).await?, &keys).await?;
            Slot::read_all(tx, &slots).await?;
            for slot in &slots {
                slot.drop_stray_counts().await?;
            }
            let records = entries.iter().map(|(_, record)| Some(record.borrow()));
            let replace = |(slot, new): (&Slot, _)| self.exchange(tx, slot, slot.reload()?, new);
            tx.all_or_nothing(|| slots.iter().zip(records).map(replace).collect())
        })
    }

    async fn part_count(&self, tx: &Tx) -> Attempt<usize> {
        Ok(self.tables(tx).await?.1.parts.len())
    }
}
