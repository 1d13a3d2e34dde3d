//! The library's errors, as the exceptions in `tessel._errors`.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyType};
use tessel::Error;
use tessel_ffi::{ErrorKind, Fault};

/// The class of an exception has the name of the fault's kind, with a few exceptions.
pub fn exception(fault: impl Into<Fault>) -> PyErr {
    let Fault { kind, message } = fault.into();
    match kind {
        ErrorKind::PartlyLoaded | ErrorKind::PartlyAltered => Python::attach(|py| {
            let make =
                || classes(py)?.bind(py).as_any().get_item("partly")?.call1((kind.name(), message));
            make().map_or_else(|failure| failure, PyErr::from_value)
        }),
        ErrorKind::Folder | ErrorKind::Internal => raise("Error", message),
        // A call that was given up has raised already. Only a task that outlived it can see this.
        ErrorKind::Cancelled => exception(Error::Closed),
        _ => raise(&kind.name(), message),
    }
}

/// The classes by name. They are copied as the extension loads, since an interpreter that is shutting
/// down imports nothing, and empties its modules.
pub fn classes(py: Python<'_>) -> PyResult<&Py<PyDict>> {
    static CLASSES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    CLASSES.get_or_try_init(py, || Ok(py.import("tessel._errors")?.dict().copy()?.unbind()))
}

/// Whether `error` is of the class with this name.
pub fn is_instance(py: Python, error: &PyErr, class: &str) -> bool {
    let class = classes(py).and_then(|classes| classes.bind(py).as_any().get_item(class));
    class.is_ok_and(|class| error.is_instance(py, &class))
}

pub fn raise(class: &str, message: impl ToString) -> PyErr {
    let make = |py: Python| {
        let class = classes(py)?.bind(py).as_any().get_item(class)?.cast_into::<PyType>()?;
        Ok(PyErr::from_type(class, (message.to_string(),)))
    };
    Python::attach(make).unwrap_or_else(|failure: PyErr| failure)
}
