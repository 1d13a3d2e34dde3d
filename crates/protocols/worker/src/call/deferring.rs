//! Committing an attempt that has [deferred](crate::deferred) steps.
//!
//! A host's refusal to run them is seldom a reason to run the body again. The call may send several commits for
//! one attempt, each with a new id and only after the last has been refused. In the end it runs the steps
//! in place, and then commits or parks as any attempt does. So progress rests on nothing here.
//!
//! If one of those commits has lost to another, something that the attempt waits for has changed. The body is
//! then rerun, so that it neither parks nor waits for locks without having woken. So it is if a take has an item. An
//! attempt whose body has returned never gets in line for one. Takes that run in place go one at a time, and
//! make more takes lose. So the first reruns after a loss defer again.
//!
//! A take whose supplies are on two hosts is sent to one of them at a time. The first host's supplies are
//! the guard of the second's.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::cold_path;
use std::mem;

use tessel_base::Time;
use tessel_wire::deferred::{MAX_PATIENCE, Returned, Source, TakeFirst, Unmet};
use tessel_wire::worker::{Reason, Response};
use tessel_wire::{Bounds, Query, ReadCondition, Refusal, Value, VarId, Write};

use super::commit::{Parts, Sent};
use super::{Call, Finish};
use crate::attempt::Attempt;
use crate::deferred::{Action, Step, Store, Supply};
use crate::prefetch::Prefetch;
use crate::tx::State;
use crate::{Error, Later, Lease, Stop, Worker, rules, timing};

/// How many commits one attempt may send before it runs its steps in place.
const MAX_SENDS: usize = 8;
/// How many of those may be refused for a conflict.
const MAX_CONFLICTS: usize = 3;
/// Once a call has lost this often in all, each further loss has it run its steps in place. Wakeups alone never give it a turn.
const MAX_LOSSES: u8 = 4;

/// Which of a take's supplies a commit is for.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    /// Those on the first of two hosts.
    Guard,
    Last {
        is_guard_prepared: bool,
    },
}

/// A take's supplies on its first host, if it has two, and those on its last.
fn split(supplies: &[Supply]) -> (&[Supply], &[Supply]) {
    let last = supplies.last().map(|it| it.var().host);
    supplies.split_at(supplies.iter().take_while(|it| Some(it.var().host) != last).count())
}

impl Call {
    /// Ends an attempt whose body has returned. Returns `None` if its steps have instead been run in
    /// place, so that it is still to be ended as one that has none.
    pub(super) async fn finish_deferred(&mut self) -> Result<Option<Finish>, Error> {
        let tx = self.tx.take().expect("an attempt has begun");
        let mut state = self.end_attempt(tx.clone());
        self.locks = Some(state.take_locks());
        self.laps.explain_loss(&state.attempt);
        if let Some(finish) = self.offer(&mut state).await? {
            return Ok(Some(finish));
        }
        cold_path();
        let steps = mem::take(&mut state.attempt.changes.deferred.steps);
        if steps.iter().any(|step| step.is_in_branch) {
            return Ok(Some(self.rerun_in_place()));
        }
        state.locks = self.locks.take().expect("the call has not ended");
        let tx = self.tx.insert(tx.reopen(state)).clone();
        for Step { action, result, .. } in &steps {
            match Box::pin(tx.run_unless_stocked(action, result)).await {
                Ok(true) => {}
                Err(Stop::Retry | Stop::Conflict) => break,
                Err(Stop::Error(error @ (Error::Unreachable(_) | Error::Closed))) => {
                    return Err(error);
                }
                // The body may have a use for the error.
                Ok(false) | Err(Stop::Error(_)) => {
                    self.locks = self.tx.take().map(|tx| self.end_attempt(tx).take_locks());
                    return Ok(Some(self.rerun_in_place()));
                }
            }
        }
        self.has_stood = true;
        Ok(None)
    }

    /// Has the next attempt defer nothing.
    pub(super) fn rerun_in_place(&mut self) -> Finish {
        (self.reason, self.runs_in_place) = (Reason::Conflict, true);
        (self.prefetch, self.retried) = (Prefetch::default(), false);
        Finish::Rerun
    }

    /// Asks hosts to run the steps, until one does or that seems to be of no use.
    async fn offer(&mut self, state: &mut State) -> Result<Option<Finish>, Error> {
        let attempt = &mut state.attempt;
        let steps = &attempt.changes.deferred.steps;
        let guard = match &steps[0].action {
            Action::Take(supplies) => split(supplies).0,
            _ => &[],
        };
        // A look would wait for the commit's own put to be decided.
        let feeds_guard = steps.iter().any(|step| {
            matches!(step.action, Action::Store(to) if guard.iter().any(|it| it.var() == to.key().var))
        });
        let guard = guard.first().map(|it| it.var());
        let began = self.worker.0.driver.now();
        // A host wakes a claim for its sources and for any key that it has read, but not for those of other operations.
        let is_lone = attempt.changes.deferred.operations().count() == 1;
        let may_stand = !self.locks().may_hold
            && (is_lone || !rules::OnlyLoneTakesStand.kept())
            && !attempt.view.has_unwatched()
            && !steps.iter().any(|step| step.is_in_branch);
        let patience = attempt.changes.deferred.patience.unwrap_or(MAX_PATIENCE);
        let until = if may_stand { began + patience.min(MAX_PATIENCE) } else { began };
        let last = Aim::Last { is_guard_prepared: feeds_guard };
        let was_stocked = guard.is_some() && self.worker.session().stocked_guard == guard;
        let (mut aim, mut conflicts) = (if was_stocked { Aim::Guard } else { last }, 0);
        // Whether a host has shown that the attempt's keys have changed since its body ran.
        let mut is_owed_rerun = false;
        let mut may_succeed = true;
        for sends in 0..MAX_SENDS {
            let parts = self.deferred_parts(attempt, aim, until);
            let sent = self.send(attempt, parts).await?;
            if let Sent::Refused(_) | Sent::Stuck(_) = sent {
                cold_path();
                self.become_urgent();
            }
            let refusal = match sent {
                Sent::InDoubt(doubt) => return Ok(Some(Finish::InDoubt(doubt))),
                Sent::Committed(response) => {
                    let Response::Returned(returns) = response else {
                        unreachable!("a commit whose results are lost is in doubt")
                    };
                    let operations = attempt.changes.deferred.operations();
                    for (step, result) in operations.zip(&returns.results) {
                        self.worker.deliver(&step.result, result.clone(), true);
                    }
                    if guard.is_some() {
                        // A claim that stood for its item shows that there is no backlog there.
                        let is_stocked =
                            aim == Aim::Guard && (sends == 0 || self.was_prompt(began));
                        self.worker.session().stocked_guard = guard.filter(|_| is_stocked);
                    }
                    self.on_done(attempt, true);
                    for granted in returns.results.iter().filter_map(|it| it.lease.as_ref()) {
                        let (var, index) = granted.lease;
                        state.note_lease(Lease { var, index }, &self.worker);
                    }
                    return Ok(Some(Finish::Done));
                }
                Sent::Refused(refusal) => refusal,
                Sent::Stuck(_) => Refusal::Unmet(Unmet::Unfit),
            };
            cold_path();
            aim = match refusal {
                Refusal::Unmet(Unmet::Retry) if aim == Aim::Guard => last,
                // Another call has taken the item that this one's other hosts were preparing for.
                Refusal::Unmet(Unmet::Retry) if self.is_still_patient(attempt, until) => aim,
                Refusal::Unmet(Unmet::Elsewhere) if guard.is_some() => Aim::Guard,
                Refusal::Unmet(Unmet::Disturbed) => Aim::Last { is_guard_prepared: true },
                Refusal::Unmet(Unmet::Woken) if may_stand && !attempt.view.has_guess() => {
                    (self.reason, self.locks) = (Reason::Woken, None);
                    (self.prefetch, self.retried) = (Prefetch::default(), false);
                    return Ok(Some(Finish::Rerun));
                }
                Refusal::NotEnrolled => aim,
                Refusal::Conflict | Refusal::Unmet(Unmet::Woken) => {
                    if attempt.has_presumed() || self.is_stale(attempt).await? {
                        (self.prefetch, self.retried) = (mem::take(&mut state.asked), false);
                        self.laps.note_loss(&state.attempt, &self.worker);
                        // A rerun with locks could not stand.
                        self.was_interrupted = true;
                        self.locks().note_copies(&state.copied);
                        self.plan_rerun(&state.attempt, true, false);
                        self.prefetch.may_batch = false;
                        return Ok(Some(Finish::Rerun));
                    }
                    conflicts += 1;
                    if aim == Aim::Guard { aim } else { last }
                }
                _ => {
                    may_succeed = refusal == Refusal::Unmet(Unmet::Retry);
                    break;
                }
            };
            let has_lost = match refusal {
                Refusal::NotEnrolled | Refusal::Unmet(Unmet::Elsewhere) => false,
                Refusal::Unmet(Unmet::Retry) => sends > 0 || !was_stocked,
                _ => true,
            };
            is_owed_rerun |= has_lost && rules::LosersRerun.kept();
            // Each further commit takes several round trips, which the wakeup's second may not have room for.
            let is_late = self.worker.0.driver.now() - began > timing::LAST_RESEND;
            if conflicts == MAX_CONFLICTS || (is_owed_rerun && is_late) {
                break;
            }
        }
        if !is_owed_rerun {
            return Ok(None);
        }
        let rerun = self.rerun_in_place();
        self.deferrals_lost = self.deferrals_lost.saturating_add(1);
        self.runs_in_place = !(may_succeed
            && rules::LosersDeferAgain.kept()
            && self.deferrals_lost <= MAX_LOSSES
            && self.locks().try_deferring_again());
        Ok(Some(rerun))
    }

    /// Until it may defer steps again, the call may owe a wakeup. So its requests are set aside only briefly, and its
    /// body reruns before its locks are asked for.
    fn become_urgent(&mut self) {
        if self.urgent.is_none() && rules::RefusedStepsAreUrgent.kept() {
            let priority = self.locks().priority;
            self.worker.session().urgent.insert(*self.urgent.insert(priority));
        }
    }

    pub(super) fn end_urgency(&mut self) {
        if let Some(priority) = self.urgent.take() {
            self.worker.session().urgent.remove(&priority);
        }
    }

    fn was_prompt(&self, began: Time) -> bool {
        self.worker.0.driver.now() - began < timing::KEEPALIVE
    }

    fn is_still_patient(&self, attempt: &Attempt, until: Time) -> bool {
        let mut operations = attempt.changes.deferred.operations();
        matches!(
            (operations.next(), operations.next()),
            (Some(Step { action: Action::Take(_), .. }), None)
        ) && self.worker.0.driver.now() + timing::KEEPALIVE < until
            && self.worker.session().may_stand()
    }

    /// The answer is only advice, so it need not wait for any host's log as a confirmation would.
    async fn is_stale(&mut self, Attempt { view, .. }: &Attempt) -> Result<bool, Error> {
        if view.is_empty() || view.has_speculative_value() {
            return Ok(!view.is_empty());
        }
        let check = |conditions| Query::Extend { conditions, at: view.start() };
        let queries = view.conditions().map(|(host, it)| (host, check(it.collect()))).collect();
        let (priority, attempt) = (self.locks().priority, self.locks().attempt);
        let answers = Box::pin(self.worker.query(priority, attempt, queries, Vec::new())).await?;
        Ok(!view.is_confirmed_by(&answers))
    }

    /// The parts of a commit that takes from the supplies in `aim`, and may stand until `until`.
    fn deferred_parts(&self, attempt: &mut Attempt, aim: Aim, until: Time) -> Parts {
        let mut parts = attempt.changes.parts(&attempt.view);
        let deferred = &attempt.changes.deferred;
        for Step { action, result, .. } in &deferred.steps {
            let write = match action {
                Action::Update(update) => Write::Update(update.clone()),
                Action::Store(to) => {
                    let number = deferred.operations().position(|it| it.result == *result);
                    let number = number.expect("a result is stored after it is made") as u8;
                    match *to {
                        Store::Cell(key) => Write::SetResult(key, number),
                        Store::Items(items, _) => Write::PutResult(items.var(), number),
                    }
                }
                Action::Take(supplies) => {
                    let take = self.take_first(supplies, aim, until);
                    // An item may hold references.
                    let host = take.sources[0].var.host;
                    parts.entry(host).or_default().registration = Some(Box::default());
                    for var in take.guard.iter().filter(|_| take.is_guard_prepared) {
                        let is_empty = ReadCondition::Within(var.head(), Bounds::exactly(0));
                        parts.entry(var.host).or_default().conditions.push(is_empty);
                    }
                    Write::TakeFirst(take.into())
                }
            };
            let writes = &mut parts.entry(write.cell().host()).or_default().writes;
            if let Write::SetResult(key, _) = write {
                writes.retain(|it| !matches!(it, Write::Set(set, _) | Write::SetResult(set, _) if *set == key));
            }
            writes.push(write);
        }
        parts
    }

    fn take_first(&self, supplies: &[Supply], aim: Aim, until: Time) -> TakeFirst {
        let (guard, supplies) = match (split(supplies), aim) {
            ((first, _), Aim::Guard) => (&[][..], first),
            (both, _) => both,
        };
        let (now, session) = (self.worker.0.driver.now(), &mut *self.worker.session());
        let source = |&supply: &Supply| Source {
            var: supply.var(),
            lease: match supply {
                Supply::Items(_) => None,
                Supply::Jobs(queue, duration) => {
                    Some(queue.terms(session.names.job_numbers(1), duration))
                }
            },
        };
        let sources = supplies.iter().map(source).collect();
        let stands = aim != Aim::Guard && now < until && session.may_stand();
        TakeFirst {
            sources,
            guard: guard.iter().map(|it| it.var()).collect(),
            is_guard_prepared: aim == Aim::Last { is_guard_prepared: true },
            patience_ms: if stands { (until - now).as_millis() as u16 } else { 0 },
        }
    }
}

impl Worker {
    /// Has the commit's record hold the variables of the results that an attempt has worked out in place. Each
    /// is held at the host of its item, which has stored those references already.
    pub(super) async fn hold_own_results(
        &self,
        attempt: &Attempt,
        parts: &mut Parts,
    ) -> Result<(), Error> {
        let mut held = BTreeMap::<VarId, BTreeSet<VarId>>::new();
        for result in attempt.results.iter().filter_map(Later::provisional) {
            for (source, var) in result.handles().filter_map(|var| Some((result.source?, var))) {
                held.entry(source).or_default().insert(var);
            }
        }
        if !held.is_empty() && rules::OwnResultsAreHeld.kept() {
            for (source, vars) in held {
                let hold = Write::Hold(source, Value::new(b"", Vec::from_iter(vars)));
                parts.entry(source.host).or_default().writes.push(hold);
            }
        }
        Ok(())
    }

    /// Copies of the results that an attempt has worked out in place, which can outlast it. No host has
    /// them, so they are kept in case its commit is left in doubt.
    pub(super) fn copy_results(&self, attempt: &Attempt) -> Vec<Later> {
        let copy = |result: Returned| {
            let vars = result.handles();
            let (holds, copy) = (vars.map(|var| self.hold(var)).collect(), Later::default());
            copy.finalise(result, holds);
            copy
        };
        attempt.results.iter().filter_map(Later::provisional).map(copy).collect()
    }

    /// Gives `later` the result of an operation that has committed. The commit's record keeps what the
    /// result refers to until it is released, and these holds are declared before that. Only a result that
    /// `is_from_host` confirms them, since any other may be what the body itself has put.
    pub(super) fn deliver(&self, later: &Later, result: Returned, is_from_host: bool) {
        let vars = || result.handles();
        let mut holds = Vec::new();
        if vars().next().is_some() {
            let anchor = self.0.driver.anchor();
            self.update(|session, _| {
                holds.extend(vars().map(|var| session.holds.deliver(var).anchored(anchor.clone())));
                match is_from_host {
                    true => session.holds.confirm(vars()),
                    false => vars().for_each(|var| session.holds.adopt_if_unconfirmed(var)),
                }
            });
        }
        later.finalise(result, holds);
    }
}
