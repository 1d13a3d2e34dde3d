//! Which locks a transaction asks for. Only progress rests on this, never safety.
//!
//! A first attempt takes no locks. After a conflict the call takes the weakest locks that should
//! let it commit, and stronger ones if it keeps losing.
//!
//! What a call reads, it locks exclusively only if it [expects to write it](Locks::may_write). So the
//! readers of a key never make each other take turns. A call that then writes after all asks for the
//! stronger lock before it commits. By wound-wait the oldest such call gets it, and the others have
//! learnt what they write.
//!
//! Every call may read a [copied variable](crate::copied), and its writer would wait for the slowest that had a lock
//! on it. So a call locks a copy that it only reads once it has seen one change, or has lost many times.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::{Access, Ask, Found, Key, Lock, Priority, Seen, Timestamp, Value, Want, limits};

use crate::copied::{Copies, Reading};
use crate::rules;

/// From this attempt on, every lock on what the call changes is exclusive, except on counts and items.
const SOLE_FROM: u32 = 4;
/// From this attempt on, the counts whose bounds the call relies on are locked exclusively too.
/// This comes later because changes to a count mostly lose to exclusive locks, so on a busy count
/// each such lock would drive many more calls to take one.
const SOLE_BOUNDS_FROM: u32 = 8;
/// From this attempt on, so are the locks on the counts that it merely adds to, and on the bags and
/// queues that it takes from. Those are seldom why it lost.
const SOLE_CHANGES_FROM: u32 = 12;
/// From this attempt on, the call joins no batch.
const ALONE_FROM: u32 = 7;
/// From this attempt on, it locks the copies that it reads even if it has seen none change.
const COPIES_FROM: u32 = 8;
/// A call that is always cut short expects to write a key once it has seen this many versions of it.
const VERSIONS_OF_A_RIVALRY: u32 = 3;
/// How many times a pop that is offered to batches may lose before its call takes other locks.
const MAX_POPS_LOST: u32 = 2;
/// How many times deferred operations may lose before their call runs them in place.
const MAX_DEFERRALS_LOST: u8 = 2;
/// How many times a call that only reads, and at one host, may lose before it takes locks.
const MAX_READS_LOST: u8 = 5;
/// How many times a call may start afresh because its connection ended under its commit.
const MAX_INTERRUPTIONS: u32 = 2;

/// The lock state of one call, passed from each of its attempts to the next.
pub struct Locks {
    pub priority: Priority,
    /// The attempt's number, from 1.
    pub attempt: u32,
    /// Whether some host may have a lock or a reservation for this priority.
    pub may_hold: bool,
    /// Whether a round has been answered since the call first asked for one of those.
    pub was_answered: bool,
    deferrals_lost: u8,
    pops_lost: u32,
    reads_lost: u8,
    interruptions: u32,
    /// Most calls never ask for a lock, and so have none of this.
    history: Option<Box<History>>,
}

#[derive(Default)]
struct History {
    /// What earlier attempts changed.
    changed: FxHashSet<Key>,
    /// Whether an earlier attempt ran to its end, so that `changed` is a good prediction.
    saw_the_end: bool,
    /// Until then, the last version of each key that it has read with a lock, and how many it has seen.
    versions: FxHashMap<Key, (Timestamp, u32)>,
    /// The copies of the variables that earlier attempts read, until one is seen to change.
    steady_copies: Vec<Copies>,
    /// The version of each of their keys that a rerun has read.
    copy_versions: FxHashMap<Key, Timestamp>,
    /// The [layouts](crate::layouts) that it has read.
    layouts: FxHashSet<Key>,
    /// The [pages](crate::tree) of trees that earlier attempts fetched, as each was first seen.
    pages: FxHashMap<Key, Value>,
    /// What this attempt has been granted. Older grants may have been lost since.
    held: FxHashMap<Key, Access>,
    /// The keys that the body has read in this attempt, in order, if it takes locks.
    reads: Vec<Key>,
}

impl Default for Locks {
    fn default() -> Self {
        Self::new(Priority::default())
    }
}

impl Locks {
    pub fn new(priority: Priority) -> Self {
        let (may_hold, was_answered, deferrals_lost, pops_lost, reads_lost, interruptions, history) =
            Default::default();
        Self {
            priority,
            attempt: 1,
            may_hold,
            was_answered,
            deferrals_lost,
            pops_lost,
            reads_lost,
            interruptions,
            history,
        }
    }

    /// Counts an attempt whose deferred operations have lost. Returns whether the next may defer them too.
    pub fn try_deferring_again(&mut self) -> bool {
        self.deferrals_lost = self.deferrals_lost.saturating_add(1);
        self.deferrals_lost <= MAX_DEFERRALS_LOST
    }

    pub fn has_history(&self) -> bool {
        self.history.is_some()
    }

    #[inline(never)]
    fn history(&mut self) -> &mut History {
        self.history.get_or_insert_default()
    }

    fn held(&self, key: Key) -> Option<&Access> {
        self.history.as_ref()?.held.get(&key)
    }

    /// Moves on to the next attempt, after a conflict.
    pub fn advance(&mut self, changes: &[(Key, Access)], saw_the_end: bool) {
        self.attempt += 1;
        let history = self.history();
        history.changed.extend(changes.iter().map(|&(key, _)| key));
        history.saw_the_end |= saw_the_end;
        history.held.clear();
        history.reads.clear();
    }

    /// Has the next attempt take no locks, as if it were the first.
    pub fn restart(&mut self) {
        (self.attempt, self.history) = (1, None);
    }

    /// Whether a consumer that has lost a conflict may run as a first attempt once more, so that a
    /// batch can answer its pop. If the consumers of a failed batch each went alone, the queue would
    /// move at a fraction of its pace.
    ///
    /// So may one that passed over another host's empty queue. Its lock on that would hold up puts, and
    /// each put that waits makes more such consumers lose.
    pub fn try_pop_again(&mut self) -> bool {
        self.pops_lost += 1;
        self.attempt == 1 && self.pops_lost <= MAX_POPS_LOST
    }

    /// Whether a call that has only read, and at one host, may run as a first attempt once more. Its prefetch is then
    /// one answer, which nothing can spoil. With locks it would wait behind every older writer.
    pub fn try_reading_again(&mut self) -> bool {
        self.reads_lost = self.reads_lost.saturating_add(1);
        self.attempt == 1 && self.reads_lost <= MAX_READS_LOST && rules::ReadersPassQueues.kept()
    }

    /// Whether a call whose connection ended under its commit may run as a first attempt once more. It
    /// has probably met no conflict, and requests for locks would take a whole backlog past admission.
    /// But a conflict looks the same, and a connection may keep breaking, so it gets only a few tries.
    pub fn try_again_after_interruption(&mut self) -> bool {
        self.interruptions += 1;
        self.attempt == 1 && self.interruptions <= MAX_INTERRUPTIONS
    }

    /// Notes the copied variables that an attempt has read, unless the call has been through a rerun with locks.
    pub fn note_copies(&mut self, readings: &[Reading]) {
        if self.attempt == 1 && !readings.is_empty() && rules::SteadyCopiesAreNotLocked.kept() {
            self.history().steady_copies = readings.iter().map(|it| it.copies().clone()).collect();
        }
    }

    /// Notes that `key` holds a layout, which is locked only to be written. A reader that kept a lock on it while
    /// it waited for a freeze would hold up the commit that ends the freeze.
    pub fn note_layout(&mut self, key: Key) {
        self.history().layouts.insert(key);
    }

    fn is_layout(&self, key: Key) -> bool {
        self.history.as_ref().is_some_and(|it| it.layouts.contains(&key))
    }

    fn is_steady_copy(&self, key: Key) -> bool {
        let is_steady = |it: &History| it.steady_copies.iter().any(|copies| copies.has_key(key));
        self.attempt < COPIES_FROM && self.history.as_deref().is_some_and(is_steady)
    }

    fn note_copy_version(&mut self, key: Key, version: Timestamp) {
        let history = self.history();
        if history.copy_versions.insert(key, version).is_some_and(|last| last != version) {
            history.steady_copies.clear();
        }
    }

    /// Notes that the body has turned to `key`.
    pub fn note_read(&mut self, key: Key) {
        if self.attempt > 1 {
            self.history().reads.push(key);
        }
    }

    /// The keys that earlier attempts changed.
    pub fn changed(&self) -> impl Iterator<Item = Key> {
        self.history.iter().flat_map(|it| it.changed.iter().copied())
    }

    /// Whether an earlier attempt changed `key`.
    pub fn has_changed(&self, key: Key) -> bool {
        self.history.as_ref().is_some_and(|it| it.changed.contains(&key))
    }

    /// Notes the pages that an attempt which has lost had fetched.
    pub fn note_pages(&mut self, pages: &FxHashMap<Key, Value>) {
        for (&cell, value) in pages {
            self.history().pages.entry(cell).or_insert_with(|| value.clone());
        }
    }

    /// Whether another call has changed this page, or made it, since an earlier attempt looked at its tree.
    pub fn has_lost_page(&self, cell: Key, value: &Value) -> bool {
        self.history.as_ref().is_some_and(|it| match it.pages.get(&cell) {
            Some(first) => first != value,
            None => it.pages.keys().any(|other| other.var == cell.var),
        })
    }

    /// How many reads have been noted in this attempt.
    pub fn read_count(&self) -> usize {
        self.history.as_ref().map_or(0, |it| it.reads.len())
    }

    /// A branch that began after `earlier` reads has retried, so the call will not write what the
    /// branch read. Gives up the exclusive locks on those keys, and returns them. Otherwise all the
    /// calls that lost the last job of an urgent queue would each keep it locked while they took
    /// another.
    pub fn give_up_branch(&mut self, earlier: usize) -> Vec<Key> {
        let Some(History { reads, .. }) = self.history.as_deref_mut() else { return Vec::new() };
        let mut keys = reads.split_off(earlier.min(reads.len()));
        keys.retain(|&key| self.give_up(key));
        keys
    }

    /// Gives up an exclusive lock on a key that the call will not write after all. Returns whether it has.
    pub fn give_up(&mut self, key: Key) -> bool {
        let may = self.attempt < ALONE_FROM
            && self.held(key).is_some_and(|held| held.contains(Access::WRITE));
        if may {
            self.history().held.remove(&key);
            self.history().changed.remove(&key);
        }
        may
    }

    /// Makes an ask that is about to be sent.
    pub fn ask(&mut self, key: Key, want: Want) -> Ask {
        let lock = self.lock(key, &want);
        self.may_hold |= lock != Lock::None || want.is_take();
        Ask { key, want, lock }
    }

    /// Asks for an item of the first of these bags or queues that has one. An attempt with locks
    /// makes no speculative takes.
    pub fn speculative_takes(&mut self, heads: &[Key]) -> Vec<Ask> {
        let heads = if self.attempt == 1 { heads } else { &[] };
        heads.iter().map(|&head| self.ask(head, Want::SpeculativeTake)).collect()
    }

    /// Lets a batch answer these asks, if there are few of them and the call has not lost too often.
    pub fn offer_to_batch(&self, asks: &mut [Ask]) {
        if asks.len() <= limits::BATCH_MEMBER_KEYS && self.attempt < ALONE_FROM {
            let is_rewritten =
                |ask: &&mut Ask| (&ask.want, ask.lock) == (&Want::Exact, Lock::Exclusive);
            asks.iter_mut().filter(is_rewritten).for_each(|ask| ask.lock = Lock::Batch);
        }
    }

    fn lock(&self, key: Key, want: &Want) -> Lock {
        match (self.attempt, want) {
            (1, _) => Lock::None,
            // Consumers often lose an item to one another. A lock on "empty" would hold up every put.
            (2, _) if want.is_take() => Lock::None,
            (..SOLE_CHANGES_FROM, Want::Jobs(_)) => Lock::Shared,
            (..SOLE_BOUNDS_FROM, Want::Within(_)) => Lock::Shared,
            (..SOLE_CHANGES_FROM, Want::Lock(Access::CHANGE) | Want::Item { .. }) => Lock::Shared,
            (_, Want::Exact) if self.is_layout(key) && !self.has_changed(key) => Lock::None,
            (_, Want::Exact) if self.is_steady_copy(key) && !self.may_write(key) => Lock::None,
            (_, Want::Exact | Want::Listing(_)) if !self.may_write(key) => Lock::Shared,
            // Two calls that share a lock and then both write the key would only conflict again.
            (SOLE_FROM.., _) | (_, Want::Exact) => Lock::Exclusive,
            (_, Want::Lock(Access::WRITE)) => Lock::Exclusive,
            _ => Lock::Shared,
        }
    }

    /// Whether an earlier attempt changed `key`. Attempts that were cut short may not have got that
    /// far, so then it is enough that others keep changing the key under the call's locks.
    fn may_write(&self, key: Key) -> bool {
        let is_contested = |&(_, seen): &(_, u32)| seen >= VERSIONS_OF_A_RIVALRY;
        self.history.as_ref().is_some_and(|it| {
            it.changed.contains(&key)
                || (!it.saw_the_end && it.versions.get(&key).is_some_and(is_contested))
        })
    }

    /// Notes that `ask` was answered.
    pub fn granted(&mut self, ask: &Ask, Seen { found, version, .. }: &Seen) {
        if (&ask.want, ask.lock) == (&Want::Exact, Lock::Shared) && !self.history().saw_the_end {
            let (last, seen) = self.history().versions.entry(ask.key).or_insert((*version, 1));
            *seen += u32::from(std::mem::replace(last, *version) != *version);
        }
        if self.is_steady_copy(ask.key) {
            self.note_copy_version(ask.key, *version);
        }
        let access = match (ask.lock, found) {
            (Lock::None, _) => return,
            // An answer that the count is out of bounds grants no lock. "Empty" is an exact answer.
            (Lock::Shared, Found::Count(_)) if matches!(ask.want, Want::Within(_)) => return,
            (Lock::Shared, Found::Count(_)) => Access::READ,
            _ => access_of(ask),
        };
        *self.history().held.entry(ask.key).or_default() |= access;
    }

    /// Adds to `asks` a lock for each change that neither they nor an earlier grant would cover.
    pub fn cover(&mut self, changes: &[(Key, Access)], asks: &mut Vec<Ask>) {
        if self.attempt == 1 {
            return;
        }
        let asked: BTreeMap<_, _> = asks.iter().map(|ask| (ask.key, access_of(ask))).collect();
        for &(key, access) in changes {
            let sole_from = if access == Access::CHANGE { SOLE_CHANGES_FROM } else { SOLE_FROM };
            let needed = if self.attempt >= sole_from { Access::WRITE } else { access };
            let had = [self.held(key), asked.get(&key)].into_iter().flatten();
            let had: Access = had.copied().collect();
            if !had.contains(needed) && !had.contains(Access::WRITE) {
                asks.push(self.ask(key, Want::Lock(needed)));
            }
        }
    }
}

/// The lock that an ask takes on its own key.
fn access_of(ask: &Ask) -> Access {
    match (&ask.want, ask.lock) {
        (&Want::Lock(access), _) => access,
        (_, Lock::Exclusive) | (Want::Exact, Lock::Batch) => Access::WRITE,
        (Want::Item { .. } | Want::SpeculativeTake | Want::Front(_) | Want::Inspect(_), _)
        | (Want::Following { .. }, _)
        | (_, Lock::None) => Access::empty(),
        (want, _) if want.is_claim() => Access::empty(),
        (Want::Exact | Want::IfFree | Want::Listing(_) | Want::Jobs(_), _) => Access::READ,
        (Want::Within(_), _) => Access::CHANGE,
    }
}

#[test]
fn a_call_that_is_always_cut_short_locks_exclusively_only_what_keeps_changing() {
    use tessel_wire::{HostId, Value, VarId};

    let [steady, contested] = [0, 1].map(|index| VarId::root(HostId(1)).at(index));
    let mut locks = Locks::new(Priority::default());
    let mut rerun = |version: u64, saw_the_end: bool| {
        locks.advance(&[], saw_the_end);
        [(steady, Timestamp(1)), (contested, Timestamp(version))].map(|(key, version)| {
            let (ask, found) = (locks.ask(key, Want::Exact), Found::Value(Value::default()));
            locks.granted(&ask, &Seen { found, version, since: version, durable: true });
            ask.lock
        })
    };
    for version in [1, 1, 2, 2, 3] {
        assert_eq!(rerun(version, false), [Lock::Shared; 2]);
    }
    assert_eq!(rerun(3, false), [Lock::Shared, Lock::Exclusive]);
    // An attempt that ran to its end has shown that the call only reads.
    assert_eq!(rerun(4, true), [Lock::Shared; 2]);
}
