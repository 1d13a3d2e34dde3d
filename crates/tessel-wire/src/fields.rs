//! Finding one field in the MessagePack of a record, without decoding the others.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::{Bounds, Value, expiry};

/// No library stores a value that is nested deeper than this.
const DEPTH: usize = 130;

/// What a commit [expects](crate::Write::Expect) of a cell that holds a record, and that it has not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    /// The bytes that come before the record. They include its key.
    pub start: Value,
    /// The name of a field that holds a whole number, and the bounds on that number.
    pub number: Option<(Value, Bounds)>,
}

impl Expected {
    pub fn is_true_of(&self, stored: &Value) -> bool {
        let [stored, start] = [stored, &self.start].map(Value::bytes);
        let if_it_expires = || expiry::split(stored)?.0.strip_prefix(expiry::split(start)?.0);
        stored.strip_prefix(start).or_else(if_it_expires).is_some_and(|mut record| {
            self.number.as_ref().is_none_or(|(name, bounds)| {
                let number = enter(&mut record, name.bytes())
                    .and_then(|()| rmp::decode::read_int(&mut record).ok());
                number.is_some_and(|number| bounds.covers(Bounds::exactly(number)))
            })
        })
    }

    /// About how many bytes it takes to store or send.
    pub fn weight(&self) -> usize {
        self.start.weight() + self.number.as_ref().map_or(0, |it| size_of_val(it) + it.0.weight())
    }
}

/// The bytes of the field `name`, if `record` begins with a map that has it.
pub fn field<'a>(mut record: &'a [u8], name: &str) -> Option<&'a [u8]> {
    enter(&mut record, name.as_bytes())?;
    let from_field = record;
    skip(&mut record)?;
    Some(&from_field[..from_field.len() - record.len()])
}

/// Moves from the start of a map to the value of its field `name`.
pub(crate) fn enter(rest: &mut &[u8], name: &[u8]) -> Option<()> {
    for _ in 0..rmp::decode::read_map_len(rest).ok()? {
        match take_text(rest) {
            Some(key) if key == name => return Some(()),
            Some(_) => {}
            None => skip(rest)?,
        }
        skip(rest)?;
    }
    None
}

/// Takes the text that `rest` begins with, if it begins with one.
pub fn take_text<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut after = *rest;
    let len = rmp::decode::read_str_len(&mut after).ok()?;
    let text = after.split_off(..len as usize)?;
    *rest = after;
    Some(text)
}

pub(crate) fn skip(rest: &mut &[u8]) -> Option<()> {
    if take_text(rest).is_some() {
        return Some(());
    }
    let mut reader = rmp_serde::Deserializer::new(rest);
    reader.set_max_depth(DEPTH);
    IgnoredAny::deserialize(&mut reader).ok().map(drop)
}

#[test]
fn an_expectation_needs_its_start_and_a_whole_number_within_its_bounds() {
    #[derive(Serialize)]
    struct Lot {
        note: (&'static str, u8),
        price: f64,
        expiry: i64,
    }
    let record = rmp_serde::to_vec_named(&Lot { note: ("expiry", 1), price: 7.0, expiry: 7 });
    let record = record.unwrap();
    assert_eq!((field(&record, "expiry"), field(&record, "size")), (Some(&[7][..]), None));
    let stored = Value::from(&[b"key", &record[..]].concat()[..]);
    let holds = |start: &str, name: &str, min| {
        let number = Some((name.as_bytes().into(), Bounds { min, max: 9 }));
        Expected { start: start.as_bytes().into(), number }.is_true_of(&stored)
    };
    assert!(holds("key", "expiry", 7));
    assert!(!holds("key", "expiry", 8) && !holds("yek", "expiry", 7));
    assert!(!holds("key", "price", 0) && !holds("key", "size", 0));
}
