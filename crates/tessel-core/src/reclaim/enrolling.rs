//! Delivering the enrolments that no call is waiting for.
//!
//! All the enrolments that a gateway has for one host go in one request, so a crowd of workers that
//! start together costs each host a few messages from each node.

use std::collections::BTreeMap;

use tessel_wire::reclaim::{Enrolment, Party, Request};
use tessel_wire::{HostId, SessionId, limits};

use super::exchange::Exchange;
use super::{Outbox, Site};
use crate::Time;

/// At most one enrolment for each host and session.
#[derive(Clone, Debug, Default)]
pub struct Unsent(BTreeMap<(HostId, SessionId), Enrolment>);

impl Unsent {
    /// A later connection tells again all that an earlier one had not had acknowledged.
    pub fn add(&mut self, host: HostId, new: Enrolment) {
        let key = (host, new.holder.session);
        if self.0.get(&key).is_none_or(|old| old.holder.connection < new.holder.connection) {
            self.0.insert(key, new);
        }
    }

    /// Takes one request's worth for the first host from `first` on, counting round.
    fn take(&mut self, first: HostId) -> Option<(HostId, Vec<Enrolment>)> {
        let (&(host, _), _) =
            self.0.range((first, SessionId(0))..).next().or(self.0.first_key_value())?;
        let mut size = 0;
        let fits = |_: &_, it: &mut Enrolment| {
            let had_room = size < limits::BATCH;
            size += 1 + it.adopted.len();
            had_room
        };
        let taken = self.0.extract_if((host, SessionId(0))..=(host, SessionId(u64::MAX)), fits);
        Some((host, taken.map(|(_, enrolment)| enrolment).collect()))
    }
}

pub struct Enrolling {
    pub exchange: Exchange,
    /// Hosts take turns, and each gateway starts at its own.
    next_host: HostId,
    /// The enrolments that have failed, and when to try them again.
    postponed: Unsent,
    retry_at: Time,
}

impl Enrolling {
    pub fn new(home: HostId) -> Self {
        let (exchange, postponed) = Default::default();
        Self { exchange, next_host: home, postponed, retry_at: Time::NEVER }
    }

    pub fn next_timer(&self) -> Time {
        self.exchange.next_timer().min(self.retry_at)
    }

    pub fn poll(&mut self, site: &mut Site, out: &mut Outbox) {
        if self.retry_at <= site.now {
            self.retry_at = Time::NEVER;
            for ((host, _), enrolment) in std::mem::take(&mut self.postponed).0 {
                site.gateway.holds_mut().unsent.add(host, enrolment);
            }
        }
        loop {
            self.ask(site);
            self.exchange.poll(site, out);
            let Some(response) = self.exchange.take() else { return };
            let (Party::Host(host), Request::Enrol(all), reply) = response else { continue };
            for enrolment in all {
                if reply.is_some() {
                    site.gateway.confirm_enrolment(&enrolment.holder, host, site.now);
                } else {
                    self.postponed.add(host, enrolment);
                    self.retry_at = self.retry_at.min(site.now + site.pace().retry());
                }
            }
        }
    }

    fn ask(&mut self, site: &mut Site) {
        let holds = site.gateway.holds_mut();
        while self.exchange.has_room()
            && let Some((host, mut all)) = holds.unsent.take(self.next_host)
        {
            self.next_host = HostId(host.0.saturating_add(1));
            all.retain(|it| !holds.has_ended(it.holder.session));
            if !all.is_empty() {
                self.exchange.ask(Party::Host(host), Request::Enrol(all));
            }
        }
    }
}
