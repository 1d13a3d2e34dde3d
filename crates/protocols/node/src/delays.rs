//! Measuring how slow this node's machine is, for its replicas to compare with their peers' machines.
//!
//! Only delay that the machine imposes counts. If a node is slow because it is busy, moving its
//! leaderships would only move the load. So the driver leaves the node's own CPU time out of every
//! stall, and times a flush on the thread that makes it.
//!
//! The network is measured by the mean round trip to the nearest neighbour. That includes this node's own turns and
//! stalls, so they are taken off before the node blames its network.
//!
//! The stalls are also left out of the round trips that admission goes by. Sending less would not
//! shorten them, and would only leave this node's workers with a backlog.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::Time;
use tessel_io::Fullness;
use tessel_replica::{Measures, Replica};
use tessel_wire::NodeId;
use tessel_wire::replica::{Conditions, Delays};
use tessel_wire::status::Slowness;

use super::Node;
use crate::timing;

/// A round trip waits this many times as long for stalls as the event loop does at one wakeup. It waits
/// in the kernel too, in both directions, and the loop does not notice short stalls.
const STALLS_IN_A_ROUND_TRIP: u32 = 16;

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
    /// The longest turn or stall in this window.
    longest_pause: Duration,
    /// The round trips to the node's neighbours.
    links: BTreeMap<NodeId, Link>,
    latest: Measures,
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
        self.note_turn(length);
    }

    pub fn note_turn(&mut self, length: Duration) {
        self.longest_pause = self.longest_pause.max(length);
    }

    pub fn note_round_trip(&mut self, peer: NodeId, took: Duration) {
        if let Some(link) = self.links.get_mut(&peer) {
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

    fn is_due(&self, now: Time) -> bool {
        now - self.window_began >= timing::SLOWNESS_WINDOW
    }

    /// The mean round trip to the nearest of the `neighbours`. Only those are measured from now on.
    fn take_round_trip(&mut self, neighbours: impl Iterator<Item = NodeId>, now: Time) -> Duration {
        let mut before = std::mem::take(&mut self.links);
        for node in neighbours {
            self.links.entry(node).or_insert_with(|| {
                let Link { samples, sum, mean } = before.remove(&node).unwrap_or_default();
                Link {
                    mean: sum.checked_div(samples).map(|it| (it, now)).or(mean),
                    ..Link::default()
                }
            });
        }
        // A neighbour that has gone quiet would hide a change. If all have, nothing newer is known.
        let means = || self.links.values().filter_map(|link| link.mean);
        let newest = means().map(|(_, at)| at).max().unwrap_or_default();
        let recent = means().filter(|&(_, at)| newest - at < timing::SLOW_LEADER_TIMEOUT);
        recent.map(|(mean, _)| mean).min().unwrap_or_default()
    }

    /// Ends the window.
    fn measure(&mut self, neighbours: impl Iterator<Item = NodeId>, now: Time) -> Measures {
        let stall = self.waiting / (now - self.window_began).as_secs_f64();
        let last_flush = match self.flushing.checked_div(self.flushes) {
            Some(mean) => (mean, now),
            None if now - self.last_flush.1 < timing::PROBATION => self.last_flush,
            None => Default::default(),
        };
        let mean_wait = (self.mean_wait + Duration::from_secs_f64(stall)) / 2;
        let round_trip = self.take_round_trip(neighbours, now);
        let own_part = (2 * self.longest_pause).max(STALLS_IN_A_ROUND_TRIP * mean_wait);
        let micros = |seconds: f64| (seconds * 1e6).round() as u32;
        let latest = Measures {
            delays: Delays {
                stall_us: micros(stall),
                flush_us: micros(last_flush.0.as_secs_f64()),
            },
            conditions: Conditions {
                round_trip_us: micros(round_trip.as_secs_f64()),
                busy_percent: 0,
            },
            network_delay: round_trip.saturating_sub(own_part),
            lead_percent: 0,
        };
        let links = std::mem::take(&mut self.links);
        *self = Self { window_began: now, mean_wait, last_flush, links, latest, ..Self::default() };
        latest
    }
}

impl Node {
    /// Gives the replicas the window's measures, if it is over.
    pub(super) fn measure_machine(&mut self, now: Time) {
        if !self.delay_meter.is_due(now) {
            return;
        }
        let map = self.gateway.map();
        let holders = self.replicas.keys().flat_map(|&host| map.holders(host));
        let neighbours = holders.filter(|&node| node != self.id);
        let mut measures = self.delay_meter.measure(neighbours, now);
        measures.conditions.busy_percent = self.busy_percent();
        // The leaderships may all go to one follower, so each needs room beside those before it.
        for (&host, hosted) in self.replicas.iter_mut() {
            let share = if hosted.has_leader() { self.load_meter.percent_for(host) } else { 0 };
            measures.lead_percent = measures.lead_percent.saturating_add(share);
            hosted.replica.set_measures(measures);
        }
    }

    fn busy_percent(&self) -> u8 {
        if self.shortages.own() == Fullness::Roomy { self.load_meter.working_percent } else { 100 }
    }

    pub(super) fn slowness(&self) -> Slowness {
        let those = |test: fn(&Replica) -> bool| {
            self.replicas
                .iter()
                .filter(|(_, it)| test(&it.replica))
                .map(|(&host, _)| host)
                .collect()
        };
        let Measures { delays, conditions, .. } = self.delay_meter.latest;
        Slowness {
            delays,
            conditions: Conditions { busy_percent: self.busy_percent(), ..conditions },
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
    let delays =
        |meter: &mut DelayMeter, at| meter.measure([].into_iter(), Time(0) + ms(at)).delays;
    assert_eq!(delays(&mut meter, 500), Delays { stall_us: 12_500, flush_us: 2000 });
    (0..250).for_each(|_| meter.note_stall(ms(0), ms(1)));
    assert_eq!(delays(&mut meter, 1000), Delays { stall_us: 250, flush_us: 2000 });
    (0..10).for_each(|_| meter.note_stall(ms(45), ms(10)));
    assert_eq!(delays(&mut meter, 1500).stall_us, 10_000);
    assert_eq!(delays(&mut meter, 11_000), Delays::default());
}

#[test]
fn the_network_is_as_slow_as_the_nearest_neighbour_less_the_nodes_own_turns() {
    let (mut meter, mut now, ms) = (DelayMeter::default(), Time(0), Duration::from_millis);
    let mut window = |samples: &[(u32, u64)], turn| {
        samples.iter().for_each(|&(peer, took)| meter.note_round_trip(NodeId(peer), ms(took)));
        meter.note_turn(ms(turn));
        now = now + timing::SLOWNESS_WINDOW;
        meter.measure([2, 3].map(NodeId).into_iter(), now).network_delay.as_millis()
    };
    assert_eq!(window(&[], 0), 0);
    assert_eq!(window(&[(2, 200), (3, 1), (3, 3), (4, 0)], 0), 2);
    assert_eq!([(); 4].map(|()| window(&[(2, 200)], 0)), [2, 2, 2, 200]);
    assert_eq!([(); 9].map(|()| window(&[], 0)), [200; 9]);
    assert_eq!(window(&[(2, 200), (3, 90)], 40), 10);
}
