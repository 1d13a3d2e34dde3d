//! Applying writes to [work queues](tessel_wire::jobs), and the writes that a leader makes to them itself.
//!
//! The leader turns each write into plain assignments of cells, so followers evaluate nothing.
//!
//! - A job's place is the timestamp of its commit, however late the decision reaches this host.
//! - A part gives one version to all that it changes in a queue. That is above every version there.
//! - After each part, the head is the number of jobs that can be claimed.
//! - A stage ends by a commit of the leader's own, as a timer [fires](super::firing). So a lease is either
//!   finished or lost, and never both.

use tessel_shapes::Jobs;
use tessel_state::{State, TimerClock, Variable};
use tessel_wire::jobs::*;
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Key, Timestamp, Value, VarId, Write};

use super::job_access::Transition;
use super::{Participant, View};
use crate::{Step, rules};

/// A queue that the part which is being applied has written to.
struct Opened {
    var: VarId,
    version: Timestamp,
    changes_head: bool,
}

/// What one part has done to work queues so far.
pub struct JobWrites {
    /// The commit's timestamp, and the least version that it may give.
    timestamp: Timestamp,
    version: Timestamp,
    opened: Vec<Opened>,
    /// The queues that the part puts plain items in, and that a later commit has changed already.
    overtaken: Vec<VarId>,
}

fn jobs_of(var: VarId, state: &State) -> Option<&Jobs> {
    state.variable(var)?.jobs()
}

impl JobWrites {
    pub fn new(timestamp: Timestamp, version: Timestamp) -> Self {
        Self { timestamp, version, opened: Vec::new(), overtaken: Vec::new() }
    }

    /// Finds the work queues in which a decided part's plain items would come after later commits' jobs.
    pub fn find_overtaken(&mut self, writes: &[Write], state: &State) {
        for write in writes.iter().filter(|_| rules::JobsArePlacedByTimestamp.kept()) {
            if let &Write::Put(var, _) = write
                && jobs_of(var, state).is_some()
                && (state.version(var.head()) >= self.timestamp || self.version > self.timestamp)
                && !self.overtaken.contains(&var)
            {
                self.overtaken.push(var);
            }
        }
    }

    /// Writes a queue's tally, unless that has been done.
    fn open(&mut self, var: VarId, step: &mut Step) -> &mut Opened {
        let at = self.opened.iter().rposition(|it| it.var == var).unwrap_or_else(|| {
            let latest = step.state().version(var.head()).max(step.state().version(var.at(TALLY)));
            let version = self.version.max(latest.next());
            set(var.at(TALLY), Content::Count(0), version, step);
            self.opened.push(Opened { var, version, changes_head: false });
            self.opened.len() - 1
        });
        &mut self.opened[at]
    }

    /// Notes that a timer of `target` is being armed or disarmed. A work queue counts its job.
    pub fn note_timer(&mut self, target: VarId, step: &mut Step) {
        let mut bags = [target, bag_of(target)].into_iter();
        if let Some(bag) = bags.find(|&var| jobs_of(var, step.state()).is_some()) {
            self.open(bag, step);
        }
    }
}

fn set(key: Key, content: Content, version: Timestamp, step: &mut Step) {
    step.speculative.mutation(Mutation::Cell(key, Jobs::cell_for(key.index, content, version)));
}

impl Participant {
    /// Applies `write` if it comes to a write of a job's record, and returns whether it does.
    #[inline]
    pub(super) fn write_job(
        &mut self,
        write: &Write,
        writes: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) -> bool {
        match (write, write.job()) {
            (_, Some((key, value))) => self.change_job(key, value, writes, changed, step),
            // A plain item's place is its index, which would be too late.
            (&Write::Put(var, ref item), _) if writes.overtaken.contains(&var) => {
                let index = step.state().version(var.head()).next();
                let job = Job { place: (Timestamp::NEVER, 0), ..Job::of_item(index.0, item) };
                let key = var.at(JobKey::Generated.at(index.0));
                self.change_job(key, &job.to_value(), writes, changed, step);
                self.recount(var, index, step);
            }
            _ => return false,
        }
        true
    }

    fn change_job(
        &mut self,
        written: Key,
        value: &Value,
        writes: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        let (timestamp, var) = (writes.timestamp, written.var);
        let queue = writes.open(var, step);
        let jobs = jobs_of(var, step.state()).expect("its tally has just been written");
        let Ok(transition) = Transition::of(written, value, jobs) else {
            return assert!(!tessel_base::Rule::all_kept(), "a valid part's leases are held");
        };
        queue.changes_head |= transition.changes_head();
        let (key, leases, mut new) = (transition.key, transition.leases(), transition.new);
        let mut letter = None;
        if let Some(job) = &mut new {
            let by_timestamp = rules::JobsArePlacedByTimestamp.kept();
            *job = job.placed_at(if by_timestamp { timestamp } else { queue.version });
            self.timer_clocks.start_stage(&mut job.stage);
            let letters = dead_letters_of(var);
            if transition.dies()
                && let Some(items) = step.state().variable(letters).and_then(Variable::items)
            {
                job.stage = Stage::Dead { letter: queue.version.max(items.head.version.next()).0 };
                letter = Some(Write::Put(letters, job.payload()));
            }
        }
        let record = new.map(Job::to_value).unwrap_or_default();
        if new.is_none() && JobKey::of(key.index) == JobKey::Named {
            self.purger.on_emptied(var);
        }
        let version = queue.version;
        changed.extend(letter.and_then(|put| self.write(&put, version, writes, step)));
        set(key, Content::Value(record), version, step);
        changed.push(key);
        for (lease, index) in leases.into_iter().zip([0, key.index.cast_signed()]) {
            let Some(lease) = lease.map(|it| var.at(it)) else { continue };
            set(lease, Content::Count(index), version, step);
            changed.push(lease);
        }
    }

    /// Writes a queue's head, with a version of at least `version`.
    fn recount(&mut self, var: VarId, version: Timestamp, step: &mut Step) {
        let bag = step.state().variable(var).and_then(Variable::items).expect("it has jobs");
        let version = version.max(bag.head.version.next());
        set(var.head(), Content::Count(bag.len() as i64), version, step);
        self.clock.raise(version, step);
    }

    /// Ends a part's writes to work queues.
    pub(super) fn close_jobs(
        &mut self,
        writes: JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        for Opened { var, version, changes_head } in writes.opened {
            self.clock.raise(version, step);
            changed.push(var.at(TALLY));
            if changes_head {
                self.recount(var, version, step);
                changed.push(var.head());
            }
        }
    }

    /// Gives a bag its tally, if its jobs are about to be counted and it has none yet. A host cannot
    /// otherwise tell that the bag is a work queue, whose timers must change that tally.
    pub(super) fn ensure_tally(&mut self, var: VarId, step: &mut Step) {
        let variable = step.state().variable(var).filter(|it| it.jobs().is_none());
        if !variable.and_then(Variable::items).is_some_and(|it| it.may_have_jobs()) {
            return;
        }
        let version = self.clock.next(Timestamp::NEVER, step.now);
        self.clock.raise(version, step);
        set(var.at(TALLY), Content::Count(0), version, step);
        self.clock.note_unflushed(version, step);
    }

    /// The writes that end at most `most` of a queue's stages that are over. They leave out the jobs that
    /// are not `is_free`, and the result says whether there were any.
    pub fn lapses(
        &self,
        var: VarId,
        most: usize,
        is_free: impl Fn(Key) -> bool,
        View { state, .. }: View,
    ) -> (Vec<Write>, bool) {
        let Some(jobs) = jobs_of(var, state) else { return (Vec::new(), false) };
        let (order, now) = (jobs.order(), self.timer_clocks.readings());
        let letters = state.variable(dead_letters_of(var)).and_then(Variable::items);
        let first_letter = letters.and_then(|it| it.items.get_min()).map_or(u64::MAX, |it| it.0);
        let taken = order.dead().range(..first_letter).map(|(_, &index)| (index, true));
        // Leases go first, so that a mass of delayed jobs does not keep a dead worker's job out.
        let due = TimerClock::ALL.into_iter().rev().flat_map(|clock| {
            let is_started = clock != TimerClock::Unassigned;
            let now_us = if is_started { now.of(clock) } else { u64::MAX };
            order.due(clock, now_us).map(move |index| (index, is_started))
        });
        let (mut writes, mut bytes, mut is_held_up) = (Vec::new(), 0, false);
        for (index, is_over) in due.chain(taken) {
            let job = jobs.job(index).expect("the order follows the records");
            let mut keys = [index].into_iter().chain(job.stage.lease());
            if writes.len() == most || bytes >= tessel_wire::limits::VALUE_BYTES / 4 {
                break;
            } else if keys.all(|it| is_free(var.at(it))) && (is_over || now.are_logged) {
                let new = if is_over { job.lapsed() } else { Some(job) };
                writes.push(Write::Job(var.at(index), new.map(Job::to_value).unwrap_or_default()));
                bytes += job.bytes.len();
            } else {
                is_held_up = true;
            }
        }
        (writes, is_held_up)
    }
}

/// The write that delivers a timer's `item`, if that is a new job for the work queue with this `bag`. As a plain
/// item, the job would lose the id under which it has been listed.
pub(super) fn job_of_timer(timer: VarId, bag: VarId, item: &Value, state: &State) -> Option<Write> {
    let is_work_queue = state.cell(root_of(bag).head())?.content == root_content(bag);
    let id = is_work_queue.then(|| Listed::Timer(timer).id())?;
    let job = Job { id: &id, ..Job::of_item(Timestamp::NEVER.0, item) };
    let jobs = state.variable(bag)?.items().filter(|it| it.may_have_jobs())?.jobs();
    let slot = JobKey::slots(&id).into_iter().find(|&slot| jobs.job(slot).is_none())?;
    (job.tries == 0).then(|| Write::Job(bag.at(slot), job.to_value()))
}

/// The writes that turn a ready job into a plain item, which is all that a client of format 0.2 can claim.
pub fn as_plain_item(key: Key, state: &State) -> Option<Vec<Write>> {
    let job = jobs_of(key.var, state)?.job(key.index)?;
    let ended = job.ended().map(Job::to_value).unwrap_or_default();
    Some(vec![Write::Job(key, ended), Write::Put(key.var, with_tries(&job.payload(), job.tries))])
}

/// The latest version that `key` may have had, if it is a generated id or a lease that has left nothing.
pub fn last_vacated(key: Key, state: &State) -> Option<Timestamp> {
    let jobs = JobKey::of(key.index).is_used_once().then(|| jobs_of(key.var, state))??;
    (jobs.job(key.index).is_none() && jobs.leased(key.index).is_none()).then(|| jobs.version())
}
