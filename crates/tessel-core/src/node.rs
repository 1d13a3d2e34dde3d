//! One node: a gateway, and a copy of each host that the map places here.
//!
//! The driver feeds [`Node::handle`] every input that is ready, calls [`Node::poll`] once, carries
//! out the effects, and sleeps until more input comes or [`Node::next_timer`]. Whatever arrives
//! together thus shares one log entry, one flush and one packet.

use std::sync::Arc;

use tessel_wire::peer::PeerMessage;
use tessel_wire::status::NodeStatus;
use tessel_wire::worker::{FromWorker, ToWorker};
use tessel_wire::{ClusterMap, NodeId};

use crate::Time;
use crate::disk::{DiskEvent, DiskJob, Stored};

/// One connection from a worker. The driver never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Something that happened to a node.
#[derive(Debug)]
pub enum Input {
    /// A worker connected. It will be sent a welcome.
    WorkerJoined(ConnId),
    /// A worker's message.
    Worker(ConnId, FromWorker),
    /// A worker's connection ended, for whatever reason.
    WorkerLeft(ConnId),
    /// A connection to this peer was made, by either side.
    PeerLinked(NodeId),
    /// A peer's message.
    Peer(NodeId, PeerMessage),
    /// This peer's machine closed or refused a connection, so the peer has probably died. A hint.
    PeerLost(NodeId),
    /// News from the disk.
    Disk(DiskEvent),
    /// A map that this process has just committed to the directory. The node passes it on.
    Map(Arc<ClusterMap>),
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Effect {
    /// Send this, or drop it if the peer cannot be reached or is not keeping up. Never send it twice.
    Peer(NodeId, PeerMessage),
    /// Send this, or end the connection.
    Worker(ConnId, ToWorker),
    /// Start this work. A [`DiskJob::Map`] also brings the peers' addresses up to date.
    Disk(DiskJob),
}

/// See the [module](self).
pub struct Node {
    id: NodeId,
    map: Arc<ClusterMap>,
}

impl Node {
    /// Starts from what was on disk. `seed` must be drawn afresh at every start, since the disk may
    /// be an old one.
    pub fn start(
        id: NodeId,
        map: Arc<ClusterMap>,
        _stored: Stored,
        _seed: u64,
        _now: Time,
    ) -> Self {
        Self { id, map }
    }

    /// Takes in one input.
    pub fn handle(&mut self, _input: Input, _now: Time) {}

    /// Runs the timers that are due, and appends all that there is to do to `effects`.
    pub fn poll(&mut self, _now: Time, _effects: &mut Vec<Effect>) {}

    /// When to poll again, if no input comes first.
    pub fn next_timer(&self) -> Time {
        Time::NEVER
    }

    /// The newest map that this node has seen.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// The state of this node's copy of `host`, for a checker to look at.
    pub fn state(&self, _host: tessel_wire::HostId) -> Option<&crate::state::Overlay> {
        None
    }

    /// A report for an operator.
    pub fn status(&self) -> NodeStatus {
        NodeStatus { node: self.id, ..NodeStatus::default() }
    }
}
