//! Reads that are started together, and share a request.

use futures_util::future::{Either, join, select, try_join_all};

use super::*;

fn exact(keys: impl IntoIterator<Item = Key>) -> Vec<Ask> {
    keys.into_iter().map(|key| ask(key, Want::Exact, Lock::None)).collect()
}

fn texts(all: &[&str]) -> Answer {
    found(all.iter().map(|it| (Found::Value(value(it)), 5)), 9)
}

/// Answers the confirmation that ends a call which only read, at this many hosts.
fn confirm<T>(script: &mut Script<T>, hosts: usize) -> Vec<(HostId, Query)> {
    let queries = script.queries();
    script.answer(vec![holds(9); hosts]);
    queries
}

#[test]
fn joined_reads_leave_in_one_request_and_each_gets_its_own_answer() {
    let mut script = start!(async |tx: &Tx| try_join_all([Y, X, Z].map(|key| tx.read(key))).await);
    assert_eq!(script.asks(), exact([X, Z, Y]));
    script.assert_silent();
    script.answer([texts(&["x", "z"]), texts(&["y"])]);
    // No answer was asked for after the others had come, so every one of them is confirmed.
    let count = |(_, query)| match query {
        Query::Confirm { conditions, .. } => conditions.len(),
        other => panic!("expected a confirmation, not {other:?}"),
    };
    assert_eq!(Vec::from_iter(confirm(&mut script, 2).into_iter().map(count)), [2, 1]);
    assert_eq!(script.outcome().result.unwrap(), ["y", "x", "z"].map(value));
}

#[test]
fn a_host_that_is_down_fails_only_the_read_that_needs_it() {
    for keys in [[X, Y], [Y, X]] {
        let mut script =
            start!(async move |tx: &Tx| Ok(join(tx.read(keys[0]), tx.read(keys[1])).await));
        assert_eq!(script.asks(), exact([X, Y]));
        script.respond(Response::Unreachable(B));
        for key in keys {
            assert_eq!(script.asks(), exact([key]));
            match key {
                X => script.answer([texts(&["x"])]),
                _ => script.respond(Response::Unreachable(B)),
            }
        }
        confirm(&mut script, 1);
        let own =
            |key| if key == X { Ok(value("x")) } else { Err(Error::Unreachable(Some(B)).into()) };
        assert_eq!(script.outcome().result.unwrap(), (own(keys[0]), own(keys[1])));
    }
}

#[test]
fn a_read_that_is_dropped_holds_up_no_other() {
    for dropped in 0..2 {
        let keys = if dropped == 0 { [Y, X] } else { [X, Y] };
        let flag = Arc::new(Flag::default());
        let told = flag.clone();
        let mut script = start!(async move |tx: &Tx| {
            let read = async |key| {
                let gives_up = poll_fn(|_| match key == Y && told.0.load(Relaxed) {
                    true => Poll::Ready(()),
                    false => Poll::Pending,
                });
                match select(Box::pin(tx.read(key)), gives_up).await {
                    Either::Left((result, _)) => result.ok(),
                    Either::Right(_) => None,
                }
            };
            let (first, second) = join(read(keys[0]), read(keys[1])).await;
            Ok(first.or(second))
        });
        assert_eq!(script.asks(), exact([X, Y]));
        let shared = script.last;
        flag.wake_by_ref();
        script.task.as_ref().unwrap().woken.wake_by_ref();
        script.settle();
        assert_eq!((script.request(), script.last), (Request::Cancel, shared));
        // The answer may have crossed with the cancellation.
        script.answer([texts(&["stale"]), texts(&["y"])]);
        script.serve(X, Want::Exact, texts(&["x"]));
        confirm(&mut script, 1);
        assert_eq!(script.outcome().result.unwrap(), Some(value("x")));
    }
}

#[test]
fn a_read_that_its_host_had_no_room_to_answer_asks_again() {
    let mut script = start!(async |tx: &Tx| try_join_all([X, Z].map(|key| tx.read(key))).await);
    assert_eq!(script.asks(), exact([X, Z]));
    script.answer([texts(&["x"])]);
    script.serve(Z, Want::Exact, texts(&["z"]));
    confirm(&mut script, 1);
    assert_eq!(script.outcome().result.unwrap(), ["x", "z"].map(value));
}

#[test]
fn a_shared_request_is_repeated_whole_on_the_next_connection() {
    let mut script = start!(async |tx: &Tx| try_join_all([X, Y].map(|key| tx.read(key))).await);
    assert_eq!(script.asks(), exact([X, Y]));
    script.reconnect();
    assert_eq!(script.asks(), exact([X, Y]));
    script.answer([texts(&["x"]), texts(&["y"])]);
    confirm(&mut script, 2);
    assert_eq!(script.outcome().result.unwrap(), ["x", "y"].map(value));
}

#[test]
fn closing_the_worker_fails_every_read_of_a_shared_request() {
    let mut script = start!(async |tx: &Tx| {
        let (first, second) = join(tx.read(X), tx.read(Y)).await;
        assert_eq!([&first, &second], [&Err(Error::Closed.into()); 2]);
        first
    });
    script.worker.close();
    script.settle();
    assert!(script.outcome().result.is_err());
}
