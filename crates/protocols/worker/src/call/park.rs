//! Parking a call until it is worth running again.
//!
//! A call may have read a version that was not yet durable. If its leader then fails, the same content
//! can come back under another version. The gateway cannot always tell that from a change, so the call
//! takes a **second look**: it [asks its old questions again](super::compare).
//!
//! - If the answers are the same, the call parks once more, and its body does not run.
//! - Every park has the versions that the body read. So any later commit reruns the body, even one that
//!   puts back what the body saw.
//! - Whatever else the call waits for, such as those answers or an enrolment, it is parked meanwhile.

use std::pin::pin;

use futures_util::future::{Either, select};
use tessel_wire::worker::{Park, Parked, Reason, Request, Response};
use tessel_wire::{Answer, Timestamp};

use super::compare::{questions_behind, unchanged_versions};
use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::fetch::Asks;
use crate::locks::Locks;
use crate::view::View;
use crate::{Error, rules, timing};

/// The most asks that are sent with a park. A rerun that has more fetches them for itself.
const HANDED_OVER: usize = 256;

impl Call {
    pub(super) async fn park(&mut self, attempt: &Attempt) -> Result<Finish, Error> {
        let reads = attempt.view.parked();
        if reads.is_empty() {
            return Err(Error::EmptyRetry);
        }
        // A change may have been made while the claim stood. Its rerun will defer its take again.
        let mut repeated = self.has_stood;
        if self.has_stood {
            self.prefetch.forget_takes();
        }
        if reads.iter().any(Parked::needs_pin) {
            let began = self.worker.0.driver.now();
            if Box::pin(self.wakes_while_enrolling(&attempt.view, &reads)).await? {
                return Ok(Finish::Rerun);
            }
            // A new park may be woken late, as if its change had only just been made.
            repeated |= self.worker.0.driver.now() - began > timing::SLOW_ENROLMENT;
        }
        self.await_change(&attempt.view, reads, true, repeated).await?;
        Ok(Finish::Rerun)
    }

    /// Parks, with any second looks, until the body is to rerun.
    async fn await_change(
        &mut self,
        view: &View,
        mut reads: Vec<Parked>,
        prefetches: bool,
        mut repeated: bool,
    ) -> Result<(), Error> {
        loop {
            let next = self.next.insert(self.draw_priority());
            let asks = (prefetches && reads.len() <= HANDED_OVER)
                .then(|| Asks::new(self.prefetch.asks(next)));
            let may_doubt = reads.iter().any(|read| read.unsure_in.is_some());
            let (reason, answers) = self.sleep(reads, asks.as_ref(), repeated).await?;
            (self.reason, self.handed) = (reason, asks.map(|asks| (asks, answers)));
            if reason != Reason::Conflict || !may_doubt || !rules::DoubtsGetASecondLook.kept() {
                return Ok(());
            }
            self.handed = None;
            match Box::pin(self.look_again(view)).await? {
                Some(unchanged) => (reads, repeated) = (unchanged, true),
                None => return Ok(()),
            }
        }
    }

    /// Enrols the connection wherever the park needs a pin. An enrolment is logged, and so may wait behind
    /// large commits. The call is therefore parked meanwhile. Returns whether a change woke it.
    async fn wakes_while_enrolling(
        &mut self,
        view: &View,
        reads: &[Parked],
    ) -> Result<bool, Error> {
        let pinned = reads.iter().filter(|read| read.needs_pin()).map(|read| read.key.host());
        let (worker, &mut Locks { priority, attempt, .. }) = (self.worker.clone(), self.locks());
        let enrolling = worker.enrol_for_pins(pinned.collect(), priority, attempt);
        if !rules::ParksAwaitNoEnrolment.kept() {
            return enrolling.await.map(|()| false);
        }
        let woken = self.await_change(view, reads.to_vec(), false, false);
        let is_woken = match select(pin!(enrolling), pin!(woken)).await {
            Either::Left((enrolled, _)) => enrolled.map(|()| false),
            Either::Right((woken, _)) => woken.map(|()| true),
        };
        self.end_cancelled_park();
        is_woken
    }

    /// The gateway may have woken a park just as it was cancelled, so the call goes on as if it had.
    pub(super) fn end_cancelled_park(&mut self) {
        self.locks = self.next.take().or(self.locks.take());
    }

    /// Sends one park and waits for its wake. The call then goes on with the locks in `self.next`.
    pub(super) async fn sleep(
        &mut self,
        reads: Vec<Parked>,
        asks: Option<&Asks>,
        repeated: bool,
    ) -> Result<(Reason, Vec<Answer>), Error> {
        let priority = self.locks().priority;
        let next = self.next.as_ref().expect("the rerun has a priority").priority;
        let prefetch = asks.map(|asks| asks.queries(Timestamp::NEVER)).unwrap_or_default();
        let park = Park { priority, reads, next, prefetch, repeated };
        let Response::Rerun(reason, answers) = self.worker.request(Request::Park(park)).await?
        else {
            unreachable!("the session passes on only a response that suits");
        };
        self.locks = self.next.take();
        Ok((reason, answers))
    }

    /// Returns what to park on next, or `None` if the body is to rerun.
    async fn look_again(&mut self, view: &View) -> Result<Option<Vec<Parked>>, Error> {
        let mut reads = view.parked();
        let mut questions = Vec::new();
        for read in reads.iter_mut().filter(|read| read.unsure_in.is_some()) {
            read.digest = Parked::LOOKING;
            let Some(known) = view.known(read.key) else { return Ok(None) };
            questions.extend(questions_behind(read.key, known, self.prefetch.asks.get(&read.key)));
        }
        if !self.is_only_doubt(&reads, true).await? {
            return Ok(None);
        }
        let worker = self.worker.clone();
        let comparing = unchanged_versions(&worker, view, &reads, questions);
        let versions = match select(pin!(comparing), pin!(self.await_sure_change(&reads))).await {
            Either::Left((versions, _)) => versions,
            Either::Right((woken, _)) => woken.map(|()| None)?,
        };
        self.end_cancelled_park();
        let Some(versions) = versions else { return Ok(None) };
        for read in reads.iter_mut().filter(|read| read.unsure_in.is_some()) {
            read.digest = versions.get(&read.key).copied();
        }
        Ok(Some(reads))
    }

    /// Stays parked through the wakes that tell only of the doubt that is being looked into.
    async fn await_sure_change(&mut self, reads: &[Parked]) -> Result<(), Error> {
        while self.is_only_doubt(reads, false).await? {}
        Ok(())
    }

    /// Parks during a second look. Returns whether the wake says that no later commit has been made.
    async fn is_only_doubt(&mut self, reads: &[Parked], repeated: bool) -> Result<bool, Error> {
        self.next = Some(self.draw_priority());
        let (reason, _) = self.sleep(reads.to_vec(), None, repeated).await?;
        if reason != Reason::First {
            self.reason = reason;
        }
        Ok(reason == Reason::First)
    }
}
