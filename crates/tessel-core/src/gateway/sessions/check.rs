//! The checks that a worker's request must pass before the gateway acts on it.
//!
//! Workers are not trusted, so a request's session, size, hosts, timestamps and ids are all
//! checked. A request that is rejected leaves no state behind.

use tessel_wire::worker::{FromWorker, Park, Request, Response};
use tessel_wire::*;

use super::{Conn, Sessions};
use crate::Time;
use crate::gateway::transport::Transport;
use crate::io::ConnId;

/// Roughly the memory that a gateway and a host use for each key or host of an open request.
const ENTRY_BYTES: usize = 128;
/// Hosts are numbered in order. A request may name a host at most this far past the newest that
/// this node knows of.
const MAX_UNKNOWN_HOSTS: u32 = 256;
/// A request to resolve a commit is taken in only if the map lacks at most this many of its hosts.
const MAX_UNKNOWN_TO_RESOLVE: usize = 4;
/// The map must lack none of them if the other connections have this many such requests open. So all
/// connections together can keep hardly more of them than one can.
const MAX_EARLY_RESOLVES: usize = 64;
/// Requests up to this size are not counted in bytes. The limit on their number bounds them.
pub const SMALL_BYTES: usize = 2048;

type Verdict = Result<(), String>;

/// The resources that a request needs, and the highest host and timestamp that it names.
#[derive(Default)]
struct Demand {
    keys: usize,
    hosts: usize,
    /// The bytes of values and lists, on top of [`ENTRY_BYTES`] for each key and host.
    bytes: usize,
    max_host: HostId,
    max_timestamp: Timestamp,
}

impl Demand {
    /// Measures a request, and makes the checks that need no state.
    fn of(request: &Request) -> Result<Self, String> {
        let mut demand = Self::default();
        match request {
            Request::Query { priority, queries, .. } => {
                require(!queries.is_empty(), "a query must name a host")?;
                demand.add_queries(*priority, queries)?;
            }
            Request::Commit { id, parts, .. } => {
                demand.add_commit(*id, parts.iter().map(|(host, _)| *host))?;
                parts.iter().for_each(|(_, part)| demand.add_part(part));
            }
            Request::Resolve { id, hosts } => demand.add_commit(*id, hosts.iter().copied())?,
            Request::Park(park) => demand.add_park(park)?,
            Request::Release(receipt) => {
                demand.add_commit(receipt.id, receipt.hosts.iter().copied())?;
                demand.max_timestamp = demand.max_timestamp.max(receipt.timestamp);
            }
            Request::Attach(holder) => check_holder(holder)?,
            Request::Enrol(host, adopted, sponsors) => {
                at_most(adopted.len(), limits::BATCH, "variables in one enrolment")?;
                demand.max_host = *host;
                demand.add_enrolment(adopted, *sponsors)
            }
            Request::Return(_, key) => demand.max_host = key.host(),
            _ => {}
        }
        at_most(demand.keys, limits::KEYS, "keys in one request")?;
        require(demand.max_timestamp < Timestamp::LIMIT, "a timestamp is out of range")?;
        Ok(demand)
    }

    fn add_hosts(&mut self, hosts: impl ExactSizeIterator<Item = HostId> + Clone) -> Verdict {
        self.hosts = hosts.len();
        at_most(self.hosts, limits::HOSTS, "hosts in one request")?;
        self.max_host = hosts.clone().fold(self.max_host, HostId::max);
        if hosts.clone().is_sorted_by(|a, b| a < b) {
            return Ok(());
        }
        let mut hosts: Vec<_> = hosts.collect();
        hosts.sort();
        require(hosts.is_sorted_by(|a, b| a < b), "a request must name each of its hosts once")
    }

    fn add_commit(
        &mut self,
        id: TxId,
        hosts: impl ExactSizeIterator<Item = HostId> + Clone,
    ) -> Verdict {
        self.max_timestamp = id.born;
        self.add_hosts(hosts.clone())?;
        // Each participant is sent the list of all the participants.
        self.bytes += self.hosts * self.hosts * size_of::<HostId>();
        require(self.hosts > 0 && id.is_sealed_to(hosts), "those are not that commit's hosts")
    }

    fn add_part(&mut self, part: &Part) {
        self.keys += part.conditions.len() + part.creates.len() + part.writes.len();
        for (host, vars) in part.registration.iter().flat_map(|it| &it.referrers) {
            self.max_host = self.max_host.max(*host);
            self.bytes += ENTRY_BYTES + size_of_val(&vars[..]);
        }
        self.bytes += part.creates.iter().map(|(_, shape)| shape.weight()).sum::<usize>();
        for write in &part.writes {
            if let Write::Set(_, value) | Write::Put(_, value) = write {
                self.bytes += value.weight();
            }
        }
    }

    fn add_queries(&mut self, priority: Priority, queries: &[(HostId, Query)]) -> Verdict {
        self.max_timestamp =
            queries.iter().map(|(_, it)| it.at()).fold(priority.drawn, Timestamp::max);
        for (_, query) in queries {
            match query {
                Query::Read { asks, .. } | Query::ConfirmedRead(asks) => {
                    asks.iter().try_for_each(|ask| self.add_ask(ask))?
                }
                Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                    self.keys += conditions.len();
                }
                Query::Enrol(enrolment) => {
                    self.add_enrolment(&enrolment.adopted, enrolment.sponsors);
                    check_holder(&enrolment.holder)?
                }
                Query::Export(..) | Query::Import(_) | Query::Recollect(_) => {}
            }
        }
        self.add_hosts(queries.iter().map(|(host, _)| *host))
    }

    fn add_enrolment(&mut self, adopted: &[VarId], sponsors: Option<reclaim::Sponsors>) {
        self.keys += adopted.len();
        self.max_host = sponsors.into_iter().flat_map(|it| it.0).fold(self.max_host, HostId::max);
    }

    fn add_ask(&mut self, ask: &Ask) -> Verdict {
        self.keys += 1;
        if let Want::Item { taken } = &ask.want {
            self.bytes += size_of_val(&taken[..]);
        }
        require(!matches!(ask.want, Want::IfFree | Want::Front(_)), "only a batch may ask that")
    }

    fn add_park(&mut self, Park { reads, next, prefetch, .. }: &Park) -> Verdict {
        let only_reads =
            |(_, query): &(_, Query)| matches!(query, Query::Read { at: Timestamp::NEVER, .. });
        require(prefetch.iter().all(only_reads), "a prefetch may have only first reads")?;
        require(!reads.is_empty(), "a park must name a variable")?;
        self.keys += reads.len();
        self.max_host = reads.iter().map(|read| read.key.host()).max().unwrap_or_default();
        self.add_queries(*next, prefetch)
    }

    fn total_bytes(&self) -> usize {
        (self.keys + self.hosts) * ENTRY_BYTES + self.bytes
    }
}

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

/// How much of [`limits::CONNECTION_BYTES`] a request uses while it is open.
pub fn charged_bytes(request: &Request) -> usize {
    let bytes = Demand::of(request).map_or(0, |demand| demand.total_bytes());
    if bytes > SMALL_BYTES { bytes } else { 0 }
}

fn has_room(conn: &Conn, message: &FromWorker, bytes: usize) -> Verdict {
    match message.request {
        Request::Park(_) => at_most(conn.parked + 1, limits::PARKS, "parks on one connection")?,
        Request::Query { .. } | Request::Commit { .. } | Request::Resolve { .. } => {
            let open = conn.open.len() - conn.parked + 1;
            at_most(open, limits::OPEN_REQUESTS, "requests open on one connection")?;
        }
        _ => return Ok(()),
    }
    if bytes > SMALL_BYTES {
        let what = "bytes of requests open on one connection";
        at_most(conn.large_bytes + bytes, limits::CONNECTION_BYTES, what)?;
    }
    require(!conn.open.contains_key(&message.id), "this request's id is in use")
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

fn check_holder(holder: &reclaim::Holder) -> Verdict {
    at_most(holder.process.machine.len(), u8::MAX.into(), "bytes in a machine's name")
}

fn at_most(count: usize, limit: usize, what: &str) -> Verdict {
    if count <= limit {
        Ok(())
    } else {
        Err(format!("{count} {what} is over the limit of {limit}"))
    }
}

fn require(condition: bool, complaint: &str) -> Verdict {
    if condition { Ok(()) } else { Err(complaint.into()) }
}
