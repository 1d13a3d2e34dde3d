//! The messages between a worker and the gateway in its node.
//!
//! A connection delivers messages in order until it breaks. The gateway then forgets the worker's
//! requests, locks and parks. On its next connection the worker repeats its queries and parks. It
//! never sends a commit twice: for each unanswered commit it sends [`Request::Resolve`] instead.
//!
//! A **call** is one transaction, through all its attempts. Requests identify it by its
//! [`Priority`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::reclaim::{Bitmaps, Holder, Residence, Sponsors, Why};
use crate::status::NodeStatus;
use crate::*;

/// A worker's request. The id is ignored if the request has no response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromWorker {
    pub id: RequestId,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Reads from one or more hosts, with at most one query for each. The response is `Answers`,
    /// `Again`, `Later`, `Stuck` or `Unreachable`. `attempt` counts the call's attempts, from 1.
    Query { priority: Priority, attempt: u32, queries: Vec<(HostId, Query)> },
    /// Commits a transaction. The response is `Committed` or `Refused`. It may be `Unreachable`,
    /// `Stuck` or `Invalid` only if nothing was sent to any host. Success releases the call's locks,
    /// and a refusal keeps them for the rerun.
    Commit { id: TxId, priority: Priority, parts: Vec<(HostId, Part)> },
    /// Asks for a commit's outcome, and makes sure that the outcome can no longer change. The
    /// response is `Committed` or `Refused`, or else `Stuck`, which says nothing of the outcome.
    Resolve { id: TxId, hosts: Vec<HostId> },
    /// Releases the call's locks, and waits. The response is `Rerun`, once a key that the call read
    /// has a new version.
    Park(Park),
    /// Cancels the request that has this message's id. A commit still runs to its end.
    Cancel,
    /// Ends a call, and releases its locks and reserved items.
    Leave(Priority),
    /// Releases a call's lock or reservation on one key.
    Return(Priority, Key),
    /// Lets the hosts forget a commit. The session knows that the commit succeeded, and has
    /// returned no `InDoubt` for it, so nothing will ask for its outcome again. This may be
    /// repeated.
    Release(Receipt),
    /// A heartbeat, which keeps this connection's locks while a body runs. Any other request does
    /// so too.
    Alive,
    /// Checks that the node is running, to tell a stalled node from a slow answer. The response is
    /// `Pong`.
    Ping,
    /// Asks for the cluster map. The response is `Map`.
    Map,
    /// Asks for the node's status. The response is `Status`.
    Status,
    /// An operator's order that this node's replica of `host` stop waiting to hear from `gone`. The
    /// response is `Status`, or `Invalid` while the node has a [`Predecessor`] that could count.
    Override { host: HostId, gone: NodeId },
    /// An operator's backup order to this node's replica of a host. The response is `Backup`.
    Backup(HostId, backup::Order),
    /// Changes the set of references that the worker holds. Each connection starts with none.
    Holds { taken: Vec<VarId>, dropped: Vec<VarId> },
    /// Identifies the worker. It is sent once this connection has been told of all the worker's
    /// holds.
    Attach(Holder),
    /// Has the gateway do a [`Query::Enrol`] of this connection at the host, together with those of
    /// other connections. It keeps trying, and says `Enrolled` in the end. A connection has at most
    /// one of these open for each host.
    Enrol(HostId, Vec<VarId>, Option<Sponsors>),
    /// Ends the session, which holds no references from now on.
    Goodbye,
    /// Asks what keeps a variable alive, without taking a hold on it. The response is `Why`.
    Why(VarId),
    /// Asks where these variables are stored, without taking holds or searching for what refers to
    /// them. The response is `Residences`.
    Residences(Vec<VarId>),
    /// Release 0.4's order for all the silent workers of a machine. Nodes refuse it.
    Condemn(String),
    /// An operator's order that this node stop waiting to hear from this seed address. The response
    /// is `Status`.
    OverrideSeed(String),
    /// Proves which session this connection belongs to, for as long as it lasts. It comes before
    /// any request that [acts for](Request::acts_only_for) that session.
    Identify(Secret),
    /// A joining node's order that this node give its blank replica of the joiner's new host the
    /// first, empty state. The response is `Status`.
    Found(HostId),
    /// An operator's word that these predecessors of this node, if any, have stopped. The response
    /// is `Predecessors`. Since format 0.3.
    Stopped(Vec<PredecessorId>),
    /// Asks how much disk and memory the node has left. The response is `Headroom`. Since format 0.3.
    Headroom,
    /// Asks how busy the node and its hosts are. The response is `Load`. Since format 0.3.
    Load,
    /// Asks for hosts. The response is `Host`, and the worker repeats the request until that names
    /// one. Since format 0.3.
    NewHost(placement::Wish),
    /// A request of the reader that has this priority. Any response is `Snapshot`, or `Later`. Since
    /// format 0.3.
    Snapshot(Priority, Box<snapshot::Request>),
    /// Asks which keys of the hosts that are led here have calls waiting. The response is `Awaited`. Since
    /// format 0.3.
    Awaited,
    /// An operator's statement that these silent workers will never be back. The response is `Status`.
    /// Since format 0.4.
    CondemnSessions(Vec<SessionId>),
    /// The connection has brought this many bytes in [`Response::Piece`]s. A node sends those only after it has
    /// had one of these. Since format 0.4.
    Received(u64),
    /// Asks for a page of the unheard workers of the hosts that are led here, from this session on. The
    /// response is `Reclaiming`. Since format 0.5.
    Unheard(SessionId),
    /// Asks how many packets the node has sent to other nodes. The response is `Packets`. Since format 0.5.
    Packets,
    /// Says how the session's latest calls have gone. Since format 0.5.
    Report(calls::Report),
    /// Asks how the calls of the node's workers have gone. The response is `Calls`. Since format 0.5.
    Calls,
    /// Asks which calls have lately changed these keys. The response is `Writers`. Since format 0.5.
    Writers(Vec<Key>),
    /// Asks how slow the node's machine is. The response is `Slowness`. Since format 0.5.
    Slowness,
    /// Declares many new holds at once, and means the same as `Holds`. Since format 0.6.
    HoldsInBlocks(Bitmaps),
    /// Asks which followers lag, of the hosts that the node leads. Since format 0.6.
    Laggards,
}

impl Request {
    /// The parts of a commit. Any other request has none.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        let parts = if let Self::Commit { parts, .. } = self { &parts[..] } else { &[] };
        parts.iter().map(|(_, part)| part)
    }

    /// Whether it is a [claim](Part::claim) that may wait at its host for an item.
    pub fn may_stand(&self) -> bool {
        self.parts().filter_map(Part::claim).any(|take| take.patience_ms > 0)
    }
}

/// An attempt whose body called `retry`, and so waits for something that it read to change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Park {
    pub priority: Priority,
    pub reads: Vec<Parked>,
    /// The rerun's priority.
    pub next: Priority,
    /// The reads that the rerun is expected to begin with. The gateway makes them when it wakes the
    /// call.
    pub prefetch: Vec<(HostId, Query)>,
    /// Whether this park was first sent on an earlier connection, so that its wake may be overdue.
    pub repeated: bool,
}

/// One key that a parked attempt read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    pub key: Key,
    pub version: Timestamp,
    /// The term in which the key was read, unless that version is known to be durable.
    pub unsure_in: Option<Term>,
    /// A digest of the key's content, if the version is unsure and the content was read exactly. After
    /// a second look it is instead the version at which the key gave the same answers, and during one it
    /// is [`Self::LOOKING`]. For a map's entry it may be [`UNSEEN`](crate::expiry::UNSEEN). To an older node
    /// those are digests that match nothing.
    pub digest: Option<u64>,
    /// Whether the key is a bag or queue that had no item to take.
    pub wants_item: bool,
    /// Whether the key held a value of no bytes.
    pub was_empty: bool,
}

impl Parked {
    /// Asks for a wake to have the reason [`Reason::First`], if it is only that the version which was
    /// read has been lost in a failover.
    pub const LOOKING: Option<u64> = Some(0);

    /// Whether the key may be an empty value of a table, and so need a [`Pin`](crate::host::Pin).
    pub fn needs_pin(&self) -> bool {
        self.was_empty && self.key.index >= Shape::TABLE_COUNTERS
    }
}

/// A session's record of a transaction that it has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: TxId,
    pub hosts: Vec<HostId>,
    pub timestamp: Timestamp,
    /// The secret of the session that made the commit.
    pub secret: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToWorker {
    pub id: RequestId,
    /// The gateway's clock, which the worker's follows.
    pub clock: Timestamp,
    /// The worker starts no new call while it has this many requests outstanding, parks aside.
    pub credits: u32,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The first message on every connection.
    Welcome(Box<Welcome>),
    /// One answer for each query, in the same order.
    Answers(Vec<Answer>),
    /// The request should be sent again, as on a new connection. Either the query was taken out of
    /// its wait queues because the worker seemed paused, or the gateway has yet to catch up with
    /// the worker's clock or map.
    Again,
    Committed(Timestamp),
    Refused(Refusal),
    /// The gateway cannot reach this host. Before format 0.6 it is also sent with no id, in place of `OutOfReach`.
    Unreachable(HostId),
    /// Wakes a parked call. It carries the answers to the park's prefetch, or none if they were
    /// slow.
    Rerun(Reason, Vec<Answer>),
    Pong,
    Map(Arc<ClusterMap>),
    Status(Box<NodeStatus>),
    /// The request breaks a rule or a limit, and nothing was done about it.
    Invalid(String),
    Backup(backup::Report),
    Why(Box<Why>),
    /// One entry for each variable, which is `None` if this node does not lead the variable's host.
    Residences(Vec<Option<Residence>>),
    /// The answers are large, and the worker has many responses still to read. It should send such
    /// queries again, a few at a time.
    Later,
    /// Unprompted, and says nothing but its [`ToWorker::credits`].
    Credits,
    /// This host has accepted the connection's [`Request::Enrol`]. It has no id.
    Enrolled(HostId),
    /// Unprompted. It replaces [`Welcome::fallbacks`], because a node has joined, is leaving or has
    /// changed its address.
    Fallbacks(Vec<String>),
    /// The request waits for an outage to end, as many older requests of this connection do, and has
    /// had no effect. The worker should send a query or a `Resolve` again after a pause. After a
    /// commit, it should wait for the commit's hosts and then rerun the call.
    Stuck,
    /// The node's earlier processes that may still be running, and so keep it from taking an
    /// override. Since format 0.3.
    Predecessors(Vec<Predecessor>),
    /// As `Committed`, for a commit that has deferred operations. Since format 0.3.
    Returned(#[serde(deserialize_with = "crate::codec::shared")] Arc<deferred::Returns>),
    /// One entry for each resource that the node can measure. Since format 0.3.
    Headroom(Vec<capacity::Headroom>),
    /// Since format 0.3.
    Load(Box<placement::NodeLoad>),
    /// The last of the hosts that were asked for, once all are ready. Since format 0.3.
    Host(Option<HostId>),
    /// Since format 0.3.
    Snapshot(Box<snapshot::Reply>),
    /// Since format 0.3.
    Awaited(Vec<activity::Awaited>),
    /// Part of an encoded response. Since format 0.4.
    Piece {
        bytes: bytes::Bytes,
        is_last: bool,
    },
    /// A commit has changed what this park read, and its `Rerun` has been put off. If that has not come
    /// in this time, the worker should cancel the park and rerun. Since format 0.4.
    Due {
        within_ms: u16,
    },
    /// It is `None` until each host that is led here has finished a collection. Since format 0.5.
    Reclaiming(Option<Box<crate::reclaim::Progress>>),
    /// Each kind of packet, and how many have been sent since the node started. Since format 0.5.
    Packets(Vec<(String, u64)>),
    /// Since format 0.5.
    Calls(Box<calls::Summary>),
    /// Keys, each with the name of a call and how often that was seen to change it. Since format 0.5.
    Writers(Vec<(Key, String, u64)>),
    /// Since format 0.5.
    Slowness(Box<crate::status::Slowness>),
    /// Unprompted. The gateway cannot reach this host, which the worker is parked on or may be waiting for. The worker
    /// should look for a better node, also at these addresses of the host's replicas. Since format 0.6.
    OutOfReach(HostId, Vec<String>),
    /// The replicas that have not acknowledged what was committed two seconds ago. Since format 0.6.
    Laggards(Vec<(HostId, NodeId)>),
    /// Another response, compressed.
    #[cfg(next_format)]
    Packed(bytes::Bytes),
}

impl Response {
    /// The timestamp, if this says that a commit has succeeded.
    pub fn committed_at(&self) -> Option<Timestamp> {
        match self {
            Self::Committed(timestamp) => Some(*timestamp),
            Self::Returned(returns) => Some(returns.timestamp),
            _ => None,
        }
    }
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
    /// How often a worker that holds references is to report the ones that it has dropped.
    pub heartbeat_ms: u64,
    /// Where this node's workers are to enrol if they get references at many hosts.
    pub sponsors: Sponsors,
}

impl Welcome {
    /// The ids under which a welcome is sent by a node of a cluster on one machine, and of one on several. No
    /// request has either. A node of release 0.4 gives neither, and its workers ignore them.
    pub const ON_ONE_MACHINE: RequestId = RequestId(u64::MAX);
    pub const ON_SEVERAL_MACHINES: RequestId = RequestId(u64::MAX - 1);
}

/// Why an attempt runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// This is the call's first attempt.
    First,
    /// Something that the last attempt read was changed before that attempt could finish.
    Conflict,
    /// The last attempt parked, and a commit has since changed something that it read.
    Woken,
}
