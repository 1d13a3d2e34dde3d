//! A worker's connection to a node: two ordered streams, which may stall or break.
//!
//! Each end learns of a break in its own time. A worker may thus be asking another node about a
//! commit that the first has yet to read.

use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_io::Input;
use tessel_wire::worker::{FromWorker, Request, ToWorker};
use tessel_wire::{NodeId, frame};

use super::client::Arrival;
use super::{Event, World};
use crate::dice::{ms, us};

#[derive(Clone, Copy)]
pub struct Connection {
    pub worker: usize,
    pub node: NodeId,
    /// The node's incarnation when the connection was made.
    pub life: u32,
    /// Whatever is sent from now on is lost.
    pub broken: bool,
    /// Whatever was in flight is lost too.
    pub reset: bool,
    /// Its worker is told when it goes quiet, as on a node's own machine.
    pub watched: bool,
    /// It only serves its worker's [search](super::search) for a better node.
    pub is_probe: bool,
    /// Nothing passes before this.
    pub stalled_until: Time,
    /// When the last thing sent to the node arrives, and the last sent to the worker.
    up: Time,
    down: Time,
}

impl World {
    pub(super) fn connection(&mut self, conn: ConnId) -> &mut Connection {
        &mut self.connections[conn.0 as usize]
    }

    /// A paused node's machine still accepts connections.
    pub(super) fn connect(&mut self, worker: usize, node: NodeId) -> Option<ConnId> {
        self.process(node)?;
        let (conn, life) = (ConnId(self.connections.len() as u64), self.machine(node).life);
        let (stalled_until, up, down) = Default::default();
        let (broken, reset, watched, is_probe) = Default::default();
        let connection = Connection {
            worker,
            node,
            life,
            broken,
            reset,
            watched,
            is_probe,
            stalled_until,
            up,
            down,
        };
        self.connections.push(connection);
        self.post_up(conn, Input::WorkerJoined(conn, tessel_wire::Role::Operator, String::new()));
        Some(conn)
    }

    pub(super) fn send_up(&mut self, conn: ConnId, mut message: FromWorker) {
        if self.hardware.encodes {
            message = frame::decode(&frame::encode(&message)).expect("a request decodes");
        }
        if !self.connection(conn).broken {
            self.post_up(conn, Input::Worker(conn, message));
        }
    }

    pub(super) fn send_down(&mut self, conn: ConnId, mut message: ToWorker) {
        if self.hardware.encodes {
            message = frame::decode(&frame::encode(&message)).expect("a response decodes");
        }
        let Some(&Connection { node, broken, .. }) = self.connections.get(conn.0 as usize) else {
            return self.operator.receive(conn, message);
        };
        if message.response.committed_at().is_some() {
            self.sight("sent: commit acknowledged", node, node);
        }
        if !broken {
            let rest_of_turn = self.occupancy.core_free_at(node) - self.now();
            self.post_down(conn, Arrival::Message(message), rest_of_turn);
        }
    }

    /// Ends a connection. The worker notices after `unnoticed`.
    pub(super) fn sever(&mut self, conn: ConnId, reset: bool, unnoticed: Duration) {
        let connection = self.connection(conn);
        if !std::mem::replace(&mut connection.broken, true) {
            connection.reset = reset;
            self.post_up(conn, Input::WorkerLeft(conn));
            self.post_down(conn, Arrival::Closed, unnoticed);
            self.release_watchdog(conn);
        }
    }

    /// Nothing will come on a connection for a while.
    pub(super) fn release_watchdog(&mut self, conn: ConnId) {
        if self.connection(conn).watched {
            self.agenda.at(self.now() + ms(120), Event::Down(conn, Arrival::Stall));
        }
    }

    fn post_up(&mut self, conn: ConnId, input: Input) {
        let arrives = self.passage(conn).max(self.connection(conn).up);
        self.connection(conn).up = arrives;
        self.agenda.at(arrives, Event::Up(conn, input));
    }

    fn post_down(&mut self, conn: ConnId, arrival: Arrival, extra: Duration) {
        let arrives = (self.passage(conn) + extra).max(self.connection(conn).down);
        self.connection(conn).down = arrives;
        self.agenda.at(arrives, Event::Down(conn, arrival));
    }

    fn passage(&mut self, conn: ConnId) -> Time {
        self.now().max(self.connection(conn).stalled_until) + self.dice.span(us(10), ms(1) / 5)
    }

    pub(super) fn arrive_up(&mut self, conn: ConnId, input: Input) {
        let Connection { node, life, reset, .. } = *self.connection(conn);
        if self.machine(node).life != life || reset && matches!(input, Input::Worker(..)) {
            return;
        }
        if let Input::Worker(_, FromWorker { request: Request::Release(receipt), .. }) = &input {
            self.releases.insert(receipt.id, (node, life));
        }
        if let Input::Worker(_, FromWorker { request: Request::Commit { id, .. }, .. }) = &input {
            self.history.borrow_mut().arrived(*id);
        }
        self.feed(node, input);
    }

    pub(super) fn arrive_down(&mut self, conn: ConnId, arrival: Arrival) {
        let Connection { worker, reset, .. } = *self.connection(conn);
        if !(reset && matches!(arrival, Arrival::Message(_))) {
            self.tell_worker(worker, conn, arrival);
        }
    }
}
