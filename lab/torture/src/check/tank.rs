//! Checks the guarded additions to the depot's tank (P2). Each also takes the next number, which gives
//! their order. That order must fit real time, every sum, the guard and the copied variable.

use crate::clock::Nanos;
use crate::depot::BRIM;
use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::Record;

pub fn check(record: &Record, findings: &mut Findings) {
    if record.final_read.is_none() {
        return;
    }
    let pours = record.committed().filter_map(|call| match call.job {
        Job::Pour { amount, .. } => Some((call, amount)),
        _ => None,
    });
    let (mut made, declined): (Vec<_>, Vec<_>) = pours.partition(|(call, _)| call.saw().tallied);
    made.sort_by_key(|(call, _)| call.saw().counts.first());
    // Each content that the tank has had, with the longest time for which it may have had it.
    let mut states = Vec::new();
    let (mut units, mut since, mut copied) = (0, 0, None);
    for ((call, amount), nth) in made.into_iter().zip(1..) {
        findings.count("pours");
        states.push((units, since, call.known));
        let saw = call.saw();
        units += amount;
        // A killed task's hand has only the number.
        let fits = (saw.counts == [nth, units] || saw.counts == [nth])
            && (0..=BRIM).contains(&units)
            && since <= call.known
            && (saw.copied.is_none() || saw.copied >= copied);
        if !fits {
            let what =
                format!("pour {nth}, {call}, left {units} under {copied:?}, but saw {saw:?}");
            return findings.broke(Promise::P2, what);
        }
        (since, copied) = (call.start.max(since), saw.copied.max(copied));
    }
    states.push((units, since, Nanos::MAX));
    for (call, amount) in declined {
        findings.count("pours_declined");
        let begun = &states[..states.partition_point(|&(_, since, _)| since <= call.known)];
        let explains = |&(units, _, until): &(i64, Nanos, Nanos)| {
            call.start <= until && !(0..=BRIM).contains(&(units + amount))
        };
        if !begun.iter().rev().any(explains) {
            findings
                .broke(Promise::P2, format!("{call} retried, though its guard held throughout"));
        }
    }
}
