//! A worker whose node is alive, but cut off from the others.

use std::thread;

use tessel::blocking::{Tessel, Wait};
use tessel::{Error, HostId, NodeId, TVar};
use tessel_launch::Plan;
use tessel_torture::proxy::{End, Network, Proxy};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::rig::{PATIENCE, eventually};

/// Cuts node 1 off while `call` runs on a worker of that node, with a variable of host 2.
fn while_cut_off(call: impl FnOnce(&Tessel, &TVar<u32>)) {
    with_a_cut(|tessel, var, cut, _| {
        cut();
        call(tessel, var);
    });
}

/// The same, but `call` makes the cut. It is also given a worker of node 2.
fn with_a_cut(call: impl FnOnce(&Tessel, &TVar<u32>, &dyn Fn(), &Tessel)) {
    let (runtime, network) = (Runtime::new().unwrap(), Network::default());
    let listeners = [(); 3].map(|()| runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
    let folder = tempfile::tempdir().unwrap();
    let mut plan = Plan::new(env!("CARGO_BIN_EXE_tessel"), folder.path(), 3);
    plan.advertise = listeners.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
    let mut cluster = plan.lay_out().unwrap();
    for (node, (listener, target)) in listeners.into_iter().zip(cluster.addresses()).enumerate() {
        runtime.spawn(network.clone().serve(Proxy { listener, node, target, worker: None }));
    }
    cluster.start().unwrap();
    cluster.wait_until_settled(PATIENCE).unwrap();
    let tessel = Tessel::connect(cluster.node(0).address()).unwrap();
    let var = tessel.on(HostId(2)).var(0).unwrap();

    let links = [(0, 1), (1, 0), (0, 2), (2, 0)].map(|(a, b)| (End::Node(a), End::Node(b)));
    let cut = || network.change(|conditions| conditions.cuts.extend(links));
    call(&tessel, &var, &cut, &Tessel::connect(cluster.node(1).address()).unwrap());
    assert_eq!(tessel.atomically(|tx| var.read(tx).wait()).unwrap(), 1);

    network.change(|conditions| conditions.cuts.clear());
    eventually("it is back", || {
        tessel.atomically(|tx| var.read(tx).wait()).ok().filter(|_| tessel.node() == NodeId(1))
    });
}

#[test]
fn a_worker_that_is_told_unreachable_finds_a_node_that_can_serve_it() {
    while_cut_off(|tessel, var| {
        eventually("it commits", || {
            let result = tessel.atomically(|tx| var.modify(tx, |count| count + 1).wait());
            assert!(matches!(result, Ok(()) | Err(Error::Unreachable(_))), "{result:?}");
            result.ok()
        });
    });
}

#[test]
fn so_does_one_whose_only_call_is_a_commit_that_has_left() {
    while_cut_off(|tessel, var| {
        tessel.atomically_within(PATIENCE, |tx| var.write(tx, 1)).unwrap();
    });
}

#[test]
fn so_does_one_whose_calls_are_all_parked() {
    with_a_cut(|tessel, var, cut, other| {
        thread::scope(|scope| {
            let parked = scope.spawn(|| {
                tessel.atomically_within(PATIENCE, |tx| tx.check(var.read(tx).wait()? > 0))
            });
            eventually("its watch is set", || {
                let replicas = other.block_on(other.as_async().status()).unwrap().copies;
                replicas
                    .iter()
                    .any(|it| it.leader.as_ref().is_some_and(|it| it.watches > 0))
                    .then_some(())
            });
            cut();
            other.atomically(|tx| var.write(tx, 1)).unwrap();
            parked.join().unwrap().unwrap();
        });
    });
}
