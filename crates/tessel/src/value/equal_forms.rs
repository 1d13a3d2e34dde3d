//! The forms that count as one value, when a stored value is [compared](super::comparison) with its rewrite.
//!
//! `docs/values.md` lists them. Each keeps all that the stored form says.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::LazyLock;

use rmpv::ValueRef;

use super::Item;
use crate::key::text;
use crate::key::wide::FAR_NEGATIVE;

/// What an item says, whichever of its forms it is in.
#[derive(PartialEq, Hash)]
enum Meaning<'a> {
    /// An integer, a whole float or a decimal, in the spelling that a decimal has in a key.
    Number(String),
    /// The bits of any other float, once it is widened. All NaNs are one.
    Float(u64),
    /// The text up to the seconds, the decimals with no trailing zeros, and the offset.
    Time([&'a str; 3]),
    Text(&'a [u8]),
    /// Bytes, a list of numbers that are bytes, or the text of a UUID.
    Bytes(Vec<u8>),
    Other(&'a [u8]),
}

/// Whether `again` keeps all that `stored` says. At least one of them is neither an array nor a map.
pub(super) fn is_equal(stored: &Item, again: &Item) -> bool {
    use ValueRef::{Array, Binary, Ext, F32, F64, Integer, String};
    let Some((old, new)) = read(stored).zip(read(again)) else { return false };
    match (&old, &new) {
        (Integer(old), Integer(new)) => old == new,
        (Binary(wide) | Ext(FAR_NEGATIVE, wide), Integer(narrow))
        | (Integer(narrow), Binary(wide)) => {
            Some(*wide) == whole(*narrow).map(i128::to_be_bytes).as_ref().map(|it| &it[..])
        }
        (Ext(FAR_NEGATIVE, old), Binary(new)) => old == new,
        (Ext(..), Ext(..)) => old == new,
        (Integer(_), F32(_) | F64(_) | String(_))
        | (F32(_) | F64(_), F32(_) | F64(_))
        | (String(_), String(_))
        | (Binary(_), Binary(_) | Array(_))
        | (Array(_), Binary(_)) => meaning(stored) == meaning(again),
        (String(text), Binary(_)) | (Binary(_), String(text)) => {
            text.as_str().and_then(text::uuid_in).is_some() && meaning(stored) == meaning(again)
        }
        _ => false,
    }
}

/// Whether `again` is `stored`, rounded to a float of 32 bits.
pub(super) fn is_rounded(stored: &Item, again: &Item) -> bool {
    let Some(ValueRef::F64(exact)) = read(stored) else { return false };
    read(again) == Some(ValueRef::F32(exact as f32)) && (exact as f32).is_finite()
}

/// A digest that equal forms share, and that a float shares with its rounding. An array's ignores the order of its
/// items. It is `None` for a map that has entries, and for an array whose items have parts.
pub(super) fn digest(item: &Item) -> Option<u64> {
    static BYTES: LazyLock<[u64; 256]> =
        LazyLock::new(|| std::array::from_fn(|byte| hash(Meaning::Number(byte.to_string()))));
    if item.is_array() {
        let of_part = |it: &Item| it.parts.is_empty().then(|| digest(it)).flatten();
        return item.parts.iter().try_fold(1u64, |sum, it| Some(sum.wrapping_add(of_part(it)?)));
    }
    Some(match meaning(item) {
        None if item.parts.is_empty() => hash(item.map.is_some()),
        None => return None,
        Some(Meaning::Float(bits)) => hash((f64::from_bits(bits) as f32).to_bits()),
        Some(Meaning::Bytes(bytes)) => {
            bytes.iter().map(|&it| BYTES[usize::from(it)]).fold(1, u64::wrapping_add)
        }
        Some(meaning) => hash(meaning),
    })
}

pub(super) fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn read<'a>(item: &Item<'a>) -> Option<ValueRef<'a>> {
    match item.bytes[0] {
        _ if item.map.is_some() => None,
        _ if item.is_array() => Some(ValueRef::Array(Vec::new())),
        _ => rmpv::decode::read_value_ref(&mut &*item.bytes).ok(),
    }
}

fn meaning<'a>(item: &Item<'a>) -> Option<Meaning<'a>> {
    let byte = |part| u8::try_from(read(part)?.as_u64()?).ok();
    Some(match read(item)? {
        ValueRef::Integer(number) => number_in(&number.to_string())?,
        ValueRef::F32(number) => float(number.into()),
        ValueRef::F64(number) => float(number),
        ValueRef::Binary(bytes) => Meaning::Bytes(bytes.into()),
        ValueRef::Array(_) => Meaning::Bytes(item.parts.iter().map(byte).collect::<Option<_>>()?),
        ValueRef::String(text) => {
            text.into_str().map_or(Meaning::Other(item.bytes), meaning_of_text)
        }
        _ => Meaning::Other(item.bytes),
    })
}

fn meaning_of_text(text: &str) -> Meaning<'_> {
    let uuid = || (text.len() >= 32).then(|| text::uuid_in(text)).flatten();
    time_in(text)
        .or_else(|| uuid().map(|it| Meaning::Bytes(it.to_be_bytes().into())))
        .or_else(|| number_in(text))
        .unwrap_or(Meaning::Text(text.as_bytes()))
}

fn whole(number: rmpv::Integer) -> Option<i128> {
    number.as_i64().map(i128::from).or(number.as_u64().map(i128::from))
}

fn float(number: f64) -> Meaning<'static> {
    let is_whole = (number as i128 as f64).to_bits() == number.to_bits() && number.abs() < 1e20;
    match number {
        _ if is_whole => Meaning::Number((number as i128).to_string()),
        _ if number.is_nan() => Meaning::Float(f64::NAN.to_bits()),
        _ => Meaning::Float(number.to_bits()),
    }
}

/// Text with a leading zero, such as a postal code, is no decimal.
fn number_in(text: &str) -> Option<Meaning<'static>> {
    match text.trim_start_matches('-').as_bytes() {
        [b'0', b'0'..=b'9', ..] => None,
        [b'0'..=b'9', ..] => text::decimal(text).map(Meaning::Number),
        _ => None,
    }
}

fn time_in(text: &str) -> Option<Meaning<'_>> {
    let clock = text.find(':')?.checked_sub("00".len())?;
    let (seconds, rest) = text.split_at_checked(clock + "00:00:00".len())?;
    text::time(seconds)?;
    let rest = rest.strip_prefix('.').unwrap_or(rest);
    let (decimals, offset) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    let offset = if matches!(offset, "+00:00" | "-00:00") { "Z" } else { offset };
    Some(Meaning::Time([seconds, decimals.trim_end_matches('0'), offset]))
}
