//! Garbage collection. Each host's leader looks for garbage by starting from its own *suspects*,
//! the variables that may have become garbage. It talks only to the hosts and gateways that may
//! refer to what those suspects lead to.
//!
//! A host counts the references that it stores. For each of its variables it also *lists* the other hosts
//! that have ever stored one (reference listing, as in Birrell's network objects). A variable becomes
//! a *suspect* when it is created, and when a write adds or removes a reference to it. A *collection*
//! is a trial deletion (Lins; Bacon and Rajan) of the subgraph that one host's suspects reach:
//!
//! ```text
//! Examine    read the subgraph, and each listed host's counts, from snapshots      collection, graph
//! Roots      ask gateways and sponsors what the connections enrolled there hold    roots, holds
//! Validate   ask each host which variables were used since its snapshot            host
//! Doom       have each host close the garbage to programs, unless one has adopted it
//! Sentence   log that what is doomed is to be deleted, whatever fails              sentences
//! Sweep      delete what nothing outside leads to, and spill what is only possibly live
//! ```
//!
//! # Invariants
//!
//! The *hosts of* a variable are its own host, and those that any of its hosts lists for it. A variable that came from a
//! backup or an earlier version has no list, and its hosts are all hosts. So are those of a variable that is
//! older than an override, which may have lost a part of any list (`host/src/overrides.rs`).
//!
//! - **Listed.** Only the hosts of a variable store references to it. The commit that first stores one
//!   at a host also has the variable's own host as a participant, and lists it there. Lists only grow.
//! - **Passed on.** The exception is a commit that stores a deferred take's item, whose participants are
//!   chosen before the item is. The host that gives up the item lists the others, in the same step. It
//!   reports that list with its counts, from one snapshot. If the take came after the snapshot, the host's
//!   barrier has recorded the variable.
//! - **Enrolled.** A program gets a reference in one of two ways. Either a host of the variable
//!   accepts a commit or a confirmation that relies on the reference, or that host accepts an
//!   *adoption*: a worker's report of a handle that came from outside any transaction, such as from
//!   an id or a fork (`worker/holding.rs`). Both are called *acceptances* below. Before an
//!   acceptance, the connection has declared its hold to its gateway, and is enrolled in that
//!   host's log. An enrolment lasts until the session ends, or until a later connection of the
//!   session declares every hold again and replaces it. Until an adoption has been accepted, the
//!   process that passed the reference on must keep its own.
//! - **Sponsored.** Instead of enrolling the connection, the accepting host may log the
//!   connection's two *sponsors*, which are hosts that have both enrolled it already. After taking
//!   its snapshots, a collection asks either sponsor what the sponsored connections hold.
//! - **Enrolled again.** An override may lose enrolments. Each gateway then repeats those of its connections, and
//!   until all have, a collection keeps whatever an unenrolled worker could hold (`reenrolling.rs`).
//! - **Horizon.** A connection's *horizon* at a host is that host's clock at the connection's
//!   latest acceptance there. So the connection has obtained no reference there to a variable that
//!   was born (created) after its horizon. A variable that is adopted before it has been created
//!   counts as born at that adoption. A horizon outlasts a failover only if it is logged, and an
//!   acceptance durably withdraws any that is. An override may lose that withdrawal, so it voids them all.
//! - **Barrier.** From a snapshot until its validation, the host records each variable that an
//!   acceptance names. The record starts with the variables of the commits that are undecided at
//!   the snapshot. This is a garbage collector's write barrier, and has nothing to do with the
//!   scheduler's read barrier.
//! - **Registered.** A *registration* is a timestamp that a leader gives to a connection as it
//!   enrols. A host accepts a part that stores or lists a reference only if the part carries a
//!   valid registration from the current leader. When a collection validates, the host revokes the
//!   registrations of every connection whose gateway did not report to that collection. The host
//!   does not revoke a *firm* registration, which a commit asks for after it has been refused
//!   twice. The connection already had all that commit's references when it asked, so they are
//!   within its horizon.
//!
//! # Why what is deleted is garbage
//!
//! Let `G` be the variables that a collection deletes, and `T` a moment after its last `Roots`
//! reply and before its first `Validate`. (The `Report`s that go ahead of a long `Validate` count as
//! part of it. Each proves its leader's lead, so they all reach the leader that validates.)
//! A collection that keeps a variable also keeps all that the variable refers to.
//! Every host of a member of `G` took one snapshot before the first `Roots`
//! request, and proved that it had the same leader from then until after `T`. Otherwise the
//! collection would have kept that member.
//!
//! 1. At `T`, only members of `G` store references to `G`. That was so in the snapshots, since their
//!    counts are all accounted for by edges within `G` (Listed). A commit that was undecided at a
//!    snapshot, or was accepted after it, would have kept what it stores (Barrier).
//! 2. At `T`, no program has a reference to `G`. Suppose that some program had one, and consider
//!    the earliest acceptance that gave out such a reference. If that acceptance came before the
//!    host's snapshot, then the connection is named by the snapshot, or by a sponsor that the
//!    snapshot lists, and its gateway had the hold (Enrolled, Sponsored). Either the gateway
//!    reported the hold, or the collection kept everything born before the connection's horizon
//!    (Horizon). If the acceptance came after the snapshot, the host recorded the variable that was
//!    adopted or read from, and so the collection kept it (Barrier).
//! 3. No commit that is in flight at `T` stores a reference to `G`. Such a commit needs a
//!    registration at a host of the variable. If that host accepts the commit before validating,
//!    the barrier records the variable. If the host accepts the commit later, it did not revoke the
//!    registration, so the commit's gateway reported to the collection. That gateway either had the
//!    commit, and reported its references, or had not yet read it, and so still had the worker's
//!    holds on them. A registration that is given after the validation is for a commit that its
//!    program sends after `T`. If the registration is firm and the gateway did not report, the
//!    collection kept everything within the registration's horizon.
//!
//! Names, exports and armed timers count as references from outside. A timer's firing is a commit that
//! moves references within one host, and a batch stores none, so neither adds a case. A timer that
//! waits for room counts as referred to by its target instead, and a bag with dying jobs by its dead letters (`blocked.rs`).
//!
//! So no one can reach `G` again, except by a handle that nothing was keeping, such as one from the feed.
//! `Doom` settles that race (`host/reclaiming/doom.rs`), and `Sentence` has every host abide by the result. The
//! deletions may then be repeated, delayed or
//! overlap with those of other collections. Lists and enrolments are in the hosts' logs, and so are as
//! durable as the references themselves. Everything else is in memory, and losing it only keeps more.
//! A clean restart carries some of that over (`deposits.rs`).
//! Time decides when a variable leaves memory, but never whether it may be deleted.
//!
//! # Why garbage is deleted
//!
//! The write that turns some variables into garbage also makes a suspect that leads to them. So
//! does the deletion of any one of them. Suspects are replicated. A suspect is cleared (stops being
//! a suspect) only if a collection that began after that write finds a reference to it from a
//! variable that the suspect does not lead to. If a variable is a suspect only because it is new,
//! any reference clears it, since a write that closes a cycle makes another suspect, a *cycle
//! suspect*. A suspect that only workers hold is never cleared, so dropping a handle needs no
//! message to any host.
//!
//! A collection examines a limited number of variables, its budget. If a host fails over meanwhile,
//! the collection loses only the work that involves that host. Garbage that is too long for one
//! collection, such as a list, is deleted from its head, one stretch after another.

// A method is documented when its name leaves something unsaid.
#![allow(missing_docs)]

mod blocked;
mod collection;
mod collector;
mod deposits;
mod enrolling;
mod exchange;
mod goodbyes;
mod graph;
mod host;
mod machines;
mod outcomes;
mod reenrolling;
mod results;
mod roots;
pub mod rules;
mod sentences;
mod timing;
mod why;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_base::{Pace, Time};
use tessel_gateway::Gateway;
use tessel_host::{Leader, Step};
use tessel_hosted::{HostedReplica, Replicas};
use tessel_io::Effect;
use tessel_io::disk::{DiskJob, Litter};
use tessel_replica::Lead;
use tessel_state::HOLDERS_AT_ONCE;
use tessel_wire::overrides::Overrides;
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::{Body, Holder, Message, Party, Progress, Reply, Request, Status};
use tessel_wire::{HostId, NodeId, RequestId, SessionId, Term};

use self::collector::Collector;
use self::deposits::Deposits;
use self::enrolling::Enrolling;
use self::exchange::Exchange;
use self::goodbyes::Goodbyes;
use self::host::{Caller, Server};
use self::machines::Machines;
pub use self::outcomes::Retention;
use self::reenrolling::Reenrolling;
use self::sentences::Sentences;

/// The parts of a node that garbage collection works on.
pub struct Site<'a> {
    pub gateway: &'a mut Gateway,
    pub replicas: &'a mut Replicas,
    pub now: Time,
}

impl Site<'_> {
    fn pace(&self) -> Pace {
        self.gateway.holds().pace
    }

    /// A host's leader, if it is on this node and accepts mutations.
    fn leader(&mut self, host: HostId) -> Option<(&mut Leader, Step<'_>)> {
        self.replicas.get_mut(&host)?.as_leader(self.now)
    }
}

/// The messages that this node's parts have for other nodes, or for each other.
struct Outbox {
    me: NodeId,
    last_id: u64,
    messages: Vec<(NodeId, Message)>,
    effects: Vec<Effect>,
}

impl Outbox {
    /// A number that this node has not used before, in this run or any other.
    fn next_id(&mut self) -> RequestId {
        self.last_id = self.last_id.wrapping_add(1);
        RequestId(self.last_id)
    }

    fn send(&mut self, to: NodeId, id: RequestId, body: Body) {
        self.messages.push((to, Message { origin: self.me, id, body }));
    }

    fn reply(&mut self, Caller { via, origin, id }: Caller, reply: Option<Reply>) {
        self.messages.push((via, Message { origin, id, body: Body::Reply(reply.map(Box::new)) }));
    }

    /// Sends something large to be dropped on another thread.
    fn dispose(&mut self, thing: impl Send + 'static) {
        self.effects.push(Effect::Disk(DiskJob::Dispose(Litter::of(thing))));
    }
}

/// A host that this node leads, for one term.
struct Led {
    term: Term,
    server: Server,
    collector: Collector,
    sentences: Sentences,
    /// The nodes whose links have just broken, so that their workers may now be silent.
    cut_off: BTreeSet<NodeId>,
    /// Those whose workers' horizons are being logged, and the session where that goes on.
    logging: Option<(BTreeSet<NodeId>, SessionId)>,
}

/// One node's part of garbage collection.
pub struct Reclaimer {
    pub retention: Retention,
    /// The machine whose processes the driver can look for.
    pub machine: String,
    led: BTreeMap<HostId, Led>,
    enrolling: Enrolling,
    reenrolling: Reenrolling,
    goodbyes: Goodbyes,
    machines: Machines,
    deposits: Deposits,
    /// How many collections have ended here, and how many of those lost touch with a host.
    ended: (u64, u64),
    inbox: VecDeque<(NodeId, Message)>,
    /// When a poll left some of its work for the next turn, or else never.
    yielded_at: Time,
    out: Outbox,
}

impl Reclaimer {
    /// `seed` must be drawn afresh at every start.
    pub fn new(me: NodeId, seed: u64) -> Self {
        let (retention, machine, led, goodbyes, machines, deposits, ended, inbox) =
            Default::default();
        let enrolling = Enrolling::new(HostId(me.0));
        let out = Outbox { me, last_id: seed, messages: Vec::new(), effects: Vec::new() };
        Self {
            retention,
            machine,
            led,
            enrolling,
            reenrolling: Reenrolling::default(),
            goodbyes,
            machines,
            deposits,
            ended,
            inbox,
            yielded_at: Time::NEVER,
            out,
        }
    }

    /// Forwards to every node an operator's declaration that some workers are gone.
    pub fn tell_all(&mut self, declaration: Body, gateway: &Gateway) {
        for &node in gateway.map().members.keys() {
            self.out.send(node, RequestId::default(), declaration.clone());
        }
    }

    /// Takes in all the overrides that the node knows, of which some are new to it.
    pub fn hear_of_overrides(&mut self, known: &Overrides, gateway: &Gateway) {
        self.reenrolling.begin(known, gateway.holds());
    }

    pub fn handle(&mut self, from: NodeId, message: Message) {
        self.inbox.push_back((from, message));
    }

    pub fn handle_link(&mut self, peer: NodeId, now: Time) {
        self.deposits.handle_link(peer, now);
    }

    pub fn handle_broken_link(&mut self, peer: NodeId) {
        self.exchanges().for_each(|exchange| exchange.handle_broken_link(peer));
        self.led.values_mut().for_each(|led| _ = led.cut_off.insert(peer));
    }

    pub fn poll(&mut self, site: &mut Site, effects: &mut Vec<Effect>) {
        if site.replicas.take_lead_change() {
            self.follow_leads(site);
        }
        let is_logging = self.log_horizons(site);
        site.gateway.expire_holds(site.now);
        self.machines.poll(&self.machine, site, &mut self.out);
        let mut asked_about = 0;
        loop {
            while let Some((from, message)) =
                self.inbox.pop_front_if(|_| asked_about < HOLDERS_AT_ONCE)
            {
                if let Body::Request(_, request) = &message.body {
                    asked_about += size(request);
                }
                self.deliver(from, message, site);
            }
            for (&host, Led { server, collector, sentences, .. }) in &mut self.led {
                server.poll(collector, site, &mut self.out);
                if let Some(was_interrupted) =
                    collector.poll(&self.reenrolling.known, site, &mut self.out)
                {
                    self.ended = (self.ended.0 + 1, self.ended.1 + u64::from(was_interrupted));
                    sentences.review(host, site);
                }
                sentences.poll(host, site, &mut self.out);
            }
            self.enrolling.poll(site, &mut self.out);
            self.reenrolling.poll(site, &mut self.out);
            self.goodbyes.poll(site, &mut self.out);
            self.deposits.poll(site, &mut self.out);
            effects.append(&mut self.out.effects);
            for (to, message) in self.out.messages.drain(..) {
                match to == self.out.me {
                    true => self.inbox.push_back((to, message)),
                    false => effects.push(Effect::Peer(to, PeerMessage::Reclaim(message))),
                }
            }
            if self.inbox.is_empty() || asked_about >= HOLDERS_AT_ONCE {
                let has_more = is_logging || !self.inbox.is_empty();
                self.yielded_at = if has_more { site.now } else { Time::NEVER };
                return;
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        let led = self.led.values().map(|it| {
            it.collector
                .next_timer()
                .min(it.server.next_timer())
                .min(it.sentences.exchange.next_timer())
        });
        let others = [
            self.enrolling.next_timer(),
            self.reenrolling.next_timer(),
            self.goodbyes.next_timer(),
            self.machines.next_timer(),
            self.deposits.next_timer(),
        ];
        led.chain(others).fold(self.yielded_at, Time::min)
    }

    /// Whether the hosts have logged the goodbyes that the gateway has had, as far as they can.
    pub fn has_told_goodbyes(&self, gateway: &Gateway) -> bool {
        !gateway.holds().has_goodbyes() && self.goodbyes.are_told()
    }

    /// Leaves what the gateway knows with other nodes, since this one is about to stop.
    pub fn deposit(&mut self, gateway: &mut Gateway, now: Time) {
        self.deposits.make(self.out.me, self.goodbyes.untold(), gateway, now);
    }

    pub fn has_deposited(&self) -> bool {
        self.deposits.is_made()
    }

    /// `None` until every host that is led here has finished a collection. It lists the unheard workers from
    /// the session `first` on.
    pub fn progress(&self, first: SessionId) -> Option<Progress> {
        let (finished, failed) = self.ended;
        let mut progress = Progress { finished, failed, ..Progress::default() };
        for led in self.led.values() {
            progress.add(&led.collector.progress(first)?);
            progress.unheard.truncate(tessel_wire::limits::UNHEARD_LISTED);
        }
        Some(progress)
    }

    fn exchanges(&mut self) -> impl Iterator<Item = &mut Exchange> {
        let led = self.led.values_mut();
        led.flat_map(|it| [&mut it.collector.exchange, &mut it.sentences.exchange]).chain([
            &mut self.enrolling.exchange,
            &mut self.reenrolling.exchange,
            &mut self.goodbyes.exchange,
            &mut self.goodbyes.keeping,
            &mut self.deposits.exchange,
        ])
    }

    /// A transfer of the lead may fail, so a host's collector lasts until its term ends.
    fn follow_leads(&mut self, site: &Site) {
        let term_of = |hosted: &HostedReplica| match hosted.replica.lead() {
            Lead::Serving(term) | Lead::Draining(term) => Some(term),
            Lead::Elsewhere(_) => None,
        };
        let is_over = |host: &HostId, led: &mut Led| {
            site.replicas.get(host).and_then(term_of) != Some(led.term)
        };
        for (_, mut led) in self.led.extract_if(.., is_over) {
            led.server.refuse_all(&mut self.out);
            self.out.dispose(led);
        }
        for (&host, hosted) in site.replicas.iter() {
            if let Some(term) = term_of(hosted) {
                let collector = || Collector::new(host, self.retention, site.pace(), site.now);
                let new = || Led {
                    term,
                    server: Server::default(),
                    collector: collector(),
                    sentences: Sentences::default(),
                    cut_off: BTreeSet::new(),
                    logging: None,
                };
                self.led.entry(host).or_insert_with(new);
            }
        }
    }

    /// Logs the horizons of the workers whose gateways have been cut off, before a failover can lose
    /// them. Looks at one page of each host's enrolments, and returns whether there are more.
    fn log_horizons(&mut self, site: &mut Site) -> bool {
        let mut has_more = false;
        for (&host, Led { cut_off, logging, .. }) in &mut self.led {
            if logging.is_none() && cut_off.is_empty() {
                continue;
            }
            let Some((leader, step)) = &mut site.leader(host) else { continue };
            let (nodes, first) =
                logging.take().unwrap_or_else(|| (std::mem::take(cut_off), SessionId(0)));
            let (holders, next) = step.speculative.state().holders_from(first);
            let theirs = holders.into_iter().filter(|holder| nodes.contains(&holder.node));
            leader.participant().log_horizons(Vec::from_iter(theirs.map(|it| it.session)), step);
            *logging = next.map(|next| (nodes, next));
            has_more |= logging.is_some() || !cut_off.is_empty();
        }
        has_more
    }

    fn deliver(&mut self, via: NodeId, Message { origin, id, body }: Message, site: &mut Site) {
        let (caller, me) = (Caller { via, origin, id }, self.out.me);
        match body {
            Body::Request(Party::Host(host), request) if self.led.contains_key(&host) => {
                let Led { server, collector, .. } =
                    self.led.get_mut(&host).expect("it is led here");
                server.handle(collector, caller, *request, site, &mut self.out);
            }
            Body::Request(Party::Gateway(node), request) if node == me => {
                let reply = match *request {
                    Request::Roots(holders, hosts) => Some(self.report_roots(holders, hosts, site)),
                    Request::NodesOn(machine) => {
                        Some(Reply::NodesOn(self.machines.nodes_on(&machine)))
                    }
                    Request::Deposit(owner, it) => self.deposits.accept(me, owner, it, site),
                    Request::Reenrolled(them) => {
                        self.reenrolling.is_done(&them).then_some(Reply::Done)
                    }
                    _ => None,
                };
                self.out.reply(caller, reply);
            }
            Body::Request(party, _) => {
                let next = match party {
                    Party::Gateway(node) => Some(node),
                    Party::Host(host) => match site.replicas.get(&host).map(|it| it.replica.lead())
                    {
                        Some(Lead::Elsewhere(leader)) => leader,
                        _ => None,
                    },
                };
                // A request is forwarded at most once.
                match next.filter(|&next| via == origin && next != me) {
                    Some(next) => self.out.messages.push((next, Message { origin, id, body })),
                    None => self.out.reply(caller, None),
                }
            }
            Body::Reply(_) if origin != me => {
                self.out.messages.push((origin, Message { origin, id, body }))
            }
            Body::Reply(reply) => {
                if let Some(exchange) = self.exchanges().find(|exchange| exchange.awaits(id)) {
                    exchange.handle(id, reply.map(|reply| *reply));
                }
            }
            // No release that may be a peer sends this.
            Body::Overridden(_) => {}
            Body::RunsOn(machine) => self.machines.register(origin, machine),
            Body::Condemned(_) => {}
            Body::CondemnedSessions(sessions) => {
                let sessions = BTreeSet::from_iter(sessions);
                site.gateway.condemn(|holder| sessions.contains(&holder.session), site.now);
                self.led.values_mut().for_each(|led| led.collector.condemn(&sessions));
            }
        }
    }

    /// Answers a collection's question about what some connections hold. If one of them is unheard
    /// and on this machine, the driver is asked to look for its process, so a later answer may
    /// report that its session has ended.
    fn report_roots(&mut self, holders: Vec<Holder>, hosts: Vec<HostId>, site: &mut Site) -> Reply {
        let mut roots = site.gateway.roots(&holders, &hosts, site.now);
        for (holder, status) in holders.into_iter().zip(&mut roots.statuses) {
            if *status == Status::Unknown && goodbyes::is_kept(holder.session, site) {
                *status = Status::Ended;
            }
            let is_unheard = matches!(status, Status::Unheard | Status::Unknown);
            if is_unheard && holder.process.machine == self.machine {
                self.out.effects.push(Effect::Suspect(holder));
            }
        }
        Reply::Roots(roots)
    }
}

/// How many sessions and adoptions a request names.
fn size(request: &Request) -> usize {
    match request {
        Request::Roots(holders, _) => holders.len(),
        Request::Report(_, missing) | Request::Validate(_, missing) => missing.session_count(),
        Request::Goodbyes(sessions) | Request::KeepGoodbyes(sessions) => sessions.len(),
        Request::Doom(.., vars) | Request::Reprieve(_, vars) => vars.len(),
        Request::Enrol(all) => all.iter().map(|it| 1 + it.adopted.len()).sum(),
        _ => 0,
    }
}
