//! The records of a record map. A dump has each with its counts in their fields, and a host keeps
//! those counts in cells of their own.

use std::collections::HashMap;

use anyhow::Result;
use tessel::Dynamic;
use tessel::binding::RecordLayout;
use tessel_wire::{Key, Value, VarId};
use tessel_worker::field_count;

use crate::inspector::entries_in;
use crate::output::{note, one_line};

/// The counts whose records have yet to be written. A table's counts come before its records.
#[derive(Default)]
pub struct Counts(HashMap<Key, i64>);

impl Counts {
    pub fn note(&mut self, key: Key, stored: i64) {
        self.0.extend(field_count(stored).map(|count| (key, count)));
    }

    /// A cell of `table`, with the counts of its record in their fields. It gives nothing, and says so, for a
    /// record whose counts a spread of release 0.3 has lost.
    pub fn join(&mut self, table: VarId, cell: &Value) -> Result<Option<Value>> {
        let mut pairs = Vec::new();
        for (key, mut record) in entries_in(cell) {
            let mut is_whole = true;
            for (index, field) in RecordLayout::pointers(&mut record) {
                *field = self.0.remove(&table.at(index)).map_or(Dynamic::Nil, Dynamic::from);
                is_whole &= !field.is_nil();
            }
            if !is_whole {
                let what =
                    format!("{table} has no count for {key}, so the dump leaves out {record}");
                note(one_line(&what));
                return Ok(None);
            }
            pairs.push(Dynamic::Array(vec![key, record]));
        }
        let mut bytes = Vec::new();
        rmpv::encode::write_value(&mut bytes, &pairs.into())?;
        Ok(Some(Value::new(&bytes, cell.refs().into())))
    }
}

#[test]
fn a_record_that_has_lost_its_count_is_left_out() {
    let (table, index) =
        (VarId::root(tessel_wire::HostId(1)), tessel_wire::Shape::FIELD_COUNTS.start);
    let cell = |count: &[u8]| Value::from(&[b"\x91\x92\x01\x81\xa1n", count].concat()[..]);
    let (mut counts, stored) =
        (Counts::default(), cell(&[&b"\xd7C"[..], &index.to_be_bytes()].concat()));
    assert_eq!(counts.join(table, &stored).unwrap(), None);
    counts.note(table.at(index), 8);
    assert_eq!(counts.join(table, &stored).unwrap(), Some(cell(&[7])));
}
