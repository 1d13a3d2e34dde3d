//! When a prepare's yes is sent, and with what timestamp.
//!
//! Until its vote is cast, a transaction cannot be committed anywhere, and its timestamp is not fixed.
//! So a reader may pass its intents and be ordered before it. The scheduler's read barrier relies on
//! this, and holds votes back so that a busy counter can be read. Any other vote is cast with its prepare.
//!
//! - A vote proposes a timestamp above every one that the host had shown when it was cast.
//! - A yes is sent only once its prepare and its timestamp are durable, and every later leader repeats that
//!   timestamp. So a commit has one timestamp, whoever counts its votes.
//! - A format before 0.4 cannot log a vote. A new leader then proposes afresh, so hosts may apply one commit
//!   at different timestamps.

use tessel_base::Time;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::log::Mutation;
use tessel_wire::{Format, Timestamp, TxId};

use super::{Participant, Prepared};
use crate::Step;
use crate::request::Asker;
use crate::rules;

/// The yes that a gateway is owed for a prepare.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct OwedVote {
    pub(super) id: TxId,
    pub(super) asker: Asker,
}

impl Participant {
    /// Casts a vote if `may_vote` allows it. Otherwise the caller keeps the vote, to offer it again.
    pub fn vote(
        &mut self,
        vote: OwedVote,
        step: &mut Step,
        may_vote: impl FnOnce(&Prepared) -> bool,
    ) {
        let Some(prepared) = self.intents.get(vote.id) else { return self.send_vote(vote) };
        if may_vote(prepared) {
            self.log_vote(vote.id, step);
            self.unflushed_votes.push_back((step.speculative.head(), vote));
        }
    }

    pub fn send_durable_votes(&mut self, step: &Step) {
        while let Some((_, vote)) = self.unflushed_votes.pop_front_if(|(position, _)| {
            *position <= step.speculative.durable() || !rules::VoteWaitsForDisk.kept()
        }) {
            self.send_vote(vote);
        }
    }

    /// The transaction may have been decided meanwhile. A gateway that does not know the outcome will ask for it.
    fn send_vote(&mut self, OwedVote { id, asker }: OwedVote) {
        let timestamp = self.intents.get(id).and_then(|prepared| prepared.vote);
        self.outbox.now(asker, timestamp.map_or(Reply::Dropped, |it| Reply::Vote(Vote::Yes(it))));
    }

    /// Casts the vote of every undecided transaction, and passes each one to `on_vote`.
    pub fn cast_all_votes(&mut self, now: Time, mut on_vote: impl FnMut(&Proposal)) {
        let unvoted = self.intents.transactions().filter(|it| it.vote.is_none());
        for proposal in Vec::from_iter(unvoted.map(|it| it.proposal.clone())) {
            self.cast_vote(proposal.id, now);
            on_vote(&proposal);
        }
    }

    /// The last leader may have sent an inherited transaction's yes, so it counts as having voted.
    pub(super) fn inherit_vote(&mut self, id: TxId, step: &Step) {
        match step.state().votes().get(&id) {
            Some(&logged) => self.intents.vote(id, || logged),
            None => self.cast_vote(id, step.now),
        };
    }

    /// Returns an undecided transaction's vote, which may be sent once the log so far is durable.
    pub(super) fn log_vote(&mut self, id: TxId, step: &mut Step) -> Timestamp {
        let timestamp = self.cast_vote(id, step.now);
        if self.timer_clocks.format() >= Format::V0_4
            && !step.state().votes().contains_key(&id)
            && rules::VotesAreLogged.kept()
        {
            step.speculative.mutation(Mutation::Vote(id, Some(timestamp)));
        }
        timestamp
    }

    /// Fixes the timestamp that an undecided transaction's yes proposes, without sending the yes.
    /// From now on every reader waits for its intents.
    fn cast_vote(&mut self, id: TxId, now: Time) -> Timestamp {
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

/// Drops the logged vote of a transaction that has been decided.
pub(super) fn drop_vote(id: TxId, step: &mut Step) {
    if step.state().votes().contains_key(&id) {
        step.speculative.mutation(Mutation::Vote(id, None));
    }
}
