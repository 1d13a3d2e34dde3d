//! Moves the leadership off a machine that is slow but alive, and back. Nothing here affects
//! safety.
//!
//! Followers report their machines' [`Delays`] and [`Conditions`] with their answers. There is one rule: a machine
//! should not lead while the [`Evidence`] shows it to be much slower than another. So a leader hands over to such a
//! follower, by `leader_transfer`, and does not hand back to such a home. TiKV evicts leaders from slow stores in the
//! same way. The comparison is relative, so load that slows every machine moves no leader. A follower that has no room
//! for the leader's work counts as slower by the queue that the work would meet there.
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
use super::evidence::{Evidence, Measures, Waits};
use super::leader_state::Follower;
use crate::timing;

const IDLE_TICKS: u32 = ticks(timing::WAKE_DEADLINE);
const PROBATION_TICKS: u32 = ticks(timing::PROBATION);
/// A machine has been well for about this long by the time that its reports show it, which counts towards its probation.
const FADING_TICKS: u32 = 5 * ticks(timing::SLOWNESS_WINDOW);
/// A follower's usual wait is the average of about this many of its reports.
const USUAL_REPORTS: u32 = 32;
const PROBATION_DOUBLINGS: u32 = 5;
/// A replica is on probation once it has been deposed this often in a row, each time soon after it began to lead.
/// One burst of faults can depose it several times. A needless probation puts off its return, and so a change of leader
/// comes long after the faults, and restarts the time for which dead workers' results are kept.
const SHORT_TERMS: u32 = 8;

const fn ticks(span: Duration) -> u32 {
    (span.as_micros() / timing::HEARTBEAT.as_micros()) as u32
}

/// What a replica knows of its own machine.
#[derive(Default)]
pub struct Slowness {
    evidence: Evidence,
    /// The term whose leader has been told the latest of it.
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

/// What a leader knows of a follower's machine.
#[derive(Default)]
pub struct Comparison {
    delays: Option<Delays>,
    conditions: Conditions,
    /// A moving average of the waits for a core that it has reported.
    usual_wait: Duration,
    probation_ticks: u32,
    /// The ticks in which it has been at least about as quick, less those in which it has not.
    good_ticks: u32,
}

impl Comparison {
    fn is_on_probation(&self) -> bool {
        self.good_ticks < self.probation_ticks
    }

    fn waits(&self) -> Waits {
        Waits::of(self.delays.unwrap_or_default(), self.conditions)
    }

    /// What a leadership should expect there. A machine that stalls in bursts is not chosen for a quiet spell.
    fn expected_waits(&self) -> Waits {
        let waits = self.waits();
        Waits { core: waits.core.max(self.usual_wait), ..waits }
    }

    /// Whether the `leader` has proved much slower than this follower would be, with such a `queue`.
    fn outruns(&self, leader: &Evidence, queue: Duration) -> bool {
        self.delays.is_some() && leader.proven.is_much_slower_than(self.expected_waits(), queue)
    }

    /// How long the `leader`'s commits should take on this follower's machine, if that is much less. Each wait grows
    /// as an event loop fills, so a follower that has taken one leadership is less likely to get the next.
    fn promise(&self, leader: &Evidence) -> Option<Duration> {
        let taken = self.conditions.busy_percent.saturating_add(leader.latest()?.lead_percent);
        let room = 100u32.saturating_sub(taken.into());
        let queue = if room == 0 { timing::TARGET_DELAY } else { Duration::ZERO };
        let waits = self.expected_waits();
        let wait = timing::MIN_SLOW_DELAY + waits.cost_beside(leader.proven) + waits.round_trip;
        (self.outruns(leader, queue) && !self.is_on_probation()).then(|| wait * 100 / room.max(1))
    }
}

impl Replica {
    /// Adds the latest measurement of this replica's machine.
    pub fn set_measures(&mut self, measures: Measures) {
        // An idle host gains nothing by moving, and its followers' disks may not have been timed.
        // But it may be idle only because this machine has all but stopped, as a full disk does.
        let flush = Duration::from_micros(measures.delays.flush_us.into());
        let is_idle = self.leader_state.is_some()
            && self.slowness.idle_ticks >= IDLE_TICKS
            && flush.max(2 * measures.network_delay) <= timing::WAKE_DEADLINE / 2;
        self.slowness.evidence.add(measures, !is_idle);
        self.slowness.reported_in = None;
    }

    /// Whether this replica leads, and keeps the leadership from a home that is on probation or is much slower. The
    /// home's disk is left out of that, since no commit would wait for it and it may not have been timed of late.
    pub fn is_home_too_slow(&self) -> bool {
        let is_slow = |home: &Comparison| {
            let waits = Waits { flush: Duration::ZERO, ..home.waits() };
            waits.is_much_slower_than(self.slowness.evidence.reported(), Duration::ZERO)
        };
        let home = self.comparisons().find(|(node, _)| self.wanted().first() == Some(node));
        home.is_some_and(|(_, it)| it.is_on_probation() || is_slow(it))
    }

    /// Whether this replica leads on a machine that is much slower than a follower's, and none may take over.
    pub fn leads_though_slow(&self) -> bool {
        self.comparisons().any(|(_, it)| it.outruns(&self.slowness.evidence, Duration::ZERO))
            && self.much_quicker_followers().next().is_none()
    }

    /// Whether this replica leads, and has large messages on their way. Those queue on any link, so the node's round
    /// trips say nothing of its network meanwhile.
    pub fn is_sending_bulk(&self) -> bool {
        let is_sent_bulk = |(&node, it): (&NodeId, &Follower)| {
            let lacks_from = self.consensus.progress(node).matched;
            !it.is_silent()
                && (it.snapshot_transfer.is_some()
                    || self.consensus.log().has_large_entry_after(lacks_from))
        };
        let leader_state = self.leader_state.as_ref();
        leader_state
            .is_some_and(|it| it.loads.is_awaited() || it.followers.iter().any(is_sent_bulk))
    }

    /// The ticks that a round trip from this machine takes.
    pub(super) fn round_trip_ticks(&self) -> u32 {
        self.slowness.evidence.latest().map_or(0, |it| ticks(it.network_delay))
    }

    /// Reports this machine's delays. Call it when an answer is leaving for `leader`, so that the
    /// report costs no packet.
    pub(super) fn report_slowness(&mut self, leader: NodeId) {
        let (term, slowness) = (self.term(), &mut self.slowness);
        if slowness.evidence.latest().is_some() && slowness.reported_in.replace(term) != Some(term)
        {
            let doublings = slowness.strikes.saturating_sub(1).min(PROBATION_DOUBLINGS);
            let probation = |_| (PROBATION_TICKS << doublings) - FADING_TICKS;
            let probation_ticks = slowness.gave_way_in.map_or(0, probation);
            let Evidence { delays, conditions, .. } = slowness.evidence;
            if let Some(delays) = delays {
                self.tell(leader, Body::Slowness { delays, probation_ticks });
            }
            self.tell(leader, Body::Conditions(conditions));
        }
    }

    pub(super) fn handle_slowness(&mut self, from: NodeId, delays: Delays, probation_ticks: u32) {
        if let Some(comparison) = self.follower(from).map(|follower| &mut follower.comparison) {
            let wait = Duration::from_micros(delays.stall_us.into());
            let usual = comparison.delays.map_or(wait, |_| comparison.usual_wait);
            comparison.usual_wait = (usual * (USUAL_REPORTS - 1) + wait) / USUAL_REPORTS;
            (comparison.delays, comparison.probation_ticks) = (Some(delays), probation_ticks);
        }
    }

    pub(super) fn handle_conditions(&mut self, from: NodeId, conditions: Conditions) {
        self.follower(from).into_iter().for_each(|it| it.comparison.conditions = conditions);
    }

    /// Counts the time for which this replica has led, and its followers' probations. A leader calls this at each tick.
    pub(super) fn tick_slowness(&mut self) {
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
        let own = slowness.evidence.reported();
        for follower in self.leader_state.iter_mut().flat_map(|it| it.followers.values_mut()) {
            let comparison = &mut follower.comparison;
            let step = if comparison.waits().is_about_as_quick_as(own) { 1 } else { -1 };
            let good_ticks = comparison.good_ticks.saturating_add_signed(step);
            comparison.good_ticks = good_ticks.min(comparison.probation_ticks);
        }
    }

    fn comparisons(&self) -> impl Iterator<Item = (NodeId, &Comparison)> {
        let followers = self.leader_state.iter().flat_map(|leader_state| &leader_state.followers);
        followers.map(|(&node, follower)| (node, &follower.comparison))
    }

    /// The followers that would be much quicker than this leader has been, with the time that each would take.
    pub(super) fn much_quicker_followers(&self) -> impl Iterator<Item = (Duration, NodeId)> {
        self.comparisons()
            .filter_map(|(node, it)| Some((it.promise(&self.slowness.evidence)?, node)))
    }

    /// Notes that this leader has offered the leadership to `successor`, perhaps because it `is_slow`.
    pub(super) fn note_offer(&mut self, successor: NodeId, is_slow: bool) {
        let (host, own) = (self.host, self.slowness.evidence.proven);
        let followers = Vec::from_iter(
            self.comparisons()
                .map(|(node, it)| (node.0, it.expected_waits(), it.conditions.busy_percent)),
        );
        if is_slow && self.give_way(self.term()) {
            tracing::warn!(%host, %successor, ?own, ?followers, "this machine is slow, so it gives the lead away");
        } else {
            tracing::info!(%host, %successor, ?own, ?followers, "offering the lead");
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
