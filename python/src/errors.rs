//! The library's errors, as the exceptions in `tessel._errors`.

use pyo3::prelude::*;
use pyo3::types::PyType;
use tessel::{Abort, Error, Failure, binding};

/// Why a task ended short. Unlike an exception, it can be made without the GIL.
pub enum Fault {
    Failure(Failure),
    /// The attempt has retried, or has met a conflict.
    Rerun,
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Failure(error.into())
    }
}

impl From<Abort> for Fault {
    fn from(abort: Abort) -> Self {
        binding::error_of(abort).map_or(Self::Rerun, Self::from)
    }
}

impl From<Fault> for PyErr {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Failure(Failure::NotApplied(error)) => exception(error),
            Fault::Failure(Failure::InDoubt(id)) => raise("InDoubt", id),
            Fault::Rerun => raise("Retry", "this attempt is over; let the exception pass"),
        }
    }
}

pub fn exception(error: Error) -> PyErr {
    use Error::*;
    let class = match error {
        Unreachable(_) | Disconnected | Connect { .. } => "Unreachable",
        Timeout => "Timeout",
        Closed => return raise("Closed", "the connection has been closed"),
        NotFound(_) | Missing(_) => "NotFound",
        NameTaken(_) => "NameTaken",
        TooLarge { .. } => "TooLarge",
        Unencodable(_) => "BadValue",
        WrongKind { .. } | WrongType { .. } => "WrongType",
        Overflow(_) => "Overflow",
        Open { .. } => "Error",
        _ => "Misuse",
    };
    raise(class, error)
}

pub fn raise(class: &str, message: impl ToString) -> PyErr {
    let make = |py: Python| {
        let class = py.import("tessel._errors")?.getattr(class)?.cast_into::<PyType>()?;
        Ok(PyErr::from_type(class, (message.to_string(),)))
    };
    Python::attach(make).unwrap_or_else(|failure: PyErr| failure)
}
