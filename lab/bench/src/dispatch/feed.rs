//! `--feed`: one more client, which follows every change, checks each, and saves its position.

use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use tessel::feed::{Feed, Options, Transaction};
use tessel::{Dynamic, Error, Id, Tessel, binding};
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::clock::Micros;
use crate::harness::Latency;
use crate::report::{Check, Report};
use crate::testbed::Testbed;
use crate::warehouse::Bins;

const CONSUMER: &str = "bench-dispatch";
const SAVE_EVERY: Duration = Duration::from_millis(500);
const MOST_FAULTS: usize = 100;

/// The client has a connection and a thread of its own, so that it does not delay the harness.
pub struct FeedReader {
    thread: JoinHandle<Result<Audit>>,
    stop: DropGuard,
}

struct Audit {
    /// The ids of the bins' collections, in order, each with its elements' last counts if it is an array.
    bins: Vec<(Id, Vec<i32>)>,
    start: i32,
    /// How long transactions took to arrive, in short spans that end at these times.
    lags: Vec<(SystemTime, Latency)>,
    faults: Vec<String>,
}

impl FeedReader {
    /// Returns once the consumer exists. No bin may have changed from its `start` by then.
    pub async fn start(testbed: &Testbed, bins: &Bins, start: i64) -> Result<Self> {
        let mut ids = bins.ids().iter().map(|id| id.parse()).collect::<Result<Vec<Id>, _>>()?;
        ids.sort();
        let (endpoint, stopped) = (testbed.hosts[0].home.clone(), CancellationToken::new());
        let (stop, (opened, is_open)) = (stopped.clone().drop_guard(), oneshot::channel::<()>());
        let read = async move || {
            let tessel = endpoint.connect().await?;
            let of = ids.iter().map(|&id| binding::adopt(&tessel, id)).collect();
            let options =
                Options { name: Some(CONSUMER.into()), of, everything: true, keep_bytes: None };
            tessel.drop_feed(CONSUMER).await?;
            let feed = tessel.feed_with(options).await?;
            drop(opened);
            let bins = ids.into_iter().map(|id| (id, Vec::new())).collect();
            let mut audit =
                Audit { bins, start: start as i32, lags: Vec::new(), faults: Vec::new() };
            let lost = audit.follow(&tessel, &feed, &stopped).await.err();
            audit.faults.extend(lost.map(|why| why.to_string()));
            tessel.drop_feed(CONSUMER).await?;
            Ok(audit)
        };
        let thread = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(read())
        });
        _ = is_open.await;
        Ok(Self { thread, stop })
    }

    /// Waits for the client to catch up, and reports its check, and its lag `since` some time.
    pub async fn finish(self, since: SystemTime, report: &mut Report) -> Result<()> {
        drop(self.stop);
        let audit = tokio::task::spawn_blocking(|| self.thread.join()).await?;
        let Audit { lags, faults, .. } =
            audit.map_err(|_| anyhow!("the feed's reader panicked"))??;
        let mut lag = Latency::default();
        lags.iter().filter(|it| it.0 >= since).for_each(|it| lag.add(&it.1));
        report.set("feed_transactions", lags.iter().map(|it| it.1.count()).sum::<u64>());
        report.set("feed_lag_p50_ms", lag.quantile_ms(0.5));
        report.set("feed_lag_p99_ms", lag.quantile_ms(0.99));
        let faults = faults.into_iter().chain(lags.is_empty().then(|| "it had nothing".to_owned()));
        report.checks.push(Check::none_of("the feed had whole moves, each after the last", faults));
        Ok(())
    }
}

impl Audit {
    async fn follow(
        &mut self,
        tessel: &Tessel,
        feed: &Feed,
        stopped: &CancellationToken,
    ) -> tessel::Result<()> {
        let (mut saved, mut end) = (Instant::now(), None);
        while end.is_none_or(|end| feed.position() < end) {
            let (transactions, now) = (feed.poll().await?, SystemTime::now());
            transactions.iter().for_each(|transaction| self.enter(transaction, now));
            if saved.elapsed() >= SAVE_EVERY {
                saved = Instant::now();
                despite_outage(feed.save(feed.position()).await)?;
            }
            if stopped.is_cancelled() && end.is_none() {
                end = despite_outage(tessel.snapshot(async |it| it.position().await).await)?;
            }
        }
        Ok(())
    }

    fn enter(
        &mut self,
        Transaction { position, time, changes, .. }: &Transaction,
        now: SystemTime,
    ) {
        if self.lags.last().is_none_or(|it| now > it.0) {
            self.lags.push((now + SAVE_EVERY, Latency::default()));
        }
        let lag = now.duration_since(*time).unwrap_or_default().as_micros() as Micros;
        self.lags.last_mut().expect("one was just added").1.record(lag);

        let units =
            |value: &Dynamic| value.as_i64().or(value["count"].as_i64()).unwrap_or(-1) as i32;
        let (mut net, mut follows) = (0, true);
        for change in changes {
            let Ok(at) = self.bins.binary_search_by_key(&change.variable, |it| it.0) else {
                continue;
            };
            let (old, new, counts) =
                (units(&change.old), units(&change.value), &mut self.bins[at].1);
            (net, follows) = (net + new - old, follows && new >= 0);
            if let Some(index) = change.key.as_u64().map(|index| index as usize) {
                counts.resize(counts.len().max(index + 1), self.start);
                follows &= std::mem::replace(&mut counts[index], new) == old;
            }
        }
        if (net != 0 || !follows) && self.faults.len() < MOST_FAULTS {
            self.faults.push(format!("the transaction at {position} has {changes:?}"));
        }
    }
}

fn despite_outage<T>(result: tessel::Result<T>) -> tessel::Result<Option<T>> {
    match result {
        Err(Error::Unreachable(_) | Error::Disconnected | Error::Snapshot(_)) => Ok(None),
        other => other.map(Some),
    }
}
