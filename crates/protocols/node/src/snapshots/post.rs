//! How the parts of this module send their messages.

use tessel_base::{ConnId, Time};
use tessel_gateway::{Gateway, Outgoing};
use tessel_wire::host::{self, FromHost, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::snapshot::{Message, Reply};
use tessel_wire::worker::Response;
use tessel_wire::{HostId, NodeId, RequestId, Term, Timestamp};

/// This bit is set in the ids of this module's requests, and in none of the gateway's.
const MARK: u64 = 1 << 63;

/// Whether a reply with this id is for this module.
pub fn is_for_snapshots(id: RequestId) -> bool {
    id.0 & MARK != 0
}

/// The last id that was used.
pub struct Ids(u64);

impl Ids {
    /// `seed` keeps the ids of this start apart from those of earlier ones.
    pub fn new(seed: u64) -> Self {
        Self(MARK | seed >> 2)
    }

    pub fn draw(&mut self) -> RequestId {
        self.0 += 1;
        RequestId(self.0)
    }
}

/// A worker's request.
#[derive(Clone, Copy)]
pub struct Caller {
    pub conn: ConnId,
    pub id: RequestId,
}

/// A node's request.
#[derive(Clone, Copy)]
pub struct Asker {
    pub node: NodeId,
    pub host: HostId,
    pub id: RequestId,
}

pub struct Post<'a> {
    pub node: NodeId,
    pub gateway: &'a mut Gateway,
    pub ids: &'a mut Ids,
    pub out: &'a mut Vec<Outgoing>,
    pub now: Time,
}

impl Post<'_> {
    /// Every host that holds variables.
    pub fn all_hosts(&self) -> Vec<HostId> {
        self.gateway.map().hosts.keys().copied().filter(|&it| it != HostId::DIRECTORY).collect()
    }

    pub fn ask(
        &mut self,
        to: NodeId,
        host: HostId,
        request: impl Into<host::Request>,
    ) -> RequestId {
        let id = self.ids.draw();
        self.send(to, ToHost { host, id, clock: Timestamp::NEVER, request: request.into() });
        id
    }

    /// Sends a message that has no reply.
    pub fn tell(&mut self, to: NodeId, host: HostId, message: Message) {
        let id = RequestId::default();
        self.send(to, ToHost { host, id, clock: Timestamp::NEVER, request: message.into() });
    }

    pub fn reply(&mut self, Asker { node, host, id }: Asker, reply: Reply) {
        let reply = host::Reply::Snapshot(reply.into());
        let message = FromHost { host, id, term: Term(0), clock: Timestamp::NEVER, reply };
        self.out.push(Outgoing { to: node, message: PeerMessage::FromHost(message), urgent: true });
    }

    pub fn respond(&mut self, Caller { conn, id }: Caller, reply: Reply) {
        self.gateway.respond(conn, id, Response::Snapshot(reply.into()), self.now);
    }

    /// Turns away a request that would take its connection past the limit on `what`.
    pub fn refuse(&mut self, Caller { conn, id }: Caller, what: &str, limit: usize) {
        let why = format!("the {what} open on one connection are at the limit of {limit}");
        self.gateway.respond(conn, id, Response::Invalid(why), self.now);
    }

    fn send(&mut self, to: NodeId, message: ToHost) {
        self.out.push(Outgoing { to, message: PeerMessage::ToHost(message), urgent: true });
    }
}
