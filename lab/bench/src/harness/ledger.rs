//! What a scenario provides so that its answers can be checked.

use crate::clock::Micros;
use crate::record::{Call, HostIndex, OrderSeen, Park, Serial, SettingUse};

/// A scenario's record of what its workers did, from which it checks their answers.
pub trait Ledger {
    /// Records a call. If it completes a job's submit and claim, returns the wait between the two.
    fn enter(&mut self, call: &Call) -> Option<Wait>;

    fn enter_park(&mut self, _: Park) {}

    fn enter_lapse(&mut self, _: Serial) {}

    fn enter_setting_use(&mut self, _: SettingUse) {}

    fn enter_order(&mut self, _: OrderSeen) {}

    /// Whether the recorded calls leave the workers nothing more to do.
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
