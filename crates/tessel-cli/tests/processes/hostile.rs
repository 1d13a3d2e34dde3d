//! A client that lies, floods or stalls, beside one that does not.

use std::net::TcpStream;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use tessel_wire::reclaim::{Enrolment, Holder};
use tessel_wire::worker::{Park, Parked, Receipt, Request, Response};
use tessel_wire::*;

use crate::raw::{Raw, SECRET};
use crate::rig::{Rig, eventually, freeze, in_time, signal};

const A: HostId = HostId(1);
const B: HostId = HostId(2);

fn id(born: u64, hosts: &[HostId]) -> TxId {
    TxId::new(Timestamp(born), SECRET.session(), hosts.iter().copied())
}

fn resolve(born: u64, hosts: &[HostId]) -> Request {
    Request::Resolve { id: id(born, hosts), hosts: hosts.into() }
}

fn commit(born: u64, parts: Vec<(HostId, Part)>) -> Request {
    let hosts: Vec<_> = parts.iter().map(|(host, _)| *host).collect();
    Request::Commit { id: id(born, &hosts), priority: Priority::default(), parts }
}

fn spare(host: HostId) -> Key {
    VarId::root(host).at(VarId::ROOT_LEN - 1)
}

fn set(host: HostId, bytes: usize) -> (HostId, Part) {
    let writes = vec![Write::Set(spare(host), Value::from(&vec![1; bytes][..]))];
    (host, Part { writes, ..Part::default() })
}

fn read(host: HostId, times: usize) -> (HostId, Query) {
    let ask = Ask { key: spare(host), want: Want::Exact, lock: Lock::None };
    (host, Query::Read { asks: vec![ask; times], at: Timestamp::NEVER })
}

fn query(queries: Vec<(HostId, Query)>) -> Request {
    Request::Query { priority: Priority::default(), attempt: 1, queries }
}

fn park(keys: impl Iterator<Item = Key>) -> Request {
    let version = Timestamp(Timestamp::LIMIT.0 - 1);
    let reads = keys.map(|key| Parked {
        key,
        version,
        unsure_in: None,
        wants_item: false,
        was_empty: false,
        digest: None,
    });
    let (priority, next, prefetch) = (Priority::default(), Priority::default(), vec![read(A, 1)]);
    Request::Park(Park { priority, reads: reads.collect(), next, prefetch, repeated: false })
}

fn attack(rig: &Rig) -> Raw {
    Raw::worker(rig.node(0).address(), None)
}

fn rounds(raw: &mut Raw) -> u64 {
    let Response::Status(status) = raw.ask(Request::Status) else { panic!("no status") };
    status.gateway.rounds
}

/// An honest worker of each node commits on all the hosts.
pub fn is_unharmed(rig: &mut Rig) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    rig.settle();
    for index in 0..rig.nodes().len() {
        assert_eq!(rig.node_mut(index).exit_status(), None);
        runtime.block_on(in_time(async {
            let (worker, mut counters) = (rig.worker(index).await, Vec::new());
            for host in worker.hosts().await.unwrap() {
                counters.push(worker.on(host).counter(0).await.unwrap());
            }
            let add = async |tx: &_| counters.iter().try_for_each(|counter| counter.add(tx, 1));
            worker.atomically(add).await.unwrap();
            assert_eq!(worker.atomically(async |tx| counters[0].get(tx).await).await.unwrap(), 1);
        }));
    }
}

/// One forger keeps a single priority, and the other invents an older one for each lock.
#[test]
fn forged_priorities_and_attempts_keep_no_one_from_a_variable() {
    const OLD: Timestamp = Timestamp(100_000);
    let rig = Rig::new(1);
    eventually("every honest call will be younger", || (attack(&rig).clock > OLD).then_some(()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let worker = runtime.block_on(rig.worker(0));
    let var = runtime.block_on(worker.var(0i64)).unwrap();
    let ask = Ask { key: var.id().key(), want: Want::Exact, lock: Lock::Exclusive };
    let queries = vec![(ask.key.host(), Query::Read { asks: vec![ask], at: Timestamp::NEVER })];
    for step in [0, 1] {
        let (mut raw, queries) = (attack(&rig), queries.clone());
        let priority = move |n: u32| Priority {
            drawn: Timestamp(OLD.0 - u64::from(n * step)),
            session: SECRET.session(),
        };
        let mut hog = move |n: u32| {
            let queries = queries.clone();
            let answer = raw.ask(Request::Query { priority: priority(n), attempt: n, queries });
            assert!(!matches!(answer, Response::Invalid(_)), "{answer:?}");
            if step > 0 {
                raw.send(Request::Leave(priority(n - 1)));
            }
            std::thread::sleep(Duration::from_millis(5));
        };
        hog(100);
        let (stop, stopped) = mpsc::channel::<()>();
        let forger = std::thread::spawn(move || {
            (101..).take_while(|_| stopped.try_recv() == Err(TryRecvError::Empty)).for_each(hog)
        });
        let bump = async |tx: &_| var.write(tx, var.read(tx).await? + 1);
        runtime.block_on(in_time(worker.atomically(bump))).unwrap();
        drop(stop);
        forger.join().unwrap();
    }
}

#[test]
fn no_timestamp_drags_the_clocks_to_their_end() {
    let mut rig = Rig::new(3);
    let mut raw = attack(&rig);
    raw.is_refused(resolve(u64::MAX, &[A]), "out of range");
    let last = Timestamp::LIMIT.0 - 1;
    let priority = Priority { drawn: Timestamp(last), session: SECRET.session() };
    let lies = [
        resolve(last, &[A]),
        commit(last, vec![set(A, 1), set(B, 1)]),
        query(vec![(A, Query::Extend { conditions: Vec::new(), at: Timestamp(last) })]),
        Request::Query { priority, attempt: 1, queries: vec![read(A, 1)] },
        Request::Release(Receipt {
            id: id(1, &[A, B]),
            hosts: vec![A, B],
            timestamp: Timestamp(last),
            secret: SECRET,
        }),
    ];
    for lie in lies.iter().cycle().take(1000) {
        assert_eq!(raw.ask(lie.clone()), Response::Again);
    }
    assert!(raw.clock.0 < Timestamp::LIMIT.0 / 1000);
    is_unharmed(&mut rig);
    // Gateways whose clocks restart at zero must still come to accept honest workers' priorities.
    rig.kill_all();
    rig.start().unwrap();
    is_unharmed(&mut rig);
}

#[test]
fn a_commit_is_decided_only_by_its_own_hosts_and_released_only_by_its_own_session() {
    let rig = Rig::new(3);
    let mut raw = attack(&rig);
    let Response::Committed(timestamp) = raw.ask(commit(1, vec![set(A, 1), set(B, 1)])) else {
        panic!("it did not commit")
    };
    let id = id(1, &[A, B]);
    for hosts in [vec![A], vec![A, B, HostId(3)], vec![A, HostId(3)]] {
        raw.is_refused(Request::Resolve { id, hosts: hosts.clone() }, "not that commit's hosts");
        let receipt = Receipt { id, hosts, timestamp, secret: SECRET };
        raw.is_refused(Request::Release(receipt), "not that commit's hosts");
    }
    let forged = Receipt { id, hosts: vec![A, B], timestamp, secret: Secret(id.session.0) };
    raw.is_refused(Request::Release(forged), "only the session");

    let cluster = rig.survey().unwrap().map.cluster;
    let text = |hosts| format!("{cluster}-{}-1-{hosts}-{:016x}", id.session, id.seal);
    assert!(rig.tessel(&["resolve", &text("1.2")]).ok().to_lowercase().contains("committed"));
    rig.tessel(&["resolve", &text("1.3")]).fails_with("not the id of a commit");
}

#[test]
fn no_request_acts_for_a_session_whose_secret_was_not_shown() {
    let rig = Rig::new(1);
    let (session, nobody) = (SECRET.session(), Priority::default());
    let priority = Priority { drawn: Timestamp(1), session };
    let holder = Holder { session, connection: 2, node: NodeId(1), process: Default::default() };
    let enrolment =
        Enrolment { holder: holder.clone(), adopted: Vec::new(), sponsors: None, is_firm: false };
    let Request::Park(parked) = park([spare(A)].into_iter()) else { unreachable!() };
    let forgeries = [
        commit(1, vec![(A, Part::default())]),
        Request::Attach(holder),
        query(vec![(A, Query::Enrol(enrolment.into()))]),
        Request::Query { priority, attempt: 1, queries: vec![read(A, 1)] },
        Request::Park(Park { priority, ..parked.clone() }),
        Request::Park(Park { priority: nobody, next: priority, ..parked }),
        Request::Leave(priority),
        Request::Return(priority, spare(A)),
    ];
    let (mut forger, other) = (Raw::anonymous(rig.node(0).address(), None), Secret(session.0));
    forgeries.iter().for_each(|it| forger.is_refused(it.clone(), "only the session"));
    forger.send(Request::Identify(other));
    forgeries.iter().for_each(|it| forger.is_refused(it.clone(), "only the session"));
    let id = TxId::new(Timestamp(1), other.session(), [A]);
    forger.is_refused(Request::Commit { id, priority, parts: vec![set(A, 1)] }, "only the session");
    forger.is_refused(Request::Identify(SECRET), "only the session");

    // The forged commit left nothing behind, and anyone may ask about the real one.
    let committed = attack(&rig).ask(commit(1, vec![set(A, 1)]));
    assert!(matches!(committed, Response::Committed(_)), "{committed:?}");
    assert_eq!(forger.ask(resolve(1, &[A])), committed);
}

#[test]
fn hosts_that_do_not_exist_leave_nothing_behind() {
    let mut rig = Rig::new(1);
    let (mut raw, ghosts) = (attack(&rig), [HostId(8), HostId(9)]);
    raw.is_refused(resolve(1, &[HostId(u32::MAX)]), "there is no host");
    assert_eq!(raw.ask(park([spare(ghosts[1])].into_iter())), Response::Again);
    for born in 1..100 {
        let receipt = Receipt {
            id: id(born, &ghosts),
            hosts: ghosts.into(),
            timestamp: Timestamp(1),
            secret: SECRET,
        };
        raw.send(Request::Release(receipt));
        let asked = raw.send(resolve(born, &ghosts));
        raw.send_as(asked, Request::Cancel);
    }
    assert_eq!(rounds(&mut raw), 0);
    // A release must not make a round that is under way outlast its caller either.
    for request in [commit(1, ghosts.map(|host| set(host, 1)).into()), resolve(1, &ghosts)] {
        let (asked, hosts) = (raw.send(request), ghosts.into());
        let receipt =
            Receipt { id: id(1, &ghosts), hosts, timestamp: Timestamp(1), secret: SECRET };
        raw.send(Request::Release(receipt));
        raw.send_as(asked, Request::Cancel);
        assert_eq!(rounds(&mut raw), 0);
    }
    raw.send(resolve(1, &ghosts));
    assert_eq!(rounds(&mut raw), 1);
    raw = attack(&rig);
    eventually("the round has left with its caller", || (rounds(&mut raw) == 0).then_some(()));
    is_unharmed(&mut rig);
}

#[test]
fn a_cancelled_commit_does_not_answer_the_next_request_with_its_id() {
    let mut rig = Rig::new(3);
    let mut raw = attack(&rig);
    // All three are read before the other host can vote.
    let other = rig.node(1).pid().unwrap();
    freeze(other);
    let reused = raw.send(commit(1, vec![set(A, 1), set(B, 1)]));
    raw.send_as(reused, Request::Cancel);
    raw.send_as(reused, park([spare(A)].into_iter()));
    raw.ask(Request::Ping);
    signal(other, rustix::process::Signal::CONT);
    raw.ask(resolve(1, &[A, B]));
    drop(raw);
    eventually("the park has left with its worker", || {
        let status = rig.survey().ok()?.report(NodeId(1))?.gateway.clone();
        (status.parked == 0).then_some(())
    });
    is_unharmed(&mut rig);
}

#[test]
fn each_limit_is_named_when_it_is_met() {
    let mut rig = Rig::new(1);
    let mut raw = attack(&rig);
    raw.is_refused(query(vec![read(A, limits::KEYS + 1)]), "keys in one request");
    raw.is_refused(query(vec![read(A, 1), read(A, 1)]), "each of its hosts once");
    let many: Vec<_> = (0..=limits::HOSTS as u32).map(HostId).collect();
    raw.is_refused(resolve(1, &many), "hosts in one request");
    let adopted = vec![VarId::root(A); limits::BATCH + 1];
    raw.is_refused(Request::Enrol(A, adopted, None), "variables in one enrolment");
    let large = commit(1, vec![set(A, limits::VALUE_BYTES + 1)]);
    assert_eq!(raw.ask(large), Response::Refused(Refusal::Malformed));

    for born in 0..limits::OPEN_REQUESTS {
        raw.send(resolve(born as u64, &[HostId(9)]));
    }
    raw.is_refused(query(vec![read(A, 1)]), "requests open on one connection");

    raw = attack(&rig);
    let heavy = || park(std::iter::repeat_n(spare(A), limits::KEYS / 2));
    (0..15).for_each(|_| _ = raw.send(heavy()));
    raw.is_refused(heavy(), "bytes of requests open");
    is_unharmed(&mut rig);
}

#[test]
fn no_value_is_stored_that_an_answer_could_not_hold() {
    let rig = Rig::new(1);
    let mut raw = attack(&rig);
    let mut store = |born, refs| {
        let value = Value::new(&[1], vec![VarId::root(A); refs]);
        let writes = vec![Write::Set(spare(A), value)];
        raw.ask(commit(born, vec![(A, Part { writes, ..Part::default() })]))
    };
    assert!(matches!(store(1, limits::VALUE_REFS), Response::Committed(_)));
    assert_eq!(store(2, 600_000), Response::Refused(Refusal::Malformed));
    let Response::Answers(answers) = raw.ask(query(vec![read(A, 1)])) else { panic!("no answer") };
    assert!(matches!(&answers[0], Answer::Read { seen, .. } if seen.len() == 1));
}

#[test]
fn a_woken_park_is_not_sent_pages_of_cells() {
    let rig = Rig::new(1);
    let mut raw = attack(&rig);
    raw.ask(commit(1, vec![set(A, 1)]));
    let Request::Park(mut parked) = park([spare(A)].into_iter()) else { unreachable!() };
    let want = Want::Inspect(inspect::Inspect { cells: 1024, only_referring: false });
    let asks = vec![Ask { key: VarId::root(A).head(), want, lock: Lock::None }];
    parked.prefetch = vec![(A, Query::Read { asks, at: Timestamp::NEVER })];
    parked.reads[0].version = Timestamp(1);
    let woken = raw.ask(Request::Park(parked));
    assert!(matches!(woken, Response::Rerun(_, answers) if answers.is_empty()));
}

#[test]
fn answers_from_many_hosts_still_fit_in_a_frame() {
    let rig = Rig::new(5);
    let (mut raw, hosts) = (attack(&rig), (1..=5).map(HostId));
    for host in hosts.clone() {
        // A change of leader may refuse a commit, which a worker then sends under a new id.
        let stored = eventually("the value is stored", || {
            let stored = raw.ask(commit(raw.clock.0 + 1, vec![set(host, limits::VALUE_BYTES)]));
            (stored != Response::Refused(Refusal::Conflict)).then_some(stored)
        });
        assert!(matches!(stored, Response::Committed(_)), "{stored:?}");
    }
    let answers = raw.ask(query(hosts.map(|host| read(host, 7)).collect()));
    assert!(matches!(answers, Response::Answers(answers) if answers.len() == 5));
}

#[test]
fn callers_that_say_nothing_or_read_nothing_keep_no_one_out() {
    let mut rig = Rig::new(1);
    let silent = (0..300).map(|_| TcpStream::connect(rig.node(0).address()).unwrap());
    let _silent: Vec<_> = silent.collect();
    let mut deaf = attack(&rig);
    deaf.ask(commit(1, vec![set(A, limits::VALUE_BYTES)]));
    (0..50).for_each(|_| _ = deaf.send(query(vec![read(A, 1)])));
    is_unharmed(&mut rig);
}

#[test]
fn a_name_sends_the_operators_terminal_no_control_characters() {
    let (rig, name) = (Rig::new(1), "a\x1b[2J\u{9b}2J\nb");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(in_time(async {
        let worker = rig.worker(0).await;
        worker.register(name, &worker.var(name.to_owned()).await.unwrap()).await.unwrap();
    }));
    let path = serde_json::Value::from(name).to_string();
    for args in [&["names"][..], &["names", "--json"], &["get", &path]] {
        let printed = rig.tessel(args).ok();
        assert!(printed.contains("2J") && !printed.contains(['\x1b', '\u{9b}']), "{printed:?}");
    }
    assert_eq!(rig.tessel(&["names"]).ok().lines().count(), 1);
    assert_eq!(rig.tessel(&["names", "--json"]).json()["names"][0]["name"], name);
}
