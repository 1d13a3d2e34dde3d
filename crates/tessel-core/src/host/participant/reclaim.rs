//! A participant's part in [garbage collection](crate::reclaim): its barrier, its enrolments, and
//! what it may delete.
//!
//! - Every variable that a request names is in memory before the request is attempted. Until then
//!   the request is answered `Busy`. An inspection is the exception: no transaction relies on it.
//! - Whatever an undecided transaction uses is live, and stays so.
//! - An open barrier misses no use of a variable by a commit, a confirmation or an export.
//! - A registration is accepted only if this leader issued it, under the enrolment that now stands,
//!   and only if every collection that has been validated since then heard from its gateway.

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::host::Proposal;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::Holder;
use tessel_wire::{Answer, Query, ReadCondition, RequestId, SessionId, Timestamp, VarId, Want};

use super::Participant;
use crate::host::Step;
use crate::host::request::Work;
use crate::rules::Rule;

/// Records which variables are used while any collection has a snapshot of the host. Collections
/// share one record, so a commit costs the same however many there are.
#[derive(Clone, Debug, Default)]
pub struct Barrier {
    /// How many snapshots have been taken, and that count at each open snapshot.
    taken: u64,
    open: FxHashMap<RequestId, u64>,
    /// For each variable, the count of snapshots when it was last used.
    used: FxHashMap<VarId, u64>,
}

impl Barrier {
    fn record(&mut self, vars: impl IntoIterator<Item = VarId>) {
        if !self.open.is_empty() {
            self.used.extend(vars.into_iter().map(|var| (var, self.taken)));
        }
    }
}

/// What this leader knows of an enrolled connection.
#[derive(Clone, Copy, Debug)]
pub struct Enrolment {
    /// How many snapshots had been taken when it enrolled. Their collections do not know of it.
    snapshots_before: u64,
    /// A registration from before this timestamp has been revoked, or is of an earlier enrolment.
    since: Timestamp,
    /// The connection has got no reference here to a variable that was born later.
    horizon: Timestamp,
}

impl Participant {
    /// Starts to record the variables that are used, for a snapshot that is being taken.
    pub fn open_barrier(&mut self, snapshot: RequestId) {
        self.barrier.taken += 1;
        self.barrier.open.insert(snapshot, self.barrier.taken);
        if Rule::UndecidedAreRoots.kept() {
            self.barrier.record(self.in_doubt());
        }
    }

    /// Revokes the registrations of the connections whose commits in flight a collection cannot know
    /// of: those that enrolled after its snapshot, and those of the `silent` sessions.
    pub fn revoke_unreported(
        &mut self,
        snapshot: RequestId,
        silent: &[SessionId],
        step: &mut Step,
    ) {
        let opened = self.barrier.open.get(&snapshot).copied().unwrap_or_default();
        let since = self.next_registration(step);
        for (session, enrolment) in &mut self.enrolments {
            if enrolment.snapshots_before >= opened && Rule::LateEnrolmentsAreRevoked.kept()
                || silent.binary_search(session).is_ok() && Rule::SilentAreRevoked.kept()
            {
                enrolment.since = since;
            }
        }
    }

    /// Moves the clock past every registration that has been issued, and returns it.
    fn next_registration(&mut self, step: &mut Step) -> Timestamp {
        let since = self.clock.next(Timestamp::NEVER, step.now);
        self.clock.raise(since, step);
        since
    }

    /// Returns the variables that have been used since the snapshot was taken, if that was here.
    pub fn close_barrier(&mut self, snapshot: RequestId) -> Option<Vec<VarId>> {
        let Barrier { open, used, .. } = &mut self.barrier;
        let opened = open.remove(&snapshot)?;
        let vars = used.iter().filter(|(_, at)| **at >= opened).map(|(var, _)| *var).collect();
        match open.values().min() {
            Some(oldest) => used.retain(|_, at| *at >= *oldest),
            None => *used = FxHashMap::default(),
        }
        Some(vars)
    }

    /// Logs how long the host has been led. Returns its clock.
    pub fn log_time(&mut self, step: &mut Step) -> Timestamp {
        step.speculative.mutation(Mutation::Led(0, self.led_ms(step)));
        self.led_logged_at = step.now;
        self.clock.last()
    }

    /// Makes sure that any session which enrols from now on does so after `born`.
    pub fn enrol_after(&mut self, born: Timestamp, step: &mut Step) {
        self.clock.raise(born, step);
    }

    /// The variables that undecided transactions use.
    pub fn in_doubt(&self) -> FxHashSet<VarId> {
        self.intents.transactions().flat_map(|prepared| prepared.proposal.part.used()).collect()
    }

    /// Deletes variables that were unreachable when every clock was at most `since`.
    pub fn free(&mut self, vars: Vec<VarId>, since: Timestamp, step: &mut Step) {
        self.clock.raise(since, step);
        step.speculative.mutation(Mutation::Free(vars));
    }

    /// Enrols a connection that has come to hold `adopted`. The answer has the clock to register with.
    pub fn enrol(&mut self, holder: &Holder, adopted: &[VarId], step: &mut Step) -> Answer {
        let known = step.state().holders().get(&holder.session);
        if known.is_none_or(|known| known.connection < holder.connection) {
            let is_new = known.is_none();
            step.speculative.mutation(Mutation::Holder(holder.session, Some(holder.clone())));
            let (snapshots_before, since) = (self.barrier.taken, self.next_registration(step));
            if is_new {
                step.speculative.mutation(Mutation::EnrolledAt(holder.session, Some(since)));
            }
            self.enrolments
                .insert(holder.session, Enrolment { snapshots_before, since, horizon: since });
        }
        if Rule::BarrierRecordsAdoptions.kept() {
            self.barrier.record(adopted.iter().copied());
        }
        let clock = self.clock.show(step);
        self.move_horizon(holder.session);
        // An old connection's enrolment may arrive after a later one's, and is good for nothing.
        let stands = step.state().holders()[&holder.session].connection == holder.connection;
        Answer::Holds { clock: if stands { clock } else { Timestamp::NEVER }, term: self.term }
    }

    /// Ends the enrolments of sessions that have ended.
    pub fn retire(&mut self, sessions: &[SessionId], step: &mut Step) {
        for &session in sessions {
            self.enrolments.remove(&session);
            if step.state().holders().contains_key(&session) {
                step.speculative.mutation(Mutation::Holder(session, None));
                step.speculative.mutation(Mutation::EnrolledAt(session, None));
            }
        }
    }

    /// The enrolled connections, each with its horizon.
    pub fn enrolled(&self, step: &Step) -> Vec<(Holder, Timestamp)> {
        let holders = step.state().holders().values();
        holders.map(|holder| (holder.clone(), self.enrolment(holder.session).horizon)).collect()
    }

    /// Whether the proposal has no registration, or one that is still good.
    pub(super) fn is_registered(&self, Proposal { id, part, .. }: &Proposal, step: &Step) -> bool {
        part.registration.as_ref().is_none_or(|registration| {
            step.state().holders().contains_key(&id.session)
                && self.enrolment(id.session).since <= registration.enrolled_at
                || !(Rule::LateRefsAreRefused.kept() && Rule::EnrolFirst.kept())
        })
    }

    /// Records a proposal that has just been accepted.
    pub(super) fn record_commit(&mut self, proposal: &Proposal) {
        if Rule::BarrierRecordsCommits.kept() {
            self.barrier.record(proposal.part.used());
        }
        self.move_horizon(proposal.id.session);
        proposal.members.iter().for_each(|member| self.move_horizon(member.id.session));
    }

    /// Records that a session's reads are about to be confirmed.
    pub fn record_reads(&mut self, session: SessionId, conditions: &[ReadCondition]) {
        if Rule::BarrierRecordsReads.kept() {
            self.barrier.record(conditions.iter().map(|condition| condition.key().var));
        }
        self.move_horizon(session);
    }

    fn enrolment(&self, session: SessionId) -> Enrolment {
        let first = self.clock.first();
        let inherited = Enrolment { snapshots_before: 0, since: first, horizon: first };
        self.enrolments.get(&session).copied().unwrap_or(inherited)
    }

    fn move_horizon(&mut self, session: SessionId) {
        if let Some(enrolment) = self.enrolments.get_mut(&session)
            && Rule::ContactMovesHorizon.kept()
        {
            enrolment.horizon = self.clock.last();
        }
    }

    /// Takes over the enrolments that earlier leaders logged.
    pub(super) fn inherit_enrolments(&mut self, step: &Step) {
        let sessions = step.state().holders().keys();
        self.enrolments = sessions.map(|&session| (session, self.enrolment(session))).collect();
    }

    pub(super) fn export(&mut self, var: VarId, life_ms: u64, step: &mut Step) -> Answer {
        self.barrier.record([var]);
        // The next leader continues from the logged time, which is never more than has really
        // passed.
        let until = self.led_ms(step).saturating_add(life_ms);
        if step.state().exports().get(&var).is_none_or(|&known| known < until) {
            step.speculative.mutation(Mutation::Export(var, Some(until)));
        }
        Answer::Holds { clock: self.clock.show(step), term: self.term }
    }

    /// An export that is in force now was a root in every snapshot that this host has taken since
    /// it began.
    pub(super) fn import(&mut self, var: VarId, step: &mut Step) -> Answer {
        match step.state().exports().get(&var).is_some_and(|&until| until >= self.led_ms(step)) {
            true => Answer::Holds { clock: self.clock.show(step), term: self.term },
            false => Answer::Conflict,
        }
    }

    /// For how long the host has had a leader, over all its terms.
    fn led_ms(&self, step: &Step) -> u64 {
        step.state().led_ms() + (step.now - self.led_logged_at).as_millis() as u64
    }
}

/// Loads the dormant variables that `work` names, as [`wake_dormant`] does.
pub fn wake_dormant_for(work: &Work, step: &mut Step) -> bool {
    match work {
        Work::Commit(proposal) => {
            let created = proposal.part.creates.iter().map(|(var, _)| *var);
            wake_dormant(proposal.part.touched().chain(created), step)
        }
        // A firing loads its own variables.
        Work::Fire(_) => true,
        Work::Query(_, query) => match &**query {
            Query::Read { asks, .. } | Query::ConfirmedRead(asks) => {
                // An operator's live page must not keep a variable in memory.
                let uses = asks.iter().filter(|ask| !matches!(ask.want, Want::Inspect(_)));
                wake_dormant(uses.map(|ask| ask.key.var), step)
            }
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                wake_dormant(conditions.iter().map(|condition| condition.key().var), step)
            }
            Query::Enrol(..) | Query::Export(..) | Query::Import(_) | Query::Recollect(_) => true,
        },
    }
}

/// Loads those of `vars` that are dormant (spilled to disk). Returns false if the disk has yet to read some.
pub fn wake_dormant(vars: impl Iterator<Item = VarId>, step: &mut Step) -> bool {
    let heap = step.state().heap();
    if heap.dormant_count() == 0 {
        return true;
    }
    let dormant: Vec<_> = vars.filter(|&var| heap.is_dormant(var)).collect();
    let can_wake = step.speculative.can_wake(&dormant);
    if can_wake && !dormant.is_empty() {
        step.speculative.mutation(Mutation::Wake(dormant));
    }
    can_wake
}
