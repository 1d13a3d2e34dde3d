//! What a scenario provides so that its answers can be checked.

use crate::clock::Micros;
use crate::record::{Call, HostIndex, Park, Serial};

/// A scenario's account of what its workers did.
pub trait Ledger {
    /// Returns a claim's wait if `call` was the last of the two records that it takes to know it.
    fn enter(&mut self, call: &Call) -> Option<Wait>;

    fn enter_park(&mut self, _: Park) {}

    fn enter_lapse(&mut self, _: Serial) {}

    /// Whether the calls entered leave workers nothing more to do.
    fn is_settled(&self) -> bool {
        true
    }

    /// When each job that has not been claimed was committed.
    fn unclaimed(&self) -> Vec<Micros> {
        Vec::new()
    }
}

/// The time from a job's commit to its claim's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub from: Micros,
    pub until: Micros,
    pub submitter: u32,
    pub host: HostIndex,
}
