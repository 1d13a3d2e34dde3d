//! Ending an attempt whose body has returned: committing its changes, or else confirming its reads.

use std::hint::cold_path;

use tessel_wire::calls::Phase;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{HostId, Part, Query, ReadCondition, Refusal, Timestamp, TxId, limits};

use super::{Call, Finish};
use crate::aside::{boxed, rarely};
use crate::attempt::Attempt;
use crate::locks::Locks;
use crate::pending::Pending;
use crate::session::hosts_of;
use crate::small_map::SmallMap;
use crate::view::View;
use crate::{Error, InDoubt, Resolution, rules};

/// What a commit asks of each of its hosts.
pub type Parts = SmallMap<HostId, Part>;

/// What has come of sending a commit.
pub enum Sent {
    Committed(Response),
    Refused(Refusal),
    /// The gateway has handed it back, since one of these hosts is down.
    Stuck(Vec<HostId>),
    InDoubt(InDoubt),
}

impl Call {
    pub(super) async fn commit(&mut self, attempt: &Attempt) -> Result<Finish, Error> {
        let mut parts = attempt.changes.parts(&attempt.view);
        if parts.is_empty() {
            let presumed = attempt.has_presumed();
            return if presumed {
                Ok(Finish::Rerun)
            } else {
                boxed(|| self.confirm(attempt)).await
            };
        }
        if !attempt.results.is_empty() {
            cold_path();
            Box::pin(self.worker.hold_own_results(attempt, &mut parts)).await?;
        }
        let sent = match self.send(attempt, parts).await {
            Ok(sent) => sent,
            Err(error) => return boxed(|| self.confirm_error(attempt, error)).await,
        };
        match sent {
            Sent::Committed(_) => Ok(Finish::Done),
            Sent::Refused(refusal) => Box::pin(self.refused(attempt, refusal)).await,
            Sent::Stuck(hosts) => Box::pin(self.await_hosts(hosts)).await.map(|()| Finish::Rerun),
            Sent::InDoubt(doubt) => Ok(Finish::InDoubt(doubt)),
        }
    }

    /// Sends one commit, which has these writes and relies on all that the attempt has read.
    pub(super) async fn send(
        &mut self,
        attempt: &Attempt,
        mut parts: Parts,
    ) -> Result<Sent, Error> {
        let operations = attempt.changes.deferred.operations().count();
        for &key in attempt.view.guessed().iter().filter(|_| rules::GuessesAreConditions.kept()) {
            let version = attempt.view.known(key).expect("a guess is in the view").version;
            let condition = ReadCondition::Version(key, version);
            parts.entry(key.host()).or_default().conditions.push(condition);
        }
        let enrolled_at = match self.protect_commit(attempt, &mut parts).await? {
            Ok(hosts) => hosts,
            Err(var) => return Ok(Sent::Refused(Refusal::Missing(var.head()))),
        };
        add_conditions(attempt, &mut parts);
        self.stands = operations > 0 && parts.values().any(|it| it.takes().next().is_some());
        if !attempt.results.is_empty() {
            rarely(|| self.own_results = self.worker.copy_results(attempt));
        }
        let hosts = hosts_of(parts.keys().copied());
        let id = self.draw_id(attempt, &hosts);
        let (priority, parts) = (self.locks().priority, parts.into_vec());
        let request = Request::Commit { id, priority, parts };
        self.laps.may_have_stood = self.stands && request.may_stand();
        let phase = if self.laps.may_have_stood { Phase::Parked } else { Phase::Disks };
        match self.laps.phase {
            // The body has only just ended, which saves a look at the clock.
            Phase::Reads => self.laps.phase = phase,
            _ => self.laps.enter(phase, self.worker.0.driver.now()),
        }
        let connections_lost = self.worker.session().connections_lost;
        let pending = self.worker.submit(request, enrolled_at.clone())?;
        self.worker.set_uncommitted(&attempt.changes, false);
        let response = match self.await_outcome(pending, id, &hosts).await {
            Ok(response) => response,
            Err(doubt) => return Ok(Sent::InDoubt(doubt)),
        };
        self.own_results.clear();
        self.was_interrupted = self.worker.session().connections_lost != connections_lost;
        if let Some(timestamp) = response.as_ref().ok().and_then(Response::committed_at) {
            (self.timestamp, self.locks) = (Some(timestamp), None);
            let results =
                if let Ok(Response::Returned(it)) = &response { it.results.len() } else { 0 };
            if results != operations {
                cold_path();
                // The worker has been declared gone, and the decider has dropped its record.
                let cluster = self.worker.session().cluster();
                return Ok(Sent::InDoubt(InDoubt { cluster, id, hosts: hosts.to_vec() }));
            }
            return Ok(Sent::Committed(response?));
        }
        cold_path();
        self.worker.set_uncommitted(&attempt.changes, true);
        if phase == Phase::Disks && !self.was_interrupted {
            self.laps.phase = Phase::Locks;
        }
        self.laps.enter(Phase::Locks, self.worker.0.driver.now());
        match response? {
            Response::Refused(refusal) => {
                if refusal == Refusal::NotEnrolled {
                    self.note_revoked(enrolled_at);
                }
                Ok(Sent::Refused(refusal))
            }
            Response::Stuck => Ok(Sent::Stuck(hosts.to_vec())),
            _ => unreachable!("the session passes on only a response that suits"),
        }
    }

    /// A new id, which is later than all that the attempt read and than the session's enrolment.
    #[inline(always)]
    fn draw_id(&self, attempt: &Attempt, hosts: &[HostId]) -> TxId {
        let enrolled = self.worker.session().holds.enrolments.first_enrolled_at;
        let after = attempt.view.start().max(enrolled.unwrap_or_default());
        self.worker.drive(|session, now| session.names.commit(after, hosts.iter().copied(), now))
    }

    /// Waits for a response that says for certain whether the commit was applied.
    async fn await_outcome(
        &mut self,
        pending: Pending,
        id: TxId,
        hosts: &[HostId],
    ) -> Result<Result<Response, Error>, InDoubt> {
        let pending = self.commit.insert(pending);
        let response = (&mut *pending).await;
        self.record = pending.record.take();
        if let Some(doubt) = self.commit.take().and_then(Pending::give_up) {
            cold_path();
            return Err(doubt);
        }
        if !matches!(response, Ok(Response::Refused(Refusal::PerhapsForgotten))) {
            return Ok(response);
        }
        cold_path();
        let doubt = InDoubt { cluster: self.worker.session().cluster(), id, hosts: hosts.to_vec() };
        let doubt = self.doubt.insert(Box::new(doubt));
        let resolution = Box::pin(self.worker.await_explanation(doubt)).await;
        let doubt = *self.doubt.take().expect("it was just set");
        match resolution {
            Ok(Resolution::Committed(timestamp)) => Ok(Ok(Response::Committed(timestamp))),
            Ok(Resolution::NotApplied) => Ok(Ok(Response::Refused(Refusal::Conflict))),
            Ok(Resolution::Forgotten) | Err(_) => Err(doubt),
        }
    }

    /// Waits until each of these hosts has answered a query. A rerun that began sooner might have
    /// nothing to read there, and its commit would be handed back again at once.
    async fn await_hosts(&mut self, hosts: Vec<HostId>) -> Result<(), Error> {
        let nothing = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER };
        let queries = hosts.into_iter().map(|host| (host, nothing.clone())).collect();
        let &mut Locks { priority, attempt, .. } = self.locks();
        self.worker.query(priority, attempt, queries, Vec::new()).await.map(drop)
    }

    async fn refused(&mut self, attempt: &Attempt, refusal: Refusal) -> Result<Finish, Error> {
        let error = match refusal {
            _ if attempt.has_presumed() => return Ok(Finish::Rerun),
            Refusal::Conflict | Refusal::NotEnrolled | Refusal::Unmet(_) => {
                return Ok(Finish::Rerun);
            }
            Refusal::PerhapsForgotten => unreachable!("that refusal has been explained"),
            Refusal::Malformed => {
                return Err(Error::Invalid(
                    "a host refused the commit; see `tessel status`".into(),
                ));
            }
            Refusal::Missing(key) => {
                let is_misled = { attempt.layouts }.note_missing();
                self.reads_layouts |= is_misled;
                if self.worker.is_forwarded(&attempt.forwards, key.var).await? || is_misled {
                    return Ok(Finish::Rerun);
                }
                Error::NotFound(key)
            }
            Refusal::WrongKind(key) => Error::WrongKind(key),
            Refusal::Overflow(key) => Error::Overflow(key),
            Refusal::Full(_) if !self.is_frugal && attempt.has_removed_entries() => {
                self.is_frugal = true;
                return Ok(Finish::Rerun);
            }
            Refusal::Full(shortage) => Error::Full(shortage),
        };
        // The body may have made the bad write only because what it read was stale.
        match self.confirm_conditions(attempt, true).await? {
            Finish::Done => Err(error),
            rerun => Ok(rerun),
        }
    }

    /// Ends an attempt that writes nothing, once its hosts have confirmed what it read.
    pub(super) async fn confirm(&mut self, attempt: &Attempt) -> Result<Finish, Error> {
        self.protect_reads(attempt).await?;
        // A single answer came from a single state. So only that state's durability needs
        // confirming, unless a reference in it may have been reclaimed while the answer was in
        // flight.
        let has_refs = attempt.is_holding() && rules::RefsAreConfirmed.kept();
        let view = &attempt.view;
        if view.is_one_answer() && !attempt.is_holding() && view.came_confirmed() {
            return Ok(Finish::Done);
        }
        self.confirm_conditions(attempt, has_refs).await
    }

    /// Fails with `error` once the state that may have caused it is confirmed. Otherwise the body must run again.
    pub(super) async fn confirm_error(
        &mut self,
        attempt: &Attempt,
        error: Error,
    ) -> Result<Finish, Error> {
        let may_come_of_reads = attempt.view.hosts().next().is_some()
            && !matches!(error, Error::Timeout | Error::Closed | Error::Unreachable(_));
        // An attempt that has left something unchecked runs again anyway.
        if !may_come_of_reads || !self.unchecked.is_empty() || !rules::FailuresAreConfirmed.kept() {
            return Err(error);
        }
        // A host confirms no reference to a connection that it has not enrolled.
        self.protect_reads(attempt).await?;
        match self.confirm_conditions(attempt, false).await? {
            Finish::Done => Err(error),
            rerun => Ok(rerun),
        }
    }

    async fn confirm_conditions(
        &mut self,
        attempt: &Attempt,
        all_must_stand: bool,
    ) -> Result<Finish, Error> {
        let (view, sources) = (&attempt.view, Vec::from_iter(attempt.sources().keys().copied()));
        if view.has_speculative_value() {
            return Ok(Finish::Rerun);
        }
        let confirm = |(host, conditions)| (host, Query::Confirm { conditions, at: view.start() });
        // No request could hold such an attempt's conditions. It fails, once what it saw is known to be durable.
        let is_too_wide = view.condition_count() > limits::KEYS;
        let queries = if all_must_stand {
            view.conditions().map(|(host, all)| confirm((host, all.collect()))).collect()
        } else if view.is_one_answer() || is_too_wide || !rules::EarlierAnswersAreConfirmed.kept() {
            view.hosts().map(|host| confirm((host, Vec::new()))).collect()
        } else {
            view.confirmations().collect()
        };
        let &mut Locks { priority, attempt, .. } = self.locks();
        let answers = self.worker.query(priority, attempt, queries, sources).await?;
        Ok(if view.is_confirmed_by(&answers) { Finish::Done } else { Finish::Rerun })
    }
}

#[inline(never)]
fn add_read_conditions(view: &View, parts: &mut Parts) {
    for (host, conditions) in view.conditions() {
        let conditions = conditions.map(|condition| view.weaken(condition));
        parts.entry(host).or_default().conditions.extend(conditions);
    }
}

/// Gives each host the conditions that the attempt relies on there.
#[inline(always)]
fn add_conditions(attempt: &Attempt, parts: &mut Parts) {
    if attempt.view.hosts().next().is_some() {
        add_read_conditions(&attempt.view, parts);
    }
    if attempt.trees.is_some() {
        attempt.name_epochs(parts);
    }
    for &room in &attempt.job_use.rooms {
        cold_path();
        parts.entry(room.key().host()).or_default().conditions.push(room);
    }
    for (&key, &bounds) in &attempt.presumed {
        parts.entry(key.host()).or_default().conditions.push(ReadCondition::Within(key, bounds));
    }
    for (&cell, expected) in &attempt.presumed_records {
        cold_path();
        let writes = &mut parts.entry(cell.host()).or_default().writes;
        // Deferred steps come last in a part.
        let at = writes.partition_point(|write| !write.is_step());
        writes.insert(at, tessel_wire::Write::Expect(cell, expected.clone().into()));
    }
}
