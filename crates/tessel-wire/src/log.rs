//! What a replica of a host keeps on disk: a snapshot, and the Raft log that follows it.
//!
//! Both are made of [`Mutation`]s. A mutation is a plain assignment, so a follower applies it without
//! validating it, and a snapshot is just the mutations that build a state from nothing.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::host::Proposal;
use crate::reclaim::{CollectionId, Holder, Sponsors};
use crate::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mutation {
    Create(VarId, Shape, Timestamp),
    Cell(Key, Cell),
    /// A run of elements, from this one on.
    Cells(Key, Vec<Cell>),
    /// Adds or removes an item of a bag or queue.
    Item(Key, Option<Value>),
    Outcome(TxId, Option<Outcome>),
    /// Adds or drops a node that has watches here, and that a new leader must announce itself to.
    Subscriber(NodeId, bool),
    /// No leader so far has shown a timestamp above this.
    TimestampBound(Timestamp),
    /// Transactions born before this are refused, so their fences can go.
    Watermark(Timestamp),
    /// The second number is the milliseconds for which the host has had a leader. The first is
    /// unused.
    Led(u64, u64),
    /// Has no effect. Only the files of earlier versions contain it.
    Obsolete(VarId, u64),
    /// Enrols or retires a session that may hold references.
    Holder(SessionId, Option<Holder>),
    /// Keeps a variable until the host has been led for this many milliseconds.
    Export(VarId, Option<u64>),
    /// Makes these dormant (spills them to disk), as one bundle.
    Sleep(Vec<VarId>),
    Wake(Vec<VarId>),
    /// Deletes these, whether live or dormant.
    Free(Vec<VarId>),
    /// Alone in its entry, and in force as soon as that is in a replica's log.
    Configuration(Box<Configuration>),
    /// The record of a commit born before this may have been dropped because its session is gone.
    Forgotten(Timestamp),
    /// An empty value of this table that has been purged may have been emptied as late as this
    /// version.
    Purged(VarId, Timestamp),
    /// A timestamp from before a variable was created. It also promises that every host which
    /// stores a reference to the variable is a `Referrer`. Without it, any host may store an
    /// unlisted reference.
    Birth(VarId, Timestamp),
    /// Lists a host that stores references to these variables, for as long as they exist.
    Referrer(HostId, Vec<VarId>),
    Suspects(Suspicion),
    /// The host's clock when a session enrolled, for as long as it stays enrolled on any connection.
    EnrolledAt(SessionId, Option<Timestamp>),
    /// Makes this host, with the other of the two, the sponsor of a session that is enrolled here.
    Sponsored(SessionId, Option<Sponsors>),
    /// Lists or unlists sponsors whose sessions may have got references here.
    Sponsors(Sponsors, bool),
    /// Sets or drops a pin: the call with this priority is parked on an empty value of a table, which
    /// had last changed no later than this version when the pin was set.
    Pin(Key, Priority, Option<Timestamp>),
    /// Sets or drops the record that workers have adopted variables which did not exist, from this
    /// id on. If one of those variables is ever created, its `Birth` is no later than the adoption.
    Unborn(VarId, Option<EarlyAdoption>),
    /// Sets or withdraws the horizon of a session that may be silent. While it is set, the session
    /// has obtained no reference here to a variable that was born later.
    Horizon(SessionId, Option<Timestamp>),
    /// Keeps or drops the record that a session has said goodbye, which some other host could not be told.
    Goodbye(SessionId, bool),
    /// A reading of the clocks that delays and leases go by. Since format 0.3.
    Time(HostTime),
    /// Sets or drops the record of a key's last change, by commits that a leader had inherited undecided.
    /// Since format 0.3.
    Inherited(Key, Option<InheritedChange>),
    /// Sets or drops the record that this value of a table was purged with this version. At the table's
    /// head, it is the latest version of any purged value that has no record. Since format 0.3.
    PurgedKey(Key, Option<Timestamp>),
    /// Since format 0.3.
    Feed(feed::Edit),
    /// Sets or drops the record that a host which joined its cluster knows the feed's consumers. All its
    /// readings are above this timestamp. Since format 0.3.
    Born(Option<Timestamp>),
    /// As `Cell`, for a job's record that keeps its payload, which is left out. Only a log has this and the next,
    /// since format 0.4.
    JobStep(Key, Cell),
    /// As `Item`, for a dead letter that is the payload of the record with this index in its work queue's bag.
    DeadLetter(Key, u64),
    /// Closes these variables to transactions because this collection may delete them, or ends that. Since format 0.4.
    Doom(CollectionId, Vec<VarId>, bool),
    /// Sets or drops the record that a host is to delete all that this collection has doomed there. The timestamp is
    /// that of [`Sweep::Free`](crate::reclaim::Sweep::Free). Since format 0.4.
    Sentence(CollectionId, HostId, Option<Timestamp>),
    /// Sets or drops the timestamp that the host proposes for a transaction that it has prepared. Since format 0.4.
    Vote(TxId, Option<Timestamp>),
    /// Sets or withdraws the horizon of a [cover](crate::snapshot::cover_of). While it is set, none of the cover's
    /// images refers to a variable that was born later. Since format 0.4.
    CoverHorizon(VarId, Option<Timestamp>),
    /// Alone in its entry: a compressed `Vec<Mutation>`, which a replica expands before it applies any.
    #[cfg(next_format)]
    Packed(Bytes),
}

impl Mutation {
    /// The variable whose content it sets, if it sets any. Backups and the feed have these mutations.
    pub fn variable(&self) -> Option<VarId> {
        match *self {
            Self::Create(var, ..) => Some(var),
            Self::Cell(key, _) | Self::Cells(key, _) | Self::Item(key, _) => Some(key.var),
            _ => None,
        }
    }

    /// Whether a backup includes it. A backup has the variables, and a timestamp bound over their
    /// versions. The rest of a state describes this cluster's nodes, workers and transactions, which a
    /// restored cluster must not wait for.
    pub fn is_backed_up(&self) -> bool {
        self.variable().is_some() || matches!(self, Self::TimestampBound(_))
    }
}

/// The rest of a [`Mutation::Inherited`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedChange {
    /// Only such commits took the key from this version to the version that they `made`.
    pub before: Timestamp,
    pub made: Timestamp,
    /// Whether a commit that was not inherited with them has since prepared to change the key.
    pub is_followed: bool,
}

/// The rest of a [`Mutation::Unborn`], which covers a range of ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyAdoption {
    /// The last id in the range.
    pub last: VarId,
    /// The host's clock at the first adoption of any of them.
    pub at: Timestamp,
}

/// A change to the set of variables that a host suspects of being garbage. A variable joins the set
/// by itself when it is created or spilled, and when the host gains or loses a reference to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Suspicion {
    /// A collection begins.
    Examine,
    /// Removes these, except any that have joined again since the collection began.
    Clear(Vec<VarId>),
    /// A snapshot ends with these three, to replace the suspects that building its variables made.
    Reset,
    Add(Vec<VarId>),
    /// Adds variables that may be garbage even if something refers to them.
    AddCyclic(Vec<VarId>),
}

/// The members of a host's Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The entry that holds it, or the default for a host that has never moved.
    pub at: Point,
    /// The [`Move::order`] that it is a step of.
    pub order: u64,
    /// The voting replicas, the preferred leader first.
    pub voters: Vec<NodeId>,
    /// The replicas that are sent the log, but do not vote yet.
    pub learners: Vec<NodeId>,
}

impl Configuration {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn names(&self, node: NodeId) -> bool {
        self.nodes().any(|named| named == node)
    }

    /// Whether it names two voters, and no one else.
    pub fn is_pair(&self) -> bool {
        self.voters.len() == 2 && self.learners.is_empty()
    }

    pub fn is_exactly(&self, voters: &[NodeId]) -> bool {
        self.voters == voters && self.learners.is_empty()
    }
}

/// What a host remembers of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The host votes yes, whether or not it has sent that vote, and has not heard the decision.
    Prepared(#[serde(deserialize_with = "crate::codec::shared")] Arc<Proposal>),
    Committed(Timestamp),
    /// The host was asked for its status before the transaction arrived, and will never accept it.
    Fenced,
    /// A batch has committed.
    Arrived(Arc<Arrival>),
    /// As `Committed`, with the results of its deferred operations. They count as stored references.
    /// Since format 0.3.
    Returned(#[serde(deserialize_with = "crate::codec::shared")] Arc<deferred::Returns>),
    /// As `Committed` or `Returned`, for a commit whose results need more variables than those would hold.
    /// Since format 0.5.
    Holding(Arc<Holding>),
}

/// The record of a commit whose worker ran a deferred take itself, or whose results have a lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub timestamp: Timestamp,
    /// The results, if a host ran the operations.
    pub returns: Option<Arc<deferred::Returns>>,
    /// These count as stored references, as those in `returns` do.
    pub vars: Vec<VarId>,
}

impl Outcome {
    /// The timestamp, if this is the record of a worker's commit.
    pub fn committed_at(&self) -> Option<Timestamp> {
        match self {
            Self::Committed(timestamp) => Some(*timestamp),
            Self::Returned(returns) => Some(returns.timestamp),
            Self::Holding(holding) => Some(holding.timestamp),
            Self::Prepared(_) | Self::Fenced | Self::Arrived(_) => None,
        }
    }

    /// The results of the operations that a host ran for the commit.
    pub fn returns(&self) -> Option<&Arc<deferred::Returns>> {
        match self {
            Self::Returned(returns) => Some(returns),
            Self::Holding(holding) => holding.returns.as_ref(),
            _ => None,
        }
    }

    /// Whether it is of a kind that can have any [`Self::held`].
    #[inline]
    pub fn may_hold(&self) -> bool {
        matches!(self, Self::Returned(_) | Self::Holding(_))
    }

    /// The variables that this record holds for the commit's results.
    pub fn held(&self) -> impl Iterator<Item = VarId> {
        let more = if let Self::Holding(holding) = self { &holding.vars[..] } else { &[] };
        self.returns().into_iter().flat_map(|it| it.refs()).chain(more.iter().copied())
    }
}

/// The record of a committed batch, with what is needed to have every participant forget it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub timestamp: Timestamp,
    pub hosts: Vec<HostId>,
}

/// A position in a Raft log. The order is Raft's: the later term is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub term: Term,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub point: Point,
    /// An encoded `Vec<Mutation>`, or nothing for the entry that opens a term.
    pub data: Bytes,
}

/// The latest term that a replica has seen, and whom it voted for in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: Term,
    pub vote: Option<NodeId>,
}

/// One step in the log of one replica. A node's replicas share a log, so one flush serves them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Consecutive entries, which replace any at or after the first one's index.
    Entries(Vec<Entry>),
    Ballot(Ballot),
    /// Drops every entry: the log goes on from a snapshot at this point, which is already saved.
    Restart(Point),
    /// A `Restart` and the entries after it, as one step. It repeats entries that were logged long
    /// ago, so that the old part of the log can be dropped.
    Rewrite(Point, Vec<Entry>),
    /// This replica's estimate, and what its own wall clock showed with it. The last one counts, and
    /// losing it only makes delays late. Since format 0.3.
    Estimate(Estimate, WallTime),
}
