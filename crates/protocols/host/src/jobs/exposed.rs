//! Keeping new jobs behind the **exposed** submits: those that another host may show before this one has their decision.
//!
//! A decider shows its part at once, and so does a second host that gets a job. Whoever has seen the commit there must
//! not get a job in ahead of it here. Only the decision brings this host's clock past the commit's timestamp.
//!
//! - A request to place a job waits for the exposed submits to its queue whose yes was sent before it arrived.
//!   No other can have been shown before its call began. So a wait is for a fixed set, and no stream prolongs it.
//! - A new leader takes every submit that it inherits to be exposed.
//! - Two commits that submit on two hosts can wait for each other. The [scheduler](crate::scheduler) then refuses the younger.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::State;
use tessel_wire::{Key, Part, Priority, TxId, VarId};

use super::writes::is_work_queue;
use crate::participant::Prepared;
use crate::rules;

/// An exposed submit that may have committed.
#[derive(Clone, Copy, Debug)]
pub struct Submit {
    /// A key of the queue that its decision notifies.
    pub key: Key,
    pub priority: Priority,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Exposed {
    /// When each one's yes was first sent, and its use of each queue.
    undecided: FxHashMap<TxId, (Option<Time>, Vec<Submit>)>,
    voted: BTreeMap<(VarId, Time, Option<TxId>), Submit>,
}

impl Exposed {
    pub fn add(&mut self, Prepared { proposal, accesses, .. }: &Prepared, state: &State) {
        let queues = targets(&proposal.part).into_iter().filter(|&it| is_work_queue(it, state));
        let uses = queues.filter_map(|queue| {
            let key = accesses.get(accesses.partition_point(|it| it.key < queue.head()))?.key;
            Some(Submit { key, priority: proposal.priority })
        });
        let uses = Vec::from_iter(uses);
        if !uses.is_empty() && rules::JobsAwaitExposedSubmits.kept() {
            self.undecided.insert(proposal.id, (None, uses));
        }
    }

    pub fn on_yes(&mut self, id: TxId, now: Time) {
        if let Some((sent @ None, uses)) = self.undecided.get_mut(&id) {
            *sent = Some(now);
            self.voted.extend(uses.iter().map(|&it| ((it.key.var, now, Some(id)), it)));
        }
    }

    pub fn on_decided(&mut self, id: TxId) {
        if let Some((Some(sent), uses)) = self.undecided.remove(&id) {
            for it in uses {
                self.voted.remove(&(it.key.var, sent, Some(id)));
            }
        }
    }

    /// The submits that a part which came at `arrived` must wait for. Each queue's latest is first.
    pub fn ahead_of(&self, part: &Part, arrived: Time) -> impl Iterator<Item = Submit> {
        let queues = if self.voted.is_empty() { Vec::new() } else { targets(part) };
        queues.into_iter().flat_map(move |queue| {
            let [first, end] = [Time(0), Time(arrived.0 + 1)].map(|it| (queue, it, None));
            self.voted.range(first..end).rev().map(|(_, submit)| *submit)
        })
    }
}

/// The variables in which a part gives jobs places, if they are work queues.
pub(super) fn targets(part: &Part) -> Vec<VarId> {
    let placing = part.writes.iter().filter(|it| it.may_place_job());
    let mut vars = Vec::from_iter(placing.map(|it| it.cell().var));
    vars.sort();
    vars.dedup();
    vars
}
