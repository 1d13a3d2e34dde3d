//! The order of keys. Each key has a *sort form*, and keys are in the order of those bytes.
//!
//! No key's form begins with another's, so forms can be joined without changing their order. Every form begins with
//! a byte below 127. `docs/values.md` specifies the order.

use tessel_worker::tree::Entry;

use super::{Mark, text, times, wide};
use crate::{Dynamic, Error, Result};

/// The most bytes in the sort form of a key, or of the fields of one index.
pub(crate) const SORTED_BYTES: usize = 1000;

/// What ends a tuple. It sorts before any further item.
pub(crate) const END: u8 = 0;
const NIL: u8 = 1;
const FALSE: u8 = 2;
const TRUE: u8 = 3;
/// A number's tag says how many bytes its floor takes, or that the floor is beyond 64 bits.
const ZERO: u8 = 20;
const FAR_BELOW: u8 = ZERO - 10;
const WIDE_BELOW: u8 = FAR_BELOW - 1;
const FAR_ABOVE: u8 = ZERO + 9;
pub(crate) const TEXT: u8 = 32;
pub(crate) const BYTES: u8 = 33;
pub(crate) const TUPLE: u8 = 34;

/// The rules by which an ordered map sorts. Its trees store sort forms, so a map keeps its rules until it is
/// rebuilt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Collation {
    /// Times sort by value only within one UTC day and the years 1 to 9999. Integers of 128 bits sort as bytes,
    /// and a decimal in a Rust wrapper is text.
    V0_3,
    /// All times and integers sort by value, and so do decimals in a field that is declared a number.
    V0_4,
}

impl Collation {
    /// Appends what the sort forms begin with, of all the keys that begin with this text, these bytes or these items.
    /// Any other key begins only with itself. Text that spells a time may [sort elsewhere](Self::moves).
    pub(crate) fn write_prefix(self, prefix: &Dynamic, out: &mut Entry) -> Result<()> {
        let start = out.len();
        match prefix.as_str() {
            Some(text) => write_run(TEXT, times::stem(text).as_bytes(), out),
            None => self.write(prefix, out)?,
        }
        let ending = match out[start] {
            TEXT | BYTES => 2,
            TUPLE => 1,
            _ => 0,
        };
        out.truncate(out.len() - ending);
        Ok(())
    }

    /// Appends the sort form of a key, which may have [marks](Mark).
    pub(crate) fn write(self, key: &Dynamic, out: &mut Entry) -> Result<()> {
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
            Dynamic::String(text) => match text.as_str().and_then(|it| self.time(it)) {
                Some(time) => write_run(TEXT, time.as_bytes(), out),
                None => write_run(TEXT, text.as_bytes(), out),
            },
            Dynamic::Binary(bytes) => write_run(BYTES, bytes, out),
            Dynamic::Array(items) => match Mark::on(key) {
                Some((Mark::Time, [given])) => {
                    // A key must sort as it does once it has been stored, in its canonical spelling.
                    let stored = given.as_str().and_then(text::time).map(Dynamic::from);
                    self.write(stored.as_ref().unwrap_or(given), out)?
                }
                Some((Mark::WrappedDecimal, [text])) if self == Self::V0_3 => {
                    self.write(text, out)?
                }
                Some((Mark::Decimal | Mark::WrappedDecimal, _)) => {
                    return unordered(
                        "a decimal, except in an indexed field that is declared a number",
                    );
                }
                Some(_) => return unordered("a set; use a tuple"),
                None => {
                    out.push(TUPLE);
                    items.iter().try_for_each(|item| self.write(item, out))?;
                    out.push(END);
                }
            },
            Dynamic::Map(_) => {
                return unordered("a record, a map or a duration; use a tuple or a number");
            }
            Dynamic::Ext(wide::FAR_NEGATIVE, bytes)
                if bytes.len() == size_of::<i128>() && self == Self::V0_4 =>
            {
                write_run(WIDE_BELOW, bytes, out)
            }
            Dynamic::Ext(..) => return unordered("a handle"),
        }
        Ok(())
    }
}

/// Appends the sort form of a field that is declared a number. It is a tag for the sign, the place of the point, and
/// the digits. Those of a negative number are inverted.
pub(crate) fn write_number(field: &Dynamic, out: &mut Entry) -> Result<()> {
    let no_number =
        || Error::Invalid(format!("{field} is in place of a field that is declared a number"));
    let spelled = match (field, Mark::on(field)) {
        (Dynamic::Nil, _) => return Collation::V0_4.write(field, out),
        (_, Some((Mark::Decimal | Mark::WrappedDecimal, [text]))) => {
            return write_number(text, out);
        }
        (Dynamic::String(text), _) => text.as_str().unwrap_or_default().into(),
        _ if field.is_number() => field.to_string(),
        _ => wide::digits(field).ok_or_else(no_number)?,
    };
    match (&spelled[..], text::decimal_parts(&spelled)) {
        ("-Infinity" | "-inf", _) => out.push(ZERO - 2),
        ("Infinity" | "inf", _) => out.push(ZERO + 2),
        ("NaN", _) => out.push(ZERO + 3),
        (_, None) => return Err(no_number()),
        (_, Some((_, digits, _))) if digits.is_empty() => out.push(ZERO),
        (_, Some((sign, digits, power))) => {
            let (tag, flip) = if sign.is_empty() { (ZERO + 1, 0) } else { (ZERO - 1, u8::MAX) };
            let point = ((digits.len() as i64 + power) ^ i64::MIN).to_be_bytes();
            out.push(tag);
            out.extend(
                point.into_iter().chain(digits.bytes()).chain([END]).map(|byte| byte ^ flip),
            );
        }
    }
    Ok(())
}

/// Takes what [`write_number`] has written off the start of a sort form.
pub(crate) fn skip_number(form: &mut &[u8]) {
    const DIGITS_FROM: usize = 1 + size_of::<i64>();
    let len = match form.first() {
        Some(&tag) if tag.abs_diff(ZERO) == 1 => {
            let end = if tag < ZERO { !END } else { END };
            let digits = form.iter().skip(DIGITS_FROM).take_while(|&&byte| byte != end);
            DIGITS_FROM + digits.count() + 1
        }
        _ => 1,
    };
    *form = form.get(len..).unwrap_or_default();
}

/// Whether a field that is declared a number could hold this, other than as a wide integer.
pub(crate) fn is_number(field: &Dynamic) -> bool {
    !matches!(field, Dynamic::Binary(_)) && write_number(field, &mut Entry::new()).is_ok()
}

/// Takes a key off the start of a sort form. A time is spelled as it sorts.
pub(crate) fn read_form(form: &mut &[u8]) -> Dynamic {
    fn take<'a>(form: &mut &'a [u8], count: usize) -> &'a [u8] {
        form.split_off(..count).unwrap_or_else(|| std::mem::take(form))
    }
    let bits =
        |bytes: &[u8], start: i128| bytes.iter().fold(start, |sum, &it| sum << 8 | i128::from(it));
    let float = |form: &mut &[u8], is_negative: bool| {
        let bits = bits(take(form, 8), 0) as u64;
        Dynamic::F64(f64::from_bits(if is_negative { !bits } else { bits }))
    };
    match take(form, 1).first().copied().unwrap_or(NIL) {
        END | NIL => Dynamic::Nil,
        tag @ (FALSE | TRUE) => (tag == TRUE).into(),
        tag @ (FAR_BELOW | FAR_ABOVE) => float(form, tag == FAR_BELOW),
        tag @ (TEXT | BYTES | WIDE_BELOW) => {
            let mut run = Vec::new();
            while let &[byte] = take(form, 1)
                && (byte != 0 || take(form, 1) == [u8::MAX])
            {
                run.push(byte);
            }
            match tag {
                TEXT => String::from_utf8_lossy(&run).into(),
                BYTES => run.into(),
                _ => Dynamic::Ext(wide::FAR_NEGATIVE, run),
            }
        }
        TUPLE => {
            let mut items = Vec::new();
            while form.first().is_some_and(|&tag| tag != END) {
                items.push(read_form(form));
            }
            take(form, 1);
            items.into()
        }
        tag => {
            let (bytes, start) = if tag < ZERO { (ZERO - 1 - tag, -1) } else { (tag - ZERO, 0) };
            let floor = bits(take(form, bytes.into()), start);
            let whole =
                i64::try_from(floor).map(Dynamic::from).or(u64::try_from(floor).map(Into::into));
            match take(form, 1) {
                [1] => float(form, floor < 0),
                _ => whole.unwrap_or((floor as f64).into()),
            }
        }
    }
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
pub(crate) fn write_run(tag: u8, bytes: &[u8], out: &mut Entry) {
    out.push(tag);
    for part in bytes.split_inclusive(|&byte| byte == 0) {
        out.extend_from_slice(part);
        if part.ends_with(&[0]) {
            out.push(u8::MAX);
        }
    }
    out.extend_from_slice(&[0, 1]);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn form(key: impl Into<Dynamic>) -> Entry {
        let mut form = Entry::new();
        Collation::V0_4.write(&key.into(), &mut form).unwrap();
        form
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
            form("-1000000000-01-01T00:00:00Z"),
            form("-0002-12-31"),
            form("-000001-01-01T00:00:00.000Z"),
            form("0001-01-01T00:30:00+02:00"),
            form("0001-01-01T00:00:00+01:00"),
            form("06:30:00+09:00"),
            form("07:00:00+09:00"),
            form("00:00:00Z"),
            form("2031-02-03"),
            form("2031-02-03T13:00:00+02:00"),
            form("2031-02-03T12:00:00Z"),
            form("2031-02-03T12:00:00.000060Z"),
            form("2031-02-03T12:00:00.5Z"),
            form("2031-02-03[A]"),
            form("2031-02-03[B]"),
            form("2031-02-04"),
            form("23:59:59Z"),
            form("20:30:00-04:00"),
            form("20:00:00-05:00"),
            form("9999-12-31T23:59:59Z"),
            form("9999-12-31T23:00:00-02:00"),
            form("+10000-01-01T02:00:00Z"),
            form("+999999999-12-31"),
            form("+1000000000-12-31T23:59:59.999999999Z"),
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
        for written in &ascending {
            let rest = &mut &written[..];
            let key = read_form(rest);
            assert!(rest.is_empty() && (key.is_str() || form(key.clone()) == *written), "{key}");
        }
        assert_eq!(read_form(&mut &form("a\0b")[..]), "a\0b".into());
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
            let mut start = Entry::new();
            Collation::V0_4.write_prefix(&b.1.clone().into(), &mut start).unwrap();
            prop_assert_eq!(form(a.1.clone()).starts_with(&start), a.1.starts_with(&b.1));
        }

        #[test]
        fn floats_sort_by_value(a in any::<f64>(), b in -3.0..3.0f64, c in -3.0..3.0f64) {
            prop_assert_eq!(Some(form(a).cmp(&form(b))), a.partial_cmp(&b));
            prop_assert_eq!(Some(form(c).cmp(&form(b))), c.partial_cmp(&b));
        }
    }
}
