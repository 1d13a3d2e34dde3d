//! Rerunning a slow body that has only read on a cut, where locks would hold up the writers.
//!
//! - The cut is made after the call began, and has only durable commits. So a body that ends there
//!   without writing or retrying needs no confirmation.
//! - A call has at most two attempts on cuts before it parks or ends. Then it goes back to locks with
//!   its first priority, so its attempts are still bounded.
//! - The images keep what the body can reach in them from being reclaimed, but only while their
//!   replicas lead. So the attempt adopts each reference that it has read, and only then checks that
//!   the images which gave them still last, under the same leaders.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tessel_base::Time;
use tessel_wire::snapshot::Scope;
use tessel_wire::worker::Request;
use tessel_wire::{Answer, Query, Timestamp, limits};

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
        } else if was_slow_reader {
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
        match noted {
            Some(Stop::Error(error)) => return Err(error),
            None if self.keep_references(reader, attempt).await == Ok(true) => {
                return Ok(Finish::Done);
            }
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

    /// Returns whether the references that the attempt has read are now sure to be kept.
    async fn keep_references(&mut self, reader: &Reader, attempt: &Attempt) -> Result<bool, Error> {
        let (sources, priority) =
            (Vec::from_iter(attempt.sources().keys().copied()), self.locks().priority);
        if sources.is_empty() || !rules::RerunsAdoptFromCuts.kept() {
            return Ok(true);
        }
        let mut owners = BTreeSet::new();
        for var in attempt.obtained() {
            self.worker.session().holds.adopt_if_unconfirmed(var);
            owners.insert(var.host);
        }
        for host in owners {
            self.worker.enrol_adopted(host, priority, 1).await?;
        }
        let nothing = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER };
        let queries = sources.iter().map(|&host| (host, nothing.clone())).collect();
        let answers = self.worker.query(priority, 1, queries, Vec::new()).await?;
        try_join_all(sources.iter().map(|&host| reader.check(host))).await?;
        Ok(sources.iter().zip(answers).all(|(&host, answer)| {
            let cut_in = reader.image(host).map(|image| image.term);
            matches!(answer, Answer::Holds { term, .. } if cut_in == Ok(term))
        }))
    }
}
