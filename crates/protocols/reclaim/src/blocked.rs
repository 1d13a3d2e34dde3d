//! How the armed timers and the dying jobs of a host's snapshot count as references.
//!
//! An armed timer is a root, since it will fire even if nothing refers to it. The exception is a
//! *blocked* timer, which is due but whose target is full. It would keep that target for ever. So its
//! target counts as referring to it instead, and a collection keeps both or neither. If it keeps
//! neither, no program could ever have received the timer's item.
//!
//! A dormant target counts as full, since only the disk knows whether it is.
//!
//! Likewise, dead letters count as referring to their work queue's bag while that has a job which will die by
//! itself. So the job reaches them though no one can reach the queue, and a lease alone keeps nothing.

use tessel_state::{ArmedTimers, Deadline, Heap, Items, Readings, Variable};
use tessel_wire::VarId;
use tessel_wire::jobs::{bag_of, dead_letters_of};
use tessel_wire::reclaim::{Counts, Residence};

use crate::rules;

/// A target's blocked timers follow its own references, from this offset on. No item's index is as high.
const FIRST_OFFSET: u64 = 1 << 63;
/// How many timers one step of a scan finds.
const PAGE: usize = 1024;

pub struct TimerSnapshot {
    timers: ArmedTimers,
    /// What the clocks showed when the snapshot was taken.
    now: Readings,
    /// Where each later page of timers starts, since a deadline does not fit in an offset.
    bookmarks: Vec<Deadline>,
}

impl TimerSnapshot {
    pub fn new(timers: ArmedTimers, now: Readings) -> Self {
        Self { timers, now, bookmarks: Vec::new() }
    }

    /// Adds the reference that `var` has for being an armed timer, or a bag with dying jobs.
    pub fn count(&self, var: VarId, heap: &Heap, counts: &mut Counts) {
        if has_dying(var, heap) {
            count_reference(dead_letters_of(var), heap, counts);
        }
        let Some(armed) = self.timers.get(var) else { return };
        if !self.now.is_due(armed.deadline) || !blocks(armed.target, heap) {
            counts.named += u64::from(tessel_base::rules::ArmedTimersAreRoots.kept());
        } else if rules::TargetsKeepBlockedTimers.kept() {
            count_reference(armed.target, heap, counts);
        }
    }

    /// As [`Heap::scan`], but it also finds the bag that `var` keeps, and then each timer that it blocks.
    pub fn scan(
        &mut self,
        var: VarId,
        from: u64,
        heap: &Heap,
        refs: &mut Vec<VarId>,
    ) -> Option<u64> {
        refs.extend(Some(bag_of(var)).filter(|&bag| from == 0 && has_dying(bag, heap)));
        let has_timers = self.timers.of_target(var, None).next().is_some()
            && blocks(var, heap)
            && rules::TargetsKeepBlockedTimers.kept();
        let Some(page) = from.checked_sub(FIRST_OFFSET).filter(|_| has_timers) else {
            let next = heap.scan(var, from, |found| refs.extend(found));
            return next.or(has_timers.then_some(FIRST_OFFSET));
        };
        let first = match page.checked_sub(1) {
            Some(bookmark) => Some(*self.bookmarks.get(bookmark as usize)?),
            None => None,
        };
        let mut due = self.timers.due_at(var, first, self.now);
        refs.extend(due.by_ref().take(PAGE).map(|it| it.timer));
        self.bookmarks.push(due.next()?);
        Some(FIRST_OFFSET + self.bookmarks.len() as u64)
    }
}

/// Whether the due timers of `target` are blocked.
fn blocks(target: VarId, heap: &Heap) -> bool {
    heap.is_dormant(target)
        || heap.live(target).and_then(Variable::items).is_some_and(Items::is_full)
}

fn has_dying(bag: VarId, heap: &Heap) -> bool {
    heap.has_dying(bag) && rules::LettersKeepDyingJobs.kept()
}

fn count_reference(from: VarId, heap: &Heap, counts: &mut Counts) {
    match heap.residence(from) {
        Residence::Live => counts.in_memory += 1,
        Residence::Dormant => counts.spilled += 1,
        Residence::Gone => {}
    }
}
