//! The durations that only this crate waits for, beside [the shared ones](tessel_base::timing).

use std::time::Duration;

pub use tessel_base::timing::*;

// Logging, forgetting and backing up.

/// A small log entry does not follow an unsettled one more closely than this.
pub const SMALL_ENTRY_SPACING: Duration = part(HEARTBEAT, 1, 25);
/// A leader waits at least this long for its quickest followers before it sends an entry to the
/// spare ones.
pub const MIN_HEDGE_DELAY: Duration = part(HEARTBEAT, 1, 50);
/// A log that has had entries to apply for this long, and has applied none, is reported as stalled.
pub const STALL_TIMEOUT: Duration = UNREACHABLE_AFTER;

// Slow machines.

/// A machine that adds less than this to a commit is not slow, however quick the others are.
pub const MIN_SLOW_DELAY: Duration = part(HEARTBEAT, 3, 100);
/// Nor is a network whose round trips take less than this.
pub const MIN_SLOW_ROUND_TRIP: Duration = part(HEARTBEAT, 2, 5);

// Tempos.

/// The longest that a busy leader is silent, and how much later than that it may be heard.
pub const PULSE: Duration = part(HEARTBEAT, 1, 2);
pub const PULSE_SLACK: Duration = part(PULSE, 3, 5);
/// A follower that trusts a busy leader to be punctual votes for another after the first of these silences, and stands
/// after the second.
pub const QUICK_LEASE: Duration = part(HEARTBEAT, 7, 5);
pub const QUICK_TIMEOUT: Duration = part(HEARTBEAT, 9, 5);
/// It trusts no leader that has been punctual for less than this.
pub const FIRST_TRUST: Duration = times(WAKE_DEADLINE, 3);
/// It forgets the leases that ran out early once it has trusted its leaders for this long.
pub const STRIKE_MEMORY: Duration = times(WAKE_DEADLINE, 300);
/// A host rests once nothing has happened for this many ticks.
pub const CALM_TICKS: usize = 10;
/// Its leader then speaks this often.
pub const REST_TICKS: usize = 6;
pub const REST: Duration = times(HEARTBEAT, REST_TICKS as u32);
/// And asks for an answer this often.
pub const RESTING_HEARTBEAT: Duration = times(REST, 6);

// A resting leader would not notice that it has lost its majority. So none rests between two renewals of a lease.
const _: () = assert!(WATCH_LEASE.as_micros() < HEARTBEAT.as_micros() * (CALM_TICKS as u128 - 1));

/// The ticks between a leader's messages to a follower that answers, when there is nothing to log.
pub const IDLE_HEARTBEAT_TICKS: u32 = ELECTION_TICKS / 3;

// A replica's other waits, in ticks of one heartbeat.

/// How long a candidate waits for votes at first. The wait doubles with each failed election, for
/// slow disks and links.
pub const CANDIDATE_TICKS: usize = ELECTION_TICKS as usize / 2;
/// A replica keeps a longer election timeout for this long after a term last wasted a large entry.
pub const PATIENCE_TICKS: usize = 600;
/// A host that has been led for this long between two such terms is not stuck on one entry. Leaders that
/// are paused more often than this are taken for stuck, so it is kept short.
pub const UNSTUCK_TICKS: usize = 40;
/// A replica whose disk has finished nothing for this long answers no poll.
pub const DISK_STALL_TICKS: usize = 2;
/// A leader steps down if its disk finishes nothing for this long while its followers' disks work.
pub const STUCK_DISK_TICKS: usize = 20;
/// A leader tells a follower that it is behind, once it has acknowledged nothing for this long.
pub const LAGGARD_TICKS: usize = 20;
/// A follower is not ready while it may lack an entry that was committed this long ago.
pub const LAG_TICKS: u64 = 40;
/// A leader measures the progress of a follower that is behind over 5 seconds at a time.
pub const PACE_TICKS: usize = 100;
/// An idle disk may have hung for 15 seconds before its node says so.
pub const UNNOTICED_TICKS: usize = 300;
/// A leader takes a follower for lost once it has been silent for this long.
pub const LOST_TICKS: usize = 2 * ELECTION_TICKS as usize;
/// A restarted replica of a host with five voters waits 5 seconds for a silent node before it skips it.
pub const SKIP_TICKS: usize = 100;
/// A leader has kept a quorum without a replica once it has sent it this many heartbeats, at most one in each tick.
pub const STEADY_LEADER_TICKS: usize = 10 * ELECTION_TICKS as usize;
/// A leader logs a member out once it has been lost for 40 seconds. The manual promises 45, which leaves time for
/// an election before, and for the entries after.
pub const LOG_OUT_TICKS: usize = 800;
/// A stopping replica asks the others this often whether they are still there.
pub const ROLL_TICKS: usize = LOST_TICKS / 3;
/// A member that may only have stalled is not logged out for another's stop until it has been silent for 2 seconds.
pub const STALL_TICKS: usize = RETIRING_TICKS / 2;
/// The longest that a stopping node waits for a silent member to be logged out.
pub const RETIRING_TICKS: usize = 80;
/// A leader stops keeping entries for a follower that has been silent for this long.
pub const ABSENCE_TICKS: usize = 60;
/// A replica loads its shelved state once it has had no leader for 5 seconds, in case it must lead.
pub const SHELF_TICKS: usize = 100;
/// How long a successor must have kept up before the first try at transferring the lead to it.
pub const STEADY_TICKS: u32 = ELECTION_TICKS;
/// How long the first try at transferring the lead may take, besides three round trips. Each later one gets a tick more.
pub const DRAIN_TICKS: u32 = 3;
/// A stalled window of a snapshot's chunks is sent again after this long, and then at doubling gaps.
pub const RESEND_TICKS: u32 = 4;
/// The longest of those gaps.
pub const LONGEST_RESEND_TICKS: u32 = 32;
/// Commits stop waiting for their preloads once no slice has been acknowledged for a second.
pub const LOAD_STALL_TICKS: usize = 20;
/// A leader keeps a load for 2 seconds after its commit has been decided, for the followers that are behind.
pub const LOAD_KEPT_TICKS: usize = 40;
/// A follower drops all its slices 30 seconds after the last one came.
pub const SLICES_KEPT_TICKS: usize = 600;

// Counting the time without a leader.

/// How often a leader tells its replicas the time, while a delay is armed.
pub const TIME_INTERVAL: Duration = WAKE_DEADLINE;
/// A saved estimate is behind by this much, so that a little jitter needs no new record.
pub const ESTIMATE_SLACK: Duration = SWEEP_INTERVAL;
