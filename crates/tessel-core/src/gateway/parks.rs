//! Parked transactions, and waking them.
//!
//! A park is *due* once one of its [watches](super::watches) has seen a change. It then has a
//! deadline, and is woken sooner if its [wave](super::waves) comes up. A wake carries the answers
//! that the rerun is expected to ask for, a lent item among them, so that a worker that is handed a
//! job has only to commit.
//!
//! - A due park is woken by its deadline, whatever the others do.
//! - However a park ends, it leaves every watch that it was in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::Change;
use tessel_wire::worker::{self, Reason, Response};
use tessel_wire::{HostId, Key, Priority, Query, Term, VarId};

use super::watches::{Crowd, Due};
use super::waves::{Cause, Ending};
use super::{Caller, Gateway, Open};
use crate::Time;
use crate::io::ConnId;

/// Deadlines are rounded down to this, so that the parks that share one can share their reads.
const GRID: Duration = Duration::from_millis(50);

/// In the order of parking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParkId(u64);

impl ParkId {
    /// The first and the last that there can be.
    pub const ALL: (Self, Self) = (Self(0), Self(u64::MAX));
}

#[derive(Clone, Debug)]
struct Park {
    caller: Caller,
    crowds: Vec<Crowd>,
    /// Nothing if it began on another connection, no one knows when.
    since: Option<Time>,
    /// The rerun's priority, and what to fetch for it.
    next: Priority,
    prefetch: Vec<(HostId, Query)>,
    /// Once it is due: when it is woken at the latest, and with whom.
    deadline: Option<(Time, Crowd)>,
    reason: Reason,
}

#[derive(Clone, Debug, Default)]
pub struct Parks {
    parks: FxHashMap<ParkId, Park>,
    deadlines: BTreeSet<(Time, ParkId)>,
    numbered: u64,
}

impl Parks {
    pub fn len(&self) -> usize {
        self.parks.len()
    }

    /// The connection of each call that is parked on some part of `var`.
    pub fn on(&self, var: VarId) -> impl Iterator<Item = ConnId> {
        let is_on = move |park: &&Park| park.crowds.iter().any(|crowd| crowd.key.var == var);
        self.parks.values().filter(is_on).map(|park| park.caller.conn)
    }

    /// Each one's connection, next priority, start and keys.
    pub fn all(
        &self,
    ) -> impl Iterator<Item = (ConnId, Priority, Option<Time>, impl Iterator<Item = Key>)> {
        self.parks.values().map(|park| {
            (park.caller.conn, park.next, park.since, park.crowds.iter().map(|crowd| crowd.key))
        })
    }

    pub fn next_timer(&self) -> Time {
        self.deadlines.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// `changed` is the earliest that the change may have been made, if the host knows.
    fn set_deadline(&mut self, Due { park: id, crowd, reason, grace }: Due, changed: Option<Time>) {
        let park = self.parks.get_mut(&id).expect("a sleeper is parked");
        // If the host cannot say when the change was made, it may be as old as the park.
        let at = changed.max(park.since).map_or(Time(0), |start| (start + grace).floor(GRID));
        if park.deadline.is_none() || reason == Reason::Woken {
            park.reason = reason;
        }
        if park.deadline.is_none_or(|(old, _)| at < old) {
            if let Some((old, _)) = park.deadline.replace((at, crowd)) {
                self.deadlines.remove(&(old, id));
            }
            self.deadlines.insert((at, id));
        }
    }

    fn overdue(&self, now: Time) -> BTreeMap<Crowd, Vec<ParkId>> {
        let mut overdue = BTreeMap::<_, Vec<_>>::new();
        for &(_, id) in self.deadlines.iter().take_while(|(at, _)| *at <= now) {
            let (_, crowd) = self.parks[&id].deadline.expect("it has a deadline");
            overdue.entry(crowd).or_default().push(id);
        }
        overdue
    }
}

impl Gateway {
    pub(super) fn park(&mut self, caller: Caller, park: worker::Park, now: Time) {
        let worker::Park { priority, reads, next, prefetch, repeated } = park;
        self.end_locks(priority, &[]);
        self.end_rerun(priority, Ending::Parked(&reads), now);

        self.parks.numbered += 1;
        let id = ParkId(self.parks.numbered);
        self.open(caller, Open::Park(id));
        let (crowds, since) = (reads.iter().map(Crowd::of).collect(), (!repeated).then_some(now));
        let (deadline, reason) = (None, Reason::Woken);
        let park = Park { caller, crowds, since, next, prefetch, deadline, reason };
        self.parks.parks.insert(id, park);

        let stale: Vec<_> =
            reads.iter().flat_map(|read| self.watches.join(id, read, now)).collect();
        stale.iter().for_each(|&due| self.parks.set_deadline(due, None));
        stale.iter().for_each(|due| self.send_scout(due.crowd.key, now));
    }

    /// Ends a park without waking it.
    pub(super) fn cancel_park(&mut self, id: ParkId) {
        self.unpark(id);
    }

    /// Takes in what a host says of some keys.
    pub(super) fn note_changes(&mut self, term: Term, changes: &[Change], now: Time) {
        for change in changes {
            let changed = change.age_us.map(|age| now - Duration::from_micros(age));
            for due in self.watches.report(term, change) {
                self.parks.set_deadline(due, changed);
            }
        }
        for change in changes {
            self.wake_ahead(Crowd::takers(change.key), change.offer as usize, now);
            self.send_scout(change.key, now);
        }
    }

    /// Hears how a call's attempts came to an end. If it had been woken, others may follow it.
    pub(super) fn end_rerun(&mut self, priority: Priority, ending: Ending, now: Time) {
        if let Some((crowd, count)) = self.waves.end(priority, ending) {
            self.wake_ahead(crowd, count, now);
        }
    }

    pub(super) fn poll_parks(&mut self, now: Time) {
        while let Some(late) = self.waves.next_late(now) {
            late.callers.into_iter().for_each(|caller| self.wake_empty_handed(caller, now));
            self.wake_ahead(late.crowd, late.followers, now);
        }
        for (crowd, parks) in self.parks.overdue(now) {
            self.wake(crowd, parks, Cause::Deadline, now);
        }
        self.watches.poll(&mut self.links, now);
    }

    /// Only a rerun can tell whether a new value lets anyone go on, so one goes ahead to see.
    fn send_scout(&mut self, key: Key, now: Time) {
        if self.watches.wants_scout(key) {
            self.wake_ahead(Crowd::readers(key), 1, now);
        }
    }

    /// Wakes the longest parked of a crowd ahead of their deadlines.
    fn wake_ahead(&mut self, crowd: Crowd, count: usize, now: Time) {
        let parks: Vec<_> = self.watches.due(crowd).take(count).collect();
        if !parks.is_empty() {
            self.wake(crowd, parks, Cause::Hope, now);
        }
    }

    fn wake(&mut self, crowd: Crowd, parks: Vec<ParkId>, cause: Cause, now: Time) {
        let parks: Vec<_> = parks.into_iter().map(|id| self.unpark(id)).collect();
        let members = parks.iter().map(|park| (park.next, park.caller));
        self.waves.start(crowd, cause, members, self.queries.last_fetch(), now);
        for Park { caller, next, prefetch, reason, .. } in parks {
            if prefetch.is_empty() {
                self.answer(caller, Response::Rerun(reason, Vec::new()), now);
            } else {
                let conn = self.conns.get_mut(&caller.conn).expect("a park has a connection");
                conn.open.insert(caller.id, Open::Waking(next, reason));
                self.note_query(caller.conn, (next, 1), &prefetch, now);
                self.note_woken(next, now);
                self.scatter(caller, next, prefetch, now);
            }
        }
    }

    /// A host that is slow to answer may be one that the rerun no longer needs.
    fn wake_empty_handed(&mut self, caller: Caller, now: Time) {
        if let Some(Open::Waking(_, reason)) = self.opened(caller) {
            self.queries.abandon(caller, &mut self.links);
            self.answer(caller, Response::Rerun(reason, Vec::new()), now);
        }
    }

    fn unpark(&mut self, id: ParkId) -> Park {
        let park = self.parks.parks.remove(&id).expect("a park ends once");
        if let Some((at, _)) = park.deadline {
            self.parks.deadlines.remove(&(at, id));
        }
        park.crowds.iter().for_each(|&crowd| self.watches.quit(id, crowd));
        park
    }
}
