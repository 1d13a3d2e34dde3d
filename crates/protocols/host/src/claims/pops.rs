//! The place of ordinary pops in a line of claims.
//!
//! A claim takes an item in the turn in which it comes, and a parked pop hears of it only later. So a pop
//! that has been woken in vain gets a place at the back of the line, for all the pops of that bag or
//! queue. When that place comes up, an item is left for them, and is [offered](crate::watch) as usual.
//!
//! This only delays claims, so no safety rule rests on it.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::{Position, State, Variable};
use tessel_wire::{Timestamp, VarId};

use crate::{Step, timing};

#[derive(Clone, Copy, Debug)]
enum Turn {
    /// The pops are ahead of the claims that came after this.
    InLine(Timestamp),
    /// The item with this index is theirs. They hear of it once this position is durable.
    Served(u64, Position),
    /// They left their item, and get no other for a while.
    Missed,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Pops {
    /// Each turn, and when it is next reviewed.
    turns: FxHashMap<VarId, (Turn, Time)>,
    reviews: BTreeSet<(Time, VarId)>,
}

impl Pops {
    /// Gives the pops of `var`, which is empty, this `place` unless they have one.
    pub fn join(&mut self, var: VarId, place: Timestamp, now: Time) {
        if let None | Some((Turn::Served(..), _)) = self.turns.get(&var) {
            self.set(var, Turn::InLine(place), now);
        }
    }

    /// Whether the pops of `var` are waiting ahead of a claim at this `place`.
    pub fn are_ahead_of(&self, var: VarId, place: Timestamp) -> bool {
        matches!(self.turns.get(&var), Some(&(Turn::InLine(theirs), _)) if theirs < place)
    }

    /// Leaves the oldest item of `var` for its pops.
    pub fn serve(&mut self, var: VarId, step: &Step) {
        let items = step.state().variable(var).and_then(Variable::items);
        if let Some(&(index, _)) = items.and_then(|it| it.items.get_min()) {
            self.set(var, Turn::Served(index, step.speculative.head()), step.now);
        }
    }

    /// Whether claims must leave `var` alone for now. A claim would take the oldest item, which is the pops'.
    pub fn have_turn(&self, var: VarId, state: &State) -> bool {
        let is_left = |index| state.version(var.at(index)) != Timestamp::NEVER;
        matches!(self.turns.get(&var), Some(&(Turn::Served(index, _), _)) if is_left(index))
    }

    /// Reviews a turn whose time has come, and returns its variable. A place is kept while both claims and
    /// pops `are_waiting`.
    pub fn review_next(
        &mut self,
        are_waiting: impl Fn(VarId) -> bool,
        step: &Step,
    ) -> Option<VarId> {
        let &(_, var) = self.reviews.first().filter(|(at, _)| *at <= step.now)?;
        let is_untaken = self.have_turn(var, step.state());
        self.reviews.pop_first();
        match self.turns.remove(&var)?.0 {
            turn @ Turn::InLine(_) if are_waiting(var) => self.set(var, turn, step.now),
            turn @ Turn::Served(_, offered_at) if is_untaken => {
                let have_heard = offered_at <= step.speculative.durable();
                self.set(var, if have_heard { Turn::Missed } else { turn }, step.now)
            }
            _ => {}
        }
        Some(var)
    }

    pub fn next_timer(&self) -> Time {
        self.reviews.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    fn set(&mut self, var: VarId, turn: Turn, now: Time) {
        let review_at = match turn {
            Turn::Served(..) => now + timing::PROMISE_TIMEOUT,
            Turn::InLine(_) | Turn::Missed => now + timing::WAKE_DEADLINE,
        };
        if let Some((_, earlier)) = self.turns.insert(var, (turn, review_at)) {
            self.reviews.remove(&(earlier, var));
        }
        self.reviews.insert((review_at, var));
    }
}
