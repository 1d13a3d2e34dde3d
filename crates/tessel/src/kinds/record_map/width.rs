//! Finding the largest count that a field of a record's type can hold.
//!
//! The type is decoded from a map that has only that field, and the method that it then calls names the field's type.
//! An enum or a flattened struct calls none, and its field's type may depend on the rest of the record. So the stored
//! record is then decoded with the counts at which each type of integer ends.

use std::cell::Cell;

use serde::de::value::{Error, MapDeserializer};
use serde::de::{self, DeserializeOwned, Deserializer, IntoDeserializer, Visitor};
use serde::forward_to_deserialize_any;

/// The largest count, if the type says that without the rest of its record.
pub(super) fn most_in<V: DeserializeOwned>(field: &str) -> Option<i64> {
    let most = Cell::new(None);
    let decoded = V::deserialize(MapDeserializer::new([(field, Probe(&most))].into_iter()));
    most.get().or(decoded.is_ok().then_some(i64::MAX))
}

/// The largest count, given whether a record `holds` each.
pub(super) fn most_that(mut holds: impl FnMut(i64) -> bool) -> i64 {
    if holds(i64::MAX) {
        return i64::MAX;
    }
    let mut ends = [7, 8, 15, 16, 31, 32].into_iter().map(|bits| (1 << bits) - 1);
    ends.find(|&end| holds(end) && !holds(end + 1)).unwrap_or(i64::MAX)
}

struct Probe<'a>(&'a Cell<Option<i64>>);

macro_rules! note_most {
    ($($method:ident: $integer:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            self.0.set(Some(<$integer>::MAX.into()));
            Err(de::Error::custom(""))
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i64(i64::MAX)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    note_most! {
        deserialize_i8: i8, deserialize_i16: i16, deserialize_i32: i32, deserialize_i64: i64,
        deserialize_u8: u8, deserialize_u16: u16, deserialize_u32: u32, deserialize_u64: i64
    }

    forward_to_deserialize_any! {
        bool i128 u128 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map
        struct enum identifier ignored_any
    }
}

impl IntoDeserializer<'_> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
