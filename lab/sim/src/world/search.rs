//! A worker's search for a node that reaches a host which its own node cannot. It follows the library's
//! `link/detour.rs`, except that it asks its few other nodes all at once.

use tessel_base::{ConnId, Time, timing};
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{HostId, NodeId, Priority, Query, RequestId, Timestamp};

use super::World;
use super::client::Arrival;
use crate::dice::us;

/// How many other nodes a worker knows of. They are those that follow its own in the map.
const FALLBACKS: usize = 4;
const MAX_SEARCHES: usize = 4;

pub struct Search {
    host: HostId,
    /// The connections on which the host has been asked to answer.
    probes: Vec<ConnId>,
    /// The other node that has reached the host. The worker's own is then given a chance.
    found: Option<NodeId>,
    pub ends: Time,
}

impl World {
    /// Keeps a worker from looking for a better node, like a program that is its own node.
    pub fn keep_in_place(&mut self, worker: usize) {
        self.clients[worker].stays = true;
    }

    /// The worker's node has said that it cannot reach `host`.
    pub(super) fn start_search(&mut self, worker: usize, host: HostId) {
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
        let others = Vec::from_iter(self.map.others_from(own.0 as usize, own).take(FALLBACKS));
        let probes =
            others.into_iter().filter_map(|it| self.probe_host(worker, it, host)).collect();
        let ends = self.now() + timing::MOVE_SEARCH_TIMEOUT;
        self.clients[worker].searches.push(Search { host, probes, found: None, ends });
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
            self.clients[worker].searches.push(Search { host, probes, found, ends });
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
