//! The variables that hold the stock, and the transactions on them.

use anyhow::Result;
use futures_util::future::try_join_all;
use tessel::{AnyHandle, Attempt, Collection, Kind, TArray, TCounter, TVar, Tessel, Tx};

use super::records::{Map, Records};
use super::shape::Shape;
use crate::record::{Bin, Change, Outcome};
use crate::testbed::Testbed;

/// The handles of all the bins.
#[derive(Clone)]
pub enum Bins {
    /// Read, and then written.
    Plain(Vec<TArray<TVar<i64>>>),
    Counters {
        arrays: Vec<TArray<TCounter>>,
        /// Whether a move asks if there is enough before it commits.
        asks_first: bool,
    },
    Records(Records),
}

impl Bins {
    /// Makes bins that each hold `units`.
    pub async fn create(testbed: &Testbed, shape: Shape, plain: bool, units: i64) -> Result<Self> {
        let on = (0..)
            .zip(&testbed.hosts)
            .map(|(index, host)| (testbed.tessel.on(host.id), u64::from(shape.bins_on(index))));
        Ok(if plain {
            let arrays = on.map(async |(host, len)| host.array(len, units).await);
            Self::Plain(try_join_all(arrays).await?)
        } else {
            let arrays = on.map(async |(host, len)| host.counters(len, units).await);
            Self::Counters { arrays: try_join_all(arrays).await?, asks_first: false }
        })
    }

    /// What another process needs to [`open`](Self::open) them.
    pub fn ids(&self) -> Vec<String> {
        match self {
            Self::Plain(arrays) => arrays.iter().map(|array| array.id().to_string()).collect(),
            Self::Counters { arrays, .. } => {
                arrays.iter().map(|array| array.id().to_string()).collect()
            }
            Self::Records(Records(maps)) => maps.iter().map(|map| map.id().to_string()).collect(),
        }
    }

    pub fn open(tessel: &Tessel, ids: &[String]) -> Result<Self> {
        let open = |id: &String| Ok(tessel::binding::adopt(tessel, id.parse()?));
        Self::of(&ids.iter().map(open).collect::<Result<Vec<_>>>()?)
    }

    pub fn of(arrays: &[AnyHandle]) -> Result<Self> {
        Ok(if arrays.iter().all(|array| array.kind() == Kind::VarArray) {
            Self::Plain(arrays.iter().map(|array| array.cast()).collect::<Result<_, _>>()?)
        } else if arrays.iter().all(|map| matches!(map.kind(), Kind::Map | Kind::RecordMap)) {
            Self::Records(Records(arrays.iter().map(Map::of).collect::<Result<_, _>>()?))
        } else {
            let arrays = arrays.iter().map(|array| array.cast()).collect::<Result<_, _>>()?;
            Self::Counters { arrays, asks_first: false }
        })
    }

    /// Has moves use `take` rather than `deduct`, if `asks_first`.
    pub fn asking_first(self, asks_first: bool) -> Self {
        match self {
            Self::Counters { arrays, .. } => Self::Counters { arrays, asks_first },
            other => other,
        }
    }

    /// The exact stock of `bins`, in one round.
    pub async fn read(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>> {
        match self {
            Self::Plain(arrays) => {
                let at = |bin: &Bin| arrays[usize::from(bin.host)].at(bin.index.into());
                tx.read_many(&bins.iter().map(at).collect::<Result<Vec<_>, _>>()?).await
            }
            Self::Counters { arrays, .. } => {
                let at = |bin: &Bin| arrays[usize::from(bin.host)].at(bin.index.into());
                tx.read_many(&bins.iter().map(at).collect::<Result<Vec<_>, _>>()?).await
            }
            // Boxed, so that the other kinds' open calls take no more memory for it.
            Self::Records(records) => Box::pin(records.read(tx, bins)).await,
        }
    }

    /// The stock of all the bins in a snapshot.
    pub async fn sum(&self, snapshot: &Tx) -> Attempt<i64> {
        let sums = match self {
            Self::Plain(arrays) => {
                try_join_all(arrays.iter().map(|it| sum_of(snapshot, it, |it| it.1))).await
            }
            Self::Counters { arrays, .. } => {
                try_join_all(arrays.iter().map(|it| sum_of(snapshot, it, |it| it.1))).await
            }
            Self::Records(Records(maps)) => {
                try_join_all(maps.iter().map(|it| it.sum(snapshot))).await
            }
        };
        Ok(sums?.iter().sum())
    }

    /// Like `read`, but also describes any damage to what the bins hold beside their stock.
    pub async fn audit(&self, tx: &Tx, bins: &[Bin]) -> Attempt<(Vec<i64>, Vec<String>)> {
        match self {
            Self::Records(records) => records.audit(tx, bins).await,
            _ => Ok((self.read(tx, bins).await?, Vec::new())),
        }
    }

    /// Makes `changes`, each to a different bin. Retries if one would go below zero.
    pub async fn change(&self, tx: &Tx, changes: &[Change]) -> Attempt<()> {
        match self {
            Self::Plain(arrays) => {
                let bins: Vec<_> = changes.iter().map(|change| change.bin).collect();
                let stocks = self.read(tx, &bins).await?;
                for (&Change { bin, units }, stock) in changes.iter().zip(stocks) {
                    let stock = stock + i64::from(units);
                    tx.check(stock >= 0)?;
                    arrays[usize::from(bin.host)].at(bin.index.into())?.write(tx, stock)?;
                }
            }
            Self::Counters { arrays, asks_first } => {
                for &Change { bin, units } in changes {
                    let counter = arrays[usize::from(bin.host)].at(bin.index.into())?;
                    match i64::from(units) {
                        units @ ..0 if *asks_first => counter.take(tx, -units).await?,
                        units @ ..0 => counter.deduct(tx, -units).await?,
                        units => counter.add(tx, units)?,
                    }
                }
            }
            Self::Records(records) => Box::pin(records.change(tx, changes)).await?,
        }
        Ok(())
    }

    /// Makes `changes`, or else finds too little stock and makes none.
    pub async fn try_change(&self, tx: &Tx, changes: &[Change]) -> Attempt<Outcome> {
        let change = async |tx: &Tx| self.change(tx, changes).await.map(|()| Outcome::Done);
        tx.or_else(change, async |_| Ok(Outcome::Short)).await
    }
}

/// Scans one host's bins, and adds up their `units`.
pub(super) async fn sum_of<C: Collection>(
    snapshot: &Tx,
    bins: &C,
    units: impl Fn(C::Item) -> i64,
) -> Attempt<i64> {
    let (mut scan, mut sum) = (snapshot.scan(bins), 0);
    while let Some(page) = scan.next_page().await? {
        sum += page.into_iter().map(&units).sum::<i64>();
    }
    Ok(sum)
}
