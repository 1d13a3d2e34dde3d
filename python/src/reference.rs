//! What a Python handle is made of.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tessel::{AnyHandle, Dynamic, binding};
use tessel_ffi::{holds, operations};

use crate::errors::{exception, raise};

/// The MessagePack extension type of a handle.
const EXTENSION: i8 = 84;

#[pyclass(frozen, eq, hash, module = "tessel._native")]
pub struct Reference {
    /// It keeps the variable, and so does any clone that a task takes.
    pub handle: AnyHandle,
}

#[pymethods]
impl Reference {
    #[new]
    fn unpack(packed: Vec<u8>) -> PyResult<Self> {
        let handle = binding::unheld(&Dynamic::Ext(EXTENSION, packed));
        let handle = handle.ok_or_else(|| raise("BadValue", "these bytes are not a handle"))?;
        Ok(Self { handle: holds::adopt(&handle) })
    }

    fn __getnewargs__(&self) -> (Vec<u8>,) {
        (self.handle.to_dynamic().as_ext().expect("a handle is an extension").1.to_vec(),)
    }

    #[getter]
    fn id(&self) -> String {
        self.handle.id().to_string()
    }

    #[getter]
    fn host(&self) -> u32 {
        self.handle.host().0
    }

    #[getter]
    fn cluster(&self) -> u64 {
        binding::variable(&self.handle).0.0
    }

    /// See [`operations::size`].
    #[getter]
    fn size(&self) -> PyResult<Option<u64>> {
        operations::size(&self.handle).map_err(exception)
    }

    /// The Python handle on an element of this array.
    fn element<'py>(&self, py: Python<'py>, index: u64) -> PyResult<Bound<'py, PyAny>> {
        let handle = operations::element(&self.handle, index).map_err(exception)?;
        Self { handle }.into_handle(py)
    }

    /// The Python handle on the dead letters of this work queue.
    fn dead_letters<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        // They get a hold of their own, and so must not share the one that keeps the queue.
        let (cluster, _) = binding::variable(&self.handle);
        let id = operations::dead_letters(&self.handle).map_err(exception)?.id();
        Self::new(binding::handle(cluster, id)).into_handle(py)
    }
}

impl Reference {
    pub fn new(handle: AnyHandle) -> Self {
        Self { handle: holds::keep(&handle) }
    }

    /// Wraps it in the Python class of its kind.
    pub fn into_handle(self, py: Python) -> PyResult<Bound<PyAny>> {
        static CLASSES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let classes = CLASSES.import(py, "tessel._classes", "CLASSES")?;
        classes.get_item(self.handle.kind() as u8)?.call1((self,))
    }
}

impl PartialEq for Reference {
    fn eq(&self, other: &Self) -> bool {
        self.handle == other.handle
    }
}

impl std::hash::Hash for Reference {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.handle.hash(state);
    }
}
