//! Short runs of `tessel torture`.
//!
//! A test may share two cores with others, so a verdict on how long something took is printed and
//! not asserted. Every other verdict is, including that all calls end once the faults stop.

mod built;

use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use serde_json::Value;
use tessel_launch::Plan;

fn start(flags: &[&str]) -> Child {
    let mut command = Command::new(built::tessel());
    command.args(["torture", "--json", "--workers", "4"]).args(flags);
    // A run that fails keeps its folder.
    command.env("TMPDIR", env!("CARGO_TARGET_TMPDIR"));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn is_safe(run: Child) -> Value {
    let output = run.wait_with_output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    println!("{result:#}");
    assert_eq!(result["ok"], output.status.success());
    assert!(result["violations"].as_array().unwrap().iter().all(|each| each["timed"] == true));
    assert!(result["committed"].as_u64().unwrap() > 0);
    if env::var_os("TESSEL_PORCUPINE").is_some() {
        assert_eq!(result["checkers"][1], "porcupine");
    }
    result
}

#[test]
fn a_run_under_faults_gives_no_wrong_answer() {
    let folder = tempfile::tempdir().unwrap();
    let history = folder.path().join("history");
    let flags = ["--nodes", "3", "--seconds", "20", "--history", history.to_str().unwrap()];
    let result = is_safe(start(&flags));
    let mut faults = result["faults"].as_object().unwrap().clone();
    assert_ne!(faults.remove("fork_worker").unwrap(), 0);
    assert!(faults.values().any(|count| count != 0));

    let history = fs::read_to_string(history).unwrap();
    let last: Value = serde_json::from_str(history.lines().last().unwrap()).unwrap();
    assert_eq!((&last["outcome"], &last["ops"][0][0]), (&"ok".into(), &"r".into()));
}

/// The run itself fails if its flood was no overload.
#[test]
fn an_overloaded_run_under_faults_gives_no_wrong_answer() {
    let result = is_safe(start(&["--nodes", "3", "--seconds", "10", "--overload"]));
    assert!(result["figures"]["flood_commits"].as_u64() > Some(0));
    assert!(result["figures"]["evictions_timed"].as_u64() > Some(0));
}

#[test]
fn a_running_cluster_is_driven_through_faults_from_outside() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Plan::new(built::tessel(), folder.path(), 3).start().unwrap();
    let run = start(&["--address", &cluster.addresses().join(","), "--seconds", "6"]);
    thread::sleep(Duration::from_secs(3));
    cluster.node_mut(0).restart().unwrap();
    assert_eq!(is_safe(run)["ok"], true);
}
