//! What a reader's certificate may ask, and what the log says of those who change things.

use std::fs;
use std::sync::Arc;

use serde_json::Value as Json;
use tessel_wire::jobs::{About, Question, Run};
use tessel_wire::reclaim::{Enrolment, Holder};
use tessel_wire::worker::{Park, Parked, Receipt, Request, Response};
use tessel_wire::*;

use crate::raw::{Raw, SECRET};
use crate::rig::{Process, command, eventually};
use crate::tls::Guarded;

/// Makes a variable that holds 1, and gives its key.
fn make(cluster: &Guarded, name: &str) -> Key {
    let made = cluster.run("worker", &["set", "--create", name, "1", "--json"]).json();
    made["id"].as_str().unwrap().parse::<tessel::Id>().unwrap().key()
}

fn call(raw: &Raw) -> Priority {
    Priority { drawn: raw.clock, session: SECRET.session() }
}

fn query(raw: &Raw, host: HostId, query: Query) -> Request {
    Request::Query { priority: call(raw), attempt: 2, queries: vec![(host, query)] }
}

fn read(key: Key, want: Want, lock: Lock) -> Query {
    Query::Read { asks: vec![Ask { key, want, lock }], at: Timestamp::NEVER }
}

fn holder() -> Holder {
    Holder { session: SECRET.session(), connection: 1, node: NodeId(1), process: Arc::default() }
}

#[test]
fn a_reader_is_refused_every_request_that_does_more_than_read() {
    let cluster = Guarded::new();
    let key = make(&cluster, "stock");
    let (host, identity) = (key.host(), cluster.certs.identity("reader"));
    let mut raw = Raw::worker(cluster.address(), Some(&identity));
    let [own, other] = [SECRET.session(), SessionId(1)].map(|it| TxId::new(raw.clock, it, [host]));
    let jobs = |about| Want::Jobs(Question { about, own: Vec::new() }.into());
    let (name, at) = (|| "audit".to_owned(), Timestamp::NEVER);
    let on_feed = |want| Query::Feed(feed::Request { at, want }.into());
    let park = |wants_item| {
        let read = Parked {
            key,
            version: at,
            unsure_in: None,
            digest: None,
            wants_item,
            was_empty: false,
        };
        let prefetch = vec![(host, read_item(key))];
        Request::Park(Park {
            priority: call(&raw),
            reads: vec![read],
            next: call(&raw),
            prefetch,
            repeated: false,
        })
    };
    let commit =
        |part| Request::Commit { id: own, priority: call(&raw), parts: vec![(host, part)] };

    let wants = [
        Want::Item { taken: Taken::default() },
        Want::SpeculativeTake,
        Want::Lock(Access::WRITE),
        Want::IfFree,
        Want::Front(1),
        jobs(About::Next(Run::default())),
        jobs(About::First(Run::default())),
    ];
    let mut queries = Vec::from_iter(wants.map(|want| read(key, want, Lock::None)));
    queries.extend([
        Query::ConfirmedRead(read_item(key).asks().into()),
        Query::Export(key.var, 1000),
        Query::DropCopy(key.var),
        on_feed(feed::Want::Subscribe(name(), feed::Terms { keep_bytes: 1, is_temporary: true })),
        on_feed(feed::Want::Unsubscribe(name())),
        on_feed(feed::Want::Keep(name(), at)),
        on_feed(feed::Want::Give(None)),
        on_feed(feed::Want::Check(name(), at)),
        on_feed(feed::Want::Read { name: name(), done: at, from: None, vars: None }),
        on_feed(feed::Want::ReadOn { name: name(), done: at, from: None, vars: None, reached: at }),
    ]);
    let mut for_workers = Vec::from_iter(queries.into_iter().map(|it| query(&raw, host, it)));
    for_workers.extend([
        commit(Part { writes: vec![Write::Set(key, Value::from(&[2][..]))], ..Part::default() }),
        commit(Part::default()),
        Request::Resolve { id: other, hosts: vec![host] },
        Request::Release(Receipt { id: own, hosts: vec![host], timestamp: at, secret: SECRET }),
        Request::NewHost(placement::Wish::Spares),
        park(true),
    ]);
    let for_operators = [
        query(&raw, HostId::DIRECTORY, read(ClusterMap::KEY, Want::Exact, Lock::None)),
        Request::Override { host, gone: NodeId(2) },
        Request::OverrideSeed(name()),
        Request::Stopped(Vec::new()),
        Request::Found(host),
        Request::Condemn(name()),
        Request::CondemnSessions(vec![SessionId(1)]),
        Request::Backup(host, backup::Order::Hold),
    ];
    let scope = snapshot::Scope::CLUSTER;
    let allowed = [
        query(&raw, host, read(key, Want::Exact, Lock::Exclusive)),
        query(&raw, host, read(key, Want::Listing(0), Lock::None)),
        query(&raw, host, read(key, jobs(About::Counts), Lock::None)),
        query(&raw, host, Query::Extend { conditions: Vec::new(), at }),
        query(&raw, host, Query::Confirm { conditions: Vec::new(), at }),
        query(&raw, host, Query::Import(key.var)),
        query(&raw, host, Query::Recollect(other)),
        query(&raw, host, on_feed(feed::Want::Status(Vec::new()))),
        park(false),
        Request::Snapshot(call(&raw), snapshot::Request::Open { scope, life_ms: 1000 }.into()),
        Request::Ping,
        Request::Map,
        Request::Status,
        Request::Headroom,
        Request::Load,
        Request::Awaited,
        Request::Calls,
        Request::Writers(vec![key]),
        Request::Writers(vec![key]),
        Request::Packets,
        Request::Slowness,
        Request::Laggards,
        Request::Calls,
        Request::Writers(vec![key]),
        Request::Unheard(SessionId(0)),
        Request::Why(key.var),
        Request::Residences(vec![key.var]),
    ];
    for_workers.into_iter().for_each(|it| raw.is_refused(it, "a reader may only read"));
    for_operators.into_iter().for_each(|it| raw.is_refused(it, "role of operator"));
    for request in allowed {
        let response = raw.ask(request.clone());
        assert!(!matches!(response, Response::Invalid(_)), "{request:?} got {response:?}");
    }
    let outcome = raw.ask(Request::Resolve { id: own, hosts: vec![host] });
    assert_eq!(outcome, Response::Refused(Refusal::Conflict));
    cluster.certs.run("reader", &["init", cluster.address()]).fails_with("role of operator");
    assert_eq!(cluster.run("worker", &["get", "stock"]).ok(), "1");
    cluster.is_unharmed();
}

fn read_item(key: Key) -> Query {
    read(key, Want::Item { taken: Taken::default() }, Lock::None)
}

/// A worker makes the same requests, to show that they would be seen.
#[test]
fn a_reader_gets_no_lock_and_holds_its_variables() {
    let cluster = Guarded::new();
    for (role, is_given) in [("reader", false), ("worker", true)] {
        let (key, identity) = (make(&cluster, role), cluster.certs.identity(role));
        let mut raw = Raw::worker(cluster.address(), Some(&identity));
        raw.send(Request::Holds { taken: vec![key.var], dropped: Vec::new() });
        raw.send(Request::HoldsInBlocks(vec![tessel_wire::Block::of(key.var)]));
        raw.send(Request::Attach(holder()));
        let enrolment =
            Enrolment { holder: holder(), adopted: vec![key.var], sponsors: None, is_firm: false };
        let enrolled = raw.ask(query(&raw, key.host(), Query::Enrol(enrolment.into())));
        assert!(
            matches!(&enrolled, Response::Answers(it) if matches!(it[..], [Answer::Holds { .. }]))
        );
        let Response::Why(why) = raw.ask(Request::Why(key.var)) else { panic!("no answer") };
        assert_eq!(why.holders.len(), 1, "{why:?}");

        // A lock is taken from a worker that falls silent, so a slow run has to ask again.
        let mut has_lock = || {
            raw.ask(query(&raw, key.host(), read(key, Want::Exact, Lock::Exclusive)));
            let Response::Status(status) = raw.ask(Request::Status) else { panic!("no answer") };
            status.activity.oldest.iter().any(|it| it.attempt == 2 && it.hosts == [key.host()])
        };
        match is_given {
            true => eventually("the worker has a lock", || has_lock().then_some(())),
            false => assert!((0..20).all(|_| !has_lock())),
        }
    }
}

#[test]
fn a_readers_handle_keeps_its_variable_until_the_reader_exits() {
    let cluster = Guarded::with_settings(&[("TESSEL_RECLAIM_EVERY", "0.5")]);
    let [held, garbage] = ["held", "garbage"].map(|it| format!("var:{}", make(&cluster, it).var));
    let mut reader = cluster.run("reader", &["watch", &held, "--latest"]);
    assert_eq!(reader.line(), "1");
    let state = |id: &str| cluster.run("operator", &["why", "--json", id]).json()["state"].take();
    for name in ["held", "garbage"] {
        cluster.run("worker", &["unset", name]).ok();
    }
    eventually("the garbage has gone", || (state(&garbage) == "gone").then_some(()));
    cluster.run("worker", &["set", &held, "2"]).ok();
    assert_eq!(reader.line(), "2");
    drop(reader);
    eventually("the reader's variable has gone", || (state(&held) == "gone").then_some(()));
}

/// These commands are not kept on TCP, and the node's own user runs them.
#[test]
fn a_reader_on_the_nodes_machine_can_look_and_change_nothing() {
    let cluster = Guarded::new();
    let id = format!("var:{}", make(&cluster, "stock").var);
    let run = |args: &[&str]| {
        let mut command =
            command(&[args, &["--address", cluster.address(), "--timeout", "50"]].concat());
        Process::start(command.env("TESSEL_TLS", cluster.certs.folder("reader")))
    };
    for args in [
        &["set", "stock", "2"][..],
        &["unset", "stock"],
        &["set", "--create", "new", "2"],
        &["watch", "stock"],
    ] {
        run(args).fails_with("a reader may only read");
    }
    run(&["drain", "2"]).fails_with("role of operator");
    assert_eq!([run(&["get", "stock"]).ok(), run(&["get", &id]).ok()], ["1", "1"]);
    assert!(run(&["names"]).ok().contains("stock") && run(&["why", &id]).ok().contains("stock"));
    eventually("all is well", || {
        let status: Json =
            serde_json::from_slice(&run(&["status", "--json"]).output().stdout).ok()?;
        status["healthy"].as_bool()?.then_some(())
    });
    let mut watch = run(&["watch", "stock", "--latest"]);
    assert_eq!(watch.line(), "1");
    cluster.run("worker", &["set", "stock", "3"]).ok();
    assert_eq!(watch.line(), "3");
}

#[test]
fn the_log_says_who_changed_a_name_or_a_consumer_and_who_gave_an_order() {
    let cluster = Guarded::new();
    let certs = cluster.certs.folder("");
    crate::rig::tessel(&["certs", certs.to_str().unwrap(), "--add", "operator", "--name", "ann"])
        .ok();
    let run = |args: &[&str]| cluster.run("ann", &[args, &["--timeout", "50"]].concat());
    run(&["set", "--create", "kept", "1"]).ok();
    run(&["set", "--create", "two\nlines", "1"]).ok();
    run(&["unset", "two\nlines"]).ok();
    run(&["feed", "--consumer", "audit", "--once"]).ok();
    run(&["feed", "--drop", "audit"]).ok();
    run(&["pin", "2"]).ok();
    run(&["backup", cluster.certs.folder("backup").to_str().unwrap()]).ok();
    let order = Request::Override { host: HostId(1), gone: NodeId(9) };
    Raw::worker(cluster.address(), Some(&cluster.certs.identity("ann"))).ask(order);
    cluster.run("reader", &["unset", "kept"]).fails_with("a reader may only read");

    let log = || fs::read_to_string(&cluster.nodes[0].log).unwrap();
    for (who, what) in [
        ("operator CN=ann at 127.0.0.1:", r#"asked to remove the name "two\nlines""#),
        ("CN=ann", r#"asked to open the consumer "audit""#),
        ("CN=ann", r#"asked to remove the consumer "audit""#),
        ("CN=ann", "the pin of host 2: true"),
        ("CN=ann", "asked to take a backup"),
        ("CN=ann", "asked to have host 1 stop waiting for node 9"),
        ("reader CN=reader", "refused a request that needs the role of worker"),
    ] {
        eventually(what, || {
            log().lines().any(|it| it.contains(who) && it.contains(what)).then_some(())
        });
    }
    assert!(!log().contains("kept"), "{}", log());
}
