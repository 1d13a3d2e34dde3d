//! A future of the library's, for Python to block on or to poll.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tessel::{AnyHandle, Dynamic, Error};
use tokio::select;
use tokio::time::{sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::bell::Bell;
use crate::connection::Session;
use crate::errors::{Fault, raise};
use crate::local::Local;
use crate::reference::Reference;
use crate::tx::Tx;
use crate::{lock, values};

/// How often the main thread stops waiting to let Python's signal handlers run.
const SIGNAL_CHECK: Duration = Duration::from_millis(100);

/// What a task comes to.
pub enum Reply {
    /// Any handles in it are held by the attempt that read it.
    Value(Dynamic),
    Handle(AnyHandle),
    /// An attempt whose body is to be run.
    Attempt(tessel::Tx),
}

/// When the waits of one call must end.
#[derive(Clone)]
pub struct Limit {
    pub session: Arc<Session>,
    deadline: Option<Instant>,
    /// Cancelled when the call is given up, or its connection is closed.
    pub cancel: CancellationToken,
}

impl Limit {
    pub fn new(session: &Arc<Session>, seconds: Option<f64>) -> PyResult<Self> {
        let deadline = seconds.map(span).transpose()?.and_then(|it| Instant::now().checked_add(it));
        Ok(Self { session: session.clone(), deadline, cancel: session.closed.child_token() })
    }

    pub fn error(&self) -> Error {
        if self.cancel.is_cancelled() { Error::Closed } else { Error::Timeout }
    }

    pub fn is_reached(&self) -> bool {
        self.cancel.is_cancelled() || self.deadline.is_some_and(|at| at <= Instant::now())
    }

    pub async fn reached(&self) {
        let timer = OptionFuture::from(self.deadline.map(|at| sleep_until(at.into())));
        // No one runs the timers while a blocking body computes, so the clock is asked as well.
        let is_late = |_: &mut Context| match self.is_reached() {
            true => Poll::Ready(()),
            false => Poll::Pending,
        };
        select! {
            biased;
            () = self.cancel.cancelled() => {}
            () = poll_fn(is_late) => {}
            Some(()) = timer => {}
        }
    }
}

/// A span of time, from Python's seconds. One that is negative is over already.
pub fn span(seconds: f64) -> PyResult<Duration> {
    if seconds.is_nan() {
        return Err(raise("Misuse", "a time must be a number of seconds"));
    }
    Ok(Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX))
}

type Work = BoxFuture<'static, Result<Reply, Fault>>;

/// It does nothing until it is run, and can be run to its end once.
#[pyclass(frozen, module = "tessel._native")]
pub struct Task(Local<(Limit, Mutex<Option<Work>>)>);

#[pymethods]
impl Task {
    /// Runs one that never waits.
    fn now(&self, py: Python) -> PyResult<Py<PyAny>> {
        let result = self.take()?.now_or_never().expect("this operation sends no message");
        self.deliver(py, result?)
    }

    /// Blocks without the GIL. If `signals`, an exception from a signal's handler ends the wait.
    fn wait(&self, py: Python, signals: bool) -> PyResult<Py<PyAny>> {
        let (tessel, mut work) = (self.limit()?.session.tessel()?, self.take()?);
        loop {
            let slice = async {
                match signals {
                    true => timeout(SIGNAL_CHECK, &mut work).await.ok(),
                    false => Some((&mut work).await),
                }
            };
            match py.detach(|| tessel.block_on(slice)) {
                Some(result) => return self.deliver(py, result?),
                None => py.check_signals()?,
            }
        }
    }

    /// Returns its result in a tuple, or else none, and then rings `bell` with `number` when it is
    /// worth polling again.
    fn poll(&self, py: Python, bell: &Bell, number: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let (tessel, mut work) = (self.limit()?.session.tessel()?, self.take()?);
        let waker = bell.waker(number)?;
        match tessel.block_on(async { work.poll_unpin(&mut Context::from_waker(&waker)) }) {
            Poll::Ready(result) => Ok(Some((self.deliver(py, result?)?,))),
            Poll::Pending => {
                *lock(&self.0.get()?.1) = Some(work);
                Ok(None)
            }
        }
    }

    /// Drops whatever is left of it.
    fn cancel(&self) {
        _ = self.0.get().map(|(_, work)| lock(work).take());
    }
}

impl Task {
    /// For work that minds the limit itself.
    pub fn new(limit: Limit, work: Work) -> Self {
        Self(Local::new((limit, Mutex::new(Some(work)))))
    }

    /// For work that is safe to drop, as it is when the limit is reached.
    pub fn within(
        limit: Limit,
        work: impl Future<Output = Result<Reply, Fault>> + Send + 'static,
    ) -> Self {
        let own = limit.clone();
        let limited = async move {
            select! {
                biased;
                result = pin!(work) => result,
                () = own.reached() => Err(own.error().into()),
            }
        };
        Self::new(limit, limited.boxed())
    }

    fn limit(&self) -> PyResult<&Limit> {
        Ok(&self.0.get()?.0)
    }

    fn take(&self) -> PyResult<Work> {
        let work = lock(&self.0.get()?.1).take();
        work.ok_or_else(|| raise("Misuse", "this operation has been run already"))
    }

    fn deliver(&self, py: Python, reply: Reply) -> PyResult<Py<PyAny>> {
        match reply {
            Reply::Value(value) => values::to_python(py, value)?.into_py_any(py),
            Reply::Handle(handle) => Reference::new(handle).into_handle(py)?.into_py_any(py),
            Reply::Attempt(tx) => Tx::new(tx, self.limit()?.clone()).into_py_any(py),
        }
    }
}
