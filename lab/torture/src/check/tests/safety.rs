//! Tests that each check of committed data rejects a record that violates it.

use super::*;

/// Reads some lists, and then appends to some.
fn listing(ms: Range<u64>, reads: &[(u64, &[i64])], appends: &[(u64, i64)]) -> Call {
    let steps = (reads.iter().map(|&(key, _)| Step { key, append: None }))
        .chain(appends.iter().map(|&(key, element)| Step { key, append: Some(element) }));
    let lists = reads.iter().map(|(_, list)| list.to_vec()).collect();
    ok(ms, Job::Lists(steps.collect()), Saw { lists, ..Saw::default() })
}

fn by_adya(calls: &[Call]) -> Vec<Promise> {
    broken(|findings| outside::adya(&history::of(&record(calls)), findings))
}

#[test]
fn adya_finds_stale_and_fractured_reads_and_write_skew() {
    let both = || listing(1..4, &[], &[(0, 1), (1, 2)]);
    let last = || listing(LAST, &[(0, &[1]), (1, &[2])], &[]);
    assert_eq!(by_adya(&[both(), listing(2..6, &[(0, &[])], &[]), last()]), []);
    assert_eq!(by_adya(&[both(), listing(5..6, &[(0, &[])], &[]), last()]), [P2]);
    assert_eq!(by_adya(&[both(), listing(2..3, &[(0, &[1]), (1, &[])], &[]), last()]), [P2]);
    let (left, right) =
        (listing(1..4, &[(1, &[])], &[(0, 1)]), listing(2..3, &[(0, &[])], &[(1, 2)]));
    assert_eq!(by_adya(&[left, right, last()]), [P2]);
}

#[test]
fn the_last_reading_holds_exactly_what_was_applied() {
    let judged = |fate: crate::record::Fate, first: &[i64], second: &[i64]| {
        let call = Call { fate, ..listing(1..2, &[], &[(0, 1), (0, 2), (1, 3)]) };
        let history = history::of(&record([call, listing(LAST, &[(0, first), (1, second)], &[])]));
        broken(|findings| lists::check(&history, Some(nanos(LAST).start), findings))
    };
    use crate::record::Fate::*;
    assert_eq!(judged(Ok, &[1, 2], &[3]), []);
    assert_eq!(judged(Unknown, &[1, 2], &[3]), []);
    assert_eq!(judged(Unknown, &[], &[]), []);
    assert_eq!(judged(Ok, &[], &[]), [P1], "lost");
    assert_eq!(judged(Unknown, &[1, 2], &[]), [P1], "partial");
    assert_eq!(judged(Ok, &[1, 2], &[3, 3]), [P1], "twice");
    assert_eq!(judged(Ok, &[2, 1], &[3]), [P2], "reordered");
    assert_eq!(judged(Ok, &[1, 2], &[3, 9]), [P2], "invented");
    assert_eq!(judged(Fail, &[1, 2], &[3]), [P3], "applied though it failed");

    let seen_then_gone = [listing(1..2, &[(0, &[1])], &[]), listing(LAST, &[(0, &[])], &[])];
    let history = history::of(&record(seen_then_gone));
    assert_eq!(broken(|findings| lists::check(&history, Some(nanos(LAST).start), findings)), [P1]);
}

#[test]
fn the_history_has_the_published_form() {
    let history = history::of(&record([listing(1..2, &[(7, &[1])], &[(7, 2)])]));
    let line = r#"{"process":0,"start_ns":1000000,"end_ns":2000000,"outcome":"ok","ops":[["r","k7",[1]],["append","k7",2]]}"#;
    assert_eq!(serde_json::to_string(&history[0]).unwrap(), line);
}

#[test]
fn a_tally_agrees_with_what_callers_were_told() {
    let judged = |told: Ending, answers: &[bool], tally: i64| {
        let call = ending(1..2, Job::Bump { long: false }, wrote(&[0]), told);
        let who = (call.process, call.task);
        let mut record = record([call]);
        record.final_read.as_mut().unwrap().tallies.insert(who, tally);
        record.resolutions.insert("id".into(), (3..).zip(answers.iter().copied()).collect());
        broken(|findings| fates::settle(&mut record, findings))
    };
    let (failed, doubt) = (|| Ending::Failed(String::new()), || Ending::InDoubt("id".into()));
    assert_eq!(judged(Ending::Ok, &[], 1), []);
    assert_eq!(judged(Ending::Ok, &[], 0), [P1]);
    assert_eq!(judged(Ending::Ok, &[], 2), [P3]);
    assert_eq!(judged(failed(), &[], 0), []);
    assert_eq!(judged(failed(), &[], 1), [P3]);
    assert_eq!(judged(Ending::Broken(String::new()), &[], 0), [P3]);
    assert_eq!(judged(doubt(), &[true, true], 1), []);
    assert_eq!(judged(doubt(), &[true], 0), [P1]);
    assert_eq!(judged(doubt(), &[false], 1), [P3]);
    assert_eq!(judged(doubt(), &[true, false], 1), [P3]);
}

#[test]
fn outcomes_may_not_grow_with_commits() {
    let allowed = fates::outcomes_allowed(600, 80);
    assert_eq!(broken(|findings| fates::check_outcomes(700, allowed, findings)), []);
    assert_eq!(broken(|findings| fates::check_outcomes(10_000, allowed, findings)), [P3]);
}

fn audit(ms: Range<u64>, balances: [i64; 3]) -> Call {
    let saw = Saw { balances: (0..).zip(balances).collect(), ..Saw::default() };
    ok(ms, Job::Audit { branch: 0, at_once: false }, saw)
}

#[test]
fn the_books_balance_in_every_attempt_and_at_the_end() {
    let judged = |calls: &[Call]| broken(|findings| bank::check(&record(calls), findings));
    let transfer = || ok(1..2, Job::Transfer { from: 0, to: 1, amount: 5 }, wrote(&[]));
    assert_eq!(judged(&[transfer(), audit(LAST, [95, 105, 100])]), []);
    assert_eq!(judged(&[transfer(), audit(LAST, [100, 100, 100])]), [P1]);
    assert_eq!(judged(&[audit(1..2, [-5, 205, 100])]), [P2]);
    let mut rerun = audit(1..2, [95, 100, 100]);
    rerun.attempts.extend(audit(1..2, [95, 105, 100]).attempts);
    assert_eq!(judged(&[rerun]), [P2]);
}

#[test]
fn each_bump_sees_the_one_before() {
    let judged = |first, second| {
        let bump = |ms, saw| ok(ms, Job::Bump { long: false }, wrote(&[saw]));
        broken(|findings| hot::check(&record([bump(1..2, first), bump(3..4, second)]), findings))
    };
    assert_eq!(judged(0, 1), []);
    assert_eq!(judged(0, 0), [P2]);
    assert_eq!(judged(1, 0), [P2]);
}

const BAG: usize = 0;
const QUEUE: usize = 1;
const BOUNDED: usize = 2;

fn put(ms: Range<u64>, container: usize, items: &[i64]) -> Call {
    ok(ms, Job::Put { container, items: items.into() }, wrote(&[]))
}

fn take(at: u64, container: usize, item: Option<i64>) -> Call {
    let saw = Saw { taken: item.map(|item| (container, item)), ..Saw::default() };
    ok(at..at + 1, Job::Take { containers: vec![container], wait: false, pass_on: None }, saw)
}

fn by_containers(calls: &[Call]) -> Vec<Promise> {
    broken(|findings| containers::check(&record(calls), findings))
}

#[test]
fn an_item_is_taken_exactly_once() {
    let (put, take) = (|| put(3..4, BAG, &[1]), |at| take(at, BAG, Some(1)));
    assert_eq!(by_containers(&[put(), take(5)]), []);
    assert_eq!(by_containers(&[put()]), [P1]);
    assert_eq!(by_containers(&[put(), take(5), take(7)]), [P2]);
    assert_eq!(by_containers(&[put(), take(1)]), [P2]);
}

#[test]
fn only_a_queue_must_keep_its_order() {
    let swapped = |container, puts: &[Call]| {
        by_containers(
            &[puts, &[take(10, container, Some(2)), take(20, container, Some(1))]].concat(),
        )
    };
    assert_eq!(swapped(BAG, &[put(1..2, BAG, &[1]), put(3..4, BAG, &[2])]), []);
    assert_eq!(swapped(QUEUE, &[put(1..4, QUEUE, &[1]), put(3..4, QUEUE, &[2])]), []);
    assert_eq!(swapped(QUEUE, &[put(1..2, QUEUE, &[1]), put(3..4, QUEUE, &[2])]), [P2]);
    assert_eq!(swapped(QUEUE, &[put(1..2, QUEUE, &[1, 2])]), [P2]);
}

#[test]
fn counts_and_emptiness_are_true() {
    let with = |container, items: &[i64], call: Call| {
        let takes = items.iter().map(|&item| take(10 * item as u64, container, Some(item)));
        by_containers(&[vec![put(1..3, container, items), call], takes.collect()].concat())
    };
    let count = |container, count| ok(4..5, Job::Count { container }, wrote(&[count]));
    assert_eq!(with(BAG, &[1], take(2, BAG, None)), []);
    assert_eq!(with(BAG, &[1], take(4, BAG, None)), [P2]);
    assert_eq!(with(BAG, &[1], count(BAG, 1)), []);
    assert_eq!(with(BAG, &[1], count(BAG, 2)), [P2]);
    assert_eq!(with(BOUNDED, &[1, 2, 3, 4, 5, 6, 7], count(BOUNDED, 7)), [P2]);
}
