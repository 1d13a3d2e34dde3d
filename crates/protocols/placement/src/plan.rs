//! Decides where replicas should move next. The plan is a function of the map alone.
//!
//! - A host loses a replica only if it has more than the map wants. A replica stays on an unwanted
//!   node until there is a better place for it.
//! - No order puts two replicas of a host on one machine, unless the cluster is on one machine.
//! - No node is given a replica that it has no [room](super::room) for.
//! - Only repairs are urgent. Any other move that copies data waits until its source and its
//!   destination have no copy under way. Followers are evened out only when nothing else is moving.
//! - A plan takes time in proportion to the number of hosts, since it runs on a node's event loop.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tessel_wire::log::Configuration;
use tessel_wire::{ClusterMap, HostId, Move, NodeId, Standing};

use super::loads::Loads;
use super::{REPLICAS, crowding, fits};

/// The most orders in one plan. The next plan gives the rest.
const MAX_ORDERS: usize = 1024;

/// Notes that `host` has logged `configuration`, which ends its move if it is the one last ordered.
pub fn arrive(map: &mut ClusterMap, host: HostId, configuration: &Configuration) {
    let is_done = |it: &Move| it.order == configuration.order && configuration.is_exactly(&it.to);
    if map.moves.get(&host).is_some_and(is_done)
        && let Some(done) = map.moves.remove(&host)
    {
        map.hosts.insert(host, done.to);
        map.arrivals.insert(host, configuration.at);
    }
}

/// Orders the moves that are needed, and drops the leaving nodes that hold no more replicas. The
/// orders carry the map's epoch, so the caller must raise the epoch first.
pub fn plan(map: &mut ClusterMap) {
    drop_leavers(map);
    let mut planner = Planner::new(map);
    let hosts = || map.hosts.keys().copied().filter(|&host| can_move(map, host));
    let mut orders: Vec<_> =
        hosts().filter_map(|host| planner.mend(host)).take(MAX_ORDERS).collect();
    if orders.is_empty() && map.moves.is_empty() {
        orders = planner.even_out(hosts());
    }
    orders.into_iter().for_each(|(host, to)| order(map, host, to));
}

/// Calls off the moves that were to do without `node`, which has returned and still has its replicas.
/// The caller must raise the epoch first.
pub fn recall(map: &mut ClusterMap, node: NodeId) {
    let is_needless = |(host, under_way): &(&HostId, &Move)| {
        let settled = &map.hosts[host];
        settled.contains(&node)
            && !under_way.to.contains(&node)
            && settled.len() == under_way.to.len()
            && settled.iter().all(|&it| map.is_active(it))
    };
    for host in Vec::from_iter(map.moves.iter().filter(is_needless).map(|(&host, _)| host)) {
        order(map, host, map.hosts[&host].clone());
    }
}

/// Whether there is a node that could take over the replica of `host` on `node`.
pub fn can_replace(map: &ClusterMap, host: HostId, node: NodeId) -> bool {
    let holders = Vec::from_iter(map.holders(host));
    let others = Vec::from_iter(map.holders(host).filter(|&it| it != node));
    map.members.iter().any(|(&spare, member)| {
        (member.permanent && map.is_active(spare) && !holders.contains(&spare))
            && map.has_room(host, spare)
            && fits(map, spare, &others)
    })
}

pub(crate) fn order(map: &mut ClusterMap, host: HostId, to: Vec<NodeId>) {
    let mut visited = map.moves.remove(&host).map(|old| old.visited).unwrap_or_default();
    visited.extend(&to);
    map.moves.insert(host, Move { order: map.epoch, to, visited });
}

fn drop_leavers(map: &mut ClusterMap) {
    for node in map.spent() {
        map.members.remove(&node);
        map.standings.remove(&node);
        map.absent.remove(&node);
        map.hosting.forget(node);
    }
}

/// Whether `host` can have a leader. Only its leader can move it.
fn can_move(map: &ClusterMap, host: HostId) -> bool {
    let replicas = &map.hosts[&host];
    let running = replicas.iter().filter(|&&node| is_there(map, node)).count();
    map.moves.contains_key(&host) || 2 * running > replicas.len()
}

pub(crate) fn is_there(map: &ClusterMap, node: NodeId) -> bool {
    !map.absent.contains(&node) && !map.has_dismissed(node)
}

struct Planner<'a> {
    map: &'a ClusterMap,
    loads: Loads<'a>,
    /// The nodes that are being sent a copy of some host, and those that are sending one.
    receivers: BTreeSet<NodeId>,
    senders: BTreeSet<NodeId>,
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap) -> Self {
        let (loads, receivers, senders) = (Loads::of(map), BTreeSet::new(), BTreeSet::new());
        let mut planner = Self { map, loads, receivers, senders };
        for (&host, Move { to, .. }) in &map.moves {
            // A move that waits for a lost node copies nothing meanwhile.
            if map.hosts[&host].len() > 1 && to.iter().all(|&node| is_there(map, node)) {
                planner.note_copies(host, to);
            }
        }
        planner
    }

    /// The nodes among `replicas` that have no replica of `host` yet.
    fn newcomers(&self, host: HostId, replicas: &[NodeId]) -> Vec<NodeId> {
        replicas.iter().copied().filter(|it| !self.map.hosts[&host].contains(it)).collect()
    }

    fn note_copies(&mut self, host: HostId, replicas: &[NodeId]) {
        for node in self.newcomers(host, replicas) {
            self.receivers.insert(node);
            self.senders.insert(self.map.hosts[&host][0]);
        }
    }

    /// Takes the move of `host` to `replicas` into the plan, unless it can wait and should.
    fn admit(&mut self, host: HostId, replicas: Vec<NodeId>) -> Option<(HostId, Vec<NodeId>)> {
        let (map, before) = (self.map, self.map.wanted(host));
        let is_urgent = map.moves.contains_key(&host)
            || before.iter().any(|&node| !map.is_active(node))
            || before.len() < REPLICAS
            || before.iter().any(|&node| !fits(map, node, before));
        let is_busy =
            |it: &NodeId| self.receivers.contains(it) || self.senders.contains(&before[0]);
        if !is_urgent && self.newcomers(host, &replicas).iter().any(is_busy) {
            return None;
        }
        self.note_copies(host, &replicas);
        self.loads.shift(host, before, &replicas);
        Some((host, replicas))
    }

    /// Better nodes for the replicas of `host`, if there are any.
    fn mend(&mut self, host: HostId) -> Option<(HostId, Vec<NodeId>)> {
        let (map, before, count) = (self.map, self.map.wanted(host), self.map.wanted_count(host));
        // A host with no active home, such as the directory, belongs where it last settled. So a
        // move away from that node is called off if the node is back in service before it ends.
        let home = map.home(host).filter(|&home| map.has_room(host, home));
        let mut firsts = home.into_iter().chain([map.hosts[&host][0]]);
        let mut replicas = Vec::from_iter(firsts.find(|&node| map.is_active(node)));
        let needs_leader = replicas.is_empty() && !map.is_active(before[0]);
        let mut others = Vec::from_iter(before.iter().copied().filter(|it| !replicas.contains(it)));
        others.sort_by_key(|it| (map.absent.contains(it), map.standings.get(it)));
        let mut unwanted = Vec::new();
        for node in others {
            let is_sound = map.is_active(node) && fits(map, node, &replicas);
            if is_sound { &mut replicas } else { &mut unwanted }.push(node);
        }
        while replicas.len() > count {
            let surplus = (1..replicas.len()).max_by_key(|&at| {
                (crowding(map, replicas[at], &replicas), self.loads.replicas(replicas[at]))
            });
            replicas.remove(surplus?);
        }
        while replicas.len() < count
            && let Some(node) = self.best_beside(host, &replicas)
        {
            replicas.push(node);
        }
        if needs_leader {
            self.choose_leader(host, &mut replicas);
        }
        if replicas.len() < count {
            self.make_do(host, &mut replicas, unwanted);
            replicas.truncate(before.len().min(count));
            if replicas.len() < before.len().min(count) {
                // A node has moved beside another, and there is no machine to part them.
                return None;
            }
        }
        self.spread(host, &mut replicas);
        if self.had_better_stay(host, &replicas) {
            let first = replicas[0];
            replicas.clone_from(&map.hosts[&host]);
            replicas.sort_by_key(|&it| (it != first, !map.is_active(it)));
        }
        // A follower becomes the interim leader for an absent home without any order.
        let is_same =
            replicas.len() == before.len() && replicas.iter().all(|it| before.contains(it));
        if is_same && (replicas[0] == before[0] || self.awaits(before[0], replicas[0])) {
            return None;
        }
        self.admit(host, replicas)
    }

    /// Puts first the replica whose node, and then whose zone, leads the fewest hosts. If the leader is
    /// lost, one that has the data already is better than any other.
    fn choose_leader(&self, host: HostId, replicas: &mut [NodeId]) {
        let settled = &self.map.hosts[&host];
        let costs = replicas.iter().enumerate().filter_map(|(at, node)| {
            let is_new = !settled.contains(node);
            Some((is_new && !is_there(self.map, settled[0]), self.loads.leads(*node)?, is_new, at))
        });
        if let Some((.., at)) = costs.min() {
            replicas[..=at].rotate_right(1);
        }
    }

    /// Whether a move to `replicas` would only relieve active nodes, and could not end. A newcomer
    /// must hear from every replica that stays, so it would wait for a lost one.
    fn had_better_stay(&self, host: HostId, replicas: &[NodeId]) -> bool {
        let (map, settled) = (self.map, &self.map.hosts[&host]);
        let relieved = Vec::from_iter(settled.iter().filter(|it| !replicas.contains(it)));
        !relieved.is_empty()
            && relieved.iter().all(|&&it| map.is_active(it))
            && replicas.len() == settled.len()
            && replicas.iter().any(|&it| !is_there(map, it))
    }

    /// Fills up `replicas` when no good node is left. An unwanted node that is running is better
    /// than one that is not, even if an unfinished order was to take its replica away.
    fn make_do(&self, host: HostId, replicas: &mut Vec<NodeId>, unwanted: Vec<NodeId>) {
        let map = self.map;
        let (running, lost): (Vec<_>, Vec<_>) =
            unwanted.into_iter().partition(|&node| is_there(map, node));
        let left_out = map.hosts[&host].iter().filter(|it| !map.wanted(host).contains(it));
        let left_out = left_out.copied().filter(|&node| is_there(map, node));
        for node in running.into_iter().chain(left_out).chain(self.spares(host)).chain(lost) {
            if fits(map, node, replicas) && !replicas.contains(&node) {
                replicas.push(node);
            }
        }
    }

    /// The drained nodes that could hold a replica which has no other machine to go to.
    fn spares(&self, host: HostId) -> impl Iterator<Item = NodeId> {
        let map = self.map;
        let drained = map.standings.iter().filter(|(_, it)| **it == Standing::Drained);
        let roomy = drained.map(|(&node, _)| node).filter(move |&it| map.has_room(host, it));
        roomy.filter(|&it| map.members[&it].permanent && is_there(map, it))
    }

    /// Whether `home` stays the home, rather than `other`.
    fn awaits(&self, home: NodeId, other: NodeId) -> bool {
        let is_only_absent = !self.map.is_active(home) && !self.map.standings.contains_key(&home);
        is_only_absent || !self.map.is_active(other)
    }

    /// Takes each follower out of a zone that it shares, if there is room elsewhere.
    fn spread(&self, host: HostId, replicas: &mut [NodeId]) {
        for at in (1..replicas.len()).filter(|_| !self.map.is_on_one_machine()) {
            // Of five, several may go on sharing a zone. The last one chosen gives way, or they would take turns.
            let at = if replicas.len() > REPLICAS { replicas.len() - at } else { at };
            let here = crowding(self.map, replicas[at], replicas);
            let others = [&replicas[..at], &replicas[at + 1..]].concat();
            if here != (0, 0)
                && let Some(best) = self.best_beside(host, &others)
                && crowding(self.map, best, &others) < here
            {
                replicas[at] = best;
            }
        }
    }

    /// The best node on which to add a replica to `replicas`.
    fn best_beside(&self, host: HostId, replicas: &[NodeId]) -> Option<NodeId> {
        self.loads.least_crowded(host, replicas).filter(|&node| fits(self.map, node, replicas))
    }

    /// Moves followers off the nodes that have the most replicas.
    fn even_out(&mut self, hosts: impl Iterator<Item = HostId>) -> Vec<(HostId, Vec<NodeId>)> {
        let map = self.map;
        // A newcomer must hear from every replica that stays, so it would wait for a lost one.
        let is_whole = |host: &HostId| map.hosts[host].iter().all(|&it| is_there(map, it));
        let followers = (hosts.filter(|&host| host != HostId::DIRECTORY).filter(is_whole))
            .flat_map(|host| (1..map.hosts[&host].len()).map(move |at| (host, at)));
        let mut followers = Vec::from_iter(followers);
        followers.sort_by_cached_key(|&(host, at)| {
            Reverse((self.loads.replicas(map.hosts[&host][at]), host))
        });
        map.hosting.full.iter().for_each(|&node| self.loads.withdraw(node));
        let (mut orders, mut moved) = (Vec::new(), BTreeSet::new());
        for (host, at) in followers {
            if orders.len() < MAX_ORDERS
                && !moved.contains(&host)
                && let Some(order) = self.relieve(host, at).and_then(|to| self.admit(host, to))
            {
                self.loads.withdraw(order.1[at]);
                moved.insert(host);
                orders.push(order);
            }
        }
        orders
    }

    /// The replicas of `host`, with the one `at` on a node that has at least two fewer and is as safe.
    fn relieve(&self, host: HostId, at: usize) -> Option<Vec<NodeId>> {
        let mut replicas = self.map.hosts[&host].clone();
        let from = replicas.remove(at);
        let to = self.best_beside(host, &replicas)?;
        let is_better = self.loads.replicas(to)? + 1 < self.loads.replicas(from)?
            && crowding(self.map, to, &replicas) <= crowding(self.map, from, &replicas);
        replicas.insert(at, to);
        is_better.then_some(replicas)
    }
}
