//! Which positions a host has given out.
//!
//! A host that is put back from a copy of its folder gives its later stamps again, to other transactions.
//! A consumer that went on from a position of the lost history would skip those.
//!
//! - A host logs how far a consumer may have read, and each cut whose position is asked for, before it
//!   answers. So a host that has gone back has also lost the record of every position that it has lost.
//! - A consumer goes on only from a position that every host has a record of.

use tessel_state::Backlog;
use tessel_wire::Timestamp;
use tessel_wire::feed::{Edit, Want};

use crate::{Leader, Step};

impl Leader {
    /// Whether the position that a request goes on from, if any, belongs to this host's history.
    pub(super) fn has_given(&self, want: &Want, backlog: &Backlog) -> bool {
        let (Want::Check(name, stamp) | Want::ReadOn { name, reached: stamp, .. }) = want else {
            return true;
        };
        let Some(consumer) = backlog.consumers().get(name).filter(|it| it.lapse.is_none()) else {
            // Its next read says why it cannot go on.
            return true;
        };
        let highest = match backlog.given().get(name) {
            // Format 0.3 kept no record, and this leader has yet to begin one.
            None => self.participant.last_timestamp(),
            // A history forks only where a term begins, so the others' positions are good for it too.
            Some(&own)
                if own >= self.participant.first_of_term() && !self.feed.unread.contains(name) =>
            {
                backlog.given().values().copied().fold(own, Ord::max)
            }
            Some(&own) => own,
        };
        *stamp <= highest.max(consumer.done) || backlog.has_cut(*stamp)
    }

    /// Logs that a consumer may be given any position up to the clock.
    pub(super) fn give(&mut self, name: &str, step: &mut Step) {
        self.feed.unread.remove(name);
        let (backlog, clock) = (step.state().backlog(), self.participant.last_timestamp());
        if backlog.consumers().contains_key(name) && backlog.given().get(name) != Some(&clock) {
            step.edit_backlog(Edit::Given((name.into(), clock).into()));
        }
    }

    /// Starts the record of each consumer that was made in format 0.3, which may be slow to read again.
    pub(super) fn give_to_old_consumers(&mut self, step: &mut Step) {
        let backlog = step.state().backlog();
        self.feed.unread.retain(|name| backlog.consumers().contains_key(name));
        let old = backlog.consumers().keys().filter(|&it| !backlog.given().contains_key(it));
        for name in Vec::from_iter(old.cloned()) {
            self.give(&name, step);
            self.feed.unread.insert(name);
        }
    }

    /// Logs that any consumer may be given the position of the cut with this stamp.
    pub(super) fn give_cut(&mut self, stamp: Timestamp, step: &mut Step) {
        // The cut may be the base of a continuous backup.
        self.feed.timer_readings = Default::default();
        if step.state().backlog().is_recording() && !step.state().backlog().has_cut(stamp) {
            step.edit_backlog(Edit::Cut(stamp));
        }
    }
}
