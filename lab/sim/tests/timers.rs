//! Timers and leases under seeded faults.

use rayon::prelude::*;
use tessel_base::{Rule, Time};
use tessel_sim::check::jobs::{self, FIRST_JOB, FOR_EVER, JobEvent};
use tessel_sim::check::timers::{self, CommittedEvent, MAX_TRIES, Payload, TimerEvent};
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::history::History;
use tessel_sim::rules;
use tessel_sim::{Options, Probes, ms, run};
use tessel_wire::Timestamp;

const SEEDS: u64 = 1_000;

fn with_timers() -> Options {
    Options { timers: true, ..Options::default() }
}

#[test]
fn seeds_with_timers_and_leases_keep_every_promise() {
    let options = |seed| Options {
        reshapes: seed % 4 == 1,
        random_scheduler: seed % 4 == 2,
        ..with_timers()
    };
    let reports: Vec<_> = (0..SEEDS).into_par_iter().map(|seed| run(seed, options(seed))).collect();
    let mut probes = Probes::default();
    let mut failures = Vec::new();
    for (seed, report) in reports.into_iter().enumerate() {
        failures.extend(report.verdict.err().map(|violation| format!("seed {seed}: {violation}")));
        probes.merge(report.probes);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for path in [
        "timer: cancelled",
        "timer: fired",
        "lease: finished",
        "lease: lost",
        "lease: dead letter",
        "job: left out as a duplicate",
        "job: put off",
        "job: failed",
        "job: cancelled",
        "job: revived",
    ] {
        assert!(probes.0.contains_key(path), "no seed reached {path:?}");
    }
}

/// Some seed must break a promise in a way that `evidence` describes, and only without the rule.
fn seeds_need(rule: Rule, evidence: &str) {
    let options = Options { broken: Some(rule), ..with_timers() };
    let fails =
        |&seed: &u64| run(seed, options).verdict.is_err_and(|it| it.evidence.contains(evidence));
    let seed = (0..SEEDS).into_par_iter().find_any(fails).expect("no seed noticed");
    run(seed, with_timers()).verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
}

const LOST: &str = "armed 1 times and ended 0";
const DOUBLED: &str = "armed 1 times and ended 2";

#[test]
fn delays_start_at_commit() {
    seeds_need(rules::DelaysStartAtCommit, "fired early");
}

#[test]
fn spans_ignore_wall_clock() {
    seeds_need(rules::SpansIgnoreWallClock, "fired early");
}

#[test]
fn firing_waits_for_intents() {
    seeds_need(rules::FiringWaitsForIntents, DOUBLED);
}

#[test]
fn counts_expire_with_records() {
    seeds_need(rules::CountsExpireWithRecords, "a record and its count had parted");
}

#[test]
fn timers_are_inherited() {
    seeds_need(rules::TimersAreInherited, LOST);
}

#[test]
fn armed_timers_are_roots() {
    seeds_need(rules::ArmedTimersAreRoots, LOST);
}

#[test]
fn finish_needs_lease() {
    seeds_need(rules::FinishNeedsLease, DOUBLED);
}

#[test]
fn last_try_is_dead_lettered() {
    seeds_need(rules::LastTryIsDeadLettered, "one try too many");
}

/// Each timer event takes a millisecond, from the time in milliseconds that comes with it.
fn judge(timer_events: &[(u64, TimerEvent)]) -> Verdict {
    let fact = |&(at, timer_event): &(u64, TimerEvent)| {
        let began = Time(0) + ms(at);
        CommittedEvent {
            timer_event,
            worker: 0,
            call: at as usize,
            commit: None,
            timestamp: Timestamp(at),
            began,
            known: began + ms(1),
        }
    };
    timers::check(&History::default(), &timer_events.iter().map(fact).collect::<Vec<_>>())
}

#[test]
fn the_checker_notices_what_no_rule_breaks() {
    let broken = |timer_events: &[(u64, TimerEvent)]| {
        judge(timer_events).err().map(|violation| violation.promise)
    };
    let payload = Payload { number: 1, tries: 1 };
    let (put, claim) = (
        (0, TimerEvent::Submitted(1)),
        (1, TimerEvent::Armed { payload, delay: ms(100), may_wait: false }),
    );
    assert_eq!(broken(&[put, claim, (1100, TimerEvent::Cancelled(payload))]), None);
    assert_eq!(
        broken(&[put, claim, (1110, TimerEvent::Cancelled(payload))]),
        Some(Promise::Woken),
        "late"
    );
    let lost_early =
        [put, claim, (50, TimerEvent::Lost(payload)), (60, TimerEvent::Cancelled(payload))];
    assert_eq!(broken(&lost_early), Some(Promise::Woken));
    assert_eq!(broken(&[put]), Some(Promise::Saved), "never claimed");
    assert_eq!(
        broken(&[claim, (2, TimerEvent::Cancelled(payload))]),
        Some(Promise::Saved),
        "never put"
    );
    const { assert!(MAX_TRIES > 1) };
    assert_eq!(
        broken(&[put, claim, (200, TimerEvent::DeadLetter(1))]),
        Some(Promise::Saved),
        "tries were left"
    );
}

/// One transaction claims the job that it submits, so the other may find the queues empty. The history
/// lists a deferred claim after all other events.
#[test]
fn the_model_of_work_queues_replays_commits_whole_though_they_share_a_timestamp() {
    let event = |(call, event)| CommittedEvent {
        timer_event: TimerEvent::Job(event),
        worker: 0,
        call,
        commit: None,
        timestamp: Timestamp(5),
        began: Time(0),
        known: Time(1),
    };
    let (job, (name, group, priority, delay)) = (FIRST_JOB, Default::default());
    let events = [
        (0, JobEvent::Submitted { job, name, group, priority, delay, is_new: true }),
        (1, JobEvent::NothingToClaim),
        (0, JobEvent::Claimed { job, tries: 1, lease: 1, length: FOR_EVER }),
    ];
    let events = events.map(event);
    jobs::check(&events).unwrap();
    assert!(jobs::check(&events[..2]).is_err(), "without the claim, the two do not commute");
}

#[test]
fn a_job_that_is_placed_ahead_of_an_earlier_one_is_noticed() {
    let submit = |(call, timestamp, began): (usize, u64, u64)| {
        let (job, (name, group, priority, delay)) =
            (FIRST_JOB + 2 * call as u64, Default::default());
        CommittedEvent {
            timer_event: TimerEvent::Job(JobEvent::Submitted {
                job,
                name,
                group,
                priority,
                delay,
                is_new: true,
            }),
            worker: 0,
            call,
            commit: None,
            timestamp: Timestamp(timestamp),
            began: Time(began),
            known: Time(began + 10),
        }
    };
    let check = |second| jobs::check_places(&Default::default(), &[(0, 5, 0), second].map(submit));
    assert!(check((1, 6, 20)).is_ok() && check((1, 4, 5)).is_ok());
    assert!(check((1, 4, 20)).is_err());
}
