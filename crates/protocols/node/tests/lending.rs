//! A node that lends its replicas. The simulator's seeds mix this with faults.

use std::sync::Arc;
use std::thread;

use tessel_base::{ConnId, Time, WallClock};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_node::rules::HeldInputsKeepTheirOrder;
use tessel_node::{Fence, Loan, Node};
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::*;

const ME: NodeId = NodeId(1);
const NOW: Time = Time(1);
/// A connection that has joined before any loan, and has not yet shown its secret.
const UNIDENTIFIED: u64 = 3;

fn secret(conn: u64) -> Secret {
    Secret(conn)
}

fn send(node: &mut Node, conn: u64, id: u64, request: Request) {
    node.handle(Input::Worker(ConnId(conn), FromWorker { id: RequestId(id), request }), NOW);
}

fn join(node: &mut Node, conn: u64) {
    node.handle(Input::WorkerJoined(ConnId(conn), Role::Worker, String::new()), NOW);
    send(node, conn, 0, Request::Identify(secret(conn)));
}

fn read(node: &mut Node, conn: u64, id: u64) {
    let priority = Priority { drawn: Timestamp(id), session: secret(conn).session() };
    let ask = Ask { key: VarId::root(HostId(1)).at(0), want: Want::Exact, lock: Lock::None };
    let queries = vec![(HostId(1), Query::ConfirmedRead([ask].into_iter().collect()))];
    send(node, conn, id, Request::Query { priority, attempt: 0, queries });
}

/// Polls a few times, with a disk that is done at once. Returns the reads that have been answered.
fn answered(node: &mut Node) -> Vec<u64> {
    let mut ids = Vec::new();
    for _ in 0..10 {
        let mut effects = Vec::new();
        node.poll(NOW, &mut effects);
        for effect in effects {
            let event = match effect {
                Effect::Disk(DiskJob::Append { host, number, .. }) => {
                    DiskEvent::Flushed(host, number)
                }
                Effect::Disk(DiskJob::Runs(runs)) => DiskEvent::RunsSaved(runs),
                Effect::Worker(_, it) if matches!(it.response, Response::Answers(_)) => {
                    ids.push(it.id.0);
                    continue;
                }
                _ => continue,
            };
            node.handle(Input::Disk(event), NOW);
        }
    }
    ids
}

/// A lone node that has lent its host, with one read to serve.
fn lend_a_read() -> (Node, Vec<Loan>) {
    let map = Arc::new(tessel_placement::found(ClusterId(1), vec![Member::default()]));
    let snapshot = |host| Some(Snapshot::founding(host));
    let stored = |host| (host, StoredReplica { snapshot: snapshot(host), ..Default::default() });
    let stored = map.replicas_on(ME).map(stored).collect();
    let fence = Fence::new(ME, Runs::new(), WallClock { reading: WallTime(1), at: Time(0) }, 1);
    let mut node = Node::start(ME, map, stored, fence, None, 1, Time(0));
    join(&mut node, 1);
    node.handle(Input::WorkerJoined(ConnId(UNIDENTIFIED), Role::Worker, String::new()), NOW);
    answered(&mut node);
    node.set_lending(true);
    read(&mut node, 1, 1);
    assert!(answered(&mut node).is_empty(), "a poll leaves the request");
    let loans = node.lend(NOW);
    assert_eq!(Vec::from_iter(loans.iter().map(Loan::host)), [HostId(1)]);
    (node, loans)
}

fn take_back(node: &mut Node, mut loans: Vec<Loan>) {
    thread::scope(|scope| _ = scope.spawn(|| loans.iter_mut().for_each(Loan::run)));
    node.take_back(loans, NOW);
}

#[test]
fn another_thread_serves_a_request_while_the_gateway_takes_in_the_next() {
    let (mut node, loans) = lend_a_read();
    read(&mut node, 1, 2);
    take_back(&mut node, loans);
    assert_eq!(answered(&mut node), [1]);
    node.set_lending(false);
    assert_eq!(answered(&mut node), [2]);
}

#[test]
fn a_request_does_not_pass_the_joining_of_its_worker() {
    let (mut node, loans) = lend_a_read();
    join(&mut node, 2);
    read(&mut node, 2, 2);
    take_back(&mut node, loans);
    node.set_lending(false);
    assert_eq!(answered(&mut node), [1, 2]);
}

#[test]
fn a_request_does_not_pass_the_secret_of_its_worker() {
    let run = || {
        let (mut node, loans) = lend_a_read();
        send(&mut node, UNIDENTIFIED, 0, Request::Identify(secret(UNIDENTIFIED)));
        read(&mut node, UNIDENTIFIED, 2);
        take_back(&mut node, loans);
        node.set_lending(false);
        answered(&mut node)
    };
    assert_eq!(run(), [1, 2]);
    assert_eq!(HeldInputsKeepTheirOrder.broken_in(run), [1]);
}

#[test]
#[should_panic(expected = "no replica is used while any is lent")]
fn a_node_cannot_be_polled_while_a_replica_is_lent() {
    answered(&mut lend_a_read().0);
}
