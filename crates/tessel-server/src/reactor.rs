//! Waiting for sockets, mail and time.
//!
//! Readiness is edge-triggered, so each owner of a socket must remember an event until it has read
//! or written all that it can.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::Socket;
use tessel_base::ConnId;
use tessel_wire::NodeId;

use crate::mailbox::Mailbox;
use crate::system;
use crate::workload::Workload;

/// Enough that a peer's event never waits a turn behind those of thousands of workers.
const EVENTS: usize = 8192;

/// How long a busy loop keeps looking before it sleeps. Waking a thread on a virtual machine costs
/// both sides about a third of this.
const LINGER: Duration = Duration::from_micros(300);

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

/// Says which sockets to wait for.
#[derive(Clone)]
pub struct Registry(Rc<mio::Registry>);

impl Registry {
    pub fn add(&self, socket: &Socket, owner: Owner, interest: Interest) -> io::Result<()> {
        self.0.register(&mut SourceFd(&socket.as_raw_fd()), owner.token(), interest)
    }

    /// Call it before closing a socket, which a forked child may keep open and so on the list.
    pub fn remove(&self, socket: &Socket) {
        _ = self.0.deregister(&mut SourceFd(&socket.as_raw_fd()));
    }

    /// Makes each ring of `bell` wake the loop.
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

/// Sources of work that leave it in memory, and make a system call only if the loop is asleep.
pub trait Callers {
    fn have_called(&self) -> bool;

    /// Whether the loop may sleep. If so, the next call wakes it.
    fn may_sleep(&self) -> bool;

    fn awake(&self);
}

pub struct Reactor {
    poll: Poll,
    events: Events,
    pub mailbox: Arc<Mailbox>,
    pub workload: Workload,
    /// How long to poll before sleeping. It is [`LINGER`] while sleeps turn out shorter than that,
    /// and otherwise decays to zero.
    linger: Duration,
    /// Whether the node may spend CPU to save time.
    pub has_cores_to_spare: bool,
    /// Whether the next wait is expected to be short, even though the loop may not be busy.
    pub expects_input: bool,
    /// Whether the node has so many workers that its loop leaves them the CPU: it does not linger, and keeps a pace under load.
    pub is_crowded: bool,
    /// Whether other threads are at work for the next turn. The loop then rests until that is due.
    pub has_lent: bool,
}

impl Reactor {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), Owner::Mailbox.token())?));
        let events = Events::with_capacity(EVENTS);
        let has_cores_to_spare = system::has_cores_to_spare();
        let workload = Workload::new(Instant::now());
        let (linger, expects_input, is_crowded, has_lent) = Default::default();
        Ok(Self {
            poll,
            events,
            mailbox,
            workload,
            linger,
            has_cores_to_spare,
            expects_input,
            is_crowded,
            has_lent,
        })
    }

    /// Whether the loop is keeping a pace.
    pub fn is_paced(&self) -> bool {
        self.is_crowded && self.workload.is_streaming && tessel_base::knobs::get("pace", 0) > 0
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
        let (began, mailbox) = (Instant::now(), self.mailbox.clone());
        let callers = || others.into_iter().chain([&*mailbox as &dyn Callers]);
        let expects_input = std::mem::take(&mut self.expects_input);
        let has_lent = std::mem::take(&mut self.has_lent);
        if has_lent || self.is_paced() && !expects_input {
            std::thread::sleep(self.workload.rest(began, deadline));
        }
        let deadline = if has_lent { Some(began) } else { deadline };
        let may_linger = expects_input || (self.workload.is_busy && !self.is_crowded);
        let linger = if may_linger { self.linger } else { Duration::ZERO };
        let until = deadline.into_iter().fold(began + linger, Instant::min);
        if !self.linger(until, || callers().any(Callers::have_called))? {
            let timeout = deadline.map(|at| at.saturating_duration_since(Instant::now()));
            let sleeps = timeout != Some(Duration::ZERO) && callers().all(Callers::may_sleep);
            self.look(if sleeps { timeout } else { Some(Duration::ZERO) })?;
            callers().for_each(Callers::awake);
            if sleeps && self.has_cores_to_spare {
                self.linger = if began.elapsed() < LINGER { LINGER } else { self.linger / 2 };
            }
        }
        self.workload.note_wait(began, Instant::now());
        Ok(self.events.iter().map(|event| (Owner::of(event), event)))
    }

    /// Keeps looking without sleeping, and says whether it found something to do.
    fn linger(&mut self, until: Instant, is_called: impl Fn() -> bool) -> io::Result<bool> {
        while Instant::now() < until {
            self.look(Some(Duration::ZERO))?;
            if !self.events.is_empty() || is_called() {
                return Ok(true);
            }
            std::thread::yield_now();
        }
        Ok(false)
    }

    fn look(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }
}

#[test]
fn a_dropped_connection_has_no_more_events_though_its_socket_is_shared() {
    let mut reactor = Reactor::new().unwrap();
    let (ours, theirs) = Socket::pair(socket2::Domain::UNIX, socket2::Type::STREAM, None).unwrap();
    let (_in_child, registry) = (ours.try_clone().unwrap(), reactor.registry().unwrap());
    crate::connection::Connection::new(ours, &registry, Owner::Founder, Interest::READABLE)
        .unwrap();
    theirs.send(b"late").unwrap();
    assert_eq!(reactor.wait(Some(Instant::now()), None).unwrap().count(), 0);
}
