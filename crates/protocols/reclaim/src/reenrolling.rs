//! Enrolling every worker again after an override, which may have lost any enrolment.
//!
//! - On news of an override, a gateway repeats every direct enrolment of its connections, open or closed. The worker takes
//!   no part, so it may be idle, parked or paused. A connection that comes later enrols by itself.
//! - A host that has followed an override asks every gateway whether it has done so. Once all have, or have been removed,
//!   the host logs that. It asks before a collection takes any snapshot, so each snapshot then has those enrolments.
//! - Until then the host's collections keep all that is older than the override. A worker enrols in the new term before it gets
//!   a later variable, unless it relies on its sponsors. So they also keep all that involves a host which lists sponsors.
//! - A host lists a pair of sponsors for as long as any worker relies on that. Gateways repeat no listing, and a sponsor may have
//!   lost its sessions, so a collection that has any doubt finds no pair vacant. News of an override arrives ahead of the sponsor's answer.
//! - A collection during which its node hears of an override keeps everything. Some of its snapshots may predate the
//!   news, and so have nothing that counts as older.
//!
//! A worker whose gateway has restarted too is known nowhere until it connects again.

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_gateway::holds::{Holds, Queue};
use tessel_host::{Leader, Step};
use tessel_state::State;
use tessel_wire::overrides::{OverrideRecord, Overrides};
use tessel_wire::reclaim::{Party, Reply, Request};
use tessel_wire::{ClusterMap, Format, HostId, Key, NodeId};

use super::exchange::{Exchange, Response, Urgency};
use super::{Outbox, Site};
use crate::rules;

/// A gateway's part. Its requests are kept apart from the workers' own, whose answers acknowledge adoptions.
#[derive(Default)]
pub struct Reenrolling {
    /// The overrides that the node has heard of.
    pub known: Overrides,
    pub exchange: Exchange,
    unsent: Queue,
    /// The enrolments that have failed, and when to repeat them.
    failed: Queue,
    retry_at: Option<Time>,
}

impl Reenrolling {
    pub fn begin(&mut self, known: &Overrides, holds: &Holds) {
        self.known.clone_from(known);
        if rules::OverridesReenrol.kept() {
            self.unsent.append(holds.direct_enrolments());
            self.retry_at = Some(Time(0));
        }
    }

    pub fn is_done(&self, overrides: &Overrides) -> bool {
        overrides.is_subset(&self.known)
            && self.unsent.0.is_empty()
            && self.failed.0.is_empty()
            && self.exchange.is_idle()
    }

    pub fn next_timer(&self) -> Time {
        self.exchange.next_timer().min(self.retry_at.unwrap_or(Time::NEVER))
    }

    pub fn poll(&mut self, site: &Site, out: &mut Outbox) {
        if self.known.is_empty() {
            return;
        }
        if self.retry_at.take_if(|at| *at <= site.now).is_some() {
            self.unsent.append(std::mem::take(&mut self.failed));
        }
        loop {
            while self.exchange.has_room()
                && let Some((host, mut all)) = self.unsent.take(HostId(out.me.0))
            {
                all.retain(|it| !site.gateway.holds().has_ended(it.holder.session));
                if !all.is_empty() && site.gateway.map().hosts.contains_key(&host) {
                    self.exchange.ask(Party::Host(host), Request::Enrol(all));
                }
            }
            self.exchange.poll(Urgency::Due, site, out);
            let Some(response) = self.exchange.take() else { break };
            if let (Party::Host(host), Request::Enrol(all), None) = response {
                all.into_iter().for_each(|it| self.failed.add(host, it));
                self.retry_at.get_or_insert(site.now + site.pace().retry());
            }
        }
    }
}

/// Which variables a worker may hold without being enrolled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    None,
    /// Those that are older than an override, and those that it got through its sponsors.
    Older,
    All,
}

/// A collector's part.
#[derive(Default)]
pub struct RollCall {
    /// The host's record as this period's questions were asked.
    record: OverrideRecord,
    /// The gateways that have enrolled their workers again since the overrides in that.
    done: BTreeSet<NodeId>,
}

impl RollCall {
    pub fn ask(&mut self, host: HostId, state: &State, map: &ClusterMap, exchange: &mut Exchange) {
        let record = state.cell(Key::override_mark(host)).map(OverrideRecord::stored_in);
        let last = std::mem::replace(&mut self.record, record.unwrap_or_default());
        if last.followed != self.record.followed {
            self.done.clear();
        }
        // A gateway of release 0.5 enrols no one again.
        if self.record.awaits_gateways() && map.formats.in_use >= Format::V0_6 {
            for node in self.awaited(map) {
                let request = Request::Reenrolled(self.record.followed.clone());
                exchange.ask(Party::Gateway(node), request);
            }
        }
    }

    pub fn handle(&mut self, response: &Response) {
        if let (Party::Gateway(node), Request::Reenrolled(_), Some(Reply::Done)) = *response {
            self.done.insert(node);
        }
    }

    /// Ends this period's questions. Call it just before a collection begins.
    pub fn end(&mut self, map: &ClusterMap, leader: &mut Leader, step: &mut Step) {
        if self.record.awaits_gateways() && self.awaited(map).next().is_none() {
            self.record.is_reenrolled = true;
            leader.note_reenrolled(&self.record.followed, step);
        }
    }

    /// What this period's collection must keep, now that its node knows these overrides.
    pub fn doubt(&self, known: &Overrides) -> Doubt {
        if !known.is_subset(&self.record.followed) && rules::OverridesSpoilCollections.kept() {
            Doubt::All
        } else if self.record.awaits_gateways() && rules::DeletionsAwaitReenrolment.kept() {
            Doubt::Older
        } else {
            Doubt::None
        }
    }

    fn awaited(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        map.members.keys().copied().filter(|&it| !map.has_dismissed(it) && !self.done.contains(&it))
    }
}
