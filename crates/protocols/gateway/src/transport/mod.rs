//! Getting each request to its host's leader, and a reply back.
//!
//! A link loses nothing until it breaks, and a leader answers every request that it is given. So a
//! request is sent once, and repeated only on an event: its link breaks, the host has a new leader,
//! or the leader hands the request back. Delay alone repeats nothing, so it cannot add to the load
//! that caused it.
//!
//! Commits are the exception. A refusal is not logged, so a duplicate of a commit could be accepted
//! after the original was refused. A commit is therefore sent again only when a replica says that
//! it did nothing with it. Whenever else a commit may have been lost, the transport sends a status
//! query instead, which either finds the commit or fences it out.

mod breaks;
mod bulk;
mod cut_off;
mod route;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::detector::Detector;
use tessel_base::{BoxedMap, Clock, Haste, Time};
use tessel_wire::deferred::Look;
use tessel_wire::host::{Change, FromHost, Reply, Request, ToHost};
use tessel_wire::leisure::Leisure;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, HostId, NodeId, Priority, RequestId, Term, Timestamp, TxId};

use self::breaks::Breaks;
use self::bulk::Bulk;
pub use self::cut_off::CutOffCheck;
use self::route::Route;
use super::ids::{Caller, FetchId};
use crate::{rules, timing};

/// About how many packets it takes to probe a host's replicas, and to have them recover transactions.
const PROBE_PACKETS: u32 = 6;
const HELP_PACKETS: u32 = 15;
/// How many members are asked at a time whether they have a newer map.
const ASKED_FOR_MAP: usize = 4;

/// What the gateway wants a reply for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Query(FetchId),
    /// The snapshot of the batch that has this priority.
    Snapshot(Priority),
    Vote(TxId),
    /// A claim's vote, or its wait for an item. Either may take long at a host that is well.
    Claim(TxId),
    Decide(TxId),
    /// A decision that a caller is waiting for, since it places a job.
    Place(TxId),
    /// The results of a transaction that is known to have committed.
    Results(TxId),
    /// Whether the bounds of this request's commit hold.
    Bounds(Caller),
    Look(u64),
    /// What the directory knows of the feed, for this new host.
    Introduction(HostId),
    Watch,
    /// The reply only shows that the request need not be sent again.
    Tidy,
}

impl Purpose {
    /// Whether a caller is waiting for the reply. Otherwise it is a bare acknowledgement, which a
    /// host may delay.
    fn is_awaited(self) -> bool {
        !matches!(self, Self::Decide(_) | Self::Tidy)
    }

    /// Whether a wakeup may depend on the reply, or locks are held until it comes.
    fn is_urgent(self) -> bool {
        matches!(
            self,
            Self::Watch | Self::Claim(_) | Self::Look(_) | Self::Results(_) | Self::Snapshot(_)
        )
    }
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
    /// The host has kept locks for these priorities for a long time, and asks whether they are
    /// still wanted.
    Holding(HostId, Vec<Priority>),
    /// A participant has been waiting a long time for this transaction's decision.
    Undecided(TxId, Vec<HostId>),
    /// A participant needs the results of this transaction.
    NeedsResults(TxId),
    /// This host wants a look taken at another.
    Look(HostId, Arc<Look>),
    /// The host has a new leader, or may have, so the locks and watches that the last leader kept
    /// in memory are gone.
    NewTerm(HostId),
    Unreachable(FetchId, HostId),
    /// The fetch is waiting at this host for a transaction that has long been undecided.
    Stuck(FetchId, HostId),
}

/// A gateway's message for a node, which may be its own.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// The receiving node.
    pub to: NodeId,
    /// The message.
    pub message: PeerMessage,
    /// Whether to send it at once. Otherwise it may wait a little for a packet that is going to
    /// that node anyway.
    pub urgent: bool,
}

/// A request that has not been answered.
#[derive(Clone, Debug)]
pub struct Pending {
    host: HostId,
    pub request: Request,
    pub purpose: Purpose,
    made: Time,
    /// The replica to which the request was last sent.
    holder: Option<NodeId>,
}

impl Pending {
    /// Notes that the request may or may not have taken effect.
    fn doubt(&mut self) {
        self.holder = None;
        if let Some(proposal) = self.request.proposal()
            && tessel_base::rules::PrepareOnce.kept()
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
    /// How long a bare acknowledgement may take before it counts as late.
    pub acknowledgement_delay: Duration,
    routes: FxHashMap<HostId, Route>,
    pending: BoxedMap<RequestId, Pending>,
    /// The requests that a busy leader has handed back, and when to send each again.
    postponed: BTreeSet<(Time, RequestId)>,
    bulk: Bulk,
    breaks: Breaks,
    /// When some route is next to be checked.
    check_at: Time,
    /// See [`Self::out_of_reach`].
    out_of_reach: Vec<(HostId, Vec<NodeId>)>,
    /// Whether the node [was in touch](Detector::is_in_touch) when those were found.
    is_in_touch: bool,
    /// How many searches have found a leader that was not known, since the last poll.
    useful_searches: u32,
    /// The requests for help that each host's replicas are to get at the next poll.
    pleas: BTreeMap<HostId, Vec<PeerMessage>>,
    ask_for_map_at: Time,
    members_asked: usize,
    last_id: RequestId,
    events: VecDeque<Event>,
    out: Vec<Outgoing>,
}

/// Sending.
impl Transport {
    pub fn new(node: NodeId, map: Arc<ClusterMap>, seed: u64) -> Self {
        let (clock, routes, pending, postponed, bulk, events, out) = Default::default();
        Self {
            node,
            map,
            clock,
            acknowledgement_delay: timing::ACKNOWLEDGEMENT_DELAY,
            routes,
            pending,
            postponed,
            bulk,
            breaks: Breaks::default(),
            check_at: Time::NEVER,
            out_of_reach: Vec::new(),
            is_in_touch: false,
            useful_searches: 0,
            pleas: BTreeMap::new(),
            ask_for_map_at: Time(0),
            members_asked: seed as u16 as usize,
            last_id: RequestId(seed >> 8),
            events,
            out,
        }
    }

    /// Sends a request, and sends it again when necessary until it is answered or cancelled.
    pub fn ask(
        &mut self,
        host: HostId,
        request: Request,
        purpose: Purpose,
        now: Time,
    ) -> RequestId {
        self.last_id = self.last_id.next_with(match (purpose, &request) {
            (Purpose::Decide(_), _) => Leisure::Decision,
            (_, Request::Forget(_)) => Leisure::Forgetting,
            _ => Leisure::None,
        });
        let delay = self.acknowledgement_delay;
        let holder = self.change_route(host, |route| {
            route.add_request(purpose, delay, now);
            route.leader
        });
        let holder = holder.filter(|&leader| self.bulk.admit(leader, self.last_id, &request));
        if let Some(leader) = holder {
            self.post(leader, host, self.last_id, request.clone());
        }
        self.pending.insert(self.last_id, Pending { host, request, purpose, made: now, holder });
        self.last_id
    }

    pub fn pending(&self, id: RequestId) -> Option<&Pending> {
        self.pending.get(&id)
    }

    pub fn cancel(&mut self, id: RequestId) {
        self.remove(id);
    }

    /// Sends a request that has no reply. If it is lost, the host later asks about the lock or
    /// intent that the request would have removed.
    pub fn tell(&mut self, host: HostId, request: Request) {
        if let Some(leader) = self.leader(host) {
            self.post(leader, host, RequestId::default(), request);
        }
    }

    /// Sends `message` once to each node that has a replica of `host`, if the retry budget allows.
    pub fn tell_replicas(&mut self, host: HostId, message: PeerMessage) {
        self.pleas.entry(host).or_default().push(message);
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

    /// Sends a request to its host's leader, if it has one and the request is still to be sent.
    fn send(&mut self, id: RequestId) {
        let Some(pending) = self.pending.get_mut(&id).filter(|it| it.holder.is_none()) else {
            return;
        };
        let leader = self.routes[&pending.host].leader;
        pending.holder = leader.filter(|&leader| self.bulk.admit(leader, id, &pending.request));
        if let Some(leader) = pending.holder {
            let (host, request) = (pending.host, pending.request.clone());
            self.post(leader, host, id, request);
        }
    }

    fn post(&mut self, to: NodeId, host: HostId, id: RequestId, request: Request) {
        let urgent = !matches!(
            request,
            Request::Forget(_) | Request::Unwatch(_) | Request::Pin(_) | Request::Heard(..)
        );
        let message = PeerMessage::ToHost(ToHost { host, id, clock: Timestamp::NEVER, request });
        self.out.push(Outgoing { to, message, urgent });
    }

    fn remove(&mut self, id: RequestId) -> Option<Purpose> {
        let Pending { host, purpose, .. } = *self.pending.remove(&id)?;
        self.route(host).remove_request(purpose);
        Some(purpose)
    }
}

/// What is known of the hosts.
impl Transport {
    pub fn leader(&mut self, host: HostId) -> Option<NodeId> {
        self.route(host).leader
    }

    pub fn hosts_led_by(&self, node: NodeId) -> Vec<HostId> {
        self.routes
            .iter()
            .filter(|(_, it)| it.leader == Some(node))
            .map(|(&host, _)| host)
            .collect()
    }

    /// The node that leads `host`. If no leader is known, or the leader is suspected, starts a
    /// search and returns `None`.
    pub fn sound_leader(&mut self, host: HostId, now: Time) -> Option<NodeId> {
        let route = self.route(host);
        if route.is_sound() {
            return route.leader;
        }
        self.change_route(host, |route| route.want(now));
        None
    }

    pub fn is_sound(&mut self, host: HostId, now: Time) -> bool {
        self.sound_leader(host, now).is_some()
    }

    /// Probes the leader of `host`, to find out whether it still answers even though no request is
    /// waiting.
    pub fn sound_out(&mut self, host: HostId, now: Time) {
        if self.change_route(host, |route| route.sound_out(now)) {
            self.tell(host, Request::Probe);
        }
    }

    /// Sounds out the leaders whose leases are due.
    fn renew_leases(&mut self, now: Time) {
        let due = self.routes.iter().filter(|(_, route)| route.renewal_due() <= now);
        for host in Vec::from_iter(due.map(|(&host, _)| host)) {
            self.sound_out(host, now);
        }
    }

    /// Makes the checks on these hosts urgent for a while.
    pub fn hurry(&mut self, hosts: &[HostId], now: Time) {
        hosts.iter().for_each(|&host| self.route(host).hurry(now));
    }

    /// Whether `host` has had no leader for longer than a failover takes.
    pub fn is_lost(&self, host: HostId, now: Time) -> bool {
        self.routes.get(&host).is_some_and(|route| route.is_lost(now))
    }

    /// Notes whether any call is parked on `host`. The gateway holds a [lease](route) there while one is.
    pub fn set_parked(&mut self, host: HostId, has_parks: bool, now: Time) {
        self.change_route(host, |route| route.set_parked(has_parks, now));
    }

    pub fn is_unreachable(&self, host: HostId, now: Time) -> bool {
        self.routes.get(&host).is_some_and(|route| route.is_unreachable(now))
    }

    /// The hosts that another node might reach, though this one cannot. Most of their replicas are
    /// silent, or the search for their leader has been long. An election is neither. Each comes with its silent replicas.
    pub fn out_of_reach(&self) -> &[(HostId, Vec<NodeId>)] {
        &self.out_of_reach
    }

    /// Those of them for which a worker that is merely kept waiting should look for another node.
    pub fn worth_moving_for(&self) -> impl Iterator<Item = HostId> {
        let is_worth_it = |host: &HostId| !self.is_in_touch || self.routes[host].is_needed();
        self.out_of_reach.iter().map(|it| it.0).filter(is_worth_it)
    }

    /// For each host that owes a vote, when the oldest such vote was asked for.
    pub fn oldest_votes(&self) -> FxHashMap<HostId, Time> {
        let mut oldest = FxHashMap::default();
        for vote in self.pending.values().filter(|it| matches!(it.purpose, Purpose::Vote(_))) {
            let since = oldest.entry(vote.host).or_insert(vote.made);
            *since = vote.made.min(*since);
        }
        oldest
    }

    /// Whether some host's leader is being searched for.
    pub fn is_searching(&self) -> bool {
        self.routes.values().any(Route::is_searching)
    }

    fn route(&mut self, host: HostId) -> &mut Route {
        let home = || self.map.hosts.get(&host).and_then(|replicas| replicas.first().copied());
        self.routes.entry(host).or_insert_with(|| Route::new(home()))
    }

    /// Changes a route, and sets the timer for its next check.
    fn change_route<T>(&mut self, host: HostId, change: impl FnOnce(&mut Route) -> T) -> T {
        let route = self.route(host);
        let before = route.next_check();
        let (result, after) = (change(route), route.next_check());
        if after < before {
            self.check_at = self.check_at.min(after);
        }
        result
    }
}

/// Events.
impl Transport {
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn handle(&mut self, from: NodeId, message: FromHost, now: Time) {
        let FromHost { host, id, term, reply, clock } = message;
        self.clock.observe(clock, now);
        self.bulk.on_reply(from, id);
        let route = self.route(host);
        let (old_leader, old_term) = (route.leader, route.term);
        let is_denial = matches!(reply, Reply::NotLeader | Reply::Unknown);
        let is_current = !is_denial && route.believes(term, now);
        // An unprompted message does not show that the leader gets this gateway's requests.
        let is_prompted = !matches!(
            reply,
            Reply::News(_)
                | Reply::Holding(_)
                | Reply::Undecided(..)
                | Reply::Stuck
                | Reply::NeedsResults(_)
                | Reply::Look(_)
        );
        let is_found = is_current && (is_prompted || (old_leader, old_term) != (Some(from), term));
        // A host that was lost may have come back from old disks, and be in its last term again.
        let is_new_term = is_current && term != old_term || is_found && route.is_lost(now);
        if is_found && route.is_searching() {
            // If the fault was the network's, the other searches will now succeed too.
            self.useful_searches += u32::from(old_leader != Some(from));
            self.routes.values_mut().for_each(|route| route.probe_again(now));
        }
        self.dispatch(from, FromHost { host, id, term, reply, clock }, is_current, now);
        let delay = self.acknowledgement_delay;
        let leader = self.change_route(host, |route| {
            if is_found {
                route.hear_leader(from, term, delay, now);
            } else if is_denial {
                route.hear_denial(from, term);
            }
            route.leader
        });
        if is_new_term && old_term != Term(0) {
            self.events.push_back(Event::NewTerm(host));
        }
        if let Some(leader) = leader.filter(|_| leader != old_leader) {
            self.redirect(host, leader);
        }
        while let Some(id) = self.bulk.next_released(from) {
            self.send(id);
        }
    }

    /// A leader's announcement counts as its own word, even though other nodes have passed it on.
    pub fn hear_of_leader(&mut self, host: HostId, term: Term, leader: NodeId, now: Time) {
        if self.map.holders(host).any(|it| it == leader) && term > self.route(host).term {
            let (id, clock, reply) = (RequestId::default(), Timestamp::NEVER, Reply::Serving);
            // Unlike the answer to a probe, this is no sign that other searches would succeed.
            self.route(host).end_search();
            self.handle(leader, FromHost { host, id, term, clock, reply }, now);
        }
    }

    /// The link to `node` has broken, so requests or their replies may have been lost. They are sent
    /// again once a leader has been heard from.
    pub fn handle_broken_link(&mut self, node: NodeId, is_dead: bool, now: Time) {
        if is_dead || self.breaks.note(node, now) {
            self.doubt_node(node, is_dead, now);
        }
    }

    fn doubt_node(&mut self, node: NodeId, is_dead: bool, now: Time) {
        self.pending.values_mut().filter(|it| it.holder == Some(node)).for_each(Pending::doubt);
        self.bulk.on_broken_link(node);
        for (&host, route) in &mut self.routes {
            route.lose_link(node, now);
            if !is_dead
                && route.is_searching()
                && self.map.holders(host).any(|replica| replica == node)
            {
                route.probe_again(now);
            }
            self.check_at = self.check_at.min(route.next_check());
        }
    }

    /// A host is not looked for where it no longer has a replica: that node may never answer again.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        for (&host, route) in &mut self.routes {
            route.leader.take_if(|leader| !map.holders(host).any(|it| it == *leader));
            if !map.holders(host).eq(self.map.holders(host)) {
                route.probe_again(Time(0));
            }
            self.check_at = self.check_at.min(route.next_check());
        }
        self.map = map;
    }

    fn dispatch(&mut self, from: NodeId, message: FromHost, is_current: bool, now: Time) {
        let FromHost { host, id, term, reply, .. } = message;
        let event = match reply {
            Reply::News(news) => {
                self.post(from, host, RequestId::default(), Request::Heard(term, news.number));
                Event::News(term, news.changes)
            }
            Reply::Holding(priorities) => Event::Holding(host, priorities),
            Reply::Undecided(id, hosts) => Event::Undecided(id, hosts),
            Reply::NeedsResults(id) => Event::NeedsResults(id),
            Reply::Look(look) => Event::Look(host, look),
            Reply::Stuck => match self.pending.get(&id) {
                Some(&Pending { purpose: Purpose::Query(fetch), .. }) => Event::Stuck(fetch, host),
                _ => return,
            },
            Reply::NotLeader | Reply::Busy => return self.take_back(id, from, false, now),
            // A probe has the id of a request that its link had no room for, and never a commit's.
            Reply::Serving => return self.take_back(id, from, false, now),
            Reply::Unknown | Reply::Dropped => return self.take_back(id, from, true, now),
            // A watch ends with its leader, so one that an earlier leader set must be set again.
            Reply::Versions(_) if !is_current => return self.take_back(id, from, false, now),
            reply => match self.remove(id) {
                Some(purpose) => Event::Reply { purpose, host, term, reply },
                None => return,
            },
        };
        self.events.push_back(event);
    }

    /// Handles a request that a replica has handed back. If the gateway still believes that the
    /// replica leads, it sends the request there again after a pause.
    fn take_back(&mut self, id: RequestId, from: NodeId, is_in_doubt: bool, now: Time) {
        let Some(pending) = self.pending.get_mut(&id).filter(|it| it.holder == Some(from)) else {
            return;
        };
        pending.holder = None;
        if is_in_doubt {
            pending.doubt();
        }
        let pause = ((now - pending.made) / 4).clamp(timing::SWEEP_INTERVAL, timing::MIN_TIMEOUT);
        self.postponed.insert((now + pause, id));
    }

    /// Sends a host's new leader every unanswered request that it does not have, oldest first.
    fn redirect(&mut self, host: HostId, leader: NodeId) {
        let mut stray = Vec::new();
        for (&id, pending) in self.pending.iter_mut() {
            if pending.host == host && pending.holder != Some(leader) {
                if pending.holder.is_some() {
                    pending.doubt();
                }
                stray.push(id);
            }
        }
        stray.sort();
        stray.into_iter().for_each(|id| self.send(id));
    }
}

/// Timers.
impl Transport {
    /// Sends the postponed requests that are due, and searches for the leaders that have gone quiet.
    pub fn poll(&mut self, detector: &mut Detector, now: Time) {
        for node in self.breaks.take_due(now) {
            self.doubt_node(node, false, now);
        }
        while let Some(&(_, id)) = self.postponed.first().filter(|(due, _)| *due <= now) {
            self.postponed.pop_first();
            self.send(id);
        }
        // A search that succeeds pays for two more, so a gateway that has lost many leaders soon finds all.
        detector.budget.refund(2 * PROBE_PACKETS * std::mem::take(&mut self.useful_searches));
        self.send_pleas(detector, now);
        if now < self.check_at {
            return;
        }
        self.renew_leases(now);
        let (mut to_probe, mut any_unreachable, mut next) = (Vec::new(), false, Time::NEVER);
        self.out_of_reach.clear();
        for (&host, route) in &mut self.routes {
            if route.next_check() <= now {
                to_probe.extend(
                    route.check(detector, now).map(|due| (route.haste(detector, now), due, host)),
                );
            }
            if let Some(asked_at) = route.asked_at() {
                // A silent replica may lead, behind a broken link. Suspecting it starts a detour.
                let is_silent = |&replica: &NodeId| {
                    !detector.has_heard(replica, asked_at)
                        && detector.suspects(replica, asked_at, route.haste(detector, now), now)
                };
                let silent = Vec::from_iter(self.map.holders(host).filter(is_silent));
                if 2 * silent.len() > self.map.holders(host).count()
                    || route.searched_for(now) > timing::OUT_OF_REACH_AFTER
                {
                    self.out_of_reach.push((host, silent));
                }
            }
            any_unreachable |= route.is_unreachable(now);
            next = next.min(route.next_check());
        }
        self.check_at = next.max(now + timing::SWEEP_INTERVAL);
        self.is_in_touch = !self.out_of_reach.is_empty() && detector.is_in_touch(now);
        to_probe.sort();
        for (haste, due, host) in to_probe {
            if detector.budget.take(PROBE_PACKETS, haste, due, now) {
                self.route(host).note_probed(2 * detector.timeout(now), now);
                for replica in self.map.clone().holders(host) {
                    self.post(replica, host, RequestId::default(), Request::Probe);
                }
            } else if let Some(leader) = self.route(host).take_returned(detector)
                && rules::ReturnedLeadersAreProbed.kept()
            {
                self.post(leader, host, RequestId::default(), Request::Probe);
            }
            self.seek_map(host, now);
        }
        if any_unreachable {
            self.fail_unreachable_queries(now);
        }
    }

    pub fn next_timer(&self) -> Time {
        let postponed = self.postponed.first().map_or(Time::NEVER, |&(due, _)| due);
        postponed.min(self.check_at).min(self.breaks.next_timer())
    }

    fn send_pleas(&mut self, detector: &mut Detector, now: Time) {
        while let Some((host, messages)) = self.pleas.pop_first() {
            if detector.budget.take(HELP_PACKETS, Haste::Ordinary, now, now) {
                for to in self.map.holders(host) {
                    let plea =
                        |it: &PeerMessage| Outgoing { to, message: it.clone(), urgent: true };
                    self.out.extend(messages.iter().map(plea));
                }
            }
        }
    }

    /// A host that is not found may have joined, or moved, since this node last had a map. Any member has the
    /// newest, so they are asked in turn, and a lost host does not send every gateway to the same one.
    fn seek_map(&mut self, host: HostId, now: Time) {
        let (map, is_lost) = (&self.map, self.is_lost(host, now));
        if (is_lost || !map.hosts.contains_key(&host)) && now >= self.ask_for_map_at {
            let pause = timing::MAP_SEARCH_INTERVAL_PER_MEMBER * map.members.len() as u32;
            self.ask_for_map_at = now + pause.max(timing::MAX_BACKOFF);
            let first = self.members_asked % map.members.len().max(1);
            self.members_asked += ASKED_FOR_MAP;
            let ask = |to| Outgoing { to, message: PeerMessage::Epoch(map.epoch), urgent: true };
            self.out.extend(map.others_from(first, self.node).take(ASKED_FOR_MAP).map(ask));
        }
    }

    /// Only queries fail. A commit that may have been delivered must wait for its outcome.
    fn fail_unreachable_queries(&mut self, now: Time) {
        let mut failed = Vec::new();
        for (&id, &Pending { host, purpose, made, .. }) in self.pending.iter() {
            if let Purpose::Query(fetch) = purpose
                && now - made > timing::LAST_CHANCE
                && self.is_unreachable(host, now)
            {
                failed.push((id, Event::Unreachable(fetch, host)));
            }
        }
        for (id, event) in failed {
            self.remove(id);
            self.events.push_back(event);
        }
    }
}
