//! Finding the outcome of a transaction whose coordinator may have failed.
//!
//! Recovery is an ordinary round that begins with status queries instead of prepares. A
//! participant with no record of the transaction fences it before answering, so the outcome that
//! recovery finds can never change.

use tessel_wire::worker::Response;
use tessel_wire::{HostId, TxId};

use super::round::{Origin, Phase, Round};
use super::{CONFLICT, Coordinator, Outcome};
use crate::Time;
use crate::gateway::ids::Caller;
use crate::gateway::transport::Transport;

impl Coordinator {
    /// Recovers a transaction on behalf of a participant on this node.
    pub fn recover(&mut self, id: TxId, hosts: Vec<HostId>, transport: &mut Transport, now: Time) {
        // An abort is sent only once, to each host's known leader. It must reach the participant
        // that asked, so the transport has to learn that this node leads that host.
        transport.probe_copies_on(transport.node, &hosts);
        self.resolve(None, id, hosts, transport, now);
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
        let round = self.rounds.entry(id).or_insert_with(|| {
            let mut round = Round::unknown(hosts);
            round.query_and_fence(id, transport, now);
            round
        });
        if let (Some(caller), Some(timestamp)) = (caller, round.phase.committed_at()) {
            let (callers, hosts) = (vec![caller], round.hosts.clone());
            return self.report(Outcome::Committed { callers, timestamp, call: None, hosts });
        }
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
        round.callers.retain(|&other| other != caller);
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
