//! What a worker's request demands of its gateway. The gateway enforces the [`limits`] by this
//! measure, and a worker keeps within them by it.

use crate::worker::{Park, Request};
use crate::*;

/// Roughly the memory that a gateway and a host use for each key or host of an open request.
const ENTRY_BYTES: usize = 128;
/// Requests up to this size are not counted in bytes. The limit on their number bounds them.
pub const SMALL_BYTES: usize = 2048;

/// A check's result, with the complaint for the worker if it failed.
pub type Verdict = Result<(), String>;

/// The resources that a request needs, and the highest host and timestamp that it names.
#[derive(Default)]
pub struct Demand {
    keys: usize,
    hosts: usize,
    /// The bytes of values and lists, on top of [`ENTRY_BYTES`] for each key and host.
    bytes: usize,
    pub max_host: HostId,
    pub max_timestamp: Timestamp,
}

impl Demand {
    /// Measures a request, and makes the checks that need no state.
    pub fn of(request: &Request) -> Result<Self, String> {
        let mut demand = Self::default();
        match request {
            Request::Query { priority, queries, .. } => {
                require(!queries.is_empty(), "a query must name a host")?;
                demand.add_queries(*priority, queries)?;
            }
            Request::Commit { id, parts, .. } => {
                demand.add_commit(*id, parts.iter().map(|(host, _)| *host))?;
                parts.iter().for_each(|(_, part)| demand.add_part(part));
                require(deferred::are_well_formed(parts), "those operations cannot be deferred")?;
            }
            Request::Resolve { id, hosts } => demand.add_commit(*id, hosts.iter().copied())?,
            Request::Park(park) => demand.add_park(park)?,
            Request::Release(receipt) => {
                demand.add_commit(receipt.id, receipt.hosts.iter().copied())?;
                demand.max_timestamp = demand.max_timestamp.max(receipt.timestamp);
            }
            Request::Snapshot(_, request) => demand.add_snapshot(request)?,
            Request::Attach(holder) => check_holder(holder)?,
            Request::Enrol(host, adopted, sponsors) => {
                at_most(adopted.len(), limits::BATCH, "variables in one enrolment")?;
                demand.max_host = *host;
                demand.add_enrolment(adopted, *sponsors)
            }
            Request::HoldsInBlocks(blocks) => {
                let is_sound =
                    |&(block, bits): &(Block, u64)| Block::of(block.0).0 == block && bits != 0;
                require(blocks.iter().all(is_sound), "a block of holds is malformed")?
            }
            Request::Report(report) => report.check()?,
            Request::Writers(keys) => at_most(keys.len(), calls::REPORT_KEYS, "keys")?,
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

    /// Each participant is sent the list of all the participants.
    fn add_participants(&mut self, count: usize) {
        self.hosts = count;
        self.bytes += count * count * size_of::<HostId>();
    }

    fn add_commit(
        &mut self,
        id: TxId,
        hosts: impl ExactSizeIterator<Item = HostId> + Clone,
    ) -> Verdict {
        self.max_timestamp = id.born;
        self.add_hosts(hosts.clone())?;
        self.add_participants(self.hosts);
        require(self.hosts > 0 && id.is_sealed_to(hosts), "those are not that commit's hosts")
    }

    fn add_part(&mut self, part: &Part) {
        self.keys += part.conditions.len() + part.creates.len() + part.writes.len();
        for (host, vars) in part.registration.iter().flat_map(|it| &it.referrers) {
            self.max_host = self.max_host.max(*host);
            self.bytes += ENTRY_BYTES + size_of_val(&vars[..]);
        }
        self.bytes += part.creates.iter().map(|(_, shape)| shape.weight()).sum::<usize>();
        self.bytes += part.writes.iter().map(Write::weight).sum::<usize>();
        let guards = part.takes().filter_map(|take| take.guard.first());
        self.max_host = guards.fold(self.max_host, |most, var| most.max(var.host));
    }

    fn add_queries(&mut self, priority: Priority, queries: &[(HostId, Query)]) -> Verdict {
        self.max_timestamp =
            queries.iter().map(|(_, it)| it.at()).fold(priority.drawn, Timestamp::max);
        for (host, query) in queries {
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
                Query::Feed(request) => self.add_feed(request)?,
                Query::DropCopy(stamp) => {
                    require(stamp.host == *host && stamp.maker != 0, "that host has no such copy")?
                }
                Query::Export(..) | Query::Import(_) | Query::Recollect(_) => {}
            }
        }
        self.add_hosts(queries.iter().map(|(host, _)| *host))
    }

    fn add_feed(&mut self, request: &crate::feed::Request) -> Verdict {
        use crate::feed::Want;
        let (name, done) = match &request.want {
            Want::Status(stamps) => return at_most(stamps.len(), limits::CONSUMERS, "consumers"),
            Want::Give(None) => return Ok(()),
            Want::Subscribe(name, _)
            | Want::Unsubscribe(name)
            | Want::Give(Some(name))
            | Want::Check(name, _) => (name, Timestamp::NEVER),
            Want::Keep(name, done) => (name, *done),
            Want::Read { name, done, vars, .. } | Want::ReadOn { name, done, vars, .. } => {
                self.keys += vars.as_ref().map_or(0, Vec::len);
                (name, *done)
            }
        };
        require(done <= request.at, "a consumer cannot be ahead of its clock")?;
        crate::feed::check_name(name)
    }

    fn add_snapshot(&mut self, request: &snapshot::Request) -> Verdict {
        use snapshot::{Read, Request};
        let life_ms = match request {
            Request::Open { scope, life_ms } => {
                require(!scope.needed.contains(&HostId::DIRECTORY), "host 0 has no variables")?;
                self.add_hosts(scope.needed.iter().copied())?;
                *life_ms
            }
            Request::Resume { cut, life_ms } => {
                at_most(cut.images.len(), limits::BATCH, "hosts in one snapshot")?;
                *life_ms
            }
            Request::Read(.., Read::Keys(wants)) => {
                at_most(wants.len(), limits::SNAPSHOT_KEYS, "keys in one read of a snapshot")?;
                let mut asks = wants.iter().cloned();
                return asks.try_for_each(|(key, want)| {
                    self.add_ask(&Ask { key, want, lock: Lock::None })
                });
            }
            Request::Read(.., Read::Scan(_) | Read::DelayClock) | Request::Close => 0,
        };
        let is_allowed = u128::from(life_ms) <= limits::SNAPSHOT_LIFETIME.as_millis();
        require(is_allowed, "a snapshot's lifetime may be an hour at most")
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
        if let Want::Jobs(question) = &ask.want {
            self.keys += question.own.len();
            self.bytes += question.weight();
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

    /// About how much memory the request takes while it is open.
    pub fn total_bytes(&self) -> usize {
        (self.keys + self.hosts) * ENTRY_BYTES + self.bytes
    }
}

/// How much of [`limits::CONNECTION_BYTES`] a request uses while it is open.
pub fn charged_bytes(request: &Request) -> usize {
    let bytes = Demand::of(request).map_or(0, |demand| demand.total_bytes());
    if bytes > SMALL_BYTES { bytes } else { 0 }
}

/// Whether a glance shows that a request takes at most [`SMALL_BYTES`], as most do. It checks nothing else.
pub fn is_surely_small(request: &Request) -> bool {
    let mut demand = Demand::default();
    let mut add_reads = |queries: &[(HostId, Query)]| {
        demand.hosts = queries.len();
        queries
            .iter()
            .map(|(_, query)| query.asks())
            .all(|asks| !asks.is_empty() && asks.iter().all(|ask| demand.add_ask(ask).is_ok()))
    };
    match request {
        Request::Query { queries, .. } if add_reads(queries) => {}
        Request::Park(park) if add_reads(&park.prefetch) => demand.keys += park.reads.len(),
        Request::Commit { parts, .. } => {
            demand.add_participants(parts.len());
            parts.iter().for_each(|(_, part)| demand.add_part(part));
        }
        _ => return false,
    }
    demand.total_bytes() <= SMALL_BYTES
}

fn check_holder(holder: &reclaim::Holder) -> Verdict {
    at_most(holder.process.machine.len(), u8::MAX.into(), "bytes in a machine's name")
}

/// Complains of a count that is over its limit.
pub fn at_most(count: usize, limit: usize, what: &str) -> Verdict {
    if count <= limit {
        Ok(())
    } else {
        Err(format!("{count} {what} is over the limit of {limit}"))
    }
}

/// Complains unless the condition holds.
pub fn require(condition: bool, complaint: &str) -> Verdict {
    if condition { Ok(()) } else { Err(complaint.into()) }
}
