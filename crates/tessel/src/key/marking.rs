//! [Marking](super::Mark) the sets, times and decimals in a key of a Rust type.
//!
//! `serde` presents a set as a sequence and a time as text, and only the names of their types tell
//! them from any other. So this serializer looks at those names, and otherwise passes everything on.
//!
//! Values that are not keys pass through it too, without marks, since it also refuses a `Some` that
//! would be read back as `None`, sorts hashed collections, and notes which [records](crate::unknown::records) are written.

use std::any::type_name;
use std::fmt::Display;
use std::panic::Location;

use serde::ser::{self, Serialize, SerializeMap, SerializeSeq, Serializer};

use super::Mark;
use crate::unknown::records::{self, Started};
use crate::value::flattened::Flattened;
use crate::value::{self, Addresses};

pub(crate) const SOME_OF_NIL: &str =
    "a `Some` of `None` or `()` would be read back as `None`; use an enum of your own";

/// Serializes as what it holds does, but with marks if it is a `KEY`.
pub struct Marked<T, const KEY: bool>(pub T);

impl<T: Serialize, const KEY: bool> Serialize for Marked<T, KEY> {
    fn serialize<S: Serializer>(&self, inner: S) -> Result<S::Ok, S::Error> {
        self.serialize_in(inner, false)
    }
}

impl<T: Serialize, const KEY: bool> Marked<T, KEY> {
    fn serialize_in<S: Serializer>(&self, inner: S, is_in_some: bool) -> Result<S::Ok, S::Error> {
        let text = KEY.then(mark_of_text::<T>).flatten();
        // The compiler can work this out, so a number costs nothing.
        if !KEY && type_name::<T>().len() > "&&usize".len() {
            records::note_part(type_name::<T>());
        }
        self.0.serialize(Marking::<S, KEY> { inner, type_name: type_name::<T>(), text, is_in_some })
    }
}

/// A key, a bound or a record, with its marks.
pub(crate) fn marked(value: &impl Serialize) -> crate::Result<crate::Dynamic> {
    with_marks(value).map_err(crate::Error::Unencodable)
}

pub(crate) fn with_marks(value: &impl Serialize) -> Result<crate::Dynamic, String> {
    value::parse(&value::pack(&Marked::<_, true>(value))?[..].into())
}

/// What a newtype wraps, and whether that newtype is all that a `Some` holds.
struct Wrapped<T, const KEY: bool>(Marked<T, KEY>, bool);

impl<T: Serialize, const KEY: bool> Serialize for Wrapped<T, KEY> {
    fn serialize<S: Serializer>(&self, inner: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_in(inner, self.1)
    }
}

fn mark_of_text<T: ?Sized>() -> Option<Mark> {
    // The compiler can work this out for the usual keys, as it cannot the search below.
    let name = type_name::<T>();
    if name.len() <= "&&usize".len() || name.ends_with("::String") || name.ends_with("rmpv::Value")
    {
        return None;
    }
    // Only whole words count, since the text of a program's own `DeweyDecimal` is no number.
    let mut words = path_of::<T>().rsplit([':', '&', ' ']);
    match words.next()? {
        "Decimal" | "BigDecimal" => Some(Mark::Decimal),
        _ => words.any(|word| ["chrono", "jiff"].contains(&word)).then_some(Mark::Time),
    }
}

/// A transparent wrapper hides the name of the type that it wraps. What is left is the source file of the code that
/// gives the text.
fn mark_by_caller(file: &str) -> Option<Mark> {
    file.contains("rust_decimal").then_some(Mark::WrappedDecimal)
}

fn is_set<T>() -> bool {
    ["::HashSet", "::BTreeSet", "::IndexSet"].iter().any(|set| path_of::<T>().ends_with(set))
}

/// Whether the order of a collection differs from one copy of it to the next.
fn is_hashed<T>() -> bool {
    type_name::<T>().contains("::Hash")
        && ["::HashSet", "::HashMap"].iter().any(|it| path_of::<T>().ends_with(it))
}

/// The members of a hashed collection, in the order of the bytes of their keys.
fn in_stored_order<T, K: Serialize>(
    members: impl IntoIterator<Item = T>,
    key: impl Fn(&T) -> &K,
) -> Vec<T> {
    let mut members = Vec::from_iter(members);
    let bytes = |it: &T| value::pack(key(it)).map(Vec::into_boxed_slice);
    records::set_aside(|| members.sort_by_cached_key(bytes));
    members
}

/// The name of a type without its arguments. For a pointer, it is that of what it points to.
fn path_of<T: ?Sized>() -> &'static str {
    let is_pointer = |path: &str| ["::Box", "::Rc", "::Arc"].iter().any(|it| path.ends_with(it));
    let path = type_name::<T>().split('<').find(|path| !is_pointer(path));
    path.filter(|path| !path.contains('[')).unwrap_or_default().trim_end_matches('>')
}

struct Marking<S, const KEY: bool> {
    inner: S,
    type_name: Name,
    /// The mark that this value gets if it turns out to be text.
    text: Option<Mark>,
    /// Whether this value is all that a `Some` holds. MessagePack stores only the value.
    is_in_some: bool,
}

/// Marks each entry of a map.
struct Entries<S, const KEY: bool> {
    inner: S,
    record: Started,
    flattened: Option<Flattened>,
}

/// Marks each part of a sequence, struct or variant.
struct Parts<S, const KEY: bool>(S, Started);

macro_rules! pass_on {
    ($($method:ident($($name:ident: $kind:ty),*);)*) => {$(
        fn $method(self, $($name: $kind),*) -> Result<S::Ok, S::Error> {
            self.inner.$method($($name),*)
        }
    )*};
}

macro_rules! pass_on_with_parts {
    ($($method:ident($($name:ident: $kind:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Parts<S::$parts, KEY>;

        fn $method(self, $($name: $kind),*) -> Result<Self::$parts, S::Error> {
            self.inner.$method($($name),*).map(|inner| Parts(inner, Started::default()))
        }
    )*};
}

type Name = &'static str;

impl<S: Serializer, const KEY: bool> Marking<S, KEY> {
    fn serialize_wide(self, mark: Mark, bytes: [u8; 16]) -> Result<S::Ok, S::Error> {
        match KEY {
            true => (mark.to_dynamic(), crate::Dynamic::Binary(bytes.into())).serialize(self.inner),
            false => self.inner.serialize_bytes(&bytes),
        }
    }
}

impl<S: Serializer, const KEY: bool> Serializer for Marking<S, KEY> {
    type Ok = S::Ok;
    type Error = S::Error;

    pass_on! {
        serialize_bool(it: bool); serialize_char(it: char); serialize_bytes(it: &[u8]);
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32);
        serialize_i64(it: i64);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32);
        serialize_u64(it: u64); serialize_f64(it: f64);
        serialize_unit_struct(name: Name);
    }

    pass_on_with_parts! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
    }

    type SerializeMap = Entries<S::SerializeMap, KEY>;
    type SerializeStruct = Parts<S::SerializeStruct, KEY>;
    type SerializeTupleVariant = Parts<S::SerializeTupleVariant, KEY>;
    type SerializeStructVariant = Parts<S::SerializeStructVariant, KEY>;

    fn serialize_f32(self, number: f32) -> Result<S::Ok, S::Error> {
        records::note_part(records::FLOAT);
        self.inner.serialize_f32(number)
    }

    fn serialize_unit_variant(
        self,
        name: Name,
        index: u32,
        variant: Name,
    ) -> Result<S::Ok, S::Error> {
        records::note_variant(self.type_name, variant);
        self.inner.serialize_unit_variant(name, index, variant)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        let addresses =
            if self.inner.is_human_readable() { Addresses::Text } else { Addresses::Compact };
        let flattened = (len.is_none() && !KEY).then(|| Flattened::new(addresses));
        let inner = self.inner.serialize_map(len)?;
        let record = Started::by(self.type_name);
        if flattened.is_some() {
            record.note_flattened();
        }
        Ok(Entries { inner, record, flattened })
    }

    fn serialize_struct(self, name: Name, len: usize) -> Result<Self::SerializeStruct, S::Error> {
        let inner = self.inner.serialize_struct(name, len)?;
        Ok(Parts(inner, Started::by(self.type_name).named(name)))
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        index: u32,
        variant: Name,
        len: usize,
    ) -> Result<Self::SerializeTupleVariant, S::Error> {
        // A variant with content is stored in a map from its name.
        let record = Started::by(self.type_name);
        Ok(Parts(self.inner.serialize_tuple_variant(name, index, variant, len)?, record))
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        index: u32,
        variant: Name,
        len: usize,
    ) -> Result<Self::SerializeStructVariant, S::Error> {
        Started::by(self.type_name).end();
        let inner = self.inner.serialize_struct_variant(name, index, variant, len)?;
        Ok(Parts(inner, Started::by(self.type_name)))
    }

    fn serialize_i128(self, number: i128) -> Result<S::Ok, S::Error> {
        match (u128::try_from(number), i64::try_from(number)) {
            (Ok(unsigned), _) => self.serialize_u128(unsigned),
            (_, Ok(narrow)) if !KEY => self.serialize_i64(narrow),
            _ => self.serialize_wide(Mark::Signed, number.to_be_bytes()),
        }
    }

    fn serialize_u128(self, number: u128) -> Result<S::Ok, S::Error> {
        match u64::try_from(number) {
            Ok(narrow) if !KEY => self.serialize_u64(narrow),
            _ => self.serialize_wide(Mark::Unsigned, number.to_be_bytes()),
        }
    }

    #[track_caller]
    fn serialize_str(self, text: &str) -> Result<S::Ok, S::Error> {
        let caller = Location::caller().file();
        records::note_text(self.type_name, text);
        match self.text.or_else(|| KEY.then(|| mark_by_caller(caller)).flatten()) {
            Some(mark) => (mark.to_dynamic(), text).serialize(self.inner),
            None => self.inner.serialize_str(text),
        }
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        let text = KEY.then(mark_of_text::<T>).flatten().or(self.text);
        Self { text, ..self }.serialize_str(&value.to_string())
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<S::Ok, S::Error> {
        let items = items.into_iter().map(Marked::<_, KEY>);
        if !KEY && is_hashed::<I>() {
            return self.inner.collect_seq(in_stored_order(items, |it| &it.0));
        }
        if !KEY || !is_set::<I>() {
            return self.inner.collect_seq(items);
        }
        let items: Vec<_> = items.collect();
        let mut set = self.inner.serialize_seq(Some(1 + items.len()))?;
        set.serialize_element(&Mark::Set.to_dynamic())?;
        items.iter().try_for_each(|item| set.serialize_element(item))?;
        set.end()
    }

    fn collect_map<K, V, I>(self, entries: I) -> Result<S::Ok, S::Error>
    where
        K: Serialize,
        V: Serialize,
        I: IntoIterator<Item = (K, V)>,
    {
        let entries = match !KEY && is_hashed::<I>() {
            true => in_stored_order(entries, |(key, _)| key),
            false => Vec::from_iter(entries),
        };
        let mut map = self.serialize_map(Some(entries.len()))?;
        map.record = map.record.note_collection();
        entries.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.inner.serialize_some(&Wrapped::<_, KEY>(Marked(value), true))
    }

    fn serialize_none(self) -> Result<S::Ok, S::Error> {
        self.serialize_unit()
    }

    fn serialize_unit(self) -> Result<S::Ok, S::Error> {
        match self.is_in_some {
            true => Err(ser::Error::custom(SOME_OF_NIL)),
            false => self.inner.serialize_unit(),
        }
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.inner
            .serialize_newtype_struct(name, &Wrapped::<_, KEY>(Marked(value), self.is_in_some))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        let record = Started::by(self.type_name);
        let done =
            self.inner.serialize_newtype_variant(name, index, variant, &Marked::<_, KEY>(value));
        record.end();
        done
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable() && self.type_name.contains("core::net::")
    }
}

impl<S: SerializeMap, const KEY: bool> Entries<S, KEY> {
    fn add_key<T: Serialize + ?Sized>(&mut self, key: &T, is_inner: bool) -> Result<(), S::Error> {
        let Some(entries) = &mut self.flattened else {
            return self.inner.serialize_key(&Marked::<_, KEY>(key));
        };
        let declared = entries.add_key(key).map_err(ser::Error::custom)?;
        self.record.note_key(declared, is_inner);
        Ok(())
    }
}

impl<S: SerializeMap, const KEY: bool> SerializeMap for Entries<S, KEY> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        self.add_key(key, true)
    }

    /// Only the caller tells a struct's own field from one of a struct that it flattens, which comes through `serde`.
    #[track_caller]
    fn serialize_entry<K, V>(&mut self, key: &K, value: &V) -> Result<(), S::Error>
    where
        K: Serialize + ?Sized,
        V: Serialize + ?Sized,
    {
        self.add_key(key, Location::caller().file().ends_with("private/ser.rs"))?;
        self.record.note_entry(key, value);
        self.serialize_value(value)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        match &mut self.flattened {
            Some(entries) => entries.add_value(value).map_err(ser::Error::custom),
            None => self.inner.serialize_value(&Marked::<_, KEY>(value)),
        }
    }

    fn end(mut self) -> Result<S::Ok, S::Error> {
        self.flattened.map_or(Ok(()), |entries| entries.write_to(&mut self.inner))?;
        self.record.end();
        self.inner.end()
    }
}

macro_rules! mark_parts {
    ($($parts:ident: $($method:ident($($name:ident)?)),* $(and $skip:ident)?;)*) => {$(
        impl<S: ser::$parts, const KEY: bool> ser::$parts for Parts<S, KEY> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($name: Name,)?
                part: &T,
            ) -> Result<(), S::Error> {
                $(self.1.note_field::<T>($name);)?
                self.0.$method($($name,)? &Marked::<_, KEY>(part))
            })*

            $(fn $skip(&mut self, name: Name) -> Result<(), S::Error> {
                self.1.note_omitted(name);
                self.0.$skip(name)
            })?

            fn end(self) -> Result<S::Ok, S::Error> {
                self.1.end();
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
    SerializeStruct: serialize_field(name) and skip_field;
    SerializeStructVariant: serialize_field(name) and skip_field;
}
