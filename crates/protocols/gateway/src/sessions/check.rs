//! The checks that a worker's request must pass before the gateway acts on it.
//!
//! Workers are not trusted, so a request's session, size, hosts, timestamps and ids are all
//! checked. A request that is rejected leaves no state behind.

use tessel_base::{ConnId, Time};
use tessel_wire::demand::{Demand, SMALL_BYTES, Verdict, at_most, require};
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::*;

use super::{Conn, Sessions};
use crate::transport::Transport;

/// Hosts are numbered in order. A request may name a host at most this far past the newest that
/// this node knows of.
const MAX_UNKNOWN_HOSTS: u32 = 256;
/// A request to resolve a commit is taken in only if the map lacks at most this many of its hosts.
const MAX_UNKNOWN_TO_RESOLVE: usize = 4;
/// The map must lack none of them if the other connections have this many such requests open. So all
/// connections together can keep hardly more of them than one can.
const MAX_EARLY_RESOLVES: usize = 64;
impl Sessions {
    /// Returns the bytes that a request will use while it is open, or the response that rejects it.
    pub(super) fn check(
        &mut self,
        conn: ConnId,
        message: &FromWorker,
        transport: &mut Transport,
        now: Time,
    ) -> Result<usize, Response> {
        let proved = self.conns.get(&conn).and_then(|state| state.session);
        let complaint = "a request may act for only the session that its sender has proved to be";
        require(message.request.acts_only_for(proved), complaint).map_err(Response::Invalid)?;
        let demand = Demand::of(&message.request).map_err(Response::Invalid)?;
        let newest = transport.map.hosts.keys().next_back().map_or(0, |host| host.0);
        if demand.max_host.0.saturating_sub(newest) > MAX_UNKNOWN_HOSTS {
            return Err(Response::Invalid(format!("there is no host {}", demand.max_host)));
        }
        if let Some(state) = self.conns.get(&conn) {
            has_room(state, message, demand.total_bytes()).map_err(Response::Invalid)?;
        }
        self.check_holds(conn, &message.request).map_err(Response::Invalid)?;

        check_directory(&message.request, transport.map.cluster).map_err(Response::Invalid)?;

        // A watch is retried until it is set, so a watch on a host that never joins would never
        // end.
        if matches!(message.request, Request::Park(_)) && demand.max_host.0 > newest {
            transport.is_sound(demand.max_host, now);
            return Err(Response::Again);
        }
        // A request to resolve a commit never fails either, and each host that it waits for costs the
        // gateway some time in every sweep. Looking for one of the hosts fetches a newer map.
        let own = self.conns.get(&conn).map_or(0, |state| state.early_resolves.len());
        let is_full = self.early_resolves - own >= MAX_EARLY_RESOLVES;
        let allowed = if is_full { 0 } else { MAX_UNKNOWN_TO_RESOLVE };
        let excess = unknown_to_resolve(&message.request, &transport.map).nth(allowed);
        if let Some(host) = excess {
            transport.is_sound(host, now);
            return Err(Response::Again);
        }
        if !self.clock_limiter.admit(demand.max_timestamp, transport, now) {
            return Err(Response::Again);
        }
        Ok(demand.total_bytes())
    }

    /// Limits the references that one connection holds. Ignoring a hold could let a live variable
    /// be collected. So a worker over the limit first has its queries and commits refused, which
    /// stops it from getting more references. Its holds are refused only at twice the limit.
    fn check_holds(&self, conn: ConnId, request: &Request) -> Verdict {
        let what = "references held by one connection";
        match request {
            Request::Holds { taken, .. } if !taken.is_empty() => {
                at_most(self.holds.count(conn) + taken.len(), 2 * limits::HOLDS, what)
            }
            Request::HoldsInBlocks(taken) => {
                let count: usize = taken.iter().map(|(_, bits)| bits.count_ones() as usize).sum();
                at_most(self.holds.count(conn) + count, 2 * limits::HOLDS, what)
            }
            Request::Commit { .. } | Request::Query { .. } if self.holds.is_crowded() => {
                at_most(self.holds.count(conn), limits::HOLDS, what)
            }
            _ => Ok(()),
        }
    }
}

/// The hosts that `map` lacks, if this is a request to resolve a commit.
pub(super) fn unknown_to_resolve(
    request: &Request,
    map: &ClusterMap,
) -> impl Iterator<Item = HostId> {
    let hosts = match request {
        Request::Resolve { hosts, .. } => &hosts[..],
        _ => &[],
    };
    hosts.iter().copied().filter(|host| !map.hosts.contains_key(host))
}

fn has_room(conn: &Conn, message: &FromWorker, bytes: usize) -> Verdict {
    match message.request {
        Request::Park(_) => {
            at_most(conn.parks.len() + conn.waking + 1, limits::PARKS, "parks on one connection")?
        }
        Request::Query { .. } | Request::Commit { .. } | Request::Resolve { .. } => {
            let open = conn.open.len() - conn.waking + 1;
            at_most(open, limits::OPEN_REQUESTS, "requests open on one connection")?;
        }
        _ => return Ok(()),
    }
    if bytes > SMALL_BYTES {
        let what = "bytes of requests open on one connection";
        at_most(conn.large_bytes + bytes, limits::CONNECTION_BYTES, what)?;
    }
    require(conn.get(message.id).is_none(), "this request's id is in use")
}

/// Every node reads the cluster's map from the directory, so a commit may write nothing else there.
fn check_directory(request: &Request, cluster: ClusterId) -> Verdict {
    let Request::Commit { parts, .. } = request else { return Ok(()) };
    let is_map = |write: &Write| {
        matches!(write, Write::Set(key, value) if *key == ClusterMap::KEY
            && frame::decode::<ClusterMap>(value.bytes()).is_ok_and(|map| map.cluster == cluster))
    };
    let mut parts = parts.iter().filter(|(host, _)| *host == HostId::DIRECTORY);
    require(
        parts.all(|(_, part)| part.creates.is_empty() && part.writes.iter().all(is_map)),
        "host 0 holds only the cluster's map, which commands such as `tessel drain` change",
    )
}
