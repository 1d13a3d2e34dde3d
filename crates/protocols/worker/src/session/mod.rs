//! A worker's requests in flight, carried across its connections.
//!
//! - Nothing is sent on a connection before its welcome, and every welcome is from one cluster.
//! - A commit is sent only once. After that, a `Resolve` is sent wherever it would be repeated.
//! - A commit that has been sent ends in its outcome or in doubt, never in an error.
//! - A commit is released only if it succeeded and no `InDoubt` for it was returned.
//! - No request for a commit's outcome is open when it is released. A host that has forgotten the
//!   commit would answer that it was never applied.

mod credits;
mod deferred;
mod due_parks;
mod enrolments;
mod health;
mod holds;
mod keeper;
mod names;
mod open;
mod releases;
mod reparking;
mod room;
mod sending;
mod sharing;
mod tally;

use std::collections::{BTreeSet, VecDeque};
use std::hint::cold_path;
use std::mem;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use smallvec::SmallVec;
use tessel_base::Time;
use tessel_wire::deferred::Returned;
use tessel_wire::reclaim::Process;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker, Welcome};
use tessel_wire::{ClusterId, HostId, Priority, Refusal, RequestId, VarId, limits};

use self::credits::Credits;
pub use self::credits::{Kind, Owner, Place};
use self::deferred::DeferredReads;
pub use self::enrolments::Use;
use self::health::Health;
use self::holds::Holds;
pub use self::holds::{Anchor, Forking, Hold};
use self::keeper::Keeper;
use self::names::Names;
pub use self::names::scramble;
use self::open::{Open, Stage, call_of};
use self::releases::Releases;
use self::reparking::Reparking;
pub use self::room::Need;
use self::room::Room;
pub use self::sharing::{Seat, Sharing};
pub use self::tally::Sample;
use self::tally::Tally;
use super::guess::Guesses;
use super::prefetch::{Patterns, TakeHistory};
use super::{Error, InDoubt};
use crate::small_map::SmallMap;
use crate::timing;

/// The id of messages whose response, if any, no call is waiting for.
const NO_ID: RequestId = RequestId(0);

/// The participants of a commit.
pub type Hosts = SmallVec<[HostId; 4]>;

/// As `collect`, whose code for a small vector is several times as long.
#[inline(always)]
pub fn hosts_of(participants: impl Iterator<Item = HostId>) -> Hosts {
    let mut hosts = Hosts::new();
    participants.for_each(|host| hosts.push(host));
    hosts
}

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Down,
    /// Connected, but not yet welcomed.
    Greeting,
    Up,
}

pub struct Session {
    pub names: Names,
    pub take_history: TakeHistory,
    pub patterns: Patterns,
    pub guesses: Guesses,
    pub holds: Holds,
    pub welcome: Option<Arc<Welcome>>,
    /// The first of the guard of the session's last claim, if that seemed to have a backlog.
    pub stocked_guard: Option<VarId>,
    /// The calls that are as good as parked, since a host has refused their deferred operations.
    pub urgent: BTreeSet<Priority>,
    /// A format that the cluster is known to have reached.
    pub format: Option<tessel_wire::Format>,
    /// Whether its certificate is a reader's, so that nodes give it no locks and take no commits.
    pub is_read_only: bool,
    closed: bool,
    /// Whether calls fail. They do once the session is closed, and may while it goes on holding.
    refuses_calls: bool,

    link: Link,
    /// Whether this connection has been shown the session's secret.
    is_identified: bool,
    /// When the last welcomed connection ended.
    lost: Time,
    /// The other cluster that a connection has led to since then, and when one last did.
    stranger: Option<(ClusterId, Time)>,
    /// Whether some node has said that the cluster is on several machines.
    knows_several_machines: bool,
    /// How many welcomed connections have ended.
    pub connections_lost: u64,
    health: Health,

    pub credits: Credits,
    open: SmallMap<RequestId, Open>,
    last_id: RequestId,
    unsent: VecDeque<RequestId>,
    /// Requests that are also unsent, but may not be sent yet.
    deferred: DeferredReads,
    /// Parks that are also unsent, since the connection is new and has yet to take them.
    reparking: Reparking,
    /// The parks and requests to resolve that the gateway was not ready for, each with the end of its
    /// pause, soonest first. Their calls have started, so they wait for no credit.
    put_off: VecDeque<(Time, RequestId)>,
    /// When to end each of the [`due_parks`].
    due_parks: BTreeSet<(Time, RequestId)>,
    room: Room,
    /// How many requests are [`Stage::Sent`]: parks, and the others.
    parks: usize,
    awaited: usize,
    /// Messages that get no response, and mean nothing on a later connection.
    notices: Vec<FromWorker>,
    releases: Releases,
    last_sent: Time,

    /// The time at which the driver has been told to poll.
    timer: Time,
    poll_asked: bool,
    /// To be woken once the session is unlocked.
    pub woken: SmallVec<[Waker; 2]>,

    pub keeper: Keeper,
    pub tally: Tally,
}

/// The operations that calls use.
impl Session {
    pub fn new(seed: u64, process: Process, now: Time) -> Self {
        let names = Names::new(seed);
        Self {
            holds: Holds::new(names.session, process),
            health: Health::new(names.session.0),
            names,
            take_history: TakeHistory::default(),
            patterns: Patterns::default(),
            guesses: Guesses::default(),
            welcome: None,
            stocked_guard: None,
            urgent: BTreeSet::new(),
            format: None,
            is_read_only: false,
            closed: false,
            refuses_calls: false,
            link: Link::Down,
            is_identified: false,
            lost: now,
            stranger: None,
            knows_several_machines: false,
            connections_lost: 0,
            credits: Credits::new(),
            open: SmallMap::default(),
            last_id: NO_ID,
            unsent: VecDeque::new(),
            deferred: DeferredReads::default(),
            reparking: Reparking::default(),
            put_off: VecDeque::new(),
            due_parks: BTreeSet::new(),
            room: Room::default(),
            parks: 0,
            awaited: 0,
            notices: Vec::new(),
            releases: Releases::default(),
            last_sent: now,
            timer: Time::NEVER,
            poll_asked: false,
            woken: SmallVec::new(),
            keeper: Keeper::default(),
            tally: Tally::default(),
        }
    }

    /// Ready once a new call may start. Until then the call keeps its `place` among those waiting.
    #[inline(always)]
    pub fn poll_credit(
        &mut self,
        kind: Kind,
        place: &mut Option<Place>,
        waker: &Waker,
        now: Time,
    ) -> Poll<()> {
        *place = match *place {
            Some(place) => self.credits.is_waiting(place, waker).then_some(place),
            None if self.credits.is_free(self.outstanding()) => None,
            None if self.refuses_calls || self.is_unreachable(now) => None,
            None => Some(self.credits.join(kind, waker)),
        };
        if place.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    pub fn stop_waiting_for_credit(&mut self, place: Place) {
        self.credits.leave(place);
    }

    #[inline(always)]
    pub fn submit(
        &mut self,
        request: Request,
        enrolled_at: Vec<HostId>,
        need: Option<Need>,
        may_be_shared: bool,
    ) -> Result<RequestId, Error> {
        if self.refuses_calls {
            cold_path();
            return Err(Error::Closed);
        }
        if let Some(call) = call_of(&request) {
            self.credits.end_reservation(Owner::Running(call));
        }
        self.last_id.0 += 1;
        let mut open = Open::new(request, enrolled_at, need, &self.urgent);
        open.may_be_shared = may_be_shared;
        self.open.insert(self.last_id, open);
        self.unsent.push_back(self.last_id);
        Ok(self.last_id)
    }

    /// Whether one more claim may stand. Each takes some of the room for open requests, as a park does not.
    pub fn may_stand(&self) -> bool {
        self.parks + self.unsent.len() + self.reparking.len() < limits::OPEN_REQUESTS / 4
    }

    pub fn notify(&mut self, request: Request) {
        if self.link == Link::Up {
            self.notices.push(FromWorker { id: NO_ID, request });
        }
    }

    /// Ready once a request can be [retired](Self::retire). A commit ended by [`Error::Closed`] is kept
    /// instead, so that it can be reported as in doubt.
    #[inline(always)]
    pub fn poll_ended(&mut self, id: RequestId, waker: &Waker) -> Poll<Result<(), Error>> {
        let open = self.open.get_mut(&id).expect("a request is open until it is retired");
        match open.stage {
            Stage::Ended(_) => Poll::Ready(Ok(())),
            _ if self.refuses_calls => Poll::Ready(Err(Error::Closed)),
            _ => {
                open.waker = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    /// Called when the call is gone and has returned no `InDoubt`. Its commit is still tracked, so
    /// that it can be released.
    #[cold]
    pub fn abandon(&mut self, id: RequestId, now: Time) {
        let Some(open) = self.open.get_mut(&id) else { return };
        match open.stage {
            Stage::Ended(_) => {
                open.wanted = false;
                drop(self.retire(id, &mut None, now))
            }
            _ if let Some((commit, hosts)) = &open.left => {
                (open.wanted, open.waker) = (false, None);
                if open.stands {
                    // Asking for its outcome withdraws a claim.
                    self.last_id.0 += 1;
                    let request = Request::Resolve { id: *commit, hosts: hosts.to_vec() };
                    self.notices.push(FromWorker { id: self.last_id, request });
                    open.withdrawal = Some(self.last_id);
                }
            }
            _ => drop(self.cancel(id)),
        }
    }

    /// Stops waiting for a commit. Unless this returns an `InDoubt`, the commit is never applied.
    #[cold]
    pub fn give_up(&mut self, id: RequestId) -> Option<InDoubt> {
        let open = self.cancel(id)?;
        let (id, hosts) = open.left?;
        let failed = match open.stage {
            Stage::Ended(Ok(Response::Refused(refusal))) => refusal != Refusal::PerhapsForgotten,
            ref stage => matches!(stage, Stage::Ended(Err(_) | Ok(Response::Stuck))),
        };
        (!failed).then_some(InDoubt { cluster: self.cluster(), id, hosts: hosts.to_vec() })
    }

    /// The cluster that a commit has been sent to.
    pub fn cluster(&self) -> ClusterId {
        self.welcome.as_ref().expect("no commit leaves before a welcome").cluster
    }

    pub fn close(&mut self) {
        self.closed = true;
        self.holds.end().into_iter().for_each(|request| self.notify(request));
        self.unsent.clear();
        self.put_off.clear();
        self.reparking = Reparking::default();
        self.credits.forget_set_aside();
        self.end_calls();
    }

    pub fn has_ended_calls(&self) -> bool {
        self.refuses_calls
    }

    pub fn end_calls(&mut self) {
        self.refuses_calls = true;
        self.woken.extend(self.credits.start_all());
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|id| self.disband(id));
        self.woken.extend(self.open.iter_mut().filter_map(|(_, open)| open.waker.take()));
    }

    #[cold]
    fn cancel(&mut self, id: RequestId) -> Option<Open> {
        let mut open = self.open.remove(&id)?;
        open.dismiss_riders(&mut self.woken);
        self.deferred.cancel(id);
        self.reparking.note_ended(id);
        match open.stage {
            Stage::Unsent => {
                self.unsent.retain(|&unsent| unsent != id);
                open.need.inspect(|&need| self.room.withdraw(id, need));
            }
            Stage::Sent => {
                open.need.inspect(|&need| self.room.give_back(need));
                *self.tally(open.is_park()) -= 1;
                self.notices.push(FromWorker { id, request: Request::Cancel });
            }
            Stage::Ended(_) => {}
        }
        Some(open)
    }

    /// Forgets a request that has ended, and returns its response. If that leaves a `record` which
    /// holds variables, it sets that too.
    #[inline(always)]
    pub fn retire(
        &mut self,
        id: RequestId,
        record: &mut Option<crate::Record>,
        now: Time,
    ) -> Result<Response, Error> {
        let Some(Open { stage: Stage::Ended(result), left, has_holds, wanted, withdrawal, .. }) =
            self.open.remove(&id)
        else {
            unreachable!("only a request that has ended is retired");
        };
        if let Some(id) = withdrawal.filter(|_| crate::rules::WithdrawalEndsBeforeRelease.kept()) {
            cold_path();
            // Notices are sent before releases.
            self.notices.push(FromWorker { id, request: Request::Cancel });
        }
        if let (Some((id, hosts)), Ok(response)) = (left, &result)
            && let Some(timestamp) = response.committed_at()
        {
            self.releases.push(id, hosts, timestamp, now);
            let has_handles = |it: &Returned| it.handles().next().is_some();
            if has_holds
                || matches!(response, Response::Returned(it) if it.results.iter().any(has_handles))
            {
                *record = Some(self.releases.note_holding(self.cluster()));
            }
            if let Response::Returned(returns) = response
                && wanted
                && returns.refs().next().is_some()
                && let Some(source) = returns.results.iter().find_map(|result| result.source)
            {
                cold_path();
                self.releases.note_references(source.host);
                returns.refs().for_each(|var| self.holds.take_for_delivery(var));
            }
        }
        result
    }

    /// The requests that count against the session's credits.
    #[inline(always)]
    fn outstanding(&self) -> usize {
        self.unsent.len() + self.deferred.len() + self.room.backlog() + self.awaited
    }

    fn tally(&mut self, park: bool) -> &mut usize {
        if park { &mut self.parks } else { &mut self.awaited }
    }
}

/// The operations that the connection uses.
impl Session {
    pub fn connected(&mut self, watched: bool, now: Time) {
        self.disconnected(now);
        (self.link, self.is_identified) = (Link::Greeting, false);
        self.health.connected(watched, self.open.values().any(Open::is_park), now);
    }

    pub fn receiving(&mut self, now: Time) {
        if self.link == Link::Up {
            self.health.heard(now);
        }
    }

    pub fn stalled(&mut self) {
        self.health.stalled();
        self.notify(Request::Ping);
        // The node's silence so far counts against it after all.
        self.timer = Time::default();
    }

    pub fn disconnected(&mut self, now: Time) {
        if mem::replace(&mut self.link, Link::Down) != Link::Up {
            return;
        }
        (self.lost, self.parks, self.awaited) = (now, 0, 0);
        self.connections_lost += 1;
        self.notices.clear();
        self.unsent.clear();
        (self.deferred, self.reparking, self.put_off, self.room) = Default::default();
        self.credits.forget_set_aside();
        self.releases.disconnected();
        for (&id, open) in self.open.iter_mut() {
            open.withdrawal = None;
            if !matches!(open.stage, Stage::Ended(_)) {
                open.unsend();
                self.unsent.push_back(id);
            }
        }
    }

    #[inline(always)]
    pub fn handle(&mut self, message: ToWorker, now: Time) -> Result<(), Error> {
        let ToWorker { id, clock, credits, response } = message;
        if let Response::Committed(_) | Response::Returned(_) | Response::Answers(_) = response {
            if let Some(open) = self.open.get(&id) {
                open.each_host(|host| self.releases.note_service(host, now));
            }
            self.releases.review(now);
        }
        match response {
            Response::Committed(_) | Response::Returned(_) | Response::Answers(_)
                if self.link == Link::Up =>
            {
                self.respond(id, response, now)?
            }
            response => self.handle_other(id, response, now)?,
        }
        self.names.clock.observe(clock, now);
        self.credits.grant(credits as usize);
        self.health.heard(now);
        self.deferred.let_go(&mut self.unsent, now);
        Ok(())
    }

    #[cold]
    fn handle_other(&mut self, id: RequestId, response: Response, now: Time) -> Result<(), Error> {
        if id == NO_ID && matches!(response, Response::Pong) {
            self.health.ponged();
        }
        match (self.link, response) {
            (Link::Greeting, Response::Welcome(welcome)) => self.greet(id, *welcome, now)?,
            (Link::Up, Response::Enrolled(host)) => {
                self.holds.enrolments.note_enrolled(host);
                self.releases.hold_back(|host| !self.holds.enrolments.has_accepted(host), now);
            }
            (Link::Up, Response::Fallbacks(fallbacks)) => {
                let welcome = self.welcome.as_mut().expect("a link is up only after a welcome");
                Arc::make_mut(welcome).fallbacks = fallbacks;
            }
            (Link::Up, Response::Due { within_ms }) => {
                self.due_parks.insert((now + Duration::from_millis(within_ms.into()), id));
            }
            (Link::Up, response) => self.respond(id, response, now)?,
            (_, Response::Invalid(why)) => return Err(Error::Invalid(why)),
            _ => return Err(Error::Invalid("the node spoke before its welcome".into())),
        }
        Ok(())
    }

    #[cold]
    fn greet(&mut self, id: RequestId, welcome: Welcome, now: Time) -> Result<(), Error> {
        let expected = self.welcome.as_ref().map_or(welcome.cluster, |first| first.cluster);
        self.stranger = (welcome.cluster != expected).then_some((welcome.cluster, now));
        if self.stranger.is_some() {
            return Err(Error::WrongCluster { expected, found: welcome.cluster });
        }
        if id == Welcome::ON_ONE_MACHINE && self.knows_several_machines {
            return Err(Error::Invalid("the node's folder is from before its cluster grew".into()));
        }
        self.knows_several_machines |= id == Welcome::ON_SEVERAL_MACHINES;
        self.holds.welcomed(&welcome);
        self.releases.pause(self.names.session.0, now);
        (self.link, self.welcome) = (Link::Up, Some(Arc::new(welcome)));
        Ok(())
    }

    #[inline(always)]
    fn respond(&mut self, id: RequestId, response: Response, now: Time) -> Result<(), Error> {
        // A response may cross with its request's cancellation.
        let Some(open @ Open { stage: Stage::Sent, .. }) = self.open.get_mut(&id) else {
            return Ok(());
        };
        if !open.suits(&response) {
            cold_path();
            return Err(Error::Invalid(format!("the node's response does not fit: {response:?}")));
        }
        if let Some(call) = open.call.filter(|_| open.leads_to_another(&response)) {
            self.credits.reserve(Owner::Running(call), now);
        }
        open.need.inspect(|&need| self.room.give_back(need));
        let (park, is_commit) = (open.is_park(), open.was_sent_as_commit());
        let is_resolve = !is_commit && matches!(open.request, Request::Resolve { .. });
        let is_shared = !open.riders.is_empty();
        let response = if is_shared { open.deal(response, &mut self.woken) } else { response };
        *self.tally(park) -= 1;
        if let Some(timestamp) = response.committed_at() {
            self.names.clock.observe(timestamp, now);
        }
        self.deferred.note_back(id);
        if park && !self.reparking.is_empty() {
            self.reparking.note_ended(id);
        }
        let stage = match response {
            response if is_shared => Stage::Ended(Ok(response)),
            Response::Later => {
                cold_path();
                self.open.get_mut(&id).expect("it is open").stage = Stage::Unsent;
                self.deferred.put(id);
                return Ok(());
            }
            Response::Stuck if !is_commit => {
                cold_path();
                let open = self.open.get_mut(&id).expect("it is open");
                open.unsend();
                self.credits.set_aside(id, now + open.pause_if_stuck());
                return Ok(());
            }
            Response::Again if is_resolve || park => {
                cold_path();
                self.open.get_mut(&id).expect("it is open").unsend();
                self.put_off.push_back((now + timing::PUT_OFF_PAUSE, id));
                return Ok(());
            }
            Response::Again => Stage::Unsent,
            Response::Unreachable(host) => Stage::Ended(Err(Error::Unreachable(Some(host)))),
            Response::Invalid(why) => Stage::Ended(Err(Error::Invalid(why))),
            response => Stage::Ended(Ok(response)),
        };
        self.advance(id, stage, now);
        Ok(())
    }

    fn advance(&mut self, id: RequestId, stage: Stage, now: Time) {
        let open = self.open.get_mut(&id).expect("only an open request advances");
        open.stage = stage;
        match open.stage {
            Stage::Unsent => {
                open.unsend();
                cold_path();
                self.unsent.push_back(id)
            }
            _ if open.wanted => {
                self.woken.extend(open.waker.take());
                if !open.riders.is_empty() {
                    cold_path();
                    open.dismiss_riders(&mut self.woken);
                }
            }
            _ => self.abandon(id, now),
        }
    }
}
