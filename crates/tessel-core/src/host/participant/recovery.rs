//! What a participant does when a decision is late.
//!
//! A participant never aborts on a timeout, since the transaction may be committed already. It asks
//! its node's gateway to query the other participants and to finish the protocol.

use std::time::Duration;

use tessel_wire::host::Reply;

use super::Participant;
use crate::Time;
use crate::host::Output;

/// How long a participant waits for a decision before it starts recovery, and between attempts.
const DECISION_TIMEOUT: Duration = Duration::from_millis(200);

/// When to recover one undecided transaction.
#[derive(Clone, Copy, Debug)]
pub struct RecoveryTimer {
    due_at: Time,
    /// Until then the transaction's other prepares may only be slow, so recovery does not fence them.
    fence_from: Time,
}

impl RecoveryTimer {
    pub fn new(now: Time, fence_delay: Duration) -> Self {
        Self { due_at: now + DECISION_TIMEOUT, fence_from: now + fence_delay }
    }

    /// A timer that has run out already.
    pub fn due(now: Time) -> Self {
        Self { due_at: now, fence_from: now }
    }

    pub fn due_at(self) -> Time {
        self.due_at
    }
}

impl Participant {
    /// Starts recovery of every transaction whose decision is late.
    pub fn recover(&mut self, now: Time, out: &mut Vec<Output>) {
        if now < self.recover_at {
            return;
        }
        for prepared in self.intents.transactions_mut().filter(|it| it.recovery.due_at <= now) {
            prepared.recovery.due_at = now + DECISION_TIMEOUT;
            let may_fence = now >= prepared.recovery.fence_from;
            let output = if may_fence { Output::Recover } else { Output::Glance };
            out.push(output(prepared.proposal.id, prepared.proposal.hosts.clone()));
            // A gateway does not say when it abandons a request, so deferred requests would pile up.
            self.members.drain().for_each(|asker| self.outbox.now(asker, Reply::Busy));
        }
        let timers = self.intents.transactions().map(|it| it.recovery.due_at);
        self.recover_at = timers.min().unwrap_or(Time::NEVER);
    }
}
