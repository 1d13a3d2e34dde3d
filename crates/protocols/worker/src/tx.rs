//! A body's handle on its attempt.
//!
//! A retry or a conflict is recorded here as well as returned, and the record decides how the
//! attempt ends. So a body that swallows one still cannot commit.

use std::future::poll_fn;
use std::hint::cold_path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use futures_util::lock::Mutex as AsyncMutex;
use parking_lot::{ReentrantMutex, ReentrantMutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::worker::Reason;
use tessel_wire::{HostId, Key, Listing, Priority, Shape, Timestamp, Value, VarId};

use super::aside::{boxed, rarely};
use super::attempt::{Attempt, Halt, each};
use super::call::Stopwatch;
use super::locks::Locks;
use super::pending::Running;
use super::prefetch::{Pattern, Prefetch};
use super::reuse::Reused;
use super::small_map::{SmallMap, clear};
use super::snapshot::Source;
use super::view::Sighting;
use super::{Error, Items, Stop, Worker, lock};

/// An operation that is answered from the view never has to wait, so a body that loops on reads
/// would never let its call be cancelled. One operation in this many yields to the executor first.
const OPERATIONS_PER_YIELD: u64 = 1024;

/// One attempt at a transaction. Its operations may be joined, and then share their rounds.
#[derive(Clone)]
pub struct Tx(Arc<Shared>);

struct Shared {
    worker: Worker,
    reason: Reason,
    priority: Priority,
    home: HostId,
    /// Held for each use of `state`, and across the several uses of [`Tx::alone`].
    turn: ReentrantMutex<()>,
    /// How many branches have begun and not ended.
    branches: AtomicUsize,
    /// None once the attempt has ended.
    state: Mutex<Option<Reused>>,
}

#[derive(Default)]
pub(super) struct State {
    pub attempt: Attempt,
    pub locks: Locks,
    pub noted: Option<Stop>,
    pub source: Source,
    /// On a cut, the size of the answers in the view.
    pub remembered_bytes: usize,
    pub stopwatch: Stopwatch,
    /// How many bytes may be written before the attempt's size is next measured.
    pub measure_after: usize,
    /// How many times the body has retried, in all its branches.
    pub retries: u64,
    /// How many actions it has left for after the commit, in all its branches.
    pub actions: u64,
    /// The thread that last did something that matters to a branch, and how often that has been
    /// another thread than the time before.
    thread: usize,
    pub thread_changes: u64,
    /// How many operations that may wait have been run.
    runs: u64,
    /// What a rerun would prefetch.
    pub asked: Prefetch,
    /// The copied variables that the body has read, and the stamps that the last attempt assumed.
    pub copied: Vec<super::copied::Reading>,
    pub last_stamps: super::copied::Stamps,
    pub copy_chores: super::copied::Chores,
    /// Whether the body may be shown their cached values.
    pub may_assume: bool,
    /// The prefetched answers. None counts as read unless the body asks for it.
    pub prefetched: FxHashMap<Key, Sighting>,
    /// What to prefetch once the body first reads.
    pub deferred: Option<Arc<AsyncMutex<Option<Prefetch>>>>,
    /// What the attempt is expected to do. Only its first round of reads depends on this.
    pub expected: Option<Pattern>,
    /// Whether the last call of its kind had several reads under way at once.
    pub expects_joins: bool,
    /// The queue that this first round popped from, if it did.
    pub first_pop: Option<Key>,
    /// Whether the body has asked a queue for an item.
    pub wants_queue: bool,
    pub rounds_done: u32,
    pub rounds_open: u32,
    pub running: Option<Running>,
    /// Whether a batch has answered it. The batch then holds the locks, and is waiting for the body, so
    /// no time is spent on waking the keeper.
    pub is_in_batch: bool,
    /// Each ask for an item lists the items before it, so a bag has only one such ask outstanding
    /// at a time.
    pub consumers: SmallMap<Items, Arc<AsyncMutex<()>>>,
}

impl State {
    /// Makes it as new, but for its buffers.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self {
            attempt,
            locks,
            noted,
            source,
            remembered_bytes,
            stopwatch,
            measure_after,
            retries,
            actions,
            thread,
            thread_changes,
            runs,
            asked,
            copied,
            last_stamps,
            copy_chores,
            may_assume,
            prefetched,
            deferred,
            expected,
            expects_joins,
            first_pop,
            wants_queue,
            rounds_done,
            rounds_open,
            running,
            is_in_batch,
            consumers,
        } = self;
        attempt.clear();
        asked.clear();
        clear(copied);
        consumers.clear();
        let is_rerun = locks.has_history()
            | !last_stamps.is_empty()
            | (prefetched.capacity() > 0)
            | deferred.is_some();
        if is_rerun | noted.is_some() | running.is_some() | !matches!(source, Source::Leaders) {
            rarely(|| {
                (*locks, *last_stamps, *prefetched, *deferred, *noted, *running, *source) =
                    Default::default()
            });
        }
        (*remembered_bytes, *stopwatch, *measure_after, *retries, *actions, *thread) =
            Default::default();
        (*thread_changes, *runs, *copy_chores, *may_assume, *expected, *expects_joins) =
            Default::default();
        (*first_pop, *wants_queue, *rounds_done, *rounds_open, *is_in_batch) = Default::default();
    }

    /// Takes the call's locks from an attempt that has ended.
    #[inline(always)]
    pub fn take_locks(&mut self) -> Locks {
        let stand_in = Locks::new(self.locks.priority);
        std::mem::replace(&mut self.locks, stand_in)
    }

    /// Any other reason to stop replaces a retry, since `or_else` may clear a retry.
    pub fn note(&mut self, stop: Stop) {
        self.retries += u64::from(stop == Stop::Retry);
        if matches!(self.noted, None | Some(Stop::Retry)) {
            self.noted = Some(stop);
        }
    }

    pub fn note_thread(&mut self) {
        let last = std::mem::replace(&mut self.thread, this_thread());
        self.thread_changes += u64::from(last != self.thread);
    }

    /// A count of all that matters to a branch: writes, looks at them, retries and actions.
    fn activity(&self) -> u64 {
        let changes = &self.attempt.changes;
        changes.mutations() + changes.looks() + self.retries + self.actions
    }
}

impl Tx {
    /// Why this attempt runs.
    pub fn reason(&self) -> Reason {
        self.0.reason
    }

    /// The transaction's position in every wait queue. It also identifies the transaction in each
    /// of its requests.
    pub fn priority(&self) -> Priority {
        self.0.priority
    }

    /// The earliest timestamp at which all that the attempt has read so far is known to be true.
    pub fn view_start(&self) -> Timestamp {
        self.inspect(|state| state.attempt.view.start())
    }

    /// Whether a [deduction](Self::deduct) would now go on without asking.
    pub fn may_presume(&self) -> bool {
        self.inspect(|state| state.attempt.may_presume)
    }

    /// The host of the worker's node.
    pub fn home(&self) -> HostId {
        self.0.home
    }

    /// Makes the attempt park until something that it read changes. Return this as the body's
    /// error.
    #[must_use = "the body should stop here, by returning this"]
    pub fn retry(&self) -> Stop {
        self.with(|_| Err::<(), _>(Stop::Retry)).expect_err("it was given an error")
    }

    /// Ends the attempt because its call's deadline has passed. Every later operation fails too,
    /// and no branch can catch the error.
    pub fn time_out(&self) -> Stop {
        self.fail(Error::Timeout)
    }

    /// Ends the attempt with `error`, whatever the body goes on to do.
    pub fn fail(&self, error: Error) -> Stop {
        _ = self.with(|state| {
            state.note(error.clone().into());
            Ok(())
        });
        error.into()
    }

    /// Records that the body has left an action, which a branch must undo as it does a write.
    pub fn note_action(&self) {
        _ = self.with(|state| {
            state.actions += 1;
            Ok(())
        });
    }

    /// Runs `steps` while no other thread can use the attempt, so that they count as one step.
    pub fn alone<T>(&self, steps: impl FnOnce() -> T) -> T {
        let _turn = self.0.turn.lock();
        steps()
    }

    /// The recorded reason to stop, which will end the attempt whatever the body returns.
    pub fn stopped(&self) -> Option<Stop> {
        self.with(|state| Ok(state.noted.clone())).unwrap_or_else(Some)
    }

    /// How many writes the attempt has made or undone, if it can still continue.
    pub fn mutations(&self) -> Result<u64, Stop> {
        self.with(|state| Ok(state.attempt.changes.mutations()))
    }

    /// Makes a variable, which exists once the transaction commits.
    pub fn create(&self, host: HostId, shape: Shape) -> Result<VarId, Stop> {
        let var = self.worker().session().names.variable(host);
        self.create_as(var, shape).map(|()| var)
    }

    /// Like [`Self::create`], with an id that the session has just generated.
    pub(super) fn create_as(&self, var: VarId, shape: Shape) -> Result<(), Stop> {
        self.hold_obtained(&[var]);
        self.worker().session().holds.set_uncommitted(var, true);
        self.hold(shape.refs());
        self.with(|state| Ok(state.attempt.create(var, shape)?))
    }

    /// A plain variable's value.
    pub async fn read(&self, key: Key) -> Result<Value, Stop> {
        self.run(|attempt| attempt.read(key)).await
    }

    /// The present value of a plain variable that the attempt has read before. It never waits.
    pub fn reread(&self, key: Key) -> Result<Value, Stop> {
        self.with(|state| match state.attempt.read(key) {
            Ok(value) => Ok(value),
            Err(Halt::Stop(stop)) => Err(stop),
            Err(Halt::Ask(_)) => {
                Err(Error::Invalid("the variable has not been read".into()).into())
            }
        })
    }

    /// The version at which the attempt has read `key`, if it has.
    pub fn version(&self, key: Key) -> Option<Timestamp> {
        self.inspect(|state| state.attempt.view.known(key).map(|it| it.version))
    }

    /// A plain variable's value as of this call, whatever the attempt writes before the result is awaited.
    pub fn read_as_of_now(&self, key: Key) -> impl Future<Output = Result<Value, Stop>> + use<> {
        let (tx, known) = (self.clone(), self.reread(key).ok());
        async move {
            match known {
                Some(value) => Ok(value),
                None => tx.run(|attempt| attempt.read_stored(key)).await,
            }
        }
    }

    /// Several values, in one round.
    pub async fn read_many(&self, keys: &[Key]) -> Result<Vec<Value>, Stop> {
        self.run(|attempt| each(keys, |key| attempt.read(key))).await
    }

    /// Sets a plain variable.
    pub fn write(&self, key: Key, value: Value) -> Result<(), Stop> {
        self.hold(value.refs());
        self.with(|state| Ok(state.attempt.write(key, value)?))
    }

    /// Adds to a counter, without reading it.
    pub fn add(&self, key: Key, amount: i64) -> Result<(), Stop> {
        self.with(|state| Ok(state.attempt.add(key, amount)?))
    }

    /// Takes from a counter, relying only on there being enough. Retries if there is not.
    pub async fn take(&self, key: Key, amount: i64) -> Result<(), Stop> {
        self.run(|attempt| attempt.take(key, amount)).await
    }

    /// As [`Self::take`], but a call's first attempt goes on without asking whether there is enough.
    pub async fn deduct(&self, key: Key, amount: i64) -> Result<(), Stop> {
        self.run(|attempt| attempt.deduct(key, amount)).await
    }

    /// A counter's exact count.
    pub async fn count(&self, key: Key) -> Result<i64, Stop> {
        self.run(|attempt| attempt.count(key)).await
    }

    /// Several counts, in one round.
    pub async fn count_many(&self, keys: &[Key]) -> Result<Vec<i64>, Stop> {
        self.run(|attempt| each(keys, |key| attempt.count(key))).await
    }

    /// Adds an item to an unbounded bag or queue, without reading it.
    pub fn put(&self, items: Items, value: Value) -> Result<(), Stop> {
        self.hold(value.refs());
        self.with(|state| Ok(state.attempt.put(items, value)?))
    }

    /// Adds an item to a bag or queue that was made with this capacity. Retries while it is full.
    pub async fn put_bounded(&self, items: Items, capacity: i64, value: Value) -> Result<(), Stop> {
        self.hold(value.refs());
        self.run(|attempt| attempt.put_bounded(items, capacity, value.clone())).await
    }

    /// Takes the next item. Retries while there is none.
    pub async fn pop(&self, items: Items) -> Result<Value, Stop> {
        self.run_as_consumer(items, |attempt| attempt.pop(items)).await
    }

    /// The item that [`Self::pop`] would take. Retries while there is none.
    pub async fn peek(&self, items: Items) -> Result<Value, Stop> {
        let may_reserve = !self.worker().session().is_read_only;
        self.run_as_consumer(items, |attempt| attempt.peek(items, may_reserve)).await
    }

    /// The exact number of items.
    pub async fn len(&self, items: Items) -> Result<i64, Stop> {
        self.run(|attempt| attempt.len(items)).await
    }

    /// One page of the indexes of a table's non-empty values, starting at `from`.
    pub async fn list(&self, table: VarId, from: u64) -> Result<Listing, Stop> {
        self.run(|attempt| attempt.list(table, from)).await
    }

    /// One page of the items of a bag or queue, starting at the index `from`, without this
    /// attempt's own puts and takes. It reserves no item, and holds none of the variables that they
    /// refer to.
    pub async fn list_items(&self, var: VarId, from: u64) -> Result<Listing, Stop> {
        self.run(|attempt| attempt.stored_listing(var, from)).await
    }
}

impl Tx {
    pub(super) fn new(
        worker: Worker,
        reason: Reason,
        home: HostId,
        locks: Locks,
        expected: Option<Pattern>,
        may_defer: bool,
    ) -> Self {
        let priority = locks.priority;
        let mut reused = Reused::default();
        let state = &mut *reused;
        (state.attempt.may_presume, state.attempt.may_defer) = (reason == Reason::First, may_defer);
        state.attempt.forwards = worker.forwards();
        (state.locks, state.thread, state.expected) = (locks, this_thread(), expected);
        state.expects_joins = expected.is_some_and(|it| it.joins_reads);
        state.stopwatch.began = Some(worker.0.driver.now());
        state.measure_after = tessel_wire::limits::TRANSACTION_BYTES;
        // A body that panics at an old value must be able to run again.
        state.may_assume = cfg!(panic = "unwind");
        let (turn, state) = (ReentrantMutex::new(()), Mutex::new(Some(reused)));
        Self(Arc::new(Shared { worker, reason, priority, home, turn, branches: 0.into(), state }))
    }

    /// A new handle on an attempt that has been [ended](Self::end). The body has no clone of it.
    pub(super) fn reopen(&self, state: Reused) -> Self {
        let (turn, state) = (ReentrantMutex::new(()), Mutex::new(Some(state)));
        let worker = self.worker().clone();
        Self(Arc::new(Shared { worker, turn, branches: 0.into(), state, ..*self.0 }))
    }

    /// Counts a branch that begins, or one that ends.
    pub(super) fn count_branch(&self, begins: bool) {
        self.0.branches.fetch_add(if begins { 1 } else { usize::MAX }, Ordering::Relaxed);
    }

    pub(super) fn is_in_branch(&self) -> bool {
        self.0.branches.load(Ordering::Relaxed) > 0
    }

    /// Holds these until the attempt has finished. They count as [given](crate::attempt::Attempt::given).
    pub(super) fn hold(&self, vars: &[VarId]) {
        if !vars.is_empty() {
            self.hold_some(vars, vars);
        }
    }

    /// As [`Self::hold`], for variables that the attempt creates, or that a host's answer refers to.
    pub(super) fn hold_obtained(&self, vars: &[VarId]) {
        if !vars.is_empty() {
            self.hold_some(vars, &[]);
        }
    }

    #[inline(never)]
    fn hold_some(&self, vars: &[VarId], given: &[VarId]) {
        let holds: SmallVec<[_; 2]> = self
            .worker()
            .update(|session, _| vars.iter().map(|&var| (var, session.holds.take(var))).collect());
        // An attempt that is over does not need the holds.
        _ = self.with(|state| {
            state.attempt.holds.extend(holds);
            state.attempt.given.extend_from_slice(given);
            Ok(())
        });
    }

    /// The session that the attempt belongs to.
    pub fn worker(&self) -> &Worker {
        &self.0.worker
    }

    /// Takes the attempt away from the body, and from any clone of this handle that it leaked.
    pub(super) fn end(self) -> Reused {
        let mut state = lock(&self.0.state).take().expect("only its call ends an attempt, once");
        state.running = None;
        state
    }

    /// Acts on an attempt that can still continue, and records a retry or a conflict.
    pub(super) fn with<T>(
        &self,
        act: impl FnOnce(&mut State) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let Some(mut entered) = self.enter() else { return Err(self.doom()) };
        let result = act(entered.state.as_mut().expect("it has been entered"));
        entered.leave(result.as_ref().err())?;
        result
    }

    /// Looks at the attempt, even if it cannot continue. It gives the default once that has ended.
    pub(super) fn inspect<T: Default>(&self, look: impl FnOnce(&State) -> T) -> T {
        lock(&self.0.state).as_deref().map(look).unwrap_or_default()
    }

    /// Locks the attempt, if it can still continue.
    #[inline(never)]
    fn enter(&self) -> Option<Entered<'_>> {
        let (_turn, state) = (self.0.turn.lock(), lock(&self.0.state));
        let activity =
            state.as_ref().filter(|it| matches!(it.noted, None | Some(Stop::Retry)))?.activity();
        Some(Entered { state, _turn, activity })
    }

    /// Why the attempt cannot continue.
    #[cold]
    fn doom(&self) -> Stop {
        lock(&self.0.state).as_ref().and_then(|it| it.noted.clone()).unwrap_or(Error::Ended.into())
    }

    /// Runs an operation, fetching what it needs until it completes.
    pub(super) async fn run<T>(
        &self,
        operation: impl Fn(&mut Attempt) -> Result<T, Halt>,
    ) -> Result<T, Stop> {
        let runs = self.with(|state| {
            state.prepare_snapshot_read()?;
            state.runs += 1;
            Ok(state.runs)
        })?;
        if runs % OPERATIONS_PER_YIELD == 0 {
            cold_path();
            yield_now().await;
        }
        loop {
            let step = self.with(|state| match state.attempt.run_checked(&operation) {
                Ok(result) => Ok(Ok(result)),
                Err(Halt::Ask(asks)) => {
                    state.attempt.changes.deferred.note_ask();
                    Ok(Err(asks))
                }
                Err(Halt::Stop(stop)) => Err(stop),
            })?;
            match step {
                Ok(result) => return Ok(result),
                Err(asks) => boxed(|| self.learn(asks)).await?,
            }
        }
    }

    pub(super) async fn run_as_consumer<T>(
        &self,
        items: Items,
        operation: impl Fn(&mut Attempt) -> Result<T, Halt>,
    ) -> Result<T, Stop> {
        let consumers = self.with(|state| {
            state.wants_queue |= matches!(items, Items::Queue(_));
            Ok(state.consumers.entry(items).or_default().clone())
        })?;
        let _alone = consumers.lock().await;
        self.run(operation).await
    }
}

/// The locks of one [`Tx::with`]. Taking and leaving them is not inlined, so that all uses share the code.
struct Entered<'a> {
    state: MutexGuard<'a, Option<Reused>>,
    _turn: ReentrantMutexGuard<'a, ()>,
    activity: u64,
}

impl Entered<'_> {
    /// Records how an act has ended. An error from here replaces the act's result.
    #[inline(never)]
    fn leave(mut self, stop: Option<&Stop>) -> Result<(), Stop> {
        let state = self.state.as_deref_mut().expect("it has been entered");
        let is_overtaken = state.attempt.changes.deferred.is_overtaken();
        let stop = if is_overtaken { Some(&Stop::Conflict) } else { stop };
        if let Some(stop @ (Stop::Retry | Stop::Conflict)) = stop {
            rarely(|| state.note(stop.clone()));
        }
        if state.activity() != self.activity {
            state.note_thread();
            if !matches!(state.source, Source::Leaders) {
                rarely(|| state.refuse_writes_to_cut())?;
            }
            state.check_writes_fit()?;
        }
        if is_overtaken { Err(Stop::Conflict) } else { Ok(()) }
    }
}

/// A number that no other running thread has.
fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

/// Returns to the executor once, and asks to be polled again.
async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
