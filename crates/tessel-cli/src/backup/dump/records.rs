//! The records of a record map. A dump has each with its counts in their fields, and a host keeps
//! those counts in cells of their own.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tessel::Dynamic;
use tessel::binding::RecordLayout;
use tessel_wire::{Key, Value, VarId};
use tessel_worker::field_count;

use crate::inspector::entries_in;

/// The counts whose records have yet to be written. A table's counts come before its records.
#[derive(Default)]
pub struct Counts(HashMap<Key, i64>);

impl Counts {
    pub fn note(&mut self, key: Key, stored: i64) {
        self.0.extend(field_count(stored).map(|count| (key, count)));
    }

    /// A cell of `table`, with the counts of its records in their fields.
    pub fn join(&mut self, table: VarId, cell: &Value) -> Result<Value> {
        let mut pairs = Vec::new();
        for (key, mut record) in entries_in(cell) {
            for (index, field) in RecordLayout::pointers(&mut record) {
                let count = self.0.remove(&table.at(index));
                *field = count.with_context(|| format!("{table} has no count for {key}"))?.into();
            }
            pairs.push(Dynamic::Array(vec![key, record]));
        }
        let mut bytes = Vec::new();
        rmpv::encode::write_value(&mut bytes, &pairs.into())?;
        Ok(Value::new(&bytes, cell.refs().into()))
    }
}
