//! Bins that are records, in one map on each host, under keys such as `S03/A012/B0457`.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessel::{AnyHandle, Attempt, Error, Id, TMap, TRecordMap, Tessel, Tx};
use tokio_util::task::AbortOnDropHandle;

use super::bins::sum_of;
use super::shape::Shape;
use crate::record::{Bin, Change, HostIndex};
use crate::testbed::{Host, Testbed};

const BINS_PER_AISLE: u32 = 1_000;
const DAY: u64 = 24 * 60 * 60;
/// The start of the year 2100. No lot expires before then, so every move has the check to make,
/// but none fails it.
const FIRST_EXPIRY: u64 = 4_102_444_800;
/// Bins that one transaction loads, and how many such transactions each host has open.
const BATCH: u32 = 1_000;
const BATCHES_AT_ONCE: usize = 4;

/// It is stored as about 200 bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BinRecord {
    sku: String,
    lot: String,
    /// In seconds since 1970.
    expiry: u64,
    count: i64,
    description: String,
}

impl BinRecord {
    /// Every field but the count follows from the bin, so that it can be checked at the end.
    fn of(Bin { host, index }: Bin, count: i64) -> Self {
        let hash = (u64::from(host) << 32 | u64::from(index)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self {
            sku: format!("SKU-{:020}", hash.rotate_left(17)),
            lot: format!("LOT-{hash:016X}"),
            expiry: FIRST_EXPIRY + hash % 730 * DAY,
            count,
            description: format!("{:016x}", hash.swap_bytes()).repeat(7),
        }
    }

    /// The record after a move of `units` at `time`, unless its lot has expired or it has too few.
    fn moved(self, units: i8, time: u64) -> Option<Self> {
        let count = self.count + i64::from(units);
        (count >= 0 && time < self.expiry).then_some(Self { count, ..self })
    }

    fn damage(&self, bin: Bin) -> Option<String> {
        (*self != Self::of(bin, self.count)).then(|| format!("bin {} holds {self:?}", key(bin)))
    }
}

fn key(Bin { host, index }: Bin) -> String {
    format!("S{host:02}/A{:03}/B{:04}", index / BINS_PER_AISLE, index % BINS_PER_AISLE)
}

/// One host's bins.
#[derive(Clone)]
pub enum Map {
    /// With `--classic`, a move rewrites its records.
    Plain(TMap<String, BinRecord>),
    /// Otherwise `count` is a counter field.
    Counted(TRecordMap<String, BinRecord>),
}

impl Map {
    pub fn of(handle: &AnyHandle) -> Result<Self, Error> {
        handle.cast().map(Self::Plain).or_else(|_| handle.cast().map(Self::Counted))
    }

    pub fn id(&self) -> Id {
        match self {
            Self::Plain(map) => map.id(),
            Self::Counted(map) => map.id(),
        }
    }

    pub(super) async fn sum(&self, snapshot: &Tx) -> Attempt<i64> {
        match self {
            Self::Plain(map) => sum_of(snapshot, map, |(_, record)| record.count).await,
            Self::Counted(map) => sum_of(snapshot, map, |(_, record)| record.count).await,
        }
    }

    async fn get(&self, tx: &Tx, bin: Bin) -> Attempt<BinRecord> {
        let record = match self {
            Self::Plain(map) => map.get(tx, key(bin)).await?,
            Self::Counted(map) => map.get(tx, key(bin)).await?,
        };
        Ok(record.ok_or_else(|| Error::Invalid(format!("bin {} is missing", key(bin))))?)
    }

    async fn counts(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>> {
        let count = async |&bin: &Bin| Ok(self.get(tx, bin).await?.count);
        match self {
            Self::Plain(_) => try_join_all(bins.iter().map(count)).await,
            Self::Counted(map) => {
                map.field_many(tx, &Vec::from_iter(bins.iter().copied().map(key)), "count").await
            }
        }
    }

    async fn insert(&self, tx: &Tx, bin: Bin, record: BinRecord) -> Attempt<()> {
        match self {
            Self::Plain(map) => map.insert(tx, key(bin), record).await.map(drop),
            Self::Counted(map) => map.insert(tx, key(bin), record).await.map(drop),
        }
    }
}

/// Makes changes to one map at `time`, by escrow. Each lot's expiry must be later.
async fn change_counts(
    tx: &Tx,
    map: &TRecordMap<String, BinRecord>,
    changes: &[Change],
    time: u64,
) -> Attempt<()> {
    for change in changes {
        let key = &key(change.bin);
        map.check_field(tx, key, "expiry", time + 1..).await?;
        match i64::from(change.units) {
            units @ ..0 => map.deduct(tx, key, "count", -units).await?,
            units => map.add(tx, key, "count", units).await?,
        }
    }
    Ok(())
}

/// Each host's map.
#[derive(Clone)]
pub struct Records(pub Vec<Map>);

impl Records {
    /// Makes bins that each hold `units`. All hosts are loaded at once, each through its own node.
    pub async fn create(
        testbed: &Testbed,
        shape: Shape,
        classic: bool,
        units: i64,
    ) -> Result<Self> {
        let create = async |(index, host): (HostIndex, &Host)| {
            let there = testbed.tessel.on(host.id);
            let map = match classic {
                true => Map::Plain(there.tmap().await?),
                false => Map::Counted(there.record_map(&["count"]).await?),
            };
            let (id, endpoint) = (map.id(), host.home.clone());
            let loading = tokio::spawn(async move {
                let tessel = endpoint.connect().await?;
                let map = Map::of(&tessel::binding::adopt(&tessel, id))?;
                load(&tessel, &map, index, shape.bins_on(index), units).await
            });
            AbortOnDropHandle::new(loading).await??;
            anyhow::Ok(map)
        };
        Ok(Self(try_join_all((0..).zip(&testbed.hosts).map(create)).await?))
    }

    fn of(&self, bin: Bin) -> &Map {
        &self.0[usize::from(bin.host)]
    }

    /// The records of `bins`, in one round.
    async fn get(&self, tx: &Tx, bins: impl Iterator<Item = Bin>) -> Attempt<Vec<BinRecord>> {
        try_join_all(bins.map(|bin| self.of(bin).get(tx, bin))).await
    }

    pub async fn read(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>> {
        let by_host = bins.chunk_by(|a, b| a.host == b.host);
        Ok(try_join_all(by_host.map(|bins| self.of(bins[0]).counts(tx, bins))).await?.concat())
    }

    /// Like `read`, but also describes each record in which anything but the count has changed.
    pub async fn audit(&self, tx: &Tx, bins: &[Bin]) -> Attempt<(Vec<i64>, Vec<String>)> {
        let records = self.get(tx, bins.iter().copied()).await?;
        let damage = records.iter().zip(bins).filter_map(|(record, &bin)| record.damage(bin));
        Ok((records.iter().map(|record| record.count).collect(), damage.collect()))
    }

    /// Makes `changes`. Retries if a bin would go below zero, or its lot has expired.
    pub async fn change(&self, tx: &Tx, changes: &[Change]) -> Attempt<()> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let by_host = changes.chunk_by(|a, b| a.bin.host == b.bin.host);
        let by_escrow = by_host.map(|changes| match self.of(changes[0].bin) {
            Map::Counted(map) => Some(change_counts(tx, map, changes, time)),
            Map::Plain(_) => None,
        });
        if let Some(changes) = by_escrow.collect::<Option<Vec<_>>>() {
            return try_join_all(changes).await.map(drop);
        }
        let records = self.get(tx, changes.iter().map(|change| change.bin)).await?;
        for (&Change { bin, units }, record) in changes.iter().zip(records) {
            let Some(record) = record.moved(units, time) else { return tx.retry() };
            self.of(bin).insert(tx, bin, record).await?;
        }
        Ok(())
    }
}

async fn load(tessel: &Tessel, map: &Map, host: HostIndex, len: u32, units: i64) -> Result<()> {
    let batch = |first: u32| {
        tessel.atomically(async move |tx: &Tx| {
            let bins =
                (first..len.min(first.saturating_add(BATCH))).map(|index| Bin { host, index });
            let inserts = bins.map(|bin| map.insert(tx, bin, BinRecord::of(bin, units)));
            try_join_all(inserts).await.map(drop)
        })
    };
    let batches = stream::iter((0..len).step_by(BATCH as usize)).map(batch);
    Ok(batches.buffer_unordered(BATCHES_AT_ONCE).try_collect().await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BIN: Bin = Bin { host: 3, index: 12_457 };

    #[test]
    fn a_bin_has_a_key_of_text_and_a_record_of_about_200_bytes() {
        assert_eq!(key(BIN), "S03/A012/B0457");
        let json = serde_json::to_string(&BinRecord::of(BIN, 1_000)).unwrap();
        // The stored form has the fields' names too, but about one byte for each quoted string.
        assert!((200..250).contains(&json.len()), "{json}");
    }

    #[test]
    fn a_move_needs_enough_stock_and_a_lot_that_has_not_expired() {
        let record = BinRecord::of(BIN, 5);
        let moved = |units, time| record.clone().moved(units, time);
        assert_eq!(moved(-5, record.expiry - 1), Some(BinRecord::of(BIN, 0)));
        assert_eq!([moved(-6, 0), moved(1, record.expiry)], [None, None]);
    }

    #[test]
    fn a_record_that_has_changed_in_more_than_its_count_is_a_fault() {
        let record = BinRecord::of(BIN, 7);
        assert_eq!(record.damage(BIN), None);
        assert!(record.damage(Bin { index: 0, ..BIN }).is_some(), "it is another bin's");
        assert!(BinRecord { lot: String::new(), ..record }.damage(BIN).is_some());
    }
}
