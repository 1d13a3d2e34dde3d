//! Deciding when to end the delays and leases of work queues' jobs. Like [`timers`](crate::timers), this
//! only chooses the moment.
//!
//! The state has an **alarm** for each queue, which is its first deadline on each clock. Each slice is
//! shared among the queues whose alarms have come, so a mass of jobs in one delays no other. A queue's share
//! is one commit. A table whose entries expire has alarms too, and takes its share in [`expiries`](crate::timers::due_expiries).
//!
//! A job or entry that another transaction is using is left out of the share, and is **held up**: it waits in the
//! scheduler by itself. So a busy one is not starved, and one whose transaction is stuck in an outage delays no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_base::Time;
use tessel_state::{Position, TimerClock, Variable};
use tessel_wire::{Access, Key, Part, Priority, RequestId, VarId, Write};

use crate::participant::Obstacle;
use crate::request::{Asker, Firing, Wait, Work};
use crate::{Leader, Step, timing, wake_dormant};

/// How many stages one slice ends.
const SLICE_JOBS: usize = 256;
const MAX_UNFLUSHED_SLICES: usize = 2;
/// How many jobs and entries may be held up. Any more are tried again later.
const MAX_HELD_UP: usize = 1024;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Alarms {
    next: Time,
    /// The queues whose commits are being attempted or are waiting in the scheduler, and their shares.
    ringing: BTreeMap<VarId, usize>,
    /// The queues that had nothing to do or were turned away, and when to try each again.
    resting: BTreeMap<VarId, Time>,
    /// Where each slice that is not yet durable ends.
    unflushed: VecDeque<Position>,
    held_up: BTreeSet<Key>,
    commits: u64,
}

impl Alarms {
    pub fn next_timer(&self) -> Time {
        if self.unflushed.len() < MAX_UNFLUSHED_SLICES { self.next } else { Time::NEVER }
    }

    pub fn settle(&mut self, durable: Position) {
        while self.unflushed.pop_front_if(|end| *end <= durable).is_some() {}
    }

    pub fn is_ringing(&self, queue: VarId) -> bool {
        self.ringing.contains_key(&queue)
    }

    pub fn is_held_up(&self, key: Key) -> bool {
        self.held_up.contains(&key)
    }

    /// Names one of the leader's own requests. The ids of timers' firings count up from zero.
    pub fn new_asker(&mut self) -> Asker {
        self.commits += 1;
        Asker { node: Asker::LEADER, id: RequestId(!self.commits) }
    }

    fn is_idle(&self, queue: &VarId) -> bool {
        !self.is_ringing(*queue) && !self.resting.contains_key(queue)
    }
}

impl Leader {
    /// Ends one slice of the stages that are over.
    pub(crate) fn ring_alarms(&mut self, step: &mut Step) {
        if step.now < self.alarms.next_timer() {
            return;
        }
        self.alarms.resting.retain(|_, until| step.now < *until);
        let clocks = &self.participant.timer_clocks;
        let due = TimerClock::ALL.into_iter().flat_map(|clock| {
            let alarms = step.state().heap().alarms(clock);
            let is_over = |it: &_| clock == TimerClock::Unassigned || clocks.readings().is_due(*it);
            let idle = alarms.filter(|it| self.alarms.is_idle(&it.timer));
            Vec::from_iter(idle.take_while(is_over).take(SLICE_JOBS).map(|it| it.timer))
        });
        let mut queues = Vec::from_iter(due);
        queues.sort_unstable();
        queues.dedup();
        let (start, priority) = (step.speculative.head(), self.participant.draw_priority(step.now));
        for &queue in &queues {
            let share = SLICE_JOBS.div_ceil(queues.len());
            if step.state().variable(queue).and_then(Variable::map).is_none() {
                self.alarms.ringing.insert(queue, share);
                let firing = Firing { timer: queue, target: queue, entry: None, priority };
                let asker = self.alarms.new_asker();
                self.submit(asker, Work::Fire(firing), step);
            } else if !self.expire_some(queue, share, priority, step) {
                self.alarms.resting.insert(queue, step.now + timing::SWEEP_INTERVAL);
            }
        }
        self.alarms.unflushed.extend(Some(step.speculative.head()).filter(|&end| end != start));
        self.retry_ready(step);
    }

    /// Works out when there is next a slice to start. It comes last in a turn.
    pub(crate) fn set_alarms(&mut self, step: &Step) {
        if !step.state().heap().has_alarms() && self.alarms.resting.is_empty() {
            self.alarms.next = Time::NEVER;
            return;
        }
        let (alarms, clocks) = (&self.alarms, &self.participant.timer_clocks);
        let first = |clock| step.state().heap().alarms(clock).find(|it| alarms.is_idle(&it.timer));
        let due = TimerClock::ALL.into_iter().filter_map(first).map(|it| clocks.reaches(it));
        self.alarms.next = due.chain(alarms.resting.values().copied()).fold(Time::NEVER, Time::min);
    }

    /// Attempts one queue's share of a slice.
    pub(crate) fn end_stages(&mut self, firing: Firing, step: &mut Step) -> Result<(), Wait> {
        let (queue, mut rests) = (firing.target, true);
        if wake_queue(queue, step) {
            let (view, share) = (self.participant.view(step), self.alarms.ringing[&queue]);
            let (writes, busy) = self.participant.lapses(queue, share, view);
            self.hold_up(busy, firing.priority, step);
            if !writes.is_empty() {
                match self.commit_for_jobs(writes, firing.priority, step) {
                    Err(Obstacle::Wait(wait)) => return Err(wait),
                    result => rests = result.is_err(),
                }
            }
        }
        self.alarms.ringing.remove(&queue);
        self.alarms.resting.extend(rests.then_some((queue, step.now + timing::SWEEP_INTERVAL)));
        Ok(())
    }

    pub(crate) fn hold_up(&mut self, busy: Vec<Key>, priority: Priority, step: &mut Step) {
        for key in busy {
            if self.alarms.held_up.len() < MAX_HELD_UP && self.alarms.held_up.insert(key) {
                let (timer, entry, asker) = (key.var, Some(key.index), self.alarms.new_asker());
                self.submit(
                    asker,
                    Work::Fire(Firing { timer, target: timer, entry, priority }),
                    step,
                );
            }
        }
    }

    /// Attempts a job or entry that was held up.
    pub(crate) fn expire_one(
        &mut self,
        key: Key,
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Wait> {
        let result = match step.state().variable(key.var).and_then(Variable::items) {
            Some(_) => self.end_stage(key, priority, step),
            None => self.commit_expiries(&[key], priority, step),
        };
        if let Err(Obstacle::Wait(wait)) = result {
            return Err(wait);
        }
        self.alarms.held_up.remove(&key);
        Ok(())
    }

    fn end_stage(&mut self, key: Key, priority: Priority, step: &mut Step) -> Result<(), Obstacle> {
        if !wake_queue(key.var, step) {
            return Ok(());
        }
        let write = self.participant.lapse(key, self.participant.view(step));
        let write = write.map_err(|busy| Obstacle::Wait(Wait::Queued(busy, Access::WRITE)))?;
        write.map_or(Ok(()), |write| self.commit_for_jobs(vec![write], priority, step))
    }

    fn commit_for_jobs(
        &mut self,
        writes: Vec<Write>,
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        self.commit_own(Part { writes, ..Part::default() }, priority, step)
    }

    /// Commits a transaction of the leader's own.
    pub(crate) fn commit_own(
        &mut self,
        part: Part,
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let proposal = self.participant.own_proposal(part, priority, step.state());
        let policy = self.scheduler.start_fresh(priority);
        let changed = self.participant.commit_own(proposal.clone(), &policy, step)?;
        self.claims.uses.note_part(&proposal.part);
        changed.into_iter().for_each(|key| self.on_changed(key, step));
        Ok(())
    }
}

fn wake_queue(queue: VarId, step: &mut Step) -> bool {
    wake_dormant([queue, tessel_wire::jobs::dead_letters_of(queue)].into_iter(), step)
}
