//! Between Python's objects and MessagePack's. What has no direct match there is first simplified
//! by `tessel._values`.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use tessel::binding::Mark;
use tessel::{Dynamic, binding};
use tessel_ffi::reply;

use crate::errors::{exception, raise};
use crate::reference::Reference;

/// Both limits are above the library's exact ones. They only stop a value that contains itself, or
/// repeats one part many times, from using up the stack or the memory first.
pub const DEPTH: usize = 300;
const BYTES: usize = 8 << 20;
/// An operation's arguments may be one value or many.
const TOO_LARGE: &str =
    "this is too much for one operation: a value may have 1 MiB, and a transaction 8 MiB; split it";

pub fn from_python(object: &Bound<PyAny>) -> PyResult<Dynamic> {
    Encoder::default().encode(object, 0)
}

pub fn key_from_python(object: &Bound<PyAny>) -> PyResult<Dynamic> {
    Encoder { is_key: true, ..Encoder::default() }.encode(object, 0)
}

/// What reading `object` back with no type would give.
#[pyfunction]
pub fn as_stored<'py>(object: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    to_python(object.py(), from_python(object)?)
}

/// `None` if `made` would be stored with all of `stored`. Otherwise, how it would be stored, and its
/// [losses](tessel_ffi::losses::in_maps).
#[pyfunction]
pub fn losses<'py>(
    stored: &Bound<'py, PyAny>,
    made: &Bound<'py, PyAny>,
) -> PyResult<Option<Bound<'py, PyAny>>> {
    let encode = || Encoder { is_trial: true, ..Encoder::default() }.encode(made, 0);
    let again = encode()?;
    let mut failure = None;
    let twin = || encode().map_err(|error| failure = Some(error)).ok();
    let found = tessel_ffi::losses::in_maps(&from_python(stored)?, &again, twin);
    failure.map_or(Ok(()), Err)?;
    let both = (!found.is_empty()).then(|| Dynamic::Array(vec![again, found.into()]));
    both.map(|it| to_python(made.py(), it)).transpose()
}

/// Whether `object` has only built-in scalars, inside at most `depth` lists, tuples and dicts.
#[pyfunction]
pub fn is_plain(object: &Bound<PyAny>, depth: usize) -> bool {
    has_only_scalars(object, depth.min(DEPTH), &mut { BYTES })
}

/// Gives up after `budget` parts, since a value may repeat one part many times.
fn has_only_scalars(object: &Bound<PyAny>, depth: usize, budget: &mut usize) -> bool {
    *budget = budget.saturating_sub(1);
    let is_scalar = object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_exact_instance_of::<PyBool>()
        || object.is_exact_instance_of::<PyBytes>()
        || object.is_none();
    if is_scalar || depth == 0 || *budget == 0 {
        return is_scalar;
    }
    let mut is_plain = |part| has_only_scalars(&part, depth - 1, budget);
    if let Ok(list) = object.cast_exact::<PyList>() {
        list.iter().all(is_plain)
    } else if let Ok(tuple) = object.cast_exact::<PyTuple>() {
        tuple.iter().all(is_plain)
    } else if let Ok(dict) = object.cast_exact::<PyDict>() {
        dict.iter().all(|(key, value)| is_plain(key) && is_plain(value))
    } else {
        false
    }
}

/// The job of a claim. Its attempt must not have ended, since that holds the handles in the job.
#[pyfunction]
pub fn decode_job<'py>(py: Python<'py>, encoded: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    to_python(py, reply::decode_job(encoded).map_err(exception)?)
}

/// Fails unless a key that was read from the feed would find the entry of its stored key.
#[pyfunction]
pub fn check_in_feed(variable: &str, stored: &[u8], key: &Bound<PyAny>) -> PyResult<()> {
    let stored = reply::decode_job(stored).map_err(exception)?;
    let arguments = vec![variable.into(), stored, key_from_python(key)?];
    tessel_ffi::keys::check_in_feed(arguments.into()).map_err(exception)
}

/// A map's key. It is encoded with marks on its sets, times and decimals.
#[pyclass(frozen)]
pub struct Key(Py<PyAny>);

#[pymethods]
impl Key {
    #[new]
    fn new(key: Py<PyAny>) -> Self {
        Self(key)
    }
}

#[derive(Default)]
struct Encoder {
    is_key: bool,
    /// Whether the value is only to be compared, so that a part which cannot be stored does not fail it.
    is_trial: bool,
    /// A lower bound on the size of the encoded value.
    bytes: usize,
}

impl Encoder {
    fn encode(&mut self, object: &Bound<PyAny>, depth: usize) -> PyResult<Dynamic> {
        self.enter(depth)?;
        Ok(if object.is_none() {
            Dynamic::Nil
        } else if let Ok(truth) = object.cast::<PyBool>() {
            truth.is_true().into()
        } else if object.is_instance_of::<PyInt>() {
            integer(object)?
        } else if let Ok(number) = object.cast::<PyFloat>() {
            number.value().into()
        } else if let Ok(text) = object.cast::<PyString>() {
            let text = text.to_str().map_err(|error| raise("BadValue", error))?;
            self.spend(text.len()).map(|()| text.into())?
        } else if let Ok(bytes) = object.cast::<PyBytes>() {
            self.spend(bytes.as_bytes().len()).map(|()| bytes.as_bytes().into())?
        } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
            object
                .try_iter()?
                .map(|item| self.encode(&item?, depth + 1))
                .collect::<PyResult<_>>()?
        } else if let Ok(dict) = object.cast::<PyDict>() {
            self.entries(dict, depth + 1)?
        } else if let Ok(reference) = object.cast::<Reference>() {
            reference.get().handle.to_dynamic()
        } else if let Ok(key) = object.cast::<Key>() {
            Self { is_key: true, ..*self }.encode(key.get().0.bind(object.py()), depth)?
        } else {
            let simple = self.simplified(object, depth + 1)?;
            if self.is_key { marked(object, simple)? } else { simple }
        })
    }

    /// Encodes an object of a class that MessagePack lacks, as that class's simplifier says.
    fn simplified(&mut self, object: &Bound<PyAny>, depth: usize) -> PyResult<Dynamic> {
        static SIMPLIFIER_OF: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        static FOR_TRIALS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let simplifier_of = match self.is_trial {
            true => FOR_TRIALS.import(object.py(), "tessel._values", "trial_simplifier_of")?,
            false => SIMPLIFIER_OF.import(object.py(), "tessel._values", "simplifier_of")?,
        };
        let simplifier = simplifier_of.call1((object.get_type(),))?;
        let Ok(names) = simplifier.cast_exact::<PyTuple>() else {
            return self.encode(&simplifier.call1((object,))?, depth);
        };
        self.enter(depth)?;
        let mut entries = Vec::with_capacity(names.len());
        for name in names {
            let field = object.getattr(name.cast::<PyString>()?)?;
            entries.push((self.encode(&name, depth + 1)?, self.encode(&field, depth + 1)?));
        }
        Ok(Dynamic::Map(entries))
    }

    fn entries(&mut self, dict: &Bound<PyDict>, depth: usize) -> PyResult<Dynamic> {
        let mut entries = Vec::with_capacity(dict.len());
        // Iterate over a copy, since simplifying runs Python code, which lets other threads change
        // the original.
        for (key, value) in dict.copy()? {
            entries.push((self.encode(&key, depth)?, self.encode(&value, depth)?));
        }
        Ok(Dynamic::Map(entries))
    }

    fn enter(&mut self, depth: usize) -> PyResult<()> {
        if depth > DEPTH {
            return Err(raise("BadValue", "the value holds itself, or is nested too deeply"));
        }
        self.spend(1)
    }

    fn spend(&mut self, bytes: usize) -> PyResult<()> {
        self.bytes += bytes;
        match self.bytes > BYTES {
            true => Err(raise("TooLarge", TOO_LARGE)),
            false => Ok(()),
        }
    }
}

/// Adds the mark that `object` has as a part of a key, if any, to its `simple` form.
fn marked(object: &Bound<PyAny>, simple: Dynamic) -> PyResult<Dynamic> {
    static MARK_OF: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let mark = MARK_OF.import(object.py(), "tessel._values", "mark_of")?.call1((object,))?;
    let (mark, rest) = match (mark.extract::<Option<String>>()?.as_deref(), simple) {
        (Some("set"), Dynamic::Array(items)) => (Mark::Set, items),
        (Some("spellings"), Dynamic::Array(items)) => (Mark::Spellings, items),
        (Some("rounded"), Dynamic::Array(items)) => (Mark::Rounded, items),
        (Some("time"), text) => (Mark::Time, vec![text]),
        (Some("decimal"), text) => (Mark::Decimal, vec![text]),
        (_, simple) => return Ok(simple),
    };
    Ok([mark.to_dynamic()].into_iter().chain(rest).collect())
}

fn integer(object: &Bound<PyAny>) -> PyResult<Dynamic> {
    let fitted = object
        .extract::<i64>()
        .map(Into::into)
        .or_else(|_| object.extract::<u64>().map(Into::into));
    fitted.map_err(|_| raise("BadValue", "an int must fit in 64 bits; store a larger one as text"))
}

/// Something must hold the handles in `value` until this returns.
pub fn to_python(py: Python<'_>, value: Dynamic) -> PyResult<Bound<'_, PyAny>> {
    Decoder { py, names: Vec::new() }.decode(&value)
}

struct Decoder<'a, 'py> {
    py: Python<'py>,
    /// The first keys that were text. Records repeat their fields' names, and then share one object
    /// for each, which is hashed once.
    names: Vec<(&'a str, Bound<'py, PyAny>)>,
}

impl<'a, 'py> Decoder<'a, 'py> {
    const MOST_NAMES: usize = 24;

    fn decode(&mut self, value: &'a Dynamic) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        match value {
            Dynamic::Nil => Ok(py.None().into_bound(py)),
            Dynamic::Boolean(truth) => truth.into_bound_py_any(py),
            Dynamic::Integer(number) => match number.as_i64() {
                Some(number) => number.into_bound_py_any(py),
                None => number.as_u64().into_bound_py_any(py),
            },
            Dynamic::F32(number) => number.into_bound_py_any(py),
            Dynamic::F64(number) => number.into_bound_py_any(py),
            Dynamic::String(text) => match text.as_str() {
                Some(text) => text.into_bound_py_any(py),
                None => String::from_utf8_lossy(text.as_bytes()).into_bound_py_any(py),
            },
            Dynamic::Binary(bytes) => Ok(PyBytes::new(py, bytes).into_any()),
            Dynamic::Array(items) => {
                let items = items.iter().map(|item| self.decode(item));
                items.collect::<PyResult<Vec<_>>>()?.into_bound_py_any(py)
            }
            Dynamic::Map(entries) => {
                let dict = PyDict::new(py);
                for (key, value) in entries {
                    dict.set_item(self.key(key)?, self.decode(value)?)?;
                }
                if dict.len() < entries.len() {
                    return Err(raise("WrongType", "the value has keys that are equal in Python"));
                }
                Ok(dict.into_any())
            }
            Dynamic::Ext(..) => {
                let foreign =
                    || raise("WrongType", "the value uses an unknown MessagePack extension");
                Reference::new(binding::unheld(value).ok_or_else(foreign)?).into_handle(py)
            }
        }
    }

    /// A key must be hashable, so an array becomes a tuple, and a map a `Pairs`.
    fn key(&mut self, value: &'a Dynamic) -> PyResult<Bound<'py, PyAny>> {
        if let Some(text) = value.as_str() {
            return Ok(self.name(text));
        }
        let items: PyResult<Vec<_>> = match value {
            Dynamic::Array(items) => items.iter().map(|item| self.key(item)).collect(),
            Dynamic::Map(entries) => (entries.iter())
                .map(|(key, item)| (self.key(key)?, self.key(item)?).into_bound_py_any(self.py))
                .collect(),
            other => return self.decode(other),
        };
        static PAIRS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let items = PyTuple::new(self.py, items?)?.into_any();
        match value.is_map() {
            true => PAIRS.import(self.py, "tessel._values", "Pairs")?.call1((items,)),
            false => Ok(items),
        }
    }

    fn name(&mut self, text: &'a str) -> Bound<'py, PyAny> {
        if let Some((_, name)) = self.names.iter().find(|(known, _)| *known == text) {
            return name.clone();
        }
        let name = PyString::new(self.py, text).into_any();
        if self.names.len() < Self::MOST_NAMES {
            self.names.push((text, name.clone()));
        }
        name
    }
}
