//! Replays the transactions on work queues against a plain model, in the order of their timestamps.
//!
//! No worker sees a delay or a lease end. So the model lets a short one be over as soon as some answer
//! shows that it is, and holds it to that from then on. Every answer must then be the model's.
//!
//! A claim may pass over a job that another transaction is using, so its order is checked only where that
//! is promised without exception: in a group whose limit is one, and for the auditor, which claims all that is left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::Timestamp;
use tessel_wire::jobs::State::{self, *};

use super::timers::{CommittedEvent, MAX_TRIES, TimerEvent};
use crate::history::History;
pub use crate::job_events::*;
use crate::verdict::{Promise, Verdict};

/// A commit's timestamp, and an event's number in the whole history.
type Moment = (Timestamp, usize);

#[derive(Clone, Copy, Debug)]
struct Job {
    name: Option<u8>,
    group: Option<usize>,
    priority: i32,
    place: Moment,
    /// Since when it has been ready with this priority, if a transaction made it so.
    offered: Option<Moment>,
    tries: u32,
    state: State,
    is_out: bool,
    lease: Option<u64>,
    /// Whether its delay or lease may be over.
    may_lapse: bool,
}

impl Job {
    fn wait(&mut self, delay: Duration, is_out: bool, now: Option<Moment>) {
        self.state = if delay.is_zero() { Ready } else { Delayed };
        (self.is_out, self.lease) = (is_out && !delay.is_zero(), None);
        self.may_lapse = !delay.is_zero() && delay < FOR_EVER;
        self.offered = now.filter(|_| delay.is_zero());
    }

    fn fail(&mut self, backoff: Duration, now: Option<Moment>) {
        if self.tries < MAX_TRIES { self.wait(backoff, true, now) } else { self.rest(Dead) }
    }

    fn rest(&mut self, state: State) {
        *self =
            Self { state, is_out: false, lease: None, may_lapse: false, offered: None, ..*self };
    }

    /// What it is if its delay or lease is over by now, as far as that can be.
    fn lapsed(mut self) -> Self {
        match self.state {
            Leased if self.may_lapse => self.fail(Duration::ZERO, None),
            Delayed if self.may_lapse => self.wait(Duration::ZERO, false, None),
            _ => {}
        }
        self
    }

    /// Whether it can be in `state` now. If so, it is from now on.
    fn turns_out(&mut self, state: State) -> bool {
        if self.state != state {
            *self = self.lapsed();
        }
        self.state == state
    }
}

#[derive(Default)]
struct Model(BTreeMap<u64, Job>);

/// See the [module](self).
pub fn check(events: &[CommittedEvent]) -> Verdict {
    let of_job = |it: &CommittedEvent| {
        if let TimerEvent::Job(event) = it.timer_event {
            Some((it.timestamp, it.call, event))
        } else {
            None
        }
    };
    let mut events = Vec::from_iter(events.iter().filter_map(of_job));
    // Commits that share a timestamp must commute, but only as wholes.
    events.sort_by_key(|&(timestamp, call, _)| (timestamp, call));
    replay(events.into_iter().map(|(timestamp, _, event)| (timestamp, event)))
}

/// A job's place is its commit's timestamp. So that commit must have only one, and it must be above that of every
/// submit to the same queue whose outcome was known before its attempt began.
pub fn check_places(history: &History, events: &[CommittedEvent]) -> Verdict {
    let submit = |it: &CommittedEvent| match it.timer_event {
        TimerEvent::Job(JobEvent::Submitted { job, is_new: true, .. }) => Some((job % 2, *it)),
        _ => None,
    };
    for (at, event) in events.iter().enumerate().filter(|it| gives_a_place(it.1.timer_event)) {
        let mut verdicts = event.commit.iter().flat_map(|id| &history.commits[id].verdicts);
        if verdicts.any(|&(_, told)| told.is_some_and(|it| it != event.timestamp))
            && !is_cancelled_at_once(events, at)
            && !is_idle_reschedule(history, event)
        {
            return Promise::InOrder.broken(format!("{event:?} has two timestamps"));
        }
    }
    let submits = Vec::from_iter(events.iter().filter_map(submit));
    for (queue, later) in &submits {
        let is_overtaken = |(other, earlier): &&(u64, CommittedEvent)| {
            other == queue && earlier.known < later.began && earlier.timestamp >= later.timestamp
        };
        if let Some((_, earlier)) = submits.iter().find(is_overtaken) {
            return Promise::InOrder.broken(format!("{later:?} was placed ahead of {earlier:?}"));
        }
    }
    Ok(())
}

/// The last call has the queues to itself. Of equals with no group, it must get each commit's jobs together and in their order,
/// and the commits in the order of their timestamps. A failure, a reschedule and a new priority leave a job its place.
pub fn check_last_claims(events: &[CommittedEvent]) -> Verdict {
    let mut events = events.to_vec();
    events.retain(|it| matches!(it.timer_event, TimerEvent::Job(_)));
    events.sort_by_key(|it| (it.timestamp, it.call));
    let auditor = events.iter().map(|it| it.call).max();
    // Each job that has no group has its priority, and the timestamp, call and number of the event that placed it.
    let (mut jobs, mut leases, mut claimed) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (number, it) in events.iter().enumerate() {
        let (TimerEvent::Job(event), place) = (it.timer_event, (it.timestamp, it.call, number))
        else {
            continue;
        };
        match event {
            JobEvent::Submitted { job, group: None, priority, is_new: true, .. } => {
                jobs.insert(job, (priority, place));
            }
            JobEvent::Claimed { job, .. } if Some(it.call) == auditor => {
                claimed.extend(jobs.get(&job).map(|&(priority, place)| (job, priority, place)))
            }
            JobEvent::Claimed { job, lease, .. } => _ = leases.insert(lease, job),
            JobEvent::Stepped { lease, step: LeaseStep::PutOff(_), was_held: true } => {
                leases.get(&lease).map(|&job| jobs.entry(job).and_modify(|it| it.1 = place));
            }
            JobEvent::Changed { job, change: JobChange::Revive, is_done: true } => {
                jobs.entry(job).and_modify(|it| it.1 = place);
            }
            JobEvent::Changed { job, change: JobChange::Prioritise(priority), is_done: true } => {
                jobs.entry(job).and_modify(|it| it.0 = priority);
            }
            _ => {}
        }
    }
    let mut ended = BTreeSet::new();
    for pair in claimed.windows(2).filter(|it| it[0].0 % 2 == it[1].0 % 2) {
        let [(job, priority, place), (_, next_priority, next)] = [pair[0], pair[1]];
        let is_in_order = match (priority == next_priority, place.1 == next.1) {
            (false, _) => priority > next_priority,
            (true, true) => place < next,
            (true, false) => {
                ended.insert((job % 2, priority, place.1));
                place.0 <= next.0 && !ended.contains(&(job % 2, priority, next.1))
            }
        };
        if !is_in_order {
            return Promise::InOrder.broken(format!("jobs were claimed out of order: {pair:?}"));
        }
    }
    Ok(())
}

/// Whether the event gave a job the schedule that it had, which writes nothing.
fn is_idle_reschedule(history: &History, event: &CommittedEvent) -> bool {
    matches!(
        event.timer_event,
        TimerEvent::Job(JobEvent::Changed { change: JobChange::Reschedule(_), .. })
    ) && event.commit.is_some_and(|id| history.jobless.contains(&id))
}

/// Whether the same call went on to cancel the job of the event `at` this index. Its commit then gives that job no place.
fn is_cancelled_at_once(events: &[CommittedEvent], at: usize) -> bool {
    let job = match events[at].timer_event {
        TimerEvent::Job(JobEvent::Submitted { job, .. } | JobEvent::Changed { job, .. }) => {
            Some(job)
        }
        TimerEvent::Job(JobEvent::Stepped { lease: held, .. }) => {
            events.iter().find_map(|it| match it.timer_event {
                TimerEvent::Job(JobEvent::Claimed { job, lease, .. }) if lease == held => Some(job),
                _ => None,
            })
        }
        _ => None,
    };
    events[at..].iter().filter(|it| it.call == events[at].call).any(|it| {
        matches!(
            it.timer_event,
            TimerEvent::Job(JobEvent::Changed { job: other, change: JobChange::Cancel, is_done: true })
                if Some(other) == job
        )
    })
}

/// Whether the event puts a job in its queue's order, at a new place or back at its old one.
fn gives_a_place(event: TimerEvent) -> bool {
    matches!(
        event,
        TimerEvent::Job(
            JobEvent::Submitted { is_new: true, .. }
                | JobEvent::Stepped {
                    step: LeaseStep::PutOff(_) | LeaseStep::Fail(_),
                    was_held: true,
                    ..
                }
                | JobEvent::Changed {
                    change: JobChange::Revive | JobChange::Reschedule(_),
                    is_done: true,
                    ..
                }
        )
    )
}

/// Checks events that are in their serial order, each with its commit's timestamp.
pub fn replay(events: impl IntoIterator<Item = (Timestamp, JobEvent)>) -> Verdict {
    let mut model = Model::default();
    for (number, (timestamp, event)) in events.into_iter().enumerate() {
        if let Err(why) = model.apply(event, (timestamp, number)) {
            let jobs = &model.0;
            return Promise::InOrder
                .broken(format!("{event:?} at {timestamp:?}, but {why}: {jobs:?}"));
        }
    }
    Ok(())
}

fn require(condition: bool, complaint: &'static str) -> Result<(), &'static str> {
    if condition { Ok(()) } else { Err(complaint) }
}

impl Model {
    fn apply(&mut self, event: JobEvent, now: Moment) -> Result<(), &'static str> {
        match event {
            JobEvent::Submitted { job, name, group, priority, delay, is_new } => {
                let is_free = name.is_none_or(|name| self.find(job % 2, Ok(name)).is_none());
                if is_new {
                    let (offered, tries, is_out, lease, may_lapse) = Default::default();
                    let new = Job {
                        name,
                        group,
                        priority,
                        place: now,
                        offered,
                        tries,
                        state: Ready,
                        is_out,
                        lease,
                        may_lapse,
                    };
                    self.0.entry(job).or_insert(new).wait(delay, false, Some(now));
                }
                require(is_new == is_free, "that is not whether its id was free")
            }
            JobEvent::Claimed { job, tries, lease, length } => {
                self.claim(job, tries, lease, length)
            }
            JobEvent::NothingToClaim => {
                require(!self.offers(0) && !self.offers(1), "a job was claimable")
            }
            JobEvent::Stepped { lease, step, was_held } => self.step(lease, step, was_held, now),
            JobEvent::Sought { queue, id, found } => {
                let (Some(number), Some(seen)) = (self.find(queue, id), found) else {
                    return require(
                        self.find(queue, id).is_none() && found.is_none(),
                        "only one has that job",
                    );
                };
                let job = self.0.get_mut(&number).expect("it was just found");
                let is_same =
                    (number, job.priority) == (seen.job, seen.priority) || job.state == Ended;
                require(
                    job.turns_out(seen.state) && job.tries == seen.tries && is_same,
                    "the job is not so",
                )
            }
            JobEvent::Changed { job, change, is_done } => require(
                self.change(job, change, now) == is_done,
                "that is not whether it could be changed",
            ),
            JobEvent::Counted { queue, counts, is_final } => {
                let fits = |(state, count): (State, u64)| {
                    let ways = self.of(queue).map(|job| {
                        [
                            job.lapsed().state == state,
                            if is_final { job.lapsed() } else { *job }.state == state,
                        ]
                    });
                    let (least, most) = ways.fold((0, 0), |(least, most), [a, b]| {
                        (least + u64::from(a && b), most + u64::from(a || b))
                    });
                    (least..=most).contains(&count)
                };
                let all = self.of(queue).filter(|job| job.state != Ended).count() as u64;
                let is_right = State::LISTED.into_iter().zip(counts).all(fits);
                require(is_right && counts.iter().sum::<u64>() == all, "those are not the counts")
            }
            JobEvent::Buried(job) => require(
                self.0.remove(&job).is_some_and(|mut it| it.turns_out(Dead)),
                "it was not dead",
            ),
        }
    }

    fn of(&self, queue: u64) -> impl Iterator<Item = &Job> {
        self.0.iter().filter(move |(number, _)| *number % 2 == queue).map(|(_, job)| job)
    }

    fn find(&self, queue: u64, id: Result<u8, u64>) -> Option<u64> {
        let is_it =
            |(number, job): &(&u64, &Job)| *number % 2 == queue && id == job.name.ok_or(**number);
        self.0.iter().find(is_it).map(|(&number, _)| number)
    }

    /// Whether a group has room. If `may_have`, every delay and lease that can be over is.
    fn has_room(&self, queue: u64, group: Option<usize>, may_have: bool) -> bool {
        let is_out = |job: &&Job| job.group == group && job.is_out && !(may_have && job.may_lapse);
        group.is_none_or(|it| self.of(queue).filter(is_out).count() < LIMITS[it] as usize)
    }

    /// Whether a queue surely has a job to claim.
    fn offers(&self, queue: u64) -> bool {
        self.of(queue).any(|job| job.state == Ready && self.has_room(queue, job.group, false))
    }

    fn claim(
        &mut self,
        number: u64,
        tries: u32,
        lease: u64,
        length: Duration,
    ) -> Result<(), &'static str> {
        let (queue, mut job) = (number % 2, *self.0.get(&number).ok_or("there is no such job")?);
        require(
            job.turns_out(Ready) && job.tries + 1 == tries,
            "the job was not ready for that try",
        )?;
        require(queue == 0 || !self.offers(0), "the first queue had a job")?;
        require(self.has_room(queue, job.group, true), "its group was at its limit")?;
        if job.group.is_some_and(|group| LIMITS[group] == 1) {
            // Two commits that do not conflict may have one timestamp.
            let rank = |it: &Job| (Reverse(it.priority), it.place.0);
            let is_ahead = |it: &Job| {
                it.group == job.group
                    && it.offered.is_some_and(|at| at.0 < job.place.0)
                    && rank(it) < rank(&job)
            };
            require(!self.of(queue).any(is_ahead), "an earlier job of its group was ready")?;
            let others =
                self.0.iter_mut().filter(|it| it.0 % 2 == queue && it.1.group == job.group);
            others.filter(|it| it.1.is_out).for_each(|(_, other)| *other = other.lapsed());
        }
        job.rest(Leased);
        self.0.insert(
            number,
            Job { tries, is_out: true, lease: Some(lease), may_lapse: length < FOR_EVER, ..job },
        );
        Ok(())
    }

    fn step(
        &mut self,
        lease: u64,
        step: LeaseStep,
        was_held: bool,
        now: Moment,
    ) -> Result<(), &'static str> {
        let Some((&number, job)) = self.0.iter_mut().find(|it| it.1.lease == Some(lease)) else {
            return require(!was_held, "the lease had been lost");
        };
        match step {
            _ if !was_held => {
                *job = Some(job.lapsed()).filter(|it| it.lease.is_none()).ok_or("it was held")?
            }
            LeaseStep::Finish => self.end(number),
            LeaseStep::Extend(length) => job.may_lapse = length < FOR_EVER,
            LeaseStep::PutOff(delay) => {
                (job.tries, job.place) = (job.tries - 1, now);
                job.wait(delay, false, Some(now));
            }
            LeaseStep::Fail(backoff) => job.fail(backoff, Some(now)),
        }
        Ok(())
    }

    /// Returns whether the job could be changed. The same transaction has just looked it up.
    fn change(&mut self, number: u64, change: JobChange, now: Moment) -> bool {
        let Some(job) = self.0.get_mut(&number) else { return false };
        match (change, job.state) {
            (JobChange::Cancel, _) => self.end(number),
            (JobChange::Prioritise(priority), _) => {
                (job.priority, job.offered) = (priority, job.offered.and(Some(now)));
            }
            (JobChange::Reschedule(delay), Ready | Delayed) => {
                job.wait(delay, job.is_out, Some(now))
            }
            (JobChange::Revive, Dead) => {
                (job.tries, job.place) = (0, now);
                job.wait(Duration::ZERO, false, Some(now));
            }
            _ => return false,
        }
        true
    }

    fn end(&mut self, number: u64) {
        match self.0.get_mut(&number).filter(|job| job.name.is_some_and(|name| name % 4 == 0)) {
            Some(remembered) => remembered.rest(Ended),
            None => _ = self.0.remove(&number),
        }
    }
}
