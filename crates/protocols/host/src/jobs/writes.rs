//! Applying writes to [work queues](tessel_wire::jobs), and the writes that a leader makes to them itself.
//!
//! The leader turns each write into plain assignments of cells, so followers evaluate nothing. Those leave out
//! [a payload that is stored already](tessel_state::whole).
//!
//! - A job's place is the timestamp of its commit, however late the decision reaches this host, and then its number in
//!   that commit. So no commit's jobs are split by another's.
//! - A plain item stores no place, and its index stands in for one. So a put becomes a record wherever another commit's
//!   place is, or may come to be, between its timestamp and its index. That commit has been applied, or is a [rival](super::rivals).
//! - Two commits may share a timestamp. A part's numbers start from the distance between its timestamp and the queue's
//!   version, and beside a rival it leaves that version past its last number. So the second goes behind all of the first.
//! - Jobs die, and are put off, in the order of the part's writes.
//! - A dead letter and its job's record come and go in one commit. Whoever reads that record reads the dead
//!   letters too, so a push or a pop needs no access to it.
//! - A part gives one version to all the records that it changes in a queue. That is above every version there.
//! - After each part, the head is the number of jobs that can be claimed.
//! - A stage ends by a commit of the leader's own, as a timer [fires](crate::timers::firing). So a lease is either
//!   finished or lost, and never both.

use std::collections::{BTreeMap, BTreeSet};

use tessel_shapes::{Behaviour, Jobs};
use tessel_state::{State, TimerClock, Variable};
use tessel_wire::jobs::*;
use tessel_wire::log::Mutation;
use tessel_wire::{Access, Content, Delivery, Key, Timestamp, Value, VarId, Write, limits};

use crate::jobs::access::Transition;
use crate::jobs::rivals::Rivals;
use crate::participant::{Participant, View};
use crate::{Step, rules};

/// A queue that the part which is being applied has written to.
struct Opened {
    var: VarId,
    version: Timestamp,
    changes_head: bool,
    /// The least version from which the next part's numbers would follow all of this one's.
    past_numbers: Timestamp,
}

/// What one part has done to work queues so far.
pub struct JobWrites {
    /// The timestamp of the commit or of the batch's current member, and the least version that it may give.
    pub timestamp: Timestamp,
    version: Timestamp,
    opened: Vec<Opened>,
    /// The highest number that a job has been given within the commit.
    last_number: u32,
    /// The queues in which the part's puts become records.
    as_records: BTreeSet<VarId>,
}

fn jobs_of(var: VarId, state: &State) -> Option<&Jobs> {
    state.variable(var)?.jobs()
}

/// Whether `bag` is that of a work queue, and is in memory.
pub(crate) fn is_work_queue(bag: VarId, state: &State) -> bool {
    let has_root =
        || state.cell(root_of(bag).head()).is_some_and(|it| it.content == root_content(bag));
    let items = state.variable(bag).and_then(Variable::items);
    items.is_some_and(|it| it.has_jobs() || (it.may_have_jobs() && has_root()))
}

/// Where a job that the host gives this `id` can be stored.
fn free_slot(bag: VarId, id: &str, state: &State) -> Option<Key> {
    let jobs = state.variable(bag)?.items()?.jobs();
    JobKey::slots(id).into_iter().find(|&slot| jobs.job(slot).is_none()).map(|slot| bag.at(slot))
}

/// The write to a record that goes with `write`, if that has just pushed or popped a dead letter.
fn record_for_letter(write: &Write, state: &State) -> Option<(Key, Value)> {
    match *write {
        Write::Take(letter) => {
            let bag = bag_of(letter.var);
            let index = *jobs_of(bag, state)?.order().dead().get(&letter.index)?;
            Some((bag.at(index), Value::default()))
        }
        Write::Put(letters, ref letter) if is_work_queue(bag_of(letters), state) => {
            let index = state.variable(letters)?.items()?.items.get_max()?.0;
            let id = Listed::Letter(index).id();
            let job = Job { id: &id, ..Job::of_letter(index, letter) };
            Some((free_slot(bag_of(letters), &id, state)?, job.to_value()))
        }
        _ => None,
    }
}

impl JobWrites {
    pub fn new(timestamp: Timestamp, version: Timestamp) -> Self {
        Self { timestamp, version, opened: Vec::new(), last_number: 0, as_records: BTreeSet::new() }
    }

    /// Finds the work queues in which the indexes of a part's puts could not stand in for their places.
    pub fn choose_records(&mut self, writes: &[Write], rivals: &Rivals, state: &State) {
        let mut queues = writes.iter().filter_map(|write| match *write {
            Write::Put(var, _) | Write::PutResult(var, _) if is_work_queue(var, state) => Some(var),
            _ => None,
        });
        let Some(first) = queues.next().filter(|_| rules::JobsArePlacedByTimestamp.kept()) else {
            return;
        };
        let mut counts = BTreeMap::from([(first, 0)]);
        counts.extend(queues.map(|var| (var, 0)));
        // Each of the part's writes to a queue may move the next index on by one.
        for write in writes {
            counts.entry(write.cell().var).and_modify(|count| *count += 1);
        }
        for (var, count) in counts {
            let has_changed = |key| state.version(key) >= self.timestamp;
            let is_overtaken = has_changed(var.head()) || self.version > self.timestamp;
            let may_be_split = count > 1 && (rivals.any_at(var) || has_changed(var.at(TALLY)));
            if is_overtaken || may_be_split && rules::IndexesAreNoPlaces.kept() {
                self.as_records.insert(var);
            }
        }
    }

    /// Writes a queue's tally, unless that has been done.
    fn open(&mut self, var: VarId, step: &mut Step) -> &mut Opened {
        let at = self.opened.iter().rposition(|it| it.var == var).unwrap_or_else(|| {
            let latest = step.state().version(var.head()).max(step.state().version(var.at(TALLY)));
            let version = self.version.max(latest.next());
            set(var.at(TALLY), Content::Count(0), version, step);
            self.opened.push(Opened { var, version, changes_head: false, past_numbers: version });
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

impl Opened {
    /// The number to store for a job that has `number` within a commit at `timestamp`.
    fn number(&mut self, timestamp: Timestamp, number: u32) -> u32 {
        if !rules::TiedCommitsStayWhole.kept() {
            return number;
        }
        let first = self.version.0.saturating_sub(timestamp.0).min(u64::from(u32::MAX / 2));
        // A worker chooses its numbers, and may move the clock no further than its puts could.
        let last = first + u64::from(number).min(limits::KEYS as u64);
        self.past_numbers = self.past_numbers.max(Timestamp(timestamp.0 + last));
        number.saturating_add(first as u32)
    }
}

fn set(key: Key, content: Content, version: Timestamp, step: &mut Step) {
    step.speculative.mutation(Mutation::Cell(key, Jobs::cell_for(key.index, content, version)));
}

impl Participant {
    /// Applies `write` if it comes to a write of a job's record, and returns whether it does.
    #[inline]
    pub(crate) fn write_job(
        &mut self,
        write: &Write,
        writes: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) -> bool {
        match (write, write.job()) {
            (_, Some((key, value))) => self.change_job(key, value, writes, changed, step),
            (&Write::Put(var, ref item), _) if writes.as_records.contains(&var) => {
                let index = step.state().version(var.head()).next().max(writes.timestamp);
                let job = Job { place: (Timestamp::NEVER, 0), ..Job::of_item(index.0, item) };
                let key = var.at(JobKey::Generated.at(index.0));
                self.change_job(key, &job.to_value(), writes, changed, step);
                self.recount(var, index, step);
            }
            _ => return false,
        }
        true
    }

    /// Keeps the records of dead jobs in step with a `write` that has been applied.
    pub(crate) fn follow_letter(
        &mut self,
        write: &Write,
        writes: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        if let Some((key, record)) = record_for_letter(write, step.state()) {
            self.change_job(key, &record, writes, changed, step);
        }
    }

    fn change_job(
        &mut self,
        written: Key,
        value: &Value,
        writes: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        let (timestamp, last_number, var) = (writes.timestamp, writes.last_number, written.var);
        let queue = writes.open(var, step);
        let jobs = jobs_of(var, step.state()).expect("its tally has just been written");
        let Ok(transition) = Transition::of(written, value, jobs) else {
            return assert!(!tessel_base::Rule::all_kept(), "a valid part's leases are held");
        };
        queue.changes_head |= transition.changes_head();
        let (key, leases, mut new) = (transition.key, transition.leases(), transition.new);
        let (version, letters) = (queue.version, dead_letters_of(var));
        let keeps_payload = |job: &Job| {
            transition.old.is_some_and(|old| (old.bytes, old.refs) == (job.bytes, job.refs))
        };
        let mut death = None;
        let items = step.state().variable(letters).and_then(Variable::items);
        // The part may have changed a dead job, and popped its letter too.
        let is_taken = |index| items.is_some_and(|it| !it.items.contains_key(&index));
        new.take_if(|job| matches!(job.stage, Stage::Dead { letter: at @ 1.. } if is_taken(at)));
        if let Some(job) = &mut new {
            job.ready_since = jobs.ready_since(key.index, job);
            if job.place.0 == Timestamp::NEVER {
                // A worker numbers only the records that it writes itself.
                let is_numbered = key == written && job.place.1 > 0;
                let number = if is_numbered { job.place.1 } else { last_number.saturating_add(1) };
                job.place.1 = queue.number(timestamp, number);
                writes.last_number = last_number.max(number);
            }
            let by_timestamp = rules::JobsArePlacedByTimestamp.kept();
            *job = job.placed_at(if by_timestamp { timestamp } else { version });
            self.timer_clocks.start_stage(&mut job.stage);
            if let Some(items) = items.filter(|_| transition.dies()) {
                let put = Write::Put(letters, job.payload());
                let mut effect = items.effect(&put, version).expect("a put has an effect");
                let letter = effect.cell.version.0;
                if keeps_payload(job) {
                    effect.besides = Some(Mutation::DeadLetter(letters.at(letter), key.index));
                }
                (job.stage, death) = (Stage::Dead { letter }, Some((put, effect)));
            }
        }
        let cell = |job: Option<Job>| {
            Jobs::cell_for(
                key.index,
                Content::Value(job.map(Job::to_value).unwrap_or_default()),
                version,
            )
        };
        let record = match new {
            Some(Job { stage: Stage::Dead { letter: 1.. }, .. }) => {
                Mutation::Cell(key, cell(new.map(Job::without_payload)))
            }
            Some(job) if keeps_payload(&job) => {
                Mutation::JobStep(key, cell(Some(job.without_payload())))
            }
            _ => Mutation::Cell(key, cell(new)),
        };
        if let Some((put, effect)) = death {
            self.log_effect(&put, effect, step);
            changed.push(letters.head());
        }
        step.speculative.mutation(record);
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
    pub(crate) fn close_jobs(
        &mut self,
        writes: JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        for Opened { var, version, changes_head, past_numbers } in writes.opened {
            let last = if self.rivals.any_at(var) { past_numbers } else { version };
            self.clock.raise(last, step);
            changed.push(var.at(TALLY));
            if changes_head {
                self.recount(var, last, step);
                changed.push(var.head());
            } else if last > version {
                set(var.at(TALLY), Content::Count(0), last, step);
            }
        }
    }

    /// Gives a bag its tally, if its jobs are about to be counted and it has none yet. A host cannot
    /// otherwise tell that the bag is a work queue, whose timers must change that tally.
    pub(crate) fn ensure_tally(&mut self, var: VarId, step: &mut Step) {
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
    /// would have to wait for an undecided transaction. The second list has those that such a transaction uses.
    pub fn lapses(&self, var: VarId, most: usize, view: View) -> (Vec<Write>, Vec<Key>) {
        let Some(jobs) = jobs_of(var, view.state) else { return Default::default() };
        let (order, now) = (jobs.order(), self.timer_clocks.readings());
        let letters = view.state.variable(dead_letters_of(var)).and_then(Variable::items);
        let first_letter = letters.and_then(|it| it.items.get_min()).map_or(u64::MAX, |it| it.0);
        // Release 0.3 left a record behind when its letter was popped.
        let taken = order.dead().range(..first_letter).map(|(_, &index)| (index, true));
        // Leases go first, so that a mass of delayed jobs does not keep a dead worker's job out.
        let due = TimerClock::ALL.into_iter().rev().flat_map(|clock| {
            let is_started = clock != TimerClock::Unassigned;
            let now_us = if is_started { now.of(clock) } else { u64::MAX };
            order.due(clock, now_us).map(move |index| (index, is_started))
        });
        let (mut writes, mut busy, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (index, is_over) in due.chain(taken) {
            if writes.len() == most || bytes >= limits::VALUE_BYTES / 4 {
                break;
            }
            let job = jobs.job(index).expect("the order follows the records");
            match self.next_stage(var.at(index), job, is_over, view) {
                Ok(Some(write)) => {
                    writes.push(write);
                    bytes += job.bytes.len();
                }
                Ok(None) => {}
                Err(_) => busy.push(var.at(index)),
            }
        }
        (writes, busy)
    }

    /// The write that ends the stage of the job at `key`, if that is over. The error is a key to wait for.
    pub fn lapse(&self, key: Key, view: View) -> Result<Option<Write>, Key> {
        let job = jobs_of(key.var, view.state).and_then(|it| it.job(key.index));
        let Some((job, (clock, at_us))) = job.and_then(|it| {
            let mut stage = it.stage;
            Some((it, TimerClock::of(*stage.end()?.0)))
        }) else {
            return Ok(None);
        };
        let is_started = clock != TimerClock::Unassigned;
        if is_started && self.timer_clocks.readings().of(clock) < at_us {
            return Ok(None);
        }
        self.next_stage(key, job, is_started, view)
    }

    /// Ends a job's stage if it `is_over`, and otherwise starts its clock.
    fn next_stage(
        &self,
        key: Key,
        job: Job,
        is_over: bool,
        View { intents, .. }: View,
    ) -> Result<Option<Write>, Key> {
        let mut keys = [key.index].into_iter().chain(job.stage.lease()).map(|it| key.var.at(it));
        if let Some(busy) = keys.find(|&it| intents.conflict_with(it, Access::WRITE)) {
            return Err(busy);
        }
        let is_pushed_to = |group| intents.conflict_with(key.var.at(group), Access::APPEND);
        let is_ready = !job.group_index().is_some_and(is_pushed_to);
        let new = if is_over { job.lapsed() } else { Some(job) };
        Ok(is_ready.then(|| Write::Job(key, new.map(Job::to_value).unwrap_or_default())))
    }
}

/// The write that makes a timer's `delivery`, if that is to a work queue or its dead letters. As a plain item,
/// the job would lose the id under which it has been listed.
pub(crate) fn job_of_timer(timer: VarId, delivery: &Delivery, state: &State) -> Option<Write> {
    let bag = [delivery.target, bag_of(delivery.target)]
        .into_iter()
        .find(|&it| is_work_queue(it, state))?;
    let id = Listed::Timer(timer).id();
    let job = Job { id: &id, ..Job::of_delivery(bag, delivery)?.lapsed()? };
    Some(Write::Job(free_slot(bag, &id, state)?, job.to_value()))
}

/// The latest version that `key` may have had, if it is a generated id or a lease that has left nothing.
pub fn last_vacated(key: Key, state: &State) -> Option<Timestamp> {
    let jobs = JobKey::of(key.index).is_used_once().then(|| jobs_of(key.var, state))??;
    (jobs.job(key.index).is_none() && jobs.leased(key.index).is_none()).then(|| jobs.version())
}
