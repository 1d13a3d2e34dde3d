//! What admission needs to know of a request.

use tessel_wire::worker::Request;
use tessel_wire::{HostId, Key, Lock, Part, Query, ReadCondition, Timestamp, Want};

pub fn hosts_of(request: &Request) -> impl Iterator<Item = HostId> {
    let (queries, parts, hosts): (&[_], &[_], &[_]) = match request {
        Request::Query { queries, .. } => (queries, &[], &[]),
        Request::Commit { parts, .. } => (&[], parts, &[]),
        Request::Resolve { hosts, .. } => (&[], &[], hosts),
        _ => (&[], &[], &[]),
    };
    let named = queries.iter().map(|(host, _)| host).chain(parts.iter().map(|(host, _)| host));
    named.chain(hosts).copied()
}

/// The keys that a request asks to lock. The request may wait at these for as long as older calls
/// want them.
pub fn keys_to_lock(request: &Request) -> impl Iterator<Item = Key> {
    let queries = if let Request::Query { queries, .. } = request { &queries[..] } else { &[] };
    let asks = queries.iter().flat_map(|(_, query)| query.asks());
    asks.filter(|ask| ask.wants_lock()).map(|ask| ask.key)
}

/// Whether a request is its call's first, and so relies on nothing that could grow stale. A request
/// for an item is let through, since consumers work off a backlog.
pub fn is_new(request: &Request) -> bool {
    let is_first_read = |query: &Query| {
        let (Query::Read { asks, at: Timestamp::NEVER } | Query::ConfirmedRead(asks)) = query
        else {
            return false;
        };
        asks.iter()
            .all(|ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_)))
    };
    let is_blind = |part: &Part| {
        part.conditions.iter().all(|it| matches!(it, ReadCondition::Within(..)))
            && has_no_refs(part)
    };
    match request {
        Request::Query { queries, .. } => queries.iter().all(|(_, query)| is_first_read(query)),
        Request::Commit { parts, .. } => parts.iter().all(|(_, part)| is_blind(part)),
        _ => false,
    }
}

/// Whether a request only reads, or asks for items or locks.
pub fn only_reads(request: &Request) -> bool {
    matches!(request, Request::Query { queries, .. }
        if queries.iter().all(|(_, query)| matches!(query, Query::Read { .. })))
}

/// Whether a part stores no references. Only such a commit may wait here. Otherwise its worker's
/// later message that it has dropped those references could overtake the commit.
pub fn has_no_refs(part: &Part) -> bool {
    part.refs().next().is_none()
}
