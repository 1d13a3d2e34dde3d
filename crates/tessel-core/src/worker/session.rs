//! A worker's requests in flight, carried across its connections.
//!
//! - Nothing is sent on a connection before its welcome, and every welcome is from one cluster.
//! - A commit is sent once. From the moment it leaves, what would be repeated is a `Resolve`.
//! - A commit that has left ends in its outcome or in doubt, never in an error.
//! - A commit is released only if it succeeded and no doubt about it was handed out.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tessel_wire::worker::{FromWorker, Receipt, Request, Response, ToWorker, Welcome};
use tessel_wire::{HostId, RequestId, SessionId, Stamp, Ticket, TxId, VarId, limits};

use super::health::{Expecting, Health, Verdict};
use super::releases::Releases;
use super::{Error, InDoubt, Next};
use crate::rules::Rule;
use crate::{Clock, Time};

/// How long calls wait for a connection.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(10);
/// After that a new call still waits this long, so that a caller who loops does not spin.
const UNREACHABLE_AGAIN: Duration = Duration::from_millis(500);
/// The longest silence while a body that holds turns is running.
const ALIVE_EVERY: Duration = Duration::from_millis(20);
/// The id of messages whose response, if any, no call is waiting for.
const NO_ID: RequestId = RequestId(0);

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Down,
    /// Connected, but not yet welcomed.
    Greeting,
    Up,
}

/// A request whose response has not been collected.
struct Open {
    /// What to send, or to send again.
    request: Request,
    stage: Stage,
    /// Set once a commit may have reached a node.
    left: Option<(TxId, Vec<HostId>)>,
    /// Whether that was on an earlier connection.
    resolving: bool,
    /// Whether a call still wants the response. Only a commit outlives its call.
    wanted: bool,
    waker: Option<Waker>,
}

enum Stage {
    Unsent,
    Sent,
    Ended(Result<Response, Error>),
}

pub struct Session {
    id: SessionId,
    maker: u64,
    variables_made: u64,
    clock: Clock,
    pub welcome: Option<Arc<Welcome>>,
    closed: bool,

    link: Link,
    local: bool,
    /// When the last welcomed connection ended.
    lost: Time,
    health: Health,

    open: BTreeMap<RequestId, Open>,
    last_id: RequestId,
    unsent: VecDeque<RequestId>,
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
    pub woken: Vec<Waker>,

    /// The bodies now running that hold turns or loans.
    bodies: usize,
    keeper: Keeper,
}

/// The driver's calls to [`Session::keep_alive`]. They go on while bodies keep starting, so that a
/// busy worker does not wake the keeper for each.
#[derive(Clone, Copy, PartialEq)]
enum Keeper {
    Asleep,
    /// No body has started since the last call.
    Drowsy,
    Needed,
}

/// Naming things.
impl Session {
    pub fn new(seed: u64, now: Time) -> Self {
        Self {
            id: SessionId(scramble(seed)),
            maker: scramble(scramble(seed)),
            variables_made: 0,
            clock: Clock::default(),
            welcome: None,
            closed: false,
            link: Link::Down,
            local: false,
            lost: now,
            health: Health::default(),
            open: BTreeMap::new(),
            last_id: NO_ID,
            unsent: VecDeque::new(),
            parks: 0,
            awaited: 0,
            notices: Vec::new(),
            releases: Releases::default(),
            last_sent: now,
            timer: Time::NEVER,
            poll_asked: false,
            woken: Vec::new(),
            bodies: 0,
            keeper: Keeper::Asleep,
        }
    }

    pub fn draw_ticket(&mut self, now: Time) -> Ticket {
        Ticket { drawn: self.clock.draw(now), session: self.id }
    }

    pub fn draw_id(&mut self, after: Stamp, now: Time) -> TxId {
        self.clock.observe(after, now);
        TxId { born: self.clock.draw(now), session: self.id }
    }

    pub fn draw_var(&mut self, host: HostId) -> VarId {
        self.variables_made += 1;
        // Maker 0 is kept for the arrays that hosts are born with.
        let maker = self.maker.wrapping_add(self.variables_made >> u32::BITS).max(1);
        VarId { host, maker, serial: self.variables_made as u32 }
    }
}

/// What calls do.
impl Session {
    pub fn submit(&mut self, request: Request) -> Result<RequestId, Error> {
        if self.closed {
            return Err(Error::Closed);
        }
        self.last_id.0 += 1;
        let open = Open {
            request,
            stage: Stage::Unsent,
            left: None,
            resolving: false,
            wanted: true,
            waker: None,
        };
        self.open.insert(self.last_id, open);
        self.unsent.push_back(self.last_id);
        Ok(self.last_id)
    }

    pub fn notify(&mut self, request: Request) {
        if self.link == Link::Up {
            self.notices.push(FromWorker { id: NO_ID, request });
        }
    }

    /// Yields a request's response, once. A commit ended by [`Error::Closed`] stays, to be doubted.
    pub fn collect(
        &mut self,
        id: RequestId,
        waker: &Waker,
        now: Time,
    ) -> Poll<Result<Response, Error>> {
        let open = self.open.get_mut(&id).expect("a request is open until it is collected");
        match open.stage {
            Stage::Ended(_) => Poll::Ready(self.retire(id, now)),
            _ if self.closed => Poll::Ready(Err(Error::Closed)),
            _ => {
                open.waker = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    /// The call is gone, and left no doubt behind. Its commit is followed so as to release it.
    pub fn abandon(&mut self, id: RequestId, now: Time) {
        let Some(open) = self.open.get_mut(&id) else { return };
        match open.stage {
            Stage::Ended(_) => drop(self.retire(id, now)),
            _ if open.left.is_some() => (open.wanted, open.waker) = (false, None),
            _ => drop(self.cancel(id)),
        }
    }

    /// Stops waiting for a commit. Unless this returns a doubt, it is never applied.
    pub fn give_up(&mut self, id: RequestId) -> Option<InDoubt> {
        let open = self.cancel(id)?;
        let (id, hosts) = open.left?;
        let failed = matches!(open.stage, Stage::Ended(Err(_) | Ok(Response::Refused(_))));
        let cluster = self.welcome.as_ref().expect("no commit leaves before a welcome").cluster;
        (!failed).then_some(InDoubt { cluster, id, hosts })
    }

    pub fn close(&mut self) {
        self.closed = true;
        self.unsent.clear();
        self.woken.extend(self.open.values_mut().filter_map(|open| open.waker.take()));
    }

    fn cancel(&mut self, id: RequestId) -> Option<Open> {
        let open = self.open.remove(&id)?;
        match open.stage {
            Stage::Unsent => self.unsent.retain(|&unsent| unsent != id),
            Stage::Sent => {
                *self.tally(is_park(&open.request)) -= 1;
                self.notices.push(FromWorker { id, request: Request::Cancel });
            }
            Stage::Ended(_) => {}
        }
        Some(open)
    }

    fn retire(&mut self, id: RequestId, now: Time) -> Result<Response, Error> {
        let Some(Open { stage: Stage::Ended(result), left, .. }) = self.open.remove(&id) else {
            unreachable!("only a request that has ended is retired");
        };
        if let (Some((id, hosts)), &Ok(Response::Committed(stamp))) = (left, &result) {
            self.releases.push(Receipt { id, hosts, stamp }, now);
        }
        result
    }

    fn tally(&mut self, park: bool) -> &mut usize {
        if park { &mut self.parks } else { &mut self.awaited }
    }
}

/// What the connection does.
impl Session {
    pub fn connected(&mut self, local: bool, now: Time) {
        self.disconnected(now);
        (self.link, self.local) = (Link::Greeting, local);
        self.health.probe(now);
    }

    pub fn disconnected(&mut self, now: Time) {
        if mem::replace(&mut self.link, Link::Down) != Link::Up {
            return;
        }
        (self.lost, self.parks, self.awaited) = (now, 0, 0);
        self.notices.clear();
        self.unsent.clear();
        self.releases.disconnected();
        for (&id, open) in &mut self.open {
            if !matches!(open.stage, Stage::Ended(_)) {
                open.stage = Stage::Unsent;
                self.unsent.push_back(id);
            }
        }
    }

    pub fn handle(&mut self, message: ToWorker, now: Time) -> Result<(), Error> {
        let ToWorker { id, clock, response } = message;
        match (self.link, response) {
            (Link::Greeting, Response::Welcome(welcome)) => self.greet(*welcome)?,
            (Link::Up, response) => self.respond(id, response, now)?,
            (_, Response::Invalid(why)) => return Err(Error::Invalid(why)),
            _ => return Err(Error::Invalid("the node spoke before its welcome".into())),
        }
        self.clock.observe(clock, now);
        self.health.heard(now);
        self.releases.heard(now);
        Ok(())
    }

    fn greet(&mut self, welcome: Welcome) -> Result<(), Error> {
        let expected = self.welcome.as_ref().map_or(welcome.cluster, |first| first.cluster);
        if welcome.cluster != expected {
            return Err(Error::WrongCluster { expected, found: welcome.cluster });
        }
        (self.link, self.welcome) = (Link::Up, Some(Arc::new(welcome)));
        Ok(())
    }

    fn respond(&mut self, id: RequestId, response: Response, now: Time) -> Result<(), Error> {
        // A response may cross with its request's cancellation.
        let Some(open @ Open { stage: Stage::Sent, .. }) = self.open.get_mut(&id) else {
            return Ok(());
        };
        if !open.suits(&response) {
            return Err(Error::Invalid(format!("the node's response does not fit: {response:?}")));
        }
        let park = is_park(&open.request);
        *self.tally(park) -= 1;
        if let Response::Committed(stamp) = response {
            self.clock.observe(stamp, now);
        }
        let stage = match response {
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
            Stage::Unsent => self.unsent.push_back(id),
            _ if open.wanted => self.woken.extend(open.waker.take()),
            _ => drop(self.retire(id, now)),
        }
    }
}

/// Sending, and time.
impl Session {
    pub fn poll(&mut self, out: &mut Vec<FromWorker>, now: Time) -> Next {
        self.poll_asked = false;
        let mut hang_up = false;
        if self.timer <= now {
            self.timer = Time::NEVER;
            hang_up = self.run_timers(now);
        }
        if self.has_output(now) {
            self.transmit(out, now);
        }
        // A timer that is too early is left to fire, which is cheaper than moving it.
        self.timer = self.timer.min(self.next_timer(now));
        Next { timer: self.timer, hang_up }
    }

    /// Whether the driver needs to poll, and has not yet been asked to.
    pub fn ask_for_poll(&mut self, now: Time) -> bool {
        let ask = !self.poll_asked && (self.has_output(now) || self.next_timer(now) < self.timer);
        self.poll_asked |= ask;
        ask
    }

    fn has_output(&self, now: Time) -> bool {
        let due = self.releases.due();
        let releases = due <= now || (self.closed && due != Time::NEVER);
        self.link == Link::Up && (self.can_send() || !self.notices.is_empty() || releases)
    }

    fn can_send(&self) -> bool {
        !self.closed && !self.unsent.is_empty() && self.awaited < limits::OPEN_REQUESTS
    }

    fn transmit(&mut self, out: &mut Vec<FromWorker>, now: Time) {
        self.last_sent = now;
        if self.awaited == 0 && self.can_send() {
            self.health.asked(now);
        }
        out.append(&mut self.notices);
        while self.can_send() {
            let id = self.unsent.pop_front().expect("there is one to send");
            let request = self.open.get_mut(&id).expect("an unsent request is open").send();
            *self.tally(is_park(&request)) += 1;
            out.push(FromWorker { id, request });
        }
        out.extend(self.releases.take_unsent().map(|request| FromWorker { id: NO_ID, request }));
    }

    fn expecting(&self) -> Expecting {
        match (self.awaited, self.parks) {
            (1.., _) => Expecting::Response,
            (0, 1..) if !self.local => Expecting::Wakeup,
            _ => Expecting::Nothing,
        }
    }

    fn next_timer(&self, now: Time) -> Time {
        let check = self.health.next_check(self.expecting());
        let unreachable = match self.unsent.is_empty() {
            true => Time::NEVER,
            false => (self.lost + UNREACHABLE_AFTER).max(now + UNREACHABLE_AGAIN),
        };
        match self.link {
            Link::Down => unreachable,
            Link::Greeting => check,
            Link::Up => check.min(self.releases.due()),
        }
    }

    /// Returns whether to hang up.
    fn run_timers(&mut self, now: Time) -> bool {
        if self.link != Link::Up && now - self.lost >= UNREACHABLE_AFTER {
            self.fail_unsent(now);
        }
        if self.link == Link::Down {
            return false;
        }
        let verdict = self.health.check(self.expecting(), now);
        if verdict == Verdict::Ping {
            self.notify(Request::Ping);
        }
        verdict == Verdict::HangUp
    }

    fn fail_unsent(&mut self, now: Time) {
        for id in mem::take(&mut self.unsent) {
            let open = &self.open[&id];
            let waits = open.left.is_some()
                || matches!(open.request, Request::Park { .. } | Request::Resolve { .. });
            let unreachable = Stage::Ended(Err(Error::Unreachable(None)));
            self.advance(id, if waits { Stage::Unsent } else { unreachable }, now);
        }
    }
}

/// Keeping the turns of running bodies.
impl Session {
    /// Returns whether the keeper must be woken.
    pub fn body_started(&mut self) -> bool {
        self.bodies += 1;
        mem::replace(&mut self.keeper, Keeper::Needed) == Keeper::Asleep
    }

    pub fn body_stopped(&mut self) {
        self.bodies -= 1;
    }

    pub fn keep_alive(&mut self, now: Time) -> Option<Time> {
        if self.closed || (self.bodies == 0 && self.keeper != Keeper::Needed) {
            self.keeper = Keeper::Asleep;
            return None;
        }
        self.keeper = Keeper::Drowsy;
        if self.bodies > 0 {
            if now < self.last_sent + ALIVE_EVERY {
                return Some(self.last_sent + ALIVE_EVERY);
            }
            if self.notices.is_empty() {
                self.notify(Request::Alive);
            }
        }
        Some(now + ALIVE_EVERY)
    }
}

impl Open {
    fn send(&mut self) -> Request {
        (self.stage, self.resolving) = (Stage::Sent, self.left.is_some());
        let Request::Commit { id, ref shares, .. } = self.request else {
            return self.request.clone();
        };
        let hosts: Vec<_> = shares.iter().map(|&(host, _)| host).collect();
        self.left = Some((id, hosts.clone()));
        if !Rule::PrepareOnce.kept() {
            return self.request.clone();
        }
        mem::replace(&mut self.request, Request::Resolve { id, hosts })
    }

    /// Whether a correct gateway could give this response.
    fn suits(&self, response: &Response) -> bool {
        match (&self.request, response) {
            (Request::Query { queries, .. }, Response::Answers(answers)) => {
                queries.len() == answers.len()
            }
            (Request::Query { .. }, Response::Again)
            | (Request::Park { .. }, Response::Rerun(_))
            | (Request::Ping, Response::Pong)
            | (Request::Map, Response::Map(_))
            | (Request::Status | Request::Override { .. }, Response::Status(_))
            | (
                Request::Commit { .. } | Request::Resolve { .. },
                Response::Committed(_) | Response::Refused(_),
            ) => true,
            // "Nothing was done" says nothing of a commit sent on an earlier connection.
            (_, Response::Unreachable(_) | Response::Invalid(_)) => !self.resolving,
            _ => false,
        }
    }
}

fn is_park(request: &Request) -> bool {
    matches!(request, Request::Park { .. })
}

/// A one-to-one mix of the bits (SplitMix64's), so that seeds close together give unrelated ids.
fn scramble(seed: u64) -> u64 {
    let mixed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}
