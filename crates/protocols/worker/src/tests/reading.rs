//! Consistent reads, confirmation and branches.

use futures_util::future::{join, try_join};

use super::*;

fn extend(conditions: &[ReadCondition], at: u64) -> Query {
    Query::Extend { conditions: conditions.to_vec(), at: Timestamp(at) }
}

fn confirm(conditions: &[ReadCondition], at: u64) -> Query {
    Query::Confirm { conditions: conditions.to_vec(), at: Timestamp(at) }
}

async fn read_both(tx: &Tx) -> Result<(Value, Value), Stop> {
    Ok((tx.read(X).await?, tx.read(Y).await?))
}

#[test]
fn a_key_is_read_once_and_the_body_sees_its_own_writes() {
    let mut s = start!(async |tx| {
        assert_eq!(tx.read(X).await?, tx.read(X).await?);
        tx.write(Y, value("new"))?;
        tx.read(Y).await
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    let reads = Part { conditions: vec![version(X, 5)], ..Part::default() };
    let writes = Part { writes: vec![Write::Set(Y, value("new"))], ..Part::default() };
    assert_eq!(s.parts(), [(A, reads), (B, writes)]);
    s.respond(Response::Committed(Timestamp(20)));
    assert_eq!(s.outcome().result, Ok(value("new")));
    s.assert_silent();
}

#[test]
fn earlier_reads_are_extended_to_meet_a_later_one_then_all_are_confirmed() {
    let mut s = start!(read_both);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.serve(Y, Want::Exact, text("y", 15, 20));
    assert_eq!(s.queries(), [(A, extend(&[version(X, 5)], 15))]);
    s.answer([holds(15)]);
    let confirms = [(A, confirm(&[version(X, 5)], 15)), (B, confirm(&[], 15))];
    assert_eq!(s.queries(), confirms);
    assert!(!s.is_done());
    s.answer([holds(15), holds(20)]);
    assert_eq!(s.outcome().result, Ok((value("x"), value("y"))));
}

/// The element may have been filled when `Y` was read, and then emptied and purged before the extension.
#[test]
fn an_element_is_confirmed_from_where_its_extension_began() {
    let element = X.var.at(7);
    let mut s = start!(async |tx| Ok((tx.read(X.var.at(7)).await?, tx.read(Y).await?)));
    s.serve(element, Want::Exact, text("", 5, 10));
    s.serve(Y, Want::Exact, text("y", 15, 20));
    assert_eq!(s.queries(), [(A, extend(&[version(element, 5)], 15))]);
    s.answer([holds(15)]);
    let confirms = [(A, confirm(&[version(element, 5)], 10)), (B, confirm(&[], 15))];
    assert_eq!(s.queries(), confirms);
}

#[test]
pub fn a_body_is_not_shown_half_of_a_commit() {
    let mut s = start!(async |tx| -> Result<(), Stop> {
        panic!("the body saw {:?}", read_both(tx).await?);
    });
    s.serve(X, Want::Exact, text("old", 5, 10));
    s.serve(Y, Want::Exact, text("new", 15, 20));
    s.queries();
    s.answer([Answer::Conflict]);
    assert_eq!(s.asks(), [X, Y].map(|key| ask(key, Want::Exact, Lock::Shared)));
}

#[test]
fn an_extension_does_not_cover_a_joined_read_that_came_meanwhile() {
    const W: Key = key(A, 4);
    let mut s = start!(async |tx| {
        tx.read(X).await?;
        try_join(try_join(tx.read(Y), apart(tx, tx.read(Z))), apart(tx, tx.read(W))).await
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    let [y, z, _] = [(); 3].map(|()| s.sent.pop_front().unwrap().id);
    s.deliver(y, Response::Answers(vec![text("y", 15, 20)])).unwrap();
    assert_eq!(s.queries(), [(A, extend(&[version(X, 5)], 15))]);
    s.deliver(z, Response::Answers(vec![text("z", 6, 11)])).unwrap();
    s.answer([holds(30)]);
    assert_eq!(s.queries(), [(A, extend(&[version(X, 5), version(Z, 6)], 15))]);
}

#[test]
pub fn two_terms_of_one_host_mean_a_rerun() {
    let mut s = start!(async |tx| Ok((tx.read(X).await?, tx.read(Z).await?)));
    s.serve(X, Want::Exact, text("x", 5, 10));
    let Answer::Read { seen, clock, .. } = text("z", 5, 10) else { unreachable!() };
    s.serve(Z, Want::Exact, Answer::Read { seen, clock, term: Term(2) });
    assert_eq!(s.asks().len(), 2);
}

#[test]
fn one_answer_is_confirmed_without_conditions_but_only_by_the_same_leader() {
    let mut s = start!(async |tx| tx.read_many(&[X, Z]).await);
    assert_eq!(s.asks().len(), 2);
    // A reader of one host takes locks only once it has lost several times.
    for lock in [Lock::None; 5].into_iter().chain([Lock::Shared]) {
        s.answer([found([(Found::Value(value("x")), 5), (Found::Value(value("z")), 6)], 10)]);
        assert_eq!(s.queries(), [(A, confirm(&[], 6))]);
        s.answer([Answer::Holds { clock: Timestamp(99), term: Term(2) }]);
        assert_eq!(s.asks(), [ask(X, Want::Exact, lock), ask(Z, Want::Exact, lock)]);
    }
}

#[test]
fn a_kind_that_has_only_read_gets_its_next_answer_confirmed_in_the_same_round() {
    let body = |keys: &'static [Key]| {
        async move |tx: &Tx| {
            for &key in keys {
                tx.read(key).await?;
            }
            Ok(())
        }
    };
    let confirmed_read = [(A, Query::ConfirmedRead(vec![ask(X, Want::Exact, Lock::None)]))];
    let (first, second, longer, last) = (body(&[X]), body(&[X]), body(&[X, Z]), body(&[X]));
    let mut s = start!(first);
    s.serve(X, Want::Exact, text("x", 5, 10));
    assert_eq!(s.queries(), [(A, confirm(&[], 5))]);
    s.answer([holds(10)]);

    start!(s, second);
    assert_eq!(s.queries(), confirmed_read);
    s.answer([text("x", 5, 10)]);
    assert_eq!(s.outcome().result, Ok(()));

    start!(s, longer);
    assert_eq!(s.queries(), confirmed_read);
    s.answer([text("x", 5, 10)]);
    s.serve(Z, Want::Exact, text("z", 6, 10));
    assert_eq!(s.queries(), [(A, confirm(&[version(X, 5)], 6))]);
    s.answer([holds(10)]);

    start!(s, last);
    assert!(matches!(s.queries()[..], [(A, Query::Read { .. })]));
}

#[test]
fn answers_that_were_awaited_together_must_all_still_be_true() {
    let mut s = start!(async |tx| try_join(tx.read(X), apart(tx, tx.read(Y))).await);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.serve(Y, Want::Exact, text("y", 6, 10));
    let confirms = [(A, confirm(&[version(X, 5)], 6)), (B, confirm(&[version(Y, 6)], 6))];
    assert_eq!(s.queries(), confirms);

    let mut s = start!(async |tx| tx.read_many(&[X, Y]).await);
    s.asks();
    s.answer([text("x", 5, 10), text("y", 6, 10)]);
    assert_eq!(s.queries(), confirms);
}

#[test]
fn the_rest_of_a_short_answer_is_asked_for_and_then_conditions_are_confirmed() {
    let mut s = start!(async |tx| tx.read_many(&[X, Z]).await);
    s.asks();
    s.answer([text("x", 5, 10)]);
    s.serve(Z, Want::Exact, text("z", 6, 10));
    assert_eq!(s.queries(), [(A, confirm(&[version(X, 5)], 6))]);
}

#[test]
pub fn an_error_from_a_stale_read_is_not_returned() {
    let mut s = start!(async |tx| tx.read(X).await);
    s.serve(X, Want::Exact, found([(Found::Missing, 0)], 10));
    s.deny_forward(X);
    s.queries();
    s.answer([Answer::Conflict]);
    s.asks();
    s.answer([found([(Found::Missing, 0)], 10)]);
    s.deny_forward(X);
    s.queries();
    s.answer([holds(10)]);
    assert_eq!(s.outcome().result, Err(Failure::Body(Error::NotFound(X).into())));
    assert!(matches!(s.request(), Request::Leave(_)));
}

#[test]
fn an_abandoned_branch_leaves_its_reads_and_none_of_its_writes() {
    let mut s = start!(async |tx| {
        tx.write(Z, value("before"))?;
        let first = async {
            tx.write(Z, tx.read(X).await?)?;
            tx.create(A, Shape::Bag)?;
            Err(tx.retry())
        };
        let failing = async {
            tx.write(Y, value("lost"))?;
            tx.add(X, -1)
        };
        tx.or_else(first, tx.catch(failing, async |_| Ok(()))).await
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    // It has held the new variable, but stores no reference, and so needs no enrolment.
    assert!(matches!([s.request(), s.request()], [Request::Holds { .. }, Request::Attach(_)]));
    let writes = vec![Write::Set(Z, value("before"))];
    assert_eq!(
        s.parts(),
        [(A, Part { conditions: vec![version(X, 5)], writes, ..Part::default() })]
    );
}

async fn wait_on(tx: &Tx, key: Key) -> Result<(), Stop> {
    tx.read(key).await?;
    Err(tx.retry())
}

#[test]
fn a_double_retry_parks_on_both_and_catch_lets_it_through() {
    let mut s = start!(async |tx| {
        tx.catch(tx.or_else(wait_on(tx, X), wait_on(tx, Y)), async |_| panic!("caught")).await
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.serve(Y, Want::Exact, text("y", 6, 10));
    assert_eq!(s.parked(), [(X, 5), (Y, 6)]);
}

#[test]
fn a_swallowed_retry_cannot_commit_and_a_later_or_else_does_not_clear_it() {
    let mut s = start!(async |tx| {
        let _ = wait_on(tx, X).await;
        let _ = tx.or_else(async { Err(tx.retry()) }, async { Ok(()) }).await;
        tx.write(Z, value("z"))
    });
    s.serve(X, Want::Exact, text("x", 5, 10));
    assert_eq!(s.parked(), [(X, 5)]);
}

#[test]
fn abandoning_a_branch_never_drops_a_joined_write() {
    async fn body(tx: &Tx, branch_writes: bool) -> Result<(), Stop> {
        let first = async {
            if branch_writes {
                tx.write(Y, value("branch"))?;
            }
            wait_on(tx, X).await
        };
        let joined = async { tx.write(Z, value("joined")) };
        join(tx.or_else(first, async { Ok(()) }), joined).await.1
    }
    let mut s = start!(async |tx| body(tx, false).await);
    s.serve(X, Want::Exact, text("x", 5, 10));
    assert_eq!(s.parts()[0].1.writes, [Write::Set(Z, value("joined"))]);

    let mut s = start!(async |tx| body(tx, true).await);
    s.serve(X, Want::Exact, text("x", 5, 10));
    assert_eq!(s.queries(), [(A, confirm(&[], 5))]);
    s.answer([holds(10)]);
    assert_eq!(s.outcome().result, Err(Error::Tangled.into()));
}

#[test]
fn misuse_is_a_clear_error_and_sends_nothing() {
    let mut s = start!(async |tx| Err::<(), _>(tx.retry()));
    assert_eq!(s.outcome().result, Err(Error::EmptyRetry.into()));

    start!(s, async |tx| {
        let inner = tx.worker().atomically(async |tx| tx.write(X, value("x")), pending()).await;
        assert_eq!(inner.result, Err(Error::Nested.into()));
        Ok(())
    });
    assert_eq!(s.outcome().result, Ok(()));

    start!(s, async |tx| {
        let most = Value::from(&vec![0; limits::VALUE_BYTES][..]);
        (0..9).try_for_each(|index| tx.write(X.var.at(index), most.clone()))
    });
    assert!(matches!(s.outcome().result, Err(Failure::Error(Error::TooLarge { .. }))));
    s.assert_silent();

    let leaked = start!(async |tx| Ok(tx.clone())).outcome().result.unwrap();
    assert_eq!(leaked.write(X, value("late")), Err(Error::Ended.into()));
}
