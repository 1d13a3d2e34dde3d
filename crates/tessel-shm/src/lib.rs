//! Shared memory between a node and the workers on its machine.
//!
//! A **shared-memory channel** is a ring buffer of bytes in each direction. It carries the same
//! frames as a socket. Its only system call is to ring a **bell** (an eventfd), which wakes a side
//! that is asleep. The channel is handed over on the worker's Unix socket. After that, the socket
//! only shows by closing that one side has gone.
//!
//! ```text
//!            requests ──►  ring  ──►               a mark on the board, and if the node is
//!   worker                            node         asleep, the node's bell
//!            ◄──  ring  ◄── responses              the worker's own bell
//! ```
//!
//! The node also keeps resetting a **watchdog**, a timer that all its workers wait on. If the node
//! stalls, the timer fires, so the workers find out without ever polling.
//!
//! - Nothing that a worker does to its memory or its descriptors can crash or block the node.
//! - A worker that is slow, floods, or is killed at any moment hurts no other.
//! - All workers share the board, the node's bell and the watchdog, so a worker that tampers with
//!   those can delay the others. Only the node's own user is given a shared-memory channel, and
//!   that user could kill the node anyway.

mod board;
mod memory;
mod ring;
#[cfg(test)]
mod tests;

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use self::board::Board;
pub use self::board::SEATS;
use self::memory::Shared;
use self::ring::Rings;
pub use self::ring::{Gauge, Moved, Reader, Writer};

/// How many descriptors go with a shared-memory channel.
const DESCRIPTORS: usize = 5;

/// An eventfd that wakes whoever waits on it. It is never read, so it is always ready, and each
/// write is a new edge for `epoll`.
#[derive(Clone, Debug)]
pub struct Bell(Arc<OwnedFd>);

impl Bell {
    fn new() -> io::Result<Self> {
        Ok(Self(eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()))
    }

    /// Wakes the waiter. This takes some microseconds if it wakes an idle core.
    pub fn ring(&self) {
        // Write zero, which never blocks. A worker could fill the eventfd's count, and so make any
        // other write block.
        _ = rustix::io::write(&self.0, &0_u64.to_ne_bytes());
    }
}

/// What all of a node's shared-memory channels share.
pub struct Hub {
    board: Shared<Board>,
    board_file: OwnedFd,
    bell: Bell,
    watchdog: OwnedFd,
}

/// A node's end of a shared-memory channel. Whenever a [`Moved`] says so, the bell must be rung.
#[allow(missing_docs)]
pub struct NodeEnd {
    pub requests: Reader,
    pub responses: Writer,
    pub bell: Bell,
}

/// A worker's end of a shared-memory channel. Whenever a [`Moved`] says so, the node must be called.
#[allow(missing_docs)]
pub struct WorkerEnd {
    pub requests: Writer,
    pub responses: Reader,
    pub caller: Caller,
    /// Rings when there may be responses, or room for requests.
    pub bell: OwnedFd,
    /// Fires when the node has stalled.
    pub watchdog: OwnedFd,
}

/// A worker's means of getting its node's attention.
pub struct Caller {
    board: Shared<Board>,
    seat: usize,
    bell: Bell,
}

impl Hub {
    /// A hub with no channels, whose watchdog has not been started.
    pub fn new() -> io::Result<Self> {
        let (board, board_file) = Shared::create()?;
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let watchdog = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { board, board_file, bell: Bell::new()?, watchdog })
    }

    /// Makes a shared-memory channel, and hands it over with `greeting`. After an error nothing has been sent.
    pub fn open(&self, socket: impl AsFd, greeting: &[u8]) -> io::Result<NodeEnd> {
        let ((rings, rings_file), bell) = (Shared::<Rings>::create()?, Bell::new()?);
        let all = [&rings_file, &self.board_file, &*self.bell.0, &*bell.0, &self.watchdog];
        let all: [_; DESCRIPTORS] = all.map(AsFd::as_fd);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS))];
        let mut enclosed = SendAncillaryBuffer::new(&mut space);
        enclosed.push(SendAncillaryMessage::ScmRights(&all));
        // A Unix socket takes so short a message whole, or not at all.
        sendmsg(socket, &[IoSlice::new(greeting)], &mut enclosed, SendFlags::NOSIGNAL)?;
        let (requests, responses) = ring::node_ends(rings);
        Ok(NodeEnd { requests, responses, bell })
    }

    /// The node's bell, which rings when a worker calls while the node is asleep.
    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.0.as_fd()
    }

    /// Which of the first `seats` have called since they were last listed.
    pub fn take_calls(&self, seats: usize) -> impl Iterator<Item = usize> {
        self.board.take(seats)
    }

    /// Whether any of the first `seats` has called.
    pub fn has_calls(&self, seats: usize) -> bool {
        self.board.has_marks(seats)
    }

    /// Whether the node may sleep. Until it is [`awake`](Self::awake) again, a call rings its bell.
    pub fn may_sleep(&self, seats: usize) -> bool {
        self.board.set_asleep(true);
        !self.has_calls(seats)
    }

    /// Announces that the node is awake, so that workers' calls need no system call.
    pub fn awake(&self) {
        self.board.set_asleep(false);
    }

    /// Has the watchdog wake every worker after `time`, unless this is called again first.
    pub fn hold_off_watchdog(&self, time: Duration) {
        let it_value = Timespec::try_from(time).expect("it is a short time");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.watchdog, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }
}

/// Reads from a Unix socket, keeping the descriptors that may come with a greeting.
pub fn receive(socket: impl AsFd, buffer: &mut [u8], kept: &mut Vec<OwnedFd>) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS))];
    let mut enclosed = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(buffer)];
    let count = recvmsg(socket, buffers, &mut enclosed, RecvFlags::CMSG_CLOEXEC)?.bytes;
    for message in enclosed.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = message {
            kept.extend(descriptors);
        }
    }
    Ok(count)
}

impl WorkerEnd {
    /// Maps the channel whose descriptors came with the greeting that named `seat`.
    pub fn join(descriptors: Vec<OwnedFd>, seat: usize) -> io::Result<Self> {
        let Ok([rings, board, node_bell, bell, watchdog]) =
            <[_; DESCRIPTORS]>::try_from(descriptors)
        else {
            return Err(io::Error::other(
                "this process has too many open files for a shared-memory channel",
            ));
        };
        let (responses, requests) = ring::worker_ends(Shared::map(&rings)?);
        let (board, seat) = (Shared::map(&board)?, seat % SEATS);
        let caller = Caller { board, seat, bell: Bell(node_bell.into()) };
        Ok(Self { requests, responses, caller, bell, watchdog })
    }
}

impl Caller {
    /// Has the node look at this shared-memory channel.
    #[inline(always)]
    pub fn call(&self) {
        if self.board.mark(self.seat) {
            self.bell.ring();
        }
    }
}
