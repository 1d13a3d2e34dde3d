//! A counter that is frozen while transactions use it.

use super::*;

fn record(writes: u64, is_deleted: bool) -> Write {
    let mut lists = [vec![COUNT.var], Vec::new()];
    lists.rotate_left(is_deleted.into());
    let [frozen, deleted] = lists;
    Write::Set(
        Freeze::key(HOST),
        Freeze { frozen, token: 1, writes, deleted, forward: None }.to_value(),
    )
}

fn freeze(b: &mut Bench) {
    b.prepare(10, record(1, false));
    b.decide(10);
}

fn has_accepted(b: &Bench, n: u64) -> bool {
    b.speculative.state().outcome(id(n)).is_some()
}

/// `goes_wrong` must hold only when the rule is off.
fn needs(rule: tessel_base::Rule, goes_wrong: impl Fn() -> bool) {
    assert_eq!([goes_wrong(), rule.broken_in(&goes_wrong)], [false, true]);
}

#[test]
fn a_frozen_variable_takes_no_write() {
    needs(rules::FrozenVariablesRefuse, || {
        let b = &mut Bench::new();
        freeze(b);
        b.prepare(20, Write::Add(COUNT, 1));
        has_accepted(b, 20)
    });
}

#[test]
fn a_freeze_is_not_renewed_while_an_earlier_write_is_undecided() {
    needs(rules::FreezesAwaitIntents, || {
        let b = &mut Bench::new();
        b.prepare(5, Write::Add(COUNT, 1));
        freeze(b);
        b.prepare(20, record(2, false));
        has_accepted(b, 20)
    });
}

#[test]
fn a_frozen_variable_is_read_until_it_may_have_been_deleted() {
    needs(rules::ReadsAwaitDeletion, || {
        let b = &mut Bench::new();
        freeze(b);
        b.ask(15, COUNT, Want::Exact, Lock::None);
        assert_eq!(b.count_read_by(15), Some(&Found::Count(0)));
        b.prepare(20, record(2, true));
        b.ask(25, COUNT, Want::Exact, Lock::None);
        b.decide(20);
        b.count_read_by(25) != Some(&Found::Missing)
    });
}

#[test]
fn no_answer_holds_from_before_the_records_last_write() {
    let b = &mut Bench::new();
    freeze(b);
    assert_eq!(start_of_an_answer(b), Timestamp(10));
}

#[test]
fn nor_from_before_a_write_that_is_undecided_here() {
    let b = &mut Bench::new();
    b.prepare(10, record(1, true));
    assert_eq!(start_of_an_answer(b), Timestamp(10));
}

fn start_of_an_answer(b: &mut Bench) -> Timestamp {
    b.ask(15, VALUE, Want::Exact, Lock::None);
    let Some(Reply::Answer(Answer::Read { seen, .. })) = b.reply(15) else { panic!("no answer") };
    seen[0].since
}

#[test]
fn a_rerun_waits_until_the_freeze_of_a_dead_mover_has_lapsed() {
    let b = &mut Bench::new();
    freeze(b);
    b.wait_ms(4800);
    b.ask(15, COUNT, Want::Exact, Lock::Shared);
    assert!(b.reply(15).is_none() && b.has_said_stuck());
    b.wait_ms(300);
    assert_eq!(b.count_read_by(15), Some(&Found::Count(0)));
    assert!(b.speculative.state().version(Freeze::key(HOST)) > Timestamp(10));
}
