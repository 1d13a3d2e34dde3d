//! Leases and copied values that a body relies on before any host is asked.

use std::time::Duration;

use tessel_wire::deferred::{Returned, Returns};
use tessel_wire::jobs::{Granted, JobKey};

use super::*;

const QUEUE: WorkQueue = WorkQueue { root: key(A, 9).var, max_tries: 1 };
const SETTING: Copied = Copied(key(A, 20).var);
const STAMP: Key = key(A, 21);

fn lease() -> Lease {
    Lease { var: QUEUE.root, index: JobKey::Lease.at(1) }
}

fn lease_key() -> Key {
    QUEUE.ready().at(lease().index)
}

fn asked<T>(script: &mut Script<T>) -> Vec<Key> {
    script.asks().iter().map(|ask| ask.key).collect()
}

/// Answers the reads that fill the cache.
fn serve_setting<T>(script: &mut Script<T>) {
    let root = Found::Value(Value::new(&[], vec![STAMP.var, key(A, 22).var]));
    for answer in [vec![root], vec![Found::Count(3), Found::Value(value("on"))]] {
        script.queries();
        script.answer([found(answer.into_iter().map(|it| (it, 5)), 10)]);
    }
}

/// Takes the requests up to the next commit, and grants any enrolment among them.
fn commits_without_a_read<T>(script: &mut Script<T>) {
    loop {
        match script.request() {
            Request::Commit { .. } => return,
            Request::Query { queries, .. } => {
                assert!(matches!(queries[..], [(_, Query::Enrol(_))]), "{queries:?}");
                script.answer([holds(10)]);
            }
            _ => {}
        }
    }
}

#[test]
fn a_presumed_lease_is_checked_in_the_round_of_the_next_read() {
    let mut s = start!(async |tx| {
        lease().finish(tx).await?;
        tx.deduct(Z, 1).await?;
        tx.read(X).await
    });
    assert_eq!(asked(&mut s), [lease_key(), X]);
    // The lease is lost, so the body is not shown the value.
    s.answer([found([(Found::Count(0), 5), (Found::Value(value("x")), 5)], 10)]);
    assert!(!s.is_done());
}

#[test]
fn a_lease_is_presumed_beside_a_cached_setting_only_if_it_was_granted_under_that() {
    let mut s = start!(async |tx| {
        SETTING.read(tx).await?;
        tx.take_later(vec![Supply::Jobs(QUEUE, Duration::from_secs(1))]).await.map(drop)
    });
    serve_setting(&mut s);
    commits_without_a_read(&mut s);
    let granted =
        Granted { lease: (lease().var, lease().index), tries: 1, job: Default::default() };
    let results = vec![Returned { lease: Some(granted.into()), ..Returned::default() }];
    s.respond(Response::Returned(Returns { timestamp: Timestamp(20), results }.into()));
    assert_eq!(s.outcome().result, Ok(()));

    for index in [lease().index, lease().index + 1] {
        start!(s, async move |tx| {
            SETTING.read(tx).await?;
            Lease { index, ..lease() }.finish(tx).await
        });
        s.sent.retain(|it| !matches!(it.request, Request::Holds { .. }));
        if index == lease().index {
            commits_without_a_read(&mut s);
            s.respond(Response::Committed(Timestamp(30)));
        } else {
            assert_eq!(asked(&mut s), [QUEUE.ready().at(index), STAMP]);
        }
        s.sent.clear();
    }
}

#[test]
fn a_stamp_that_a_deposed_leader_may_have_reused_bears_out_no_cached_value() {
    for (version, durable, is_shown) in [(4, false, false), (5, false, true), (4, true, true)] {
        let mut s = start!(async |tx| {
            SETTING.read(tx).await?;
            tx.read(X).await?;
            tx.read(Y).await
        });
        serve_setting(&mut s);
        assert_eq!(asked(&mut s), [X, STAMP]);
        let mut answer = found([(Found::Value(value("x")), 4), (Found::Count(3), version)], 10);
        if let Answer::Read { seen, .. } = &mut answer {
            seen[1].durable = durable;
        }
        s.answer([answer]);
        assert_eq!(asked(&mut s) == [Y], is_shown, "version {version}, durable: {durable}");
    }
}
