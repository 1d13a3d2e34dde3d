//! [Marking](super::Mark) the sets, times and decimals in a key of a Rust type.
//!
//! `serde` presents a set as a sequence and a time as text, and only the names of their types tell
//! them from any other. So this serializer looks at those names, and otherwise passes everything on.

use std::any::type_name;
use std::fmt::Display;

use serde::ser::{self, Serialize, SerializeSeq, Serializer};

use super::Mark;

/// Serializes as what it holds does, but with marks.
pub struct Marked<T>(pub T);

impl<T: Serialize> Serialize for Marked<T> {
    fn serialize<S: Serializer>(&self, inner: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Marking { inner, text: mark_of_text::<T>() })
    }
}

fn mark_of_text<T: ?Sized>() -> Option<Mark> {
    match path_of::<T>() {
        path if path.contains("chrono::") || path.contains("jiff::") => Some(Mark::Time),
        path if path.ends_with("Decimal") => Some(Mark::Decimal),
        _ => None,
    }
}

fn is_set<T>() -> bool {
    ["::HashSet", "::BTreeSet", "::IndexSet"].iter().any(|set| path_of::<T>().ends_with(set))
}

/// The name of a type without its arguments. For a pointer, it is that of what it points to.
fn path_of<T: ?Sized>() -> &'static str {
    let is_pointer = |path: &str| ["::Box", "::Rc", "::Arc"].iter().any(|it| path.ends_with(it));
    let path = type_name::<T>().split('<').find(|path| !is_pointer(path));
    path.filter(|path| !path.contains('[')).unwrap_or_default().trim_end_matches('>')
}

struct Marking<S> {
    inner: S,
    /// The mark that this value gets if it turns out to be text.
    text: Option<Mark>,
}

/// Marks each part of a sequence, map or struct.
struct Parts<S>(S);

macro_rules! pass_on {
    ($($method:ident($($name:ident: $kind:ty),*);)*) => {$(
        fn $method(self, $($name: $kind),*) -> Result<S::Ok, S::Error> {
            self.inner.$method($($name),*)
        }
    )*};
}

macro_rules! pass_on_with_parts {
    ($($method:ident($($name:ident: $kind:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Parts<S::$parts>;

        fn $method(self, $($name: $kind),*) -> Result<Self::$parts, S::Error> {
            self.inner.$method($($name),*).map(Parts)
        }
    )*};
}

type Name = &'static str;

impl<S: Serializer> Serializer for Marking<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    pass_on! {
        serialize_bool(it: bool); serialize_char(it: char); serialize_bytes(it: &[u8]);
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32);
        serialize_i64(it: i64); serialize_i128(it: i128); serialize_f32(it: f32);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32);
        serialize_u64(it: u64); serialize_u128(it: u128); serialize_f64(it: f64);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    pass_on_with_parts! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_map(len: Option<usize>) -> SerializeMap;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_struct(name: Name, len: usize) -> SerializeStruct;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize)
            -> SerializeTupleVariant;
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize)
            -> SerializeStructVariant;
    }

    fn serialize_str(self, text: &str) -> Result<S::Ok, S::Error> {
        match self.text {
            Some(mark) => (mark.to_dynamic(), text).serialize(self.inner),
            None => self.inner.serialize_str(text),
        }
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        Self { text: mark_of_text::<T>().or(self.text), ..self }.serialize_str(&value.to_string())
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<S::Ok, S::Error> {
        let items = items.into_iter().map(Marked);
        if !is_set::<I>() {
            return self.inner.collect_seq(items);
        }
        let items: Vec<_> = items.collect();
        let mut set = self.inner.serialize_seq(Some(1 + items.len()))?;
        set.serialize_element(&Mark::Set.to_dynamic())?;
        items.iter().try_for_each(|item| set.serialize_element(item))?;
        set.end()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.inner.serialize_some(&Marked(value))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.inner.serialize_newtype_struct(name, &Marked(value))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.inner.serialize_newtype_variant(name, index, variant, &Marked(value))
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! mark_parts {
    ($($parts:ident: $($method:ident($($name:ident)?)),*;)*) => {$(
        impl<S: ser::$parts> ser::$parts for Parts<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($name: Name,)?
                part: &T,
            ) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Marked(part))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

mark_parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(name);
    SerializeStructVariant: serialize_field(name);
}
