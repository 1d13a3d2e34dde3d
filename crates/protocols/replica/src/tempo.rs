//! Has heartbeats and the election timeout follow a host's activity. A busy host then fails over sooner, and an idle one is
//! nearly silent, as TiKV's hibernating regions are.
//!
//! | [`Tempo`] | when | the leader speaks every | a follower stands after |
//! | --- | --- | --- | --- |
//! | quick | the host is busy, and round trips are short | 25 ms | 90 ms |
//! | usual | otherwise | 100 ms | 250 to 300 ms |
//! | resting | nothing has happened for half a second, and every follower is level | 300 ms, and is answered one time in six | 450 to 500 ms, or 150 to 200 ms after it is roused |
//!
//! - **Nothing here affects safety.** No read rests on a leader's lease, and no clock of leases or delays counts ticks. A
//!   tick is as long at every tempo, so whatever else is counted in ticks keeps its length. A heartbeat still leaves
//!   at most once in a tick, and a replica that has yet to join hears of no tempo (`rejoin` counts its heartbeats).
//! - **A follower expects only what its leader has announced** in this term. An announcement that is lost or late costs
//!   at most one needless election, or one rest before a needed one.
//! - **The short timeout is earned.** A follower uses it only after the leader has been punctual for seconds. Each gap
//!   sets that back in proportion, whether the leader, the network or the follower itself was late. Each time that the
//!   leader's lease runs out early, later gaps count double. So a starved or saturated cluster keeps the usual timeout.
//! - **A follower never mistakes its own pause for a silence.** It looks three times before it stands, and must be on
//!   time for each look.
//! - **No follower deposes a leader by itself,** at any tempo. A poll rouses a resting follower, which asks the leader
//!   before it answers.
//! - **A rest hides no silence from anyone who waits.** It ends with any entry, any gateway's request, and any poll or
//!   broken link. A gateway that has parked calls at the host keeps probing its leader, which therefore never rests.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::replica::{Body, Tempo};
use tessel_wire::{NodeId, Term};

use super::election::{ELECTION_TIMEOUT_TICKS, LEADER_LEASE_TICKS};
use super::fanout::IDLE_HEARTBEAT_TICKS;
use super::leader_state::Follower;
use super::{Lead, Replica};
use crate::timing::{self, PULSE, REST_TICKS};

/// A host is busy from this many entries and reads a second, until it has half as many. Pulses then add few packets.
const BUSY_RATE: f32 = 100.0;
/// A follower looks at these times after it last heard from a quick leader.
const LOOKS: [Duration; 3] = [timing::times(PULSE, 2), timing::QUICK_LEASE, timing::QUICK_TIMEOUT];
/// A leader that is late must be punctual for this many times as long.
const PENALTY_FACTOR: u32 = 200;
const PENALTY_DOUBLINGS: u32 = 5;

/// The leader's end.
#[derive(Default)]
pub struct Conductor {
    pub tempo: Tempo,
    /// The sum of the last index and the last read index round, at the last tick.
    work: u64,
    /// A moving average of their rise in a second.
    rate: f32,
    /// For how many ticks nothing has happened.
    calm_ticks: usize,
    /// In a rest, when the next announcement is due, and the next heartbeat.
    rest_ends: Time,
    heartbeat_at: Time,
    /// When the next pulse is due, at the quick tempo.
    pulse_at: Option<Time>,
}

/// A follower's end.
#[derive(Default)]
pub struct Listener {
    /// The ticks that are left of the leader's rest, if the last that it announced was one.
    rest_ticks: Option<usize>,
    /// Whether the leader has yet to show that it has heard a call to end its rest. It may be able only to speak.
    has_roused: bool,
    quick: Option<Quick>,
    /// For how much longer the leader must be punctual before the short timeout is used.
    owed: Duration,
    /// How often the lease has run out early, and for how long the leader has been trusted since.
    strikes: u32,
    trusted_for: Duration,
}

/// What a follower knows of a leader that has announced the quick tempo.
struct Quick {
    term: Term,
    heard_at: Time,
    /// How many of the [`LOOKS`] have found it silent since, and when to look next.
    looks: usize,
    look_at: Time,
}

impl Listener {
    fn hear(&mut self, now: Time) {
        let Some(quick) = &mut self.quick else { return };
        let gap = now - std::mem::replace(&mut quick.heard_at, now);
        if std::mem::take(&mut quick.looks) > 0 || quick.look_at == Time::NEVER {
            quick.look_at = now + LOOKS[0];
        }
        if gap > PULSE + timing::PULSE_SLACK {
            self.note_lateness(gap - PULSE);
        } else if !self.owed.is_zero() {
            self.owed = self.owed.saturating_sub(gap);
        } else {
            self.trusted_for += gap;
            self.strikes *= u32::from(self.trusted_for < timing::STRIKE_MEMORY);
        }
    }

    fn note_lateness(&mut self, lateness: Duration) {
        let factor = PENALTY_FACTOR << self.strikes.saturating_sub(1).min(PENALTY_DOUBLINGS);
        self.owed = self.owed.max(factor * lateness.min(timing::HEARTBEAT));
    }

    /// Takes the look that is due, if any. The short timeout is used only while the node's own `is_usual`.
    fn look(&mut self, is_usual: bool, now: Time) {
        let Some(quick) = self.quick.as_mut().filter(|it| it.look_at <= now) else { return };
        let lateness = now - quick.look_at;
        if lateness > timing::PULSE_SLACK || !is_usual || quick.looks == 0 && !self.owed.is_zero() {
            (quick.looks, quick.look_at) = (0, Time::NEVER);
            return self.note_lateness(if lateness > timing::PULSE_SLACK {
                lateness
            } else {
                Duration::ZERO
            });
        }
        quick.looks += usize::from(now >= quick.heard_at + LOOKS[quick.looks]);
        quick.look_at = LOOKS.get(quick.looks).map_or(Time::NEVER, |&it| quick.heard_at + it);
        if quick.looks == LOOKS.len() - 1 {
            (self.strikes, self.trusted_for) = (self.strikes + 1, Duration::ZERO);
            self.note_lateness(timing::HEARTBEAT);
        }
    }

    fn looks(&self) -> usize {
        self.quick.as_ref().map_or(0, |quick| quick.looks)
    }
}

/// Both ends.
impl Replica {
    /// Ends a rest, since there is a sign of work or of trouble.
    pub fn rouse(&mut self) {
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.conductor.calm_ticks = 0;
        } else if self.listener.rest_ticks.take().is_some()
            && let Some(leader) = self.leader()
        {
            self.listener.has_roused = true;
            self.tell(leader, Body::Rouse);
        }
    }

    /// Ends a rest if `node` has a replica, since messages to or from it may have been lost.
    pub fn handle_broken_link(&mut self, node: NodeId) {
        if self.configuration().names(node) {
            self.rouse();
        }
    }

    pub(super) fn tempo_timer(&self) -> Time {
        let pulse_at = self.leader_state.as_ref().and_then(|it| it.conductor.pulse_at);
        pulse_at.or(self.listener.quick.as_ref().map(|it| it.look_at)).unwrap_or(Time::NEVER)
    }

    /// Whether nothing has raised the election timeout.
    fn has_usual_timeout(&self) -> bool {
        self.timeout_ticks == ELECTION_TIMEOUT_TICKS
    }
}

/// Following.
impl Replica {
    pub(super) fn handle_tempo(&mut self, from: NodeId, tempo: Tempo, now: Time) {
        let is_deaf = tempo == Tempo::Resting && self.listener.has_roused;
        if self.leader_state.is_some() || self.leader() != Some(from) || is_deaf {
            return;
        }
        self.consensus.set_silent_ticks(0);
        self.hear_leader(true, now);
        let (term, listener) = (self.term(), &mut self.listener);
        listener.quick.take_if(|quick| tempo != Tempo::Quick || quick.term != term);
        if tempo == Tempo::Quick && listener.quick.is_none() {
            listener.quick = Some(Quick { term, heard_at: now, looks: 0, look_at: now + LOOKS[0] });
            listener.owed = listener.owed.max(timing::FIRST_TRUST);
        } else if tempo == Tempo::Resting {
            listener.rest_ticks = Some(REST_TICKS);
            // A leader rests only once all that it has committed is here.
            self.lag.hear_of(self.consensus.committed());
        }
    }

    /// Notes a message of the current term that only a leader sends. Each but a heartbeat `ends_rest`.
    pub(super) fn hear_leader(&mut self, ends_rest: bool, now: Time) {
        self.listener.rest_ticks.take_if(|_| ends_rest);
        self.listener.has_roused = false;
        self.listener.hear(now);
    }

    /// Whether this tick counts as one of silence. In a rest, it counts only until a usual heartbeat would be due.
    pub(super) fn tick_listener(&mut self) -> bool {
        if !self.has_usual_timeout() {
            self.rouse();
        }
        let is_resting = self.listener.rest_ticks > Some(0) && self.leader().is_some();
        self.listener.rest_ticks = self.listener.rest_ticks.map(|it| it.saturating_sub(1));
        !is_resting || self.consensus.silent_ticks() < IDLE_HEARTBEAT_TICKS
    }

    /// Ends the wait for a quick leader that has been silent for too long.
    pub(super) fn listen(&mut self, now: Time) {
        if self.listener.quick.is_none() {
            return;
        }
        let (term, is_led) = (self.term(), self.leader().is_some());
        self.listener.quick.take_if(|quick| quick.term != term || !is_led);
        self.listener.look(self.has_usual_timeout(), now);
        if self.listener.looks() == LOOKS.len() {
            self.listener.quick = None;
            self.expire_election_timer();
        }
    }

    /// Readies this replica to answer a poll.
    pub(super) fn prepare_for_poll(&mut self) {
        self.rouse();
        if self.listener.looks() >= LOOKS.len() - 1 {
            self.consensus.set_silent_ticks(self.consensus.silent_ticks().max(LEADER_LEASE_TICKS));
        }
    }
}

/// Leading.
impl Replica {
    pub(super) fn is_resting(&self) -> bool {
        self.leader_state.as_ref().is_some_and(|it| it.conductor.tempo == Tempo::Resting)
    }

    fn work(&self) -> u64 {
        self.end().index.wrapping_add(self.wanted_round)
    }

    /// Chooses the tempo. A leader calls this at each tick, before it counts any silence.
    pub(super) fn tick_conductor(&mut self) {
        let (work, end) = (self.work(), self.end().index);
        let is_steady = self.has_usual_timeout() && matches!(self.lead(), Lead::Serving(_));
        let may_rest = !self.retiring && self.consensus.applied() == end;
        let Some(leader_state) = &mut self.leader_state else { return };
        // A follower that takes over a tick to answer might not be told in time that its leader is there.
        let is_level = |(&node, it): (&NodeId, &Follower)| {
            it.is_well()
                && !it.retiring
                && !it.flow.owes_answer
                && self.consensus.progress(node).matched == end
        };
        let conductor = &mut leader_state.conductor;
        let done = work.saturating_sub(std::mem::replace(&mut conductor.work, work));
        let rate = (done as f32 / timing::HEARTBEAT.as_secs_f32()).min(4.0 * BUSY_RATE);
        conductor.rate += (rate - conductor.rate) / 8.0;
        let is_calm =
            is_steady && may_rest && done == 0 && leader_state.followers.iter().all(is_level);
        conductor.calm_ticks = if is_calm { conductor.calm_ticks + 1 } else { 0 };
        let least_rate = if conductor.tempo == Tempo::Quick { BUSY_RATE / 2.0 } else { BUSY_RATE };
        let tempo = match conductor.calm_ticks {
            timing::CALM_TICKS.. => Tempo::Resting,
            _ if !tessel_base::is_off(8) && is_steady && conductor.rate >= least_rate => Tempo::Quick,
            _ => Tempo::Usual,
        };
        self.set_tempo(tempo);
    }

    fn set_tempo(&mut self, tempo: Tempo) {
        let Some(conductor) = self.leader_state.as_mut().map(|it| &mut it.conductor) else {
            return;
        };
        if std::mem::replace(&mut conductor.tempo, tempo) == tempo {
            return;
        }
        (conductor.rest_ends, conductor.heartbeat_at, conductor.pulse_at) = Default::default();
        for node in self.follower_nodes() {
            // The other tempos are announced again and again.
            match self.follower(node) {
                Some(follower) if tempo != Tempo::Usual => follower.flow.pulsed_at = Time(0),
                _ => self.announce(node, tempo),
            }
        }
    }

    fn announce(&mut self, node: NodeId, tempo: Tempo) {
        if self.consensus.progress(node).matched > 0 {
            self.tell(node, Body::Tempo(tempo));
        }
    }

    /// Ends a rest at once if there is work, and sends what the tempo has made due. Call it after the entries have left.
    pub(super) fn conduct(&mut self, ticks: bool, now: Time) {
        let work = self.work();
        let Some(conductor) = self.leader_state.as_mut().map(|it| &mut it.conductor) else {
            return;
        };
        match conductor.tempo {
            Tempo::Quick if conductor.pulse_at.is_none_or(|at| at <= now) => self.pulse(now),
            Tempo::Resting if conductor.work != work || conductor.calm_ticks == 0 => {
                conductor.calm_ticks = 0;
                self.set_tempo(Tempo::Usual);
            }
            Tempo::Resting if ticks && conductor.rest_ends <= now => {
                // Rests end on a common grid, so that a node's hosts share their packets.
                conductor.rest_ends = now.floor(timing::REST) + timing::REST;
                let next = now.floor(timing::RESTING_HEARTBEAT) + timing::RESTING_HEARTBEAT;
                let is_due = std::mem::replace(&mut conductor.heartbeat_at, next) <= now;
                for node in self.follower_nodes() {
                    if is_due {
                        self.send_heartbeat(node);
                    }
                    self.announce(node, Tempo::Resting);
                }
            }
            _ => {}
        }
    }

    /// Tells each follower that has been sent no entry for a [`PULSE`] that this leader is there. None answers.
    fn pulse(&mut self, now: Time) {
        let mut next = now + PULSE;
        for node in self.follower_nodes() {
            let Some(Follower { flow, silent_ticks, .. }) = self.follower(node) else { continue };
            // A follower that has missed the announcement would otherwise never hear it while entries flow.
            let due = (flow.pulsed_at.max(flow.sent_at) + PULSE)
                .min(flow.pulsed_at + timing::WAKE_DEADLINE);
            if due > now {
                next = next.min(due);
            } else if *silent_ticks < ELECTION_TIMEOUT_TICKS {
                flow.pulsed_at = now;
                self.announce(node, Tempo::Quick);
            }
        }
        self.leader_state.iter_mut().for_each(|it| it.conductor.pulse_at = Some(next));
    }
}
