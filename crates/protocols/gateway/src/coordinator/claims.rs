//! What a commit with [deferred operations](tessel_wire::deferred) adds to a round.
//!
//! The host that runs the operations is the commit's [decider](super::decider). If there are other
//! participants, a claim first **awaits** its item at that host, while it is still unsent.
//!
//! - A claim that no worker waits for any longer is withdrawn. If it has been sent, that is by a fence.
//! - Such a commit never waits here for a host that is down. Its worker is told to run the operations
//!   itself, and so comes under the usual rules for outages.

use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::deferred::{Returns, Unmet};
use tessel_wire::host::{Decision, Request};
use tessel_wire::worker::Response;
use tessel_wire::{Refusal, TxId};

use super::Coordinator;
use super::round::{Phase, Round, Stand};
use crate::timing;
use crate::transport::{Purpose, Transport};

const UNFIT: Response = Response::Refused(Refusal::Unmet(Unmet::Unfit));

#[cfg(feature = "sabotage")]
thread_local! {
    static REFUSES_OPERATIONS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Runs `test` with gateways that hand every deferred operation back to its worker, as they do while one of its
/// hosts is electing a leader. It acts on this thread only.
#[cfg(feature = "sabotage")]
pub fn with_operations_refused<T>(test: impl FnOnce() -> T) -> T {
    REFUSES_OPERATIONS.set(true);
    let result = test();
    REFUSES_OPERATIONS.set(false);
    result
}

fn are_operations_refused() -> bool {
    #[cfg(feature = "sabotage")]
    return REFUSES_OPERATIONS.get();
    #[cfg(not(feature = "sabotage"))]
    false
}

impl Coordinator {
    /// Takes the next step with an unsent round that has operations.
    pub(super) fn send_operations(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let Some(round) = self.rounds.get_mut(&id) else { return };
        let Phase::Unsent { proposals, decider } = &round.phase else { return };
        if are_operations_refused()
            || !round.hosts.iter().all(|&host| transport.is_sound(host, now))
        {
            return self.fail(id, None, UNFIT, transport, now);
        }
        if round.stand != Stand::Never {
            transport.hurry(&round.hosts, now);
        }
        match (round.stand, *decider) {
            (Stand::Unasked, Some(at)) => {
                let (host, request) = (round.hosts[at], Request::Await(proposals[at].clone()));
                round.requests.push(transport.ask(host, request, Purpose::Claim(id), now));
                round.stand = Stand::Awaiting(host);
                self.awaiting.push_back((now + timing::MAX_WAKE_DELAY, id));
            }
            _ => round.send_prepares(id, transport, now),
        }
    }

    /// The decider has an item for a claim, or else has refused to wait for one.
    pub fn on_awaited(
        &mut self,
        id: TxId,
        refusal: Option<Refusal>,
        transport: &mut Transport,
        now: Time,
    ) {
        let Some(round @ Round { phase: Phase::Unsent { .. }, .. }) = self.rounds.get_mut(&id)
        else {
            return;
        };
        let Some(refusal) = refusal else { return self.send_operations(id, transport, now) };
        round.stand = Stand::Never;
        self.fail(id, None, Response::Refused(refusal), transport, now)
    }

    /// Ends the claims whose hosts should have answered by now. What they read elsewhere may have changed.
    pub(super) fn poll_awaiting(&mut self, transport: &mut Transport, now: Time) {
        while let Some(&(overdue, id)) = self.awaiting.front() {
            if matches!(self.rounds.get(&id), Some(Round { phase: Phase::Unsent { .. }, .. })) {
                if now < overdue {
                    return;
                }
                self.fail(id, None, UNFIT, transport, now);
            }
            self.awaiting.pop_front();
        }
    }

    /// A participant has been told that a transaction committed, by a round that has not seen its
    /// results. They are in the decider's record, which lasts until that participant has decided.
    pub fn seek_results(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let is_due = |it: &&mut Round| it.seek_help_at <= now && it.phase.committed_at().is_some();
        let Some(round) = self.rounds.get_mut(&id).filter(is_due) else { return };
        round.seek_help_at = now + timing::LOST_AFTER;
        round.cancel_requests(transport);
        let ask =
            |&host| transport.ask(host, Request::QueryAndFence(id), Purpose::Results(id), now);
        round.requests.extend(round.hosts.iter().map(ask));
    }

    /// Passes on the results that [`Self::seek_results`] has found.
    pub fn on_results(&mut self, id: TxId, returns: &Arc<Returns>, transport: &mut Transport) {
        for &host in self.rounds.get(&id).into_iter().flat_map(|round| round.hosts.iter()) {
            transport.tell(host, Request::DecideWith(id, returns.clone()));
        }
    }
}

impl Round {
    /// Makes sure that the round's claim, if it has one, stands no longer.
    pub(super) fn withdraw(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        match (std::mem::replace(&mut self.stand, Stand::Never), &self.phase) {
            (Stand::Awaiting(host), Phase::Unsent { .. }) => {
                transport.tell(host, Request::Decide(id, Decision::Refused))
            }
            (Stand::Unasked, Phase::Voting { .. }) => self.query_and_fence(id, transport, now),
            _ => {}
        }
    }
}
