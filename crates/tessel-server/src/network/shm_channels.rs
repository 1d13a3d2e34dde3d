//! The shared-memory channels of the workers on this machine: which worker has which seat (a
//! channel's number), and how they are woken.
//!
//! Waking a worker on an idle core takes longer than committing its transaction. So when many
//! workers are to be woken at once, a separate thread (the **ringer**) rings their bells, and the
//! event loop carries on.

use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use socket2::Socket;
use tessel_base::ConnId;
use tessel_shm::{Bell, Hub, NodeEnd, SEATS};
use tessel_wire::handshake::{self, Greeting};

use crate::reactor::Callers;

/// The event loop rings up to this many bells itself, since waking the ringer would take longer.
const FEW_BELLS: usize = 2;
/// If the ringer is this many turns behind, the loop rings for itself.
const RINGER_BACKLOG: usize = 64;

/// Workers are told that the node has stalled once its loop has not turned for this long.
const STALL: Duration = Duration::from_millis(120);
/// The loop resets the watchdog at most once in the first of these intervals, and at least once in
/// the second. A node with followers turns that often anyway.
const HOLD_OFF_AFTER: Duration = Duration::from_millis(20);
const HOLD_OFF_BY: Duration = Duration::from_millis(60);

pub struct ShmChannels {
    hub: Hub,
    seats: Vec<Option<ConnId>>,
    vacant: Vec<usize>,
    held_off: Instant,
    to_ring: Vec<Bell>,
    /// Whether the event loop rings [`FEW_BELLS`] itself. The kernel may then move those workers to its core.
    pub rings_few: bool,
    /// The queue to the ringer. A machine with few cores has no ringer.
    ringer: Option<SyncSender<Vec<Bell>>>,
}

impl ShmChannels {
    pub fn new(has_ringer: bool) -> io::Result<Self> {
        let ringer = has_ringer.then(start_ringer).transpose()?;
        let (seats, vacant, to_ring) = Default::default();
        Ok(Self {
            hub: Hub::new()?,
            seats,
            vacant,
            held_off: Instant::now(),
            to_ring,
            rings_few: true,
            ringer,
        })
    }

    pub fn hub(&self) -> &Hub {
        &self.hub
    }

    pub fn len(&self) -> usize {
        self.seats.len() - self.vacant.len()
    }

    /// Greets a worker with a shared-memory channel, and returns its seat. After an error it has been sent nothing.
    pub fn open(&mut self, id: ConnId, socket: &Socket) -> io::Result<(usize, NodeEnd)> {
        let seat = self.vacant.last().copied().unwrap_or(self.seats.len());
        if seat == SEATS {
            return Err(io::Error::other("the node has no room for another shared-memory channel"));
        }
        let mut greeting = Vec::new();
        handshake::put(&Greeting::SharedMemory { seat }, &mut greeting);
        self.hub.hold_off_watchdog(STALL);
        let end = self.hub.open(socket, &greeting)?;
        match self.vacant.pop() {
            Some(_) => self.seats[seat] = Some(id),
            None => self.seats.push(Some(id)),
        }
        Ok((seat, end))
    }

    pub fn close(&mut self, seat: usize) {
        self.seats[seat] = None;
        self.vacant.push(seat);
    }

    /// The workers that have called since they were last listed.
    pub fn take_calls(&self) -> impl Iterator<Item = ConnId> {
        self.hub.take_calls(self.seats.len()).filter_map(|seat| *self.seats.get(seat)?)
    }

    pub fn ring_soon(&mut self, bell: Option<Bell>) {
        self.to_ring.extend(bell);
    }

    pub fn ring(&mut self) {
        if self.to_ring.len() > if self.rings_few { FEW_BELLS } else { 0 }
            && let Some(ringer) = &self.ringer
            && let Err(TrySendError::Full(bells) | TrySendError::Disconnected(bells)) =
                ringer.try_send(mem::take(&mut self.to_ring))
        {
            self.to_ring = bells;
        }
        self.to_ring.drain(..).for_each(|bell| bell.ring());
    }

    pub fn hold_off_watchdog(&mut self, now: Instant) {
        if self.len() > 0 && now >= self.held_off + HOLD_OFF_AFTER {
            self.held_off = now;
            self.hub.hold_off_watchdog(STALL);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        (self.len() > 0).then(|| self.held_off + HOLD_OFF_BY)
    }
}

/// Starts the ringer's thread, which ends when the sender is dropped.
fn start_ringer() -> io::Result<SyncSender<Vec<Bell>>> {
    let (ringer, batches) = mpsc::sync_channel::<Vec<Bell>>(RINGER_BACKLOG);
    let ring_all = move || batches.into_iter().flatten().for_each(|bell| bell.ring());
    thread::Builder::new().name("tessel-ringer".into()).spawn(ring_all)?;
    Ok(ringer)
}

impl Callers for ShmChannels {
    fn have_called(&self) -> bool {
        self.hub.has_calls(self.seats.len())
    }

    fn may_sleep(&self) -> bool {
        self.hub.may_sleep(self.seats.len())
    }

    fn awake(&self) {
        self.hub.awake();
    }
}
