//! The kernel's part in the [feed](tessel_wire::feed). It does nothing while the host has no consumer.
//!
//! - Every change to a variable is logged between the markers of a part.
//! - A part's reading is the clock's when the part was accepted. A prepare logs it, so no failover
//!   changes it. It is above the stamp of every transaction that the host had applied by then.
//! - A closed mark is below the reading of every part that is undecided, or still to be accepted.

use tessel_wire::feed::{Acceptance, Edit, Header};
use tessel_wire::host::{Proposal, Reply};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::{Answer, Key, Timestamp, TxId, Write, feed};

use super::Participant;
use crate::request::Asker;
use crate::timers::firing;
use crate::{Step, rules};

impl Step<'_> {
    pub(crate) fn edit_backlog(&mut self, edit: Edit) {
        self.speculative.mutation(Mutation::Feed(edit));
    }

    /// Logs a marker, if the host has a consumer.
    #[inline]
    pub(super) fn mark(&mut self, marker: impl FnOnce() -> Edit) {
        if self.state().backlog().is_recording() {
            self.edit_backlog(marker());
        }
    }
}

impl Participant {
    pub(super) fn acceptance(&self, reading: Timestamp) -> Acceptance {
        Acceptance { reading, wall: self.timer_clocks.readings().wall }
    }

    /// Begins the record of a part that is about to be applied at `timestamp`.
    #[inline]
    pub(super) fn begin_part(&self, proposal: &Proposal, timestamp: Timestamp, step: &mut Step) {
        if step.state().backlog().is_recording() {
            self.log_header(proposal, timestamp, step);
            log_context(proposal, step);
        }
    }

    fn log_header(&self, proposal: &Proposal, timestamp: Timestamp, step: &mut Step) {
        let (id @ TxId { session, seal, .. }, participants) = (proposal.id, proposal.hosts.len());
        let mut accepted = self.acceptance(timestamp);
        if participants > 1 && matches!(step.state().outcome(id), Some(Outcome::Prepared(_))) {
            if rules::StampsAreLoggedReadings.kept() {
                accepted = step.state().backlog().accepted(seal).unwrap_or_default();
            }
            step.edit_backlog(Edit::Accepted(seal, None));
        }
        step.edit_backlog(Edit::Begin(Header {
            tie: if session == firing::LEADER { self.host.0.into() } else { seal },
            participants: participants as u32,
            accepted,
            applied: self.clock.last(),
        }));
    }

    /// Logs mutations of variables that the leader makes by itself, and that are no part of any proposal.
    pub(crate) fn change_alone(&mut self, mutation: Mutation, step: &mut Step) {
        if step.state().backlog().is_recording() {
            let applied = self.clock.next(Timestamp::NEVER, step.now);
            self.clock.raise(applied, step);
            if matches!(mutation, Mutation::Free(_)) {
                step.edit_backlog(Edit::DormantForms);
            }
            let (tie, accepted) = (self.host.0.into(), self.acceptance(applied));
            step.edit_backlog(Edit::Begin(Header { tie, participants: 1, accepted, applied }));
        }
        step.speculative.mutation(mutation);
        step.mark(|| Edit::End);
    }

    /// Gives every part that is accepted from now on a reading above `timestamp`.
    pub fn raise_clock(&mut self, timestamp: Timestamp, step: &mut Step) {
        self.clock.raise(timestamp, step);
    }

    /// A timestamp above every one that an earlier leader showed, and below all of this leader's.
    pub(crate) fn first_of_term(&self) -> Timestamp {
        self.clock.first()
    }

    /// Lets the clock of an idle host catch up with the cluster's time.
    pub fn catch_up_clock(&mut self, step: &mut Step) {
        self.clock.show(step);
    }

    /// A closed mark, as far as the kernel knows. It holds once the log so far is durable.
    pub fn closed_mark(&self, step: &Step) -> Timestamp {
        let backlog = step.state().backlog();
        let undecided = self.intents.transactions().filter(|_| rules::MarksAwaitDecisions.kept());
        let readings =
            undecided.map(|it| backlog.accepted(it.proposal.id.seal).unwrap_or_default().reading);
        readings.map(|it| Timestamp(it.0.saturating_sub(1))).fold(self.clock.last(), Ord::min)
    }

    /// Replies once all that the reply shows is durable, and a read index has confirmed the leader.
    pub fn reply_about_feed(&mut self, asker: Asker, reply: feed::Reply, step: &Step) {
        let reply = Reply::Answer(Answer::Feed(reply.into()));
        match rules::FeedShowsOnlyDurable.kept() {
            true => self.outbox.after_read_index(asker, reply, step.speculative.head()),
            false => self.outbox.now(asker, reply),
        }
    }
}

/// A count in a record table is changed only by a part that relies on its record, or writes it.
fn log_context(Proposal { part, .. }: &Proposal, step: &mut Step) {
    let expected = part.writes.iter().filter(|it| matches!(it, Write::Expect(..))).map(Write::cell);
    let is_in_record = |key: Key, step: &Step| {
        key.index >= tessel_wire::Shape::FIELD_COUNTS.start
            && step.state().table(key.var).is_some_and(|table| table.has_records())
    };
    if part.writes.iter().any(|write| is_in_record(write.cell(), step)) {
        for key in part.conditions.iter().map(|it| it.key()).chain(expected) {
            if is_in_record(key, step) {
                step.edit_backlog(Edit::Context(key));
            }
        }
    }
}
