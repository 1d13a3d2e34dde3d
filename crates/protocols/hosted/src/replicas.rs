//! A node's replicas, and which of them have work to do.
//!
//! A node may have a hundred replicas, of which one turn uses a few. So a replica is polled only while
//! it is **awake**.
//!
//! - Every way to change a replica wakes it, and so does its timer. No caller has to remember to.
//! - A replica that wakes is first given the readings that it has missed.
//! - A replica goes back to sleep only at the end of a poll.
//! - While some replicas are [lent](Loan), none may be used.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use tessel_base::{MachineTime, Time};
use tessel_host::Output;
use tessel_replica::Lead;
use tessel_wire::host::ToHost;
use tessel_wire::{HostId, NodeId};

use crate::{HostedReplica, Loan};

const NO_LEADER: Lead = Lead::Elsewhere(None);

/// See the [module](self). It derefs to all the replicas, to look at.
#[derive(Default)]
pub struct Replicas {
    all: BTreeMap<HostId, HostedReplica>,
    roster: Roster,
    lent: usize,
}

/// What a replica's timer and lead were when it last went to sleep.
#[derive(Clone, Copy)]
pub(crate) struct Sleep {
    is_asleep: bool,
    timer: Time,
    lead: Lead,
}

impl Sleep {
    pub(crate) const NEVER: Self = Self { is_asleep: false, timer: Time::NEVER, lead: NO_LEADER };
}

/// What the node knows at the start of a poll.
#[derive(Clone, Copy, Default)]
pub struct Readings {
    pub machine_time: MachineTime,
    /// The failure detector's.
    pub timeout: Duration,
}

#[derive(Default)]
struct Roster {
    /// In order.
    awake: Vec<HostId>,
    /// Each replica's [`Sleep::timer`].
    timers: BTreeSet<(Time, HostId)>,
    /// How many sleeping replicas know of no leader.
    leaderless: usize,
    has_lead_changed: bool,
    readings: Readings,
}

impl Roster {
    fn wake<'a>(&mut self, hosted: &'a mut HostedReplica) -> &'a mut HostedReplica {
        if std::mem::take(&mut hosted.sleep.is_asleep) {
            self.leaderless -= usize::from(hosted.sleep.lead == NO_LEADER);
            self.list_as_awake(hosted.host);
            hosted.take_readings(self.readings);
        }
        hosted
    }

    fn list_as_awake(&mut self, host: HostId) {
        self.awake.insert(self.awake.partition_point(|&other| other < host), host);
    }
}

/// Changing replicas.
impl Replicas {
    /// Adds the replica of a host that has none here.
    pub fn insert(&mut self, host: HostId, hosted: HostedReplica) {
        self.assert_none_lent();
        assert!(self.all.insert(host, hosted).is_none(), "a node has one replica of a host");
        self.roster.list_as_awake(host);
    }

    /// Takes out the replicas that are `unwanted`.
    pub fn remove_if(
        &mut self,
        unwanted: impl FnMut(&HostId, &mut HostedReplica) -> bool,
    ) -> Vec<(HostId, HostedReplica)> {
        self.assert_none_lent();
        let mut removed: Vec<_> = self.all.extract_if(.., unwanted).collect();
        for (host, hosted) in &mut removed {
            self.roster.wake(hosted);
            self.roster.awake.retain(|other| other != host);
            self.roster.timers.remove(&(hosted.sleep.timer, *host));
            self.roster.has_lead_changed = true;
        }
        removed
    }

    pub fn get_mut(&mut self, host: &HostId) -> Option<&mut HostedReplica> {
        self.assert_none_lent();
        self.all.get_mut(host).map(|hosted| self.roster.wake(hosted))
    }

    /// A host's replica, to modify. Only [`Self::insert`] may add one.
    pub fn entry(&mut self, host: HostId) -> Entry<'_, HostId, HostedReplica> {
        self.assert_none_lent();
        self.all.entry(host).and_modify(|hosted| _ = self.roster.wake(hosted))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&HostId, &mut HostedReplica)> {
        self.assert_none_lent();
        self.all.iter_mut().map(|(host, hosted)| (host, self.roster.wake(hosted)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut HostedReplica> {
        self.iter_mut().map(|(_, hosted)| hosted)
    }
}

/// Polling.
impl Replicas {
    /// Wakes the replicas whose timers are due, and gives the new readings to all that are awake.
    pub fn begin_poll(&mut self, readings: Readings, now: Time) {
        self.assert_none_lent();
        self.roster.readings = readings;
        self.each_awake(|hosted| hosted.take_readings(readings));
        while let Some(&(_, host)) = self.roster.timers.first().filter(|(due, _)| *due <= now) {
            self.roster.timers.pop_first();
            self.get_mut(&host).expect("a timer goes with its replica").sleep.timer = Time::NEVER;
        }
    }

    pub fn each_awake(&mut self, mut visit: impl FnMut(&mut HostedReplica)) {
        for host in &self.roster.awake {
            visit(self.all.get_mut(host).expect("a replica that is removed is not awake"));
        }
    }

    /// Puts the replicas to sleep. Each one that is awake must have been polled since it last changed.
    pub fn end_poll(&mut self) {
        let Roster { awake, timers, leaderless, has_lead_changed, .. } = &mut self.roster;
        for host in awake.drain(..) {
            let hosted = self.all.get_mut(&host).expect("a replica that is removed is not awake");
            let (timer, lead) = (hosted.next_timer(), hosted.replica.lead());
            let last = std::mem::replace(&mut hosted.sleep, Sleep { is_asleep: true, timer, lead });
            if timer != last.timer {
                timers.remove(&(last.timer, host));
                timers.insert((timer, host));
            }
            *leaderless += usize::from(lead == NO_LEADER);
            *has_lead_changed |= lead != last.lead;
        }
    }

    pub fn next_timer(&self) -> Time {
        let first = self.roster.timers.first().map_or(Time::NEVER, |&(due, _)| due);
        self.awake().map(HostedReplica::next_timer).fold(first, Time::min)
    }

    /// Whether some replica knows of no leader.
    pub fn is_any_leaderless(&self) -> bool {
        self.roster.leaderless > 0 || self.awake().any(|it| it.replica.lead() == NO_LEADER)
    }

    /// Whether any replica's [`Lead`] may differ from what it was at the last call.
    pub fn take_lead_change(&mut self) -> bool {
        let is_changing = self.awake().any(|it| it.replica.lead() != it.sleep.lead);
        // A lead that is changing may change back before its replica sleeps.
        std::mem::replace(&mut self.roster.has_lead_changed, is_changing) || is_changing
    }

    fn awake(&self) -> impl Iterator<Item = &HostedReplica> {
        self.roster.awake.iter().map(|host| &self.all[host])
    }
}

/// Lending.
impl Replicas {
    /// The hosts whose followers here had entries left to apply at the end of the last poll.
    pub fn applying(&self) -> impl Iterator<Item = HostId> {
        let due = self.roster.timers.iter().take_while(|(due, _)| *due == Time(0));
        due.map(|&(_, host)| host).filter(|host| self[host].replica.has_left_entries())
    }

    /// Lends the replica of each of these hosts, with the requests that it is to serve.
    pub fn lend(&mut self, work: BTreeMap<HostId, Vec<(NodeId, ToHost)>>, now: Time) -> Vec<Loan> {
        self.assert_none_lent();
        self.lent = work.len();
        let lend = |(host, requests)| {
            let mut hosted = self.all.remove(&host).expect("only a replica that is here is lent");
            self.roster.wake(&mut hosted);
            Loan::new(hosted, requests, now)
        };
        work.into_iter().map(lend).collect()
    }

    /// Takes back every loan, in any order. Their messages are added to `out`.
    pub fn take_back(&mut self, loans: impl IntoIterator<Item = Loan>, out: &mut Vec<Output>) {
        let mut messages = BTreeMap::new();
        for loan in loans {
            assert!(loan.has_run, "a loan's requests are served");
            self.lent -= 1;
            messages.extend((!loan.out.is_empty()).then_some((loan.host(), loan.out)));
            self.all.insert(loan.hosted.host, loan.hosted);
        }
        self.assert_none_lent();
        out.extend(messages.into_values().flatten());
    }

    pub fn is_any_lent(&self) -> bool {
        self.lent > 0
    }

    fn assert_none_lent(&self) {
        assert!(!self.is_any_lent(), "no replica is used while any is lent");
    }
}

impl Deref for Replicas {
    type Target = BTreeMap<HostId, HostedReplica>;

    fn deref(&self) -> &Self::Target {
        self.assert_none_lent();
        &self.all
    }
}

#[test]
fn a_poll_visits_only_the_replicas_that_were_changed_or_whose_timers_are_due() {
    use tessel_replica::{Assignment, Replica};
    use tessel_wire::ClusterMap;
    let (me, hosts) = (NodeId(1), [1, 2, 3].map(HostId));
    let placed = hosts.map(|host| (host, vec![me, NodeId(2), NodeId(3)]));
    let map = ClusterMap { hosts: placed.into(), ..ClusterMap::default() };
    let mut replicas = Replicas::default();
    for host in hosts {
        let assignment = Assignment::of(&map, host, me);
        let replica = Replica::start(host, me, assignment, Default::default(), 1, Time(0));
        replicas.insert(host, HostedReplica::new(host, me, replica));
    }
    let poll = |replicas: &mut Replicas, now| {
        let mut visited = Vec::new();
        replicas.begin_poll(Readings::default(), now);
        replicas.each_awake(|hosted| {
            hosted.poll_replica(now, &mut Vec::new(), &mut Vec::new());
            visited.push(hosted.host.0);
        });
        replicas.end_poll();
        visited
    };
    assert_eq!(poll(&mut replicas, Time(0)), [1, 2, 3]);
    assert!(poll(&mut replicas, Time(1)).is_empty() && replicas.is_any_leaderless());
    replicas.get_mut(&HostId(2));
    assert_eq!(poll(&mut replicas, Time(2)), [2]);
    replicas.remove_if(|&host, _| host == HostId(1));
    let tick = replicas.next_timer();
    assert_eq!(poll(&mut replicas, tick), [2, 3]);
}
