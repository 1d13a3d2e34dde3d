//! The undecided transactions that may give jobs places. Each is a **rival** of any part that is applied to its queue meanwhile.
//!
//! A rival's timestamp may turn out to be any that is not below its vote. A transaction that is prepared later gets a
//! timestamp above every version here, so only a rival can get a place among those of a part that has been applied.

use rustc_hash::FxHashMap;
use tessel_state::State;
use tessel_wire::host::Proposal;
use tessel_wire::{TxId, VarId};

use super::exposed::targets;
use super::writes::is_work_queue;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Rivals {
    queues: FxHashMap<TxId, Vec<VarId>>,
    /// How many each queue has. No count is zero.
    counts: FxHashMap<VarId, usize>,
}

impl Rivals {
    pub fn add(&mut self, proposal: &Proposal, state: &State) {
        let mut queues = targets(&proposal.part);
        queues.retain(|&it| is_work_queue(it, state));
        if !queues.is_empty() {
            queues.iter().for_each(|&it| *self.counts.entry(it).or_default() += 1);
            self.queues.insert(proposal.id, queues);
        }
    }

    pub fn on_decided(&mut self, id: TxId) {
        if self.is_empty() {
            return;
        }
        for queue in self.queues.remove(&id).into_iter().flatten() {
            match self.counts.get_mut(&queue) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.counts.remove(&queue),
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn any_at(&self, queue: VarId) -> bool {
        self.counts.contains_key(&queue)
    }

    /// What a part that writes to `vars` finds now, for an image that applies the part later.
    pub fn frozen_at(&self, vars: impl Iterator<Item = VarId>) -> Self {
        let counts = vars.filter_map(|var| Some((var, *self.counts.get(&var)?))).collect();
        Self { queues: FxHashMap::default(), counts }
    }
}
