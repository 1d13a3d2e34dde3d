//! The **pointers** of a stored record. Each stands for a counter field, and holds the index of its count.

use crate::Value;
use crate::fields::skip;

/// The MessagePack extension type of a pointer: `C`.
pub const POINTER: i8 = 67;
/// What comes before the eight bytes of the index.
const START: [u8; 2] = [0xd7, POINTER as u8];
const POINTER_BYTES: usize = START.len() + size_of::<u64>();

/// Where each pointer of the record in `cell` starts, and the index that it holds.
pub fn pointers_in(cell: &Value) -> impl Iterator<Item = (usize, u64)> {
    let mut rest = cell.bytes();
    let fields = enter_record(&mut rest).unwrap_or(0);
    let next_field = move |_| {
        skip(&mut rest)?;
        let Some((index, after)) = rest.strip_prefix(&START).and_then(<[u8]>::split_first_chunk)
        else {
            return skip(&mut rest).map(|()| None);
        };
        let at = cell.bytes().len() - std::mem::replace(&mut rest, after).len();
        Some(Some((at, u64::from_be_bytes(*index))))
    };
    (0..fields).map_while(next_field).flatten()
}

/// Moves from the start of a cell to the first field of its record, and returns how many fields that has.
fn enter_record(rest: &mut &[u8]) -> Option<u32> {
    let lengths = [(); 2].map(|()| rmp::decode::read_array_len(rest).ok());
    (lengths == [Some(1), Some(2)]).then(|| skip(rest))??;
    rmp::decode::read_map_len(rest).ok()
}

/// The same cell, with the count that `count_at` gives in place of each pointer.
pub fn with_counts(cell: &Value, count_at: impl Fn(u64) -> Option<i64>) -> Value {
    let (mut bytes, mut copied) = (Vec::with_capacity(cell.bytes().len()), 0);
    for (at, count) in pointers_in(cell).filter_map(|(at, index)| Some((at, count_at(index)?))) {
        bytes.extend(&cell.bytes()[copied..at]);
        rmp::encode::write_sint(&mut bytes, count).expect("a vector has room");
        copied = at + POINTER_BYTES;
    }
    bytes.extend(&cell.bytes()[copied..]);
    Value::new(&bytes, cell.refs().into())
}

/// The count of a field whose cell holds `stored`, if its record exists.
pub fn field_count(stored: i64) -> Option<i64> {
    (stored > 0).then(|| stored - 1)
}

#[test]
fn only_the_fields_of_the_record_itself_are_pointers() {
    let pointer = |index: u64| [&START[..], &index.to_be_bytes()].concat();
    let cell = |count: &[u8]| {
        let (key, nested) = (pointer(1), pointer(2));
        [b"\x91\x92", &key[..], b"\x83\xa1a\x91", &nested, b"\xa1b", count, b"\xa1c\xc3"].concat()
    };
    let stored = cell(&pointer(3));
    let filled = with_counts(&stored[..].into(), |index| Some(index as i64 * 100));
    assert_eq!(filled.bytes(), cell(b"\xcd\x01\x2c"));
    for end in 0..stored.len() - 3 {
        assert_eq!(pointers_in(&stored[..end].into()).count(), 0);
    }
}
