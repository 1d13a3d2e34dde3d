//! Answering queries.
//!
//! An answer has a validity interval: it is true from its `since` up to the clock shown with it.
//!
//! - Every later commit gets a timestamp above that clock, but a transaction that has voted may
//!   commit below it. So a query waits for the intents that could change its answer. It may pass
//!   the intents of a transaction that has not [voted](super::vote).
//! - An answer that shows the clock is sent only once a timestamp bound at or above it is durable.

use std::ops::RangeInclusive;

use tessel_state::{Items, Position, QueueView, Surroundings, Variable, whole};
use tessel_wire::host::Reply;
use tessel_wire::*;

use super::{Participant, View, access, escrow};
use crate::Step;
use crate::jobs::access::awaits_earlier_job;
use crate::jobs::writes::last_vacated;
use crate::request::{Asker, Wait};
use crate::rules;

/// How the scheduler takes part in a read. It can take locks, make the read wait, and choose a
/// bag's item.
pub trait ReadPolicy {
    /// Called before each ask is read. An error makes the whole query wait, even if the ask is a
    /// speculative take.
    fn before(&mut self, ask: &Ask, view: View) -> Result<(), Wait>;

    /// Called before `ask` is given an answer that uses its key with `access`.
    fn acquire(&mut self, ask: &Ask, access: Access, view: View) -> Result<(), Wait>;

    /// Serves a [`Want::Lock`].
    fn lock(&mut self, key: Key, access: Access, view: View) -> Result<(), Wait>;

    /// Whether a [`Want::IfFree`] is to be read, rather than answered [`Found::Busy`].
    fn is_free(&self, ask: &Ask, view: View) -> bool;

    /// Called before `ask` is given the item at `index`, which is the next in its queue.
    fn reserve_front(&mut self, ask: &Ask, index: u64, view: View) -> Result<(), Wait>;

    /// Chooses an item of `bag` that is not in `taken`. There is at least one.
    fn choose(&mut self, ask: &Ask, bag: &Items, taken: &Taken, view: View) -> Result<u64, Wait>;

    /// Chooses an item of `bag` that is in `window` and not in `taken`, if one is free now.
    fn choose_in(
        &mut self,
        ask: &Ask,
        bag: &Items,
        window: RangeInclusive<u64>,
        taken: &Taken,
        view: View,
    ) -> Result<Option<u64>, Wait>;

    /// Chooses one of the jobs that can be claimed from a work queue's `bag`. There is at least one.
    fn choose_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Result<u64, Wait>;

    /// Chooses one of those jobs, if one is free now.
    fn choose_free_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Option<u64>;

    /// Called when the query has to wait at the first of `unread`.
    fn on_wait(&mut self, unread: &[Ask], wait: Wait, view: View);

    /// Called with the whole answer, if it includes an item.
    fn on_item(&mut self, asks: &[Ask], seen: &[Seen], view: View);
}

impl Participant {
    /// Answers a query, or says what it has to wait for.
    pub fn read(
        &mut self,
        asker: Asker,
        query: &Query,
        policy: &mut impl ReadPolicy,
        step: &mut Step,
    ) -> Result<(), Wait> {
        if let Query::Enrol(enrolment) = query
            && !self.log_unborn_slice(std::slice::from_ref(enrolment), step)
        {
            // The gateway asks again, and the next slice is logged then.
            self.outbox.now(asker, Reply::Busy);
            return Ok(());
        }
        if let Query::DropCopy(stamp) = *query
            && !self.void_copy(stamp, step.state())
        {
            self.outbox.now(asker, Reply::Busy);
            return Ok(());
        }
        self.await_thaw(query)?;
        for ask in query.asks() {
            if let (jobs::TALLY, Want::Jobs(_)) = (ask.key.index, &ask.want) {
                self.ensure_tally(ask.key.var, step);
            }
        }
        let answer = self.answer(query, policy, step)?;
        let is_conflict = matches!(answer, Answer::Conflict);
        // No call parks on a job or lease that has gone for good, so that must not be taken back.
        let shows_vacancy =
            query.asks().iter().any(|it| last_vacated(it.key, step.state()).is_some());
        let is_settled = self.clock.is_under_bound()
            && !self.decisions.may_show_in(query, &answer)
            && !shows_vacancy;
        let reply = Reply::Answer(answer);
        match query {
            _ if is_conflict => self.outbox.now(asker, reply),
            Query::Confirm { .. }
            | Query::ConfirmedRead(_)
            | Query::Import(_)
            | Query::Recollect(_) => self.confirm(asker, reply, step),
            // A deposed leader would miss what the true leader's barrier must record, or what the
            // true leader has unlisted.
            Query::Enrol(it)
                if (!it.adopted.is_empty() || it.sponsors.is_some())
                    && tessel_base::rules::AdoptionProvesLead.kept() =>
            {
                self.confirm(asker, reply, step)
            }
            Query::Read { .. } | Query::Extend { .. } if is_settled => {
                self.outbox.now(asker, reply)
            }
            _ => self.outbox.when_durable(asker, reply, step),
        }
        Ok(())
    }

    /// Confirms that these bags and queues are empty, for `span` timestamps after `at` or a later one.
    /// Returns false unless they surely are.
    pub fn confirm_empty(
        &mut self,
        asker: Asker,
        vars: &[VarId],
        (at, span): (Timestamp, u32),
        step: &mut Step,
    ) -> bool {
        let mut since = Timestamp::NEVER;
        for var in vars {
            match escrow::version_if_within(var.head(), Bounds::exactly(0), self.view(step)) {
                Some(version) => since = since.max(version),
                None => return false,
            }
        }
        self.clock.raise(at, step);
        let shown = self.clock.show(step);
        self.clock.raise(Timestamp(shown.0 + u64::from(span)), step);
        let reply = Reply::Sight(deferred::Sight::Empty(shown));
        if self.clock.is_under_bound() && rules::ConfirmUsesReadIndex.kept() {
            let emptied =
                self.clock.durable_at(since).filter(|_| rules::ConfirmWaitsForDisk.kept());
            self.outbox.after_read_index(asker, reply, emptied.unwrap_or_default());
        } else {
            self.confirm(asker, reply, step);
        }
        true
    }

    /// Sends a reply once all that it may show is durable, and this leader is known to lead still.
    pub(crate) fn confirm(&mut self, asker: Asker, reply: Reply, step: &Step) {
        let shown = match rules::ConfirmWaitsForDisk.kept() {
            true => step.speculative.head(),
            false => Position::default(),
        };
        match rules::ConfirmUsesReadIndex.kept() {
            true => self.outbox.after_read_index(asker, reply, shown),
            false => self.outbox.when_durable(asker, reply, step),
        }
    }

    fn answer(
        &mut self,
        query: &Query,
        policy: &mut impl ReadPolicy,
        step: &mut Step,
    ) -> Result<Answer, Wait> {
        let term = self.term;
        match *query {
            Query::Read { ref asks, .. } | Query::ConfirmedRead(ref asks) => {
                let seen = self.read_all(asks, policy, self.view(step))?;
                for (ask, seen) in asks.iter().zip(&seen).filter(|it| it.1.found == Found::Within) {
                    let view = View { intents: &self.intents, state: step.state(), now: step.now };
                    self.extremes.follow(ask.key, seen.since, view);
                }
                self.clock.raise(query.at(), step);
                let clock = self.clock.show(step);
                assert!(
                    seen.iter().all(|seen| seen.since <= clock)
                        || !(rules::DecisionRaisesClock.kept() && rules::ClockUnderBound.kept()),
                    "a validity interval is not empty"
                );
                Ok(Answer::Read { seen, clock, term })
            }
            Query::Extend { ref conditions, at } | Query::Confirm { ref conditions, at } => {
                if !conditions.iter().all(|&it| self.holds_from(it, at, self.view(step)))
                    || self.is_overtaken_by_purge(conditions, at, step.state())
                {
                    return Ok(Answer::Conflict);
                }
                for &condition in conditions.iter().filter(|_| rules::ConfirmWaitsForIntents.kept())
                {
                    let ReadCondition::Version(key, _) = condition else { continue };
                    let mut keys = [key].into_iter().chain(access::head_if_missing(condition));
                    if let Some(key) = keys.find(|&key| self.intents.has_voted_writer(key)) {
                        return Err(Wait::Blocked(key));
                    }
                }
                if rules::ConfirmRaisesClock.kept() {
                    self.clock.raise(at, step);
                }
                Ok(Answer::Holds { clock: self.clock.show(step).max(at), term })
            }
            Query::Enrol(ref enrolment) => Ok(self.enrol(enrolment, step)),
            Query::Export(var, life_ms) => Ok(self.export(var, life_ms, step)),
            Query::Import(var) => Ok(self.import(var, step)),
            Query::DropCopy(_) => Ok(Answer::Holds { clock: self.clock.show(step), term }),
            Query::Feed(_) => unreachable!("the leader serves the feed by itself"),
            Query::Recollect(id) => Ok(Answer::Recollection(step.state().recollect(id))),
        }
    }

    fn holds_from(&self, condition: ReadCondition, at: Timestamp, view: View) -> bool {
        match condition {
            ReadCondition::Version(key, version) => view.state.version(key) == version,
            ReadCondition::Within(key, bounds) => {
                self.within_since(key, bounds, view).is_some_and(|since| since <= at)
            }
            // A batch's speculative value has no validity interval.
            ReadCondition::LeftBy(..) => false,
        }
    }

    /// The timestamp since which the count has been within `bounds`, whichever way undecided
    /// transactions go.
    pub fn within_since(&self, key: Key, bounds: Bounds, view: View) -> Option<Timestamp> {
        self.extremes.within_since(key, bounds, view)
    }

    fn read_all(
        &self,
        asks: &[Ask],
        policy: &mut impl ReadPolicy,
        view: View,
    ) -> Result<Vec<Seen>, Wait> {
        let (mut all, mut weight) = (Vec::with_capacity(asks.len()), 0);
        let mut has_item = false;
        for ask in asks {
            let is_speculative_take = ask.want == Want::SpeculativeTake;
            if is_speculative_take && has_item {
                break;
            }
            policy.before(ask, view)?;
            let seen = match self.read_one(ask, policy, view) {
                Err(_) if is_speculative_take => break,
                Err(wait) => {
                    policy.on_wait(&asks[all.len()..], wait, view);
                    return Err(wait);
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
            policy.on_item(asks, &all, view);
        }
        Ok(all)
    }

    fn read_one(&self, ask: &Ask, policy: &mut impl ReadPolicy, view: View) -> Result<Seen, Wait> {
        let Some(cell) = view.state.cell(ask.key) else { return self.read_missing(ask.key, view) };
        let (found, since) = match self.read_inexactly(ask, cell, policy, view)? {
            Some(answer) => answer,
            None => {
                let found = self.read_exactly(ask, cell, policy, view)?;
                let since = self.unchanged_since(ask.key, cell.version, view);
                (found, since.max(heads_behind(ask, view)))
            }
        };
        let since = if since == Timestamp::NEVER { since } else { since.max(self.frozen.floor) };
        let durable = self.clock.is_durable(cell.version);
        Ok(Seen { found, version: cell.version, since, durable })
    }

    fn read_missing(&self, key: Key, view: View) -> Result<Seen, Wait> {
        // The transaction that creates the variable may be undecided here, though it has committed.
        let head = key.var.head();
        block_if(self.intents.conflict_with(head, Access::READ), head)?;
        // An index beyond a variable's end has always been missing. Anything else may have existed
        // until the host last deleted garbage. The clock is past that time.
        let is_beyond_end = view.state.variable(key.var).is_some_and(|it| it.items().is_none());
        let may_have_existed = !is_beyond_end && rules::MissingSinceSweep.kept();
        let since = if may_have_existed { self.clock.last() } else { Timestamp::NEVER };
        Ok(Seen { found: Found::Missing, version: Timestamp::NEVER, since, durable: true })
    }

    /// Returns an answer that does not reveal the cell's content, if the ask has one, and the start of
    /// its validity interval. Such an answer stays true while others change the cell.
    fn read_inexactly(
        &self,
        ask: &Ask,
        cell: &Cell,
        policy: &mut impl ReadPolicy,
        view: View,
    ) -> Result<Option<(Found, Timestamp)>, Wait> {
        let wrong_kind = Ok(Some((Found::WrongKind, Timestamp::NEVER)));
        match (&ask.want, &cell.content) {
            (&Want::Lock(access), _) => {
                policy.lock(ask.key, access, view)?;
                Ok(Some((Found::Lock, Timestamp::NEVER)))
            }
            (Want::IfFree, _) => {
                Ok((!policy.is_free(ask, view)).then_some((Found::Busy, Timestamp::NEVER)))
            }
            (&Want::Inspect(inspect), _) => {
                let variable = view.state.variable(ask.key.var);
                let found = variable.map(|it| it.inspect(ask.key.index, inspect).into());
                Ok(Some((found.map_or(Found::Missing, Found::Inspection), Timestamp::NEVER)))
            }
            (Want::Exact | Want::Listing(_), _) => Ok(None),
            (_, Content::Value(_)) => wrong_kind,
            (Want::Jobs(question), _) if question.about == jobs::About::Glance => {
                Ok(Some((self.answer_question(ask.key.var, question, view), Timestamp::NEVER)))
            }
            (Want::Jobs(question), _) if let jobs::About::First(run) = question.about => {
                Ok(Some((first_jobs(ask, (question, run), policy, view)?, Timestamp::NEVER)))
            }
            (Want::Jobs(question), _) => offer_jobs(ask, question, policy, view),
            (&Want::Following { after, most }, _) => {
                match view.state.variable(ask.key.var).and_then(Variable::items) {
                    Some(queue) if queue.is_queue() => {
                        Ok(Some(read_following(ask.key.var, queue, after, most, view)))
                    }
                    _ => wrong_kind,
                }
            }
            (&Want::Within(bounds), _) => {
                let Some(since) = self.within_since(ask.key, bounds, view) else { return Ok(None) };
                policy.acquire(ask, Access::CHANGE, view)?;
                Ok(Some((Found::Within, since)))
            }
            (Want::Item { .. } | Want::SpeculativeTake | Want::Front(_), _) => {
                match (view.state.variable(ask.key.var).and_then(Variable::items), &ask.want) {
                    (Some(queue), &Want::Front(count)) if queue.is_queue() => {
                        read_front(ask, queue, count, policy, view)
                    }
                    (None, _) | (_, Want::Front(_)) => wrong_kind,
                    (Some(items), _) => read_item(ask, items, policy, view),
                }
            }
        }
    }

    /// "Out of bounds" and "empty" are exact answers too: they conflict with any change to the count.
    fn read_exactly(
        &self,
        ask: &Ask,
        cell: &Cell,
        policy: &mut impl ReadPolicy,
        view: View,
    ) -> Result<Found, Wait> {
        policy.acquire(ask, Access::READ, view)?;
        let is_blocked = match passes_unvoted(&ask.want, &cell.content) {
            true => self.intents.has_voted_writer(ask.key),
            false => self.intents.conflict_with(ask.key, Access::READ),
        };
        block_if(is_blocked, ask.key)?;
        Ok(match (&ask.want, &cell.content) {
            (&Want::Listing(from), _) => {
                let listing = view.state.variable(ask.key.var).and_then(|it| it.list(from));
                listing.map_or(Found::WrongKind, |it| Found::Listing(it.into()))
            }
            (Want::Jobs(question), _) => self.answer_question(ask.key.var, question, view),
            (_, Content::Value(value))
                if jobs::JobKey::of(ask.key.index).has_records()
                    && view.state.variable(ask.key.var).is_some_and(|it| it.jobs().is_some()) =>
            {
                Found::Value(whole(ask.key, value, |letter| view.state.item(letter)))
            }
            (_, Content::Value(value)) => Found::Value(value.clone()),
            (_, Content::Count(count)) => Found::Count(*count),
        })
    }

    fn answer_question(
        &self,
        var: VarId,
        question: &jobs::Question,
        View { state, now, .. }: View,
    ) -> Found {
        let queue = state.variable(var).and_then(|it| QueueView::new(var, it, question));
        let around =
            Surroundings { variable: &|var| state.variable(var).cloned(), timers: state.timers() };
        let mut found = queue.map_or(Found::WrongKind, |queue| queue.answer(around));
        if let Found::Jobs(report) = &mut found
            && let jobs::Report::Counts(counts) = &mut **report
        {
            counts.now = self.clock.cluster_time(now);
        }
        found
    }
}

/// A report at a work queue's tally shows plain items and dead letters too, which change only their heads.
/// It is true only since the later version of those, so a worker that has read older ones finds a conflict.
fn heads_behind(ask: &Ask, view: View) -> Timestamp {
    let (jobs::TALLY, Want::Jobs(_)) = (ask.key.index, &ask.want) else { return Timestamp::NEVER };
    let version = |var: VarId| view.state.version(var.head());
    version(ask.key.var).max(version(jobs::dead_letters_of(ask.key.var)))
}

/// Returns the jobs for a claim and the start of their validity interval, unless the answer relies on the head.
fn offer_jobs(
    ask: &Ask,
    question: &jobs::Question,
    policy: &mut impl ReadPolicy,
    view: View,
) -> Result<Option<(Found, Timestamp)>, Wait> {
    let (var, jobs::About::Next(run)) = (ask.key.var, question.about) else { return Ok(None) };
    let queue = view.state.variable(var).and_then(|it| QueueView::new(var, it, question));
    let Some(mut queue) = queue.filter(|it| !it.bag.is_empty()) else { return Ok(None) };
    let mut index = policy.choose_job(ask, &queue.bag, view)?;
    if queue.is_own(index) {
        return Ok(None);
    }
    let check = |index, bag: &Items| {
        block_if_taken(var.at(index), view)?;
        block_if(awaits_earlier_job(var.at(index), bag, view.intents), ask.key)
    };
    check(index, &queue.bag)?;
    // The work for an answer stays in proportion to its question.
    let more = question.own.len().min(run.more as usize);
    let (mut offers, mut since, mut bytes) = (Vec::new(), Timestamp::NEVER, 0);
    loop {
        since = since.max(queue.claimable_since(index));
        offers.push(queue.offer(index));
        let offer = &offers[offers.len() - 1];
        bytes += offer.value.weight();
        if offers.len() > more || bytes >= limits::VALUE_BYTES {
            break;
        }
        queue.pass(offer, run);
        match policy.choose_free_job(ask, &queue.bag, view) {
            Some(next) if !queue.is_own(next) && check(next, &queue.bag).is_ok() => index = next,
            _ => break,
        }
    }
    Ok(Some((Found::Jobs(jobs::Report::Next(offers).into()), since)))
}

/// Answers [`jobs::About::First`].
fn first_jobs(
    ask: &Ask,
    (question, run): (&jobs::Question, jobs::Run),
    policy: &mut impl ReadPolicy,
    view: View,
) -> Result<Found, Wait> {
    /// It bounds the work for one answer. Consumers reserve items from the front.
    const MAX_JOBS: usize = 1024;
    let var = ask.key.var;
    let queue = view.state.variable(var).and_then(|it| QueueView::new(var, it, question));
    let Some(mut queue) = queue else { return Ok(Found::WrongKind) };
    let mut offers = Vec::new();
    for left in (0..=run.more).rev().take(MAX_JOBS) {
        let Some(job) = queue.bag.candidates(&[]).next().map(|it| var.at(it.index)) else { break };
        if ask.lock != Lock::None && !queue.is_own(job.index) {
            block_if(awaits_earlier_job(job, &queue.bag, view.intents), ask.key)?;
            policy.lock(job, Access::WRITE, view)?;
        }
        let offer = queue.offer(job.index);
        offers.push(jobs::Offer { value: Value::default(), ..offer });
        if left == 0 || queue.is_own(job.index) {
            break;
        }
        queue.pass(&offer, run);
    }
    Ok(Found::Jobs(jobs::Report::Next(offers).into()))
}

/// Returns an item and the start of its validity interval, or `None` if the attempt has taken them all.
fn read_item(
    ask: &Ask,
    items: &Items,
    policy: &mut impl ReadPolicy,
    view: View,
) -> Result<Option<(Found, Timestamp)>, Wait> {
    let taken = if let Want::Item { taken } = &ask.want { taken } else { Taken::NONE };
    let (index, since) = if items.is_queue() {
        let after = taken.iter().max().map_or(0, |last| last.saturating_add(1));
        let Some((&index, _)) = items.items.get_next(&after) else { return Ok(None) };
        policy.reserve_front(ask, index, view)?;
        // The item has been at the front only since the last pop. So an attempt must extend its earlier
        // items after any pop, which `decider::true_since` relies on.
        (index, items.head.version)
    } else if let Some(window) = taken.window.clone() {
        let Some(index) = policy.choose_in(ask, items, window, taken, view)? else {
            return Ok(Some((Found::Busy, Timestamp::NEVER)));
        };
        (index, Timestamp(index))
    } else if items.items.keys().all(|&index| taken.has(index)) {
        // A work queue makes a plain item of a job only for a client that surely wants it.
        let has_records = items.len() > items.items.len();
        return block_if(has_records && ask.want == Want::SpeculativeTake, ask.key).map(|()| None);
    } else {
        let index = policy.choose(ask, items, taken, view)?;
        (index, Timestamp(index))
    };
    debug_assert!(!taken.has(index), "an attempt is given an item at most once");
    block_if_taken(ask.key.var.at(index), view)?;
    Ok(Some((Found::Item { index, value: items.items[&index].clone() }, since)))
}

/// As [`read_item`], for the first `count` items of a queue, or as many as a batch could take.
fn read_front(
    ask: &Ask,
    queue: &Items,
    count: u32,
    policy: &mut impl ReadPolicy,
    view: View,
) -> Result<Option<(Found, Timestamp)>, Wait> {
    let Some(&(first, _)) = queue.items.get_min() else { return Ok(None) };
    policy.reserve_front(ask, first, view)?;
    let (mut front, mut weight) = (Vec::new(), 0);
    for (&index, value) in queue.items.iter().take(count as usize) {
        block_if_taken(ask.key.var.at(index), view)?;
        front.push((index, value.clone()));
        weight += value.weight();
        if weight >= limits::VALUE_BYTES {
            break;
        }
    }
    Ok(Some((Found::Front(front), queue.head.version)))
}

/// As [`read_item`] would answer for each of these items in turn, up to the first that it would wait for.
fn read_following(
    var: VarId,
    queue: &Items,
    after: u64,
    most: u32,
    view: View,
) -> (Found, Timestamp) {
    /// The reader may want none of them.
    const MAX_BYTES: usize = 64 << 10;
    let mut weight = 0;
    let items = queue.items.range(after.saturating_add(1)..).take(most as usize);
    let items = items.take_while(|&(&index, value)| {
        weight += size_of::<u64>() + value.weight();
        weight <= MAX_BYTES && block_if_taken(var.at(index), view).is_ok()
    });
    (
        Found::Front(items.map(|(&index, value)| (index, value.clone())).collect()),
        queue.head.version,
    )
}

/// An undecided transaction that takes an item may commit inside the answer's validity interval.
fn block_if_taken(item: Key, view: View) -> Result<(), Wait> {
    block_if(view.intents.any_on(item) && rules::ItemReadWaitsForIntents.kept(), item)
}

/// Whether an exact read may pass the intents of transactions that have not voted. That is safe for
/// any read, but only a read of a count gains by it: any other read would most likely have to
/// rerun.
pub fn passes_unvoted(want: &Want, content: &Content) -> bool {
    match (want, content) {
        (Want::Exact | Want::Listing(_) | Want::Jobs(_), Content::Count(_)) => true,
        (Want::Within(bounds), &Content::Count(count)) => !bounds.covers(Bounds::exactly(count)),
        _ => false,
    }
}

fn block_if(is_blocked: bool, key: Key) -> Result<(), Wait> {
    if is_blocked && rules::ReadWaitsForIntents.kept() { Err(Wait::Blocked(key)) } else { Ok(()) }
}
