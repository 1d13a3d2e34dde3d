//! Tests that the check of timers and leases rejects each kind of violation.

use super::*;
use crate::timer_group::Effect::{self, *};
use crate::timer_group::{JobTry, TimerCall};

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
