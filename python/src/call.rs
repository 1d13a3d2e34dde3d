//! One transaction, turned inside out.
//!
//! The retry loop is the library's own. The body that it is given only hands its attempt out to
//! Python, and waits to be told how Python's body ended.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use pyo3::prelude::*;
use tessel::{Abort, Dynamic, Error, Failure, Tx, binding};

use crate::errors::Fault;
use crate::local::Local;
use crate::lock;
use crate::task::{Limit, Reply, Task};

#[pyclass(frozen, module = "tessel._native")]
pub struct Call(Local<Arc<Shared>>);

struct Shared {
    limit: Limit,
    hatch: Arc<Mutex<Hatch>>,
    /// None once it has ended.
    running: Mutex<Option<BoxFuture<'static, Result<(), Failure>>>>,
}

/// What passes between the two bodies.
#[derive(Default)]
struct Hatch {
    attempt: Option<Tx>,
    succeeded: Option<bool>,
}

#[pymethods]
impl Call {
    /// Goes on, given how the last body ended. The task comes to the next attempt, or to none if
    /// that body's result stands.
    fn advance(&self, succeeded: Option<bool>) -> PyResult<Task> {
        let shared = self.0.get()?.clone();
        lock(&shared.hatch).succeeded = succeeded;
        Ok(Task::new(shared.limit.clone(), poll_fn(move |cx| shared.poll(cx)).boxed()))
    }

    /// Ends it now. Returns the id of a commit that is left in doubt, or else whether one turned
    /// out to have just succeeded.
    fn give_up(&self) -> (Option<String>, bool) {
        let Ok(shared) = self.0.get() else { return (None, false) };
        let Some(mut running) = lock(&shared.running).take() else { return (None, false) };
        shared.limit.cancel.cancel();
        let mut end = || running.poll_unpin(&mut Context::from_waker(Waker::noop()));
        // Through the connection, if it is open, so that the node hears of it at once.
        let ended = match shared.limit.session.tessel() {
            Ok(tessel) => tessel.block_on(async { end() }),
            Err(_) => end(),
        };
        match ended {
            Poll::Ready(Err(Failure::InDoubt(id))) => (Some(id.to_string()), false),
            ended => (None, matches!(ended, Poll::Ready(Ok(())))),
        }
    }
}

impl Call {
    pub fn new(limit: Limit) -> PyResult<Self> {
        let hatch = Arc::<Mutex<Hatch>>::default();
        let running = run(limit.session.tessel()?.as_async().clone(), limit.clone(), hatch.clone());
        let running = Mutex::new(Some(running.boxed()));
        Ok(Self(Local::new(Arc::new(Shared { limit, hatch, running }))))
    }
}

async fn run(
    tessel: tessel::Tessel,
    limit: Limit,
    hatch: Arc<Mutex<Hatch>>,
) -> Result<(), Failure> {
    let body = async move |tx: &Tx| {
        lock(&hatch).attempt = Some(binding::share(tx));
        // Python polls again after it has set this, so no waker is needed.
        match poll_fn(|_| lock(&hatch).succeeded.take().map_or(Poll::Pending, Poll::Ready)).await {
            true => Ok(()),
            false => Err(Abort::new("the body raised an exception")),
        }
    };
    tessel.atomically_until(limit.reached(), body).await
}

impl Shared {
    fn poll(&self, cx: &mut Context) -> Poll<Result<Reply, Fault>> {
        let mut running = lock(&self.running);
        let Some(future) = running.as_mut() else { return Poll::Ready(Err(Error::Closed.into())) };
        let Poll::Ready(result) = future.poll_unpin(cx) else {
            let attempt = lock(&self.hatch).attempt.take();
            return attempt.map_or(Poll::Pending, |tx| Poll::Ready(Ok(Reply::Attempt(tx))));
        };
        *running = None;
        Poll::Ready(match result {
            // Python has kept the body's own exception.
            Ok(()) | Err(Failure::NotApplied(Error::Aborted(_))) => Ok(Reply::Value(Dynamic::Nil)),
            Err(Failure::NotApplied(Error::Cancelled)) => Err(self.limit.error().into()),
            Err(failure) => Err(Fault::Failure(failure)),
        })
    }
}
