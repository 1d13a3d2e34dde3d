//! Everything that one node says to another.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::host::{FromHost, ToHost};
use crate::log::Configuration;
use crate::{ClusterMap, HostId, TxId, reclaim, replica};

/// May be lost, delayed or reordered, but is never delivered twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    ToHost(ToHost),
    FromHost(FromHost),
    Replica(HostId, replica::Message),
    /// The epoch of the sender's map. Whoever has the newer map sends it to the other.
    Epoch(u64),
    Map(Arc<ClusterMap>),
    /// The sender cannot reach all these participants, so will the receiver find out the outcome?
    Recover(TxId, Vec<HostId>),
    Reclaim(reclaim::Message),
    /// From the directory's leader. Gets `Present`.
    RollCall,
    /// The epoch of the sender's map, and the configurations by which its hosts have finished moving.
    Present(u64, Vec<(HostId, Configuration)>),
}
