//! The sockets, timers and threads that drive the core's [`Worker`].
//!
//! - [`task`] runs on the caller's runtime. It reconnects, and keeps time.
//! - The [`inbox`] reads each response as soon as the runtime sees that there is one.
//! - Any thread may write, through [`Link::flush`]. So a round trip needs no handoff between
//!   threads, and the [`keeper`] can send for a worker whose runtime is busy.
//! - A call writes to [shared memory](shm) itself. A write to a socket is expensive, so it is left
//!   to the task, and the calls that are ready together share one write. So is a read that others are
//!   expected to join.
//!
//! The worker is polled, and told of a connection's start and end, only under the outbox's lock.
//! What it sends on one connection therefore goes out in order, and never on another.

pub(crate) mod anchor;
pub(crate) mod apart;
mod detour;
mod dial;
mod inbox;
mod keeper;
mod makers;
mod resolver;
mod shm;
mod socket;
mod spread;
pub(crate) mod task;

use std::cell::Cell;
use std::hint::cold_path;
use std::io::{ErrorKind, Write};
use std::mem::{self, MaybeUninit};
use std::net::Shutdown;
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use anchor::Anchor;
pub use dial::Addresses;
pub(crate) use dial::Routes;
use futures_util::future::BoxFuture;
use keeper::Duty;
use makers::Makers;
use parking_lot::Mutex;
use shm::Outlet;
use socket::{Connection, Sender, SharedSession};
use socket2::Socket;
use tessel_base::Time;
use tessel_process::LivenessLock;
use tessel_wire::reclaim::Process;
use tessel_wire::{HostId, Secret, SessionId, VarId};
use tessel_worker::{self as worker, Driver, Worker};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, broadcast};
use tokio::task::AbortHandle;

/// A buffer that one large message has stretched beyond this is freed once it is empty.
const KEPT_BYTES: usize = 64 << 10;

thread_local! {
    /// The link that this thread is about to flush, and whose task it need not wake.
    static FLUSHING: Cell<*const Link> = const { Cell::new(ptr::null()) };
    /// Whether that flush has since been left to the task after all, so that reads can share a request.
    static IS_LEFT_TO_TASK: Cell<bool> = const { Cell::new(false) };
}

/// A worker, and its current connection.
pub(crate) struct Link {
    pub(crate) worker: Worker,
    session: SessionId,
    /// Shows the nodes on this machine that the session lasts.
    pub(crate) liveness: Option<Arc<LivenessLock>>,
    started: Instant,
    outbox: Mutex<Outbox>,
    /// Notified when there is something to send, or the timer has moved.
    has_work: Notify,
    /// Notified when the socket did not accept all there was to send.
    is_backed_up: Notify,
    /// The hosts that the node says it cannot reach, each with the addresses of the replicas that are silent to it.
    unreachable: broadcast::Sender<(HostId, Vec<String>)>,
    /// The address of a node that the worker has been told to move to, and word that there is one.
    destination: (Mutex<String>, Notify),
    /// Whether the keeper has been asked to run the timers.
    keeper_runs_timers: AtomicBool,
    /// The task's runtime, if that runs only when someone asks it to.
    pub(crate) idle_runtime: OnceLock<Weak<Runtime>>,
    task: Mutex<Option<AbortHandle>>,
    pub(crate) anchor: OnceLock<Weak<Anchor>>,
}

#[derive(Default)]
struct Outbox {
    socket: Option<Arc<Socket>>,
    session: Option<SharedSession>,
    shm: Option<Arc<Outlet>>,
    /// The TCP address of the node at the other end, if it has one.
    address: Option<String>,
    bytes: Vec<u8>,
    written: usize,
    /// When the task will next flush unprompted.
    alarm: Time,
    /// Whether this connection was ended because its node had stalled.
    stalled: bool,
    closing: bool,
}

impl Link {
    pub(crate) fn new() -> Arc<Self> {
        let (seed, started) = (random(), Instant::now());
        let session = Secret(seed).session();
        let (process, liveness) = tessel_process::worker_process(session);
        let makers = Makers::of_this_process();
        let hooks = |link| Arc::new(Hooks { link, started, process, makers });
        let link = Arc::new_cyclic(|link| Self {
            worker: Worker::new(seed, hooks(link.clone())),
            session,
            liveness: liveness.map(Arc::new),
            started,
            outbox: Mutex::default(),
            has_work: Notify::new(),
            is_backed_up: Notify::new(),
            unreachable: broadcast::Sender::new(detour::MAX_SEARCHES),
            destination: Default::default(),
            keeper_runs_timers: AtomicBool::new(false),
            idle_runtime: OnceLock::new(),
            task: Mutex::default(),
            anchor: OnceLock::new(),
        });
        makers.add(&link);
        link
    }

    pub(crate) fn address(&self) -> Option<String> {
        self.outbox.lock().address.clone()
    }

    /// Has the worker use the node at `address` as its first node, once that takes it.
    pub(crate) fn move_to(&self, address: String) {
        *self.destination.0.lock() = address;
        self.destination.1.notify_one();
    }

    /// The other nodes that the last node's welcome named.
    fn fallbacks(&self) -> Vec<String> {
        self.worker.welcome().map(|welcome| welcome.fallbacks.clone()).unwrap_or_default()
    }

    /// Runs `work`, and then sends from this thread the messages that it produced.
    pub(crate) fn then_flush<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = (FLUSHING.replace(self), IS_LEFT_TO_TASK.replace(false));
        scopeguard::defer! {
            FLUSHING.set(outer.0);
            if !IS_LEFT_TO_TASK.replace(outer.1) {
                self.flush();
            }
        }
        work()
    }

    /// The task will not run for a while, so the keeper must send whatever falls due.
    pub(crate) fn leave_unattended(self: &Arc<Self>) {
        if !self.keeper_runs_timers.swap(true, Ordering::SeqCst) {
            keeper::ask(Duty::RunTimers, Arc::downgrade(self));
        }
    }

    /// Whether the task has something to read, or a connection to make.
    fn needs_task(&self) -> bool {
        let outbox = self.outbox.lock();
        !outbox.closing && (outbox.socket.is_none() || outbox.has_unread())
    }

    /// Ends the session. The task sends the last messages, and ends when the node has read them.
    pub(crate) fn close(&self) {
        self.then_flush(|| {
            self.worker.close();
            self.outbox.lock().closing = true;
        });
        self.liveness.iter().for_each(|lock| lock.release());
    }

    /// Runs the worker's timers, and writes all that it has to send. Returns when to do so again.
    fn flush(&self) -> Time {
        self.flush_locked(&mut self.outbox.lock())
    }

    /// Flushes now, or has the task do so. This thread may hold the lock already, if a flush has
    /// dropped something of the worker's.
    #[inline(always)]
    fn flush_soon(&self) {
        match self.outbox.try_lock().filter(|outbox| outbox.shm.is_some()) {
            Some(mut outbox) => drop(self.flush_locked(&mut outbox)),
            None => self.has_work.notify_one(),
        }
    }

    fn flush_locked(&self, outbox: &mut Outbox) -> Time {
        let start = outbox.bytes.len();
        let next = self.worker.poll(&mut outbox.bytes);
        if let Some(session) = &outbox.session {
            encrypt(session, &mut outbox.bytes, start);
        }
        // While a body blocks the runtime, the node's answers lie unread. That does not mean that
        // the node has stalled.
        if next.hang_up && !outbox.has_unread() {
            cold_path();
            outbox.stalled = true;
            outbox.shut_down(Shutdown::Both);
        } else if !outbox.write() {
            cold_path();
            // A shared-memory channel's bell rings when there is room, and the task then flushes.
            if outbox.shm.is_none() {
                self.is_backed_up.notify_one();
            }
        } else if outbox.closing {
            cold_path();
            outbox.shut_down(Shutdown::Write);
        }
        if next.timer != outbox.alarm {
            cold_path();
            outbox.alarm = next.timer;
            self.has_work.notify_one();
        }
        next.timer
    }

    fn connected(&self, connection: &Connection, address: Option<String>) {
        let mut outbox = self.outbox.lock();
        (outbox.socket, outbox.address) = (Some(connection.socket().clone()), address);
        outbox.session = connection.session();
        outbox.shm = connection.shm().map(|shm| shm.outlet());
        self.worker.expect_format(connection.format);
        self.worker.connected(outbox.shm.is_some());
    }

    /// Returns whether the node had stalled.
    fn disconnected(&self) -> bool {
        let mut outbox = self.outbox.lock();
        (outbox.socket, outbox.session, outbox.shm, outbox.address) = Default::default();
        outbox.clear();
        self.worker.disconnected();
        mem::take(&mut outbox.stalled)
    }

    fn instant(&self, time: Time) -> Option<Instant> {
        (time != Time::NEVER).then(|| self.started + Duration::from_micros(time.0))
    }
}

/// Replaces the bytes from `start` on with their encryption.
#[inline(never)]
fn encrypt(session: &SharedSession, bytes: &mut Vec<u8>, start: usize) {
    let plain = bytes[start..].to_vec();
    bytes.truncate(start);
    session.lock().seal(&plain, bytes);
}

impl Outbox {
    /// Writes the outbox. Returns false if the socket is full. If the socket has failed, the task
    /// finds that out when it reads.
    #[inline(always)]
    fn write(&mut self) -> bool {
        while let Some(socket) = self.socket.as_deref()
            && self.written < self.bytes.len()
        {
            let unsent = &self.bytes[self.written..];
            match self
                .shm
                .as_deref()
                .map_or_else(|| Sender(socket).write(unsent), |mut it| it.write(unsent))
            {
                Ok(count) => self.written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    cold_path();
                    self.drop_written();
                    return false;
                }
                Err(_) => {
                    cold_path();
                    self.shut_down(Shutdown::Both);
                    break;
                }
            }
        }
        self.clear();
        true
    }

    /// On a slow link the buffer may never be empty. Waiting until half of it has been written means
    /// that no byte is moved more than once on average.
    fn drop_written(&mut self) {
        if 2 * self.written >= self.bytes.len() {
            self.bytes.drain(..mem::take(&mut self.written));
        }
    }

    /// Whether there is input to read. The end of the connection counts as input.
    #[cold]
    fn has_unread(&self) -> bool {
        let has_news = |socket: &Arc<Socket>| {
            let peeked = socket.peek(&mut [MaybeUninit::uninit()]);
            !peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        self.shm.as_ref().is_some_and(|shm| shm.responses.has_unread())
            || self.socket.as_ref().is_some_and(has_news)
    }

    #[inline(always)]
    fn clear(&mut self) {
        self.bytes.clear();
        if self.bytes.capacity() > KEPT_BYTES {
            cold_path();
            self.bytes.shrink_to(KEPT_BYTES);
        }
        self.written = 0;
    }

    #[cold]
    fn shut_down(&self, how: Shutdown) {
        if let Some(socket) = &self.socket {
            _ = socket.shutdown(how);
        }
    }
}

/// The callbacks by which the core's worker reaches its link.
struct Hooks {
    link: Weak<Link>,
    started: Instant,
    process: Process,
    makers: &'static Makers,
}

impl Driver for Hooks {
    fn now(&self) -> Time {
        Time(self.started.elapsed().as_micros() as u64)
    }

    fn wake(&self) {
        if FLUSHING.get() != self.link.as_ptr()
            && let Some(link) = self.link.upgrade()
        {
            link.flush_soon();
        }
    }

    fn poll_soon(&self) -> bool {
        if FLUSHING.get() == self.link.as_ptr() {
            IS_LEFT_TO_TASK.set(true);
        }
        self.link.upgrade().inspect(|link| link.has_work.notify_one()).is_some()
    }

    fn wake_keeper(&self) {
        keeper::ask(Duty::KeepAlive, self.link.clone());
    }

    fn process(&self) -> Process {
        self.process.clone()
    }

    fn anchor(&self) -> Option<worker::Anchor> {
        Some(self.link.upgrade()?.anchor.get()?.upgrade()?)
    }

    fn detach(&self, work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return work };
        runtime.spawn(work);
        Box::pin(async {})
    }

    fn maker_of(&self, var: VarId) -> Option<Worker> {
        self.makers.find(var)
    }
}

/// A number that no other process or start will draw.
pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the operating system provides random numbers")
}

#[test]
fn an_outbox_that_is_never_empty_frees_what_it_has_written() {
    use std::io::Read;
    const MESSAGE_BYTES: usize = 1 << 20;
    let (ours, theirs) = Socket::pair(socket2::Domain::UNIX, socket2::Type::STREAM, None).unwrap();
    ours.set_nonblocking(true).unwrap();
    let mut outbox = Outbox { socket: Some(Arc::new(ours)), ..Outbox::default() };
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    // The link is the bottleneck, so the next message is always ready before the last has left.
    for number in 0..30 {
        outbox.bytes.extend(vec![number; MESSAGE_BYTES]);
        sent.extend(vec![number; MESSAGE_BYTES]);
        while sent.len() - received.len() > 2 * MESSAGE_BYTES {
            outbox.write();
            (&theirs).take(4096).read_to_end(&mut received).unwrap();
        }
        assert!(
            outbox.bytes.len() <= 7 * MESSAGE_BYTES,
            "message {number} found the old ones kept"
        );
    }
    assert!(sent.starts_with(&received));
}
