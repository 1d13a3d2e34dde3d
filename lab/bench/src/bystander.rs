//! A bystander: a process that makes ten calls a second on variables of its own, through the same
//! node as one of the workers. Its latency shows whether the cluster is fair while others flood it.

use std::cell::Cell;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tessel::{TVar, Tx};

use crate::arrivals::Arrivals;
use crate::clock::Micros;
use crate::plan::Round;
use crate::record::Record;
use crate::worker::Worker;

const PER_SECOND: f64 = 10.0;
/// Calls use the counts in turn, so a call seldom conflicts with an earlier one that is still open.
const COUNTS: u64 = 64;

/// A number that each call raises by one, kept in one variable or in two.
struct Count {
    vars: Vec<TVar<u64>>,
    begun: Cell<u64>,
    acknowledged: Cell<u64>,
}

pub async fn run(worker: &Worker) -> Result<()> {
    let tessel = &worker.tessel;
    let near = tessel.array(COUNTS, 0_u64).await?;
    let hosts = tessel.hosts().await?;
    let home = hosts.iter().position(|&host| host == near.host()).unwrap_or(0);
    let far = tessel.on(hosts[(home + 1) % hosts.len()]).array(COUNTS, 0_u64).await?;
    // Half of the calls stay on the host of the bystander's node. The rest also use the next host.
    let count = |index| {
        let arrays = [&near, &far].into_iter().take(1 + index as usize % 2);
        let vars = arrays.map(|array| array.at(index)).collect::<Result<_, _>>()?;
        Ok(Count { vars, begun: Cell::new(0), acknowledged: Cell::new(0) })
    };
    let counts: Vec<_> = (0..COUNTS).map(count).collect::<Result<_>>()?;
    let play = async |round: &Round| {
        let mut turns = counts.iter().cycle();
        let call = |due| turns.next().expect("it never ends").raise(worker, due);
        let arrivals = Arrivals::steady(round.span.clone(), PER_SECOND, usize::MAX);
        arrivals.offer(worker.draw(SmallRng::from_rng), call).await.map(drop)
    };
    worker.rounds(play).await
}

impl Count {
    async fn raise(&self, worker: &Worker, due: Micros) -> Result<()> {
        let least = self.acknowledged.get();
        self.begun.update(|begun| begun + 1);
        let body = async |tx: &Tx| {
            let seen = tx.read_many(&self.vars).await?;
            self.vars.iter().try_for_each(|var| var.write(tx, seen[0] + 1))?;
            Ok(seen)
        };
        let (seen, timing) = worker.call(due, body).await?;
        if let Some(seen) = &seen {
            check(seen, least..=self.begun.get() - 1)?;
            self.acknowledged.update(|count| count + 1);
        }
        worker.record(Record::Bystander { due, ended: seen.map(|_| timing.ended) });
        Ok(())
    }
}

/// A call must see all of every commit that was acknowledged before it began.
fn check(seen: &[u64], possible: RangeInclusive<u64>) -> Result<()> {
    let is_right = possible.contains(&seen[0]) && seen.iter().all(|&count| count == seen[0]);
    ensure!(is_right, "a bystander read {seen:?} after {possible:?} commits");
    Ok(())
}

#[test]
fn a_count_that_is_stale_doubled_or_partial_is_a_fault() {
    assert!(check(&[3, 3], 2..=3).is_ok());
    for wrong in [[1, 1], [4, 4], [3, 2]] {
        assert!(check(&wrong, 2..=3).is_err(), "{wrong:?}");
    }
}
