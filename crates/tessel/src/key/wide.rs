//! Rust's integers of 128 bits, where an ordered map sorts by them.
//!
//! One that fits in 64 bits is an ordinary integer. A greater one is its 16 bytes, which sort after all numbers. A
//! lesser one would sort there too, so it is an extension.

use super::Mark;
use super::sorting::Collation;
use crate::Dynamic;

/// The extension type of an integer below `i64::MIN`. Its data is the bytes of an `i128`.
pub(crate) const FAR_NEGATIVE: i8 = 87;

/// Gives each wide integer in `stored` the form that `collation` needs. `marked` is the same value with its marks.
pub(crate) fn settle(collation: Collation, marked: &Dynamic, stored: &mut Dynamic) {
    if let Some((mark @ (Mark::Signed | Mark::Unsigned), _)) = Mark::on(marked) {
        if let Some(bits) = bits_of(stored) {
            *stored = match (collation, bits.cast_signed()) {
                (Collation::V0_3, _) => bytes(bits),
                (_, below @ ..0) if mark == Mark::Signed => i64::try_from(below).map_or_else(
                    |_| Dynamic::Ext(FAR_NEGATIVE, bits.to_be_bytes().into()),
                    Into::into,
                ),
                _ => u64::try_from(bits).map_or_else(|_| bytes(bits), Into::into),
            };
        }
    } else if let (Dynamic::Array(marked), Dynamic::Array(stored)) = (marked, stored) {
        let unmarked = usize::from(marked.len() > stored.len());
        marked
            .iter()
            .skip(unmarked)
            .zip(stored)
            .for_each(|(marked, stored)| settle(collation, marked, stored));
    }
}

/// Whether a marked key has a negative wide integer.
pub(crate) fn has_negative(marked: &Dynamic) -> bool {
    match Mark::on(marked) {
        Some((Mark::Signed, _)) => bits_of(marked).is_some_and(|bits| bits.cast_signed() < 0),
        _ => marked.as_array().is_some_and(|items| items.iter().any(has_negative)),
    }
}

/// Whether a marked key has any wide integer.
pub(crate) fn has_any(marked: &Dynamic) -> bool {
    match Mark::on(marked) {
        Some((Mark::Signed | Mark::Unsigned, _)) => true,
        _ => marked.as_array().is_some_and(|items| items.iter().any(has_any)),
    }
}

/// A marked bound, in which each plain integer also stands for the bytes that release 0.3 stored for a wide one.
pub(crate) fn with_bytes(marked: &Dynamic) -> Dynamic {
    match (marked, marked.as_u64()) {
        (Dynamic::Array(items), _) if Mark::on(marked).is_none() => {
            items.iter().map(with_bytes).collect()
        }
        (_, Some(number)) => {
            vec![Mark::Spellings.to_dynamic(), bytes(number.into()), marked.clone()].into()
        }
        _ => marked.clone(),
    }
}

/// Gives each value of 16 bytes in a stored key to `visit`, as the path to it and its first bit.
pub(crate) fn each_place(stored: &Dynamic, path: &[usize], visit: &mut impl FnMut(&[usize], bool)) {
    match stored {
        Dynamic::Array(items) => {
            let items = items.iter().enumerate();
            items.for_each(|(nth, item)| each_place(item, &[path, &[nth]].concat(), visit));
        }
        Dynamic::Binary(bytes) if bytes.len() == size_of::<i128>() => visit(path, bytes[0] >= 0x80),
        _ => {}
    }
}

/// Whether a stored key has 16 bytes that look like a negative integer. One UUID in 2⁴⁸ does.
pub(crate) fn may_be_negative(stored: &Dynamic) -> bool {
    has_bytes(stored, |bits| bits.leading_ones() >= 48)
}

/// Whether it has 16 bytes that the present order would store otherwise if they were an integer. Half of all UUIDs are such.
pub(crate) fn may_be_one(stored: &Dynamic) -> bool {
    has_bytes(stored, |bits| bits.cast_signed() < 0 || u64::try_from(bits).is_ok())
}

/// The same, unless those bytes have the version and the variant of a UUID.
pub(crate) fn may_be_one_and_no_uuid(stored: &Dynamic) -> bool {
    has_bytes(stored, |bits| {
        let is_uuid = (1..=8).contains(&(bits >> 76 & 0xf)) && bits >> 62 & 3 == 2;
        !is_uuid && may_be_one(&bytes(bits))
    })
}

fn has_bytes(stored: &Dynamic, is_such: fn(u128) -> bool) -> bool {
    match stored {
        Dynamic::Array(items) => items.iter().any(|item| has_bytes(item, is_such)),
        Dynamic::Binary(_) => bits_of(stored).is_some_and(is_such),
        _ => false,
    }
}

fn bytes(bits: u128) -> Dynamic {
    Dynamic::Binary(bits.to_be_bytes().into())
}

fn bits_of(stored: &Dynamic) -> Option<u128> {
    match stored {
        Dynamic::Binary(bytes) => Some(u128::from_be_bytes(bytes[..].try_into().ok()?)),
        Dynamic::Array(marked) => bits_of(marked.last()?),
        _ => stored
            .as_u64()
            .map(u128::from)
            .or(stored.as_i64().map(|it| i128::from(it).cast_unsigned())),
    }
}

/// The digits of an integer that is too wide to be stored as one.
pub(super) fn digits(stored: &Dynamic) -> Option<String> {
    match stored {
        Dynamic::Ext(FAR_NEGATIVE, bytes) => {
            Some(i128::from_be_bytes(bytes[..].try_into().ok()?).to_string())
        }
        Dynamic::Binary(_) => Some(bits_of(stored)?.to_string()),
        _ => None,
    }
}
