//! Noticing that a [guard](super::guards) has changed while its claims stood, as when an item came and went.
//!
//! A look with no takers asks only for the guard's durable version. One is sent soon after a claim arrives,
//! and after each lookout ends, which it does at any change. A claim is woken at the end of its patience if
//! two looks that were both sent after its arrival found different versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::deferred::Look;
use tessel_wire::host::Reply;
use tessel_wire::{NodeId, VarId};

use super::lines::Ticket;
use crate::request::Asker;
use crate::{Leader, Step, rules, timing};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct GuardChanges {
    seen: BTreeMap<Vec<VarId>, Seen>,
    /// The guards that need a look, and when the last looks were sent.
    due: BTreeSet<Vec<VarId>>,
    asked_at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    version: u64,
    /// The last arrival before a look that found `version`, and before one that found a lower version.
    arrivals: u64,
    outdated: u64,
}

impl GuardChanges {
    /// Has the guard's version looked at.
    pub fn ask_soon(&mut self, guard: &[VarId]) {
        if !self.due.contains(guard) {
            self.due.insert(guard.to_vec());
        }
    }

    /// Takes in the answer to one of this leader's looks, whose number is that of the last arrival before it.
    pub fn on_version(&mut self, look: &Look, version: u64) {
        let seen = self.seen.entry(look.guard.clone()).or_default();
        if version > seen.version {
            (seen.version, seen.outdated) = (version, seen.arrivals);
        }
        seen.arrivals = seen.arrivals.max(look.number);
    }

    pub fn has_changed_for(&self, guard: &[VarId], (_, arrival): Ticket) -> bool {
        self.seen.get(guard).is_some_and(|seen| arrival <= seen.outdated)
    }

    pub fn forget(&mut self, guard: &[VarId]) {
        self.seen.remove(guard);
    }

    pub fn next_timer(&self) -> Time {
        if self.due.is_empty() { Time::NEVER } else { self.asked_at + timing::VERSION_LOOK_GAP }
    }
}

impl Leader {
    /// Asks the gateway of this node, `me`, for the versions that are due.
    pub(super) fn ask_for_versions(&mut self, me: NodeId, step: &Step) {
        let changes = &mut self.claims.guard_changes;
        if step.now < changes.next_timer() {
            return;
        }
        changes.asked_at = step.now;
        let guards = std::mem::take(&mut changes.due).into_iter();
        if !rules::GuardsWake.kept() {
            return;
        }
        let (term, number) = (self.participant.term(), self.claims.lines.arrivals());
        for guard in guards.filter(|guard| self.claims.guards.has_claims(guard)) {
            let look = Arc::new(Look { guard, takers: 0, empty_at: None, term, number });
            self.participant.outbox().now(Asker::unprompted(me), Reply::Look(look));
        }
    }
}
