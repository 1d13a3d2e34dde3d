//! What a leader does for a [backup](crate::backup): it hands back some requests for a while.
//!
//! Both pauses lapse by themselves, so a backup that dies stops no one for long. They end with the
//! leader too, so a backup that finds them in force knows that they were never broken.

use std::time::Duration;

use tessel_wire::log::Outcome;
use tessel_wire::{HostId, Term, TxId};

use super::{Leader, Step};
use crate::Time;
use crate::node::ConnId;
use crate::rules::Rule;
use crate::state::{SpeculativeState, State};

const REMEMBER_FOR: Duration = Duration::from_secs(5);
const HOLD_FOR: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub struct Pause {
    owner: Option<ConnId>,
    remembers_until: Time,
    holds_until: Time,
}

/// Each order says whether it took effect.
impl Pause {
    pub fn remember(&mut self, conn: ConnId, now: Time) -> bool {
        let is_free = now >= self.remembers_until || self.owner == Some(conn);
        if is_free {
            *self =
                Self { owner: Some(conn), remembers_until: now + REMEMBER_FOR, ..Self::default() };
        }
        is_free
    }

    pub fn hold(&mut self, conn: ConnId, now: Time) -> bool {
        let may = self.owner == Some(conn) && now + HOLD_FOR < self.remembers_until;
        if may {
            self.holds_until = now + HOLD_FOR;
        }
        may
    }

    /// Ends both pauses, and says whether they had lasted until now.
    pub fn release(&mut self, conn: ConnId, now: Time) -> bool {
        self.owner == Some(conn) && now < std::mem::take(self).holds_until
    }

    pub(super) fn stops_forgetting(&self, now: Time) -> bool {
        now < self.remembers_until && Rule::BackupKeepsRecords.kept()
    }

    pub(super) fn stops_commits(&self, now: Time) -> bool {
        now < self.holds_until && Rule::BackupHoldsCommits.kept()
    }
}

impl Leader {
    pub(crate) fn pause(&mut self) -> &mut Pause {
        &mut self.pause
    }

    /// `image`, once a leader has committed the prepared transactions that `is_in` picks.
    pub(crate) fn settle(host: HostId, image: State, is_in: impl Fn(TxId) -> bool) -> State {
        let prepared = image.outcomes().filter(|(_, it)| matches!(it, Outcome::Prepared(_)));
        let ids: Vec<_> = prepared.map(|(id, _)| id).filter(|&id| is_in(id)).collect();
        let mut speculative = SpeculativeState::new(image);
        let mut step = Step { speculative: &mut speculative, now: Time(0) };
        let mut leader = Self::new(host, Term(0), 0, &mut step);
        for id in ids {
            let timestamp = leader.cast_vote(id, step.now);
            leader.finish(id, timestamp, &mut step);
        }
        speculative.state().clone()
    }
}
