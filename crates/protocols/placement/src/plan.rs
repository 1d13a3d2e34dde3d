//! Decides where replicas should move next. The plan is a function of the map alone.
//!
//! - A host never gets fewer replicas. A replica stays on an unwanted node until there is a better
//!   place for it.
//! - A host that is on two machines goes onto one only by an operator's order, and never because the
//!   other is silent.
//! - Only repairs are urgent. Load is evened out one replica at a time, when nothing else is
//!   moving.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::log::Configuration;
use tessel_wire::{ClusterMap, HostId, Member, Move, NodeId, Standing};

use super::{REPLICAS, crowding};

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
    let mut orders: Vec<_> = hosts().filter_map(|host| planner.mend(host)).collect();
    if orders.is_empty() && map.moves.is_empty() {
        orders.extend(planner.balance(hosts()));
    }
    for (host, to) in orders {
        let mut visited = map.moves.remove(&host).map(|old| old.visited).unwrap_or_default();
        visited.extend(&to);
        map.moves.insert(host, Move { order: map.epoch, to, visited });
    }
}

fn drop_leavers(map: &mut ClusterMap) {
    let done = map.standings.keys().copied().filter(|&node| map.is_spent(node));
    for node in done.collect::<Vec<_>>() {
        map.members.remove(&node);
        map.standings.remove(&node);
        map.absent.remove(&node);
        map.heirs.retain(|_, heir| *heir != node);
    }
}

/// Whether `host` can have a leader. Only its leader can move it.
fn can_move(map: &ClusterMap, host: HostId) -> bool {
    let replicas = &map.hosts[&host];
    let running = replicas.iter().filter(|&&node| is_there(map, node)).count();
    map.moves.contains_key(&host) || 2 * running > replicas.len()
}

fn is_there(map: &ClusterMap, node: NodeId) -> bool {
    !map.absent.contains(&node) && !map.has_dismissed(node)
}

struct Planner<'a> {
    map: &'a ClusterMap,
    /// The nodes that may be given replicas, and how many replicas each is to have. The directory's
    /// are not counted.
    load: BTreeMap<NodeId, usize>,
    /// How many machines there are. Absent ones count, so that an outage does not pile replicas
    /// onto the rest.
    machines: usize,
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap) -> Self {
        let permanent = || map.members.iter().filter(|(_, member)| member.permanent);
        let staying = permanent().filter(|(node, _)| !map.is_leaving(**node));
        let machines = staying.map(|(_, member)| &member.machine).collect::<BTreeSet<_>>().len();
        let active = permanent().filter(|(node, _)| map.is_active(**node));
        let load = active.map(|(&node, _)| (node, 0)).collect();
        let mut planner = Self { map, load, machines };
        map.hosts.keys().for_each(|&host| planner.shift(host, &[], map.wanted(host)));
        planner
    }

    /// Better nodes for the replicas of `host`, if there are any.
    fn mend(&mut self, host: HostId) -> Option<(HostId, Vec<NodeId>)> {
        let (map, before, count) = (self.map, self.map.wanted(host), self.map.wanted_count(host));
        // A host with no active home, such as the directory, belongs where it last settled. So a
        // move away from that node is called off if the node is back in service before it ends.
        let mut firsts = map.home(host).into_iter().chain([map.hosts[&host][0]]);
        let mut replicas = Vec::from_iter(firsts.find(|&node| map.is_active(node)));
        let mut others: Vec<_> = before.iter().filter(|it| !replicas.contains(it)).collect();
        // A node that returns does not join its stand-in on one machine. Two nodes that have settled
        // on one machine already may both stay, and so may any two if the host has only one replica.
        let settled = &map.hosts[&host];
        let may_share = |node: &NodeId| settled.contains(node) || settled.len() < REPLICAS;
        let is_sound = |node: NodeId| {
            let is_apart = crowding(map, node, &replicas).0 == 0 || self.machines < count;
            map.is_active(node) && (is_apart || replicas.iter().chain([&node]).all(may_share))
        };
        others.sort_by_key(|it| (!is_sound(**it), map.absent.contains(it), map.standings.get(it)));
        let (sound, unwanted) = others.split_at(others.partition_point(|it| is_sound(**it)));
        replicas.extend(sound.iter().copied());
        while replicas.len() > count {
            let surplus = (1..replicas.len()).max_by_key(|&at| {
                (crowding(map, replicas[at], &replicas), self.load.get(&replicas[at]))
            });
            replicas.remove(surplus?);
        }
        while replicas.len() < count
            && let Some(node) = if self.machines < count {
                self.least_crowded(&replicas)
            } else {
                self.best_beside(&replicas)
            }
        {
            replicas.push(node);
        }
        if replicas.len() < count {
            self.make_do(host, &mut replicas, unwanted);
            replicas.truncate(before.len().min(count));
            self.grow_anyway(host, &mut replicas);
        }
        self.spread(host, &mut replicas);
        self.keep_second_machine(host, &mut replicas);
        if self.had_better_stay(host, &replicas) {
            let first = replicas[0];
            replicas.clone_from(settled);
            replicas.sort_by_key(|&it| (it != first, !map.is_active(it)));
        }
        // A follower becomes the interim leader for an absent home without any order.
        let is_same =
            replicas.len() == before.len() && replicas.iter().all(|it| before.contains(it));
        if is_same && (replicas[0] == before[0] || self.awaits(before[0], replicas[0])) {
            return None;
        }
        self.shift(host, before, &replicas);
        Some((host, replicas))
    }

    /// If `replicas` are all on one machine, keeps the host's replica on another, unless every node
    /// on the other machines is drained or leaving. Commits wait for that replica meanwhile.
    fn keep_second_machine(&self, host: HostId, replicas: &mut [NodeId]) {
        let (map, settled) = (self.map, &self.map.hosts[&host]);
        let is_elsewhere = |node: &NodeId| {
            map.members[node].machine != map.members[&replicas[0]].machine
                && !map.has_dismissed(*node)
        };
        let may_return = |(node, member): (&NodeId, &Member)| {
            member.permanent && !map.standings.contains_key(node) && is_elsewhere(node)
        };
        if !replicas.iter().any(is_elsewhere)
            && let Some(kept) = settled.iter().copied().find(is_elsewhere)
            && map.members.iter().any(may_return)
            && let Some(at) = (1..replicas.len()).max_by_key(|&at| !settled.contains(&replicas[at]))
        {
            replicas[at] = kept;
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
    fn make_do(&self, host: HostId, replicas: &mut Vec<NodeId>, unwanted: &[&NodeId]) {
        let map = self.map;
        let (running, mut lost): (Vec<NodeId>, Vec<_>) =
            unwanted.iter().copied().partition(|&&node| is_there(map, node));
        let left_out = map.hosts[&host].iter().filter(|it| !map.wanted(host).contains(it));
        let left_out = left_out.copied().filter(|&node| is_there(map, node));
        let is_new = |node: &NodeId| !map.hosts[&host].contains(node);
        for node in running.iter().copied().chain(left_out) {
            // No machine gets a second replica. Two that share one already may both stay.
            let others = replicas.iter().copied().filter(|it| is_new(it) || is_new(&node));
            let is_apart = crowding(map, node, &Vec::from_iter(others)).0 == 0;
            if (is_apart || self.machines < REPLICAS) && !replicas.contains(&node) {
                replicas.push(node);
            }
        }
        for node in self.spares() {
            let is_apart = crowding(map, node, replicas).0 == 0 || self.machines < REPLICAS;
            if is_apart && !replicas.contains(&node) {
                replicas.push(node);
            }
        }
        // A lost node may return while the order stands, so it too should have a machine to itself.
        lost.sort_by_key(|&node| crowding(map, node, replicas).0);
        let crowded = Vec::from_iter(running.into_iter().filter(|it| !replicas.contains(it)));
        replicas.extend(lost.into_iter().chain(crowded));
    }

    /// Gives a host that has only one replica three running ones, if there are three active nodes.
    /// A shared machine is better than waiting for another machine to come back into service.
    fn grow_anyway(&self, host: HostId, replicas: &mut Vec<NodeId>) {
        if self.map.hosts[&host].len() < REPLICAS && self.load.len() >= REPLICAS {
            replicas.retain(|&node| is_there(self.map, node));
            while replicas.len() < REPLICAS
                && let Some(node) = self.least_crowded(replicas)
            {
                replicas.push(node);
            }
        }
    }

    /// The drained nodes that could hold a replica which has no other machine to go to.
    fn spares(&self) -> impl Iterator<Item = NodeId> {
        let map = self.map;
        let drained = map.standings.iter().filter(|(_, it)| **it == Standing::Drained);
        drained.map(|(&node, _)| node).filter(|&it| map.members[&it].permanent && is_there(map, it))
    }

    /// Whether `home` stays the home, rather than `other`.
    fn awaits(&self, home: NodeId, other: NodeId) -> bool {
        let is_only_absent = !self.map.is_active(home) && !self.map.standings.contains_key(&home);
        is_only_absent || !self.map.is_active(other)
    }

    /// Takes each follower off a machine or zone that it shares, if there is room elsewhere. A
    /// drained node is better than a shared machine. But it may have been switched off, so a host
    /// that has only one replica grows first.
    fn spread(&self, host: HostId, replicas: &mut [NodeId]) {
        let has_grown = self.map.hosts[&host].len() == REPLICAS;
        for at in (1..replicas.len()).filter(|_| self.machines > 1) {
            // Of five, several may go on sharing a machine. The last one chosen gives way, or they would take turns.
            let at = if replicas.len() > REPLICAS { replicas.len() - at } else { at };
            let here = crowding(self.map, replicas[at], replicas);
            let others = [&replicas[..at], &replicas[at + 1..]].concat();
            let is_apart =
                |it: &NodeId| !others.contains(it) && crowding(self.map, *it, &others).0 == 0;
            let spare = || self.spares().find(is_apart).filter(|_| here.0 > 0 && has_grown);
            if here != (0, 0)
                && let Some(best) = self.best_beside(&others).or_else(spare)
                && crowding(self.map, best, &others) < here
            {
                replicas[at] = best;
            }
        }
    }

    fn balance(&self, hosts: impl Iterator<Item = HostId>) -> Option<(HostId, Vec<NodeId>)> {
        let least = self.load.values().min()?;
        // A newcomer must hear from every replica that stays, so it would wait for a lost one.
        let is_whole =
            |host: &HostId| self.map.hosts[host].iter().all(|&it| is_there(self.map, it));
        let followers = (hosts.filter(|&host| host != HostId::DIRECTORY).filter(is_whole))
            .flat_map(|host| (1..self.map.hosts[&host].len()).map(move |at| (host, at)));
        let shifts = followers.filter_map(|(host, at)| {
            let mut replicas = self.map.hosts[&host].clone();
            let from = replicas.remove(at);
            let load = *self.load.get(&from).filter(|&&load| load > least + 1)?;
            let to = self.best_beside(&replicas).filter(|to| self.load[to] + 1 < load)?;
            let is_as_safe =
                crowding(self.map, to, &replicas) <= crowding(self.map, from, &replicas);
            replicas.insert(at, to);
            is_as_safe.then_some((load, host, replicas))
        });
        shifts.max().map(|(_, host, replicas)| (host, replicas))
    }

    /// The best node on which to add a replica to `replicas`.
    fn best_beside(&self, replicas: &[NodeId]) -> Option<NodeId> {
        let is_apart = |node: &NodeId| crowding(self.map, *node, replicas).0 == 0;
        self.least_crowded(replicas).filter(|node| is_apart(node) || self.machines < REPLICAS)
    }

    /// Like `best_beside`, but the node may share a machine with one of `replicas`.
    fn least_crowded(&self, replicas: &[NodeId]) -> Option<NodeId> {
        let others = self.load.iter().filter(|(node, _)| !replicas.contains(node));
        let costs = others.map(|(&node, &load)| (crowding(self.map, node, replicas), load, node));
        costs.min().map(|(_, _, node)| node)
    }

    fn shift(&mut self, host: HostId, from: &[NodeId], to: &[NodeId]) {
        if host != HostId::DIRECTORY {
            to.iter().for_each(|&node| _ = self.load.entry(node).and_modify(|load| *load += 1));
            from.iter().for_each(|&node| _ = self.load.entry(node).and_modify(|load| *load -= 1));
        }
    }
}
