//! A guarded addition to a whole number, which is a value or a field of one.
//!
//! Only the number's own bytes change, so fields that the program does not know of are kept.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fields::enter;
use crate::{Bounds, Key, Value};

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub key: Key,
    /// The names of the fields that lead to the number, outermost first.
    pub path: Vec<String>,
    pub amount: i64,
    /// The transaction retries unless the sum is within these bounds.
    pub guard: Bounds,
    /// What the program's type can hold.
    pub range: Bounds,
}

/// Why an update has not been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unapplied {
    Guarded,
    Overflow,
    /// The path leads to nothing, or to something other than a signed 64-bit integer.
    NoNumber,
}

impl Update {
    /// Returns the value after the update, and the sum by itself.
    pub fn apply(&self, old: &Value) -> Result<(Value, Value), Unapplied> {
        let bytes = old.bytes();
        let (place, number) = find(bytes, &self.path).ok_or(Unapplied::NoNumber)?;
        if !self.guard.covers(Bounds::exactly(number.saturating_add(self.amount))) {
            return Err(Unapplied::Guarded);
        }
        let fits = |&sum: &i64| self.range.covers(Bounds::exactly(sum));
        let sum = number.checked_add(self.amount).filter(fits).ok_or(Unapplied::Overflow)?;
        let mut buffer = [0; 9];
        let mut unused = &mut buffer[..];
        rmp::encode::write_sint(&mut unused, sum).expect("any integer fits in nine bytes");
        let len = 9 - unused.len();
        let sum = Value::from(&buffer[..len]);
        if place.len() == bytes.len() {
            return Ok((sum.clone(), sum));
        }
        let new = [&bytes[..place.start], sum.bytes(), &bytes[place.end..]].concat();
        Ok((Value::new(&new, old.refs().to_vec()), sum))
    }
}

/// The integer at `path` in some MessagePack, and where its bytes are.
fn find(bytes: &[u8], path: &[String]) -> Option<(Range<usize>, i64)> {
    let mut rest = bytes;
    for name in path {
        enter(&mut rest, name.as_bytes())?;
    }
    let start = bytes.len() - rest.len();
    let number = rmp::decode::read_int(&mut rest).ok()?;
    Some((start..bytes.len() - rest.len(), number))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{HostId, VarId};

    #[derive(Serialize)]
    struct Bin {
        note: (&'static str, f64, Option<u8>),
        lot: Lot,
        count: i64,
    }

    #[derive(Serialize)]
    struct Lot {
        count: i64,
    }

    fn adding(amount: i64, path: &[&str]) -> Update {
        let (key, path) = (VarId::root(HostId(1)).head(), path.iter().map(|&it| it.into()));
        Update { key, path: path.collect(), amount, guard: Bounds::ANY, range: Bounds::ANY }
    }

    fn stored(value: impl Serialize) -> Value {
        Value::from(&rmp_serde::to_vec_named(&value).unwrap()[..])
    }

    fn bin(of_lot: i64, count: i64) -> Value {
        stored(Bin { note: ("count", 0.5, None), lot: Lot { count: of_lot }, count })
    }

    #[test]
    fn a_sum_outside_its_guard_or_its_type_is_not_stored() {
        let byte = Bounds { min: 0, max: 255 };
        let guarded = Update { guard: byte, ..adding(-3, &[]) };
        assert_eq!(guarded.apply(&stored(3)), Ok((stored(0), stored(0))));
        assert_eq!(guarded.apply(&stored(2)), Err(Unapplied::Guarded));
        let narrow = Update { range: byte, ..adding(1, &[]) };
        assert_eq!(narrow.apply(&stored(255)), Err(Unapplied::Overflow));
        assert_eq!(adding(1, &[]).apply(&stored(i64::MAX)), Err(Unapplied::Overflow));
    }

    #[test]
    fn only_an_integer_is_updated() {
        let deep = Value::from(&[&[0x82, 0xa1, b'a'][..], &[0x91; 60_000]].concat()[..]);
        let cases: [(Value, &[&str]); 6] = [
            (stored(1.0), &[]),
            (stored(u64::MAX), &[]),
            (stored(1), &["count"]),
            (bin(1, 2), &["lot"]),
            (bin(1, 2), &["size"]),
            (deep, &["count"]),
        ];
        for (value, path) in cases {
            assert_eq!(adding(1, path).apply(&value), Err(Unapplied::NoNumber), "{path:?}");
        }
    }

    proptest! {
        #[test]
        fn a_record_becomes_what_a_program_would_have_written(old: i32, amount: i32, shift in 0..32) {
            let (old, amount) = (i64::from(old >> shift), i64::from(amount >> shift));
            let sum = stored(old + amount);
            let inner = adding(amount, &["lot", "count"]).apply(&bin(old, 7));
            prop_assert_eq!(inner, Ok((bin(old + amount, 7), sum.clone())));
            prop_assert_eq!(adding(amount, &["count"]).apply(&bin(7, old)), Ok((bin(7, old + amount), sum)));
        }

        #[test]
        fn any_bytes_are_refused_or_updated(bytes: Vec<u8>) {
            let update = adding(0, &["a"]);
            if let Ok((new, sum)) = update.apply(&Value::from(&bytes[..])) {
                prop_assert_eq!(update.apply(&new), Ok((new, sum)));
            }
        }
    }
}
