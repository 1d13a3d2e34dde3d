//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

/// How often two nodes that talk through a relay try their own link again.
pub const DETOUR_REVIEW_INTERVAL: Duration = UNREACHABLE_AFTER;
/// How often the directory's leader checks which nodes are up.
pub const ROLL_CALL_INTERVAL: Duration = times(LOST_AFTER, 3);
/// How often a node repeats its report of a dead one, and how often the roll is called meanwhile.
pub const REPORT_INTERVAL: Duration = part(LOST_AFTER, 3, 10);
/// For how long a report counts.
pub const REPORT_LIFE: Duration = times(REPORT_INTERVAL, 4);
/// A silent node that no one reports is absent after this long.
pub const ABSENT_AFTER: Duration = times(ROLL_CALL_INTERVAL, 15);
/// A node that keeps crashing counts as dead until it has run for this long.
pub const SHORT_RUN: Duration = times(LOST_AFTER, 10);
/// A node that twice becomes unfit again within ten minutes then stays out of service for two at first.
pub const RELAPSE_WITHIN: Duration = times(SHORT_RUN, 60);
pub const FIRST_PROBATION: Duration = times(SHORT_RUN, 12);
/// A node is replaced once it has said for this long that its disk is stuck.
pub const STUCK_PATIENCE: Duration = times(LOST_AFTER, 10);
/// How often an idle node writes to its disk, to see whether that still works.
pub const DISK_PROBE_INTERVAL: Duration = times(LOST_AFTER, 5);
/// Nodes that are told to stop within this long of each other are being shut down together.
pub const JOINT_STOP: Duration = times(LOST_AFTER, 2);
/// The least time between two large chunks of snapshots that a node takes in.
pub const CHUNK_INTERVAL: Duration = part(HEARTBEAT, 1, 25);
/// How often the directory's leader reviews the map while a change is under way.
pub const PLACEMENT_INTERVAL: Duration = times(HEARTBEAT, 2);
/// How long after hearing of a newer map a node asks for it.
pub const MAP_REQUEST_DELAY: Duration = MAX_TIMEOUT;
/// How often a node that is leaving, and holds nothing, asks whether it has been dropped.
pub const DEPARTURE_CHECK_INTERVAL: Duration = part(LOST_AFTER, 1, 2);
/// The longest that a stopping node spends on handing over its leads.
pub const HAND_OVER_LIMIT: Duration = times(WAKE_DEADLINE, 5);
/// And then on finishing commits, since its workers wait meanwhile. They resolve the rest
/// elsewhere. It is also how long the node waits for another to take its deposit.
pub const CLOSE_LIMIT: Duration = times(HEARTBEAT, 5);
/// How often a node that is nearly full says so.
pub const SHORTAGE_INTERVAL: Duration = part(LOST_AFTER, 1, 4);
/// For how long the others then believe it.
pub const SHORTAGE_MEMORY: Duration = times(LOST_AFTER, 3);
/// A replica's question is not repeated within this long for each run that it carries.
pub const QUESTION_INTERVAL_PER_RUN: Duration = part(LOST_AFTER, 1, 1000);

// Snapshots.

/// A cut starts again if a host takes longer than this over one of its rounds.
pub const CUT_ROUND_TIMEOUT: Duration = MAX_BACKLOG;
/// The longest that a transaction's rerun waits for a cut, before it takes locks instead.
pub const RERUN_PATIENCE: Duration = part(WAKE_DEADLINE, 1, 2);
/// The longest that a page of a scan gives way to commits.
pub const PAGE_DELAY_LIMIT: Duration = part(WAKE_DEADLINE, 1, 4);
/// Reads of a snapshot fail once the node that has their image has been silent for this long.
pub const IMAGE_LOST_AFTER: Duration = UNREACHABLE_AFTER;
/// How long the controller puts off its plan for a node that has not yet said how much room it has.
pub const ROOM_PATIENCE: Duration = LOST_AFTER;
/// The time over which a node measures its load.
pub const LOAD_WINDOW: Duration = ROLL_CALL_INTERVAL;
/// A node is relieved once it has been overloaded for this long.
pub const OVERLOAD_PATIENCE: Duration = times(LOAD_WINDOW, 10);
/// A host that was moved to relieve a node then stays for this long.
pub const REST_AFTER_MOVE: Duration = times(OVERLOAD_PATIENCE, 20);

// Slow machines.

/// The most of a round trip's delay that is put down to this machine's stalls, and not to congestion.
pub const MAX_EXCUSED_DELAY: Duration = times(TARGET_DELAY, 4);
