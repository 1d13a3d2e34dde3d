//! What a participant does when a decision is late.
//!
//! A participant never aborts on a timeout, since the transaction may be committed already. While
//! the gateway that sent the prepare answers pings, the participant only sends it a reminder, which
//! changes nothing if that gateway is still at work. Once that gateway is suspected or its process
//! has ended, or if an earlier leader took the prepare, the participant turns to the gateway on its own
//! node. That gateway queries the other participants and finishes the protocol.

use tessel_base::detector::Detector;
use tessel_base::{Haste, Time};
use tessel_wire::NodeId;
use tessel_wire::host::Reply;

use super::{Participant, Prepared};
use crate::request::Asker;
use crate::timing;

/// Which gateway to ask for one transaction's decision, and when.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    /// The node that sent the prepare, unless it is unknown or has been suspected.
    coordinator: Option<NodeId>,
    /// When this leader prepared or inherited the transaction.
    pub(super) since: Time,
    asked_at: Option<Time>,
    /// It stays urgent once it has been, since its locks end when its gateway is suspected.
    haste: Haste,
}

impl Recovery {
    pub fn new(coordinator: Option<NodeId>, now: Time) -> Self {
        Self { coordinator, since: now, asked_at: None, haste: Haste::Patient }
    }

    /// The earliest time at which the decision may count as late.
    pub fn first_check(self) -> Time {
        if self.coordinator.is_some() { self.since + timing::MIN_TIMEOUT } else { self.since }
    }

    /// The node to ask now, if it is time to ask.
    fn poll(&mut self, detector: &mut Detector, now: Time) -> Option<NodeId> {
        let is_orphaned =
            self.coordinator.take_if(|it| detector.suspects(*it, self.since, self.haste, now));
        let haste = self.coordinator.map_or(Haste::Urgent, |_| self.haste);
        let pause = detector.patience(haste).max(2 * detector.timeout(now));
        let due = match (self.asked_at, self.coordinator) {
            (Some(at), _) => timing::back_off(self.since, pause, at),
            (None, Some(_)) => self.since + pause,
            (None, None) => now,
        };
        let node = self.coordinator.unwrap_or(detector.me());
        let is_due = is_orphaned.is_some() || due <= now;
        (is_due && detector.may_remind(node, self.haste, due, now)).then(|| {
            self.asked_at = Some(now);
            node
        })
    }
}

impl Participant {
    /// Stops waiting for the decisions that `node` owes, since its process seems to have ended.
    pub fn on_gateway_lost(&mut self, node: NodeId, now: Time) {
        for Prepared { recovery, .. } in self.intents.transactions_mut() {
            if recovery.coordinator == Some(node) {
                (recovery.coordinator, recovery.asked_at, self.recover_at) = (None, None, now);
            }
        }
    }

    /// Asks for every decision that is late.
    pub fn recover(
        &mut self,
        is_urgent: impl Fn(&Prepared) -> bool,
        detector: &mut Detector,
        now: Time,
    ) {
        if now < self.recover_at {
            return;
        }
        let mut next = Time::NEVER;
        for prepared in self.intents.transactions_mut() {
            let first_check = prepared.recovery.first_check();
            next = next.min(first_check);
            if first_check <= now && is_urgent(prepared) {
                prepared.recovery.haste = Haste::Urgent;
            }
            if first_check <= now
                && let Some(node) = prepared.recovery.poll(detector, now)
            {
                let (id, hosts) = (prepared.proposal.id, prepared.proposal.hosts.clone());
                self.outbox.now(Asker::unprompted(node), Reply::Undecided(id, hosts));
                // Hand back the requests that are waiting for a batch's outcome. A gateway does not
                // say when it abandons a request, so they would otherwise pile up.
                self.members.drain().for_each(|asker| self.outbox.now(asker, Reply::Busy));
            }
        }
        self.recover_at = next.max(now + timing::SWEEP_INTERVAL);
    }
}
