//! Finding the largest count that a field of a record's type can hold.
//!
//! The type is decoded from a map that has only that field, and the method that it then calls names the field's type.

use std::cell::Cell;

use serde::de::value::{Error, MapDeserializer};
use serde::de::{self, DeserializeOwned, Deserializer, IntoDeserializer, Visitor};
use serde::forward_to_deserialize_any;

/// That is `i64::MAX` if the type does not say, as an enum or a flattened struct does not.
pub(super) fn most_in<V: DeserializeOwned>(field: &str) -> i64 {
    let most = Cell::new(i64::MAX);
    _ = V::deserialize(MapDeserializer::new([(field, Probe(&most))].into_iter()));
    most.get()
}

struct Probe<'a>(&'a Cell<i64>);

macro_rules! note_most {
    ($($method:ident: $integer:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.0.set(<$integer>::MAX.into());
            self.deserialize_any(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(""))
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
        deserialize_i8: i8, deserialize_i16: i16, deserialize_i32: i32,
        deserialize_u8: u8, deserialize_u16: u16, deserialize_u32: u32
    }

    forward_to_deserialize_any! {
        bool i64 i128 u64 u128 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map
        struct enum identifier ignored_any
    }
}

impl IntoDeserializer<'_> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
