//! Requests that cannot be answered yet.
//!
//! A request is tried as a whole. If something is in its way it waits on that one key, and is
//! tried again from the start when the key is stirred. So there is no half-done request to resume,
//! and an answer always comes from one state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Proposal, Reply};
use tessel_wire::{Key, Query, Ticket};

use super::lines::Wait;
use super::{Asker, Leader, Step, commit, reclaim};
use crate::Time;

/// How often the queries that have waited this long for a mark are handed back. A gateway does not
/// say when it gives one up, and a mark lasts for as long as another participant is down.
const HAND_BACK_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub enum Work {
    Query(Ticket, Arc<Query>),
    Commit(Arc<Proposal>),
}

#[derive(Clone, Debug)]
struct Waiter {
    work: Work,
    arrived: Time,
    wait: Wait,
}

impl Work {
    fn ticket(&self) -> Ticket {
        match self {
            Self::Query(ticket, _) => *ticket,
            Self::Commit(proposal) => proposal.ticket,
        }
    }

    /// When a commit stops waiting. A query has a lease instead.
    fn deadline(&self, arrived: Time) -> Option<Time> {
        matches!(self, Self::Commit(_)).then(|| arrived + commit::PATIENCE)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Waiting {
    waiters: FxHashMap<Asker, Waiter>,
    deadlines: BTreeSet<(Time, Asker)>,
    swept: Time,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn askers(&self) -> impl Iterator<Item = Asker> {
        self.waiters.keys().copied()
    }

    pub fn next_timer(&self) -> Time {
        let sweep_at =
            if self.waiters.is_empty() { Time::NEVER } else { self.swept + HAND_BACK_AFTER };
        self.deadlines.first().map_or(sweep_at, |(deadline, _)| sweep_at.min(*deadline))
    }

    /// The old queries that no lease will end.
    fn stale(&mut self, now: Time) -> Vec<Asker> {
        if self.waiters.is_empty() || now < self.swept + HAND_BACK_AFTER {
            return Vec::new();
        }
        self.swept = now;
        let is_stale = |waiter: &Waiter| {
            matches!((&waiter.work, waiter.wait), (Work::Query(..), Wait::Aside(_)))
                && now - waiter.arrived >= HAND_BACK_AFTER
        };
        self.waiters
            .iter()
            .filter(|(_, waiter)| is_stale(waiter))
            .map(|(&asker, _)| asker)
            .collect()
    }
}

impl Leader {
    pub(super) fn begin(&mut self, asker: Asker, work: Work, step: &mut Step) {
        // A gateway repeats a query that has gone long unanswered.
        if !self.waiting.waiters.contains_key(&asker) {
            self.attempt(asker, work, step.now, step);
        }
    }

    /// Gives every waiter that something has changed for another try.
    pub(super) fn serve_lines(&mut self, step: &mut Step) {
        while let Some(key) = self.lines.next_stirred() {
            self.notice_loan_ended(key, step);
            for asker in self.lines.take_aside(key) {
                self.retry(asker, step);
            }
            self.serve_in_order(key, step);
            self.lines.remove_if_unused(key);
        }
    }

    /// Ends the leases and the waits that have run out.
    pub(super) fn expire(&mut self, step: &mut Step) {
        let mut lapsed = self.waiting.stale(step.now);
        for ticket in self.lines.expired(step.now) {
            lapsed.extend(self.lines.end_lease(ticket));
        }
        for asker in lapsed {
            // If its gateway still wants it, it will ask again and get its place back.
            if self.dismiss(asker) {
                self.outbox.now(asker, Reply::Busy);
            }
        }
        while let Some(&(deadline, asker)) = self.waiting.deadlines.first()
            && deadline <= step.now
        {
            self.retry(asker, step);
        }
    }

    pub(super) fn leave(&mut self, ticket: Ticket) {
        for asker in self.lines.end_lease(ticket) {
            self.dismiss(asker);
        }
    }

    /// Whatever stops the oldest with some access stops the younger ones too, so they are not tried.
    fn serve_in_order(&mut self, key: Key, step: &mut Step) {
        let mut stuck = Vec::new();
        while let Some((access, asker)) = self.lines.front(key, &stuck) {
            if self.retry(asker, step) == Some(Wait::InLine(key, access)) {
                stuck.push(access);
            }
        }
    }

    /// Answers the request, or has it wait and says where.
    fn attempt(
        &mut self,
        asker: Asker,
        work: Work,
        arrived: Time,
        step: &mut Step,
    ) -> Option<Wait> {
        reclaim::rouse(&work, step);
        let wait = match &work {
            Work::Query(ticket, query) => self.query(asker, *ticket, query, arrived, step).err()?,
            Work::Commit(proposal) => self.commit(asker, proposal, arrived, step).err()?,
        };
        self.lines.join(wait, work.ticket(), asker);
        match (work.deadline(arrived), wait) {
            (Some(deadline), _) => drop(self.waiting.deadlines.insert((deadline, asker))),
            (None, Wait::InLine(..)) => self.lines.tie_to_lease(work.ticket(), asker, step.now),
            (None, _) => {}
        }
        self.waiting.waiters.insert(asker, Waiter { work, arrived, wait });
        Some(wait)
    }

    fn retry(&mut self, asker: Asker, step: &mut Step) -> Option<Wait> {
        let Waiter { work, arrived, wait } = self.remove_waiter(asker)?;
        let next = self.attempt(asker, work, arrived, step);
        if next != Some(wait) {
            self.lines.stir(wait.key());
        }
        next
    }

    fn dismiss(&mut self, asker: Asker) -> bool {
        self.votes.close_gap(asker);
        self.remove_waiter(asker).map(|waiter| self.lines.stir(waiter.wait.key())).is_some()
    }

    fn remove_waiter(&mut self, asker: Asker) -> Option<Waiter> {
        let waiter = self.waiting.waiters.remove(&asker)?;
        self.lines.quit(waiter.wait, waiter.work.ticket(), asker);
        if let Some(deadline) = waiter.work.deadline(waiter.arrived) {
            self.waiting.deadlines.remove(&(deadline, asker));
        }
        Some(waiter)
    }
}
