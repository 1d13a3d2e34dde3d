//! Tests that the checks of operations that hosts run reject a record that violates them.

use super::*;
use crate::depot::{Got, Hand, ID_STEP, OUTBOXES, RUSH};

const ROUTINE: usize = 10;
const PLAIN: i64 = ID_STEP + ROUTINE as i64;
const URGENT: i64 = ID_STEP + RUSH as i64;

fn got(number: i64) -> Vec<Got> {
    vec![Got { number, tries: None }]
}

fn send(ms: Range<u64>, id: i64) -> Call {
    let job = Job::Send { container: (id % ID_STEP) as usize, id, label: None };
    ok(ms, job, Saw { copied: Some(1), ..wrote(&[]) })
}

fn take_from(ms: Range<u64>, containers: &[usize], id: i64, outbox: Option<usize>) -> Call {
    let job = Job::TakeLater { containers: containers.into(), wait: true, hand: 0, outbox };
    Call { got: Some(got(id)), ..ok(ms, job, Saw { parked: true, ..wrote(&[]) }) }
}

fn take(ms: Range<u64>, id: i64) -> Call {
    take_from(ms, &[RUSH, ROUTINE], id, None)
}

fn settled(calls: &[Call]) -> Record {
    let mut record = record(calls);
    results::settle(&mut record, &mut Findings::default());
    record
}

fn in_containers(calls: &[Call]) -> Vec<Promise> {
    broken(|findings| containers::check(&settled(calls), findings))
}

#[test]
fn a_result_is_the_same_wherever_it_is_learnt() {
    let judged = |own: Option<Vec<Got>>, told: i64, stored: i64| {
        let mut call = Call { got: own, ..take(1..2, PLAIN) };
        call.returned = Some((2, Ending::InDoubt("doubt".into())));
        let hand = Hand { process: 1, task: call.task, place: 0, is_for_items: true };
        let mut record = record([call]);
        record.told.insert("doubt".into(), vec![got(told)]);
        record.final_read.as_mut().unwrap().hands.insert(hand, stored);
        broken(|findings| results::settle(&mut record, findings))
    };
    assert_eq!(judged(Some(got(PLAIN)), PLAIN, PLAIN), []);
    assert_eq!(judged(None, PLAIN, PLAIN), [], "its process was killed");
    assert_eq!(judged(Some(got(PLAIN)), URGENT, PLAIN), [P3]);
    assert_eq!(judged(Some(got(PLAIN)), PLAIN, URGENT), [P1]);
    assert!(judged(Some(Vec::new()), PLAIN, PLAIN).contains(&P3), "its caller was not told");
}

#[test]
fn a_hand_and_a_label_hold_what_was_stored() {
    let judged = |saw| {
        let mut record = record([ok(1..2, Job::Unpack { hand: 0 }, saw)]);
        broken(|findings| results::settle(&mut record, findings))
    };
    assert_eq!(judged(Saw { labels: vec![(1, 1)], ..wrote(&[]) }), []);
    assert_eq!(judged(Saw { labels: vec![(1, 2)], ..wrote(&[]) }), [P5]);
    assert_eq!(judged(wrote(&[PLAIN])), [P1]);
}

#[test]
fn a_claim_that_stood_passes_over_no_rush_item() {
    let judged = |routine_sent| {
        let sends = [send(10..11, URGENT), send(routine_sent..21, PLAIN)];
        in_containers(&[sends, [take(1..22, PLAIN), take(30..31, URGENT)]].concat())
    };
    assert_eq!(judged(9), []);
    assert_eq!(judged(20), [P2]);
}

#[test]
fn a_moved_item_arrives_and_its_taker_has_no_older_setting_than_its_sender() {
    let moved = [send(1..2, PLAIN), take_from(3..4, &[ROUTINE], PLAIN, Some(OUTBOXES[0]))];
    assert_eq!(in_containers(&moved), [P1]);
    assert_eq!(
        in_containers(&[&moved[..], &[take_from(5..6, &OUTBOXES[..1], PLAIN, None)]].concat()),
        []
    );
    for (copied, verdict) in [(1, &[][..]), (0, &[P2])] {
        let mut take = take(0..4, PLAIN);
        take.attempts[0].saw.copied = Some(copied);
        assert_eq!(in_containers(&[send(1..2, PLAIN), take]), verdict);
    }
}

#[test]
fn a_copy_is_never_stale() {
    let judged = |seen| {
        let under = |copied| Saw { copied: Some(copied), ..wrote(&[]) };
        let calls =
            [ok(1..2, Job::Recopy, under(0)), ok(3..4, Job::Unpack { hand: 0 }, under(seen))];
        broken(|findings| setting::check(&record(calls), findings))
    };
    assert_eq!(judged(1), []);
    assert_eq!(judged(0), [P2]);
}

#[test]
fn guarded_additions_fit_one_order() {
    let pour = |ms, amount, counts: &[i64]| {
        let saw = Saw { tallied: !counts.is_empty(), ..wrote(counts) };
        ok(ms, Job::Pour { amount, wait: false, hand: None }, saw)
    };
    let after_six =
        |call| broken(|findings| tank::check(&record([pour(3..4, 6, &[1, 6]), call]), findings));
    assert_eq!(after_six(pour(5..6, 4, &[2, 10])), []);
    assert_eq!(after_six(pour(5..6, 5, &[])), []);
    assert_eq!(after_six(pour(5..6, 4, &[1, 4])), [P2], "a lost update");
    assert_eq!(after_six(pour(5..6, 5, &[2, 11])), [P2], "past the guard");
    assert_eq!(after_six(pour(1..2, 4, &[2, 10])), [P2], "against real time");
    assert_eq!(after_six(pour(5..6, -4, &[])), [P2], "a needless retry");
}

#[test]
fn a_claim_does_not_stand_beside_an_item() {
    let judged = |calls: &[Call]| {
        let record = settled(calls);
        let health = Health::of(&record).unwrap();
        broken(|findings| {
            wakes::check_delays(&record, &health, findings);
            progress::check(&record, &health, findings);
        })
    };
    assert_eq!(judged(&[take(1..5_100, PLAIN), send(5_000..5_001, PLAIN)]), []);
    assert_eq!(judged(&[take(1..9_000, PLAIN), send(5_000..5_001, PLAIN)]), [P4, P6]);
    let mut woken = take(1..6_200, PLAIN);
    woken.attempts.push(attempt(6_100..6_100, Reason::Woken, woken.saw().clone()));
    assert_eq!(judged(&[woken, send(5_000..5_001, PLAIN)]), [P4]);
    assert_eq!(judged(&[send(1..2, PLAIN), take(3..4_000, PLAIN)]), [P6]);
    let mut restless = take(1..2, PLAIN);
    let again = Attempt { reason: Reason::Conflict, ..restless.attempts[0].clone() };
    restless.attempts.extend(vec![again; 20]);
    assert_eq!(judged(&[restless]), [P6]);
}
