//! Waking the claims that are **stale**: a key that they read has changed, so they can never commit.
//!
//! One change of a setting makes every claim stale. If all reran at once, the calls that have work to do would
//! wait behind those that have none. So the oldest few are woken at once, and the others one by one. Until
//! then they stand at the back of their lines, and one is woken for each item that no other claim takes.
//!
//! This only delays reruns, so no safety rule rests on it.

use std::collections::BTreeSet;

use tessel_state::State;
use tessel_wire::deferred::Unmet;
use tessel_wire::{Content, Key, ReadCondition, Timestamp};

use super::lines::{Standing, Ticket};
use crate::{Leader, Step, timing};

/// How many claims one change wakes at once.
const FIRST_WAVE: usize = 16;

impl Standing {
    /// Whether it is not yet known to be stale, and `key` is no longer as it read it.
    pub(super) fn turns_stale_at(&self, key: Key, state: &State) -> bool {
        let is_false = |it: &ReadCondition| match *it {
            ReadCondition::Version(read, seen) => read == key && seen != state.version(key),
            ReadCondition::Within(read, bounds) if read == key && bounds.min == bounds.max => {
                state.cell(key).is_none_or(|cell| cell.content != Content::Count(bounds.min))
            }
            _ => false,
        };
        self.stale_from.is_none() && self.commit.proposal.part.conditions.iter().any(is_false)
    }
}

impl Leader {
    /// Arranges the wakeups of these claims, which have just turned stale. The oldest comes first.
    pub(super) fn wake_in_turn(&mut self, stale: Vec<Ticket>, step: &Step) {
        let (first, rest) = stale.split_at(stale.len().min(FIRST_WAVE));
        first.iter().for_each(|&ticket| self.turn_away(ticket, Unmet::Woken, step));
        let mut sources = BTreeSet::new();
        for (turn, &ticket) in (1..).zip(rest) {
            let gap = timing::STALE_CLAIM_GAP.min(timing::MAX_STALE_WAIT / rest.len() as u32);
            let claim = self.claims.remove(ticket);
            let until = claim.until.min(step.now + gap * turn);
            sources.extend(claim.take().sources.iter().map(|it| it.var.head()));
            let claim = Standing { until, stale_from: Some(ticket), ..claim };
            self.claims.lines.add(Timestamp(u64::MAX), claim);
        }
        sources.into_iter().for_each(|head| self.claims.stir(head));
    }
}
