//! Two aids to [recovery](super::recovery): a status query that fences nothing (a **glance**), and
//! asking other nodes to recover a transaction whose participant this node cannot reach.

use std::time::Duration;

use tessel_wire::host::Request;
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Response;
use tessel_wire::{HostId, TxId};

use super::Coordinator;
use super::round::Round;
use crate::Time;
use crate::gateway::transport::Transport;

/// A host that seems to be down is often only overloaded, and every participant of every commit that
/// awaits its vote is asking its replicas for help. A replica that has been asked keeps trying.
const SEEK_HELP_INTERVAL: Duration = Duration::from_secs(1);

impl Coordinator {
    /// Asks the replicas of each participant that seems to be down to recover the transaction too.
    /// If only a link is down, they can reach it, and the intents need not outlast the fault.
    pub fn seek_help(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let is_due = |round: &&mut Round| round.seek_help_at <= now;
        let Some(round) = self.rounds.get_mut(&id).filter(is_due) else { return };
        for &host in round.hosts.iter() {
            if transport.seems_down(host, now) {
                round.seek_help_at = now + SEEK_HELP_INTERVAL;
                transport.tell_copies(host, PeerMessage::Recover(id, round.hosts.to_vec()));
            }
        }
    }

    /// Like [`Self::recover`], but gives up if some participant has no record of the transaction.
    pub fn glance(&mut self, id: TxId, hosts: Vec<HostId>, transport: &mut Transport, now: Time) {
        transport.probe_copies_on(transport.node, &hosts);
        self.rounds.entry(id).or_insert_with(|| {
            let mut round = Round::unknown(hosts);
            round.ask_all(id, &Request::Glance(id), transport, now);
            round
        });
    }

    /// A participant has no record. If a worker has asked meanwhile, it needs a full recovery.
    pub fn end_glance(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        match self.rounds.get_mut(&id) {
            Some(round) if !round.callers.is_empty() => round.query_and_fence(id, transport, now),
            Some(_) => self.fail(id, None, Response::Again, transport, now),
            None => {}
        }
    }
}

#[test]
fn a_silent_hosts_copies_are_seldom_asked_for_help_with_one_commit() {
    use std::sync::Arc;

    use tessel_wire::{ClusterMap, NodeId, SessionId, Timestamp};

    use crate::gateway::Gateway;

    let (hosts, copies) = (vec![HostId(1), HostId(2)], |host: &HostId| vec![NodeId(host.0)]);
    let map = ClusterMap {
        hosts: hosts.iter().map(|host| (*host, copies(host))).collect(),
        ..ClusterMap::default()
    };
    let mut gateway = Gateway::new(NodeId(1), Arc::new(map), 0);
    let (id, mut sent) = (TxId::new(Timestamp(1), SessionId(1), hosts.clone()), Vec::new());
    for now in (0..15).map(|step| Time(0) + Duration::from_millis(200) * step) {
        gateway.recover(id, hosts.clone(), now);
        gateway.seek_help(id, now);
        gateway.poll(now);
        gateway.take_outgoing(now, &mut sent);
    }
    sent.retain(|it| it.to == NodeId(2) && matches!(it.message, PeerMessage::Recover(..)));
    assert_eq!(sent.len(), 3);
}
