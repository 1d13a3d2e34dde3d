//! Between a worker and the gateway in its node.
//!
//! A connection delivers in order until it breaks. The gateway then forgets the worker's requests,
//! locks and parks. On its next connection the worker repeats its queries and parks, but for each
//! unanswered commit it sends [`Request::Resolve`]: a commit is never sent twice.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::reclaim::{Holder, Residence, TraceId, Why};
use crate::status::NodeStatus;
use crate::*;

/// A request. The id of one that has no response is ignored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromWorker {
    pub id: RequestId,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// At most one query for each host. Gets `Answers`, `Again`, `Later` or `Unreachable`.
    /// `attempt` counts from 1 for each priority.
    Query { priority: Priority, attempt: u32, queries: Vec<(HostId, Query)> },
    /// Gets `Committed` or `Refused`, or if no host was sent anything, `Unreachable` or `Invalid`.
    /// Success ends the priority's locks. A refusal keeps them for the rerun.
    Commit { id: TxId, priority: Priority, parts: Vec<(HostId, Part)> },
    /// Learns a commit's outcome, making sure it can no longer change. Gets `Committed` or `Refused`.
    Resolve { id: TxId, hosts: Vec<HostId> },
    /// Ends the priority's locks, and gets `Rerun` once one of the keys has another version.
    Park(Park),
    /// Gives up the request with this message's id. A commit still runs to its end.
    Cancel,
    /// Ends the priority's locks and loans.
    Leave(Priority),
    /// Ends one loan.
    Return(Priority, Key),
    /// This session knows that its commit succeeded and has handed out no `InDoubt` for it, so no
    /// one will ask again and the hosts may forget it. May be repeated.
    Release(Receipt),
    /// Keeps this connection's locks while a body runs. Any other request does as well.
    Alive,
    /// Gets `Pong`: tells a stalled node from a slow answer.
    Ping,
    /// Gets `Map`.
    Map,
    /// Gets `Status`.
    Status,
    /// An operator's order that this node's copy of `host` stop waiting to hear from `gone`.
    /// Gets `Status`.
    Override { host: HostId, gone: NodeId },
    /// An operator's order to this node's copy of a host. Gets `Backup`.
    Backup(HostId, backup::Order),
    /// Changes what the worker holds. Each connection starts with nothing.
    Holds { taken: Vec<VarId>, dropped: Vec<VarId> },
    /// Says who the worker is, once this connection has been told of all that it holds.
    Attach(Holder),
    /// Answers a [`Response::RollCall`].
    Here(TraceId),
    /// The session is over, and holds nothing.
    Goodbye,
    /// Gets `Why`, and takes no hold.
    Why(VarId),
    /// Gets `Residences`. It takes no hold either, and searches nothing.
    Residences(Vec<VarId>),
    /// An operator's word that the unheard workers of this machine will never be back.
    /// Gets `Status`.
    Condemn(String),
    /// An operator's order that this node stop waiting to hear from this address. Gets `Status`.
    OverrideSeed(String),
}

/// An attempt that has retried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Park {
    pub priority: Priority,
    pub reads: Vec<Parked>,
    /// The rerun's priority.
    pub next: Priority,
    /// The reads that the rerun is expected to begin with, which the gateway makes for it.
    pub prefetch: Vec<(HostId, Query)>,
    /// It was first sent on an earlier connection, so its rerun may be owed already.
    pub repeated: bool,
}

/// Something that a parked attempt read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    pub key: Key,
    pub version: Timestamp,
    /// The term that it was read in, unless that version is known to be durable.
    pub unsure_in: Option<Term>,
    /// It is a bag or queue that had no item to take.
    pub wants_item: bool,
}

/// A committed transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: TxId,
    pub hosts: Vec<HostId>,
    pub timestamp: Timestamp,
    /// That of the session that made it.
    pub secret: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToWorker {
    pub id: RequestId,
    /// The gateway's clock, which the worker's follows.
    pub clock: Timestamp,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The first message on every connection.
    Welcome(Box<Welcome>),
    /// In the order of the queries.
    Answers(Vec<Answer>),
    /// The query left its line because this worker seemed paused, or the gateway has yet to catch up
    /// with what the worker knows. Send it again, as on a new connection.
    Again,
    Committed(Timestamp),
    Refused(Refusal),
    /// Also in place of a `Pong`, to a `Ping` with no id, while other requests are open. And with no
    /// id, unprompted, to a worker that is parked on that host.
    Unreachable(HostId),
    /// With the answers to the park's prefetch, or none if they were slow to come.
    Rerun(Reason, Vec<Answer>),
    Pong,
    Map(Arc<ClusterMap>),
    Status(Box<NodeStatus>),
    /// The request breaks a rule or a limit, and nothing was done about it.
    Invalid(String),
    Backup(backup::Report),
    /// Unprompted: the gateway has missed a trace, and asks whether the worker is still here.
    RollCall(TraceId),
    Why(Box<Why>),
    /// Nothing for a variable whose host this node does not lead.
    Residences(Vec<Option<Residence>>),
    /// The answers are large, and the worker has many still to read. Send it again, a few at a time.
    Later,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Where this node's workers create their variables.
    pub home: HostId,
    /// See [`ClusterMap::name_hosts`].
    pub name_hosts: Vec<HostId>,
    /// A few other nodes' addresses, to try if this one goes away.
    pub fallbacks: Vec<String>,
    /// How often a worker that holds references is to say which it has dropped.
    pub heartbeat_ms: u64,
}

/// Why an attempt runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// It is the call's first.
    First,
    /// What the last attempt read did not stand.
    Conflict,
    /// The last attempt parked, and a commit has since changed something that it read.
    Woken,
}
