//! Counters, bags, queues and new variables.

use futures_util::future::try_join;

use super::*;

const BAG: Items = Items::Bag(X.var);
const QUEUE: Items = Items::Queue(X.var);

fn at_least(min: i64) -> Bounds {
    Bounds { min, ..Bounds::ANY }
}

fn next_after(taken: &[u64]) -> Want {
    Want::Item { taken: taken.iter().copied().collect() }
}

fn item(index: u64, text: &str) -> Answer {
    found([(Found::Item { index, value: value(text) }, index)], 10)
}

#[test]
fn takes_ask_only_for_what_own_adds_and_known_bounds_do_not_cover() {
    let mut s = start!(async |tx| {
        tx.add(X, 5)?;
        tx.take(X, 3).await?;
        tx.take(X, 6).await?;
        tx.add(X, 2)?;
        tx.take(X, 1).await
    });
    s.serve(X, Want::Within(at_least(4)), found([(Found::Within, 5)], 10));
    let (conditions, writes) =
        (vec![ReadCondition::Within(X, at_least(4))], vec![Write::Add(X, -3)]);
    assert_eq!(s.parts(), [(A, Part { conditions, writes, ..Part::default() })]);
}

#[test]
fn joined_takes_do_not_count_the_same_stock_twice() {
    let mut s = start!(async |tx| try_join(tx.take(X, 3), apart(tx, tx.take(X, 3))).await);
    for _ in 0..2 {
        s.serve(X, Want::Within(at_least(3)), found([(Found::Within, 5)], 10));
    }
    s.serve(X, Want::Within(at_least(6)), found([(Found::Count(4), 7)], 10));
    assert_eq!(s.parked(), [(X, 7)]);
}

#[test]
fn a_count_includes_own_changes_and_cannot_overflow() {
    let mut s = start!(async |tx| {
        tx.add(X, 2)?;
        assert_eq!(tx.count(X).await?, 9);
        assert_eq!(tx.add(X, i64::MAX - 8), Err(Error::Overflow(X).into()));
        assert_eq!(tx.read(X).await, Err(Error::WrongKind(X).into()));
        tx.take(X, 9).await
    });
    s.serve(X, Want::Exact, found([(Found::Count(7), 5)], 10));
    assert_eq!(s.parts()[0].1.writes, [Write::Add(X, -7)]);
}

#[test]
fn stored_items_come_before_own_puts_which_cancel_out() {
    let mut s = start!(async |tx| {
        tx.put(QUEUE, value("own"))?;
        tx.put(QUEUE, value("kept"))?;
        assert_eq!(tx.peek(QUEUE).await?, value("stored"));
        Ok((try_join(tx.pop(QUEUE), tx.pop(QUEUE)).await?, tx.len(QUEUE).await?))
    });
    assert_eq!(s.asks(), [ask(X, next_after(&[]), Lock::Batch)]);
    s.answer([item(4, "stored")]);
    s.serve(X, next_after(&[4]), found([(Found::Count(1), 4)], 10));
    let conditions = vec![version(X.var.at(4), 4), version(X, 4)];
    let writes = vec![Write::Take(X.var.at(4)), Write::Put(X.var, value("kept"))];
    assert_eq!(s.parts(), [(A, Part { conditions, writes, ..Part::default() })]);
    s.respond(Response::Committed(Timestamp(20)));
    assert_eq!(s.outcome().result, Ok(((value("stored"), value("own")), 1)));
}

#[test]
fn joined_takes_from_one_bag_ask_in_turn() {
    let mut s = start!(async |tx| try_join(tx.pop(BAG), tx.pop(BAG)).await);
    assert_eq!(s.sent.len(), 1);
    s.serve(X, next_after(&[]), item(4, "first"));
    s.serve(X, next_after(&[4]), item(6, "second"));
    assert_eq!(s.parts()[0].1.writes, [Write::Take(X.var.at(4)), Write::Take(X.var.at(6))]);
}

#[test]
fn draining_a_bag_lists_every_item_only_when_the_window_is_empty() {
    let mut s = start!(async |tx| {
        for _ in 0..1002 {
            tx.pop(BAG).await?;
        }
        Ok(())
    });
    let mut serve = |answer| {
        let [Ask { want: Want::Item { taken }, .. }] = &s.asks()[..] else { panic!("no take") };
        let taken = taken.clone();
        s.answer([answer]);
        taken
    };
    let job = |index| found([(Found::Item { index, value: value("job") }, index)], 5000);
    let listed: usize = (10..1010).map(|index| serve(job(index)).len()).sum();
    assert!(listed < 2000, "{listed} indexes were sent");

    assert_eq!(serve(found([(Found::Busy, 0)], 5000)).window, Some(1009..=u64::MAX));
    assert_eq!(serve(job(4)), (10..1010).collect());
    let next = serve(job(5));
    assert_eq!(next.window, Some(4..=40));
    assert!(next.iter().copied().eq([4].into_iter().chain(10..=40)));
    assert_eq!(s.parts()[0].1.writes.len(), 1002);
}

#[test]
fn an_abandoned_take_is_reused_and_only_a_first_attempt_returns_its_loan() {
    let mut s = start!(async |tx| {
        tx.or_else(async { tx.pop(BAG).await.and_then(|_| Err(tx.retry())) }, tx.pop(BAG)).await
    });
    s.serve(X, next_after(&[]), item(4, "job"));
    assert!(matches!(s.request(), Request::Return(_, key) if key == X.var.at(4)));
    assert_eq!(s.parts()[0].1.writes, [Write::Take(X.var.at(4))]);
    s.respond(Response::Refused(Refusal::Conflict));

    assert_eq!(s.asks(), [ask(X, next_after(&[]), Lock::None)]);
    s.answer([item(6, "next")]);
    assert_eq!(s.parts()[0].1.writes, [Write::Take(X.var.at(6))]);
}

#[test]
fn a_bounded_queue_parks_when_full_but_a_pop_makes_room() {
    let mut s = start!(async |tx| {
        tx.pop(QUEUE).await?;
        tx.put_bounded(Items::Queue(X.var), 2, value("fits")).await?;
        tx.put_bounded(Items::Queue(X.var), 2, value("does not")).await
    });
    assert_eq!(s.asks(), [ask(X, next_after(&[]), Lock::Batch)]);
    s.answer([item(4, "stored")]);
    s.serve(X, Want::Within(Bounds { max: 1, ..Bounds::ANY }), found([(Found::Count(2), 6)], 10));
    assert_eq!(s.parked(), [(X, 6)]);
}

#[test]
fn new_variables_are_answered_locally() {
    let mut s = start!(async |tx| {
        let lone = tx.create(A, Shape::One(Content::Count(5)))?.head();
        let array = tx.create(A, Shape::Array { len: 2, fill: Content::Value(value("")) })?;
        let bag = Items::Bag(tx.create(A, Shape::Bag)?);
        tx.take(lone, 2).await?;
        tx.write(array.at(1), tx.read(array.at(0)).await?)?;
        assert_eq!(tx.read(array.at(2)).await, Err(Error::NotFound(array.at(2)).into()));
        tx.put(bag, value("job"))?;
        tx.pop(bag).await
    });
    assert_eq!(s.enrol().len(), 3);
    let (_, Part { conditions, creates, writes, .. }) = s.parts().remove(0);
    assert_eq!((conditions, creates.len()), (vec![], 3));
    assert_eq!(creates[0].1, Shape::One(Content::Count(3)));
    assert_eq!(writes, [Write::Set(creates[1].0.at(1), value(""))]);
}

#[test]
fn a_deduction_is_checked_by_the_commit_and_a_rerun_asks_without_locks() {
    let mut s = start!(async |tx| tx.deduct(X, 3).await);
    let enough = Bounds { min: 3, ..Bounds::ANY };
    let [(_, part)] = &s.parts()[..] else { panic!("one host") };
    assert_eq!(part.conditions, [ReadCondition::Within(X, enough)]);
    s.respond(Response::Refused(Refusal::Conflict));
    assert_eq!(s.asks(), [Ask { key: X, want: Want::Within(enough), lock: Lock::None }]);
}

#[test]
fn nothing_but_a_commit_rests_on_an_unchecked_deduction() {
    let mut s = start!(async |tx| {
        tx.deduct(X, 3).await?;
        Err::<(), _>(Error::Negative(-1).into())
    });
    assert!(matches!(s.asks()[..], [Ask { key: X, want: Want::Within(_), .. }]));
}

#[test]
fn a_pop_that_loses_is_offered_to_batches_twice_more() {
    let mut s = start!(async |tx| tx.pop(QUEUE).await);
    for lock in [Lock::Batch, Lock::Batch, Lock::Batch, Lock::None, Lock::Shared, Lock::Shared] {
        assert_eq!(s.asks(), [ask(X, next_after(&[]), lock)]);
        s.answer([item(4, "job")]);
        s.parts();
        s.respond(Response::Refused(Refusal::Conflict));
    }
}

#[test]
fn a_call_that_pops_nothing_does_not_keep_later_pops_out_of_batches() {
    let mut s = Script::new();
    for pops in [false, true] {
        start!(s, async move |tx| match pops {
            true => tx.pop(QUEUE).await,
            false => tx.read(Z).await.and(tx.read(Y).await),
        });
        if !pops {
            s.serve(Z, Want::Exact, text("z", 5, 10));
            s.serve(Y, Want::Exact, text("y", 5, 10));
            s.queries();
            s.answer([holds(10), holds(10)]);
            s.outcome();
        }
    }
    assert_eq!(s.asks(), [ask(X, next_after(&[]), Lock::Batch)]);
}
