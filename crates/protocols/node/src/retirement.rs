//! Stopping a node so that no one notices, in four stages. Each ends when its work is done, or
//! else when its time is up.
//!
//! 1. The replicas hand their leads over. A host with a dead member replaces it (`suspects.rs`) or logs
//!    it out, so that this node can come back without it. A node that is out of service only waits a moment, so that
//!    the word of its clean stop gets out.
//! 2. The hosts log the goodbyes of the gateway's workers. The gateway still serves its other
//!    workers, since a host may be away. A program's own node starts here.
//! 3. The gateway finishes its commits and takes no new ones. Workers bring those to their next
//!    node.
//! 4. The gateway ends its workers' connections, and deposits their holds with other nodes.
//!
//! The driver then saves the replicas' stop marks (`replica/rejoin/stop_marks.rs`), and exits.

use tessel_base::Time;
use tessel_wire::StopMarks;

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
            || self.has_retired()
    }

    /// The stop marks to save once the node has retired. It must handle no input after this call.
    pub fn stop_marks(&self) -> StopMarks {
        let marks = self.replicas.iter().map(|(&host, it)| Some((host, it.replica.stop_mark()?)));
        marks.flatten().collect()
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
                _ => Retirement::Over,
            };
        }
    }

    /// When the current stage ends. That is in the past if its work is done.
    pub(super) fn retirement_timer(&self) -> Time {
        let mut replicas = self.replicas.values().map(|hosted| &hosted.replica);
        let has_told = || self.reclaimer.has_told_goodbyes(&self.gateway);
        let (is_done, limit) = match self.retirement {
            Retirement::NotBegun | Retirement::Over => return Time::NEVER,
            Retirement::HandingOver(limit)
                if self.replicas.is_empty() && self.map().absent.contains(&self.id) =>
            {
                (false, limit - (timing::HAND_OVER_LIMIT - timing::CLOSE_LIMIT))
            }
            Retirement::HandingOver(limit) => (
                !replicas.any(|it| it.has_lead_to_give() || it.awaits_logging_out())
                    && !self.awaits_repair(),
                limit,
            ),
            Retirement::Parting(limit) => (has_told(), limit),
            Retirement::Closing(limit) => (self.gateway.is_quiet() && has_told(), limit),
            Retirement::Depositing(limit) => (self.reclaimer.has_deposited(), limit),
        };
        if is_done { Time(0) } else { limit }
    }
}
