//! One transaction. See [`tessel_ffi::Call`].

use std::future::poll_fn;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use pyo3::prelude::*;
use tessel::{Dynamic, Tessel};
use tessel_ffi::{GaveUp, Limit};

use crate::local::Local;
use crate::task::{Caller, Reply, Task};
use crate::{lock, with_thread_locals};

#[pyclass(frozen, module = "tessel._native")]
pub struct Call(Local<(Caller, Arc<Mutex<tessel_ffi::Call>>)>);

#[pymethods]
impl Call {
    /// Continues the call, given how the last body ended. The task's result is the next attempt, or
    /// none if that body's result stands.
    fn advance(&self, succeeded: Option<bool>) -> PyResult<Task> {
        let (caller, call) = self.0.get()?.clone();
        succeeded.into_iter().for_each(|succeeded| lock(&call).end_body(succeeded));
        let reply = |attempt: Option<_>| attempt.map_or(Reply::Value(Dynamic::Nil), Reply::Attempt);
        Ok(Task::new(caller, poll_fn(move |cx| lock(&call).poll_attempt(cx).map_ok(reply)).boxed()))
    }

    /// Ends the call now. Returns the id of a commit that is left in doubt, or else whether a
    /// commit has just succeeded.
    fn give_up(&self) -> (Option<String>, bool) {
        let Ok((caller, call)) = self.0.get() else { return (None, false) };
        let give_up = || lock(call).give_up();
        // Through the connection, if it is open, so that the node hears of it at once.
        let ended = match caller.session.tessel() {
            Ok(tessel) => with_thread_locals(|| tessel.block_on(async { give_up() })),
            Err(_) => give_up(),
        };
        match ended {
            GaveUp::InDoubt(id) => (Some(id.to_string()), false),
            GaveUp::Committed => (None, true),
            GaveUp::NotApplied => (None, false),
        }
    }
}

impl Call {
    pub fn new(
        caller: Caller,
        start: impl FnOnce(Tessel, Limit) -> tessel_ffi::Call,
    ) -> PyResult<Self> {
        let tessel = caller.session.tessel()?.as_async().clone();
        let call = start(tessel, caller.limit.clone());
        Ok(Self(Local::new((caller, Arc::new(Mutex::new(call))))))
    }
}
