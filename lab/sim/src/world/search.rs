//! A worker's search for a node that reaches a host which its own node cannot. It follows the library's
//! `link/detour.rs`.

use tessel_base::{ConnId, Time, timing};
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{HostId, NodeId, Priority, Query, RequestId, Timestamp};

use super::World;
use super::client::Arrival;
use crate::dice::us;

const MAX_SEARCHES: usize = 4;
/// The rare path that a search leads to.
pub(super) const DETOUR: &str = "worker left a node that is cut off";

pub struct Search {
    host: HostId,
    /// The connections on which the host has been asked to answer.
    probes: Vec<ConnId>,
    /// The addresses that are yet to be tried, and when to try the next.
    untried: std::vec::IntoIter<String>,
    try_at: Time,
    /// The other node that has reached the host. The worker's own is then given a chance.
    found: Option<NodeId>,
    ends: Time,
}

impl Search {
    pub fn next_timer(&self) -> Time {
        self.ends.min(self.try_at)
    }
}

impl World {
    /// Keeps a worker from looking for a better node, like a program that is its own node.
    pub fn keep_in_place(&mut self, worker: usize) {
        self.clients[worker].stays = true;
    }

    /// How often any worker has left a node that could not reach a host.
    pub fn detours_taken(&self) -> u64 {
        self.probes.0.get(DETOUR).copied().unwrap_or(0)
    }

    /// The worker's node has said that it cannot reach `host`, nor the `replicas` at these addresses.
    pub(super) fn start_search(&mut self, worker: usize, host: HostId, mut replicas: Vec<String>) {
        let client = &self.clients[worker];
        let Some(conn) = client.conn else { return };
        if client.stays
            || self.network.isolated.contains(&client.seat)
            || client.searches.len() == MAX_SEARCHES
            || client.searches.iter().any(|search| search.host == host)
        {
            return;
        }
        let own = self.connection(conn).node;
        let mut others = tessel_placement::fallbacks(&self.map, own);
        for addresses in [&mut others, &mut replicas] {
            let first = self.dice.below(addresses.len().max(1));
            addresses.rotate_left(first);
        }
        let mut rest = others.split_off(others.len().min(1));
        rest.retain(|it| !replicas.contains(it));
        replicas.retain(|it| !others.contains(it));
        others.extend(replicas.into_iter().chain(rest));
        let (untried, try_at) =
            (others.into_iter(), self.now().max(self.clients[worker].stays_until));
        let (probes, ends) = (Vec::new(), try_at + timing::MOVE_SEARCH_TIMEOUT);
        self.clients[worker].searches.push(Search {
            host,
            probes,
            untried,
            try_at,
            found: None,
            ends,
        });
    }

    /// Has each search ask one more node, if the last has had its head start.
    pub(super) fn widen_searches(&mut self, worker: usize) {
        let (now, mut searches) = (self.now(), std::mem::take(&mut self.clients[worker].searches));
        for search in searches.iter_mut().filter(|it| it.try_at <= now) {
            let probe = search.untried.find_map(|address| {
                let (&node, _) = self.map.members.iter().find(|it| it.1.address == address)?;
                self.probe_host(worker, node, search.host)
            });
            search.try_at = probe.map_or(Time::NEVER, |_| now + timing::HEAD_START);
            search.probes.extend(probe);
        }
        self.clients[worker].searches = searches;
    }

    /// Takes in what has arrived on a connection that is not the worker's own.
    pub(super) fn hear_probe(&mut self, worker: usize, conn: ConnId, arrival: Arrival) {
        let client = &mut self.clients[worker];
        let place = client.searches.iter().position(|search| search.probes.contains(&conn));
        let (Arrival::Message(ToWorker { response: Response::Answers(_), .. }), Some(place)) =
            (arrival, place)
        else {
            return;
        };
        let (Search { host, probes, found, .. }, own) =
            (client.searches.remove(place), client.conn);
        self.end_probes(probes);
        if let (None, Some(own)) = (found, own) {
            let (found, own) = (Some(self.connection(conn).node), self.connection(own).node);
            let probes = Vec::from_iter(self.probe_host(worker, own, host));
            let ends = self.now() + timing::MOVE_GRACE;
            let (untried, try_at) = (Vec::new().into_iter(), Time::NEVER);
            self.clients[worker].searches.push(Search {
                host,
                probes,
                untried,
                try_at,
                found,
                ends,
            });
            self.run_worker_at(worker, ends);
        }
    }

    /// Ends the searches that are due to end `by` then. Returns a node to move to, if one has found it.
    pub(super) fn end_searches(&mut self, worker: usize, by: Time) -> Option<NodeId> {
        let ended =
            Vec::from_iter(self.clients[worker].searches.extract_if(.., |it| it.ends <= by));
        let found = ended.iter().find_map(|search| search.found);
        ended.into_iter().for_each(|search| self.end_probes(search.probes));
        found
    }

    fn probe_host(&mut self, worker: usize, node: NodeId, host: HostId) -> Option<ConnId> {
        let conn = self.connect(worker, node)?;
        self.connection(conn).is_probe = true;
        let queries = vec![(host, Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER })];
        let request = Request::Query { priority: Priority::default(), attempt: 1, queries };
        self.send_up(conn, FromWorker { id: RequestId(1), request });
        Some(conn)
    }

    fn end_probes(&mut self, probes: Vec<ConnId>) {
        probes.into_iter().for_each(|conn| self.sever(conn, false, us(0)));
    }
}
