//! Watching the garbage collector for `tessel._forgotten`.
//!
//! This cannot be Python code. A signal's handler runs in the next Python code, and the interpreter
//! discards what the collector's callbacks raise. So a Ctrl-C during a collection would be lost.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyWeakrefReference};

/// What the youngest generation has of asyncio's futures other than tasks, and of coroutines that have
/// not started. The oldest come first.
#[pyfunction]
pub fn young_awaitables(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyAny>>> {
    static GET_OBJECTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static COROUTINE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static FUTURE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static GATHERING: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let coroutine = COROUTINE.import(py, "types", "CoroutineType")?;
    let future = FUTURE.import(py, "asyncio", "Future")?;
    let gathering = GATHERING.import(py, "asyncio.tasks", "_GatheringFuture")?;
    let is_awaitable = |it: &Bound<PyAny>| {
        [coroutine, future, gathering].iter().any(|kind| it.is_exact_instance(kind))
    };
    let young = GET_OBJECTS.import(py, "gc", "get_objects")?.call1((0,))?.cast_into::<PyList>()?;
    // A thread that is building a tuple fails if a list refers to that. So the list is dropped
    // before anything is allocated, which could run a finalizer and let another thread run.
    let awaitables: Vec<_> = young.into_iter().filter(is_awaitable).collect();
    let mut kept = Vec::new();
    for it in awaitables {
        if !it.is_exact_instance(coroutine) || may_yet_start(&it)? {
            kept.push(it);
        }
    }
    Ok(kept)
}

/// A coroutine that is being freed must not be noted. The interpreter clears its weak references
/// before it runs its finalizer, so a later one would point to freed memory. Such a coroutine has
/// started, or else `tessel._forgotten` has erased its name.
fn may_yet_start(coroutine: &Bound<PyAny>) -> PyResult<bool> {
    Ok(coroutine.getattr("cr_await")?.is_none()
        && !coroutine.getattr("cr_running")?.is_truthy()?
        && coroutine.getattr("__name__")?.is_truthy()?
        && !coroutine.getattr("cr_frame")?.is_none())
}

/// Keeps `state`, which is `tessel._forgotten._collector`, up to date.
#[pyfunction]
pub fn on_collection(state: &Bound<PyAny>, phase: &str, _info: &Bound<PyAny>) -> PyResult<()> {
    state.setattr("is_running", phase == "start")?;
    if phase == "start" && state.getattr("watches")?.is_truthy()? {
        let (aged, number) = (state.getattr("aged")?, state.getattr("number")?.add(1)?);
        state.setattr("number", &number)?;
        let forget = aged.getattr("pop")?;
        for it in young_awaitables(state.py())? {
            aged.set_item(PyWeakrefReference::new_with(&it, &forget)?, &number)?;
        }
    }
    Ok(())
}

/// What `aged` has noted after the collection `number`, last first. Nothing can change it meanwhile.
#[pyfunction]
pub fn aged_since<'py>(aged: &Bound<'py, PyDict>, number: u64) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let mut found = Vec::new();
    for key in aged.call_method0("__reversed__")?.try_iter()? {
        let key = key?;
        if aged.as_any().get_item(&key)?.le(number)? {
            break;
        }
        found.push(key.call0()?);
    }
    Ok(found)
}
