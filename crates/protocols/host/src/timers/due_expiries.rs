//! Deciding when to remove the entries of maps that have expired. This only chooses the moment.
//!
//! A table has [alarms](crate::jobs::alarms) as a work queue does, and its share of a slice is one commit.

use tessel_state::TimerClock;
use tessel_wire::{Content, Key, Priority, Shape, VarId};

use crate::participant::Obstacle;
use crate::{Leader, Step};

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
        let Some(entries) = view.state.table(table) else {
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
                due.filter(|key| !self.alarms.is_held_up(*key)).filter(is_free).take(share),
            );
        }
        let before = step.speculative.head();
        if let Err(Obstacle::Wait(_)) = self.commit_expiries(&free, priority, step) {
            busy.append(&mut free);
        }
        self.hold_up(busy, priority, step);
        step.speculative.head() != before
    }

    pub(crate) fn commit_expiries(
        &mut self,
        entries: &[Key],
        priority: Priority,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let part = self.participant.expiring_part(entries, step);
        if part.writes.is_empty() { Ok(()) } else { self.commit_own(part, priority, step) }
    }
}
