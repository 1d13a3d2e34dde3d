//! Counting the packets that a node sends to other nodes, by what each is for.
//!
//! A packet holds all of one turn's messages for one peer. It counts as the first kind, in the order of
//! [`PacketKind`], that any of those messages has. So a probe that travels with a vote costs nothing here.

use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::{Carried, PeerMessage};
use tessel_wire::replica::{Body, Message};

/// What a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PacketKind {
    /// Reads, commits, decisions and news, and their answers.
    Call,
    /// All that replicas say to each other, apart from heartbeats.
    Replication,
    /// Heartbeats and their answers.
    Heartbeat,
    /// Acknowledgements, and other messages that no call waits for.
    Tidying,
    /// Garbage collection.
    Reclaiming,
    /// The map, the roll call and the nodes' reports.
    Membership,
    /// Reminders, status queries and requests to recover a transaction.
    Recovery,
    /// Searches for a leader, and their answers.
    Probe,
    /// Searches for a relay, and their answers.
    RelaySearch,
    /// Pings and their answers.
    Ping,
}

impl PacketKind {
    const ALL: [(Self, &str); 10] = [
        (Self::Call, "call"),
        (Self::Replication, "replication"),
        (Self::Heartbeat, "heartbeat"),
        (Self::Tidying, "tidying"),
        (Self::Reclaiming, "reclaiming"),
        (Self::Membership, "membership"),
        (Self::Recovery, "recovery"),
        (Self::Probe, "probe"),
        (Self::RelaySearch, "relay_search"),
        (Self::Ping, "ping"),
    ];

    pub(crate) fn of(message: &PeerMessage) -> Self {
        match message {
            PeerMessage::ToHost(it) => Self::of_request(&it.request),
            PeerMessage::FromHost(it) => Self::of_reply(&it.reply),
            PeerMessage::Replica(
                _,
                Message::Linked {
                    body:
                        Body::Heartbeat { .. }
                        | Body::Alive
                        | Body::Tempo(_)
                        | Body::Rouse
                        | Body::Slowness { .. }
                        | Body::Conditions(_),
                    ..
                },
            ) => Self::Heartbeat,
            PeerMessage::Replica(..) => Self::Replication,
            PeerMessage::Reclaim(_) => Self::Reclaiming,
            PeerMessage::Recover(..) => Self::Recovery,
            PeerMessage::Timing(_) => Self::Ping,
            PeerMessage::Envelope(envelope) => match &envelope.carried {
                Carried::ToHost(it) => Self::of_request(&it.request),
                Carried::FromHost(it) => Self::of_reply(&it.reply),
                Carried::Timing(_) => Self::Ping,
                Carried::Call | Carried::Answer | Carried::Turn | Carried::Turned => {
                    Self::RelaySearch
                }
            },
            _ => Self::Membership,
        }
    }

    fn of_request(request: &Request) -> Self {
        match request {
            Request::Probe => Self::Probe,
            Request::QueryAndFence(_) => Self::Recovery,
            _ => Self::Call,
        }
    }

    fn of_reply(reply: &Reply) -> Self {
        match reply {
            Reply::Serving | Reply::NotLeader => Self::Probe,
            Reply::Undecided(..) | Reply::Holding(_) => Self::Recovery,
            _ => Self::Call,
        }
    }

    /// Whether the packet was sent only because some node is late or silent.
    pub fn is_suspicion(self) -> bool {
        self >= Self::Recovery
    }
}

/// How many packets of each kind a node has sent since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts([u64; PacketKind::ALL.len()]);

impl PacketCounts {
    pub(crate) fn add(&mut self, kind: PacketKind) {
        self.0[kind as usize] += 1;
    }

    /// Each kind, with its name in the metrics and its count.
    pub fn iter(self) -> impl Iterator<Item = (PacketKind, &'static str, u64)> {
        PacketKind::ALL.into_iter().map(move |(kind, name)| (kind, name, self.0[kind as usize]))
    }
}
