//! Turning a stored value into the type that its reader names.
//!
//! `tessel._values.reading` works out a [`Plan`] for each type, once, and this module runs it. A
//! plan is made only when a value needs it, so a type may hold itself, and a part that cannot be
//! read fails only the reads that meet it.

use std::sync::OnceLock;

use pyo3::exceptions::{PyRecursionError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyInt, PyList, PyString, PyTuple};
use pyo3::{PyTraverseError, PyVisit, intern};

use crate::errors::is_instance;
use crate::values::DEPTH;

type Object<'py> = Bound<'py, PyAny>;

/// How to read one type. Its `helper` is the Python object that does what is rare, and words the
/// errors: see the classes in `tessel._values.reading`.
#[pyclass(frozen, module = "tessel._native")]
pub struct Plan {
    shape: Shape,
    helper: Py<PyAny>,
    /// The readers of the type's parts, from the helper's `parts`.
    parts: OnceLock<Py<PyAny>>,
}

enum Shape {
    /// The value needs no change.
    Stored,
    /// The helper is a function that reads the value.
    Call,
    /// The same, unless this table has the text or the integer that is stored.
    Table(Py<PyDict>),
    /// The same, unless the value is text that `parse` takes, and that `print` gives again.
    Text { parse: Py<PyAny>, print: Py<PyAny> },
    /// The parts are one reader for all items, or a list with one for each.
    Items { is_list: bool },
    /// The parts are the readers of keys and of values. A `TypedDict` has a dict of the latter.
    Entries,
    /// The parts are a dict of readers. A class that is given here takes the fields as keywords, and
    /// also by position if `is_positional`, which is quicker.
    Fields { class: Option<Py<PyAny>>, is_positional: bool },
}

#[pymethods]
impl Plan {
    #[staticmethod]
    fn stored(py: Python) -> Self {
        Self::new(Shape::Stored, py.None())
    }

    #[staticmethod]
    fn call(read: Py<PyAny>) -> Self {
        Self::new(Shape::Call, read)
    }

    #[staticmethod]
    fn table(read: Py<PyAny>, known: Py<PyDict>) -> Self {
        Self::new(Shape::Table(known), read)
    }

    #[staticmethod]
    fn text(read: Py<PyAny>, parse: Py<PyAny>, print: Py<PyAny>) -> Self {
        Self::new(Shape::Text { parse, print }, read)
    }

    #[staticmethod]
    fn items(helper: Py<PyAny>, is_list: bool) -> Self {
        Self::new(Shape::Items { is_list }, helper)
    }

    #[staticmethod]
    fn entries(helper: Py<PyAny>) -> Self {
        Self::new(Shape::Entries, helper)
    }

    #[staticmethod]
    fn fields(helper: Py<PyAny>, class: Option<Py<PyAny>>, is_positional: bool) -> Self {
        Self::new(Shape::Fields { class, is_positional }, helper)
    }

    fn __traverse__(&self, visit: PyVisit) -> Result<(), PyTraverseError> {
        match &self.shape {
            Shape::Table(known) => visit.call(known)?,
            Shape::Text { parse, print } => visit.call(parse).and_then(|()| visit.call(print))?,
            Shape::Fields { class, .. } => visit.call(class)?,
            Shape::Stored | Shape::Call | Shape::Items { .. } | Shape::Entries => {}
        }
        visit.call(&self.helper)?;
        visit.call(self.parts.get())
    }
}

impl Plan {
    fn new(shape: Shape, helper: Py<PyAny>) -> Self {
        Self { shape, helper, parts: OnceLock::new() }
    }

    fn run<'py>(&self, value: Object<'py>, depth: usize) -> PyResult<Object<'py>> {
        let py = value.py();
        let is_text = || value.is_exact_instance_of::<PyString>();
        let found = match &self.shape {
            Shape::Stored => return Ok(value),
            Shape::Items { is_list } => return self.read_items(value, *is_list, depth + 1),
            Shape::Entries => return self.read_entries(value, depth + 1),
            Shape::Fields { class, is_positional } => {
                return self.read_fields(value, class.as_ref(), *is_positional, depth + 1);
            }
            Shape::Table(known) if is_text() || value.is_exact_instance_of::<PyInt>() => {
                known.bind(py).get_item(&value)?
            }
            Shape::Text { parse, print } if is_text() => match parse.bind(py).call1((&value,)) {
                Ok(made) => print.bind(py).call1((&made,))?.eq(&value)?.then_some(made),
                Err(_) => None,
            },
            _ => None,
        };
        found.map_or_else(|| self.helper.bind(py).call1((value,)), Ok)
    }

    fn parts<'a, 'py>(&'a self, py: Python<'py>) -> PyResult<&'a Object<'py>> {
        if let Some(parts) = self.parts.get() {
            return Ok(parts.bind(py));
        }
        // Python code lets other threads run, so it must not run while the cell is being filled.
        let parts = self.helper.call_method0(py, "parts")?;
        Ok(self.parts.get_or_init(|| parts).bind(py))
    }

    fn read_items<'py>(
        &self,
        value: Object<'py>,
        is_list: bool,
        depth: usize,
    ) -> PyResult<Object<'py>> {
        let py = value.py();
        let helper = self.helper.bind(py);
        if !value.is_exact_instance_of::<PyList>() {
            helper.call_method1("admit", (&value,))?;
        }
        let parts = self.parts(py)?;
        let each = parts.cast_exact::<PyList>().ok();
        if let Some(readers) = each
            && readers.len() != value.len()?
        {
            return Err(PyErr::from_value(helper.call_method1("misfit", (value, readers.len()))?));
        }
        let items = PyList::empty(py);
        for (index, item) in value.try_iter()?.enumerate() {
            let reader = each.map_or_else(|| Ok(parts.clone()), |it| it.get_item(index))?;
            items.append(read(&reader, item?, depth).map_err(|it| at(helper, it, index))?)?;
        }
        match is_list {
            true => Ok(items.into_any()),
            false => helper.call_method1(intern!(py, "make"), (value, items)),
        }
    }

    fn read_entries<'py>(&self, value: Object<'py>, depth: usize) -> PyResult<Object<'py>> {
        let py = value.py();
        let helper = self.helper.bind(py);
        let made = helper.call_method1(intern!(py, "empty"), (&value,))?;
        let stored = value.cast::<PyDict>()?;
        if stored.is_empty() {
            return Ok(made);
        }
        let (keys, values): (Object, Object) = self.parts(py)?.extract()?;
        for (key, item) in stored {
            let add = || {
                let reader = match values.cast_exact::<PyDict>() {
                    Ok(by_key) => by_key.get_item(&key)?,
                    Err(_) => Some(values.clone()),
                };
                let item =
                    reader.iter().try_fold(item, |item, reader| read(reader, item, depth))?;
                made.set_item(read(&keys, key.clone(), depth)?, item)
            };
            add().map_err(|error| at(helper, error, &key))?;
        }
        if made.len()? < stored.len() {
            return Err(PyErr::from_value(helper.call_method1("misfit", (value,))?));
        }
        Ok(made)
    }

    fn read_fields<'py>(
        &self,
        value: Object<'py>,
        class: Option<&Py<PyAny>>,
        is_positional: bool,
        depth: usize,
    ) -> PyResult<Object<'py>> {
        let py = value.py();
        let helper = self.helper.bind(py);
        let stored = match value.cast::<PyDict>() {
            Ok(stored) => stored.clone(),
            Err(_) => helper.call_method1("admit", (&value,))?.cast_into()?,
        };
        let readers = self.parts(py)?.cast::<PyDict>()?;
        let mut found = Vec::with_capacity(readers.len());
        for (name, reader) in readers {
            if let Some(field) = stored.get_item(&name)? {
                let field = read(&reader, field, depth).map_err(|it| at(helper, it, &name))?;
                found.push((name, field));
            }
        }
        let Some(class) = class.filter(|_| found.len() == stored.len()) else {
            return helper
                .call_method1(intern!(py, "make"), (value, stored, found.into_py_dict(py)?));
        };
        let made = match is_positional && found.len() == readers.len() {
            true => class.bind(py).call1(PyTuple::new(py, found.into_iter().map(|it| it.1))?),
            false => class.bind(py).call((), Some(&found.into_py_dict(py)?)),
        };
        match made {
            Err(error) if error.is_instance_of::<PyTypeError>(py) => {
                Err(PyErr::from_value(helper.call_method1("misfit", (value, error))?))
            }
            made => made,
        }
    }
}

/// Reads the values of one type.
#[pyclass(frozen, module = "tessel._native")]
pub struct Reader {
    /// Gives the type's plan, and whether that may be kept.
    planner: Py<PyAny>,
    plan: OnceLock<Py<Plan>>,
    /// Raises unless `None` is of the type.
    check_none: Py<PyAny>,
    has_none: OnceLock<()>,
}

#[pymethods]
impl Reader {
    #[new]
    fn new(planner: Py<PyAny>, check_none: Py<PyAny>) -> Self {
        Self { planner, plan: OnceLock::new(), check_none, has_none: OnceLock::new() }
    }

    fn read<'py>(&self, value: Object<'py>) -> PyResult<Object<'py>> {
        self.read_at(value, 0)
    }

    fn __traverse__(&self, visit: PyVisit) -> Result<(), PyTraverseError> {
        visit.call(&self.planner)?;
        visit.call(&self.check_none)?;
        visit.call(self.plan.get())
    }
}

impl Reader {
    fn read_at<'py>(&self, value: Object<'py>, depth: usize) -> PyResult<Object<'py>> {
        if value.is_none() {
            if self.has_none.get().is_none() {
                self.check_none.call0(value.py())?;
                _ = self.has_none.set(());
            }
            return Ok(value);
        }
        if depth > DEPTH {
            return Err(PyRecursionError::new_err("the value holds itself"));
        }
        if let Some(plan) = self.plan.get() {
            return plan.get().run(value, depth);
        }
        let py = value.py();
        let (plan, is_final): (Bound<Plan>, bool) = self.planner.bind(py).call0()?.extract()?;
        if is_final {
            _ = self.plan.set(plan.clone().unbind());
        }
        plan.get().run(value, depth)
    }
}

fn read<'py>(reader: &Object<'py>, value: Object<'py>, depth: usize) -> PyResult<Object<'py>> {
    reader.cast_exact::<Reader>()?.get().read_at(value, depth)
}

/// Has a `WrongType` say which field, index or key it is about.
fn at<'py>(helper: &Object<'py>, error: PyErr, place: impl IntoPyObject<'py>) -> PyErr {
    if !is_instance(helper.py(), &error, "WrongType") {
        return error;
    }
    helper.call_method1("locate", (error.value(helper.py()), place)).err().unwrap_or(error)
}
