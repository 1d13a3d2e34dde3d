//! Choosing the item that a take gets.
//!
//! An item is a key, and a loan is a lock on it: it expires, and yields to an older priority. A bag
//! lends each taker a different item, so they do not conflict. A queue has only its front to lend,
//! so its takers line up at the head instead. Neither says "empty" while an item might come back.

use tessel_wire::{Access, Ask, Key, Priority, Timestamp, VarId, Want};

use super::lines::Wait;
use super::{Leader, Step};
use crate::Time;
use crate::state::Items;

/// A taker with no free item looks for a younger borrower among this many. Thousands may be out, and
/// the oldest priority is older than any of them.
const LATEST_LOANS: usize = 8;

impl Leader {
    /// The item's index and the start of its span, or nothing if the attempt has taken them all.
    pub(super) fn lend(
        &mut self,
        priority: Priority,
        ask: &Ask,
        items: &Items,
        taken: &[u64],
        now: Time,
    ) -> Result<Option<(u64, Timestamp)>, Wait> {
        if items.is_queue() {
            let after = taken.iter().max().map_or(0, |last| last.saturating_add(1));
            let Some((&index, _)) = items.items.get_next(&after) else { return Ok(None) };
            self.enter(priority, ask, Access::POP, now)?;
            self.lines.take_lock(ask.key, Access::POP, priority, now)?;
            self.lines.take_lock(ask.key.var.at(index), Access::WRITE, priority, now)?;
            // It has been at the front only since the last pop.
            return Ok(Some((index, items.head.version)));
        }
        let bag = ask.key.var;
        let index = match self.on_loan_to(priority, bag, items, taken) {
            Some(index) => index,
            None if items.items.keys().all(|index| taken.contains(index)) => return Ok(None),
            None => (self.oldest_free(bag, items, taken))
                .or_else(|| self.lent_to_youngest(priority, bag, items, taken))
                .ok_or(Wait::InLine(ask.key, Access::empty()))?,
        };
        self.enter(priority, ask, Access::CHANGE, now)?;
        self.lines.take_lock(bag.at(index), Access::WRITE, priority, now)?;
        Ok(Some((index, Timestamp(index))))
    }

    /// Whether `ask` is for an item of a bag whose every item is in others' hands.
    pub(super) fn is_all_lent(&mut self, priority: Priority, ask: &Ask, step: &Step) -> bool {
        let (Want::Item { .. } | Want::Guess, bag) = (&ask.want, ask.key.var) else { return false };
        let items = step.state().variable(bag).and_then(|var| var.items());
        items.filter(|items| !items.is_queue() && !items.items.is_empty()).is_some_and(|items| {
            self.on_loan_to(priority, bag, items, &[])
                .or(self.oldest_free(bag, items, &[]))
                .is_none()
        })
    }

    /// If `key` is an item, it is now free again or gone. Either ends the wait of the next taker.
    pub(super) fn notice_loan_ended(&mut self, key: Key, step: &Step) {
        let Some(lent_below) = self.lent_below.get_mut(&key.var).filter(|_| key.index != 0) else {
            return;
        };
        match step.state().variable(key.var).and_then(|var| var.items()) {
            Some(bag) if bag.items.contains_key(&key.index) => {
                *lent_below = key.index.min(*lent_below)
            }
            Some(bag) if !bag.items.is_empty() => {}
            _ => drop(self.lent_below.remove(&key.var)),
        }
        self.lines.stir(key.var.head());
    }

    /// A loan from an earlier attempt, or one whose answer was lost.
    fn on_loan_to(
        &self,
        priority: Priority,
        bag: VarId,
        items: &Items,
        taken: &[u64],
    ) -> Option<u64> {
        (self.lines.locks_of(priority))
            .filter(|key| key.var == bag && !taken.contains(&key.index))
            .find(|&key| {
                items.items.contains_key(&key.index) && self.lines.holder(key) == Some(priority)
            })
            .map(|key| key.index)
    }

    fn oldest_free(&mut self, bag: VarId, items: &Items, taken: &[u64]) -> Option<u64> {
        let lent_below = self.lent_below.entry(bag).or_default();
        let is_free = |&index: &u64| {
            self.lines.holder(bag.at(index)).is_none()
                && self.lines.marks(bag.at(index)).next().is_none()
        };
        let mut free =
            items.items.range(*lent_below..).map(|(&index, _)| index).filter(is_free).peekable();
        *lent_below = free.peek().copied().or(items.items.get_max().map(|(last, _)| *last))?;
        free.find(|index| !taken.contains(index))
    }

    fn lent_to_youngest(
        &self,
        priority: Priority,
        bag: VarId,
        items: &Items,
        taken: &[u64],
    ) -> Option<u64> {
        (items.items.keys().rev())
            .filter(|&index| {
                !taken.contains(index) && self.lines.marks(bag.at(*index)).next().is_none()
            })
            .filter_map(|&index| Some((self.lines.holder(bag.at(index))?, index)))
            .take(LATEST_LOANS)
            .max()
            .and_then(|(borrower, index)| (borrower > priority).then_some(index))
    }
}
