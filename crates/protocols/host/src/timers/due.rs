//! Firing the timers that are due, and following changes to the others.

use tessel_wire::Key;
use tessel_wire::log::{Mutation, Suspicion};

use crate::request::{Firing, Wait, Work};
use crate::{Leader, Step};

impl Leader {
    /// Fires one slice of the timers that are due.
    pub(crate) fn fire_timers(&mut self, step: &mut Step) {
        let (clocks, now) = (&self.participant.timer_clocks, step.now);
        if now < self.timers.next_timer(clocks) {
            return;
        }
        let priority = self.participant.draw_priority(now);
        let mut slice = self.timers.start_slice(priority, clocks, step.speculative, now);
        // A timer that waits for room has stopped being a root, though it has not been tried.
        let targets = self.timers.take_lengthened();
        if !targets.is_empty() {
            step.speculative.mutation(Mutation::Suspects(Suspicion::AddCyclic(targets)));
        }
        while let Some((asker, firing)) = self.timers.next_firing(&mut slice, step.speculative) {
            self.submit(asker, Work::Fire(firing), step);
        }
        self.retry_ready(step);
    }

    pub(crate) fn fire(&mut self, firing: Firing, step: &mut Step) -> Result<(), Wait> {
        let result =
            self.participant.fire(firing, &self.scheduler.start_fresh(firing.priority), step);
        let changed = match result {
            Ok(changed) => changed,
            Err(why) => {
                return self.timers.on_unfired(firing.timer, why, step.now).map_or(Ok(()), Err);
            }
        };
        for key in changed {
            self.claims.uses.note_firing(key);
            self.on_changed(key, step);
        }
        Ok(())
    }

    /// Notes a change to `key`, in case it is a timer's cell.
    pub(crate) fn follow_timer(&mut self, key: Key, step: &Step) {
        if key.index != 0 {
            return;
        }
        let priority = self.participant.draw_priority(step.now);
        let (clocks, armed) = (&self.participant.timer_clocks, step.state().timers().get(key.var));
        if let Some(void) = self.timers.on_changed(key.var, armed, priority, clocks) {
            self.scheduler.cancel(void);
        }
    }
}
