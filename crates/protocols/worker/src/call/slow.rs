//! Rerunning a slow body that has only read on a cut, where locks would hold up the writers.
//!
//! - The cut is made after the call began, and has only durable commits. So a body that ends there
//!   without writing or retrying needs no confirmation.
//! - A call has at most two attempts on cuts before it parks or ends. Then it goes back to locks with
//!   its first priority, so its attempts are still bounded.
//! - A read-only session gets no locks, so any of its calls that loses twice is rerun on a cut.
//! - The call returns only once its reader [keeps](Reader::keep) each reference that the body has read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::limits;
use tessel_wire::snapshot::Scope;
use tessel_wire::worker::Request;

use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::reader::Reader;
use crate::tx::State;
use crate::{Error, Stop, rules, timing};

/// An attempt that reads this many keys counts as slow, however fast it runs.
const MANY_KEYS: usize = 1024;
/// The waits of an attempt count only if it reads this many keys. Under overload, any attempt waits.
const SEVERAL_KEYS: usize = 32;

/// How a call stands with cuts.
#[derive(Default)]
pub enum Cuts {
    /// Its attempts so far have only read.
    #[default]
    Possible,
    /// Its next attempt, or its present one, is on a cut of these hosts.
    Planned(Box<Scope>),
    /// It has written, or has had its tries.
    RuledOut,
}

/// How long an attempt has taken.
#[derive(Clone, Copy, Default)]
pub struct Stopwatch {
    /// It is set only if the call could be rerun on a cut.
    pub began: Option<Time>,
    /// How long it has waited for answers, and since when it has been waiting now.
    pub waited: Duration,
    pub waiting_since: Time,
}

impl Stopwatch {
    fn is_slow(&self, keys: usize, now: Time) -> bool {
        let excused = if keys < SEVERAL_KEYS { self.waited } else { Duration::ZERO };
        self.began.is_some_and(|it| keys >= MANY_KEYS || now - it >= timing::SLOW_BODY + excused)
    }
}

impl State {
    /// Stops an attempt with locks that has turned out to be slow, before it locks more keys.
    pub(crate) fn stop_if_slow(&self, now: impl Fn() -> Time) -> Result<(), Stop> {
        let is_slow = self.locks.attempt > 1
            && self.attempt.changes.mutations() == 0
            && self.stopwatch.is_slow(self.asked.asks.len(), now());
        if is_slow { Err(Stop::Conflict) } else { Ok(()) }
    }
}

impl Call {
    /// Whether the body that has just ended only read, and was slow. Its confirmation does not count.
    #[inline(always)]
    pub(super) fn was_slow_reader(&self, attempt: &Attempt, stopwatch: Stopwatch) -> bool {
        attempt.changes.mutations() == 0
            && !self.retried
            && stopwatch.is_slow(self.prefetch.asks.len(), self.worker.0.driver.now())
    }

    /// Decides whether an attempt that has met a conflict is to be rerun on a cut.
    pub(super) fn consider_cut(&mut self, attempt: &Attempt, was_slow_reader: bool) {
        let asked = &self.prefetch.asks;
        if attempt.changes.mutations() > 0 {
            self.cuts = Cuts::RuledOut;
        } else if was_slow_reader || (self.attempts > 1 && self.worker.session().is_read_only) {
            let hosts = asked.keys().map(|key| key.host()).chain(attempt.view.hosts());
            let needed = BTreeSet::from_iter(hosts).into_iter().take(limits::HOSTS).collect();
            self.cuts = Cuts::Planned(Scope { needed, is_wide: false }.into());
        }
    }

    /// The planned cut, unless it cannot be made. The call gives up its locks first.
    pub(super) async fn open_cut(&mut self, scope: Scope) -> Option<Arc<Reader>> {
        let locks = self.locks.as_mut().expect("a cut is planned only for a rerun");
        if std::mem::take(&mut locks.may_hold) {
            locks.was_answered = false;
            self.worker.notify(Request::Leave(locks.priority));
        }
        let reader = Reader::open(&self.worker, scope, crate::SNAPSHOT_LIFETIME).await;
        reader.inspect_err(|_| self.cuts = Cuts::RuledOut).ok().map(Arc::new)
    }

    pub(super) async fn finish_on_cut(
        &mut self,
        reader: &Reader,
        attempt: &Attempt,
        noted: Option<Stop>,
    ) -> Result<Finish, Error> {
        let refs = attempt.view.refs().filter(|_| rules::RerunsAdoptFromCuts.kept()).collect();
        let is_done = noted.is_none() && reader.keep(refs).await.is_ok();
        match noted {
            Some(Stop::Error(error)) => return Err(error),
            None if is_done => return Ok(Finish::Done),
            _ => self.plan_rerun(attempt, false, false),
        }
        match (&mut self.cuts, reader.missed.get()) {
            (Cuts::Planned(scope), Some(&host)) if !scope.is_wide => {
                scope.needed.push(host);
                scope.is_wide = true;
            }
            (cuts, _) => *cuts = Cuts::RuledOut,
        }
        Ok(Finish::Rerun)
    }
}
