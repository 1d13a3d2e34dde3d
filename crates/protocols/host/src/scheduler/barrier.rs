//! Read barriers, which let a busy counter be read exactly.
//!
//! A busy counter always has intents, so its reader would wait for ever. But a reader may pass the
//! intents of transactions that have not voted. So a blocked reader raises a barrier, in two
//! stages:
//!
//! 1. **Holding votes.** Later votes on the reader's counts are held until the transactions that
//!    have voted are decided. Nothing is refused, and the held prepares are being flushed
//!    meanwhile. A held vote that has to be logged then takes a flush of its own.
//! 2. **Closed.** If the reader is still being overtaken after [`timing::HOLD_STAGE_TIMEOUT`], its
//!    counts are also closed to new locks, and to prepares that have no lock. This is the last
//!    resort, since each refused prepare comes back as three requests.
//!
//! A busy counter's intents change thousands of times a second, and each change would retry every
//! request that is blocked on it. So while the counter has intents and many requests are blocked,
//! the host retries them only as often as it can afford.
//!
//! A barrier waits only for intents, and takes no lock from anyone. A vote is held only for
//! transactions that were sent before it, in an [order](SendOrder) that every host shares. So these
//! waits cannot form a cycle.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::host::Proposal;
use tessel_wire::{Access, Key, Timestamp, TxId};

use crate::participant::{OwedVote, Prepared, View};
use crate::request::Asker;
use crate::timing;

/// Up to this many requests blocked on a key are retried whenever the key is notified.
const MAX_UNPACED_BLOCKED: usize = 16;

/// The time at which a transaction left its gateway, as nearly as all its hosts can agree on it.
///
/// It is the later of the id's time and the priority's. Either alone can predate the barrier and
/// let a new commit through: an id may have waited for admission, and a rerun keeps its first
/// priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct SendOrder(Timestamp, TxId);

impl SendOrder {
    fn of(proposal: &Proposal) -> Self {
        Self(proposal.id.born.max(proposal.priority.drawn), proposal.id)
    }
}

/// The first stage of one reader's barrier.
#[derive(Clone, Debug)]
struct VoteHold {
    keys: Vec<Key>,
    /// The votes of transactions sent after this one are held.
    after: SendOrder,
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Barriers {
    holds: FxHashMap<Asker, VoteHold>,
    /// The readers that hold votes on each key.
    readers: FxHashMap<Key, Vec<Asker>>,
    held_votes: Vec<OwedVote>,
    /// The latest transaction that has voted.
    last_voted: Option<SendOrder>,
    /// When a held vote may next be free to go.
    review_at: Option<Time>,
    node_lost_at: Time,

    /// The keys that each reader has closed.
    closed_by: FxHashMap<Asker, Vec<Key>>,
    /// How many times each key is closed.
    closed: FxHashMap<Key, u32>,

    /// The earliest time at which each paced key's blocked requests may be retried.
    retry_from: FxHashMap<Key, Time>,
    /// The paced keys that were notified too early, and when to notify them again.
    retries: BTreeSet<(Time, Key)>,
}

impl Barriers {
    /// Raises or advances the barrier of a reader of `counts` that is blocked at one of them.
    pub fn raise(
        &mut self,
        reader: Asker,
        blocked: Key,
        counts: Vec<Key>,
        arrived: Time,
        view: View,
    ) {
        if view.now - arrived > timing::HOLD_STAGE_TIMEOUT && is_overtaken(blocked, arrived, view) {
            self.close(reader, &counts);
        }
        let is_moving = |writer: &Prepared| {
            writer
                .since
                .is_some_and(|at| at >= self.node_lost_at && (view.now - at < timing::STUCK_INTENT_TIMEOUT || at > arrived))
        };
        let is_holding = self.holds.get(&reader).is_some_and(|hold| view.now < hold.until);
        if !is_holding && view.intents.oldest_writer(blocked).is_none_or(is_moving) {
            let length = (view.now - arrived).clamp(timing::MIN_VOTE_HOLD, timing::MAX_VOTE_HOLD);
            self.hold_votes(reader, counts, view.now + length);
        }
    }

    pub fn on_node_lost(&mut self, now: Time) {
        self.node_lost_at = now;
        (self.holds, self.readers) = Default::default();
        self.review_at = self.review_at.and(Some(Time(0)));
    }

    /// Removes both stages of a reader's barrier. Returns the keys that it had closed.
    pub fn lift(&mut self, reader: Asker) -> Vec<Key> {
        self.stop_holding(reader);
        self.reopen(reader)
    }

    /// Removes the second stage of a reader's barrier. Returns the keys that it had closed.
    pub fn reopen(&mut self, reader: Asker) -> Vec<Key> {
        let keys = self.closed_by.remove(&reader).unwrap_or_default();
        for key in &keys {
            let count = self.closed.get_mut(key).expect("a closed key is counted");
            *count -= 1;
            if *count == 0 {
                self.closed.remove(key);
            }
        }
        keys
    }

    pub fn is_closed(&self, key: Key) -> bool {
        self.closed.contains_key(&key)
    }

    /// The readers that hold votes on `key`, once no voted intent on it is left to block them.
    pub fn unblocked_readers(&self, key: Key, view: View) -> &[Asker] {
        let readers = self.readers.get(&key).filter(|_| !view.intents.has_voted_writer(key));
        readers.map_or(&[], Vec::as_slice)
    }

    /// Whether a vote may be cast now. If not, it is held.
    pub fn may_vote(&mut self, vote: OwedVote, prepared: &Prepared, now: Time) -> bool {
        let until = self.held_until(prepared, now);
        #[cfg(feature = "sabotage")]
        let until = super::random::hold_vote(until, now);
        match until {
            Some(until) if prepared.vote.is_none() => {
                self.held_votes.push(vote);
                self.review_at = Some(self.review_at.map_or(until, |at| at.min(until)));
                false
            }
            _ => {
                self.on_vote(&prepared.proposal);
                true
            }
        }
    }

    pub fn on_vote(&mut self, proposal: &Proposal) {
        self.last_voted = self.last_voted.max(Some(SendOrder::of(proposal)));
    }

    /// Takes the held votes, if any of them may now be free to go.
    pub fn take_held_votes(&mut self, now: Time) -> Vec<OwedVote> {
        let is_due = self.review_at.take_if(|at| *at <= now).is_some();
        if is_due { self.drain_held_votes() } else { Vec::new() }
    }

    pub fn drain_held_votes(&mut self) -> Vec<OwedVote> {
        std::mem::take(&mut self.held_votes)
    }

    pub fn held_count(&self) -> usize {
        self.held_votes.len()
    }

    /// Whether the `count` requests blocked on `key` may be retried now. If not, the key comes back
    /// from [`Self::next_retry`].
    pub fn may_retry_blocked(&mut self, key: Key, count: usize, view: View) -> bool {
        if count <= MAX_UNPACED_BLOCKED || !view.intents.conflict_with(key, Access::READ) {
            return true;
        }
        let from = self.retry_from.entry(key).or_default();
        if view.now < *from {
            self.retries.insert((*from, key));
            return false;
        }
        *from = view.now
            + timing::MAX_BLOCKED_RETRY_INTERVAL
                .min(timing::BLOCKED_RETRY_INTERVAL_EACH * count as u32);
        true
    }

    /// Makes [`Self::next_retry`] return `key` at `time`, unless a retry is scheduled already.
    #[cfg(feature = "sabotage")]
    pub fn retry_later(&mut self, key: Key, time: Time) {
        if self.retries.iter().all(|&(_, other)| other != key) {
            self.retries.insert((time, key));
        }
    }

    /// A key whose blocked requests are now due for the retry that they were denied.
    pub fn next_retry(&mut self, now: Time) -> Option<Key> {
        self.retries.first().filter(|&&(at, _)| at <= now)?;
        self.retries.pop_first().map(|(_, key)| key)
    }

    /// Forgets the pacing of a key that is no longer in use.
    pub fn on_idle(&mut self, key: Key) {
        if !self.retry_from.is_empty() {
            self.retry_from.remove(&key);
        }
    }

    pub fn next_timer(&self) -> Time {
        let retry_at = self.retries.first().map_or(Time::NEVER, |&(at, _)| at);
        retry_at.min(self.review_at.unwrap_or(Time::NEVER))
    }

    fn hold_votes(&mut self, reader: Asker, mut keys: Vec<Key>, until: Time) {
        let Some(after) = self.last_voted else { return };
        self.stop_holding(reader);
        keys.sort();
        keys.dedup();
        keys.iter().for_each(|&key| self.readers.entry(key).or_default().push(reader));
        self.holds.insert(reader, VoteHold { keys, after, until });
    }

    fn stop_holding(&mut self, reader: Asker) {
        let Some(hold) = self.holds.remove(&reader) else { return };
        for key in hold.keys {
            let readers = self.readers.get_mut(&key).expect("a hold is listed under its keys");
            readers.retain(|&other| other != reader);
            if readers.is_empty() {
                self.readers.remove(&key);
            }
        }
        self.review_at = self.review_at.and(Some(Time(0)));
    }

    /// The end of a hold that applies to this transaction's vote, if there is one.
    fn held_until(&self, prepared: &Prepared, now: Time) -> Option<Time> {
        let order = SendOrder::of(&prepared.proposal);
        let changes = prepared.accesses.iter().filter(|it| it.access.is_change());
        let readers = changes.filter_map(|it| self.readers.get(&it.key)).flatten();
        let mut holds = readers.map(|reader| &self.holds[reader]);
        holds.find(|hold| hold.after < order && now < hold.until).map(|hold| hold.until)
    }

    fn close(&mut self, reader: Asker, keys: &[Key]) {
        if let Entry::Vacant(entry) = self.closed_by.entry(reader) {
            keys.iter().for_each(|&key| *self.closed.entry(key).or_default() += 1);
            entry.insert(keys.to_vec());
        }
    }
}

/// Whether every intent that blocks a reader of `key` was prepared after the reader arrived.
pub fn is_overtaken(key: Key, arrived: Time, view: View) -> bool {
    view.intents.oldest_writer(key).is_none_or(|writer| writer.since.is_some_and(|at| at > arrived))
}
