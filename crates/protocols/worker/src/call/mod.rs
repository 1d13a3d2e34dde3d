//! The retry loop, which runs one attempt after another until one commits or is confirmed.
//!
//! - No result reaches the caller unless the state it came from is confirmed or committed, or is a [cut](slow).
//!   Nor does any error that a state can cause.
//! - An attempt that saw a speculative value, or presumed a count, is never confirmed or parked. It commits
//!   or runs again, [even after an error](unchecked).
//! - However a call ends, it leaves no request, lock or reservation behind.

mod commit;
mod compare;
mod copies;
mod deferring;
mod escaped;
mod park;
mod passed_over;
mod protect;
mod ranges;
mod slow;
mod unchecked;

use std::cell::Cell;
use std::future::poll_fn;
use std::hint::cold_path;
use std::mem;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::{Pin, pin};
use std::task::Poll;

use futures_util::FutureExt;
use smallvec::SmallVec;
use tessel_wire::calls::Phase;
use tessel_wire::worker::{Reason, Request};
use tessel_wire::{Answer, Key, Timestamp, VarId};

pub(crate) use self::commit::Parts;
use self::slow::Cuts;
pub use self::slow::Stopwatch;
use self::unchecked::Unchecked;
use super::aside::{boxed, rarely};
use super::attempt::Attempt;
use super::copied::Stamps;
use super::fetch::Asks;
use super::layouts::LayoutUse;
use super::locks::Locks;
use super::meter::{Laps, Meter};
use super::pending::Pending;
use super::prefetch::Prefetch;
use super::session::{Owner, Session};
use super::snapshot::Source;
use super::tx::State;
use super::view::View;
use super::{Error, Failure, InDoubt, Kind, Stop, Tx, Worker};
use crate::rules;

/// From this attempt on a call defers nothing, so that its locks cover all that it uses.
const IN_PLACE_FROM: u32 = 4;
/// An attempt that relies on this many keys costs too much to repeat in the hope that only a copy had changed.
const WIDE_KEYS: usize = 8;

/// The result of a call to [`Worker::atomically`].
#[derive(Debug)]
pub struct Outcome<T, E> {
    /// The result of its last attempt.
    pub result: Result<T, Failure<E>>,
    /// How many times the body was started.
    pub attempts: u32,
    /// The commit's timestamp, if it wrote anything.
    pub timestamp: Option<Timestamp>,
    /// See [`Call::is_standing`].
    pub was_standing: bool,
    /// If it is in doubt, the results that its commit would give, of operations that ran in place.
    pub own_results: Vec<crate::Later>,
    /// Its commit's record, if that keeps the variables in its results.
    pub record: Option<crate::Record>,
}

/// What follows an attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finish {
    /// The body's result is final, whether it is a value or an error.
    Done,
    /// Begin another attempt.
    Rerun,
    /// The worker was closed while the commit's outcome was unknown, or that outcome has been
    /// forgotten because the worker was declared gone.
    InDoubt(InDoubt),
}

/// One transaction that the caller drives by hand. Call [`begin`](Self::begin), run the body, call
/// [`finish`](Self::finish), and repeat until it is done.
pub struct Call {
    worker: Worker,
    kind: Kind,
    reason: Reason,
    /// Whether it has waited for its credit, which it does only once.
    has_credit: bool,
    /// The name under which it may have a credit reserved.
    owner: Option<Owner>,
    attempts: u32,
    /// How many of its commits were refused for their registrations.
    revocations: u32,
    timestamp: Option<Timestamp>,
    /// The attempt that has begun. It owns the call's locks while it runs.
    tx: Option<Tx>,
    locks: Option<Locks>,
    /// While the call is parked, the locks of its rerun, for which the gateway may reserve an item.
    next: Option<Locks>,
    prefetch: Prefetch,
    cuts: Cuts,
    stamps: Stamps,
    /// Whether the last attempt's body retried.
    retried: bool,
    /// Whether a connection ended while the last attempt's commit was pending.
    was_interrupted: bool,
    /// Whether the next attempt is to defer nothing.
    runs_in_place: bool,
    /// Whether the next attempt is to leave nothing [`unchecked`].
    assumes_nothing: bool,
    /// Whether its attempts are to use no remembered [layout](crate::layouts).
    reads_layouts: bool,
    /// See [`Attempt::is_frugal`].
    is_frugal: bool,
    /// What the attempt that is being finished has left unchecked.
    unchecked: Unchecked,
    /// See [`Outcome::own_results`].
    own_results: Vec<crate::Later>,
    /// See [`Outcome::record`].
    record: Option<crate::Record>,
    /// Whether this attempt's deferred steps have been run in place, after a host would not run them.
    has_stood: bool,
    /// The call's priority, from when a host refuses its deferred steps. See [`Self::become_urgent`].
    urgent: Option<tessel_wire::Priority>,
    /// How many of its attempts' deferred operations have lost, however often it has been woken since.
    deferrals_lost: u8,
    /// Whether the commit that was last sent has a take.
    stands: bool,
    /// The prefetched answers that came with the wakeup.
    handed: Option<(Asks, Vec<Answer>)>,
    /// The pending commit is kept here, so that it outlives a `finish` future that is dropped.
    commit: Option<Pending>,
    /// The commit whose refusal proves nothing yet.
    doubt: Option<Box<InDoubt>>,
    /// The variables whose handles may have [escaped] from its attempts.
    escaped: SmallVec<[VarId; 2]>,
    laps: Laps,
}

impl Worker {
    /// Runs `body` as a transaction, as many times as it takes or until `cancel` is ready.
    pub async fn atomically<T, E>(
        &self,
        body: impl AsyncFnOnce(&Tx) -> Result<T, E> + Clone,
        cancel: impl Future<Output = ()>,
    ) -> Outcome<T, E> {
        let mut meter = self.meter(std::any::type_name_of_val(&body));
        self.atomically_as(Kind::of(&body), &mut meter, body, cancel).await
    }

    /// As [`Self::atomically`], but the call waits for credit as one of this `kind`, and runs on this `meter`.
    pub async fn atomically_as<T, E>(
        &self,
        kind: Kind,
        meter: &mut Meter<'_>,
        body: impl AsyncFnOnce(&Tx) -> Result<T, E> + Clone,
        cancel: impl Future<Output = ()>,
    ) -> Outcome<T, E> {
        let mut cancel = pin!(cancel);
        // A backlog of millions may wait here, so the state of a running call is allocated only
        // later. Touching that much new memory would take the CPU that the running calls need.
        let owner = match until(cancel.as_mut(), pin!(self.await_credit(kind))).await {
            Ok(owner) => owner,
            Err(error) => {
                cold_path();
                return Outcome {
                    result: Err(error.into()),
                    attempts: 0,
                    timestamp: None,
                    was_standing: false,
                    own_results: Vec::new(),
                    record: None,
                };
            }
        };
        boxed(move || async move {
            let mut call = self.call(kind);
            (call.has_credit, call.owner, call.laps) = (true, owner, meter.begin_run());
            let mut running = scopeguard::guard((&mut call, false), |(call, has_succeeded)| {
                call.time_body();
                meter.end_run(&mut call.laps, has_succeeded);
            });
            let result = running.0.run(body, cancel).await;
            running.1 = result.is_ok();
            drop(running);
            let (attempts, timestamp, was_standing) =
                (call.attempts, call.timestamp, call.is_standing());
            let (own_results, record) = (mem::take(&mut call.own_results), call.record.take());
            let result = match result {
                Err(Failure::Error(Error::Timeout)) => {
                    cold_path();
                    Err(call.give_up().map_or(Error::Timeout.into(), Failure::InDoubt))
                }
                result => result,
            };
            Outcome { result, attempts, timestamp, was_standing, own_results, record }
        })
        .await
    }

    /// Starts a transaction that the caller drives by hand.
    pub fn call(&self, kind: Kind) -> Call {
        Call {
            worker: self.clone(),
            kind,
            reason: Reason::First,
            has_credit: false,
            owner: None,
            attempts: 0,
            revocations: 0,
            timestamp: None,
            tx: None,
            locks: None,
            next: None,
            handed: None,
            prefetch: Prefetch::default(),
            cuts: Cuts::default(),
            stamps: Stamps::new(),
            retried: false,
            was_interrupted: false,
            runs_in_place: false,
            assumes_nothing: false,
            reads_layouts: false,
            is_frugal: false,
            unchecked: Unchecked::default(),
            own_results: Vec::new(),
            record: None,
            has_stood: false,
            urgent: None,
            deferrals_lost: 0,
            stands: false,
            commit: None,
            doubt: None,
            escaped: SmallVec::new(),
            laps: Laps::default(),
        }
    }
}

impl Call {
    /// How many attempts have begun.
    pub fn attempts(&self) -> u32 {
        self.attempts
    }

    /// Whether its commit has a take, which may have found no item. Giving up withdraws the take, so a
    /// prompt [`Worker::resolve`] will nearly always find that it was not applied.
    pub fn is_standing(&self) -> bool {
        self.stands && self.commit.is_some()
    }

    /// Begins an attempt.
    pub async fn begin(&mut self) -> Result<Tx, Error> {
        assert!(self.tx.is_none() && self.commit.is_none(), "the last attempt has not finished");
        if self.kind != ranges::ERRAND {
            refuse_nesting()?;
        }
        let home = self.worker.ready().await?.home;
        if !self.has_credit {
            cold_path();
            self.owner = self.worker.await_credit(self.kind).await;
            self.has_credit = true;
        }
        let reader = match &self.cuts {
            Cuts::Planned(scope) => Box::pin(self.open_cut(*scope.clone())).await,
            _ => None,
        };
        let locks = self.locks.take().unwrap_or_else(|| self.draw_priority());
        let owner = Owner::Running(locks.priority);
        if !self.escaped.is_empty() {
            self.sift_escaped();
        }
        let mut expected = self.worker.update(|session, now| {
            self.owner.replace(owner).inspect(|&old| session.credits.pass_on(old, owner, now));
            session.patterns.of(self.kind)
        });
        expected.is_read_only &= self.attempts == 0;
        expected.reads_afresh |= self.attempts > 0;
        let may_assume = !mem::take(&mut self.assumes_nothing);
        let expected = (locks.attempt == 1 && may_assume).then_some(expected);
        let may_defer = !mem::take(&mut self.runs_in_place) && locks.attempt < IN_PLACE_FROM;
        self.has_stood = false;
        let was_urgent = self.urgent.is_some();
        if may_defer {
            self.end_urgency();
        }
        self.laps.enter(Phase::Body, self.worker.0.driver.now());
        let tx = Tx::new(self.worker.clone(), self.reason, home, locks, expected, may_defer);
        let tx = self.tx.insert(tx);
        if let Some(reader) = reader {
            cold_path();
            tx.read_from(Source::Rerun(reader));
        } else if self.attempts > 0 {
            cold_path();
            if let Cuts::RuledOut = self.cuts {
                _ = tx.with(|state| Ok(state.stopwatch.began.take()));
            }
            _ = tx.with(|state| {
                state.may_assume &= may_assume;
                if self.reads_layouts {
                    state.attempt.layouts = LayoutUse::Read;
                }
                state.attempt.is_frugal = self.is_frugal;
                Ok(mem::replace(&mut state.last_stamps, mem::take(&mut self.stamps)))
            });
            // A failed prefetch is ignored. If the body still needs those keys, it will ask for
            // them itself.
            let _ = match (self.handed.take(), mem::take(&mut self.prefetch)) {
                (Some((asks, answers)), _) => tx.hand_over(asks, answers),
                // A body that retried or wants an item must be rerun in time, however long its locks take.
                (None, prefetch) if self.retried || was_urgent || prefetch.may_queue_up() => {
                    tx.prefetch_at_first_read(prefetch)
                }
                (None, prefetch) => Box::pin(tx.prefetch(prefetch)).await,
            };
            tx.resume(0);
        }
        self.attempts += 1;
        self.laps.attempts += 1;
        Ok(tx.clone())
    }

    /// If a body has been running, divides its time between itself and the reads that it waited for.
    #[inline(always)]
    fn time_body(&mut self) {
        let Some(tx) = self.tx.as_ref().filter(|_| self.laps.phase == Phase::Body) else { return };
        let (waited, has_locks) = tx.inspect(|it| (it.stopwatch.waited, it.locks.attempt > 1));
        let phase = if has_locks { Phase::Locks } else { Phase::Reads };
        self.laps.end_body(waited, phase, self.worker.0.driver.now());
    }

    async fn conclude(&mut self, succeeded: bool) -> Result<Finish, Error> {
        let tx = self.tx.as_ref().expect("an attempt has begun");
        if succeeded {
            tx.require_finished_operations();
        }
        let has_guess = !self.unchecked.guessed().is_empty();
        if has_guess && !(succeeded && tx.will_commit()) {
            cold_path();
            if let Err(Stop::Error(error)) = boxed(|| tx.learn(Vec::new())).await {
                return Err(error);
            }
        }
        if tx.has_used_copied() {
            cold_path();
            self.stamps = tx.stamps_for_rerun();
            boxed(|| tx.finish_copied(succeeded)).await?;
        }
        if succeeded && self.attempts > 1 && tx.stopped().is_none() {
            cold_path();
            if let Err(Stop::Error(error)) = boxed(|| tx.take_locks()).await {
                return Err(error);
            }
        }
        if succeeded
            && tx.with(|it| Ok(it.noted.is_none() && !it.attempt.changes.deferred.steps.is_empty()))
                == Ok(true)
            && let Some(finish) = boxed(|| self.finish_deferred()).await?
        {
            return Ok(finish);
        }
        let tx = self.tx.take().expect("as above");
        let mut state = self.end_attempt(tx);
        self.locks = Some(state.take_locks());
        let State {
            ref mut attempt,
            ref noted,
            ref mut asked,
            first_pop,
            ref source,
            ref copied,
            stopwatch,
            ..
        } = *state;
        self.laps.explain_loss(attempt);
        if let Source::Rerun(reader) = source {
            cold_path();
            return Box::pin(self.finish_on_cut(reader, attempt, noted.clone())).await;
        }
        mem::swap(&mut self.prefetch, asked);
        self.retried = matches!(noted, Some(Stop::Retry));
        self.reads_layouts |= attempt.layouts == LayoutUse::Misled;
        let may_pop_again = self.learn_from(attempt, first_pop, succeeded && noted.is_none());
        let presumed = attempt.has_presumed();
        let was_slow_reader = self.was_slow_reader(attempt, stopwatch);
        let finish = match noted {
            Some(Stop::Error(error)) => {
                boxed(|| self.confirm_error(attempt, error.clone())).await?
            }
            _ if !attempt.changes.deferred.steps.is_empty() => return Ok(self.rerun_in_place()),
            // Only a commit checks a presumed deduction. An attempt that would end in any other way
            // reruns without presuming.
            _ if presumed && (noted.is_some() || !succeeded) => Finish::Rerun,
            Some(Stop::Retry) if !attempt.view.has_speculative_value() => {
                cold_path();
                (self.cuts, self.reads_layouts) = (Cuts::Possible, false);
                self.laps.enter(Phase::Parked, self.worker.0.driver.now());
                match boxed(|| self.await_rerun(attempt)).await {
                    Ok(finish) => return Ok(finish),
                    Err(error) => boxed(|| self.confirm_error(attempt, error)).await?,
                }
            }
            Some(Stop::Retry | Stop::Conflict) => Finish::Rerun,
            None if succeeded => self.commit(attempt).await?,
            None if rules::ErrorIsConfirmed.kept() => Box::pin(self.confirm(attempt)).await?,
            None => Finish::Done,
        };
        if finish == Finish::Rerun && self.worker.has_learnt_since(&attempt.forwards) {
            cold_path();
            self.start_afresh();
            (self.reason, self.prefetch) = (Reason::Conflict, Prefetch::default());
        } else if finish == Finish::Rerun {
            cold_path();
            if !self.was_interrupted {
                self.laps.note_loss(attempt, &self.worker);
            }
            self.consider_cut(attempt, was_slow_reader);
            self.locks().note_copies(copied);
            self.plan_rerun(attempt, noted.is_none(), may_pop_again);
            self.runs_in_place = !attempt.may_defer || self.urgent.is_some();
        } else if finish == Finish::Done {
            self.on_done(attempt, succeeded);
            // The next attempt on this thread gets the buffers.
            mem::swap(&mut self.prefetch, asked);
        }
        Ok(finish)
    }

    /// Makes final the holds of an attempt that has committed or been confirmed. If its body `succeeded`,
    /// its results become final too.
    #[inline(always)]
    fn on_done(&mut self, attempt: &Attempt, succeeded: bool) {
        if attempt.is_holding() {
            cold_path();
            self.worker.session().holds.confirm(attempt.obtained());
            if self.attempts == 1 {
                self.escaped.clear();
            }
        }
        for later in attempt.results.iter().filter(|_| succeeded) {
            rarely(|| {
                later.provisional().into_iter().for_each(|it| self.worker.deliver(later, it, false))
            });
        }
        if let Some(timestamp) = self.timestamp {
            self.laps.note_commit(attempt, &self.worker);
            self.worker.remember(attempt, timestamp, self.reason == Reason::Conflict);
        }
    }

    /// Ends the call at its deadline. Unless this returns an `InDoubt`, nothing is ever applied.
    pub fn give_up(mut self) -> Option<InDoubt> {
        self.doubt.take().map(|doubt| *doubt).or_else(|| self.commit.take()?.give_up())
    }

    async fn run<T, E>(
        &mut self,
        body: impl AsyncFnOnce(&Tx) -> Result<T, E> + Clone,
        mut cancel: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<T, Failure<E>> {
        loop {
            let tx = until(cancel.as_mut(), pin!(self.begin())).await??;
            let result = {
                let body = body.clone();
                let mut body = pin!(as_body(|| body(&tx)));
                let body = poll_fn(|cx| as_body(|| body.as_mut().poll(cx)));
                match until(cancel.as_mut(), pin!(AssertUnwindSafe(body).catch_unwind())).await? {
                    Err(panic) if tx.unchecked().is_empty() => resume_unwind(panic),
                    result => result,
                }
            };
            // A body that overran its deadline can still be stopped before its commit is sent.
            if poll_fn(|cx| Poll::Ready(cancel.as_mut().poll(cx).is_ready())).await {
                cold_path();
                return Err(Error::Timeout.into());
            }
            let succeeded = matches!(result, Ok(Ok(_)));
            match until(cancel.as_mut(), pin!(self.finish(succeeded))).await?? {
                Finish::Done => {
                    return result.unwrap_or_else(|it| resume_unwind(it)).map_err(Failure::Body);
                }
                Finish::InDoubt(doubt) => return Err(Failure::InDoubt(doubt)),
                Finish::Rerun => {}
            }
        }
    }

    #[cold]
    fn plan_rerun(&mut self, attempt: &Attempt, saw_the_end: bool, may_pop_again: bool) {
        self.reason = Reason::Conflict;
        if (mem::take(&mut self.was_interrupted) && self.locks().try_again_after_interruption())
            || (may_pop_again && self.locks().try_pop_again())
        {
            self.prefetch = Prefetch::default();
            return;
        }
        let view = &attempt.view;
        let only_reads =
            attempt.changes.is_empty() && self.worker.session().patterns.of(self.kind).only_reads;
        if only_reads && view.hosts().count() == 1 && self.locks().try_reading_again() {
            return;
        }
        // An attempt that presumed a deduction probably met no conflicting call, and locks would
        // only hold up a busy count. One that assumed a copied variable may have lost to its writer.
        let is_wide =
            saw_the_end && view.condition_count() >= WIDE_KEYS && rules::WideCallsLockAtOnce.kept();
        let blames_copy = !self.stamps.is_empty() && attempt.may_presume && !is_wide;
        if !attempt.has_presumed() && !blames_copy {
            let changes: Vec<_> = attempt.changes.accesses().collect();
            // Little is known of an attempt that was cut short, so what it has written gets one try at a batch.
            let is_likely =
                if saw_the_end { !changes.is_empty() } else { self.locks().attempt == 1 };
            self.prefetch.may_batch = is_likely && !attempt.changes.has_refs();
            if saw_the_end && self.locks().attempt > 1 {
                self.prefetch.lock_shortfalls(&attempt.view);
            }
            self.locks().advance(&changes, saw_the_end);
            attempt.trees.iter().for_each(|notes| self.locks().note_pages(&notes.glimpsed));
            self.worker.session().credits.note_conflict(self.kind);
            self.prefetch.changes = changes;
        }
    }

    fn draw_priority(&self) -> Locks {
        Locks::new(self.worker.drive(|session, now| session.names.priority(now)))
    }

    /// Tells the session what to expect of the calls that follow this one. Returns whether the
    /// attempt was a take that [may try again](Locks::try_pop_again) without locks.
    #[inline(always)]
    fn learn_from(&self, attempt: &Attempt, first_pop: Option<Key>, ran_to_end: bool) -> bool {
        let (view, session) = (&attempt.view, &mut *self.worker.session());
        let mut pattern = session.patterns.of(self.kind);
        pattern.reads_afresh = ran_to_end && attempt.changes.is_empty();
        if ran_to_end {
            pattern.only_reads = pattern.reads_afresh;
        }
        pattern.is_read_only =
            pattern.reads_afresh && view.is_one_answer() && !attempt.is_holding();
        if self.attempts == 1 {
            pattern.joins_reads = view.last_joined_round > 0;
        }
        // A consumer that has found nothing to take has not shown what it does with an item.
        let has_popped =
            first_pop.is_some_and(|head| !view.known(head).is_some_and(|known| known.had_no_item));
        if has_popped {
            pattern.pops_alone = !ran_to_end || !view.is_one_round() || attempt.changes.has_refs();
        }
        session.patterns.learn(self.kind, pattern);
        let has_taken = !self.prefetch.takes().is_empty();
        let has_crossed_hosts = has_taken && self.learn_takes(view, session);
        (has_popped && !pattern.pops_alone) || has_crossed_hosts
    }

    /// Returns whether the attempt took from more than one host.
    #[cold]
    fn learn_takes(&self, view: &View, session: &mut Session) -> bool {
        let was_empty = |key: &Key| view.known(*key).is_some_and(|known| known.had_no_item);
        for (&first, rest) in self.prefetch.runs().filter_map(<[Key]>::split_first) {
            // A body that has found an item has not shown what else it would have tried.
            let is_cut_short =
                !rest.iter().all(was_empty) && session.take_history.after(first).starts_with(rest);
            if was_empty(&first) && !is_cut_short {
                session.take_history.learn(first, rest);
            }
        }
        self.prefetch.runs().count() > 1
    }

    fn locks(&mut self) -> &mut Locks {
        self.locks.as_mut().expect("the attempt has handed back its locks")
    }
}

impl Drop for Call {
    #[inline]
    fn drop(&mut self) {
        // A commit that has succeeded leaves nothing behind, not even a reserved credit.
        let is_under_way = self.tx.is_some() | self.commit.is_some() | !self.unchecked.is_empty();
        let may_hold = self.locks.is_some() | self.next.is_some() | self.urgent.is_some();
        if self.timestamp.is_none() | is_under_way | may_hold {
            self.clean_up();
        }
        if !self.escaped.is_empty() {
            self.adopt_escaped();
        }
    }
}

impl Call {
    #[cold]
    fn clean_up(&mut self) {
        self.commit = None;
        if let Some(owner) = self.owner {
            self.worker.update(|session, _| session.credits.end_reservation(owner));
        }
        self.end_urgency();
        self.forget_unchecked();
        let locks =
            self.tx.take().map(|tx| self.end_attempt(tx).take_locks()).or(self.locks.take());
        for locks in locks.iter().chain(&self.next).filter(|locks| locks.may_hold) {
            self.worker.notify(Request::Leave(locks.priority));
        }
    }
}

/// Runs `work`, unless `cancel` becomes ready while it waits. `work` is passed pinned, to avoid
/// copying it.
fn until<T>(
    mut cancel: Pin<&mut impl Future<Output = ()>>,
    mut work: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = Result<T, Error>> {
    poll_fn(move |cx| match work.as_mut().poll(cx) {
        Poll::Ready(result) => Poll::Ready(Ok(result)),
        Poll::Pending => cancel.as_mut().poll(cx).map(|()| Err(Error::Timeout)),
    })
}

thread_local! {
    static IN_BODY: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn refuse_nesting() -> Result<(), Error> {
    if IN_BODY.get() { Err(Error::Nested) } else { Ok(()) }
}

/// Runs part of a body. A transaction begun meanwhile on this thread fails with [`Error::Nested`],
/// since it would commit again each time the outer body reran.
pub fn as_body<T>(run: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IN_BODY.set(self.0);
        }
    }
    let _restore = Restore(IN_BODY.replace(true));
    run()
}
