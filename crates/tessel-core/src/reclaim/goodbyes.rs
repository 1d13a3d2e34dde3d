//! Passing on the goodbyes of a gateway's workers to the hosts at which they are enrolled.
//!
//! A goodbye may be the only proof that a worker has gone, and a gateway keeps it only in memory. So
//! it does not wait for the hosts to ask. A host that is told ends the enrolment just as if it had asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::reclaim::{Party, Request};
use tessel_wire::{HostId, SessionId};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};
use crate::state::HOLDERS_AT_ONCE;
use crate::{Time, timing};

/// The most goodbyes that wait for one host. It learns of any others when it asks.
const MAX_UNTOLD: usize = 1 << 16;

#[derive(Default)]
pub struct Goodbyes {
    pub exchange: Exchange,
    untold: BTreeMap<HostId, Untold>,
}

/// The goodbyes that one host has yet to log. It has at most one request outstanding.
#[derive(Default)]
struct Untold {
    sessions: Vec<SessionId>,
    /// When to send the next request, which is never while one is outstanding.
    due: Time,
    /// How long was waited after the last failure. It doubles with each.
    pause: Duration,
}

impl Goodbyes {
    pub fn next_timer(&self) -> Time {
        self.untold.values().map(|it| it.due).fold(self.exchange.next_timer(), Time::min)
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
            let sessions = &mut self.untold.entry(host).or_default().sessions;
            sessions.extend((sessions.len() < MAX_UNTOLD).then_some(session));
        }
        for (&host, untold) in self.untold.iter_mut().filter(|(_, it)| it.due <= site.now) {
            untold.due = Time::NEVER;
            let sessions = untold.sessions.iter().take(HOLDERS_AT_ONCE).copied().collect();
            self.exchange.ask(Party::Host(host), Request::Goodbyes(sessions));
        }
        self.exchange.poll(Urgency::Due, site, out);
        while let Some((party, request, reply)) = self.exchange.take() {
            let (Party::Host(host), Request::Goodbyes(told)) = (party, request) else { continue };
            let untold = self.untold.get_mut(&host).expect("it has a request outstanding");
            if reply.is_some() {
                untold.sessions.drain(..told.len());
                untold.pause = Duration::ZERO;
            } else {
                let longest = site.pace().0.max(timing::GOODBYE_LIMIT * 2);
                untold.pause = (untold.pause * 2).clamp(timing::SWEEP_INTERVAL, longest);
            }
            untold.due = site.now + untold.pause;
            if untold.sessions.is_empty() || !site.gateway.map().hosts.contains_key(&host) {
                self.untold.remove(&host);
            }
        }
    }
}
