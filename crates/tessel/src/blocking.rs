//! The same library for programs with no async runtime.
//!
//! Bodies are plain closures, and inside them [`.wait()`](Wait::wait) stands for `.await`. So the
//! handles are the same, and so is any async function that takes a `tx`.
//!
//! ```
//! use tessel::blocking::{Tessel, Wait};
//!
//! # let folder = tempfile::tempdir()?;
//! let tessel = Tessel::open(folder.path())?;
//! let (rush, routine) = (tessel.bag::<u32>()?, tessel.bag::<u32>()?);
//! let job = std::thread::scope(|threads| {
//!     threads.spawn(|| tessel.atomically(|tx| routine.put(tx, 7)));
//!     tessel.atomically(|tx| tx.or_else(|tx| rush.take(tx).wait(), |tx| routine.take(tx).wait()))
//! })?;
//! assert_eq!(job, 7);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A thread that waits does the connection's I/O itself. None of this may be called, or dropped,
//! inside an async runtime.

use std::error::Error as StdError;
use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::status::NodeStatus;
use tessel_wire::{ClusterId, ClusterMap, HostId, NodeId};
use tokio::runtime::{self, Runtime};
use tokio::sync::Notify;

#[cfg(feature = "open")]
use crate::NodeOptions;
use crate::link::Link;
use crate::thread_locals::{self, Scoped, with_thread_locals};
use crate::{
    Addresses, AnyHandle, Attempt, DoubtId, Error, Failure, Handle, Id, Outcome, Result, Schema,
    Storable, TArray, TBag, TBoundedBag, TChan, TCopied, TCounter, TMVar, TMap, TOrderedMap,
    TQueue, TRecordMap, TSem, TSpreadArray, TSpreadMap, TTimer, TVar, TWorkQueue,
};

thread_local! {
    /// The engine of the call that this thread is in.
    static ENGINE: Scoped<Arc<Engine>> = const { thread_locals::unset() };
}

/// The blocking form of [`crate::Tessel`]. Clones share it, and many threads may use it at once.
#[derive(Clone, Debug)]
pub struct Tessel {
    inner: crate::Tessel,
    engine: Arc<Engine>,
}

/// Repeats methods of [`crate::Tessel`], waiting for each if it is `async`.
macro_rules! forward {
    ($how:ident: $(
        fn $name:ident $(<$($T:ident $(: $bound:ident $(+ $more:ident)?)?),+>)?
            ($($arg:ident: $type:ty),*) -> $result:ty;
    )*) => {$(
        #[doc = concat!("See [`crate::Tessel::", stringify!($name), "`].")]
        pub fn $name $(<$($T $(: $bound $(+ $more)?)?),+>)? (&self, $($arg: $type),*) -> $result {
            forward!(@$how self, self.inner.$name($($arg),*))
        }
    )*};
    (@waiting $tessel:ident, $call:expr) => { $tessel.engine.run($call) };
    (@plain $tessel:ident, $call:expr) => { $call };
}

impl Tessel {
    /// See [`crate::Tessel::connect`].
    pub fn connect(addresses: impl Addresses) -> Result<Self> {
        Self::start(crate::Tessel::connect(addresses))
    }

    /// See [`crate::Tessel::connect_from_env`].
    pub fn connect_from_env() -> Result<Self> {
        Self::start(crate::Tessel::connect_from_env())
    }

    /// See [`crate::Tessel::open`].
    #[cfg(feature = "open")]
    pub fn open(folder: impl Into<std::path::PathBuf>) -> Result<Self> {
        Self::open_with(NodeOptions::new(folder))
    }

    /// See [`NodeOptions::open`].
    #[cfg(feature = "open")]
    pub fn open_with(options: NodeOptions) -> Result<Self> {
        Self::start(options.open())
    }

    fn start(connecting: impl Future<Output = Result<crate::Tessel>> + Send) -> Result<Self> {
        with_thread_locals(|| Self::start_here(connecting))
    }

    fn start_here(connecting: impl Future<Output = Result<crate::Tessel>>) -> Result<Self> {
        let runtime = (runtime::Builder::new_current_thread().enable_all().build())
            .map_err(|error| Error::Invalid(format!("could not set up for I/O: {error}")))?;
        let inner = runtime.block_on(connecting)?;
        let runtime = Arc::new(runtime);
        inner.link().idle_runtime.get_or_init(|| Arc::downgrade(&runtime));
        Ok(Self { engine: Arc::new(Engine { runtime, link: inner.link().clone() }), inner })
    }

    /// See [`crate::Tessel::close`].
    pub fn close(self) {
        with_thread_locals(move || self.engine.run(self.inner.close()));
    }

    /// As [`close`](Self::close), for a binding that has cancelled every call. It stops this program's node even
    /// if there are other clones.
    #[doc(hidden)]
    pub fn close_with_node(self) {
        self.engine.run(self.inner.close_with_node());
    }

    /// See [`crate::Tessel::atomically`]. **The body may run many times.**
    pub fn atomically<T>(&self, body: impl FnOnce(&Tx) -> Attempt<T> + Clone) -> Result<T> {
        self.engine.run(self.inner.named_after(&body).atomically(async move |tx| body(&Tx(tx))))
    }

    /// See [`crate::Tessel::atomically_within`]. After `limit`, each operation that the body waits
    /// for fails with [`Error::Timeout`]. Nothing else can interrupt a body that is running.
    pub fn atomically_within<T>(
        &self,
        limit: Duration,
        body: impl FnOnce(&Tx) -> Attempt<T> + Clone,
    ) -> Result<T, Failure> {
        let named = self.inner.named_after(&body);
        self.engine.run(named.atomically_within(limit, async move |tx| body(&Tx(tx))))
    }

    /// See [`crate::Tessel::named`].
    pub fn named(&self, name: &str) -> Self {
        Self { inner: self.inner.named(name), engine: self.engine.clone() }
    }

    /// See [`crate::Tessel::snapshot`].
    pub fn snapshot<T>(&self, read: impl FnOnce(&Tx) -> Attempt<T>) -> Result<T> {
        self.snapshot_for(crate::SNAPSHOT_LIFETIME, read)
    }

    /// See [`crate::Tessel::snapshot_for`].
    pub fn snapshot_for<T>(
        &self,
        lifetime: Duration,
        read: impl FnOnce(&Tx) -> Attempt<T>,
    ) -> Result<T> {
        self.engine.run(self.inner.snapshot_for(lifetime, async move |tx| read(&Tx(tx))))
    }

    /// See [`crate::Tessel::load`].
    pub fn load<K, V>(
        &self,
        map: &(impl crate::AnyMap<Key = K, Value = V> + Send + Sync + 'static),
        entries: impl IntoIterator<Item = (K, V)>,
        progress: impl FnMut(u64),
    ) -> Result<u64, crate::PartlyLoaded>
    where
        K: Serialize + Send + Sync + 'static,
        V: Serialize + Send + Sync + 'static,
    {
        self.engine.run(self.inner.load(map, entries, progress))
    }

    /// See [`crate::Tessel::alter`].
    pub fn alter<K, V: Serialize + DeserializeOwned>(
        &self,
        map: &TOrderedMap<K, V>,
        alteration: &crate::Alteration,
        progress: impl FnMut(crate::Progress),
    ) -> Result<bool, crate::AlterFailure> {
        self.engine.run(self.inner.alter(map, alteration, progress))
    }

    /// The same connection, in the form that async code takes.
    pub fn as_async(&self) -> &crate::Tessel {
        &self.inner
    }

    /// Blocks on a future that uses [`as_async`](Self::as_async), doing its I/O meanwhile.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.engine.run(future)
    }

    /// See [`crate::Tessel::on`].
    pub fn on(&self, host: HostId) -> Self {
        Self { inner: self.inner.on(host), engine: self.engine.clone() }
    }

    forward! { waiting:
        fn resolve(id: &DoubtId) -> Result<Outcome>;
        fn resolve_with_results(id: &DoubtId) -> Result<(Outcome, Vec<crate::AnyResult>)>;
        fn var<T: Storable>(value: T) -> Result<TVar<T>>;
        fn counter(count: i64) -> Result<TCounter>;
        fn bag<T>() -> Result<TBag<T>>;
        fn queue<T>() -> Result<TQueue<T>>;
        fn bounded_queue<T>(capacity: u64) -> Result<TQueue<T>>;
        fn array<T: Serialize + DeserializeOwned>(len: u64, fill: T) -> Result<TArray<TVar<T>>>;
        fn counters(len: u64, fill: i64) -> Result<TArray<TCounter>>;
        fn tmap<K, V>() -> Result<TMap<K, V>>;
        fn mvar<T: Storable>(value: Option<T>) -> Result<TMVar<T>>;
        fn chan<T>() -> Result<TChan<T>>;
        fn broadcast_chan<T>() -> Result<TChan<T>>;
        fn sem(units: i64) -> Result<TSem>;
        fn bounded_bag<T>(capacity: u64) -> Result<TBoundedBag<T>>;
        fn timer() -> Result<TTimer>;
        fn work_queue<T>(max_tries: u32) -> Result<TWorkQueue<T>>;
        fn copied<T: Storable>(value: T) -> Result<TCopied<T>>;
        fn ordered_map<K, V: Serialize + DeserializeOwned>(schema: &Schema) -> Result<TOrderedMap<K, V>>;
        fn spread_ordered_map<K, V: Serialize + DeserializeOwned>(schema: &Schema) -> Result<TOrderedMap<K, V>>;
        fn record_map<K, V: DeserializeOwned>(counters: &[&str]) -> Result<TRecordMap<K, V>>;
        fn spread_record_map<K, V: DeserializeOwned>(counters: &[&str]) -> Result<TRecordMap<K, V>>;
        fn spread_map<K, V>() -> Result<TSpreadMap<K, V>>;
        fn spread_array<T: Serialize + DeserializeOwned>(len: u64, fill: T) -> Result<TSpreadArray<TVar<T>>>;
        fn spread_counters(len: u64, fill: i64) -> Result<TSpreadArray<TCounter>>;
        fn register(name: &str, handle: &impl Handle) -> Result<()>;
        fn replace(name: &str, handle: &impl Handle) -> Result<Option<AnyHandle>>;
        fn unregister(name: &str) -> Result<AnyHandle>;
        fn lookup<H: Handle>(name: &str) -> Result<H>;
        fn wait_for<H: Handle>(name: &str) -> Result<H>;
        fn names(prefix: &str) -> Result<Vec<(String, AnyHandle)>>;
        fn export(handle: &impl Handle, life: Duration) -> Result<String>;
        fn import<H: Handle>(text: &str) -> Result<H>;
        fn feed(name: &str, of: impl IntoIterator<Item = AnyHandle>) -> Result<crate::feed::Feed>;
        fn feed_with(options: crate::feed::Options) -> Result<crate::feed::Feed>;
        fn drop_feed(name: &str) -> Result<()>;
        fn feeds() -> Result<Vec<crate::feed::Consumer>>;
        fn hosts() -> Result<Vec<HostId>>;
        fn new_host() -> Result<HostId>;
        fn map() -> Result<Arc<ClusterMap>>;
        fn status() -> Result<NodeStatus>;
        fn stop_waiting_for(host: HostId, gone: NodeId) -> Result<NodeStatus>;
    }

    forward! { plain:
        fn cluster() -> ClusterId;
        fn home() -> HostId;
        fn node() -> NodeId;
        fn address() -> Option<String>;
        fn handle(id: Id) -> Result<AnyHandle>;
    }
}

/// A [`crate::Tx`] whose branches are plain closures. It can be passed wherever that can.
#[derive(Debug)]
pub struct Tx<'a>(&'a crate::Tx);

impl Tx<'_> {
    /// See [`crate::Tx::or_else`].
    pub fn or_else<T>(
        &self,
        first: impl FnOnce(&Tx) -> Attempt<T>,
        second: impl FnOnce(&Tx) -> Attempt<T>,
    ) -> Attempt<T> {
        self.0.or_else(async |_| first(self), async |_| second(self)).wait()
    }

    /// See [`crate::Tx::optional`].
    pub fn optional<T>(&self, branch: impl FnOnce(&Tx) -> Attempt<T>) -> Attempt<Option<T>> {
        self.0.optional(async |_| branch(self)).wait()
    }

    /// See [`crate::Tx::first_of`].
    pub fn first_of<C, T>(
        &self,
        choices: impl IntoIterator<Item = C>,
        branch: impl Fn(&Tx, C) -> Attempt<T>,
    ) -> Attempt<T> {
        self.0.first_of(choices, async |_, choice| branch(self, choice)).wait()
    }

    /// See [`crate::Tx::catch`].
    pub fn catch<T, E: StdError + 'static>(
        &self,
        body: impl FnOnce(&Tx) -> Attempt<T>,
    ) -> Attempt<Result<T, E>> {
        self.0.catch(async |_| body(self)).wait()
    }
}

impl Deref for Tx<'_> {
    type Target = crate::Tx;

    fn deref(&self) -> &crate::Tx {
        self.0
    }
}

/// `.await`, for the body of a blocking transaction.
pub trait Wait: Future + Sized {
    /// Blocks until this is done.
    ///
    /// # Panics
    ///
    /// If this thread is not running the body of a blocking transaction.
    fn wait(self) -> Self::Output {
        ENGINE
            .with_borrow(|it| Option::clone(it))
            .expect("`wait` is for use inside a body")
            .run(self)
    }
}

impl<F: Future> Wait for F {}

/// Runs futures on the calling thread, and the link's task in between.
struct Engine {
    runtime: Arc<Runtime>,
    link: Arc<Link>,
}

impl Engine {
    /// The future is polled outside the runtime, so that it can itself call this.
    fn run<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let _outer = thread_locals::set(&ENGINE, self.clone());
        scopeguard::defer!(self.link.leave_unattended());
        let _timers = (!thread_locals::are_lost()).then(|| self.runtime.enter());
        let bell = Arc::new(Bell(Notify::new()));
        let waker = Waker::from(bell.clone());
        let mut future = pin!(future);
        loop {
            match self.link.then_flush(|| future.as_mut().poll(&mut Context::from_waker(&waker))) {
                Poll::Ready(result) => return result,
                Poll::Pending => with_thread_locals(|| self.runtime.block_on(bell.0.notified())),
            }
        }
    }
}

/// Makes a timer or a task. A blocking call needs this for any that it makes on its caller's thread, which
/// may be [unable to use Tokio](thread_locals).
pub(crate) fn in_runtime<T: Send>(make: impl FnOnce() -> T + Send) -> T {
    let engine = thread_locals::are_lost().then(|| ENGINE.with_borrow(|it| Option::clone(it)));
    let Some(engine) = engine.flatten() else { return make() };
    with_thread_locals(|| {
        let _timers = engine.runtime.enter();
        make()
    })
}

impl std::fmt::Debug for Engine {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Engine").finish_non_exhaustive()
    }
}

struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}
