//! Parked transactions, and the watches that wake them.
//!
//! The gateway holds one watch for a key however many workers are parked on it. The host reports
//! the key's durable version when the watch is set and when it next changes, and a park is *due*
//! once a reported version is newer than the one it saw. So nothing is lost between a read and its
//! park, and setting every watch again after a failover wakes only those whose keys did change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Change, Offer, Request};
use tessel_wire::worker::{Parked, Reason, Response};
use tessel_wire::{HostId, Key, RequestId, Stamp, Term, Ticket};

use super::crowd::{Crowd, Interest};
use super::links::Purpose;
use super::{Caller, Gateway, Open};
use crate::Time;

/// How long a woken worker counts as rerunning, if nothing is heard of how it ends.
const RERUN_PATIENCE: Duration = Duration::from_millis(30);
/// How long a node that was not offered an item leaves it to the one that was.
const OFFER_PATIENCE: Duration = Duration::from_millis(20);

/// In the order of parking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParkId(u64);

/// How the attempts of a woken call came to an end.
#[derive(Debug)]
pub enum Ending<'a> {
    /// With the heads of the bags and queues that it took from, and its stamp.
    Finished {
        took: Vec<(Key, Stamp)>,
    },
    Parked(&'a [Parked]),
    Left,
}

#[derive(Clone, Debug)]
struct Park {
    caller: Caller,
    ticket: Ticket,
    keys: Vec<Key>,
    since: Time,
    /// Once it is due: when it is woken at the latest, and the key that set that time.
    deadline: Option<(Time, Key)>,
    reason: Reason,
}

/// What one park saw of one key.
#[derive(Clone, Copy, Debug)]
struct Sight {
    version: Stamp,
    interest: Interest,
    /// The term that it was read in, until that version is known to be durable.
    unsure_in: Option<Term>,
}

#[derive(Clone, Debug, Default)]
struct Watch {
    /// The parks that this key has not yet made due.
    asleep: BTreeMap<ParkId, Sight>,
    /// By interest.
    crowds: [Crowd; 2],
    set_by: Option<RequestId>,
    report: Option<(Term, Change)>,
}

impl Watch {
    fn len(&self) -> usize {
        self.asleep.len() + self.crowds.iter().map(|crowd| crowd.due.len()).sum::<usize>()
    }

    /// Takers that are already due still want to hear of each new item.
    fn wants_news(&self) -> bool {
        !self.asleep.is_empty() || !self.crowds[Interest::Item as usize].due.is_empty()
    }
}

/// A call that has been woken and has not yet finished or parked again.
#[derive(Clone, Copy, Debug)]
struct Rerun {
    key: Key,
    interest: Interest,
    in_crowd: bool,
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Parks {
    parks: FxHashMap<ParkId, Park>,
    watches: FxHashMap<Key, Watch>,
    deadlines: BTreeSet<(Time, ParkId)>,
    reruns: FxHashMap<Ticket, Rerun>,
    swept: Time,
    /// Watches to set, each no sooner than its time, and watches to withdraw.
    to_set: BTreeSet<(Time, Key)>,
    to_withdraw: BTreeMap<HostId, Vec<(Key, RequestId)>>,
    numbered: u64,
}

impl Parks {
    pub fn len(&self) -> usize {
        self.parks.len()
    }

    pub fn watches(&self) -> usize {
        self.watches.len()
    }

    pub fn resume(&mut self, parked: Ticket, ticket: Ticket) {
        if let Some(rerun) = self.reruns.remove(&parked) {
            self.reruns.insert(ticket, rerun);
        }
    }

    /// Whether the call was woken along with many others.
    pub fn is_in_crowd(&self, ticket: Ticket) -> bool {
        self.reruns.get(&ticket).is_some_and(|rerun| rerun.in_crowd)
    }

    pub fn watch_again(&mut self, host: HostId) {
        for (&key, watch) in self.watches.iter_mut().filter(|(key, _)| key.host() == host) {
            self.to_withdraw
                .entry(host)
                .or_default()
                .extend(watch.set_by.take().map(|id| (key, id)));
            self.to_set.insert((Time(0), key));
        }
    }

    pub fn next_timer(&self) -> Time {
        let timers = [
            self.deadlines.first().map(|&(at, _)| at),
            self.to_set.first().map(|&(at, _)| at),
            (!self.reruns.is_empty()).then(|| self.swept + RERUN_PATIENCE / 3),
        ];
        timers.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Makes due those of `ids` that saw another version of `key` than was last reported.
    fn compare(&mut self, key: Key, ids: Vec<ParkId>, changed: Option<Time>) {
        let watch = self.watches.get_mut(&key).expect("only a watch is compared");
        let Some((term, Change { version, .. })) = watch.report else { return };
        let mut due = Vec::new();
        for id in ids {
            let sight = watch.asleep.get_mut(&id).expect("only sleepers are compared");
            if version == sight.version {
                sight.unsure_in = None;
            } else if sight.unsure_in.is_some_and(|read_in| read_in < term) {
                // What it read may never have been durable, so there may have been no commit at all.
                due.push((id, sight.interest, Reason::Conflict));
            } else if version > sight.version {
                due.push((id, sight.interest, Reason::Woken));
            }
        }
        let count = watch.len();
        for (place, (id, interest, reason)) in due.into_iter().enumerate() {
            watch.asleep.remove(&id);
            watch.crowds[interest as usize].due.insert(id);
            let park = self.parks.get_mut(&id).expect("a sleeper is parked");
            // If the host cannot say when the change was made, it may be as old as the park.
            let changed = changed.map_or(park.since, |changed| changed.max(park.since));
            let at = if reason == Reason::Woken {
                changed + interest.deadline(place, count)
            } else {
                changed
            };
            if park.deadline.is_none() || reason == Reason::Woken {
                park.reason = reason;
            }
            if park.deadline.is_none_or(|(old, _)| at < old) {
                if let Some((old, _)) = park.deadline.replace((at, key)) {
                    self.deadlines.remove(&(old, id));
                }
                self.deadlines.insert((at, id));
            }
        }
    }
}

impl Gateway {
    pub(super) fn park(&mut self, caller: Caller, ticket: Ticket, reads: Vec<Parked>, now: Time) {
        self.parks.numbered += 1;
        let id = ParkId(self.parks.numbered);
        self.open(caller, Open::Park(id));
        let keys: Vec<_> = reads.iter().map(|read| read.key).collect();
        let park = Park {
            caller,
            ticket,
            keys: keys.clone(),
            since: now,
            deadline: None,
            reason: Reason::Woken,
        };
        self.parks.parks.insert(id, park);
        for &Parked { key, version, term } in &reads {
            let interest = if self.turns.takes(ticket).contains(&key) {
                Interest::Item
            } else {
                Interest::Value
            };
            let watch = self.parks.watches.entry(key).or_default();
            watch.asleep.insert(id, Sight { version, interest, unsure_in: Some(term) });
            if watch.set_by.is_none() {
                self.parks.to_set.insert((Time(0), key));
            }
            self.parks.compare(key, vec![id], None);
        }
        self.end_turns(ticket, &[]);
        self.note_rerun_ended(ticket, Ending::Parked(&reads), now);
        keys.into_iter().for_each(|key| self.wake_ahead(key, now));
    }

    pub(super) fn unpark(&mut self, id: ParkId) {
        let Some(park) = self.parks.parks.remove(&id) else { return };
        if let Some((at, _)) = park.deadline {
            self.parks.deadlines.remove(&(at, id));
        }
        for key in park.keys {
            let Some(watch) = self.parks.watches.get_mut(&key) else { continue };
            watch.asleep.remove(&id);
            for crowd in &mut watch.crowds {
                crowd.due.remove(&id);
            }
            if watch.len() == 0 {
                let set_by = self.parks.watches.remove(&key).and_then(|watch| watch.set_by);
                self.parks
                    .to_withdraw
                    .entry(key.host())
                    .or_default()
                    .extend(set_by.map(|id| (key, id)));
            }
        }
    }

    /// The watches have been set.
    pub(super) fn note_versions(&mut self, term: Term, changes: Vec<Change>, now: Time) {
        changes.into_iter().for_each(|change| self.note_report(term, change, now));
    }

    /// The watches have fired, and are no longer set.
    pub(super) fn note_news(&mut self, term: Term, changes: Vec<Change>, now: Time) {
        for change in changes {
            if let Some(watch) = self.parks.watches.get_mut(&change.key)
                && watch.set_by.take_if(|id| *id == change.watch).is_some()
            {
                let at = if change.offer == Offer::Later { now + OFFER_PATIENCE } else { Time(0) };
                self.parks.to_set.insert((at, change.key));
            }
            self.note_report(term, change, now);
        }
    }

    fn note_report(&mut self, term: Term, change: Change, now: Time) {
        let Some(watch) = self.parks.watches.get_mut(&change.key) else { return };
        if watch
            .report
            .is_some_and(|(old_term, old)| (term, change.version) < (old_term, old.version))
        {
            return;
        }
        watch.report = Some((term, change));
        for interest in [Interest::Item, Interest::Value] {
            watch.crowds[interest as usize].note_change(interest, &change);
        }
        let asleep = watch.asleep.keys().copied().collect();
        self.parks.compare(
            change.key,
            asleep,
            change.age_us.map(|age| now - Duration::from_micros(age)),
        );
        self.wake_ahead(change.key, now);
    }

    pub(super) fn note_rerun_ended(&mut self, ticket: Ticket, ending: Ending, now: Time) {
        let Some(Rerun { key, interest, .. }) = self.parks.reruns.remove(&ticket) else { return };
        let Some(watch) = self.parks.watches.get_mut(&key) else { return };
        let crowd = &mut watch.crowds[interest as usize];
        let spent = match &ending {
            Ending::Finished { took } => {
                took.iter().find(|(head, _)| *head == key).map(|&(_, stamp)| stamp)
            }
            Ending::Parked(reads) => {
                reads.iter().find(|read| read.key == key).map(|read| read.version)
            }
            Ending::Left => None,
        };
        match (spent, ending) {
            (Some(version), _) => crowd.note_spent(interest, version),
            (None, Ending::Finished { .. }) => crowd.note_finished(interest),
            (None, _) => crowd.note_stopped(),
        }
        self.wake_ahead(key, now);
    }

    pub(super) fn poll_parks(&mut self, now: Time) {
        if now >= self.parks.swept + RERUN_PATIENCE / 3 {
            self.parks.swept = now;
            let quiet = self.parks.reruns.iter().filter(|(_, rerun)| rerun.until <= now);
            for ticket in quiet.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
                self.note_rerun_ended(ticket, Ending::Left, now);
            }
        }
        while let Some(&(at, id)) = self.parks.deadlines.first()
            && at <= now
        {
            let (_, key) = self.parks.parks[&id].deadline.expect("it has a deadline");
            self.wake(id, key, now);
        }
        self.set_watches(now);
    }

    fn wake_ahead(&mut self, key: Key, now: Time) {
        let next = |watch: &mut Watch| watch.crowds.iter_mut().find_map(Crowd::next);
        while let Some(id) = self.parks.watches.get_mut(&key).and_then(next) {
            self.wake(id, key, now);
        }
    }

    fn wake(&mut self, id: ParkId, key: Key, now: Time) {
        let Park { caller, ticket, reason, .. } = self.parks.parks[&id];
        let watch = self.parks.watches.get_mut(&key).expect("a park's keys are watched");
        let is_taker = watch.crowds[Interest::Item as usize].due.contains(&id);
        let interest = if is_taker { Interest::Item } else { Interest::Value };
        let crowd = &mut watch.crowds[interest as usize];
        crowd.note_woken();
        let in_crowd = !is_taker && crowd.is_large();
        self.parks
            .reruns
            .insert(ticket, Rerun { key, interest, in_crowd, until: now + RERUN_PATIENCE });
        self.unpark(id);
        self.answer(caller, Response::Rerun(reason), now);
    }

    fn set_watches(&mut self, now: Time) {
        let mut wanted = BTreeMap::<HostId, BTreeSet<Key>>::new();
        for (_, key) in self.parks.to_set.extract_if(.., |(at, _)| *at <= now) {
            if self.parks.watches.get(&key).is_some_and(|it| it.set_by.is_none() && it.wants_news())
            {
                wanted.entry(key.host()).or_default().insert(key);
            }
        }
        for (host, keys) in wanted {
            let id = self.links.ask(
                host,
                Request::Watch(keys.iter().copied().collect()),
                Purpose::Watch,
                now,
            );
            for key in keys {
                self.parks.watches.get_mut(&key).expect("it was there a moment ago").set_by =
                    Some(id);
            }
        }
        for (host, watches) in std::mem::take(&mut self.parks.to_withdraw) {
            if !watches.is_empty() {
                self.links.ask(host, Request::Unwatch(watches), Purpose::Tidy, now);
            }
        }
    }
}
