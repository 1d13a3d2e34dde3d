//! The gateway's scheduler: it decides when a call's requests start, what priority the hosts give
//! the call, and how long the call keeps its locks. This is policy: no safety rule rests on it.
//!
//! A **call** is one transaction of a worker, through all its attempts. The worker identifies it by
//! the priority that it claims for it. Hosts settle conflicts over locks by wound-wait: the call
//! with the older [priority] wins.
//!
//! A call has a [`Call`] record from the first lock that it asks for. A first attempt takes no
//! locks, so an uncontended transaction never has one.

mod admission;
mod call;
mod leases;
mod priority;
mod respite;

use rustc_hash::FxHashMap;
use tessel_base::{Clock, ConnId, Time};
use tessel_wire::worker::Request;
use tessel_wire::{HostId, Key, Part, Priority, Query, host};

use self::admission::Admission;
pub use self::admission::LARGE_BYTES;
#[cfg(feature = "sabotage")]
pub use self::admission::with_stuck_limit;
use self::call::Call;
pub use self::leases::Eviction;
pub use self::priority::Occasion;
use self::priority::Priorities;
use self::respite::Respites;
use super::activity::CallSummary;
use super::ids::Caller;
use super::transport::Transport;

/// What becomes of a query, a commit or a request to resolve one.
#[derive(Debug)]
pub enum Submitted {
    /// The request may start now.
    Start(Request),
    /// The request waits for admission.
    Queued,
    /// The request waits for a [respite] to end, or for a lost host. Its call's locks must be revoked
    /// meanwhile.
    Resting(Priority),
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Scheduler {
    /// The calls that may hold locks.
    calls: FxHashMap<Priority, Call>,
    /// The calls whose locks were revoked. A record moves back to `calls` with its next lock.
    revoked: FxHashMap<Priority, Call>,
    /// Maps the priority that the hosts know to the priority that the call claims, for each call in
    /// `calls`.
    claims: FxHashMap<Priority, Priority>,
    priorities: Priorities,
    swept_at: Time,
    pub admission: Admission,
    respites: Respites,
}

impl Scheduler {
    /// Decides when a request of `bytes` may start.
    pub fn submit(
        &mut self,
        caller: Caller,
        request: Request,
        bytes: usize,
        transport: &mut Transport,
        now: Time,
    ) -> Submitted {
        match self.respite_for(&request, now) {
            Some((priority, until)) => {
                self.respites.add(until, caller, request);
                Submitted::Resting(priority)
            }
            None => {
                let has_locks = match &request {
                    Request::Query { priority, .. } | Request::Commit { priority, .. } => {
                        self.calls.contains_key(priority)
                    }
                    _ => false,
                };
                // A request may wait although its call has locks, but it keeps none through an outage.
                let waiting = match &request {
                    Request::Commit { priority, parts, .. }
                        if has_locks && parts.iter().any(|it| transport.is_lost(it.0, now)) =>
                    {
                        Submitted::Resting(*priority)
                    }
                    Request::Query { priority, .. } if has_locks => Submitted::Resting(*priority),
                    _ => Submitted::Queued,
                };
                let admitted =
                    self.admission.submit(caller, request, bytes, has_locks, transport, now);
                admitted.map_or(waiting, Submitted::Start)
            }
        }
    }

    /// Drops a request that has not started.
    pub fn withdraw(&mut self, caller: Caller) {
        self.respites.withdraw(caller);
    }

    /// The priority that the hosts are to give a request of the call that claims `claimed`.
    pub fn priority(
        &mut self,
        claimed: Priority,
        occasion: Occasion,
        clock: &mut Clock,
        now: Time,
    ) -> Priority {
        match self.calls.get(&claimed) {
            Some(call) => call.priority,
            None => self.priorities.assign(claimed, occasion, clock, now),
        }
    }

    /// Records that a call's queries are about to be sent, and which locks they ask for.
    pub fn on_query(
        &mut self,
        conn: ConnId,
        (claimed, attempt): (Priority, u32),
        queries: &[(HostId, Query)],
        transport: &mut Transport,
        now: Time,
    ) {
        for (host, query) in queries {
            let mut locking = query.asks().iter().filter(|ask| ask.wants_lock()).peekable();
            if locking.peek().is_some() {
                let call = self.activate(conn, (claimed, attempt), &mut transport.clock, now);
                locking.for_each(|ask| call.ask_for_lock(*host, ask.key));
            }
        }
        let Some(call) = self.calls.get_mut(&claimed) else { return };
        call.conn = conn;
        call.begin_attempt(attempt, now);
        let hosts = queries.iter().map(|&(host, _)| host);
        call.send(hosts.clone());
        leases::yield_if_lost(call, hosts, transport, now);
    }

    /// Like [`Self::on_query`], for the reads that are prefetched for a call that has been woken.
    pub fn on_prefetch(
        &mut self,
        conn: ConnId,
        claimed: Priority,
        queries: &[(HostId, Query)],
        transport: &mut Transport,
        now: Time,
    ) {
        self.on_query(conn, (claimed, 1), queries, transport, now);
        if let Some(call) = self.calls.get_mut(&claimed) {
            let clock = &mut transport.clock;
            self.claims.remove(&call.priority);
            call.priority = self.priorities.assign(claimed, Occasion::Wake, clock, now);
            self.claims.insert(call.priority, claimed);
            call.locks.is_age_capped = false;
        }
    }

    /// Records that a call's commit is about to be sent. Locks that only its earlier attempts needed,
    /// at other hosts, are released now rather than after the commit.
    pub fn on_commit(
        &mut self,
        claimed: Priority,
        parts: &[(HostId, Part)],
        transport: &mut Transport,
        now: Time,
    ) {
        let Some(call) = self.calls.get_mut(&claimed) else { return };
        let hosts = parts.iter().map(|&(host, _)| host);
        for unused in
            call.locks.hosts.extract_if(.., |&mut it| !hosts.clone().any(|host| host == it))
        {
            transport.tell(unused, host::Request::Leave(call.priority));
        }
        call.send(hosts.clone());
        leases::yield_if_lost(call, hosts, transport, now);
    }

    /// Records that a query or a commit, which started at `since`, was answered or cancelled.
    pub fn on_answer(&mut self, claimed: Priority, since: Time, clock: &Clock, now: Time) {
        match self.calls.get_mut(&claimed) {
            Some(call) => call.receive(now),
            None => self.priorities.observe_age(claimed, since, clock.read(now), now),
        }
    }

    /// Records that a prefetch was answered or cancelled.
    pub fn on_prefetched(&mut self, claimed: Priority, now: Time) {
        if let Some(call) = self.calls.get_mut(&claimed) {
            call.receive(now);
        }
    }

    pub fn on_joined(&mut self, conn: ConnId, now: Time) {
        self.priorities.joined_at.insert(conn, now);
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.priorities.joined_at.remove(&conn);
        self.admission.on_left(conn);
    }

    /// Records a restart or a failover, after which workers move here with calls of any age.
    pub fn on_failover(&mut self, now: Time) {
        self.priorities.on_failover(now);
    }

    pub fn may_have_locks(&self, claimed: Priority) -> bool {
        self.calls.contains_key(&claimed)
    }

    /// Whether a call may still be combined with others into a batch.
    pub fn may_batch(&self, claimed: Priority) -> bool {
        self.calls.get(&claimed).is_none_or(|call| !call.is_too_slow_to_batch)
    }

    /// Called when a batch has had to commit without this call. Later batches would have to as
    /// well.
    pub fn exclude_from_batches(&mut self, claimed: Priority) {
        if let Some(call) = self.calls.get_mut(&claimed) {
            call.is_too_slow_to_batch = true;
        }
    }

    /// Releases one of a call's locks.
    pub fn unlock(&mut self, claimed: Priority, key: Key, transport: &mut Transport) {
        if let Some(call) = self.calls.get(&claimed) {
            transport.tell(key.host(), host::Request::Return(call.priority, key));
        }
    }

    /// Releases all of a call's locks. The call keeps its priority and its lease terms.
    pub fn revoke(&mut self, claimed: Priority, transport: &mut Transport) {
        if let Some(call) = self.release_locks(claimed, &[], transport) {
            self.revoked.insert(claimed, call);
        }
    }

    /// Forgets a call, and releases its locks on every host that has not `released` them itself.
    pub fn end(&mut self, claimed: Priority, released: &[HostId], transport: &mut Transport) {
        self.release_locks(claimed, released, transport);
        self.revoked.remove(&claimed);
    }

    /// The calls of one connection that have a record.
    pub fn calls_of(&self, conn: ConnId) -> Vec<Priority> {
        let calls = self.calls.iter().chain(&self.revoked);
        calls.filter(|(_, call)| call.conn == conn).map(|(&claimed, _)| claimed).collect()
    }

    /// The calls that may hold locks.
    pub fn summaries(&self) -> impl Iterator<Item = CallSummary<'_>> {
        self.calls.iter().map(|(&claimed, call)| call.summary(claimed))
    }

    pub fn next_timer(&self) -> Time {
        self.next_sweep().min(self.admission.next_timer()).min(self.respites.next_timer())
    }

    /// The record of a call that is asking for a lock.
    fn activate(
        &mut self,
        conn: ConnId,
        (claimed, attempt): (Priority, u32),
        clock: &mut Clock,
        now: Time,
    ) -> &mut Call {
        self.calls.entry(claimed).or_insert_with(|| {
            let call = self.revoked.remove(&claimed).map(|call| call.resume(conn, now));
            let call = call.unwrap_or_else(|| {
                let priority = self.priorities.assign(claimed, Occasion::Lock(conn), clock, now);
                self.priorities.forget(claimed);
                let mut call = Call::new(conn, priority, attempt, now);
                call.locks.is_age_capped = priority != claimed;
                call
            });
            self.claims.insert(call.priority, claimed);
            call
        })
    }

    fn release_locks(
        &mut self,
        claimed: Priority,
        released: &[HostId],
        transport: &mut Transport,
    ) -> Option<Call> {
        let call = self.calls.remove(&claimed)?;
        self.claims.remove(&call.priority);
        for &host in call.locks.hosts.iter().filter(|host| !released.contains(host)) {
            transport.tell(host, host::Request::Leave(call.priority));
        }
        Some(call)
    }
}

#[test]
fn a_priority_that_has_left_cannot_go_first_again() {
    use std::time::Duration;

    use tessel_wire::worker::FromWorker;
    use tessel_wire::{Ask, ClusterMap, Lock, NodeId, RequestId, Role, Timestamp, VarId, Want};

    use crate::Gateway;

    let (host, conn, priority) = (HostId(1), ConnId(1), Priority::default());
    let map = ClusterMap { hosts: [(host, vec![NodeId(1)])].into(), ..ClusterMap::default() };
    let mut gateway = Gateway::new(NodeId(2), map.into(), 0);
    gateway.handle_joined(conn, Role::Worker, Time(0));
    let query = |lock| {
        let asks = vec![Ask { key: VarId::root(host).head(), want: Want::Exact, lock }];
        let queries = vec![(host, Query::Read { asks, at: Timestamp::NEVER })];
        Request::Query { priority, attempt: 1, queries }
    };
    let mut goes_first_after = |request, now| {
        gateway.handle_worker(conn, FromWorker { id: RequestId(1), request }, now);
        gateway.scheduler.priority(priority, Occasion::Read, &mut gateway.transport.clock, now)
            == priority
    };
    assert!(goes_first_after(query(Lock::None), Time(0)));
    let later = Time(0) + Duration::from_secs(1);
    for request in [Request::Cancel, query(Lock::Exclusive), Request::Cancel] {
        assert!(goes_first_after(request, later));
    }
    for request in
        [Request::Leave(priority), query(Lock::None), Request::Cancel, query(Lock::Exclusive)]
    {
        assert!(!goes_first_after(request, later));
    }
}
