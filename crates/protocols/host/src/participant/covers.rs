//! Keeping what the images of earlier leaders may refer to.
//!
//! Only the replica that took an image knows which references it has. So the log has a **cover** for each
//! term whose images may still be read. A cover is an export of a variable that does not exist, so it
//! outlasts failovers, and expires unless the image's node renews it.
//!
//! - While another term has a cover, no collection deletes a variable that this host may have referred to,
//!   unless it was born after this leader began.
//! - A cover that has expired cannot be renewed. So a renewal proves that nothing has been missed.

use std::time::Duration;

use tessel_state::State;
use tessel_wire::snapshot::cover_of;
use tessel_wire::{Term, Timestamp, VarId};

use super::Participant;
use crate::{Step, rules};

impl Participant {
    /// Covers this term's images for at least `life`. Frequent cuts share one entry in the log.
    pub fn cover_images(&mut self, life: Duration, step: &mut Step) {
        let (cover, life_ms) = (cover_of(self.host, self.term), life.as_millis() as u64);
        if step.state().exports().get(&cover) < Some(&(self.led_ms(step) + life_ms)) {
            self.log_export(cover, life_ms + life_ms / 6, step);
        }
    }

    pub(super) fn is_expired_cover(&self, var: VarId, state: &State) -> bool {
        var == cover_of(self.host, Term(var.serial.into())) && !state.exports().contains_key(&var)
    }

    /// No image of an earlier leader refers to a variable that was born after this.
    pub fn horizon_of_images(&self, state: &State) -> Timestamp {
        let [first, own, last] =
            [Term(0), self.term, Term(u64::MAX)].map(|it| cover_of(self.host, it));
        let is_covered = state.exports().range(first..=last).any(|(&cover, _)| cover != own);
        if is_covered && rules::LaterLeadersKeepForImages.kept() {
            self.clock.first()
        } else {
            Timestamp::NEVER
        }
    }
}
