//! The calls that stand in their hosts' lines and would go with a batch, by the keys that they write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::{Ask, HostId, Key, Lock, Priority, Query, Timestamp, Want, limits};

use crate::gateway::Caller;

/// The most calls in one batch.
const MOST_CALLS: usize = 128;
/// A key holds the whole cluster back if this part of the calls here want it.
const BOTTLENECK_IS_ONE_IN: usize = 4;

/// How far a batch goes for its keys.
#[derive(Clone, Debug)]
pub enum Reach {
    /// One key holds the whole cluster back. It takes whoever is linked to its leader, and waits for
    /// every key, or takes it from a younger call.
    All,
    /// Other keys may be as busy, with batches of their own. It takes only the calls that write one of
    /// these, its leader's, and does without those that need some other key which is in use.
    Only(Vec<Key>),
}

/// One query's stay here. The order is that of the lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat {
    pub rank: Priority,
    /// A request's id may be used again, by a query that is later than a snapshot.
    number: u64,
    pub caller: Caller,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub priority: Priority,
    pub queries: Vec<(HostId, Query)>,
    seat: Seat,
    has_led: bool,
    /// The batch that means to take it.
    booked: Option<Priority>,
}

#[derive(Clone, Debug, Default)]
pub struct Platform {
    calls: FxHashMap<Caller, Call>,
    /// No set is empty.
    writers: FxHashMap<Key, BTreeSet<Seat>>,
    /// How many of the calls span hosts.
    spanning: usize,
    /// The key that last held the cluster back.
    bottleneck: Option<Key>,
    numbered: u64,
}

pub fn asks(queries: &[(HostId, Query)]) -> impl Iterator<Item = &Ask> {
    queries.iter().flat_map(|(_, query)| match query {
        Query::Read { asks, .. } => &asks[..],
        _ => &[],
    })
}

/// Whether a batch may answer these.
pub fn is_offer(queries: &[(HostId, Query)]) -> bool {
    let is_plain = |(host, query): &(HostId, Query)| {
        let Query::Read { asks, at: Timestamp::NEVER } = query else { return false };
        asks.iter().all(|ask| ask.key.host() == *host && ask.want == Want::Exact)
    };
    asks(queries).any(|ask| ask.lock == Lock::Batch)
        && asks(queries).count() <= limits::BATCH_MEMBER_KEYS
        && queries.iter().all(is_plain)
}

impl Call {
    fn may_go_with(&self, rank: Priority) -> bool {
        self.booked.is_none_or(|batch| rank <= batch)
    }

    fn spans_hosts(&self) -> bool {
        self.queries.len() > 1
    }

    fn written(&self) -> impl Iterator<Item = Key> {
        asks(&self.queries).filter(|ask| ask.lock == Lock::Batch).map(|ask| ask.key)
    }
}

impl Platform {
    pub fn join(
        &mut self,
        caller: Caller,
        (priority, rank): (Priority, Priority),
        queries: Vec<(HostId, Query)>,
    ) {
        self.numbered += 1;
        let seat = Seat { rank, number: self.numbered, caller };
        let call = Call { priority, queries, seat, has_led: false, booked: None };
        call.written().for_each(|key| _ = self.writers.entry(key).or_default().insert(seat));
        self.spanning += usize::from(call.spans_hosts());
        self.calls.insert(caller, call);
    }

    pub fn leave(&mut self, caller: Caller) {
        let Some(call) = self.calls.remove(&caller) else { return };
        self.spanning -= usize::from(call.spans_hosts());
        for key in call.written() {
            let Some(seats) = self.writers.get_mut(&key) else { continue };
            seats.remove(&call.seat);
            if seats.is_empty() {
                self.writers.remove(&key);
            }
        }
    }

    pub fn get(&self, seat: Seat) -> Option<&Call> {
        self.calls.get(&seat.caller).filter(|call| call.seat == seat)
    }

    /// A call leads only once, so that it goes alone if its batch comes to nothing.
    pub fn take_lead(&mut self, caller: Caller) -> Option<Seat> {
        let call = self.calls.get_mut(&caller)?;
        (!std::mem::replace(&mut call.has_led, true)).then_some(call.seat)
    }

    /// Returns the batches that had booked any of them.
    pub fn book(&mut self, seats: &[Seat], batch: Priority) -> BTreeSet<Priority> {
        let book = |seat: &Seat| self.calls.get_mut(&seat.caller)?.booked.replace(batch);
        seats.iter().filter_map(book).filter(|&other| other != batch).collect()
    }

    pub fn unbook(&mut self, seats: &[Seat], batch: Priority) {
        for seat in seats {
            if let Some(call) = self.calls.get_mut(&seat.caller) {
                call.booked.take_if(|booked| *booked == batch);
            }
        }
    }

    pub fn reach(&mut self, leader: Seat) -> Reach {
        let call = self.get(leader).expect("it has just taken the lead");
        // Calls on one host are not counted: a node's own may crowd a key that few others want.
        let many = self.spanning.div_ceil(BOTTLENECK_IS_ONE_IN);
        let is_bottleneck = |key: &Key| {
            let seats = self.writers.get(key).into_iter().flatten();
            seats.filter(|it| self.calls[&it.caller].spans_hosts()).take(many).count() == many
        };
        let Some(key) = self
            .bottleneck
            .into_iter()
            .chain(call.written())
            .filter(is_bottleneck)
            .max_by_key(|key| self.writers.get(key).map(BTreeSet::len))
        else {
            return Reach::Only(asks(&call.queries).map(|ask| ask.key).collect());
        };
        self.bottleneck = Some(key);
        Reach::All
    }

    /// Takes out of a batch's `seats` those that ask for a key which it lacks.
    pub fn leave_behind(
        &mut self,
        seats: &mut Vec<Seat>,
        batch: Priority,
        has: impl Fn(Key) -> bool,
    ) {
        let lacks = |call: &Call| !asks(&call.queries).all(|ask| has(ask.key));
        let left: Vec<_> =
            seats.extract_if(.., |seat| self.get(*seat).is_some_and(lacks)).collect();
        self.unbook(&left, batch);
    }

    /// Those of `first` that are still here, and whoever is linked to them by written keys, oldest
    /// first. A call that wants what one older than `rank` wants is left for that one's batch.
    pub fn company(&self, first: &[Seat], rank: Priority, reach: &Reach) -> Vec<Seat> {
        let mut found: Vec<_> = first
            .iter()
            .filter_map(|&seat| self.get(seat))
            .filter(|it| it.may_go_with(rank))
            .collect();
        let mut seats: BTreeSet<_> = found.iter().map(|call| call.seat).collect();
        let mut searched = FxHashSet::default();
        let is_free =
            |key| self.writers.get(&key).and_then(BTreeSet::first).is_none_or(|it| it.rank >= rank);
        while let Some(call) = found.pop() {
            for key in call.written().filter(|&key| searched.insert(key) && is_free(key)) {
                let others = self.writers[&key].iter().take(MOST_CALLS);
                for other in others.map(|seat| &self.calls[&seat.caller]) {
                    if seats.len() < MOST_CALLS
                        && other.may_go_with(rank)
                        && asks(&other.queries).all(|ask| is_free(ask.key))
                        && seats.insert(other.seat)
                        && matches!(reach, Reach::All)
                    {
                        found.push(other);
                    }
                }
            }
        }
        seats.into_iter().collect()
    }

    /// All that these calls ask. A host grants locks in order until it must wait, so the keys that
    /// most of them want come first.
    pub fn union(&self, seats: &[Seat], reach: &Reach) -> BTreeMap<HostId, Vec<Ask>> {
        let mut wanted = BTreeMap::<Key, (usize, Lock)>::new();
        let calls = seats.iter().filter_map(|&seat| self.get(seat));
        for ask in calls.flat_map(|call| asks(&call.queries)) {
            let (count, lock) = wanted.entry(ask.key).or_insert((0, ask.lock));
            (*count, *lock) = (*count + 1, ask.lock.max(*lock));
        }
        let mut wanted = Vec::from_iter(wanted);
        wanted.sort_by_key(|&(_, (count, _))| Reverse(count));
        let mut union = BTreeMap::<_, Vec<_>>::new();
        for (key, (_, lock)) in wanted {
            let is_spare = matches!(reach, Reach::Only(own) if !own.contains(&key));
            let want = if is_spare { Want::IfFree } else { Want::Exact };
            union.entry(key.host()).or_default().push(Ask { key, want, lock });
        }
        union
    }
}
