//! What the hot variable should hold, by the calls that were acknowledged.

use rustc_hash::FxHashMap;

use crate::clock::Micros;
use crate::harness::ledger::{Ledger, Wait};
use crate::order;
use crate::order::{Commit, Stay};
use crate::record::{Call, Operation, Outcome, Serial};
use crate::report::Check;

#[derive(Default)]
pub struct Contents {
    size: i64,
    items: FxHashMap<Serial, Item>,
}

#[derive(Default)]
struct Item {
    put: Option<Commit>,
    take: Option<Commit>,
    takes: u32,
}

impl Ledger for Contents {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        if call.outcome != Outcome::Done {
            return None;
        }
        let commit = Commit::from(call.timing);
        self.size += if matches!(call.operation, Operation::Take(_)) { -1 } else { 1 };
        match call.operation {
            Operation::Put(serial) => {
                self.items.entry(serial).or_default().put = Some(commit);
            }
            Operation::Take(Some(serial)) => {
                let item = self.items.entry(serial).or_default();
                (item.take, item.takes) = (Some(commit), item.takes + 1);
            }
            _ => {}
        }
        None
    }
}

impl Contents {
    pub fn check_size(&self, found: i64) -> Check {
        let is_wrong = found != self.size || found < 0;
        let fault = is_wrong.then(|| format!("it holds {found}, and they make {}", self.size));
        Check::none_of("the variable holds exactly what the acknowledged calls left", fault)
    }

    pub fn check_once(&self) -> Check {
        let faults = self.items.iter().filter_map(|(serial, item)| {
            let puts = u32::from(item.put.is_some());
            (item.takes > puts)
                .then(|| format!("{serial} had {puts} puts and {} takes", item.takes))
        });
        Check::none_of("no item was taken twice, or without being put", faults)
    }

    pub fn check_order(&self, clock_error: Micros) -> Check {
        let stay = |(&item, it): (&Serial, &Item)| Some(Stay { item, put: it.put?, take: it.take });
        let stays: Vec<_> = self.items.iter().filter_map(stay).collect();
        let overtakers = order::overtakers(&stays, clock_error).into_iter();
        let faults = overtakers.map(|serial| format!("{serial} passed an older item"));
        Check::none_of("items left in the order that they came", faults)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Serial = Serial { worker: 0, count: 0 };
    const B: Serial = Serial { worker: 1, count: 0 };

    fn after(operations: &[Operation]) -> Contents {
        let mut contents = Contents::default();
        for (moment, operation) in (0..).zip(operations) {
            contents.enter(&Call::at(moment, 0, operation.clone()));
        }
        contents
    }

    #[test]
    fn a_lost_update_or_an_overdraft_is_a_fault() {
        let contents = after(&[Operation::Increment, Operation::Increment]);
        assert!(contents.check_size(2).ok());
        assert!(!contents.check_size(1).ok());
        assert!(!after(&[Operation::Take(None)]).check_size(-1).ok());
    }

    #[test]
    fn an_item_taken_twice_or_never_put_is_a_fault() {
        let take = Operation::Take(Some(A));
        assert!(after(&[Operation::Put(A), Operation::Put(B), take.clone()]).check_once().ok());
        assert!(!after(&[Operation::Put(A), take.clone(), take.clone()]).check_once().ok());
        assert!(!after(&[Operation::Put(B), take]).check_once().ok());
    }

    #[test]
    fn an_item_that_passes_an_older_one_is_a_fault() {
        let passes = |taken: &[Serial]| {
            let takes = taken.iter().map(|&serial| Operation::Take(Some(serial)));
            let operations: Vec<_> =
                [Operation::Put(A), Operation::Put(B)].into_iter().chain(takes).collect();
            after(&operations).check_order(0).ok()
        };
        assert!(passes(&[A, B]) && passes(&[A]));
        assert!(!passes(&[B, A]) && !passes(&[B]));
    }
}
