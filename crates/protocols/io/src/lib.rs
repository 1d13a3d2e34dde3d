//! What passes between a node and the driver that does its I/O.

pub mod disk;

use std::sync::Arc;

use tessel_base::ConnId;
use tessel_wire::capacity::Resource;
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::Holder;
use tessel_wire::worker::{FromWorker, ToWorker};
use tessel_wire::{AddressClaim, ClusterMap, NodeId, Role, SessionId};

use crate::disk::{DiskEvent, DiskJob};

/// Something that happened to a node.
#[derive(Debug)]
pub enum Input {
    /// A worker connected. It will be sent a welcome. The text says who it is, for the log.
    WorkerJoined(ConnId, Role, String),
    /// A worker's message.
    Worker(ConnId, FromWorker),
    /// A worker's connection ended, for whatever reason.
    WorkerLeft(ConnId),
    /// A connection to this peer was made, by either side.
    PeerLinked(NodeId),
    /// A peer's message.
    Peer(NodeId, PeerMessage),
    /// Messages to or from this peer may have been lost. The node repeats no request unless the
    /// driver reports this.
    LinkBroken(NodeId),
    /// As `LinkBroken`, because the peer's machine closed or refused a connection. So the peer has
    /// probably died.
    PeerLost(NodeId),
    /// News from the disk.
    Disk(DiskEvent),
    /// The node's disk or memory has become nearly full, or is so no longer.
    Fullness(Fullness),
    /// A map that this process has just committed to the directory. The node passes it on.
    Map(Arc<ClusterMap>),
    /// A peer has called from an address that is later than the one in the map.
    Relocated(NodeId, AddressClaim),
    /// The map that one of the node's `--peers` had. The driver asked for it after
    /// this node started.
    Seeded(String, Arc<ClusterMap>),
    /// The process of an [`Effect::Suspect`] is certain not to exist any more.
    Dead(SessionId),
    /// The node is about to be stopped, and should hand over. See
    /// `Node::has_retired`.
    Retire,
    /// The node is to stop as soon as hosts have logged the goodbyes of its workers.
    Part,
}

/// Whether a node has room for its hosts to grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fullness {
    /// It has room.
    #[default]
    Roomy,
    /// It needs the rest of this resource for its own work.
    Short(Resource),
    /// It is short of memory, and its own work has taken half of what it had kept for that.
    Strained,
    /// Its disk has no room even for its own work, so its replicas are about to stand still.
    Exhausted,
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Effect {
    /// Send this message, or else report [`Input::LinkBroken`]. Never send it twice.
    Peer(NodeId, PeerMessage),
    /// A hint to get a link ready, because there may soon be messages for this peer.
    Expect(NodeId),
    /// Send this message, or else end the connection.
    Worker(ConnId, ToWorker),
    /// Start this work. A [`DiskJob::Map`] also brings the peers' addresses up to date.
    Disk(DiskJob),
    /// Look for this worker's process on this machine. If it is certainly gone, report
    /// [`Input::Dead`].
    Suspect(Holder),
}

const _: () = assert!(size_of::<Effect>() <= 112, "a message is moved several times on its way");
