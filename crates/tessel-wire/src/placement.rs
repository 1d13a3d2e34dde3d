//! What nodes tell the placement controller, and each other, about failures and load. Since format 0.3.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::capacity::Headroom;
use crate::{HostId, NodeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Goes to the directory's replicas, and is repeated for as long as it is true.
    Suspects(Vec<(NodeId, Suspicion)>),
    /// The sender has been told to stop. Gets [`Present`](crate::peer::PeerMessage::Present).
    Stopping,
    /// Goes with each answer to a roll call.
    Load(NodeLoad),
    /// Goes to the directory's replicas. A worker asks for hosts.
    NewHost(Wish),
    /// Goes with an answer to a roll call. The sender's replicas of these unborn hosts take part.
    Founded(Vec<HostId>),
    /// Goes with each answer to a roll call. Since format 0.4.
    Room(Room),
}

/// What a node had left when it last measured that, and what its replicas took then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub headroom: Vec<Headroom>,
    pub replicas: BTreeMap<HostId, Size>,
}

/// An estimate of what a replica takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// The hosts that a worker asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wish {
    /// One for its own use. The random token tells a repeated request from a new one.
    Own(u64),
    /// As many spare hosts as a new spread collection should have, if the cluster lacks any.
    Spares,
}

/// Why one node thinks that another should be replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Suspicion {
    /// It does not answer a leader on the sender.
    Silent,
    /// It does not answer, and the sender is waiting to stop until it has been replaced.
    DelaysStop,
    /// It has crashed several times in a row, each soon after starting.
    Crashing,
    /// Another node has reported it as silent, but it answers the sender. So only a link is broken.
    Unfounded,
    /// It answers a leader on the sender, but falls ever further behind. Since format 0.4.
    Slow,
    /// It is the sender, and its disk is full or hung. Its neighbours are told too. Since format 0.4.
    Stuck,
    /// It can take no replica of a new host just now. This answers [`Message::NewHost`]. Since format 0.4.
    Away,
}

/// How loaded a node has been over the last few seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The share of a core that its event loop has used.
    pub busy: f32,
    /// How much more memory it can use before it runs low, if that is known. It is negative once it has.
    pub room_bytes: Option<i64>,
    /// One entry for each of its replicas, in order of host.
    pub hosts: Vec<HostLoad>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostLoad {
    pub host: HostId,
    pub leads: bool,
    /// The transactions that this leader has committed in its term, and their recent rate.
    pub commits: u64,
    pub commits_per_s: f32,
    /// An estimate of the share of a core that leading the host takes.
    pub busy: f32,
    /// An estimate of the size of its variables in memory.
    pub bytes: u64,
}
