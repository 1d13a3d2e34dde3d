//! Runs the benchmarks of ordinary programs at a tiny size. Each must pass its own checks, however
//! slowly.

mod built;
mod verdict;

use std::process::Command;

/// Runs in a closed loop and in an open one. Each run must make calls, and report `figure`.
fn passes(flags: &str, figure: &str) {
    for load in ["", "--rate 20"] {
        let flags = format!("bench {flags} {load} --workers 2 --warm-up 0 --seconds 2 --json");
        let output = Command::new(built::tessel()).args(flags.split_whitespace()).output().unwrap();
        let result = verdict::of_benchmark(&output);
        assert!(result[figure].is_number(), "no {figure} in {result}");
    }
}

#[test]
fn joined() {
    passes("joined --variables 500 --in-flight 4", "tps");
}

#[test]
fn orders() {
    passes("orders --skus 500 --in-flight 4", "orders_per_s");
    passes("orders --skus 500 --in-flight 4 --partition --only", "orders_per_s");
}

#[test]
fn values() {
    passes("values --bytes 1000 --content random", "mb_per_s");
    passes("values --bytes 300000 --content text", "mb_per_s");
}
