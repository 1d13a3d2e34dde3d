//! `tessel demo`: the dispatch benchmark at a gentle pace, with a node killed along the way.

use std::process::ExitCode;

use anyhow::Result;
use tessel_bench::{Event, Report, Second, dispatch};
use tessel_cli::output::say;

const NODES: usize = 3;
const WORKERS: u32 = 48;
const BINS: u64 = 300_000;
const SECONDS: u32 = 15;
/// Calls a second. A laptop's two cores keep up, so the figures show the fault and not a backlog.
const RATE: f64 = 2000.0;

pub fn run() -> Result<ExitCode> {
    say(format_args!(
        "A warehouse on Tessel. {BINS} bins of stock and their queues of jobs are spread over\n\
         {NODES} node processes, with three replicas of everything. {WORKERS} worker processes submit, claim\n\
         and pick jobs and move stock, each step one durable transaction, at a steady {RATE} a second.\n"
    ))?;
    let options = options();
    // A reader that has gone away must not keep the run from cleaning up.
    let narrator = &mut |event| _ = say(narrate(&event));
    let report = tessel_bench::interruptible(dispatch::run(&options, narrator))?;
    conclude(&report)?;
    Ok(if report.ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn options() -> dispatch::Options {
    let mut options = dispatch::Options::default();
    options.common.nodes = Some(NODES);
    options.common.workers = WORKERS;
    options.common.seconds = SECONDS;
    options.common.warm_up = 1;
    options.common.rate = Some(RATE);
    options.common.page = true;
    options.bins = BINS;
    options.kill_at = Some(5.0);
    options.restart_at = Some(10.0);
    options
}

fn narrate(event: &Event) -> String {
    match event {
        Event::Stage(stage) => format!("  {stage}"),
        Event::Second(Second { second, tps, jobs, p99_ms, backlog }) => format!(
            "{second:>4} s {tps:>7} transactions {jobs:>6} jobs picked {backlog:>5} waiting   \
             99% within {p99_ms:>6.1} ms"
        ),
        Event::Killed(node) => {
            format!("  >> kill -9 of node {node}, the busiest. A follower takes over.")
        }
        Event::Restarted(node) => {
            format!("  >> Node {node} restarts. It catches up, and takes the lead back.")
        }
    }
}

fn conclude(report: &Report) -> Result<()> {
    say("")?;
    if let Some(ms) = report.figure("failover_ms") {
        say(format_args!("The killed node's variables were committing again after {ms:.0} ms.\n"))?;
    }
    let jobs = report.figure("jobs").unwrap_or_default();
    let units = BINS as i64 * dispatch::START;
    say(format_args!("The books, for {units} units of stock and {jobs} jobs:"))?;
    report.checks.iter().try_for_each(say)?;
    if report.ok() {
        say("\nNo stock and no job was lost. The cluster is stopped and its data deleted.")?;
        say("`tessel up` starts one of your own, and `tessel bench dispatch` runs this flat out.")?;
    }
    Ok(())
}
