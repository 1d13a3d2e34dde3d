//! A write is accepted only if its own type reads it back as an equal value.
//!
//! A type need not have `PartialEq`, so two values count as equal if they are stored alike, in any order.

use std::any::type_name;
use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tessel_wire::{ClusterId, Value};

use super::{Addresses, Item, digest, encode_with, flattened, outline, pack_with, repeats};
use crate::exact::{self, Exact};
use crate::handle::holding;
use crate::{Error, Result};

/// A type that can be written. Every type that has both `Serialize` and `Deserialize` is one.
///
/// Each write is decoded again, and fails with [`Error::Unencodable`] unless that gives an equal value.
pub trait Storable: Serialize + Sized {
    #[doc(hidden)]
    fn read_back(stored: &[u8]) -> Result<Self, String>;
}

impl<T: Serialize + Deserialize<'static>> Storable for T {
    fn read_back(stored: &[u8]) -> Result<Self, String> {
        Self::deserialize(Exact(&mut rmp_serde::Deserializer::new(stored)))
            .map_err(|why| why.to_string())
    }
}

/// Encodes a value that a program writes, and that will be read as a `T`.
pub(crate) fn encode<T: Storable>(value: &impl Serialize, cluster: ClusterId) -> Result<Value> {
    let encode = |addresses| -> Result<Result<Value, String>> {
        let (stored, declared) = flattened::watch(|| encode_with(value, addresses, cluster));
        let stored = stored?;
        repeats::refuse(stored.bytes())?;
        Ok(check::<T>(value, addresses, stored.bytes(), declared).map(|()| stored))
    };
    encode(Addresses::Compact)?.or_else(|why| {
        let why =
            format!("a `{}` would not be read back as it was written: {why}", type_name::<T>());
        encode(Addresses::Text)?.or(Err(Error::Unencodable(why)))
    })
}

fn check<T: Storable>(
    value: &impl Serialize,
    addresses: Addresses,
    stored: &[u8],
    declared: u64,
) -> Result<(), String> {
    if exact::is_untyped::<T>() {
        return Ok(());
    }
    let read = match holding::without_holds(|| T::read_back(stored)) {
        // A type that borrows, such as `&str`, is only ever read as another.
        Err(why) if why.contains("expected a borrowed") => return Ok(()),
        read => read?,
    };
    let (again, declared_again) = flattened::watch(|| pack_with(&read, addresses));
    let again = again?;
    if again != stored {
        let twin = pack_with(value, addresses)?;
        if let [Some(stored), Some(twin), Some(again)] = [stored, &twin, &again].map(outline)
            && let Some(path) = difference(&stored, &twin, &again)
        {
            return Err(format!("`value{path}` would change"));
        }
    }
    if declared != declared_again {
        return Err("an entry of a flattened map would become a field; remove that entry".into());
    }
    Ok(())
}

/// The path to a part of `stored` that differs in `again`. `twin` is a second encoding of what was written. A part
/// that differs there too, such as a time that is stamped as it is encoded, shows nothing.
fn difference(stored: &Item, twin: &Item, again: &Item) -> Option<String> {
    let content = content_of(stored);
    if content == content_of(again) {
        return None;
    }
    let in_a_field = stored.map.and_then(|_| {
        let fields =
            |map| HashMap::<_, _>::from_iter(Item::entries(map).map(|(key, it)| (key.bytes, it)));
        let (twins, agains) = (fields(twin), fields(again));
        stored.entries().find_map(|(key, field)| {
            let twin = twins.get(key.bytes)?;
            let rest = agains
                .get(key.bytes)
                .map_or(Some(String::new()), |it| difference(field, twin, it))?;
            Some(format!("[{}]{rest}", key.decode()?))
        })
    });
    in_a_field.or_else(|| (content == content_of(twin)).then(String::new))
}

/// A digest that ignores the order of entries and items, since a collection may have no fixed order.
fn content_of(item: &Item) -> u64 {
    let mix = |a: u64, b: u64| digest([a.to_le_bytes(), b.to_le_bytes()].as_flattened());
    let entry = |(key, value)| mix(content_of(key), content_of(value));
    match item.map {
        _ if item.parts.is_empty() => digest(item.bytes),
        Some(_) => item.entries().map(entry).fold(0, u64::wrapping_add),
        None => item.parts.iter().map(|it| mix(0, content_of(it))).fold(0, u64::wrapping_add),
    }
}
