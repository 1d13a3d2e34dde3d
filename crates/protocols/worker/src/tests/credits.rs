//! Calls that wait for credit before their bodies run.

use std::sync::atomic::AtomicU32;

use super::*;

/// A worker with one credit, and a count of the bodies that have run on it.
struct Calls {
    script: Script<()>,
    tasks: Vec<Option<Task<Outcome<(), Stop>>>>,
    bodies: Arc<AtomicU32>,
}

impl Calls {
    fn new() -> Self {
        let mut script = Script { credits: 1, ..Script::new() };
        script.reconnect();
        Self { script, tasks: Vec::new(), bodies: Arc::default() }
    }

    /// Starts a call that sets `key`. Each `KIND` is a body of another type.
    fn set<const KIND: u8>(&mut self, key: Key) {
        let (worker, bodies) = (self.script.worker.clone(), self.bodies.clone());
        let body = async move |tx: &Tx| {
            bodies.fetch_add(1, Relaxed);
            tx.write(key, value("new"))
        };
        self.start(async move { worker.atomically(body, pending()).await });
    }

    fn start(&mut self, call: impl Future<Output = Outcome<(), Stop>> + Send + 'static) {
        self.tasks.push(Some(Task::new(call)));
        self.settle();
    }

    fn settle(&mut self) {
        for _ in 0..3 {
            self.tasks.iter_mut().flatten().for_each(Task::run);
            self.script.settle();
        }
    }

    /// Commits the next transaction that has been sent, and returns the key that it sets.
    fn commit_next(&mut self) -> Key {
        let commit = loop {
            if let Request::Commit { parts, .. } = self.script.request() {
                break parts;
            }
        };
        self.script.respond(Response::Committed(Timestamp(9)));
        self.settle();
        commit[0].1.writes[0].cell()
    }
}

#[test]
fn a_call_waits_before_its_body_runs_and_kinds_take_turns() {
    let mut calls = Calls::new();
    [X, X, X, X].into_iter().for_each(|key| calls.set::<0>(key));
    calls.set::<1>(Y);
    assert_eq!(calls.bodies.load(Relaxed), 1);
    let order = [(); 5].map(|()| calls.commit_next());
    assert!(order[..3].contains(&Y), "{order:?}");
}

#[test]
fn a_waiting_call_that_is_dropped_sends_nothing_and_holds_up_no_other() {
    let mut calls = Calls::new();
    [X, Y, Z].into_iter().for_each(|key| calls.set::<0>(key));
    calls.tasks[1] = None;
    assert_eq!([(); 2].map(|()| calls.commit_next()), [X, Z]);
    assert_eq!(calls.bodies.load(Relaxed), 2);
}

#[test]
fn a_call_that_is_given_a_credit_and_never_runs_holds_up_the_next_only_briefly() {
    let mut calls = Calls::new();
    [X, Y, Z].into_iter().for_each(|key| calls.set::<0>(key));
    let _never_polled = calls.tasks[1].take();
    assert_eq!(calls.commit_next(), X);
    calls.script.wait_ms(100);
    calls.settle();
    assert_eq!(calls.commit_next(), Z);
}

#[test]
fn a_woken_body_runs_at_once_though_there_is_no_credit() {
    let mut calls = Calls::new();
    let (worker, bodies) = (calls.script.worker.clone(), calls.bodies.clone());
    let body = async move |tx: &Tx| {
        bodies.fetch_add(100, Relaxed);
        tx.read(X).await?;
        Err(tx.retry())
    };
    calls.start(async move { worker.atomically(body, pending()).await });
    calls.script.request();
    calls.script.respond(Response::Answers(vec![text("", 5, 9)]));
    calls.settle();
    assert!(matches!(calls.script.request(), Request::Park(_)));
    [Y, Z].into_iter().for_each(|key| calls.set::<0>(key));
    calls.script.respond(Response::Rerun(Reason::Woken, Vec::new()));
    calls.settle();
    assert_eq!(calls.bodies.load(Relaxed), 201);
}

#[test]
fn waiting_calls_fail_with_the_rest_when_there_is_no_node() {
    let mut calls = Calls::new();
    calls.script.disconnect();
    [X, Y, Z].into_iter().for_each(|key| calls.set::<0>(key));
    for _ in 0..11 {
        calls.script.wait_ms(1000);
        calls.settle();
    }
    let unreachable = Err(Error::Unreachable(None).into());
    assert!(
        calls.tasks.iter().flatten().all(|it| it.output.as_ref().unwrap().result == unreachable)
    );
}

/// Nothing answers a park, so no later poll would hand out its credit.
#[test]
fn a_call_that_parks_passes_its_credit_on_at_once() {
    let mut calls = Calls::new();
    let worker = calls.script.worker.clone();
    let body = async move |tx: &Tx| {
        tx.read(X).await?;
        Err(tx.retry())
    };
    calls.start(async move { worker.atomically(body, pending()).await });
    calls.set::<0>(Y);
    calls.script.request();
    calls.script.respond(Response::Answers(vec![text("", 5, 9)]));
    calls.settle();
    assert!(matches!(calls.script.request(), Request::Park(_)));
    assert_eq!(calls.commit_next(), Y);
}

/// No time passes in these stories, so a reservation that is left behind would never end.
#[test]
fn a_call_whose_joined_reads_are_answered_apart_leaves_no_reservation_behind() {
    let mut calls = Calls::new();
    let worker = calls.script.worker.clone();
    let body = async move |tx: &Tx| {
        futures_util::future::try_join(tx.read(X), apart(tx, tx.read(Y))).await?;
        tx.write(X, value("new"))
    };
    calls.start(async move { worker.atomically(body, pending()).await });
    calls.set::<0>(Z);
    for _ in [X, Y] {
        assert_eq!(calls.script.asks().len(), 1);
        calls.script.answer([text("old", 5, 9)]);
    }
    calls.settle();
    assert_eq!([(); 2].map(|()| calls.commit_next()), [X, Z]);
}

#[test]
fn a_call_that_ends_without_another_request_gives_its_credit_to_the_next() {
    let mut calls = Calls::new();
    let worker = calls.script.worker.clone();
    let body = async move |tx: &Tx| tx.read(X).await.map(drop);
    calls.start(async move { worker.atomically(body, pending()).await });
    let worker = calls.script.worker.clone();
    calls.start(async move { worker.atomically(async |_: &Tx| Ok(()), pending()).await });
    calls.set::<0>(Y);
    calls.script.request();
    calls.script.answer([text("old", 5, 9)]);
    // The first is dropped once it has its answer, and the second has no request to make.
    calls.tasks[0] = None;
    calls.settle();
    assert_eq!(calls.commit_next(), Y);
}
