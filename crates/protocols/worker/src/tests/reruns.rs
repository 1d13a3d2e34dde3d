//! Locks, prefetching and parking.

use super::*;

const CONFLICT: Response = Response::Refused(Refusal::Conflict);
const TURN: (Found, u64) = (Found::Lock, 0);

#[test]
fn a_rerun_gets_its_reads_and_turns_in_one_round_and_shares_fewer_as_it_keeps_losing() {
    let mut s = start!(async |tx| {
        tx.read(X).await?;
        tx.write(X, tx.read(Y).await?)?;
        tx.add(Z, 1)
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.serve(Y, Want::Exact, text("y", 5, 10));
    let (shared, sole) = ((Lock::Shared, Access::CHANGE), (Lock::Exclusive, Access::WRITE));
    for attempt in 2..=12 {
        let (lock, access) = if attempt < 12 { shared } else { sole };
        s.parts();
        s.respond(CONFLICT);
        let x = ask(X, Want::Exact, if attempt < 7 { Lock::Batch } else { Lock::Exclusive });
        let y = ask(Y, Want::Exact, Lock::Shared);
        assert_eq!(s.asks(), [x, ask(Z, Want::Lock(access), lock), y]);
        s.answer([found([(Found::Value(value("x")), 5), TURN], 10), text("y", 5, 10)]);
    }
    s.parts();
    s.respond(Response::Committed(Timestamp(20)));
    assert_eq!(s.outcome().attempts, 12);
    s.assert_silent();
}

#[test]
fn a_move_that_keeps_losing_takes_for_itself_the_count_that_it_takes_from() {
    let mut s = start!(async |tx| {
        tx.take(X, 1).await?;
        tx.add(Z, 1)
    });
    let enough = Want::Within(Bounds { min: 1, ..Bounds::ANY });
    s.serve(X, enough.clone(), found([(Found::Within, 5)], 10));
    for attempt in 2..=8 {
        s.parts();
        s.respond(CONFLICT);
        let from = ask(X, enough.clone(), if attempt < 8 { Lock::Shared } else { Lock::Exclusive });
        assert_eq!(s.asks(), [from, ask(Z, Want::Lock(Access::CHANGE), Lock::Shared)]);
        s.answer([found([(Found::Within, 5), TURN], 10)]);
    }
}

#[test]
fn a_rerun_that_changes_another_key_gets_its_lock_before_committing() {
    let mut s = start!(async |tx| match tx.reason() {
        Reason::First => tx.write(X, value("x")),
        _ => tx.put(Items::Queue(Y.var), value("y")),
    });
    s.parts();
    s.respond(CONFLICT);
    assert_eq!(s.asks(), [ask(X, Want::Lock(Access::WRITE), Lock::Exclusive)]);
    s.answer([found([TURN], 10)]);
    assert_eq!(s.asks(), [ask(Y, Want::Lock(Access::PUSH), Lock::Shared)]);
    s.answer([found([TURN], 10)]);
    assert_eq!(s.parts().len(), 1);
}

async fn reads_less_when_woken(tx: &Tx) -> Result<(), Stop> {
    tx.read_many(if tx.reason() == Reason::Woken { &[X] } else { &[X, Y] }).await?;
    Err(tx.retry())
}

fn park<T>(s: &mut Script<T>) -> Park {
    let Request::Park(park) = s.request() else { panic!("expected a park") };
    park
}

fn parked_on_both() -> (Script<()>, Park) {
    let mut s = start!(reads_less_when_woken);
    s.asks();
    s.answer([text("x", 5, 10), text("y", 5, 10)]);
    let park = park(&mut s);
    (s, park)
}

#[test]
fn a_woken_call_has_a_new_priority_and_parks_only_on_what_it_asks_for_again() {
    let (mut s, first) = parked_on_both();
    assert!(first.next > first.priority);
    assert_eq!(first.prefetch.len(), 2);
    s.respond(Response::Rerun(Reason::Woken, vec![text("x", 11, 12), text("y", 50, 60)]));
    let Park { priority, reads, .. } = park(&mut s);
    assert_eq!(priority, first.next);
    assert!(matches!(reads[..], [Parked { key: X, version: Timestamp(11), .. }]));
}

#[test]
fn a_call_woken_with_no_answers_asks_only_for_what_it_needs() {
    let (mut s, _) = parked_on_both();
    s.respond(Response::Rerun(Reason::Woken, Vec::new()));
    s.serve(X, Want::Exact, text("x", 11, 12));
    assert_eq!(s.parked(), [(X, 11)]);
}

#[test]
fn a_failed_prefetch_does_not_fail_a_body_that_no_longer_needs_it() {
    let mut s = start!(async |tx| {
        tx.read(if tx.reason() == Reason::First { Y } else { X }).await?;
        tx.write(X, value("x"))
    });
    s.serve(Y, Want::Exact, text("y", 5, 10));
    s.parts();
    s.respond(CONFLICT);
    s.asks();
    s.respond(Response::Unreachable(B));
    assert_eq!(s.asks(), [ask(X, Want::Exact, Lock::Exclusive)]);
}

async fn take_from_either(tx: &Tx) -> Result<Value, Stop> {
    tx.or_else(tx.pop(Items::Bag(X.var)), tx.pop(Items::Bag(Z.var))).await
}

#[test]
fn a_take_from_either_of_two_bags_soon_costs_one_round_and_its_rerun_none() {
    let (empty, first) = ((Found::Count(0), 3), Want::Item { taken: Default::default() });
    let mut s = start!(take_from_either);
    s.serve(X, first.clone(), found([empty.clone()], 10));
    s.serve(Z, first.clone(), found([empty.clone()], 10));
    assert!(park(&mut s).reads.iter().all(|read| read.wants_item));
    let item = (Found::Item { index: 11, value: value("job") }, 11);
    s.respond(Response::Rerun(Reason::Woken, vec![found([empty.clone(), item], 12)]));
    assert_eq!(s.parts()[0].1.writes, [Write::Take(Z.var.at(11))]);
    s.respond(Response::Committed(Timestamp(20)));
    assert_eq!(s.outcome().result, Ok(value("job")));

    start!(s, take_from_either);
    assert_eq!(s.asks(), [ask(X, first, Lock::None), ask(Z, Want::SpeculativeTake, Lock::None)]);
    s.sent.retain(|sent| !matches!(sent.request, Request::Release(_)));
    s.answer([found([empty.clone(), empty], 30)]);
    let Park { next, .. } = park(&mut s);

    // The gateway may already have reserved an item for the call.
    s.drop_call();
    assert!(s.sent.iter().any(|sent| sent.request == Request::Leave(next)));
}

#[test]
fn a_take_that_tries_another_host_first_asks_each_host_once_and_loses_without_locks() {
    async fn rush_first(tx: &Tx) -> Result<Value, Stop> {
        tx.or_else(tx.pop(Items::Bag(Y.var)), take_from_either(tx)).await
    }
    let (empty, first) = ((Found::Count(0), 3), Want::Item { taken: Default::default() });
    let item = (Found::Item { index: 11, value: value("job") }, 11);
    let mut s = start!(rush_first);
    s.serve(Y, first.clone(), found([empty.clone()], 10));
    s.serve(X, first.clone(), found([empty.clone()], 12));
    s.serve(Z, first.clone(), found([item.clone()], 12));
    // A rush job that has come and gone meanwhile is no conflict.
    let conditions = vec![ReadCondition::Within(Y, Bounds::exactly(0))];
    assert_eq!(s.queries(), [(B, Query::Extend { conditions, at: Timestamp(11) })]);
    s.answer([holds(12)]);
    for _ in 0..2 {
        s.parts();
        s.respond(CONFLICT);
        s.serve(Y, first.clone(), found([empty.clone()], 20));
        let both = [ask(X, first.clone(), Lock::None), ask(Z, Want::SpeculativeTake, Lock::None)];
        assert_eq!(s.asks(), both);
        s.answer([found([empty.clone(), item.clone()], 20)]);
    }
}

#[test]
fn a_refusal_becomes_an_error_only_once_the_reads_behind_it_are_confirmed() {
    let mut s = start!(async |tx| tx.write(Y, tx.read(X).await?));
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.parts();
    s.respond(Response::Refused(Refusal::Missing(Y)));
    s.deny_forward(Y);
    assert_eq!(
        s.queries(),
        [(A, Query::Confirm { conditions: vec![version(X, 5)], at: Timestamp(5) })]
    );
    s.answer([holds(10)]);
    assert_eq!(s.outcome().result, Err(Error::NotFound(Y).into()));
}

fn borrow_an_item<T>(s: &mut Script<T>) {
    s.asks();
    s.answer([found([(Found::Item { index: 4, value: value("job") }, 4)], 10)]);
}

#[test]
fn a_dropped_call_cancels_its_request_and_leaves_its_loans() {
    let mut s = start!(async |tx| {
        tx.pop(Items::Bag(X.var)).await?;
        tx.read(Y).await
    });
    borrow_an_item(&mut s);
    s.asks();
    let id = s.last;
    s.drop_call();
    assert_eq!((s.request(), s.last), (Request::Cancel, id));
    assert!(matches!(s.request(), Request::Leave(_)));
}

#[test]
fn a_panic_applies_nothing_and_leaves_its_loans() {
    let mut s = start!(async |tx| -> Result<(), Stop> {
        panic!("took {:?}", tx.pop(Items::Bag(X.var)).await?);
    });
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| borrow_an_item(&mut s))).unwrap_err();
    s.drop_call();
    assert!(matches!(s.request(), Request::Leave(_)));
    start!(s, async |_| Ok(()));
    assert_eq!(s.outcome().result, Ok(()));
}

#[test]
fn a_slow_body_keeps_its_loan_alive_and_the_keeper_sleeps_afterwards() {
    let mut s = start!(async |tx| {
        tx.pop(Items::Bag(X.var)).await?;
        tx.read(Y).await?;
        pending::<Result<(), Stop>>().await
    });
    borrow_an_item(&mut s);
    let tick = |s: &mut Script<()>| {
        s.wait_ms(20);
        let again = s.worker.keep_alive();
        s.settle();
        again
    };
    s.asks();
    assert!(tick(&mut s).is_some());
    s.assert_silent();

    s.answer([text("y", 5, 10)]);
    for _ in 0..3 {
        assert!(tick(&mut s).is_some());
        assert_eq!(s.request(), Request::Alive);
    }
    s.drop_call();
    assert_eq!(tick(&mut s), None);
    assert_eq!(s.world.keeper_wakes.load(Relaxed), 1);
}

#[test]
fn a_branch_that_retries_gives_up_its_exclusive_lock() {
    let mut s = start!(async |tx| {
        let urgent = async {
            if tx.read(X).await? == value("none") {
                return Err(tx.retry());
            }
            tx.write(X, value("none"))
        };
        tx.or_else(urgent, pending()).await
    });
    s.serve(X, Want::Exact, text("job", 5, 10));
    s.parts();
    s.respond(CONFLICT);
    s.asks();
    s.answer([text("none", 12, 20)]);
    assert!(matches!(s.request(), Request::Return(_, X)));
}

#[test]
fn a_call_that_waits_for_credit_is_small() {
    let s = Script::<()>::new();
    let call = s.worker.atomically(async |tx| tx.read(X).await, pending());
    assert!(size_of_val(&call) < 256, "{} bytes", size_of_val(&call));
}
