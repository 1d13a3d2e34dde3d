//! The workers' connections: their open requests, the responses to them, and the references that
//! each worker holds.
//!
//! - No request is acted on before it has passed the [checks](check).
//! - A request is answered at most once, and not after it is cancelled or its connection ends.
//! - The gateway [numbers](Caller) requests itself, so a worker that uses an id again reaches nothing of the
//!   request that had it before.

mod check;
mod clock_limiter;
#[cfg(test)]
mod endings;
mod holds;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::cache::prefetch_any;
use tessel_base::{ConnId, Time};
use tessel_placement as placement;
use tessel_wire::demand;
use tessel_wire::worker::{FromWorker, Reason, Request, Response, ToWorker, Welcome};
use tessel_wire::{ClusterMap, HostId, NodeId, Priority, RequestId, Role, SessionId, TxId};

use self::clock_limiter::ClockLimiter;
use super::ids::{Caller, ConnParks, ParkId};
use super::transport::Transport;
use crate::holds::Holds;
use crate::timing;

/// The [state](crate::request) of a request that has not been answered yet.
#[derive(Clone, Copy, Debug)]
pub enum Open {
    /// A request that the scheduler has not started yet.
    Queued {
        since: Time,
    },
    Query {
        priority: Priority,
        since: Time,
    },
    Commit {
        priority: Priority,
        id: TxId,
        since: Time,
    },
    /// A commit that is unsent because a participant is lost, and that waits for another turn.
    Held {
        priority: Priority,
        id: TxId,
        since: Time,
    },
    Resolve(TxId, Time),
    Park(ParkId),
    /// A park that has been woken, and is waiting for the reads that are prefetched for its rerun.
    Waking {
        priority: Priority,
        reason: Reason,
    },
}

/// A worker's connection.
#[derive(Clone, Debug, Default)]
struct Conn {
    role: Role,
    /// The session whose secret the worker has shown.
    session: Option<SessionId>,
    last_heard: Time,
    /// The state of each open request, with its [`Caller::serial`]. The parks are kept apart until they are woken,
    /// since there may be a million.
    open: FxHashMap<RequestId, (u64, Open)>,
    parks: ConnParks,
    last_serial: u64,
    /// How many of the `open` requests are parks that have been woken.
    waking: usize,
    /// The open requests to resolve a commit that came before the map had all of its hosts.
    early_resolves: FxHashSet<RequestId>,
    /// The last request that was told to come again, and when that was, until it is taken in.
    put_off: Option<(RequestId, Time)>,
    /// How many queries have been answered, and commits made.
    served: u64,
    /// The size in bytes of each open request that is over [`demand::SMALL_BYTES`], and their sum.
    large: FxHashMap<RequestId, usize>,
    large_bytes: usize,
}

impl Conn {
    fn get(&self, id: RequestId) -> Option<(u64, Open)> {
        let park = || self.parks.get(&id).map(|&(serial, park)| (serial, Open::Park(park)));
        self.open.get(&id).copied().or_else(park)
    }

    fn remove(&mut self, caller: Caller) -> Option<Open> {
        if let Entry::Occupied(entry) = self.open.entry(caller.id) {
            return (entry.get().0 == caller.serial).then(|| entry.remove().1);
        }
        self.parks.get(&caller.id).filter(|(serial, _)| *serial == caller.serial)?;
        self.parks.remove(&caller.id).map(|(_, park)| Open::Park(park))
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Sessions {
    conns: FxHashMap<ConnId, Conn>,
    /// The role of each connection that the gateway has ended, until the driver has closed it.
    ended: FxHashMap<ConnId, Role>,
    responses: Vec<(ConnId, ToWorker)>,
    clock_limiter: ClockLimiter,
    /// How many [`Conn::early_resolves`] all the connections have.
    early_resolves: usize,
    pub holds: Holds,
    /// The hosts on which some worker has held a variable.
    held_hosts: FxHashSet<HostId>,
    /// The home nodes of the hosts that were added to `held_hosts` since the driver was last told.
    expected: Vec<NodeId>,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.conns.len()
    }

    /// Registers a new connection, and sends its worker a welcome.
    pub fn join(&mut self, conn: ConnId, role: Role, transport: &Transport, now: Time) {
        self.conns.insert(conn, Conn { role, last_heard: now, ..Conn::default() });
        let (node, map) = (transport.node, &transport.map);
        let welcome = Welcome {
            cluster: map.cluster,
            node,
            home: map.own_host(node),
            name_hosts: map.name_hosts.clone(),
            fallbacks: placement::fallbacks(map, node),
            heartbeat_ms: self.holds.pace.heartbeat().as_millis() as u64,
            sponsors: placement::sponsors(map, node),
        };
        let is_one = map.is_on_one_machine();
        let id = if is_one { Welcome::ON_ONE_MACHINE } else { Welcome::ON_SEVERAL_MACHINES };
        self.respond(conn, id, Response::Welcome(Box::new(welcome)), transport, now);
    }

    /// Tells the workers if the nodes that they would turn to are not those of the map `before`. They
    /// would otherwise be stranded once every node had moved or been replaced, one at a time.
    pub fn renew_fallbacks(&mut self, before: &ClusterMap, transport: &Transport, now: Time) {
        let fallbacks = placement::fallbacks(&transport.map, transport.node);
        if fallbacks != placement::fallbacks(before, transport.node) {
            for conn in BTreeSet::from_iter(self.conns.keys().copied()) {
                self.notify(conn, Response::Fallbacks(fallbacks.clone()), transport, now);
            }
        }
    }

    /// Closes all of a connection's parks that have not been woken, as it is about to leave.
    pub fn take_parks(&mut self, conn: ConnId) -> ConnParks {
        self.conns.get_mut(&conn).map(|it| std::mem::take(&mut it.parks)).unwrap_or_default()
    }

    /// Forgets a connection whose requests have all been closed. Its holds outlive it.
    pub fn leave(&mut self, conn: ConnId) {
        if let Some(state) = self.conns.remove(&conn) {
            debug_assert!(state.open.is_empty(), "a connection's requests are closed before it is");
            self.holds.close(conn, state.last_heard);
            self.ended.insert(conn, state.role);
        }
    }

    /// Forgets the role of a connection that has left, and from which nothing more can come.
    pub fn forget(&mut self, conn: ConnId) {
        self.ended.remove(&conn);
    }

    /// Records that the worker on `conn` has shown this session's secret.
    pub fn identify(&mut self, conn: ConnId, session: SessionId) {
        self.conns.entry(conn).and_modify(|state| state.session = Some(session));
    }

    pub fn session(&self, conn: ConnId) -> Option<SessionId> {
        self.conns.get(&conn)?.session
    }

    pub fn role(&self, conn: ConnId) -> Role {
        let role = self.conns.get(&conn).map(|conn| &conn.role);
        *role.or_else(|| self.ended.get(&conn)).unwrap_or(&Role::Reader)
    }

    /// When the worker on `conn` last sent anything, or `now` if the connection is not open.
    pub fn last_heard(&self, conn: ConnId, now: Time) -> Time {
        self.conns.get(&conn).map_or(now, |conn| conn.last_heard)
    }

    /// Checks a request, and returns its caller and its size in bytes if the gateway is to act on it. A
    /// request that fails the checks is answered here.
    pub fn receive(
        &mut self,
        conn: ConnId,
        message: &FromWorker,
        transport: &mut Transport,
        now: Time,
    ) -> Option<(Caller, usize)> {
        let id = message.id;
        let verdict = self.check(conn, message, transport, now);
        let is_release = matches!(message.request, Request::Release(_));
        let Some(state) = self.conns.get_mut(&conn) else {
            // The collector has ended this connection. A release is valid whoever sends it.
            return verdict
                .ok()
                .filter(|_| is_release)
                .map(|it| (Caller { conn, id, serial: 0 }, it));
        };
        state.last_heard = now;
        match verdict {
            Ok(bytes) => {
                state.put_off.take_if(|(id, _)| *id == message.id);
                if bytes > demand::SMALL_BYTES && stays_open(&message.request) {
                    state.large.insert(message.id, bytes);
                    state.large_bytes += bytes;
                }
                if check::unknown_to_resolve(&message.request, &transport.map).next().is_some() {
                    self.early_resolves += usize::from(state.early_resolves.insert(message.id));
                }
                state.last_serial += u64::from(stays_open(&message.request));
                Some((Caller { conn, id, serial: state.last_serial }, bytes))
            }
            Err(response) => {
                if response == Response::Again && stays_open(&message.request) {
                    state.put_off = Some((message.id, now));
                }
                self.respond(conn, id, response, transport, now);
                None
            }
        }
    }

    /// Records that a request awaits its response, or that it has moved to a new state.
    pub fn open(&mut self, caller: Caller, open: Open) {
        let conn = self.conns.get_mut(&caller.conn).expect("a request comes from a connection");
        if let Open::Park(park) = open {
            conn.parks.insert(caller.id, (caller.serial, park));
            return;
        }
        if let Open::Waking { .. } = open {
            conn.waking += usize::from(conn.parks.remove(&caller.id).is_some());
        }
        conn.open.insert(caller.id, (caller.serial, open));
    }

    pub fn get(&self, caller: Caller) -> Option<Open> {
        let (serial, open) = self.conns.get(&caller.conn)?.get(caller.id)?;
        (serial == caller.serial).then_some(open)
    }

    /// The open request to which the worker on `conn` has given this id.
    pub fn caller(&self, conn: ConnId, id: RequestId) -> Option<Caller> {
        let (serial, _) = self.conns.get(&conn)?.get(id)?;
        Some(Caller { conn, id, serial })
    }

    /// Starts to load what is kept of these requests and their connections.
    pub fn prefetch(&self, callers: &[Caller]) {
        callers.iter().for_each(|caller| prefetch_any(self.conns.get(&caller.conn)));
        for caller in callers {
            prefetch_any(self.conns.get(&caller.conn).and_then(|conn| conn.open.get(&caller.id)));
        }
    }

    #[cfg(any(test, feature = "sabotage"))]
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.conns.iter().flat_map(move |(&conn, it)| {
            it.open.keys().chain(it.parks.keys()).filter_map(move |&id| self.caller(conn, id))
        })
    }

    /// The open requests of one connection, but for its parks that have not been woken.
    pub fn requests(&self, conn: ConnId) -> impl Iterator<Item = (Caller, Open)> {
        let open = self.conns.get(&conn).into_iter().flat_map(|conn| &conn.open);
        open.map(move |(&id, &(serial, open))| (Caller { conn, id, serial }, open))
    }

    /// The connections that are waiting for the response to anything other than a park. Each comes with
    /// the oldest such request, and with how many queries and commits it has had served. A request that
    /// has just been put off counts too, since its worker is about to repeat it.
    pub fn waiting(&self, now: Time) -> impl Iterator<Item = (ConnId, (RequestId, u64))> {
        self.conns.iter().filter_map(move |(&conn, it)| {
            if it.open.len() == it.waking {
                let (id, _) = it.put_off.filter(|&(_, at)| now - at <= timing::MAX_TIMEOUT)?;
                return Some((conn, (id, it.served)));
            }
            let is_park = |open: &Open| matches!(open, Open::Waking { .. });
            let ids = it.open.iter().filter(|(_, (_, open))| !is_park(open)).map(|(&id, _)| id);
            Some((conn, (ids.min()?, it.served)))
        })
    }

    /// How many requests are queued, and how many others are open and are not parks.
    pub fn count_waiting(&self) -> (u64, u64) {
        let waiting = self.conns.values().filter(|conn| conn.open.len() > conn.waking);
        let open = waiting.flat_map(|conn| conn.open.values());
        open.fold((0, 0), |(queued, started), (_, open)| match open {
            Open::Queued { .. } => (queued + 1, started),
            Open::Park(_) | Open::Waking { .. } => (queued, started),
            _ => (queued, started + 1),
        })
    }

    /// When each open request other than a park arrived, or was admitted.
    pub fn arrivals(&self) -> impl Iterator<Item = Time> {
        let waiting = self.conns.values().filter(|conn| conn.open.len() > conn.waking);
        waiting.flat_map(|conn| conn.open.values()).filter_map(|(_, open)| match *open {
            Open::Queued { since }
            | Open::Query { since, .. }
            | Open::Commit { since, .. }
            | Open::Held { since, .. }
            | Open::Resolve(_, since) => Some(since),
            _ => None,
        })
    }

    pub fn has_open_commit(&self) -> bool {
        let mut open = self.conns.values().flat_map(|conn| conn.open.values());
        open.any(|(_, open)| matches!(open, Open::Commit { .. } | Open::Held { .. }))
    }

    /// Ends a request. Returns `None` if it has already been answered or cancelled.
    pub fn close(&mut self, caller: Caller) -> Option<Open> {
        let conn = self.conns.get_mut(&caller.conn)?;
        let open = conn.remove(caller)?;
        if conn.large_bytes > 0 {
            conn.large_bytes -= conn.large.remove(&caller.id).unwrap_or(0);
        }
        conn.waking -= usize::from(matches!(open, Open::Waking { .. }));
        if self.early_resolves > 0 {
            self.early_resolves -= usize::from(conn.early_resolves.remove(&caller.id));
        }
        Some(open)
    }

    /// Queues a response. It carries the gateway's clock, which the worker's clock follows. The
    /// session's credits are filled in when the response is sent.
    pub fn respond(
        &mut self,
        conn: ConnId,
        id: RequestId,
        response: Response,
        transport: &Transport,
        now: Time,
    ) {
        if let Response::Answers(_) | Response::Committed(_) | Response::Returned(_) = response {
            self.conns.entry(conn).and_modify(|conn| conn.served += 1);
        }
        let clock = transport.clock.read(now);
        self.responses.push((conn, ToWorker { id, clock, credits: 0, response }));
    }

    /// Queues a message that answers no request.
    pub fn notify(&mut self, conn: ConnId, message: Response, transport: &Transport, now: Time) {
        self.respond(conn, RequestId::default(), message, transport, now);
    }

    pub fn take_responses(&mut self) -> impl Iterator<Item = (ConnId, ToWorker)> {
        self.responses.drain(..)
    }
}

/// Whether a request is open until it is answered. No other is ever closed, and so no other would
/// give its bytes back.
fn stays_open(request: &Request) -> bool {
    use Request::{Commit, Park, Query, Resolve};
    matches!(request, Query { .. } | Commit { .. } | Resolve { .. } | Park(_))
}
