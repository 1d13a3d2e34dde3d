//! Reading back the session's own last write.

use super::*;

async fn rewrite(tx: &Tx) -> Result<Value, Stop> {
    let old = tx.read(X).await?;
    tx.write(X, value("mine"))?;
    Ok(old)
}

/// Expects a commit that relies on `X` having this version, and lets it succeed at the next.
fn commit_after(s: &mut Script<Value>, before: u64) {
    assert_eq!(s.parts()[0].1.conditions, [version(X, before)]);
    s.respond(Response::Committed(Timestamp(before + 1)));
    s.sent.clear();
}

/// A session whose last write of `X` has version 14, and that has kept finding it unchanged.
fn trusting() -> Script<Value> {
    let mut s = Script::new();
    for before in 10..14 {
        start!(s, rewrite);
        s.serve(X, Want::Exact, text("mine", before, before));
        s.sent.retain(|message| !matches!(message.request, Request::Release(_)));
        commit_after(&mut s, before);
    }
    s
}

#[test]
fn it_saves_a_round_only_straight_after_the_write() {
    let mut s = trusting();
    start!(s, rewrite);
    commit_after(&mut s, 14);
    assert_eq!(s.outcome().result, Ok(value("mine")));
    s.wait_ms(1);
    start!(s, rewrite);
    assert_eq!(s.asks(), [ask(X, Want::Exact, Lock::None)]);
}

#[test]
fn a_call_that_only_reads_or_that_parks_has_it_checked_and_then_trusts_it_no_more() {
    for parks in [false, true] {
        let mut s = trusting();
        start!(s, async move |tx: &Tx| match tx.read(X).await? {
            seen if parks && seen == value("mine") => Err(tx.retry()),
            seen => Ok(seen),
        });
        let confirm = Query::Confirm { conditions: vec![version(X, 14)], at: Timestamp(14) };
        assert_eq!(s.queries(), [(A, confirm)]);
        s.sent.clear();
        s.answer([Answer::Conflict]);
        s.asks();
        s.answer([text("theirs", 20, 20)]);
        s.queries();
        s.answer([holds(20)]);
        assert_eq!(s.outcome().result, Ok(value("theirs")));
        s.sent.clear();
        start!(s, rewrite);
        assert_eq!(s.asks(), [ask(X, Want::Exact, Lock::None)]);
    }
}

#[test]
fn a_later_answer_is_not_shown_beside_it_until_it_is_known_still_to_stand() {
    let mut s = trusting();
    start!(s, async |tx: &Tx| tx.read(X).await.and(tx.read(Y).await));
    s.serve(Y, Want::Exact, text("y", 30, 30));
    s.sent.retain(|message| !matches!(message.request, Request::Release(_)));
    assert_eq!(
        s.queries(),
        [(A, Query::Extend { conditions: vec![version(X, 14)], at: Timestamp(30) })]
    );
}
