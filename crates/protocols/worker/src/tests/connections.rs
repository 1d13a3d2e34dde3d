//! Lost connections, stalled nodes, deadlines and releases.

use super::*;

const COMMITTED: Response = Response::Committed(Timestamp(5000));

async fn write(tx: &Tx) -> Result<(), Stop> {
    tx.write(X, value("x"))?;
    tx.write(Y, value("y"))
}

async fn wait(tx: &Tx) -> Result<(), Stop> {
    tx.read(X).await?;
    Err(tx.retry())
}

/// A call whose commit has left.
fn committing() -> (Script<()>, TxId) {
    committing_in(Script::new())
}

fn committing_in(mut s: Script<()>) -> (Script<()>, TxId) {
    start!(s, write);
    let Request::Commit { id, .. } = s.request() else { panic!("expected a commit") };
    (s, id)
}

fn resolve(id: TxId) -> Request {
    Request::Resolve { id, hosts: vec![A, B] }
}

fn release(id: TxId) -> Request {
    Request::Release(Receipt {
        id,
        hosts: vec![A, B],
        timestamp: Timestamp(5000),
        secret: Secret(7),
    })
}

#[test]
pub fn a_commit_that_left_is_resolved_and_never_sent_again() {
    let (mut s, id) = committing();
    s.disconnect();
    s.wait_ms(60_000);
    for _ in 0..2 {
        s.reconnect();
        assert_eq!(s.request(), resolve(id));
    }
    assert!(s.deliver(s.last, Response::Unreachable(A)).is_err(), "it may have committed");
    s.respond(COMMITTED);
    assert_eq!(s.outcome().result, Ok(()));
}

#[test]
fn a_commit_that_was_lost_with_its_connection_reruns_without_locks_but_only_twice() {
    let (mut s, mut id) = committing();
    for rerun in 1..=3 {
        s.reconnect();
        assert_eq!(s.request(), resolve(id));
        s.respond(Response::Refused(Refusal::Conflict));
        match s.request() {
            Request::Commit { id: next, .. } if rerun < 3 => id = next,
            Request::Query { attempt: 2, .. } if rerun == 3 => {}
            other => panic!("rerun {rerun} began with {other:?}"),
        }
    }
}

#[test]
fn a_request_to_resolve_that_is_put_off_is_repeated_after_a_pause() {
    let (mut s, id) = committing();
    s.respond(Response::Again);
    for _ in 0..3 {
        assert_eq!(s.request(), resolve(id));
        s.respond(Response::Again);
        s.assert_silent();
        s.wait_ms(50);
    }
    assert_eq!(s.request(), resolve(id));
    s.respond(COMMITTED);
    assert_eq!(s.outcome().result, Ok(()));
}

/// Takes all of the session's credits, with calls whose queries are never answered.
fn use_up_credits(s: &mut Script<()>) -> Vec<impl Sized + use<>> {
    s.credits = limits::MIN_CREDITS as u32;
    let call = |_| {
        let worker = s.worker.clone();
        Task::new(async move { worker.atomically(wait, pending()).await })
    };
    let mut calls: Vec<_> = (0..limits::MIN_CREDITS).map(call).collect();
    calls.iter_mut().for_each(Task::run);
    s.settle();
    assert_eq!(s.sent.drain(..).count(), calls.len());
    calls
}

#[test]
fn a_request_to_resolve_that_is_put_off_does_not_wait_for_a_credit() {
    let (mut s, id) = committing();
    s.reconnect();
    assert_eq!(s.request(), resolve(id));
    let _calls = use_up_credits(&mut s);
    s.respond(Response::Again);
    s.wait_ms(50);
    assert_eq!(s.request(), resolve(id));
}

/// A call whose park has left, and what it sends if it has to repeat that park.
fn parking() -> (Script<()>, Request) {
    let mut s = start!(wait);
    s.request();
    s.answer([text("x", 5, 10)]);
    let Request::Park(park) = s.request() else { panic!("expected a park") };
    (s, Request::Park(Park { repeated: true, ..park }))
}

#[test]
fn a_park_that_is_put_off_is_repeated_after_a_pause_and_does_not_wait_for_a_credit() {
    let (mut s, park) = parking();
    let repeat = |s: &mut Script<()>| {
        s.respond(Response::Again);
        s.wait_ms(49);
        s.assert_silent();
        s.wait_ms(1);
        assert_eq!(s.request(), park);
    };
    repeat(&mut s);
    let _calls = use_up_credits(&mut s);
    repeat(&mut s);
}

#[test]
fn a_new_connection_ends_the_pause_of_a_request_that_is_put_off_and_so_does_its_calls_end() {
    let (mut s, park) = parking();
    s.respond(Response::Again);
    s.reconnect();
    assert_eq!(s.request(), park);
    s.wait_ms(50);
    s.assert_silent();

    s.respond(Response::Again);
    s.drop_call();
    s.sent.retain(|it| !matches!(it.request, Request::Leave(_)));
    s.wait_ms(50);
    s.assert_silent();
}

#[test]
fn queries_and_parks_are_repeated() {
    let mut s = start!(wait);
    let query = s.request();
    s.respond(Response::Again);
    assert_eq!(s.request(), query);
    s.reconnect();
    assert_eq!(s.request(), query);
    s.answer([text("x", 5, 10)]);
    let Request::Park(park) = s.request() else { panic!("expected a park") };
    s.disconnect();
    s.wait_ms(60_000);
    s.reconnect();
    assert_eq!(s.request(), Request::Park(Park { repeated: true, ..park }));
    s.assert_silent();
}

#[test]
fn queries_that_are_put_off_are_repeated_a_few_at_a_time_unless_those_are_stuck() {
    let mut s = Script::<()>::new();
    let call = |_| {
        let worker = s.worker.clone();
        Task::new(async move { worker.atomically(wait, pending()).await })
    };
    let mut calls: Vec<_> = (0..20).map(call).collect();
    calls.iter_mut().for_each(Task::run);
    s.settle();
    let sent = |s: &mut Script<()>| {
        let queries = s.sent.drain(..).filter(|it| matches!(it.request, Request::Query { .. }));
        queries.map(|it| it.id).collect::<Vec<_>>()
    };
    let ids = sent(&mut s);
    ids.iter().for_each(|&id| s.deliver(id, Response::Later).unwrap());
    assert_eq!(sent(&mut s), ids[..6]);

    s.deliver(ids[0], Response::Answers(vec![text("x", 5, 10)])).unwrap();
    assert_eq!(sent(&mut s), [ids[6]]);
    drop((calls.remove(7), calls.remove(1)));
    s.settle();
    assert_eq!(sent(&mut s), [ids[8]]);
    s.wait_ms(1000);
    s.deliver(RequestId(0), Response::Pong).unwrap();
    assert_eq!(sent(&mut s), ids[9..]);
}

#[test]
fn without_a_connection_an_unsent_commit_fails_and_is_never_sent() {
    let mut s = Script::new();
    s.disconnect();
    start!(s, write);
    s.wait_ms(9_000);
    assert!(!s.is_done());
    s.wait_ms(2_000);
    assert_eq!(s.outcome().result, Err(Error::Unreachable(None).into()));

    start!(s, write);
    s.cancel();
    assert_eq!(s.outcome().result, Err(Error::Timeout.into()));
    s.reconnect();
    s.assert_silent();
}

#[test]
fn another_cluster_is_sent_nothing() {
    let (mut s, _) = committing();
    s.disconnect();
    assert!(matches!(s.connect(ClusterId(2), true), Err(Error::WrongCluster { .. })));
    s.poll();
    s.assert_silent();
}

#[test]
fn nor_is_a_folder_from_before_the_cluster_grew() {
    let (mut s, _) = committing();
    let welcome = Box::new(Welcome::clone(&s.worker.welcome().unwrap()));
    let mut greet = |id| {
        s.disconnect();
        s.worker.connected(true);
        s.shown = None;
        s.poll();
        s.deliver(id, Response::Welcome(welcome.clone()))
    };
    assert!(greet(Welcome::ON_ONE_MACHINE).is_ok() && greet(Welcome::ON_SEVERAL_MACHINES).is_ok());
    assert!(greet(Welcome::ON_ONE_MACHINE).is_err());
}

#[test]
fn a_call_that_finds_only_another_cluster_is_told_so() {
    let mut s = Script::new();
    s.disconnect();
    start!(s, write);
    s.wait_ms(9_000);
    let error = s.connect(ClusterId(2), true).unwrap_err();
    s.disconnect();
    assert!(!s.is_done());
    s.wait_ms(2_000);
    assert_eq!(s.outcome().result, Err(error.into()));
}

#[test]
fn a_release_rides_with_the_next_message_or_goes_alone_and_recent_ones_are_repeated() {
    let (mut s, first) = committing();
    s.respond(COMMITTED);
    s.assert_silent();
    start!(s, write);
    let Request::Commit { id: second, .. } = s.request() else { panic!("expected a commit") };
    assert!(second.born > Timestamp(5000));
    s.respond(COMMITTED);
    assert_eq!(s.request(), release(first));
    s.wait_ms(1000);
    assert_eq!(s.request(), release(second));

    s.reconnect();
    assert_eq!([s.request(), s.request()], [release(first), release(second)]);
    s.wait_ms(5000);
    s.respond(Response::Pong);
    s.reconnect();
    // A node that only answers pings may have passed nothing on.
    assert_eq!([s.request(), s.request()], [release(first), release(second)]);
    start!(s, write);
    let Request::Commit { id: third, .. } = s.request() else { panic!("expected a commit") };
    s.respond(COMMITTED);
    s.reconnect();
    s.wait_ms(1000);
    assert_eq!(s.request(), release(third));
    s.assert_silent();
}

#[test]
fn a_commit_in_doubt_is_never_released_even_once_it_is_resolved() {
    let (mut s, id) = committing();
    s.cancel();
    let Err(Failure::InDoubt(doubt)) = s.outcome().result else { panic!("expected a doubt") };
    assert_eq!(s.request(), Request::Cancel);
    s.respond(COMMITTED);

    let (worker, doubt) = (s.worker.clone(), doubt.to_string().parse().unwrap());
    let mut resolving = Task::new(async move { worker.resolve(&doubt).await });
    resolving.run();
    s.settle();
    assert_eq!(s.request(), resolve(id));
    s.respond(COMMITTED);
    resolving.run();
    assert_eq!(resolving.output, Some(Ok(crate::Resolution::Committed(Timestamp(5000)))));
    s.wait_ms(5000);
    s.assert_silent();
}

/// A restored cluster has the old one's data and none of its outcomes, so it would say "not
/// applied".
#[test]
fn a_doubt_from_another_cluster_is_not_resolved() {
    let (mut s, _) = committing();
    s.cancel();
    let Err(Failure::InDoubt(mut doubt)) = s.outcome().result else { panic!("expected a doubt") };
    assert_eq!(s.request(), Request::Cancel);

    doubt.cluster = ClusterId(2);
    let worker = s.worker.clone();
    let mut resolving = Task::new(async move { worker.resolve(&doubt).await });
    resolving.run();
    assert!(matches!(resolving.output, Some(Err(Error::WrongCluster { .. }))));
}

#[test]
fn a_dropped_commit_is_followed_and_released_at_close() {
    let (mut s, id) = committing();
    s.drop_call();
    s.reconnect();
    assert_eq!(s.request(), resolve(id));
    s.respond(COMMITTED);
    s.worker.close();
    s.settle();
    assert_eq!(s.request(), release(id));
}

#[test]
fn closing_leaves_a_sent_commit_in_doubt_and_fails_later_calls() {
    let (mut s, _) = committing();
    s.worker.close();
    s.settle();
    assert!(matches!(s.outcome().result, Err(Failure::InDoubt(_))));
    start!(s, write);
    assert_eq!(s.outcome().result, Err(Error::Closed.into()));
}

#[test]
fn a_node_that_answers_pings_is_kept_and_a_silent_one_is_dropped_with_growing_patience() {
    let (mut s, _) = committing_in(Script::connected(false));
    for _ in 0..20 {
        s.wait_ms(100);
        assert_eq!(s.request(), Request::Ping);
        s.respond(Response::Pong);
    }
    for timeout_ms in [500, 1000] {
        s.wait_ms(timeout_ms);
        assert!(!s.next.hang_up);
        s.wait_ms(100);
        assert!(s.next.hang_up);
        s.reconnect();
    }
}

#[test]
fn earlier_hang_ups_do_not_keep_a_parked_call_on_a_silent_node_for_longer() {
    let mut s = Script::connected(false);
    start!(s, wait);
    s.request();
    s.respond(Response::Answers(vec![text("", 5, 9)]));
    for _ in 0..4 {
        assert!(matches!(s.request(), Request::Park(_)));
        s.wait_ms(800);
        assert!(s.next.hang_up);
        s.sent.clear();
        s.reconnect();
    }
}

#[test]
fn a_query_that_waits_in_line_pings_less_and_less_but_still_notices_a_stall() {
    let mut s = Script::connected(false);
    start!(s, wait);
    assert!(matches!(s.request(), Request::Query { .. }));
    for silence_ms in [100, 400, 1600, 1600] {
        s.wait_ms(silence_ms - 100);
        s.assert_silent();
        s.wait_ms(100);
        assert_eq!(s.request(), Request::Ping);
        s.respond(Response::Pong);
    }
    s.wait_ms(1600 + 500);
    assert!(s.next.hang_up);
}

#[test]
fn a_query_that_waits_in_line_does_not_keep_a_parked_call_on_a_silent_node() {
    let mut s = Script::connected(false);
    start!(s, wait);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.parked();
    let _parked = s.task.take();
    start!(s, wait);
    assert!(matches!(s.request(), Request::Query { .. }));
    for _ in 0..3 {
        while s.sent.is_empty() {
            s.wait_ms(100);
        }
        assert_eq!(s.request(), Request::Ping);
        s.respond(Response::Pong);
    }
    s.wait_ms(800);
    assert!(s.next.hang_up, "it must have time to park elsewhere within the second");
}

#[test]
fn what_a_worker_sends_does_not_keep_a_parked_call_on_a_silent_node() {
    let mut s = Script::connected(false);
    start!(s, wait);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.parked();
    let _parked = s.task.take();
    start!(s, wait);
    assert!(matches!(s.request(), Request::Query { .. }));
    for silence_ms in [100, 300] {
        s.wait_ms(silence_ms);
        assert_eq!(s.request(), Request::Ping);
        s.respond(Response::Pong);
    }
    s.wait_ms(290);
    s.worker.notify(Request::Alive);
    s.poll();
    s.wait_ms(510);
    assert!(s.next.hang_up, "it must have time to park elsewhere within the second");
}

#[test]
fn earlier_hang_ups_do_not_keep_a_parked_call_waiting_for_a_welcome() {
    let mut s = Script::connected(false);
    start!(s, wait);
    s.serve(X, Want::Exact, text("x", 5, 10));
    for _ in 0..3 {
        s.wait_ms(800);
        assert!(s.next.hang_up);
        s.reconnect();
    }
    s.disconnect();
    s.worker.connected(false);
    s.poll();
    s.wait_ms(500);
    assert!(s.next.hang_up, "it must have time to park elsewhere within the second");
}

#[test]
fn the_workers_own_pause_is_not_held_against_its_node() {
    let (mut s, _) = committing_in(Script::connected(false));
    s.wait_ms(100);
    s.world.now.fetch_add(60_000_000, Relaxed);
    s.wait_ms(200);
    assert!(!s.next.hang_up);
}

#[test]
fn a_stall_is_noticed_even_if_every_call_gives_up_sooner() {
    let mut s = Script::connected(false);
    let noticed = (0..30).any(|_| {
        start!(s, wait);
        s.wait_ms(50);
        let hang_up = s.next.hang_up;
        s.cancel();
        hang_up
    });
    assert!(noticed);
}

#[test]
fn a_parked_worker_is_silent_unless_its_node_is_remote() {
    let mut s = start!(wait);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.parked();
    s.wait_ms(1000);
    assert_eq!(s.next.timer, Time::NEVER);
    s.assert_silent();

    s.connect(ClusterId(1), false).unwrap();
    s.parked();
    s.wait_ms(300);
    assert_eq!(s.request(), Request::Ping);
    s.wait_ms(500);
    assert!(s.next.hang_up, "it must have time to park elsewhere within the second");
}

#[test]
fn a_watched_node_that_stalls_is_left_by_a_call_that_commits_and_by_one_that_is_parked() {
    let mut parked = start!(wait);
    parked.serve(X, Want::Exact, text("x", 5, 10));
    parked.parked();
    parked.wait_ms(60_000);
    for mut s in [parked, committing().0] {
        s.wait_ms(120);
        s.stall();
        s.wait_ms(400);
        assert!(!s.next.hang_up);
        s.wait_ms(100);
        assert!(s.next.hang_up);
    }
}

#[test]
fn a_stall_is_held_against_a_watched_node_until_it_answers_a_ping() {
    let mut s = Script::new();
    s.stall();
    s.wait_ms(60_000);
    assert!(!s.next.hang_up, "an idle worker has no reason to move");
    (s, _) = committing_in(s);
    s.wait_ms(100);
    assert_eq!(s.request(), Request::Ping);
    s.respond(Response::Pong);
    s.wait_ms(900);
    s.assert_silent();
    s.wait_ms(100);
    assert_eq!(s.request(), Request::Ping);
}

#[test]
fn an_idle_holder_leaves_a_node_that_has_stopped_speaking() {
    let mut s = Script::<()>::new();
    let _hold = s.worker.hold(X.var);
    s.settle();
    for _ in 1..10 {
        s.wait_ms(20_000);
        s.respond(Response::Pong);
    }
    s.wait_ms(59_000);
    assert!(s.sent.iter().all(|sent| sent.request != Request::Ping));
    s.wait_ms(1500);
    assert!(s.next.hang_up);
}

#[test]
fn requests_over_the_limit_wait_for_a_response() {
    let mut s = Script::<()>::new();
    let submit = |_| s.worker.submit(Request::Ping, Vec::new()).unwrap();
    let _open: Vec<_> = (0..limits::OPEN_REQUESTS + 2).map(submit).collect();
    s.settle();
    assert_eq!(s.sent.len(), limits::OPEN_REQUESTS);
    s.request();
    s.respond(Response::Pong);
    assert_eq!(s.sent.len(), limits::OPEN_REQUESTS);
}
