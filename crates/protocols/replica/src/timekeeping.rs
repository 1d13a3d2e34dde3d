//! Counting the time for which a host has no leader, so that its delays include it.
//!
//! While a delay is armed, the leader tells its replicas what the host's clock for delays shows. Each
//! counts on from there, and so has an **estimate** of that clock. It counts by its boot clock while it
//! runs, and by its own wall clock across a restart. A replica sends its estimate with its vote.
//!
//! - An estimate is never ahead, unless the replica's wall clock was set forward while it was stopped.
//!   A reading counts only from its arrival, and a running replica saves its estimate again whenever
//!   its wall clock is set. No machine's clock is ever compared with another's.
//! - The clock may lose time between terms. So an estimate is used only if it is from the term of the
//!   last logged reading, or a later one.
//! - A new leader takes the least estimate, and only if a majority of the voters have given one. So a
//!   delay is early only if a whole majority was stopped, and had its wall clocks set forward meanwhile.
//! - A replica that has lost its estimate, or has one from an earlier term, takes the least of a majority's as it
//!   rejoins. So any majority can count an outage, as long as some majority has kept its estimates.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessel_base::{MachineTime, Time};
use tessel_wire::log::Record;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{Estimate, NodeId, Term, WallTime};

use super::Replica;
use crate::{rules, timing};

/// See the [module](self).
#[derive(Default)]
pub struct Timekeeper {
    machine: Option<MachineTime>,
    /// The estimate when the machine's clocks were last read.
    estimate: Option<Estimate>,
    /// A reading that has arrived since then.
    heard: Option<Estimate>,
    /// What was last given to the disk.
    saved: Option<(Estimate, WallTime)>,
    /// Whether a leader has given a reading since then. The disk drops old records, so the estimate
    /// is then saved again with the next append.
    is_renewed: bool,
    /// When this replica last told the others as their leader, by the boot clock.
    told: Option<(Term, Time)>,
    /// The estimates that came with votes, and the term of each vote.
    votes: BTreeMap<NodeId, (Term, Estimate)>,
    /// The estimates that came with answers, as of the last reading of the machine's clocks, and those that
    /// have come since.
    offers: BTreeMap<NodeId, Estimate>,
    new_offers: BTreeMap<NodeId, Estimate>,
}

/// The estimate that a saved one gives when the wall clock shows `now`.
fn carry_on((estimate, then): (Estimate, WallTime), now: WallTime) -> Estimate {
    let delays_us = estimate.delays_us.saturating_add(now.0).saturating_sub(then.0);
    Estimate { delays_us, ..estimate }
}

impl Timekeeper {
    pub fn new(saved: Option<(Estimate, WallTime)>) -> Self {
        Self { saved, ..Self::default() }
    }

    /// The record to log, if the saved one would mislead a restart. `is_free` says that an append is
    /// being made anyway.
    pub fn take_record(&mut self, is_free: bool) -> Option<Record> {
        let (estimate, wall) = (self.estimate?, self.machine?.wall);
        let slack = timing::ESTIMATE_SLACK;
        let is_sound = self.saved.map(|saved| carry_on(saved, wall)).is_some_and(|saved| {
            let behind = estimate.delays_us.checked_sub(saved.delays_us);
            let is_close = behind.is_some_and(|it| u128::from(it) <= 2 * slack.as_micros());
            saved.term == estimate.term && (is_close || !rules::EstimatesFollowSteps.kept())
        });
        if is_sound && !(is_free && self.is_renewed) {
            return None;
        }
        (self.saved, self.is_renewed) = (Some((estimate, wall + slack)), false);
        Some(Record::Estimate(estimate, wall + slack))
    }

    /// Rebuilds the estimate from those of most of the `replicas`, if they are all from later terms.
    fn take_offers(&mut self, replicas: &BTreeSet<NodeId>) {
        self.offers.append(&mut self.new_offers);
        let mut offers = Vec::from_iter(replicas.iter().filter_map(|node| self.offers.get(node)));
        offers.sort_by_key(|it| Reverse(it.term));
        if let Some(majority @ [.., oldest]) = offers.get(..=replicas.len() / 2)
            && self.estimate.is_none_or(|own| own.term < oldest.term)
        {
            let delays_us = majority.iter().map(|it| it.delays_us).fold(u64::MAX, u64::min);
            self.estimate = Some(Estimate { term: oldest.term, delays_us });
        }
    }

    /// Notes that a snapshot has let the disk drop the old records.
    pub fn forget_record(&mut self) {
        self.saved = None;
    }
}

impl Replica {
    /// Takes a reading of the machine's clocks. Call it after a turn's input and before its poll.
    pub fn set_machine_time(&mut self, machine: MachineTime) {
        let keeper = &mut self.timekeeper;
        keeper.is_renewed |= keeper.heard.is_some();
        match keeper.machine.replace(machine) {
            None => keeper.estimate = keeper.saved.map(|saved| carry_on(saved, machine.wall)),
            Some(last) => {
                let passed_us = machine.boot.0.saturating_sub(last.boot.0);
                for it in keeper.estimate.iter_mut().chain(keeper.offers.values_mut()) {
                    it.delays_us = it.delays_us.saturating_add(passed_us);
                }
            }
        }
        keeper.estimate = keeper.heard.take().or(keeper.estimate);
        if !keeper.new_offers.is_empty() && rules::LostEstimatesAreRebuilt.kept() {
            keeper.take_offers(self.rejoin.nodes_asked());
        }
    }

    /// Passes on what this leader's clock for delays shows, unless it has done so lately.
    pub fn tell_time(&mut self, delays_us: u64) {
        let (term, keeper) = (self.term(), &mut self.timekeeper);
        let Some(MachineTime { boot, .. }) = keeper.machine else { return };
        if keeper.told.is_none_or(|(then, at)| then != term || at + timing::TIME_INTERVAL <= boot) {
            (keeper.told, keeper.is_renewed) = (Some((term, boot)), true);
            keeper.estimate = Some(Estimate { term, delays_us });
            self.tell_all(&Body::Time { delays_us });
        }
    }

    /// What the clock for delays would show if it had never stopped, by the least estimate of the
    /// replicas that elected this one. It is `None` if too few have an estimate.
    pub fn agreed_time(&self) -> Option<u64> {
        let (keeper, voters) = (&self.timekeeper, &self.configuration().voters);
        let estimate = |node: &NodeId| match keeper.votes.get(node) {
            _ if *node == self.me => keeper.estimate,
            vote => vote.filter(|vote| vote.0 == self.term()).map(|vote| vote.1),
        };
        let logged_in = self.speculative.state().time().term;
        let is_recent =
            |it: &Estimate| it.term >= logged_in || !rules::OldEstimatesAreIgnored.kept();
        let all = Vec::from_iter(voters.iter().filter_map(estimate).filter(is_recent));
        let readings = all.iter().map(|it| it.delays_us);
        match rules::LeastEstimateCounts.kept() {
            true => readings.min().filter(|_| all.len() > voters.len() / 2),
            false => readings.max(),
        }
    }

    pub(super) fn handle_time(&mut self, delays_us: u64) {
        self.timekeeper.heard = Some(Estimate { term: self.term(), delays_us });
    }

    pub(super) fn handle_estimate(&mut self, from: NodeId, estimate: Estimate) {
        let term = self.term();
        self.timekeeper.votes.retain(|_, vote| vote.0 == term);
        self.timekeeper.votes.insert(from, (term, estimate));
    }

    pub(super) fn offer_estimate(&mut self, asker: NodeId) {
        if let Some(estimate) = self.timekeeper.estimate {
            self.send(asker, Message::Estimate(estimate));
        }
    }

    pub(super) fn handle_offered_estimate(&mut self, from: NodeId, estimate: Estimate) {
        self.timekeeper.new_offers.insert(from, estimate);
    }

    pub(super) fn send_estimate(&mut self, candidate: NodeId) {
        if let Some(estimate) = self.timekeeper.estimate {
            self.tell(candidate, Body::Estimate(estimate));
        }
    }
}
