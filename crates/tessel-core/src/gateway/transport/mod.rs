//! Getting each request to its host's leader, and a reply back.
//!
//! Requests are repeated until they are answered, with one exception. A refusal is not logged, so
//! a second copy of a commit could be accepted after the first was refused. A commit is therefore
//! sent again only when a copy says that it did nothing with it. In any other doubt it turns into
//! an inquiry, which either finds the commit or fences it out.

mod ration;
mod route;
mod stranded;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Change, FromHost, Reply, Request, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, HostId, NodeId, Priority, RequestId, Term, Timestamp, TxId};

use self::ration::Ration;
use self::route::Route;
pub use self::stranded::Stranded;
use super::ids::FetchId;
use crate::rules::Rule;
use crate::{Clock, Time};

const SWEEP: Duration = Duration::from_millis(10);
/// How long a request goes unanswered before it is taken for lost. It doubles, up to the most.
const FIRST_PATIENCE: Duration = Duration::from_millis(200);
const MOST_PATIENCE: Duration = Duration::from_millis(800);
/// A host has nothing to say to those in its lines, so for them its silence counts only after this.
/// Otherwise each node would be for ever probing the copies of every busy host.
const LINE_SILENCE: Duration = Duration::from_millis(200);
const FEW_HOSTS: usize = 8;
/// However many hosts are silent. Every gateway asks the same few nodes.
const ASK_FOR_MAP_EVERY: Duration = Duration::from_millis(100);
/// A host that has been silent for long gets this much more time for each new query. It covers an
/// election, in case the host's majority has only just come back.
pub const LAST_CHANCE: Duration = Duration::from_secs(1);

/// What the gateway wants a reply for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Query(FetchId),
    /// That of the batch with this priority.
    Snapshot(Priority),
    Vote(TxId),
    Decide(TxId),
    Watch,
    /// Only to know that it need not be sent again.
    Tidy,
}

/// What the transport has to tell the rest of the gateway.
#[derive(Clone, Debug)]
pub enum Event {
    Reply {
        purpose: Purpose,
        host: HostId,
        term: Term,
        reply: Reply,
    },
    News(Term, Vec<Change>),
    /// Whatever the last leader held in memory is gone.
    NewTerm(HostId),
    Unreachable(FetchId, HostId),
}

/// A gateway's message for a node, which may be its own.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// Where it goes.
    pub to: NodeId,
    /// What it says.
    pub message: PeerMessage,
    /// If not, it may wait a little for a packet that is going there anyway.
    pub urgent: bool,
}

#[derive(Clone, Debug)]
struct Pending {
    host: HostId,
    request: Request,
    purpose: Purpose,
    made: Time,
    /// The copy that has it, and when to give up on that.
    sent: Option<(NodeId, Time)>,
    patience: Duration,
}

impl Pending {
    /// Acknowledgements come late by design, so their absence says nothing about the leader at first.
    fn is_awaited(&self) -> bool {
        !matches!(self.purpose, Purpose::Decide(_) | Purpose::Tidy)
            || self.sent.is_none()
            || self.patience > FIRST_PATIENCE
    }

    /// A query that has had to be repeated is most likely waiting for a lock.
    fn is_in_line(&self) -> bool {
        matches!(self.purpose, Purpose::Query(_)) && self.patience > FIRST_PATIENCE
    }

    /// It may or may not have arrived.
    fn doubt(&mut self) {
        self.sent = None;
        if let Request::Commit(proposal) = &self.request
            && Rule::PrepareOnce.kept()
        {
            self.request = Request::QueryAndFence(proposal.id);
        }
    }
}

#[derive(Clone, Debug)]
pub struct Transport {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    /// The gateway's clock. It follows every reply, and every message carries it.
    pub clock: Clock,
    routes: BTreeMap<HostId, Route>,
    pending: FxHashMap<RequestId, Pending>,
    /// Hosts that a commit is being held back for.
    wanted: BTreeSet<HostId>,
    /// Whether some route is counting its leader's silence, which a sweep must stop.
    awaiting: bool,
    /// How many hosts were unsound at the last sweep.
    unsound: usize,
    ration: Ration,
    members_asked: usize,
    ask_for_map_at: Time,
    last_id: RequestId,
    swept: Time,
    events: VecDeque<Event>,
    out: Vec<Outgoing>,
}

impl Transport {
    pub fn new(node: NodeId, map: Arc<ClusterMap>, seed: u64) -> Self {
        let (routes, pending, wanted, events, out) = Default::default();
        let last_id = RequestId(seed >> 8);
        Self {
            node,
            map,
            clock: Clock::default(),
            routes,
            pending,
            wanted,
            awaiting: false,
            unsound: 0,
            ration: Ration::default(),
            members_asked: seed as u16 as usize,
            ask_for_map_at: Time(0),
            last_id,
            swept: Time(0),
            events,
            out,
        }
    }

    /// Sends a request, and keeps at it until it is answered or cancelled.
    pub fn ask(
        &mut self,
        host: HostId,
        request: Request,
        purpose: Purpose,
        now: Time,
    ) -> RequestId {
        self.last_id.0 += 1;
        let (leader, patience) = (self.route(host).leader, FIRST_PATIENCE);
        if let Some(leader) = leader {
            self.post(leader, host, self.last_id, request.clone());
        }
        let sent = leader.map(|leader| (leader, now + patience));
        let pending = Pending { host, request, purpose, made: now, sent, patience };
        self.pending.insert(self.last_id, pending);
        self.last_id
    }

    /// A host is not looked for where it no longer has a copy: that node may never answer again.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        for (&host, route) in &mut self.routes {
            if route.leader.take_if(|leader| !map.holders(host).any(|it| it == *leader)).is_some() {
                self.wanted.insert(host);
            }
        }
        self.map = map;
    }

    pub fn cancel(&mut self, id: RequestId) {
        self.pending.remove(&id);
    }

    /// Sends a request that has no reply, and that a timer at the host makes up for if it is lost.
    pub fn tell(&mut self, host: HostId, request: Request) {
        if let Some(leader) = self.route(host).leader {
            self.post(leader, host, RequestId::default(), request);
        }
    }

    /// Sends `message` once to each node that has a copy of `host`.
    pub fn tell_copies(&mut self, host: HostId, message: PeerMessage) {
        let copy = |to| Outgoing { to, message: message.clone(), urgent: true };
        self.out.extend(self.map.holders(host).map(copy));
    }

    /// Asks whether `node` leads any of `hosts`, where it may and is not known to.
    pub fn probe_copies_on(&mut self, node: NodeId, hosts: &[HostId]) {
        for &host in hosts {
            if self.route(host).leader != Some(node) && self.map.holders(host).any(|it| it == node)
            {
                self.post(node, host, RequestId::default(), Request::Probe);
            }
        }
    }

    /// Whether `host` seems well enough to prepare at. If not, it is looked for.
    pub fn is_sound(&mut self, host: HostId, now: Time) -> bool {
        let sound = self.route(host).is_sound(now);
        if !sound {
            self.wanted.insert(host);
        }
        sound
    }

    /// Whether `host` is unsound. While many are, the network is more likely slow, so it takes longer.
    pub fn seems_down(&mut self, host: HostId, now: Time) -> bool {
        !self.is_sound(host, now)
            && (self.unsound <= FEW_HOSTS || self.route(host).is_long_silent(now))
    }

    /// Wants a word from `host`, unless one is wanted already.
    pub fn sound_out(&mut self, host: HostId, now: Time) {
        if !self.route(host).is_expected() {
            self.ask_for_a_word(host, now);
        }
    }

    /// Its silence is counted until it answers, whatever else is cancelled.
    pub fn ask_for_a_word(&mut self, host: HostId, now: Time) {
        self.route(host).expect_answer(now);
        self.ask(host, Request::Watch(Vec::new()), Purpose::Watch, now);
    }

    pub fn is_unreachable(&mut self, host: HostId, now: Time) -> bool {
        self.route(host).is_unreachable(now)
    }

    pub fn any_unreachable(&self, now: Time) -> Option<HostId> {
        self.routes.iter().find(|(_, route)| route.is_unreachable(now)).map(|(&host, _)| host)
    }

    pub fn handle(&mut self, from: NodeId, message: FromHost, now: Time) {
        let FromHost { host, id, term, reply, clock } = message;
        self.clock.observe(clock, now);
        let route = self.route(host);
        let (old_leader, old_term) = (route.leader, route.term);
        let probed = route.probed;
        let is_current = match reply {
            Reply::NotLeader | Reply::Unknown => {
                route.hear_denial(from, term);
                false
            }
            _ => route.hear_leader(from, term, now),
        };
        if let Some(probed) = probed.filter(|_| is_current) {
            self.ration.note_answer(now - probed);
        }
        match reply {
            Reply::Serving => {}
            Reply::News(news) => {
                self.post(from, host, RequestId::default(), Request::Heard(term, news.number));
                self.events.push_back(Event::News(term, news.changes));
            }
            Reply::NotLeader | Reply::Busy | Reply::Unknown => self.take_back(id, from, &reply),
            // A watch is only as good as the leader that holds it.
            Reply::Versions(_) if !is_current => {}
            reply => {
                if let Some(Pending { purpose, .. }) = self.pending.remove(&id) {
                    self.events.push_back(Event::Reply { purpose, host, term, reply });
                }
            }
        }
        if is_current && term != old_term && old_term != Term(0) {
            self.events.push_back(Event::NewTerm(host));
        }
        if self.route(host).leader != old_leader {
            self.reroute(host, now);
        }
    }

    pub fn lose(&mut self, node: NodeId, now: Time) {
        for pending in
            self.pending.values_mut().filter(|it| it.sent.is_some_and(|(to, _)| to == node))
        {
            pending.doubt();
        }
        let led = self.routes.iter().filter(|(_, route)| route.leader == Some(node));
        for host in led.map(|(&host, _)| host).collect::<Vec<_>>() {
            self.route(host).leader = None;
            self.reroute(host, now);
        }
    }

    /// Repeats what is overdue, and looks for the leaders that have gone quiet.
    pub fn poll(&mut self, now: Time) {
        if now < self.next_timer() {
            return;
        }
        self.swept = now;
        let mut awaited = std::mem::take(&mut self.wanted);
        let mut unsent = Vec::new();
        for (&id, pending) in &mut self.pending {
            if pending.sent.is_some_and(|(_, deadline)| deadline <= now) {
                pending.patience = MOST_PATIENCE.min(pending.patience * 2);
                pending.doubt();
            }
            // A host that has long been silent is only probed, until it speaks.
            let is_gone = |route: &Route| route.is_long_silent(now);
            if pending.sent.is_none() && !self.routes.get(&pending.host).is_some_and(is_gone) {
                unsent.push(id);
            }
            let is_lively = |route: &Route| route.was_heard_within(LINE_SILENCE, now);
            let is_excused =
                pending.is_in_line() && self.routes.get(&pending.host).is_some_and(is_lively);
            if pending.is_awaited() && !is_excused {
                awaited.insert(pending.host);
            }
        }
        self.send_all(unsent, now);
        self.awaiting = false;
        for (_, route) in self.routes.iter_mut().filter(|(host, _)| !awaited.contains(host)) {
            route.expect_nothing();
        }
        self.unsound = self.routes.values().filter(|route| !route.is_sound(now)).count();
        let mut awaited = Vec::from_iter(awaited);
        awaited.sort_by_key(|host| self.routes.get(host).and_then(|route| route.probed));
        for host in awaited {
            self.probe(host, now);
            self.fail_if_unreachable(host, now);
        }
    }

    pub fn next_timer(&self) -> Time {
        let idle = self.pending.is_empty() && self.wanted.is_empty() && !self.awaiting;
        if idle { Time::NEVER } else { self.swept + SWEEP }
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn take_outgoing(&mut self, now: Time, out: &mut Vec<Outgoing>) {
        let clock = self.clock.read(now);
        for outgoing in &mut self.out {
            if let PeerMessage::ToHost(message) = &mut outgoing.message {
                message.clock = clock;
            }
        }
        out.append(&mut self.out);
    }

    fn route(&mut self, host: HostId) -> &mut Route {
        let home = || self.map.hosts.get(&host).and_then(|copies| copies.first().copied());
        self.routes.entry(host).or_insert_with(|| Route::new(home()))
    }

    /// The copy that was sent a request has handed it back. It goes out again at the next sweep.
    fn take_back(&mut self, id: RequestId, from: NodeId, reply: &Reply) {
        let held_by_sender = |it: &&mut Pending| it.sent.is_some_and(|(to, _)| to == from);
        match (self.pending.get_mut(&id).filter(held_by_sender), reply) {
            (Some(pending), Reply::Unknown) => pending.doubt(),
            (Some(pending), _) => pending.sent = None,
            (None, _) => {}
        }
    }

    /// Sends everything for `host` to its new leader, or starts looking for one.
    fn reroute(&mut self, host: HostId, now: Time) {
        let Some(leader) = self.route(host).leader else { return self.probe(host, now) };
        let mut stray = Vec::new();
        for (&id, pending) in self.pending.iter_mut().filter(|(_, it)| it.host == host) {
            match pending.sent {
                Some((to, _)) if to == leader => continue,
                Some(_) => pending.doubt(),
                None => {}
            }
            stray.push(id);
        }
        self.send_all(stray, now);
    }

    fn send_all(&mut self, mut ids: Vec<RequestId>, now: Time) {
        ids.sort();
        ids.into_iter().for_each(|id| self.send(id, now));
    }

    fn send(&mut self, id: RequestId, now: Time) {
        let host = self.pending[&id].host;
        let Some(leader) = self.route(host).leader else { return };
        let pending = self.pending.get_mut(&id).expect("it was there a moment ago");
        pending.sent = Some((leader, now + pending.patience));
        let request = pending.request.clone();
        self.post(leader, host, id, request);
    }

    fn probe(&mut self, host: HostId, now: Time) {
        self.awaiting = true;
        self.route(host).expect_answer(now);
        let route = self.routes.get_mut(&host).expect("it was just made");
        if !route.start_probe(&mut self.ration, now) {
            return;
        }
        let map = self.map.clone();
        for copy in map.holders(host) {
            self.post(copy, host, RequestId::default(), Request::Probe);
        }
        // It may have joined, or moved, since this node last heard.
        let is_lost = !map.hosts.contains_key(&host) || self.route(host).is_long_silent(now);
        if is_lost && now >= self.ask_for_map_at {
            self.ask_for_map_at = now + ASK_FOR_MAP_EVERY;
            self.tell_copies(HostId::DIRECTORY, PeerMessage::Epoch(map.epoch));
            // So may the directory. Each time it tries another member too.
            self.members_asked += 1;
            let place = self.members_asked % map.members.len().max(1);
            let ask = |&to| Outgoing { to, message: PeerMessage::Epoch(map.epoch), urgent: true };
            self.out.extend(map.members.keys().nth(place).map(ask));
        }
    }

    /// Only queries fail. A commit that may have been delivered must wait for its outcome.
    fn fail_if_unreachable(&mut self, host: HostId, now: Time) {
        if !self.route(host).is_unreachable(now) {
            return;
        }
        self.pending.retain(|_, pending| match pending.purpose {
            Purpose::Query(fetch) if pending.host == host && now - pending.made > LAST_CHANCE => {
                self.events.push_back(Event::Unreachable(fetch, host));
                false
            }
            _ => true,
        });
    }

    fn post(&mut self, to: NodeId, host: HostId, id: RequestId, request: Request) {
        let urgent =
            !matches!(request, Request::Forget(_) | Request::Unwatch(_) | Request::Heard(..));
        let message = PeerMessage::ToHost(ToHost { host, id, clock: Timestamp::NEVER, request });
        self.out.push(Outgoing { to, message, urgent });
    }
}
