//! [Prefetching](tessel_base::cache) the records that a run of inputs will use. Nothing here changes any state.

use smallvec::SmallVec;
use tessel_base::ConnId;
use tessel_base::cache::{prefetch, prefetch_any};
use tessel_wire::host::FromHost;
use tessel_wire::worker::{FromWorker, Request};

use crate::Gateway;
use crate::ids::Caller;
use crate::transport::Purpose;

type Run<T> = SmallVec<[T; Gateway::EXPECTED_AT_ONCE]>;

impl Gateway {
    /// About how many inputs to prefetch for at a time.
    pub const EXPECTED_AT_ONCE: usize = 64;

    /// Prefetches for some workers' requests.
    pub fn expect_requests<'a>(&self, requests: impl Iterator<Item = (ConnId, &'a FromWorker)>) {
        if tessel_base::is_off(1) { return; }
        let mut callers = Run::new();
        for (conn, &FromWorker { id, ref request }) in requests {
            match request {
                Request::Release(it) if it.hosts.len() > 1 => {
                    prefetch_any(self.coordinator.round(it.id))
                }
                Request::Release(_) => {}
                _ => callers.push(Caller { conn, id, serial: 0 }),
            }
        }
        self.expect_callers(&callers);
    }

    /// Prefetches for some hosts' replies.
    pub fn expect_replies<'a>(&self, replies: impl Iterator<Item = &'a FromHost>) {
        if tessel_base::is_off(1) { return; }
        let (mut asked, mut rounds, mut callers) = (Run::new(), Run::new(), Run::new());
        for pending in replies.filter_map(|reply| self.transport.pending(reply.id)) {
            prefetch(pending);
            asked.push(pending);
        }
        for pending in &asked {
            prefetch_any(pending.request.proposal().map(AsRef::as_ref));
            if let Purpose::Vote(id) | Purpose::Claim(id) | Purpose::Decide(id) = pending.purpose
                && let Some(round) = self.coordinator.round(id)
            {
                prefetch(round);
                rounds.push(round);
            }
        }
        for proposal in asked.iter().filter_map(|it| it.request.proposal()) {
            prefetch(&proposal.part.writes[..]);
        }
        for round in &rounds {
            prefetch(&round.hosts[..]);
            round.callers.iter().take(1).for_each(|&caller| callers.push(caller));
        }
        self.expect_callers(&callers);
    }

    fn expect_callers(&self, callers: &[Caller]) {
        self.sessions.prefetch(callers);
        self.scheduler.admission.prefetch(callers);
    }
}
