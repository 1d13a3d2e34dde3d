//! Watching the garbage collector for `tessel._forgotten`.
//!
//! This cannot be Python code. A signal's handler runs in the next Python code, and the interpreter
//! discards what the collector's callbacks raise. So a Ctrl-C during a collection would be lost.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyWeakrefReference};

/// Weak references to the coroutines in the youngest generation that are neither running nor
/// suspended.
#[pyfunction]
pub fn young_coroutines(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyWeakrefReference>>> {
    static GET_OBJECTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static COROUTINE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let kind = COROUTINE.import(py, "types", "CoroutineType")?;
    let young = GET_OBJECTS.import(py, "gc", "get_objects")?.call1((0,))?.cast_into::<PyList>()?;
    // A thread that is building a tuple fails if a list refers to that. So the list is dropped
    // before anything is allocated, which could run a finalizer and let another thread run.
    let coroutines: Vec<_> = young.into_iter().filter(|it| it.is_exact_instance(kind)).collect();
    let mut idle = Vec::new();
    for it in coroutines {
        if it.getattr("cr_await")?.is_none() && !it.getattr("cr_running")?.is_truthy()? {
            let weak = PyWeakrefReference::new(&it)?;
            weak.hash()?; // It keeps its hash, and so can go in a set once its coroutine has gone.
            idle.push(weak);
        }
    }
    Ok(idle)
}

/// Keeps `state`, which is `tessel._forgotten._collector`, up to date.
#[pyfunction]
pub fn on_collection(state: &Bound<PyAny>, phase: &str, _info: &Bound<PyAny>) -> PyResult<()> {
    let py = state.py();
    state.setattr("is_running", phase == "start")?;
    if phase == "start" && state.getattr("watches")?.is_truthy()? {
        let aged = young_coroutines(py)?;
        if !aged.is_empty() {
            let link = PyList::new(py, [aged.into_pyobject(py)?, py.None().into_bound(py)])?;
            state.getattr("latest")?.set_item(1, &link)?;
            state.setattr("latest", link)?;
        }
    }
    Ok(())
}
