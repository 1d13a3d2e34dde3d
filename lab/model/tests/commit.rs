//! The checks that are small enough to run every time, and proof that they can fail.

use tessel_base::Rule;
use tessel_model::Fault::*;
use tessel_model::Workload::*;
use tessel_model::rules;
use tessel_model::{Budget, Check, Fault, Promise, Workload};

fn holds(workload: Workload, budget: Budget) {
    if let Err(counterexample) = Check::new(workload, budget, None).run(1) {
        panic!("{workload:?} within {budget:?}: {counterexample}");
    }
}

#[test]
fn one_host_survives_any_three_faults() {
    holds(OneHost, Budget::any(3));
}

#[test]
fn two_and_three_hosts_survive_any_fault() {
    holds(TwoHosts, Budget::any(1));
    holds(ThreeHosts, Budget::any(1));
}

#[test]
fn two_hosts_survive_a_failover_and_any_other_fault() {
    for other in [Loss, Timeout, Recovery, Crash, Move, Failover, Resignation] {
        holds(TwoHosts, Budget::of(&[Failover, other]));
    }
}

#[test]
fn rivals_survive_any_fault() {
    holds(Overtaken, Budget::any(1));
    holds(LostUpdate, Budget::any(1));
}

#[test]
fn write_skew_is_refused_across_a_crash_or_a_failover() {
    holds(WriteSkew, Budget::of(&[Crash]));
    holds(WriteSkew, Budget::of(&[Failover]));
}

#[test]
fn batches_survive_any_fault() {
    holds(OneHostBatch, Budget::any(1));
    holds(Batch, Budget::any(1));
}

#[test]
fn a_commit_with_a_decider_survives_a_failover_and_any_other_fault() {
    for other in [Loss, Timeout, Recovery, Crash, Move, Failover, Resignation, Sweep] {
        holds(Decided, Budget::of(&[Failover, other]));
    }
    holds(Decided, Budget::any(1));
    holds(DecidedOfThree, Budget::any(1));
    holds(DecidedSkew, Budget::any(1));
}

#[test]
fn a_take_that_another_host_stores_survives_a_failover_and_another_fault() {
    // With a move as well, the search takes too long for a test.
    for other in [Loss, Timeout, Recovery, Crash, Failover, Resignation, Sweep] {
        holds(Taken, Budget::of(&[Failover, other]));
    }
    holds(RivalTakes, Budget::any(1));
}

#[test]
fn claims_that_wait_for_their_items_survive_any_fault() {
    holds(Standing, Budget::any(1));
    holds(Awaited, Budget::any(1));
}

#[test]
fn guarded_claims_survive_any_fault() {
    holds(Guarded, Budget::any(1));
}

/// Each rule, with the smallest scenario that needs it and a promise that is broken without it.
const NEEDED: &[(Rule, Workload, &[Fault], Promise)] = &[
    (rules::ReadWaitsForIntents, TwoHosts, &[], Promise::ShownWhole),
    (rules::ConfirmWaitsForIntents, TwoHosts, &[], Promise::Fresh),
    (rules::DecisionRaisesClock, Overtaken, &[Failover], Promise::Serializable),
    (rules::ClockUnderBound, TwoHosts, &[Failover], Promise::ShownWhole),
    (rules::VoteWaitsForDisk, TwoHosts, &[Failover], Promise::Truthful),
    (rules::ConfirmUsesReadIndex, TwoHosts, &[Failover], Promise::Fresh),
    (rules::ReadsLeaveIntents, WriteSkew, &[], Promise::Serializable),
    (rules::FenceBeforeNo, TwoHosts, &[Move], Promise::Truthful),
    (rules::PrepareOnce, TwoHosts, &[Timeout], Promise::Atomic),
    (rules::DeposedSaysUnknown, TwoHosts, &[Failover, Resignation], Promise::Truthful),
    (rules::WatermarkRefuses, TwoHosts, &[Move, Sweep], Promise::Truthful),
    (rules::RememberForWorker, TwoHosts, &[Move], Promise::Truthful),
    (rules::RememberForHosts, TwoHosts, &[Recovery], Promise::Atomic),
    (rules::AbsenceUsesReadIndex, TwoHosts, &[Failover, Recovery], Promise::ShownWhole),
    (rules::DeciderIsAskedLast, Decided, &[], Promise::Atomic),
    (rules::DecidersShowOnlyDurable, Decided, &[Failover], Promise::ShownWhole),
    (rules::DecisionsCarryResults, Taken, &[Move], Promise::Delivered),
    (rules::FenceBeforeNo, Standing, &[Move], Promise::Truthful),
    (rules::GuardsAreLookedAt, Guarded, &[], Promise::Serializable),
    (rules::LooksCountAsUses, CrossedGuards, &[], Promise::Serializable),
    (rules::MembersAreFenced, OneHostBatch, &[Move], Promise::Truthful),
    (rules::MembersAwaitBatch, Batch, &[Move], Promise::Truthful),
    (rules::MembersOutliveBatch, OneHostBatch, &[Sweep, Timeout], Promise::Truthful),
];

#[test]
fn each_rule_is_needed() {
    for &(rule, workload, faults, promise) in NEEDED {
        let verdict = Check::new(workload, Budget::of(faults), Some(rule)).run(1);
        let Err(counterexample) = verdict else { panic!("{rule:?} was not missed") };
        assert!(counterexample.promises.contains(&promise), "without {rule:?}, {counterexample}");
    }
}

#[test]
fn with_every_rule_those_same_runs_are_safe() {
    for &(_, workload, faults, _) in NEEDED {
        holds(workload, Budget::of(faults));
    }
}
