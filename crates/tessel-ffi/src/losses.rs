//! The comparison of a stored value with its rewrite, for a client that numbers its types of record.

use std::collections::BTreeSet;

use tessel::binding::{self, Change};
use tessel::{Dynamic, Error};

use crate::Arguments;

/// Takes the stored bytes, the rewritten bytes, and a list that has each record's start in those and then the
/// number of its type. Gives `[type, whether it is a rounding, what a write would do]` for the first loss of each
/// type. The losses that are in no record have the type nil, and it gives their first rounding and their first other.
pub(crate) fn of_types(mut arguments: Arguments) -> Result<Dynamic, Error> {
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
