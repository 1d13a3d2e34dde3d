//! **Deferred operations**, which a host runs as it commits. Since format 0.3.
//!
//! A body that defers an operation does not see its result, so nothing that it has read can go stale.
//! All of a commit's operations are in one part, whose host is the commit's decider. Any part may
//! store a result. A worker can always run the same operations itself, by reading and then writing.

mod update;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::update::{Unapplied, Update};
use crate::jobs::{Granted, LeaseTerms};
use crate::*;

/// The most deferred operations and stores in one commit, and the most sources of one take.
pub const MAX_STEPS: usize = 64;
/// The largest result that a host gives. A worker runs an operation on a larger value itself.
pub const RESULT_BYTES: usize = 64 << 10;
/// The longest that a take waits at its host for an item.
pub const MAX_PATIENCE: Duration = Duration::from_millis(500);

/// Takes an item from the first of some bags and queues that has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeFirst {
    /// There is at least one, and all are on the part's host.
    pub sources: Vec<Source>,
    /// Bags and queues of one other host, which come before the sources and so must be empty.
    pub guard: Vec<VarId>,
    /// Whether the commit's part at that host keeps them empty. Otherwise the decider has a [`Look`] taken.
    pub is_guard_prepared: bool,
    /// How long the commit may **stand** at the host, waiting for an item.
    pub patience_ms: u16,
}

/// A bag or queue to take from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub var: VarId,
    /// It is set if the items are a work queue's jobs.
    pub lease: Option<LeaseTerms>,
}

/// What a commit's deferred operations gave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returns {
    /// The commit's timestamp.
    pub timestamp: Timestamp,
    /// One for each operation, in order.
    pub results: Vec<Returned>,
}

impl Returns {
    /// The variables that the results refer to.
    pub fn refs(&self) -> impl Iterator<Item = VarId> {
        self.results.iter().flat_map(|it| it.value.refs()).copied()
    }
}

/// The result of one operation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returned {
    /// The item that was taken, or the number after its update.
    pub value: Value,
    /// The bag or queue that the item came from.
    pub source: Option<VarId>,
    /// It is set for a job.
    pub lease: Option<Box<Granted>>,
}

impl Returned {
    /// The variables that whoever gets the result has handles on.
    pub fn handles(&self) -> impl Iterator<Item = VarId> {
        self.value.refs().iter().copied().chain(self.lease.as_ref().map(|it| it.lease.0))
    }
}

/// Why a host has not run a commit's deferred operations. Each is only advice on what to try next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmet {
    /// There seems to be no item, or an update's guard seems not to hold.
    Retry,
    /// The operations cannot be run there as they are. The worker should run them itself.
    Unfit,
    /// While the commit stood, something that it depends on durably changed.
    Woken,
    /// The take's guard has an item, which is kept for this call for a moment.
    Elsewhere,
    /// Others keep using the commit's keys while its guard is being looked at.
    Disturbed,
}

/// One host's question about another's bags and queues, for the takes that have them as their guard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Look {
    pub guard: Vec<VarId>,
    /// How many of the takes could go there for an item. With none, the answer is a [`Sight::Version`].
    pub takers: u32,
    /// If this is set, "empty" is an answer too. It must hold at this timestamp or a later one, and at
    /// this many that follow.
    pub empty_at: Option<(Timestamp, u32)>,
    /// These tell the look apart from all others of the asking host.
    pub term: Term,
    pub number: u64,
}

/// The answer to a [`Look`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sight {
    /// All were empty at this timestamp, at a moment after the look was made. That is confirmed.
    Empty(Timestamp),
    /// This many items are kept for the asker's takes for a moment.
    Items(u32),
    /// Neither came about in time, or before the guard changed.
    Nothing,
    /// The sum of the guard's durable versions, at a moment after the look was made. Since format 0.4.
    Version(u64),
}

impl Write {
    /// Whether it is an operation that gives a result.
    pub fn is_operation(&self) -> bool {
        matches!(self, Self::TakeFirst(_) | Self::Update(_))
    }

    /// Whether it is an operation, or stores a result.
    pub fn is_step(&self) -> bool {
        self.is_operation() || self.stored_result().is_some()
    }

    /// The number of the result that it stores, if it stores one.
    pub fn stored_result(&self) -> Option<u8> {
        match *self {
            Self::SetResult(_, result) | Self::PutResult(_, result) => Some(result),
            _ => None,
        }
    }

    /// The ordinary write that it comes to, if it stores a result and that result is `value`.
    pub fn storing(&self, value: Value) -> Option<Self> {
        match *self {
            Self::SetResult(key, _) => Some(Self::Set(key, value)),
            Self::PutResult(var, _) => Some(Self::Put(var, value)),
            _ => None,
        }
    }

    /// The same write with its result filled in, or `None` if `results` lacks that.
    pub fn filled(&self, results: &[Returned]) -> Option<Self> {
        match self.stored_result() {
            Some(number) => self.storing(results.get(usize::from(number))?.value.clone()),
            None => Some(self.clone()),
        }
    }
}

impl Part {
    /// Whether its host is to run deferred operations, and so to decide the commit.
    pub fn has_operations(&self) -> bool {
        self.writes.iter().any(Write::is_operation)
    }

    /// Whether it stores a result.
    pub fn stores_results(&self) -> bool {
        self.writes.iter().any(|write| write.stored_result().is_some())
    }

    /// Its deferred takes.
    pub fn takes(&self) -> impl Iterator<Item = &TakeFirst> {
        self.writes.iter().filter_map(|write| match write {
            Write::TakeFirst(take) => Some(&**take),
            _ => None,
        })
    }

    /// Its deferred take, if it has exactly one. Only such a part, a **claim**, can stand.
    pub fn claim(&self) -> Option<&TakeFirst> {
        let mut takes = self.takes();
        takes.next().filter(|_| takes.next().is_none())
    }
}

/// Whether a commit's operations and stores are ones that a correct worker could send.
pub fn are_well_formed(parts: &[(HostId, Part)]) -> bool {
    let writes = || parts.iter().flat_map(|(_, part)| &part.writes);
    let operations = writes().filter(|write| write.is_operation()).count();
    let stores = || writes().filter_map(Write::stored_result);
    if operations == 0 {
        return stores().next().is_none();
    }
    let is_sound = |host: HostId, take: &TakeFirst| {
        let guard_host = take.guard.first().map(|var| var.host);
        (1..=MAX_STEPS).contains(&take.sources.len())
            && take.sources.iter().all(|source| source.var.host == host)
            && take.guard.len() <= MAX_STEPS
            && take.guard.iter().all(|var| Some(var.host) == guard_host)
            && guard_host.is_none_or(|it| operations == 1 && it != host && it != HostId::DIRECTORY)
    };
    parts.iter().filter(|(_, part)| part.has_operations()).count() == 1
        && parts.iter().all(|(_, part)| part.writes.is_sorted_by_key(Write::is_step))
        && operations + stores().count() <= MAX_STEPS
        && stores().all(|number| usize::from(number) < operations)
        && parts.iter().all(|(host, part)| part.takes().all(|take| is_sound(*host, take)))
}
