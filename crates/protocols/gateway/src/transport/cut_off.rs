//! Telling workers that a host which they need is out of this node's reach.
//!
//! The gateway finds that out as it searches for the host's leader, for a request or for a [lease](super::route).
//! It names the replicas that are silent. In a split, they may be the only nodes across it that the worker hears of.
//!
//! A worker that is told of a host looks for a node that can reach it, for a moment. It is told again
//! while the trouble lasts. The gateway sets that pace, because it knows how many workers are looking.
//!
//! Each look takes several connections, and in a large cluster every gateway may lose the same slow host at once.
//! So a gateway that is in touch with many other nodes leaves a broken link to the relays. It tells its workers
//! only of the hosts that a wakeup may depend on.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::{ConnId, Time};
use tessel_wire::worker::Response;
use tessel_wire::{HostId, RequestId};

use super::Transport;
use crate::rules;
use crate::timing;

/// A worker that is waiting for a response is told of this many hosts at most.
const HOSTS_NAMED: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct CutOffCheck {
    /// Whether the node seemed to be partitioned at the last check. It is `None` until the node has
    /// first been in touch with the cluster.
    was_partitioned: Option<bool>,
    /// When next to look for workers to tell.
    tell_at: Time,
    /// The connections that have been told of each host, and when the first of them was.
    told: BTreeSet<(HostId, ConnId)>,
    told_since: Time,
    /// Each connection that was waiting at the last look, its oldest request, and how many had been served.
    was_waiting: BTreeMap<ConnId, (RequestId, u64)>,
}

impl CutOffCheck {
    /// Records whether the node has any reason to think that it is cut off. Returns whether that
    /// changed.
    pub fn set_partitioned(&mut self, is_partitioned: bool) -> bool {
        let has_changed = self.was_partitioned == Some(!is_partitioned);
        self.was_partitioned =
            (self.was_partitioned.is_some() || !is_partitioned).then_some(is_partitioned);
        has_changed
    }

    /// Returns the connections to tell that a host is out of reach, each with that host. They are those
    /// that are `parked_on` it, and those that have been `waiting` in vain since the last look. A
    /// worker that is being served is not told, since the node that it found might not reach its own hosts.
    ///
    /// This needs no timer, since the transport is polled often while it searches.
    pub fn hints<P: Iterator<Item = ConnId>>(
        &mut self,
        parked_on: impl Fn(HostId) -> P,
        waiting: impl Iterator<Item = (ConnId, (RequestId, u64))>,
        transport: &Transport,
        now: Time,
    ) -> Vec<(HostId, ConnId)> {
        let hosts = transport.out_of_reach();
        if hosts.is_empty() {
            self.told.clear();
            self.was_waiting.clear();
        }
        if hosts.is_empty() || now < self.tell_at || !rules::CutOffWorkersAreTold.kept() {
            return Vec::new();
        }
        self.tell_at = now + timing::MIN_TIMEOUT;
        let pause = timing::MOVE_HINT_PAUSE_EACH * self.told.len() as u32;
        if self.told.is_empty() || now - self.told_since >= pause.max(timing::MIN_MOVE_HINT_PAUSE) {
            (self.told, self.told_since) = (BTreeSet::new(), now);
        }
        let parked =
            hosts.iter().flat_map(|&(host, _)| parked_on(host).map(move |conn| (host, conn)));
        let named = Vec::from_iter(transport.worth_moving_for().take(HOSTS_NAMED));
        let named = |conn| named.iter().map(move |&host| (host, conn));
        let before = std::mem::replace(&mut self.was_waiting, waiting.collect());
        let kept_waiting = self.was_waiting.iter().filter_map(|(conn, &(oldest, served))| {
            before.get(conn).filter(|it| it.0 == oldest || it.1 == served).map(|_| *conn)
        });
        parked.chain(kept_waiting.flat_map(named)).filter(|&hint| self.told.insert(hint)).collect()
    }
}

impl Transport {
    /// What to tell a worker of a host that is out of reach. Replicas are named only for a wakeup's sake, since in a
    /// congested cluster all seem silent, and each can reach its own host.
    pub fn hint(&self, host: HostId) -> Response {
        let is_due = self.routes[&host].is_leased() && rules::HintsNameSilentReplicas.kept();
        let is_named = |it: &&(HostId, _)| it.0 == host && is_due;
        let silent = self.out_of_reach().iter().filter(is_named).flat_map(|(_, silent)| silent);
        let members = silent.filter_map(|node| self.map.members.get(node));
        Response::OutOfReach(host, members.map(|it| it.address.clone()).collect())
    }
}
