//! Tests that each check of an overloaded run rejects a record that violates it.

use super::timing::{raise, timed, waiter};
use super::*;
use crate::flood::FloodRecord;
use crate::flood::output::Tick;

const OVERLOAD: Range<u64> = 3_000..40_000;

/// A flood with 4,000 open calls. It commits 1,000 a second, except for `commits` in each tick of
/// `slow`.
fn flood(slow: Range<u64>, commits: u64) -> FloodRecord {
    let tick = |ms| {
        let commits = if slow.contains(&ms) { commits } else { 100 };
        Tick { start: ms * MILLISECOND, commits, open: 4_000, ..Tick::default() }
    };
    FloodRecord {
        ticks: (0..OVERLOAD.end).step_by(100).map(tick).collect(),
        baseline: nanos(0..OVERLOAD.start),
        overload: nanos(OVERLOAD),
        drained: OVERLOAD.end * MILLISECOND,
    }
}

fn steady() -> FloodRecord {
    flood(0..0, 0)
}

fn judged(flood: &FloodRecord, trouble: Option<(Scope, Range<u64>)>) -> Vec<Promise> {
    let troubles = trouble.map(|(scope, ms)| Trouble { scope, span: nanos(ms) });
    let record = Record { troubles: Some(Vec::from_iter(troubles)), ..Record::default() };
    broken(|findings| overload::check(flood, &Health::of(&record).unwrap(), findings))
}

#[test]
fn overload_never_halves_the_rate_for_long() {
    assert_eq!(judged(&flood(20_000..40_000, 50), None), []);
    assert_eq!(judged(&flood(20_000..30_000, 49), None), [P6]);
    assert_eq!(judged(&flood(20_000..25_000, 10), None), [], "not for long");
    let fault = Some((Scope::Failover, 22_000..28_000));
    assert_eq!(judged(&flood(20_000..30_000, 10), fault.clone()), []);
    assert_eq!(judged(&flood(17_000..33_000, 10), fault), [P6], "on both sides of a fault");
}

#[test]
fn only_the_loss_of_a_majority_stops_a_flood() {
    assert_eq!(judged(&flood(20_000..22_000, 0), None), []);
    let stopped = flood(20_000..22_100, 0);
    assert_eq!(judged(&stopped, Some((Scope::Failover, 20_000..23_000))), [P6]);
    assert_eq!(judged(&stopped, Some((Scope::Cluster, 20_000..21_000))), []);
}

#[test]
fn overload_fails_no_call() {
    let mut flood = steady();
    flood.ticks[200].failed_since = Some(16_000 * MILLISECOND);
    assert_eq!(judged(&flood, Some((Scope::Failover, 15_000..16_001))), []);
    assert_eq!(judged(&flood, Some((Scope::Failover, 15_000..16_000))), [P6]);
}

#[test]
fn overload_ends_when_the_load_does() {
    let drained = |ms| FloodRecord { drained: (OVERLOAD.end + ms) * MILLISECOND, ..steady() };
    assert_eq!(judged(&drained(18_000), None), []);
    assert_eq!(judged(&drained(18_001), None), [P6]);
}

#[test]
fn a_flood_that_overloads_nothing_proves_nothing() {
    let mut light = steady();
    light.ticks.iter_mut().for_each(|tick| tick.open = 2_999);
    assert_eq!(judged(&light, None), [Run]);
    assert_eq!(judged(&flood(0..3_000, 0), None), [Run]);
    assert_eq!(judged(&steady(), Some((Scope::Failover, OVERLOAD))), [Run]);
}

#[test]
fn under_overload_only_the_workers_own_wait_for_a_core_explains_a_late_wakeup() {
    let judged = |process, without_core: Range<u64>| {
        let mut record = record([raise(), waiter(1_400, 1)]);
        (record.flood, record.stalls) = (Some(steady()), vec![nanos(0..2_000)]);
        record.without_core.insert(process, vec![nanos(without_core)]);
        timed(&record)
    };
    assert_eq!(judged(1, 500..800), (vec![], 1));
    assert_eq!(judged(1, 500..799), (vec![P4], 0));
    assert_eq!(judged(2, 500..800), (vec![P4], 0));
}

#[test]
fn under_overload_no_stall_explains_a_slow_call() {
    let (flood, stalls) = (Some(steady()), vec![nanos(0..2_000)]);
    let slow = super::timing::bump(0..2_001);
    assert_eq!(timed(&Record { flood, stalls, ..record([slow]) }), (vec![P6], 0));
}
