//! Between a program's types and the values that hosts keep: MessagePack, with named fields.
//!
//! Hosts never look inside a value, so each one lists the variables that it refers to. The list is
//! found by walking the encoded bytes, which is right however a handle came to be in them. The same
//! walk bounds the nesting, so no value can exhaust the stack of whoever decodes it.

pub(crate) mod addresses;
pub(crate) mod comparison;
mod equal_forms;
pub(crate) mod flattened;
pub(crate) mod read_back;
pub(crate) mod repeats;
pub(crate) mod sample;

use std::any::type_name;
use std::collections::BTreeSet;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rmp::Marker;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::limits::VALUE_BYTES;
use tessel_wire::{ClusterId, HostId, Value, VarId};

use crate::exact::Exact;
use crate::handle::EXTENSION;
use crate::key::marking::Marked;
use crate::{AnyHandle, Dynamic, Error, Id, Result, bloat};

/// How many arrays and maps may enclose any part of a value.
const DEPTH: usize = 128;
/// Most values fit in this many bytes, so their buffers need not grow.
const USUAL_BYTES: usize = 512;

#[derive(Debug, PartialEq, thiserror::Error)]
enum Flaw {
    #[error("it is nested more than {DEPTH} deep")]
    TooDeep,
    #[error("it is not valid MessagePack")]
    Garbled,
    #[error("it uses the extension type {EXTENSION} for something other than a handle")]
    FalseHandle,
    #[error("two keys of one map would both be stored as {0}; give its keys one type")]
    RepeatedKey(String),
}

/// Encodes a value that the library has made or read. One that a program writes is [read back](read_back) too.
pub(crate) fn encode<T: Serialize + ?Sized>(value: &T, cluster: ClusterId) -> Result<Value> {
    encode_with(value, Addresses::Compact, cluster)
}

/// How the addresses of `std::net` are stored.
#[derive(Clone, Copy)]
pub(crate) enum Addresses {
    Compact,
    /// The only form that `serde` reads in a tagged or untagged enum, or in a flattened field.
    Text,
}

/// The bytes that a value is stored as.
pub(crate) fn pack<T: Serialize + ?Sized>(value: &T) -> Result<Vec<u8>, String> {
    pack_with(value, Addresses::Compact)
}

pub(crate) fn pack_with<T: Serialize + ?Sized>(
    value: &T,
    addresses: Addresses,
) -> Result<Vec<u8>, String> {
    let (mut bytes, value) = (Vec::with_capacity(USUAL_BYTES), Marked::<_, false>(value));
    let mut packer = rmp_serde::Serializer::new(&mut bytes).with_struct_map();
    let packed = match addresses {
        Addresses::Compact => value.serialize(&mut packer),
        Addresses::Text => value.serialize(&mut packer.with_human_readable()),
    };
    packed.map(|()| bytes).map_err(|error| error.to_string())
}

fn encode_with<T: Serialize + ?Sized>(
    value: &T,
    addresses: Addresses,
    cluster: ClusterId,
) -> Result<Value> {
    let bytes = pack_with(value, addresses).map_err(Error::Unencodable)?;
    let mut walk = Walk::over(&bytes);
    walk.item(0).map_err(|flaw| Error::Unencodable(flaw.to_string()))?;
    bloat::check(value, bytes.len(), walk.wide_bytes);
    let refs = walk.handles.iter().map(|handle| Ok(handle.id_in(cluster)?.var));
    let mut refs = refs.collect::<Result<Vec<_>>>()?;
    refs.sort_unstable();
    refs.dedup();
    let value = Value::new(&bytes, refs);
    match value.weight() {
        size if size > VALUE_BYTES => Err(Error::TooLarge { size, limit: VALUE_BYTES }),
        _ => Ok(value),
    }
}

/// Decodes a value that was found in `id`.
pub(crate) fn decode<T: DeserializeOwned>(value: &Value, id: Id) -> Result<T> {
    let parsed = parse(value).or_else(|why| addresses::parse_as_text(value, &why).ok_or(why));
    parsed.map_err(|reason| Error::WrongType { id, expected: type_name::<T>(), reason })
}

pub(crate) fn parse<T: DeserializeOwned>(value: &Value) -> Result<T, String> {
    // Each level takes a byte, so a short value cannot be too deep.
    if value.bytes().len() > DEPTH {
        handles_in(value.bytes()).map_err(|flaw| flaw.to_string())?;
    }
    let mut stored = rmp_serde::Deserializer::from_read_ref(value.bytes());
    caught(|| T::deserialize(Exact(&mut stored)).map_err(|error| error.to_string()))
}

/// Runs a type's own code on a stored value. A panic becomes an error, so that a take is undone, or its item is
/// handed over.
pub(crate) fn caught<T>(work: impl FnOnce() -> Result<T, String>) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(format!("the type's own code panicked: {text}"))
    })
}

/// Whether `value` is stored as just these bytes. It allocates no buffer, and stops at the first difference.
pub(crate) fn is_packed_as<T: Serialize>(value: &T, bytes: &[u8]) -> bool {
    /// The bytes that are still to be written.
    struct Expecting<'a>(&'a [u8]);

    impl io::Write for Expecting<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.write_all(bytes).map(|()| bytes.len())
        }

        #[inline]
        fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
            self.0 = self.0.strip_prefix(bytes).ok_or(io::ErrorKind::InvalidData)?;
            Ok(())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut rest = Expecting(bytes);
    let pack = || Ok(rmp_serde::encode::write_named(&mut rest, &Marked::<_, false>(value)).is_ok());
    caught(pack) == Ok(true) && rest.0.is_empty()
}

/// The same value, as a cluster that is restored from a backup stores it: each handle in it belongs
/// to `cluster`, and to the host that `host` gives for its own.
#[doc(hidden)]
pub fn readdress(value: Value, cluster: ClusterId, host: impl Fn(HostId) -> HostId) -> Value {
    if value.refs().is_empty() {
        return value;
    }
    let moved = |var: VarId| VarId { host: host(var.host), ..var };
    let mut walk = Walk::over(value.bytes());
    // Only a foreign client can have stored a flawed value, and it stays as unreadable as it was.
    _ = walk.item(0);
    let mut bytes = value.bytes().to_vec();
    for (old, rest) in walk.handles.iter().zip(walk.rests) {
        let new = AnyHandle::unheld(cluster, Id { var: moved(old.id().var), ..old.id() }).pack();
        bytes[value.bytes().len() - rest - new.len()..][..new.len()].copy_from_slice(&new);
    }
    let mut refs: Vec<_> = value.refs().iter().copied().map(moved).collect();
    refs.sort_unstable();
    Value::new(&bytes, refs)
}

/// The same value, with its references listed again if a host of release 0.4 has dropped them.
pub(crate) fn with_refs(value: &Value) -> Value {
    if !value.refs().is_empty() {
        return value.clone();
    }
    let handles = handles_in(value.bytes()).unwrap_or_default();
    let refs = BTreeSet::from_iter(handles.iter().map(|handle| handle.id().var));
    Value::new(value.bytes(), refs.into_iter().collect())
}

fn digest(bytes: &[u8]) -> u64 {
    twox_hash::XxHash64::oneshot(0, bytes)
}

fn is_map(item: &[u8]) -> bool {
    matches!(item, [0x80..=0x8f | 0xde | 0xdf, ..])
}

fn handles_in(bytes: &[u8]) -> Result<Vec<AnyHandle>, Flaw> {
    let mut walk = Walk::over(bytes);
    walk.item(0)?;
    Ok(walk.handles)
}

/// One part of an encoded value.
pub(crate) struct Item<'a> {
    /// Where `bytes` are in the whole value.
    pub(crate) start: usize,
    pub(crate) bytes: &'a [u8],
    /// If it is a map, how many maps of the whole value start before it.
    pub(crate) map: Option<usize>,
    /// An array's items, or a map's keys and values in turn.
    pub(crate) parts: Vec<Self>,
}

impl Item<'_> {
    /// A map's keys and values.
    pub(crate) fn entries(&self) -> impl Iterator<Item = (&Self, &Self)> {
        self.parts.chunks_exact(2).map(|entry| (&entry[0], &entry[1]))
    }

    pub(crate) fn is_array(&self) -> bool {
        matches!(self.bytes, [0x90..=0x9f | 0xdc | 0xdd, ..])
    }

    pub(crate) fn decode(&self) -> Option<Dynamic> {
        rmpv::decode::read_value(&mut &*self.bytes).ok()
    }
}

/// The parts of a value, or of a reply that has values in it.
pub(crate) fn outline(bytes: &[u8]) -> Option<Item<'_>> {
    Walk::over(bytes).outline(bytes, &mut 0, 0).ok()
}

/// A pass over encoded bytes that skips everything but handles.
struct Walk<'a> {
    rest: &'a [u8],
    handles: Vec<AnyHandle>,
    /// How many bytes follow each of them.
    rests: Vec<usize>,
    /// How many numbers from 128 to 255 it has passed. Each takes two bytes.
    wide_bytes: usize,
}

/// What follows a marker and its length.
enum Body {
    Bytes(usize),
    Items(usize),
    Extension(usize),
}

impl<'a> Walk<'a> {
    fn over(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, handles: Vec::new(), rests: Vec::new(), wide_bytes: 0 }
    }

    fn item(&mut self, depth: usize) -> Result<(), Flaw> {
        match self.header()? {
            Body::Bytes(len) => self.take(len).map(drop),
            Body::Items(_) if depth == DEPTH => Err(Flaw::TooDeep),
            Body::Items(count) => (0..count).try_for_each(|_| self.item(depth + 1)),
            Body::Extension(len) => {
                let (tag, data) = (self.take(1)?[0], self.take(len)?);
                if tag.cast_signed() == EXTENSION {
                    self.handles.push(AnyHandle::unpack(data).ok_or(Flaw::FalseHandle)?);
                    self.rests.push(self.rest.len());
                }
                Ok(())
            }
        }
    }

    fn outline(&mut self, all: &'a [u8], maps: &mut usize, depth: usize) -> Result<Item<'a>, Flaw> {
        if depth > 2 * DEPTH {
            return Err(Flaw::TooDeep);
        }
        let start = all.len() - self.rest.len();
        let map = is_map(self.rest).then_some(*maps);
        let count = self.enter()?;
        *maps += usize::from(map.is_some());
        let mut parts = Vec::with_capacity(count.min(self.rest.len()).min(USUAL_BYTES));
        for _ in 0..count {
            parts.push(self.outline(all, maps, depth + 1)?);
        }
        Ok(Item { start, bytes: &all[start..all.len() - self.rest.len()], map, parts })
    }

    /// Passes the header of an array or map, or the whole of any other item. Returns how many parts follow.
    fn enter(&mut self) -> Result<usize, Flaw> {
        match self.header()? {
            Body::Bytes(len) => self.take(len).map(|_| 0),
            Body::Extension(len) => self.take(1 + len).map(|_| 0),
            Body::Items(count) => Ok(count),
        }
    }

    fn header(&mut self) -> Result<Body, Flaw> {
        use Marker::*;
        Ok(match Marker::from_u8(self.take(1)?[0]) {
            FixPos(_) | FixNeg(_) | Null | True | False => Body::Bytes(0),
            U8 => {
                self.wide_bytes += 1;
                Body::Bytes(1)
            }
            I8 => Body::Bytes(1),
            U16 | I16 => Body::Bytes(2),
            U32 | I32 | F32 => Body::Bytes(4),
            U64 | I64 | F64 => Body::Bytes(8),
            FixStr(len) => Body::Bytes(len.into()),
            Str8 | Bin8 => Body::Bytes(self.length(1)?),
            Str16 | Bin16 => Body::Bytes(self.length(2)?),
            Str32 | Bin32 => Body::Bytes(self.length(4)?),
            FixArray(len) => Body::Items(len.into()),
            Array16 => Body::Items(self.length(2)?),
            Array32 => Body::Items(self.length(4)?),
            FixMap(len) => Body::Items(usize::from(len) * 2),
            Map16 => Body::Items(self.length(2)? * 2),
            Map32 => Body::Items(self.length(4)?.saturating_mul(2)),
            FixExt1 => Body::Extension(1),
            FixExt2 => Body::Extension(2),
            FixExt4 => Body::Extension(4),
            FixExt8 => Body::Extension(8),
            FixExt16 => Body::Extension(16),
            Ext8 => Body::Extension(self.length(1)?),
            Ext16 => Body::Extension(self.length(2)?),
            Ext32 => Body::Extension(self.length(4)?),
            Reserved => return Err(Flaw::Garbled),
        })
    }

    fn length(&mut self, width: usize) -> Result<usize, Flaw> {
        Ok(self.take(width)?.iter().fold(0, |length, &byte| length << 8 | usize::from(byte)))
    }

    fn take(&mut self, len: usize) -> Result<&'a [u8], Flaw> {
        self.rest.split_off(..len).ok_or(Flaw::Garbled)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const CLUSTER: ClusterId = ClusterId(0x0102_0304_0506_0708);

    fn handle() -> AnyHandle {
        AnyHandle::unheld(CLUSTER, "queue:2.a1a2a3a4a5a6a7a8.7:300".parse().unwrap())
    }

    fn dynamic() -> impl Strategy<Value = Dynamic> {
        let bytes = || prop::collection::vec(any::<u8>(), 0..300);
        let leaf = prop_oneof![
            Just(Dynamic::Nil),
            (any::<i64>(), 0..64).prop_map(|(number, shift)| Dynamic::from(number >> shift)),
            (0.0..1.0).prop_map(Dynamic::F64),
            ".{0,80}".prop_map(Dynamic::from),
            bytes().prop_map(Dynamic::Binary),
            (0..EXTENSION, bytes()).prop_map(|(tag, data)| Dynamic::Ext(tag, data)),
        ];
        leaf.prop_recursive(3, 60, 20, |inner| {
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..20).prop_map(Dynamic::Array),
                prop::collection::vec((inner.clone(), inner), 0..20).prop_map(Dynamic::Map),
            ]
        })
    }

    #[test]
    fn a_handle_is_stored_as_the_documentation_says() {
        let expected: [&[u8]; 7] = [
            &[0xc7, 33, 84],
            &[3],
            &[1, 2, 3, 4, 5, 6, 7, 8],
            &[0, 0, 0, 2],
            &[0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6, 0xa7, 0xa8],
            &[0, 0, 0, 7],
            &[0, 0, 0, 0, 0, 0, 1, 44],
        ];
        assert_eq!(encode(&handle(), CLUSTER).unwrap().bytes(), expected.concat());
    }

    #[test]
    fn what_is_too_deep_is_neither_stored_nor_decoded() {
        let nested = |depth| (0..depth).fold(Dynamic::Nil, |inner, _| Dynamic::Array(vec![inner]));
        let deepest = encode(&nested(DEPTH), CLUSTER).unwrap();
        assert_eq!(decode::<Dynamic>(&deepest, handle().id()).unwrap(), nested(DEPTH));
        assert!(matches!(encode(&nested(DEPTH + 1), CLUSTER), Err(Error::Unencodable(_))));

        let crafted = Value::from(&[0x91; VALUE_BYTES][..]);
        let error = decode::<Dynamic>(&crafted, handle().id()).unwrap_err();
        assert!(error.to_string().contains("nested"), "{error}");
    }

    /// Writes a value, and reads it as a `T`.
    fn read_as<T: DeserializeOwned>(value: impl Serialize) -> Option<T> {
        parse(&encode(&value, CLUSTER).unwrap()).ok()
    }

    /// The least positive integer that no `f64` holds.
    const ODD: i64 = (1 << 53) + 1;

    #[test]
    fn an_integer_is_read_as_a_float_only_if_that_is_exact() {
        assert_eq!(read_as(ODD + 1), Some((ODD + 1) as f64));
        assert_eq!(read_as((i64::MIN, 7, 0.1)), Some((i64::MIN as f64, 7f32, 0.1f32)));
        for number in [Dynamic::from(ODD), (-ODD).into(), i64::MAX.into(), u64::MAX.into()] {
            assert_eq!(read_as::<f64>(number), None);
        }
        assert_eq!(read_as::<f32>((1 << 24) + 1), None);
        assert_eq!(read_as::<f32>(1e300), None);
        let nested = BTreeMap::from([(1, vec![Some(Ok::<_, ()>(ODD))])]);
        assert_eq!(read_as::<BTreeMap<u8, Vec<Option<Result<f64, ()>>>>>(&nested), None);
        assert_eq!(read_as(&nested), Some(nested));
    }

    proptest! {
        #[test]
        fn a_handle_is_found_after_any_value(before in dynamic()) {
            let original = (before, handle(), handle());
            let value = encode(&original, CLUSTER).unwrap();
            prop_assert_eq!(value.refs(), [handle().id().var]);
            let stored = (original.0, handle().to_dynamic(), handle().to_dynamic());
            prop_assert_eq!(decode(&value, handle().id()).ok(), Some(stored));
        }

        #[test]
        fn no_bytes_make_decoding_panic(bytes in prop::collection::vec(any::<u8>(), 0..400)) {
            _ = decode::<Dynamic>(&Value::from(&bytes[..]), handle().id());
        }
    }
}
