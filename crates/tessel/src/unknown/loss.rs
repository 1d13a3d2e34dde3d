//! A type that has been read with a loss, and which written values count as being of that type.
//!
//! `serde` hides a struct's type where another type wraps it, or has it in a flattened field. In a
//! wrapper it still has the name that `serde` gives it. Once flattened, it has only its fields.

use std::sync::Arc;

use super::records::{self, Record, Written};
use super::specimen::Specimen;
use crate::value::comparison::{Change, Loss};

/// A type that may not be written.
#[derive(Clone)]
pub(super) struct Barred {
    owner: &'static str,
    shape: Shape,
    objection: Arc<str>,
}

/// How a barred type is known.
#[derive(Clone)]
enum Shape {
    /// By a record of it, which is in this value.
    Record(Arc<Record>, Arc<Specimen<'static>>),
    /// By its name alone, wherever it is.
    Named,
    /// By its name alone, where it is outside any struct.
    Loose,
}

impl Barred {
    pub(super) fn record(record: &Record, value: &Arc<Specimen<'static>>, loss: &Loss) -> Self {
        let remedy = match loss.change {
            Change::Dropped(_) if !record.is_collection => {
                "add `#[serde(flatten)] unknown: BTreeMap<String, tessel::Dynamic>` to it"
            }
            Change::Rounded => "declare that as `f64`",
            _ => Self::ANY_REMEDY,
        };
        let what = format!("a `{}`", record.owner);
        let objection = objection_to(&what, &loss.to_string(), remedy);
        let shape = Shape::Record(Arc::new(record.clone()), value.clone());
        Self { owner: record.owner, shape, objection }
    }

    /// A write of the type `owner` could do this `harm`.
    pub(super) fn named(owner: &'static str, harm: &str, is_loose: bool) -> Self {
        let objection = objection_to(&format!("a `{owner}`"), harm, Self::ANY_REMEDY);
        Self { owner, shape: if is_loose { Shape::Loose } else { Shape::Named }, objection }
    }

    pub(super) fn loose_floats(loss: &Loss) -> Self {
        let what = "an `f32` outside any struct";
        let objection = objection_to(what, &loss.to_string(), "declare that as `f64`");
        Self { owner: records::FLOAT, shape: Shape::Loose, objection }
    }

    const ANY_REMEDY: &str = "read that as a type which keeps it";

    /// What tells it from other barred types. The variants of one enum may wrap or flatten different structs.
    pub(super) fn identity(&self) -> Identity {
        match &self.shape {
            Shape::Record(it, _) => (self.owner, it.name, it.inner.clone()),
            Shape::Named => (self.owner, "*", Vec::new()),
            Shape::Loose => (self.owner, "-", Vec::new()),
        }
    }

    fn is_in(&self, written: &Written, value: &Specimen) -> bool {
        match &self.shape {
            Shape::Loose => written.loose.contains(self.owner),
            _ if written.types().any(|it| it == self.owner) => true,
            Shape::Named => written.own.contains(self.owner),
            Shape::Record(lossy, read) => written.records.iter().any(|it| {
                is_rewrapped(lossy, it)
                    || share_a_struct(lossy, it)
                    || value.would_flatten(it, read, lossy)
                    || read.would_flatten(lossy, value, it)
            }),
        }
    }
}

pub(super) type Identity = (&'static str, &'static str, Vec<Vec<u8>>);

fn objection_to(what: &str, harm: &str, remedy: &str) -> Arc<str> {
    format!(
        "this process has read {what} with a loss, so a write of that type could {harm}; {remedy}, \
         or call `tx.drop_unknown_fields()` first"
    )
    .into()
}

/// Why a value may not be written while these types are barred.
pub(super) fn objection(barred: &[Barred], written: &Written, value: &Specimen) -> Option<String> {
    barred.iter().find(|it| it.is_in(written, value)).map(|it| it.objection.to_string())
}

/// Whether these may be one struct, which has been put into a wrapper or taken out of one.
fn is_rewrapped(one: &Record, other: &Record) -> bool {
    one.name == other.name && (one.is_wrapped() || other.is_wrapped())
}

/// Whether one of these may have the other in a flattened field, or both may have the same struct in one.
fn share_a_struct(one: &Record, other: &Record) -> bool {
    // Many enums have a tag of the same name, so that counts only with the same variant.
    let is_shared = |key: &Vec<u8>| match one.tags.iter().find(|[tag, _]| tag == key) {
        Some(tag) => other.tags.contains(tag),
        None => other.inner.contains(key),
    };
    one.flattens(other) || other.flattens(one) || one.inner.iter().any(is_shared)
}
