//! Stopping a node so that no one notices, in five stages. Each ends when its work is done, or
//! else when its time is up.
//!
//! 1. The replicas hand their leads over. A host with a dead member replaces it (`suspects.rs`) or logs
//!    it out, so that this node can come back without it.
//! 2. The hosts log the goodbyes of the gateway's workers. The gateway still serves its other
//!    workers, since a host may be away. A program's own node starts here.
//! 3. The gateway finishes its commits and takes no new ones. Workers bring those to their next
//!    node.
//! 4. The gateway ends its workers' connections, and deposits their holds with other nodes.
//! 5. The replicas stop listening, and the node tells its peers that this run has ended.

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{HostId, NodeId, Run, RunState};

use super::Node;
use crate::timing;

/// The stage that a node is in, and when that stage must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retirement {
    NotBegun,
    HandingOver(Time),
    Parting(Time),
    Closing(Time),
    Depositing(Time),
    Ending(Time),
    Over,
}

impl Node {
    /// Whether it was told to retire, or has learnt that it is no longer a member.
    pub fn is_retiring(&self) -> bool {
        self.retirement != Retirement::NotBegun
    }

    /// Whether the node should now exit.
    pub fn has_retired(&self) -> bool {
        self.retirement == Retirement::Over
    }

    /// Whether it is leaving its workers' new commits unanswered.
    pub(super) fn is_closed(&self) -> bool {
        matches!(self.retirement, Retirement::Closing(_) | Retirement::Depositing(_))
            || self.has_ended()
    }

    /// Whether its replicas have stopped listening for good.
    pub(super) fn has_ended(&self) -> bool {
        matches!(self.retirement, Retirement::Ending(_) | Retirement::Over)
    }

    pub(super) fn retire(&mut self, now: Time) {
        if !self.is_retiring() {
            self.retirement = Retirement::HandingOver(now + timing::HAND_OVER_LIMIT);
            self.replicas.values_mut().for_each(|hosted| hosted.replica.retire());
            self.announce_stop(now);
        }
    }

    pub(super) fn part(&mut self, now: Time) {
        if !self.is_retiring() {
            self.retirement = Retirement::Parting(now + timing::GOODBYE_LIMIT);
            self.announce_stop(now);
        }
    }

    pub(super) fn poll_retirement(&mut self, now: Time) {
        while self.retirement_timer() <= now {
            self.retirement = match self.retirement {
                Retirement::HandingOver(_) => Retirement::Parting(now + timing::GOODBYE_LIMIT),
                Retirement::Parting(_) => Retirement::Closing(now + timing::CLOSE_LIMIT),
                Retirement::Closing(_) => {
                    self.reclaimer.deposit(&mut self.gateway, now);
                    Retirement::Depositing(now + timing::CLOSE_LIMIT)
                }
                Retirement::Depositing(_) => match self.announce_end() {
                    true => Retirement::Ending(now + timing::LAST_WORD_DELAY),
                    false => Retirement::Over,
                },
                _ => Retirement::Over,
            };
        }
    }

    /// Tells the nodes that were told of the stop that this run has ended, and returns whether there are any.
    fn announce_end(&mut self) -> bool {
        let (map, news) = (self.map().clone(), PeerMessage::RunState(self.run(), RunState::Ended));
        let hosts = self.replicas.keys().chain([&HostId::DIRECTORY]);
        let mut peers = BTreeSet::from_iter(hosts.flat_map(|&it| map.holders(it)));
        peers.retain(|&peer| peer != self.id && self.predecessors().is_empty());
        peers.iter().for_each(|&peer| self.outbox.send(peer, news.clone()));
        !peers.is_empty()
    }

    pub(super) fn handle_run_state(&mut self, from: NodeId, run: Run, state: RunState) {
        if state == RunState::Ended && self.fence.run_of(from) == Some(run) {
            self.replicas.values_mut().for_each(|hosted| hosted.replica.note_clean_stop(from));
        }
    }

    /// When the current stage ends. That is in the past if its work is done.
    pub(super) fn retirement_timer(&self) -> Time {
        let mut replicas = self.replicas.values().map(|hosted| &hosted.replica);
        let has_told = || self.reclaimer.has_told_goodbyes(&self.gateway);
        let (is_done, limit) = match self.retirement {
            Retirement::NotBegun | Retirement::Over => return Time::NEVER,
            Retirement::HandingOver(limit) => (
                !replicas.any(|it| it.has_lead_to_give() || it.awaits_logging_out())
                    && !self.awaits_repair(),
                limit,
            ),
            Retirement::Parting(limit) => (has_told(), limit),
            Retirement::Closing(limit) => (self.gateway.is_quiet() && has_told(), limit),
            Retirement::Depositing(limit) => (self.reclaimer.has_deposited(), limit),
            Retirement::Ending(limit) => (false, limit),
        };
        if is_done { Time(0) } else { limit }
    }
}
