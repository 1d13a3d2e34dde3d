//! Pacing the releases that have no round here. A worker that reconnects repeats thousands at once,
//! and each costs every participant a decision.
//!
//! - A release that waits is only a late one, so no safety rule rests on this.
//! - A release for a host that seems to be down holds up no other.

use std::collections::VecDeque;

use tessel_base::Time;
use tessel_wire::{HostId, Timestamp, TxId};

use super::Coordinator;
use super::round::{Phase, Round};
use crate::transport::Transport;

/// How many of them may be waiting for hosts that are up. A host may put off its answer for a heartbeat,
/// so a much smaller window would fall behind the late releases of an overloaded cluster.
const WINDOW: usize = 512;

type Release = (TxId, Vec<HostId>, Timestamp);

#[derive(Clone, Debug, Default)]
pub struct Repeats {
    /// Those that have rounds. Some may have ended.
    started: Vec<TxId>,
    waiting: VecDeque<Release>,
    /// Those whose turn came while one of their hosts seemed to be down.
    stalled: Vec<Release>,
}

impl Repeats {
    /// How many have not started.
    pub fn len(&self) -> usize {
        self.waiting.len() + self.stalled.len()
    }

    /// Gives the stalled ones another turn.
    pub fn retry(&mut self) {
        self.waiting.extend(self.stalled.drain(..));
    }
}

impl Coordinator {
    /// Starts a release's round now if there is room, and otherwise in its turn.
    pub(super) fn repeat(&mut self, release: Release, transport: &mut Transport, now: Time) {
        if self.forgetting.repeats.started.len() < WINDOW {
            self.start_repeat(release, transport, now);
        } else {
            self.forgetting.repeats.waiting.push_back(release);
        }
    }

    pub(super) fn poll_repeats(&mut self, transport: &mut Transport, now: Time) {
        let are_up = |hosts: &[HostId], transport: &mut Transport| {
            hosts.iter().all(|&host| transport.is_sound(host, now))
        };
        self.forgetting.repeats.started.retain(|id| match self.rounds.get(id) {
            Some(Round { phase: Phase::Deciding { .. }, hosts, .. }) => are_up(hosts, transport),
            _ => false,
        });
        while self.forgetting.repeats.started.len() < WINDOW
            && let Some(release) = self.forgetting.repeats.waiting.pop_front()
        {
            let hosts = &release.1;
            if !hosts.iter().all(|host| transport.map.hosts.contains_key(host)) {
                continue;
            }
            match are_up(hosts, transport) {
                true => self.start_repeat(release, transport, now),
                false => self.forgetting.repeats.stalled.push(release),
            }
        }
    }

    fn start_repeat(&mut self, release: Release, transport: &mut Transport, now: Time) {
        let (id, hosts, timestamp) = release;
        self.forgetting.repeats.started.push(id);
        self.rounds.get_or_insert_with(id, || Round::unknown(hosts));
        self.release_round(id, timestamp, transport, now);
    }
}
