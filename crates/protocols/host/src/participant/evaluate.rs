//! Running a part's [deferred operations](tessel_wire::deferred).
//!
//! The leader turns them into the ordinary part that a worker would have sent, had it read the state
//! as it is now. That part is validated and applied in the same step, so followers evaluate nothing.
//!
//! - An operation is never undecided, and is run at most once.
//! - Its result is logged with the commit's outcome, and is shown only once that is durable.

use tessel_shapes::Candidate;
use tessel_state::{Items, State, Variable};
use tessel_wire::deferred::{RESULT_BYTES, Returned, TakeFirst, Unapplied, Unmet, Update};
use tessel_wire::jobs::{Job, JobKey, LeaseTerms, Stage};
use tessel_wire::*;

use super::{Intents, View};
use crate::jobs::access::Transition;
use crate::jobs::access::awaits_earlier_job;
use crate::rules;

/// A part with no deferred operations left, and what they gave.
pub struct Evaluated<'a> {
    pub part: Part,
    pub results: Vec<Returned>,
    as_of: AsOf<'a>,
    intents: &'a Intents,
}

/// For a claim that takes effect as of an earlier moment, the version that each source had then.
pub type AsOf<'a> = &'a dyn Fn(VarId) -> Option<Timestamp>;

/// How many of a bag's oldest items are looked at for one that no other transaction is using.
pub const CANDIDATES: usize = 256;

/// Evaluates `part`. Among a bag's items it prefers those that are `is_free`.
pub fn evaluate<'a>(
    part: &Part,
    View { state, intents, .. }: View<'a>,
    is_free: impl Fn(Key) -> bool,
    as_of: AsOf<'a>,
) -> Result<Evaluated<'a>, Unmet> {
    let plain = Part {
        conditions: part.conditions.clone(),
        creates: part.creates.clone(),
        writes: Default::default(),
        registration: part.registration.clone(),
    };
    let mut done = Evaluated { part: plain, results: Vec::new(), as_of, intents };
    for write in &part.writes {
        match write {
            Write::TakeFirst(take) => done.take(take, state, &is_free)?,
            Write::Update(update) => done.update(update, state)?,
            other => done.write(other.filled(&done.results).ok_or(Unmet::Unfit)?),
        }
    }
    Ok(done)
}

impl Evaluated<'_> {
    /// A key is set at most once, so that it keeps its version if it ends as it began.
    fn write(&mut self, write: Write) {
        if let Write::Set(key, _) = write
            && !self.results.is_empty()
        {
            self.part.writes.retain(|it| !matches!(it, Write::Set(set, _) if *set == key));
        }
        self.part.writes.push(write);
    }

    fn take(
        &mut self,
        take: &TakeFirst,
        state: &State,
        is_free: &impl Fn(Key) -> bool,
    ) -> Result<(), Unmet> {
        for source in &take.sources {
            let var = source.var;
            let items = state.variable(var).and_then(Variable::items).ok_or(Unmet::Unfit)?;
            let taken = match source.lease {
                Some(terms) => self.next_job(var, items, terms, is_free)?,
                None => self.next_item(var, items, is_free).map(|(index, item)| {
                    self.part.writes.push(Write::Take(var.at(index)));
                    Returned { value: item.clone(), source: Some(var), lease: None }
                }),
            };
            let Some(result) = taken else {
                // An undecided put may have committed already.
                let len = Bounds::exactly(items.len() as i64);
                if rules::PassedSourcesStayEmpty.kept() {
                    self.part.conditions.push(ReadCondition::Within(var.head(), len));
                }
                continue;
            };
            if result.value.weight() > RESULT_BYTES {
                return Err(Unmet::Unfit);
            }
            self.results.push(result);
            return Ok(());
        }
        Err(Unmet::Retry)
    }

    /// Claims a work queue's next job. The part may have finished some of its jobs, and claimed others.
    fn next_job(
        &mut self,
        var: VarId,
        bag: &Items,
        terms: LeaseTerms,
        is_free: &impl Fn(Key) -> bool,
    ) -> Result<Option<Returned>, Unmet> {
        let (mut freed, mut claimed) = (Vec::new(), Vec::new());
        for write in self.part.writes.iter().filter(|write| write.cell().var == var) {
            claimed.extend(write.taken().map(|item| item.index));
            let Some((key, value)) = write.job() else { continue };
            // If a lease has been lost, the part is refused whatever it claims.
            let Ok(step) = Transition::of(key, value, bag.jobs()) else { continue };
            match (step.key == key, step.new.map(|job| job.stage)) {
                (false, None | Some(Stage::Ended { .. })) => {
                    freed.extend(step.old.and_then(|job| job.group_index()))
                }
                (_, Some(Stage::Leased { .. })) => claimed.push(step.key.index),
                _ => return Err(Unmet::Unfit),
            }
        }
        let left = || bag.candidates(&freed).filter(|it| !claimed.contains(&it.index));
        let is_old = |job| (self.as_of)(var).is_none_or(|at| bag.claimable_since(job) <= at);
        let must_wait = |job: Candidate| awaits_earlier_job(var.at(job.index), bag, self.intents);
        let suits = |&job: &Candidate| is_free(var.at(job.index)) && is_old(job) && !must_wait(job);
        let Some(next) = left().take(CANDIDATES).find(suits).or_else(|| left().next()) else {
            return Ok(None);
        };
        if !is_old(next) {
            return Err(Unmet::Disturbed);
        } else if must_wait(next) {
            return Err(Unmet::Unfit);
        }
        let (key, job) = match bag.items.get(&next.index) {
            Some(item) => {
                self.part.writes.push(Write::Take(var.at(next.index)));
                (var.at(JobKey::Generated.at(next.index)), Job::of_item(next.index, item))
            }
            None => (var.at(next.index), bag.jobs().job(next.index).ok_or(Unmet::Unfit)?),
        };
        let (record, claim) = job.claim(key, terms);
        self.part.writes.push(Write::Job(key, record));
        Ok(Some(claim))
    }

    fn next_item<'a>(
        &self,
        var: VarId,
        items: &'a Items,
        is_free: &impl Fn(Key) -> bool,
    ) -> Option<(u64, &'a Value)> {
        let is_left = |index| !self.part.writes.contains(&Write::Take(var.at(index)));
        let suits = |index| items.is_queue() || is_free(var.at(index));
        let (first, item) = items.items.get_min()?;
        if is_left(*first) && suits(*first) {
            return Some((*first, item));
        }
        let left = || items.items.iter().map(|(&at, item)| (at, item)).filter(|it| is_left(it.0));
        left().take(CANDIDATES).find(|it| suits(it.0)).or_else(|| left().next())
    }

    fn update(&mut self, update: &Update, state: &State) -> Result<(), Unmet> {
        let key = update.key;
        let variable = state.variable(key.var).filter(|it| is_plain(it));
        let Some(Content::Value(stored)) =
            variable.and_then(|it| Some(&it.cell(key.index)?.content))
        else {
            return Err(Unmet::Unfit);
        };
        let written = self.part.writes.iter().rev().find_map(|write| match write {
            Write::Set(set, value) if *set == key => Some(value),
            _ => None,
        });
        let old = written.unwrap_or(stored);
        if old.weight() > RESULT_BYTES {
            return Err(Unmet::Unfit);
        }
        let (new, sum) = update.apply(old).map_err(|why| match why {
            Unapplied::Guarded => Unmet::Retry,
            Unapplied::Overflow | Unapplied::NoNumber => Unmet::Unfit,
        })?;
        self.write(Write::Set(key, new));
        self.results.push(Returned { value: sum, ..Returned::default() });
        Ok(())
    }

    /// Lists the commit's other `hosts` as referrers of the variables in the results, since they may
    /// store those. This host keeps the list even for another host's variable. It stored the item, so every
    /// collection that examines the variable asks here too.
    pub fn list_referrers(&mut self, own: HostId, hosts: &[HostId]) -> Result<(), Unmet> {
        let refs = Vec::from_iter(self.results.iter().flat_map(|it| it.value.refs()).copied());
        if refs.is_empty() {
            return Ok(());
        }
        let registration = self.part.registration.as_mut().ok_or(Unmet::Unfit)?;
        for &other in hosts.iter().filter(|&&it| it != own && rules::ResultsAreListed.kept()) {
            let foreign = refs.iter().copied().filter(|var| var.host != other && !var.is_inborn());
            registration.referrers.push((other, foreign.collect()));
        }
        Ok(())
    }
}

/// Whether any value may go in the variable's cells. Those of timers and tables have rules of their own.
pub fn is_plain(variable: &Variable) -> bool {
    variable.timer().is_none() && variable.table().is_none()
}
