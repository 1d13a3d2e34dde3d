//! Parked transactions, and waking them.
//!
//! A transaction that retries is **parked** until a key that it read changes. A park is **due** once
//! one of its [watches] has seen a change. It then has a deadline, and may be woken sooner as part
//! of a [wave](waves). A wake carries the answers that the rerun is expected to need, including a
//! reserved item, so a consumer that is woken for a job has only to commit.
//!
//! - A due park is woken by its deadline, whatever the other parks do.
//! - Its worker is told if it has to wait, and so can wake it even if this node stalls meanwhile.
//! - However a park ends, it leaves every watch that it was in. Its [pins] outlast a broken connection.
//! - The parks of a closed connection are **orphans** until they have been dropped. An orphan is never woken,
//!   and takes no other park's place in a wave.
//!
//! One [`Allowance`] covers, in this order, waking the parks whose deadlines have come, making more parks due, waking
//! others early, [renewing](renewals) watches, and dropping orphans.

mod pins;
mod renewals;
#[cfg(test)]
mod tests;
mod watches;
mod waves;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::{Allowance, ConnId, Time};
use tessel_wire::host::Change;
use tessel_wire::worker::{self, Reason};
use tessel_wire::{HostId, Key, Part, Priority, Query, Term, VarId};

use self::pins::Pins;
use self::watches::{Due, Interest, Watches};
pub use self::waves::Ending;
use self::waves::{Cause, Waves};
use super::activity::ParkSummary;
use super::ids::{Caller, ConnParks, ParkId, WaveId};
use super::transport::Transport;
use crate::{rules, timing};

/// The rerun that a park leads to.
#[derive(Clone, Debug)]
pub struct Rerun {
    pub caller: Caller,
    pub priority: Priority,
    /// The reads to make before the worker is answered.
    pub prefetch: Vec<(HostId, Query)>,
    pub reason: Reason,
}

/// What parking has to tell the rest of the gateway.
#[derive(Clone, Debug)]
pub enum Event {
    /// These parks have ended, and are to rerun as one wave.
    Wake(WaveId, Vec<Rerun>),
    /// This request's park is due, and has been put off. Its worker is to wake it after this long at most.
    PutOff(Caller, Duration),
    /// A wave has timed out. Any of these requests that still waits for its prefetch is to be
    /// answered without it, since the slow host may be one that the rerun no longer needs.
    Late(Vec<Caller>),
    /// This wave has been forgotten, although some of its calls are still running.
    Expired(WaveId),
}

#[derive(Clone, Debug)]
struct Park {
    rerun: Rerun,
    interests: Vec<Interest>,
    /// The keys that it has pinned.
    pinned: Vec<Key>,
    /// When the transaction began to wait. Unknown if that was on another connection, or at a host.
    since: Option<Time>,
    /// When its request came, which is all that an operator is shown.
    arrived: Time,
    /// Once the park is due: the latest time to wake it, and the interest that set that time.
    deadline: Option<(Time, Interest)>,
    /// When the first change that put it off may have been made.
    changed: Option<Time>,
}

impl Park {
    /// The work of ending it.
    fn steps(&self) -> usize {
        1 + self.interests.len()
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Parking {
    parks: FxHashMap<ParkId, Park>,
    deadlines: BTreeSet<(Time, ParkId)>,
    /// The due parks whose workers have not been told, each with the time of its change.
    untold: BTreeSet<(Time, ParkId)>,
    /// For each host, how many of its keys each connection's parks are waiting on.
    conns: BTreeMap<HostId, FxHashMap<ConnId, usize>>,
    /// The hosts that have had their first park, or lost their last, since the transport was told.
    turned: Vec<HostId>,
    orphans: BTreeMap<ConnId, ConnParks>,
    /// How many more parks would have been woken early, if the allowance had lasted.
    owed: BTreeMap<Interest, usize>,
    allowance: Allowance,
    last_id: u64,
    watches: Watches,
    pins: Pins,
    waves: Waves,
    events: VecDeque<Event>,
}

impl Parking {
    pub fn len(&self) -> usize {
        self.parks.len()
    }

    pub fn watch_count(&self) -> usize {
        self.watches.len()
    }

    /// The connections that have a call parked on `host`.
    pub fn parked_at(&self, host: HostId) -> impl Iterator<Item = ConnId> {
        self.conns
            .get(&host)
            .into_iter()
            .flat_map(|conns| conns.keys().copied())
            .filter(|conn| !self.orphans.contains_key(conn))
    }

    /// The connection of each call that is parked on some part of `var`.
    pub fn parked_on(&self, var: VarId) -> impl Iterator<Item = ConnId> {
        let is_on = move |park: &&Park| park.interests.iter().any(|it| it.key.var == var);
        self.parks
            .values()
            .filter(|park| !self.is_orphan(park))
            .filter(is_on)
            .map(|park| park.rerun.caller.conn)
    }

    pub fn summaries(&self) -> impl Iterator<Item = ParkSummary<impl Iterator<Item = Key>>> {
        self.parks.values().map(|Park { rerun, interests, arrived, .. }| ParkSummary {
            conn: rerun.caller.conn,
            priority: rerun.priority,
            since: *arrived,
            keys: interests.iter().map(|interest| interest.key),
        })
    }

    /// The calls of one connection that have been woken, and have not ended since.
    pub fn reruns_of(&self, conn: ConnId) -> Vec<Priority> {
        self.waves.reruns_of(conn)
    }

    /// Parks a transaction. If one of its reads is known to be stale, the park is due at once.
    pub fn park(&mut self, caller: Caller, park: worker::Park, now: Time) -> ParkId {
        let worker::Park { reads, next, prefetch, repeated, .. } = park;
        self.last_id += 1;
        let id = ParkId(self.last_id);
        let rerun = Rerun { caller, priority: next, prefetch, reason: Reason::Woken };
        let interests = reads.iter().map(Interest::of).collect();
        let since = (!repeated).then_some(now);
        let pinned: Vec<_> = reads.iter().filter(|it| it.needs_pin()).map(|it| it.key).collect();
        self.pins.change(&pinned, next, true);
        for read in &reads {
            self.count(read.key.host(), caller.conn);
        }
        self.parks.insert(
            id,
            Park { rerun, interests, pinned, since, arrived: now, deadline: None, changed: None },
        );

        let stale: Vec<_> =
            reads.iter().flat_map(|read| self.watches.join(id, read, now)).collect();
        stale.iter().for_each(|&due| self.set_deadline(due));
        stale.iter().for_each(|due| self.wake_canary(due.interest.key, now));
        id
    }

    /// Ends a park without waking it.
    pub fn cancel(&mut self, id: ParkId) {
        self.remove(id);
    }

    /// Ends the parks of a connection that has closed. Their calls may yet park elsewhere, so their pins stay.
    pub fn orphan(&mut self, conn: ConnId, parks: ConnParks, now: Time) {
        if !parks.is_empty() {
            self.orphans.insert(conn, parks);
            self.drop_orphans(now);
        }
    }

    fn is_orphan(&self, park: &Park) -> bool {
        self.orphans.contains_key(&park.rerun.caller.conn)
    }

    fn drop_orphans(&mut self, now: Time) {
        while let Some(mut first) = self.orphans.first_entry()
            && self.allowance.has_left(now)
        {
            let (_, (_, id)) = first.get_mut().pop_first().expect("a listed connection has parks");
            if first.get().is_empty() {
                first.remove();
            }
            let park = self.parks.get_mut(&id).expect("an orphan ends only here");
            park.pinned.clear();
            self.allowance.spend(park.steps());
            self.remove(id);
        }
    }

    /// Takes in the changes that a host has reported without being asked.
    pub fn on_news(&mut self, term: Term, changes: &[Change], now: Time) {
        changes.iter().for_each(|change| self.watches.on_news(change, now));
        self.on_versions(term, changes, now);
    }

    /// Takes in the durable versions of some keys, and the items that their host offers.
    pub fn on_versions(&mut self, term: Term, changes: &[Change], now: Time) {
        for change in changes {
            for due in self.watches.report(term, change, &mut self.allowance, now) {
                self.set_deadline(due);
            }
        }
        for change in changes {
            self.wake_early(Interest::consumers(change.key), change.offer as usize, now);
            self.wake_canary(change.key, now);
        }
    }

    pub fn on_new_leader(&mut self, host: HostId) {
        self.watches.on_new_leader(host);
    }

    /// Records whether a woken call's commit would change the key that woke it.
    pub fn on_commit(&mut self, priority: Priority, parts: &[(HostId, Part)]) {
        self.waves.on_commit(priority, parts);
    }

    /// Takes in how a call ended. Returns whether it had been woken, in which case more parks may
    /// be woken after it.
    pub fn on_call_ended(&mut self, priority: Priority, ending: Ending, now: Time) -> bool {
        let next = self.waves.end(priority, ending);
        next.map(|(interest, count)| self.wake_early(interest, count, now)).is_some()
    }

    /// Wakes the parks whose deadlines have come, and those that follow a wave that has timed out.
    pub fn poll(&mut self, now: Time) {
        loop {
            while let Some(wave) = self.waves.next_expired(now) {
                self.events.push_back(Event::Expired(wave));
            }
            let Some(late) = self.waves.next_late(now) else { break };
            self.events.push_back(Event::Late(late.callers));
            self.wake_early(late.interest, late.successors, now);
        }
        for (interest, parks) in self.take_overdue(now) {
            self.wake(interest, parks, Cause::Deadline, now);
        }
        while self.next_notice() <= now && self.allowance.take(1, now) {
            let (changed, id) = self.untold.pop_first().expect("a notice is due");
            let (park, left) = (&self.parks[&id], changed + timing::SELF_WAKE_DELAY - now);
            if !self.is_orphan(park) {
                self.events.push_back(Event::PutOff(park.rerun.caller, left));
            }
        }
        while self.allowance.has_left(now)
            && let Some((key, due)) = self.watches.resume(&mut self.allowance, now)
        {
            due.into_iter().for_each(|due| self.set_deadline(due));
            self.wake_canary(key, now);
        }
        // Some allowance is left only if no comparison is unfinished, so what is owed again has used it up.
        while self.allowance.has_left(now)
            && let Some((interest, count)) = self.owed.pop_first()
        {
            self.wake_early(interest, count, now);
        }
    }

    fn next_notice(&self) -> Time {
        self.untold.first().map_or(Time::NEVER, |&(changed, _)| changed + timing::DUE_NOTICE_DELAY)
    }

    /// Tells the hosts which watches, subscriptions and pins to set and to drop.
    pub fn update_watches(&mut self, transport: &mut Transport, now: Time) {
        self.watches.renew_slice(transport, &mut self.allowance, now);
        self.drop_orphans(now);
        for host in self.turned.drain(..) {
            transport.set_parked(host, self.conns.contains_key(&host), now);
        }
        self.watches.poll(transport, now);
        self.pins.send(transport, now);
    }

    pub fn next_timer(&self) -> Time {
        let deadline = self.deadlines.first().map_or(Time::NEVER, |&(at, _)| at);
        let is_behind =
            !self.owed.is_empty() || !self.orphans.is_empty() || self.watches.is_behind();
        let sliced = if is_behind { Time(0) } else { deadline.min(self.next_notice()) };
        let sliced = sliced.max(self.allowance.next_slice());
        sliced.min(self.watches.next_timer()).min(self.waves.next_timer())
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sets the time by which a due park must be woken.
    fn set_deadline(&mut self, due: Due) {
        let Due { park: id, interest, reason, max_delay, changed } = due;
        let park = self.parks.get_mut(&id).expect("a watch holds only current parks");
        // If the host cannot say when the change was made, it may be as old as the park.
        let start = changed.max(park.since);
        let at = start.map_or(Time(0), |start| (start + max_delay).floor(timing::WAKE_GRANULARITY));
        if park.deadline.is_none() || reason == Reason::Woken || park.rerun.reason == Reason::First
        {
            park.rerun.reason = reason;
        }
        if park.changed.is_none()
            && reason == Reason::Woken
            && !max_delay.is_zero()
            && rules::WorkersHearOfDueParks.kept()
        {
            park.changed = start;
            self.untold.extend(start.map(|changed| (changed, id)));
        }
        if park.deadline.is_none_or(|(old, _)| at < old) {
            if let Some((old, _)) = park.deadline.replace((at, interest)) {
                self.deadlines.remove(&(old, id));
            }
            self.deadlines.insert((at, id));
        }
    }

    /// As many parks whose deadlines have come as the allowance covers.
    fn take_overdue(&mut self, now: Time) -> BTreeMap<Interest, Vec<ParkId>> {
        let mut overdue = BTreeMap::<_, Vec<_>>::new();
        while let Some(&(_, id)) = self.deadlines.first().filter(|(at, _)| *at <= now)
            && self.allowance.has_left(now)
        {
            self.deadlines.pop_first();
            let park = &self.parks[&id];
            let (_, interest) = park.deadline.expect("a listed park has a deadline");
            if self.is_orphan(park) {
                self.allowance.spend(1);
            } else {
                self.allowance.spend(park.steps());
                overdue.entry(interest).or_default().push(id);
            }
        }
        overdue
    }

    /// Wakes one of a key's many readers as a **canary**. Only a rerun can tell whether the new
    /// value lets the readers proceed.
    fn wake_canary(&mut self, key: Key, now: Time) {
        if self.watches.needs_canary(key) {
            self.wake_early(Interest::readers(key), 1, now);
        }
    }

    /// Wakes up to `count` due parks ahead of their deadlines, longest parked first. The first never waits for the
    /// allowance, so one job still wakes its consumer at once, whatever a crowd is doing.
    fn wake_early(&mut self, interest: Interest, count: usize, now: Time) {
        if count == 0 {
            return;
        }
        let (mut parks, mut orphans) = (Vec::new(), Vec::new());
        let mut is_cut_short = self.watches.is_comparing(interest);
        for id in self.watches.due(interest) {
            let park = &self.parks[&id];
            if parks.len() == count {
                break;
            } else if self.is_orphan(park) {
                orphans.push(id);
            } else if self.allowance.take(park.steps(), now) || parks.is_empty() {
                parks.push(id);
            } else {
                is_cut_short = true;
                break;
            }
        }
        if is_cut_short && parks.len() < count {
            *self.owed.entry(interest).or_default() += count - parks.len();
        }
        orphans.into_iter().for_each(|id| self.watches.leave(id, interest));
        if !parks.is_empty() {
            self.wake(interest, parks, Cause::Likely, now);
        }
    }

    fn wake(&mut self, interest: Interest, parks: Vec<ParkId>, cause: Cause, now: Time) {
        let reruns: Vec<_> = parks.into_iter().map(|id| self.remove(id)).collect();
        let members = reruns.iter().map(|rerun| (rerun.priority, rerun.caller));
        let wave = self.waves.start(interest, cause, members, now);
        self.events.push_back(Event::Wake(wave, reruns));
    }

    fn remove(&mut self, id: ParkId) -> Rerun {
        let park = self.parks.remove(&id).expect("a park ends once");
        if let Some((at, _)) = park.deadline {
            self.deadlines.remove(&(at, id));
        }
        if let Some(changed) = park.changed {
            self.untold.remove(&(changed, id));
        }
        for &interest in &park.interests {
            self.watches.leave(id, interest);
            self.uncount(interest.key.host(), park.rerun.caller.conn);
        }
        self.pins.change(&park.pinned, park.rerun.priority, false);
        park.rerun
    }

    fn count(&mut self, host: HostId, conn: ConnId) {
        let conns = self.conns.entry(host).or_default();
        self.turned.extend(conns.is_empty().then_some(host));
        *conns.entry(conn).or_default() += 1;
    }

    fn uncount(&mut self, host: HostId, conn: ConnId) {
        let conns = self.conns.get_mut(&host).expect("a park's hosts are listed");
        let count = conns.get_mut(&conn).expect("a park's connection is listed");
        *count -= 1;
        if *count == 0 {
            conns.remove(&conn);
        }
        if conns.is_empty() {
            self.conns.remove(&host);
            self.turned.push(host);
        }
    }
}
