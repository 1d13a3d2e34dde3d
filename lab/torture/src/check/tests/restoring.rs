//! The check of a restored cluster. Its backup is taken from 100 to 200 ms.

use super::*;
use crate::restore::{Contents, Restored};

fn appending(ms: Range<u64>, element: i64) -> Call {
    let steps = [0, 1].map(|key| Step { key, append: Some(element) });
    ok(ms, Job::Lists(steps.into()), Saw::default())
}

fn holding(first: &[i64], second: &[i64]) -> Contents {
    let lists = [(0, first.to_vec()), (1, second.to_vec())].into();
    Contents {
        lists,
        balances: vec![100; 3],
        tallies: [((1, 1), 1)].into(),
        left_at_timer_groups: vec![0],
    }
}

fn verdict(readings: Vec<Contents>) -> Vec<Promise> {
    let mut tallied = ok(10..20, Job::Bump { long: false }, wrote(&[0]));
    tallied.task = 1;
    let calls = [tallied, appending(10..20, 1), appending(150..160, 2), appending(300..310, 3)];
    let readings = readings.into_iter().map(|contents| ("later", contents)).collect();
    let restored = Some(Restored { span: nanos(100..200), readings });
    broken(|findings| restored::check(&Record { restored, ..record(calls) }, findings))
}

#[test]
fn a_call_that_overlaps_the_backup_may_be_in_it_or_not() {
    assert_eq!(verdict(vec![holding(&[1], &[1])]), []);
    assert_eq!(verdict(vec![holding(&[1, 2], &[1, 2])]), []);
}

#[test]
fn a_restore_that_loses_splits_or_invents_a_call_is_caught() {
    let sound = || holding(&[1], &[1]);
    for wrong in [
        holding(&[], &[]),
        holding(&[1, 2], &[1]),
        holding(&[1, 2, 3], &[1, 2, 3]),
        holding(&[1, 9], &[1]),
        Contents { balances: vec![100, 100, 99], ..sound() },
        Contents { left_at_timer_groups: vec![1], ..sound() },
        Contents { tallies: [].into(), ..sound() },
        Contents { tallies: [((1, 1), 2)].into(), ..sound() },
    ] {
        assert_eq!(verdict(vec![wrong.clone()]), [P1], "{wrong:?}");
        assert_eq!(verdict(vec![sound(), wrong]), [P1]);
    }
}
