//! What a worker sends first when it has moved to another node.

use std::collections::BTreeSet;

use super::*;

type Waiting = Task<Result<Response, Error>>;

/// Makes a request as a call would, and returns it with its id.
fn send(s: &mut Script<()>, request: Request) -> (Waiting, RequestId) {
    let worker = s.worker.clone();
    let mut task = Task::new(async move { worker.request(request).await });
    task.run();
    s.poll();
    (task, s.sent.pop_back().expect("it was sent").id)
}

fn park(s: &mut Script<()>, keys: impl IntoIterator<Item = Key>) -> (Waiting, RequestId) {
    let read = |key| Parked {
        key,
        version: Timestamp(5),
        unsure_in: None,
        digest: None,
        wants_item: false,
        was_empty: false,
    };
    let (priority, next, prefetch) = Default::default();
    let reads = keys.into_iter().map(read).collect();
    send(s, Request::Park(Park { priority, reads, next, prefetch, repeated: false }))
}

fn query(s: &mut Script<()>) -> (Waiting, RequestId) {
    let queries = vec![(A, Query::ConfirmedRead(vec![ask(Z, Want::Exact, Lock::None)]))];
    send(s, Request::Query { priority: Priority::default(), attempt: 1, queries })
}

fn take_ids(s: &mut Script<()>) -> Vec<RequestId> {
    s.sent.drain(..).map(|it| it.id).collect()
}

/// More parks than a connection takes at once, all on the same few keys.
fn crowd(s: &mut Script<()>) -> Vec<(Waiting, RequestId)> {
    (0..6000).map(|_| park(s, (0..20).map(|at| X.var.at(at)))).collect()
}

#[test]
fn only_parks_and_requests_to_resolve_pass_the_holds() {
    let mut s = Script::new();
    let _hold = s.worker.hold(Y.var);
    let _calls = [query(&mut s), park(&mut s, [X])];
    start!(s, async |tx: &Tx| tx.write(Z, value("z")));
    s.sent.clear();
    s.reconnect();
    let sent = Vec::from_iter(s.sent.drain(..).map(|it| it.request));
    use Request::{Attach, Enrol, Holds, Park, Query, Resolve};
    let is_right = matches!(
        sent[..],
        [Resolve { .. }, Park(_), Holds { .. }, Attach(_), Enrol(..), Query { .. }]
    );
    assert!(is_right, "{sent:?}");
}

#[test]
fn a_park_on_another_key_passes_a_crowd_and_so_does_a_new_call() {
    let mut s = Script::new();
    let (crowd, (_task, odd)) = (crowd(&mut s), park(&mut s, [X, Y]));
    s.reconnect();
    let mut sent = take_ids(&mut s);
    assert_eq!(sent[..3], [crowd[0].1, odd, crowd[1].1]);
    assert!(sent.len() < crowd.len() / 2);
    let (_task, new) = query(&mut s);
    assert!(new > odd && s.sent.is_empty());

    s.wait_ms(50);
    sent.extend(take_ids(&mut s));
    sent.sort();
    assert!(sent.into_iter().eq(crowd.iter().map(|it| it.1).chain([odd])), "each goes once");
}

#[test]
fn once_a_scout_is_woken_the_other_parks_on_its_key_go_next() {
    let mut s = Script::new();
    let _crowd = crowd(&mut s);
    let [scout, cancelled, follower] = [(); 3].map(|()| park(&mut s, [X, Y]));
    s.reconnect();
    assert!(!take_ids(&mut s).contains(&follower.1));
    drop(cancelled.0);
    s.deliver(scout.1, Response::Rerun(Reason::Woken, Vec::new())).unwrap();
    s.wait_ms(50);
    let sent = take_ids(&mut s);
    assert_eq!(sent[0], follower.1);
    assert!(!sent.contains(&cancelled.1));
    assert_eq!(BTreeSet::from_iter(&sent).len(), sent.len());
}

#[test]
fn a_second_move_repeats_the_parks_that_had_gone_and_those_that_had_not() {
    let mut s = Script::new();
    let crowd = crowd(&mut s);
    s.reconnect();
    s.sent.clear();
    s.reconnect();
    s.wait_ms(50);
    assert!(take_ids(&mut s).into_iter().eq(crowd.iter().map(|it| it.1)));
}

const COMMITS: usize = 40;

fn moved_after_many_commits() -> Script<()> {
    let mut s = Script::new();
    for _ in 0..COMMITS {
        start!(s, async |tx: &Tx| tx.write(X, value("x")));
        s.sent.retain(|it| !matches!(it.request, Request::Release(_)));
        s.parts();
        s.respond(Response::Committed(Timestamp(5000)));
    }
    s.wait_ms(1000);
    s.sent.clear();
    s.reconnect();
    s
}

fn count_releases(s: &Script<()>) -> usize {
    s.sent.iter().filter(|it| matches!(it.request, Request::Release(_))).count()
}

#[test]
fn many_releases_are_repeated_after_a_pause_that_further_moves_do_not_lengthen() {
    let mut s = moved_after_many_commits();
    s.wait_ms(200);
    assert_eq!(count_releases(&s), 0);
    for _ in 0..4 {
        s.sent.clear();
        s.reconnect();
        s.wait_ms(200);
        if count_releases(&s) > 0 {
            break;
        }
    }
    assert_eq!(count_releases(&s), COMMITS);
}

#[test]
fn closing_ends_that_pause() {
    let mut s = moved_after_many_commits();
    s.worker.close();
    s.poll();
    assert_eq!(count_releases(&s), COMMITS);
}
