//! Answering the [questions](tessel_wire::jobs::Question) about a work queue, from a state or an image.
//!
//! A job is stored as a record, as a plain item, as a dead letter, or as the item of a timer. Counts and
//! pages cover all four.

use std::borrow::Cow;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tessel_shapes::{Behaviour, Candidate, Items, TimerClock, Variable};
use tessel_wire::jobs::*;
use tessel_wire::{
    Cell, Content, Delivery, Found, HostId, Schedule, Span, Timestamp, Value, VarId, limits,
};

use crate::ArmedTimers;

/// One work queue, as an attempt would find it after its own writes.
pub struct QueueView<'a> {
    var: VarId,
    stored: &'a Items,
    /// The bag, with the attempt's writes.
    pub bag: Cow<'a, Items>,
    about: About,
    /// The indexes that the attempt has written, and the timestamp at which `bag` places its new jobs.
    own: FxHashSet<u64>,
    version: Timestamp,
}

/// The rest of the queue's host.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    /// Finds a variable.
    pub variable: &'a dyn Fn(VarId) -> Option<Variable>,
    /// The armed timers.
    pub timers: &'a ArmedTimers,
}

impl<'a> QueueView<'a> {
    /// Returns `None` unless `variable` may be a work queue's bag. Any bag or queue can be asked about its items.
    pub fn new(var: VarId, variable: &'a Variable, question: &'a Question) -> Option<Self> {
        let stored = variable.items()?;
        let is_about_items = matches!(question.about, About::Item(_) | About::First(_));
        if !stored.may_have_jobs() && !is_about_items {
            return None;
        }
        let version = stored.head.version.max(stored.jobs().version()).next();
        let (bag, own) = (Cow::Borrowed(stored), FxHashSet::default());
        let mut view = Self { var, stored, bag, about: question.about, own, version };
        question.own.iter().for_each(|(index, record)| view.write(*index, Job::of(record)));
        Some(view)
    }

    fn write(&mut self, index: u64, job: Option<Job>) {
        let (bag, version) = (self.bag.to_mut(), self.version);
        if self.own.is_empty() {
            bag.swap_cell(TALLY, &mut Cell { version, content: Content::Count(0) });
        }
        self.own.insert(index);
        if JobKey::of(index) == JobKey::Item {
            bag.set_item(index, None);
        } else {
            let aged =
                |job| Job { ready_since: self.stored.jobs().ready_since(index, &job), ..job };
            let record = job.map(|job| aged(job).placed_at(version).to_value()).unwrap_or_default();
            // A job that the attempt has made ready has no age.
            let version = Timestamp::LIMIT;
            bag.swap_cell(index, &mut Cell { version, content: Content::Value(record) });
        }
    }

    /// Goes on as if the attempt had claimed this job as one of a `run`.
    pub fn pass(&mut self, offer: &Offer, run: Run) {
        let (index, job) = offer.job().expect("only a job is offered");
        let stage = Stage::waiting(Schedule::Unstarted(Span::Delay, Duration::MAX), true);
        if index != offer.index {
            self.write(offer.index, None);
        }
        self.write(index, (!run.frees_places).then(|| Job { stage, ..job.without_payload() }));
    }

    /// The offer of the stored job at `index`.
    pub fn offer(&self, index: u64) -> Offer {
        let value = match self.stored.cell(index).map(|cell| &cell.content) {
            Some(Content::Value(record)) => record.clone(),
            _ => self.stored.items.get(&index).cloned().unwrap_or_default(),
        };
        let room = self.bag.jobs().job(index).and_then(|job| {
            let group = job.group_index()?;
            let own = self.bag.jobs().out(group) - self.stored.jobs().out(group);
            Some((group, i64::from(job.limit) - 1 - own))
        });
        Offer { index, version: self.stored.version(index), value, room }
    }

    /// Whether the attempt has itself written the job at `index`.
    pub fn is_own(&self, index: u64) -> bool {
        self.own.contains(&index)
    }

    /// A version since which the job at `index` could have been claimed.
    pub fn claimable_since(&self, index: u64) -> Timestamp {
        let group = self.bag.jobs().job(index).and_then(|job| job.group_index());
        self.bag.claimable_since(Candidate { index, group })
    }

    /// The answer, if no other transaction is claiming any job.
    pub fn answer(&self, around: Surroundings) -> Found {
        let report = match self.about {
            About::Next(_) | About::First(_) => match self.bag.candidates(&[]).next() {
                Some(job) if self.is_own(job.index) => Report::Own(job.index),
                Some(job) => Report::Next(vec![self.offer(job.index)]),
                None if self.own.is_empty() => return Found::Count(0),
                None => Report::Nothing,
            },
            About::Item(index) => {
                self.bag.items.get(&index).cloned().map_or(Report::Nothing, Report::Item)
            }
            About::Counts | About::Glance => Report::Counts(self.counts(around)),
            About::Page(state, from, most) => self.page(state, from, most.into(), around),
        };
        Found::Jobs(report.into())
    }

    fn counts(&self, around: Surroundings) -> Counts {
        let (mut counts, dead) = (self.bag.jobs().order().counts(), dead_letters_of(self.var));
        let oldest_item = self.bag.items.get_min().map(|it| Timestamp(it.0));
        counts.ready_since = counts.ready_since.into_iter().chain(oldest_item).min();
        counts.ready += self.bag.items.len() as u64;
        counts.claimable += self.bag.items.len() as u64;
        let [delayed, leased] = around.timers.count_jobs(self.var);
        counts.delayed += delayed;
        counts.leased += leased;
        let letters = (around.variable)(dead);
        counts.dead = letters.as_ref().and_then(Variable::items).map_or(0, |it| it.len() as u64);
        counts
    }

    fn page(&self, state: State, from: Cursor, most: usize, around: Surroundings) -> Report {
        let (jobs, letters) = (self.bag.jobs(), (around.variable)(dead_letters_of(self.var)));
        let record = |(cursor, index)| {
            let job = jobs.job(index).filter(|job| job.stage.state() == state);
            (cursor, job.map(|job| (Listed::At(index), job.to_value())))
        };
        let items = |(&index, item): (&u64, &Value)| {
            let listed = match jobs.order().dead().get(&index).filter(|_| state == State::Dead) {
                Some(&at) => {
                    let job = jobs.job(at).expect("the order follows the records");
                    (Listed::At(at), job.with_payload_of(Job::new(item)))
                }
                None if state == State::Ready => (Listed::At(index), Job::of_item(index, item)),
                None => (Listed::Letter(index), Job::of_letter(index, item)),
            };
            (Cursor::Item(index), Some((listed.0, listed.1.to_value())))
        };
        let first_item = match from {
            Cursor::Start => 0,
            Cursor::Item(index) => index,
            _ => u64::MAX,
        };
        match state {
            State::Ready => {
                let plain = self.bag.items.range(first_item..).map(items);
                page_of(plain.chain(jobs.order().ready_from(from).map(record)), most)
            }
            State::Dead => {
                let letters = letters.as_ref().and_then(Variable::items).into_iter();
                page_of(letters.flat_map(|it| it.items.range(first_item..)).map(items), most)
            }
            State::Delayed => {
                let earliest = VarId::root(HostId(0));
                let first_timer =
                    from.max(Cursor::Timer(0, from.position().0, Timestamp::NEVER, earliest));
                let records = jobs.order().delayed_from(from).map(record);
                page_of(merge(records, self.timers_from(state, first_timer, around)), most)
            }
            State::Leased => {
                let clocks = [TimerClock::Leases, TimerClock::Unassigned].into_iter();
                let due = clocks.flat_map(|clock| jobs.order().due_from(clock, from));
                page_of(due.map(record).chain(self.timers_from(state, from, around)), most)
            }
            State::Ended => Report::Page(Vec::new(), None),
        }
    }

    /// The jobs that timers hold for the bag or for the dead letters, soonest first. The place of each is
    /// the version at which its timer was armed.
    fn timers_from(
        &self,
        state: State,
        from: Cursor,
        around: Surroundings,
    ) -> impl Iterator<Item = Entry> {
        let job_at = move |cursor| {
            let Cursor::Timer(_, _, armed, timer) = cursor else { return None };
            let delivery = Delivery::of((around.variable)(timer)?.timer()?)?;
            let job = Job { place: (armed, 0), ..Job::of_delivery(self.var, &delivery)? };
            (job.stage.state() == state).then(|| (Listed::Timer(timer), job.to_value()))
        };
        let [for_bag, for_letters] = [self.var, dead_letters_of(self.var)]
            .map(|target| around.timers.listed_from(target, from).map(move |at| (at, job_at(at))));
        merge(for_bag, for_letters)
    }
}

/// A place in a listing, and the job there if that is in the state that is wanted.
type Entry = (Cursor, Option<(Listed, Value)>);

/// Merges two listings that are each soonest first.
fn merge(
    first: impl Iterator<Item = Entry>,
    second: impl Iterator<Item = Entry>,
) -> impl Iterator<Item = Entry> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || {
        let is_sooner =
            |it: &Entry| second.peek().is_none_or(|other| it.0.position() < other.0.position());
        first.next_if(is_sooner).or_else(|| second.next())
    })
}

fn page_of(entries: impl Iterator<Item = Entry>, most: usize) -> Report {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for (passed, (cursor, job)) in entries.enumerate() {
        if page.len() >= most.max(1) || passed == PAGE_JOBS || bytes >= limits::VALUE_BYTES {
            return Report::Page(page, Some(cursor));
        }
        page.extend(job.inspect(|(_, record)| bytes += record.weight()));
    }
    Report::Page(page, None)
}
