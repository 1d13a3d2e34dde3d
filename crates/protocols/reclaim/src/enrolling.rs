//! Delivering the enrolments that no call is waiting for.
//!
//! All the enrolments that a gateway has for one host go in one request. Enrolments that rely on
//! sponsors are numerous, so the gateway collects them and sends them in periodic rounds. A crowd
//! of workers that start together then costs each host only a few messages from each node.

use tessel_base::Time;
use tessel_gateway::holds::Unsent;
use tessel_wire::HostId;
use tessel_wire::reclaim::{Party, Request};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};

pub struct Enrolling {
    pub exchange: Exchange,
    /// Hosts are served round-robin, and each gateway starts at its own.
    next_host: HostId,
    /// The earliest start of the next round, and whether any enrolment waits for it.
    next_round: Time,
    is_round_wanted: bool,
}

impl Enrolling {
    pub fn new(home: HostId) -> Self {
        let exchange = Exchange::default();
        Self { exchange, next_host: home, next_round: Time(0), is_round_wanted: false }
    }

    pub fn next_timer(&self) -> Time {
        self.exchange.next_timer().min(if self.is_round_wanted {
            self.next_round
        } else {
            Time::NEVER
        })
    }

    pub fn poll(&mut self, site: &mut Site, out: &mut Outbox) {
        let after_pause = site.now + site.pace().retry() / 2;
        let Unsent { ready, waiting } = &mut site.gateway.holds_mut().unsent;
        if self.next_round <= site.now && !waiting.0.is_empty() {
            self.next_round = after_pause;
            ready.append(std::mem::take(waiting));
        }
        loop {
            self.ask(site);
            self.exchange.poll(Urgency::Due, site, out);
            let Some(response) = self.exchange.take() else { break };
            let (Party::Host(host), Request::Enrol(all), reply) = response else { continue };
            for enrolment in all {
                if reply.is_some() {
                    site.gateway.confirm_enrolment(&enrolment.holder, host, site.now);
                } else if site.gateway.map().hosts.contains_key(&host)
                    // A host that this node does not know may be new, or may never exist. So it is
                    // tried again only while the connection lasts. The next one asks afresh.
                    || site.gateway.holds().connection_of(&enrolment.holder).is_some()
                {
                    site.gateway.holds_mut().unsent.waiting.add(host, enrolment);
                    if self.next_round <= site.now {
                        self.next_round = after_pause;
                    }
                }
            }
        }
        self.is_round_wanted = !site.gateway.holds().unsent.waiting.0.is_empty();
    }

    fn ask(&mut self, site: &mut Site) {
        let holds = site.gateway.holds_mut();
        while self.exchange.has_room()
            && let Some((host, mut all)) = holds.unsent.ready.take(self.next_host)
        {
            self.next_host = HostId(host.0.saturating_add(1));
            all.retain(|it| !holds.has_ended(it.holder.session));
            if !all.is_empty() {
                self.exchange.ask(Party::Host(host), Request::Enrol(all));
            }
        }
    }
}

#[test]
fn an_enrolment_at_an_unknown_host_is_kept_for_only_as_long_as_its_connection() {
    use tessel_base::{ConnId, Pace};
    use tessel_gateway::Gateway;
    use tessel_wire::reclaim::Holder;
    use tessel_wire::{ClusterMap, NodeId};

    let (me, conn, known, unknown) = (NodeId(1), ConnId(1), HostId(1), HostId(9));
    // The known host has no replica to ask, so both enrolments fail each time.
    let map = ClusterMap { hosts: [(known, Vec::new())].into(), ..ClusterMap::default() };
    let mut gateway = Gateway::new(me, map.into(), 0);
    let (session, process) = Default::default();
    gateway.holds_mut().attach(conn, Holder { session, connection: 1, node: me, process });
    for host in [known, unknown] {
        gateway.holds_mut().enrol_later(conn, host, Vec::new(), None);
    }
    let mut enrolling = Enrolling::new(known);
    let mut kept_after = |gateway: &mut Gateway, period: u32| {
        let mut out = Outbox { me, last_id: 0, messages: Vec::new(), effects: Vec::new() };
        let now = Time(0) + Pace::default().0 * period;
        enrolling.poll(&mut Site { gateway, replicas: &mut Default::default(), now }, &mut out);
        Vec::from_iter(gateway.holds().unsent.waiting.0.keys().map(|&(host, _)| host))
    };
    assert_eq!(kept_after(&mut gateway, 1), [known, unknown]);
    gateway.holds_mut().close(conn, Time(0));
    assert_eq!(kept_after(&mut gateway, 2), [known]);
}
