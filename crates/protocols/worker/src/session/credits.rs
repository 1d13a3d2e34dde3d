//! Making new calls wait, before their bodies run, until the gateway has room for them.
//!
//! The gateway grants each session a number of **credits**, as in Breakwater (Cho et al., OSDI
//! 2020). A call starts only while the session has fewer requests outstanding than that. A waiting
//! call has no priority, id or reads that could grow stale, so it costs the cluster nothing and can
//! be cancelled without any message.
//!
//! - Only a call's start waits. Reruns, woken bodies and commits go ahead at once.
//! - Parked calls and running bodies use no credit, so calls cannot deadlock over credits.
//! - Calls are grouped by the code of their body (their [`Kind`]). The kinds are served
//!   round-robin, and the calls of each kind oldest first. A backlog of one kind therefore does not
//!   hold up the others.
//! - A call that queues for locks keeps its credit many times as long as another. So it costs its kind some
//!   turns, or the other kinds could start only as often as the busy key changes hands.
//! - A call that is about to make a request has a credit **reserved**, or a backlog would start new
//!   calls in every gap between two requests. A call has at most one reservation. It loses that with its
//!   next request, when it ends, or after a short time.
//! - A query that the gateway has handed back as stuck is **set aside**, and uses no credit. After a
//!   pause it takes turns with the new calls. Its call holds no locks meanwhile. A request to resolve a
//!   commit is set aside in the same way.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::task::Waker;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessel_base::Time;
use tessel_wire::{Priority, RequestId, limits};

use crate::aside::rarely;
use crate::timing;

/// How many turns a kind misses for each of its calls that takes locks, and how many it may owe.
const TURNS_PER_CONFLICT: u32 = 8;
const MAX_OWED_TURNS: u32 = 32;

/// Distinguishes the calls that run different code.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Kind(pub u64);

impl Kind {
    /// The kind of every call whose body has the same type as `body`. It is a hash of the type's name.
    /// The name's address would order the kinds differently in each build, and no seed would replay.
    pub fn of<T>(body: &T) -> Self {
        Self(FxBuildHasher.hash_one(std::any::type_name_of_val(body)))
    }
}

/// A waiting call's kind, and its number in the order of arrival.
pub type Place = (Kind, u64);

/// The call that a credit is reserved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    /// It has waited at this place, and has no priority yet.
    Started(Place),
    Running(Priority),
}

/// What a credit has been given to.
pub enum Start {
    Call(Waker),
    /// A query that was set aside.
    Query(RequestId),
}

pub struct Credits {
    granted: usize,
    waiting: BTreeMap<Place, Waker>,
    arrivals: u64,
    /// The kind of the call that was started last.
    served: Kind,
    /// The turns that each kind is still to miss. They are forgiven once no call waits.
    owed: FxHashMap<Kind, u32>,
    /// When each reservation ends.
    reservations: FxHashMap<Owner, Time>,
    /// The same, soonest first. Any but the first may have ended already.
    ends: VecDeque<(Time, Owner)>,
    /// The queries that are set aside, each with the end of its pause, soonest first.
    set_aside: VecDeque<(Time, RequestId)>,
    /// Whether the last credit went to one of those.
    was_query_last: bool,
}

impl Credits {
    pub fn new() -> Self {
        let (waiting, arrivals, served, owed, reservations, ends) = Default::default();
        let (granted, set_aside, was_query_last) = (limits::MIN_CREDITS, VecDeque::new(), false);
        Self {
            granted,
            waiting,
            arrivals,
            served,
            owed,
            reservations,
            ends,
            set_aside,
            was_query_last,
        }
    }

    pub fn grant(&mut self, credits: usize) {
        self.granted = credits.max(1);
    }

    /// Whether a new call may start without waiting, given the requests that are `outstanding`.
    pub fn is_free(&self, outstanding: usize) -> bool {
        self.waiting.is_empty() && self.has_spare(outstanding)
    }

    #[cold]
    pub fn join(&mut self, kind: Kind, waker: &Waker) -> Place {
        self.arrivals += 1;
        self.waiting.insert((kind, self.arrivals), waker.clone());
        (kind, self.arrivals)
    }

    /// Whether the call at `place` is still waiting. If so, `waker` is woken when it may start.
    #[cold]
    pub fn is_waiting(&mut self, place: Place, waker: &Waker) -> bool {
        self.waiting.get_mut(&place).map(|old| old.clone_from(waker)).is_some()
    }

    /// The call at `place` is gone, and will make no request.
    #[cold]
    pub fn leave(&mut self, place: Place) {
        if self.waiting.remove(&place).is_none() {
            self.end_reservation(Owner::Started(place));
        }
    }

    /// Notes that a call of this kind is about to ask for locks.
    pub fn note_conflict(&mut self, kind: Kind) {
        if !self.waiting.is_empty() {
            let owed = self.owed.entry(kind).or_default();
            *owed = MAX_OWED_TURNS.min(*owed + TURNS_PER_CONFLICT);
        }
    }

    /// Withholds a credit from the waiting calls, for a call that is about to make a request.
    pub fn reserve(&mut self, owner: Owner, now: Time) {
        if !self.waiting.is_empty() {
            rarely(|| self.reserve_until(owner, now + timing::KEEPALIVE));
        }
    }

    fn reserve_until(&mut self, owner: Owner, end: Time) {
        if let Entry::Vacant(vacant) = self.reservations.entry(owner) {
            self.ends.push_back((*vacant.insert(end), owner));
        }
    }

    /// Returns whether `owner` had a reservation.
    pub fn end_reservation(&mut self, owner: Owner) -> bool {
        !self.reservations.is_empty()
            && rarely(|| {
                let had_one = self.reservations.remove(&owner).is_some();
                let has_ended = |(end, owner): &mut _| self.reservations.get(owner) != Some(end);
                while self.ends.pop_front_if(has_ended).is_some() {}
                had_one
            })
    }

    /// A call has taken another name, and its reservation goes with it.
    pub fn pass_on(&mut self, old: Owner, new: Owner, now: Time) {
        if old != new && self.end_reservation(old) {
            self.reserve(new, now);
        }
    }

    #[cold]
    pub fn set_aside(&mut self, id: RequestId, until: Time) {
        let place = self.set_aside.partition_point(|&(due, _)| due <= until);
        self.set_aside.insert(place, (until, id));
    }

    pub fn forget_set_aside(&mut self) {
        self.set_aside.clear();
    }

    /// Whether anything is waiting for a credit, or has one reserved.
    pub fn is_in_demand(&self) -> bool {
        !(self.waiting.is_empty() && self.set_aside.is_empty() && self.reservations.is_empty())
    }

    /// Whether [`Self::start_next`] would start anything.
    pub fn can_start(&self, outstanding: usize, now: Time) -> bool {
        (!self.waiting.is_empty() || self.query_due() <= now) && self.has_spare(outstanding)
    }

    /// Lets one more call or query start, if there is a credit for it.
    pub fn start_next(&mut self, outstanding: usize, now: Time) -> Option<Start> {
        while let Some(&(_, owner)) = self.ends.front().filter(|(end, _)| *end <= now) {
            self.end_reservation(owner);
        }
        if !self.can_start(outstanding, now) {
            return None;
        }
        self.was_query_last =
            self.waiting.is_empty() || (self.query_due() <= now && !self.was_query_last);
        if self.was_query_last {
            return self.set_aside.pop_front().map(|(_, id)| Start::Query(id));
        }
        let place = self.next_turn()?;
        self.reserve(Owner::Started(place), now);
        let waker = self.waiting.remove(&place);
        if self.waiting.is_empty() {
            self.owed.clear();
        }
        waker.map(Start::Call)
    }

    /// The oldest call of the next kind that owes no turn.
    fn next_turn(&mut self) -> Option<Place> {
        loop {
            let mut places = self.waiting.range((self.served, u64::MAX)..).chain(&self.waiting);
            let (&place, _) = places.next()?;
            self.served = place.0;
            match self.owed.get_mut(&place.0) {
                Some(owed @ 1..) => *owed -= 1,
                _ => return Some(place),
            }
        }
    }

    /// Lets every call start, so that each can find out that it must fail.
    pub fn start_all(&mut self) -> impl Iterator<Item = Waker> + use<> {
        std::mem::take(&mut self.waiting).into_values()
    }

    pub fn next_timer(&self, now: Time) -> Time {
        let is_due = self.query_due() <= now;
        let first = self.ends.front().filter(|_| is_due || !self.waiting.is_empty());
        let pause_ends = if is_due { Time::NEVER } else { self.query_due() };
        first.map_or(pause_ends, |&(first, _)| first.min(pause_ends))
    }

    fn query_due(&self) -> Time {
        self.set_aside.front().map_or(Time::NEVER, |&(due, _)| due)
    }

    fn has_spare(&self, outstanding: usize) -> bool {
        outstanding + self.reservations.len() < self.granted
    }
}

#[test]
fn a_kind_whose_calls_take_locks_leaves_most_turns_to_the_others() {
    let (busy, quick, mut credits) = (Kind(1), Kind(2), Credits::new());
    for kind in [busy, quick].repeat(100) {
        credits.join(kind, Waker::noop());
    }
    // Each call that starts ends at once, and each busy one has taken locks.
    let mut start = || {
        let before = credits.waiting.clone();
        credits.start_next(0, Time(0))?;
        let place = before.into_keys().find(|place| !credits.waiting.contains_key(place))?;
        credits.leave(place);
        if place.0 == busy {
            credits.note_conflict(busy);
        }
        Some(place.0)
    };
    let order = Vec::from_iter(std::iter::from_fn(&mut start));
    assert_eq!(order.len(), 200);
    assert_eq!(order[..100].iter().filter(|&&kind| kind == busy).count(), 10);
}
