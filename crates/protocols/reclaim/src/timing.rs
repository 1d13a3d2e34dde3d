//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

/// A goodbye that a host has not taken in this long is logged elsewhere, in case its gateway crashes.
pub const GOODBYE_PATIENCE: Duration = times(HEARTBEAT, 5);
/// The pause between two slices while calls are using all of the gateway's budget.
pub const COLLECTOR_LONG_REST: Duration = SWEEP_INTERVAL;
