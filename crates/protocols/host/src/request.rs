//! The types with which both the participant and the scheduler describe a request.

use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::host::Proposal;
use tessel_wire::{Access, Key, NodeId, Priority, Query, RequestId, Timestamp, VarId};

/// Identifies a request, and so where its reply goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Asker {
    pub node: NodeId,
    pub id: RequestId,
}

impl Asker {
    /// The node id in the requests that a leader makes of itself. Replies to it are dropped.
    pub const LEADER: NodeId = NodeId(u32::MAX);

    /// The address of a message to `node` that answers no request.
    pub fn unprompted(node: NodeId) -> Self {
        Self { node, id: RequestId::default() }
    }
}

/// A request that may have to wait for a key.
#[derive(Clone, Debug)]
pub enum Work {
    Query(Priority, Arc<Query>),
    Commit(Commit),
    Fire(Firing),
}

/// A request to accept this host's part of a transaction.
#[derive(Clone, Debug)]
pub struct Commit {
    pub proposal: Arc<Proposal>,
    /// The highest of the other participants' votes, if this host is the transaction's decider.
    pub votes: Option<Timestamp>,
    /// Set if it is a claim that has stood already.
    pub stood: Option<Stood>,
    /// Its timestamp, if it is a claim that takes effect as of a look at its guard.
    pub as_of: Option<Timestamp>,
    /// Whether it is a prepare whose commit another host may show before this one has the decision.
    pub is_exposed: bool,
}

/// What a claim keeps from when it first stood, since it may be served, lose its item and stand again.
#[derive(Clone, Copy, Debug)]
pub struct Stood {
    /// When its patience ends.
    pub until: Time,
    /// The fingerprint of its sources.
    pub fingerprint: u64,
}

impl Commit {
    pub fn new(proposal: Arc<Proposal>, votes: Option<Timestamp>) -> Self {
        Self { proposal, votes, stood: None, as_of: None, is_exposed: false }
    }

    /// Whether the transaction has no other participant.
    pub fn is_alone(&self) -> bool {
        self.proposal.hosts.len() <= 1
    }

    /// Whether this host only votes on the transaction, and so leaves intents.
    pub fn is_prepare(&self) -> bool {
        !self.is_alone() && self.votes.is_none()
    }
}

/// The leader's own request to fire a timer.
#[derive(Clone, Copy, Debug)]
pub struct Firing {
    pub timer: VarId,
    pub target: VarId,
    /// The index of a job or entry of `target` that is [held up](crate::jobs::alarms).
    pub entry: Option<u64>,
    pub priority: Priority,
}

/// Where a request waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// In the key's wait queue, until no lock or intent conflicts with this access. While it waits
    /// there, the request blocks younger requests that conflict with it.
    Queued(Key, Access),
    /// Outside the queue, until an intent on the key resolves. The request blocks no other request.
    Blocked(Key),
}

impl Wait {
    pub fn key(self) -> Key {
        let (Self::Queued(key, _) | Self::Blocked(key)) = self;
        key
    }
}
