//! The messages between a gateway and the leader of a host.
//!
//! A message is lost only if its link breaks, and the network never repeats one. A replica answers
//! every request that has a reply, even if only to say that it did nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::deferred::{Look, Returns, Sight};
use crate::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToHost {
    pub host: HostId,
    #[serde(with = "crate::codec::fixed")]
    pub id: RequestId,
    /// The gateway's clock.
    pub clock: Timestamp,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Gets `Answer`.
    Query(Priority, #[serde(deserialize_with = "crate::codec::shared")] Arc<Query>),
    /// A one-host commit, or a prepare if there are several hosts. Gets `Vote`.
    Commit(#[serde(deserialize_with = "crate::codec::shared")] Arc<Proposal>),
    /// Asks for a transaction's status. A host with no record fences it out for good. Gets `Vote`.
    QueryAndFence(TxId),
    /// A decision to commit gets `Done` once it is durable. An abort gets no reply: if it is
    /// lost, the participant sends [`Reply::Undecided`].
    Decide(TxId, Decision),
    /// No one will ask about these commits again. Gets `Done`.
    Forget(Vec<TxId>),
    /// Watches these keys. Gets `Versions`, and [`News`] at each key's next change.
    Watch(Vec<Key>),
    /// Subscribes to these bags or queues. Gets `Versions`, and [`News`] whenever their items are
    /// offered to the node.
    StandBy(Vec<Key>),
    /// Withdraws watches and subscriptions, each named with the request that set it. Gets `Done`.
    Unwatch(Vec<(Key, RequestId)>),
    /// Acknowledges the [`News`] of this term with this number.
    Heard(Term, u64),
    /// Releases all of a priority's locks and places in wait queues.
    Leave(Priority),
    /// Releases a priority's lock on one key.
    Return(Priority, Key),
    /// Looks for the leader, which answers `Serving`.
    Probe,
    /// Sets and drops pins, in order. Gets `Done`.
    Pin(Vec<Pin>),
    /// The last part of a commit, once every other participant has voted yes with timestamps up to
    /// this one. The host commits it in one step, or refuses it. Gets `Vote`. Since format 0.3.
    CommitLast(#[serde(deserialize_with = "crate::codec::shared")] Arc<Proposal>, Timestamp),
    /// Waits until there is an item for this [claim](Part::claim), and commits nothing. Gets `Ready`,
    /// or a `Vote` against. This and the rest are since format 0.3.
    Await(#[serde(deserialize_with = "crate::codec::shared")] Arc<Proposal>),
    /// As `Decide`, for a commit that has results.
    DecideWith(TxId, Arc<Returns>),
    /// Gets `Sight`.
    Look(Arc<Look>),
    /// Passes on the answer to a [`Reply::Look`].
    Saw(Arc<Look>, Sight),
    /// It is for the node that it is sent to, whether or not that leads.
    Snapshot(Box<snapshot::Message>),
    /// Passes on to a new host what the directory has said of the feed.
    Introduced(Box<feed::Reply>),
    /// As [`Self::Commit`], for a transaction that another participant may show before this one has the decision.
    /// Unless the part may place a job, the vote is cast once the prepare is durable, and is not logged. Since format 0.5.
    Prepare(#[serde(deserialize_with = "crate::codec::shared")] Arc<Proposal>),
}

impl From<snapshot::Message> for Request {
    fn from(message: snapshot::Message) -> Self {
        Self::Snapshot(message.into())
    }
}

impl Request {
    /// The part of a transaction that it asks the host to accept, if it does.
    pub fn proposal(&self) -> Option<&Arc<Proposal>> {
        match self {
            Self::Commit(proposal) | Self::Prepare(proposal) | Self::CommitLast(proposal, _) => {
                Some(proposal)
            }
            _ => None,
        }
    }
}

/// Asks a host to remember for a parked call that an empty value of a table has not changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub key: Key,
    /// The priority of the call's rerun, which is the same on whichever node the call parks.
    pub call: Priority,
    /// False once the park has ended.
    pub is_wanted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub id: TxId,
    pub priority: Priority,
    /// Every participant.
    pub hosts: Vec<HostId>,
    pub part: Part,
    /// If it is a batch, the transactions in it that have this host, in order. An entry with the
    /// batch's own id and no writes may follow them, to mark the place of the whole batch's last member.
    pub members: Vec<BatchMember>,
}

impl Proposal {
    /// The ids of the workers' transactions among its members.
    pub fn member_ids(&self) -> impl Iterator<Item = TxId> + Clone {
        self.members.iter().map(|member| member.id).filter(|&id| id != self.id)
    }
}

/// A transaction that commits as part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchMember {
    pub id: TxId,
    /// How many members come before it in the whole batch, and so how far its timestamp is above the batch's.
    pub place: u32,
    /// How many of the part's writes are its own. They follow those of the member before.
    pub writes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    Commit(Timestamp),
    /// A participant refused its prepare, so the others abort.
    Refused,
    /// A participant answered a status query with [`Vote::Absent`].
    Absent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromHost {
    pub host: HostId,
    #[serde(with = "crate::codec::fixed")]
    pub id: RequestId,
    pub term: Term,
    pub clock: Timestamp,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    Vote(Vote),
    Versions(Vec<Change>),
    Done,
    Serving,
    /// Unprompted. It is sent again if its link breaks before it is acknowledged.
    News(News),
    /// Unprompted: the leader has long kept locks for these priorities. The gateway sends
    /// [`Request::Leave`] for each that it no longer wants.
    Holding(Vec<Priority>),
    /// Unprompted: the leader has long been waiting for the decision on a transaction with these
    /// participants. The gateway recovers it, unless it is coordinating it already.
    Undecided(TxId, Vec<HostId>),
    /// This replica does not lead, and did nothing with the request.
    NotLeader,
    /// The leader did nothing with the request, and asks for it again in a moment.
    Busy,
    /// The leader was deposed while handling the request, which may or may not take effect.
    Unknown,
    /// The request was overtaken by its transaction's decision, or by a `Leave`, and gets no other
    /// answer. A gateway that still wants one treats this like `Unknown`.
    Dropped,
    /// The query waits for a transaction that has long been undecided, so its call should hold no
    /// locks at other hosts. This may be repeated, and the query is still answered in the end.
    Stuck,
    /// As [`Vote::Committed`], for a commit that has results. This and the rest are since format 0.3.
    Returned(#[serde(deserialize_with = "crate::codec::shared")] Arc<Returns>),
    /// There is an item for the claim, which is kept for it for a moment.
    Ready,
    /// Unprompted: the gateway is to take this to the guard's host, and to bring back the answer.
    Look(Arc<Look>),
    Sight(Sight),
    /// Unprompted: the host has been told that this transaction committed, but not with what results.
    NeedsResults(TxId),
    Snapshot(Box<snapshot::Reply>),
    /// As [`Self::Done`], for a decision that bears on the order of jobs. A caller is waiting for it. Since format 0.5.
    Placed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// Durably prepared. The timestamp is the host's proposal. Unless it is logged, the next leader may make another.
    Yes(Timestamp),
    /// Durably committed, at this timestamp.
    Committed(Timestamp),
    No(Refusal),
    /// The host has no record of it, and has made sure that it will never accept it.
    Absent,
    /// As `Absent`, but the host may have dropped the record, if the commit's session is gone.
    PerhapsForgotten,
    /// As [`Self::Yes`], from a host at which the transaction has no bearing on the order of jobs. Since format 0.5.
    YesWithoutJobs(Timestamp),
}

/// The keys whose watches have fired or whose items are offered. A new leader announces itself with
/// an empty list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct News {
    pub number: u64,
    pub changes: Vec<Change>,
}

/// How a key's version depends on a transaction that an earlier leader left undecided. That leader may have
/// shown the transaction's write already, under a version that is now lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Inherited {
    /// The transaction would change the key. The watch fires when it is decided, either way.
    Undecided,
    /// Only such transactions have changed the key since the version `before`. The digest is of its
    /// content, if that is all that a reader can have seen.
    Committed { before: Timestamp, digest: u64 },
    /// No such transaction is involved, but the key is a map's entry in which only the expiry has changed after
    /// the version `since`. Since format 0.4.
    Renewed { since: Timestamp },
}

/// A key's durable version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub key: Key,
    /// The request that set the watch or the subscription.
    pub watch: RequestId,
    /// Whether it is a subscription, which stays set after this change.
    pub stands: bool,
    pub version: Timestamp,
    /// Whether the key is an empty value of a table that has forgotten when it was last emptied, if it
    /// ever was. `version` is then the latest that this may have been.
    pub is_purged: bool,
    pub inherited: Option<Inherited>,
    /// How long ago the key may first have changed, if the host knows.
    pub age_us: Option<u64>,
    /// How many of the node's parked consumers could get an item.
    pub offer: u32,
}
