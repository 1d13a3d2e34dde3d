//! The records that workers write and the controller reads.
//!
//! Times are on the clock of the machine that wrote them, until its relay converts them to place
//! 0's.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use tessel::{HostId, NodeId};
use tokio::sync::mpsc;

use crate::clock::Micros;

/// A host's position in the run's list of hosts, which starts with the busiest.
pub type HostIndex = u16;

/// The hosts that one call uses.
pub type Hosts = SmallVec<[HostIndex; 8]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// A worker is connected.
    Ready,
    Call(Call),
    /// Only parks of a second or more are recorded.
    Parked(Park),
    SettingUse(SettingUse),
    OrderSeen(OrderSeen),
    /// A bystander's call. It has no end if it was given up.
    Bystander {
        due: Micros,
        ended: Option<Micros>,
    },
    /// A worker's open loop has ended.
    Offered(Offered),
    /// A worker's share of the round has ended. It may still claim and pick.
    Quiet,
    /// A claim of this job will never be finished: its worker is dying, or has lost the lease.
    Lapsed(Serial),
    /// A worker with no call open is about to be killed. It has used this many serials.
    Dying(u32),
    /// A worker has recorded all that it ever will.
    Stopped,
    /// The run cannot go on.
    Failed(String),
    Usage(Usage),
    WorkerCpu(WorkerCpu),
    Packets(Packets),
    Lead(Lead),
    /// A node was found not to answer.
    Lost {
        node: NodeId,
        noticed: Micros,
    },
    /// The round trip from which a relay estimates its clock's offset.
    RoundTrip(Micros),
    /// A machine's place, and how long each of its bare commits took, or why it could not make them.
    BareCommits(usize, Result<Vec<Micros>, String>),
}

/// One call to `atomically`, together with any repeats after `Unreachable`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub worker: u32,
    pub operation: Operation,
    pub outcome: Outcome,
    pub timing: Timing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// It found too little stock, and committed its `or_else` branch.
    Short,
    /// It was given up at the end of the run, and is known not to have been applied.
    Never,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    pub due: Micros,
    /// When its last attempt's body ended. The commit lies between this and `ended`.
    pub sent: Micros,
    pub ended: Micros,
    /// Its commit's timestamp, unless it wrote nothing or was in doubt.
    pub timestamp: Option<std::num::NonZeroU64>,
    /// Runs of its body, for whatever reason.
    pub attempts: u32,
    /// The attempts that followed a park.
    pub wakes: u32,
    /// The most attempts from its start, or from a wakeup, until it committed or was woken again.
    pub most_in_a_row: u32,
    /// Times that it failed with `Unreachable` and was made again.
    pub errors: u32,
}

impl Timing {
    /// Counts an attempt that follows `in_a_row` others, and returns how many are in a row now.
    pub fn count_attempt(&mut self, reason: tessel::Reason, in_a_row: u32) -> u32 {
        let is_woken = reason == tessel::Reason::Woken;
        let in_a_row = if is_woken { 1 } else { in_a_row + 1 };
        self.attempts += 1;
        self.wakes += u32::from(is_woken);
        self.most_in_a_row = self.most_in_a_row.max(in_a_row);
        in_a_row
    }
}

/// What a call set out to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Submit(Serial, QueueId),
    Claim(Serial, HostIndex),
    /// A claim of a job whose last lease ran out.
    ClaimAgain(Serial, HostIndex),
    Pick(Serial, Vec<Change>),
    Move(Vec<Change>),
    Transfer(Vec<Change>),
    Look(HostIndex),
    Long(Vec<Change>),
    /// A change of the setting to this version. It has none if it was given up.
    Setting(Option<u32>),
    Increment,
    Put(Serial),
    /// A counter's units have no serial.
    Take(Option<Serial>),
    /// Reads of these variables, each with the value that it gave, and an increment of the first.
    Join(Vec<(u32, u32)>),
    /// An order that was new, and the lots that it took from.
    Order(Serial, Vec<Line>),
    /// An order whose key was taken, and the lines that were stored under it.
    OrderAgain(Serial, Vec<Line>),
    Write(Serial),
    /// A read of what that write stored, and whether it was the same.
    Audit(Serial, bool),
}

/// A row of the result's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Submit,
    Claim,
    Pick,
    Move,
    Transfer,
    Look,
    Long,
    Setting,
    Increment,
    Put,
    Take,
    Write,
    Audit,
}

impl Kind {
    /// Whether calls of this kind count in `tps` and in the overall latencies.
    pub fn is_in_totals(self) -> bool {
        !matches!(self, Self::Long | Self::Setting | Self::Audit)
    }
}

/// Names a job or an item: the `count`th that `worker` made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Serial {
    pub worker: u32,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueueId {
    pub host: HostIndex,
    pub index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bin {
    pub host: HostIndex,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub bin: Bin,
    pub units: i8,
}

/// One line of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub sku: u32,
    pub lot: u32,
    pub units: i64,
}

/// A worker waited for a job in `queue` or its host's overflow queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Park {
    pub worker: u32,
    pub queue: QueueId,
    pub since: Micros,
    pub until: Micros,
    /// How much of that time the worker was ready to run but had no core, under load.
    pub without_core: Option<Micros>,
}

/// A call that `began` then committed with this version of the setting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SettingUse {
    pub worker: u32,
    pub version: u32,
    pub began: Micros,
}

/// What a job's order holds. One pick completes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOrder {
    pub job: Serial,
    pub picks: u32,
}

/// A worker read a job's order, or found that the job had none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderSeen {
    pub expected: JobOrder,
    pub found: Option<JobOrder>,
}

/// The CPU time that a worker process used between two of its reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WorkerCpu {
    pub from: Micros,
    pub until: Micros,
    pub used: Micros,
}

/// What a node's process had used by some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub node: NodeId,
    pub at: Micros,
    pub cpu_us: u64,
    pub rss_bytes: u64,
}

/// The packets that a machine had sent by some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Packets {
    pub place: usize,
    pub at: Micros,
    pub sent: u64,
}

/// A replica was seen to know its host's leader in this term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lead {
    pub host: HostId,
    pub term: u64,
    pub at: Micros,
}

impl Record {
    /// Converts the record's times to a clock that is `ahead` of theirs.
    pub fn shift(&mut self, ahead: Micros) {
        let shift = |times: &mut [&mut Micros]| times.iter_mut().for_each(|time| **time += ahead);
        match self {
            Self::Call(Call { timing: Timing { due, sent, ended, .. }, .. }) => {
                shift(&mut [due, sent, ended]);
            }
            Self::Parked(Park { since, until, .. }) => shift(&mut [since, until]),
            Self::WorkerCpu(WorkerCpu { from, until, .. }) => shift(&mut [from, until]),
            Self::Bystander { due, ended: Some(ended) } => shift(&mut [due, ended]),
            Self::Bystander { due: at, ended: None }
            | Self::SettingUse(SettingUse { began: at, .. })
            | Self::Usage(Usage { at, .. })
            | Self::Packets(Packets { at, .. })
            | Self::Lead(Lead { at, .. })
            | Self::Lost { noticed: at, .. } => shift(&mut [at]),
            Self::Ready | Self::Quiet | Self::Stopped | Self::Failed(_) => {}
            Self::Offered(_)
            | Self::RoundTrip(_)
            | Self::BareCommits(..)
            | Self::Lapsed(_)
            | Self::OrderSeen(_)
            | Self::Dying(_) => {}
        }
    }
}

impl Operation {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Submit(..) | Self::Order(..) => Kind::Submit,
            Self::Claim(..) | Self::ClaimAgain(..) => Kind::Claim,
            Self::Pick(..) => Kind::Pick,
            Self::Move(_) => Kind::Move,
            Self::Transfer(_) => Kind::Transfer,
            Self::Look(_) | Self::OrderAgain(..) => Kind::Look,
            Self::Long(_) => Kind::Long,
            Self::Setting(_) => Kind::Setting,
            Self::Increment | Self::Join(_) => Kind::Increment,
            Self::Put(_) => Kind::Put,
            Self::Take(_) => Kind::Take,
            Self::Write(_) => Kind::Write,
            Self::Audit(..) => Kind::Audit,
        }
    }

    /// The changes to the bins, if the operation commits.
    pub fn changes(&self) -> &[Change] {
        match self {
            Self::Pick(_, changes)
            | Self::Move(changes)
            | Self::Transfer(changes)
            | Self::Long(changes) => changes,
            _ => &[],
        }
    }

    pub fn hosts(&self) -> Hosts {
        match *self {
            Self::Submit(_, QueueId { host, .. })
            | Self::Claim(_, host)
            | Self::ClaimAgain(_, host)
            | Self::Look(host) => {
                smallvec![host]
            }
            // The one hot variable is on the first host, and so is the setting or a copy of it.
            Self::Setting(_) | Self::Increment | Self::Put(_) | Self::Take(_) => smallvec![0],
            _ => self.changes().iter().map(|change| change.bin.host).collect(),
        }
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} of worker {}", self.count, self.worker)
    }
}

/// How closely an open loop kept to its schedule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Offered {
    pub most_open: u64,
    /// The calls that were made late because `max_open` others were open.
    pub held_back: u64,
    /// The longest from when one of those was due until it was made.
    pub longest_hold: Micros,
    /// The longest from when any other call was due until it was made.
    pub longest_lag: Micros,
}

/// How many batches of records may wait for their reader. Further batches wait in the workers.
pub const WAITING_BATCHES: usize = 4096;

pub type RecordSender = mpsc::Sender<Vec<Record>>;

#[cfg(test)]
impl Call {
    /// A call that began, committed and ended at `moment`.
    pub fn at(moment: Micros, worker: u32, operation: Operation) -> Self {
        let timing =
            Timing { due: moment, sent: moment, ended: moment, attempts: 1, ..Timing::default() };
        Self { worker, operation, outcome: Outcome::Done, timing }
    }
}

#[test]
fn attempts_in_a_row_start_afresh_at_each_wakeup() {
    use tessel::Reason::*;
    let mut timing = Timing::default();
    let reasons = [First, Woken, Conflict, Conflict, Woken, Conflict, Woken, Conflict];
    reasons.into_iter().fold(0, |in_a_row, reason| timing.count_attempt(reason, in_a_row));
    assert_eq!((timing.attempts - timing.wakes, timing.most_in_a_row), (5, 3));
}
