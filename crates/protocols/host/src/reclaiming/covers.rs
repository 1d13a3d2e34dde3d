//! Keeping what the images of earlier leaders may refer to.
//!
//! Only the replica that took an image knows which references it has. So the log has a **cover** for each
//! term whose images may still be read. A cover is an export of a variable that does not exist, so it
//! outlasts failovers, and expires unless the image's node renews it.
//!
//! - While another term has a cover, no collection deletes a variable that this host may have referred to,
//!   unless it was born after the cover's **horizon**. A cover with no logged horizon has the start of this term.
//! - Each cut raises or withdraws its cover's horizon, and that is durable before anyone reads the cut.
//! - A cover that has expired cannot be renewed. So a renewal proves that nothing has been missed.

use std::time::Duration;

use tessel_state::State;
use tessel_wire::log::Mutation;
use tessel_wire::snapshot::cover_of;
use tessel_wire::{HostId, Part, Term, Timestamp, VarId, Write};

use crate::participant::Participant;
use crate::{Step, rules};

impl Participant {
    /// Covers this term's images for at least `life`, and the one that is about to be taken. Frequent cuts share one export.
    pub fn cover_images(&mut self, life: Duration, step: &mut Step) {
        let (cover, life_ms) = (cover_of(self.host, self.term), life.as_millis() as u64);
        if step.state().exports().get(&cover) < Some(&(self.led_ms(step) + life_ms)) {
            self.log_export(cover, life_ms + life_ms / 6, step);
        }
        if rules::CutsRaiseTheirHorizon.kept()
            || !step.state().cover_horizons().contains_key(&cover)
        {
            self.log_cover_horizon(step);
        }
    }

    /// Tries again to give this term's cover a horizon, if `var` is that cover and it has none.
    pub(crate) fn on_renewal(&self, var: VarId, step: &mut Step) {
        if var == cover_of(self.host, self.term)
            && !step.state().cover_horizons().contains_key(&var)
        {
            self.log_cover_horizon(step);
        }
    }

    /// An image may come to include the undecided transactions, so there is no horizon while any of those could pass it.
    fn log_cover_horizon(&self, step: &mut Step) {
        let is_known =
            !self.intents.transactions().any(|it| may_refer_beyond(self.host, &it.proposal.part));
        let (cover, horizon) =
            (cover_of(self.host, self.term), is_known.then(|| self.clock.last()));
        if step.state().cover_horizons().get(&cover) != horizon.as_ref() {
            step.speculative.mutation(Mutation::CoverHorizon(cover, horizon));
        }
    }

    pub(crate) fn is_expired_cover(&self, var: VarId, state: &State) -> bool {
        var == cover_of(self.host, Term(var.serial.into())) && !state.exports().contains_key(&var)
    }

    /// No image of an earlier leader refers to a variable that was born after this.
    pub fn horizon_of_images(&self, state: &State) -> Timestamp {
        let [first, own, last] =
            [Term(0), self.term, Term(u64::MAX)].map(|it| cover_of(self.host, it));
        let covers = state.exports().range(first..=last).filter(|(cover, _)| **cover != own);
        let horizon = |cover| state.cover_horizons().get(cover).copied();
        let latest = covers.map(|(cover, _)| horizon(cover).unwrap_or(self.clock.first())).max();
        latest.filter(|_| rules::LaterLeadersKeepForImages.kept()).unwrap_or(Timestamp::NEVER)
    }

    /// Withdraws the horizon of every cover, because an override may have lost a later one.
    pub fn void_cover_horizons(&self, step: &mut Step) {
        for (cover, _) in step.state().cover_horizons().clone() {
            step.speculative.mutation(Mutation::CoverHorizon(cover, None));
        }
    }
}

/// Whether a part may store a reference to a variable of another host, whose clock may be ahead of this one's.
fn may_refer_beyond(host: HostId, part: &Part) -> bool {
    part.refs().any(|var| var.host != host)
        || part.writes.iter().any(|it| matches!(it, Write::SetResult(..) | Write::PutResult(..)))
}
