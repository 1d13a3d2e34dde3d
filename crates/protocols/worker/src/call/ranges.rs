//! Parking a call that has used [trees](crate::tree).
//!
//! A page changes for many reasons that are nothing to the body, such as a split, or an entry just outside its range.
//! So the call itself parks on no page. An **errand**, which is a transaction of the worker's own, parks on
//! them beside it. Each time the errand wakes, it reads the body's ranges again, and parks again unless one differs.
//!
//! The errand ignores the entries that the attempt itself inserted or removed. The attempt has read a cell
//! that says whether each of those is there, and the call is parked on that cell.

use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;

use futures_util::future::{BoxFuture, Either, select};
use tessel_wire::worker::{Parked, Reason, Request};

use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::tree::{Entry, Notes, RangeRead};
use crate::{Error, Kind, Stop, Tx, Worker, rules};

/// The kind of every errand. One may begin inside a body, and waits for no credit.
pub(super) const ERRAND: Kind = Kind(u64::from_be_bytes(*b"\xfferrand\xff"));

/// How many conflicts an errand meets after a wake before it takes locks. Its reruns fetch all their pages at once, and seldom lose.
const LOSSES_WITHOUT_LOCKS: u32 = 8;

impl Worker {
    /// Starts a transaction that the worker runs for a call which is under way.
    pub(crate) fn errand(&self) -> Call {
        let mut call = self.call(ERRAND);
        call.has_credit = true;
        call
    }
}

impl Call {
    pub(super) async fn park_with_ranges(
        &mut self,
        attempt: &mut Attempt,
        notes: &Notes,
    ) -> Result<Finish, Error> {
        let (pages, others): (Vec<_>, Vec<_>) =
            attempt.view.parked().into_iter().partition(|read| notes.trees.contains(&read.key.var));
        if !rules::RangesAreReadAgain.kept() {
            return self.park(attempt).await;
        }
        pages.iter().for_each(|read| attempt.view.leave_unwatched(read.key));
        if notes.ranges.is_empty() || pages.is_empty() {
            return self.park(attempt).await;
        }
        // No one else can change a tree that the attempt has created.
        let stored = BTreeSet::from_iter(pages.iter().map(|read| read.key.var));
        let is_stored = |read: &&RangeRead| read.trees.iter().all(|tree| stored.contains(tree));
        let ranges = Vec::from_iter(notes.ranges.iter().filter(is_stored));
        if others.is_empty() {
            self.start_afresh();
        }
        let changed = await_other_answer(self.worker.errand(), pages, &ranges, notes);
        let reason = {
            let woken = async {
                if others.is_empty() { pending().await } else { self.park(attempt).await }
            };
            match select(pin!(woken), changed).await {
                Either::Left((finish, _)) => return finish,
                Either::Right((reason, _)) => reason?,
            }
        };
        self.end_cancelled_park();
        self.start_afresh();
        (self.reason, self.handed) = (reason, None);
        Ok(Finish::Rerun)
    }

    /// Gives up the call's locks and draws a new priority, as a park and its wake would.
    pub(super) fn start_afresh(&mut self) {
        if let Some(old) = self.locks.replace(self.draw_priority()).filter(|it| it.may_hold) {
            self.worker.notify(Request::Leave(old.priority));
        }
    }
}

/// Waits until one of the ranges has other entries. Its type is erased, since an errand is a call too.
fn await_other_answer<'a>(
    mut errand: Call,
    pages: Vec<Parked>,
    ranges: &'a [&RangeRead],
    notes: &'a Notes,
) -> BoxFuture<'a, Result<Reason, Error>> {
    Box::pin(async move {
        loop {
            errand.locks = Some(errand.draw_priority());
            errand.next = Some(errand.draw_priority());
            (errand.reason, _) = errand.sleep(pages.clone(), None, false).await?;
            match errand.compare_ranges(&pages, ranges, notes).await {
                // A parked call outlasts an outage.
                Err(Error::Unreachable(_)) => errand = errand.worker.errand(),
                // Whatever else has gone wrong, the body may meet it for itself.
                reason => return Ok(reason.unwrap_or(Reason::Woken)),
            }
        }
    })
}

impl Call {
    /// Runs attempts that park while the ranges are unchanged. Returns why the body is to rerun.
    async fn compare_ranges(
        &mut self,
        pages: &[Parked],
        ranges: &[&RangeRead],
        notes: &Notes,
    ) -> Result<Reason, Error> {
        let mut losses = 0;
        loop {
            let tx = self.begin().await?;
            match are_unchanged(&tx, ranges, notes).await {
                Ok(true) => _ = tx.retry(),
                Err(Stop::Error(error)) => return Err(error),
                Ok(false) | Err(_) => {}
            }
            // What the body saw may have been lost with its leader. Then no commit has changed it.
            let is_in_doubt = tx.inspect(|state| {
                let term_now = |page: &Parked| state.attempt.view.term(page.key.host());
                pages
                    .iter()
                    .any(|page| page.unsure_in.is_some() && page.unsure_in != term_now(page))
            });
            // The errand parks on the pages themselves.
            _ = tx.with(|state| Ok(state.attempt.trees.take()));
            // Another answer counts only once it is confirmed, since it too may yet be lost.
            if self.finish(false).await? == Finish::Done {
                return Ok(if is_in_doubt { Reason::Conflict } else { Reason::Woken });
            }
            losses = if self.retried { 0 } else { losses + 1 };
            if (1..=LOSSES_WITHOUT_LOCKS).contains(&losses) && rules::ErrandsTryWithoutLocks.kept()
            {
                self.locks().restart();
            }
        }
    }
}

async fn are_unchanged(tx: &Tx, ranges: &[&RangeRead], notes: &Notes) -> Result<bool, Stop> {
    let is_others = |entry: &&Entry| !notes.edited.contains(*entry);
    for RangeRead { trees, span, is_reverse, entries } in ranges {
        let limit = entries.len() + notes.edited.len() + 1;
        let now = tx.range(trees, span.clone(), *is_reverse, limit).await?;
        if now.iter().filter(is_others).ne(entries.iter().filter(is_others)) {
            return Ok(false);
        }
    }
    Ok(true)
}
