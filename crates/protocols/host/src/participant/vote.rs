//! When a prepare's yes is sent, and with what timestamp.
//!
//! Until its yes is sent, a transaction cannot be committed anywhere, and its timestamp is not fixed.
//! So a reader may pass its intents and be ordered before it. The scheduler's read barrier relies on
//! this, and holds votes back so that a busy counter can be read.
//!
//! - A yes is sent only once its prepare is durable: only then is there a [`DurableVote`].
//! - A yes proposes a timestamp above every timestamp that the host has shown.
//! - Proposed timestamps are not logged. A new leader assumes that every prepare has voted, and
//!   proposes afresh. So after a failover, hosts may apply one commit at different timestamps.

use tessel_base::Time;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::{Timestamp, TxId};

use super::{Participant, Prepared};
use crate::Step;
use crate::request::Asker;
use crate::rules;

/// A yes that may be sent, because its prepare is durable.
#[derive(Clone, Copy, Debug)]
pub struct DurableVote {
    id: TxId,
    asker: Asker,
}

impl DurableVote {
    pub(super) fn asker(self) -> Asker {
        self.asker
    }
}

impl Participant {
    pub fn next_durable_vote(&mut self, step: &Step) -> Option<DurableVote> {
        let (_, id, asker) = self.unflushed_votes.pop_front_if(|(position, ..)| {
            *position <= step.speculative.durable() || !rules::VoteWaitsForDisk.kept()
        })?;
        Some(DurableVote { id, asker })
    }

    /// Sends a yes if `may_vote` allows it. Otherwise the caller keeps the vote, to offer it again.
    pub fn vote(&mut self, vote: DurableVote, now: Time, may_vote: impl FnOnce(&Prepared) -> bool) {
        let Some(prepared) = self.intents.get(vote.id) else {
            // The transaction has been decided meanwhile. A gateway that does not know the outcome
            // will ask for it.
            return self.outbox.now(vote.asker, Reply::Dropped);
        };
        if may_vote(prepared) {
            let timestamp = self.cast_vote(vote.id, now);
            self.outbox.now(vote.asker, Reply::Vote(Vote::Yes(timestamp)));
        }
    }

    /// Casts the vote of every undecided transaction, and passes each one to `on_vote`.
    pub fn cast_all_votes(&mut self, now: Time, mut on_vote: impl FnMut(&Proposal)) {
        let unvoted = self.intents.transactions().filter(|it| it.vote.is_none());
        for proposal in Vec::from_iter(unvoted.map(|it| it.proposal.clone())) {
            self.cast_vote(proposal.id, now);
            on_vote(&proposal);
        }
    }

    /// Fixes the timestamp that an undecided transaction's yes proposes, without sending the yes.
    /// From now on every reader waits for its intents.
    pub(super) fn cast_vote(&mut self, id: TxId, now: Time) -> Timestamp {
        self.intents.vote(id, || {
            let timestamp = self.clock.next(id.born, now);
            assert!(
                timestamp > self.clock.last(),
                "a vote is above every timestamp that was shown"
            );
            timestamp
        })
    }
}
