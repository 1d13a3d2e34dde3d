//! Checks bags and queues against their sequential model (P1, P2).
//!
//! Items are unique, so a history fits the model if three things hold. Each item is taken exactly
//! once, and not before it was put. No item of a queue overtakes one that was certainly ahead of
//! it. Every count, including "empty", lies between the items that were certainly there and those
//! that may have been. A take counts from when its item's put began, however long it had waited.

use std::collections::{BTreeMap, HashMap};

use crate::clock::Nanos;
use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::{Call, Record};
use crate::world::{CAPACITY, CONTAINERS, is_bag, is_bounded};

/// An item's time in a container.
struct Stay<'a> {
    item: i64,
    put: &'a Call,
    take: &'a Call,
}

pub fn check(record: &Record, findings: &mut Findings) {
    // The last reading empties every container.
    if record.final_read.is_none() {
        return;
    }
    let puts = puts(record);
    for container in 0..CONTAINERS {
        let stays = stays(record, container, findings);
        if !is_bag(container) {
            check_order(container, &stays, findings);
        }
        check_counts(record, container, &stays, &puts, findings);
        for Stay { item, put, take } in stays {
            if take.saw().copied.is_some() && take.saw().copied < put.saw().copied {
                findings
                    .broke(Promise::P2, format!("{take} got {item}, put under a later setting"));
            }
        }
    }
}

/// The call that put each item, by container and item.
pub fn puts(record: &Record) -> HashMap<(usize, i64), &Call> {
    let mut puts = HashMap::new();
    for call in record.committed() {
        for container in 0..CONTAINERS {
            puts.extend(put_by(call, container).iter().map(|&item| ((container, item), call)));
        }
    }
    puts
}

/// The result is sorted by item, which is also the order in which one call put its items.
fn stays<'a>(record: &'a Record, container: usize, findings: &mut Findings) -> Vec<Stay<'a>> {
    let puts = record
        .committed()
        .flat_map(|call| put_by(call, container).iter().map(move |&item| (item, call)));
    let mut puts: BTreeMap<_, _> = puts.collect();
    let mut stays = Vec::new();
    for take in record.committed() {
        let Some((_, item)) = take.saw().taken.filter(|&(from, _)| from == container) else {
            continue;
        };
        findings.count("items_taken");
        match puts.remove(&item) {
            Some(put) if put.start <= take.known => stays.push(Stay { item, put, take }),
            _ => findings.broke(
                Promise::P2,
                format!("{take} got {item}, which was not in container {container}"),
            ),
        }
    }
    for (item, put) in puts {
        findings.broke(Promise::P1, format!("item {item} of {put} was lost"));
    }
    stays.sort_by_key(|stay| stay.item);
    stays
}

fn put_by(call: &Call, into: usize) -> &[i64] {
    match &call.job {
        Job::Put { container, items } if *container == into => items,
        Job::Take { pass_on: Some((container, item)), .. }
            if *container == into && call.saw().tallied =>
        {
            std::slice::from_ref(item)
        }
        Job::Send { container, id, .. } if *container == into => std::slice::from_ref(id),
        Job::TakeLater { outbox: Some(outbox), .. } if *outbox == into => {
            call.saw().taken.as_ref().map_or(&[], |(_, item)| std::slice::from_ref(item))
        }
        _ => &[],
    }
}

fn check_order(container: usize, stays: &[Stay], findings: &mut Findings) {
    let mut compare = |ahead: &Stay, behind: &Stay| {
        if behind.take.known < ahead.take.start {
            let what = format!("in queue {container}, {} overtook {}", behind.item, ahead.item);
            findings.broke(Promise::P2, what);
        }
    };
    for together in stays.chunk_by(|a, b| std::ptr::eq(a.put, b.put)) {
        for (place, ahead) in together.iter().enumerate() {
            together[place + 1..].iter().for_each(|behind| compare(ahead, behind));
        }
    }
    // Of the items that were present before a put began, only the one taken last needs to be
    // compared.
    let (mut by_start, mut by_end): (Vec<_>, Vec<_>) =
        stays.iter().map(|stay| (stay, stay)).unzip();
    by_start.sort_by_key(|stay| stay.put.start);
    by_end.sort_by_key(|stay| stay.put.known);
    let (mut earlier, mut slowest) = (by_end.into_iter().peekable(), None::<&Stay>);
    for behind in by_start {
        while let Some(ahead) = earlier.next_if(|ahead| ahead.put.known < behind.put.start) {
            slowest =
                slowest.filter(|slowest| slowest.take.start > ahead.take.start).or(Some(ahead));
        }
        slowest.inspect(|ahead| compare(ahead, behind));
    }
}

fn check_counts(
    record: &Record,
    container: usize,
    stays: &[Stay],
    puts: &HashMap<(usize, i64), &Call>,
    findings: &mut Findings,
) {
    let times = |of: fn(&Stay) -> Nanos| {
        let mut times: Vec<_> = stays.iter().map(of).collect();
        times.sort_unstable();
        move |before: Nanos| times.partition_point(|&at| at < before) as i64
    };
    let (maybe_put, surely_put) = (times(|stay| stay.put.start), times(|stay| stay.put.known));
    let (maybe_taken, surely_taken) =
        (times(|stay| stay.take.start), times(|stay| stay.take.known));
    let room = if is_bounded(container) { CAPACITY.cast_signed() } else { i64::MAX };
    for call in record.committed() {
        let Some(count) = count_by(call, container) else { continue };
        let put = call.saw().taken.and_then(|taken| puts.get(&taken));
        let start = put.map_or(call.start, |put| put.start.max(call.start));
        let least = (surely_put(start) - maybe_taken(call.known)).max(0);
        let most = (maybe_put(call.known) - surely_taken(start)).min(room);
        if !(least..=most).contains(&count) {
            let what = format!(
                "{call} found {count} items in container {container}, not {least} to {most}"
            );
            findings.broke(Promise::P2, what);
        }
    }
}

fn count_by(call: &Call, of: usize) -> Option<i64> {
    match &call.job {
        Job::Count { container } if *container == of => call.saw().counts.first().copied(),
        Job::Take { containers, .. } | Job::TakeLater { containers, .. } => {
            let source = call.saw().taken.map(|(container, _)| container);
            let mut passed_over =
                containers.iter().take_while(|&&container| Some(container) != source);
            passed_over.any(|&container| container == of).then_some(0)
        }
        _ => None,
    }
}
