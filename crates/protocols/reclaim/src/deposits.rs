//! Carrying what a gateway knows of its workers across a clean restart of its node.
//!
//! A connection that no gateway knows is silent, and keeps all that was born before its horizon. So a
//! node that is stopping ends its workers' connections, and *deposits* their holds with other nodes.
//! Those return the deposit once the node is back, and it then answers for them as closed connections.
//!
//! - A connection that has ended gets no more references. So a deposit is true whenever it is
//!   returned, however often that is, and losing one only keeps more.
//! - A gateway that accounts for a connection also reports its commits in flight. The restarted gateway
//!   cannot, so no holds are deposited while any commit that stores a reference is undecided.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_gateway::Gateway;
use tessel_wire::reclaim::{Deposit, Party, Reply, Request};
use tessel_wire::{NodeId, SessionId};

use super::exchange::{Exchange, Urgency};
use super::{Outbox, Site};

/// How many nodes are given each deposit.
const KEEPERS: usize = 2;

#[derive(Default)]
pub struct Deposits {
    pub exchange: Exchange,
    /// Whether this node has made its deposit, and whether any keeper has acknowledged that.
    is_stopping: bool,
    is_kept: bool,
    /// The latest deposit of each other node, and when next to try to return it.
    kept: BTreeMap<NodeId, (Time, Deposit)>,
}

impl Deposits {
    pub fn next_timer(&self) -> Time {
        self.kept.values().map(|it| it.0).fold(self.exchange.next_timer(), Time::min)
    }

    /// Ends the gateway's connections, and deposits their holds and the `ended` sessions.
    pub fn make(&mut self, me: NodeId, ended: Vec<SessionId>, gateway: &mut Gateway, now: Time) {
        let deposit = Deposit { closed: gateway.final_holds(now), ended };
        (self.is_stopping, self.is_kept) = (true, deposit == Deposit::default());
        (self.exchange, self.kept) = Default::default();
        // The node has links to the other replicas of its own host already.
        let map = gateway.map();
        let replicas = map.hosts.get(&map.own_host(me)).into_iter().flatten();
        let mut keepers = Vec::new();
        for &node in replicas.chain(map.members.keys()).filter(|_| !self.is_kept) {
            if keepers.len() < KEEPERS
                && node != me
                && map.is_active(node)
                && !keepers.contains(&node)
            {
                keepers.push(node);
                self.exchange.ask(Party::Gateway(node), Request::Deposit(me, deposit.clone()));
            }
        }
    }

    /// Whether there is no reason to wait any longer for this node's deposit.
    pub fn is_made(&self) -> bool {
        self.is_kept || self.exchange.is_idle()
    }

    /// Keeps another node's deposit, or takes back this node's own.
    pub fn accept(
        &mut self,
        me: NodeId,
        owner: NodeId,
        deposit: Deposit,
        site: &mut Site,
    ) -> Option<Reply> {
        if self.is_stopping {
            return None;
        }
        match owner == me {
            true => site.gateway.holds_mut().restore(deposit, site.now),
            false => _ = self.kept.insert(owner, (site.now + site.pace().retry(), deposit)),
        }
        Some(Reply::Done)
    }

    /// Notes that `node` has made a link to this one, and so may be back.
    pub fn handle_link(&mut self, node: NodeId, now: Time) {
        if let Some((due, _)) = self.kept.get_mut(&node).filter(|it| it.0 != Time::NEVER) {
            *due = now;
        }
    }

    pub fn poll(&mut self, site: &Site, out: &mut Outbox) {
        self.kept.retain(|&owner, _| !site.gateway.map().has_dismissed(owner));
        for (&owner, (due, deposit)) in self.kept.iter_mut().filter(|(_, it)| it.0 <= site.now) {
            *due = Time::NEVER;
            self.exchange.ask(Party::Gateway(owner), Request::Deposit(owner, deposit.clone()));
        }
        self.exchange.poll(Urgency::Due, site, out);
        while let Some((_, request, reply)) = self.exchange.take() {
            let Request::Deposit(owner, sent) = request else { continue };
            self.is_kept |= owner == out.me && reply.is_some();
            // The owner may have made a later deposit meanwhile.
            match self.kept.get_mut(&owner).filter(|it| it.1 == sent) {
                Some(_) if reply.is_some() => _ = self.kept.remove(&owner),
                Some((due, _)) => *due = site.now + site.pace().0,
                None => {}
            }
        }
    }
}
