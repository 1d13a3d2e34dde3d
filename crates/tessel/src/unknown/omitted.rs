//! Whether a stored field that a Rust struct leaves out is no loss, as with `skip_serializing_if`.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::records::Record;
use crate::Dynamic;
use crate::handle::holding;
use crate::value;
use crate::value::comparison::{self, Change, Loss};

/// No blank value is longer than this. It bounds what [`keeps`] remembers.
const BLANK_BYTES: usize = 64;

/// Whether a dropped field is one that `record` declares, and leaves out only while it is blank.
pub(super) fn omits<T: Serialize + DeserializeOwned>(
    record: &Record,
    loss: &Loss,
    again: &[u8],
) -> bool {
    let name = rmp_serde::from_slice::<&str>(loss.key).unwrap_or_default();
    // A struct with a flattened field does not say which fields it omits. If it has a place for unknown
    // ones, then a field that it has dropped is its own.
    let is_declared = || {
        record.omitted.contains(&name)
            || record.is_flattened && keeps::<T>(record, again, b"\xa1\0", b"\xc0")
    };
    if matches!(loss.stored, [0x80 | 0x90 | 0xa0 | 0xc0] | [0xc4, 0]) {
        return is_declared();
    }
    // A boolean or a zero is data, unless the field's absence stands for it. Then another value is kept.
    let blank = Some(loss.stored).filter(|it| it.len() <= BLANK_BYTES);
    let other = blank.and_then(|mut it| other_than(&rmpv::decode::read_value(&mut it).ok()?));
    let other = other.and_then(|it| rmp_serde::to_vec(&it).ok());
    other.is_some_and(|it| is_declared() && keeps::<T>(record, again, loss.key, &it))
}

/// Another value of the type of a boolean or a zero. A decimal's zero is text, and a duration's is a record.
fn other_than(blank: &Dynamic) -> Option<Dynamic> {
    match blank {
        Dynamic::Boolean(it) => Some((!it).into()),
        Dynamic::Integer(it) => (it.as_u64()? == 0).then(|| 1.into()),
        Dynamic::F32(_) | Dynamic::F64(_) => (blank.as_f64()?.to_bits() == 0).then(|| 1.0.into()),
        Dynamic::String(it) => {
            let decimals = it.as_str()?.strip_prefix('0')?.trim_end_matches('0');
            ["", "."].contains(&decimals).then(|| "1".into())
        }
        Dynamic::Map(fields) => {
            let others = fields.iter().map(|(name, it)| Some((name.clone(), other_than(it)?)));
            others.collect::<Option<_>>().map(Dynamic::Map)
        }
        _ => None,
    }
}

/// Whether a `T` keeps one more field, if a record of `encoded` is given that.
fn keeps<T: Serialize + DeserializeOwned>(
    record: &Record,
    encoded: &[u8],
    key: &[u8],
    field: &[u8],
) -> bool {
    /// A type, the name that `serde` gives it, its declared fields, and the added entry.
    type Question = (&'static str, &'static str, Vec<Vec<u8>>, Vec<u8>);
    static ANSWERS: RwLock<BTreeMap<Question, bool>> = RwLock::new(BTreeMap::new());
    let question = (record.owner, record.name, record.declared.clone(), [key, field].concat());
    if let Some(&answer) = ANSWERS.read().get(&question) {
        return answer;
    }
    let wider = record.widened(encoded, &[[key, field]]);
    let read = holding::without_holds(|| value::parse::<T>(&wider[..].into()));
    let again = read.and_then(|it| value::caught(|| value::pack(&it))).unwrap_or_default();
    // Another field may differ, as one with a nonce does.
    let is_elsewhere = |it: &Loss| matches!(it.change, Change::Replaced(_)) && it.key != key;
    let answer = again.len() > encoded.len()
        && comparison::losses(&wider, &again, &[]).iter().all(is_elsewhere);
    ANSWERS.write().insert(question, answer);
    answer
}
