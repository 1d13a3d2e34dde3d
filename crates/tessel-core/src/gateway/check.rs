//! What a gateway makes sure of before it acts on a worker's request.

use tessel_wire::worker::{FromWorker, Park, Request};
use tessel_wire::{HostId, Query, Stamp, limits};

use super::Conn;

type Verdict = Result<(), &'static str>;

/// Says what is wrong with a request, if anything.
pub fn request(conn: &Conn, message: &FromWorker) -> Verdict {
    let has_room = conn.open.len() - conn.parked < limits::OPEN_REQUESTS;
    let has_room = match &message.request {
        Request::Query { ticket, queries, .. } => {
            stamp(ticket.drawn)?;
            queries.iter().try_for_each(|(_, query)| stamp(query.at()))?;
            require(!queries.is_empty(), "a query must name a host").map(|()| has_room)?
        }
        Request::Commit { id, shares, .. } => {
            stamp(id.born).and(hosts(shares.iter().map(|(host, _)| *host))).map(|()| has_room)?
        }
        Request::Resolve { id, hosts: all } => {
            stamp(id.born).and(hosts(all.iter().copied())).map(|()| has_room)?
        }
        Request::Park(Park { reads, next, forecast, .. }) => {
            stamp(next.drawn)?;
            let only_reads =
                |(_, query): &(_, Query)| matches!(query, Query::Read { at: Stamp::NEVER, .. });
            require(forecast.iter().all(only_reads), "a forecast must be of first reads")?;
            require(!reads.is_empty(), "a park must name a variable")?;
            conn.parked < limits::PARKS
        }
        Request::Release(receipt) => {
            return stamp(receipt.stamp).and(hosts(receipt.hosts.iter().copied()));
        }
        _ => return Ok(()),
    };
    require(has_room, "this connection has too many requests open")?;
    require(!conn.open.contains_key(&message.id), "this request's id is in use")
}

fn stamp(stamp: Stamp) -> Verdict {
    require(stamp < Stamp::LIMIT, "a stamp is out of range")
}

fn hosts(hosts: impl Iterator<Item = HostId>) -> Verdict {
    let mut hosts: Vec<_> = hosts.collect();
    hosts.sort();
    let distinct = hosts.array_windows().all(|[a, b]| a != b);
    require(distinct && !hosts.is_empty(), "a transaction must name each of its hosts once")
}

fn require(condition: bool, complaint: &'static str) -> Verdict {
    if condition { Ok(()) } else { Err(complaint) }
}
