//! A **straddle** is a rerun's first read, when it queues for locks on several hosts at once.
//!
//! Such a read is granted its uncontended keys at once. If it kept those locks while it waited for
//! a busy key, other calls would queue behind it, and its own answers would be stale by the time
//! its last lock came. So after a moment the read **yields**: it releases each lock that it is
//! granted until the last one comes, and then reads the released keys again.
//!
//! A read yields at most once, and keeps its priority. Straddles affect only speed, never safety.

use std::collections::VecDeque;

use tessel_base::Time;
use tessel_wire::{Answer, Ask, HostId, Key, Lock, Priority, Query, Timestamp, Want};

use super::{Event, Gather, Reads, Slot};
use crate::transport::Transport;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Holding,
    Yielding,
    /// Every host has answered once, and the stale answers are being fetched again. That is done
    /// only once, or it could go on for ever.
    Ending,
}

#[derive(Clone, Debug)]
pub struct Straddle {
    parts: Vec<(HostId, Vec<Ask>)>,
    stage: Stage,
}

/// The answer to each part, if it has come.
type Answers<'a> = &'a [Option<Answer>];

impl Straddle {
    /// Returns `None` unless the queries are a rerun's first read on several hosts. A later read
    /// must not yield, because it may rely on the locks that its call holds.
    pub fn of(queries: &[(HostId, Query)]) -> Option<Self> {
        let part = |(host, query): &(HostId, Query)| Some((*host, first_asks(query)?.to_vec()));
        let parts = is_straddle(queries).then(|| queries.iter().map(part).collect()).flatten()?;
        Some(Self { parts, stage: Stage::Holding })
    }

    /// Starts to yield. Returns the keys to release.
    pub fn start_yielding(&mut self, answers: Answers) -> Vec<Key> {
        if self.stage != Stage::Holding {
            return Vec::new();
        }
        self.stage = Stage::Yielding;
        let granted = (0..answers.len()).filter(|&slot| answers[slot].is_some());
        granted.flat_map(|slot| self.to_give_back(slot)).collect()
    }

    /// The keys to release when the part at `slot` has been answered and another part has not.
    pub fn to_give_back(&self, slot: usize) -> impl Iterator<Item = Key> {
        self.parts[slot].1.iter().map(|ask| ask.key).filter(|_| self.stage == Stage::Yielding)
    }

    /// Notes that the part at `last` has been answered. If every part now has an answer, returns
    /// the stale parts that must be fetched again, each with its index.
    pub fn freshen(&mut self, answers: Answers, last: usize) -> Vec<(usize, HostId, Query)> {
        if self.stage == Stage::Ending || answers.iter().any(Option::is_none) {
            return Vec::new();
        }
        let yielded = std::mem::replace(&mut self.stage, Stage::Ending) == Stage::Yielding;
        let at = answers.iter().flatten().map(start).fold(Timestamp::NEVER, Timestamp::max);
        let is_stale =
            |slot| matches!(answers[slot], Some(Answer::Read { clock, .. }) if clock < at);
        let again = (0..answers.len()).filter(|&slot| is_stale(slot) || (yielded && slot != last));
        let ask = |slot: usize| {
            let (host, asks) = self.parts[slot].clone();
            (slot, host, Query::Read { asks, at })
        };
        again.map(ask).collect()
    }
}

fn is_straddle(queries: &[(HostId, Query)]) -> bool {
    let mut asks = queries.iter().flat_map(|(_, query)| query.asks());
    queries.len() > 1
        && asks.any(|ask| ask.lock != Lock::None)
        && queries.iter().all(|(_, query)| first_asks(query).is_some())
}

/// The asks of a first read, if the read could release each lock that they take.
fn first_asks(query: &Query) -> Option<&[Ask]> {
    let Query::Read { asks, at: Timestamp::NEVER } = query else { return None };
    let stands = |ask: &Ask| {
        (ask.lock != Lock::None || ask.want == Want::Exact)
            && !matches!(ask.want, Want::Item { .. })
            && !ask.want.is_claim()
    };
    asks.iter().all(stands).then_some(asks)
}

/// Where the latest of an answer's validity intervals starts.
fn start(answer: &Answer) -> Timestamp {
    let Answer::Read { seen, .. } = answer else { return Timestamp::NEVER };
    seen.iter().map(|seen| seen.since).fold(Timestamp::NEVER, Timestamp::max)
}

/// One part of a straddle that is to be asked again.
#[derive(Clone, Debug)]
pub struct Refetch {
    slot: Slot,
    host: HostId,
    query: Query,
}

/// Moves a straddle on, after one part of its request has been answered.
pub(super) fn steer(gather: &mut Gather, (caller, index): Slot, events: &mut VecDeque<Event>) {
    let Gather { priority, answers, straddle: Some(straddle), .. } = gather else { return };
    let again = straddle.freshen(answers, index);
    events.extend(straddle.to_give_back(index).map(|key| Event::Unlock(*priority, key)));
    for (index, host, query) in again {
        answers[index] = None;
        events.push_back(Event::Refetch(*priority, Refetch { slot: (caller, index), host, query }));
    }
}

impl Reads {
    /// Makes the straddles that have waited long enough start to yield.
    pub fn poll_straddles(&mut self, now: Time) {
        while let Some((_, caller)) = self.straddles.pop_front_if(|(at, _)| *at <= now) {
            if let Some(Gather { priority, answers, straddle: Some(straddle), .. }) =
                self.gathers.get_mut(&caller)
            {
                let keys = straddle.start_yielding(answers).into_iter();
                self.events.extend(keys.map(|key| Event::Unlock(*priority, key)));
            }
        }
    }

    pub fn refetch(
        &mut self,
        it: Refetch,
        priority: Priority,
        transport: &mut Transport,
        now: Time,
    ) {
        let Refetch { slot: slot @ (caller, index), host, query } = it;
        let id = self.fetch(slot, (host, priority, query), None, transport, now);
        self.gathers.get_mut(&caller).expect("it awaits this answer").fetches[index] = id;
    }
}
