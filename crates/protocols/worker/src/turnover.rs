//! Counting the keys that come and go in a map. Its length and its pages rely on those counts.
//!
//! An attempt counts only its net change to each cell. So a key that it removes and inserts again wakes no one.

use tessel_wire::{Key, Shape, expiry};

use crate::changes::Change;
use crate::{Stop, Tx};

impl Tx {
    /// Counts a key that has just been added to a table's `cell`, or removed from it.
    pub fn note_turnover(&self, cell: Key, is_removal: bool) -> Result<(), Stop> {
        self.with(|state| {
            let attempt = &mut state.attempt;
            let [stored, now] = [attempt.read_stored(cell), attempt.read(cell)]
                .map(|it| Some(expiry::count_entries(&it.ok()?)));
            let undoes =
                stored.zip(now).is_some_and(
                    |(stored, now)| if is_removal { now >= stored } else { now <= stored },
                );
            let removals = (is_removal != undoes).then_some(Shape::REMOVALS);
            for counter in
                [Shape::TURNOVER].into_iter().chain(removals).map(|index| cell.var.at(index))
            {
                let added = attempt.added(counter)? + if undoes { -1 } else { 1 };
                attempt.changes.change(counter, Change::Add(added));
            }
            Ok(())
        })
    }
}
