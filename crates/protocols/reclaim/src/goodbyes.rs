//! Passing on the goodbyes of a gateway's workers to the hosts at which they are enrolled.
//!
//! A goodbye may be the only proof that a worker has gone, and a gateway keeps it only in memory. So
//! it does not wait for the hosts to ask. A host that is told ends the enrolment just as if it had asked.
//!
//! A host may be away, and this node may crash meanwhile. So a goodbye that is not taken promptly is also
//! logged by the hosts that have replicas here. The restarted node finds it there when it is asked.
//!
//! A node that a worker has left never hears its goodbye, and would enrol it again after an override. So a host keeps the
//! goodbye of a worker that has reconnected, unless a node on its machine can find it gone. It enrols no such session for a gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_base::Time;
use tessel_state::{HOLDERS_AT_ONCE, SpeculativeState};
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Party, Request};
use tessel_wire::{ClusterMap, HostId, SessionId};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};
use crate::{rules, timing};

/// The most goodbyes that wait for one host. It learns of any others when it asks.
const MAX_UNTOLD: usize = 1 << 16;
/// The most goodbyes that one host keeps for the sake of others.
const MAX_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct Goodbyes {
    pub exchange: Exchange,
    untold: BTreeMap<HostId, Untold>,
    /// The requests to keep goodbyes. They must not wait behind those to the hosts that are away.
    pub keeping: Exchange,
    /// For each host that has such a request outstanding, the goodbyes that wait for its next.
    unkept: BTreeMap<HostId, Vec<SessionId>>,
}

/// The goodbyes that one host has yet to log. It has at most one request outstanding.
#[derive(Default)]
struct Untold {
    sessions: Vec<SessionId>,
    /// When to send the next request, which is never while one is outstanding.
    due: Time,
    /// How long was waited after the last failure. It doubles with each.
    pause: Duration,
    /// How many of the sessions have been given to the hosts here to keep, and when to give them the rest.
    kept: usize,
    keep_at: Option<Time>,
}

impl Goodbyes {
    pub fn next_timer(&self) -> Time {
        self.untold
            .values()
            .map(|it| it.due.min(it.keep_at.unwrap_or(Time::NEVER)))
            .fold(self.exchange.next_timer().min(self.keeping.next_timer()), Time::min)
    }

    /// Whether every goodbye has been logged, except at hosts that have been failing for a while.
    pub fn are_told(&self) -> bool {
        self.untold.values().all(|it| it.pause > timing::GOODBYE_LIMIT)
    }

    /// Some of the sessions whose goodbyes a host has yet to log.
    pub fn untold(&self) -> Vec<SessionId> {
        let all = BTreeSet::from_iter(self.untold.values().flat_map(|it| &it.sessions));
        all.into_iter().take(MAX_UNTOLD).copied().collect()
    }

    pub fn poll(&mut self, site: &mut Site, out: &mut Outbox) {
        for (host, session) in site.gateway.holds_mut().take_goodbyes() {
            let Untold { sessions, keep_at, .. } = self.untold.entry(host).or_default();
            keep_at.get_or_insert(site.now + timing::GOODBYE_PATIENCE);
            sessions.extend((sessions.len() < MAX_UNTOLD).then_some(session));
        }
        for (&host, untold) in self.untold.iter_mut().filter(|(_, it)| it.due <= site.now) {
            untold.due = Time::NEVER;
            let sessions = untold.sessions.iter().take(HOLDERS_AT_ONCE).copied().collect();
            self.exchange.ask(Party::Host(host), Request::Goodbyes(sessions));
        }
        self.have_late_ones_kept(site, out);
        self.exchange.poll(Urgency::Due, site, out);
        while let Some((party, request, reply)) = self.exchange.take() {
            let (Party::Host(host), Request::Goodbyes(told)) = (party, request) else { continue };
            let untold = self.untold.get_mut(&host).expect("it has a request outstanding");
            if reply.is_some() {
                untold.sessions.drain(..told.len());
                untold.pause = Duration::ZERO;
                untold.kept = untold.kept.saturating_sub(told.len());
                untold.keep_at = Some(site.now + timing::GOODBYE_PATIENCE);
            } else {
                untold.keep_at = Some(site.now);
                let longest = site.pace().0.max(timing::GOODBYE_LIMIT * 2);
                untold.pause = (untold.pause * 2).clamp(timing::SWEEP_INTERVAL, longest);
            }
            untold.due = site.now + untold.pause;
            if untold.sessions.is_empty() || !site.gateway.map().hosts.contains_key(&host) {
                self.untold.remove(&host);
            }
        }
    }

    /// Asks once, since the goodbyes are still in memory and still on their way to their own hosts.
    fn have_late_ones_kept(&mut self, site: &Site, out: &mut Outbox) {
        let mut late = BTreeSet::<SessionId>::new();
        for untold in self.untold.values_mut() {
            if untold.keep_at.take_if(|at| *at <= site.now).is_some() {
                let first = std::mem::replace(&mut untold.kept, untold.sessions.len());
                late.extend(&untold.sessions[first..]);
            }
        }
        for &host in site.replicas.keys().filter(|_| !late.is_empty()) {
            let is_idle = !self.unkept.contains_key(&host);
            let unkept = self.unkept.entry(host).or_default();
            unkept.extend(late.iter().take(MAX_KEPT - unkept.len()));
            if is_idle {
                self.ask_to_keep(host);
            }
        }
        loop {
            self.keeping.poll(Urgency::Due, site, out);
            let Some((Party::Host(host), ..)) = self.keeping.take() else { break };
            self.ask_to_keep(host);
        }
    }

    /// Gives a host that has no request outstanding its next page of goodbyes to keep, if there are any.
    fn ask_to_keep(&mut self, host: HostId) {
        match self.unkept.get_mut(&host).filter(|unkept| !unkept.is_empty()) {
            Some(unkept) => {
                let page = unkept.drain(..unkept.len().min(HOLDERS_AT_ONCE)).collect();
                self.keeping.ask(Party::Host(host), Request::KeepGoodbyes(page));
            }
            None => _ = self.unkept.remove(&host),
        }
    }
}

/// Logs goodbyes at a host. Beyond the limit each replaces the next in order, and so one at random.
pub fn keep(sessions: Vec<SessionId>, speculative: &mut SpeculativeState) {
    for session in sessions {
        let kept = speculative.state().goodbyes();
        if kept.contains(&session) {
            continue;
        }
        let next = kept.get_next(&session).or(kept.get_min()).copied();
        if let Some(next) = next.filter(|_| kept.len() >= MAX_KEPT) {
            speculative.mutation(Mutation::Goodbye(next, false));
        }
        speculative.mutation(Mutation::Goodbye(session, true));
    }
}

/// Logs the goodbyes of those enrolled sessions that have had an earlier connection, and whose machines have no node.
pub fn keep_of_movers(
    sessions: &[SessionId],
    map: &ClusterMap,
    speculative: &mut SpeculativeState,
) {
    let has_node = |machine: &str| map.members.values().any(|it| it.machine == machine);
    let holders = sessions.iter().filter_map(|it| speculative.state().holders().get(it));
    let movers = holders.filter(|it| it.connection > 1 && !has_node(&it.process.machine));
    if rules::MoversGoodbyesAreKept.kept() {
        keep(movers.map(|it| it.session).collect(), speculative);
    }
}

/// Whether a replica here has this session's goodbye. That is true whether or not it is committed.
pub fn is_kept(session: SessionId, site: &Site) -> bool {
    site.replicas.values().any(|it| it.replica.speculative().state().goodbyes().contains(&session))
}
