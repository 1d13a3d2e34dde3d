//! The comparison of a stored value with its rewrite, as the clients need it.

use std::collections::BTreeSet;

use tessel::binding::{self, Change};
use tessel::{Dynamic, Error};

use crate::Arguments;

/// Takes the stored bytes, the rewritten bytes, and a list that has each record's start in those and then the
/// number of its type. Gives `[type, whether it is a rounding, what a write would do]` for the first loss of each
/// type. The losses that are in no record have the type nil, and it gives their first rounding and their first other.
pub fn of_types(mut arguments: Arguments) -> Result<Dynamic, Error> {
    let (stored, again) = (arguments.bytes()?, arguments.bytes()?);
    let (mut numbers, mut records) = (arguments.list()?, Vec::<(usize, u64)>::new());
    while let Some(start) = numbers.optional(Arguments::number)? {
        records.push((start, numbers.number()?));
    }
    records.sort_unstable();
    let mut starts = Vec::from_iter(records.iter().map(|it| it.0));
    starts.dedup();
    let (mut seen, mut found) = (BTreeSet::new(), Vec::new());
    for loss in binding::losses(&stored, &again, &starts) {
        let is_rounding = loss.change == Change::Rounded;
        let from = &records[records.partition_point(|it| Some(it.0) < loss.record)..];
        let types = from.iter().take_while(|it| Some(it.0) == loss.record).map(|it| Some(it.1));
        for owner in types.chain(loss.record.is_none().then_some(None)) {
            if seen.insert((owner, owner.is_none() && is_rounding)) {
                let owner = owner.map_or(Dynamic::Nil, Into::into);
                found.push(Dynamic::Array(vec![
                    owner,
                    is_rounding.into(),
                    loss.to_string().into(),
                ]));
            }
        }
    }
    Ok(Dynamic::Array(found))
}

/// Gives `[map, change, key, stored part, its replacement, what a write would do]` for each loss. The map is the
/// number of the innermost one in `again`, or nil. The change is `dropped` from that map, perhaps `moved` into it,
/// `removed` or `replaced`. `twin` encodes the value once more, and is called only if there is a loss.
pub fn in_maps(
    stored: &Dynamic,
    again: &Dynamic,
    twin: impl FnOnce() -> Option<Dynamic>,
) -> Vec<Dynamic> {
    if is_identical(stored, again) {
        return Vec::new();
    }
    let ((stored, _), (again, starts)) = (pack(stored), pack(again));
    let mut losses = binding::losses(&stored, &again, &starts);
    if losses.iter().any(|it| matches!(it.change, Change::Replaced(_))) {
        let twin = twin().map(|it| pack(&it).0).unwrap_or_default();
        binding::excuse_unsteady(&mut losses, &again, &twin);
    }
    let read = |mut bytes| rmpv::decode::read_value(&mut bytes).unwrap_or(Dynamic::Nil);
    let rows = losses.iter().map(|loss| {
        let map = loss.record.and_then(|start| starts.binary_search(&start).ok());
        let (change, new) = match loss.change {
            Change::Dropped(from) if Some(from) == loss.record => ("dropped", &[][..]),
            Change::Dropped(_) => ("moved", &[][..]),
            Change::Replaced(new) => ("replaced", new),
            Change::Removed | Change::Rounded => ("removed", loss.stored),
        };
        let [key, old, new] = [loss.key, loss.stored, new].map(read);
        let map = map.map_or(Dynamic::Nil, Into::into);
        Dynamic::Array(vec![map, change.into(), key, old, new, loss.to_string().into()])
    });
    rows.collect()
}

/// Unlike `==`, this tells 0.0 from -0.0.
fn is_identical(one: &Dynamic, other: &Dynamic) -> bool {
    match (one, other) {
        (Dynamic::F64(a), Dynamic::F64(b)) => a.to_bits() == b.to_bits(),
        (Dynamic::Array(a), Dynamic::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_identical(a, b))
        }
        (Dynamic::Map(a), Dynamic::Map(b)) => {
            a.len() == b.len()
                && a.iter()
                    .zip(b)
                    .all(|(a, b)| is_identical(&a.0, &b.0) && is_identical(&a.1, &b.1))
        }
        _ => one == other,
    }
}

/// A value's bytes, and where each of its maps starts in them.
fn pack(value: &Dynamic) -> (Vec<u8>, Vec<usize>) {
    fn add(value: &Dynamic, bytes: &mut Vec<u8>, starts: &mut Vec<usize>) {
        match value {
            Dynamic::Array(items) => {
                _ = rmp::encode::write_array_len(bytes, items.len() as u32);
                items.iter().for_each(|it| add(it, bytes, starts));
            }
            Dynamic::Map(entries) => {
                starts.push(bytes.len());
                _ = rmp::encode::write_map_len(bytes, entries.len() as u32);
                let parts = entries.iter().flat_map(|(key, value)| [key, value]);
                parts.for_each(|it| add(it, bytes, starts));
            }
            _ => _ = rmpv::encode::write_value(bytes, value),
        }
    }
    let (mut bytes, mut starts) = (Vec::new(), Vec::new());
    add(value, &mut bytes, &mut starts);
    (bytes, starts)
}
