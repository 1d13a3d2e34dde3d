//! What a participant does when a decision is late.
//!
//! A participant never aborts on a timeout, since the transaction may be committed already. While
//! the gateway that sent the prepare answers pings, the participant only sends it a reminder, which
//! changes nothing if that gateway is still at work. Once that gateway is suspected or its process
//! has ended, or if an earlier leader took the prepare, the participant turns to the gateway on its own
//! node. That gateway queries the other participants and finishes the protocol.
//!
//! A gateway gets the reminders of all its late transactions together, and then none for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{Haste, Time};
use tessel_wire::NodeId;
use tessel_wire::host::Reply;

use super::{Participant, Prepared};
use crate::request::Asker;
use crate::{rules, timing};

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
        let haste = if coordinator.is_some() { Haste::Patient } else { Haste::Urgent };
        Self { coordinator, since: now, asked_at: None, haste }
    }

    /// The earliest time at which the decision may count as late.
    pub fn first_check(self) -> Time {
        if self.coordinator.is_some() { self.since + timing::MIN_TIMEOUT } else { self.since }
    }

    /// Stops relying on the coordinator if that is suspected. Returns when to ask for the decision.
    fn poll(&mut self, detector: &mut Detector, now: Time) -> Time {
        if self
            .coordinator
            .take_if(|it| detector.suspects(*it, self.since, self.haste, now))
            .is_some()
        {
            *self = Self::new(None, self.since);
        }
        let pause = pause(self.haste, detector, now);
        match (self.asked_at, self.coordinator) {
            (Some(at), _) => timing::back_off(self.since, pause, at),
            (None, Some(_)) => self.since + pause,
            (None, None) => now,
        }
    }
}

/// How long a decision may take before it is asked for, and the least time until it is asked for again.
fn pause(haste: Haste, detector: &Detector, now: Time) -> Duration {
    detector.patience(haste).max(2 * detector.timeout(now))
}

/// What one sweep has found of one gateway's undecided transactions.
#[derive(Default)]
struct Reminder {
    /// The haste of the most urgent that is due, and when it fell due.
    due: Option<(Haste, Time)>,
    last_sent: Option<Time>,
}

impl Reminder {
    fn may_go(&self, node: NodeId, detector: &mut Detector, now: Time) -> bool {
        self.due.is_some_and(|(haste, due)| {
            let is_too_soon =
                self.last_sent.is_some_and(|at| now - at < pause(haste, detector, now));
            !(is_too_soon && rules::RemindersAreGathered.kept())
                && detector.may_remind(node, haste, due, now)
        })
    }
}

impl Participant {
    /// Stops waiting for the decisions that `node` owes, since its process seems to have ended.
    pub fn on_gateway_lost(&mut self, node: NodeId, now: Time) {
        for Prepared { recovery, .. } in self.intents.transactions_mut() {
            if recovery.coordinator == Some(node) {
                (*recovery, self.recover_at) = (Recovery::new(None, recovery.since), now);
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
        let (mut next, mut reminders) = (Time::NEVER, BTreeMap::<NodeId, Reminder>::new());
        let (me, mut late) = (detector.me(), Vec::new());
        for prepared in self.intents.transactions_mut() {
            next = next.min(prepared.recovery.first_check());
            if now < prepared.recovery.first_check() {
                continue;
            }
            if is_urgent(prepared) {
                prepared.recovery.haste = Haste::Urgent;
            }
            let due = prepared.recovery.poll(detector, now);
            let Recovery { coordinator, asked_at, haste, .. } = prepared.recovery;
            let node = coordinator.unwrap_or(me);
            if node != me {
                let it = reminders.entry(node).or_default();
                it.due = it.due.into_iter().chain((due <= now).then_some((haste, due))).min();
                it.last_sent = it.last_sent.max(asked_at);
            }
            if due <= now || node != me && asked_at.is_some() {
                late.push((node, prepared));
            }
        }
        late.sort_by_key(|(_, prepared)| prepared.proposal.id);
        reminders.retain(|&node, it| it.may_go(node, detector, now));
        for (node, prepared) in
            late.into_iter().filter(|it| it.0 == me || reminders.contains_key(&it.0))
        {
            prepared.recovery.asked_at = Some(now);
            let (id, hosts) = (prepared.proposal.id, prepared.proposal.hosts.clone());
            self.outbox.now(Asker::unprompted(node), Reply::Undecided(id, hosts));
            // Hand back the requests that are waiting for a batch's outcome. A gateway does not
            // say when it abandons a request, so they would otherwise pile up.
            self.members.drain().for_each(|asker| self.outbox.now(asker, Reply::Busy));
        }
        self.recover_at = next.max(now + timing::SWEEP_INTERVAL);
    }
}
