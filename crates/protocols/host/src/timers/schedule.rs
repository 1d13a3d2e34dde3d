//! Deciding when to fire the timers that are due. Like the scheduler, this cannot change the state.
//!
//! Due timers are taken from the state's index into one backlog for each target, and the targets take
//! turns. A firing that meets a lock or an intent waits at that key, like any commit. While a firing
//! waits at its target, the rest of that target's backlog is not tried, so a full queue costs one
//! attempt for each change however many timers are due. A firing that waits at its own timer holds up
//! no other. The index is read in the order of deadlines, but a target need not wait for that to pass a
//! mass of another's timers.
//!
//! The timers that are only to be put on a clock, as after a restore, share a backlog of their own. So they
//! start soonest first even if the host is busy for a while, and come due in the order that they had.
//!
//! Firings go in slices, and only a few slices may be waiting for the disk. So they take a bounded
//! share of each turn of the event loop, and of each flush.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::{Armed, Deadline, Position, Readings, SpeculativeState, State, TimerClock};
use tessel_wire::{HostId, Priority, RequestId, VarId};

use crate::request::{Asker, Firing, Wait};
use crate::timers::clocks::TimerClocks;
use crate::timers::firing::Unfired;
use crate::{rules, timing};

/// A slice ends after this many attempts, or once it has logged this many bytes.
const SLICE_FIRINGS: usize = 256;
const SLICE_BYTES: usize = 256 << 10;
const MAX_UNFLUSHED_SLICES: usize = 2;
/// How many due timers one slice takes from the index.
const MAX_TAKEN: usize = 4 * SLICE_FIRINGS;
/// Stands for the target of the timers that are only to be put on a clock. It is no bag or queue.
const RESTARTS: VarId = VarId::root(HostId::DIRECTORY);

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Timers {
    /// For each clock, a deadline before which every armed timer is in `due`. With `None`,
    /// they all are.
    cursors: [Option<Deadline>; TimerClock::ALL.len()],
    /// The timers that have come due, and have not fired.
    due: FxHashMap<VarId, DueTimer>,
    backlogs: FxHashMap<VarId, Backlog>,
    /// The targets that have a timer to try.
    runnable: VecDeque<VarId>,
    /// The targets whose last firing found the host busy, and when to go on with each.
    postponed: VecDeque<(Time, VarId)>,
    /// The targets whose stalled backlogs have gained a timer, which may not be tried for a long time.
    lengthened: BTreeSet<VarId>,
    /// Where each slice that is not yet durable ends.
    unflushed: VecDeque<Position>,
    /// How many firings are waiting in the scheduler.
    waiting: usize,
    last_id: u64,
}

#[derive(Clone, Copy, Debug)]
struct DueTimer {
    deadline: Deadline,
    /// Whose backlog it is in.
    backlog: VarId,
    firing: Firing,
    asker: Asker,
    wait: Option<Wait>,
}

/// One target's due timers.
#[derive(Clone, Debug, Default)]
struct Backlog {
    untried: BTreeSet<Deadline>,
    /// How many firings are waiting at the target, or are postponed.
    stalled: usize,
    is_runnable: bool,
}

impl Backlog {
    /// Takes the timer that has been due for longest, whichever clock it goes by.
    fn pop(&mut self, now: Readings) -> Option<Deadline> {
        let first = |clock| self.untried.range(Deadline::earliest(clock)..).next().copied();
        let overdue_us = |it: &Deadline| now.of(it.clock).saturating_sub(it.at_us);
        let next = TimerClock::ALL.into_iter().filter_map(first).max_by_key(overdue_us)?;
        self.untried.take(&next)
    }
}

/// What is left of one slice of firings.
pub struct Slice {
    attempts: usize,
    readings: Readings,
    start: Position,
    max_batch_bytes: usize,
}

impl Timers {
    pub fn new(state: &State) -> Self {
        let first = |clock| state.timers().after(Deadline::earliest(clock));
        let inherited = |clock| first(clock).filter(|_| rules::TimersAreInherited.kept());
        Self { cursors: TimerClock::ALL.map(inherited), ..Self::default() }
    }

    /// How many of the scheduler's waiters are firings.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// When there is next a slice to start.
    pub fn next_timer(&self, clocks: &TimerClocks) -> Time {
        let can_fire = !self.runnable.is_empty() && self.unflushed.len() < MAX_UNFLUSHED_SLICES;
        if can_fire {
            return Time(0);
        }
        let due = self.cursors.iter().flatten().map(|&deadline| clocks.reaches(deadline));
        due.chain(self.postponed.front().map(|it| it.0)).fold(Time::NEVER, Time::min)
    }

    /// Takes the timers that have come due, to be fired with this priority.
    pub fn start_slice(
        &mut self,
        priority: Priority,
        clocks: &TimerClocks,
        speculative: &SpeculativeState,
        now: Time,
    ) -> Slice {
        while let Some((_, target)) = self.postponed.pop_front_if(|(until, _)| *until <= now) {
            self.update(target, |backlog| backlog.stalled -= 1);
        }
        let (state, readings) = (speculative.state(), clocks.readings());
        for clock in 0..self.cursors.len() {
            for _ in 0..MAX_TAKEN {
                let Some(next) = self.cursors[clock].filter(|&it| is_ready(it, readings)) else {
                    break;
                };
                self.cursors[clock] = state.timers().after(next);
                if let Some(armed) = state.timers().get(next.timer) {
                    self.take(armed, priority, clocks);
                }
            }
            if let Some(cursor) = self.cursors[clock].filter(|&it| readings.is_due(it)) {
                self.take_ahead(cursor, priority, clocks, state);
            }
        }
        Slice {
            attempts: if self.unflushed.len() < MAX_UNFLUSHED_SLICES { SLICE_FIRINGS } else { 0 },
            readings,
            start: speculative.head(),
            max_batch_bytes: speculative.batch_bytes() + SLICE_BYTES,
        }
    }

    /// Takes some due timers of each target whose timers all come after `cursor`, which may be far behind.
    fn take_ahead(
        &mut self,
        cursor: Deadline,
        priority: Priority,
        clocks: &TimerClocks,
        state: &State,
    ) {
        let (timers, now) = (state.timers(), clocks.readings());
        let due = timers.firsts(cursor).take_while(|(first, _)| now.is_due(*first));
        let targets = Vec::from_iter(due.take(MAX_TAKEN));
        for &(first, target) in &targets {
            let share =
                timers.due_at(target, Some(first), now).take(SLICE_FIRINGS.div_ceil(targets.len()));
            share
                .filter_map(|it| timers.get(it.timer))
                .for_each(|it| self.take(it, priority, clocks));
        }
    }

    /// The next firing to attempt. The caller calls again until there is none.
    pub fn next_firing(
        &mut self,
        slice: &mut Slice,
        speculative: &SpeculativeState,
    ) -> Option<(Asker, Firing)> {
        while slice.attempts > 0
            && speculative.batch_bytes() < slice.max_batch_bytes
            && let Some(target) = self.runnable.pop_front()
        {
            let mut next = None;
            self.update(target, |backlog| {
                backlog.is_runnable = false;
                next = (backlog.stalled == 0).then(|| backlog.pop(slice.readings)).flatten();
            });
            if let Some(due) = next.map(|deadline| self.due[&deadline.timer]) {
                slice.attempts -= 1;
                return Some((due.asker, due.firing));
            }
        }
        self.unflushed.extend(Some(speculative.head()).filter(|&end| end != slice.start));
        None
    }

    /// Notes that a timer did not fire. Returns where its firing is to wait, if anywhere.
    pub fn on_unfired(&mut self, timer: VarId, unfired: Unfired, now: Time) -> Option<Wait> {
        let DueTimer { deadline, backlog: target, .. } = *self.due.get(&timer)?;
        let wait = if let Unfired::Wait(wait) = unfired { Some(wait) } else { None };
        self.set_wait(timer, wait);
        match unfired {
            Unfired::Wait(_) => {}
            Unfired::NotDue => {
                self.forget(timer);
                self.rewind(deadline);
            }
            Unfired::Busy => {
                self.postponed.push_back((now + timing::SWEEP_INTERVAL, target));
                self.update(target, |backlog| {
                    backlog.untried.insert(deadline);
                    backlog.stalled += 1;
                });
            }
        }
        wait
    }

    /// Notes that a variable's head has changed. If it is a due timer, the firing of its old
    /// content is cancelled and returned.
    pub fn on_changed(
        &mut self,
        timer: VarId,
        armed: Option<Armed>,
        priority: Priority,
        clocks: &TimerClocks,
    ) -> Option<Asker> {
        let void = self.forget(timer);
        match armed {
            // Take this timer directly. Moving the cursor back to it would read the whole backlog
            // again.
            Some(armed) if is_ready(armed.deadline, clocks.readings()) => {
                self.take(armed, priority, clocks)
            }
            Some(armed) => self.rewind(armed.deadline),
            None => {}
        }
        void
    }

    /// Takes the targets for which a timer has come due behind a firing that was already waiting.
    pub fn take_lengthened(&mut self) -> Vec<VarId> {
        Vec::from_iter(std::mem::take(&mut self.lengthened))
    }

    /// Notes how much of the log is durable.
    pub fn settle(&mut self, durable: Position) {
        while self.unflushed.pop_front_if(|end| *end <= durable).is_some() {}
    }

    /// Changes a target's backlog, and keeps `runnable` in step with it.
    fn update(&mut self, target: VarId, change: impl FnOnce(&mut Backlog)) {
        let backlog = self.backlogs.entry(target).or_default();
        change(backlog);
        if backlog.stalled > 0 || backlog.is_runnable {
            return;
        }
        if backlog.untried.is_empty() {
            self.backlogs.remove(&target);
        } else {
            backlog.is_runnable = true;
            self.runnable.push_back(target);
        }
    }

    /// Makes the next slice read the index again from `deadline` on.
    fn rewind(&mut self, deadline: Deadline) {
        let cursor = &mut self.cursors[deadline.clock as usize];
        *cursor = Some(cursor.map_or(deadline, |cursor| cursor.min(deadline)));
    }

    /// Adds a timer to its target's backlog, if it is ready and is not in the backlog already.
    fn take(&mut self, armed: Armed, priority: Priority, clocks: &TimerClocks) {
        let Armed { deadline: deadline @ Deadline { timer, .. }, target, .. } = armed;
        if !is_ready(deadline, clocks.readings()) || self.due.contains_key(&timer) {
            return;
        }
        let restarts = deadline.needs_clock();
        // Putting a timer on a clock delivers nothing, so it does not wait behind a full target.
        let (target, backlog) = if restarts { (timer, RESTARTS) } else { (target, target) };
        self.last_id += 1;
        let (firing, asker) =
            (Firing { timer, target, entry: None, priority }, RequestId(self.last_id));
        let asker = Asker { node: Asker::LEADER, id: asker };
        self.due.insert(timer, DueTimer { deadline, backlog, firing, asker, wait: None });
        self.update(backlog, |it| _ = it.untried.insert(deadline));
        if !restarts && self.backlogs[&target].stalled > 0 {
            self.lengthened.insert(target);
        }
    }

    /// Notes where a firing is waiting now.
    fn set_wait(&mut self, timer: VarId, wait: Option<Wait>) {
        let Some(due) = self.due.get_mut(&timer) else { return };
        let (target, old) = (due.backlog, std::mem::replace(&mut due.wait, wait));
        self.waiting = self.waiting + usize::from(wait.is_some()) - usize::from(old.is_some());
        let at_target =
            |wait: Option<Wait>| usize::from(wait.map(Wait::key) == Some(target.head()));
        self.update(target, |it| it.stalled = it.stalled + at_target(wait) - at_target(old));
    }

    fn forget(&mut self, timer: VarId) -> Option<Asker> {
        self.set_wait(timer, None);
        let due = self.due.remove(&timer)?;
        self.update(due.backlog, |backlog| _ = backlog.untried.remove(&due.deadline));
        Some(due.asker)
    }
}

fn is_ready(deadline: Deadline, now: Readings) -> bool {
    now.is_due(deadline) || deadline.needs_clock()
}
