//! Measures how the loss of a node affected the calls around that time.
//!
//! A node that is killed from outside is noticed only later, so the calls of the last few seconds
//! are always kept. The node is assumed to have died when its host's longest gap between commits
//! began.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::smallvec;

use super::latency::Latency;
use super::ledger::Wait;
use crate::clock::{Micros, SECOND};
use crate::record::{Call, HostIndex, Hosts, Operation, Outcome};

/// How long it may take to notice a loss.
const KEPT_BEFORE: Micros = 8 * SECOND;
const KEPT_AFTER: Micros = 20 * SECOND;

/// Only the first loss of a round is measured.
#[derive(Default)]
pub struct Outage {
    loss: Option<Loss>,
    traces: VecDeque<Trace>,
}

#[derive(Clone, Copy)]
struct Loss {
    /// The host that the node was the home of.
    host: HostIndex,
    noticed: Micros,
    /// Whether the time of death is known exactly.
    is_exact: bool,
}

struct Trace {
    due: Micros,
    sent: Micros,
    ended: Micros,
    hosts: Hosts,
    /// The host of the node that the call went through.
    via: HostIndex,
}

pub struct Failover {
    pub host: HostIndex,
    /// The time from the loss until the first success of a commit that was sent to the host after
    /// it.
    pub took: Micros,
    /// The latency of the calls that were due in that time, and used neither the host nor its node.
    pub bystanders: Latency,
}

impl Outage {
    pub fn killed(&mut self, host: HostIndex, at: Micros) {
        self.loss = Some(Loss { host, noticed: at, is_exact: true });
    }

    pub fn lost(&mut self, host: HostIndex, noticed: Micros) {
        self.loss.get_or_insert(Loss { host, noticed, is_exact: false });
    }

    pub fn enter(&mut self, call: &Call, via: HostIndex) {
        let timing = call.timing;
        // Only a write is sure to reach the host after its body has ended. A read may have been
        // confirmed along with its answer, and a call that fell short may not use every host.
        let wrote = call.outcome == Outcome::Done && !matches!(call.operation, Operation::Look(_));
        let sent = if wrote { timing.sent } else { Micros::MIN };
        let hosts = call.operation.hosts();
        self.keep(Trace { due: timing.due, sent, ended: timing.ended, hosts, via });
    }

    /// `via` is the submitter's host, since the claimer is attached to the job's host.
    pub fn enter_wait(&mut self, wait: Wait, via: HostIndex) {
        let Wait { from, until, host, .. } = wait;
        self.keep(Trace { due: from, sent: from, ended: until, hosts: smallvec![host], via });
    }

    fn keep(&mut self, trace: Trace) {
        match self.loss {
            Some(loss) if trace.due > loss.noticed + KEPT_AFTER => return,
            Some(_) => {}
            None => {
                let is_old = |old: &mut Trace| old.ended < trace.ended - KEPT_BEFORE;
                while self.traces.pop_front_if(is_old).is_some() {}
            }
        }
        self.traces.push_back(trace);
    }

    /// The failover figures, if a node was lost during `window`.
    pub fn failover(&self, window: &Range<Micros>) -> Option<Failover> {
        let loss = self.loss?;
        let on_host = || self.traces.iter().filter(|trace| trace.hosts.contains(&loss.host));
        let given_up = window.end.min(loss.noticed + KEPT_AFTER);
        let died = match loss.is_exact {
            true => loss.noticed,
            false => {
                let ends = on_host().map(|trace| trace.ended).chain([given_up]);
                longest_silence(ends.collect(), loss.noticed)?
            }
        };
        let back = on_host().filter(|trace| trace.sent > died).map(|trace| trace.ended).min();
        let outage = died..back.unwrap_or(given_up);
        let bystanders = (self.traces.iter())
            .filter(|trace| trace.via != loss.host && !trace.hosts.contains(&loss.host))
            .filter(|trace| outage.contains(&trace.due))
            .map(|trace| trace.ended - trace.due)
            .collect();
        let failover = Failover { host: loss.host, took: outage.end - died, bystanders };
        window.contains(&died).then_some(failover)
    }
}

/// When the longest gap between `moments` began, of those that began by `latest`.
fn longest_silence(mut moments: Vec<Micros>, latest: Micros) -> Option<Micros> {
    moments.sort_unstable();
    let gaps = moments.array_windows().filter(|[from, _]| *from <= latest);
    gaps.max_by_key(|[from, until]| until - from).map(|[from, _]| *from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;

    /// Host 0 is silent from 1,000 ms to 1,500 ms. Host 1's calls take 2 ms, but 1 s through node 0.
    fn calls() -> Outage {
        let mut outage = Outage::default();
        for moment in (0..3_000).step_by(10).map(|ms| ms * MILLISECOND) {
            if !(1_001..1_500).contains(&(moment / MILLISECOND)) {
                outage.enter(&Call::at(moment, 0, Operation::Increment), 1);
            }
            for (via, took) in [(1, 2 * MILLISECOND), (0, SECOND)] {
                let mut call = Call::at(moment, 0, Operation::Look(1));
                call.timing.ended += took;
                outage.enter(&call, via);
            }
        }
        outage
    }

    #[test]
    fn a_kill_is_timed_until_the_host_commits_again() {
        let mut outage = calls();
        assert!(outage.failover(&(0..3 * SECOND)).is_none());
        outage.killed(0, 1_005 * MILLISECOND);
        let failover = outage.failover(&(0..3 * SECOND)).unwrap();
        assert_eq!(failover.took, 495 * MILLISECOND);
        assert_eq!(failover.bystanders.quantile_ms(0.99), 2.0);
    }

    #[test]
    fn a_read_that_was_answered_just_before_the_kill_does_not_end_the_outage() {
        let mut outage = calls();
        outage.killed(0, 1_005 * MILLISECOND);
        outage.enter(&Call::at(1_006 * MILLISECOND, 0, Operation::Look(0)), 1);
        assert_eq!(outage.failover(&(0..3 * SECOND)).unwrap().took, 495 * MILLISECOND);
    }

    #[test]
    fn a_loss_that_is_noticed_late_is_found_by_its_silence() {
        let mut outage = calls();
        outage.lost(0, 2_800 * MILLISECOND);
        assert_eq!(outage.failover(&(0..3 * SECOND)).unwrap().took, 500 * MILLISECOND);
    }
}
