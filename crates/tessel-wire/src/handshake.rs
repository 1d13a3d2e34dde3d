//! How every connection begins.
//!
//! The caller sends the preamble and a [`Hello`]. The node answers with the preamble and a
//! [`Greeting`], and closes the connection if that is a refusal. What follows depends on the hello.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{self, FrameError, LENGTH_BYTES, PREAMBLE_BYTES};
use crate::log::Mutation;
use crate::{AddressClaim, ClusterId, ClusterMap, Format, HostId, Member, NodeId, Role};

/// The most that a node will read from a stranger.
pub const HELLO_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// Gets `Worker`, and then the frames of [`worker`](crate::worker) flow. Requests may be sent
    /// without waiting for the greeting.
    Worker,
    /// Gets `Peer`, and only then do the frames of [`peer`](crate::peer) flow. `claim` is where
    /// the caller itself is.
    Peer { cluster: ClusterId, from: NodeId, to: NodeId, link: LinkId, claim: AddressClaim },
    /// Gets `Map` from a member. Any other node answers `Candidate` and waits for a [`Founding`].
    /// On a port that several nodes share, it gets `Siblings`.
    Founder,
    /// Gets `Map`, and the connection ends.
    Map,
    /// As `Worker`, but on a Unix socket it may get `SharedMemory`. It sends nothing until it is greeted.
    LocalWorker,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    Refused(Rejection),
    /// `socket` names the node's Unix socket in the abstract namespace. The name is drawn at each
    /// start, so a worker that can reach it is on the node's machine, and should switch to it.
    Worker {
        socket: Option<String>,
    },
    Peer(LinkId),
    Candidate(Member),
    Map(Arc<ClusterMap>),
    /// The frames flow through shared memory, whose descriptors come with this.
    SharedMemory {
        seat: usize,
    },
    /// The port is shared by the nodes at these addresses, and the founder should call each of them.
    Siblings(Vec<String>),
}

/// One node's id for a connection to another, which distinguishes a new dial from a delayed old
/// one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId {
    /// Drawn at random each time the node starts.
    pub run: u64,
    /// Rises with each connection of that run.
    pub serial: u64,
}

/// Why a node turned a connection away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the node is not part of a cluster yet; `tessel init` founds one")]
    NoCluster,
    #[error("the node belongs to another cluster, {0}")]
    OtherCluster(ClusterId),
    #[error("the node at that address is node {0}")]
    OtherNode(NodeId),
    #[error("the two nodes are using another connection")]
    Duplicate,
    #[error("another `tessel init` is talking to the node")]
    OtherFounder,
    #[error("the node's Unix socket is for its own user; use its TCP address")]
    OtherUser,
    #[error("the node could not accept what it was sent: {0}")]
    Invalid(String),
    #[error("the node waited too long for a hello")]
    Silent,
    #[error("the node has as many connections as it can take; raise its limit on open files")]
    Full,
    #[error("the node requires TLS; name a folder of certificates with --tls or $TESSEL_TLS")]
    NeedsTls,
    #[error("this needs a certificate with the role of {0}")]
    NeedsRole(Role),
    #[error("the node is saving the caller's new address")]
    SavingAddress,
    #[error("the caller's node has since been started at {0}")]
    Superseded(String),
    #[error("the cluster's nodes must run release {0} or later")]
    Outdated(Format),
}

/// What a founder sends to a candidate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Founding {
    /// The last message.
    Charter(Charter),
    /// Mutations that a host of a restored cluster starts with.
    Stock(HostId, Vec<Mutation>),
    /// The last message of a restore. Its map lists the candidate under a newly drawn token.
    Restore(Charter),
}

/// Makes a candidate a member. It answers with a `Result<(), Rejection>` once that is on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
}

/// Appends the preamble and a [`Hello`] or [`Greeting`] to `out`.
pub fn put<T: Serialize>(opening: &T, out: &mut Vec<u8>) {
    out.extend_from_slice(&frame::preamble());
    frame::put(opening, out);
}

/// Takes the preamble and a [`Hello`] or [`Greeting`] off the front of `input`, if both are there.
pub fn take<T: DeserializeOwned>(input: &mut &[u8], limit: usize) -> Result<Option<T>, FrameError> {
    Ok(take_with_format(input, limit)?.map(|(opening, _)| opening))
}

/// As [`take`], and also returns the newest format that the other side knows.
pub fn take_with_format<T: DeserializeOwned>(
    input: &mut &[u8],
    limit: usize,
) -> Result<Option<(T, Format)>, FrameError> {
    let Some((preamble, mut rest)) = input.split_first_chunk() else { return Ok(None) };
    let format = frame::check_preamble(*preamble)?;
    let opening = frame::take(&mut rest, limit)?;
    if opening.is_some() {
        *input = rest;
    }
    Ok(opening.map(|opening| (opening, format)))
}

/// How many more bytes can be read after `input` without going past the hello or greeting.
pub fn missing(input: &[u8]) -> usize {
    let length = input.get(PREAMBLE_BYTES..).and_then(<[u8]>::first_chunk::<LENGTH_BYTES>);
    let size = length.map_or(0, |length| u32::from_le_bytes(*length) as usize);
    (PREAMBLE_BYTES + LENGTH_BYTES + size).saturating_sub(input.len())
}
