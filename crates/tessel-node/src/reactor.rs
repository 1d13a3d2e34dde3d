//! Waiting for sockets, mail and time.
//!
//! Readiness is edge-triggered, so whoever is told of it remembers until it has used it up.
//!
//! The loop never spins. That would save a wakeup now and then, but take a core from its workers.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::Socket;
use tessel_core::node::ConnId;
use tessel_wire::NodeId;

use crate::mailbox::Mailbox;

/// Enough that a peer's event never waits a turn behind those of thousands of workers.
const EVENTS: usize = 8192;

/// Whom an event is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Mailbox,
    Listener,
    Founder,
    Stranger(u64),
    Worker(ConnId),
    Peer(NodeId),
}

impl Owner {
    const KIND_BITS: u32 = 3;

    fn token(self) -> Token {
        let (kind, number) = match self {
            Self::Mailbox => (0, 0),
            Self::Listener => (1, 0),
            Self::Founder => (2, 0),
            Self::Stranger(number) => (3, number),
            Self::Worker(conn) => (4, conn.0),
            Self::Peer(node) => (5, node.0.into()),
        };
        Token((number << Self::KIND_BITS | kind) as usize)
    }

    fn of(event: &Event) -> Self {
        let token = event.token().0 as u64;
        let number = token >> Self::KIND_BITS;
        match token % (1 << Self::KIND_BITS) {
            0 => Self::Mailbox,
            1 => Self::Listener,
            2 => Self::Founder,
            3 => Self::Stranger(number),
            4 => Self::Worker(ConnId(number)),
            _ => Self::Peer(NodeId(number as u32)),
        }
    }
}

/// Says which sockets to wait for. Closing a socket takes it off the list.
#[derive(Clone)]
pub struct Registry(Rc<mio::Registry>);

impl Registry {
    pub fn add(&self, socket: &Socket, owner: Owner, interest: Interest) -> io::Result<()> {
        self.0.register(&mut SourceFd(&socket.as_raw_fd()), owner.token(), interest)
    }

    /// Has the loop woken by each edge of `bell`.
    pub fn add_bell(&self, bell: BorrowedFd) -> io::Result<()> {
        self.0.register(
            &mut SourceFd(&bell.as_raw_fd()),
            Owner::Mailbox.token(),
            Interest::READABLE,
        )
    }

    pub fn change(&self, socket: &Socket, owner: Owner, interest: Interest) -> io::Result<()> {
        self.0.reregister(&mut SourceFd(&socket.as_raw_fd()), owner.token(), interest)
    }
}

/// Those who leave work in memory, and make a system call only if the loop is asleep.
pub trait Callers {
    /// Whether the loop may sleep. If so, the next call wakes it.
    fn may_sleep(&self) -> bool;

    fn awake(&self);
}

pub struct Reactor {
    poll: Poll,
    events: Events,
    pub mailbox: Arc<Mailbox>,
}

impl Reactor {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), Owner::Mailbox.token())?));
        let events = Events::with_capacity(EVENTS);
        Ok(Self { poll, events, mailbox })
    }

    pub fn registry(&self) -> io::Result<Registry> {
        Ok(Registry(Rc::new(self.poll.registry().try_clone()?)))
    }

    /// Sleeps until a socket is ready, mail or a call comes, or the deadline passes.
    pub fn wait<'a>(
        &'a mut self,
        deadline: Option<Instant>,
        others: Option<&dyn Callers>,
    ) -> io::Result<impl Iterator<Item = (Owner, &'a Event)> + use<'a>> {
        let callers = || others.into_iter().chain([&*self.mailbox as &dyn Callers]);
        let timeout = deadline.map(|at| at.saturating_duration_since(Instant::now()));
        let sleeps = timeout != Some(Duration::ZERO) && callers().all(Callers::may_sleep);
        let timeout = if sleeps { timeout } else { Some(Duration::ZERO) };
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => callers().for_each(Callers::awake),
        }
        Ok(self.events.iter().map(|event| (Owner::of(event), event)))
    }
}
