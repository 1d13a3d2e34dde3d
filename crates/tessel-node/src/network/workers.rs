//! The connections from workers.
//!
//! - Workers are read and written in rotation, a bounded amount each, so none starves another and a
//!   turn can end with some still waiting.
//! - A worker that is not reading its responses is not read from, so it can ask for no more.
//! - Each `WorkerJoined` is followed by exactly one `WorkerLeft`.

use std::collections::VecDeque;

use mio::event::Event;
use rustc_hash::FxHashMap;
use tessel_core::node::{ConnId, Input};
use tessel_wire::handshake::Greeting;
use tessel_wire::worker::{Response, ToWorker};
use tessel_wire::{RequestId, Stamp, frame, limits};

use crate::connection::{Broken, Connection};
use crate::door::Caller;
use crate::reactor::Owner;

const READ_BYTES: usize = 32 << 10;
/// A little over the limit, so that a near miss gets the gateway's answer and keeps its connection.
const REQUEST_BYTES: usize = limits::TRANSACTION_BYTES + (64 << 10);
/// With this much unsent, a worker's requests are left unread.
const PAUSE_BYTES: usize = 1 << 20;
/// With this much unsent, in answer to what had been read already, the worker is dropped.
const DROP_BYTES: usize = 16 * limits::TRANSACTION_BYTES;

struct Worker {
    connection: Connection,
    in_readers: bool,
    in_writers: bool,
}

/// Whose turn it is.
#[derive(Default)]
struct Rota {
    readers: VecDeque<ConnId>,
    writers: VecDeque<ConnId>,
}

impl Rota {
    /// Lines a worker up for whatever it can do now.
    fn enter(&mut self, id: ConnId, worker: &mut Worker) {
        let connection = &worker.connection;
        if !worker.in_readers && connection.can_receive() && connection.unsent() < PAUSE_BYTES {
            worker.in_readers = true;
            self.readers.push_back(id);
        }
        if !worker.in_writers && connection.can_flush() {
            worker.in_writers = true;
            self.writers.push_back(id);
        }
    }
}

pub struct Workers {
    workers: FxHashMap<ConnId, Worker>,
    rota: Rota,
    joined: u64,
    buffer: Box<[u8]>,
}

impl Workers {
    pub fn new() -> Self {
        let buffer = vec![0; READ_BYTES].into();
        Self { workers: FxHashMap::default(), rota: Rota::default(), joined: 0, buffer }
    }

    pub fn admit(&mut self, caller: Caller, socket: Option<String>, inputs: &mut Vec<Input>) {
        let Caller { mut connection, over_tcp, role } = caller;
        self.joined += 1;
        let id = ConnId(self.joined);
        let watched = if over_tcp { connection.keep_alive() } else { Ok(()) };
        if let Err(error) = watched.and_then(|()| connection.hand_to(Owner::Worker(id))) {
            return tracing::warn!(%error, "cannot admit a worker");
        }
        connection.queue_opening(&Greeting::Worker { socket });
        let mut worker = Worker { connection, in_readers: false, in_writers: false };
        self.rota.enter(id, &mut worker);
        self.workers.insert(id, worker);
        inputs.push(Input::WorkerJoined(id, role));
    }

    pub fn note(&mut self, id: ConnId, event: &Event) {
        if let Some(worker) = self.workers.get_mut(&id) {
            worker.connection.note(event);
            self.rota.enter(id, worker);
        }
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    /// How many are waiting to be read from.
    pub fn readers(&self) -> usize {
        self.rota.readers.len()
    }

    /// How many are waiting to be written to.
    pub fn writers(&self) -> usize {
        self.rota.writers.len()
    }

    /// Reads from the worker whose turn it is.
    pub fn read_next(&mut self, inputs: &mut Vec<Input>) {
        let Some(id) = self.rota.readers.pop_front() else { return };
        let Some(worker) = self.workers.get_mut(&id) else { return };
        worker.in_readers = false;
        match receive(id, worker, &mut self.buffer, inputs) {
            Ok(()) => self.rota.enter(id, worker),
            Err(why) => self.remove(id, &why, inputs),
        }
    }

    pub fn send(&mut self, id: ConnId, message: &ToWorker, inputs: &mut Vec<Input>) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        if worker.connection.unsent() >= DROP_BYTES {
            tracing::warn!("dropped a worker that does not read its responses");
            return self.remove(id, &Broken::Closed, inputs);
        }
        frame::put(message, worker.connection.outbox());
        self.rota.enter(id, worker);
    }

    /// Writes to the worker whose turn it is.
    pub fn write_next(&mut self, inputs: &mut Vec<Input>) {
        let Some(id) = self.rota.writers.pop_front() else { return };
        let Some(worker) = self.workers.get_mut(&id) else { return };
        worker.in_writers = false;
        match worker.connection.flush() {
            Ok(()) => self.rota.enter(id, worker),
            Err(why) => {
                // A worker's last words release its commits, and it need not wait for an answer.
                _ = receive(id, worker, &mut self.buffer, inputs);
                self.remove(id, &why, inputs);
            }
        }
    }

    fn remove(&mut self, id: ConnId, why: &Broken, inputs: &mut Vec<Input>) {
        let mut worker = self.workers.remove(&id).expect("a worker is removed once");
        if let Broken::Garbled(error) = why {
            tracing::warn!(%error, "dropped a worker");
            let response = Response::Invalid(error.to_string());
            let complaint = ToWorker { id: RequestId(0), clock: Stamp::NEVER, response };
            frame::put(&complaint, worker.connection.outbox());
            _ = worker.connection.flush();
        }
        inputs.push(Input::WorkerLeft(id));
    }
}

fn receive(
    id: ConnId,
    worker: &mut Worker,
    buffer: &mut [u8],
    inputs: &mut Vec<Input>,
) -> Result<(), Broken> {
    let deliver = |message| inputs.push(Input::Worker(id, message));
    worker.connection.receive(buffer, REQUEST_BYTES, deliver)
}
