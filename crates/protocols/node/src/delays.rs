//! Measuring how slow this node's machine is, for its replicas to compare with their peers' machines.
//!
//! Only delay that the machine imposes counts. If a node is slow because it is busy, moving its
//! leaderships would only move the load. So the driver leaves the node's own CPU time out of every
//! stall, and times a flush on the thread that makes it.
//!
//! The network is measured for each host, by the mean round trip to a quorum of its replicas, which is what a commit
//! would wait for if it were led here. Followers need not talk to each other, so one whose leader seems far pings the
//! others. A round trip includes this node's own turns, which are taken off before it blames its machine, and is not
//! counted if it queued behind this node's large messages.
//!
//! The stalls are also left out of the round trips that admission goes by. Sending less would not
//! shorten them, and would only leave this node's workers with a backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_base::Time;
use tessel_io::Fullness;
use tessel_replica::{Measures, Replica};
use tessel_wire::replica::{Conditions, Delays};
use tessel_wire::status::Slowness;
use tessel_wire::{HostId, NodeId};

use super::Node;
use crate::timing;

/// A round trip waits this many times as long for stalls as the event loop does at one wakeup. It waits
/// in the kernel too, in both directions, and the loop does not notice short stalls.
const STALLS_IN_A_ROUND_TRIP: u32 = 16;
/// A busy loop adds up to a whole turn at each end of a round trip, and the mean wait for a turn is half of one.
const TURN_WAITS_IN_A_ROUND_TRIP: u32 = 4;
/// A round trip below this is too short to make a machine slow, or to keep a leadership from it.
const NEAR: Duration = timing::part(timing::HEARTBEAT, 1, 5);
/// A neighbour that has been quiet for this much longer than another would hide a change, so it is left out.
const QUIET: Duration = timing::times(timing::SLOWNESS_WINDOW, 4);

/// See the [module](self).
#[derive(Default)]
pub struct DelayMeter {
    window_began: Time,
    /// The wait for a stall to end, summed over every moment of this window, in square seconds.
    waiting: f64,
    /// A moving average of the windows' mean waits.
    mean_wait: Duration,
    flushes: u32,
    flushing: Duration,
    /// The mean flush in the last window that had any, and when that window ended.
    last_flush: (Duration, Time),
    /// The same for the node's own turns.
    waiting_for_turns: f64,
    /// The round trips to the node's neighbours.
    links: BTreeMap<NodeId, Link>,
    /// Whether a replica was sending large messages at the last look, and when that was.
    bulk: (bool, Time),
    /// The last window's delays, and its longest round trip to a quorum.
    latest: (Delays, Duration),
}

#[derive(Default)]
struct Link {
    samples: u32,
    sum: Duration,
    /// The mean in the last window that had any samples, and when that window ended.
    mean: Option<(Duration, Time)>,
}

impl DelayMeter {
    /// Adds a stall of `length`, which followed a sleep of `slept`. Work that arrived during the
    /// stall waited for half of it on average. Nothing was measured during the sleep, so the wait
    /// of the work that ended the sleep is used for all of it.
    pub fn note_stall(&mut self, slept: Duration, length: Duration) {
        self.waiting += length.as_secs_f64() * (slept + length / 2).as_secs_f64();
    }

    pub fn note_turn(&mut self, length: Duration) {
        self.waiting_for_turns += length.as_secs_f64().powi(2) / 2.0;
    }

    pub fn note_round_trip(&mut self, peer: NodeId, took: Duration) {
        let has_queued = self.bulk.0 && took >= NEAR;
        if let Some(link) = self.links.get_mut(&peer).filter(|_| !has_queued) {
            (link.samples, link.sum) = (link.samples + 1, link.sum + took);
        }
    }

    pub fn note_flush(&mut self, took: Duration) {
        self.flushes += 1;
        self.flushing += took;
    }

    /// The part of a round trip's queueing `delay` that this machine's stalls do not explain. Load can
    /// cause stalls too, so they excuse only so much.
    pub fn without_stalls(&self, delay: Duration) -> Duration {
        delay.saturating_sub(timing::MAX_EXCUSED_DELAY.min(STALLS_IN_A_ROUND_TRIP * self.mean_wait))
    }

    /// The part of this window's round trips that the node's own turns explain.
    fn own_part(&self, now: Time) -> Duration {
        let mean_wait = self.waiting_for_turns / (now - self.window_began).as_secs_f64();
        TURN_WAITS_IN_A_ROUND_TRIP * Duration::from_secs_f64(mean_wait)
    }

    fn is_due(&self, now: Time) -> bool {
        now - self.window_began >= timing::SLOWNESS_WINDOW
    }

    /// The mean round trip to the `needed` nearest of these `nodes`, or to all that have been measured.
    fn round_trip(&self, nodes: &[NodeId], needed: usize) -> Duration {
        let means = || nodes.iter().filter_map(|node| self.links.get(node)?.mean);
        let newest = means().map(|(_, at)| at).max().unwrap_or_default();
        let recent = means().filter(|&(_, at)| newest - at < QUIET);
        let mut recent = Vec::from_iter(recent.map(|(mean, _)| mean));
        recent.sort_unstable();
        recent.into_iter().take(needed).next_back().unwrap_or_default()
    }

    fn was_measured_at(&self, node: NodeId, now: Time) -> bool {
        self.links.get(&node).and_then(|link| link.mean).is_some_and(|(_, at)| at == now)
    }

    /// Ends the window, and returns its delays. Only these `neighbours` are measured from now on.
    fn measure(&mut self, neighbours: impl Iterator<Item = NodeId>, now: Time) -> Delays {
        let stall = self.waiting / (now - self.window_began).as_secs_f64();
        let last_flush = match self.flushing.checked_div(self.flushes) {
            Some(mean) => (mean, now),
            None if now - self.last_flush.1 < timing::PROBATION => self.last_flush,
            None => Default::default(),
        };
        let mean_wait = (self.mean_wait + Duration::from_secs_f64(stall)) / 2;
        let mut links = BTreeMap::new();
        for node in neighbours {
            links.entry(node).or_insert_with(|| {
                let Link { samples, sum, mean } = self.links.remove(&node).unwrap_or_default();
                let mean = sum.checked_div(samples).map(|it| (it, now)).or(mean);
                Link { mean, ..Link::default() }
            });
        }
        let bulk = self.bulk;
        *self = Self { window_began: now, mean_wait, last_flush, links, bulk, ..Self::default() };
        Delays { stall_us: (stall * 1e6).round() as u32, flush_us: last_flush.0.as_micros() as u32 }
    }
}

impl Node {
    /// Gives the replicas the window's measures, if it is over.
    pub(super) fn measure_machine(&mut self, now: Time) {
        if now - self.delay_meter.bulk.1 >= timing::SAMPLE_INTERVAL {
            let is_sending = self.replicas.iter().any(|(_, it)| it.replica.is_sending_bulk());
            self.delay_meter.bulk = (is_sending, now);
        }
        if !self.delay_meter.is_due(now) {
            return;
        }
        let (map, busy_percent) = (self.gateway.map(), self.busy_percent());
        let meter = &mut self.delay_meter;
        let holders = self.replicas.keys().flat_map(|&host| map.holders(host));
        let own_part = meter.own_part(now);
        let delays = meter.measure(holders.filter(|&node| node != self.id), now);
        let (mut lead_percent, mut longest, mut unmeasured) =
            (0u8, Duration::ZERO, BTreeSet::new());
        for (&host, hosted) in self.replicas.iter_mut() {
            let voters = map.settled(host).unwrap_or_default();
            let mut others = Vec::from_iter(voters.iter().copied().filter(|&node| node != self.id));
            if hosted.has_leader() {
                // The leaderships may all go to one follower, so each needs room beside those before it.
                lead_percent = lead_percent.saturating_add(self.load_meter.percent_for(host));
            } else if meter.round_trip(&others, others.len()) >= NEAR
                && !hosted.replica.follows_at_rest()
            {
                // The other links may have slowed too, so they count only once they have been measured.
                let is_fresh = |&node: &NodeId| meter.was_measured_at(node, now);
                unmeasured.extend(others.iter().filter(|it| !is_fresh(it)));
                if others.iter().any(is_fresh) {
                    others.retain(is_fresh);
                }
            }
            let round_trip = meter.round_trip(&others, voters.len() / 2);
            longest = longest.max(round_trip);
            let round_trip_us = round_trip.as_micros() as u32;
            let conditions = Conditions { round_trip_us, busy_percent };
            let network_delay = round_trip.saturating_sub(own_part);
            hosted.replica.set_measures(Measures {
                delays,
                conditions,
                network_delay,
                lead_percent,
            });
        }
        meter.latest = (delays, longest);
        tracing::debug!(?delays, round_trip = ?longest, ?own_part, busy_percent, lead_percent, "measured the machine");
        unmeasured.into_iter().for_each(|node| self.detector.measure(node));
    }

    fn busy_percent(&self) -> u8 {
        if self.shortages.own() == Fullness::Roomy { self.load_meter.working_percent } else { 100 }
    }

    /// The followers that lag, of the hosts that this node leads.
    pub fn laggards(&self) -> Vec<(HostId, NodeId)> {
        let replicas = self.replicas.iter();
        replicas
            .flat_map(|(&host, it)| it.replica.laggards().map(move |node| (host, node)))
            .collect()
    }

    pub(super) fn slowness(&self) -> Slowness {
        let those = |test: fn(&Replica) -> bool| {
            self.replicas
                .iter()
                .filter(|(_, it)| test(&it.replica))
                .map(|(&host, _)| host)
                .collect()
        };
        let (delays, round_trip) = self.delay_meter.latest;
        let round_trip_us = round_trip.as_micros() as u32;
        Slowness {
            delays,
            conditions: Conditions { round_trip_us, busy_percent: self.busy_percent() },
            withheld: those(Replica::is_home_too_slow),
            kept: those(Replica::leads_though_slow),
        }
    }
}

#[test]
fn long_stalls_count_for_more_than_many_short_ones_and_an_idle_disk_is_forgotten() {
    let (mut meter, ms) = (DelayMeter::default(), Duration::from_millis);
    (0..5).for_each(|_| meter.note_stall(ms(0), ms(50)));
    [ms(1), ms(3)].into_iter().for_each(|took| meter.note_flush(took));
    assert!(!meter.is_due(Time(0) + ms(499)));
    let delays = |meter: &mut DelayMeter, at| meter.measure([].into_iter(), Time(0) + ms(at));
    assert_eq!(delays(&mut meter, 500), Delays { stall_us: 12_500, flush_us: 2000 });
    (0..250).for_each(|_| meter.note_stall(ms(0), ms(1)));
    assert_eq!(delays(&mut meter, 1000), Delays { stall_us: 250, flush_us: 2000 });
    (0..10).for_each(|_| meter.note_stall(ms(45), ms(10)));
    assert_eq!(delays(&mut meter, 1500).stall_us, 10_000);
    assert_eq!(delays(&mut meter, 11_000), Delays::default());
}

#[test]
fn the_network_is_as_slow_as_a_quorum_of_the_neighbours_that_still_answer() {
    let (mut meter, mut now, ms) = (DelayMeter::default(), Time(0), Duration::from_millis);
    let mut window = |samples: &[(u32, u64)], is_sending_bulk| {
        meter.bulk.0 = is_sending_bulk;
        samples.iter().for_each(|&(peer, took)| meter.note_round_trip(NodeId(peer), ms(took)));
        now = now + timing::SLOWNESS_WINDOW;
        meter.measure([2, 3, 4].map(NodeId).into_iter(), now);
        [1, 2].map(|needed| meter.round_trip(&[2, 3].map(NodeId), needed).as_millis())
    };
    assert_eq!(window(&[], false), [0, 0]);
    assert_eq!(window(&[(2, 200), (3, 1), (3, 3), (4, 0)], false), [2, 200]);
    assert_eq!([(); 4].map(|()| window(&[(2, 200)], false)[0]), [2, 2, 2, 200]);
    assert_eq!([(); 9].map(|()| window(&[], false)), [[200, 200]; 9]);
    assert_eq!(window(&[(2, 900), (3, 900), (3, 5)], true), [5, 5]);
}

#[test]
fn long_turns_excuse_a_long_round_trip_but_one_among_short_ones_does_not() {
    let (ms, end) = (Duration::from_millis, Time(0) + timing::SLOWNESS_WINDOW);
    for (turns, expected) in [(10, 100), (1, 10)] {
        let mut meter = DelayMeter::default();
        (0..turns).for_each(|_| meter.note_turn(ms(50)));
        assert!(meter.own_part(end).abs_diff(ms(expected)) < ms(1));
    }
}
