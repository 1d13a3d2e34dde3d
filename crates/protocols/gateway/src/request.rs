//! A worker's request, from its arrival to its answer, as one state machine.
//!
//! ```text
//! arrives ─┬─► Queued ──► Query ────────────────────────► answered
//!          │     │   └──► Commit ◄──► Held ─────────────► answered
//!          │     └──────► Resolve ──────────────────────► answered
//!          └─► Park ────► Waking ───────────────────────► answered
//! ```
//!
//! A request that need not wait for its turn passes over `Queued`, and a park with nothing to
//! prefetch passes over `Waking`. A request in any state can be cancelled.
//!
//! - Every transition is in this file, and every request ends in [`Gateway::close`].
//! - A transition only tells the gateway's parts what to do. What follows from that comes back
//!   later, as [events](crate::events).
//! - A request is handed back to its worker only while it has had no effect.

use tessel_base::{Clock, Time};
use tessel_wire::worker::{Park, Receipt, Request, Response};
use tessel_wire::{Answer, Block, HostId, Priority, Query, Refusal, TxId};

use crate::coordinator::Commit;
use crate::ids::Caller;
use crate::parking::{Ending, Rerun};
use crate::reads::Gathered;
use crate::scheduler::{LARGE_BYTES, Occasion, Submitted};
use crate::sessions::Open;
use crate::{Gateway, combiner, rules};

/// Arriving, and waiting for a turn.
impl Gateway {
    /// Acts on a request of `bytes` that has passed the checks.
    pub(crate) fn begin(&mut self, caller: Caller, request: Request, bytes: usize, now: Time) {
        let conn = caller.conn;
        let Self { sessions, transport, .. } = self;
        if let Request::Query { queries, .. } = &request {
            for (host, query) in queries {
                if let Query::Enrol(enrolment) = query {
                    sessions.holds.note_enrolment(conn, *host, enrolment);
                }
            }
        }
        match request {
            // A request sends nothing now if its commit has a round, or if the map has none of its hosts.
            Request::Resolve { id, hosts }
                if self.coordinator.has_round(id)
                    || !hosts.iter().any(|host| transport.map.hosts.contains_key(host))
                    || !rules::ResolvesAwaitAdmission.kept() =>
            {
                self.scheduler.admission.on_resolve(caller, &hosts, now);
                self.resolve(caller, id, hosts, now);
            }
            // Consumers work off a backlog, and a claim that stands causes no load.
            Request::Commit { id, priority, parts }
                if bytes < LARGE_BYTES && parts.iter().any(|(_, part)| part.claim().is_some()) =>
            {
                self.commit(Commit { caller, id, call: priority, parts }, now)
            }
            request
            @ (Request::Query { .. } | Request::Commit { .. } | Request::Resolve { .. }) => {
                self.submit(caller, request, bytes, now)
            }
            Request::Park(park) => self.park(caller, park, now),
            Request::Cancel => {
                if let Some(earlier) = sessions.caller(conn, caller.id) {
                    self.cancel(earlier, now);
                }
            }
            Request::Leave(priority) => self.end_call(priority, &[], Ending::Left, now),
            Request::Return(priority, key) => self.scheduler.unlock(priority, key, transport),
            Request::Release(Receipt { id, hosts, timestamp, .. }) => {
                self.coordinator.release(id, hosts, timestamp, transport, now)
            }
            Request::Ping => self.respond(conn, caller.id, Response::Pong, now),
            Request::Map => self.respond(conn, caller.id, Response::Map(self.map().clone()), now),
            Request::Holds { taken, dropped } => {
                sessions.change_holds(conn, taken.into_iter().map(Block::of), dropped, transport)
            }
            Request::HoldsInBlocks(taken) => {
                sessions.change_holds(conn, taken, Vec::new(), transport)
            }
            Request::Identify(secret) => sessions.identify(conn, secret.session()),
            Request::Attach(holder) => sessions.holds.attach(conn, holder),
            Request::Enrol(host, adopted, sponsors) => {
                sessions.holds.enrol_later(conn, host, adopted, sponsors)
            }
            Request::Goodbye => sessions.holds.goodbye(conn),
            Request::Report(report) => self.calls.on_report(conn, report, now),
            Request::Writers(keys) => {
                let writers = Response::Writers(self.calls.writers(&keys, now));
                self.respond(conn, caller.id, writers, now)
            }
            Request::Alive
            | Request::Calls
            | Request::Received(_)
            | Request::Status
            | Request::Headroom
            | Request::Unheard(_)
            | Request::Awaited
            | Request::Load
            | Request::Packets
            | Request::Slowness
            | Request::Laggards
            | Request::NewHost(_)
            | Request::Backup(..)
            | Request::Snapshot(..)
            | Request::Override { .. }
            | Request::OverrideSeed(_)
            | Request::Stopped(_)
            | Request::Found(_)
            | Request::Why(_)
            | Request::Residences(_)
            | Request::Condemn(_)
            | Request::CondemnSessions(_) => {}
        }
    }

    fn submit(&mut self, caller: Caller, request: Request, bytes: usize, now: Time) {
        if let Request::Commit { priority, parts, .. } = &request {
            self.bounds.on_commit((caller, *priority), parts, &mut self.transport, now);
        }
        match self.scheduler.submit(caller, request, bytes, &mut self.transport, now) {
            Submitted::Start(request) => self.start(caller, request, now),
            Submitted::Queued => self.sessions.open(caller, Open::Queued { since: now }),
            Submitted::Resting(priority) => {
                self.revoke_locks(priority);
                self.sessions.open(caller, Open::Queued { since: now });
            }
        }
    }

    /// Starts a request that has waited for its turn.
    pub(crate) fn resume(&mut self, caller: Caller, request: Request, now: Time) {
        match self.sessions.get(caller) {
            Some(Open::Queued { .. } | Open::Held { .. }) => self.start(caller, request, now),
            _ => self.disown(caller, now),
        }
    }

    fn start(&mut self, caller: Caller, request: Request, now: Time) {
        let open = self.sessions.get(caller);
        if let Some(Open::Queued { since }) = open {
            let is_commit = matches!(request, Request::Commit { .. });
            self.calls.on_admitted(caller.conn, is_commit, now - since);
        }
        match (open, request) {
            // The coordinator has kept the commit's parts.
            (Some(Open::Held { priority, id, since }), _) => {
                self.sessions.open(caller, Open::Commit { priority, id, since });
                self.coordinator.try_prepare(id, &mut self.transport, now);
            }
            (_, Request::Query { priority, attempt, queries }) => {
                self.query(caller, (priority, attempt), queries, now)
            }
            (_, Request::Commit { id, priority, parts }) => {
                self.commit(Commit { caller, id, call: priority, parts }, now)
            }
            (_, Request::Resolve { id, hosts }) => self.resolve(caller, id, hosts, now),
            _ => unreachable!("only requests for hosts are scheduled"),
        }
    }
}

/// Queries.
impl Gateway {
    fn query(
        &mut self,
        caller: Caller,
        (priority, attempt): (Priority, u32),
        queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let Self { sessions, transport, scheduler, combiner, .. } = self;
        // If this worker's clock is ahead, every call that starts later would otherwise be older.
        transport.clock.observe(priority.drawn, now);
        sessions.open(caller, Open::Query { priority, since: now });
        scheduler.on_query(caller.conn, (priority, attempt), &queries, transport, now);
        combiner.abandon(priority);
        if combiner::is_batchable(&queries) && scheduler.may_batch(priority) {
            let at_hosts = scheduler.priority(priority, Occasion::Read, &mut transport.clock, now);
            combiner.offer(caller, priority, at_hosts, queries.clone());
        }
        self.scatter(caller, priority, queries, now);
    }

    fn scatter(
        &mut self,
        to: Caller,
        priority: Priority,
        mut queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let Self { transport, reads, scheduler, coordinator, .. } = self;
        coordinator.queues.adapt_locks(&mut queries);
        let at_hosts = |clock: &mut Clock| scheduler.priority(priority, Occasion::Read, clock, now);
        if let Some(gathered) = reads.scatter(to, priority, queries, at_hosts, transport, now) {
            self.on_gathered(gathered, now);
        }
    }

    /// Every host has answered a query or a prefetch. A batch may start in its place.
    pub(crate) fn on_gathered(&mut self, gathered: Gathered, now: Time) {
        let Gathered { caller, priority, answers, is_confirmed } = gathered;
        if let Some(queries) = self.combiner.on_granted(caller, &mut self.transport, now) {
            return self.scatter(caller, priority, queries, now);
        }
        self.deliver(caller, Ok(answers), now);
        if is_confirmed {
            self.end_rerun(priority, Ending::Finished, now);
        }
    }

    /// Answers a query or a prefetch with its hosts' answers, or the host that is unreachable.
    pub(crate) fn deliver(
        &mut self,
        caller: Caller,
        answers: Result<Vec<Answer>, HostId>,
        now: Time,
    ) {
        let response = match self.sessions.get(caller) {
            Some(Open::Waking { reason, .. }) => {
                Response::Rerun(reason, answers.unwrap_or_default())
            }
            _ => answers.map_or_else(Response::Unreachable, Response::Answers),
        };
        self.answer(caller, response, now);
    }
}

/// Commits.
impl Gateway {
    fn commit(&mut self, commit: Commit, now: Time) {
        let Self { sessions, transport, coordinator, scheduler, combiner, parking, .. } = self;
        let Commit { caller, id, call: priority, ref parts } = commit;
        sessions.open(caller, Open::Commit { priority, id, since: now });
        scheduler.on_commit(priority, parts, transport, now);
        parking.on_commit(priority, parts);
        if coordinator.has_round(id) {
            // The commit was delayed, and its worker has already resolved it on another connection.
            combiner.abandon(priority);
            let hosts = parts.iter().map(|(host, _)| *host).collect();
            coordinator.resolve(Some(caller), id, hosts, transport, now);
        } else if !parts.iter().any(|(_, part)| part.has_operations()) && combiner.try_add(&commit)
        {
            coordinator.add_member(&commit, now);
        } else if parts.len() > 1
            && !scheduler.may_have_locks(priority)
            && self.reads.rivals.doom(parts)
        {
            self.answer(caller, Response::Refused(Refusal::Conflict), now);
        } else {
            let at_hosts =
                scheduler.priority(priority, Occasion::Commit, &mut transport.clock, now);
            coordinator.commit(commit, at_hosts, transport, now);
        }
    }

    /// Has an unsent commit wait for another turn, since one of its `hosts` is `lost`.
    pub(crate) fn hold(&mut self, caller: Caller, hosts: &[HostId], lost: HostId, now: Time) {
        let Some(Open::Commit { priority, id, since }) = self.sessions.get(caller) else { return };
        self.sessions.open(caller, Open::Held { priority, id, since });
        self.revoke_locks(priority);
        self.scheduler.admission.wait_again(caller, id, priority, hosts, lost, now);
    }

    fn resolve(&mut self, caller: Caller, id: TxId, hosts: Vec<HostId>, now: Time) {
        self.sessions.open(caller, Open::Resolve(id, now));
        self.coordinator.resolve(Some(caller), id, hosts, &mut self.transport, now);
    }
}

/// Parks.
impl Gateway {
    fn park(&mut self, caller: Caller, mut park: Park, now: Time) {
        // A prefetch passes no admission, and all of them may be made at once. That is safe only if
        // each answer takes about as much memory as its ask, which is not so for a page of cells.
        let mut asks = park.prefetch.iter().flat_map(|(_, query)| query.asks());
        if asks.any(|ask| ask.want.is_page()) {
            park.prefetch = Vec::new();
        }
        self.end_call(park.priority, &[], Ending::Parked(&park.reads), now);
        let id = self.parking.park(caller, park, now);
        self.sessions.open(caller, Open::Park(id));
    }

    pub(crate) fn wake(&mut self, Rerun { caller, priority, prefetch, reason }: Rerun, now: Time) {
        if !matches!(self.sessions.get(caller), Some(Open::Park(_))) {
            return self.disown(caller, now);
        }
        // A reader leaves its wave at once, so no other call's wakeup waits for its body.
        if self.role(caller.conn) == tessel_wire::Role::Reader {
            self.end_rerun(priority, Ending::Left, now);
        }
        if prefetch.is_empty() {
            return self.answer(caller, Response::Rerun(reason, Vec::new()), now);
        }
        self.sessions.open(caller, Open::Waking { priority, reason });
        self.scheduler.on_prefetch(caller.conn, priority, &prefetch, &mut self.transport, now);
        self.scatter(caller, priority, prefetch, now);
    }

    /// Wakes a call without its prefetch, which has taken too long.
    pub(crate) fn wake_empty_handed(&mut self, caller: Caller, now: Time) {
        if let Some(Open::Waking { reason, .. }) = self.sessions.get(caller) {
            self.answer_early(caller, Response::Rerun(reason, Vec::new()), now);
        }
    }
}

/// Ending.
impl Gateway {
    /// Sends a request's response, unless the request has been answered or cancelled already.
    pub(crate) fn answer(&mut self, caller: Caller, response: Response, now: Time) {
        if self.close(caller, now).is_some() {
            self.sessions.respond(caller.conn, caller.id, response, &self.transport, now);
        }
    }

    /// Answers a query or a prefetch without waiting for its hosts.
    pub(crate) fn answer_early(&mut self, caller: Caller, response: Response, now: Time) {
        self.reads.cancel(caller, &mut self.transport);
        self.answer(caller, response, now);
    }

    /// Answers a request that is stuck. `response` is given only if the request has had no effect.
    pub(crate) fn hand_back(&mut self, caller: Caller, response: Response, now: Time) {
        match self.sessions.get(caller) {
            Some(Open::Query { priority, .. }) => {
                self.answer_early(caller, response, now);
                self.revoke_locks(priority);
            }
            Some(Open::Commit { priority, id, .. } | Open::Held { priority, id, .. }) => {
                if self.coordinator.hand_back(id, response, &mut self.transport, now) {
                    self.revoke_locks(priority);
                } else {
                    // The commit goes on, and its worker asks for the outcome instead.
                    let is_kept = rules::OnlyUnsentAreHandedBack.kept();
                    let response = if is_kept { Response::Again } else { Response::Stuck };
                    self.cancel(caller, now);
                    self.respond(caller.conn, caller.id, response, now);
                }
            }
            Some(Open::Resolve(..)) => {
                self.cancel(caller, now);
                self.respond(caller.conn, caller.id, Response::Stuck, now);
            }
            _ => self.answer(caller, response, now),
        }
    }

    pub(crate) fn cancel(&mut self, caller: Caller, now: Time) {
        match self.close(caller, now) {
            Some(Open::Query { .. } | Open::Waking { .. }) => {
                self.reads.cancel(caller, &mut self.transport)
            }
            Some(Open::Commit { id, .. } | Open::Held { id, .. } | Open::Resolve(id, _)) => {
                self.coordinator.cancel(caller, id, &mut self.transport, now);
            }
            Some(Open::Park(id)) => self.parking.cancel(id),
            Some(Open::Queued { .. }) => self.scheduler.withdraw(caller),
            None => {}
        }
    }

    /// Ends the connection of a request that some part has in another state than [`Open`] has. That is the
    /// gateway's own mistake, and it must cost no other worker anything. This one gets no more answers, so it reconnects.
    #[cold]
    fn disown(&mut self, caller: Caller, now: Time) {
        let state = self.sessions.get(caller);
        // The simulator and the tests of real nodes must notice it.
        if cfg!(debug_assertions) && !cfg!(test) {
            panic!("{caller:?} was not expected to be {state:?}");
        }
        tracing::error!(?caller, ?state, "ending a connection whose request is in the wrong state");
        self.scheduler.admission.on_closed(caller, now);
        self.handle_left(caller.conn, now);
    }

    /// Ends a request, if it is open. Every request ends here, whether answered or cancelled.
    fn close(&mut self, caller: Caller, now: Time) -> Option<Open> {
        let open = self.sessions.close(caller)?;
        self.scheduler.admission.on_closed(caller, now);
        self.bounds.on_closed(caller, &mut self.transport);
        match open {
            Open::Query { priority, since }
            | Open::Commit { priority, since, .. }
            | Open::Held { priority, since, .. } => {
                self.scheduler.on_answer(priority, since, &self.transport.clock, now);
                self.combiner.withdraw(caller);
            }
            Open::Waking { priority, .. } => self.scheduler.on_prefetched(priority, now),
            Open::Queued { .. } | Open::Resolve(..) | Open::Park(_) => {}
        }
        Some(open)
    }
}

/// A call outlasts its requests, and keeps its locks between them.
impl Gateway {
    /// Ends a call in every part. The hosts in `released` have released its locks themselves.
    pub(crate) fn end_call(
        &mut self,
        priority: Priority,
        released: &[HostId],
        ending: Ending,
        now: Time,
    ) {
        self.end_locks(priority, released);
        self.end_rerun(priority, ending, now);
    }

    pub(crate) fn end_locks(&mut self, priority: Priority, released: &[HostId]) {
        self.combiner.abandon(priority);
        self.scheduler.end(priority, released, &mut self.transport);
    }

    /// Takes away the locks of a call that has not ended.
    pub(crate) fn revoke_locks(&mut self, priority: Priority) {
        self.combiner.abandon(priority);
        self.scheduler.revoke(priority, &mut self.transport);
    }

    /// If the call had been woken, it leaves its wave, and more parks may be woken after it.
    pub(crate) fn end_rerun(&mut self, priority: Priority, ending: Ending, now: Time) {
        if self.parking.on_call_ended(priority, ending, now) {
            self.reads.leave_wave(priority);
        }
    }
}
