//! Decides what a leader sends to which follower, and when. Nothing here affects safety.
//!
//! A commit needs only a majority, so a leader sends each entry and each read index request at once
//! only to its quickest followers. The other voters are **spares**. A spare gets its entries in
//! batches, in place of heartbeats. When an entry or a check takes longer than nine in ten round
//! trips do, the leader sends it to the spares too. That is a hedged request, as in Dean and
//! Barroso's "The Tail at Scale".
//!
//! A follower gets a heartbeat only if it has been sent no entry for [`IDLE_HEARTBEAT_TICKS`], or
//! has answered nothing for longer. Followers learn what is committed from the next append or
//! heartbeat. A busy or an idle host differs (`tempo`).

use std::collections::VecDeque;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::NodeId;
use tessel_wire::log::Entry;
use tessel_wire::replica::Body;

use super::consensus::Sending;
use super::leader_state::{Follower, LeaderState};
use super::{Lead, Replica};
use crate::timing;

pub const IDLE_HEARTBEAT_TICKS: usize = timing::IDLE_HEARTBEAT_TICKS as usize;
/// The most unacknowledged appends to one follower. The second limit applies when some of them may
/// be large.
pub const APPENDS_IN_FLIGHT: usize = 16;
const LARGE_APPENDS_IN_FLIGHT: usize = 2;
/// A spare is sent its batch once it is this large, so that applying it is a short step.
const SPARE_BATCH_BYTES: usize = 32 << 10;

/// The flow of messages to one follower.
#[derive(Default)]
pub struct Flow {
    is_spare: bool,
    /// The size of the entries that are being held back from the follower, if any are.
    held_bytes: Option<usize>,
    /// The ticks since the follower was last sent an entry or a heartbeat.
    idle_ticks: usize,
    /// Whether the follower has said nothing since its last heartbeat.
    pub owes_answer: bool,
    /// When it was last sent an entry, and when it was last told of the quick tempo.
    pub sent_at: Time,
    pub pulsed_at: Time,
    /// The last read index round that the follower was sent.
    asked_round: u64,
    /// The last entry that the follower was sent.
    sent_index: u64,
    /// The last entry of each unacknowledged append, and when the append was sent.
    in_flight: VecDeque<(u64, Time)>,
    /// A moving average of the time that the follower takes to acknowledge an append.
    round_trip: Duration,
}

impl Flow {
    pub fn note_proposed(&mut self, bytes: usize) {
        self.held_bytes = self.held_bytes.map(|held| held + bytes + size_of::<Entry>());
    }

    pub fn is_held(&self) -> bool {
        self.held_bytes.is_some()
    }

    /// Returns the round trip of the oldest append, if the follower has now acknowledged it.
    fn take_sample(&mut self, matched: u64, now: Time) -> Option<Duration> {
        let (_, sent) = self.in_flight.pop_front_if(|(index, _)| *index <= matched)?;
        self.round_trip = (self.round_trip * 7 + (now - sent)) / 8;
        Some(now - sent)
    }

    fn note_sent(&mut self, index: u64, now: Time) {
        if std::mem::replace(&mut self.sent_index, index) < index {
            self.in_flight.push_back((index, now));
            (self.idle_ticks, self.sent_at) = (0, now);
        }
    }
}

/// An estimate of the round trip that one append in ten exceeds.
#[derive(Clone, Copy, Default)]
pub struct HedgeDelay(Duration);

impl HedgeDelay {
    fn get(self) -> Duration {
        self.0.max(timing::MIN_HEDGE_DELAY)
    }

    /// One step up undoes nine steps down. A long stall is only one step, so it barely counts.
    fn observe(&mut self, round_trip: Duration) {
        let (delay, step) = (self.get(), self.get() / 64);
        self.0 = if round_trip > delay { delay + tessel_base::knobs::get("hedge", 9) as u32 * step } else { delay - step };
    }
}

impl Follower {
    /// How long the follower can be expected to take over an append.
    fn expected_delay(&self, hedge_delay: Duration, now: Time) -> Duration {
        if !self.votes || !self.is_caught_up() {
            return Duration::MAX;
        }
        let waited = self.flow.in_flight.front().map(|&(_, sent)| now - sent);
        let overdue = waited.filter(|&waited| waited >= hedge_delay).unwrap_or_default();
        // Followers that are about as quick as each other keep their roles.
        self.flow.round_trip.max(overdue) * if self.flow.is_spare { 5 } else { 4 }
    }

    fn is_due_a_heartbeat(&self) -> bool {
        // Appends do not replace heartbeats while they are waiting for a slow link or a slow disk.
        self.flow.idle_ticks >= IDLE_HEARTBEAT_TICKS || self.silent_ticks > IDLE_HEARTBEAT_TICKS
    }
}

impl LeaderState {
    /// When the oldest entry or read index request that lacks a majority is late.
    fn late_at(&self) -> Time {
        self.waiting_since().map_or(Time::NEVER, |since| since + self.hedge_delay.get())
    }

    /// Whether enough other followers rank before `node` to make a majority without it. They rank by speed.
    fn can_spare(&self, node: NodeId, now: Time) -> bool {
        let rank = |(node, follower): (&NodeId, &Follower)| {
            let delay = follower.expected_delay(self.hedge_delay.get(), now);
            (delay < Duration::MAX).then_some((delay, *node))
        };
        rank((&node, &self.followers[&node])).is_some_and(|own| {
            self.followers.iter().filter_map(rank).filter(|&other| other < own).count()
                >= self.needed
        })
    }
}

impl Replica {
    /// Sends each follower the entries, read index request and heartbeat that it is due.
    pub(super) fn fan_out(&mut self, ticks: bool, now: Time) {
        self.time_acknowledgements(now);
        let Some(leader_state) = &self.leader_state else { return };
        // While its own disk trails, a leader needs one more follower for a majority.
        let is_steady = self.consensus.committed() <= self.consensus.flushed()
            && self.spread.is_any_majority_enough()
            && matches!(self.lead(), Lead::Serving(_))
            && self.configuration().at.index <= self.consensus.applied();
        let is_late = leader_state.late_at() <= now;
        let mut next = leader_state.follower_after(NodeId(0));
        while let (Some(node), Some(leader_state)) = (next, &self.leader_state) {
            next = leader_state.follower_after(node);
            let is_spare = tessel_base::knobs::get("nospare", 0) == 0 && is_steady && leader_state.can_spare(node, now);
            self.follower(node).into_iter().for_each(|it| it.flow.is_spare = is_spare);
            self.send_entries(node, is_spare && !is_late, ticks, now);
            if !is_spare || is_late {
                self.send_check(node, ticks);
            }
            if ticks
                && !self.is_resting()
                && self.follower(node).is_some_and(|it| it.is_due_a_heartbeat())
            {
                self.send_heartbeat(node);
            }
        }
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.hedge_at = if is_late { Time::NEVER } else { leader_state.late_at() };
        }
    }

    fn time_acknowledgements(&mut self, now: Time) {
        let Some(LeaderState { followers, hedge_delay, .. }) = &mut self.leader_state else {
            return;
        };
        for (&node, Follower { flow, .. }) in followers {
            let matched = self.consensus.progress(node).matched;
            while let Some(round_trip) = flow.take_sample(matched, now) {
                if !flow.is_spare {
                    hedge_delay.observe(round_trip);
                }
            }
        }
    }

    /// Sends `node` the entries that were held back, unless it `may_wait` and its batch is not due.
    fn send_entries(&mut self, node: NodeId, may_wait: bool, ticks: bool, now: Time) {
        let (end, is_replicating) =
            (self.end().index, self.consensus.progress(node).sending == Sending::Entries);
        // What a spare lacks fits in one append, so after a failover it catches up in one round
        // trip.
        let batch_bytes = SPARE_BATCH_BYTES.min(self.sizes.message_bytes / 2);
        let Some(follower) = self.follower(node) else { return };
        follower.flow.idle_ticks += usize::from(ticks);
        let is_due = !may_wait || !is_replicating || (ticks && follower.is_due_a_heartbeat());
        if follower.flow.held_bytes.take_if(|held| is_due || *held >= batch_bytes).is_some() {
            self.set_window(node);
            let mut sent = 0;
            // Raft makes no progress if the window is full, or the entries are trimmed.
            while (sent + 1..=end).contains(&self.consensus.progress(node).next) {
                sent = self.consensus.progress(node).next;
                self.consensus.send_append(node);
            }
        }
        let sent = self.consensus.progress(node).next - 1;
        let Some(Follower { flow, .. }) = self.follower(node) else { return };
        if !is_replicating {
            flow.in_flight.clear();
            flow.sent_index = sent;
            return;
        }
        flow.note_sent(sent, now);
        if may_wait && sent == end && !flow.is_held() {
            flow.held_bytes = Some(0);
            self.set_window(node);
        }
    }

    /// Raft sends entries whenever the window has room, so a window of none holds them back.
    pub(super) fn set_window(&mut self, node: NodeId) {
        let large =
            self.consensus.log().has_large_entry_after(self.consensus.progress(node).matched);
        let window = match self.follower(node) {
            Some(follower) if follower.flow.is_held() => 0,
            _ if large => LARGE_APPENDS_IN_FLIGHT,
            _ => APPENDS_IN_FLIGHT,
        };
        self.consensus.set_window(node, window);
    }

    /// Sends `node` the open read index round. A round that is still open at a tick is sent again,
    /// in case it was lost.
    fn send_check(&mut self, node: NodeId, ticks: bool) {
        let Some(round) = self.leader_state.as_ref().and_then(LeaderState::open_check) else {
            return;
        };
        let Some(Follower { flow, .. }) = self.follower(node) else { return };
        if std::mem::replace(&mut flow.asked_round, round) < round || ticks {
            self.tell(node, Body::Check { round });
        }
    }

    pub(super) fn send_heartbeat(&mut self, node: NodeId) {
        let leaders_commit = self.consensus.committed();
        let matched = self.consensus.progress(node).matched;
        // A replica that has yet to join takes a run of heartbeats for proof of a quorum, and patience may
        // keep a leader in office for longer than that without one.
        let is_cut_off = |it: &LeaderState| it.is_cut_off(timing::STEADY_LEADER_TICKS / 4);
        if matched == 0 && self.leader_state.as_ref().is_some_and(is_cut_off) {
            return;
        }
        let commit = matched.min(leaders_commit);
        let Some(follower) = self.follower(node) else { return };
        (follower.flow.idle_ticks, follower.flow.owes_answer) = (0, true);
        self.tell(node, Body::Heartbeat { commit, leaders_commit });
    }
}
