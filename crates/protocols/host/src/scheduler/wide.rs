//! Spreading the work of wide transactions over turns of the event loop, so that heartbeats and
//! wakeups go out in between.
//!
//! - When several wide requests have waited, one is attempted again in each turn, in the order in
//!   which they became ready. The others keep their places in their keys' wait queues.
//! - A wide read takes its locks a slice in each turn, and is answered from one state once it has
//!   them. If an older transaction has taken one meanwhile, that is as if it had just afterwards.
//! - A transaction's many locks are released a slice in each turn too.
//!
//! A turn is known by its time. The node itself lets only one new wide request into a turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_base::{Allowance, Time};
use tessel_wire::{Access, Ask, Key, Priority, Query, Want};

use super::read::requested_lock;
use super::{Pending, Scheduler};
use crate::participant::View;
use crate::request::{Asker, Wait, Work};

/// A request or a lease with more keys than this is wide.
pub const SLICE_KEYS: usize = Allowance::STEPS;

#[derive(Clone, Debug, Default)]
pub struct WideWork {
    /// The wide requests that wait only for a turn.
    ready: VecDeque<Asker>,
    attempted_at: Option<Time>,
    /// For how many of its first asks each wide read has taken its locks.
    locked: BTreeMap<Asker, usize>,
    /// The locks of ended leases that have yet to be released.
    releasing: VecDeque<(Priority, BTreeSet<(Key, Access)>)>,
    allowance: Allowance,
}

impl WideWork {
    pub fn release_later(&mut self, priority: Priority, locks: BTreeSet<(Key, Access)>) {
        self.releasing.push_back((priority, locks));
    }

    /// The first asks of a query, whose locks have been taken already.
    pub fn locked<'a>(&self, reader: Asker, asks: &'a [Ask]) -> &'a [Ask] {
        let count = (asks.len() > SLICE_KEYS).then(|| self.locked.get(&reader)).flatten();
        &asks[..count.map_or(0, |&count| count.min(asks.len()))]
    }

    pub fn is_releasing(&self, priority: Priority) -> bool {
        self.releasing.iter().any(|(other, _)| *other == priority)
    }

    pub fn next_timer(&self) -> Time {
        if self.releasing.is_empty() { Time::NEVER } else { self.allowance.next_slice() }
    }
}

impl Scheduler {
    /// Returns a request that may be attempted in this turn. Any other waits for a later one.
    #[inline]
    pub fn within_turn(&mut self, pending: Pending, view: View) -> Option<Pending> {
        if key_count(&pending.work) <= SLICE_KEYS {
            Some(pending)
        } else {
            self.pace(pending, view)
        }
    }

    #[cold]
    fn pace(&mut self, mut pending: Pending, view: View) -> Option<Pending> {
        let (asker, WideWork { ready, locked, .. }) = (pending.asker, &mut self.wide);
        let is_open = |it: Asker| self.waiters.has(it) || it == asker && !pending.is_new_request();
        ready.retain(|&it| is_open(it));
        locked.retain(|&it, _| is_open(it));
        if pending.is_new_request() || self.take_turn(asker, view.now) {
            let Some(next) = self.lock_slice(&pending, view) else { return Some(pending) };
            self.on_attempted(pending, Some(next), view);
            pending = self.take_waiter(asker)?;
        }
        self.put_back(pending, view.now + Allowance::NEXT_TURN);
        None
    }

    fn take_turn(&mut self, asker: Asker, now: Time) -> bool {
        let WideWork { ready, attempted_at, .. } = &mut self.wide;
        if !ready.contains(&asker) {
            ready.push_back(asker);
        }
        ready.pop_front_if(|it| *it == asker && attempted_at.replace(now) != Some(now)).is_some()
    }

    /// Takes a read's next slice of locks. If nothing was in their way and more follow, it returns
    /// where to wait for the next turn.
    fn lock_slice(&mut self, pending: &Pending, view: View) -> Option<Wait> {
        let Work::Query(priority, query) = &pending.work else { return None };
        let first = self.wide.locked(pending.asker, query.asks()).len();
        let rest = query.asks()[first..].iter().take_while(|ask| ask.want == Want::Exact);
        let mut locks = rest.map_while(|ask| Some((ask.key, requested_lock(ask, Access::READ)?)));
        let acquire = |&(key, access): &_| self.acquire(*priority, key, access, view).is_ok();
        let count = locks.by_ref().take(SLICE_KEYS).take_while(acquire).count();
        self.wide.locked.insert(pending.asker, first + count);
        let (key, access) = locks.next().filter(|_| count == SLICE_KEYS)?;
        Some(Wait::Queued(key, access))
    }

    /// Releases this turn's slice of locks, but for any that their transaction has since taken again.
    pub(super) fn release_slice(&mut self, now: Time) {
        while let Some(&mut (priority, ref mut locks)) = self.wide.releasing.front_mut()
            && self.wide.allowance.take(1, now)
        {
            match locks.pop_first() {
                Some((key, access)) if self.leases.has_lock(priority, key, access) => {}
                Some((key, access)) => self.unlock(priority, key, access),
                None => drop(self.wide.releasing.pop_front()),
            }
        }
    }
}

fn key_count(work: &Work) -> usize {
    match work {
        Work::Query(_, query) => match &**query {
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                conditions.len()
            }
            other => other.asks().len(),
        },
        Work::Commit(commit) => {
            let part = &commit.proposal.part;
            part.conditions.len() + part.creates.len() + part.writes.len()
        }
        Work::Fire(_) => 0,
    }
}
