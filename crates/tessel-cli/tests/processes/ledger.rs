//! A load whose every transaction spans hosts, and can be accounted for exactly afterwards.
//!
//! Each **teller** moves stock between bins that all tellers share. In the same transaction it adds
//! one to its own tally on each of two hosts. A partial transaction shows as tallies that differ,
//! or stock that does not add up. A lost or repeated one shows as tallies that differ from the
//! number of commits that the teller was told of.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tessel::{Attempt, DoubtId, Error, Failure, Outcome, TVar, Tessel, Tx};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::rig::{eventually, in_time, read};

const CLERKS: usize = 12;
const BINS_PER_HOST: usize = 4;
const STOCK: i64 = 1000;

/// The bins, and each teller's tallies.
type Books = (Vec<TVar<i64>>, Vec<[TVar<i64>; 2]>);

pub struct Ledger {
    /// The handles came through this connection, and keep their variables only while it is open.
    _founder: Tessel,
    bins: Arc<[TVar<i64>]>,
    tellers: Vec<(Arc<Teller>, JoinHandle<Option<DoubtId>>)>,
    stop: watch::Sender<bool>,
}

struct Teller {
    number: usize,
    bins: Arc<[TVar<i64>]>,
    tallies: [TVar<i64>; 2],
    acknowledged: AtomicU64,
    failed: AtomicU64,
}

impl Ledger {
    /// Starts the tellers, spread over the nodes at `addresses`.
    pub async fn start(addresses: &[String]) -> Self {
        let founder = Tessel::connect(addresses.to_vec()).await.unwrap();
        let hosts = founder.hosts().await.unwrap();
        let var =
            async |at: usize, value| founder.on(hosts[at % hosts.len()]).var(value).await.unwrap();
        let mut bins = Vec::new();
        for at in 0..hosts.len() * BINS_PER_HOST {
            bins.push(var(at, STOCK).await);
        }
        let (_founder, stop) = (founder.clone(), watch::Sender::new(false));
        let mut ledger = Self { _founder, bins: bins.into(), tellers: Vec::new(), stop };
        for number in 0..CLERKS {
            let tallies = [var(number, 0).await, var(number + 1, 0).await];
            let teller = Arc::new(Teller {
                number,
                bins: ledger.bins.clone(),
                tallies,
                acknowledged: 0.into(),
                failed: 0.into(),
            });
            let worker =
                Tessel::connect(addresses[number % addresses.len()].as_str()).await.unwrap();
            let task = tokio::spawn(teller.clone().work(worker, ledger.stop.subscribe()));
            ledger.tellers.push((teller, task));
        }
        ledger
    }

    /// Names the bins and the tallies, so that they can be found in a backup.
    pub async fn register(&self, worker: &Tessel) {
        let tallies = self.tellers.iter().map(|(teller, _)| teller.tallies.clone());
        let books: Books = (self.bins.to_vec(), tallies.collect());
        worker.register("books", &worker.var(books).await.unwrap()).await.unwrap();
    }

    /// How many commits each teller has been told of.
    pub fn acknowledged(&self) -> Vec<u64> {
        self.tellers.iter().map(|(teller, _)| teller.acknowledged()).collect()
    }

    /// Checks a restored cluster against what the tellers had been told before and after its
    /// backup.
    pub async fn audit_restored(auditor: &Tessel, before: &[u64], after: &[u64]) {
        let books: TVar<Books> = in_time(auditor.lookup("books")).await.unwrap();
        let (bins, tallies) = auditor.atomically(async |tx| books.read(tx).await).await.unwrap();
        for ((tallies, &before), &after) in tallies.iter().zip(before).zip(after) {
            let first = read(auditor, &tallies[0]).await;
            assert_eq!(first, read(auditor, &tallies[1]).await, "half a transaction");
            assert!((before..=after + 1).contains(&(first as u64)), "{before} {first} {after}");
        }
        count_stock(auditor, &bins).await;
    }

    /// Waits until every teller has committed some more.
    #[track_caller]
    pub fn expect_progress(&self) {
        let before = self.acknowledged();
        for ((teller, task), before) in self.tellers.iter().zip(before) {
            eventually("every teller commits", || {
                assert!(!task.is_finished(), "teller {} has failed", teller.number);
                (teller.acknowledged() >= before + 10).then_some(())
            });
        }
    }

    /// How many calls have ended in an error so far.
    pub fn failures(&self) -> u64 {
        self.tellers.iter().map(|(teller, _)| teller.failed.load(Ordering::Relaxed)).sum()
    }

    /// Cancels the tellers' calls, wherever they have got to.
    pub fn stop(&self) {
        self.stop.send_replace(true);
    }

    /// Stops the tellers, and checks the cluster against what they were told.
    pub async fn audit(self, auditor: &Tessel) {
        self.stop();
        let mut expected = Vec::new();
        for (teller, task) in self.tellers {
            let last = match in_time(task).await.unwrap() {
                Some(doubt) => in_time(auditor.resolve(&doubt)).await.unwrap(),
                None => Outcome::NotApplied,
            };
            expected.push((
                teller.acknowledged() as i64 + i64::from(last == Outcome::Committed),
                teller,
            ));
        }
        for (commits, teller) in expected {
            let tallies =
                [read(auditor, &teller.tallies[0]).await, read(auditor, &teller.tallies[1]).await];
            assert_eq!(tallies, [commits; 2], "the tallies of teller {}", teller.number);
        }
        count_stock(auditor, &self.bins).await;
    }
}

async fn count_stock(auditor: &Tessel, bins: &[TVar<i64>]) {
    let mut stock = 0;
    for bin in bins {
        stock += read(auditor, bin).await;
    }
    assert_eq!(stock, STOCK * bins.len() as i64, "the stock in all bins");
}

impl Teller {
    fn acknowledged(&self) -> u64 {
        self.acknowledged.load(Ordering::Relaxed)
    }

    /// Returns the commit that was in doubt when it was told to stop, if one was.
    async fn work(
        self: Arc<Self>,
        worker: Tessel,
        mut stop: watch::Receiver<bool>,
    ) -> Option<DoubtId> {
        while !*stop.borrow() {
            let stopped = async { _ = stop.wait_for(|&stop| stop).await };
            match worker.atomically_until(stopped, async |tx| self.transfer(tx).await).await {
                Ok(()) => _ = self.acknowledged.fetch_add(1, Ordering::Relaxed),
                Err(Failure::InDoubt(doubt)) => return Some(doubt),
                Err(Failure::NotApplied(
                    Error::Unreachable(_) | Error::Disconnected | Error::Cancelled,
                )) => {
                    self.failed.fetch_add(1, Ordering::Relaxed);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                Err(error) => panic!("teller {}: {error}", self.number),
            }
        }
        None
    }

    async fn transfer(&self, tx: &Tx) -> Attempt<()> {
        // Neighbouring bins are on different hosts.
        let at = self.number * 5 + self.acknowledged() as usize * 7;
        let (from, to) = (&self.bins[at % self.bins.len()], &self.bins[(at + 1) % self.bins.len()]);
        let vars = [from, to, &self.tallies[0], &self.tallies[1]];
        let values = tx.read_many(vars).await?;
        assert_eq!(values[2], values[3], "an attempt saw half a transaction");
        let amount = self.number as i64 + 1;
        for ((var, value), change) in vars.iter().zip(values).zip([-amount, amount, 1, 1]) {
            var.write(tx, value + change)?;
        }
        Ok(())
    }
}
