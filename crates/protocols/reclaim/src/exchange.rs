//! Sending requests to hosts and gateways, a few at a time.
//!
//! A request goes first to the node where its host or gateway (its **party**) should be. If that
//! node cannot serve it, or the link breaks, or no reply comes for a long time, it goes to another
//! node, which forwards it. It fails once a few nodes have been tried. Nothing is repeated after
//! that, and the next collection starts afresh.
//!
//! While the gateway is overloaded, a collector waits longer for each reply. If the collector is
//! ahead of its schedule, it also keeps only one request outstanding. A collector that is behind
//! does not hold back, since garbage must be reclaimed within five minutes even under overload (P5
//! in `docs/promises.md`).

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_wire::reclaim::{Body, Party, Reply, Request};
use tessel_wire::{ClusterMap, NodeId, RequestId};

use super::{Outbox, Pace, Site};

/// The most requests that are outstanding.
const WINDOW: usize = 8;
/// How many other nodes are tried when a gateway cannot be reached.
const DETOURS: usize = 2;

/// Whether work gives way to the workers' calls under overload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Early,
    Due,
}

/// A request, and its reply unless it failed.
pub type Response = (Party, Request, Option<Reply>);

#[derive(Default)]
pub struct Exchange {
    waiting: VecDeque<(Party, Request)>,
    sent: BTreeMap<RequestId, Call>,
    /// The calls that are to go to their next node.
    bounced: Vec<Call>,
    responses: VecDeque<Response>,
    /// For each party that could not be reached through its first node, the node through which it
    /// was reached.
    detours: BTreeMap<Party, NodeId>,
}

struct Call {
    party: Party,
    request: Request,
    /// The nodes to try, of which `tried` have been.
    route: Vec<NodeId>,
    tried: usize,
    /// When the call will go to its next node, and how far overload can postpone that.
    deadline: Time,
    last_deadline: Time,
}

impl Exchange {
    pub fn ask(&mut self, party: Party, request: Request) {
        self.waiting.push_back((party, request));
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() + self.sent.len() + self.bounced.len() < WINDOW
    }

    /// Whether every request has had its response taken.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
            && self.sent.is_empty()
            && self.bounced.is_empty()
            && !self.is_ready()
    }

    pub fn is_ready(&self) -> bool {
        !self.responses.is_empty()
    }

    pub fn take(&mut self) -> Option<Response> {
        self.responses.pop_front()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.sent.contains_key(&id)
    }

    pub fn handle(&mut self, id: RequestId, reply: Option<Reply>) {
        let Some(call) = self.sent.remove(&id) else { return };
        if reply.is_none() {
            return self.bounced.push(call);
        }
        if call.tried > 1 {
            self.detours.insert(call.party, call.node());
        }
        self.responses.push_back((call.party, call.request, reply));
    }

    pub fn handle_broken_link(&mut self, peer: NodeId) {
        let broken = self.sent.extract_if(.., |_, call| call.node() == peer);
        self.bounced.extend(broken.map(|(_, call)| call));
    }

    pub fn poll(&mut self, urgency: Urgency, site: &Site, out: &mut Outbox) {
        if self.is_idle() {
            return;
        }
        let is_overloaded = !site.gateway.has_spare_budget();
        if is_overloaded {
            self.extend_deadlines(site.pace(), site.now);
        }
        let window = if is_overloaded && urgency == Urgency::Early { 1 } else { WINDOW };
        self.send(window, site.gateway.map(), site.pace(), site.now, out);
    }

    fn extend_deadlines(&mut self, pace: Pace, now: Time) {
        for call in self.sent.values_mut() {
            call.deadline = call.last_deadline.min(now + pace.reply_timeout());
        }
    }

    fn send(&mut self, window: usize, map: &ClusterMap, pace: Pace, now: Time, out: &mut Outbox) {
        let late = self.sent.extract_if(.., |_, call| call.deadline <= now);
        self.bounced.extend(late.map(|(_, call)| call));
        while let Some(mut call) = self.bounced.pop().or_else(|| self.start(window, map, out.me)) {
            if call.tried == call.route.len() {
                self.responses.push_back((call.party, call.request, None));
                continue;
            }
            (call.tried, call.deadline) = (call.tried + 1, now + pace.reply_timeout());
            call.last_deadline = now + pace.long_reply_timeout();
            let id = out.next_id();
            out.send(call.node(), id, Body::Request(call.party, Box::new(call.request.clone())));
            self.sent.insert(id, call);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.sent.values().map(|call| call.deadline).fold(Time::NEVER, Time::min)
    }

    fn start(&mut self, window: usize, map: &ClusterMap, me: NodeId) -> Option<Call> {
        let (party, request) = self.waiting.pop_front_if(|_| self.sent.len() < window)?;
        let mut route = route(party, map, me);
        route.sort_by_key(|node| self.detours.get(&party) != Some(node));
        Some(Call {
            party,
            request,
            route,
            tried: 0,
            deadline: Time::NEVER,
            last_deadline: Time::NEVER,
        })
    }
}

impl Call {
    fn node(&self) -> NodeId {
        self.route[self.tried - 1]
    }
}

/// The nodes to try for `party`, in order. For a host they are its replicas, which know its leader.
/// For a gateway they are its own node and then a few others, since any node can forward to it.
fn route(party: Party, map: &ClusterMap, me: NodeId) -> Vec<NodeId> {
    let mut route = Vec::new();
    match party {
        Party::Host(host) => {
            route.extend(map.hosts.get(&host).into_iter().flatten());
            let moving = map.moves.get(&host).into_iter().flat_map(|it| &it.visited);
            route.extend(Vec::from_iter(moving.filter(|node| !route.contains(*node))));
        }
        Party::Gateway(node) if map.has_dismissed(node) => {}
        Party::Gateway(node) => {
            let others = map.members.range(node..).chain(map.members.range(..node));
            let others = others.map(|(&other, _)| other).filter(|&it| it != node && it != me);
            route.extend([node].into_iter().chain(others.take(DETOURS)));
        }
    }
    route.retain(|&node| !map.has_dismissed(node));
    route
}

#[test]
fn under_overload_one_request_is_out_and_is_not_soon_repeated() {
    let mut out = Outbox { me: NodeId(1), last_id: 0, messages: Vec::new(), effects: Vec::new() };
    let mut exchange = Exchange::default();
    (2..6).for_each(|node| exchange.ask(Party::Gateway(NodeId(node)), Request::Enrol(Vec::new())));
    let late = Time(0) + Pace::default().reply_timeout() * 2;
    for (window, now, sent) in [(1, Time(0), 1), (1, late, 1), (WINDOW, late, 4)] {
        if window < WINDOW {
            exchange.extend_deadlines(Pace::default(), now);
        }
        exchange.send(window, &ClusterMap::default(), Pace::default(), now, &mut out);
        assert_eq!(out.messages.len(), sent);
    }
}

#[test]
fn under_overload_a_lost_reply_costs_only_a_few_periods() {
    let (pace, mut exchange) = (Pace::QUICKEST, Exchange::default());
    let mut out = Outbox { me: NodeId(1), last_id: 0, messages: Vec::new(), effects: Vec::new() };
    exchange.ask(Party::Gateway(NodeId(2)), Request::Enrol(Vec::new()));
    for period in 0..5 {
        let now = Time(0) + pace.0 * period;
        exchange.extend_deadlines(pace, now);
        exchange.send(WINDOW, &ClusterMap::default(), pace, now, &mut out);
    }
    assert!(matches!(exchange.take(), Some((_, _, None))));
}

#[test]
fn a_collection_asks_about_only_so_many_workers_at_once() {
    use tessel_wire::peer::PeerMessage;
    use tessel_wire::reclaim::Holder;

    use tessel_io::Effect;

    let (process, node) = (std::sync::Arc::default(), NodeId(1));
    let first = Holder { session: Default::default(), connection: 1, node, process };
    let holders =
        Vec::from_iter((0..130_000).map(|it| Holder { session: it.into(), ..first.clone() }));
    let mut exchange = Exchange::default();
    let mut roots = super::roots::RootSet::default();
    roots.list(holders.iter());
    roots.ask(None, &mut exchange);
    let (mut reclaimer, mut effects) = (super::Reclaimer::new(node, 0), Vec::new());
    for (party, request) in exchange.waiting {
        let (origin, body) = (NodeId(2), Body::Request(party, request.into()));
        reclaimer.handle(origin, tessel_wire::reclaim::Message { origin, id: RequestId(1), body });
    }
    let gateway = &mut tessel_gateway::Gateway::new(node, Default::default(), 0);
    let (mut site, mut answered) =
        (Site { gateway, replicas: &mut Default::default(), now: Time(1) }, 0);
    reclaimer.machine = "another".into();
    while answered < holders.len() {
        reclaimer.poll(&mut site, &mut effects);
        let before = answered;
        for effect in effects.drain(..) {
            if let Effect::Peer(_, PeerMessage::Reclaim(message)) = effect
                && let Body::Reply(Some(reply)) = message.body
                && let Reply::Roots(roots) = *reply
            {
                answered += roots.statuses.len();
            }
        }
        assert!((1..10_000).contains(&(answered - before)), "one turn looked at too many or none");
        assert_eq!(reclaimer.next_timer() <= site.now, answered < holders.len());
    }
}
