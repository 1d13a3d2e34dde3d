//! Moves the leadership off a machine that is slow but alive, and back. Nothing here affects
//! safety.
//!
//! Followers report their machines' [`Delays`] and [`Conditions`] with their answers. A leader whose own machine
//! has been [`SLOW_FACTOR`] times worse than a follower's for [`timing::SLOW_LEADER_TIMEOUT`] hands
//! over to that follower, by `leader_transfer`. TiKV evicts leaders from slow stores in the same
//! way. The comparison is relative, so load that slows every machine moves no leader.
//!
//! One round trip cannot say which end is slow. So a machine's network is judged by the round trip to its nearest
//! neighbour, which is long only if all its links are slow. A follower that has no room for the leader's work counts
//! as slower by the queue that the work would meet there. A home whose network is slow is not even tried, since
//! its election could fail again and again.
//!
//! A replica that has given up the leadership for being slow is on **probation**: it gets it back only
//! once it has been about as quick as the leader for [`timing::PROBATION`] longer than it has been
//! slower. So is one that keeps being deposed. Measurements are noisy, so one bad moment does not restart that time. A
//! machine may be slow only while it leads, so each probation is twice as long as the last, until the replica has led
//! for a long time.

use std::time::Duration;

use tessel_wire::replica::{Body, Conditions, Delays};
use tessel_wire::{NodeId, Term};

use super::Replica;
use super::leader_state::Follower;
use crate::timing;

const SLOW_FACTOR: u32 = 3;
const SLOW_TICKS: u32 = ticks(timing::SLOW_LEADER_TIMEOUT);
const PROBATION_TICKS: u32 = ticks(timing::PROBATION);
const PROBATION_DOUBLINGS: u32 = 5;
/// A replica is on probation once it has been deposed this often in a row, each time soon after it began to lead.
/// One burst of faults can depose it several times. A needless probation puts off its return, and so a change of leader
/// comes long after the faults, and restarts the time for which dead workers' results are kept.
const SHORT_TERMS: u32 = 8;

const fn ticks(span: Duration) -> u32 {
    (span.as_micros() / timing::HEARTBEAT.as_micros()) as u32
}

fn micros(count: u32) -> Duration {
    Duration::from_micros(count.into())
}

/// What a node has measured of its own machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measures {
    /// Its waits for a core and for the disk.
    pub delays: Delays,
    /// Its round trips, and how busy it is.
    pub conditions: Conditions,
    /// The part of the round trip that the node's own turns and stalls do not explain.
    pub network_delay: Duration,
    /// The share of the event loop that would go with this host's leadership, and with any that would leave first.
    pub lead_percent: u8,
}

/// A flush counts for a third. A busy leader's flushes are larger, and any two disks commit anyway.
fn total(delays: Delays) -> Duration {
    micros(delays.stall_us) + micros(delays.flush_us) / 3
}

/// A round trip of this length is far longer than the `other`.
fn slow_round_trip(other: Conditions) -> Duration {
    timing::MIN_SLOW_ROUND_TRIP.max(SLOW_FACTOR * micros(other.round_trip_us))
}

/// By how much `round_trip` exceeds the `other`, if it is far longer. Otherwise it is only distance or noise.
fn excess(round_trip: Duration, other: Conditions) -> Duration {
    let is_slow = round_trip >= slow_round_trip(other);
    if is_slow { round_trip - micros(other.round_trip_us) } else { Duration::ZERO }
}

/// What a replica knows of its own machine.
#[derive(Default)]
pub struct Slowness {
    measures: Option<Measures>,
    /// The term whose leader has been told those.
    reported_in: Option<Term>,
    /// The last term in which this replica offered the leadership to another because it was slow, or was deposed once
    /// too often. An election win clears it.
    gave_way_in: Option<Term>,
    /// How many times this replica has recently been put on probation.
    strikes: u32,
    /// For how long this replica has led since it last gave up the leadership, and in its latest term.
    led_ticks: u32,
    term_ticks: u32,
    /// See [`SHORT_TERMS`].
    short_terms: u32,
    /// The end of the log at its last tick as a leader, and for how long the log had ended there.
    end: u64,
    idle_ticks: u32,
}

/// How a follower's machine compares with its leader's.
#[derive(Default)]
pub struct Comparison {
    delays: Option<Delays>,
    /// A follower reports these only once format 0.5 is in use.
    conditions: Option<Conditions>,
    probation_ticks: u32,
    /// For how many ticks in a row the follower has been much quicker.
    better_ticks: u32,
    /// The ticks in which it has been at least about as quick, less those in which it has not.
    good_ticks: u32,
}

impl Comparison {
    fn is_on_probation(&self) -> bool {
        self.good_ticks < self.probation_ticks
    }

    /// The delay that the follower's machine would add to the `leader`'s work.
    fn delay(&self, leader: &Measures) -> Option<Duration> {
        let network = self.conditions.map(|it| excess(micros(it.round_trip_us), leader.conditions));
        Some(total(self.delays?) + network.unwrap_or_default())
    }

    /// The same, with the queue in its event loop if that has no room for the work.
    fn delay_under_load(&self, leader: &Measures) -> Option<Duration> {
        let is_full = |it: Conditions| it.busy_percent.saturating_add(leader.lead_percent) >= 100;
        let queue = self.conditions.is_some_and(is_full).then_some(timing::TARGET_DELAY);
        Some(self.delay(leader)? + queue.unwrap_or_default())
    }

    /// Whether the `leader` is much slower than this follower would be with such a `delay`.
    fn outruns(&self, leader: &Measures, delay: Option<Duration>) -> bool {
        let (Some(delays), Some(delay)) = (self.delays, delay) else { return false };
        // Where machines are short of cores, the busier node waits more. Moving the leadership would
        // only move that wait.
        let has_cores = micros(delays.stall_us) < timing::MIN_SLOW_DELAY / 4;
        let machine = if has_cores { total(leader.delays) } else { Duration::ZERO };
        let network = self.conditions.map(|it| excess(leader.network_delay, it));
        machine + network.unwrap_or_default() >= timing::MIN_SLOW_DELAY.max(SLOW_FACTOR * delay)
    }

    /// These thresholds are well short of those of [`Self::outruns`], so that a machine between the two keeps its
    /// role.
    fn is_about_as_quick(&self, leader: &Measures) -> bool {
        let most = timing::MIN_SLOW_DELAY.max(SLOW_FACTOR * total(leader.delays)) / 2;
        let is_near =
            |it: Conditions| micros(it.round_trip_us) <= slow_round_trip(leader.conditions) / 2;
        self.delays.is_some_and(|it| total(it) <= most) && self.conditions.is_none_or(is_near)
    }
}

impl Replica {
    /// Uses the latest measurement of this replica's machine.
    pub fn set_measures(&mut self, measures: Measures) {
        (self.slowness.measures, self.slowness.reported_in) = (Some(measures), None);
    }

    /// Whether this replica leads, and keeps the leadership from a home that is on probation or has a slow network.
    pub fn is_home_too_slow(&self) -> bool {
        let own = self.slowness.measures.unwrap_or_default().conditions;
        let is_far = |it: Conditions| micros(it.round_trip_us) >= slow_round_trip(own);
        let home = self.comparisons().find(|(node, _)| self.wanted().first() == Some(node));
        home.is_some_and(|(_, it)| it.is_on_probation() || it.conditions.is_some_and(is_far))
    }

    /// Whether this replica leads on a machine that has long been much slower than a follower's, and none may take over.
    pub fn leads_though_slow(&self) -> bool {
        self.comparisons().any(|(_, it)| it.better_ticks >= SLOW_TICKS)
            && self.much_quicker_followers().next().is_none()
    }

    /// The ticks that a round trip from this machine takes.
    pub(super) fn round_trip_ticks(&self) -> u32 {
        self.slowness.measures.map_or(0, |it| ticks(it.network_delay))
    }

    /// Reports this machine's delays. Call it when an answer is leaving for `leader`, so that the
    /// report costs no packet.
    pub(super) fn report_slowness(&mut self, leader: NodeId) {
        let (term, slowness) = (self.term(), &mut self.slowness);
        if let Some(Measures { delays, conditions, .. }) = slowness.measures
            && slowness.reported_in.replace(term) != Some(term)
        {
            let probation = |_| PROBATION_TICKS << (slowness.strikes - 1).min(PROBATION_DOUBLINGS);
            let probation_ticks = slowness.gave_way_in.map_or(0, probation);
            self.tell(leader, Body::Slowness { delays, probation_ticks });
            self.tell(leader, Body::Conditions(conditions));
        }
    }

    pub(super) fn handle_slowness(&mut self, from: NodeId, delays: Delays, probation_ticks: u32) {
        if let Some(comparison) = self.follower(from).map(|follower| &mut follower.comparison) {
            (comparison.delays, comparison.probation_ticks) = (Some(delays), probation_ticks);
        }
    }

    pub(super) fn handle_conditions(&mut self, from: NodeId, conditions: Conditions) {
        self.follower(from).into_iter().for_each(|it| it.comparison.conditions = Some(conditions));
    }

    /// Compares this machine with each follower's. A leader calls this at each tick.
    pub(super) fn compare_machines(&mut self) {
        let (term, end, slowness) = (self.term(), self.end().index, &mut self.slowness);
        let count = |ticks: u32, holds: bool| if holds { ticks.saturating_add(1) } else { 0 };
        slowness.gave_way_in.take_if(|gave_way_in| *gave_way_in < term);
        slowness.led_ticks = count(slowness.led_ticks, slowness.gave_way_in.is_none());
        slowness.term_ticks = count(slowness.term_ticks, true);
        if slowness.led_ticks > PROBATION_TICKS << PROBATION_DOUBLINGS {
            slowness.strikes = 0;
        }
        let is_unchanged = std::mem::replace(&mut slowness.end, end) == end;
        slowness.idle_ticks = count(slowness.idle_ticks, is_unchanged);
        let (Some(mut own), Some(leader_state)) = (slowness.measures, &mut self.leader_state)
        else {
            return;
        };
        // Large messages queue on any link, and a move would throw them away.
        let is_sent_bulk = |(&node, it): (&NodeId, &Follower)| {
            let lacks_from = self.consensus.progress(node).matched;
            !it.is_silent()
                && (it.snapshot_transfer.is_some()
                    || self.consensus.log().has_large_entry_after(lacks_from))
        };
        if leader_state.loads.is_awaited() || leader_state.followers.iter().any(is_sent_bulk) {
            own.network_delay = Duration::ZERO;
        }
        let own = &own;
        // An idle host gains nothing by moving, and its followers' disks may not have been timed.
        // But it may be idle only because this machine has all but stopped, as a full disk does.
        let longest = micros(own.delays.flush_us).max(2 * own.network_delay);
        let is_used = slowness.idle_ticks < SLOW_TICKS / 2 || longest > timing::WAKE_DEADLINE / 2;
        for follower in leader_state.followers.values_mut() {
            let comparison = &mut follower.comparison;
            let is_better = comparison.outruns(own, comparison.delay(own));
            comparison.better_ticks = count(comparison.better_ticks, is_better && is_used);
            let step = if comparison.is_about_as_quick(own) { 1 } else { -1 };
            let good_ticks = comparison.good_ticks.saturating_add_signed(step);
            comparison.good_ticks = good_ticks.min(comparison.probation_ticks);
        }
    }

    fn comparisons(&self) -> impl Iterator<Item = (NodeId, &Comparison)> {
        let followers = self.leader_state.iter().flat_map(|leader_state| &leader_state.followers);
        followers.map(|(&node, follower)| (node, &follower.comparison))
    }

    /// The followers that have long been much quicker than this leader, and would be with its work, with their delays.
    pub(super) fn much_quicker_followers(&self) -> impl Iterator<Item = (Duration, NodeId)> {
        self.comparisons().filter_map(|(node, it)| {
            let own = self.slowness.measures.as_ref()?;
            let delay = it.delay_under_load(own);
            let is_quicker = it.better_ticks >= SLOW_TICKS && it.outruns(own, delay);
            Some((delay?, node)).filter(|_| is_quicker && !it.is_on_probation())
        })
    }

    /// Notes that this leader has offered the leadership to `successor`, perhaps because its
    /// machine is much quicker.
    pub(super) fn note_offer(&mut self, successor: NodeId) {
        if self.much_quicker_followers().any(|(_, node)| node == successor)
            && self.give_way(self.term())
        {
            let Measures { delays, network_delay, .. } = self.slowness.measures.unwrap_or_default();
            tracing::warn!(host = %self.host, %successor, ?delays, ?network_delay, "this machine is slow, so it gives the lead away");
        }
    }

    /// Notes that this replica has stopped leading in `term`, and whether it had meant to.
    pub(super) fn note_end_of_lead(&mut self, term: Term, was_offered: bool) {
        let slowness = &mut self.slowness;
        let was_short = std::mem::take(&mut slowness.term_ticks) < PROBATION_TICKS;
        slowness.short_terms =
            if was_short { slowness.short_terms + u32::from(!was_offered) } else { 0 };
        if slowness.short_terms >= SHORT_TERMS && !was_offered && self.give_way(term) {
            tracing::warn!(host = %self.host, "this machine keeps losing the lead, so it leaves it to others");
        }
    }

    /// Puts this replica on probation, unless it has done so in this `term`. Returns whether it did.
    fn give_way(&mut self, term: Term) -> bool {
        let slowness = &mut self.slowness;
        let is_new = slowness.gave_way_in.replace(term) != Some(term);
        slowness.strikes += u32::from(is_new);
        slowness.led_ticks = 0;
        is_new
    }
}
