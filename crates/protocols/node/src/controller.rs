//! The placement controller, which keeps the map of the cluster up to date. It runs on the node
//! that leads the directory, and logs nothing itself.
//!
//! The controller regularly asks the nodes whether they are up (a **roll call**). It notes which
//! nodes are absent or have a new address and which moves are done, and asks the planner what
//! should move next. It changes the map with an ordinary commit, and never waits for the answer: if
//! the map turns out not to have changed, the controller reaches the same conclusion again.
//!
//! The roll is called much more often while some node is reported as dead (`suspects.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tessel_base::Time;
use tessel_placement as placement;
use tessel_state::State;
use tessel_wire::host::{Proposal, Request};
use tessel_wire::log::Configuration;
use tessel_wire::placement::{Message, Suspicion, Wish};
use tessel_wire::*;

use crate::balancer::Balancer;
use crate::reports::Reports;
use crate::rooms::KnownRooms;
use crate::rules;
use crate::timing;

/// A node that another has reported is absent once it has missed this many roll calls. That takes 4.5
/// seconds, or 1.5 while a node is waiting to stop.
const MISSED_CALLS: u32 = 15;
/// The map changes at most once in this long for each member, since every change is sent to them all.
/// A change in who is absent does not wait.
const CHANGE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(1);
/// A large cluster's members are called in turns, about this many at a time, so that the directory's
/// node does little more than any other. A node that misses a call is then called every time.
const CALLS_AT_ONCE: usize = 80;
/// Every member is called at least once in this many roll calls. So a controller that is cut off
/// with a minority finds that out before any node has missed enough calls to be absent.
const MAX_TURNS: usize = MISSED_CALLS as usize - 3;
/// The most requests for hosts that one change of the map grants. Workers repeat the others.
const NEW_HOSTS_AT_ONCE: usize = 16;
/// The session of the controller's commits. No worker draws this id.
const SESSION: SessionId = SessionId(0);

/// The roll calls that a node has missed since it last answered.
#[derive(Clone, Copy, Default)]
struct Silence {
    calls: u32,
    /// The time between the first and the last of them. It leaves out the controller's own pauses.
    length: Duration,
}

/// See the [module](self).
#[derive(Default)]
pub struct PlacementController {
    missed: BTreeMap<NodeId, Silence>,
    /// Absent nodes that have answered.
    returned: BTreeSet<NodeId>,
    arrivals: BTreeMap<HostId, Configuration>,
    /// The epoch of the map that each node last said was on its disk.
    saved_epochs: BTreeMap<NodeId, u64>,
    /// The epoch of a map that was found to need no change.
    approved: u64,
    /// How many times it has called the roll.
    rolls: usize,
    last_roll: Option<Time>,
    next_change: Time,
    balancer: Balancer,
    rooms: KnownRooms,
    /// The requests for new hosts, and the replicas of unborn hosts that take part.
    wishes: BTreeSet<Wish>,
    founded: BTreeSet<(HostId, NodeId)>,
    next_look: Time,
}

impl PlacementController {
    /// Takes in an answer to a roll call.
    pub fn hear(&mut self, from: NodeId, saved_epoch: u64, arrivals: Vec<(HostId, Configuration)>) {
        self.saved_epochs.insert(from, saved_epoch);
        self.missed.remove(&from);
        self.arrivals.extend(arrivals);
    }

    /// Notes that an absent node has answered, and may be taken back into service.
    pub fn note_return(&mut self, node: NodeId, now: Time) {
        self.returned.insert(node);
        self.notify(now);
    }

    /// Takes in what a node says of its load, or of new hosts.
    pub fn take_report(&mut self, from: NodeId, report: Message, now: Time) {
        match report {
            Message::Load(load) => self.balancer.hear(from, load, now),
            Message::Room(room) => _ = self.rooms.measured.insert(from, room),
            Message::Founded(hosts) => self.founded.extend(hosts.iter().map(|&host| (host, from))),
            Message::NewHost(wish) if self.wishes.len() < NEW_HOSTS_AT_ONCE => {
                self.wishes.insert(wish);
                self.notify(now);
            }
            _ => {}
        }
    }

    /// The nodes that have left a roll call unanswered for at least half the usual time between two.
    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        let unheard =
            self.missed.iter().filter(|(_, it)| 2 * it.length >= timing::ROLL_CALL_INTERVAL);
        unheard.map(|(&node, _)| node)
    }

    /// Wakes the controller before its next roll call, because something has changed.
    pub fn notify(&mut self, now: Time) {
        self.next_look = self.next_look.min(now + timing::PLACEMENT_INTERVAL);
    }

    pub fn next_timer(&self) -> Time {
        self.next_look
    }

    /// Returns the nodes to call now. Between roll calls, these are only the nodes that may have
    /// finished a move, or saved the map that lets a leaving node go, and those whose room is unknown.
    pub fn call_roll(
        &mut self,
        map: &ClusterMap,
        reports: &Reports,
        now: Time,
    ) -> BTreeSet<NodeId> {
        let is_busy =
            !map.moves.is_empty() || !map.hosting.unborn.is_empty() || self.approved != map.epoch;
        let is_alone = map.members.len() == 1;
        let next_roll = self.last_roll.map_or(now, |last| last + self.roll_interval(map, reports));
        if now < next_roll || is_alone {
            let idle_until = if is_alone { Time::NEVER } else { next_roll };
            self.next_look = if is_busy { now + timing::PLACEMENT_INTERVAL } else { idle_until };
            let has_spent = !map.spent().is_empty();
            let savers = map.holders(HostId::DIRECTORY).filter(|_| has_spent);
            let founders = map.hosting.unborn.values().flatten().copied();
            let movers = map.moves.values().map(|it| it.to[0]);
            return movers.chain(savers).chain(founders).chain(self.rooms.awaited(now)).collect();
        }
        let interval =
            (now - self.last_roll.replace(now).unwrap_or(now)).min(timing::ROLL_CALL_INTERVAL);
        self.next_look = now + timing::PLACEMENT_INTERVAL;
        self.rolls += 1;
        let turns = map.members.len().div_ceil(CALLS_AT_ONCE).min(MAX_TURNS);
        let movers: BTreeSet<_> = map.moves.keys().flat_map(|&host| map.holders(host)).collect();
        let is_called = |&(place, node): &(usize, &NodeId)| {
            (place + self.rolls).is_multiple_of(turns)
                || self.missed.contains_key(node)
                || map.absent.contains(node)
                || movers.contains(node)
        };
        let longer = |it: &Silence| Silence { calls: it.calls + 1, length: it.length + interval };
        let first = Silence { calls: 1, length: Duration::ZERO };
        let missed = |(_, &node)| (node, self.missed.get(&node).map_or(first, longer));
        self.missed = map.members.keys().enumerate().filter(is_called).map(missed).collect();
        self.missed.keys().copied().collect()
    }

    fn roll_interval(&self, map: &ClusterMap, reports: &Reports) -> Duration {
        let is_undecided = |node| {
            let calls = self.missed.get(&node).map_or(0, |silence| silence.calls);
            !map.absent.contains(&node) && calls <= MISSED_CALLS
        };
        if reports.of(Suspicion::DelaysStop).any(is_undecided) {
            timing::PLACEMENT_INTERVAL
        } else if reports.of(Suspicion::Silent).any(is_undecided) {
            timing::REPORT_INTERVAL
        } else {
            timing::ROLL_CALL_INTERVAL
        }
    }

    /// Returns what the map should become, if it should change.
    pub fn review(
        &mut self,
        map: &ClusterMap,
        reports: &Reports,
        away: &BTreeSet<NodeId>,
        now: Time,
    ) -> Option<ClusterMap> {
        let absent = self.absent(map, reports, now);
        self.arrivals.retain(|host, _| map.moves.contains_key(host));
        self.founded.retain(|(host, _)| map.hosting.unborn.contains_key(host));
        let has_news = absent != map.absent
            || !(self.arrivals.is_empty() && self.wishes.is_empty() && self.founded.is_empty())
            || map.hosting.unborn.values().flatten().any(|node| away.contains(node))
            || self.balancer.is_due(now);
        if self.approved == map.epoch && !has_news && map.unrecorded.is_empty() {
            return None;
        }
        if absent == map.absent && now < self.next_change {
            self.approved = 0;
            return None;
        }
        let mut next = ClusterMap { epoch: map.epoch + 1, absent, ..map.clone() };
        next.unrecorded.clear();
        for (host, configuration) in std::mem::take(&mut self.arrivals) {
            placement::arrive(&mut next, host, &configuration);
        }
        for node in &map.absent - &next.absent {
            placement::recall(&mut next, node);
        }
        placement::hosts::deliver(&mut next, away, |host, node| {
            self.founded.contains(&(host, node))
        });
        placement::hosts::conceive(&mut next, std::mem::take(&mut self.wishes), away);
        self.rooms.review(&next, now);
        if self.balancer.is_due(now) {
            self.balancer.review(&mut next, &self.rooms.measured, now);
        }
        // A dropped node stops for good, and a replica that restarts with an older map would wait for it.
        let may_go = if self.is_saved(map) { map.spent() } else { BTreeSet::new() };
        let is_early = !next.spent().is_subset(&may_go) || self.rooms.awaited(now).next().is_some();
        if !is_early {
            placement::room::plan_within(&mut next, &self.rooms.measured);
        }
        next.generations.retain(|node, _| next.members.contains_key(node));
        let changed = ClusterMap { epoch: map.epoch, ..next.clone() } != *map;
        self.approved = if changed || is_early { 0 } else { map.epoch };
        if changed {
            self.next_change = now + CHANGE_INTERVAL_PER_MEMBER * map.members.len() as u32;
        }
        changed.then_some(next)
    }

    /// Whether two of the directory's replicas, or its only one, have `map` on their disks. One of
    /// them then still has it, though the other comes back with an old disk.
    fn is_saved(&self, map: &ClusterMap) -> bool {
        let holders = map.holders(HostId::DIRECTORY).filter(|&node| !map.has_dismissed(node));
        let holders = BTreeSet::from_iter(holders);
        let savers = holders.iter().filter(|node| self.saved_epochs.get(node) >= Some(&map.epoch));
        let needed = if rules::DepartureIsSavedTwice.kept() { 2 } else { 1 };
        savers.count() >= holders.len().min(needed)
    }

    fn absent(&mut self, map: &ClusterMap, reports: &Reports, now: Time) -> BTreeSet<NodeId> {
        self.returned.retain(|&it| map.absent.contains(&it) && !reports.keeps_out(it, map, now));
        let mut absent = &map.absent - &self.returned;
        // The latest call has only just been sent, so every node counts as having missed it.
        let silent = |calls| self.missed.iter().filter(move |(_, missed)| missed.calls > calls);
        let counts = |node: &NodeId| map.members.get(node).is_some_and(|member| member.permanent);
        let unheard = silent(2).filter(|(node, _)| counts(node)).count();
        let is_cut_off = 2 * unheard >= map.members.keys().filter(|node| counts(node)).count();
        if !is_cut_off || !rules::MinorityMovesNothing.kept() {
            let is_lost = |&(&node, silence): &(&NodeId, &Silence)| {
                silence.length >= timing::ABSENT_AFTER
                    || reports.is_silent(node)
                    || reports.has(node, Suspicion::DelaysStop)
            };
            let lost = silent(MISSED_CALLS).filter(is_lost).map(|(&node, _)| node);
            let lost = lost.chain(reports.replaceable(map));
            absent.extend(lost.filter(|node| map.members.contains_key(node)));
        }
        absent
    }
}

/// The commit that replaces the map with `next`, if the map is still at `version`. `state` is the
/// directory's.
pub fn replace_map(next: &ClusterMap, version: Timestamp, state: &State) -> Request {
    let part = Part {
        conditions: vec![ReadCondition::Version(ClusterMap::KEY, version)],
        writes: vec![Write::Set(ClusterMap::KEY, Value::from(&frame::encode(next)[..]))],
        ..Part::default()
    };
    let id = TxId::new(version.max(state.watermark()).next(), SESSION, [HostId::DIRECTORY]);
    let (priority, hosts) = (Priority::default(), vec![HostId::DIRECTORY]);
    Request::Commit(Arc::new(Proposal { id, priority, hosts, part, members: Vec::new() }))
}

/// The request that forgets the controller's commits. Nothing ever asks for their outcomes.
pub fn release(state: &State) -> Option<Request> {
    let ids: Vec<_> =
        state.outcomes().map(|(id, _)| id).filter(|id| id.session == SESSION).collect();
    (!ids.is_empty()).then_some(Request::Forget(ids))
}

#[test]
fn a_controller_that_is_cut_off_from_most_of_a_huge_cluster_finds_no_one_absent() {
    let member = Member { permanent: true, ..Member::default() };
    let members = (1..=4_000).map(|n| (NodeId(n), member.clone())).collect();
    let (map, mut controller) =
        (ClusterMap { members, ..ClusterMap::default() }, PlacementController::default());
    let reports = Reports::default();
    for roll in 0..2 * MISSED_CALLS {
        let called =
            controller.call_roll(&map, &reports, Time(0) + timing::ROLL_CALL_INTERVAL * roll);
        called.range(..NodeId(1_900)).for_each(|&node| controller.hear(node, 0, Vec::new()));
        assert_eq!(controller.absent(&map, &reports, Time(0)).len(), 0, "after {roll} calls");
    }
}
