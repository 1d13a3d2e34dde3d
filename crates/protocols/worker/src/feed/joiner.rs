//! Joining the hosts' parts into transactions, and putting those in order.
//!
//! Changes to a count commute, so a host may apply them in another order than the feed's. The counts
//! that it records then include transactions which come later. So the joiner keeps each count from the
//! first change that it sees, and adds the differences in the feed's order.
//!
//! After a restart, a host may still have its part of a transaction that the consumer is done with, while
//! another host has trimmed its own. Such a part is known by the closed marks passing the timestamp at
//! which it was applied. Nothing is released until then, since its counts come first.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry::{Occupied, Vacant};

use rustc_hash::FxHashMap;
use tessel_wire::feed::{Change, Entry, Header, Lapse, Position, Transaction};
use tessel_wire::{Cell, Content, HostId, Key, Timestamp, WallTime};

use crate::rules;

/// How far one host's entries have been read.
#[derive(Default)]
pub struct Stream {
    pub mark: Timestamp,
    /// The last part, if more of its changes may follow.
    open: Option<Joining>,
    place: u32,
}

/// Some or all of a transaction's parts.
struct Joining {
    tie: u64,
    /// How many parts are missing.
    missing: u32,
    stamp: Timestamp,
    time: WallTime,
    /// The transaction's stamp is at most this, whatever the missing parts say.
    applied: Timestamp,
    changes: Vec<Change>,
    /// For a batch, the changes of each member after the first.
    later_members: BTreeMap<u32, Vec<Change>>,
}

pub struct Joiner {
    /// The transactions up to here are not passed on.
    start: Position,
    partial: FxHashMap<u64, Joining>,
    whole: Vec<Joining>,
    /// For each count with changes that have yet to be released, its value so far and their number.
    counts: FxHashMap<Key, (i64, u32)>,
}

impl Joiner {
    pub fn new(start: Position) -> Self {
        let (partial, whole, counts) = Default::default();
        Self { start, partial, whole, counts }
    }

    /// Takes in a host's next entry.
    pub fn add(&mut self, stream: &mut Stream, entry: Entry) {
        match entry {
            Entry::Part(Header { tie, participants, accepted, applied }) => {
                self.close_part(stream);
                let (stamp, time, missing) = (accepted.reading, accepted.wall, participants - 1);
                let (changes, later_members) = Default::default();
                let part = Joining { tie, missing, stamp, time, applied, changes, later_members };
                (stream.open, stream.place) = (Some(part), 0);
            }
            Entry::Member(place) => stream.place = place,
            // The cluster's map is not a program's data.
            Entry::Change(change) if change.var().host == HostId::DIRECTORY => {}
            Entry::Change(change) => {
                let Some(part) = &mut stream.open else { return };
                if let Change::Cell { key, old: Content::Count(old), .. } = change {
                    self.counts.entry(key).or_insert((old, 0)).1 += 1;
                }
                match stream.place {
                    0 => part.changes.push(change),
                    place => part.later_members.entry(place).or_default().push(change),
                }
            }
            Entry::Closed(mark) => {
                self.close_part(stream);
                stream.mark = stream.mark.max(mark);
            }
        }
    }

    fn close_part(&mut self, stream: &mut Stream) {
        let Some(mut part) = stream.open.take() else { return };
        if part.missing == 0 {
            return self.whole.push(part);
        }
        let mut entry = match self.partial.entry(part.tie) {
            Vacant(vacant) => {
                vacant.insert(part);
                return;
            }
            Occupied(entry) => entry,
        };
        let all = entry.get_mut();
        (all.stamp, all.time) = (all.stamp.max(part.stamp), all.time.max(part.time));
        (all.applied, all.missing) = (all.applied.min(part.applied), all.missing - 1);
        all.changes.append(&mut part.changes);
        for (place, changes) in part.later_members {
            all.later_members.entry(place).or_default().extend(changes);
        }
        if all.missing == 0 {
            self.whole.push(entry.remove());
        }
    }

    /// The transactions up to a closed mark that every host has reached, or `None` if it is too early to
    /// release any.
    pub fn release(&mut self, mark: Timestamp) -> Result<Option<Vec<Transaction>>, Lapse> {
        let is_remnant = |it: &Joining| it.applied <= mark;
        if self.partial.values().any(|it| is_remnant(it) && it.stamp > self.start.done()) {
            return Err(Lapse::Torn);
        }
        for (_, remnant) in Vec::from_iter(self.partial.extract_if(|_, it| is_remnant(it))) {
            self.split(remnant, &mut Vec::new());
        }
        if mark < self.start.stamp || self.partial.values().any(|it| it.stamp <= self.start.stamp) {
            return Ok(None);
        }
        let mut due = Vec::from_iter(self.whole.extract_if(.., |it| it.stamp <= mark));
        due.sort_by_cached_key(|it| (it.stamp, it.tie));
        let mut ready = Vec::with_capacity(due.len());
        due.into_iter().for_each(|it| self.split(it, &mut ready));
        Ok(Some(ready))
    }

    /// Adds a transaction to `ready`, or each member of a batch.
    fn split(&mut self, whole: Joining, ready: &mut Vec<Transaction>) {
        let Joining { tie, stamp, time, changes, later_members, .. } = whole;
        let (is_batch, mut context) = (!later_members.is_empty(), BTreeMap::new());
        for (place, mut changes) in [(0, changes)].into_iter().chain(later_members) {
            // The parts may have arrived in any order.
            changes.sort_by_key(|change| change.var().host);
            changes.iter_mut().for_each(|change| self.recount(change));
            if is_batch {
                carry_context(&mut context, &mut changes);
            }
            let position = Position { stamp, tie, place };
            if position > self.start && changes.iter().any(|it| !matches!(it, Change::Context(..)))
            {
                ready.push(Transaction { position, time, changes });
            }
        }
    }

    fn recount(&mut self, change: &mut Change) {
        if let Change::Cell {
            key,
            old: Content::Count(old),
            new: Cell { content: Content::Count(new), .. },
            ..
        } = change
            && let Occupied(mut entry) = self.counts.entry(*key)
        {
            let (count, changes) = entry.get_mut();
            let after = count.wrapping_add(new.wrapping_sub(*old));
            if rules::CountsFollowTheFeed.kept() {
                (*old, *new) = (*count, after);
            }
            (*count, *changes) = (after, *changes - 1);
            if *changes == 0 {
                entry.remove();
            }
        }
    }
}

/// A batch's context comes with its first member. This gives it to the next member, as those before
/// have changed it.
fn carry_context(context: &mut BTreeMap<Key, Content>, changes: &mut Vec<Change>) {
    let before = Vec::from_iter(context.iter().map(|(&key, it)| Change::Context(key, it.clone())));
    for change in &*changes {
        match change {
            Change::Context(key, content) => _ = context.insert(*key, content.clone()),
            Change::Cell { key, new, .. } => {
                context.entry(*key).and_modify(|it| *it = new.content.clone());
            }
            _ => {}
        }
    }
    changes.splice(..0, before);
}
