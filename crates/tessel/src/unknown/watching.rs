//! Decoding a value while watching for what its type would otherwise keep to itself.
//!
//! An untagged enum or a flattened `Option` swallows the errors of what it tries. But it makes them
//! with the deserializer's error type, so a wrapper that has an error type of its own sees them all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// What happened as a value was decoded.
#[derive(Default)]
pub(super) struct Seen {
    /// How many errors the type made, including those that it recovered from.
    pub(super) errors: usize,
    /// Whether it ignored any part of the value, or buffered one and so could have.
    pub(super) may_have_skipped: bool,
    pub(super) skipped: Skipped,
}

/// A struct's name and the names of its fields.
type Struct = (&'static str, Names);

/// The structs that were seen to skip a stored field, each with the name of one.
pub(super) type Skipped = BTreeMap<Struct, String>;

thread_local! {
    static SEEN: RefCell<Seen> = RefCell::default();
    /// The struct whose entries are being decoded, unless that is now inside one of their values.
    static WITHIN: Cell<Option<Struct>> = const { Cell::new(None) };
    /// The last key that was decoded, if it was text.
    static KEY: RefCell<String> = const { RefCell::new(String::new()) };
}

/// What happens as `bytes` are decoded as a `T`, or nothing if that fails.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<Seen> {
    let outer = SEEN.take();
    let decoded = T::deserialize(Watched(&mut rmp_serde::Deserializer::from_read_ref(bytes)));
    let seen = SEEN.replace(outer);
    decoded.ok().map(|_| seen)
}

fn within<T>(place: Option<Struct>, decode: impl FnOnce() -> T) -> T {
    let _outer = scopeguard::guard(WITHIN.replace(place), |outer| WITHIN.set(outer));
    decode()
}

/// Any of `serde`'s parts, or its error. It wraps whatever it passes on in the same way.
#[derive(Debug)]
struct Watched<T>(T);

impl<E: Display> Display for Watched<E> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<E: Error> std::error::Error for Watched<E> {}

impl<E: Error> Error for Watched<E> {
    fn custom<T: Display>(message: T) -> Self {
        SEEN.with_borrow_mut(|seen| seen.errors += 1);
        Self(E::custom(message))
    }
}

macro_rules! requests {
    ($may_skip:literal: $($name:ident($($arg:ident: $type:ty),*))*) => {$(
        fn $name<V: Visitor<'de>>(self, $($arg: $type,)* it: V) -> Result<V::Value, Self::Error> {
            if $may_skip {
                SEEN.with_borrow_mut(|seen| seen.may_have_skipped = true);
            }
            within(None, || self.0.$name($($arg,)* Watched(it))).map_err(Watched)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Watched<D> {
    type Error = Watched<D::Error>;

    requests! { true: deserialize_any() }
    requests! { false:
        deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_tuple(len: usize)
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, len: usize)
        deserialize_enum(name: &'static str, variants: Names)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        it: V,
    ) -> Result<V::Value, Self::Error> {
        let decode = || self.0.deserialize_struct(name, fields, Watched(it));
        within(Some((name, fields)), decode).map_err(Watched)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, it: V) -> Result<V::Value, Self::Error> {
        KEY.with_borrow_mut(String::clear);
        self.0.deserialize_identifier(Watched(it)).map_err(Watched)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, it: V) -> Result<V::Value, Self::Error> {
        let key = KEY.take();
        SEEN.with_borrow_mut(|seen| {
            seen.may_have_skipped = true;
            if let Some(place) = WITHIN.get().filter(|it| !it.1.contains(&key.as_str())) {
                seen.skipped.insert(place, key);
            }
        });
        self.0.deserialize_ignored_any(it).map_err(Watched)
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

macro_rules! visits {
    ($($name:ident($($arg:ident: $type:ty)?))*) => {$(
        fn $name<E: Error>(self, $($arg: $type)?) -> Result<V::Value, E> {
            self.0.$name($($arg)?)
        }
    )*};
    ($($name:ident<$part:ident>)*) => {$(
        fn $name<A: $part<'de>>(self, it: A) -> Result<V::Value, A::Error> {
            self.0.$name(Watched(it)).map_err(|error| error.0)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Watched<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut Formatter) -> fmt::Result {
        self.0.expecting(f)
    }

    visits! {
        visit_none() visit_unit() visit_bool(it: bool) visit_f32(it: f32) visit_f64(it: f64)
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i64(it: i64)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u64(it: u64)
        visit_i128(it: i128) visit_u128(it: u128)
        visit_str(it: &str)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8])
    }
    visits! {
        visit_some<Deserializer> visit_newtype_struct<Deserializer>
        visit_seq<SeqAccess> visit_map<MapAccess> visit_enum<EnumAccess>
    }

    fn visit_borrowed_str<E: Error>(self, it: &'de str) -> Result<V::Value, E> {
        if WITHIN.get().is_some() {
            KEY.with_borrow_mut(|key| it.clone_into(key));
        }
        self.0.visit_borrowed_str(it)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Watched<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Watched(from)).map_err(|error| error.0)
    }
}

macro_rules! next {
    ($name:ident -> $part:ty) => {
        fn $name<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<$part, Self::Error> {
            self.0.$name(Watched(seed)).map_err(Watched)
        }
    };
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Watched<A> {
    type Error = Watched<A::Error>;

    next!(next_element_seed -> Option<S::Value>);
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Watched<A> {
    type Error = Watched<A::Error>;

    next!(next_key_seed -> Option<S::Value>);
    next!(next_value_seed -> S::Value);
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Watched<A> {
    type Error = Watched<A::Error>;
    type Variant = Watched<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Self::Error> {
        let (name, variant) = self.0.variant_seed(Watched(seed)).map_err(Watched)?;
        Ok((name, Watched(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Watched<A> {
    type Error = Watched<A::Error>;

    fn unit_variant(self) -> Result<(), Self::Error> {
        self.0.unit_variant().map_err(Watched)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<S::Value, Self::Error> {
        self.0.newtype_variant_seed(Watched(seed)).map_err(Watched)
    }

    requests! { false: tuple_variant(len: usize) }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, it: V) -> Result<V::Value, Self::Error> {
        self.0.struct_variant(names, Watched(it)).map_err(Watched)
    }
}
