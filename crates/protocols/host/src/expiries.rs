//! Deciding when to remove the entries of maps that have expired. This only chooses the moment.
//!
//! A table has [alarms](crate::alarms) as a work queue does, and its share of a slice is one commit. An entry
//! that another transaction is using is left out, and waits in the scheduler by itself. So a busy entry is not
//! starved, and one whose transaction is stuck in an outage holds up no other.

use std::collections::BTreeSet;

use tessel_state::TimerClock;
use tessel_wire::{Content, Key, Priority, Shape, VarId};

use crate::participant::Obstacle;
use crate::request::{Firing, Wait, Work};
use crate::{Leader, Step};

/// How many entries may be waiting in the scheduler. Any more are tried again later.
const MAX_HELD_UP: usize = 1024;

/// The entries that are waiting in the scheduler.
#[derive(Clone, Debug, Default)]
pub struct HeldUp(BTreeSet<Key>);

impl Leader {
    /// Removes up to `share` of a table's expired entries. Returns whether it did anything.
    pub(crate) fn expire_some(
        &mut self,
        table: VarId,
        share: usize,
        priority: Priority,
        step: &mut Step,
    ) -> bool {
        let (view, now) = (self.participant.view(step), self.participant.timer_clocks.readings());
        let Some(entries) = view.state.table(table).filter(|_| now.are_logged) else {
            return false;
        };
        let count = |index| match view.state.cell(table.at(index)).map(|cell| &cell.content) {
            Some(&Content::Count(count)) => count,
            _ => 0,
        };
        // The commit that marks a spread's new part may be undecided still.
        let is_being_marked = view.intents.any_on(table.at(Shape::REMOVALS));
        if count(Shape::REMOVALS).max(is_being_marked.into()) > count(Shape::TURNOVER) {
            return false;
        }
        let (mut free, mut busy) = (Vec::new(), Vec::new());
        for clock in TimerClock::ALL {
            let is_due = |it: &(u64, _)| clock == TimerClock::Unassigned || it.0 <= now.of(clock);
            let due = entries.expiries(clock).take_while(is_due).map(|(_, index)| table.at(index));
            let is_free = |key: &Key| {
                let is_busy = view.intents.any_on(*key);
                busy.extend(is_busy.then_some(*key));
                !is_busy
            };
            free.extend(
                due.filter(|key| !self.held_up.0.contains(key)).filter(is_free).take(share),
            );
        }
        let before = step.speculative.head();
        if let Err(Obstacle::Wait(_)) = self.commit_expiries(&free, priority, step) {
            busy.append(&mut free);
        }
        for key in busy.into_iter().take(MAX_HELD_UP - self.held_up.0.len()) {
            let firing = Firing { timer: table, target: table, entry: Some(key.index), priority };
            let asker = self.alarms.new_asker();
            self.held_up.0.insert(key);
            self.submit(asker, Work::Fire(firing), step);
        }
        step.speculative.head() != before
    }

    /// Attempts the removal of an entry that was held up.
    pub(crate) fn expire_one(
        &mut self,
        key: Key,
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Wait> {
        if let Err(Obstacle::Wait(wait)) = self.commit_expiries(&[key], priority, step) {
            return Err(wait);
        }
        self.held_up.0.remove(&key);
        Ok(())
    }

    fn commit_expiries(
        &mut self,
        entries: &[Key],
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let part = self.participant.expiring_part(entries, step);
        if part.writes.is_empty() { Ok(()) } else { self.commit_own(part, priority, step) }
    }
}
