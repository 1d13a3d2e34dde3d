//! Moves a worker away from a node that answers but cannot reach a host.
//!
//! Most often the host is down, and moving would only disturb the worker's other calls. So the
//! worker stays until the host has answered a probe through some other node, on a connection made
//! just for that.

use std::io;
use std::time::Duration;

use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{HostId, Priority, Query, RequestId, Timestamp, frame};
use tokio::time::{sleep, timeout};

use super::dial::{Dialled, jittered};
use super::socket::Connection;
use super::{Link, Routes};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a search that finds nothing. It doubles each time, since every worker may be
/// searching.
const MIN_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF: Duration = Duration::from_secs(60);

/// Waits until the node at `current` says that it cannot reach a host, and another node can.
pub(super) async fn await_detour(link: &Link, routes: &Routes, current: &str) -> (Dialled, HostId) {
    let mut backoff = MIN_BACKOFF;
    loop {
        let mut reports = link.unreachable.subscribe();
        reports.changed().await.expect("the link keeps the sender");
        let host = *reports.borrow();
        let others = routes.all(None, &link.fallbacks()).into_iter().filter(|it| it != current);
        for address in others {
            // Boxed, so that a task that never needs to search stays small.
            if let Ok(connection) = Box::pin(dial_reaching(&address, host)).await {
                return ((connection, Some(address)), host);
            }
        }
        sleep(jittered(backoff)).await;
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
}

/// Connects to the node at `address`, if `host` answers through it.
pub(super) async fn dial_reaching(address: &str, host: HostId) -> io::Result<Connection> {
    let dial = async {
        confirm_nothing(Connection::to(address).await?, host).await?;
        Connection::to(address).await
    };
    timeout(PROBE_TIMEOUT, dial).await?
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
            None => _ = probe.read().await?,
            Some(other) if other.id != id => {}
            Some(ToWorker { response: Response::Answers(_), .. }) => return Ok(()),
            Some(_) => return Err(io::ErrorKind::HostUnreachable.into()),
        }
    }
}
