//! What every bin should hold, by the moves that were acknowledged, and whether it does.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use tessel::Tessel;
use tokio_util::task::AbortOnDropHandle;

use super::bins::Bins;
use super::shape::Shape;
use crate::harness::ledger::{Ledger, Wait};
use crate::record::{Bin, Call, HostIndex, Outcome};
use crate::report::Check;
use crate::testbed::{Host, Testbed};

/// Bins in one transaction.
const BATCH: u32 = 4096;
const CONNECTIONS: usize = 16;
/// At most this many wrong bins are reported for each host.
const MOST_FAULTS: usize = 1000;

const CLAIM: &str = "every bin holds its start plus exactly the acknowledged moves";

pub struct Stock {
    start: i64,
    /// The net change of each bin, by host and index.
    moved: Vec<Vec<i32>>,
}

impl Ledger for Stock {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        if call.outcome == Outcome::Done {
            for change in call.operation.changes() {
                let Bin { host, index } = change.bin;
                self.moved[usize::from(host)][index as usize] += i32::from(change.units);
            }
        }
        None
    }
}

impl Stock {
    pub fn new(shape: Shape, start: i64) -> Self {
        let moved = (0..shape.hosts).map(|host| vec![0; shape.bins_on(host) as usize]).collect();
        Self { start, moved }
    }

    /// Reads every bin back. A connection enrols at every host whose handles this process has, so
    /// there are only a few, each to another host's node where that is up.
    pub async fn check(self, testbed: &Testbed, bins: &Bins) -> Result<Check> {
        let (this, hosts) = (Arc::new(self), testbed.hosts.len());
        let audit = |(first, host): (usize, &Host)| {
            let (this, bins) = (this.clone(), bins.clone());
            let addresses = [&host.home, &testbed.hosts[hosts - 1].home];
            let addresses = addresses.map(|endpoint| endpoint.address.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let (tessel, mut faults) = (Tessel::connect(addresses).await?, Vec::new());
                for index in (first..hosts).step_by(CONNECTIONS) {
                    faults.extend(this.audit(&tessel, &bins, index as HostIndex).await?);
                }
                anyhow::Ok(faults)
            }))
        };
        let audits = testbed.hosts.iter().enumerate().take(CONNECTIONS).map(audit);
        let faults = try_join_all(audits.map(async |audit| audit.await?)).await?;
        Ok(Check::none_of(CLAIM, faults.into_iter().flatten()))
    }

    /// A check that could not be made has failed.
    pub fn unchecked(why: &anyhow::Error) -> Check {
        Check::none_of(CLAIM, Some(format!("it could not be checked: {why:#}")))
    }

    async fn audit(&self, tessel: &Tessel, bins: &Bins, host: HostIndex) -> Result<Vec<String>> {
        let len = self.moved[usize::from(host)].len() as u32;
        let mut faults = Vec::new();
        for first in (0..len).step_by(BATCH as usize) {
            let batch = first..len.min(first + BATCH);
            let wanted: Vec<_> = batch.clone().map(|index| Bin { host, index }).collect();
            let (found, damage) =
                tessel.atomically(async |tx| bins.audit(tx, &wanted).await).await?;
            faults.extend(damage);
            faults.extend(self.faults(host, batch, &found));
            faults.truncate(MOST_FAULTS);
        }
        Ok(faults)
    }

    fn faults(&self, host: HostIndex, indexes: Range<u32>, found: &[i64]) -> Vec<String> {
        assert_eq!(indexes.len(), found.len());
        let fault = |(index, &found): (u32, &i64)| {
            let due = self.start + i64::from(self.moved[usize::from(host)][index as usize]);
            let is_wrong = found != due || found < 0;
            is_wrong.then(|| format!("bin {host}/{index} holds {found}, and its moves make {due}"))
        };
        indexes.zip(found).filter_map(fault).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Operation;
    use crate::warehouse::share_out;

    /// Three bins of 10, after the first was to give `units` to the second.
    fn after_move(units: i8, outcome: Outcome) -> Stock {
        let mut stock = Stock::new(Shape { bins: 3, hosts: 1 }, 10);
        let changes = share_out(&[0, 1].map(|index| Bin { host: 0, index }), || units);
        stock.enter(&Call { outcome, ..Call::at(0, 0, Operation::Move(changes)) });
        stock
    }

    #[test]
    fn a_move_that_is_lost_partial_or_doubled_is_a_fault() {
        let stock = after_move(4, Outcome::Done);
        assert_eq!(stock.faults(0, 0..3, &[6, 14, 10]), [""; 0]);
        for wrong in [[10, 10, 10], [6, 10, 10], [2, 18, 10], [6, 10, 14]] {
            assert_ne!(stock.faults(0, 0..3, &wrong), [""; 0]);
        }
    }

    #[test]
    fn a_move_that_was_not_acknowledged_must_leave_no_trace() {
        for outcome in [Outcome::Short, Outcome::Never] {
            let stock = after_move(4, outcome);
            assert_eq!(stock.faults(0, 0..3, &[10, 10, 10]), [""; 0]);
            assert_ne!(stock.faults(0, 0..3, &[6, 14, 10]), [""; 0]);
        }
    }

    #[test]
    fn a_bin_below_zero_is_a_fault_even_if_it_adds_up() {
        assert_eq!(after_move(11, Outcome::Done).faults(0, 0..3, &[-1, 21, 10]).len(), 1);
    }
}
