//! The long transactions of `tessel bench long`, which dispatch workers make when a round asks.

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;
use tessel::{Attempt, Tx};
use tokio::time::sleep;

use crate::clock::{Micros, SECOND, until};
use crate::plan::Round;
use crate::record::{Bin, Change, HostIndex, Operation, Outcome};
use crate::warehouse::{Bins, Picker};
use crate::worker::Worker;

pub const READS: usize = 500;

/// Runs this worker's long transactions of `round`. One starts each second, from each worker in
/// rotation.
pub(crate) async fn play(
    worker: &Worker,
    round: &Round,
    bins: &Bins,
    picker: &Picker,
) -> Result<()> {
    if !round.with_long {
        return Ok(());
    }
    let start = async |second: u32, due: Micros| {
        sleep(until(due)).await;
        let call = LongCall { bins, picker, seed: worker.draw(|rng| rng.random()) };
        let is_chained = second % 2 == 1;
        let body = async |tx: &Tx| call.run(tx, is_chained).await;
        let (ran, timing) = worker.call(due, body).await?;
        worker.record_call(
            Operation::Long(vec![call.restock()]),
            ran.map(|()| Outcome::Done),
            timing,
        );
        anyhow::Ok(())
    };
    let seconds = (worker.number..).step_by(worker.configuration().workers as usize);
    let dues = seconds.map(|n| (n, round.span.start + Micros::from(n) * SECOND + SECOND / 2));
    let own = dues.take_while(|(_, due)| round.span.contains(due));
    try_join_all(own.map(|(second, due)| start(second, due))).await.map(drop)
}

/// A long transaction. It visits the hosts in rotation. It reads the busiest bin of each host
/// first, and then bins chosen as the short transactions choose them. It adds a unit to the busiest
/// bin of all.
pub struct LongCall<'a> {
    bins: &'a Bins,
    picker: &'a Picker,
    seed: u64,
}

impl LongCall<'_> {
    async fn run(&self, tx: &Tx, is_chained: bool) -> Attempt<()> {
        let mut seen = FxHashSet::default();
        if is_chained {
            let mut stock = 0;
            while seen.len() < READS {
                stock = self.bins.read(tx, &[self.next(&mut seen, stock)]).await?[0];
            }
        } else {
            let all: Vec<_> = (0..READS).map(|_| self.next(&mut seen, 0)).collect();
            self.bins.read(tx, &all).await?;
        }
        self.bins.change(tx, &[self.restock()]).await
    }

    /// The bin to read after one that held `stock`.
    fn next(&self, seen: &mut FxHashSet<Bin>, stock: i64) -> Bin {
        let step = seen.len();
        let host = (step % usize::from(self.picker.shape.hosts)) as HostIndex;
        let rng = &mut SmallRng::seed_from_u64(self.seed ^ (step as u64) << 32 ^ stock as u64);
        let mut bin = self.picker.ranked(host, 0);
        while !seen.insert(bin) {
            bin = self.picker.bin_on(host, rng);
        }
        bin
    }

    fn restock(&self) -> Change {
        Change { bin: self.picker.ranked(0, 0), units: 1 }
    }
}
