//! Parking a call until it is worth running again.
//!
//! A call may have read a version that was not yet durable. If its leader then fails, the same content
//! can come back under another version. The gateway cannot always tell that from a change, so the call
//! takes a **second look**: it parks again, with its old questions as the reads that a wake brings.
//!
//! - If the answers are the same, the call parks once more, and its body does not run.
//! - Every park has the versions that the body read. So any later commit reruns the body, even one that
//!   puts back what the body saw, and a second look never delays that by more than a prefetch.

use std::pin::pin;

use futures_util::future::{Either, select};
use rustc_hash::FxHashMap;
use tessel_wire::worker::{Park, Parked, Reason, Request, Response};
use tessel_wire::{Answer, Ask, Bounds, Content, Found, Lock, Seen, Timestamp, Want};

use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::fetch::Asks;
use crate::locks::Locks;
use crate::view::{Known, View};
use crate::{Error, rules};

/// The most asks that are sent with a park. A rerun that has more fetches them for itself.
const HANDED_OVER: usize = 256;

impl Call {
    pub(super) async fn park(&mut self, attempt: &Attempt) -> Result<Finish, Error> {
        let mut reads = attempt.view.parked();
        if reads.is_empty() {
            return Err(Error::EmptyRetry);
        }
        if reads.iter().any(Parked::needs_pin)
            && Box::pin(self.wakes_while_enrolling(&reads)).await?
        {
            return Ok(Finish::Rerun);
        }
        let mut repeated = false;
        loop {
            let next = self.next.insert(self.draw_priority());
            let asks = (reads.len() <= HANDED_OVER).then(|| Asks::new(self.prefetch.asks(next)));
            let may_doubt = reads.iter().any(|read| read.unsure_in.is_some());
            let (reason, answers) = self.sleep(reads, asks.as_ref(), repeated).await?;
            (self.reason, self.handed) = (reason, asks.map(|asks| (asks, answers)));
            if reason != Reason::Conflict || !may_doubt || !rules::DoubtsGetASecondLook.kept() {
                return Ok(Finish::Rerun);
            }
            self.handed = None;
            match Box::pin(self.look_again(&attempt.view)).await? {
                Some(unchanged) => (reads, repeated) = (unchanged, true),
                None => return Ok(Finish::Rerun),
            }
        }
    }

    /// Enrols the connection wherever the park needs a pin. An enrolment is logged, and so may wait behind
    /// large commits. The call is therefore parked meanwhile. Returns whether a change woke it.
    async fn wakes_while_enrolling(&mut self, reads: &[Parked]) -> Result<bool, Error> {
        let pinned = reads.iter().filter(|read| read.needs_pin()).map(|read| read.key.host());
        let (worker, &mut Locks { priority, attempt, .. }) = (self.worker.clone(), self.locks());
        let enrolling = pin!(worker.enrol_for_pins(pinned.collect(), priority, attempt));
        let woken = pin!(async {
            if !rules::ParksAwaitNoEnrolment.kept() {
                return Ok(false);
            }
            self.next = Some(self.draw_priority());
            (self.reason, _) = self.sleep(reads.to_vec(), None, false).await?;
            Ok(self.reason == Reason::Woken)
        });
        match select(enrolling, woken).await {
            Either::Right((Ok(false), enrolling)) => enrolling.await.map(|()| false),
            Either::Right((woken, _)) => woken,
            Either::Left((enrolled, _)) => enrolled.map(|()| false),
        }
    }

    /// Sends one park and waits for its wake. The call then goes on with the locks in `self.next`.
    async fn sleep(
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
        reads.sort_by_key(|read| read.key.host());
        let mut questions = Vec::new();
        for read in reads.iter_mut().filter(|read| read.unsure_in.is_some()) {
            read.digest = Parked::LOOKING;
            let Some(known) = view.known(read.key) else { return Ok(None) };
            let wants = questions_behind(known, self.prefetch.asks.get(&read.key));
            questions.extend(wants.map(|want| Ask { key: read.key, want, lock: Lock::None }));
        }
        let (asks, mut is_first) = (Asks::new(questions.clone()), true);
        // The answers are left out while an undecided commit holds them up. A rerun would wait too.
        let mut answers = Vec::new();
        while answers.is_empty() {
            self.next = Some(self.draw_priority());
            let reason;
            (reason, answers) = self.sleep(reads.clone(), Some(&asks), is_first).await?;
            if reason != Reason::First {
                self.reason = reason;
                return Ok(None);
            }
            is_first = false;
        }
        let seen = Vec::from_iter(answers.into_iter().flat_map(|answer| match answer {
            Answer::Read { seen, .. } => seen,
            _ => Vec::new(),
        }));
        let is_same = |(ask, seen): (&Ask, &Seen)| {
            view.known(ask.key).is_some_and(|known| agrees(known, &ask.want, &seen.found))
        };
        if seen.len() < questions.len() || !questions.iter().zip(&seen).all(is_same) {
            return Ok(None);
        }
        let versions = questions.iter().zip(&seen).map(|(ask, seen)| (ask.key, seen.version.0));
        let versions = FxHashMap::from_iter(versions);
        reads.iter_mut().for_each(|read| read.digest = versions.get(&read.key).copied());
        Ok(Some(reads))
    }
}

/// The questions whose answers show whether all that is known of a key is still true. `first` is the
/// first that the body asked. It is put again as it was, so that it waits for no more than it did.
fn questions_behind(known: &Known, first: Option<&Want>) -> impl Iterator<Item = Want> {
    let content = known.exact.as_ref().map(|_| match first {
        Some(&Want::Within(bounds)) if known.bounds == Bounds::ANY => Want::Within(bounds),
        _ => Want::Exact,
    });
    let bounds = (known.bounds != Bounds::ANY).then_some(Want::Within(known.bounds));
    let items = (!known.items.is_empty() && !known.listings.contains_key(&0)).then_some(0);
    let pages = known.listings.keys().copied().chain(items).map(Want::Listing);
    content.into_iter().chain(bounds).chain(pages)
}

/// Whether a new answer tells what the attempt knew. An item's index is its version, so it may differ.
fn agrees(known: &Known, want: &Want, found: &Found) -> bool {
    match (want, found, known.exact.as_ref().map(Option::as_ref)) {
        (&Want::Within(bounds), Found::Within, _) => bounds == known.bounds,
        (_, Found::Value(value), Some(Some(Content::Value(old)))) => value == old,
        (_, Found::Count(count), Some(Some(Content::Count(old)))) => count == old,
        (Want::Listing(from), Found::Listing(page), _) => {
            let has_items =
                known.items.iter().map(|it| &it.1).eq(page.items.iter().take(known.items.len()));
            let is_same_page = known.listings.get(from).is_none_or(|old| {
                old.items == page.items
                    && old.next.is_some() == page.next.is_some()
                    && (!old.items.is_empty() || old.indexes == page.indexes)
            });
            is_same_page && (has_items || *from != 0)
        }
        _ => false,
    }
}
