//! Testing whether a value has just the classes that its type declares.
//!
//! `tessel._values.simple` says why that matters, and makes each type's [`Pattern`] once.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyTuple, PyType};
use pyo3::{PyTraverseError, PyVisit};

type Object<'py> = Bound<'py, PyAny>;

/// A set of values.
#[pyclass(frozen, module = "tessel._native")]
pub struct Pattern {
    /// The class that a value must have, exactly.
    class: Option<Py<PyType>>,
    rule: Rule,
    parts: Vec<Py<Pattern>>,
}

enum Rule {
    /// The value matches some part.
    Any,
    /// The value matches every part.
    All,
    /// This function returns true for the value.
    Passes(Py<PyAny>),
    /// Every item matches the one part.
    Items,
    /// A tuple has one item for each part.
    Tuple,
    /// A dict's keys match the first part, and its values the second.
    Entries,
    /// Each of these attributes matches its part.
    Fields(Vec<Py<PyString>>),
}

#[pymethods]
impl Pattern {
    #[staticmethod]
    fn any_of(parts: Vec<Py<Self>>) -> Self {
        Self { class: None, rule: Rule::Any, parts }
    }

    #[staticmethod]
    #[pyo3(signature = (class, parts = Vec::new()))]
    fn exactly(class: Py<PyType>, parts: Vec<Py<Self>>) -> Self {
        Self { class: Some(class), rule: Rule::All, parts }
    }

    #[staticmethod]
    fn passing(test: Py<PyAny>) -> Self {
        Self { class: None, rule: Rule::Passes(test), parts: Vec::new() }
    }

    #[staticmethod]
    fn items(class: Py<PyType>, item: Py<Self>) -> Self {
        Self { class: Some(class), rule: Rule::Items, parts: vec![item] }
    }

    #[staticmethod]
    fn tuple_of(py: Python, parts: Vec<Py<Self>>) -> Self {
        Self { class: Some(py.get_type::<PyTuple>().unbind()), rule: Rule::Tuple, parts }
    }

    #[staticmethod]
    fn entries(py: Python, key: Py<Self>, value: Py<Self>) -> Self {
        let class = Some(py.get_type::<PyDict>().unbind());
        Self { class, rule: Rule::Entries, parts: vec![key, value] }
    }

    #[staticmethod]
    fn fields(class: Py<PyType>, fields: Vec<(Py<PyString>, Py<Self>)>) -> Self {
        let (names, parts) = fields.into_iter().unzip();
        Self { class: Some(class), rule: Rule::Fields(names), parts }
    }

    fn matches(&self, value: &Object) -> PyResult<bool> {
        if self.class.as_ref().is_some_and(|class| class.as_ptr() != value.get_type_ptr().cast()) {
            return Ok(false);
        }
        let parts = self.parts.iter().map(Py::get);
        let part = |index: usize| self.parts[index].get();
        match &self.rule {
            Rule::Any => Ok(!all(parts, |part| Ok(!part.matches(value)?))?),
            Rule::All => all(parts, |part| part.matches(value)),
            Rule::Passes(test) => test.bind(value.py()).call1((value,))?.is_truthy(),
            Rule::Items => all(value.try_iter()?, |item| part(0).matches(&item?)),
            Rule::Tuple => Ok(value.len()? == parts.len()
                && all(parts.zip(value.try_iter()?), |(part, item)| part.matches(&item?))?),
            // A test may run Python code, which lets other threads change the original.
            Rule::Entries => all(value.cast::<PyDict>()?.copy()?, |(key, item)| {
                Ok(part(0).matches(&key)? && part(1).matches(&item)?)
            }),
            Rule::Fields(names) => all(parts.zip(names), |(part, name)| {
                value.getattr_opt(name)?.map_or(Ok(false), |field| part.matches(&field))
            }),
        }
    }

    fn __traverse__(&self, visit: PyVisit) -> Result<(), PyTraverseError> {
        if let Rule::Passes(test) = &self.rule {
            visit.call(test)?;
        }
        visit.call(&self.class)?;
        self.parts.iter().try_for_each(|part| visit.call(part))
    }
}

fn all<T>(
    items: impl IntoIterator<Item = T>,
    test: impl Fn(T) -> PyResult<bool>,
) -> PyResult<bool> {
    items.into_iter().map(test).find(|it| !matches!(it, Ok(true))).unwrap_or(Ok(true))
}
