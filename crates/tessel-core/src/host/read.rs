//! Answering queries.
//!
//! An answer is true from its `since` up to the clock shown with it. Every later commit gets a
//! timestamp above that clock, but one that has voted may land below it. So a query waits for the marks
//! that could change its answer. One that has not [voted](super::vote) may be passed.

use std::time::Duration;

use tessel_wire::host::Reply;
use tessel_wire::*;

use super::lines::Wait;
use super::{Asker, Leader, Step};
use crate::Time;
use crate::rules::Rule;
use crate::state::{Position, Variable};

/// A query without a lock that has waited this long, and still meets new marks, is told to get one.
const PATIENCE: Duration = Duration::from_millis(800);
/// A reader of counts never is, since on a busy count each such lock would stop all changes for two
/// round trips. If gaps have failed it for this long, it bars its keys until it and all like it are served.
/// That is a last resort, as each prepare that a bar refuses comes back as three requests.
const GAP_PATIENCE: Duration = Duration::from_millis(600);
const GUESS_PATIENCE: Duration = Duration::from_millis(90);
/// A count below this is far from overflowing, and a bound above it is only against that.
const ROOMY: i64 = i64::MAX / 2;

/// Until when a query with guesses waits for an item, rather than take another's loan or leave a guess
/// unanswered. It is of a first attempt that has nothing yet, so no one can be waiting for it.
pub fn patience(query: &Query, arrived: Time) -> Option<Time> {
    let Query::Read { asks, .. } = query else { return None };
    asks.last().filter(|ask| ask.want == Want::Guess).map(|_| arrived + GUESS_PATIENCE)
}

impl Leader {
    pub(super) fn query(
        &mut self,
        asker: Asker,
        priority: Priority,
        query: &Query,
        arrived: Time,
        step: &mut Step,
    ) -> Result<(), Wait> {
        let answer = match self.answer(priority, query, arrived, step) {
            Err(Wait::Aside(key)) if self.make_room(asker, key, query, arrived, step) => {
                return Err(Wait::Aside(key));
            }
            Err(Wait::Aside(_)) => Answer::Conflict,
            Err(wait) => {
                self.lines.unbar(asker);
                return Err(wait);
            }
            Ok(answer) => answer,
        };
        self.stop_making_room(asker);
        match (query, &answer) {
            (_, Answer::Conflict) => self.outbox.now(asker, Reply::Answer(answer)),
            (Query::Confirm { .. }, _) => self.confirm(asker, Reply::Answer(answer), step),
            (Query::Enrol(_) | Query::Export(..), _) => {
                self.outbox.when_durable(asker, Reply::Answer(answer), step)
            }
            _ if self.clock.is_under_ceiling() => self.outbox.now(asker, Reply::Answer(answer)),
            _ => self.outbox.when_durable(asker, Reply::Answer(answer), step),
        }
        Ok(())
    }

    /// Helps a query that waits for marks, and says whether it is worth its waiting on.
    ///
    /// Only a count is read past marks that have not voted. Anyone else who waits for such a mark
    /// would be waiting for the very vote that its gap holds.
    fn make_room(
        &mut self,
        asker: Asker,
        blocked: Key,
        query: &Query,
        arrived: Time,
        step: &Step,
    ) -> bool {
        let (counts, waited) = (exact_counts(query, step), step.now - arrived);
        if !counts.contains(&blocked) {
            self.stop_making_room(asker);
            return waited <= PATIENCE || !self.is_overtaken(blocked, arrived);
        }
        if waited > GAP_PATIENCE && self.is_overtaken(blocked, arrived) {
            self.lines.bar(asker, &counts);
        }
        self.open_gap(asker, blocked, counts, arrived, step.now);
        true
    }

    pub(super) fn stop_making_room(&mut self, reader: Asker) {
        self.votes.close_gap(reader);
        self.lines.unbar(reader);
    }

    /// Whether all the marks in a reader's way came after it did.
    fn is_overtaken(&self, key: Key, arrived: Time) -> bool {
        let mut markers = self.lines.markers(key, Access::READ);
        markers.all(|id| self.undecided[&id].prepared.is_some_and(|at| at > arrived))
    }

    fn confirm(&mut self, asker: Asker, reply: Reply, step: &Step) {
        let shown = if Rule::ConfirmWaitsForDisk.kept() {
            step.speculative.head()
        } else {
            Position::default()
        };
        match Rule::ConfirmChecksLead.kept() {
            true => self.outbox.when_checked(asker, reply, shown),
            false => self.outbox.when_durable(asker, reply, step),
        }
    }

    fn answer(
        &mut self,
        priority: Priority,
        query: &Query,
        arrived: Time,
        step: &mut Step,
    ) -> Result<Answer, Wait> {
        let term = self.term;
        match *query {
            Query::Read { ref asks, at } => {
                let seen = self.read_all(
                    priority,
                    asks,
                    patience(query, arrived).is_some_and(|end| step.now < end),
                    step,
                )?;
                self.clock.raise(at, step);
                Ok(Answer::Read { seen, clock: self.clock.show(step), term })
            }
            Query::Extend { ref conditions, at } | Query::Confirm { ref conditions, at } => {
                if !conditions.iter().all(|&condition| self.holds_from(condition, at, step)) {
                    return Ok(Answer::Conflict);
                }
                for &condition in conditions.iter().filter(|_| Rule::ConfirmWaitsForMarks.kept()) {
                    if let ReadCondition::Version(key, _) = condition
                        && self.has_voted_change(key)
                    {
                        return Err(Wait::Aside(key));
                    }
                }
                if Rule::ConfirmRaisesClock.kept() {
                    self.clock.raise(at, step);
                }
                Ok(Answer::Holds { clock: self.clock.show(step).max(at), term })
            }
            Query::Enrol(ref holder) => Ok(self.enrol(holder, step)),
            Query::Export(var, life_ms) => Ok(self.export(var, life_ms, step)),
        }
    }

    fn holds_from(&self, condition: ReadCondition, at: Timestamp, step: &Step) -> bool {
        match condition {
            ReadCondition::Version(key, version) => step.state().version(key) == version,
            ReadCondition::Within(key, bounds) => {
                self.within_since(key, bounds, step).is_some_and(|since| since <= at)
            }
            // It has no span.
            ReadCondition::LeftBy(..) => false,
        }
    }

    fn read_all(
        &mut self,
        priority: Priority,
        asks: &[Ask],
        patient: bool,
        step: &Step,
    ) -> Result<Vec<Seen>, Wait> {
        let (mut all, mut weight) = (Vec::with_capacity(asks.len()), 0);
        let mut has_item = false;
        for ask in asks {
            let is_guess = ask.want == Want::Guess;
            if is_guess && has_item {
                break;
            }
            if patient && self.is_all_lent(priority, ask, step) {
                return Err(Wait::InLine(ask.key, Access::empty()));
            }
            let seen = match self.read(priority, ask, step) {
                Err(_) if is_guess => break,
                Err(wait) => {
                    return Err(self.claim_ahead(priority, &asks[all.len()..], wait, step));
                }
                Ok(seen) => seen,
            };
            has_item |= matches!(seen.found, Found::Item { .. });
            weight += seen.weight();
            if weight > limits::TRANSACTION_BYTES {
                break;
            }
            all.push(seen);
        }
        if has_item {
            self.keep_empty(priority, asks, &all, step.now);
        }
        Ok(all)
    }

    /// A taker that goes past an empty bag to another's item relies on the first staying empty. If
    /// that one is busy it seldom would, so puts wait for the taker's commit.
    fn keep_empty(&mut self, priority: Priority, asks: &[Ask], all: &[Seen], now: Time) {
        for (ask, seen) in asks.iter().zip(all) {
            if let (Want::Item { .. } | Want::Guess, Found::Count(0)) = (&ask.want, &seen.found) {
                _ = self.lines.take_lock(ask.key, Access::READ, priority, now);
            }
        }
    }

    /// A request that waits only for a mark takes its other locks meanwhile. Otherwise new marks
    /// would come on those keys, and it would wait for each in turn.
    fn claim_ahead(&mut self, priority: Priority, asks: &[Ask], wait: Wait, step: &Step) -> Wait {
        if self.lines.holder(wait.key()) == Some(priority) {
            for ask in asks.iter().filter(|ask| ask.lock == Lock::Batch && ask.want == Want::Exact)
            {
                _ = self.lines.take_lock(ask.key, Access::WRITE, priority, step.now);
            }
        }
        wait
    }

    fn read(&mut self, priority: Priority, ask: &Ask, step: &Step) -> Result<Seen, Wait> {
        let Some(cell) = step.state().cell(ask.key) else { return self.read_missing(ask.key) };
        let (found, since) = match self.read_inexactly(priority, ask, cell, step)? {
            Some(answer) => answer,
            None => (self.read_exactly(priority, ask, cell, step)?, cell.version),
        };
        let durable = self.clock.is_durable(cell.version);
        Ok(Seen { found, version: cell.version, since, durable })
    }

    fn read_missing(&self, key: Key) -> Result<Seen, Wait> {
        // The commit that creates it may be undecided here, though its maker has been answered.
        let head = key.var.head();
        wait_if(self.lines.is_marked_against(head, Access::READ), head)?;
        // It may have been there until the last sweep, which the clock is past.
        let since =
            if Rule::MissingSinceSweep.kept() { self.clock.last() } else { Timestamp::NEVER };
        Ok(Seen { found: Found::Missing, version: Timestamp::NEVER, since, durable: true })
    }

    /// An answer that does not give away the cell's content, and the start of its span, if the ask
    /// has one. It stays true while others change the cell.
    fn read_inexactly(
        &mut self,
        priority: Priority,
        ask: &Ask,
        cell: &Cell,
        step: &Step,
    ) -> Result<Option<(Found, Timestamp)>, Wait> {
        let wrong_kind = Ok(Some((Found::WrongKind, Timestamp::NEVER)));
        match (&ask.want, &cell.content) {
            (&Want::Lock(access), content) => {
                // An addition that could overflow, or break a mark's bound, must wait for the marks.
                let is_tight = matches!(*content, Content::Count(count) if count > ROOMY)
                    || self.lines.marks(ask.key).any(|mark| mark.bounds.max < ROOMY);
                let access = if is_tight { access | Access::WRITE } else { access };
                self.lines.take_lock(ask.key, access, priority, step.now)?;
                Ok(Some((Found::Lock, Timestamp::NEVER)))
            }
            (Want::IfFree, _) => {
                let access = if ask.lock == Lock::Shared { Access::READ } else { Access::WRITE };
                let is_free = self.lines.is_free(ask.key, access, priority);
                Ok((!is_free).then_some((Found::Busy, Timestamp::NEVER)))
            }
            (Want::Exact | Want::Listing(_), _) => Ok(None),
            (_, Content::Value(_)) => wrong_kind,
            (&Want::Within(bounds), _) => {
                let Some(since) = self.within_since(ask.key, bounds, step) else { return Ok(None) };
                self.enter(priority, ask, Access::CHANGE, step.now)?;
                Ok(Some((Found::Within, since)))
            }
            (Want::Item { .. } | Want::Guess, _) => {
                let taken = if let Want::Item { taken } = &ask.want { &taken[..] } else { &[] };
                let items = step.state().variable(ask.key.var).and_then(Variable::items);
                let Some(items) = items else { return wrong_kind };
                let item = |index| Found::Item { index, value: items.items[&index].clone() };
                let lent = self.lend(priority, ask, items, taken, step.now)?;
                Ok(lent.map(|(index, since)| (item(index), since)))
            }
        }
    }

    /// "Short" and "empty" are exact answers too: they conflict with whatever would end them.
    fn read_exactly(
        &mut self,
        priority: Priority,
        ask: &Ask,
        cell: &Cell,
        step: &Step,
    ) -> Result<Found, Wait> {
        // "Short" seldom has to last, and on a busy count its lock would hold up every change.
        if !matches!((&ask.want, ask.lock), (Want::Within(_), Lock::Shared)) {
            self.enter(priority, ask, Access::READ, step.now)?;
        }
        let is_marked = match passes_unvoted(&ask.want, &cell.content) {
            true => self.has_voted_change(ask.key),
            false => self.lines.is_marked_against(ask.key, Access::READ),
        };
        wait_if(is_marked, ask.key)?;
        Ok(match (&ask.want, &cell.content) {
            (&Want::Listing(from), _) => match step.state().variable(ask.key.var) {
                Some(Variable::Table(table, _)) => Found::Listing(table.list(from).into()),
                _ => Found::WrongKind,
            },
            (_, Content::Value(value)) => Found::Value(value.clone()),
            (_, Content::Count(count)) => Found::Count(*count),
        })
    }

    /// Takes the lock that `ask` wants, if any, for an answer that uses the key with `access`.
    pub(super) fn enter(
        &mut self,
        priority: Priority,
        ask: &Ask,
        access: Access,
        now: Time,
    ) -> Result<(), Wait> {
        match ask.lock {
            Lock::None => Ok(()),
            Lock::Shared => self.lines.take_lock(ask.key, access, priority, now),
            Lock::Exclusive | Lock::Batch => {
                self.lines.take_lock(ask.key, Access::WRITE, priority, now)
            }
        }
    }
}

/// Whether an exact answer goes ahead of the prepares that have not voted. Any could, but for the
/// others that would most likely lead to a rerun.
fn passes_unvoted(want: &Want, content: &Content) -> bool {
    match (want, content) {
        (Want::Exact | Want::Listing(_), Content::Count(_)) => true,
        (Want::Within(bounds), &Content::Count(count)) => !bounds.covers(Bounds::exactly(count)),
        _ => false,
    }
}

fn wait_if(is_marked: bool, key: Key) -> Result<(), Wait> {
    if is_marked && Rule::ReadWaitsForMarks.kept() { Err(Wait::Aside(key)) } else { Ok(()) }
}

/// The counts that a query reads past the marks that have not voted.
fn exact_counts(query: &Query, step: &Step) -> Vec<Key> {
    let Query::Read { asks, .. } = query else { return Vec::new() };
    let passes = |ask: &&Ask| {
        step.state().cell(ask.key).is_some_and(|cell| passes_unvoted(&ask.want, &cell.content))
    };
    asks.iter().filter(passes).map(|ask| ask.key).collect()
}
