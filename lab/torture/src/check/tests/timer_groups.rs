//! Tests that the check of timers and leases rejects each kind of violation.

use std::time::Duration;

use super::*;
use crate::timer_group::Effect::{self, *};
use crate::timer_group::{JobTry, TimerCall, TimerOp};

/// The effects come one after another.
fn judged(effects: &[Effect]) -> Vec<Promise> {
    let call = |(at, &effect): (u64, &Effect)| {
        let saw = Saw { effect: Some(effect), ..Saw::default() };
        ok(2 * at..2 * at + 1, Job::TimerGroup(TimerCall::clearing(0)[0]), saw)
    };
    let calls: Vec<_> = (0..).zip(effects).map(call).collect();
    broken(|findings| super::super::timer_groups::check(&record(calls), findings))
}

#[test]
fn an_item_is_received_or_cancelled_once() {
    assert_eq!(judged(&[Armed(1), Armed(2), Received(1), Cancelled(2)]), []);
    assert_eq!(judged(&[Armed(1)]), [P1]);
    assert_eq!(judged(&[Armed(1), Cancelled(1), Received(1)]), [P2]);
    assert_eq!(judged(&[Received(1)]), [P2]);
}

#[test]
fn a_job_ends_once_under_its_last_lease_or_after_its_last_try() {
    let [first, second, third, fourth] = [1, 2, 3, 4].map(|tries| JobTry { job: 1, tries });
    let after_claim = |rest: &[Effect]| judged(&[&[Submitted(1), Claimed(first)], rest].concat());
    assert_eq!(after_claim(&[Extended(first), Claimed(second), Lost(first), Finished(second)]), []);
    assert_eq!(after_claim(&[PutBack(first), Claimed(second), Claimed(third), DeadLetter(1)]), []);
    assert_eq!(after_claim(&[]), [P1]);
    let wrong: [&[Effect]; 7] = [
        &[Claimed(second), Finished(first), Finished(second)],
        &[Finished(first), Claimed(second)],
        &[Claimed(first), Finished(first)],
        &[Claimed(second), Claimed(third), Claimed(fourth), Finished(fourth)],
        &[DeadLetter(1)],
        &[Lost(first), Finished(first)],
        &[Claimed(second), Extended(first), Finished(second)],
    ];
    for effects in wrong {
        assert_eq!(after_claim(effects), [P2], "{effects:?}");
    }
}

#[test]
fn a_lease_is_never_early_and_a_delay_only_in_an_outage() {
    let [first, second] = [1, 2].map(|tries| JobTry { job: 1, tries });
    // Each call starts at the time that comes with it, and asks for 100 ms.
    let judged = |effects: &[(u64, Effect)], has_outage: bool| {
        let call = |&(at, effect): &(u64, Effect)| {
            let (timer_op, delay) = (TimerOp::Schedule { item: 1 }, Duration::from_millis(100));
            let job = Job::TimerGroup(TimerCall { timer_group: 0, timer_op, delay, side: 0 });
            ok(at..at + 1, job, Saw { effect: Some(effect), ..Saw::default() })
        };
        let outage = has_outage.then(|| Trouble { scope: Scope::Cluster, span: nanos(20..30) });
        let troubles = Some(Vec::from_iter(outage));
        let record = Record { troubles, ..record(Vec::from_iter(effects.iter().map(call))) };
        broken(|findings| super::super::timer_groups::check(&record, findings))
    };
    let job = |middle: &[(u64, Effect)], has_outage| {
        let start = [(0, Submitted(1)), (10, Claimed(first))];
        judged(&[&start, middle, &[(900, Finished(second))]].concat(), has_outage)
    };
    assert_eq!(job(&[(110, Claimed(second))], false), []);
    assert_eq!(job(&[(100, Claimed(second))], true), [P2]);
    assert_eq!(job(&[(100, Lost(first)), (200, Claimed(second))], true), [P2]);
    assert_eq!(job(&[(50, Extended(first)), (140, Claimed(second))], true), [P2]);
    assert_eq!(job(&[(50, PutBack(first)), (140, Claimed(second))], false), [P2]);
    for (at, has_outage, broken) in [(110, false, &[][..]), (100, false, &[P2]), (100, true, &[])] {
        assert_eq!(judged(&[(10, Armed(1)), (at, Received(1))], has_outage), broken);
    }
}
