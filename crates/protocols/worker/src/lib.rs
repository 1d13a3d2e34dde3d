//! The worker's side of the protocol: running bodies, and talking to a gateway on their behalf.
//!
//! Everything here is untyped and pure. The library drives it with sockets and the simulator with
//! simulated time, through a [`Driver`] and [`Worker::poll`]. Its futures need no particular
//! runtime.
//!
//! ```text
//!  Call ── one after another ──► Attempt ── View: what it saw, always one consistent state
//!    │     (the retry loop)         │   └── Changes: what it would write
//!    │                              Tx: the body's handle on it
//!    └────────────► Session: requests in flight, across reconnections
//! ```

mod aside;
mod attempt;
mod branch;
mod call;
mod changes;
mod copied;
mod deferred;
mod doubt;
mod epochs;
mod error;
mod expiry;
mod feed;
mod fetch;
mod fields;
mod forwards;
mod guess;
mod holding;
mod layouts;
mod locks;
mod meter;
mod operations;
mod pending;
mod prefetch;
mod read_ahead;
mod reader;
mod resolve;
pub mod respread;
mod reuse;
pub mod rules;
mod session;
mod size;
mod small_map;
mod snapshot;
mod taken;
#[cfg(test)]
mod tests;
mod timers;
mod timing;
pub mod tree;
mod turnover;
mod tx;
mod undo;
mod view;
mod work_queue;

use std::hint::cold_path;
use std::sync::{Arc, PoisonError};
use std::task::Waker;

use futures_util::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard, RwLock};
use tessel_base::Time;
use tessel_wire::VarId;
use tessel_wire::reclaim::Process;
use tessel_wire::worker::{Request, Response, ToWorker, Welcome};

use self::aside::rarely;
pub use self::branch::Branch;
pub use self::call::{Call, Finish, Outcome, as_body};
pub use self::copied::{Copied, Copies, HostCopy};
pub use self::deferred::{Later, Store, Supply};
pub use self::doubt::{InDoubt, Record};
pub use self::error::{Error, Failure, Stop};
pub use self::feed::{Follower, Standing};
pub use self::fields::{FieldChange, RecordKey, field_count, stored_field};
pub use self::meter::Meter;
pub use self::operations::OperationId;
pub use self::resolve::Resolution;
use self::session::Session;
pub use self::session::{Anchor, Forking, Hold, Kind};
pub use self::snapshot::Snapshot;
pub use self::timing::SNAPSHOT_LIFETIME;
pub use self::tx::Tx;
pub use self::undo::Writes;
pub use self::work_queue::{Claim, JobCounts, JobInfo, JobOptions, Lease, WorkQueue};

/// What a [`Worker`] needs from the world. Only `wake` may call back into the worker.
pub trait Driver: Send + Sync + 'static {
    /// The time on a monotonic clock.
    fn now(&self) -> Time;

    /// Asks for a call to [`Worker::poll`]. It is asked at most once between two polls.
    fn wake(&self);

    /// Asks for a poll once the work that is ready has run, since that may add to what is sent. Returns
    /// false if [`Self::wake`] is no sooner, and is to be used instead.
    fn poll_soon(&self) -> bool {
        false
    }

    /// Asks for calls to [`Worker::keep_alive`], from a thread that no body can block.
    fn wake_keeper(&self);

    /// The worker's process, so that a node can later tell that it is gone.
    fn process(&self) -> Process;

    /// Something that keeps the session from ending. Each [`Hold`] that the program has owns one.
    fn anchor(&self) -> Option<Anchor> {
        None
    }

    /// Starts work that no call needs to wait for. A driver that has no tasks gives it back to be awaited.
    fn detach(&self, work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        work
    }

    /// The worker in this process that generated the id `var`, if there is one.
    fn maker_of(&self, _var: VarId) -> Option<Worker> {
        None
    }
}

/// What the driver is to do after a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Next {
    /// When to poll again. It seldom changes while requests are outstanding.
    pub timer: Time,
    /// The node has stalled: drop the connection, and try another node.
    pub hang_up: bool,
}

/// A variable that holds items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Items {
    /// Concurrent consumers each get a different item.
    Bag(VarId),
    /// Strictly first in, first out.
    Queue(VarId),
}

impl Items {
    /// The variable itself.
    pub fn var(self) -> VarId {
        let (Self::Bag(var) | Self::Queue(var)) = self;
        var
    }
}

/// One session with a cluster, shared by any number of concurrent calls.
#[derive(Clone)]
pub struct Worker(Arc<Shared>);

impl PartialEq for Worker {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

struct Shared {
    session: Mutex<Session>,
    copied: Mutex<copied::Cache>,
    layouts: layouts::Layouts,
    forwards: forwards::Known,
    pages: RwLock<tree::Cache>,
    driver: Arc<dyn Driver>,
}

/// The program's side.
impl Worker {
    /// A worker with no connection yet. `seed` is its session's [`Secret`](tessel_wire::Secret),
    /// and must be drawn at random each time a program starts.
    pub fn new(seed: u64, driver: Arc<dyn Driver>) -> Self {
        let session = Mutex::new(Session::new(seed, driver.process(), driver.now()));
        Self(Arc::new(Shared {
            session,
            copied: Mutex::default(),
            layouts: Default::default(),
            forwards: Default::default(),
            pages: RwLock::default(),
            driver,
        }))
    }

    /// The welcome from the most recent node.
    #[inline(always)]
    pub fn welcome(&self) -> Option<Arc<Welcome>> {
        self.session().welcome.clone()
    }

    /// Waits until some node has welcomed this worker.
    pub async fn ready(&self) -> Result<Arc<Welcome>, Error> {
        if let Some(welcome) = self.welcome() {
            return Ok(welcome);
        }
        cold_path();
        Box::pin(self.request(Request::Ping)).await?;
        Ok(self.welcome().expect("no request is sent before a welcome"))
    }

    /// Sends a request that is safe to repeat, and waits for its response.
    pub async fn request(&self, request: Request) -> Result<Response, Error> {
        self.submit(request, Vec::new())?.await
    }

    /// Notes that nodes take this worker for a reader, so that its calls need other ways to make progress than locks.
    pub fn set_read_only(&self) {
        self.session().is_read_only = true;
    }

    /// Ends the session. Calls fail from now on, and one more poll yields the last messages.
    pub fn close(&self) {
        self.update(|session, _| session.close());
    }

    /// Makes calls fail from now on, as closing does, but goes on holding variables.
    pub fn end_calls(&self) {
        self.update(|session, _| session.end_calls());
    }

    /// Whether the worker has been closed, or [`Self::end_calls`] has been called.
    pub fn has_ended_calls(&self) -> bool {
        self.session().has_ended_calls()
    }
}

/// The driver's side.
impl Worker {
    /// Reports that a connection has opened. A `watched` connection cannot fail silently, because
    /// the driver will report it if the node [stalls](Self::stalled). Poll afterwards.
    pub fn connected(&self, watched: bool) {
        self.drive(|session, now| session.connected(watched, now));
    }

    /// Says which format the next connection's node knows. Only a node of format 0.6 takes holds in blocks.
    pub fn expect_format(&self, format: tessel_wire::Format) {
        let mut session = self.session();
        session.tally.start();
        session.holds.may_use_blocks = format >= tessel_wire::Format::V0_6;
    }

    /// Reports that more has arrived of a message that is not yet whole. The answer to a ping may be
    /// behind it, so that shows as well that the node is running.
    pub fn receiving(&self) {
        self.drive(Session::receiving);
    }

    /// Tells the node how many bytes have arrived in pieces. Poll afterwards.
    pub fn acknowledge_pieces(&self, bytes: u64) {
        self.session().notify(Request::Received(bytes));
    }

    /// A watched node has stopped running, after all the messages so far. Poll afterwards.
    pub fn stalled(&self) {
        self.session().stalled();
    }

    /// Handles a message. Poll afterwards. An error means that the connection must be dropped.
    pub fn handle(&self, message: ToWorker) -> Result<(), Error> {
        self.drive(|session, now| session.handle(message, now))
    }

    /// The connection is gone. Poll afterwards.
    pub fn disconnected(&self) {
        self.drive(Session::disconnected);
    }

    /// Runs the timers, and appends the frames to send. From now on they count as possibly sent.
    pub fn poll(&self, out: &mut Vec<u8>) -> Next {
        self.drive(|session, now| session.poll(out, now))
    }

    /// Renews the locks of bodies that are taking a while. Call it again at the time that it
    /// returns, or else after the next [`Driver::wake_keeper`].
    pub fn keep_alive(&self) -> Option<Time> {
        self.update(Session::keep_alive)
    }
}

impl Worker {
    fn session(&self) -> MutexGuard<'_, Session> {
        self.0.session.lock()
    }

    fn copied(&self) -> MutexGuard<'_, copied::Cache> {
        self.0.copied.lock()
    }

    /// Changes the session, then wakes the calls that can go on.
    fn drive<T>(&self, change: impl FnOnce(&mut Session, Time) -> T) -> T {
        let (mut session, now) = self.enter();
        let result = change(&mut session, now);
        wake_calls(session);
        result
    }

    /// As [`Self::drive`], for a change that the driver may need to hear of.
    fn update<T>(&self, change: impl FnOnce(&mut Session, Time) -> T) -> T {
        let (mut session, now) = self.enter();
        let result = change(&mut session, now);
        self.leave(session, now);
        result
    }

    /// This and [`Self::leave`] are not inlined. A process that has just been woken pays for each copy of
    /// them that it runs, and hardly at all for running one copy again.
    #[inline(never)]
    fn enter(&self) -> (MutexGuard<'_, Session>, Time) {
        (self.session(), self.0.driver.now())
    }

    #[inline(never)]
    fn leave(&self, mut session: MutexGuard<Session>, now: Time) {
        let needs_poll = session.ask_for_poll(now);
        wake_calls(session);
        if needs_poll {
            self.0.driver.wake();
        }
    }

    /// Sends a request that gets no response, if there is a connection to send it on.
    fn notify(&self, request: Request) {
        self.update(|session, _| session.notify(request));
    }
}

/// Unlocks the session, and wakes the calls that can go on.
#[inline(never)]
fn wake_calls(mut session: MutexGuard<Session>) {
    let Some(last) = session.woken.pop() else { return };
    let others = (!session.woken.is_empty()).then(|| std::mem::take(&mut session.woken));
    drop(session);
    if let Some(others) = others {
        rarely(|| others.into_iter().for_each(Waker::wake));
    }
    last.wake();
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    // No body runs under a lock, so a poisoned one only means that a panic is already unwinding.
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
