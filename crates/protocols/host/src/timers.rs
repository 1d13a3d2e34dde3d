//! Deciding when to fire the timers that are due. Like the scheduler, this cannot change the state.
//!
//! Due timers are taken from the state's index into one backlog for each target, and the targets take
//! turns. A firing that meets a lock or an intent waits at that key, like any commit. While a firing
//! waits at its target, the rest of that target's backlog is not tried, so a full queue costs one
//! attempt for each change however many timers are due. A firing that waits at its own timer holds up
//! no other.
//!
//! A new leader also scans the whole index once, for delays that were started by a wall clock ahead
//! of its own. A leader whose wall clock is set back does the same.
//!
//! A delay that this leader started is also timed by its monotonic clock, in case the wall clock steps
//! ahead. That holds it back for at most [`timing::WALL_CLOCK_TOLERANCE`], since a larger step looks
//! just like the end of a suspension, during which the monotonic clock stood still.
//!
//! A delay that an earlier leader started may have been started by a wall clock that is behind this
//! one. It is held back for as long, but only until this leader has led for the whole delay.
//!
//! Firings go in slices, and only a few slices may be waiting for the disk. So they take a bounded
//! share of each turn of the event loop, and of each flush.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tessel_base::{Time, WallClock};
use tessel_state::{Armed, Deadline, Position, SpeculativeState, State};
use tessel_wire::{Key, Priority, RequestId, VarId, WallTime};

use super::participant::Unfired;
use super::request::{Asker, Firing, Wait};
use crate::rules;
use crate::timing;

/// A slice ends after this many attempts, or once it has logged this many bytes.
const SLICE_FIRINGS: usize = 256;
const SLICE_BYTES: usize = 256 << 10;
const MAX_UNFLUSHED_SLICES: usize = 2;
/// How many due timers one slice takes from the index.
const MAX_TAKEN: usize = 4 * SLICE_FIRINGS;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Timers {
    /// Every armed timer that comes before this deadline is in `due` or `early`. With `None`, they
    /// all are.
    cursor: Option<Deadline>,
    /// How far the scan for delays that were started by a clock ahead has got, if a scan is under
    /// way.
    search: Option<Deadline>,
    /// The latest that the wall clock has shown since that search began.
    latest: WallTime,
    /// When this leader took over. Every delay that it inherited had started by then.
    took_over: Time,
    /// When each running delay ends, by the monotonic clock. An inherited delay is entered only once
    /// the wall clock shows that it is due.
    ends: BTreeMap<VarId, Time>,
    /// The delays that are over only by the wall clock, with their `ends`.
    early: BTreeSet<(Time, VarId)>,
    /// The timers that have been taken from the index, and have not fired.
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

/// What is left of one slice of firings.
pub struct Slice {
    attempts: usize,
    start: Position,
    max_batch_bytes: usize,
}

impl Timers {
    pub fn new(state: &State, now: Time) -> Self {
        let first = state.timers().first().filter(|_| rules::TimersAreInherited.kept());
        Self { cursor: first, search: first, took_over: now, ..Self::default() }
    }

    /// Notes what the wall clock shows, in case it has been set back.
    pub fn watch_clock(&mut self, now: WallTime, state: &State) {
        if now + timing::WALL_CLOCK_TOLERANCE < self.latest {
            (self.search, self.latest) = (state.timers().first(), now);
        }
        self.latest = self.latest.max(now);
    }

    /// How many of the scheduler's waiters are firings.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// When there is next a slice to start.
    pub fn next_timer(&self, clock: WallClock) -> Time {
        let can_fire = !self.runnable.is_empty() && self.unflushed.len() < MAX_UNFLUSHED_SLICES;
        if can_fire || self.search.is_some() {
            return Time(0);
        }
        let due = self.cursor.map(|deadline| clock.reaches(deadline.time));
        let held = self.postponed.front().into_iter().chain(self.early.first()).map(|it| it.0);
        held.chain(due).fold(Time::NEVER, Time::min)
    }

    /// Takes the timers that have come due, to be fired with this priority.
    pub fn start_slice(
        &mut self,
        priority: Priority,
        clock: WallClock,
        speculative: &SpeculativeState,
        now: Time,
    ) -> Slice {
        while let Some((_, target)) = self.postponed.pop_front_if(|(until, _)| *until <= now) {
            self.update(target, |backlog| backlog.stalled -= 1);
        }
        let state = speculative.state();
        for _ in 0..MAX_TAKEN {
            let Some(&(end, timer)) = self.early.first().filter(|it| it.0 <= now) else { break };
            self.early.remove(&(end, timer));
            self.follow(timer, priority, clock, now, state);
        }
        for _ in 0..MAX_TAKEN {
            let Some(next) = self.cursor.filter(|it| it.time <= clock.read(now)) else { break };
            self.cursor = state.timers().after(next);
            self.take(next.timer, priority, clock, now, state);
        }
        for _ in 0..MAX_TAKEN {
            let Some(next) = self.search else { break };
            self.search = state.timers().after(next);
            self.take(next.timer, priority, clock, now, state);
        }
        Slice {
            attempts: if self.unflushed.len() < MAX_UNFLUSHED_SLICES { SLICE_FIRINGS } else { 0 },
            start: speculative.head(),
            max_batch_bytes: speculative.batch_bytes() + SLICE_BYTES,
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
                next = (backlog.stalled == 0).then(|| backlog.untried.pop_first()).flatten();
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
        let DueTimer { deadline, firing: Firing { target, .. }, .. } = *self.due.get(&timer)?;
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

    /// Notes that a key has changed. If the key is the cell of a due timer, the firing of its old
    /// content is cancelled and returned.
    pub fn on_changed(
        &mut self,
        key: Key,
        priority: Priority,
        clock: WallClock,
        now: Time,
        state: &State,
    ) -> Option<Asker> {
        // A delay may just have started at this time, which the next reading could show to be wrong.
        self.latest = self.latest.max(clock.read(now));
        let timer = key.var;
        let void = self.forget(timer);
        if let Some(end) = self.ends.remove(&timer) {
            self.early.remove(&(end, timer));
        }
        if let Some(armed) = state.timers().get(timer).filter(|it| it.started != WallTime(0)) {
            self.ends
                .insert(timer, WallClock { reading: armed.started, at: now }.reaches(armed.time));
        }
        self.follow(timer, priority, clock, now, state);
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
        self.cursor = Some(self.cursor.map_or(deadline, |cursor| cursor.min(deadline)));
    }

    /// Sees to it that a timer is taken when it is due, though the cursor may have passed it.
    fn follow(
        &mut self,
        timer: VarId,
        priority: Priority,
        clock: WallClock,
        now: Time,
        state: &State,
    ) {
        match state.timers().get(timer).map(|armed| armed.time) {
            // Take this timer directly. Moving the cursor back to it would read the whole backlog
            // again.
            Some(time) if time <= clock.read(now) => self.take(timer, priority, clock, now, state),
            Some(time) => self.rewind(Deadline { time, timer }),
            None => {}
        }
    }

    /// Adds a timer to its target's backlog, if it needs firing and is not there already.
    fn take(
        &mut self,
        timer: VarId,
        priority: Priority,
        clock: WallClock,
        now: Time,
        state: &State,
    ) {
        let armed = state.timers().get(timer).filter(|armed| armed.needs_firing(clock.read(now)));
        let Some(Armed { time, started, target }) =
            armed.filter(|_| !self.due.contains_key(&timer))
        else {
            return;
        };
        if started != WallTime(0) && time <= clock.read(now) {
            let end = *self.ends.entry(timer).or_insert_with(|| {
                let whole = WallClock { reading: started, at: self.took_over }.reaches(time);
                whole.min(clock.reaches(time + timing::WALL_CLOCK_TOLERANCE))
            });
            if now < end && end - now <= timing::WALL_CLOCK_TOLERANCE {
                self.early.insert((end, timer));
                return;
            }
        }
        let deadline = Deadline { time, timer };
        self.last_id += 1;
        let (firing, asker) = (Firing { timer, target, priority }, RequestId(self.last_id));
        let asker = Asker { node: Asker::LEADER, id: asker };
        self.due.insert(timer, DueTimer { deadline, firing, asker, wait: None });
        self.update(target, |backlog| _ = backlog.untried.insert(deadline));
        self.lengthened.extend((self.backlogs[&target].stalled > 0).then_some(target));
    }

    /// Notes where a firing is waiting now.
    fn set_wait(&mut self, timer: VarId, wait: Option<Wait>) {
        let Some(due) = self.due.get_mut(&timer) else { return };
        let (target, old) = (due.firing.target, std::mem::replace(&mut due.wait, wait));
        self.waiting = self.waiting + usize::from(wait.is_some()) - usize::from(old.is_some());
        let at_target =
            |wait: Option<Wait>| usize::from(wait.map(Wait::key) == Some(target.head()));
        self.update(target, |it| it.stalled = it.stalled + at_target(wait) - at_target(old));
    }

    fn forget(&mut self, timer: VarId) -> Option<Asker> {
        self.set_wait(timer, None);
        let due = self.due.remove(&timer)?;
        self.update(due.firing.target, |backlog| _ = backlog.untried.remove(&due.deadline));
        Some(due.asker)
    }
}
