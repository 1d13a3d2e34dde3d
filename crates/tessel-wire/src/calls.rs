//! How programs' calls have gone, by name, for `tessel top`. Since format 0.5.
//!
//! Only a worker sees the whole of a call. It tells its gateway of those that have ended, in a
//! [`Report`] about twice a second, and the gateway sums the reports up for an operator.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::activity::Histogram;
use crate::demand::{Verdict, at_most};

/// A longer name is cut short.
pub const NAME_BYTES: usize = 100;
/// The most names that a node tells apart, and the name under which it counts any others.
pub const NAMES: usize = 200;
pub const OTHER: &str = "(other)";
/// The most calls in one report.
pub const REPORT_CALLS: usize = 1024;
/// The most uses of keys in one report, and the most keys that an operator may ask about.
pub const REPORT_KEYS: usize = 64;
/// A call or a request that takes this long is worth a warning.
pub const SLOW: Duration = Duration::from_secs(2);

/// What a call spends its time on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Waiting for a credit, or in the gateway's queue.
    #[default]
    Admission,
    /// Waiting for reads that take no locks.
    Reads,
    /// Waiting for locks, and for commits that were refused.
    Locks,
    /// Waiting for the commit that succeeded.
    Disks,
    Body,
    /// Waiting for a change, or for an item.
    Parked,
}

impl Phase {
    /// The phases that count towards a call's latency.
    pub const ACTIVE: [Self; 5] =
        [Self::Admission, Self::Reads, Self::Locks, Self::Disks, Self::Body];

    pub fn word(self) -> &'static str {
        ["admission", "reads", "locks", "disks", "body", "parked"][self as usize]
    }
}

/// Microseconds in each phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent([u64; 6]);

impl Spent {
    pub fn of(&self, phase: Phase) -> u64 {
        self.0[phase as usize]
    }

    /// The time in all phases but [`Phase::Parked`].
    pub fn active(&self) -> u64 {
        Phase::ACTIVE.into_iter().map(|it| self.of(it)).fold(0, u64::saturating_add)
    }

    pub fn add(&mut self, phase: Phase, us: u64) {
        self.0[phase as usize] = self.of(phase).saturating_add(us);
    }

    pub fn add_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, us)| *sum = sum.saturating_add(us));
    }

    /// Counts up to `us` of the time in one phase as spent in another.
    pub fn shift(&mut self, us: u64, from: Phase, to: Phase) {
        let us = us.min(self.of(from));
        self.0[from as usize] -= us;
        self.add(to, us);
    }
}

/// What one worker's calls have done since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report(pub Vec<Ended>);

/// The calls of one name in a report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub name: String,
    /// How long each took, apart from its time parked.
    pub latencies_us: Vec<u32>,
    pub attempts: u32,
    pub conflicts: u32,
    pub failures: u32,
    pub spent: Spent,
    /// These may be of calls that have not ended yet.
    pub keys: Vec<(Key, KeyUse)>,
}

impl Report {
    pub fn check(&self) -> Verdict {
        let sum = |of: fn(&Ended) -> usize| self.0.iter().map(of).sum();
        let longest = self.0.iter().map(|it| it.name.len()).max().unwrap_or(0);
        at_most(longest, NAME_BYTES, "bytes in a call's name")?;
        at_most(self.0.len(), REPORT_CALLS + REPORT_KEYS, "names in one report")?;
        at_most(sum(|it| it.latencies_us.len()), REPORT_CALLS, "calls in one report")?;
        at_most(sum(|it| it.keys.len()), REPORT_KEYS, "keys in one report")
    }
}

/// What the calls of one name have done with one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUse {
    /// How many of their attempts were lost because of it, and what they then waited for locks.
    pub conflicts: u64,
    pub waited_us: u64,
    /// How often one was seen to change it. Only a sample of the calls is looked at.
    pub writes: u64,
}

impl KeyUse {
    pub fn add(&mut self, other: Self) {
        self.conflicts = self.conflicts.saturating_add(other.conflicts);
        self.waited_us = self.waited_us.saturating_add(other.waited_us);
        self.writes = self.writes.saturating_add(other.writes);
    }
}

/// The sums of many calls of one name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub latency: Histogram,
    pub longest_us: u64,
    pub attempts: u64,
    /// The attempts that were lost to another transaction.
    pub conflicts: u64,
    /// The calls that ended in an error or in doubt, or were dropped.
    pub failures: u64,
    pub spent: Spent,
}

impl Figures {
    pub fn add(&mut self, other: &Self) {
        self.latency.add(&other.latency);
        self.longest_us = self.longest_us.max(other.longest_us);
        self.attempts = self.attempts.saturating_add(other.attempts);
        self.conflicts = self.conflicts.saturating_add(other.conflicts);
        self.failures = self.failures.saturating_add(other.failures);
        self.spent.add_all(&other.spent);
    }
}

/// What a node knows of its workers' calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// By name, since the node started.
    pub total: Vec<(String, Figures)>,
    /// By name, over the last `recent_us`, which is five to ten seconds on a busy node.
    pub recent: Vec<(String, Figures)>,
    pub recent_us: u64,
    /// The keys that each name has lost the most time to in that span.
    pub contended: Vec<(String, Key, KeyUse)>,
    /// How long the log's flushes have taken in that span.
    pub flushes: Histogram,
    /// How many reads and commits have been open for longer than [`SLOW`], and the oldest one's age.
    pub overdue: u64,
    pub oldest_us: u64,
    /// The busy counter fields of the hosts that are led here, each with the index of its record.
    pub records: Vec<(Key, u64)>,
}
