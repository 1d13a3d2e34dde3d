//! Checks the final contents of the lists. This covers what `adya` does not look for: invented
//! elements, and a transaction's own appends out of order.

use std::collections::{BTreeMap, HashMap};

use super::history::{Entry, Op};
use crate::clock::Nanos;
use crate::findings::{Findings, Promise};
use crate::record::Fate;

pub fn check(history: &[Entry], final_read: Option<Nanos>, findings: &mut Findings) {
    let Some(final_read) = final_read else { return };
    let last_reads = history.iter().filter(|entry| entry.start_ns >= final_read).flat_map(reads);
    let last: BTreeMap<u64, &[i64]> = last_reads.collect();
    let mut places = HashMap::new();
    for (&key, list) in &last {
        for (place, &element) in list.iter().enumerate() {
            if places.insert((key, element), place).is_some() {
                findings.broke(Promise::P1, format!("{element} was appended to k{key} twice"));
            }
        }
    }
    for entry in history {
        for (key, list) in reads(entry) {
            if !last.get(&key).is_some_and(|last| last.starts_with(list)) {
                let what =
                    format!("k{key} was read as {list:?}, but ended as {:?}", last.get(&key));
                findings.broke(Promise::P1, what);
            }
        }
        let found: Vec<_> =
            appends(entry).map(|append| (append.0, places.remove(&append))).collect();
        if let Some((promise, what)) = fault_in(entry.outcome, &found) {
            findings.broke(promise, format!("{what}: {entry:?}"));
        }
    }
    for (key, element) in places.into_keys() {
        findings.broke(Promise::P2, format!("k{key} holds {element}, which no one appended"));
    }
}

/// `found` has the key of each of a call's appends, and its place in that list if it is there.
fn fault_in(outcome: Fate, found: &[(u64, Option<usize>)]) -> Option<(Promise, &'static str)> {
    let applied = found.iter().filter(|(_, place)| place.is_some()).count();
    let mut latest = HashMap::new();
    let mut placed = found.iter().filter_map(|&(key, place)| Some((key, place?)));
    let adjacent =
        placed.all(|(key, place)| latest.insert(key, place).is_none_or(|at| at + 1 == place));
    match outcome {
        Fate::Fail if applied > 0 => Some((Promise::P3, "a failed call was applied")),
        _ if applied > 0 && applied < found.len() => {
            Some((Promise::P1, "a call was partly applied"))
        }
        Fate::Ok if applied < found.len() => Some((Promise::P1, "an acknowledged call was lost")),
        _ if !adjacent => Some((Promise::P2, "a call's own appends are apart or out of order")),
        _ => None,
    }
}

fn reads(entry: &Entry) -> impl Iterator<Item = (u64, &[i64])> {
    entry.ops.iter().filter_map(|op| match op {
        Op::Read(key, Some(list)) => Some((*key, &list[..])),
        _ => None,
    })
}

fn appends(entry: &Entry) -> impl Iterator<Item = (u64, i64)> {
    entry.ops.iter().filter_map(|op| match *op {
        Op::Append(key, element) => Some((key, element)),
        Op::Read(..) => None,
    })
}
