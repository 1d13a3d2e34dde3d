//! When a prepare's yes is sent, and with what timestamp.
//!
//! Until its vote is cast, a transaction cannot be committed anywhere, and its timestamp is not fixed.
//! So a reader may pass its intents and be ordered before it. The scheduler's read barrier relies on
//! this, and holds votes back so that a busy counter can be read.
//!
//! - A vote proposes a timestamp above every one that the host had shown when it was cast.
//! - A yes is sent only once its prepare is durable. The vote is cast only then, so that readers pass it meanwhile.
//! - A new leader takes every prepare to have voted, and proposes afresh. So hosts may apply one commit at
//!   different timestamps. It is ordered at the lowest.
//! - A job's place is its commit's timestamp, so a commit that may place one needs a single timestamp. Its votes
//!   are **logged**. Such a yes is sent only once its timestamp is durable too, and every later
//!   leader repeats that timestamp. A status query does not say which kind it needs, so its answer is logged.

use tessel_base::Time;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::log::Mutation;
use tessel_wire::{Timestamp, TxId};

use super::{Participant, Prepared};
use crate::Step;
use crate::jobs::access::bears_on_order;
use crate::request::Asker;
use crate::rules;

/// The yes that a gateway is owed for a prepare.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct OwedVote {
    pub(super) id: TxId,
    pub(super) asker: Asker,
    /// Whether it has yet to be logged. Otherwise it may be sent as soon as it is cast.
    pub(super) needs_log: bool,
}

impl Participant {
    /// Has a new prepare's vote wait for the disk. A vote that is to be logged is returned, to be cast at once.
    pub(super) fn owe_vote(&mut self, vote: OwedVote, step: &Step) -> Option<OwedVote> {
        if !vote.needs_log {
            self.unflushed_votes.push_back((step.speculative.head(), vote));
        }
        vote.needs_log.then_some(vote)
    }

    /// Starts to load what is kept of the transactions whose votes are about to be sent.
    pub fn prefetch_durable_votes(&self, step: &Step) {
        let durable =
            self.unflushed_votes.iter().take_while(|it| it.0 <= step.speculative.durable());
        if !tessel_base::is_off(2) && durable.clone().nth(1).is_some() {
            self.intents.prefetch(durable.map(|(_, vote)| vote.id), |_| {});
        }
    }

    /// The next vote whose records are durable. Voting on it makes no mutation.
    pub fn next_durable_vote(&mut self, step: &Step) -> Option<OwedVote> {
        let is_durable =
            |position| position <= step.speculative.durable() || !rules::VoteWaitsForDisk.kept();
        Some(self.unflushed_votes.pop_front_if(|(position, _)| is_durable(*position))?.1)
    }

    /// Casts a vote that needs no logging and sends it, if `may_vote` allows it. Otherwise the caller keeps the
    /// vote, to offer it to [`Self::vote`].
    pub fn send_vote(
        &mut self,
        vote: OwedVote,
        step: &Step,
        may_vote: impl FnOnce(&Prepared) -> bool,
    ) {
        assert!(!vote.needs_log, "a vote is sent only once its records are durable");
        let Some(prepared) = self.intents.get(vote.id) else {
            // The transaction has been decided meanwhile. A gateway that does not know the outcome will ask for it.
            return self.outbox.now(vote.asker, Reply::Dropped);
        };
        if prepared.vote.is_some() || may_vote(prepared) {
            let is_in_doubt = prepared.proposal.part.writes.iter().any(|it| it.may_offer_job());
            let timestamp = self.cast_vote(vote.id, step.now);
            let yes =
                if is_in_doubt { self.yes(vote.id, timestamp, step) } else { Vote::Yes(timestamp) };
            self.exposed.on_yes(vote.id, step.now);
            self.outbox.now(vote.asker, Reply::Vote(yes));
        }
    }

    /// As [`Self::send_vote`], for a vote that may have to be logged first.
    pub fn vote(
        &mut self,
        vote: OwedVote,
        step: &mut Step,
        may_vote: impl FnOnce(&Prepared) -> bool,
    ) {
        let logged = OwedVote { needs_log: false, ..vote };
        match self.intents.get(vote.id).filter(|_| vote.needs_log) {
            None => self.send_vote(logged, step, may_vote),
            Some(prepared) if may_vote(prepared) => {
                self.log_vote(vote.id, step);
                self.unflushed_votes.push_back((step.speculative.head(), logged));
            }
            Some(_) => {}
        }
    }

    /// An undecided transaction's yes, for a gateway that cannot tell whether it places a job here.
    pub(super) fn yes(&self, id: TxId, timestamp: Timestamp, step: &Step) -> Vote {
        let is_free = !self.bears_on_order(id, step);
        if is_free { Vote::YesWithoutJobs(timestamp) } else { Vote::Yes(timestamp) }
    }

    pub(super) fn bears_on_order(&self, id: TxId, step: &Step) -> bool {
        self.intents.get(id).is_some_and(|it| bears_on_order(it, step.state()))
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
        if !step.state().votes().contains_key(&id) && rules::VotesAreLogged.kept() {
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
