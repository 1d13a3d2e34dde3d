//! `--stock-take`: one more client, which sums all the bins from one snapshot, again and again.

use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Result, anyhow};
use tessel::Error;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::report::{Check, Report};
use crate::testbed::Testbed;
use crate::warehouse::Bins;

/// The client has a connection and a thread of its own, so that it does not delay the harness.
pub struct StockTaker {
    thread: JoinHandle<Result<StockTakes>>,
    stop: DropGuard,
}

#[derive(Default)]
struct StockTakes {
    sums: Vec<i64>,
    /// How long each sum took, with the wait for its cut.
    seconds: Vec<f64>,
    /// Why the snapshots that gave no sum were lost.
    losses: Vec<String>,
}

impl StockTaker {
    pub fn start(testbed: &Testbed, bins: &Bins) -> Self {
        let (endpoint, ids) = (testbed.hosts[0].home.clone(), bins.ids());
        let stopped = CancellationToken::new();
        let stop = stopped.clone().drop_guard();
        let take_stock = async move || {
            let tessel = endpoint.connect().await?;
            let (bins, mut takes) = (Bins::open(&tessel, &ids)?, StockTakes::default());
            while !stopped.is_cancelled() {
                let began = Instant::now();
                match tessel.snapshot(async |snapshot| bins.sum(snapshot).await).await {
                    Ok(sum) => {
                        takes.sums.push(sum);
                        takes.seconds.push(began.elapsed().as_secs_f64());
                    }
                    Err(loss @ (Error::Snapshot(_) | Error::Unreachable { .. })) => {
                        takes.losses.push(loss.to_string());
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(takes)
        };
        let thread = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(take_stock())
        });
        Self { thread, stop }
    }

    /// Waits for the sum that is under way, and returns how to report them all. Each must be `total`.
    /// Only if a node `was_killed` may a snapshot have been lost.
    pub async fn finish(self, total: i64, was_killed: bool) -> Result<impl FnOnce(&mut Report)> {
        drop(self.stop);
        let takes = tokio::task::spawn_blocking(|| self.thread.join()).await?;
        let StockTakes { sums, seconds, losses } =
            takes.map_err(|_| anyhow!("the stock-take panicked"))??;
        Ok(move |report: &mut Report| {
            report.set("stock_takes", sums.len());
            report.set("stock_takes_lost", losses.len());
            report.set("stock_take_s", seconds.into_iter().reduce(f64::max));
            let wrong = sums.iter().filter(|&&sum| sum != total);
            let faults = (wrong.map(|sum| format!("one found {sum} units, and not {total}")))
                .chain(losses.into_iter().filter(|_| !was_killed))
                .chain(sums.is_empty().then(|| "none was finished".to_owned()));
            report.checks.push(Check::none_of("every stock-take was exact", faults));
        })
    }
}
