//! The messages on the modelled network.
//!
//! The clocks that messages carry only keep hosts' timestamps close together, so the model erases
//! them. Otherwise every order of delivery would lead to a different state.

use tessel_base::ConnId;
use tessel_wire::host::{FromHost, ToHost};
use tessel_wire::worker::Request;
use tessel_wire::{HostId, NodeId, Term, Timestamp};

use crate::interned::Interned;

/// A message, with its sender and its receiver.
#[derive(Clone, Debug)]
pub enum Message {
    /// From this gateway, to the replica that leads or led in this term.
    ToHost(NodeId, Term, ToHost),
    /// To this gateway, from the replica that leads or led in this term.
    FromHost(NodeId, Term, FromHost),
    /// To this gateway, on this connection.
    FromWorker(NodeId, ConnId, Request),
}

impl Message {
    pub fn to_host(gateway: NodeId, leader: NodeId, message: ToHost) -> Interned<Self> {
        let term = Term((leader.0 % 10).into());
        Interned::new(Self::ToHost(gateway, term, ToHost { clock: Timestamp::NEVER, ..message }))
    }

    pub fn from_host(gateway: NodeId, message: FromHost) -> Interned<Self> {
        let message = FromHost { clock: Timestamp::NEVER, ..message };
        Interned::new(Self::FromHost(gateway, message.term, message))
    }
}

/// Each term's leader is on a node of its own, apart from the gateways, which are numbered from 0.
pub fn leader_node(host: HostId, term: Term) -> NodeId {
    NodeId(host.0 * 10 + term.0 as u32)
}
