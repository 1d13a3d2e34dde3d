//! The messages between nodes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::capacity::Resource;
use crate::host::{FromHost, ToHost};
use crate::log::Configuration;
use crate::{ClusterMap, HostId, NodeId, Run, RunState, Runs, Seat, TxId, reclaim, replica};

/// A message is never delivered twice. It may be lost, or overtaken by much later ones, only if its
/// link breaks. Both nodes learn of a break by the time that they next hear each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    ToHost(ToHost),
    FromHost(FromHost),
    Replica(HostId, replica::Message),
    /// The epoch of the sender's map. Whoever has the newer map sends it to the other.
    Epoch(u64),
    Map(Arc<ClusterMap>),
    /// Asks the receiver to recover this transaction, because the sender cannot reach all its
    /// participants.
    Recover(TxId, Vec<HostId>),
    Reclaim(reclaim::Message),
    /// From the directory's leader. Gets `Present`.
    RollCall,
    /// The epoch of the map on the sender's disk, and the configurations by which its hosts have
    /// finished moving.
    Present(u64, Vec<(HostId, Configuration)>),
    Timing(Timing),
    /// The sender's run, and the receiver's as far as the sender knows. The number says for how many
    /// microseconds that run of the receiver has existed, as far as the sender can tell.
    Runs(Runs, u64),
    Envelope(Box<Envelope>),
    /// What the sender is short of, if anything. A shortage is repeated while it lasts. Since format 0.3.
    Shortage(Option<Resource>),
    /// What is true of this run of the sender's node. Since format 0.3.
    RunState(Run, RunState),
    /// Asks whether the sender's earlier runs are over. Gets `Vouch` if they are. Since format 0.3.
    AskToVouch,
    /// No run of the receiver's node that the sender knows of can count beside this one. Since format 0.3.
    Vouch(Run),
    /// Since format 0.3.
    Placement(crate::placement::Message),
    /// Where this run of the sender's node is. Since format 0.3.
    Seat(Run, Box<Seat>),
    /// How the sender's map differs from the one that it had before. Since format 0.4.
    MapChange(Arc<crate::MapChange>),
    /// The sender's map has this epoch, and is too large to send unasked. `Epoch(0)` asks for it. Since
    /// format 0.4.
    NewerMap(u64),
    /// The overrides that the sender knows of. Since format 0.5.
    Overrides(Arc<crate::overrides::Overrides>),
    /// Gossip: each of these hosts has a new leader, which serves in this term on this node. Since format 0.5.
    Leaders(Vec<(HostId, crate::Term, NodeId)>),
}

/// Passes between two nodes whose own link may be broken. A node that is not `to` forwards it there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub carried: Carried,
}

/// What an [`Envelope`] holds: a message that takes a detour, or a step in choosing its path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Carried {
    ToHost(ToHost),
    FromHost(FromHost),
    Timing(Timing),
    /// Tests a path. Gets `Answer` by the same path.
    Call,
    Answer,
    /// The sender now uses this path, and the receiver is to do so too. Gets `Turned`.
    Turn,
    Turned,
}

/// Travels with other messages to measure a link's round trip, or alone as a ping or its answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// The time on the sender's own clock, unless this only carries an echo.
    pub sent_us: Option<u64>,
    pub echo: Option<Echo>,
    /// The receiver is to echo this at once, and not wait until it has something else to send.
    pub is_ping: bool,
    /// Calls have recently waited long for locks at the sender, so any delay there is multiplied.
    pub is_contended: bool,
}

/// Returns the last [`Timing::sent_us`] to the node that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    pub sent_us: u64,
    /// How long the echoing node kept it.
    pub held_us: u64,
}
