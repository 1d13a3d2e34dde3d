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
use tessel_wire::{Answer, Ask, Found, Query, ReadCondition, Seen, Timestamp, Want};

use crate::rules;

/// The transactions that this leader has decided and that are not yet durable: for some positions in
/// the log, the lowest timestamp of those that end by there.
#[derive(Clone, Debug, Default)]
pub struct Decisions(VecDeque<(Timestamp, Position)>);

impl Decisions {
    pub fn add(&mut self, timestamp: Timestamp, position: Position) {
        while self.0.pop_back_if(|(other, _)| *other >= timestamp).is_some() {}
        self.0.push_back((timestamp, position));
    }

    pub fn settle(&mut self, durable: Position) {
        while self.0.pop_front_if(|(_, position)| *position <= durable).is_some() {}
    }

    /// Whether the answer to a query may be true only because of one of them. An answer that was true
    /// before them all is true without them.
    pub fn may_show_in(&self, query: &Query, answer: &Answer) -> bool {
        let Some(&(oldest, _)) = self.0.front() else { return false };
        let is_after = match (query, answer) {
            (_, Answer::Read { seen, .. }) => {
                query.asks().iter().zip(seen).any(|(ask, seen)| true_since(ask, seen) >= oldest)
            }
            // A version that is still current has been so all along, but a count may have come back
            // within its bounds.
            (Query::Extend { conditions, at }, _) => {
                *at >= oldest && conditions.iter().any(|it| matches!(it, ReadCondition::Within(..)))
            }
            _ => false,
        };
        is_after && rules::DecidersShowOnlyDurable.kept()
    }
}

/// The last change that an answer may tell of. An attempt relies on the items that it has taken still
/// being there, so its next item tells only of that item's own put.
fn true_since(ask: &Ask, seen: &Seen) -> Timestamp {
    match (&ask.want, &seen.found) {
        (Want::Item { taken }, &Found::Item { index, .. }) if !taken.is_empty() => Timestamp(index),
        (Want::Following { .. }, Found::Front(items)) => {
            items.last().map_or(Timestamp::NEVER, |it| Timestamp(it.0))
        }
        _ => seen.since,
    }
}
