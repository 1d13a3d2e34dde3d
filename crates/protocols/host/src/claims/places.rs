//! The places in line of claims that have been sent back to rerun.
//!
//! A claim stands for only half a second. If it then went to the back, one whose turn takes longer than that
//! might never get an item. So its session's next claim on the same source takes over its place. The host
//! remembers that itself, since a worker could lie about its age.

use std::collections::{BTreeSet, VecDeque};

use tessel_base::Time;
use tessel_wire::{SessionId, Timestamp, VarId};

use super::lines::{Standing, Ticket};
use crate::timing;

/// A claim's session, and its first source.
type Claimant = (SessionId, VarId);

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Places {
    kept: BTreeSet<(Claimant, Ticket)>,
    lapses: VecDeque<(Time, (Claimant, Ticket))>,
}

impl Places {
    pub fn keep(&mut self, claim: &Standing, ticket: Ticket, now: Time) {
        self.drop_lapsed(now);
        if let Some(claimant) = claimant(claim) {
            self.kept.insert((claimant, ticket));
            self.lapses.push_back((now + timing::PLACE_KEPT, (claimant, ticket)));
        }
    }

    /// The place of a claim that is about to stand.
    pub fn take(&mut self, claim: &Standing, now: Time) -> Timestamp {
        self.drop_lapsed(now);
        let kept = claimant(claim).and_then(|claimant| {
            let first = *self.kept.range((claimant, Ticket::default())..).next()?;
            (first.0 == claimant).then(|| self.kept.take(&first))?
        });
        kept.map_or(claim.commit.proposal.priority.drawn, |(_, (place, _))| place)
    }

    fn drop_lapsed(&mut self, now: Time) {
        while let Some((_, place)) = self.lapses.pop_front_if(|(at, _)| *at <= now) {
            self.kept.remove(&place);
        }
    }
}

fn claimant(claim: &Standing) -> Option<Claimant> {
    Some((claim.commit.proposal.id.session, claim.take().sources.first()?.var))
}
