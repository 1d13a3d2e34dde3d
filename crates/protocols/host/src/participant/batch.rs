//! The transactions that commit as members of a batch.
//!
//! A batch is validated, voted on and decided like any transaction. Workers know only its members.
//!
//! - A batch is accepted only if each of its members could be. So a fence on one member keeps the
//!   whole batch out.
//! - While a batch is undecided, its members are undecided too, and any request about a member is
//!   deferred. The host must not answer yes for a member. A gateway that recovers the member asks
//!   only the member's own hosts, and so could commit it while another of the batch's participants
//!   refuses the batch.
//! - Once a batch is applied each member has its own record, as if it had committed alone.
//! - No worker releases a batch's record. The batch's gateway releases it instead, or else its
//!   participants do after a while.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use tessel_wire::TxId;
use tessel_wire::host::{Proposal, Request};

use crate::request::Asker;
use crate::rules;

#[derive(Clone, Debug, Default)]
pub struct BatchMembers {
    /// The members of the undecided batches.
    undecided: FxHashSet<TxId>,
    deferred: BTreeMap<Asker, Request>,
    /// Whether a batch has been decided since the deferred requests were last tried.
    is_ready: bool,
}

impl BatchMembers {
    pub fn add(&mut self, batch: &Proposal) {
        let ids = batch.member_ids();
        assert!(
            !ids.clone().any(|id| self.is_undecided(id)) || !rules::MembersAreFenced.kept(),
            "a transaction is in at most one undecided batch"
        );
        self.undecided.extend(ids);
    }

    pub fn remove(&mut self, batch: &Proposal) {
        for id in batch.member_ids() {
            self.undecided.remove(&id);
            self.is_ready = !self.deferred.is_empty();
        }
    }

    pub fn is_undecided(&self, id: TxId) -> bool {
        self.undecided.contains(&id)
    }

    /// Keeps a request that is about an undecided member. Returns any other request.
    pub fn defer(&mut self, asker: Asker, request: Request) -> Option<Request> {
        let must_wait = match &request {
            Request::QueryAndFence(id) => self.is_undecided(*id) && rules::MembersAwaitBatch.kept(),
            Request::Decide(id, _) => self.is_undecided(*id),
            Request::Forget(ids) => ids.iter().any(|&id| self.is_undecided(id)),
            _ => false,
        };
        if !must_wait {
            return Some(request);
        }
        self.deferred.insert(asker, request);
        None
    }

    /// Takes the deferred requests, if they are worth trying again.
    #[inline]
    pub fn take_ready(&mut self) -> Option<BTreeMap<Asker, Request>> {
        std::mem::take(&mut self.is_ready).then(|| std::mem::take(&mut self.deferred))
    }

    /// Drops the deferred requests, and returns their senders.
    pub fn drain(&mut self) -> impl Iterator<Item = Asker> {
        std::mem::take(&mut self.deferred).into_keys()
    }
}
