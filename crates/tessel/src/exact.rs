//! Reading numbers and names exactly.
//!
//! `serde` casts any number to the float that is asked for, and takes a number for the position of a variant. So
//! [`Exact`] wraps each part of a deserializer and passes everything on, except that it checks those.

use std::any::type_name;
use std::fmt::{self, Display};

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use crate::key::wide::FAR_NEGATIVE;
use crate::{Bytes, Dynamic};

/// Why `number` cannot be read. `place` is empty, or says where the number is.
pub(crate) fn inexact(number: impl Display, place: &str) -> String {
    format!(
        "{number}{place} does not fit a float of that size; read it as an integer or a wider float"
    )
}

/// Whether a `T` keeps whatever is stored: it is a [`Dynamic`], or a map's entries of those.
pub(crate) fn is_untyped<T>() -> bool {
    type Entry = (Dynamic, Dynamic);
    [type_name::<Dynamic>(), type_name::<Vec<Entry>>(), type_name::<[Entry; 1]>()]
        .contains(&type_name::<T>())
}

/// A deserializer, or one of the visitors, seeds and accessors that pass through it.
pub(crate) struct Exact<T>(pub(crate) T);

/// The visitor of a float, and the function that rounds a number to that float's precision.
struct Float<V>(V, fn(f64) -> f64);

/// The visitor of the name of a variant or field. `serde`'s own would take a number for a position.
struct ByName<V>(V);

/// The visitor of an integer of 128 bits, and whether that is signed. `rmp_serde` would cast any number to it.
struct Wide<V>(V, bool);

type Name = &'static str;

macro_rules! wrap_visitor {
    ($error:ty: $($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* it: V) -> Result<V::Value, $error> {
            self.0.$method($($name,)* Exact(it))
        }
    )*};
}

macro_rules! pass_on {
    ($($method:ident($($name:ident: $kind:ty)?))*) => {$(
        fn $method<E: Error>(self, $($name: $kind)?) -> Result<V::Value, E> {
            self.0.$method($($name)?)
        }
    )*};
}

macro_rules! wrap_parts {
    ($($method:ident($parts:ident))*) => {$(
        fn $method<P: $parts<'de>>(self, parts: P) -> Result<V::Value, P::Error> {
            self.0.$method(Exact(parts))
        }
    )*};
}

macro_rules! wrap_seed {
    ($($method:ident -> $value:ty;)*) => {$(
        fn $method<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<$value, Self::Error> {
            self.0.$method(Exact(seed))
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Exact<D> {
    type Error = D::Error;

    wrap_visitor! { D::Error:
        deserialize_any() deserialize_map() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64()
        deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit()
        deserialize_seq() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, len: usize)
        deserialize_struct(name: Name, fields: &'static [Name])
        deserialize_enum(name: Name, variants: &'static [Name])
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_ignored_any(visitor)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        // A struct with a flattened field keeps each key that it does not know, and so may be given any.
        match std::mem::needs_drop::<V::Value>() {
            true => self.0.deserialize_identifier(Exact(visitor)),
            false => self.0.deserialize_identifier(ByName(visitor)),
        }
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(Wide(visitor, false))
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(Wide(visitor, true))
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_f32(Float(visitor, |number| f64::from(number as f32)))
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_f64(Float(visitor, |number| number))
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for ByName<V> {
    type Value = V::Value;

    pass_on! { visit_str(it: &str) visit_borrowed_str(it: &'de str) visit_bytes(it: &[u8]) }

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the name of a variant or field")
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Wide<V> {
    type Value = V::Value;

    pass_on! { visit_i64(it: i64) visit_u64(it: u64) }

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<V::Value, E> {
        let bytes = bytes.try_into().map_err(|_| E::invalid_length(bytes.len(), &self))?;
        match self.1 {
            true => self.0.visit_i128(i128::from_be_bytes(bytes)),
            false => self.0.visit_u128(u128::from_be_bytes(bytes)),
        }
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(
        self,
        extension: D,
    ) -> Result<V::Value, D::Error> {
        match serde::Deserialize::deserialize(extension)? {
            (FAR_NEGATIVE, bytes) if self.1 => self.visit_bytes(&Bytes::into_vec(bytes)),
            _ => Err(Error::invalid_type(serde::de::Unexpected::Other("an extension"), &self)),
        }
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Float<V> {
    type Value = V::Value;

    pass_on! { visit_f32(it: f32) visit_bool(it: bool) visit_unit() }

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<V::Value, E> {
        match (self.1)(number as f64) as i128 == i128::from(number) {
            true => self.0.visit_i64(number),
            false => Err(E::custom(inexact(number, ""))),
        }
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<V::Value, E> {
        match (self.1)(number as f64) as i128 == i128::from(number) {
            true => self.0.visit_u64(number),
            false => Err(E::custom(inexact(number, ""))),
        }
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<V::Value, E> {
        match (self.1)(number).is_finite() == number.is_finite() {
            true => self.0.visit_f64(number),
            false => Err(E::custom(inexact(format_args!("{number:e}"), ""))),
        }
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Exact<V> {
    type Value = V::Value;

    pass_on! {
        visit_bool(it: bool) visit_char(it: char) visit_f32(it: f32) visit_f64(it: f64)
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i64(it: i64)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u64(it: u64)
        visit_i128(it: i128) visit_u128(it: u128) visit_none() visit_unit()
        visit_str(it: &str) visit_borrowed_str(it: &'de str) visit_string(it: String)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8]) visit_byte_buf(it: Vec<u8>)
    }

    wrap_parts! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Exact<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, inner: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Exact(inner))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Exact<A> {
    type Error = A::Error;

    wrap_seed! { next_element_seed -> Option<S::Value>; }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Exact<A> {
    type Error = A::Error;

    wrap_seed! { next_key_seed -> Option<S::Value>; next_value_seed -> S::Value; }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Exact<A> {
    type Error = A::Error;
    type Variant = Exact<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(Exact(seed)).map(|(name, content)| (name, Exact(content)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Exact<A> {
    type Error = A::Error;

    wrap_visitor! { A::Error: tuple_variant(len: usize) struct_variant(fields: &'static [Name]) }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.0.newtype_variant_seed(Exact(seed))
    }
}
