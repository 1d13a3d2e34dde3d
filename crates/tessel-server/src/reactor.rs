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

/// Enough that a peer's event never waits a turn behind those of thousands of workers.
const EVENTS: usize = 8192;

/// How long a busy loop keeps looking before it sleeps. Waking a thread on a virtual machine costs
/// both sides about a third of this.
const LINGER: Duration = Duration::from_micros(300);

/// A loop is busy if it worked for over a third of the last period of this length. A quiet node's
/// work comes in bursts too, and polling after each burst would double its CPU time.
const BUSY_SPAN: Duration = Duration::from_millis(50);

/// A saturated loop that serves a crowd of workers begins a turn at most this often. Each turn costs
/// packets, a flush and wakeups however little it carries, and the crowd needs that CPU time.
const PACE: Duration = Duration::from_micros(800);
/// Such a loop also sleeps for at least this long after each turn. A worker of low priority that is
/// queued on the loop's core does not run until the loop sleeps.
const MIN_REST: Duration = Duration::from_micros(60);
/// The kernel lets a sleep last this much longer than was asked.
const TIMER_SLACK: Duration = Duration::from_micros(50);

/// How much of its time the loop has lately spent at work, and not in waiting or lingering.
struct Workload {
    span_began: Instant,
    waited: Duration,
    is_busy: bool,
    /// Whether the loop worked for over two thirds of the last period.
    is_saturated: bool,
    turn_began: Instant,
}

impl Workload {
    fn new(now: Instant) -> Self {
        let (waited, is_busy, is_saturated) = Default::default();
        Self { span_began: now, waited, is_busy, is_saturated, turn_began: now }
    }

    fn note_wait(&mut self, began: Instant, now: Instant) {
        self.waited += now - began;
        self.turn_began = now;
        let span = now - self.span_began;
        if span >= BUSY_SPAN {
            let (is_busy, is_saturated) = (3 * self.waited < 2 * span, 3 * self.waited < span);
            *self = Self { is_busy, is_saturated, ..Self::new(now) };
        }
    }

    /// How long to rest so as to keep the [`PACE`], if the loop is saturated. Work that is due by the
    /// `deadline` waits only for [`MIN_REST`].
    fn rest(&self, now: Instant, deadline: Option<Instant>) -> Option<Duration> {
        let until = deadline.into_iter().fold(self.turn_began + PACE, Instant::min);
        self.is_saturated.then(|| until.saturating_duration_since(now + TIMER_SLACK).max(MIN_REST))
    }
}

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
    workload: Workload,
    /// How long to poll before sleeping. It is [`LINGER`] while sleeps turn out shorter than that,
    /// and otherwise decays to zero.
    linger: Duration,
    /// Whether the node may spend CPU to save time.
    pub has_cores_to_spare: bool,
    /// Whether the next wait is expected to be short, even though the loop may not be busy.
    pub expects_input: bool,
    /// Whether the node has so many workers that its turns should keep the [`PACE`].
    pub is_crowded: bool,
}

impl Reactor {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), Owner::Mailbox.token())?));
        let events = Events::with_capacity(EVENTS);
        let has_cores_to_spare = system::has_cores_to_spare();
        let workload = Workload::new(Instant::now());
        let (linger, expects_input, is_crowded) = Default::default();
        Ok(Self {
            poll,
            events,
            mailbox,
            workload,
            linger,
            has_cores_to_spare,
            expects_input,
            is_crowded,
        })
    }

    /// Whether the loop is keeping the [`PACE`].
    pub fn is_paced(&self) -> bool {
        self.is_crowded && self.workload.is_saturated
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
        let rest =
            self.workload.rest(began, deadline).filter(|_| self.is_crowded && !expects_input);
        std::thread::sleep(rest.unwrap_or_default());
        let may_linger = expects_input || (self.workload.is_busy && rest.is_none());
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
fn a_loop_is_busy_by_its_share_of_work_and_not_by_a_burst() {
    let mut now = Instant::now();
    let mut workload = Workload::new(now);
    let mut is_busy_after = |turns, work_us, wait_us| {
        for _ in 0..turns {
            let began = now + Duration::from_micros(work_us);
            now = began + Duration::from_micros(wait_us);
            workload.note_wait(began, now);
        }
        workload.is_busy
    };
    assert!(!is_busy_after(1_000, 50, 200));
    assert!(!is_busy_after(20, 50, 10));
    assert!(is_busy_after(1_000, 60, 60));
    assert!(!is_busy_after(1_000, 50, 200));
}

#[test]
fn only_a_saturated_loop_rests_and_it_does_so_after_every_turn() {
    let (start, us) = (Instant::now(), Duration::from_micros);
    let (mut workload, turn) = (Workload::new(start), start + 2 * BUSY_SPAN);
    workload.note_wait(start + BUSY_SPAN / 2, start + BUSY_SPAN);
    assert_eq!(workload.rest(start + BUSY_SPAN, None), None);
    workload.note_wait(turn - BUSY_SPAN / 10, turn);
    assert_eq!(workload.rest(turn + us(100), None), Some(PACE - us(100) - TIMER_SLACK));
    assert_eq!(workload.rest(turn + PACE, None), Some(MIN_REST));
    assert_eq!(workload.rest(turn + us(100), Some(turn)), Some(MIN_REST));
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
