//! Who is using each key, and who is next.
//!
//! A key has a line only while it is in use. Four things can be in it:
//! - **Marks**, of undecided commits. Safety rests on them, and only a decision ends one. A mark
//!   keeps rivals out from the start, but some readers only once it has [voted](super::vote).
//! - **Locks**, held by priorities. They are leases, and an older priority takes one from a younger.
//!   No two priorities have locks that conflict.
//! - **Waiters**. One *in line* keeps out younger priorities that conflict with it; one *aside* does not.
//! - **Bars**, of readers that cannot get past a count's marks. They keep out new locks, and the
//!   prepares that have none. A bar waits for marks only, and takes nothing from anyone.
//!
//! Whatever ends a mark, a lock or a bar *stirs* its key, so that the waiters try again.
//!
//! Locks and waiters are sorted by access and then by age, so that among thousands it takes a few
//! steps to find the oldest that conflicts.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::{Access, Key, NodeId, Priority, SessionId, Timestamp, TxId};

use super::Asker;
use super::claims::Claim;
use crate::Time;

/// How long locks outlast their gateway's last word, unless it asks for more.
const LEASE: Duration = Duration::from_millis(90);
/// How much longer while a query of theirs waits here. Its gateway repeats that at least every 800 ms,
/// and need say nothing else.
const WAITING_LEASE: Duration = Duration::from_millis(1200);
const SWEEP: Duration = Duration::from_millis(10);

/// More than this many aside at one key are a crowd, which rests for this long each between tries.
const CROWD: usize = 16;
const REST_EACH: Duration = Duration::from_micros(50);
const MOST_REST: Duration = Duration::from_millis(100);

const YOUNGEST: Priority = Priority { drawn: Timestamp(u64::MAX), session: SessionId(u64::MAX) };

/// Where a request waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// For a lock with this access, or having one, for marks to drain.
    InLine(Key, Access),
    /// For a mark to end.
    Aside(Key),
}

impl Wait {
    pub fn key(self) -> Key {
        let (Self::InLine(key, _) | Self::Aside(key)) = self;
        key
    }
}

/// Entries by access, then by age.
#[derive(Clone, Debug, Default)]
struct Ranks(BTreeSet<(Access, Priority, Asker)>);

impl Ranks {
    /// The oldest entry with each access.
    fn fronts(&self) -> impl Iterator<Item = (Access, Priority, Asker)> {
        std::iter::successors(self.0.first(), |(access, ..)| {
            self.0.range((Excluded((*access, YOUNGEST, Asker::default())), Unbounded)).next()
        })
        .copied()
    }

    fn has_older(&self, access: Access, priority: Priority) -> bool {
        self.fronts().any(|(other, oldest, _)| oldest < priority && other.conflicts_with(access))
    }

    /// Removes the younger entries that conflict, and says whether there were any.
    fn oust_younger(&mut self, access: Access, priority: Priority) -> bool {
        let rivals = self.fronts().filter(|(other, ..)| other.conflicts_with(access));
        let rivals: Vec<_> = rivals.map(|(other, ..)| other).collect();
        let mut ousted = 0;
        for other in rivals {
            let at = |priority| Excluded((other, priority, Asker::default()));
            ousted += self.0.extract_if((at(priority), at(YOUNGEST)), |_| true).count();
        }
        ousted > 0
    }
}

#[derive(Clone, Debug, Default)]
struct Line {
    marks: SmallVec<[(TxId, Claim); 1]>,
    locks: Ranks,
    waiters: Ranks,
    bars: u32,
    aside: BTreeSet<Asker>,
    aside_rests_until: Time,
}

/// A priority that has locks or places in line here.
#[derive(Clone, Debug)]
struct Lease {
    length: Duration,
    expires: Time,
    /// Some may have been taken from it since.
    locks: Vec<(Key, Access)>,
    waiters: Vec<Asker>,
    stage: Stage,
    gave_back: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Working,
    /// It has a query in line, from this node.
    Waiting(NodeId),
    /// That has been answered, and the node has said nothing of it since.
    Called(NodeId),
}

impl Lease {
    fn new(now: Time) -> Self {
        let (locks, waiters, gave_back) = Default::default();
        Self {
            length: LEASE,
            expires: now + LEASE,
            locks,
            waiters,
            stage: Stage::Working,
            gave_back,
        }
    }

    fn has_expired(&self, now: Time) -> bool {
        let is_waiting = matches!(self.stage, Stage::Waiting(_));
        self.expires + if is_waiting { WAITING_LEASE } else { Duration::ZERO } <= now
    }

    /// The node that has let its locks go to waste, after they were waited for.
    fn absentee(&self) -> Option<NodeId> {
        let Stage::Called(node) = self.stage else { return None };
        (!self.locks.is_empty()).then_some(node)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Lines {
    lines: FxHashMap<Key, Line>,
    leases: FxHashMap<Priority, Lease>,
    barred: FxHashMap<Asker, Vec<Key>>,
    /// Keys whose waiters may now be able to go on.
    stirred: Vec<Key>,
    /// Keys that were stirred while their crowds rested, and until when.
    rested: BTreeSet<(Time, Key)>,
    swept: Time,
}

/// Marks.
impl Lines {
    pub fn marks(&self, key: Key) -> impl Iterator<Item = &Claim> + Clone {
        self.lines.get(&key).into_iter().flat_map(|line| &line.marks).map(|(_, claim)| claim)
    }

    /// The transactions whose marks on `key` conflict with `access`.
    pub fn markers(&self, key: Key, access: Access) -> impl Iterator<Item = TxId> {
        let marks = self.lines.get(&key).into_iter().flat_map(|line| &line.marks);
        marks.filter(move |(_, mark)| mark.access.conflicts_with(access)).map(|&(id, _)| id)
    }

    pub fn is_marked_against(&self, key: Key, access: Access) -> bool {
        self.markers(key, access).next().is_some()
    }

    pub fn mark(&mut self, id: TxId, claim: Claim) {
        self.lines.entry(claim.key).or_default().marks.push((id, claim));
    }

    pub fn unmark(&mut self, id: TxId, key: Key) {
        if let Some(line) = self.lines.get_mut(&key) {
            line.marks.retain(|(other, _)| *other != id);
            self.stirred.push(key);
        }
    }
}

/// Bars.
impl Lines {
    pub fn bar(&mut self, reader: Asker, keys: &[Key]) {
        if let Entry::Vacant(entry) = self.barred.entry(reader) {
            keys.iter().for_each(|&key| self.lines.entry(key).or_default().bars += 1);
            entry.insert(keys.to_vec());
        }
    }

    pub fn unbar(&mut self, reader: Asker) {
        for key in self.barred.remove(&reader).into_iter().flatten() {
            self.lines.get_mut(&key).expect("a bar keeps its line").bars -= 1;
            self.stirred.push(key);
        }
    }

    pub fn is_barred(&self, key: Key, access: Access, priority: Priority) -> bool {
        self.lines.get(&key).is_some_and(|line| line.bars > 0)
            && access.conflicts_with(Access::READ)
            && !self.locks_of(priority).any(|held| held == key)
    }
}

/// Locks.
impl Lines {
    /// Whether an older priority has, or is waiting for, a lock that conflicts.
    pub fn has_older(&self, key: Key, access: Access, priority: Priority) -> bool {
        self.lines.get(&key).is_some_and(|line| {
            line.locks.has_older(access, priority) || line.waiters.has_older(access, priority)
        })
    }

    /// Whether a lock could be had at once, and from no one.
    pub fn is_free(&self, key: Key, access: Access, priority: Priority) -> bool {
        let is_rival = |(other, holder, _)| holder != priority && access.conflicts_with(other);
        !self.lines.get(&key).is_some_and(|line| line.locks.fronts().any(is_rival))
            && !self.has_older(key, access, priority)
            && !self.is_marked_against(key, access)
    }

    /// Takes a lock, from younger priorities if need be, and then waits for conflicting marks to end.
    pub fn take_lock(
        &mut self,
        key: Key,
        access: Access,
        priority: Priority,
        now: Time,
    ) -> Result<(), Wait> {
        if self.has_older(key, access, priority) || self.is_barred(key, access, priority) {
            return Err(Wait::InLine(key, access));
        }
        let line = self.lines.entry(key).or_default();
        if line.locks.oust_younger(access, priority) {
            self.stirred.push(key);
        }
        if line.locks.0.insert((access, priority, Asker::default())) {
            self.lease(priority, now).locks.push((key, access));
        }
        if self.is_marked_against(key, access) { Err(Wait::InLine(key, access)) } else { Ok(()) }
    }

    /// Some priority that has a lock on `key`.
    pub fn holder(&self, key: Key) -> Option<Priority> {
        self.lines.get(&key)?.locks.0.first().map(|&(_, priority, _)| priority)
    }

    /// The keys that `priority` has been given locks on.
    pub fn locks_of(&self, priority: Priority) -> impl Iterator<Item = Key> {
        self.leases.get(&priority).into_iter().flat_map(|lease| &lease.locks).map(|&(key, _)| key)
    }

    pub fn renew(&mut self, priorities: &[Priority], now: Time) {
        for priority in priorities {
            if let Some(lease) = self.leases.get_mut(priority) {
                lease.expires = now + lease.length;
                if let Stage::Called(_) = lease.stage {
                    lease.stage = Stage::Working;
                }
            }
        }
    }

    pub fn prolong(&mut self, priority: Priority, length: Duration, now: Time) {
        let lease = self.lease(priority, now);
        (lease.length, lease.expires) = (length, now + length);
    }

    pub fn lease_length(&self, priority: Priority) -> Duration {
        self.leases.get(&priority).map_or(LEASE, |lease| lease.length)
    }

    pub fn end_lock(&mut self, priority: Priority, key: Key) {
        let Some(lease) = self.leases.get_mut(&priority) else { return };
        let ended: Vec<_> = lease.locks.extract_if(.., |(held, _)| *held == key).collect();
        self.vacate(priority, ended);
    }

    /// Ends these locks, but only once at a time. Another query of the same priority may take them again,
    /// and the two would stir each other for ever.
    pub fn give_back(&mut self, priority: Priority, keys: impl Iterator<Item = Key>, now: Time) {
        let Some(lease) = self.leases.get_mut(&priority) else { return };
        if !lease.locks.is_empty() && lease.gave_back.replace(now) != Some(now) {
            keys.for_each(|key| self.end_lock(priority, key));
        }
    }

    /// Ends all of a priority's locks, and returns the requests that it may still have waiting.
    #[must_use]
    pub fn end_lease(&mut self, priority: Priority) -> Vec<Asker> {
        let Some(lease) = self.leases.remove(&priority) else { return Vec::new() };
        self.vacate(priority, lease.locks);
        lease.waiters
    }

    /// A silent node's priorities expire together, so it holds up each line once, not once for each.
    pub fn expired(&mut self, now: Time) -> Vec<Priority> {
        if now < self.next_sweep() {
            return Vec::new();
        }
        self.swept = now;
        let expired = self.leases.values().filter(|lease| lease.has_expired(now));
        let absent: BTreeSet<_> = expired.filter_map(Lease::absentee).collect();
        let ends = |lease: &Lease| match lease.stage {
            Stage::Waiting(node) if absent.contains(&node) => lease.expires <= now,
            _ => lease.has_expired(now),
        };
        self.leases.iter().filter(|(_, lease)| ends(lease)).map(|(&priority, _)| priority).collect()
    }

    pub fn next_timer(&self) -> Time {
        self.rested.first().map_or(Time::NEVER, |&(until, _)| until).min(self.next_sweep())
    }

    fn next_sweep(&self) -> Time {
        if self.leases.is_empty() { Time::NEVER } else { self.swept + SWEEP }
    }

    fn lease(&mut self, priority: Priority, now: Time) -> &mut Lease {
        let lease = self.leases.entry(priority).or_insert_with(|| Lease::new(now));
        lease.expires = now + lease.length;
        lease
    }

    fn vacate(&mut self, priority: Priority, locks: Vec<(Key, Access)>) {
        for (key, access) in locks {
            if let Some(line) = self.lines.get_mut(&key) {
                line.locks.0.remove(&(access, priority, Asker::default()));
                self.stirred.push(key);
            }
        }
    }
}

/// Waiters.
impl Lines {
    pub fn join(&mut self, wait: Wait, priority: Priority, asker: Asker) {
        let line = self.lines.entry(wait.key()).or_default();
        match wait {
            Wait::InLine(_, access) => drop(line.waiters.0.insert((access, priority, asker))),
            Wait::Aside(_) => drop(line.aside.insert(asker)),
        }
    }

    /// Makes a place in line last only as long as its priority's lease.
    pub fn tie_to_lease(&mut self, priority: Priority, asker: Asker, now: Time) {
        let lease = self.leases.entry(priority).or_insert_with(|| Lease::new(now));
        if !lease.waiters.contains(&asker) {
            lease.waiters.push(asker);
        }
        lease.stage = Stage::Waiting(asker.node);
    }

    /// A query that has waited is answered, so its gateway must renew the priority's locks again.
    pub fn call_up(&mut self, priority: Priority, now: Time) {
        if let Some(lease) = self.leases.get_mut(&priority)
            && let Stage::Waiting(node) = lease.stage
        {
            (lease.stage, lease.expires) = (Stage::Called(node), now + lease.length);
        }
    }

    pub fn quit(&mut self, wait: Wait, priority: Priority, asker: Asker) {
        let Some(line) = self.lines.get_mut(&wait.key()) else { return };
        match wait {
            Wait::InLine(_, access) => drop(line.waiters.0.remove(&(access, priority, asker))),
            Wait::Aside(_) => drop(line.aside.remove(&asker)),
        }
    }

    /// How many are in the key's line, if any of them wants this access.
    pub fn waiting_for(&self, key: Key, access: Access) -> usize {
        let waiters = self.lines.get(&key).map(|line| &line.waiters);
        waiters.filter(|it| it.fronts().any(|front| front.0 == access)).map_or(0, |it| it.0.len())
    }

    /// Has the key's waiters try again.
    pub fn stir(&mut self, key: Key) {
        if self.lines.contains_key(&key) {
            self.stirred.push(key);
        }
    }

    pub fn next_stirred(&mut self, now: Time) -> Option<Key> {
        let has_rested = self.rested.first().is_some_and(|&(until, _)| until <= now);
        if has_rested { self.rested.pop_first().map(|(_, key)| key) } else { self.stirred.pop() }
    }

    /// Those aside, to be tried again. A busy count is stirred thousands of times a second, so while
    /// it has marks a crowd is tried only as often as the host can afford.
    pub fn take_aside(&mut self, key: Key, now: Time) -> BTreeSet<Asker> {
        let is_marked = self.is_marked_against(key, Access::READ);
        let Some(line) = self.lines.get_mut(&key) else { return BTreeSet::new() };
        if line.aside.len() > CROWD && is_marked {
            if now < line.aside_rests_until {
                self.rested.insert((line.aside_rests_until, key));
                return BTreeSet::new();
            }
            line.aside_rests_until = now + MOST_REST.min(REST_EACH * line.aside.len() as u32);
        }
        std::mem::take(&mut line.aside)
    }

    /// The oldest waiter in line whose access is none of `stuck`.
    pub fn front(&self, key: Key, stuck: &[Access]) -> Option<(Access, Asker)> {
        let fronts = self.lines.get(&key)?.waiters.fronts();
        let oldest =
            fronts.filter(|(access, ..)| !stuck.contains(access)).min_by_key(|front| front.1);
        oldest.map(|(access, _, asker)| (access, asker))
    }

    /// Removes the key's line if it is unused. Says whether anyone is waiting in it.
    pub fn tidy(&mut self, key: Key) -> bool {
        let Entry::Occupied(line) = self.lines.entry(key) else { return false };
        let Line { marks, locks, waiters, bars, aside, .. } = line.get();
        let has_waiters = !waiters.0.is_empty() || !aside.is_empty();
        if !has_waiters && marks.is_empty() && locks.0.is_empty() && *bars == 0 {
            line.remove();
        }
        has_waiters
    }
}
