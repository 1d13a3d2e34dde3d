//! Runs of claims from one queue in one attempt.
//!
//! A question carries all the attempt's writes to its queue, so a question for each of *n* claims would cost *n*².
//! So after its first few claims, an attempt keeps the queue's **front**: a queue in its own memory that has its own
//! records, and some stored jobs that the host has reserved. It claims from that for as long as it is sure.
//!
//! - The front has each group's stored jobs in their order, with none left out, from the first on.
//! - No stored job that the front lacks can be claimed with a priority above the **horizon**.
//! - An attempt claims a job of its own only if it relies on the head, since another commit could put one before it.

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_state::QueueView;
use tessel_wire::jobs::{About, Job, JobKey, Offer, Report, Run, Stage};
use tessel_wire::{Key, Timestamp, VarId, Want};

use crate::attempt::{Attempt, Halt};
use crate::view::UNDER_ANY_GROUP;
use crate::{Error, rules};

/// This many claims each ask the host, so that a short transaction reserves no job in vain.
const PLAIN_CLAIMS: u32 = 4;

/// The claims that an attempt has made from one queue.
#[derive(Default)]
pub struct Claims {
    /// How many writes to jobs the attempt had undone when these began.
    undone: u64,
    count: u32,
    /// Whether the last job of a group that they claimed has given back its place.
    frees_places: bool,
    /// The highest priority that a stored job of each group can still have.
    ceilings: FxHashMap<u64, i64>,
    front: Option<Box<Front>>,
}

struct Front {
    queue: QueueView<'static>,
    /// The reserved jobs by the indexes of their records, each with the [`Self::out`] that the host assumed for it.
    offers: FxHashMap<u64, (Offer, i64)>,
    horizon: i64,
    /// The groups whose limits may have hidden some stored jobs from the horizon, each with the highest priority
    /// that those can have.
    obscured: FxHashMap<u64, i64>,
    /// The highest priority of a stored job that only the attempt's own claims hold back.
    top: i64,
    /// How many jobs of each group are out as they are stored, and have been written by the attempt.
    were_out: FxHashMap<u64, i64>,
    /// The groups that others' leases leave no room in. Their jobs leave `queue` as they come up.
    full: FxHashSet<u64>,
    /// Whether no job has been claimed since it was made.
    is_fresh: bool,
}

enum Choice {
    Sure(Option<Offer>),
    Unsure,
}

impl Front {
    /// The highest priority of a group's stored job that the attempt's claims may have hidden.
    fn hidden(&self, group: u64) -> i64 {
        self.obscured.get(&group).map_or(i64::MIN, |&it| it.min(self.top))
    }

    /// How many of the attempt's records are out in a group.
    fn out(&self, group: u64) -> i64 {
        self.queue.bag.jobs().out(group)
    }
}

impl Claims {
    fn ceiling(&self, group: u64) -> i64 {
        self.ceilings.get(&group).copied().unwrap_or(i64::MAX)
    }

    /// Notes a claim of the ready `job`, whose record is at `index`.
    pub fn add(&mut self, index: u64, job: &Job) {
        self.count += 1;
        if let Some(front) = &mut self.front {
            front.offers.remove(&index);
            front.is_fresh = false;
        }
        if let Some(group) = job.group_index() {
            let is_last_of_equals = job.place.0 == Timestamp::NEVER;
            let ceiling = i64::from(job.priority) - i64::from(is_last_of_equals);
            self.ceilings.insert(group, ceiling.min(self.ceiling(group)));
            self.frees_places = false;
        }
    }

    /// Notes a write of the record at `index`. `was_out` says whether the stored job has a place in a group.
    fn write(&mut self, index: u64, new: Option<Job>, was_out: bool) {
        let Some(mut front) = self.front.take().filter(|it| it.queue.is_own(index) || !was_out)
        else {
            return;
        };
        let old = front.queue.bag.jobs().job(index);
        if [old, new]
            .iter()
            .filter_map(|job| job.as_ref()?.group_index())
            .any(|it| front.full.contains(&it))
        {
            return;
        }
        if let Some(group) = old.and_then(place_of).filter(|&it| new.and_then(place_of) != Some(it))
        {
            self.frees_places = true;
            if rules::FreedPlacesRaiseTheHorizon.kept() {
                front.horizon = front.horizon.max(front.hidden(group));
            }
        }
        front.queue.write(index, new.map(Job::without_payload));
        self.front = Some(front);
    }
}

/// The group in which `job` is out.
fn place_of(job: Job) -> Option<u64> {
    job.group_index().filter(|_| job.stage.is_out())
}

impl Attempt {
    /// The job that a claim is to get, if there is one.
    pub(super) fn next_offer(&mut self, bag: VarId) -> Result<Option<Offer>, Halt> {
        let undone = self.changes.undone_job_writes;
        let claims = self.job_use.runs.remove(&bag).filter(|it| it.undone == undone);
        let mut claims = claims.unwrap_or(Claims { undone, ..Claims::default() });
        let choice = self.choose(bag, &mut claims);
        self.job_use.runs.insert(bag, claims);
        match choice? {
            Choice::Sure(offer) => Ok(offer),
            Choice::Unsure => match self.ask_about(bag.head(), About::Next(Run::default()))? {
                Report::Own(index) => self.own_offer(bag.at(index)).map(Some),
                report => Ok(report.offers().first().cloned()),
            },
        }
    }

    /// Keeps the front in step with a write to a work queue.
    pub(super) fn follow_in_front(&mut self, key: Key, new: Option<Job>) {
        if JobKey::of(key.index).has_records() && self.job_use.runs.contains_key(&key.var) {
            let was_out = self.stored_place(key).is_some();
            self.job_use.runs.entry(key.var).or_default().write(key.index, new, was_out);
        }
    }

    fn choose(&mut self, bag: VarId, claims: &mut Claims) -> Result<Choice, Halt> {
        if claims.count < PLAIN_CLAIMS {
            return Ok(Choice::Unsure);
        }
        match self.choose_in_front(bag, claims)? {
            Choice::Unsure if !claims.front.as_ref().is_some_and(|it| it.is_fresh) => {
                claims.front = Some(self.fetch_front(bag, claims)?.into());
                self.choose_in_front(bag, claims)
            }
            choice => Ok(choice),
        }
    }

    fn choose_in_front(&mut self, bag: VarId, claims: &mut Claims) -> Result<Choice, Halt> {
        while let Some(front) = &mut claims.front {
            let Some(next) = front.queue.bag.candidates(&[]).next() else {
                return Ok(if front.horizon == i64::MIN {
                    Choice::Sure(None)
                } else {
                    Choice::Unsure
                });
            };
            if next.group.is_some_and(|group| front.full.contains(&group)) {
                front.queue.write(next.index, None);
                continue;
            }
            let job = front.queue.bag.jobs().job(next.index).expect("a front has only records");
            let (priority, out) =
                (i64::from(job.priority), next.group.map_or(0, |it| front.out(it)));
            if let Some((offer, assumed)) = front.offers.get(&next.index) {
                let is_sure = priority >= front.horizon && out <= *assumed;
                return Ok(if is_sure {
                    Choice::Sure(Some(offer.clone()))
                } else {
                    Choice::Unsure
                });
            } else if priority <= front.horizon {
                break;
            }
            self.rely_on_count(bag.head(), Want::Exact)?;
            if let Some(group) = next.group {
                let others = self.rely_on_count(bag.at(group), Want::Within(UNDER_ANY_GROUP))?
                    - front.were_out.get(&group).unwrap_or(&0);
                self.view.leave_unwatched(bag.at(group));
                let ceiling = claims.ceilings.get(&group).copied().unwrap_or(i64::MAX);
                if priority <= ceiling && (others > 0 || priority <= front.hidden(group)) {
                    break;
                } else if out + others >= i64::from(job.limit) {
                    front.full.insert(group);
                    continue;
                }
            }
            return self.own_offer(bag.at(next.index)).map(Some).map(Choice::Sure);
        }
        Ok(Choice::Unsure)
    }

    /// Asks for the stored jobs that would come next if the attempt had no ready job of its own.
    fn fetch_front(&self, bag: VarId, claims: &Claims) -> Result<Front, Halt> {
        let run = Run { more: claims.count / 2 - 1, frees_places: claims.frees_places };
        let report =
            self.ask_hiding(bag.head(), About::Next(run), |job| job.stage == Stage::Ready)?;
        let (offers, obscured, were_out, full) = Default::default();
        let (queue, horizon, top) = (QueueView::empty(bag), i64::MIN, i64::MAX);
        let mut front =
            Front { queue, offers, horizon, obscured, top, were_out, full, is_fresh: true };
        for (index, record) in
            self.changes.job_writes(bag).filter(|it| JobKey::of(it.0).has_records())
        {
            let job = Job::of(record);
            front.obscured.extend(job.and_then(place_of).map(|it| (it, claims.ceiling(it))));
            front.queue.write(index, job.map(Job::without_payload));
            self.stored_place(bag.at(index))
                .inspect(|&it| *front.were_out.entry(it).or_default() += 1);
        }
        let mut passed = FxHashMap::<u64, i64>::default();
        for offer in report.offers() {
            let (index, job) = offer.job().ok_or(Error::WrongKind(bag.at(offer.index)))?;
            let mut assumed = job.group_index().map_or(0, |group| front.out(group));
            if let Some(group) = job.group_index().filter(|_| !run.frees_places) {
                assumed += *passed.entry(group).and_modify(|it| *it += 1).or_default();
            }
            let is_obscured = |group: &u64| !run.frees_places || front.obscured.contains_key(group);
            if let Some(group) = job.group_index().filter(is_obscured) {
                front.obscured.insert(group, job.priority.into());
            }
            front.horizon = job.priority.into();
            front.queue.write(index, Some(job.without_payload()));
            front.offers.insert(index, (offer.clone(), assumed));
        }
        if front.obscured.values().any(|&it| it > front.horizon) {
            let report = self.ask_hiding(bag.head(), About::Next(Run::default()), |_| true)?;
            let first = report.offers().first().and_then(Offer::job);
            front.top = first.map_or(i64::MIN, |(_, job)| job.priority.into());
        }
        Ok(front)
    }

    fn own_offer(&self, key: Key) -> Result<Offer, Halt> {
        Ok(Offer {
            index: key.index,
            version: Timestamp::NEVER,
            value: self.read(key)?,
            room: None,
        })
    }

    /// The group in which the stored job at `key` is out. An attempt reads such a job before it writes the record.
    fn stored_place(&self, key: Key) -> Option<u64> {
        Job::of(&self.read_stored(key).ok()?).and_then(place_of)
    }

    fn rely_on_count(&self, key: Key, want: Want) -> Result<i64, Halt> {
        match self.changes.created(key.var) {
            Some(_) => Ok(0),
            None => self.stored_count(key)?.ok_or_else(|| Halt::Ask(vec![(key, want)])),
        }
    }
}
