//! The order of keys. Each key has a *sort form*, and keys are in the order of those bytes.
//!
//! No key's form begins with another's, so forms can be joined without changing their order. Every form begins with
//! a byte below 128. `docs/values.md` specifies the order.

use tessel_worker::tree::Entry;

use super::{Mark, text};
use crate::{Dynamic, Error, Result};

/// The most bytes in the sort form of a key, or of the fields of one index.
pub(crate) const SORTED_BYTES: usize = 1000;

/// What ends a tuple. It sorts before any further item.
const END: u8 = 0;
const NIL: u8 = 1;
const FALSE: u8 = 2;
/// A number's tag says how many bytes its floor takes, or that the floor is beyond 64 bits.
const ZERO: u8 = 20;
const FAR_BELOW: u8 = ZERO - 10;
const FAR_ABOVE: u8 = ZERO + 9;
const TEXT: u8 = 32;
const BYTES: u8 = 33;
const TUPLE: u8 = 34;

/// The sort form of a key, which may have [marks](Mark).
pub(crate) fn sort_form(key: &Dynamic) -> Result<Entry> {
    let mut out = Entry::new();
    write(key, &mut out).map(|()| out)
}

/// What the sort forms begin with, of all the keys that begin with this text, these bytes or these items.
/// Any other key begins only with itself.
pub(crate) fn prefix_form(prefix: &Dynamic) -> Result<Entry> {
    let mut out = Entry::new();
    match prefix.as_str() {
        // Without its zone, a time is the start of other times.
        Some(text) if !in_utc(text).is_some_and(|it| it.ends_with('Z')) => {
            write_run(TEXT, text.as_bytes(), &mut out)
        }
        _ => write(prefix, &mut out)?,
    }
    let ending = match out[0] {
        TEXT | BYTES => 2,
        TUPLE => 1,
        _ => 0,
    };
    out.truncate(out.len() - ending);
    Ok(out)
}

fn write(key: &Dynamic, out: &mut Entry) -> Result<()> {
    let unordered =
        |what: &str| Err(Error::Invalid(format!("an ordered map cannot sort by {what}")));
    match key {
        Dynamic::Nil => out.push(NIL),
        Dynamic::Boolean(it) => out.push(FALSE + u8::from(*it)),
        Dynamic::Integer(it) => {
            write_floor(
                it.as_i64().map_or_else(|| it.as_u64().unwrap_or(0).into(), i128::from),
                out,
            );
            out.push(0);
        }
        Dynamic::F32(it) => write_float((*it).into(), out),
        Dynamic::F64(it) => write_float(*it, out),
        Dynamic::String(text) => match text.as_str().and_then(in_utc) {
            Some(time) => write_run(TEXT, time.as_bytes(), out),
            None => write_run(TEXT, text.as_bytes(), out),
        },
        Dynamic::Binary(bytes) => write_run(BYTES, bytes, out),
        Dynamic::Array(items) => match (items.first().and_then(Mark::of), &items[..]) {
            (Some(Mark::Time), [_, given]) => {
                // A key must sort as it does once it has been stored, in its canonical spelling.
                let stored = given.as_str().and_then(text::time).map(Dynamic::from);
                write(stored.as_ref().unwrap_or(given), out)?
            }
            (Some(Mark::Decimal), _) => {
                return unordered("a decimal; use a whole number of its smallest unit");
            }
            (Some(_), _) => return unordered("a set; use a tuple"),
            (None, _) => {
                out.push(TUPLE);
                items.iter().try_for_each(|item| write(item, out))?;
                out.push(END);
            }
        },
        Dynamic::Map(_) => {
            return unordered("a record, a map or a duration; use a tuple or a number");
        }
        Dynamic::Ext(..) => return unordered("a handle"),
    }
    Ok(())
}

fn write_floor(floor: i128, out: &mut Entry) {
    let bytes = (i128::BITS - floor.max(!floor).leading_zeros()).div_ceil(8) as u8;
    out.push(if floor < 0 { ZERO - 1 - bytes } else { ZERO + bytes });
    out.extend_from_slice(&floor.to_be_bytes()[size_of::<i128>() - usize::from(bytes)..]);
}

/// A whole float has the form of the integer that it equals. Any other follows its floor, in the order of its bits.
fn write_float(number: f64, out: &mut Entry) {
    let number = if number.is_nan() { f64::from_bits(0x7ff8 << 48) } else { number };
    if number.abs() < 2f64.powi(64) {
        write_floor(number.floor() as i128, out);
        out.push(u8::from(number.fract() != 0.0));
        if number.fract() == 0.0 {
            return;
        }
    } else {
        out.push(if number < 0.0 { FAR_BELOW } else { FAR_ABOVE });
    }
    let bits = if number < 0.0 { !number.to_bits() } else { number.to_bits() };
    out.extend_from_slice(&bits.to_be_bytes());
}

/// A run of bytes ends with 0 and 1, and a zero within it is followed by 255.
fn write_run(tag: u8, bytes: &[u8], out: &mut Entry) {
    out.push(tag);
    for part in bytes.split_inclusive(|&byte| byte == 0) {
        out.extend_from_slice(part);
        if part.ends_with(&[0]) {
            out.push(u8::MAX);
        }
    }
    out.extend_from_slice(&[0, 1]);
}

/// If `text` is a time, the same time in UTC with nine decimals. A record's fields have no marks, and nor do
/// TypeScript's keys, so a time is known by its spelling alone.
fn in_utc(text: &str) -> Option<String> {
    let clock = after(text.as_bytes(), "0000-00-00T").unwrap_or(text.as_bytes());
    let zone = match after(clock, "00:00:00")? {
        [b'.', rest @ ..] => &rest[rest.iter().take_while(|it| it.is_ascii_digit()).count()..],
        zone => zone,
    };
    let zones = ["", "Z", "+00:00", "-00:00", "+00:00:00", "-00:00:00"];
    zones.iter().find(|it| after(zone, it) == Some(&[]))?;
    let time = text::time(text)?;
    let (seconds, rest) = time.split_at_checked(text.len() - clock.len() + "00:00:00".len())?;
    let rest = rest.trim_start_matches('.');
    let (decimals, zone) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    Some(format!("{seconds}.{decimals:0<9}{zone}"))
}

/// The rest of `text`, if it begins as `pattern` does. A zero in the pattern stands for any digit.
fn after<'a>(text: &'a [u8], pattern: &str) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(pattern.len())?;
    let fits =
        |(&byte, wanted): (&u8, u8)| byte == wanted || (wanted == b'0' && byte.is_ascii_digit());
    start.iter().zip(pattern.bytes()).all(fits).then_some(rest)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn form(key: impl Into<Dynamic>) -> Entry {
        sort_form(&key.into()).unwrap()
    }

    fn tuple<const N: usize>(items: [Dynamic; N]) -> Dynamic {
        Dynamic::Array(items.into())
    }

    #[test]
    fn keys_are_in_the_documented_order() {
        let ascending = [
            form(Dynamic::Nil),
            form(false),
            form(true),
            form(f64::NEG_INFINITY),
            form(-2e19),
            form(-1e19),
            form(i64::MIN),
            form(-257),
            form(-256),
            form(-1.5),
            form(-1.25),
            form(-1),
            form(-1e-300),
            form(0),
            form(0.5f32),
            form(255),
            form(256),
            form(2f64.powi(53)),
            form((1i64 << 53) + 1),
            form(u64::MAX),
            form(2f64.powi(64)),
            form(f64::INFINITY),
            form(-f64::NAN),
            form(""),
            form("2031-02-03"),
            form("2031-02-03T13:00:00+02:00"),
            form("2031-02-03T12:00:00Z"),
            form("2031-02-03T12:00:00.000060Z"),
            form("2031-02-03T12:00:00.5Z"),
            form("2031-02-04"),
            form("a"),
            form("a\0"),
            form("a\u{1}"),
            form("\u{ffff}"),
            form("\u{10000}"),
            form(vec![0u8]),
            form(vec![255u8]),
            form(tuple([])),
            form(tuple([1.into()])),
            form(tuple([1.into(), Dynamic::Nil])),
            form(tuple([1.5.into()])),
        ];
        for (at, pair) in ascending.windows(2).enumerate() {
            assert!(pair[0] < pair[1] && !pair[1].starts_with(&pair[0]), "after key {at}");
        }
        assert_eq!(
            [form(2.0), form(-0.0), form("12:00:00.500000")],
            [form(2), form(0), form("12:00:00.5")]
        );
    }

    proptest! {
        #[test]
        fn tuples_sort_as_rust_sorts_them(
            keys in prop::array::uniform2((-2..2i64, "[\0a\u{80}]{0,3}", any::<i64>(), 0..64u32)),
        ) {
            let [a, b] = keys.map(|(first, text, last, shift)| (first, text, last >> shift));
            let of = |it: &(i64, String, i64)| form(tuple([it.0.into(), it.1.clone().into(), it.2.into()]));
            prop_assert_eq!(of(&a).cmp(&of(&b)), a.cmp(&b));
            prop_assert_eq!(form(a.2).cmp(&form(b.2)), a.2.cmp(&b.2));
            let start = prefix_form(&b.1.clone().into()).unwrap();
            prop_assert_eq!(form(a.1.clone()).starts_with(&start), a.1.starts_with(&b.1));
        }

        #[test]
        fn floats_sort_by_value(a in any::<f64>(), b in -3.0..3.0f64, c in -3.0..3.0f64) {
            prop_assert_eq!(Some(form(a).cmp(&form(b))), a.partial_cmp(&b));
            prop_assert_eq!(Some(form(c).cmp(&form(b))), c.partial_cmp(&b));
        }
    }
}
