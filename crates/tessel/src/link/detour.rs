//! Moves a worker away from a node that answers but cannot reach a host.
//!
//! The host may be down, and moving would then only disturb the worker's other calls. So the worker
//! stays until the host has answered a probe through some other node, and then fails to answer one
//! through its own. Each probe has a connection made just for that.
//!
//! A worker with parks on both sides of a split has to keep moving, and each move costs its calls their locks.
//! So after such a move it stays for as long as a wakeup allows.

use std::collections::BTreeSet;
use std::io;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tessel_base::timing;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{HostId, Priority, Query, RequestId, Timestamp, frame};
use tokio::select;
use tokio::time::{Instant, sleep_until, timeout};

use super::dial::{Dialled, HEAD_START};
use super::resolver::Resolver;
use super::socket::Connection;
use super::{Link, Routes, random};

/// How many hosts are looked for at a time. The node names the others again later.
pub(super) const MAX_SEARCHES: usize = 4;

/// Waits until the node at `current` says that it cannot reach a host, and another node can. If the worker
/// `has_just_moved` for that reason, no search begins until it has had its least stay.
pub(super) async fn await_detour(
    link: &Link,
    routes: &Routes,
    current: &str,
    has_just_moved: bool,
) -> (Dialled, HostId) {
    let stays_until = has_just_moved.then(|| Instant::now() + timing::LEAST_STAY);
    let mut hints = link.unreachable.subscribe();
    let (mut sought, mut searches) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        select! {
            hint = hints.recv() => {
                if let Ok((host, replicas)) = hint && sought.len() < MAX_SEARCHES && sought.insert(host) {
                    let others = in_order(routes.all(None, &link.fallbacks()), replicas, current);
                    searches.push(async move {
                        OptionFuture::from(stays_until.map(sleep_until)).await;
                        (search(&routes.resolver, current, others, host).await, host)
                    });
                }
            }
            Some((found, host)) = searches.next() => match found {
                Some(dialled) => return (dialled, host),
                None => _ = sought.remove(&host),
            },
        }
    }
}

/// The addresses to try. In a split, all the `usual` ones may be on the side of `current`, and no silent replica is.
/// One usual address still goes first, or the workers of every node that is cut off would crowd onto the `replicas`.
fn in_order(mut usual: Vec<String>, mut replicas: Vec<String>, current: &str) -> Vec<String> {
    usual.retain(|it| it != current);
    let (rest, first) =
        (usual.split_off(usual.len().min(1)), random() as usize % replicas.len().max(1));
    replicas.rotate_left(first);
    let mut seen = BTreeSet::new();
    usual.into_iter().chain(replicas).chain(rest).filter(|it| seen.insert(it.clone())).collect()
}

/// Connects to one of the `others`, if it reaches `host` and the node at `current` does not.
async fn search(
    resolver: &Resolver,
    current: &str,
    others: Vec<String>,
    host: HostId,
) -> Option<Dialled> {
    let mut untried = others.into_iter();
    let first_to_reach = async move {
        let mut dials = FuturesUnordered::new();
        loop {
            dials.extend(untried.next().map(|address| async move {
                dial_reaching(resolver, &address, host)
                    .await
                    .map(|connection| (connection, Some(address)))
            }));
            if let Ok(ended) = timeout(HEAD_START, dials.next()).await
                && let Ok(dialled) = ended?
            {
                return Some(dialled);
            }
        }
    };
    let dialled = timeout(timing::MOVE_SEARCH_TIMEOUT, first_to_reach).await.ok()??;
    let stay = async { confirm_nothing(resolver.connect(current).await?, host).await };
    (!matches!(timeout(timing::MOVE_GRACE, stay).await, Ok(Ok(())))).then_some(dialled)
}

/// Connects to the node at `address`, if `host` answers through it.
pub(super) async fn dial_reaching(
    resolver: &Resolver,
    address: &str,
    host: HostId,
) -> io::Result<Connection> {
    let dial = async {
        confirm_nothing(resolver.connect(address).await?, host).await?;
        resolver.connect(address).await
    };
    timeout(timing::MOVE_SEARCH_TIMEOUT, dial).await?
}

/// Has `host` confirm an empty transaction. Only a leader that a majority follows can do that.
async fn confirm_nothing(mut probe: Connection, host: HostId) -> io::Result<()> {
    let queries = vec![(host, Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER })];
    let request = Request::Query { priority: Priority::default(), attempt: 1, queries };
    let (id, mut bytes) = (RequestId(1), Vec::new());
    frame::put(&FromWorker { id, request }, &mut bytes);
    probe.write_opening(&bytes)?;
    loop {
        match probe.take::<ToWorker>()? {
            None => probe.read().await?,
            Some(other) if other.id != id => {}
            Some(ToWorker { response: Response::Answers(_), .. }) => return Ok(()),
            Some(_) => return Err(io::ErrorKind::HostUnreachable.into()),
        }
    }
}

#[test]
fn the_silent_replicas_are_tried_after_one_usual_address() {
    let list = |letters: &str| letters.chars().map(String::from).collect();
    let order = in_order(list("abcxd"), list("xy"), "a").concat();
    assert!(["bxycd", "byxcd"].contains(&&*order), "{order}");
    assert_eq!(in_order(list("abc"), list(""), "b").concat(), "ac");
}

#[tokio::test]
async fn a_worker_that_has_just_moved_dials_no_node_during_its_least_stay() {
    let other = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let replicas = vec![other.local_addr().unwrap().to_string()];
    let (link, routes, began) = (Link::new(), Routes::default(), Instant::now());
    let hint = async {
        link.unreachable.send((HostId(1), replicas)).unwrap();
        other.accept().await.unwrap()
    };
    select! {
        biased;
        _ = await_detour(&link, &routes, "", true) => panic!("no node has answered"),
        _ = hint => assert!(began.elapsed() >= timing::LEAST_STAY),
    }
}
