//! Entries of a map that expire. Since format 0.3.
//!
//! A table's cell holds a MessagePack array of entries, which nearly always has one. If that entry expires,
//! the array's length is written in a longer form than any encoder chooses, and a [`Schedule`] follows the
//! array. So a reader that knows nothing of expiry reads the entry as usual, and any write that replaces
//! the entry ends its expiry.

use crate::timer::HEADER_BYTES;
use crate::{Schedule, Value};

/// The two ways to begin an array of one.
const LASTING: &[u8] = &[0x91];
const EXPIRING: &[u8] = &[0xdc, 0, 1];

/// The [digest](crate::worker::Parked::digest) of a parked call that has read an entry, but not its expiry.
pub const UNSEEN: Option<u64> = Some(u64::MAX - 1);

/// Whether two cells hold the same entry, whatever their expiries.
pub fn have_same_entry(a: &Value, b: &Value) -> bool {
    split(a.bytes()).zip(split(b.bytes())).is_some_and(|(a, b)| a.0 == b.0) && a.refs() == b.refs()
}

/// The key and value of a cell that holds exactly one entry, and when that expires.
#[inline]
pub fn split(cell: &[u8]) -> Option<(&[u8], Option<Schedule>)> {
    if let Some(entry) = cell.strip_prefix(LASTING) {
        return Some((entry, None));
    }
    let (entry, header) = cell.strip_prefix(EXPIRING)?.split_last_chunk::<HEADER_BYTES>()?;
    Some((entry, Some(Schedule::read(header)?)))
}

/// How many entries a table's cell holds.
pub fn count_entries(cell: &Value) -> i64 {
    rmp::decode::read_array_len(&mut cell.bytes()).unwrap_or(0).into()
}

/// When the entry in `cell` expires, if it does.
#[inline]
pub fn of(cell: &Value) -> Option<Schedule> {
    split(cell.bytes())?.1
}

/// The same cell with another expiry, or with none. Returns `None` unless it holds exactly one entry.
pub fn with(cell: &Value, expiry: Option<Schedule>) -> Option<Value> {
    let (entry, _) = split(cell.bytes())?;
    let bytes = match expiry {
        Some(schedule) => [EXPIRING, entry, &schedule.to_bytes()].concat(),
        None => [LASTING, entry].concat(),
    };
    Some(Value::new(&bytes, cell.refs().into()))
}

#[test]
fn an_entry_reads_the_same_with_an_expiry() {
    let schedule = Schedule::At(crate::WallTime(7));
    let entries = vec![("key".to_owned(), String::from_utf8(schedule.to_bytes()).unwrap())];
    let lasting = Value::from(&rmp_serde::to_vec(&entries).unwrap()[..]);
    let expiring = with(&lasting, Some(schedule)).unwrap();
    assert_eq!((of(&lasting), of(&expiring)), (None, Some(schedule)));
    assert_eq!(rmp_serde::from_slice::<Vec<(String, String)>>(expiring.bytes()).unwrap(), entries);
    assert_eq!((with(&expiring, None), with(&Value::default(), None)), (Some(lasting), None));
}
