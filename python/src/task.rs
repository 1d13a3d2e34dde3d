//! A future of the library's, for Python to block on or to poll.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tessel::{AnyHandle, Dynamic, binding, blocking};
use tessel_ffi::later::Results;
use tessel_ffi::{Fault, Limit, span};
use tokio::time::timeout;

use crate::bell::Bell;
use crate::connection::Session;
use crate::errors::{exception, raise};
use crate::local::Local;
use crate::reference::Reference;
use crate::tx::{TOKEN, Tx};
use crate::{lock, values, with_thread_locals};

/// How often the main thread stops waiting to let Python's signal handlers run.
const SIGNAL_CHECK: Duration = Duration::from_millis(100);

/// The result of a task.
pub enum Reply {
    /// Any handles in it are held by the attempt that read it.
    Value(Dynamic),
    /// As `Value`, for what an operation of this attempt has removed. That is undone if Python cannot hold it.
    Taken(Dynamic, Arc<tessel::Tx>),
    Handle(AnyHandle),
    Results(Results),
    /// An attempt whose body is to be run.
    Attempt(tessel::Tx),
}

/// The connection that a call uses, and when its waits must end.
#[derive(Clone)]
pub struct Caller {
    pub session: Arc<Session>,
    pub limit: Limit,
}

impl Caller {
    pub fn new(session: &Arc<Session>, seconds: Option<f64>) -> PyResult<Self> {
        let timeout = seconds.map(span).transpose().map_err(exception)?;
        Ok(Self { session: session.clone(), limit: Limit::new(&session.closed, timeout) })
    }
}

type Work = BoxFuture<'static, Result<Reply, Fault>>;

/// A future for Python. It does nothing until it is run, and can be run to its end only once.
#[pyclass(frozen, module = "tessel._native")]
pub struct Task {
    state: Local<(Caller, Mutex<Option<Work>>)>,
    seldom_waits: bool,
    has_threads: bool,
}

#[pymethods]
impl Task {
    /// Runs a task that never waits.
    fn now(&self, py: Python) -> PyResult<Py<PyAny>> {
        let work = self.take()?;
        let result = with_thread_locals(|| work.now_or_never());
        self.deliver(py, result.expect("this operation sends no message"))
    }

    /// Blocks without the GIL. If `signals`, an exception from a signal's handler ends the wait.
    fn wait(&self, py: Python, signals: bool) -> PyResult<Py<PyAny>> {
        let (tessel, mut work) = (self.caller()?.session.tessel()?, self.take()?);
        if self.seldom_waits
            && let Poll::Ready(result) =
                poll_once(&self.caller()?.session, &tessel, &mut work, Waker::noop())
        {
            return self.deliver(py, result);
        }
        loop {
            let slice = async {
                match signals {
                    true => timeout(SIGNAL_CHECK, &mut work).await.ok(),
                    false => Some((&mut work).await),
                }
            };
            match py.detach(|| with_thread_locals(|| tessel.block_on(slice))) {
                Some(result) => return self.deliver(py, result),
                None => {
                    if let Err(interruption) = py.check_signals() {
                        self.abandon(py, work, interruption.value(py));
                        return Err(interruption);
                    }
                }
            }
        }
    }

    /// Returns its result in a tuple, or else none, and then rings `bell` with `number` when it is
    /// worth polling again.
    fn poll(&self, py: Python, bell: &Bell, number: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let session = &self.caller()?.session;
        let tessel = match session.tessel() {
            Err(_closed) if self.has_threads => {
                return Ok(Some((self.deliver(py, self.finish(py, self.take()?)?)?,)));
            }
            tessel => tessel?,
        };
        let (mut work, waker) = (self.take()?, bell.waker(number)?);
        match poll_once(session, &tessel, &mut work, &waker) {
            Poll::Ready(result) => Ok(Some((self.deliver(py, result)?,))),
            Poll::Pending => {
                *lock(&self.state.get()?.1) = Some(work);
                Ok(None)
            }
        }
    }

    /// Has it fail as cancelled, even while another thread is waiting for it.
    fn interrupt(&self) -> PyResult<()> {
        self.caller().map(|caller| caller.limit.cancel())
    }

    /// Drops whatever is left of it, because of the exception that is being handled.
    fn cancel(&self, py: Python) -> PyResult<()> {
        let work = self.state.get().ok().and_then(|(_, work)| lock(work).take());
        if let Some(work) = work.filter(|_| self.has_threads) {
            self.abandon(py, work, &py.import("sys")?.call_method0("exc_info")?.get_item(1)?);
        }
        Ok(())
    }
}

impl Task {
    /// A task for work that enforces the call's limit itself.
    pub fn new(caller: Caller, work: Work) -> Self {
        Self {
            state: Local::new((caller, Mutex::new(Some(work)))),
            seldom_waits: false,
            has_threads: false,
        }
    }

    /// Has [`Self::wait`] try it once with the GIL. Among many threads, to get that back costs far more.
    pub fn seldom_waiting(self) -> Self {
        Self { seldom_waits: true, ..self }
    }

    /// Says that its work makes commits on other threads. Only those can say how it has ended.
    pub fn with_threads(self) -> Self {
        Self { has_threads: true, ..self }
    }

    /// Stops any threads of the work, and gives the `interruption` the ids that they have left in doubt.
    fn abandon(&self, py: Python, work: Work, interruption: &Bound<PyAny>) {
        if self.has_threads
            && self.interrupt().is_ok()
            && let Ok(ended) = self.finish(py, work)
        {
            let ids = ended.as_ref().err().map(Fault::in_doubt).unwrap_or_default();
            _ = interruption.setattr("in_doubt", ids);
        }
    }

    /// Waits for work whose limit has been reached. That needs nothing of the connection.
    fn finish(&self, py: Python, work: Work) -> PyResult<Result<Reply, Fault>> {
        let runtime = &self.caller()?.session.runtime;
        Ok(py.detach(|| with_thread_locals(|| runtime.block_on(work))))
    }

    /// A task for work that is safe to drop. It is dropped when the call's limit is reached.
    pub fn within(
        caller: Caller,
        work: impl Future<Output = Result<Reply, Fault>> + Send + 'static,
    ) -> Self {
        let limited = caller.limit.clone().run(work).boxed();
        Self::new(caller, limited)
    }

    fn caller(&self) -> PyResult<&Caller> {
        Ok(&self.state.get()?.0)
    }

    fn take(&self) -> PyResult<Work> {
        let work = lock(&self.state.get()?.1).take();
        work.ok_or_else(|| raise("Misuse", "this operation has been run already"))
    }

    fn deliver(&self, py: Python, reply: Result<Reply, Fault>) -> PyResult<Py<PyAny>> {
        match reply.map_err(exception)? {
            Reply::Value(value) => values::to_python(py, value)?.into_py_any(py),
            Reply::Taken(value, tx) => values::to_python(py, value)
                // If this fails, the attempt cannot commit.
                .inspect_err(|_| _ = binding::give_back(&tx, TOKEN))?
                .into_py_any(py),
            Reply::Handle(handle) => Reference::new(handle).into_handle(py)?.into_py_any(py),
            Reply::Results(results) => values::to_python(py, results.to_dynamic())?.into_py_any(py),
            Reply::Attempt(tx) => Tx::new(tx, self.caller()?.clone()).into_py_any(py),
        }
    }
}

fn poll_once(
    session: &Session,
    tessel: &blocking::Tessel,
    work: &mut Work,
    waker: &Waker,
) -> Poll<Result<Reply, Fault>> {
    with_thread_locals(|| {
        let _timers = session.runtime.enter();
        binding::batch(tessel.as_async(), || work.poll_unpin(&mut Context::from_waker(waker)))
    })
}
