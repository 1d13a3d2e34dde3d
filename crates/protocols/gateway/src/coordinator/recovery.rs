//! Finding the outcome of a transaction whose coordinator may have failed.
//!
//! Recovery is an ordinary round that begins with status queries instead of prepares. A
//! participant with no record of the transaction fences it before answering, so the outcome that
//! recovery finds can never change.

use tessel_base::Time;
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Response;
use tessel_wire::{HostId, TxId};

use super::round::{Origin, Phase, Round};
use super::{CONFLICT, Coordinator, Outcome};
use crate::ids::Caller;
use crate::timing;
use crate::transport::Transport;

impl Coordinator {
    /// Recovers a transaction on behalf of a participant, unless it has a round here already.
    pub fn recover(&mut self, id: TxId, hosts: Vec<HostId>, transport: &mut Transport, now: Time) {
        if !self.has_round(id) {
            self.recoveries.push(id);
            // A wakeup may be waiting for the decision.
            transport.hurry(&hosts, now);
        }
        self.resolve(None, id, hosts, transport, now);
    }

    /// Asks the replicas of each participant that seems to be down to recover the transaction too.
    /// If only this gateway's link is down, those replicas' gateways can still reach the
    /// participant, so its intents are cleared without waiting for the link.
    pub fn seek_help(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let is_due = |round: &&mut Round| round.seek_help_at <= now;
        let Some(round) = self.rounds.get_mut(&id).filter(is_due) else { return };
        for &host in round.hosts.iter() {
            if !transport.is_sound(host, now) {
                // A replica that has been asked keeps trying, so asking again helps only if the
                // request was lost.
                round.seek_help_at = now + timing::LOST_AFTER;
                transport.tell_replicas(host, PeerMessage::Recover(id, round.hosts.to_vec()));
            }
        }
    }

    /// How many status queries the recoveries are waiting for from hosts that are up.
    pub fn recovery_load(&mut self, transport: &mut Transport, now: Time) -> usize {
        let mut load = 0;
        self.recoveries.retain(|id| {
            let Some(Round { phase: Phase::Voting { missing, .. }, hosts, .. }) =
                self.rounds.get(id)
            else {
                return false;
            };
            let is_live = hosts.iter().all(|&host| transport.is_sound(host, now));
            load += if is_live { *missing } else { 0 };
            is_live
        });
        load
    }

    /// Settles a transaction's outcome, and reports it to the participants and to `caller`.
    pub fn resolve(
        &mut self,
        caller: Option<Caller>,
        id: TxId,
        hosts: Vec<HostId>,
        transport: &mut Transport,
        now: Time,
    ) {
        let round = self.rounds.get_or_insert_with(id, || {
            let mut round = Round::unknown(hosts);
            round.query_and_fence(id, transport, now);
            round
        });
        if let (Some(caller), Some(timestamp)) = (caller, round.phase.committed_at()) {
            let (callers, hosts) = ([caller].into(), round.hosts.clone());
            let response = round.success(timestamp);
            let (whole, call) = (round.batch.unwrap_or(id), None);
            return self
                .report_once_placed(whole, Outcome::Committed { callers, response, call, hosts });
        }
        round.withdraw(id, transport, now);
        round.callers.extend(caller);
        if matches!(round.phase, Phase::Unsent { .. }) {
            self.fail(id, None, CONFLICT, transport, now);
        }
    }

    /// Stops waiting for an outcome on behalf of `caller`.
    ///
    /// A round that has sent no prepare ends with its last caller. If a participant still needs
    /// the outcome, it starts another round.
    pub fn cancel(&mut self, caller: Caller, id: TxId, transport: &mut Transport, now: Time) {
        let Some(round) = self.rounds.get_mut(&id) else { return };
        round.callers.retain(|other| *other != caller);
        self.unplaced.cancel(round.batch.unwrap_or(id), caller);
        round.withdraw(id, transport, now);
        let may_end = match round.phase {
            Phase::Unsent { .. } => true,
            Phase::Voting { .. } => matches!(round.origin, Origin::Other),
            Phase::InBatch | Phase::Deciding { .. } | Phase::Decided { .. } => false,
        };
        if may_end && round.callers.is_empty() {
            self.fail(id, None, Response::Again, transport, now);
        }
    }
}

#[test]
fn a_silent_hosts_replicas_are_seldom_asked_for_help_with_one_commit() {
    use std::sync::Arc;
    use std::time::Duration;

    use tessel_wire::{ClusterMap, NodeId, SessionId, Timestamp};

    use tessel_base::detector::Detector;

    let (hosts, replicas) = (vec![HostId(1), HostId(2)], |host: &HostId| vec![NodeId(host.0)]);
    let map = ClusterMap {
        hosts: hosts.iter().map(|host| (*host, replicas(host))).collect(),
        ..ClusterMap::default()
    };
    let (mut coordinator, mut detector) = (Coordinator::default(), Detector::new(NodeId(1)));
    let mut transport = Transport::new(NodeId(1), Arc::new(map), 0);
    let (id, mut sent) = (TxId::new(Timestamp(1), SessionId(1), hosts.clone()), Vec::new());
    for now in (0..15).map(|step| Time(0) + Duration::from_millis(200) * step) {
        coordinator.recover(id, hosts.clone(), &mut transport, now);
        coordinator.seek_help(id, &mut transport, now);
        transport.poll(&mut detector, now);
        transport.take_outgoing(now, &mut sent);
    }
    sent.retain(|it| it.to == NodeId(2) && matches!(it.message, PeerMessage::Recover(..)));
    assert_eq!(sent.len(), 3);
}
