//! Runs every benchmark at a tiny size. Each must pass its own checks, however slowly.

mod built;
mod verdict;

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tessel_launch::{Claim, Plan};

const TINY: &str = "--workers 6 --warm-up 0 --json";
const EVERY_RESULT: &str =
    "seed tps p50_ms p99_ms p999_ms max_ms attempts_per_commit node_cpu_us_per_commit";
const DISPATCH: &str = "late_wakes jobs_per_s claim_p99_ms worst_kind_p99_ms \
                        node_rss_bytes_per_bin worker_cpu_us_per_commit packets_per_commit";
const FAILOVER: &str = "failover_ms bystander_p99_ms";

fn start(command: &mut Command, flags: &str) -> Child {
    command.args(flags.split(' ').chain(TINY.split(' ')));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn bench(dir: &Path, flags: &str) -> Child {
    start(Command::new(built::tessel()).arg("bench"), &format!("{flags} --dir {}", dir.display()))
}

/// Waits for a run to pass its checks, and to report `figures` as well as the usual ones.
fn passes(run: Child, figures: &str) -> Value {
    let result = verdict::of_benchmark(&run.wait_with_output().unwrap());
    for figure in EVERY_RESULT.split(' ').chain(figures.split_whitespace()) {
        assert!(result[figure].is_number(), "no {figure} in {result}");
    }
    result
}

/// Runs on a cluster of its own, which must leave nothing behind.
fn passes_alone(flags: &str, figures: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let result = passes(bench(dir.path(), flags), figures);
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    result
}

/// Waits for the first measured second. The caller must keep the reader, so that the run can go on
/// writing to it.
fn under_way(run: &mut Child) -> BufReader<ChildStderr> {
    let mut progress = BufReader::new(run.stderr.take().unwrap());
    assert!(progress.by_ref().lines().any(|line| line.unwrap().contains("a second")));
    progress
}

#[test]
fn churn() {
    let dir = tempfile::tempdir().unwrap();
    let flags = format!("churn --seconds 8 --hold 2 --rate 600 --dir {}", dir.path().display());
    let run =
        start(Command::new(built::tessel()).arg("bench").env("TESSEL_RECLAIM_EVERY", "1"), &flags);
    let result = passes(run, "refs_per_minute freed_in_use leaked reclaim_max_s");
    assert!(
        result["refs_per_minute"].as_u64() > Some(0) && result["holders_killed"] != 0,
        "{result}"
    );
}

#[test]
fn churn_beside_dispatch() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "churn --seconds 2 --hold 1 --rate 600 --beside-dispatch 6 --bins 5000";
    let flags = format!("{flags} --dispatch-rate 300 --faults none --dir {}", dir.path().display());
    let run =
        start(Command::new(built::tessel()).arg("bench").env("TESSEL_RECLAIM_EVERY", "1"), &flags);
    passes(run, "leaked dispatch_p99_alone_ms dispatch_p99_ms dispatch_p99_ratio stolen_percent");
}

#[test]
fn heap() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "heap --variables 20000 --seconds 2 --restart-every 3 --dir";
    let flags = format!("{flags} {}", dir.path().display());
    let run =
        start(Command::new(built::tessel()).arg("bench").env("TESSEL_RECLAIM_EVERY", "1"), &flags);
    assert_ne!(passes(run, "bytes_per_variable idle_cores reclaim_max_s")["restarts"], 0);
}

#[test]
fn dispatch() {
    for flags in ["--skew host", "--plain --skew global", "--rate 300 --workers-per-process 4"] {
        passes_alone(&format!("dispatch --bins 5000 --seconds 2 {flags}"), DISPATCH);
    }
}

#[test]
fn dispatch_in_order() {
    passes_alone("dispatch --bins 5000 --seconds 2 --ordered", "max_attempts_but_wakes");
}

#[test]
fn dispatch_with_leases_and_workers_that_are_killed() {
    for flags in ["--leases", "--leases --rate 600"] {
        let flags = format!("dispatch --bins 5000 --seconds 4 --deaths 1000 {flags}");
        let result = passes_alone(&flags, "redelivered workers_killed");
        assert!(result["workers_killed"].as_u64() > Some(0), "{result}");
        assert!(result["redelivered"].as_u64() >= result["workers_killed"].as_u64(), "{result}");
    }
}

#[test]
fn dispatch_with_a_rush_queue() {
    for flags in ["--rush", "--rush --plain"] {
        let flags = format!("dispatch --bins 5000 --seconds 2 {flags}");
        let result = passes_alone(&flags, "rush_p99_ms");
        checked(&result, &[RUSH_FIRST]);
        assert!(result["jobs_with_timestamps"].as_u64() > Some(0), "{result}");
    }
}

const RUSH_FIRST: &str = "while a rush job waited";
const FRESH_SETTING: &str = "a setting that was out of date";
const REAL_CHECKS: [&str; 4] =
    [RUSH_FIRST, FRESH_SETTING, "in the order that they came", "order was open until its pick"];

/// Asserts that the run made checks whose claims include these words.
fn checked(result: &Value, claims: &[&str]) {
    for claim in claims {
        assert!(result["checks"].to_string().contains(claim), "no check of {claim:?} in {result}");
    }
}

#[test]
fn the_classic_bodies_can_be_asked_for() {
    for flags in ["dispatch --bins 5000", "hot --kind queue"] {
        let result = passes_alone(&format!("{flags} --classic --seconds 1"), "");
        assert_eq!(result["bodies"], "classic");
        assert!(result["worker_cpu_us_per_commit"].as_f64() > Some(0.0), "{result}");
    }
}

#[test]
fn dispatch_with_a_setting() {
    for flags in ["var", "copied --rate 300", "copied --leases --deaths 0 --rush"] {
        let flags = format!("dispatch --bins 5000 --seconds 2 --setting {flags}");
        checked(&passes_alone(&flags, "setting_write_max_ms"), &[FRESH_SETTING]);
    }
}

#[test]
fn dispatch_with_records() {
    let result = passes_alone("dispatch --bins 5000 --seconds 2 --records", DISPATCH);
    assert_eq!(result["variables"], "records");
}

#[test]
fn dispatch_with_several_hosts_on_each_node() {
    let result = passes_alone("dispatch --bins 5000 --seconds 2 --nodes 3 --hosts 6", DISPATCH);
    assert_eq!([&result["nodes"], &result["hosts"]], [3, 6]);
}

#[test]
fn dispatch_with_a_feed() {
    passes_alone("dispatch --bins 5000 --seconds 2 --feed", "feed_lag_p99_ms feed_transactions");
}

#[test]
fn dispatch_with_a_stock_take() {
    passes_alone("dispatch --bins 5000 --seconds 2 --stock-take", "stock_take_s stock_takes");
}

#[test]
fn real_dispatch_across_a_kill() {
    let flags = "dispatch --bins 5000 --seconds 4 --real --no-leases --kill-at 1.5";
    let result = passes_alone(flags, "setting_write_max_ms rush_p99_ms failover_ms");
    checked(&result, &REAL_CHECKS);
    assert!(result["variables"] == "records" && result["setting"] == "copied", "{result}");
}

#[test]
fn variants_that_cannot_be_combined_are_refused_by_name() {
    for pair in ["--no-leases --leases", "--real --plain", "--records --ask-first"] {
        let run = start(Command::new(built::tessel()).args(["bench", "dispatch"]), pair);
        let output = run.wait_with_output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains("cannot be used with"), "{error}");
        assert!(pair.split(' ').all(|flag| error.contains(flag)), "{error}");
    }
}

#[test]
fn dispatch_with_workers_that_are_not_forked_from_one() {
    let flags = "dispatch --bins 5000 --rate 300 --seconds 1 --unrelated";
    assert_eq!(passes_alone(flags, DISPATCH)["forked"], false);
}

#[test]
fn a_crowd_is_pinned_if_there_are_cores_enough() {
    let cores = std::thread::available_parallelism().unwrap().get();
    let flags =
        "bench dispatch --pinned --nodes 2 --bins 5000 --rate 300 --seconds 1 --warm-up 0 --json";
    let mut run = Command::new(built::tessel());
    run.args(flags.split(' ')).args(["--workers", &(17 * cores).to_string()]);
    assert_eq!(verdict::of_benchmark(&run.output().unwrap())["pinned"], cores >= 8);
}

#[test]
fn dispatch_across_a_kill_and_a_restart() {
    let flags = "dispatch --bins 5000 --rate 300 --seconds 4 --kill-at 1 --restart-at 2.5";
    assert!(passes_alone(flags, FAILOVER)["lead_changes"].as_u64() > Some(0));
}

#[test]
fn real_dispatch_across_a_kill_on_nodes_that_lend_their_replicas() {
    let dir = tempfile::tempdir().unwrap();
    let flags =
        "dispatch --bins 5000 --seconds 4 --nodes 3 --hosts 6 --real --no-leases --kill-at 2";
    let mut command = Command::new(built::tessel());
    command.arg("bench").env("TESSEL_LENDING", "always");
    let mut run = start(&mut command, &format!("{flags} --dir {}", dir.path().display()));
    let _progress = under_way(&mut run);
    let entries =
        |folder: &Path| folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let has = |file: PathBuf, text: &str| {
        String::from_utf8_lossy(&std::fs::read(file).unwrap_or_default()).contains(text)
    };
    let ours = entries(Path::new("/proc"))
        .filter(|process| has(process.join("cmdline"), dir.path().to_str().unwrap()));
    let mut threads = ours.flat_map(|process| entries(&process.join("task")));
    assert!(threads.any(|thread| has(thread.join("comm"), "tessel-replicas")));
    checked(&passes(run, FAILOVER), &REAL_CHECKS);
}

#[test]
fn dispatch_across_the_loss_of_a_zone_and_a_restart_of_every_node() {
    let flags =
        "dispatch --bins 5000 --rate 300 --seconds 6 --zones 3 --kill-at 0.5 --restart-all-at 2";
    passes_alone(flags, "downtime_ms workers_start_ms");
}

const BURST: &str = "--bins 5000 --rate 100 --seconds 4 --burst 4,1,2 --bystanders 2";
const UNDER_BURST: &str =
    "p99_before_burst_ms light_p99_ms packets_per_commit lead_changes drained_after_s";

/// About 400 calls fall due in the burst's second and 100 in each other, however late they end.
fn had_a_burst(result: &Value) {
    assert!(result["jobs"].as_u64() > Some(100), "{result}");
    assert!(result["light_calls"].as_u64() > Some(40), "{result}");
    assert!(result["packets_per_commit"].as_f64() > Some(0.0), "{result}");
    assert!(result.get("recovered_after_s").is_some(), "{result}");
}

#[test]
fn dispatch_with_a_burst_and_bystanders() {
    had_a_burst(&passes_alone(&format!("dispatch {BURST} --seed 1"), UNDER_BURST));
}

#[test]
fn dispatch_with_a_flood_from_one_worker() {
    let flags = "dispatch --bins 500000 --rate 30 --seconds 2 --flood 2000 --bystanders 1";
    let result = passes_alone(flags, "light_p99_ms");
    assert!(result["calls_waiting"][1].as_u64() > Some(500), "{result}");
}

#[test]
fn transfer() {
    for flags in ["--nodes 1", "--counters --skew none"] {
        passes_alone(&format!("transfer --bins 5000 --seconds 2 {flags}"), "");
    }
}

#[test]
fn real_dispatch_with_leases() {
    let figures = "setting_write_max_ms rush_p99_ms redelivered jobs_out_of_order";
    for flags in ["--seconds 2", "--seconds 4 --kill-at 1.5"] {
        let result = passes_alone(&format!("dispatch --bins 5000 --real {flags}"), figures);
        checked(&result, &REAL_CHECKS);
        checked(&result, &["than it has room for"]);
    }
}

#[test]
fn jobs() {
    for flags in ["--groups 5 --limit 2", "--groups 0 --rate 200 --drain"] {
        passes_alone(
            &format!("jobs --seconds 2 --backlog 5000 {flags}"),
            "jobs_per_s loaded_per_s",
        );
    }
}

#[test]
fn hot() {
    for kind in ["var", "queue", "bag --rate 200", "counter"] {
        passes_alone(&format!("hot --seconds 2 --kind {kind}"), "starved_workers max_attempts");
    }
}

#[test]
fn hot_with_a_hand_on_the_takers_own_host() {
    for kind in ["queue", "bag --rate 200"] {
        passes_alone(&format!("hot --seconds 2 --remote-hand --kind {kind}"), "takes_per_s");
    }
}

#[test]
fn long() {
    let figures = "long_max_attempts long_max_ms short_tps_ratio";
    let result = passes_alone("long --bins 5000 --seconds 2 --rate 200", figures);
    assert_eq!(result["long_commits"], 2);
}

#[test]
fn storm() {
    let figures = "last_rerun_ms failover_last_rerun_ms missed_wakeups spurious_wakeups \
                   host_messages_per_change bystander_p99_ratio";
    passes_alone("storm --seconds 1", figures);
}

#[test]
fn storm_with_commits() {
    passes_alone("storm --seconds 1 --commit", "last_commit_ms bystander_p99_ratio");
}

#[test]
fn a_node_that_is_killed_from_outside_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Plan::new(built::tessel(), dir.path().join("cluster"), 3).start().unwrap();
    let address = cluster.node(0).address();
    let flags = format!("dispatch --bins 5000 --rate 300 --seconds 6 --address {address}");
    let mut run = bench(dir.path(), &flags);
    let _progress = under_way(&mut run);
    cluster.node_mut(1).kill();
    assert_eq!(passes(run, FAILOVER)["lost_node"], 2);
}

/// Runs on three machines, which are all this one.
fn passes_on_a_fleet(flags: &str, figures: &str) -> Value {
    passes_at_places(&[], &["0", "1", "2"], flags, figures)
}

/// The first of the `places` is to print the result.
fn passes_at_places(options: &[&str], places: &[&str], flags: &str, figures: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let in_a_row = |ports: &Vec<Claim>| ports[0].port() + 3 == ports[3].port();
    let ports = std::iter::repeat_with(|| Claim::any(4).unwrap()).find(in_a_row).unwrap();
    let machine = |&place| {
        let mut fleet = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fleet"));
        fleet.env("TESSEL", built::tessel()).args(["--port", &ports[1].port().to_string()]);
        fleet.args(options).args(["127.0.0.1,127.0.0.1,127.0.0.1", place]);
        start(fleet.arg(dir.path().join(place)), flags)
    };
    let mut runs: Vec<_> = places.iter().map(machine).collect();
    let result = passes(runs.remove(0), figures);
    assert_eq!(result["nodes"], 3);
    for output in runs.into_iter().map(|other| other.wait_with_output().unwrap()) {
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
    result
}

#[test]
fn a_fleet_merges_its_machines() {
    passes_on_a_fleet("dispatch --bins 5000 --rate 300 --seconds 2", "clock_error_ms");
}

#[test]
fn a_fleet_can_have_its_controller_on_a_further_machine() {
    let (options, places) = (["--controller", "127.0.0.1"], ["controller", "0", "1", "2"]);
    let flags = "dispatch --bins 5000 --rate 300 --seconds 2";
    assert_eq!(passes_at_places(&options, &places, flags, "clock_error_ms")["machines"], 4);
}

#[test]
fn a_fleet_runs_real_dispatch() {
    let flags = "dispatch --bins 5000 --rate 300 --seconds 2 --real --no-leases";
    let figures = "setting_write_max_ms worker_cpu_us_per_commit";
    checked(&passes_on_a_fleet(flags, figures), &REAL_CHECKS);
}

#[test]
fn a_fleet_times_bare_commits_and_can_start_its_workers_afresh() {
    let flags = "dispatch --bins 5000 --rate 300 --seconds 1 --unrelated --bare-beside";
    let figures = "bare_commit_p50_ms bare_commit_p99_ms bare_beside_p99_ms";
    let result = passes_on_a_fleet(flags, figures);
    for name in ["p99_ms_by_place", "bare_beside_p99_ms_by_place"] {
        assert!(result[name].as_object().unwrap().keys().eq(["0", "1", "2"]), "{result}");
    }
    assert!(result["bare_commit_p50_ms"].as_f64() > Some(0.0), "{result}");
    assert_eq!(result["forked"], false);
}

#[test]
fn a_fleet_has_bursts_and_bystanders() {
    had_a_burst(&passes_on_a_fleet(&format!("dispatch {BURST} --seed 1"), UNDER_BURST));
}

#[test]
fn a_fleet_runs_every_phase_of_a_storm() {
    let result = passes_on_a_fleet("storm --seconds 1", "failover_last_rerun_ms clock_error_ms");
    assert_eq!(result["workers_per_process"], 1);
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    let mut run = bench(dir.path(), "dispatch --bins 5000 --rate 100 --seconds 600");
    let _progress = under_way(&mut run);
    let children = children_of(run.id());
    assert_eq!(children.len(), 3 + 6);
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert!(!run.wait().unwrap().success());
    assert!(children.iter().all(|child| !child.exists()));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

/// The `/proc` folders of a process's children.
fn children_of(parent: u32) -> Vec<PathBuf> {
    let is_child = |process: &PathBuf| {
        let status = std::fs::read_to_string(process.join("status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{parent}\n"))
    };
    let processes = std::fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path());
    processes.filter(is_child).collect()
}
