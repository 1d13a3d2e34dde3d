//! The connections from workers.
//!
//! - Workers are read and written in rotation, a bounded amount each, so none starves another and a
//!   turn can end with some still waiting.
//! - The node does not read from a worker that is not reading its responses, so that worker cannot
//!   ask for more.
//! - A worker's pings wait behind its other requests. So while those are slow to arrive, their bytes
//!   count as pings.
//! - A worker that asks for it is sent large answers in pieces, which other responses pass.
//! - The large answers for all workers share a budget, and [take turns](super::turns) once that is used up.
//! - Each `WorkerJoined` is followed by exactly one `WorkerLeft`.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use mio::event::Event;
use rustc_hash::FxHashMap;
use tessel_base::pieces::responses::Outgoing;
use tessel_base::timing::PING_TICK;
use tessel_base::{ConnId, Time};
use tessel_io::Input;
use tessel_wire::handshake::Greeting;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{Format, RequestId, Timestamp, frame, limits};

use super::bulk;
use super::shm_channels::ShmChannels;
use super::turns::{Turns, Verdict};
use crate::acceptor::Caller;
use crate::connection::{Broken, Connection};
use crate::reactor::{Owner, Registry};

const READ_BYTES: usize = 32 << 10;
/// The largest request frame. It is a little over the limit, so that a worker which is just over
/// gets the gateway's error and keeps its connection.
const REQUEST_BYTES: usize = limits::TRANSACTION_BYTES + (64 << 10);
/// With this much unsent, a worker's requests are left unread.
const PAUSE_BYTES: usize = 1 << 20;
/// With this much unsent, in answer to requests that were read already, a worker is told to ask
/// again for large values.
const SPARE_BYTES: usize = limits::TRANSACTION_BYTES;
/// With this much unsent, a worker's connection is closed.
const DROP_BYTES: usize = 16 * limits::TRANSACTION_BYTES;

struct Worker {
    connection: Connection,
    /// The worker's seat, if it has a shared-memory channel.
    seat: Option<usize>,
    in_readers: bool,
    in_writers: bool,
    /// Since when every read has ended in the middle of a request, or when that last counted as a ping.
    arriving_since: Option<Instant>,
    /// The large answers, if the worker has asked for them in pieces, and when it did.
    pieces: Option<Box<(Outgoing, Instant)>>,
}

impl Worker {
    fn unsent(&self) -> usize {
        self.connection.unsent() + self.pieces.as_ref().map_or(0, |it| it.0.unsent())
    }

    fn queue(&mut self, message: &ToWorker) {
        let out = self.connection.outbox();
        let Some((pieces, since)) = self.pieces.as_deref_mut() else {
            return frame::put(message, out);
        };
        pieces.send(message, out);
        if pieces.unsent() > 0 {
            pieces.poll(Time(0) + since.elapsed(), out);
        }
    }

    fn note_received(&mut self, bytes: u64) {
        let new = || Box::new((Outgoing::default(), Instant::now()));
        let (pieces, since) = &mut **self.pieces.get_or_insert_with(new);
        let now = Time(0) + since.elapsed();
        pieces.note_received(bytes, now);
        pieces.poll(now, self.connection.outbox());
    }

    /// Whether the read that has just been made counts as a ping. Before it, this many bytes of a
    /// request were `unfinished`.
    fn is_still_sending(&mut self, unfinished: usize) -> bool {
        if self.connection.unfinished() == 0 {
            self.arriving_since = None;
        } else if self.connection.unfinished() != unfinished {
            let now = Instant::now();
            let is_due = self.arriving_since.take_if(|since| now - *since >= PING_TICK).is_some();
            self.arriving_since.get_or_insert(now);
            return is_due;
        }
        false
    }
}

/// The workers that are waiting to be read from and written to, in order.
#[derive(Default)]
struct RoundRobin {
    readers: VecDeque<ConnId>,
    writers: VecDeque<ConnId>,
}

impl RoundRobin {
    /// Queues a worker for whatever it can do now.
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
    round_robin: RoundRobin,
    shm_channels: ShmChannels,
    pub turns: Turns,
    joined: u64,
    buffer: Box<[u8]>,
}

impl Workers {
    pub fn new(registry: &Registry, has_ringer: bool) -> io::Result<Self> {
        let (shm_channels, buffer) = (ShmChannels::new(has_ringer)?, vec![0; READ_BYTES].into());
        registry.add_bell(shm_channels.hub().bell())?;
        Ok(Self {
            workers: FxHashMap::default(),
            round_robin: RoundRobin::default(),
            shm_channels,
            turns: Turns::new(),
            joined: 0,
            buffer,
        })
    }

    pub fn shm_channels(&self) -> &ShmChannels {
        &self.shm_channels
    }

    pub fn leave_bells_to_ringer(&mut self, is_wanted: bool) {
        self.shm_channels.rings_few = !is_wanted;
    }

    /// Admits a worker. If it cannot be given a shared-memory channel, it is served on its socket.
    pub fn admit(
        &mut self,
        caller: Caller,
        wants_shm: bool,
        socket: Option<String>,
        inputs: &mut Vec<Input>,
    ) {
        let who = caller.describe();
        let Caller { mut connection, entrance, role } = caller;
        self.joined += 1;
        let id = ConnId(self.joined);
        let watched = if entrance.is_tcp() { connection.keep_alive() } else { Ok(()) };
        if let Err(error) = watched.and_then(|()| connection.hand_to(Owner::Worker(id))) {
            return tracing::warn!(%error, "cannot admit a worker");
        }
        let shm = wants_shm.then(|| self.shm_channels.open(id, connection.socket()).ok()).flatten();
        let (seat, shm) = shm.unzip();
        match shm {
            Some(shm) => connection.set_shm(shm),
            None => connection.queue_opening(&Greeting::Worker { socket }),
        }
        let mut worker = Worker {
            connection,
            seat,
            in_readers: false,
            in_writers: false,
            arriving_since: None,
            pieces: None,
        };
        self.round_robin.enter(id, &mut worker);
        self.workers.insert(id, worker);
        inputs.push(Input::WorkerJoined(id, role, who));
    }

    pub fn note(&mut self, id: ConnId, event: &Event) {
        if let Some(worker) = self.workers.get_mut(&id) {
            worker.connection.note(event);
            self.round_robin.enter(id, worker);
        }
    }

    pub fn note_calls(&mut self) {
        for id in self.shm_channels.take_calls() {
            let worker = self.workers.get_mut(&id).expect("a seat is given up with its connection");
            worker.connection.note_call();
            self.round_robin.enter(id, worker);
        }
    }

    pub fn descriptors(&self) -> usize {
        self.workers.len() + self.shm_channels.len()
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    /// How many are waiting to be read from.
    pub fn readers(&self) -> usize {
        self.round_robin.readers.len()
    }

    /// How many are waiting to be written to.
    pub fn writers(&self) -> usize {
        self.round_robin.writers.len()
    }

    /// Reads from the worker whose turn it is.
    pub fn read_next(&mut self, inputs: &mut Vec<Input>) {
        let Some(id) = self.round_robin.readers.pop_front() else { return };
        let Some(worker) = self.workers.get_mut(&id) else { return };
        worker.in_readers = false;
        let unfinished = worker.connection.unfinished();
        let received = receive(id, worker, &mut self.buffer, inputs);
        if worker.is_still_sending(unfinished) {
            inputs.push(Input::Worker(id, FromWorker { id: RequestId(0), request: Request::Ping }));
        }
        self.shm_channels.ring_soon(worker.connection.take_alert());
        match received {
            Ok(()) => self.round_robin.enter(id, worker),
            Err(why) => self.remove(id, &why, inputs),
        }
    }

    pub fn send(&mut self, id: ConnId, message: &ToWorker, inputs: &mut Vec<Input>) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        if worker.unsent() >= DROP_BYTES {
            tracing::warn!("dropped a worker that does not read its responses");
            return self.remove(id, &Broken::Closed, inputs);
        }
        if let Response::OutOfReach(host, _) = message.response
            && worker.connection.format() < Format::V0_6
        {
            let older = ToWorker { response: Response::Unreachable(host), ..*message };
            return self.send(id, &older, inputs);
        }
        #[cfg(next_format)]
        let message = &*pack(message, worker.connection.format());
        let is_behind = worker.unsent() >= SPARE_BYTES;
        let lighter = is_behind.then(|| bulk::spare(message)).flatten();
        let message = lighter.as_ref().unwrap_or(message);
        match self.turns.judge(id, message, worker.unsent()) {
            Verdict::Send => worker.queue(message),
            Verdict::SendInstead(lighter) => worker.queue(&lighter),
            Verdict::Drop => {}
        }
        self.turns.note_unsent(id, worker.unsent());
        self.round_robin.enter(id, worker);
    }

    /// Writes once to each worker that has something to be sent, for as long as `slice` allows.
    pub fn flush(&mut self, slice: Duration, inputs: &mut Vec<Input>) {
        let began = Instant::now();
        self.shm_channels.hold_off_watchdog(began);
        for _ in 0..self.writers() {
            self.write_next(inputs);
            if began.elapsed() >= slice {
                break;
            }
        }
        self.shm_channels.ring();
        if self.turns.is_anyone_waiting() {
            self.give_turns(began, inputs);
        }
    }

    fn give_turns(&mut self, now: Instant, inputs: &mut Vec<Input>) {
        while let Some(id) = self.turns.stalled(now) {
            tracing::warn!("dropped a worker that does not read, since others wait for its memory");
            self.remove(id, &Broken::Closed, inputs);
        }
        while let Some((id, message)) = self.turns.next(now) {
            self.send(id, &message, inputs);
        }
    }

    fn write_next(&mut self, inputs: &mut Vec<Input>) {
        let Some(id) = self.round_robin.writers.pop_front() else { return };
        let Some(worker) = self.workers.get_mut(&id) else { return };
        worker.in_writers = false;
        let flushed = worker.connection.flush();
        self.turns.note_unsent(id, worker.unsent());
        self.shm_channels.ring_soon(worker.connection.take_alert());
        match flushed {
            Ok(()) => self.round_robin.enter(id, worker),
            Err(why) => {
                // Read what the worker sent before it left. Its last messages release its commits,
                // and it need not wait for an answer.
                _ = receive(id, worker, &mut self.buffer, inputs);
                self.remove(id, &why, inputs);
            }
        }
    }

    fn remove(&mut self, id: ConnId, why: &Broken, inputs: &mut Vec<Input>) {
        let mut worker = self.workers.remove(&id).expect("a worker is removed once");
        self.turns.forget(id);
        if let Broken::Garbled(error) = why {
            tracing::warn!(%error, "dropped a worker");
            let response = Response::Invalid(error.to_string());
            let complaint =
                ToWorker { id: RequestId(0), clock: Timestamp::NEVER, credits: 0, response };
            frame::put(&complaint, worker.connection.outbox());
            _ = worker.connection.flush();
        }
        worker.seat.into_iter().for_each(|seat| self.shm_channels.close(seat));
        inputs.push(Input::WorkerLeft(id));
    }
}

/// A message, as it is sent to a worker that knows `format`.
#[cfg(next_format)]
fn pack(message: &ToWorker, format: Format) -> std::borrow::Cow<'_, ToWorker> {
    use std::borrow::Cow;
    use tessel_wire::next;
    if format < next::FORMAT || !matches!(message.response, Response::Rerun(..)) {
        return Cow::Borrowed(message);
    }
    let response = Response::Packed(next::pack(&frame::encode(&message.response)).into());
    Cow::Owned(ToWorker { response, ..*message })
}

fn receive(
    id: ConnId,
    worker: &mut Worker,
    buffer: &mut [u8],
    inputs: &mut Vec<Input>,
) -> Result<(), Broken> {
    let mut acknowledged = None;
    let deliver = |message: FromWorker| match message.request {
        Request::Received(bytes) => acknowledged = Some(bytes),
        _ => inputs.push(Input::Worker(id, message)),
    };
    worker.connection.receive(buffer, REQUEST_BYTES, deliver)?;
    acknowledged.into_iter().for_each(|bytes| worker.note_received(bytes));
    Ok(())
}
