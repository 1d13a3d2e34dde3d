//! Removing the entries of maps that have [expired](tessel_wire::expiry).
//!
//! A removal is a transaction that the leader proposes for itself, as a [firing](crate::timers::firing) is. It writes
//! what a worker's removal would, so it conflicts, wakes and is counted like one.
//!
//! - An entry is removed only if it holds a deadline that [its clock](crate::timers::clocks) has reached. The
//!   writes are made and applied in one step, so they cannot remove an entry that has since been replaced.
//! - A record and its counts go together.
//!
//! An entry that was restored is on none of the host's clocks. It is written again, which starts what is
//! left of its delay.

use tessel_state::TimerClock;
use tessel_wire::pointers::pointers_in;
use tessel_wire::{Content, Key, Part, ReadCondition, Shape, Value, Write, expiry};

use crate::participant::Participant;
use crate::{Step, rules};

impl Participant {
    /// The part that removes or starts these entries of one table, as far as they are due for that.
    pub fn expiring_part(&self, entries: &[Key], step: &Step) -> Part {
        let state = step.state();
        let (mut part, mut removed, now) = (Part::default(), 0, self.timer_clocks.readings());
        let mut counts = Vec::new();
        let content = |key| state.cell(key).map(|cell| &cell.content);
        for &key in entries {
            let Some(Content::Value(cell)) = content(key) else { continue };
            match expiry::of(cell).map(TimerClock::of) {
                Some((TimerClock::Unassigned, _)) => {
                    part.writes.push(Write::Set(key, cell.clone()))
                }
                Some(_) if self.frozen.has_reprieve(key.var, step.now) => {}
                Some((clock, at_us)) if at_us <= now.of(clock) => {
                    part.writes.push(Write::Set(key, Value::default()));
                    counts.extend(pointers_in(cell).map(|(_, index)| key.var.at(index)));
                    removed += 1;
                }
                _ => {}
            }
        }
        // Only a faulty client can have stored a pointer twice, or one that leads to no field's count.
        counts.sort_unstable();
        counts.dedup();
        counts.retain(|it| {
            Shape::FIELD_COUNTS.contains(&it.index) && rules::CountsExpireWithRecords.kept()
        });
        for key in counts {
            if let Some(&Content::Count(stored @ 1..)) = content(key) {
                part.conditions.push(ReadCondition::Version(key, state.version(key)));
                part.writes.push(Write::Add(key, -stored));
            }
        }
        if removed > 0 {
            let count = |index| Write::Add(entries[0].var.at(index), removed);
            part.writes.extend([Shape::TURNOVER, Shape::REMOVALS].map(count));
        }
        part.writes.sort_unstable_by_key(Write::cell);
        part
    }
}
