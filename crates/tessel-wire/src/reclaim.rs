//! Garbage collection: what a host's collector asks of other hosts and of gateways.
//!
//! Every request here is safe to repeat. One that is repeated has a new id.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::*;

/// Enough to tell, on its machine, whether a process still exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Survives a reboot.
    pub machine: String,
    /// Differs after each reboot. Zero if it is unknown.
    pub boot: u64,
    /// The same for processes that can see whether each other's sessions last. Zero if it is unknown.
    pub namespace: u64,
    pub pid: u32,
    /// Distinguishes it from a later process with the same `pid`.
    pub started: u64,
}

/// One connection of a worker that holds references.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub session: SessionId,
    /// Counts the session's connections, from 1.
    pub connection: u32,
    pub node: NodeId,
    pub process: Arc<Process>,
}

/// Two hosts that each keep the enrolments of some sessions, so that other hosts need not. Either
/// can say who those sessions are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sponsors(pub [HostId; 2]);

impl Sponsors {
    pub fn includes(self, host: HostId) -> bool {
        self.0.contains(&host)
    }
}

/// Tells a host that a connection may have references that it obtained there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub holder: Holder,
    /// Variables of the host that the connection has come to hold outside any transaction.
    pub adopted: Vec<VarId>,
    /// A sponsor logs the connection, and that it sponsors the session. Any other host logs only
    /// the sponsors, both of which must have logged the connection already.
    pub sponsors: Option<Sponsors>,
    /// Asks for a *firm* registration, which no collection revokes. It is good only for a commit
    /// whose references the connection has already.
    pub is_firm: bool,
}

impl Enrolment {
    /// Whether `host` is to log the connection itself.
    pub fn is_direct_at(&self, host: HostId) -> bool {
        self.sponsors.is_none_or(|sponsors| sponsors.includes(host))
    }
}

/// A set of variables, as a bitmap for each block.
pub type Bitmaps = Vec<(Block, u64)>;

/// A request or its reply. Any node forwards one, so two nodes that cannot talk can use a third.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// The node that made the request, and the number that it chose for it.
    pub origin: NodeId,
    pub id: RequestId,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Request(Party, Box<Request>),
    /// `None` if the request did not reach its party.
    Reply(Option<Box<Reply>>),
    /// Release 0.4's order for all the silent workers of a machine. Nodes ignore it.
    Condemned(String),
    /// The sender runs on this machine, for which the map has another name. It gets no reply.
    RunsOn(String),
    /// An operator has overridden the wait of the sender's replica of this host. It gets no reply.
    /// Only release 0.4 acts on it.
    Overridden(HostId),
    /// An operator has declared these sessions gone for good. It gets no reply. Since format 0.4.
    CondemnedSessions(Vec<SessionId>),
}

/// Whom a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    /// The host's leader, whichever node that is.
    Host(HostId),
    Gateway(NodeId),
}

/// One collection: the host whose collector runs it, and a number that the collector chose.
pub type CollectionId = (HostId, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Reads from the host's snapshot for this collection. The first such request takes the snapshot.
    Examine(CollectionId, Questions),
    /// Asks a gateway about these connections, and what they hold of these hosts' variables.
    Roots(Vec<Holder>, Vec<HostId>),
    /// Ends the host's snapshot, and asks what was used while it lasted.
    Validate(CollectionId, Missing),
    /// Gets `Done` once it is durable.
    Sweep(Sweep),
    /// Does for a worker what [`Query::Enrol`] does. Gets `Done` once the host has shown that it still leads.
    Enrol(Vec<Enrolment>),
    /// Asks which of these sessions are enrolled at the host, or have a transaction prepared there.
    /// The host first moves its clock past the timestamp, by which their commits were born.
    Sessions(Vec<SessionId>, Timestamp),
    /// Asks one of these sponsors what their sessions hold of these hosts' variables. It answers
    /// for one page of sessions, from this one on.
    Sponsored(Sponsors, Vec<HostId>, SessionId),
    /// Tells a host that these sessions have said goodbye. Gets `Done` once that is durable.
    Goodbyes(Vec<SessionId>),
    /// Asks a node which nodes have told it that they run on this machine.
    NodesOn(String),
    /// Gives a node's deposit to another to keep, or returns it to that node. Gets `Done` at once.
    Deposit(NodeId, Deposit),
    /// Gives a host, ahead of its validation, the sessions that do not fit in that. Gets `Done`
    /// from the true leader only.
    Report(CollectionId, Missing),
    /// Has a host keep these sessions' goodbyes for the asker's node, which has a replica of it, because
    /// another host has not taken them. Gets `Done` once that is durable.
    KeepGoodbyes(Vec<SessionId>),
    /// Has a host follow an override. Gets `Done` once that is durable. Only release 0.4 sends it.
    VoidHorizons,
    /// Has a host keep transactions from this garbage, which is that of the snapshot with this id. Gets `Revived` once
    /// that is durable. This request and the next four are new in format 0.4.
    Doom(CollectionId, RequestId, Vec<VarId>),
    /// Ends these dooms. Gets `Done` once that is durable.
    Reprieve(CollectionId, Vec<VarId>),
    /// Has the collector's own host log that these hosts are to delete what is doomed. Gets `Done` once that is durable.
    Sentence(CollectionId, Vec<HostId>, Timestamp),
    /// Asks the collector's host what this host is to do with its dooms.
    Fate(CollectionId, HostId),
    /// Asks a host whether any of the collection's dooms are left there.
    HasDooms(CollectionId),
    /// Gets `Done` from a gateway that has enrolled all its workers again since it heard of these overrides.
    /// Since format 0.6.
    Reenrolled(crate::overrides::Overrides),
}

/// What becomes of the variables that a collection has left doomed at one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// With the timestamp for [`Sweep::Free`].
    Deleted(Timestamp),
    Reprieved,
}

/// What a gateway knew of its workers when it stopped. None of it can ever become false.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deposit {
    /// Connections that have ended, each with all its holds.
    pub closed: Vec<(Holder, Bitmaps)>,
    /// Sessions that have said goodbye, which some host has yet to log.
    pub ended: Vec<SessionId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Questions {
    /// Asks for a page of the host's enrolments, from this session on.
    pub enrolled_from: Option<SessionId>,
    /// Variables of this host, each with the offset to continue from.
    pub describe: Vec<(VarId, u64)>,
    /// How many neighbours of each to describe as well: those with higher ids, or lower if negative.
    pub prefetch: i32,
    /// Variables of other hosts, whose references from this one are to be counted.
    pub count: Vec<VarId>,
}

/// The sessions, of those in [`Examined::enrolled`], whose holds no gateway reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    /// The host retires these.
    pub ended: Vec<SessionId>,
    /// The host revokes the registrations of these.
    pub silent: Vec<SessionId>,
    /// The silent sessions of the host's sponsors, if those were asked. It keeps a horizon for each.
    pub silent_sponsored: Option<Vec<SessionId>>,
    /// The sponsors that have no sessions left. The host unlists these.
    pub vacant: Vec<Sponsors>,
}

impl Missing {
    pub fn session_count(&self) -> usize {
        self.ended.len() + self.silent.len() + self.silent_sponsored.as_ref().map_or(0, Vec::len)
    }

    pub fn append(&mut self, later: Self) {
        self.ended.extend(later.ended);
        self.silent.extend(later.silent);
        if let Some(sessions) = later.silent_sponsored {
            self.silent_sponsored.get_or_insert_default().extend(sessions);
        }
        self.vacant.extend(later.vacant);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sweep {
    /// Deletes variables that were unreachable while every clock was at most this timestamp. From format 0.4,
    /// it deletes only those that are [doomed](Request::Doom).
    Free(Vec<VarId>, Timestamp),
    /// Moves variables to disk.
    Spill(Vec<VarId>),
    /// Brings spilled variables back into memory.
    Load(Vec<VarId>),
    /// Stops suspecting variables that have been deleted, and that the host's own garbage referred to.
    Forget(Vec<VarId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Examined(Examined),
    Roots(Roots),
    /// Sent once the host has shown that it still leads, as are `Sessions` and `Sponsored`.
    Validated(Validated),
    Done,
    /// With the epoch of the map, if the host is the directory.
    Sessions(Vec<SessionId>, u64),
    Sponsored(Sponsored),
    NodesOn(Vec<NodeId>),
    /// Those of the variables that were adopted after the validation, and so are not doomed. Since format 0.4.
    Revived(Vec<VarId>),
    /// `None` while the collection runs. This and the next come from the true leader only, since format 0.4.
    Fate(Option<Fate>),
    HasDooms(bool),
}

/// A sponsor's account of a page of its sessions. It answers for those that are connected to its
/// leader's node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sponsored {
    /// How many sessions there are.
    pub sessions: u64,
    /// The leader's node, and what its gateway reports.
    pub node: NodeId,
    pub roots: Roots,
    /// The connections that this gateway does not account for.
    pub others: Vec<Holder>,
    /// Where the next page starts, if there is one.
    pub next: Option<SessionId>,
}

/// The connections that may have obtained references at a host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    /// Each connection with its horizon. A connection has obtained no reference here to a variable
    /// that was born after its horizon.
    pub holders: Vec<(Holder, Timestamp)>,
    pub sponsors: Vec<Sponsors>,
    /// The horizons of those sponsored sessions that have been found silent, in order.
    pub horizons: Vec<(SessionId, Timestamp)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Examined {
    /// The snapshot, named by the request that took it.
    pub snapshot: RequestId,
    /// The page that was asked for, and where the next one starts if there is one. Only the first
    /// page has the host's sponsors.
    pub enrolled: Option<(Enrolled, Option<SessionId>)>,
    /// Those asked for, in order, and then the neighbours. It stops short if the reply grows large.
    /// From format 0.3, it ends with the counted variables of other hosts that this host has lists for.
    pub descriptions: Vec<Description>,
    /// One for each of [`Questions::count`].
    pub counts: Vec<Counts>,
}

/// One variable, or one more page of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub var: VarId,
    pub residence: Residence,
    /// See [`Mutation::Birth`](crate::log::Mutation::Birth).
    pub born: Timestamp,
    /// The other hosts that have ever stored a reference to it.
    pub referrers: Vec<HostId>,
    /// The references to it from its own host.
    pub counts: Counts,
    /// The references in it from the offset `first` on, and the offset to continue from if it has
    /// more.
    pub refs: Vec<VarId>,
    pub first: u64,
    pub next: Option<u64>,
}

/// How many references one host has to a variable, by where they are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// In names and exports, and one if it is an armed timer that is not waiting for room.
    pub named: u64,
    pub in_memory: u64,
    pub spilled: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    /// One for each connection that was asked about.
    pub statuses: Vec<Status>,
    /// The holds of the connections that have been heard recently, including sponsored ones, and
    /// the references that undecided commits store.
    pub live: Bitmaps,
    /// The holds of the other connections.
    pub possibly_live: Bitmaps,
}

/// What a node knows of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Heard,
    /// It is closed or has long been silent, but its holds are known.
    Unheard,
    /// Nothing is known of it.
    Unknown,
    /// Its session has said goodbye, or its process is certain not to exist.
    Ended,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Validated {
    /// The snapshot that has ended.
    pub snapshot: RequestId,
    /// The variables that transactions used at the host while the snapshot lasted.
    pub used: Bitmaps,
    /// A commit that the collection does not know of may yet store any variable born up to this.
    pub horizon: Timestamp,
    pub clock: Timestamp,
    /// The epoch of the map, if the host is the directory.
    pub epoch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Heard,
    /// Its connection is open, but it has said nothing for a long time.
    Quiet,
    Closed,
}

/// What one node knows of why a variable is kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Why {
    /// Only from the leader of its host, and not while the commit that creates it is undecided there.
    pub state: Option<Residence>,
    pub holders: Vec<(Holder, Presence)>,
    /// The workers that are parked on it, where they have said who they are.
    pub parked: Vec<Option<Holder>>,
    /// Some variables, of the hosts led here, that refer to it, and whether each is an export.
    pub referrers: Vec<(VarId, bool)>,
    /// The names' entries that refer to it.
    pub names: Vec<Value>,
    /// Whether there was too much here to search it all.
    pub partial: bool,
}

/// Where a variable is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residence {
    Live,
    Dormant,
    Gone,
}

/// The progress of reclaiming, at one node or in a whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The collections that have ended, and how many of those lost touch with a host.
    pub finished: u64,
    pub failed: u64,
    /// The remaining fields describe each host's last collection. This is how long the slowest
    /// took.
    pub took_ms: u64,
    pub absent_hosts: Vec<HostId>,
    /// Holders that are neither heard nor known to be gone. Each node lists only its
    /// [first few thousand](crate::limits::UNHEARD_LISTED).
    pub unheard: Vec<Holder>,
}

impl Progress {
    /// Whether there may be more unheard holders than are listed.
    pub fn is_cut_short(&self) -> bool {
        self.unheard.len() >= crate::limits::UNHEARD_LISTED
    }

    /// Adds the progress of other hosts.
    pub fn add(&mut self, other: &Self) {
        self.finished += other.finished;
        self.failed += other.failed;
        self.took_ms = self.took_ms.max(other.took_ms);
        self.absent_hosts.extend(&other.absent_hosts);
        self.absent_hosts.sort();
        self.absent_hosts.dedup();
        self.unheard.extend_from_slice(&other.unheard);
        self.unheard.sort_by_key(|holder| holder.session);
        self.unheard.dedup_by_key(|holder| holder.session);
    }
}
