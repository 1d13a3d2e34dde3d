//! What a worker tells its gateway of its calls.

use tessel_wire::calls::{Ended, KeyUse, Phase};

use super::*;

fn reporting<T>() -> Script<T> {
    let script = Script::new();
    script.worker.expect_format(Format::NEWEST);
    script
}

impl<T> Script<T> {
    /// The lines of all the reports that have been sent, or are sent within two seconds.
    fn reported(&mut self) -> Vec<Ended> {
        self.wait_ms(2000);
        let lines =
            |it: FromWorker| if let Request::Report(it) = it.request { it.0 } else { Vec::new() };
        self.sent.drain(..).flat_map(lines).collect()
    }
}

#[test]
fn a_calls_time_is_divided_and_its_conflict_is_blamed_on_the_key_that_changed() {
    let mut s = reporting();
    let world = s.world.clone();
    start!(s, async move |tx| {
        tx.read(X).await?;
        tx.read(Y).await?;
        world.now.fetch_add(1000, Relaxed);
        tx.write(X, value("new"))
    });
    s.wait_ms(3);
    s.serve(X, Want::Exact, text("x", 5, 10));
    s.serve(Y, Want::Exact, text("y", 5, 10));
    s.parts();
    s.wait_ms(10);
    s.respond(Response::Refused(Refusal::Conflict));
    s.asks();
    s.wait_ms(20);
    s.answer([text("x", 5, 15), text("other", 12, 15)]);
    s.parts();
    s.wait_ms(7);
    s.respond(Response::Committed(Timestamp(20)));
    s.assert_silent();

    let [ended] = &s.reported()[..] else { panic!("not one line") };
    assert!(ended.name.ends_with("_is_blamed_on_the_key_that_changed"), "{}", ended.name);
    assert_eq!(Phase::ACTIVE.map(|it| ended.spent.of(it) / 1000), [0, 3, 30, 7, 2]);
    assert_eq!((&ended.latencies_us[..], ended.attempts, ended.conflicts), (&[42_000][..], 2, 1));
    let written = KeyUse { writes: 2, ..KeyUse::default() };
    assert_eq!(
        ended.keys,
        [(X, written), (Y, KeyUse { conflicts: 1, waited_us: 30_000, writes: 0 })]
    );
}

#[test]
fn a_dropped_call_counts_as_failed_and_its_wait_is_not_blamed_on_its_body() {
    let mut s = reporting();
    start!(s, async |tx| tx.read(X).await);
    s.wait_ms(30);
    s.drop_call();
    let [ended] = &s.reported()[..] else { panic!("not one line") };
    assert_eq!(
        (Phase::ACTIVE.map(|it| ended.spent.of(it)), ended.failures),
        ([0, 30_000, 0, 0, 0], 1)
    );
}

#[test]
fn time_parked_is_no_part_of_the_latency() {
    let mut s = reporting();
    start!(s, async |tx| if tx.read(X).await? == value("no") {
        Err(tx.retry())
    } else {
        tx.add(Z, 1)
    });
    s.wait_ms(1);
    s.serve(X, Want::Exact, text("no", 5, 10));
    s.parked();
    s.wait_ms(40);
    s.respond(Response::Rerun(Reason::Woken, vec![text("yes", 12, 15)]));
    s.parts();
    s.respond(Response::Committed(Timestamp(20)));
    let [ended] = &s.reported()[..] else { panic!("not one line") };
    assert_eq!((&ended.latencies_us[..], ended.spent.of(Phase::Parked)), (&[1000][..], 40_000));
    assert_eq!((ended.attempts, ended.conflicts), (2, 0));
}

#[test]
fn many_calls_share_a_report() {
    let (mut s, mut reports) = (reporting(), Vec::new());
    for _ in 0..100 {
        start!(s, async |tx| tx.add(Z, 1));
        let commit = s.sent.iter().rfind(|it| it.request.parts().count() > 0).unwrap().id;
        s.deliver(commit, Response::Committed(Timestamp(20))).unwrap();
        s.wait_ms(10);
    }
    s.worker.close();
    s.poll();
    for FromWorker { request, .. } in s.sent {
        reports.extend(if let Request::Report(it) = request { it.0 } else { Vec::new() });
    }
    assert_eq!((reports.len(), reports.iter().map(|it| it.latencies_us.len()).sum()), (2, 100));
}
