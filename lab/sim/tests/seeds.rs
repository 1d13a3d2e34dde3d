//! Seeded runs.

use std::io::{Write, stderr};

use rayon::prelude::*;
use tessel_sim::{Options, Probes, run};

/// For each test. Some planted bugs took 10,000 seeds to show.
const SEEDS: u64 = 5_000;

/// If a change to the simulator or the protocols makes one of these unreachable, the seeds that
/// pass no longer show what they used to.
const RARE_PATHS: &[&str] = &[
    "attempt: after a conflict",
    "attempt: woken",
    "batched pop: committed",
    "batched pop: refused",
    "call: in doubt, and applied",
    "call: in doubt, and not applied",
    "call: overflowed",
    "commit shown by a leader, then dropped",
    "speculative value shown, then dropped",
    "link broken",
    "node came back with an old, empty or damaged disk",
    "node crashed, losing writes",
    "reclaim: a worker proven dead",
    "reclaim: an outcome dropped",
    "reclaim: deleted",
    "reclaim: went dormant",
    "reclaim: woke",
    "batch member across hosts: committed amid faults",
    "batch member across hosts: refused",
    "sent: a decider's part",
    "sent: absent",
    "sent: deposed, unknown",
    "sent: new leader",
    "sent: not enrolled",
    "snapshot saved",
    "worker forked",
    "worker hung up on a stalled node",
];

#[test]
fn seeds_keep_every_promise_and_reach_the_rare_paths() {
    check_seeds(Options::default(), RARE_PATHS);
}

#[test]
fn so_do_they_while_nodes_come_and_go() {
    let paths =
        ["node joined", "node removed", "node retired", "replica discarded", "sent: configuration"];
    check_seeds(Options { reshapes: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_while_hosts_are_made_and_moved() {
    let grows = Options { grows: true, ..Options::default() };
    check_many_seeds(SEEDS / 2, grows, &["host made", "host taken over", "node removed"]);
}

#[test]
fn so_do_they_there_with_every_kind_of_call() {
    let grows = Options { grows: true, ..Options::default() };
    let with_all = Options { deferred: true, kinds: true, snapshots: true, ..grows };
    check_many_seeds(SEEDS / 2, with_all, &["deferred: run by a host", "snapshot: taken"]);
}

#[test]
fn so_do_jobs_timers_copies_and_the_feed_while_an_upgrade_is_finalised() {
    let (upgrades, timers, kinds, feed) = (true, true, true, true);
    let options = Options { upgrades, timers, kinds, feed, ..Options::default() };
    let paths = ["upgrade finalised", "job: claimed", "an override lost the end of a log"];
    check_many_seeds(SEEDS / 20, options, &paths);
}

#[test]
fn so_do_they_while_an_upgrade_is_finalised() {
    let options = Options { upgrades: true, deferred: true, reshapes: true, ..Options::default() };
    check_many_seeds(SEEDS / 5, options, &["upgrade finalised", "deferred: run by a host"]);
}

#[test]
fn so_do_they_while_the_nodes_are_split() {
    let paths = ["a split was the only fault", "worker left a node that is cut off"];
    check_many_seeds(SEEDS / 5, Options { splits: true, ..Options::default() }, &paths);
}

#[test]
fn safety_does_not_depend_on_the_scheduler() {
    let paths = [
        "scheduler: ignored locks",
        "scheduler: forgot a lock",
        "scheduler: made a request wait",
        "scheduler: held a vote",
        "scheduler: refused",
        "scheduler: chose any item",
        "attempt: woken",
        "batch member across hosts: committed amid faults",
    ];
    check_seeds(Options { random_scheduler: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_in_a_cluster_restored_from_a_backup_taken_amid_faults() {
    let paths = [
        "backup: given up",
        "backup: taken amid faults",
        "backup: settled an undecided commit",
        "digests compared",
        "restore: an old folder came back",
    ];
    check_seeds(Options { restores: true, ..Options::default() }, &paths);
}

#[test]
fn collections_that_are_spread_anew_lose_nothing() {
    check_seeds(
        Options { spreads: true, ..Options::default() },
        &["spread: an array", "spread: records", "spread: failed", "spread: stopped halfway"],
    );
}

#[test]
fn forwards_are_found_whatever_the_schedulers_do() {
    check_seeds(
        Options { spreads: true, random_scheduler: true, ..Options::default() },
        &["spread: an array"],
    );
}

#[test]
fn trees_agree_with_a_sorted_set() {
    check_seeds(
        Options { trees: true, ..Options::default() },
        &["tree: woken", "tree: parked to the end"],
    );
}

#[test]
fn so_do_they_beside_snapshots_and_slow_readers() {
    let paths = ["snapshot: taken", "snapshot: lost", "attempt: on a cut", "reclaim: went dormant"];
    check_seeds(Options { snapshots: true, ..Options::default() }, &paths);
}

#[test]
fn so_does_the_feed_while_hosts_fail_join_and_move() {
    let (feed, paths) =
        (Options { feed: true, ..Options::default() }, ["feed: a replay gave a later backup"]);
    check_many_seeds(SEEDS / 3, Options { reshapes: true, ..feed }, &paths);
}

#[test]
fn so_does_the_feed_of_every_kind_of_variable() {
    check_many_seeds(
        SEEDS / 5,
        Options { deferred: true, timers: true, kinds: true, feed: true, ..Options::default() },
        &["feed: a replay gave a later backup"],
    );
}

#[test]
fn so_do_they_when_workers_have_sponsors() {
    let paths = ["reclaim: sponsors listed", "reclaim: sponsors unlisted", "reclaim: went dormant"];
    check_seeds(Options { sponsors: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_disks_and_memories_fill() {
    let paths = ["call: refused for want of room", "snapshot did not fit"];
    check_seeds(Options { full: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_most_faults_are_clean_stops() {
    check_seeds(Options { stops: true, ..Options::default() }, &[]);
}

#[test]
fn so_do_they_when_two_processes_run_as_one_node() {
    let paths = [
        "node replaced while it lived",
        "superseded process exited",
        "replaced folder booted",
        "override refused beside a live original",
        "override given once the original was stopped",
    ];
    // Only about half of the twins pass for restarts, and those need as many seeds as any other fault.
    check_many_seeds(2 * SEEDS, Options { twins: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_nodes_also_come_and_go_and_are_slow_to_save_their_maps() {
    let paths = ["node joined", "superseded process exited"];
    check_seeds(Options { twins: true, reshapes: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_machines_with_several_nodes_are_lost() {
    for reshapes in [false, true] {
        check_seeds(
            Options { machines: true, reshapes, ..Options::default() },
            &["machine destroyed"],
        );
    }
}

#[test]
fn so_do_they_when_two_processes_run_as_one_node_on_such_machines() {
    let paths = ["machine destroyed", "replaced folder booted"];
    check_seeds(Options { machines: true, twins: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_a_member_is_logged_out_and_the_other_two_fail() {
    let paths = ["member logged out", "word given to a pair", "replaced folder booted"];
    check_seeds(Options { pairs: true, twins: true, ..Options::default() }, &paths);
}

/// Each of these seeds is about five times as long as the others.
#[test]
fn so_do_they_with_five_replicas() {
    let paths = ["replica discarded", "node replaced while it lived"];
    check_many_seeds(SEEDS / 5, Options { five: true, twins: true, ..Options::default() }, &paths);
}

#[test]
fn so_do_they_when_single_links_break() {
    check_seeds(Options { links: true, ..Options::default() }, &["commit relayed"]);
}

#[test]
fn so_do_they_when_gateways_hand_back_what_waits_for_an_outage() {
    let paths = [
        "handed back: an unsent commit",
        "handed back: a commit that goes on",
        "handed back: a request for an outcome",
    ];
    check_seeds(Options { hand_backs: true, ..Options::default() }, &paths);
}

#[test]
fn seeds_with_guessed_reads_keep_every_promise() {
    check_seeds(Options { guesses: true, ..Options::default() }, &["attempt: woken"]);
}

#[test]
fn seeds_with_copied_variables_and_counter_fields_keep_every_promise() {
    check_seeds(Options { kinds: true, ..Options::default() }, &["attempt: woken"]);
}

#[test]
fn seeds_with_deferred_operations_keep_every_promise() {
    let deferred = Options { deferred: true, ..Options::default() };
    check_seeds(deferred, &["deferred: run by a host", "deferred: run by a decider"]);
    check_many_seeds(
        SEEDS / 5,
        Options { timers: true, ..deferred },
        &["lease: granted by a host"],
    );
    for options in [
        Options { restores: true, ..deferred },
        Options { sponsors: true, ..deferred },
        Options { guesses: true, ..deferred },
    ] {
        check_many_seeds(SEEDS / 5, options, &[]);
    }
}

#[test]
fn so_do_those_with_copied_variables_and_counter_fields() {
    check_many_seeds(SEEDS / 5, Options { deferred: true, kinds: true, ..Options::default() }, &[]);
}

#[test]
fn so_do_those_beside_snapshots() {
    check_many_seeds(
        SEEDS / 5,
        Options { deferred: true, snapshots: true, ..Options::default() },
        &[],
    );
}

#[test]
fn so_do_those_that_are_handed_back() {
    check_many_seeds(
        SEEDS / 5,
        Options { deferred: true, hand_backs: true, ..Options::default() },
        &[],
    );
}

/// The gateways of the restored cluster keep as few stuck requests as those of the first. In this seed
/// one of them fails a call at once, just after its clock has leapt.
#[test]
fn so_does_a_seed_whose_gateways_hand_back_after_a_restore() {
    let options = Options { restores: true, hand_backs: true, stops: true, ..Options::default() };
    run(7_700_193, options).verdict.unwrap();
}

fn check_seeds(options: Options, rare_paths: &[&str]) {
    check_many_seeds(SEEDS, options, rare_paths);
}

fn check_many_seeds(count: u64, options: Options, rare_paths: &[&str]) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let run_and_tell = |seed| {
        let report = run(seed, options);
        // The tests share the cores, so none ends for many minutes. The harness does not capture this.
        if let Err(violation) = &report.verdict {
            _ = writeln!(stderr(), "{test}: seed {seed} has broken {:?}", violation.promise);
        }
        report
    };
    let reports: Vec<_> = (0..count).into_par_iter().map(run_and_tell).collect();
    let (mut probes, mut failures) = (Probes::default(), Vec::new());
    for (seed, report) in reports.into_iter().enumerate() {
        failures.extend(report.verdict.err().map(|violation| format!("seed {seed}: {violation}")));
        probes.merge(report.probes);
    }
    for path in rare_paths {
        assert!(probes.0.contains_key(path), "no seed reached {path:?}");
    }
    // An expected failure names this count and its seed, so any further failure still shows.
    let first = failures[..failures.len().min(10)].join("\n");
    assert!(failures.is_empty(), "failures: {}\n{first}", failures.len());
}

#[test]
fn runs_of_hours_keep_every_promise() {
    (0..4).into_par_iter().for_each(|seed| {
        let report = run(seed, Options { hours: true, ..Options::default() });
        report.verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn runs_with_the_largest_transactions_keep_every_promise() {
    (0..24).into_par_iter().for_each(|seed| {
        let report = run(seed, Options { large: true, ..Options::default() });
        report.verdict.unwrap_or_else(|it| panic!("seed {seed}: {:.2000}", it.to_string()));
    });
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| run(seed, Options { trace: true, ..Options::default() }).trace;
    (0..20).into_par_iter().for_each(|seed| {
        let again = std::thread::spawn(move || trace(seed)).join().unwrap();
        assert!(trace(seed) == again, "seed {seed} ran differently on another thread");
    });
    assert!(trace(0) != trace(1));
}
