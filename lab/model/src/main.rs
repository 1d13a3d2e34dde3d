//! Runs one check, with bounds that are too large for the tests.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tessel_base::Rule;
use tessel_model::rules;
use tessel_model::{Budget, Check, Fault, Workload};

/// Checks every run of some transactions, with every order of messages and placing of faults.
#[derive(Parser)]
struct Options {
    /// The transactions.
    workload: Workload,
    /// The faults that one run may have. List one twice to allow it twice.
    faults: Vec<Fault>,
    /// Allow this many faults of any kinds instead.
    #[arg(long, conflicts_with = "faults", value_parser = clap::value_parser!(u8).range(..9))]
    any: Option<u8>,
    /// Switch off a safety rule, such as FenceBeforeNo, to see what it is for.
    #[arg(long, value_parser = rule)]
    without: Option<Rule>,
    /// How many threads search.
    #[arg(long, default_value_t = 2)]
    threads: usize,
}

fn rule(name: &str) -> Result<Rule, String> {
    let rule = rules::ALL.concat().into_iter().find(|rule| format!("{rule:?}") == name);
    rule.ok_or_else(|| format!("the rules are {:?}", rules::ALL.concat()))
}

fn main() -> ExitCode {
    let Options { workload, faults, any, without, threads } = Options::parse();
    let budget = any.map_or_else(|| Budget::of(&faults), Budget::any);
    let began = Instant::now();
    match Check::new(workload, budget, without).run(threads) {
        Ok(states) => {
            println!("all {states} states keep every promise ({:.1?})", began.elapsed());
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            print!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}
