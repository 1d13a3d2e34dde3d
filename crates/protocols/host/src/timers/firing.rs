//! Firing a timer.
//!
//! A firing is a one-host transaction that the leader proposes for itself: it empties the timer's
//! cell, and puts the item in the timer's target. It is validated and logged like any other.
//!
//! - A timer fires at most once each time that it is armed. Both writes are in one entry of the log,
//!   and wait for any undecided transaction that has read or written the cell.
//! - A timer does not fire before [its clock](crate::timers::clocks) shows its deadline.
//! - A timer is armed only if its target exists, or is being created. In that case the firing waits
//!   for the decision, of which the worker that armed it may have heard long before this host does.
//!
//! A delay or lease that was restored, or stored by format 0.2, is on none of the host's clocks. Its
//! first firing only writes its cell again, which starts what is left of it.
//!
//! No worker will ask about a firing, so the host keeps no outcome for it. If a firing is lost with
//! its leader, the timer is still armed at the next leader, which fires it again.

use std::sync::Arc;

use tessel_base::Time;
use tessel_state::{State, Variable};
use tessel_wire::host::Proposal;
use tessel_wire::log::{Mutation, Suspicion};
use tessel_wire::*;

use crate::Step;
use crate::jobs::writes::job_of_timer;
use crate::participant::{CommitPolicy, Obstacle, Participant};
use crate::reclaiming::barrier::wake_dormant;
use crate::request::{Commit, Firing, Wait};
use crate::rules;

/// The session in whose name a leader proposes its firings.
pub const LEADER: SessionId = SessionId(0);

/// Why a timer has not fired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfired {
    /// The timer is not due. The wall clock may have been set back.
    NotDue,
    /// A lock or an intent is in the way, or the target is full.
    Wait(Wait),
    /// A backup has paused commits, or the timer or its target has yet to be read from the disk.
    Busy,
}

impl Participant {
    /// A priority that is younger than those of the transactions that this host has seen.
    pub fn draw_priority(&self, now: Time) -> Priority {
        Priority { drawn: self.clock.next(Timestamp::NEVER, now), session: LEADER }
    }

    /// Fires a timer if it is due. Returns the keys that changed.
    pub fn fire(
        &mut self,
        firing: Firing,
        policy: &impl CommitPolicy,
        step: &mut Step,
    ) -> Result<Vec<Key>, Unfired> {
        let Firing { timer, target, .. } = firing;
        let clocks = &self.timer_clocks;
        let armed = step.state().timers().get(timer).ok_or(Unfired::NotDue)?;
        let restarts = armed.deadline.needs_clock();
        if !restarts && !clocks.readings().is_due(armed.deadline) {
            return Err(Unfired::NotDue);
        }
        if !wake_dormant([timer, target, jobs::root_of(target)].into_iter(), step) {
            return Err(Unfired::Busy);
        }
        if self.is_being_created(target, step.state()) && rules::FiringWaitsForTarget.kept() {
            return Err(Unfired::Wait(Wait::Queued(target.head(), Access::READ)));
        }
        let proposal = self.propose(firing, restarts, step);
        self.commit_own(proposal, policy, step).map_err(|obstacle| match obstacle {
            Obstacle::Wait(wait) => Unfired::Wait(wait),
            // The proposal was made from the state as it is, so only a full target can refuse it.
            // That target and its timer now form a cycle (`reclaim/blocked.rs`).
            Obstacle::Refuse(_) => {
                step.speculative.mutation(Mutation::Suspects(Suspicion::AddCyclic(vec![target])));
                Unfired::Wait(Wait::Blocked(target.head()))
            }
            _ => Unfired::Busy,
        })
    }

    /// Commits a transaction that the leader has proposed for itself. Returns the keys that changed.
    pub fn commit_own(
        &mut self,
        proposal: Arc<Proposal>,
        policy: &impl CommitPolicy,
        step: &mut Step,
    ) -> Result<Vec<Key>, Obstacle> {
        let commit = Commit::new(proposal, None);
        let valid = self.validate(&commit, policy, step)?;
        let timestamp = self.accept(&valid, step);
        Ok(self.apply_part(&commit.proposal, timestamp, &[], step))
    }

    fn propose(
        &self,
        Firing { timer, priority, .. }: Firing,
        restarts: bool,
        step: &Step,
    ) -> Arc<Proposal> {
        let (cell, state) = (timer.head(), step.state());
        let empty = Write::Set(cell, Value::default());
        let writes = match state.variable(timer).and_then(Variable::timer).and_then(Delivery::of) {
            Some(delivery) if restarts => {
                vec![Write::Set(cell, self.timer_clocks.stop(&delivery.to_cell()))]
            }
            Some(delivery)
                if state.variable(delivery.target).and_then(Variable::items).is_some() =>
            {
                let job = job_of_timer(timer, &delivery, state);
                vec![empty, job.unwrap_or(Write::Put(delivery.target, delivery.item))]
            }
            // The target's creation was aborted, or a faulty client has named something that is no
            // bag or queue. The item is dropped.
            _ => vec![empty],
        };
        let part = Part {
            conditions: vec![ReadCondition::Version(cell, state.version(cell))],
            writes,
            ..Part::default()
        };
        self.own_proposal(part, priority, state)
    }

    /// The proposal of a transaction of the leader's own.
    pub fn own_proposal(&self, part: Part, priority: Priority, state: &State) -> Arc<Proposal> {
        Arc::new(Proposal {
            id: TxId { born: self.clock.last().max(state.watermark()), session: LEADER, seal: 0 },
            priority,
            hosts: vec![self.host],
            part,
            members: Vec::new(),
        })
    }
}
