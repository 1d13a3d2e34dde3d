//! Making some value of a struct, to learn what `serde` does not tell of its fields.
//!
//! The struct is read again and again. It is given each field that it has said is missing, and the next of some likely
//! values wherever it has rejected the last.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::iter::repeat_n;
use std::sync::LazyLock;

use serde::de::value::{MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, MapAccess, Visitor,
};
use serde::forward_to_deserialize_any;
use tessel_wire::{ClusterId, HostId, VarId};

use crate::handle::holding;
use crate::{AnyHandle, Dynamic, Id, Kind};

/// A type that contains itself is given up on at this depth.
const DEPTH: usize = 12;
const READS: usize = 2000;

/// Text is first, since `serde` would take a number for the position of a variant.
static LIKELY: LazyLock<Vec<Dynamic>> = LazyLock::new(|| {
    let times = ["2001-01-01T00:00:00Z", "2001-01-01T00:00:00", "2001-01-01", "00:00:00"];
    let var = VarId { host: HostId(1), maker: 1, serial: 1 };
    let handle = |kind| AnyHandle::unheld(ClusterId(1), Id { kind, var, extent: 0 }).to_dynamic();
    let plain = ["1".into(), 1.into(), false.into(), Dynamic::Binary(vec![1; 16])];
    let empty = [Dynamic::Array(Vec::new()), Dynamic::Map(Vec::new()), Dynamic::Nil];
    plain
        .into_iter()
        .chain(times.map(Into::into))
        .chain(empty)
        .chain(Kind::ALL.map(handle))
        .collect()
});

thread_local! {
    /// Whether the present read has met an error, which the type may have ignored.
    static HAS_STOPPED: Cell<bool> = const { Cell::new(false) };
}

/// What the reads of one type have shown so far.
#[derive(Default)]
pub(crate) struct Sampler {
    /// One for each map and each plain value, in the order in which they are read.
    parts: RefCell<Vec<Part>>,
    next: Cell<usize>,
    /// Whether it samples one variant of an enum whose tag is among the fields.
    is_variant: bool,
}

#[derive(Default)]
struct Part {
    /// A map's keys, or else a plain value's place among the [`LIKELY`] ones.
    keys: Vec<String>,
    nth: usize,
    /// The name of a variant, which a plain value is in place of any of those.
    variant: Option<Name>,
}

/// A value that a type has made.
pub(crate) struct Sample<T> {
    pub value: T,
    /// Whether the type had a choice, as an untagged enum has. Its other values may then have other fields.
    pub is_one_of_several: bool,
}

impl Sampler {
    /// One for each variant, if a `T` is an enum whose tag is among its fields.
    pub fn of_variants<T: DeserializeOwned>() -> Option<Vec<Self>> {
        let of = |tag: Name, variant| {
            let record = Part { keys: vec![tag.into()], ..Part::default() };
            let parts = vec![record, Part { variant: Some(variant), ..Part::default() }];
            Self { parts: parts.into(), is_variant: true, ..Self::default() }
        };
        let Stop::Missing(tag) = read::<T>(OnlyTag(None))?.err()? else { return None };
        let Stop::Variants(all) = read::<T>(OnlyTag(Some(tag)))?.err()? else { return None };
        Some(all.iter().map(|variant| of(tag, variant)).collect())
    }

    pub fn sample<T: DeserializeOwned>(&self) -> Option<Sample<T>> {
        for _ in 0..READS {
            self.next.set(0);
            HAS_STOPPED.set(false);
            match read(Source { sampler: self, depth: 0 })? {
                Ok(value) => return Some(Sample { value, is_one_of_several: HAS_STOPPED.get() }),
                Err(Stop::Learnt) => {}
                // A variant's fields are looked at only once the whole map has been read.
                Err(Stop::Missing(name)) if self.is_variant && !self.gives(name) => self.give(name),
                Err(Stop::Variants([first, ..])) if self.is_variant => {
                    self.parts.borrow_mut().last_mut()?.variant = Some(first);
                }
                Err(Stop::Hopeless | Stop::Variants(_)) => return None,
                Err(Stop::Missing(_) | Stop::Rejected) => {
                    let mut parts = self.parts.borrow_mut();
                    parts.truncate(self.next.get());
                    parts.last_mut().filter(|it| it.nth + 1 < LIKELY.len())?.nth += 1;
                }
            }
        }
        None
    }

    /// Whether the struct is given this field.
    pub fn gives(&self, field: &str) -> bool {
        self.parts.borrow().first().is_some_and(|it| it.keys.iter().any(|key| key == field))
    }

    /// Gives the struct this field too, after all the others.
    pub fn give(&self, field: &str) {
        if !self.gives(field) {
            self.parts.borrow_mut().iter_mut().take(1).for_each(|it| it.keys.push(field.into()));
        }
    }

    /// Whether the type has rejected some value in the last place.
    pub fn is_last_checked(&self) -> bool {
        self.parts.borrow().last().is_some_and(|it| it.nth > 0)
    }

    fn step(&self) -> usize {
        let (at, mut parts) = (self.next.replace(self.next.get() + 1), self.parts.borrow_mut());
        if at == parts.len() {
            parts.push(Part::default());
        }
        at
    }
}

/// It gives `None` if the type's own code panics.
fn read<'de, T: DeserializeOwned>(
    from: impl Deserializer<'de, Error = Stop>,
) -> Option<Result<T, Stop>> {
    super::caught(|| Ok(holding::without_holds(|| T::deserialize(from)))).ok()
}

/// How a struct takes an entry that holds nil.
pub(crate) struct Entry {
    /// The name of the field's type. There is none if the entry is ignored, or is kept for the flattened fields.
    pub field_type: Option<&'static str>,
    pub takes_nil: bool,
}

impl Entry {
    /// It gives `None` unless a `T` is a struct that derives `Deserialize`.
    pub fn of<T: DeserializeOwned>(name: &str) -> Option<Self> {
        let mut entry = None;
        read::<T>(OneEntry { name, entry: &mut entry });
        entry
    }
}

struct OneEntry<'a> {
    name: &'a str,
    entry: &'a mut Option<Entry>,
}

impl<'de> Deserializer<'de> for OneEntry<'_> {
    type Error = Stop;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Stop> {
        Err(Stop::Hopeless)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_map(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: Name,
        _: &[Name],
        it: V,
    ) -> Result<V::Value, Stop> {
        it.visit_map(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, it: V) -> Result<V::Value, Stop> {
        it.visit_newtype_struct(self)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct enum identifier ignored_any
    }
}

impl<'de> MapAccess<'de> for OneEntry<'_> {
    type Error = Stop;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Stop> {
        match path_of::<S::Value>().ends_with("::__Field") {
            true => seed.deserialize(self.name.into_deserializer()).map(Some),
            false => Err(Stop::Hopeless),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        let path = path_of::<S::Value>();
        let is_spare = path.starts_with("serde")
            && (path.ends_with("::Content") || path.ends_with("::IgnoredAny"));
        let field_type = (!is_spare).then(type_name::<S::Value>);
        *self.entry = Some(Entry { field_type, takes_nil: seed.deserialize(Dynamic::Nil).is_ok() });
        Err(Stop::Hopeless)
    }
}

/// A map that is empty, or has this tag with the name of no variant. Only a derived enum is given it, since a
/// program's own code may not expect such a map.
struct OnlyTag(Option<Name>);

impl<'de> Deserializer<'de> for OnlyTag {
    type Error = Stop;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        match type_name::<V>().contains("::TaggedContentVisitor<") {
            true => visitor.visit_map(MapDeserializer::new(self.0.into_iter().zip(["\0"]))),
            false => Err(Stop::Hopeless),
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// The name of a type, without its own arguments.
fn path_of<T>() -> &'static str {
    let name = type_name::<T>();
    name.strip_suffix('>').and_then(|it| it.rsplit_once('<')).map_or(name, |it| it.0)
}

type Name = &'static str;

#[derive(Debug, thiserror::Error)]
#[error("no sample")]
enum Stop {
    Missing(Name),
    Rejected,
    /// It needs one of these names. If that is the tag of a flattened enum, each has different fields.
    Variants(&'static [Name]),
    /// The next read will go further.
    Learnt,
    Hopeless,
}

impl Stop {
    fn noted(self) -> Self {
        HAS_STOPPED.set(true);
        self
    }
}

impl de::Error for Stop {
    fn custom<T: Display>(_: T) -> Self {
        Self::Rejected.noted()
    }

    fn missing_field(name: Name) -> Self {
        Self::Missing(name).noted()
    }

    fn unknown_variant(_: &str, all: &'static [Name]) -> Self {
        Self::Variants(all).noted()
    }
}

#[derive(Clone, Copy)]
struct Source<'a> {
    sampler: &'a Sampler,
    depth: usize,
}

impl Source<'_> {
    fn inner(self) -> Result<Self, Stop> {
        (self.depth < DEPTH).then_some(Self { depth: self.depth + 1, ..self }).ok_or(Stop::Hopeless)
    }

    fn likely(self) -> Dynamic {
        let at = self.sampler.step();
        let part = &self.sampler.parts.borrow()[at];
        part.variant.map_or_else(|| LIKELY[part.nth].clone(), Into::into)
    }

    fn entries<'de>(self, keys: Vec<String>) -> Result<impl MapAccess<'de, Error = Stop>, Stop> {
        let inner = self.inner()?;
        Ok(MapDeserializer::new(keys.into_iter().map(move |key| (key, inner))))
    }
}

impl IntoDeserializer<'_, Stop> for Source<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> Deserializer<'de> for Source<'_> {
    type Error = Stop;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        if self.sampler.is_variant && self.depth == 0 {
            return self.deserialize_map(visitor);
        }
        self.likely().deserialize_any(visitor).map_err(|_| Stop::Rejected)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        if self.depth > 1 { visitor.visit_none() } else { visitor.visit_some(self.inner()?) }
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let (at, parts) = (self.sampler.step(), &self.sampler.parts);
        let keys = parts.borrow()[at].keys.clone();
        visitor.visit_map(self.entries(keys)?).map_err(|stop| match stop {
            Stop::Missing(name) if parts.borrow()[at].keys.iter().any(|it| it == name) => {
                Stop::Hopeless
            }
            Stop::Missing(name) => {
                parts.borrow_mut()[at].keys.push(name.into());
                Stop::Learnt
            }
            other => other,
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: Name,
        _: &[Name],
        it: V,
    ) -> Result<V::Value, Stop> {
        self.deserialize_map(it)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: Name,
        all: &[Name],
        it: V,
    ) -> Result<V::Value, Stop> {
        let first = *all.first().ok_or(Stop::Hopeless)?;
        it.visit_enum(MapAccessDeserializer::new(self.entries(vec![first.into()])?))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_unit()
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, it: V) -> Result<V::Value, Stop> {
        it.visit_seq(SeqDeserializer::new(repeat_n(self.inner()?, len)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: Name,
        len: usize,
        it: V,
    ) -> Result<V::Value, Stop> {
        self.deserialize_tuple(len, it)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_tuple(0, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: Name,
        it: V,
    ) -> Result<V::Value, Stop> {
        match name {
            rmp_serde::MSGPACK_EXT_STRUCT_NAME => self.deserialize_any(it),
            _ => it.visit_newtype_struct(self),
        }
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit_struct
        identifier ignored_any
    }
}
