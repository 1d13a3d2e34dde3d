//! A participant's part in garbage collection: its barrier, its exports, and
//! what it may delete.
//!
//! - Every variable that a request names is in memory before the request is attempted. Until then
//!   the request is answered `Busy`. An inspection is the exception: no transaction relies on it.
//! - Whatever an undecided transaction uses is live, and stays so.
//! - An open barrier misses no use of a variable by a commit, a confirmation or an export.

use std::iter::empty;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::Time;
use tessel_wire::host::Proposal;
use tessel_wire::jobs::dead_letters_of;
use tessel_wire::log::Mutation;
use tessel_wire::{Answer, Query, ReadCondition, RequestId, SessionId, Timestamp, VarId, Want};

use crate::Step;
use crate::participant::Participant;
use crate::request::{Commit, Work};
use crate::rules;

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
    /// How many snapshots have been taken.
    pub(crate) fn taken(&self) -> u64 {
        self.taken
    }

    /// The count of snapshots when this open snapshot was taken, including itself.
    pub(crate) fn taken_at(&self, snapshot: RequestId) -> u64 {
        self.open.get(&snapshot).copied().unwrap_or_default()
    }

    pub(crate) fn open(&mut self, snapshot: RequestId) {
        self.taken += 1;
        self.open.insert(snapshot, self.taken);
    }

    pub(crate) fn is_open(&self, snapshot: RequestId) -> bool {
        self.open.contains_key(&snapshot)
    }

    /// Whether `var` has been used since this open snapshot was taken.
    pub(crate) fn has(&self, snapshot: RequestId, var: VarId) -> bool {
        self.used.get(&var).is_some_and(|&at| at >= self.taken_at(snapshot))
    }

    pub(crate) fn close(&mut self, snapshot: RequestId) {
        self.open.remove(&snapshot);
        match self.open.values().min() {
            Some(oldest) => self.used.retain(|_, at| *at >= *oldest),
            None => self.used = FxHashMap::default(),
        }
    }

    pub(crate) fn record(&mut self, vars: impl IntoIterator<Item = VarId>) {
        if !self.open.is_empty() {
            self.used.extend(vars.into_iter().map(|var| (var, self.taken)));
        }
    }
}

impl Participant {
    /// Starts to record the variables that are used, for a snapshot that is being taken.
    pub fn open_barrier(&mut self, snapshot: RequestId) {
        self.barrier.open(snapshot);
        if rules::UndecidedAreRoots.kept() {
            self.barrier.record(self.in_doubt());
        }
    }

    /// Returns the variables that have been used since the snapshot was taken, if that was here.
    pub fn close_barrier(&mut self, snapshot: RequestId) -> Option<Vec<VarId>> {
        let opened = self.barrier.open.get(&snapshot)?;
        let vars =
            self.barrier.used.iter().filter(|(_, at)| *at >= opened).map(|it| *it.0).collect();
        self.barrier.close(snapshot);
        Some(vars)
    }

    /// Keeps these variables from the collections that are under way.
    pub fn record_uses(&mut self, vars: impl IntoIterator<Item = VarId>) {
        self.barrier.record(vars);
    }

    /// Logs how long the host has been led. Returns its clock.
    pub fn log_time(&mut self, step: &mut Step) -> Timestamp {
        step.speculative.mutation(Mutation::Led(0, self.led_ms(step)));
        self.led_logged_at = step.now;
        self.clock.last()
    }

    /// The cluster's time, as this leader knows it.
    pub fn cluster_time(&self, now: Time) -> Timestamp {
        self.clock.cluster_time(now)
    }

    /// The variables that undecided transactions use.
    pub fn in_doubt(&self) -> FxHashSet<VarId> {
        self.intents.transactions().flat_map(|prepared| prepared.proposal.part.used()).collect()
    }

    /// Deletes variables that were unreachable when every clock was at most `since`.
    pub fn free(&mut self, vars: Vec<VarId>, since: Timestamp, step: &mut Step) {
        self.clock.raise(since, step);
        let ended = crate::reclaiming::doom::end_dooms(&vars, step.state());
        self.change_alone(Mutation::Free(vars), step);
        ended.into_iter().for_each(|it| step.speculative.mutation(it));
    }

    /// Records a proposal that has just been accepted.
    pub(crate) fn record_commit(&mut self, proposal: &Proposal, step: &mut Step) {
        if rules::BarrierRecordsCommits.kept() {
            self.barrier.record(proposal.part.used());
        }
        self.note_contact(proposal.id.session, step);
        proposal.member_ids().for_each(|id| self.note_contact(id.session, step));
    }

    /// Records that a session's reads are about to be confirmed.
    pub fn record_reads(
        &mut self,
        session: SessionId,
        conditions: &[ReadCondition],
        step: &mut Step,
    ) {
        if rules::BarrierRecordsReads.kept() {
            self.barrier.record(conditions.iter().map(|condition| condition.key().var));
        }
        self.note_contact(session, step);
    }

    pub(crate) fn export(&mut self, var: VarId, life_ms: u64, step: &mut Step) -> Answer {
        if self.is_expired_cover(var, step.state()) {
            return Answer::Conflict;
        }
        self.barrier.record([var]);
        self.dooms.adoptions.record([var]);
        self.log_export(var, life_ms, step);
        self.on_renewal(var, step);
        Answer::Holds { clock: self.clock.show(step), term: self.term }
    }

    pub(crate) fn log_export(&mut self, var: VarId, life_ms: u64, step: &mut Step) {
        // The next leader continues from the logged time, which is never more than has really
        // passed.
        let until = self.led_ms(step).saturating_add(life_ms);
        if step.state().exports().get(&var).is_none_or(|&known| known < until) {
            self.log_time(step);
            step.speculative.mutation(Mutation::Export(var, Some(until)));
        }
    }

    /// An export that is in force now was a root in every snapshot that this host has taken since
    /// it began.
    pub(crate) fn import(&mut self, var: VarId, step: &mut Step) -> Answer {
        match step.state().exports().get(&var).is_some_and(|&until| until >= self.led_ms(step)) {
            true => Answer::Holds { clock: self.clock.show(step), term: self.term },
            false => Answer::Conflict,
        }
    }

    /// For how long the host has had a leader, over all its terms.
    pub(crate) fn led_ms(&self, step: &Step) -> u64 {
        step.state().led_ms() + (step.now - self.led_logged_at).as_millis() as u64
    }
}

/// Loads the dormant variables that `work` names, as [`wake_dormant`] does.
pub fn wake_dormant_for(work: &Work, step: &mut Step) -> bool {
    step.state().heap().dormant_count() == 0
        || (wake_dormant(vars_of(work), step) && wake_dead_letters(work, step))
}

/// A work queue's dead letters have the payloads of its dead jobs.
fn wake_dead_letters(work: &Work, step: &mut Step) -> bool {
    let bags = vars_of(work)
        .filter(|&var| step.state().variable(var).is_some_and(|it| it.jobs().is_some()));
    wake_dormant(Vec::from_iter(bags.map(dead_letters_of)).into_iter(), step)
}

/// The variables whose content `work` needs.
pub(crate) fn vars_of(work: &Work) -> Box<dyn Iterator<Item = VarId> + '_> {
    match work {
        Work::Commit(Commit { proposal, .. }) => {
            let created = proposal.part.creates.iter().map(|(var, _)| *var);
            Box::new(proposal.part.touched().chain(created))
        }
        // A firing loads its own variables.
        Work::Fire(_) => Box::new(empty()),
        Work::Query(_, query) => match &**query {
            Query::Read { asks, .. } | Query::ConfirmedRead(asks) => {
                // An operator's live page must not keep a variable in memory.
                let uses = asks.iter().filter(|ask| !matches!(ask.want, Want::Inspect(_)));
                Box::new(uses.map(|ask| ask.key.var))
            }
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                Box::new(conditions.iter().map(|condition| condition.key().var))
            }
            Query::Enrol(..)
            | Query::Export(..)
            | Query::Import(_)
            | Query::Recollect(_)
            | Query::DropCopy(_)
            | Query::Feed(_) => Box::new(empty()),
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
