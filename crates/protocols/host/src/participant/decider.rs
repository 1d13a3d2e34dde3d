//! A host's part as the **decider** of a transaction that has other participants.
//!
//! The decider is asked last, once every other participant's yes is durable. It validates and
//! applies its part in one step, as for a one-host commit, so its keys are never undecided. The idea
//! is that of Chiller's inner region (Zamanian et al., 2020).
//!
//! - The transaction is committed exactly when the decider's record of it is durable. Recovery needs
//!   no rule of its own: that record counts as a vote, and so does a fence.
//! - Its timestamp is above every other participant's vote.
//! - No answer shows the part before it is durable. A failover could still take it back, and the
//!   other participants would then abort. A body would have seen half of a transaction.

use std::collections::VecDeque;

use tessel_state::Position;
use tessel_wire::{Answer, Query, Timestamp};

use crate::rules;

/// The transactions that this leader has decided and that are not yet durable, oldest first: the
/// timestamp of each, and where it ends in the log.
#[derive(Clone, Debug, Default)]
pub struct Decisions(VecDeque<(Timestamp, Position)>);

impl Decisions {
    pub fn add(&mut self, timestamp: Timestamp, position: Position) {
        self.0.push_back((timestamp, position));
    }

    pub fn settle(&mut self, durable: Position) {
        while self.0.pop_front_if(|(_, position)| *position <= durable).is_some() {}
    }

    /// Whether the answer to a query may be true only because of one of them. An answer that was true
    /// before them all is true without them.
    pub fn may_show_in(&self, query: &Query, answer: &Answer) -> bool {
        let Some(&(oldest, _)) = self.0.front() else { return false };
        let is_after = match answer {
            Answer::Read { seen, .. } => seen.iter().any(|it| it.since >= oldest),
            _ => query.at() >= oldest,
        };
        is_after && rules::DecidersShowOnlyDurable.kept()
    }
}
