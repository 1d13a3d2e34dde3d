//! Acting on a finished marking, by logged mutations.
//!
//! A host makes one [slice](super::effort) of mutations at a time, and only a few may be waiting for the disk. So a
//! sweep takes a bounded share of each flush, however much there is to delete. One that is cut
//! short is no loss: the next trace finds the rest.

use std::collections::{BTreeMap, VecDeque};

use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Residence, Sweep};
use tessel_wire::{HostId, Timestamp, TxId, VarId};

use super::effort::Effort;
use super::marker::Marked;
use super::{Site, Vars, outcomes};
use crate::Time;
use crate::host::{Leader, Step, wake_dormant};
use crate::state::Position;

const UNFLUSHED_SLICES: usize = 16;

pub struct Sweeper {
    hosts: BTreeMap<HostId, Left>,
    order: Sweep,
    effort: Effort,
}

/// What is left to do at one host.
struct Left {
    wake: Vars,
    free: Vars,
    sleep: Vars,
    exports: Vars,
    /// The commits of sessions that have departed.
    commits: Vec<TxId>,
    retired: bool,
    unflushed: VecDeque<Position>,
}

impl Sweeper {
    pub fn new(hosts: BTreeMap<HostId, Marked>, order: Sweep, effort: Effort) -> Self {
        let left = |(host, mut marked): (HostId, Marked)| {
            marked.commits.retain(|id| order.departed.binary_search(&id.session).is_ok());
            let left = Left {
                wake: Box::new(marked.wanted.into_iter()),
                free: Box::new(marked.heap.except(&marked.reached).into_iter()),
                sleep: Box::new(if order.sleep { marked.dim } else { Vec::new() }.into_iter()),
                exports: Box::new(marked.exports.into_iter().map(|(var, _)| var)),
                commits: marked.commits,
                retired: false,
                unflushed: VecDeque::new(),
            };
            (host, left)
        };
        Self { hosts: hosts.into_iter().map(left).collect(), order, effort }
    }

    pub fn next_timer(&self) -> Time {
        self.effort.rests_until()
    }

    /// Says whether it is done.
    pub fn work(&mut self, site: &mut Site) -> bool {
        if let Some(size) = self.effort.slice(site.now) {
            self.effort.rest(site.now);
            self.hosts.retain(|&host, left| {
                let Some((leader, mut step)) = site.reign(host) else { return false };
                // One that is past the head was taken back by a failover.
                let (durable, head) = (step.speculative.durable(), step.speculative.head());
                left.unflushed.retain(|&slice| durable < slice && slice <= head);
                if left.unflushed.len() >= UNFLUSHED_SLICES || step.speculative.awaits_fetch() {
                    return true;
                }
                let more = left.retire(&self.order, &mut step)
                    || left.slice(size, self.order.clock, leader, &mut step);
                left.unflushed.push_back(step.speculative.head());
                more
            });
        }
        self.hosts.is_empty()
    }
}

/// These say whether there was anything to do.
impl Left {
    fn retire(&mut self, order: &Sweep, step: &mut Step) -> bool {
        let is_due = !std::mem::replace(&mut self.retired, true) && !order.retire.is_empty();
        for &session in order.retire.iter().filter(|_| is_due) {
            if step.speculative.state().holders().contains_key(&session) {
                step.speculative.mutation(Mutation::Holder(session, None));
            }
        }
        is_due
    }

    fn slice(
        &mut self,
        size: usize,
        clock: Timestamp,
        leader: &mut Leader,
        step: &mut Step,
    ) -> bool {
        // A commit that is bound to abort can touch garbage. It must find it there until it has.
        let spare_doubts = |mut vars: Vec<VarId>| {
            let in_doubt = leader.in_doubt();
            vars.retain(|var| !in_doubt.contains(var));
            vars
        };
        if let Some(vars) = next(&mut self.wake, size) {
            wake_dormant(vars.into_iter(), step);
        } else if let Some(vars) = next(&mut self.free, size).map(spare_doubts) {
            leader.free(vars, clock.min(Timestamp::LIMIT), step);
        } else if let Some(vars) = next(&mut self.sleep, size).map(spare_doubts) {
            step.speculative.mutation(Mutation::Sleep(vars));
        } else if let Some(vars) = next(&mut self.exports, size) {
            for var in vars {
                if step.speculative.state().heap().residence(var) == Residence::Gone {
                    step.speculative.mutation(Mutation::Export(var, None));
                }
            }
        } else if !self.commits.is_empty() && !leader.pause().stops_forgetting(step.now) {
            let slice = self.commits.drain(self.commits.len().saturating_sub(size)..);
            slice.for_each(|id| outcomes::forget(id, step.speculative));
        } else {
            return false;
        }
        true
    }
}

fn next(vars: &mut Vars, most: usize) -> Option<Vec<VarId>> {
    Some(vars.take(most).collect()).filter(|slice: &Vec<_>| !slice.is_empty())
}
