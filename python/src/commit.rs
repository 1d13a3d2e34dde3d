//! A request outside any transaction that may commit, such as a feed's `save`.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use pyo3::prelude::*;
use tessel::{ClusterId, Dynamic, binding};
use tessel_ffi::{ErrorKind, Fault};
use tokio::time::timeout;

use crate::local::Local;
use crate::task::{Caller, Reply, Task};
use crate::with_thread_locals;

/// A request that goes on for this long after its limit has committed. See [`binding::until`].
const LAST_STEPS: Duration = Duration::from_millis(1500);

type Work = BoxFuture<'static, Result<Dynamic, Fault>>;

/// It keeps the request's work even if its task is dropped, so that it can say how that has ended.
#[pyclass(frozen, module = "tessel._native")]
pub struct Commit(Local<(Caller, ClusterId, Shared<Work>)>);

#[pymethods]
impl Commit {
    fn task(&self) -> PyResult<Task> {
        let (caller, _, work) = self.0.get()?.clone();
        Ok(Task::new(caller, work.map(|it| it.map(Reply::Value)).boxed()))
    }

    /// Ends the request. Returns an id to resolve, if it may have been applied.
    fn give_up(&self, py: Python) -> Option<String> {
        let (Caller { session, limit }, cluster, work) = self.0.get().ok()?.clone();
        limit.cancel();
        let ending = match session.tessel() {
            Ok(tessel) => py.detach(|| {
                with_thread_locals(move || {
                    tessel.block_on(async { timeout(LAST_STEPS, work).await.ok() })
                })
            }),
            // The connection is closed, so nothing more can come.
            Err(_) => with_thread_locals(|| {
                let _timers = session.runtime.enter();
                work.now_or_never().map(Some)
            })?,
        };
        match ending {
            Some(Err(Fault { kind: ErrorKind::InDoubt, message, .. })) => Some(message),
            Some(Err(_)) => None,
            Some(Ok(_)) | None => Some(binding::id_of_committed(cluster, None, []).to_string()),
        }
    }
}

impl Commit {
    /// `work` must itself end at the caller's limit.
    pub fn new(caller: Caller, work: Work) -> PyResult<Self> {
        let cluster = caller.session.tessel()?.cluster();
        Ok(Self(Local::new((caller, cluster, work.shared()))))
    }
}
