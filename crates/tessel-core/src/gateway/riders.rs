//! Committing a [convoy](super::convoy)'s riders in one round.
//!
//! To the hosts a convoy is one transaction, with an id of its own, that makes its riders' writes in
//! order. Each rider keeps its own id and hosts, and is [recorded](crate::host) there when the convoy
//! is applied. So a worker asks after its commit, and releases it, as if it had gone alone.
//!
//! - The rider in place `n` has the convoy's stamp and `n` more.
//! - No worker releases a convoy, so it may be forgotten before this gateway has heard its outcome.
//!   That hosts have no record of it therefore says nothing of its riders, who are asked after singly.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::host::{Proposal, Request, Rider};
use tessel_wire::*;

use super::Gateway;
use crate::Time;

/// A convoy shows no more calls once it has this much, and takes no commit that brings it over twice that.
const FULL_BYTES: usize = limits::TRANSACTION_BYTES / 2;

/// The commits that are aboard, as the hosts will get them.
#[derive(Clone, Debug, Default)]
pub struct Load {
    riders: Vec<(TxId, Ticket)>,
    parts: BTreeMap<HostId, (Share, Vec<Rider>)>,
    read: BTreeSet<Key>,
    bytes: usize,
}

impl Load {
    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub fn has_room_for(&self, shares: &[(HostId, Share)]) -> bool {
        self.bytes + weight(shares) <= 2 * FULL_BYTES
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.riders.iter().map(|&(_, ticket)| ticket)
    }

    /// `facts` take the place of the commit's own.
    pub fn add(&mut self, id: TxId, ticket: Ticket, shares: &[(HostId, Share)], facts: Vec<Fact>) {
        let place = self.riders.len() as u32;
        for (host, Share { writes, .. }) in shares {
            let (share, riders) = self.parts.entry(*host).or_default();
            share.writes.extend_from_slice(writes);
            riders.push(Rider { id, place, writes: writes.len() as u32 });
        }
        for fact in facts.into_iter().filter(|fact| self.read.insert(fact.key())) {
            self.parts.entry(fact.key().host()).or_default().0.facts.push(fact);
        }
        self.riders.push((id, ticket));
        self.bytes += weight(shares);
    }
}

fn weight(shares: &[(HostId, Share)]) -> usize {
    let writes = shares.iter().flat_map(|(_, share)| &share.writes);
    writes.map(|write| if let Write::Set(_, value) = write { value.weight() } else { 0 }).sum()
}

impl Gateway {
    /// Commits these as one convoy, with their own facts. It is for a checker, which has no bodies to run.
    #[cfg(feature = "sabotage")]
    pub fn commit_together(
        &mut self,
        commits: Vec<(crate::node::ConnId, worker::FromWorker)>,
        now: Time,
    ) {
        let mut load = Load::default();
        for (conn, message) in commits {
            let worker::Request::Commit { id, ticket, shares } = message.request else { continue };
            let (caller, facts) = (
                super::Caller { conn, id: message.id },
                shares.iter().flat_map(|it| it.1.facts.clone()),
            );
            load.add(id, ticket, &shares, facts.collect());
            self.open(caller, super::Open::Commit(ticket, id, now));
            self.begin_ride(caller, id, ticket, &shares, now);
        }
        self.ship(Ticket::default(), load, &[], now);
    }

    /// Commits a convoy's load, and sees that the turns which it has on `hosts` end.
    pub(super) fn ship(&mut self, ticket: Ticket, load: Load, hosts: &[HostId], now: Time) {
        let riders: Vec<_> = load.riders.iter().map(|&(id, _)| id).collect();
        // Most of its riders need no host that is down, so it is not held back for one.
        let goes = !riders.is_empty() && load.parts.keys().all(|&it| self.links.is_sound(it, now));
        for &host in hosts.iter().filter(|host| !goes || !load.parts.contains_key(host)) {
            self.links.tell(host, Request::Leave(ticket));
        }
        if !goes {
            return self.refuse_riders(riders, now);
        }
        riders.iter().for_each(|rider| self.clock.observe(rider.born, now));
        let hosts: Vec<_> = load.parts.keys().copied().collect();
        let id = TxId::new(self.clock.draw(now), ticket.session, hosts.iter().copied());
        let trace = Default::default();
        let proposal =
            |(share, riders)| Proposal { id, ticket, hosts: hosts.clone(), share, trace, riders };
        let proposals = load.parts.into_values().map(proposal).collect();
        self.begin_convoy_round(id, hosts, proposals, (ticket, riders), now);
    }
}
