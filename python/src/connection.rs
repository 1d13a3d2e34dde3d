//! A connection, and what can be asked of it outside a transaction.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use pyo3::prelude::*;
use tessel::binding::Holder;
use tessel::blocking::Tessel;
use tessel::{AnyHandle, DoubtId, Dynamic, Error, NodeOptions};
use tessel_ffi::feed::Feeds;
use tessel_ffi::{Fault, holds, operations, span};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::call::Call;
use crate::commit::Commit;
use crate::errors::exception;
use crate::local::Local;
use crate::reference::Reference;
use crate::task::{Caller, Reply, Task};
use crate::{lock, values, with_thread_locals};

/// What a connection's tasks share.
pub struct Session {
    tessel: Mutex<Option<Tessel>>,
    /// The runtime that has the connection's timers.
    pub runtime: Handle,
    pub closed: CancellationToken,
    pub feeds: Feeds,
}

impl Session {
    pub fn tessel(&self) -> PyResult<Tessel> {
        let tessel = lock(&self.tessel).clone();
        tessel.ok_or_else(|| exception(Error::Closed))
    }
}

#[pyclass(frozen, module = "tessel._native")]
pub struct Connection(Local<Open>);

struct Open {
    session: Arc<Session>,
    holder: Mutex<Option<holds::Enlisted>>,
    background: Mutex<Option<JoinHandle<()>>>,
    _close_on_drop: DropGuard,
}

#[pymethods]
impl Connection {
    #[staticmethod]
    fn use_identity(folder: PathBuf) -> PyResult<()> {
        tessel::use_identity(&folder)
            .map_err(|error| pyo3::exceptions::PyOSError::new_err(error.to_string()))
    }

    #[staticmethod]
    fn connect(py: Python, addresses: Vec<String>) -> PyResult<Self> {
        py.detach(|| with_thread_locals(|| Tessel::connect(addresses)))
            .map(Self::new)
            .map_err(exception)
    }

    #[staticmethod]
    #[allow(clippy::too_many_arguments, reason = "they are the keywords of `tessel.open`")]
    fn open(
        py: Python,
        folder: PathBuf,
        listen: Option<String>,
        advertise: Option<String>,
        join: Vec<String>,
        permanent: Option<bool>,
        machine: Option<String>,
        insecure: bool,
    ) -> PyResult<Self> {
        let options = NodeOptions::new(folder).join(join).insecure(insecure);
        let options = listen.into_iter().fold(options, NodeOptions::listen);
        let options = advertise.into_iter().fold(options, NodeOptions::advertise);
        let options = permanent.into_iter().fold(options, NodeOptions::permanent);
        let options = machine.into_iter().fold(options, NodeOptions::machine);
        py.detach(|| with_thread_locals(|| Tessel::open_with(options)))
            .map(Self::new)
            .map_err(exception)
    }

    /// Starts a thread that does the I/O, for callers that poll their tasks and never block.
    fn serve_in_background(&self) -> PyResult<()> {
        let Open { session, background, .. } = self.0.get()?;
        let (tessel, closed) = (session.tessel()?, session.closed.clone());
        let serve = move || tessel.block_on(closed.cancelled());
        *lock(background) = Some(thread::Builder::new().name("tessel-io".into()).spawn(serve)?);
        Ok(())
    }

    /// Ends every wait, and then the connection.
    fn close(&self, py: Python) -> PyResult<()> {
        let Open { session, holder, background, .. } = self.0.get()?;
        // No body can commit after this, so none can make a handle that the connection must hold.
        session.closed.cancel();
        *lock(holder) = None;
        session.feeds.clear();
        let (tessel, background) = (lock(&session.tessel).take(), lock(background).take());
        py.detach(|| {
            background.map(JoinHandle::join);
            with_thread_locals(|| tessel.into_iter().for_each(Tessel::close_with_node));
        });
        Ok(())
    }

    #[getter]
    fn home(&self) -> PyResult<u32> {
        Ok(self.session()?.tessel()?.home().0)
    }

    #[getter]
    fn cluster(&self) -> PyResult<u64> {
        Ok(self.session()?.tessel()?.cluster().0)
    }

    #[getter]
    fn address(&self) -> PyResult<Option<String>> {
        Ok(self.session()?.tessel()?.address())
    }

    /// `code` identifies the body's code, and `name` is what an operator sees the call as.
    fn call(&self, timeout: Option<f64>, code: u64, name: &str) -> PyResult<Call> {
        Call::new(Caller::new(self.session()?, timeout)?, |tessel, limit| {
            tessel_ffi::Call::new(tessel, limit, code, name)
        })
    }

    fn snapshot(&self, timeout: Option<f64>, lifetime: Option<f64>) -> PyResult<Call> {
        let lifetime = lifetime.map(tessel_ffi::span).transpose().map_err(exception)?;
        let start = |tessel, limit| tessel_ffi::Call::snapshot(tessel, limit, lifetime);
        Call::new(Caller::new(self.session()?, timeout)?, start)
    }

    /// Has the cluster log that this connection holds variables, if it holds any.
    fn enrol(&self) -> PyResult<Task> {
        self.ask(None, |tessel| async move {
            tessel::binding::enrol(&tessel).await?;
            Ok(Reply::Value(Dynamic::Nil))
        })
    }

    /// Has the variable's host log that this connection holds it.
    fn enrol_hold(&self, reference: &Reference, timeout: f64) -> PyResult<Task> {
        let handle = reference.handle.clone();
        lock(&self.0.get()?.holder).iter().for_each(|holder| holder.adopt(&handle));
        self.ask(Some(timeout), |tessel| async move {
            tessel::binding::enrol_hold(&tessel, &handle).await?;
            Ok(Reply::Value(Dynamic::Nil))
        })
    }

    /// See [`holds::release_ancestors`]. Call it once this connection has enrolled.
    fn release_ancestors(&self) -> PyResult<()> {
        holds::release_ancestors(self.session()?.tessel()?.cluster());
        Ok(())
    }

    fn new_host(&self) -> PyResult<Task> {
        self.ask(None, |tessel| async move { Ok(Reply::Value(tessel.new_host().await?.0.into())) })
    }

    /// See [`Feeds::ask`].
    fn feed(&self, verb: &str, timeout: Option<f64>, args: Vec<Bound<PyAny>>) -> PyResult<Commit> {
        let (session, args) = (self.session()?, crate::tx::arguments(&args)?);
        let work = session.feeds.ask(session.tessel()?.as_async().clone(), verb, args);
        let caller = Caller::new(session, timeout)?;
        let work = caller.limit.clone().run_feed(verb, async { work?.await });
        Commit::new(caller, Box::pin(work))
    }

    fn hosts(&self) -> PyResult<Task> {
        self.ask(None, |tessel| async move { Ok(Reply::Value(operations::hosts(&tessel).await?)) })
    }

    fn resolve(&self, id: &str, timeout: Option<f64>) -> PyResult<Task> {
        self.resolving(id, timeout, |tessel, id| async move {
            Ok(Reply::Value(operations::resolve(&tessel, &id).await?.into()))
        })
    }

    fn resolve_with_results(&self, id: &str, timeout: Option<f64>) -> PyResult<Task> {
        self.resolving(id, timeout, |tessel, id| async move {
            let results = operations::resolve_with_results(&tessel, &id).await?;
            Ok(results.map_or(Reply::Value(Dynamic::Nil), Reply::Results))
        })
    }

    fn export(&self, reference: &Reference, seconds: f64) -> PyResult<Task> {
        let (handle, life) = (reference.handle.clone(), span(seconds).map_err(exception)?);
        self.ask(None, |tessel| async move {
            Ok(Reply::Value(operations::export(&tessel, &handle, life).await?.into()))
        })
    }

    /// See [`tessel_ffi::bulk::load`]. The entries are encoded now.
    fn load(
        &self,
        map: &Reference,
        keys: Vec<Bound<PyAny>>,
        items: Vec<Bound<PyAny>>,
        may_replace: bool,
        timeout: Option<f64>,
    ) -> PyResult<Task> {
        let keys = keys.iter().map(values::key_from_python).collect::<PyResult<_>>()?;
        let items = items.iter().map(values::from_python).collect::<PyResult<_>>()?;
        let args = vec![map.handle.to_dynamic(), keys, items].into();
        self.carry_out(timeout, |tessel, limit| {
            tessel_ffi::bulk::load(tessel, args, may_replace, limit)
        })
    }

    /// See [`tessel_ffi::alter::alter`].
    fn alter(
        &self,
        map: &Reference,
        more: Vec<Bound<PyAny>>,
        timeout: Option<f64>,
    ) -> PyResult<Task> {
        let more = more.iter().map(values::from_python).collect::<PyResult<_>>()?;
        let args = [vec![map.handle.to_dynamic()], more].concat().into();
        self.carry_out(timeout, |tessel, limit| tessel_ffi::alter::alter(tessel, args, limit))
    }

    fn import_(&self, text: String) -> PyResult<Task> {
        self.ask(None, |tessel| async move {
            Ok(Reply::Handle(tessel.import::<AnyHandle>(&text).await?))
        })
    }
}

impl Connection {
    fn new(tessel: Tessel) -> Self {
        let holder = Mutex::new(Some(holds::enlist(Holder::of(tessel.as_async()))));
        let closed = CancellationToken::new();
        let _close_on_drop = closed.clone().drop_guard();
        let runtime = with_thread_locals(|| tessel.block_on(async { Handle::current() }));
        let session = Arc::new(Session {
            tessel: Mutex::new(Some(tessel)),
            runtime,
            closed,
            feeds: Feeds::default(),
        });
        Self(Local::new(Open { session, holder, background: Mutex::default(), _close_on_drop }))
    }

    fn session(&self) -> PyResult<&Arc<Session>> {
        Ok(&self.0.get()?.session)
    }

    fn resolving<F>(
        &self,
        id: &str,
        timeout: Option<f64>,
        ask: impl FnOnce(tessel::Tessel, DoubtId) -> F,
    ) -> PyResult<Task>
    where
        F: Future<Output = Result<Reply, Fault>> + Send + 'static,
    {
        let (session, id) = (self.session()?, id.parse::<DoubtId>().map_err(exception)?);
        let asking = ask(session.tessel()?.as_async().clone(), id.clone());
        let caller = Caller::new(session, timeout)?;
        let work = caller.limit.clone().run_resolving(id, asking);
        Ok(Task::new(caller, Box::pin(work)))
    }

    fn carry_out<F>(
        &self,
        timeout: Option<f64>,
        work: impl FnOnce(tessel::Tessel, tessel_ffi::Limit) -> F,
    ) -> PyResult<Task>
    where
        F: Future<Output = Result<Dynamic, Fault>> + Send + 'static,
    {
        let session = self.session()?;
        let caller = Caller::new(session, timeout)?;
        let work = work(session.tessel()?.as_async().clone(), caller.limit.clone());
        Ok(Task::new(caller, Box::pin(async { work.await.map(Reply::Value) })).with_threads())
    }

    fn ask<F>(&self, timeout: Option<f64>, ask: impl FnOnce(tessel::Tessel) -> F) -> PyResult<Task>
    where
        F: Future<Output = Result<Reply, Fault>> + Send + 'static,
    {
        let session = self.session()?;
        let asking = ask(session.tessel()?.as_async().clone());
        Ok(Task::within(Caller::new(session, timeout)?, asking))
    }
}
