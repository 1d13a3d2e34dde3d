//! What one connection can take from another, at a gateway whose host has a single lock.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{ConnId, Time};
use tessel_wire::host::{self, FromHost, Reply, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::{FromWorker, Request};
use tessel_wire::*;

use crate::Gateway;

const HOST: HostId = HostId(1);
const OTHER: ConnId = ConnId(0);

fn send(gateway: &mut Gateway, conn: ConnId, id: u64, request: Request, now: Time) {
    gateway.handle_worker(conn, FromWorker { id: RequestId(id), request }, now);
}

fn say_as_host(gateway: &mut Gateway, id: RequestId, reply: Reply, now: Time) {
    let message = FromHost { host: HOST, id, term: Term(1), clock: Timestamp(1), reply };
    gateway.handle_host(NodeId(1), message, now);
}

/// Whether another worker gets the lock within 20 s, behind `hogs` connections that each have
/// `calls` calls. Each of those keeps the lock for `hold`, unless it is taken away first.
fn gets_the_lock_behind(hogs: u64, calls: u64, hold: Duration) -> bool {
    let map = ClusterMap { hosts: [(HOST, vec![NodeId(1)])].into(), ..ClusterMap::default() };
    let mut gateway = Gateway::new(NodeId(2), map.into(), 0);
    let of_hogs = (1..=hogs).map(|hog| (ConnId(hog), 1..=calls));
    for (conn, ids) in of_hogs.chain([(OTHER, calls + 1..=calls + 1)]) {
        gateway.handle_joined(conn, Role::Worker, Time(0));
        send(&mut gateway, conn, 0, Request::Identify(Secret(conn.0)), Time(0));
        for id in ids {
            let key = VarId::root(HOST).head();
            let asks = vec![Ask { key, want: Want::Exact, lock: Lock::Exclusive }];
            let queries = vec![(HOST, Query::Read { asks, at: Timestamp::NEVER })];
            let priority = Priority { drawn: Timestamp(id), session: Secret(conn.0).session() };
            send(&mut gateway, conn, id, Request::Query { priority, attempt: 2, queries }, Time(0));
        }
    }
    let (mut waiting, mut holder, mut ends) = (BTreeMap::new(), None::<Priority>, Time::NEVER);
    for now in (0..4000).map(|tick| Time(0) + Duration::from_millis(5) * tick) {
        for conn in (0..=hogs).map(ConnId) {
            let done = holder.filter(|it| now >= ends && it.session == Secret(conn.0).session());
            send(&mut gateway, conn, 0, done.map_or(Request::Alive, Request::Leave), now);
        }
        say_as_host(&mut gateway, RequestId(0), Reply::Serving, now);
        gateway.poll(&mut Detector::default(), now);
        let mut sent = Vec::new();
        gateway.take_outgoing(now, &mut sent);
        for outgoing in sent {
            let PeerMessage::ToHost(ToHost { id, request, .. }) = outgoing.message else {
                continue;
            };
            match request {
                host::Request::Query(priority, _) => _ = waiting.insert(priority, id),
                host::Request::Leave(priority) => {
                    waiting.remove(&priority);
                    holder.take_if(|it| *it == priority);
                }
                _ => {}
            }
        }
        if holder.is_none()
            && let Some((oldest, id)) = waiting.pop_first()
        {
            if oldest.session == Secret(OTHER.0).session() {
                return true;
            }
            (holder, ends) = (Some(oldest), now + hold);
            let (found, version) = (Found::Value(Value::default()), Timestamp(1));
            let seen = vec![Seen { found, version, since: version, durable: true }];
            let answer = Answer::Read { seen, clock: version, term: Term(1) };
            say_as_host(&mut gateway, id, Reply::Answer(answer), now);
        }
    }
    false
}

#[test]
fn a_few_calls_that_never_end_keep_no_one_from_a_variable() {
    assert!(gets_the_lock_behind(3, 1, Duration::from_secs(60)));
}

#[test]
fn one_connections_many_calls_keep_no_one_from_a_variable() {
    for hold in [60_000, 900, 15].map(Duration::from_millis) {
        assert!(gets_the_lock_behind(1, 3000, hold), "behind calls of {hold:?}");
    }
}

#[test]
fn many_connections_keep_no_one_from_a_variable() {
    let gets_it = gets_the_lock_behind(100, 1, Duration::from_secs(60));
    assert!(gets_it, "many connections kept another from a variable");
}

#[test]
#[should_panic(expected = "many connections kept another from a variable")]
fn known_issue_many_connections_that_let_go_in_time_keep_no_one_from_a_variable() {
    let gets_it = gets_the_lock_behind(100, 1, Duration::from_millis(900));
    assert!(gets_it, "many connections kept another from a variable");
}
