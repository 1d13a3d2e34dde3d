//! One attempt.

use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use pyo3::prelude::*;
use tessel::{Attempt, Dynamic, HostId, Reason, binding};
use tessel_ffi::{Arguments, later, operations, span};

use crate::errors::exception;
use crate::local::Local;
use crate::reference::Reference;
use crate::task::{Caller, Reply, Task};
use crate::{lock, values, with_thread_locals};

/// Each result is decoded as soon as its operation ends, so all operations can share one token.
pub const TOKEN: u64 = 0;

#[pyclass(frozen, module = "tessel._native")]
pub struct Tx(Local<(Arc<tessel::Tx>, Caller)>);

#[pymethods]
impl Tx {
    #[getter]
    fn reason(&self) -> PyResult<&'static str> {
        Ok(match self.tx()?.reason() {
            Reason::First => "first",
            Reason::Conflict => "conflict",
            Reason::Woken => "woken",
        })
    }

    #[getter]
    fn attempt(&self) -> PyResult<u32> {
        Ok(self.tx()?.attempt())
    }

    /// See [`tessel::binding::withdrawing`].
    fn withdrawing(&self) -> PyResult<Option<String>> {
        Ok(tessel::binding::withdrawing(self.tx()?).map(|id| id.to_string()))
    }

    fn retry(&self) -> PyResult<()> {
        self.tx()?.retry().map_err(exception)
    }

    /// See [`binding::refuse`].
    fn refuse(&self, why: String) -> PyResult<()> {
        Err(exception(binding::refuse(self.tx()?, why)))
    }

    /// Raises if the call has reached its limit.
    fn admit(&self) -> PyResult<()> {
        let (tx, caller) = self.0.get()?;
        caller.limit.admit(tx).map_err(exception)
    }

    fn branch(&self) -> PyResult<Branch> {
        Ok(Branch(Local::new(Mutex::new(Some(binding::Branch::open(self.tx()?))))))
    }

    /// See [`operations::create`].
    fn create(&self, kind: &str, host: Option<u32>, args: Vec<Bound<PyAny>>) -> PyResult<Task> {
        let (tx, args) = (self.tx()?, arguments(&args)?);
        let made = operations::create(&tx.on(host.map_or(tx.home(), HostId)), kind, args);
        self.task(|_| async { Ok(made?.to_dynamic()) })
    }

    /// See [`operations::apply`].
    fn apply(&self, target: &Reference, verb: String, args: Vec<Bound<PyAny>>) -> PyResult<Task> {
        let (target, args) = (target.handle.clone(), arguments(&args)?);
        let is_deferred = verb == "add_later" || verb.ends_with("_result");
        let task = self.replying(|tx| async move {
            let value = operations::apply_under(&tx, TOKEN, &target, &verb, args).await?;
            let is_taken = operations::takes(target.kind(), &verb);
            Ok(if is_taken { Reply::Taken(value, tx) } else { Reply::Value(value) })
        })?;
        Ok(if is_deferred { task.seldom_waiting() } else { task })
    }

    /// Undoes the operation that has just returned what it removed. See [`binding::give_back`].
    fn give_back(&self) -> PyResult<()> {
        binding::give_back(self.tx()?, TOKEN).map_err(exception)
    }

    /// As [`Self::apply`], for an operation that never waits and has no result. It needs no task.
    fn perform(&self, target: &Reference, verb: &str, args: Vec<Bound<PyAny>>) -> PyResult<()> {
        let args = arguments(&args)?;
        self.admit()?;
        let work = operations::apply(self.tx()?, &target.handle, verb, args);
        let result = with_thread_locals(|| work.now_or_never());
        result.expect("this operation sends no message").map(drop).map_err(exception)
    }

    /// See [`binding::content`]. The result is a list of one value or none.
    fn content(&self, cell: &Reference) -> PyResult<Task> {
        self.admit()?;
        let reading = binding::content(self.tx()?, &cell.handle).map_err(exception)?;
        self.task(|_| async { Ok(reading.await?.into_iter().collect()) })
    }

    /// See [`later::take`].
    fn take(&self, verb: String, args: Vec<Bound<PyAny>>) -> PyResult<Task> {
        let args = arguments(&args)?;
        self.task(|tx| async move { later::take(&tx, &verb, args).await }).map(Task::seldom_waiting)
    }

    /// See [`operations::name`].
    fn name(&self, verb: String, name: String, target: Option<&Reference>) -> PyResult<Task> {
        let target = target.map(|target| target.handle.clone());
        self.task(|tx| async move { operations::name(&tx, &verb, &name, target).await })
    }

    fn position(&self) -> PyResult<Task> {
        self.task(|tx| async move { tessel_ffi::feed::position(&tx).await })
    }

    fn save_feed(&self, args: Vec<Bound<PyAny>>) -> PyResult<Task> {
        let (feeds, args) = (self.0.get()?.1.session.feeds.clone(), arguments(&args)?);
        self.task(|tx| async move { feeds.save_in(&tx, args).await })
    }

    fn read_many(&self, cells: Vec<PyRef<Reference>>) -> PyResult<Task> {
        let cells: Vec<_> = cells.iter().map(|cell| cell.handle.clone()).collect();
        self.task(|tx| async move { operations::read_many(&tx, &cells).await })
    }
}

impl Tx {
    pub fn new(tx: tessel::Tx, caller: Caller) -> Self {
        Self(Local::new((Arc::new(tx), caller)))
    }

    fn tx(&self) -> PyResult<&tessel::Tx> {
        Ok(&self.0.get()?.0)
    }

    fn task<F>(&self, work: impl FnOnce(Arc<tessel::Tx>) -> F) -> PyResult<Task>
    where
        F: Future<Output = Attempt<Dynamic>> + Send + 'static,
    {
        self.replying(|tx| work(tx).map(|it| it.map(Reply::Value)))
    }

    fn replying<F>(&self, work: impl FnOnce(Arc<tessel::Tx>) -> F) -> PyResult<Task>
    where
        F: Future<Output = Attempt<Reply>> + Send + 'static,
    {
        let (tx, caller) = self.0.get()?.clone();
        caller.limit.admit(&tx).map_err(exception)?;
        let work = work(tx);
        Ok(Task::within(caller, async { Ok(work.await?) }))
    }
}

pub fn arguments(args: &[Bound<PyAny>]) -> PyResult<Arguments> {
    args.iter().map(values::from_python).collect()
}

/// See [`binding::Branch`].
#[pyclass(frozen, module = "tessel._native")]
pub struct Branch(Local<Mutex<Option<binding::Branch>>>);

#[pymethods]
impl Branch {
    fn abandon_if_retried(&self) -> PyResult<bool> {
        Ok(lock(self.0.get()?).take().is_some_and(binding::Branch::abandon_if_retried))
    }

    fn abandon_failed(&self) -> PyResult<bool> {
        Ok(lock(self.0.get()?).take().is_some_and(binding::Branch::abandon_failed))
    }
}

/// See [`tessel::Delay`].
#[pyclass(frozen, module = "tessel._native")]
pub struct Delay(tessel::Delay);

#[pymethods]
impl Delay {
    #[new]
    fn new(seconds: f64) -> PyResult<Self> {
        Ok(Self(tessel::Delay::new(span(seconds).map_err(exception)?)))
    }

    fn is_over(&self, tx: &Tx) -> PyResult<bool> {
        Ok(self.0.is_over(tx.tx()?))
    }
}
