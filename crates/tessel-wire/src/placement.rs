//! What nodes tell the placement controller, and each other, about failures and load. Since format 0.3.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Goes to the directory's replicas, and is repeated for as long as it is true.
    Suspects(Vec<(NodeId, Suspicion)>),
    /// The sender has been told to stop. Gets [`Present`](crate::peer::PeerMessage::Present).
    Stopping,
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
}
