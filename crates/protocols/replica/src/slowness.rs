//! Moves the leadership off a machine that is slow but alive, and back. Nothing here affects
//! safety.
//!
//! Followers report their machines' [`Delays`] with their answers. A leader whose own machine has
//! been [`SLOW_FACTOR`] times worse than a follower's for [`timing::SLOW_LEADER_TIMEOUT`] hands
//! over to that follower, by `leader_transfer`. TiKV evicts leaders from slow stores in the same
//! way. The comparison is relative, so load that slows every machine moves no leader.
//!
//! A home that has given up the leadership for being slow is on **probation**: it gets it back only
//! once it has been about as quick as the leader for [`timing::PROBATION`] longer than it has been
//! slower. Measurements are noisy, so one bad moment does not restart that time. A machine may be
//! slow only while it leads, so each probation is twice as long as the last, until the home has led
//! for a long time.

use std::time::Duration;

use tessel_wire::replica::{Body, Delays};
use tessel_wire::{NodeId, Term};

use super::Replica;
use crate::timing;

const SLOW_FACTOR: u32 = 3;
const SLOW_TICKS: u32 = ticks(timing::SLOW_LEADER_TIMEOUT);
const PROBATION_TICKS: u32 = ticks(timing::PROBATION);
const PROBATION_DOUBLINGS: u32 = 5;

const fn ticks(span: Duration) -> u32 {
    (span.as_micros() / timing::HEARTBEAT.as_micros()) as u32
}

/// A flush counts for a third. A busy leader's flushes are larger, and any two disks commit anyway.
fn total(delays: Delays) -> Duration {
    Duration::from_micros(u64::from(delays.stall_us) + u64::from(delays.flush_us) / 3)
}

fn is_much_slower(leader: Delays, follower: Delays) -> bool {
    // Where machines are short of cores, the busier node waits more. Moving the leadership would
    // only move that wait.
    let has_cores = Duration::from_micros(follower.stall_us.into()) < timing::MIN_SLOW_DELAY / 4;
    has_cores && total(leader) >= timing::MIN_SLOW_DELAY.max(SLOW_FACTOR * total(follower))
}

/// This threshold is well short of [`is_much_slower`], so that a machine between the two keeps its
/// role.
fn is_about_as_quick(follower: Delays, leader: Delays) -> bool {
    total(follower) <= timing::MIN_SLOW_DELAY.max(SLOW_FACTOR * total(leader)) / 2
}

/// What a replica knows of its own machine.
#[derive(Default)]
pub struct Slowness {
    delays: Option<Delays>,
    /// The term whose leader has been told those delays.
    reported_in: Option<Term>,
    /// The last term in which this replica offered the leadership to another because it was slow.
    /// An election win clears it.
    gave_way_in: Option<Term>,
    /// How many times this replica has recently given up the leadership for being slow.
    strikes: u32,
    /// For how long this replica has led since it last gave up the leadership.
    led_ticks: u32,
    /// The end of the log at its last tick as a leader, and for how long the log had ended there.
    end: u64,
    idle_ticks: u32,
}

/// How a follower's machine compares with its leader's.
#[derive(Default)]
pub struct Comparison {
    delays: Option<Delays>,
    probation_ticks: u32,
    /// For how many ticks in a row the follower has been much quicker.
    better_ticks: u32,
    /// The ticks in which it has been at least about as quick, less those in which it has not.
    good_ticks: u32,
}

impl Comparison {
    pub fn is_on_probation(&self) -> bool {
        self.good_ticks < self.probation_ticks
    }
}

impl Replica {
    /// Uses the latest measurement of this replica's machine.
    pub fn set_delays(&mut self, delays: Delays) {
        (self.slowness.delays, self.slowness.reported_in) = (Some(delays), None);
    }

    /// Reports this machine's delays. Call it when an answer is leaving for `leader`, so that the
    /// report costs no packet.
    pub(super) fn report_slowness(&mut self, leader: NodeId) {
        let (term, slowness) = (self.term(), &mut self.slowness);
        if let Some(delays) = slowness.delays
            && slowness.reported_in.replace(term) != Some(term)
        {
            let probation = |_| PROBATION_TICKS << (slowness.strikes - 1).min(PROBATION_DOUBLINGS);
            let probation_ticks = slowness.gave_way_in.map_or(0, probation);
            self.tell(leader, Body::Slowness { delays, probation_ticks });
        }
    }

    pub(super) fn handle_slowness(&mut self, from: NodeId, delays: Delays, probation_ticks: u32) {
        if let Some(comparison) = self.follower(from).map(|follower| &mut follower.comparison) {
            (comparison.delays, comparison.probation_ticks) = (Some(delays), probation_ticks);
        }
    }

    /// Compares this machine with each follower's. A leader calls this at each tick.
    pub(super) fn compare_machines(&mut self) {
        let (term, end, slowness) = (self.term(), self.end().index, &mut self.slowness);
        let count = |ticks: u32, holds: bool| if holds { ticks.saturating_add(1) } else { 0 };
        slowness.gave_way_in.take_if(|gave_way_in| *gave_way_in < term);
        slowness.led_ticks = count(slowness.led_ticks, slowness.gave_way_in.is_none());
        if slowness.led_ticks > PROBATION_TICKS << PROBATION_DOUBLINGS {
            slowness.strikes = 0;
        }
        let is_unchanged = std::mem::replace(&mut slowness.end, end) == end;
        slowness.idle_ticks = count(slowness.idle_ticks, is_unchanged);
        // An idle host gains nothing by moving, and its followers' disks may not have been timed.
        // But it may be idle only because this disk has all but stopped, as a full one does.
        let flush = Duration::from_micros(slowness.delays.unwrap_or_default().flush_us.into());
        let is_used = slowness.idle_ticks < SLOW_TICKS / 2 || flush > timing::WAKE_DEADLINE / 2;
        let (Some(own), Some(leader_state)) = (slowness.delays, &mut self.leader_state) else {
            return;
        };
        for follower in leader_state.followers.values_mut() {
            let comparison = &mut follower.comparison;
            let is_better = comparison.delays.is_some_and(|its| is_much_slower(own, its));
            let is_good = comparison.delays.is_some_and(|its| is_about_as_quick(its, own));
            comparison.better_ticks = count(comparison.better_ticks, is_better && is_used);
            let good_ticks =
                comparison.good_ticks.saturating_add_signed(if is_good { 1 } else { -1 });
            comparison.good_ticks = good_ticks.min(comparison.probation_ticks);
        }
    }

    /// The followers whose machines have long been much quicker than this one, with their delays.
    pub(super) fn much_quicker_followers(&self) -> impl Iterator<Item = (Duration, NodeId)> {
        let followers = self.leader_state.iter().flat_map(|leader_state| &leader_state.followers);
        followers
            .filter(|(_, follower)| follower.comparison.better_ticks >= SLOW_TICKS)
            .filter_map(|(&node, follower)| Some((total(follower.comparison.delays?), node)))
    }

    /// Notes that this leader has offered the leadership to `successor`, perhaps because its
    /// machine is much quicker.
    pub(super) fn note_offer(&mut self, successor: NodeId) {
        let term = self.term();
        if self.much_quicker_followers().any(|(_, node)| node == successor)
            && self.slowness.gave_way_in.replace(term) != Some(term)
        {
            let delays = self.slowness.delays.unwrap_or_default();
            tracing::warn!(host = %self.host, %successor, ?delays, "this machine is slow, so it gives the lead away");
            self.slowness.strikes += 1;
        }
    }
}
