//! Answering a body's first reads from memory, which saves its call a round trip for each.
//!
//! Many bodies open by reading settings, or a variable that only their own worker writes. Once a session
//! has foreseen such a read many times in a row, it shows the next body the last value as a **guess**.
//!
//! - A guess is a value that a commit of this session read or wrote, within the last second. It was true
//!   from its version until that commit's timestamp. A written value's version is taken to be that timestamp.
//!   Timestamps give a serial order, so no later value can have it.
//! - A body gets guesses only while it has been told nothing else, and only such as were true together. It
//!   is told nothing more until hosts have given the same values. So it still sees one state.
//! - Nothing that rests on a guess reaches the caller or parks. Either the commit has its version as a
//!   condition, or the variable is read after all, or the body runs again without guessing.
//! - No value with a reference is guessed, since only a read keeps what it refers to.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::{Content, Key, Timestamp, Value, Want};

use crate::attempt::Attempt;
use crate::deferred::{Action, Store};
use crate::session::Session;
use crate::tx::State;
use crate::{Tx, Worker};

/// A variable is guessed once its score reaches this. A call that foresaw it adds one, and any other takes
/// this much off. So about nine guesses in ten must be right.
const TRUSTED: u8 = 8;
const MAX_SCORE: u8 = 2 * TRUSTED;
const MAX_AGE: Duration = Duration::from_secs(1);
const MAX_VARIABLES: usize = 1024;
const MAX_BYTES: usize = 4096;

type Span = (Timestamp, Timestamp);

/// What a session remembers of the variables with which its calls have opened.
#[derive(Default)]
pub struct Guesses {
    latest: FxHashMap<Key, Latest>,
    is_reckless: bool,
}

#[derive(Default)]
struct Latest {
    /// Its version, and the last timestamp at which it is known to have been true.
    span: Span,
    /// It is kept only while it may be guessed.
    value: Option<Value>,
    at: Time,
    score: u8,
}

impl Guesses {
    fn get(&self, key: Key, now: Time) -> Option<(Span, Value)> {
        let latest = self.latest.get(&key).filter(|it| now < it.at + MAX_AGE)?;
        Some((latest.span, latest.value.clone()?))
    }

    /// Scores a call that has committed. `read` is the version that it read, unless it met a conflict.
    fn score(&mut self, key: Key, read: Option<Timestamp>) {
        if self.latest.len() == MAX_VARIABLES && !self.latest.contains_key(&key) {
            self.latest.retain(|_, it| it.score > 0);
            if self.latest.len() > MAX_VARIABLES / 2 {
                self.latest.clear();
            }
        }
        let Latest { span: (version, _), score, .. } = self.latest.entry(key).or_default();
        *score = match read == Some(*version) {
            true => MAX_SCORE.min(*score + 1),
            false => score.saturating_sub(TRUSTED),
        };
    }

    fn update(&mut self, key: Key, span: Span, value: &Value, now: Time) {
        let Some(latest) = self.latest.get_mut(&key) else { return };
        let is_fit = value.refs().is_empty() && value.weight() <= MAX_BYTES;
        let value =
            (is_fit && (latest.score >= TRUSTED || self.is_reckless)).then(|| value.clone());
        *latest = Latest { span, value, at: now, score: latest.score };
    }

    /// Stops guessing each of these variables, until a call that opens with it commits.
    pub fn withdraw(&mut self, keys: &[Key]) {
        for &key in keys {
            self.latest.entry(key).and_modify(|latest| latest.value = None);
        }
    }
}

impl Worker {
    /// Has the session guess however often it has been wrong. It is off because that wastes attempts, and is
    /// for simulations, whose sessions are too short to earn a score. See `journal/guesses.md`.
    pub fn guess_recklessly(&self) {
        self.session().guesses.is_reckless = true;
    }

    /// Remembers what an attempt read first and what it wrote, once it has committed at `timestamp`.
    #[inline(always)]
    pub(crate) fn remember(&self, attempt: &Attempt, timestamp: Timestamp, met_conflict: bool) {
        let Attempt { view, changes, .. } = attempt;
        if !(view.opening.is_empty()
            && changes.deferred.steps.is_empty()
            && changes.sets().next().is_none())
        {
            self.remember_values(attempt, timestamp, met_conflict);
        }
    }

    #[inline(never)]
    fn remember_values(&self, attempt: &Attempt, timestamp: Timestamp, met_conflict: bool) {
        let Attempt { view, changes, .. } = attempt;
        let read = |key| match view.known(key).map(|known| (known.version, &known.exact))? {
            (version, Some(Some(Content::Value(value)))) => Some((version, value)),
            _ => None,
        };
        // A batch's values have no versions.
        if view.has_speculative_value() {
            return;
        }
        // This is one step, or another call could find one value from before the commit and one from after.
        self.drive(|Session { guesses, .. }, now| {
            for &key in &view.opening {
                let Some((version, value)) = read(key) else { continue };
                guesses.score(key, (!met_conflict).then_some(version));
                guesses.update(key, (version, timestamp), value, now);
            }
            for (key, value) in changes.sets().filter(|(key, _)| *key == key.var.head()) {
                if read(key).is_none_or(|(_, old)| old != value) {
                    guesses.update(key, (timestamp, timestamp), value, now);
                }
            }
            for step in &changes.deferred.steps {
                if let Action::Store(Store::Cell(key)) = step.action
                    && let Some(result) = step.result.get()
                {
                    guesses.update(key, (timestamp, timestamp), &result.value, now);
                }
            }
        });
    }
}

impl State {
    /// Answers these questions with a guess, if it may.
    pub(crate) fn guess(&mut self, wants: &[(Key, Want)], worker: &Worker) -> bool {
        let (attempt, &[(key, Want::Exact)]) = (&mut self.attempt, wants) else { return false };
        let has_assumed_nothing = self.copied.is_empty()
            && attempt.presumed.is_empty()
            && attempt.presumed_records.is_empty()
            && !attempt.job_use.has_asked()
            && attempt.changes.deferred.steps.is_empty();
        if key == key.var.head()
            && has_assumed_nothing
            && self.rounds_open == 0
            && attempt.view.open_with(key)
            // A body that panics at a guess must be able to run again.
            && cfg!(panic = "unwind")
            && self.expected.is_some_and(|it| !it.reads_afresh)
            && let Some((span, value)) = worker.drive(|it, now| it.guesses.get(key, now))
            && attempt.view.guess(key, span, value)
        {
            self.asked.note(key, &Want::Exact);
            return true;
        }
        false
    }
}

impl Tx {
    /// Whether an attempt whose body has succeeded will send a commit.
    pub(crate) fn will_commit(&self) -> bool {
        self.inspect(|State { attempt, noted, .. }| {
            let changes = &attempt.changes;
            noted.is_none() && !(changes.is_empty() && changes.deferred.steps.is_empty())
        })
    }
}
