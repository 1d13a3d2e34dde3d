//! A scheduler that misbehaves at random, to show that safety does not depend on scheduling.
//!
//! It wraps the real scheduler's policies, and now and then gives the kernel some other answer that
//! the interface allows. It exists only with the `sabotage` feature, and acts only on a thread that
//! has a [`RandomScheduler`]. Every delay that it causes ends by itself.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use tessel_base::Time;
use tessel_state::Items;
use tessel_wire::{Access, Ask, Key, Seen, Taken};

use super::commit::CommitAttempt;
use super::read::ReadAttempt;
use crate::participant::{CommitPolicy, KeyAccess, Objection, ReadPolicy, View};
use crate::request::Wait;

/// The ways to misbehave, each named as the simulator reports it.
const GRANT: &str = "scheduler: ignored locks";
const FORGET: &str = "scheduler: forgot a lock";
const WAIT: &str = "scheduler: made a request wait";
const HOLD_VOTE: &str = "scheduler: held a vote";
const REFUSE: &str = "scheduler: refused";
const ANY_ITEM: &str = "scheduler: chose any item";

/// For each way, the probabilities that a seed chooses among. A scheduler that always ignores locks
/// still lets calls commit, but one that always delays or refuses would leave nothing to check.
const RATES: [(&str, [f64; 4]); 6] = [
    (GRANT, [0.0, 0.1, 0.6, 1.0]),
    (FORGET, [0.0, 0.0, 0.1, 0.6]),
    (WAIT, [0.0, 0.01, 0.05, 0.2]),
    (HOLD_VOTE, [0.0, 0.02, 0.2, 0.6]),
    (REFUSE, [0.0, 0.01, 0.05, 0.2]),
    (ANY_ITEM, [0.0, 0.1, 0.6, 1.0]),
];

/// The seed chooses one of these as the longest delay, in microseconds. The last outlasts the
/// timeouts of gateways and of recovery.
const MAX_DELAYS: [u64; 4] = [4_000, 30_000, 200_000, 1_500_000];

/// A query that changes where it waits has the other waiters retried, so random answers could keep
/// a crowd of them busy for ever without time passing. After this many attempts at one instant, the
/// real scheduler answers.
const MAX_ATTEMPTS_AT_ONCE: u32 = 100;

thread_local! {
    static DICE: RefCell<Option<Dice>> = const { RefCell::new(None) };
}

struct Dice {
    rng: Rng,
    rates: [(&'static str, f64); RATES.len()],
    max_delay: u64,
    misdeeds: Vec<&'static str>,
    /// The time of the last attempt at a request, and how many were made at that time.
    attempts: (Time, u32),
}

/// Makes the schedulers of all hosts on this thread misbehave, until it is dropped.
pub struct RandomScheduler(());

impl RandomScheduler {
    /// The seed decides how often each kind of misbehaviour happens, and when.
    pub fn start(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let rates = RATES.map(|(way, rates)| (way, rates[usize::from(rng.u8(..4))]));
        let max_delay = MAX_DELAYS[usize::from(rng.u8(..4))];
        DICE.set(Some(Dice {
            rng,
            rates,
            max_delay,
            misdeeds: Vec::new(),
            attempts: (Time::NEVER, 0),
        }));
        Self(())
    }

    /// Returns what the schedulers did, with an entry for each time.
    pub fn stop(self) -> Vec<&'static str> {
        DICE.take().map_or(Vec::new(), |dice| dice.misdeeds)
    }
}

impl Drop for RandomScheduler {
    fn drop(&mut self) {
        DICE.set(None);
    }
}

/// Decides whether to misbehave in this way now. If so, returns the result of `choose`.
fn draw<T>(way: &'static str, choose: impl FnOnce(&mut Dice) -> T) -> Option<T> {
    DICE.with_borrow_mut(|dice| {
        let dice = dice.as_mut().filter(|dice| dice.attempts.1 <= MAX_ATTEMPTS_AT_ONCE)?;
        let &(_, rate) = dice.rates.iter().find(|(other, _)| *other == way)?;
        (dice.rng.f64() < rate).then(|| {
            dice.misdeeds.push(way);
            choose(dice)
        })
    })
}

fn count_attempt(now: Time) {
    DICE.with_borrow_mut(|dice| {
        let Some(Dice { attempts: (last, count), .. }) = dice else { return };
        *count = if std::mem::replace(last, now) == now { *count + 1 } else { 1 };
    });
}

fn happens(way: &'static str) -> bool {
    draw(way, |_| ()).is_some()
}

impl Dice {
    /// Short delays are as common as long ones, on a logarithmic scale.
    fn delay(&mut self) -> Duration {
        let longest = self.max_delay >> self.rng.u32(..5);
        Duration::from_micros(self.rng.u64(1..=longest))
    }

    fn wait_at(&mut self, key: Key) -> Wait {
        if self.rng.bool() { Wait::Blocked(key) } else { Wait::Queued(key, Access::WRITE) }
    }

    fn item(&mut self, indexes: impl Iterator<Item = u64>, taken: &Taken) -> Option<u64> {
        let indexes: Vec<_> = indexes.filter(|&index| !taken.has(index)).collect();
        (!indexes.is_empty()).then(|| indexes[self.rng.u64(..indexes.len() as u64) as usize])
    }
}

/// Whether to refuse a query that would otherwise wait.
pub(super) fn refuses_read() -> bool {
    happens(REFUSE)
}

/// Until when to hold a vote, given the real scheduler's answer.
pub(super) fn hold_vote(until: Option<Time>, now: Time) -> Option<Time> {
    let until = until.filter(|_| !happens(GRANT));
    draw(HOLD_VOTE, |dice| now + dice.delay()).or(until)
}

/// The policy for one attempt at a query.
pub(crate) struct RandomRead<'a, 'b>(&'a mut ReadAttempt<'b>);

impl<'a, 'b> RandomRead<'a, 'b> {
    pub fn new(real: &'a mut ReadAttempt<'b>, now: Time) -> Self {
        count_attempt(now);
        Self(real)
    }

    /// Grants a request without looking at locks or intents, or else leaves it to the real policy.
    fn grant_or(
        &mut self,
        key: Key,
        view: View,
        real: impl FnOnce(&mut ReadAttempt) -> Result<(), Wait>,
    ) -> Result<(), Wait> {
        self.disturb(key, view)?;
        if happens(GRANT) { Ok(()) } else { real(self.0) }
    }

    /// May forget a lock on `key` or all the locks of its holder, and may make the query wait
    /// there.
    fn disturb(&mut self, key: Key, view: View) -> Result<(), Wait> {
        let scheduler = &mut *self.0.scheduler;
        if let Some(holder) = scheduler.locks.holder(key) {
            match draw(FORGET, |dice| dice.rng.bool()) {
                Some(true) => scheduler.release(holder),
                Some(false) => scheduler.release_key(holder, key),
                None => {}
            }
        }
        let Some((wait, delay)) = draw(WAIT, |dice| (dice.wait_at(key), dice.delay())) else {
            return Ok(());
        };
        scheduler.barriers.retry_later(key, view.now + delay);
        Err(wait)
    }
}

impl ReadPolicy for RandomRead<'_, '_> {
    fn before(&mut self, ask: &Ask, view: View) -> Result<(), Wait> {
        self.grant_or(ask.key, view, |real| real.before(ask, view))
    }

    fn acquire(&mut self, ask: &Ask, access: Access, view: View) -> Result<(), Wait> {
        self.grant_or(ask.key, view, |real| real.acquire(ask, access, view))
    }

    fn lock(&mut self, key: Key, access: Access, view: View) -> Result<(), Wait> {
        self.grant_or(key, view, |real| real.lock(key, access, view))
    }

    fn is_free(&self, ask: &Ask, view: View) -> bool {
        !happens(REFUSE) && (happens(GRANT) || self.0.is_free(ask, view))
    }

    fn reserve_front(&mut self, ask: &Ask, index: u64, view: View) -> Result<(), Wait> {
        self.grant_or(ask.key.var.at(index), view, |real| real.reserve_front(ask, index, view))
    }

    fn choose(&mut self, ask: &Ask, bag: &Items, taken: &Taken, view: View) -> Result<u64, Wait> {
        match draw(ANY_ITEM, |dice| dice.item(bag.items.keys().copied(), taken)).flatten() {
            Some(index) => self.disturb(ask.key.var.at(index), view).map(|()| index),
            None => self.0.choose(ask, bag, taken, view),
        }
    }

    fn choose_in(
        &mut self,
        ask: &Ask,
        bag: &Items,
        window: RangeInclusive<u64>,
        taken: &Taken,
        view: View,
    ) -> Result<Option<u64>, Wait> {
        if happens(REFUSE) {
            return Ok(None);
        }
        let indexes = bag.items.keys().copied().filter(|index| window.contains(index));
        match draw(ANY_ITEM, |dice| dice.item(indexes, taken)) {
            Some(index) => Ok(index),
            None => self.0.choose_in(ask, bag, window, taken, view),
        }
    }

    /// Which job is next is a promise of the queue, so only the reservation goes wrong.
    fn choose_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Result<u64, Wait> {
        match bag.candidates(&[]).next().filter(|_| happens(GRANT)) {
            Some(job) => self.disturb(ask.key.var.at(job.index), view).map(|()| job.index),
            None => self.0.choose_job(ask, bag, view),
        }
    }

    fn choose_free_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Option<u64> {
        self.0.choose_free_job(ask, bag, view)
    }

    fn on_wait(&mut self, unread: &[Ask], wait: Wait, view: View) {
        self.0.on_wait(unread, wait, view);
    }

    fn on_item(&mut self, asks: &[Ask], seen: &[Seen], view: View) {
        if !happens(GRANT) {
            self.0.on_item(asks, seen, view);
        }
    }
}

/// The policy for one attempt at a commit.
pub(crate) struct RandomCommit<'a>(CommitAttempt<'a>);

impl<'a> RandomCommit<'a> {
    pub fn new(real: CommitAttempt<'a>, now: Time) -> Self {
        count_attempt(now);
        Self(real)
    }

    /// Even a prepare may be made to wait. The queue attempts a commit again at its deadline, so no
    /// wait may begin after that.
    pub fn may_wait(&self, wait: Wait, arrived: Time, view: View) -> bool {
        let has_time = view.now < arrived + crate::timing::COMMIT_WAIT_TIMEOUT;
        let wrongly = draw(WAIT, |_| has_time);
        !happens(REFUSE) && wrongly.unwrap_or_else(|| self.0.may_wait(wait, arrived, view))
    }
}

impl CommitPolicy for RandomCommit<'_> {
    fn refuses(&self, accesses: &[KeyAccess]) -> bool {
        happens(REFUSE) || (!happens(GRANT) && self.0.refuses(accesses))
    }

    fn check(&self, access: &KeyAccess) -> Result<(), Objection> {
        if let Some(wait) = draw(WAIT, |dice| dice.wait_at(access.key)) {
            return Err(Objection::Wait(wait));
        }
        if happens(GRANT) { Ok(()) } else { self.0.check(access) }
    }
}
