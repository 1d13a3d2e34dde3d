//! One transaction. See [`tessel_ffi::Call`].

use std::future::poll_fn;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use pyo3::prelude::*;
use tessel::{ClusterId, DoubtId, Dynamic, Tessel, blocking};
use tessel_ffi::{GaveUp, Limit};
use tokio::task::coop::unconstrained;

use crate::local::Local;
use crate::task::{Caller, Reply, Task};
use crate::{lock, values, with_thread_locals};

#[pyclass(frozen, module = "tessel._native")]
pub struct Call(Local<(Caller, Arc<Mutex<State>>)>);

struct State {
    call: tessel_ffi::Call,
    /// Kept while the call may have a claim at a host, so that it can withdraw that after `close`.
    connection: Option<blocking::Tessel>,
    cluster: ClusterId,
    /// The id that it has been given, if it was cut short after its commit.
    committed: Option<DoubtId>,
}

#[pymethods]
impl Call {
    /// Continues the call, given how the last body ended. The task's result is the next attempt, or
    /// none if that body's result stands.
    fn advance(&self, succeeded: Option<bool>) -> PyResult<Task> {
        let (caller, state) = self.0.get()?.clone();
        if let Some(succeeded) = succeeded {
            let state = &mut *lock(&state);
            state.connection = Some(caller.session.tessel()?);
            state.call.end_body(succeeded);
        }
        let reply = |attempt: Option<_>| attempt.map_or(Reply::Value(Dynamic::Nil), Reply::Attempt);
        let work = poll_fn(move |cx| {
            let State { call, connection, .. } = &mut *lock(&state);
            let poll = call.poll_attempt(cx);
            connection.take_if(|_| poll.is_ready() || !call.has_operations());
            poll.map_ok(reply)
        });
        Ok(Task::new(caller, work.boxed()))
    }

    /// See [`tessel_ffi::later::Results::to_dynamic`].
    fn results<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let results = lock(&self.0.get()?.1).call.results();
        values::to_python(py, results.to_dynamic())
    }

    /// The keys that the call has conflicted on, once it has ended.
    fn conflicts(&self) -> Option<String> {
        lock(&self.0.get().ok()?.1).call.conflicts()
    }

    /// Ends the call, for a caller that must not block while its claim is withdrawn.
    fn withdraw(&self) -> PyResult<Option<Task>> {
        let (caller, state) = self.0.get()?.clone();
        let may_stand = lock(&state).connection.is_some();
        let work = poll_fn(move |cx| lock(&state).call.poll_give_up(cx));
        Ok(may_stand
            .then(|| Task::new(caller, work.map(|_| Ok(Reply::Value(Dynamic::Nil))).boxed())))
    }

    /// Ends the call. Returns the id of a commit that may have been applied, and whether it is known
    /// to have been.
    fn give_up(&self, py: Python) -> (Option<String>, bool) {
        let Ok((caller, state)) = self.0.get() else { return (None, false) };
        let ending = unconstrained(poll_fn(|cx| lock(state).call.poll_give_up(cx)));
        let kept = lock(state).connection.take();
        let ended = match (kept, caller.session.tessel()) {
            (Some(tessel), _) => py.detach(|| {
                with_thread_locals(move || {
                    let ended = tessel.block_on(ending);
                    if caller.session.closed.is_cancelled() {
                        tessel.close();
                    }
                    ended
                })
            }),
            // Through the connection, if it is open, so that the node hears of it at once.
            (None, Ok(tessel)) => with_thread_locals(|| tessel.block_on(ending)),
            (None, Err(_)) => ending.now_or_never().expect("it has no claim to wait for"),
        };
        match ended {
            GaveUp::InDoubt(id) => (Some(id.to_string()), false),
            GaveUp::Committed => {
                let State { call, cluster, committed, .. } = &mut *lock(state);
                let id = committed.get_or_insert_with(|| call.id_of_committed(*cluster));
                (Some(id.to_string()), true)
            }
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
        let (cluster, call) = (tessel.cluster(), start(tessel, caller.limit.clone()));
        let state = State { call, connection: None, cluster, committed: None };
        Ok(Self(Local::new((caller, Arc::new(Mutex::new(state))))))
    }
}
