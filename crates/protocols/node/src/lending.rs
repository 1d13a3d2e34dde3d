//! Lending replicas to other threads, between one poll and the next.
//!
//! While a node is **lending**, a poll serves no request and has no follower apply its log. The driver
//! then calls [`Node::lend`], and has other threads run the [loans](Loan). Meanwhile it sends the poll's
//! messages, and the gateway takes in new ones. It calls [`Node::take_back`] before it polls again.
//!
//! - A loan owns its replica, and shares nothing with the node or with other loans. So the threads' timing
//!   decides nothing, and the simulator sees every order that they can.
//! - While any replica is lent, the node touches no replica at all. `Replicas` asserts that.
//! - An input that may need a replica is **held** until they are back. So is every input after it, but for
//!   the traffic of the replicas' logs: that has no order with a gateway's or a leader's messages, which
//!   may therefore pass it.
//! - Each host serves its requests in the order of their arrival, whether or not it is lent.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_hosted::Loan;
use tessel_io::Input;
use tessel_io::disk::DiskEvent;
use tessel_wire::Role;
use tessel_wire::host::{self, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Request;

use crate::snapshots::is_for_snapshots;
use crate::{KEYS_PER_TURN, Node, rules};

#[derive(Default)]
pub struct Lending {
    pub is_on: bool,
    held: Vec<Input>,
    /// Whether a held input must not be passed.
    holds_all: bool,
}

impl Node {
    /// Sets whether the next polls leave the replicas' work for [`Self::lend`].
    pub fn set_lending(&mut self, is_on: bool) {
        self.lending.is_on = is_on;
    }

    /// Lends out the replicas for which the last poll left work.
    pub fn lend(&mut self, now: Time) -> Vec<Loan> {
        if !self.lending.is_on {
            return Vec::new();
        }
        let mut work = BTreeMap::from_iter(self.replicas.applying().map(|host| (host, Vec::new())));
        self.keys_left = KEYS_PER_TURN;
        for _ in 0..self.count_requests_for_turn() {
            let (from, message) = self.requests.pop_front().expect("it has been counted");
            self.waiting_keys -= tessel_hosted::key_count(&message.request);
            match self.replicas.contains_key(&message.host) {
                true => work.entry(message.host).or_default().push((from, message)),
                false => self.handle_request(from, message, now),
            }
        }
        self.replicas.lend(work, now)
    }

    /// Takes back all the loans, which must have run, and handles the inputs that were held.
    pub fn take_back(&mut self, loans: impl IntoIterator<Item = Loan>, now: Time) {
        self.replicas.take_back(loans, &mut self.from_leaders);
        let mut held = std::mem::take(&mut self.lending.held);
        held.drain(..).for_each(|input| self.handle(input, now));
        (self.lending.held, self.lending.holds_all) = (held, false);
    }

    /// Holds the input, unless it can be handled while replicas are lent.
    pub(super) fn hold_while_lent(&mut self, input: Input) -> Option<Input> {
        let may_be_passed = match &input {
            Input::Peer(_, PeerMessage::Replica(..)) | Input::Disk(DiskEvent::Flushed(..)) => true,
            _ if !self.lending.holds_all && self.needs_no_replica(&input) => return Some(input),
            _ => !rules::HeldInputsKeepTheirOrder.kept(),
        };
        self.lending.holds_all |= !may_be_passed;
        self.lending.held.push(input);
        None
    }

    fn needs_no_replica(&self, input: &Input) -> bool {
        use Request::*;
        match input {
            Input::Worker(conn, message) => {
                let is_for_gateway = matches!(
                    message.request,
                    Query { .. }
                        | Commit { .. }
                        | Park(_)
                        | Cancel
                        | Leave(_)
                        | Return(..)
                        | Release(_)
                        | Alive
                        | Ping
                        | Holds { .. }
                        | HoldsInBlocks(_)
                        | Report(_)
                );
                is_for_gateway && self.gateway.role(*conn) != Role::Reader
            }
            Input::Peer(_, PeerMessage::ToHost(ToHost { request, .. })) => {
                !matches!(request, host::Request::Snapshot(_))
            }
            Input::Peer(_, PeerMessage::FromHost(message)) => !is_for_snapshots(message.id),
            Input::Peer(_, PeerMessage::Timing(_)) => true,
            _ => false,
        }
    }
}
