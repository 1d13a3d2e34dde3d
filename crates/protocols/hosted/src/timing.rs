//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

/// How long after many variables were deleted a replica saves a smaller snapshot.
pub const SHRINK_DELAY: Duration = times(WAKE_DEADLINE, 5);
/// How much later each next node does so.
pub const SHRINK_STAGGER: Duration = times(WAKE_DEADLINE, 4);
/// The span over which the hottest keys are counted.
pub const HEAT_WINDOW: Duration = times(WAKE_DEADLINE, 5);
/// How often a replica checks its snapshots' leases and memory.
pub const IMAGE_SWEEP_INTERVAL: Duration = times(HEARTBEAT, 2);
