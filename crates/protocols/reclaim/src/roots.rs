//! The root set: what some enrolled connections hold, according to their gateways.
//!
//! - A connection whose gateway does not answer, or no longer knows it, is *silent*.
//! - Sponsors answer for their sessions, or name the connections whose gateways have to be asked.
//! - A session ends only by its goodbye, by proof that its process is gone, or by an operator's
//!   declaration. A connection is *unheard* if it is silent, closed, or has sent nothing for a long
//!   time. Some nodes on the machine of each unheard connection are asked to look for its process.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_state::{HOLDERS_AT_ONCE, VarSet};
use tessel_wire::reclaim::{
    Enrolled, Holder, Missing, Party, Reply, Request, Roots, Sponsored, Sponsors, Status,
};
use tessel_wire::{Block, ClusterMap, HostId, NodeId, SessionId, Timestamp, VarId};

use super::exchange::{Exchange, Response};
use super::machines::registrars;
use super::reenrolling::Doubt;
use crate::rules;

/// How many nodes are asked whether an unheard connection's process is gone.
pub const INSPECTORS: usize = 3;
/// The horizon of an absentee that may hold anything.
pub const UNBOUNDED: Timestamp = Timestamp(u64::MAX);

/// A set of variables, built up from the bitmaps that several nodes have sent.
#[derive(Default)]
pub struct Union(FxHashMap<Block, u64>);

impl Union {
    /// Returns the bits that are new.
    pub fn add(&mut self, (block, bits): (Block, u64)) -> u64 {
        let bitmap = self.0.entry(block).or_default();
        bits & !std::mem::replace(bitmap, *bitmap | bits)
    }

    pub fn contains(&self, var: VarId) -> bool {
        let (block, bit) = Block::of(var);
        self.bitmap(block) & bit != 0
    }

    pub fn bitmap(&self, block: Block) -> u64 {
        self.0.get(&block).copied().unwrap_or_default()
    }
}

/// A host, a connection or a pair of sponsors whose references are unknown, because it did not
/// answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absentee {
    Host(HostId),
    Session(SessionId),
    /// The workers whose enrolments an override may have lost.
    Unenrolled,
}

/// Which host is asking, and in which period. These decide which nodes are asked first, so that all
/// the hosts do not ask the same node at once.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub host: HostId,
    pub period: usize,
}

#[derive(Default)]
pub struct RootSet {
    pub live: Union,
    pub possibly_live: Union,
    /// Gateways that between them hold all the suspects that are in `live`.
    pub holding_gateways: BTreeSet<NodeId>,
    /// How many gateways and sponsors were asked.
    pub parties: usize,
    /// The pages that each pair of sponsors has answered with, without their roots.
    sponsored: BTreeMap<Sponsors, Vec<Sponsored>>,
    /// The hosts whose variables are being asked about.
    hosts: Vec<HostId>,
    /// The connections that are yet to be asked about, in a list for each request to their gateway.
    listed: BTreeMap<NodeId, Vec<Vec<Holder>>>,
    statuses: BTreeMap<(SessionId, u32), Status>,
    ended: BTreeSet<SessionId>,
    /// The unheard connections of each machine whose registrar has yet to answer.
    unplaced: BTreeMap<String, Vec<Holder>>,
    pub suspects: VarSet,
    map: Arc<ClusterMap>,
    turn: Turn,
}

impl RootSet {
    /// An empty set of roots among the variables of `hosts`.
    pub fn new(hosts: Vec<HostId>, suspects: VarSet, map: Arc<ClusterMap>, turn: Turn) -> Self {
        Self { hosts, suspects, map, turn, ..Self::default() }
    }

    /// Adds a page of connections to those that the next [`Self::ask`] is about.
    pub fn list<'a>(&mut self, holders: impl Iterator<Item = &'a Holder>) {
        for holder in holders {
            if let Entry::Vacant(status) = self.statuses.entry((holder.session, holder.connection))
            {
                status.insert(Status::Unknown);
                let lists = self.listed.entry(holder.node).or_default();
                match lists.last_mut().filter(|list| list.len() < HOLDERS_AT_ONCE) {
                    Some(list) => list.push(holder.clone()),
                    None => lists.push(vec![holder.clone()]),
                }
            }
        }
    }

    /// Asks the gateways of the listed connections about them, and the `others` about their
    /// sponsored connections.
    pub fn ask(&mut self, others: impl IntoIterator<Item = NodeId>, exchange: &mut Exchange) {
        let mut gateways = std::mem::take(&mut self.listed);
        for node in others.into_iter().filter(|_| !self.hosts.is_empty()) {
            gateways.entry(node).or_insert_with(|| vec![Vec::new()]);
        }
        self.parties += gateways.len();
        let later = gateways.split_off(&NodeId(self.turn.host.0));
        for (node, mut lists) in later.into_iter().chain(gateways) {
            // A node that is still looking for one list's processes skips the next list's. So the
            // lists take turns to go first.
            let first = self.turn.period % lists.len();
            lists.rotate_left(first);
            for list in lists {
                exchange.ask(Party::Gateway(node), Request::Roots(list, self.hosts.clone()));
            }
        }
    }

    /// Asks the first of each pair of sponsors. The second is asked only if that fails.
    pub fn ask_sponsors(&mut self, mut all: BTreeSet<Sponsors>, exchange: &mut Exchange) {
        self.parties += all.len();
        for sponsors in all.split_off(&Sponsors([self.turn.host, HostId(0)])).into_iter().chain(all)
        {
            let request = Request::Sponsored(sponsors, self.hosts.clone(), SessionId(0));
            exchange.ask(Party::Host(sponsors.0[0]), request);
        }
    }

    /// Returns how many connections the response was about.
    pub fn handle(&mut self, response: Response, exchange: &mut Exchange) -> usize {
        let count = match &response {
            (_, Request::Roots(holders, _), _) => holders.len(),
            (.., Some(Reply::Sponsored(page))) => page.others.len(),
            _ => 0,
        };
        match response {
            (Party::Gateway(node), Request::Roots(holders, _), reply) => {
                let roots = if let Some(Reply::Roots(it)) = reply { it } else { Roots::default() };
                self.add(node, &roots);
                self.note_statuses(node, holders, roots.statuses, exchange);
            }
            (_, Request::NodesOn(machine), reply) => {
                let holders = self.unplaced.remove(&machine).unwrap_or_default();
                let nodes = if let Some(Reply::NodesOn(it)) = reply { it } else { Vec::new() };
                for node in self.take_turn(nodes) {
                    // A gateway has looked for its own workers already.
                    let others =
                        Vec::from_iter(holders.iter().filter(|it| it.node != node).cloned());
                    for list in others.chunks(HOLDERS_AT_ONCE) {
                        exchange.ask(Party::Gateway(node), Request::Roots(list.into(), Vec::new()));
                    }
                }
            }
            (
                party,
                Request::Sponsored(sponsors, hosts, _),
                Some(Reply::Sponsored(mut sponsored)),
            ) => {
                self.add(sponsored.node, &std::mem::take(&mut sponsored.roots));
                self.list(sponsored.others.iter());
                match sponsored.next {
                    Some(next) => exchange.ask(party, Request::Sponsored(sponsors, hosts, next)),
                    None => self.ask(None, exchange),
                }
                self.sponsored.entry(sponsors).or_default().push(sponsored);
            }
            (asked, request @ Request::Sponsored(Sponsors([_, second]), ..), _)
                if asked != Party::Host(second) =>
            {
                exchange.ask(Party::Host(second), request)
            }
            _ => {}
        }
        count
    }

    /// Which of a host's enrolments have ended or are silent. The collection tells the host this
    /// when it asks it to validate, once it has added the [silent sponsored](Self::silent_on) sessions.
    pub fn missing_from(&self, enrolled: &Enrolled, doubt: Doubt) -> Missing {
        let sessions = |status| {
            let holders = enrolled.holders.iter().map(|(holder, _)| holder);
            holders.filter(|it| self.status(it) == Some(status)).map(|it| it.session).collect()
        };
        let is_trusted = doubt == Doubt::None || !rules::VacanciesAwaitReenrolment.kept();
        let sponsors = enrolled.sponsors.iter().copied().filter(|_| is_trusted);
        let is_vacant = |&it: &Sponsors| {
            self.account(it).is_some_and(|it| it.iter().all(|it| it.sessions == 0))
        };
        Missing {
            ended: sessions(Status::Ended),
            silent: sessions(Status::Unknown),
            silent_sponsored: (self.parties > 0).then(Vec::new),
            vacant: sponsors.filter(is_vacant).collect(),
        }
    }

    /// Those of a host's enrolments whose holds are unknown, each with its horizon there. The
    /// sessions of sponsors that have answered are left to [`Self::sponsored_absentees`].
    pub fn absentees_among(&self, enrolled: &Enrolled) -> Vec<(Absentee, Timestamp)> {
        let silent =
            enrolled.holders.iter().filter(|it| self.status(&it.0) == Some(Status::Unknown));
        let silent = silent.map(|(holder, horizon)| (Absentee::Session(holder.session), *horizon));
        let mut absentees = Vec::from_iter(silent.filter(|_| rules::SilentKeepsHorizon.kept()));
        for &sponsors in enrolled.sponsors.iter().filter(|_| self.parties > 0) {
            if self.account(sponsors).is_none() && rules::AbsentSponsorsKeep.kept() {
                absentees.push((Absentee::Host(sponsors.0[0]), UNBOUNDED));
            }
        }
        absentees
    }

    /// The silent sessions on a page of a sponsor's account, each with its horizon at a host.
    pub fn sponsored_absentees(
        &self,
        page: &Sponsored,
        enrolled: &Enrolled,
    ) -> Vec<(Absentee, Timestamp)> {
        let with_horizon = |session| {
            let found = enrolled.horizons.binary_search_by_key(&session, |it| it.0);
            (Absentee::Session(session), found.map_or(UNBOUNDED, |at| enrolled.horizons[at].1))
        };
        self.silent_on(page)
            .filter(|_| rules::SilentSponsoredKeep.kept())
            .map(with_horizon)
            .collect()
    }

    /// All the pages of these sponsors' account, or `None` if neither of them gave the last.
    pub fn account(&self, sponsors: Sponsors) -> Option<&[Sponsored]> {
        let pages = self.sponsored.get(&sponsors)?;
        pages.last()?.next.is_none().then_some(pages)
    }

    pub fn silent_on(&self, page: &Sponsored) -> impl Iterator<Item = SessionId> {
        page.others
            .iter()
            .filter(|it| self.status(it) == Some(Status::Unknown))
            .map(|it| it.session)
    }

    fn add(&mut self, node: NodeId, roots: &Roots) {
        for &(block, bits) in &roots.live {
            if self.live.add((block, bits)) & self.suspects.bitmap(block) != 0 {
                self.holding_gateways.insert(node);
            }
        }
        roots.possibly_live.iter().for_each(|&bitmap| _ = self.possibly_live.add(bitmap));
    }

    fn note_statuses(
        &mut self,
        node: NodeId,
        holders: Vec<Holder>,
        statuses: Vec<Status>,
        exchange: &mut Exchange,
    ) {
        let statuses = statuses.into_iter().chain(std::iter::repeat(Status::Unknown));
        let mut unheard = BTreeMap::<_, Vec<_>>::new();
        for (holder, status) in holders.into_iter().zip(statuses) {
            if status == Status::Ended {
                self.ended.insert(holder.session);
            } else if holder.node == node {
                self.statuses.insert((holder.session, holder.connection), status);
                if status != Status::Heard {
                    unheard.entry(holder.process.machine.clone()).or_default().push(holder);
                }
            }
        }
        for (machine, holders) in unheard {
            for inspector in self.inspectors(&machine, node) {
                exchange
                    .ask(Party::Gateway(inspector), Request::Roots(holders.clone(), Vec::new()));
            }
            self.ask_registrar(machine, holders, exchange);
        }
    }

    /// Asks which other nodes are on the machine of these unheard connections.
    fn ask_registrar(&mut self, machine: String, holders: Vec<Holder>, exchange: &mut Exchange) {
        if let Some(waiting) = self.unplaced.get_mut(&machine) {
            return waiting.extend(holders);
        }
        let all = registrars(&machine, &self.map);
        let turn = self.turn.host.0 as usize + self.turn.period;
        if let Some(&registrar) = all.get(turn % all.len().max(1)) {
            exchange.ask(Party::Gateway(registrar), Request::NodesOn(machine.clone()));
            self.unplaced.insert(machine, holders);
        }
    }

    /// `None` if the holder was not asked about.
    pub fn status(&self, holder: &Holder) -> Option<Status> {
        let status = self.statuses.get(&(holder.session, holder.connection)).copied();
        if self.ended.contains(&holder.session) { Some(Status::Ended) } else { status }
    }

    /// A few nodes to ask whether a process on `machine` is gone. If no node has that machine name,
    /// any node may be on the machine, because an operator can give a node another name with
    /// `--machine`.
    fn inspectors(&self, machine: &str, gateway: NodeId) -> Vec<NodeId> {
        let is_named = self.map.members.values().any(|member| member.machine == machine);
        let nodes = self.map.members.iter().filter(|(_, it)| it.machine == machine || !is_named);
        self.take_turn(nodes.map(|(&node, _)| node).filter(|&it| it != gateway).collect())
    }

    /// Those of `nodes` whose turn it is to look for a process.
    fn take_turn(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        // A node looks for the process only after it has been asked, and reports the result in its
        // next answer. So the same nodes are asked in two periods running.
        let first =
            (self.turn.host.0 as usize + self.turn.period / 2) * INSPECTORS % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.truncate(INSPECTORS);
        nodes
    }
}
