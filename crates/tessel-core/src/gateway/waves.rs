//! The calls that were woken together, and how many to wake after them.
//!
//! Every due park must rerun within a second, but if a change suits only one, waking them all at
//! once would only swamp the host. So they go in **waves**, and what becomes of one wave sizes the
//! next. Nothing here is needed to keep the second: the deadlines see to that.
//!
//! - An item that is offered and not taken is passed on to the next taker.
//! - Readers that finish and leave their key as it was are followed by many more.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::worker::Parked;
use tessel_wire::{HostId, Part, Priority, Write};

use super::Caller;
use super::pool::Pool;
use super::queries::FetchId;
use super::watches::Crowd;
use crate::Time;
use crate::io::ConnId;

/// How long a wave is waited for. Those that are still out then are taken to have left.
const PATIENCE: Duration = Duration::from_millis(100);
/// How long its members may share answers.
const LIFE: Duration = Duration::from_secs(1);
/// How much larger than a wave that went well the next one is.
const WIDENING: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaveId(u64);

/// Why a wave is woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// There is reason to think that its members can go on.
    Hope,
    Deadline,
}

/// How the attempts of a call came to an end.
#[derive(Clone, Copy, Debug)]
pub enum Ending<'a> {
    Finished,
    Parked(&'a [Parked]),
    Left,
}

/// A wave that has run out of patience.
pub struct Late {
    pub crowd: Crowd,
    pub callers: Vec<Caller>,
    pub followers: usize,
}

#[derive(Clone, Debug)]
struct Wave {
    crowd: Crowd,
    began: Time,
    members: Vec<(Priority, Caller)>,
    running: usize,
    /// How many finished without changing the key, and how many showed nothing either way.
    passed: usize,
    unproven: usize,
    /// Whether it may yet have others woken.
    leads: bool,
    pool: Pool,
}

impl Wave {
    /// Counts a member out, and returns how many are to follow now.
    fn end(&mut self, ending: Ending, changed_key: bool) -> usize {
        self.running -= 1;
        match ending {
            Ending::Finished if !changed_key => self.passed += 1,
            Ending::Finished if self.crowd.takers => {}
            Ending::Parked(reads) if reads.iter().any(|read| Crowd::of(read) == self.crowd) => {}
            _ => self.unproven += 1,
        }
        if self.crowd.takers {
            let unused = std::mem::take(&mut self.passed) + std::mem::take(&mut self.unproven);
            if self.leads { unused } else { 0 }
        } else if self.passed * 2 >= self.members.len() {
            self.hand_on(self.members.len() * WIDENING)
        } else if self.running == 0 {
            self.hand_on(self.passed + self.unproven)
        } else {
            0
        }
    }

    fn hand_on(&mut self, followers: usize) -> usize {
        if std::mem::take(&mut self.leads) { followers } else { 0 }
    }
}

/// A call that has been woken, and has not yet finished or parked again.
#[derive(Clone, Copy, Debug)]
struct Rerun {
    wave: WaveId,
    conn: ConnId,
    /// Whether its latest commit would change the key that woke it.
    changes_key: bool,
    /// It may share only the fetches after this one.
    after: FetchId,
}

#[derive(Clone, Debug, Default)]
pub struct Waves {
    waves: BTreeMap<WaveId, Wave>,
    reruns: FxHashMap<Priority, Rerun>,
    /// No wave before this one is still waited for.
    awaited: WaveId,
    numbered: u64,
}

impl Waves {
    pub fn start(
        &mut self,
        crowd: Crowd,
        cause: Cause,
        members: impl Iterator<Item = (Priority, Caller)>,
        after: FetchId,
        now: Time,
    ) {
        self.numbered += 1;
        let (id, members) = (WaveId(self.numbered), members.collect::<Vec<_>>());
        for &(priority, Caller { conn, .. }) in &members {
            self.reruns.insert(priority, Rerun { wave: id, conn, changes_key: false, after });
        }
        // Takers that no item was offered to have none to pass on.
        let leads = cause == Cause::Hope || !crowd.takers;
        let (running, pool) = (members.len(), Pool::default());
        let wave =
            Wave { crowd, began: now, members, running, passed: 0, unproven: 0, leads, pool };
        self.waves.insert(id, wave);
    }

    pub fn note_commit(&mut self, priority: Priority, parts: &[(HostId, Part)]) {
        let Some(rerun) = self.reruns.get_mut(&priority) else { return };
        let key = self.waves[&rerun.wave].crowd.key;
        let mut writes = parts.iter().flat_map(|(_, part)| &part.writes);
        rerun.changes_key = writes.any(|write| match *write {
            Write::Set(written, _) | Write::Add(written, _) => written == key,
            Write::Put(var, _) => var == key.var,
            Write::Take(item) => item.var == key.var,
        });
    }

    /// Returns how many of which crowd are to follow, if the call had been woken.
    pub fn end(&mut self, priority: Priority, ending: Ending) -> Option<(Crowd, usize)> {
        let rerun = self.reruns.remove(&priority)?;
        let wave = self.waves.get_mut(&rerun.wave).expect("a rerun ends with its wave");
        let next = (wave.crowd, wave.end(ending, rerun.changes_key));
        if wave.running == 0 {
            self.waves.remove(&rerun.wave);
        }
        Some(next)
    }

    pub fn of(&self, conn: ConnId) -> Vec<Priority> {
        self.reruns
            .iter()
            .filter(|(_, it)| it.conn == conn)
            .map(|(&priority, _)| priority)
            .collect()
    }

    /// The wave whose fetches a call may share, and the last fetch that is too early for it.
    /// Only on the connection that it was woken on has this gateway seen all that the call has.
    pub fn company(&self, priority: Priority, conn: ConnId) -> Option<(WaveId, FetchId)> {
        let rerun = self.reruns.get(&priority).filter(|rerun| rerun.conn == conn)?;
        (self.waves[&rerun.wave].members.len() > 1).then_some((rerun.wave, rerun.after))
    }

    /// The call has been given an answer that came in when `last` was the latest fetch.
    pub fn note_answer(&mut self, priority: Priority, last: FetchId) {
        if let Some(rerun) = self.reruns.get_mut(&priority) {
            rerun.after = rerun.after.max(last);
        }
    }

    pub fn pool(&mut self, wave: WaveId) -> Option<&mut Pool> {
        self.waves.get_mut(&wave).map(|wave| &mut wave.pool)
    }

    /// Gives up on the next wave that has been waited for long enough.
    pub fn next_late(&mut self, now: Time) -> Option<Late> {
        self.forget_old(now);
        let next = self.waves.range_mut(self.awaited..).next();
        let (&id, wave) = next.filter(|(_, wave)| wave.began + PATIENCE <= now)?;
        self.awaited = WaveId(id.0 + 1);
        // A whole wave that is slow is a sign of a busy host, and no reason to send more.
        let quiet = if wave.crowd.takers { wave.running } else { wave.running.min(1) };
        let followers = wave.hand_on(wave.passed + wave.unproven + quiet);
        let callers = wave.members.iter().map(|&(_, caller)| caller).collect();
        Some(Late { crowd: wave.crowd, callers, followers })
    }

    pub fn next_timer(&self) -> Time {
        let late = self.waves.range(self.awaited..).next().map(|(_, wave)| wave.began + PATIENCE);
        let old = self.waves.values().next().map(|wave| wave.began + LIFE);
        late.unwrap_or(Time::NEVER).min(old.unwrap_or(Time::NEVER))
    }

    fn forget_old(&mut self, now: Time) {
        while let Some(entry) = self.waves.first_entry()
            && *entry.key() < self.awaited
            && entry.get().began + LIFE <= now
        {
            let (id, wave) = entry.remove_entry();
            for (priority, _) in wave.members {
                if self.reruns.get(&priority).is_some_and(|rerun| rerun.wave == id) {
                    self.reruns.remove(&priority);
                }
            }
        }
    }
}
