//! Committing a [batch](super::batch)'s members in one round.
//!
//! To the hosts a batch is one transaction, with an id of its own, that makes its members' writes in
//! order. Each member keeps its own id and hosts, and is [recorded](crate::host) there when the batch
//! is applied. So a worker asks after its commit, and releases it, as if it had gone alone.
//!
//! - The member in place `n` has the batch's timestamp and `n` more.
//! - No worker releases a batch, so it may be forgotten before this gateway has heard its outcome.
//!   That hosts have no record of it therefore says nothing of its members, who are asked after singly.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::host::{BatchMember, Proposal, Request};
use tessel_wire::*;

use super::Gateway;
use crate::Time;

/// A batch shows no more calls once it has this much, and takes no commit that brings it over twice that.
const FULL_BYTES: usize = limits::TRANSACTION_BYTES / 2;

/// The commits that are aboard, as the hosts will get them.
#[derive(Clone, Debug, Default)]
pub struct Load {
    members: Vec<(TxId, Priority)>,
    parts: BTreeMap<HostId, (Part, Vec<BatchMember>)>,
    read: BTreeSet<Key>,
    bytes: usize,
}

impl Load {
    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub fn has_room_for(&self, parts: &[(HostId, Part)]) -> bool {
        self.bytes + weight(parts) <= 2 * FULL_BYTES
    }

    pub fn priorities(&self) -> impl Iterator<Item = Priority> {
        self.members.iter().map(|&(_, priority)| priority)
    }

    /// `conditions` take the place of the commit's own.
    pub fn add(
        &mut self,
        id: TxId,
        priority: Priority,
        parts: &[(HostId, Part)],
        conditions: Vec<ReadCondition>,
    ) {
        let place = self.members.len() as u32;
        for (host, Part { writes, .. }) in parts {
            let (part, members) = self.parts.entry(*host).or_default();
            part.writes.extend_from_slice(writes);
            members.push(BatchMember { id, place, writes: writes.len() as u32 });
        }
        for condition in
            conditions.into_iter().filter(|condition| self.read.insert(condition.key()))
        {
            self.parts.entry(condition.key().host()).or_default().0.conditions.push(condition);
        }
        self.members.push((id, priority));
        self.bytes += weight(parts);
    }
}

fn weight(parts: &[(HostId, Part)]) -> usize {
    let writes = parts.iter().flat_map(|(_, part)| &part.writes);
    writes.map(|write| if let Write::Set(_, value) = write { value.weight() } else { 0 }).sum()
}

impl Gateway {
    /// Commits these as one batch, with their own conditions. It is for a checker, which has no bodies to run.
    #[cfg(feature = "sabotage")]
    pub fn commit_together(
        &mut self,
        commits: Vec<(crate::io::ConnId, worker::FromWorker)>,
        now: Time,
    ) {
        let mut load = Load::default();
        for (conn, message) in commits {
            let worker::Request::Commit { id, priority, parts } = message.request else { continue };
            let (caller, conditions) = (
                super::Caller { conn, id: message.id },
                parts.iter().flat_map(|it| it.1.conditions.clone()),
            );
            load.add(id, priority, &parts, conditions.collect());
            self.open(caller, super::Open::Commit(priority, id, now));
            self.begin_ride(caller, id, priority, &parts, now);
        }
        self.ship(Priority::default(), load, &[], now);
    }

    /// Commits a batch's load, and sees that the locks which it has on `hosts` end.
    pub(super) fn ship(&mut self, priority: Priority, load: Load, hosts: &[HostId], now: Time) {
        let members: Vec<_> = load.members.iter().map(|&(id, _)| id).collect();
        // Most of its members need no host that is down, so it is not held back for one.
        let goes = !members.is_empty() && load.parts.keys().all(|&it| self.links.is_sound(it, now));
        for &host in hosts.iter().filter(|host| !goes || !load.parts.contains_key(host)) {
            self.links.tell(host, Request::Leave(priority));
        }
        if !goes {
            return self.refuse_members(members, now);
        }
        members.iter().for_each(|member| self.clock.observe(member.born, now));
        let hosts: Vec<_> = load.parts.keys().copied().collect();
        let id = TxId::new(self.clock.draw(now), priority.session, hosts.iter().copied());
        let trace = Default::default();
        let proposal =
            |(part, members)| Proposal { id, priority, hosts: hosts.clone(), part, trace, members };
        let proposals = load.parts.into_values().map(proposal).collect();
        self.begin_batch_round(id, hosts, proposals, (priority, members), now);
    }
}
