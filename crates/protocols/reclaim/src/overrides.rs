//! Having a host void its logged horizons after an override, which may have lost their withdrawals.
//!
//! The node that was given the order sends a notice to each leader that it then sees. That is ahead of
//! the acknowledgement that lets the leader serve. A notice can be lost, and so can the leader before it
//! has logged anything. So the node also asks the host, until a leader answers that it is done durably.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_replica::Lead;
use tessel_wire::reclaim::{Body, Party, Request};
use tessel_wire::{HostId, RequestId, Term};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};
use crate::timing;

#[derive(Default)]
pub struct Overrides {
    pub exchange: Exchange,
    unanswered: BTreeMap<HostId, Unanswered>,
}

struct Unanswered {
    /// The term of the last leader that was sent a notice.
    told: Option<Term>,
    /// When to ask next. It is never until a leader has been seen, and while a request is on its way.
    due: Time,
}

impl Overrides {
    pub fn add(&mut self, host: HostId) {
        self.unanswered.entry(host).or_insert(Unanswered { told: None, due: Time::NEVER });
    }

    pub fn next_timer(&self) -> Time {
        self.unanswered.values().map(|it| it.due).fold(self.exchange.next_timer(), Time::min)
    }

    pub fn poll(&mut self, site: &Site, out: &mut Outbox) {
        self.unanswered.retain(|host, _| site.replicas.contains_key(host));
        for (&host, Unanswered { told, due }) in &mut self.unanswered {
            let replica = &site.replicas[&host].replica;
            let leader = match replica.lead() {
                Lead::Elsewhere(leader) => leader,
                Lead::Serving(_) | Lead::Draining(_) => Some(out.me),
            };
            if let Some(leader) = leader.filter(|_| *told != Some(replica.term())) {
                out.send(leader, RequestId::default(), Body::Overridden(host));
                if told.replace(replica.term()).is_none() {
                    *due = site.now;
                }
            }
            if *due <= site.now {
                *due = Time::NEVER;
                self.exchange.ask(Party::Host(host), Request::VoidHorizons);
            }
        }
        self.exchange.poll(Urgency::Due, site, out);
        while let Some((party, _, reply)) = self.exchange.take() {
            let Party::Host(host) = party else { continue };
            if reply.is_some() {
                self.unanswered.remove(&host);
            } else if let Some(unanswered) = self.unanswered.get_mut(&host) {
                unanswered.due = site.now + timing::HEARTBEAT;
            }
        }
    }
}
