//! Finding the record and the field that a count belongs to. A count's index is a hash of the two, so
//! it can only be recognised among the pointers of a record.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::inspect::Inspect;
use tessel_wire::pointers::POINTER;
use tessel_wire::{Key, Shape, Value};

use crate::inspector::{self, Inspector, entries_in, entry_step};
use crate::json::to_json;
use crate::path::Step;
use crate::top::Summaries;

/// A host knows the records only of its busy counts. For any other, this many of a table's records are looked at.
const SCANNED_RECORDS: usize = 8192;
const PAGE: Inspect = Inspect { cells: 1024, only_referring: false };

/// For each of `counts` whose record is found, the steps from its map to its field.
pub fn find(
    inspector: &mut Inspector,
    counts: &[Key],
    summaries: &Summaries,
) -> BTreeMap<Key, [Step; 2]> {
    let mut found = BTreeMap::new();
    let record = |&count: &Key| Some((count.var.at(summaries.record_of(count)?), inspector::VALUE));
    let mut asks = Vec::from_iter(counts.iter().filter_map(record));
    let unknown = counts.iter().filter(|&&count| summaries.record_of(count).is_none());
    let tables = BTreeSet::from_iter(unknown.map(|count| count.var));
    asks.extend(tables.into_iter().map(|table| (table.at(Shape::FIELD_COUNTS.end), PAGE)));
    let mut scanned = BTreeMap::new();
    while !asks.is_empty() {
        let answers = inspector.inspect(&asks);
        for ((start, ask), page) in std::mem::take(&mut asks).into_iter().zip(answers) {
            let (table, Some(page)) = (start.var, page) else { continue };
            let fields = page.values.iter().flat_map(|(index, cell)| fields_in(*index, cell));
            found.extend(
                fields.map(|(at, steps)| (table.at(at), steps)).filter(|it| counts.contains(&it.0)),
            );
            let scanned: &mut usize = scanned.entry(table).or_default();
            *scanned += page.values.len().max(1);
            let is_wanted = counts.iter().any(|it| it.var == table && !found.contains_key(it));
            let goes_on = ask == PAGE && is_wanted && *scanned < SCANNED_RECORDS;
            asks.extend(page.next.filter(|_| goes_on).map(|next| (table.at(next), PAGE)));
        }
    }
    found
}

/// The counter fields of the records in one cell, each with the index of its count.
fn fields_in(index: u64, cell: &Value) -> Vec<(u64, [Step; 2])> {
    let mut fields = Vec::new();
    for (key, record) in entries_in(cell) {
        for (name, field) in record.as_map().into_iter().flatten() {
            if let Some((POINTER, pointer)) = field.as_ext()
                && let Ok(pointer) = pointer.try_into()
            {
                let steps = [entry_step(&key, index), Step::Key(to_json(name))];
                fields.push((u64::from_be_bytes(pointer), steps));
            }
        }
    }
    fields
}
