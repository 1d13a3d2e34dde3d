//! Getting answers from hosts into an attempt's view.
//!
//! Concurrent operations fetch at the same time, and may [share a request](crate::session::Sharing). Each admits its answers to the view only once it
//! has checked, in one critical section, that all validity intervals overlap.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::lock::Mutex as AsyncMutex;
use tessel_wire::{Answer, Ask, Found, HostId, Key, Lock, Query, Taken, Timestamp, Want};

use super::aside::rarely;
use super::pending::Running;
use super::prefetch::{Pattern, Prefetch};
use super::read_ahead::slot_of;
use super::reader::inapt;
use super::session::Sharing;
use super::snapshot::Source;
use super::tx::State;
use super::view::Sighting;
use super::{Error, Stop, Tx};

/// Keeps a round of asks well within the size of a request.
const ASKS_PER_ROUND: usize = 100_000;

/// The asks of one round.
pub struct Asks {
    /// Sorted by their hosts.
    all: Vec<Ask>,
    /// Whether each host that is asked is to confirm its answer as well.
    is_confirmed: bool,
}

impl Asks {
    pub fn new(mut all: Vec<Ask>) -> Self {
        if !all.is_sorted_by_key(|ask| ask.key.host()) {
            rarely(|| all.sort_by_key(|ask| ask.key.host()));
        }
        Self { all, is_confirmed: false }
    }

    /// Asks whose hosts are to confirm their answers.
    pub fn confirmed(all: Vec<Ask>) -> Self {
        Self { is_confirmed: true, ..Self::new(all) }
    }

    fn by_host(&self) -> impl Iterator<Item = &[Ask]> {
        self.all.chunk_by(|a, b| a.key.host() == b.key.host())
    }

    pub fn queries(&self, at: Timestamp) -> Vec<(HostId, Query)> {
        let query = |asks| match self.is_confirmed {
            true => Query::ConfirmedRead(asks),
            false => Query::Read { asks, at },
        };
        self.by_host().map(|asks| (asks[0].key.host(), query(asks.into()))).collect()
    }

    fn may_be_shared(&self) -> bool {
        let is_plain =
            |ask: &Ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_));
        !self.is_confirmed && self.all.iter().all(is_plain)
    }

    /// Adapts an attempt's first round to what the attempt is expected to do after it. Returns the
    /// queue that the round pops from, if it does.
    fn adapt(&mut self, expected: Pattern, wants_queue: bool) -> Option<Key> {
        if self.all.first()?.key.host() != self.all.last()?.key.host() {
            return None;
        }
        match &mut self.all[..] {
            [Ask { key, want: Want::Item { .. }, lock }, ..] if wants_queue => {
                if !expected.pops_alone {
                    *lock = Lock::Batch;
                }
                Some(*key)
            }
            asks => {
                self.is_confirmed =
                    expected.is_read_only && asks.iter().all(|ask| ask.want == Want::Exact);
                None
            }
        }
    }
}

/// The result of a round of asks. Some may have gone unanswered.
#[derive(Default)]
pub struct Fetched {
    pub sightings: Vec<Sighting>,
    pub conflict: bool,
}

fn is_speculative(answer: &Answer) -> bool {
    matches!(answer, Answer::Read { seen, .. } if seen.iter().any(|it| it.found.left_by().is_some()))
}

impl Tx {
    /// Brings the answers to at least some of these questions into the view.
    pub(super) async fn learn(&self, mut wants: Vec<(Key, Want)>) -> Result<(), Stop> {
        self.finish_prefetch().await;
        let cut = self.with(|state| match &state.source {
            Source::Leaders => state.stop_if_slow(|| self.worker().0.driver.now()).map(|()| None),
            cut => Ok(Some(cut.clone())),
        })?;
        if let Some(cut) = cut {
            return Box::pin(self.learn_from_cut(cut, wants)).await;
        }
        wants.truncate(ASKS_PER_ROUND);
        let (mut new, mut asks) = (Vec::new(), Vec::new());
        let checks = self.with(|state| {
            if state.guess(&wants, self.worker()) {
                return Ok(None);
            }
            wants.extend(state.attempt.view.guessed().iter().map(|&key| (key, Want::Exact)));
            let checks = state.stamp_checks(&wants, self.home());
            wants.extend(checks.iter().map(|check| check.want()));
            for (key, want) in wants {
                match state.take_prefetched(key, &want) {
                    Some(sighting) => new.push(sighting),
                    None => asks.push(state.locks.ask(key, want)),
                }
            }
            if !asks.is_empty() {
                state.attempt.view.is_open()?;
            }
            Ok(Some(checks))
        })?;
        let Some(checks) = checks else { return Ok(()) };
        self.add_speculative_takes(&mut asks)?;
        self.read_ahead(&mut asks);
        let mut fetched = self.fetch(asks).await?;
        if fetched.conflict {
            return self.with(|_| Err(Stop::Conflict));
        }
        if new.is_empty() {
            new = fetched.sightings
        } else {
            new.append(&mut fetched.sightings)
        }
        self.check_stamps(&checks, &new)?;
        let mut missing = BTreeSet::new();
        for sighting in &new {
            if let Found::Value(value)
            | Found::Item { value, .. }
            | Found::SpeculativeItem { value, .. } = &sighting.seen.found
            {
                self.hold_obtained(value.refs());
            } else if let Found::Missing = sighting.seen.found {
                missing.insert(sighting.key.var);
            } else if let Found::Jobs(report) = &sighting.seen.found {
                report.values().for_each(|job| self.hold_obtained(job.refs()));
            }
        }
        for var in missing {
            Box::pin(self.note_missing(var)).await?;
        }
        self.admit(new).await
    }

    /// Asks in one round for what the last attempt needed, and for the locks to commit it with.
    pub(super) async fn prefetch(&self, prefetch: Prefetch) -> Result<(), Stop> {
        let mut asks = self.with(|state| Ok(prefetch.asks(&mut state.locks)))?;
        asks.truncate(ASKS_PER_ROUND);
        let Fetched { sightings, .. } = self.fetch(asks).await?;
        self.keep(sightings)
    }

    /// As [`Self::prefetch`], but lets the body start first.
    pub(super) fn prefetch_at_first_read(&self, prefetch: Prefetch) -> Result<(), Stop> {
        self.with(|state| {
            state.deferred = Some(Arc::new(AsyncMutex::new(Some(prefetch))));
            Ok(())
        })
    }

    /// Runs the deferred prefetch, if there is one, or waits for the joined read that is running it.
    async fn finish_prefetch(&self) {
        let Ok(Some(deferred)) = self.with(|state| Ok(state.deferred.clone())) else { return };
        let mut deferred = deferred.lock().await;
        if let Some(prefetch) = deferred.take() {
            // A failed prefetch is ignored. If the body still needs those keys, it asks for them
            // itself.
            let _ = Box::pin(self.prefetch(prefetch)).await;
        }
    }

    /// Receives the prefetched answers that came with a wakeup.
    pub(super) fn hand_over(&self, asks: Asks, answers: Vec<Answer>) -> Result<(), Stop> {
        self.keep(self.receive(asks, answers, 0)?.sightings)
    }

    fn keep(&self, sightings: Vec<Sighting>) -> Result<(), Stop> {
        self.with(|state| {
            state.prefetched.extend(sightings.into_iter().map(|new| (new.key, new)));
            Ok(())
        })
    }

    /// An attempt's first take at a host also asks the bags and queues that the session tried next when this
    /// one was last empty.
    fn add_speculative_takes(&self, asks: &mut Vec<Ask>) -> Result<(), Stop> {
        let [Ask { key, want: Want::Item { ref taken }, .. }, ..] = asks[..] else { return Ok(()) };
        let others = self.worker().session().take_history.after(key).to_vec();
        if taken.is_empty() && !others.is_empty() {
            asks.extend(self.with(|State { locks, asked, .. }| {
                Ok(if asked.runs().next_back() == Some(&[key]) {
                    locks.speculative_takes(&others)
                } else {
                    Vec::new()
                })
            })?);
        }
        Ok(())
    }

    /// Gets a lock on each key that the attempt changes and has none for.
    pub(super) async fn take_locks(&self) -> Result<(), Stop> {
        let asks = self.with(|State { attempt, locks, .. }| {
            let mut asks = Vec::new();
            if locks.attempt > 1 {
                locks.cover(&attempt.changes.accesses().collect::<Vec<_>>(), &mut asks);
            }
            asks.truncate(ASKS_PER_ROUND);
            Ok(asks)
        })?;
        if asks.is_empty() { Ok(()) } else { Box::pin(self.fetch(asks)).await.map(drop) }
    }

    pub(super) async fn fetch(&self, asks: Vec<Ask>) -> Result<Fetched, Stop> {
        if asks.is_empty() {
            return Ok(Fetched::default());
        }
        let mut asks = Asks::new(asks);
        let (at, rounds_before, mut sharing) = self.with(|state| {
            if let Some(expected) = state.expected.take().filter(|_| state.attempt.view.is_empty())
            {
                state.first_pop = asks.adapt(expected, state.wants_queue);
            }
            let sharing = match state.expects_joins || state.rounds_open > 0 {
                _ if tessel_base::is_off(16) || !asks.may_be_shared() => Sharing::Never,
                true => Sharing::Expected,
                false => Sharing::IfInTime,
            };
            Ok((state.attempt.view.start(), state.rounds_done, sharing))
        })?;
        loop {
            match self.shared_round(asks.queries(at), sharing).await? {
                Some(answers) => return self.receive(asks, answers, rounds_before),
                None => sharing = Sharing::Never,
            }
        }
    }

    /// `rounds_before` is how many rounds had come when this one was asked for.
    fn receive(
        &self,
        asks: Asks,
        answers: Vec<Answer>,
        rounds_before: u32,
    ) -> Result<Fetched, Stop> {
        self.with(|state| {
            let mut fetched = Fetched::default();
            state.rounds_done += 1;
            if state.rounds_done > rounds_before + 1 {
                state.attempt.view.last_joined_round = state.rounds_done;
            }
            state.locks.was_answered |= state.locks.may_hold && !answers.is_empty();
            for (of_host, answer) in asks.by_host().zip(answers) {
                state.receive(of_host, answer, asks.is_confirmed, &mut fetched)?;
            }
            Ok(fetched)
        })
    }

    async fn admit(&self, mut new: Vec<Sighting>) -> Result<(), Stop> {
        let misused = new.iter().find(|new| new.seen.found == Found::WrongKind).map(|new| new.key);
        while let Some((extension, queries)) = self.with(|state| {
            let view = &mut state.attempt.view;
            let extension = view.extension_for(&new);
            if extension.is_none() {
                view.replace_guesses(&new)?;
                new.drain(..).try_for_each(|new| view.admit(new))?;
                state.check_reads_fit()?;
            }
            Ok(extension)
        })? {
            let answers = Box::pin(self.round(queries)).await?;
            self.with(|state| state.attempt.view.extend(extension, answers, &mut new))?;
        }
        misused.map_or(Ok(()), |key| Err(Error::WrongKind(key).into()))
    }

    pub(super) async fn round(&self, queries: Vec<(HostId, Query)>) -> Result<Vec<Answer>, Stop> {
        let answers = self.shared_round(queries, Sharing::Never).await?;
        Ok(answers.expect("only a shared request is to be made again"))
    }

    async fn shared_round(
        &self,
        queries: Vec<(HostId, Query)>,
        sharing: Sharing,
    ) -> Result<Option<Vec<Answer>>, Stop> {
        let call = self.with(|state| {
            if state.rounds_open == 0 {
                state.stopwatch.waiting_since = self.worker().0.driver.now();
            }
            state.rounds_open += 1;
            state.running = None;
            Ok((state.locks.priority, state.locks.attempt, state.locks.was_answered))
        })?;
        let _waiting = Waiting(self);
        let answers = self.worker().read(call, queries, sharing).await?;
        self.with(|state| {
            state.is_in_batch |= answers.iter().flatten().any(is_speculative);
            Ok(answers)
        })
    }

    /// Counts these rounds as over. If the body now runs while it holds locks or reservations, the
    /// session is told to keep them alive.
    pub(super) fn resume(&self, rounds_over: u32) {
        // An attempt that has ended, or is about to, has no locks left to keep.
        let _ = self.with(|state| {
            state.rounds_open -= rounds_over;
            if state.rounds_open == 0 && rounds_over > 0 {
                let now = self.worker().0.driver.now();
                state.stopwatch.waited += now - state.stopwatch.waiting_since;
            }
            let has_locks = state.locks.may_hold && !state.is_in_batch;
            if state.rounds_open == 0 && has_locks && state.running.is_none() {
                state.running = Some(Running::new(self.worker()));
            }
            Ok(())
        });
    }
}

/// A round that the body is waiting for.
struct Waiting<'a>(&'a Tx);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.resume(1);
    }
}

impl State {
    /// Records that the body wants this key, and returns the answer if it was prefetched.
    fn take_prefetched(&mut self, key: Key, want: &Want) -> Option<Sighting> {
        self.asked.note(key, want);
        self.locks.note_read(key);
        // A report at a tally stays true only while its queue's heads do, so it must not be older than those.
        let is_report = matches!((key.index, want), (tessel_wire::jobs::TALLY, Want::Jobs(_)));
        let prefetched = self.prefetched.remove(&slot_of(key, want));
        prefetched.filter(|it| it.key == key && it.want == *want && !is_report)
    }

    fn receive(
        &mut self,
        asks: &[Ask],
        answer: Answer,
        is_confirmed: bool,
        out: &mut Fetched,
    ) -> Result<(), Error> {
        let (seen, until, term) = match answer {
            Answer::Read { seen, clock, term } => (seen, clock, term),
            Answer::Conflict => {
                out.conflict = true;
                return Ok(());
            }
            _ => return Err(inapt()),
        };
        for (ask, seen) in asks.iter().zip(seen) {
            self.locks.granted(ask, &seen);
            let Ask { key, want, .. } = ask.clone();
            let is_speculative_take = want == Want::SpeculativeTake;
            let want =
                if is_speculative_take { Want::Item { taken: Taken::default() } } else { want };
            let sighting =
                Sighting { key, want, seen, until, term, round: self.rounds_done, is_confirmed };
            match sighting.want {
                Want::Lock(_) => {}
                Want::Following { .. } => self.keep_following(sighting),
                _ if !sighting.is_apt() => return Err(inapt()),
                _ if is_speculative_take => drop(self.prefetched.insert(key, sighting)),
                _ => out.sightings.push(sighting),
            }
        }
        Ok(())
    }
}
