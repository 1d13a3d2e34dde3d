//! The calls that were woken together, and how many parks to wake after them.
//!
//! Every due park must rerun within a second. But if a change lets only one call proceed, waking
//! them all at once would only overload the host. So parks are woken in **waves**, and the result
//! of one wave sets the size of the next. The one-second promise rests on the parks' deadlines, and
//! not on anything here.
//!
//! - An item that is offered to a consumer and not taken is offered to the next consumer.
//! - If readers finish and leave their key unchanged, many more readers are woken.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tessel_base::{ConnId, Time};
use tessel_wire::worker::Parked;
use tessel_wire::{HostId, Part, Priority, Write};

use super::watches::Interest;
use crate::ids::{Caller, WaveId};
use crate::timing;

/// How many times larger the next wave is, after a wave in which at least half the readers passed.
const GROWTH_FACTOR: usize = 16;

/// Why a wave is woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The parks can probably proceed, so they are woken ahead of their deadlines.
    Likely,
    Deadline,
}

/// How a woken call ended.
#[derive(Clone, Copy, Debug)]
pub enum Ending<'a> {
    Finished,
    Parked(&'a [Parked]),
    Left,
}

/// A wave that has timed out, and how many parks to wake after it.
pub struct Late {
    pub interest: Interest,
    pub callers: Vec<Caller>,
    pub successors: usize,
}

#[derive(Clone, Debug)]
struct Wave {
    interest: Interest,
    began: Time,
    members: Vec<(Priority, Caller)>,
    running: usize,
    /// How many calls finished without changing the key, and how many ended in a way that says
    /// nothing about whether other parks can proceed.
    passed: usize,
    inconclusive: usize,
    /// Whether this wave may still cause more parks to be woken.
    may_wake_more: bool,
}

impl Wave {
    /// Counts a call that has ended, and returns how many parks to wake now.
    fn end(&mut self, ending: Ending, changed_key: bool) -> usize {
        self.running -= 1;
        match ending {
            Ending::Finished if !changed_key => self.passed += 1,
            Ending::Finished if self.interest.wants_item => {}
            Ending::Parked(reads)
                if reads.iter().any(|read| Interest::of(read) == self.interest) => {}
            _ => self.inconclusive += 1,
        }
        if self.interest.wants_item {
            let unused = std::mem::take(&mut self.passed) + std::mem::take(&mut self.inconclusive);
            if self.may_wake_more { unused } else { 0 }
        } else if self.passed * 2 >= self.members.len() {
            self.wake_more(self.members.len() * GROWTH_FACTOR)
        } else if self.running == 0 {
            self.wake_more(self.passed + self.inconclusive)
        } else {
            0
        }
    }

    fn wake_more(&mut self, successors: usize) -> usize {
        if std::mem::take(&mut self.may_wake_more) { successors } else { 0 }
    }
}

/// A call that has been woken, and has not yet finished or parked again.
#[derive(Clone, Copy, Debug)]
struct WokenCall {
    wave: WaveId,
    conn: ConnId,
    /// Whether its latest commit would change the key that woke it.
    changes_key: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Waves {
    waves: BTreeMap<WaveId, Wave>,
    reruns: FxHashMap<Priority, WokenCall>,
    /// The first wave that has not timed out.
    awaited: WaveId,
    numbered: u64,
}

impl Waves {
    pub fn start(
        &mut self,
        interest: Interest,
        cause: Cause,
        members: impl Iterator<Item = (Priority, Caller)>,
        now: Time,
    ) -> WaveId {
        self.numbered += 1;
        let (id, members) = (WaveId(self.numbered), members.collect::<Vec<_>>());
        for &(priority, Caller { conn, .. }) in &members {
            self.reruns.insert(priority, WokenCall { wave: id, conn, changes_key: false });
        }
        // Consumers that were woken by their deadline were offered no item, so they have none to
        // pass on.
        let may_wake_more = cause == Cause::Likely || !interest.wants_item;
        let running = members.len();
        let wave = Wave {
            interest,
            began: now,
            members,
            running,
            passed: 0,
            inconclusive: 0,
            may_wake_more,
        };
        self.waves.insert(id, wave);
        id
    }

    pub fn on_commit(&mut self, priority: Priority, parts: &[(HostId, Part)]) {
        let Some(rerun) = self.reruns.get_mut(&priority) else { return };
        let key = self.waves[&rerun.wave].interest.key;
        let mut writes = parts.iter().flat_map(|(_, part)| &part.writes);
        rerun.changes_key = writes.any(|write| match *write {
            Write::Put(var, _) | Write::PutResult(var, _) => var == key.var,
            Write::Take(item) | Write::Job(item, _) => item.var == key.var,
            Write::TakeFirst(ref take) => take.sources.iter().any(|it| it.var == key.var),
            _ => write.cell() == key,
        });
    }

    /// If the call had been woken, returns its interest and how many more such parks to wake.
    pub fn end(&mut self, priority: Priority, ending: Ending) -> Option<(Interest, usize)> {
        let rerun = self.reruns.remove(&priority)?;
        let wave = self.waves.get_mut(&rerun.wave).expect("a rerun ends with its wave");
        let next = (wave.interest, wave.end(ending, rerun.changes_key));
        if wave.running == 0 {
            self.waves.remove(&rerun.wave);
        }
        Some(next)
    }

    /// The woken calls of one connection.
    pub fn reruns_of(&self, conn: ConnId) -> Vec<Priority> {
        self.reruns
            .iter()
            .filter(|(_, it)| it.conn == conn)
            .map(|(&priority, _)| priority)
            .collect()
    }

    /// Returns the next wave that has timed out.
    pub fn next_late(&mut self, now: Time) -> Option<Late> {
        let next = self.waves.range_mut(self.awaited..).next();
        let (&id, wave) = next.filter(|(_, wave)| wave.began + timing::WAVE_TIMEOUT <= now)?;
        self.awaited = WaveId(id.0 + 1);
        // Slow readers suggest a busy host, so all the unfinished readers of a wave count as one.
        let unfinished = if wave.interest.wants_item { wave.running } else { wave.running.min(1) };
        let successors = wave.wake_more(wave.passed + wave.inconclusive + unfinished);
        let callers = wave.members.iter().map(|&(_, caller)| caller).collect();
        Some(Late { interest: wave.interest, callers, successors })
    }

    pub fn next_timer(&self) -> Time {
        let late = self
            .waves
            .range(self.awaited..)
            .next()
            .map(|(_, wave)| wave.began + timing::WAVE_TIMEOUT);
        let old = self.waves.values().next().map(|wave| wave.began + timing::WAVE_LIFETIME);
        late.unwrap_or(Time::NEVER).min(old.unwrap_or(Time::NEVER))
    }

    /// Forgets the next wave that has reached the end of its lifetime, and returns its id.
    pub fn next_expired(&mut self, now: Time) -> Option<WaveId> {
        let first = self.waves.first_entry();
        let first = first.filter(|it| {
            *it.key() < self.awaited && it.get().began + timing::WAVE_LIFETIME <= now
        })?;
        let (id, wave) = first.remove_entry();
        for (priority, _) in wave.members {
            if self.reruns.get(&priority).is_some_and(|rerun| rerun.wave == id) {
                self.reruns.remove(&priority);
            }
        }
        Some(id)
    }
}
