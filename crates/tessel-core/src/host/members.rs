//! The transactions that commit as part of a batch.
//!
//! A batch is admitted, voted on and decided like any transaction. Its members are what workers know.
//!
//! - A batch is admitted only if each of its members could be. So a fence keeps a member out.
//! - While it is undecided, so are they, and whatever is asked about one waits. A yes would not do:
//!   the member's own hosts are not all of the batch's.
//! - Once it is applied each member has its own record, as if it had gone alone.
//! - No worker releases a batch. If its gateway has not done so in time, its participants do.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use tessel_wire::TxId;
use tessel_wire::host::{Proposal, Request};

use super::Asker;
use crate::rules::Rule;

#[derive(Clone, Debug, Default)]
pub struct Members {
    /// Those of the undecided batches.
    undecided: FxHashSet<TxId>,
    held: BTreeMap<Asker, Request>,
    /// Whether a batch has been decided since those were last tried.
    stirred: bool,
}

impl Members {
    pub fn add(&mut self, batch: &Proposal) {
        self.undecided.extend(batch.members.iter().map(|member| member.id));
    }

    pub fn remove(&mut self, batch: &Proposal) {
        for member in &batch.members {
            self.undecided.remove(&member.id);
            self.stirred = !self.held.is_empty();
        }
    }

    pub fn is_undecided(&self, id: TxId) -> bool {
        self.undecided.contains(&id)
    }

    pub fn must_wait(&self, request: &Request) -> bool {
        match request {
            Request::QueryAndFence(id) => self.is_undecided(*id) && Rule::MembersAwaitBatch.kept(),
            Request::Decide(id, _) => self.is_undecided(*id),
            Request::Forget(ids) => ids.iter().any(|&id| self.is_undecided(id)),
            _ => false,
        }
    }

    pub fn hold(&mut self, asker: Asker, request: Request) {
        self.held.insert(asker, request);
    }

    /// The requests to try again.
    pub fn take_stirred(&mut self) -> BTreeMap<Asker, Request> {
        match std::mem::take(&mut self.stirred) {
            true => std::mem::take(&mut self.held),
            false => BTreeMap::new(),
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Asker> {
        std::mem::take(&mut self.held).into_keys()
    }
}
