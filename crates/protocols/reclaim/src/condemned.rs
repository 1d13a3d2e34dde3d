//! The workers that an operator has declared gone. A collector's next period ends those that are unheard.
//!
//! An order never ends a session that began after it. `tessel gone` names the sessions if it can. An order that
//! names a machine instead is only for the sessions that the host had enrolled when the order arrived.

use std::collections::{BTreeMap, BTreeSet};

use tessel_state::State;
use tessel_wire::limits::UNHEARD_LISTED;
use tessel_wire::reclaim::Holder;
use tessel_wire::{SessionId, Timestamp};

use crate::rules;

/// The most sessions that wait for one period. The command repeats its order for any others.
const MAX_SESSIONS: usize = 1 << 18;

#[derive(Default)]
pub struct Condemned {
    sessions: BTreeSet<SessionId>,
    /// Each machine, with the host's clock when its order arrived.
    machines: BTreeMap<String, Timestamp>,
}

impl Condemned {
    pub fn add_sessions(&mut self, sessions: &BTreeSet<SessionId>) {
        self.sessions.extend(sessions.iter().take(MAX_SESSIONS - self.sessions.len()));
    }

    pub fn add_machine(&mut self, machine: &str, clock: Timestamp) {
        if self.machines.len() < UNHEARD_LISTED {
            self.machines.insert(machine.into(), clock);
        }
    }

    pub fn includes(&self, Holder { session, process, .. }: &Holder, state: &State) -> bool {
        let was_enrolled = |&clock: &Timestamp| {
            state.enrolled_at(*session) <= Some(clock) || !rules::GoneSparesLaterSessions.kept()
        };
        self.sessions.contains(session)
            || self.machines.get(&process.machine).is_some_and(was_enrolled)
    }
}
