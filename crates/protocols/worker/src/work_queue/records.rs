//! How an attempt reads and writes the records of jobs.
//!
//! Its writes are changes of cells like any others, so branches can undo them. A write to a lease's key is
//! an [`Ending`] that the host is to apply, which saves reading the job. Before the attempt looks at a queue
//! in any way, it **settles** those endings by reading their jobs and writing the records itself. Each
//! question then carries the attempt's records, so the body always sees its own writes.

use tessel_state::{ArmedTimers, QueueView, Surroundings, Variable};
use tessel_wire::deferred::Returned;
use tessel_wire::jobs::*;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{
    Bounds, Format, Found, Key, ReadCondition, Timestamp, Value, VarId, WallTime, Want,
};

use super::runs::{Claims, Next};
use crate::attempt::{Attempt, Halt, each};
use crate::changes::Change;
use crate::small_map::SmallMap;
use crate::{Error, Items, Stop, Tx, Worker, rules};

/// The counts that a lease's key has while the lease is held.
pub const HELD: Bounds = Bounds { min: 1, ..Bounds::ANY };

/// What an attempt keeps about work queues, besides its writes. No branch undoes any of it.
#[derive(Default)]
pub struct JobUse {
    /// The bags whose records it may have read.
    pub(super) seen: SmallMap<VarId, ()>,
    /// The time from which its pages count the delays that it has yet to start.
    pub(super) listed_at: Option<WallTime>,
    /// The job of each lease that it has granted.
    granted: SmallMap<Key, u64>,
    /// The run of claims that is under way in each bag. Any write there to a job but the last one or a new one ends it.
    pub(super) runs: SmallMap<VarId, Claims>,
    /// The leases that it presumes to be held, and that must be checked before the body is told anything.
    pub presumed: Vec<Key>,
    /// The commit's conditions that each group which it has claimed from has room. A job that the attempt has
    /// also ended leaves no other sign of having been out.
    pub rooms: Vec<ReadCondition>,
}

impl JobUse {
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self { seen, listed_at, granted, runs, presumed, rooms } = self;
        let are_maps_empty = seen.is_empty() & granted.is_empty() & runs.is_empty();
        if !(are_maps_empty & listed_at.is_none() & presumed.is_empty() & rooms.is_empty()) {
            crate::rarely(|| *self = Self::default());
        }
    }

    /// Whether the body has learnt anything of a job, or has gone on as if it had.
    pub fn has_asked(&self) -> bool {
        !self.seen.is_empty() || !self.presumed.is_empty()
    }
}

impl Attempt {
    /// Replaces the presumption that leases are held with their hosts' word.
    #[cold]
    pub(crate) fn check_leases(&mut self) -> Result<(), Halt> {
        if rules::PresumedLeasesAreChecked.kept() {
            each(&self.job_use.presumed, |lease| self.check_presumed(lease)).map_err(|halt| {
                if let Halt::Stop(_) = halt { Halt::Stop(Stop::Conflict) } else { halt }
            })?;
            for lease in self.job_use.presumed.drain(..) {
                self.presumed.remove(&lease);
            }
        }
        Ok(())
    }

    pub(crate) fn store_job(&mut self, key: Key, job: Option<Job>) {
        if self.job_use.runs.get(&key.var).is_some_and(|run| run.last != key) {
            self.job_use.runs.remove(&key.var);
        }
        self.changes.change_job(key, job.map(Job::to_value).unwrap_or_default());
    }

    /// Stores a job behind all those that are there.
    pub(super) fn add_job(&mut self, key: Key, job: Job) {
        self.add_job_as_of(self.changes.moment(), key, job);
    }

    fn add_job_as_of(&mut self, moment: u32, key: Key, job: Job) {
        self.job_use.runs.get_mut(&key.var).into_iter().for_each(|it| it.give_way_to(job.priority));
        self.changes.order_job(key, moment);
        self.changes.change_job(key, Job { place: (Timestamp::NEVER, moment), ..job }.to_value());
    }

    /// Stores what a step at `moment` has left of the job `old`. If that has no place, it goes to the back.
    pub(super) fn step_job(&mut self, moment: u32, key: Key, old: &Job, mut new: Option<Job>) {
        if let Some(job) = new.as_mut().filter(|it| it.stage.state() != State::Ended) {
            let has_no_place = job.place == Default::default();
            if has_no_place {
                job.place.1 = moment;
            }
            if has_no_place || (job.stage != old.stage && job.stage.state() == State::Dead) {
                self.changes.order_job(key, moment);
            }
        }
        self.store_job(key, new);
    }

    /// Applies an ending that the body chose at `moment` to a [leased job](Self::leased_job).
    pub(super) fn apply_ending(
        &mut self,
        moment: u32,
        (key, record): (Key, Value),
        ending: Ending,
    ) {
        let old = Job::of(&record).expect("a leased job has a record");
        self.step_job(moment, key, &old, old.after(ending));
    }

    /// The key and the record of the job that `lease` is on, unless an ending of it is yet to be settled.
    pub(super) fn leased_job(&self, lease: Key) -> Result<Option<(Key, Value)>, Halt> {
        let index = match self.job_use.granted.get(&lease) {
            Some(&index) => index,
            None => match self.stored_count(lease)? {
                Some(0) => return Ok(None),
                Some(index) => index.cast_unsigned(),
                None => return Err(Halt::Ask(vec![(lease, Want::Exact)])),
            },
        };
        let (key, record) = (lease.var.at(index), self.read(lease.var.at(index))?);
        let is_held = Job::of(&record).is_some_and(|job| job.stage.lease() == Some(lease.index));
        Ok(is_held.then_some((key, record)))
    }

    /// See the [module](self).
    pub(super) fn settle_endings(&mut self, bag: VarId) -> Result<(), Halt> {
        self.changes.deferred.note_use(bag.head());
        let endings = self.changes.sets_from(bag.at(JobKey::Lease.at(0)));
        let (leases, endings): (Vec<_>, Vec<_>) =
            endings.filter(|it| it.1.weight() > 0).map(|it| (bag.at(it.0), it.1.clone())).unzip();
        let jobs = each(&leases, |lease| self.leased_job(lease))?;
        for ((lease, ending), job) in leases.into_iter().zip(endings).zip(jobs) {
            let (job, ending) = job.zip(Ending::of(&ending)).ok_or(Halt::Stop(Stop::Conflict))?;
            self.apply_ending(self.changes.moment_of(lease), job, ending);
            self.store_job(lease, None);
        }
        self.job_use.seen.insert(bag, ());
        Ok(())
    }

    /// The answer to a question about the bag or the dead letters that `key` belongs to.
    pub(super) fn ask_about(&self, key: Key, about: About) -> Result<Report, Halt> {
        let bare = |record| Job::of(record).map(|job| job.without_payload().to_value());
        let first = if let About::Item(index) = about { index } else { 0 };
        let last = if let About::Item(index) = about { index } else { JobKey::Lease.at(0) - 1 };
        let own = self.changes.sets_from(key.var.at(first)).take_while(|it| it.0 <= last);
        let own = own.map(|(index, record)| (index, bare(record).unwrap_or_default())).collect();
        let question = Question { about, own: self.changes.in_order_of_claims(key.var, own) };
        if let Some(shape) = self.changes.created(key.var) {
            let new = Variable::new(shape.clone(), Timestamp::NEVER);
            let around = Surroundings { variable: &|_| None, timers: &ArmedTimers::default() };
            return match QueueView::new(key.var, &new, &question).map(|it| it.answer(around)) {
                Some(Found::Jobs(report)) => Ok(*report),
                Some(_) => Ok(Report::Nothing),
                None => Err(Error::WrongKind(key).into()),
            };
        }
        let is_empty = self.stored_count(key)? == Some(0);
        let mut reports = self.view.known(key).into_iter().flat_map(|it| it.reports.iter().rev());
        match reports.find(|(asked, _)| **asked == question) {
            Some((_, report)) => Ok(Report::clone(report)),
            None if is_empty && matches!(about, About::Next(_)) && question.own.is_empty() => {
                Ok(Report::Nothing)
            }
            None => Err(Halt::Ask(vec![(key, Want::Jobs(question.into()))])),
        }
    }

    fn next_claim(&mut self, bag: VarId) -> Next {
        if let Some(run) = self.job_use.runs.get_mut(&bag)
            && let Some(Change::Set(last)) = self.changes.cell(run.last)
        {
            return run.next(Job::of(last));
        }
        // If there was a run, a branch has undone its last claim.
        self.job_use.runs.remove(&bag);
        Next::Ask(Run::default())
    }

    pub(super) fn claim_job(
        &mut self,
        bag: VarId,
        terms: LeaseTerms,
    ) -> Result<Option<Returned>, Halt> {
        self.settle_endings(bag)?;
        let mut offers = match self.next_claim(bag) {
            Next::Spare(offer) => vec![offer],
            Next::Ask(run) => match self.ask_about(bag.head(), About::Next(run))? {
                Report::Next(offers) => offers,
                Report::Own(index) => {
                    let value = self.read(bag.at(index))?;
                    vec![Offer { index, version: Timestamp::NEVER, value, room: None }]
                }
                _ => Vec::new(),
            },
        }
        .into_iter();
        let Some(offer) = offers.next() else { return Ok(None) };
        let (index, job) = offer.job().ok_or(Error::WrongKind(bag.at(offer.index)))?;
        let within =
            |(group, max)| ReadCondition::Within(bag.at(group), Bounds { max, ..Bounds::ANY });
        self.job_use.rooms.extend(offer.room.map(within));
        if index != offer.index {
            self.changes.change_job(bag.at(offer.index), Value::default());
        }
        let key = bag.at(index);
        self.job_use.runs.entry(bag).or_insert_with(|| Claims::new(key)).add(key, &job, offers);
        let (record, claim) = job.claim(key, terms);
        self.changes.claim_job(key, record, terms.lease);
        self.job_use.granted.insert(bag.at(terms.lease), key.index);
        Ok(Some(claim))
    }
}

impl Worker {
    /// Whether the cluster's format is at least `format`.
    pub async fn has_format(&self, format: Format) -> Result<bool, Error> {
        let is_known = || self.session().format >= Some(format);
        if !is_known()
            && let Response::Map(map) = Box::pin(self.request(Request::Map)).await?
        {
            let known = &mut self.session().format;
            *known = Some(map.formats.in_use).max(*known);
        }
        Ok(is_known())
    }
}

impl Tx {
    /// The first of `count` numbers in a row, for new jobs or leases.
    pub(super) fn draw_job_numbers(&self, count: u64) -> u64 {
        self.worker().session().names.job_numbers(count)
    }

    /// Turns the plain items that the attempt has put in `bag` into records.
    pub(super) fn record_own_puts(&self, bag: VarId) -> Result<(), Stop> {
        self.record_own_items(bag, Items::Bag(bag))
    }

    /// The same for `items`, which are that bag or its dead letters.
    pub(super) fn record_own_items(&self, bag: VarId, items: Items) -> Result<(), Stop> {
        self.alone(|| {
            let puts =
                self.with(|state| Ok(state.attempt.changes.traffic(items).kept().to_vec()))?;
            if puts.is_empty() {
                return Ok(());
            }
            let numbers = self.draw_job_numbers(puts.len() as u64)..;
            self.with(|state| {
                let attempt = &mut state.attempt;
                let moments = Vec::from_iter(attempt.changes.moments_of_puts(items));
                for ((item, number), moment) in puts.iter().zip(numbers).zip(moments) {
                    let job = match items {
                        Items::Bag(_) => Job::of_item(0, item),
                        Items::Queue(_) => Job::of_letter(0, item),
                    };
                    attempt.changes.take_own(items);
                    attempt.add_job_as_of(moment, bag.at(JobKey::Generated.at(number)), job);
                }
                Ok(())
            })
        })
    }
}
