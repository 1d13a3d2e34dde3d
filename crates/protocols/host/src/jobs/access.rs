//! How a part's writes to [work queues](tessel_wire::jobs) use their keys.
//!
//! - A write has its job and its lease alone. Its changes to the head and the tally commute with those of
//!   other writes.
//! - A death is a push to the dead letters, so those are in the order of their commits, as any queue's items are.
//! - A claim takes a place in its group by escrow. So no more of a group are out than its limit allows,
//!   whichever way undecided claims go.
//! - A write that may make a job claimable counts as adding to the head, though its group may turn out to
//!   have no room. To others that is the same as an addition that aborts.
//! - A write that makes a job ready appends to its group. Until it is decided, no later job of that group
//!   is claimed, since the write may have committed before that job.
//! - A group takes one undecided new job at a time, as a queue takes one push. That keeps it in order
//!   beside a gateway of release 0.4, which may report a submit before this host has the decision.
//!
//! The accesses depend only on the records that the part's own intents keep as they are.

use std::collections::BTreeMap;

use tessel_shapes::{Items, Jobs, KeyAccess};
use tessel_state::State;
use tessel_wire::jobs::{Ending, Job, JobKey, Stage, TALLY, dead_letters_of};
use tessel_wire::{Access, Bounds, Key, Part, Refusal, Timestamp, Value, Write};

use super::writes::is_work_queue;
use crate::participant::access::{Preview, are_distinct};
use crate::participant::{Intents, Prepared};
use crate::rules;

/// What one write does to one job.
pub struct Transition<'a> {
    /// The key of the job's record.
    pub key: Key,
    pub old: Option<Job<'a>>,
    pub new: Option<Job<'a>>,
}

impl<'a> Transition<'a> {
    pub fn of(key: Key, value: &'a Value, jobs: &'a Jobs) -> Result<Self, Refusal> {
        if JobKey::of(key.index) != JobKey::Lease {
            return Ok(Self { key, old: jobs.job(key.index), new: Job::of(value) });
        }
        let ending = Ending::of(value).ok_or(Refusal::Malformed)?;
        let index = jobs.leased(key.index).ok_or(Refusal::Conflict)?;
        let old = jobs.job(index);
        Ok(Self { key: key.var.at(index), old, new: old.and_then(|job| job.after(ending)) })
    }

    /// The lease that it ends, and the one that it grants.
    pub fn leases(&self) -> [Option<u64>; 2] {
        let [old, new] = [self.old, self.new].map(|job| job?.stage.lease());
        if old == new { [None; 2] } else { [old, new] }
    }

    /// The groups in which the job is out beforehand and afterwards, if those differ.
    fn places(&self) -> [Option<&'a str>; 2] {
        let place =
            |job: Job<'a>| Some(job.group).filter(|it| job.stage.is_out() && !it.is_empty());
        let [old, new] = [self.old, self.new].map(|job| job.and_then(place));
        if old == new { [None; 2] } else { [old, new] }
    }

    /// Whether it may make a job claimable. A ready job may have held back some that have higher limits.
    fn may_offer(&self) -> bool {
        let makes_way =
            self.old.is_some_and(|job| job.stage == Stage::Ready && !job.group.is_empty())
                && self.places()[1].is_none();
        makes_way
            || self.new.is_some_and(|job| job.stage == Stage::Ready)
            || self.places()[0].is_some()
    }

    /// Whether it may change what a claim gets.
    pub fn changes_head(&self) -> bool {
        let was_ready = self.old.is_some_and(|job| job.stage == Stage::Ready);
        was_ready || self.may_offer() || self.places()[1].is_some()
    }

    /// Whether it adds a dead letter.
    pub fn dies(&self) -> bool {
        self.new.is_some_and(|job| job.stage == Stage::Dead { letter: 0 })
    }

    /// A worker draws ids and leases without reading them, so it must not get one that is in use.
    fn check(&self, written: Key, value: &Value, part: &Part, jobs: &Jobs) -> Result<(), Refusal> {
        if written != self.key {
            return Ok(());
        }
        let is_valid = match self.new {
            Some(job) => job.is_valid_at(written.index),
            None => value.weight() == 0 && JobKey::of(written.index) != JobKey::Group,
        };
        let is_blind = || !part.conditions.iter().any(|it| it.key() == written);
        let is_new = self.new.is_some_and(|job| job.place.0 == Timestamp::NEVER);
        let is_in_use = (self.old.is_some() && is_new && is_blind())
            || self.leases()[1].is_some_and(|lease| jobs.leased(lease).is_some());
        match (is_valid, is_in_use) {
            (false, _) => Err(Refusal::Malformed),
            (true, true) => Err(Refusal::Conflict),
            (true, false) => Ok(()),
        }
    }
}

/// Whether an undecided transaction may have put a job of the same group ahead of the one at `key`.
pub fn awaits_earlier_job(key: Key, bag: &Items, intents: &Intents) -> bool {
    let Some(job) = intents.any_on(key.var.head()).then(|| bag.jobs().job(key.index)).flatten()
    else {
        return false;
    };
    // A commit's timestamp is above its id, and above the ids of those that were prepared before it. A new
    // leader does not know in which order its transactions were.
    let oldest = job.group_index().and_then(|group| intents.oldest_appender(key.var.at(group)));
    oldest.is_some_and(|it| it.proposal.id.born < job.place.0 || it.since.is_none())
        && rules::GroupsAwaitEarlierJobs.kept()
}

/// Whether an undecided transaction would give a job of a work queue a place, or may make one claimable.
pub fn bears_on_order(Prepared { proposal, accesses, .. }: &Prepared, state: &State) -> bool {
    let bears = |write: &Write| {
        let bag = write.cell().var;
        let adds = || {
            accesses
                .binary_search_by_key(&bag.head(), |it| it.key)
                .is_ok_and(|at| accesses[at].delta > 0)
        };
        is_work_queue(bag, state) && (write.may_place_job() || adds())
    };
    proposal.part.writes.iter().filter(|it| it.may_offer_job()).any(bears)
}

/// A part's use of one group.
#[derive(Default)]
struct Places {
    taken: i64,
    freed: i64,
    limit: u32,
}

impl Preview<'_> {
    /// Adds the accesses of the part's writes to jobs and leases.
    pub(crate) fn add_job_accesses(
        &self,
        part: &Part,
        accesses: &mut Vec<KeyAccess>,
    ) -> Result<(), Refusal> {
        let (mut groups, first) = (BTreeMap::<_, Places>::new(), accesses.len());
        for (key, value) in part.writes.iter().filter_map(|write| write.job()) {
            let (var, head) = (key.var, key.var.head());
            let bag = self.variable(var).ok_or(Refusal::Missing(head))?.items();
            let jobs = bag.filter(|it| it.may_have_jobs()).ok_or(Refusal::WrongKind(head))?.jobs();
            let transition = Transition::of(key, value, jobs)?;
            transition.check(key, value, part, jobs)?;

            let own = transition.leases().into_iter().flatten().chain([transition.key.index]);
            accesses.reserve(5);
            accesses.extend(own.map(|index| KeyAccess::new(var.at(index), Access::WRITE)));
            accesses.push(KeyAccess::new(var.at(TALLY), Access::CHANGE));
            if transition.changes_head() {
                let added = transition.may_offer().into();
                accesses.push(KeyAccess::adding(head, Access::CHANGE, added));
            }
            let joined = transition.new.and_then(|job| job.group_access());
            accesses.extend(joined.map(|(group, access)| KeyAccess::new(var.at(group), access)));
            let letters = dead_letters_of(var);
            if transition.dies() && self.variable(letters).is_some_and(|it| it.items().is_some()) {
                accesses.push(KeyAccess::adding(letters.head(), Access::PUSH, 1));
            }
            let [freed, taken] = transition.places();
            freed.inspect(|&group| groups.entry((var, group)).or_default().freed += 1);
            taken.inspect(|&group| groups.entry((var, group)).or_default().taken += 1);
            // A job that was out already may have been given back and claimed again, under its own limit.
            let is_claimed =
                |job: &Job| job.stage.is_out() && !job.group.is_empty() && key == transition.key;
            if let Some(job) = transition.new.filter(is_claimed) {
                let places = groups.entry((var, job.group)).or_default();
                places.limit = places.limit.max(job.limit);
            }
        }
        let own = accesses[first..].iter().filter(|it| it.access == Access::WRITE);
        if !are_distinct(own.map(|it| it.key)) {
            return Err(Refusal::Malformed);
        }
        for ((var, group), Places { taken, freed, limit }) in groups {
            if taken > 0 && rules::GroupsUseEscrow.kept() {
                let bounds = Bounds { max: i64::from(limit) - taken + freed, ..Bounds::ANY };
                let key = var.at(JobKey::of_group(group));
                accesses.push(KeyAccess { key, access: Access::CHANGE, bounds, delta: taken });
            }
        }
        Ok(())
    }
}
