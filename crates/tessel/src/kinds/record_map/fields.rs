//! Naming some of a record's fields, and refusing a name that its type lacks.

use std::cell::Cell;

use serde::de::value::Error as Stopped;
use serde::de::{self, DeserializeOwned, Deserializer, Visitor};
use serde::forward_to_deserialize_any;

use crate::{Dynamic, Error, Result};

/// Drops all but these fields from the record at `key`.
pub(super) fn keep(names: &[&str], key: &Dynamic, record: &mut Dynamic) -> Result<()> {
    let Dynamic::Map(fields) = record else {
        return Err(Error::Invalid(format!("the value at {key} has no named fields")));
    };
    fields.retain(|(name, _)| name.as_str().is_some_and(|it| names.contains(&it)));
    Ok(())
}

/// Fails unless each field that a map `declares` is one of those that its records' type `has`.
pub fn check_fields(declares: &[&str], has: &[&str]) -> Result<()> {
    match declares.iter().find(|field| !has.contains(field)) {
        None => Ok(()),
        Some(field) => Err(Error::Invalid(format!(
            "the records' type has no field `{field}`; give the stored name of one of \
             the record's own fields, which are `{}`",
            has.join("`, `")
        ))),
    }
}

/// As [`check_fields`], if a `V` says which fields it has. An enum or a struct with a flattened field does not.
pub(crate) fn check_fields_of<V: DeserializeOwned>(declares: &[&str]) -> Result<()> {
    let has = Cell::new(None);
    _ = V::deserialize(Probe(&has));
    has.get().map_or(Ok(()), |has| check_fields(declares, has))
}

struct Probe<'a>(&'a Cell<Option<&'static [&'static str]>>);

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Stopped;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Stopped> {
        Err(de::Error::custom(""))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Stopped> {
        self.0.set(Some(fields));
        self.deserialize_any(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Stopped> {
        visitor.visit_newtype_struct(self)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}
