//! Letting the participants drop their records of a commit.
//!
//! A record answers status queries, so it must last while anyone may still send one. The worker may
//! send one until it has **released** the commit, and a participant may send one until it has
//! durably recorded the decision.

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_wire::host::Request;
use tessel_wire::{HostId, Timestamp, TxId, limits};

use super::Coordinator;
use super::repeats::Repeats;
use super::round::{Origin, Phase, Round};
use crate::rules;
use crate::timing;
use crate::transport::{Purpose, Transport};

/// With this many rounds open, a release starts no new round, and the hosts keep that record.
const MAX_ROUNDS: usize = 1 << 18;

#[derive(Clone, Debug, Default)]
pub struct Forgetting {
    /// The decided rounds, each with the time at which it stops waiting for its release.
    unreleased: VecDeque<(Time, TxId)>,
    /// The commits that each host may forget, and has not been told of yet.
    forgettable: BTreeMap<HostId, Vec<TxId>>,
    last_sent: Time,
    pub repeats: Repeats,
}

impl Forgetting {
    pub fn add(&mut self, id: TxId, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| self.forgettable.entry(host).or_default().push(id));
    }

    /// Whether every host has been sent all that it may forget.
    pub fn is_sent(&self) -> bool {
        self.forgettable.is_empty() && self.repeats.len() == 0
    }

    pub fn next_timer(&self) -> Time {
        let is_idle = self.is_sent() && self.unreleased.is_empty();
        if is_idle { Time::NEVER } else { self.last_sent + timing::FORGET_INTERVAL }
    }
}

impl Coordinator {
    /// Counts a participant that has durably recorded a commit decision.
    pub fn on_decided(&mut self, id: TxId, now: Time) {
        let Some(round) = self.rounds.get_mut(&id) else { return };
        let Phase::Deciding { missing, timestamp, released } = &mut round.phase else { return };
        *missing -= 1;
        let (0, timestamp, released) = (*missing, *timestamp, *released) else { return };
        round.phase = Phase::Decided { timestamp };
        let origin = std::mem::replace(&mut round.origin, Origin::Other);
        if released {
            self.forget(id);
        } else {
            self.forgetting.unreleased.push_back((now + timing::RELEASE_TIMEOUT, id));
        }
        if let Origin::Batch { members, .. } = origin {
            members.into_iter().for_each(|member| self.on_decided(member, now));
        }
    }

    /// Records a worker's promise that it will never ask about this commit again.
    pub fn release(
        &mut self,
        id: TxId,
        hosts: Vec<HostId>,
        timestamp: Timestamp,
        transport: &mut Transport,
        now: Time,
    ) {
        // No request waits for a release, so nothing would ever end its round at an unknown host.
        let are_known = hosts.iter().all(|host| transport.map.hosts.contains_key(host));
        let is_full = self.rounds.len() + self.forgetting.repeats.len() >= MAX_ROUNDS;
        if !are_known || is_full && !self.has_round(id) {
            return;
        }
        if hosts.len() == 1 || !rules::RememberForHosts.kept() {
            return self.forgetting.add(id, &hosts);
        }
        match self.has_round(id) {
            true => self.release_round(id, timestamp, transport, now),
            false => self.repeat((id, hosts, timestamp), transport, now),
        }
    }

    pub(super) fn release_round(
        &mut self,
        id: TxId,
        timestamp: Timestamp,
        transport: &mut Transport,
        now: Time,
    ) {
        match &mut self.rounds.get_mut(&id).expect("the commit has a round").phase {
            Phase::Decided { .. } => self.forget(id),
            Phase::Deciding { released, .. } => *released = true,
            // This gateway does not know that every participant has the decision, so it sends it.
            Phase::Unsent { .. } | Phase::InBatch | Phase::Voting { .. } => {
                self.decide(id, timestamp, true, transport, now)
            }
        }
    }

    pub(super) fn poll_forgetting(&mut self, transport: &mut Transport, now: Time) {
        self.poll_repeats(transport, now);
        let Forgetting { unreleased, forgettable, last_sent, repeats } = &mut self.forgetting;
        if now < *last_sent + timing::FORGET_INTERVAL {
            return;
        }
        *last_sent = now;
        repeats.retry();
        for (host, ids) in std::mem::take(forgettable) {
            for chunk in ids.chunks(limits::BATCH) {
                transport.ask(host, Request::Forget(chunk.into()), Purpose::Tidy, now);
            }
        }
        while let Some((_, id)) = unreleased.pop_front_if(|(at, _)| *at <= now) {
            if let Some(Round { phase: Phase::Decided { .. }, .. }) = self.rounds.get(&id) {
                self.rounds.remove(&id);
            }
        }
    }

    /// Ends the round of a released commit, and lets its participants forget it.
    fn forget(&mut self, id: TxId) {
        let round = self.rounds.remove(&id).expect("a commit that is forgotten has a round");
        assert!(
            matches!(round.phase, Phase::Decided { .. }),
            "a commit is forgotten only once every participant has recorded the decision"
        );
        self.forgetting.add(id, &round.hosts);
    }
}
