//! The indexes over a work queue's records: by group and rank, by deadline, and by dead letter.
//!
//! Each change of a record updates them in logarithmic time.

use std::cmp::Reverse;

use imbl::{OrdMap, OrdSet};
use tessel_wire::jobs::{Counts, Cursor, Job, JobKey, Rank, Stage};
use tessel_wire::{Cell, Content, Schedule, Span, Timestamp, WallTime};

use super::ZERO;
use super::ready::Ready;
use crate::behaviour::value_of;

/// Ready jobs are counted by the spans of this many microseconds in which they became ready.
const AGE_STEP_US: u64 = 1_000_000;

/// The clock that a timer, a delay or a lease goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimerClock {
    /// The leader's wall clock, for a timer that was set for a date and time.
    Wall,
    /// The host's clock for delays.
    Delays,
    /// The host's clock for leases.
    Leases,
    /// None as yet, since the timer was restored or was stored by format 0.2. A leader moves such a
    /// timer to one of the host's clocks.
    Unassigned,
}

impl TimerClock {
    /// Each is at the index that is its number.
    pub const ALL: [Self; 4] = [Self::Wall, Self::Delays, Self::Leases, Self::Unassigned];

    /// The clock that a schedule goes by, and what that shows when it is due.
    pub fn of(schedule: Schedule) -> (Self, u64) {
        match schedule {
            Schedule::At(time) => (Self::Wall, time.0),
            Schedule::Running { span: Span::Delay, ends_us, .. } => (Self::Delays, ends_us),
            Schedule::Running { span: Span::Lease, ends_us, .. } => (Self::Leases, ends_us),
            other => (Self::Unassigned, other.expected(WallTime(0)).0),
        }
    }
}

/// The jobs of one group that are ready or out.
#[derive(Clone, Debug)]
pub(super) struct Group {
    pub ready: Ready,
    /// How many are out, and the version at which the group last changed.
    pub out: Cell,
    /// When it last used its turn. This is not stored, so a restart may change whose turn it is.
    pub served: Moment,
}

/// A version, and a number that orders the changes which share it.
pub(super) type Moment = (Timestamp, u64);

impl Default for Group {
    fn default() -> Self {
        Self { ready: Ready::default(), out: ZERO.clone(), served: (Timestamp::NEVER, 0) }
    }
}

/// A group's place among those that have a job to claim. Of the groups whose first jobs have the highest
/// priority, the one that has waited longest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    priority: Reverse<i32>,
    waiting_since: Moment,
    pub first: Rank,
    pub group: u64,
}

impl Turn {
    pub fn new(group: u64, first: Rank, served: Moment) -> Self {
        let waiting_since = (first.committed, 0).max(served);
        Self { priority: first.priority, waiting_since, first, group }
    }
}

impl Group {
    pub fn out(&self) -> u64 {
        let Content::Count(out) = self.out.content else { unreachable!("it is made as a count") };
        out.cast_unsigned()
    }

    /// Its turn, and how many of its jobs can be claimed, unless none can.
    fn turn(&self, index: u64) -> Option<(Turn, u64)> {
        let (first, room) = (self.ready.first()?.0, self.ready.claimable(self.out()));
        (room > 0).then(|| (Turn::new(index, first, self.served), room))
    }

    fn replace(
        &mut self,
        index: u64,
        old: Option<&Job>,
        new: Option<&Job>,
        now: Moment,
        is_claim: bool,
    ) {
        let is_ready = |job: &&Job| job.stage == Stage::Ready;
        old.filter(is_ready).inspect(|job| self.ready.remove(job.rank(index)));
        new.filter(is_ready).inspect(|job| self.ready.insert((job.rank(index), job.limit)));
        let [was, is] = [old, new].map(|job| i64::from(job.is_some_and(|it| it.stage.is_out())));
        let content = Content::Count(self.out().cast_signed() + is - was);
        self.out = Cell { version: now.0, content };
        if is > was || (is_claim && old.filter(is_ready).is_some()) {
            self.served = now;
        }
    }
}

type Deadlines = OrdSet<(u64, Rank)>;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Order {
    pub(super) groups: OrdMap<u64, Group>,
    /// The jobs that have no group take turns as one group, which has no limit and is not in `turns`.
    pub(super) loose: Group,
    pub(super) turns: OrdSet<Turn>,
    /// How many cells have been replaced. A commit's claims are applied in the order in which they were made.
    changes: u64,
    /// The version of the last commit to have said that [claims follow](JobKey::CLAIMS_FOLLOW).
    claiming: Option<Timestamp>,
    /// How many jobs of the `groups` can be claimed.
    room: u64,
    /// How many jobs are in each state.
    counts: [u64; 5],
    /// How many go to the dead letters when their stages end.
    dying: u64,
    ready_since: OrdMap<u64, u64>,
    /// The delayed and leased jobs on each clock.
    due: [Deadlines; TimerClock::ALL.len()],
    /// The delayed jobs on every clock, by the time at which each is expected.
    delayed: Deadlines,
    /// The ended jobs that are on the clock for delays.
    remembered: Deadlines,
    /// The index of each dead job's record, by that of its letter.
    dead: OrdMap<u64, u64>,
}

/// It follows from the cells, but for hints on which replicas may differ.
impl PartialEq for Order {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Order {
    /// Notes that the cell at `index` has been replaced, by a commit with the version `now`.
    pub(super) fn replace(&mut self, index: u64, old: &Cell, new: &Cell, now: Timestamp) {
        let [was, is] = [old, new].map(|cell| value_of(cell).and_then(Job::of));
        was.inspect(|job| self.list(index, job, old.version, false));
        is.inspect(|job| self.list(index, job, new.version, true));
        self.changes += 1;
        let (now, is_claim) = ((now, self.changes), self.claiming == Some(now));
        if was.is_none() && JobKey::of(index) == JobKey::Generated {
            match index & JobKey::CLAIMS_FOLLOW {
                JobKey::CLAIMS_FOLLOW => self.claiming = Some(now.0),
                JobKey::DRAWN => {}
                // A plain item's record is written as the item is claimed, even if it is empty.
                _ if is_claim => self.loose.served = now,
                _ => {}
            }
        }
        let is_in_group = |job: &&Job| job.stage == Stage::Ready || job.stage.is_out();
        match (was.as_ref().filter(is_in_group), is.as_ref().filter(is_in_group)) {
            (Some(was), Some(is)) if was.group != is.group => {
                self.change_group(was, |group| {
                    group.replace(index, Some(was), None, now, is_claim)
                });
                self.change_group(is, |group| group.replace(index, None, Some(is), now, is_claim));
            }
            (was @ Some(job), is) | (was, is @ Some(job)) => {
                self.change_group(job, |group| group.replace(index, was, is, now, is_claim))
            }
            (None, None) => {}
        }
    }

    fn change_group(&mut self, of: &Job, change: impl FnOnce(&mut Group)) {
        let Some(index) = of.group_index() else { return change(&mut self.loose) };
        let group = match self.groups.get_mut(&index) {
            Some(group) => group,
            None => self.groups.entry(index).or_default(),
        };
        let before = group.turn(index);
        change(group);
        let after = group.turn(index);
        if group.ready.is_empty() && group.out() == 0 {
            self.groups.remove(&index);
        }
        let ((before, had), (after, has)) = (before.unzip(), after.unzip());
        self.room = self.room + has.unwrap_or(0) - had.unwrap_or(0);
        if before != after {
            before.inspect(|turn| _ = self.turns.remove(turn));
            self.turns.extend(after);
        }
    }

    /// Adds a job to the indexes of its stage, or removes it from them.
    fn list(&mut self, index: u64, job: &Job, version: Timestamp, is_added: bool) {
        let count = |count: &mut u64| *count = if is_added { *count + 1 } else { *count - 1 };
        let mut stage = job.stage;
        count(&mut self.counts[stage.state() as usize]);
        if stage.is_dying() {
            count(&mut self.dying);
        }
        match stage {
            Stage::Ready => {
                let span = job.ready_since.map_or(version, |it| it.min(version)).0 / AGE_STEP_US;
                let ready = self.ready_since.entry(span).or_default();
                count(ready);
                if *ready == 0 {
                    self.ready_since.remove(&span);
                }
            }
            Stage::Delayed { due, .. } => {
                let entry = (due.listed_us(), job.rank(index));
                _ = if is_added { self.delayed.insert(entry) } else { self.delayed.remove(&entry) };
            }
            Stage::Dead { letter } if is_added => _ = self.dead.insert(letter, index),
            Stage::Dead { letter } => _ = self.dead.remove(&letter),
            _ => {}
        }
        let Some((clock, at_us)) = stage.end().map(|(end, _)| TimerClock::of(*end)) else { return };
        let deadlines = match (stage, clock) {
            (Stage::Ended { .. }, TimerClock::Delays) => &mut self.remembered,
            _ => &mut self.due[clock as usize],
        };
        let entry = (at_us, job.rank(index));
        _ = if is_added { deadlines.insert(entry) } else { deadlines.remove(&entry) };
    }

    /// How many of the records can be claimed now.
    pub fn claimable(&self) -> u64 {
        self.room + self.loose.ready.len() as u64
    }

    /// Whether some job will go to the dead letters, if no one does anything.
    pub fn has_dying(&self) -> bool {
        self.dying > 0
    }

    /// The counts of the records. Dead jobs are counted by their letters instead.
    pub fn counts(&self) -> Counts {
        let [ready, delayed, leased, ..] = self.counts;
        let ready_since = self.ready_since.get_min().map(|it| Timestamp(it.0 * AGE_STEP_US));
        Counts {
            ready,
            claimable: self.claimable(),
            delayed,
            leased,
            ready_since,
            ..Counts::default()
        }
    }

    fn deadlines(&self, clock: TimerClock) -> impl Iterator<Item = &Deadlines> {
        let remembered = (clock == TimerClock::Delays).then_some(&self.remembered);
        [&self.due[clock as usize]].into_iter().chain(remembered).filter(|it| !it.is_empty())
    }

    /// The first deadline on each clock.
    pub fn alarms(&self) -> [Option<u64>; TimerClock::ALL.len()] {
        TimerClock::ALL.map(|it| self.deadlines(it).filter_map(|it| Some(it.get_min()?.0)).min())
    }

    /// The indexes of the jobs whose stages have ended once `clock` shows `now_us`.
    pub fn due(&self, clock: TimerClock, now_us: u64) -> impl Iterator<Item = u64> {
        self.deadlines(clock).flat_map(move |deadlines| {
            deadlines.iter().take_while(move |it| it.0 <= now_us).map(|it| it.1.index)
        })
    }

    /// The index of each dead job's record, by that of its letter.
    pub fn dead(&self) -> &OrdMap<u64, u64> {
        &self.dead
    }

    /// The ready records from a cursor on, group by group, each with its own cursor.
    pub fn ready_from(&self, from: Cursor) -> impl Iterator<Item = (Cursor, u64)> {
        let start = if let Cursor::Ready(group, rank) = from { (group, rank) } else { (0, FIRST) };
        let loose = (start.0 == 0).then_some((&0, &self.loose));
        loose.into_iter().chain(self.groups.range(start.0..)).flat_map(move |(&index, group)| {
            let first = if index == start.0 { start.1 } else { FIRST };
            group.ready.iter_from(first).map(move |(it, _)| (Cursor::Ready(index, it), it.index))
        })
    }

    /// The same for the delayed records, soonest first.
    pub fn delayed_from(&self, from: Cursor) -> impl Iterator<Item = (Cursor, u64)> {
        let first = match from {
            Cursor::Due(_, at_us, rank) => Some((at_us, rank)),
            Cursor::Timer(_, at_us, ..) => at_us.checked_add(1).map(|next| (next, FIRST)),
            _ => Some((0, FIRST)),
        };
        let rest = first.into_iter().flat_map(|it| self.delayed.range(it..));
        rest.map(|&(at_us, rank)| (Cursor::Due(0, at_us, rank), rank.index))
    }

    /// The same for all the records on one clock.
    pub fn due_from(&self, clock: TimerClock, from: Cursor) -> impl Iterator<Item = (Cursor, u64)> {
        let number = clock as u8;
        let first = match from.max(Cursor::Due(number, 0, FIRST)) {
            Cursor::Due(on, at_us, rank) if on == number => Some((at_us, rank)),
            _ => None,
        };
        let rest = first.into_iter().flat_map(move |it| self.due[clock as usize].range(it..));
        rest.map(move |&(at_us, rank)| (Cursor::Due(number, at_us, rank), rank.index))
    }
}

const FIRST: Rank =
    Rank { priority: Reverse(i32::MAX), committed: Timestamp::NEVER, number: 0, index: 0 };
