//! The shipped [`Gateway`], with its timeouts fired on demand instead of by a clock.
//!
//! The gateway's search for a leader is left out. Probes are dropped. Instead, an announcement from
//! any past or present leader is an input that may arrive at any moment.

use std::sync::Arc;
use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{ConnId, Time};
use tessel_gateway::{Gateway, Outgoing};
use tessel_wire::host::{FromHost, Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Request::Identify;
use tessel_wire::worker::{FromWorker, Response};
use tessel_wire::*;

use crate::interned::{Interned, Machine};
use crate::message::{Message, leader_node};
use crate::script::{self, TRANSACTIONS};

/// Long enough for a gateway to send what it has been gathering.
const MOMENT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct GatewayModel {
    node: NodeId,
    gateway: Gateway,
    now: Time,
    life: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Input {
    Deliver(Interned<Message>),
    /// The leader of this term says that it leads.
    Hear(HostId, Term),
    /// The gateway gives up on its requests to that leader, and then hears from the leader.
    Timeout(HostId, Term),
    Recover(Interned<(TxId, Vec<HostId>)>),
    Release(Interned<(TxId, Vec<HostId>)>, Timestamp),
    /// These commits go as one batch.
    Batch([Interned<Message>; TRANSACTIONS]),
    Restart,
}

pub enum Output {
    Send(Interned<Message>),
    /// A commit's timestamp, or `None` for an error.
    Tell(ConnId, Option<Timestamp>),
    /// A commit's timestamp, and whether its results are just the item.
    Return(ConnId, Timestamp, bool),
}

impl GatewayModel {
    pub fn first(node: NodeId, hosts: impl Iterator<Item = HostId>) -> Self {
        let hosts = hosts.map(|host| (host, vec![leader_node(host, Term(1))])).collect();
        Self::start(node, Arc::new(ClusterMap { hosts, ..ClusterMap::default() }), 0)
    }

    fn start(node: NodeId, map: Arc<ClusterMap>, life: u64) -> Self {
        let mut gateway = Gateway::new(node, map.clone(), life << 16);
        map.hosts.keys().for_each(|&host| gateway.expect_contention(script::queue(host)));
        let mut gateway_model = Self { node, gateway, now: Time(0), life };
        map.hosts.keys().for_each(|&host| gateway_model.hear(host, Term(1)));
        gateway_model
    }

    fn hear(&mut self, host: HostId, term: Term) {
        let (id, clock) = Default::default();
        let word = FromHost { host, id, term, clock, reply: Reply::Serving };
        self.gateway.handle_host(leader_node(host, term), word, self.now);
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::FromHost(_, term, message) => {
                self.gateway.handle_host(leader_node(message.host, term), message, self.now)
            }
            Message::FromWorker(..) => {
                let (conn, message) = self.receive(message);
                self.gateway.handle_worker(conn, message, self.now);
            }
            Message::ToHost(..) => unreachable!("that is for a host"),
        }
    }

    /// A connection has one request open at a time, so it can be opened together with this request.
    fn receive(&mut self, message: Message) -> (ConnId, FromWorker) {
        let Message::FromWorker(_, conn, request) = message else {
            unreachable!("it is a worker's")
        };
        self.gateway.handle_joined(conn, tessel_wire::Role::Worker, self.now);
        let identify = Identify(script::secret(conn.0 as usize % TRANSACTIONS));
        self.gateway.handle_worker(
            conn,
            FromWorker { id: RequestId(0), request: identify },
            self.now,
        );
        (conn, FromWorker { id: RequestId(1), request })
    }

    fn take_outputs(&mut self) -> Vec<Output> {
        let mut outgoing = Vec::new();
        self.gateway.take_outgoing(self.now, &mut outgoing);
        let sends = outgoing.into_iter().filter_map(|Outgoing { to, message, .. }| match message {
            PeerMessage::ToHost(message) if message.request != Request::Probe => {
                Some(Output::Send(Message::to_host(self.node, to, message)))
            }
            _ => None,
        });
        let tells = self.gateway.take_responses().filter_map(|(conn, it)| match it.response {
            Response::Welcome(_) | Response::Credits | Response::Fallbacks(_) => None,
            Response::Committed(timestamp) => Some(Output::Tell(conn, Some(timestamp))),
            Response::Returned(it) => {
                let is_job = it.results.iter().map(|it| it.value.bytes()).eq([script::JOB]);
                Some(Output::Return(conn, it.timestamp, is_job))
            }
            Response::Refused(_) | Response::Unreachable(_) => Some(Output::Tell(conn, None)),
            other => panic!("a commit was answered with {other:?}"),
        });
        sends.chain(tells).collect()
    }
}

impl Machine for GatewayModel {
    type Input = Input;
    type Output = Output;
    /// The gateway's clock only goes into messages, from which it is erased.
    const IDLE_FIELDS: &[&str] = &["commits:", "conflicts:", "clock: Clock"];

    fn step(&mut self, input: Input) -> Vec<Output> {
        match input {
            Input::Deliver(message) => self.deliver((*message).clone()),
            Input::Hear(host, term) => self.hear(host, term),
            Input::Timeout(host, term) => {
                self.gateway.handle_broken_link(leader_node(host, term), true, self.now);
                self.hear(host, term);
            }
            Input::Recover(doubt) => self.gateway.recover(doubt.0, doubt.1.clone(), self.now),
            Input::Release(batch, timestamp) => {
                self.gateway.release(batch.0, batch.1.clone(), timestamp, self.now)
            }
            Input::Batch(commits) => {
                let commits = commits.map(|it| self.receive((*it).clone()));
                self.gateway.commit_together(commits.into(), self.now);
            }
            Input::Restart => {
                *self = Self::start(self.node, self.gateway.map().clone(), self.life + 1)
            }
        }
        let mut outputs = self.take_outputs();
        // Time advances only if that has an effect. Otherwise the number of states would be
        // infinite.
        let mut later = Self { now: self.now + MOMENT, ..self.clone() };
        later.gateway.poll(&mut Detector::new(self.node), later.now);
        let gathered = later.take_outputs();
        if !gathered.is_empty() {
            *self = later;
            outputs.extend(gathered);
        }
        outputs
    }
}
