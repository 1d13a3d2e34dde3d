//! Finds how types are encoded, by decoding made-up values and noting what each decoder asks for.
//!
//! The `serde-reflection` crate does this too, but it knows types by their bare names, and several
//! of ours share one.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use super::schema::{Field, Layout, Schema};

type Result<T> = std::result::Result<T, Error>;

#[derive(Default)]
pub struct Tracer {
    pub schema: Schema,
    /// Each enum's variants. One that has not been decoded yet has no layout.
    variants: BTreeMap<String, Vec<Option<Layout>>>,
}

impl Tracer {
    /// Decodes `T` again and again, until every variant of every enum in it has been seen.
    pub fn add<T: DeserializeOwned>(&mut self, root: &str) {
        let mut layout = Layout::Fields(Vec::new());
        loop {
            T::deserialize(Probe { tracer: self, found: &mut layout }).unwrap();
            if self.is_complete(&layout) {
                return drop(self.schema.roots.insert(root.into(), layout));
            }
        }
    }

    fn is_complete(&self, layout: &Layout) -> bool {
        match layout {
            Layout::Named(name) if let Some(variants) = self.variants.get(name) => {
                variants.iter().all(|it| it.as_ref().is_some_and(|it| self.is_complete(it)))
            }
            Layout::Named(name) => self.is_complete(&self.schema.types[name]),
            Layout::Primitive(_) => true,
            Layout::Option(inner) | Layout::List(inner) => self.is_complete(inner),
            Layout::Fields(all) | Layout::Variants(all) => {
                all.iter().all(|(_, inner)| self.is_complete(inner))
            }
        }
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        names: &[&str],
        visitor: V,
    ) -> Result<(V::Value, Layout)> {
        let mut items = Items { tracer: self, left: names.len(), found: Vec::new() };
        let value = visitor.visit_seq(&mut items)?;
        let fields = names.iter().map(ToString::to_string).zip(items.found);
        Ok((value, Layout::Fields(fields.collect())))
    }
}

/// Decodes one value, and leaves its layout in `found`.
struct Probe<'a> {
    tracer: &'a mut Tracer,
    found: &'a mut Layout,
}

macro_rules! primitives {
    ($($name:literal: $($method:ident)* => $visit:ident($value:expr),)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            *self.found = Layout::Primitive($name.into());
            visitor.$visit($value)
        }
    )*)*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    primitives! {
        "bool": deserialize_bool => visit_bool(true),
        "u8": deserialize_u8 => visit_u8(1),
        "u16": deserialize_u16 => visit_u16(1),
        "u32": deserialize_u32 => visit_u32(1),
        "u64": deserialize_u64 => visit_u64(1),
        "i32": deserialize_i32 => visit_i32(1),
        "i64": deserialize_i64 => visit_i64(1),
        "f32": deserialize_f32 => visit_f32(1.0),
        "f64": deserialize_f64 => visit_f64(1.0),
        "text": deserialize_str deserialize_string => visit_borrowed_str(""),
        "bytes": deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(&[]),
    }

    serde::forward_to_deserialize_any! { i8 i16 char unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(de::Error::custom(format!(
            "teach the tracer how {} is encoded",
            type_name::<V::Value>()
        )))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        *self.found = Layout::Fields(Vec::new());
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let value = visitor.visit_some(Probe { tracer: self.tracer, found: self.found })?;
        *self.found = Layout::Option(self.found.clone().into());
        Ok(value)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        let value =
            visitor.visit_newtype_struct(Probe { tracer: self.tracer, found: self.found })?;
        self.name::<V::Value>();
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = Items { tracer: self.tracer, left: 1, found: Vec::new() };
        let value = visitor.visit_seq(&mut items)?;
        *self.found = Layout::List(items.found.remove(0).into());
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = Items { tracer: self.tracer, left: 2, found: Vec::new() };
        let value = visitor.visit_map(&mut items)?;
        let pair = items.found.into_iter().map(|layout| (String::new(), layout));
        *self.found = Layout::List(Layout::Fields(pair.collect()).into());
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        let value;
        (value, *self.found) = self.tracer.fields(&vec![""; len], visitor)?;
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let value;
        (value, *self.found) = self.tracer.fields(names, visitor)?;
        self.name::<V::Value>();
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let Self { tracer, found } = self;
        let name = name_of::<V::Value>();
        let seen = tracer.variants.entry(name.clone()).or_insert(vec![None; names.len()]).clone();
        let is_open = |it: &Option<Layout>| it.as_ref().is_none_or(|it| !tracer.is_complete(it));
        let index = seen.iter().position(is_open).unwrap_or(0);
        let value = visitor.visit_enum(Variant(index, Probe { tracer, found }))?;

        let seen = tracer.variants.get_mut(&name).unwrap();
        seen[index] = Some(found.clone());
        let named = |(name, layout): (&&str, &Option<_>)| Some((name.to_string(), layout.clone()?));
        let variants: Vec<Field> = names.iter().zip(&*seen).filter_map(named).collect();
        *found = Layout::Variants(variants);
        Probe { tracer, found }.name::<V::Value>();
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl Probe<'_> {
    /// Files what was found under the name of `T`, and leaves that name in its place.
    fn name<T>(self) {
        let layout = std::mem::replace(self.found, Layout::Named(name_of::<T>()));
        self.tracer.schema.types.insert(name_of::<T>(), layout);
    }
}

fn name_of<T>() -> String {
    type_name::<T>().replace("tessel_wire::", "")
}

/// The elements of a tuple, the fields of a struct, or one element of a list or map.
struct Items<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    found: Vec<Layout>,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let found = self.found.push_mut(Layout::Fields(Vec::new()));
        seed.deserialize(Probe { tracer: self.tracer, found }).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.next_element_seed(seed).map(Option::unwrap)
    }
}

struct Variant<'a>(usize, Probe<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Probe<'a>)> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.0 as u32))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        serde::Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &[&str], visitor: V) -> Result<V::Value> {
        let value;
        (value, *self.found) = self.tracer.fields(names, visitor)?;
        Ok(value)
    }
}
