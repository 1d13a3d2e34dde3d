//! Ranges that give only some of each record's fields.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Range, RangePage, TOrderedMap};
use crate::kinds::record_map::fields::check_fields_of;
use crate::{Attempt, Tx};

/// Some fields of an ordered map's records, as a `T`. It comes from [`TOrderedMap::only`].
pub struct Only<'a, K, V, T> {
    map: &'a TOrderedMap<K, V>,
    fields: &'a [&'a str],
    gives: PhantomData<fn() -> T>,
}

impl<K, V, T> Clone for Only<'_, K, V, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V, T> Copy for Only<'_, K, V, T> {}

impl<K, V> TOrderedMap<K, V> {
    /// For ranges that give only these fields of each record, as a `T`. Such a range does not conflict with changes to
    /// any other counter field. A field that a record lacks is left out.
    ///
    /// ```
    /// use tessel::{Range, Schema};
    ///
    /// #[derive(serde::Serialize, serde::Deserialize)]
    /// struct Lot {
    ///     expires: u32,
    ///     count: i64,
    /// }
    ///
    /// #[derive(serde::Serialize, serde::Deserialize)]
    /// struct Expiry {
    ///     expires: u32,
    /// }
    ///
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let schema = Schema::new().counter("count").partition_by(1);
    /// let lots = tessel.spread_ordered_map::<(u32, u32), Lot>(&schema).await?;
    /// let stock = [(1, 90), (2, 30)].map(|(lot, expires)| ((12, lot), Lot { expires, count: 5 }));
    /// tessel.load(&lots, stock, drop).await?;
    /// let pick = async |tx: &tessel::Tx| {
    ///     let found = lots.only::<Expiry>(&["expires"]).range(tx, Range::all().prefix((12,))).await?;
    ///     let Some((key, _)) = found.into_iter().min_by_key(|(_, lot)| lot.expires) else { return tx.retry() };
    ///     lots.take(tx, key, "count", 3).await.map(|()| key)
    /// };
    /// assert_eq!(tessel.atomically(pick).await?, (12, 2));
    /// # Ok(()) }
    /// ```
    pub fn only<'a, T>(&'a self, fields: &'a [&'a str]) -> Only<'a, K, V, T> {
        Only { map: self, fields, gives: PhantomData }
    }
}

impl<K, V, T> Only<'_, K, V, T>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
    T: Serialize + DeserializeOwned,
{
    /// See [`TOrderedMap::range`].
    pub fn range(self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Vec<(K, T)>>> {
        tx.operation("`Only::range`", async move { Ok(self.read(tx, range).await?.0) })
    }

    /// See [`TOrderedMap::first`].
    pub fn first(self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Option<(K, T)>>> {
        tx.operation(
            "`Only::first`",
            async move { Ok(self.read(tx, range.limit(1)).await?.0.pop()) },
        )
    }

    /// See [`TOrderedMap::last`].
    pub fn last(self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Option<(K, T)>>> {
        self.first(tx, range.reverse())
    }

    /// See [`TOrderedMap::range_page`].
    pub fn range_page(
        self,
        tx: &Tx,
        range: Range,
    ) -> impl Future<Output = Attempt<RangePage<K, T>>> {
        tx.operation("`Only::range_page`", async move {
            self.read(tx, self.map.one_page(tx, range).await?).await
        })
    }

    async fn read(self, tx: &Tx, range: Range) -> Attempt<RangePage<K, T>> {
        check_fields_of::<V>(self.fields)?;
        self.map.read(tx, &range, Some(self.fields)).await
    }
}
