//! `tessel torture`: real processes under load and faults, and a check of what their clients saw.
//!
//! Workers use only the public library. Each writes a journal of every call and attempt. Once the
//! faults are healed and everything has been read once more, the journals are joined into a record
//! and judged. `docs/promises.md` says which check guards which promise.

mod check;
mod conductor;
mod crew;
mod desk;
mod faults;
mod flood;
mod forker;
mod inquest;
mod journal;
mod record;
mod report;
mod restore;
mod rig;
mod run;
mod run_queue;
mod stalls;
mod worker;
mod world;
mod wreath;

pub use self::faults::proxy;
pub use self::run_queue::RunQueue;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::value_parser;

use crate::report::Report;

/// How long a healed cluster gets for anything that has no limit of its own.
const PATIENCE: Duration = Duration::from_secs(60);

/// The arguments of `tessel torture`.
#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Torture {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    part: Option<Part>,
}

#[derive(clap::Subcommand, Debug)]
enum Part {
    /// One of a run's worker processes
    #[command(hide = true)]
    Worker(worker::Worker),
    /// One of the flooding clients of --overload
    #[command(hide = true)]
    Flood(flood::Client),
    /// One of a run's processes that fork
    #[command(hide = true)]
    Forker(forker::Forker),
}

#[derive(clap::Args, Debug)]
struct Options {
    /// How many nodes to start
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=32))]
    nodes: u8,
    /// How many worker processes [default: two for each node]
    #[arg(long, value_parser = value_parser!(u16).range(2..))]
    workers: Option<u16>,
    /// How long the load lasts. From 60 up, it goes on until every kind of fault has fired
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// What decides the faults and the jobs [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Keep the cluster overloaded throughout, with one flooding client for each node
    #[arg(long)]
    overload: bool,
    /// Drive a running cluster instead, whose faults come from elsewhere. Nothing is judged as late
    #[arg(long, value_name = "HOST:PORT,..", value_delimiter = ',', conflicts_with = "nodes")]
    address: Vec<String>,
    /// Write the list-append history here, one call a line
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The program built from lab/checkers/porcupine [default: the one that scripts/test built]
    #[arg(long, env = "TESSEL_PORCUPINE", value_name = "FILE")]
    porcupine: Option<PathBuf>,
    /// Print the result as one JSON object
    #[arg(long)]
    json: bool,
}

impl Options {
    fn workers(&self, nodes: usize) -> usize {
        self.workers.map_or(2 * nodes, usize::from)
    }

    fn flooders(&self, nodes: usize) -> usize {
        if self.overload { nodes } else { 0 }
    }

    /// How long the usual workers may be kept at work.
    fn seconds_of_work(&self) -> u64 {
        self.seconds + if self.overload { flood::EXTRA_SECONDS } else { 0 }
    }
}

impl Torture {
    /// Runs it, and fails if a promise was broken. This program must be `tessel-lab`, since the
    /// workers are copies of it and the nodes are the `tessel` beside it.
    pub fn run(self) -> Result<ExitCode> {
        match self.part {
            Some(Part::Worker(worker)) => return worker.run().map(|()| ExitCode::SUCCESS),
            Some(Part::Flood(client)) => return client.run().map(|()| ExitCode::SUCCESS),
            Some(Part::Forker(forker)) => return forker.run().map(|()| ExitCode::SUCCESS),
            None => {}
        }
        let seed = self.options.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let folder = tempfile::Builder::new().prefix("tessel-torture-").tempdir()?;
        eprintln!("seed {seed}, in {}", folder.path().display());
        let report = run::run(&self.options, seed, folder.path());
        if !report.as_ref().is_ok_and(|report| report.ok) {
            let verdict =
                report.as_ref().map_or_else(|error| format!("{error:#}"), Report::to_string);
            _ = std::fs::write(folder.path().join("verdict"), verdict);
            eprintln!("the journals, logs and disks are kept in {}", folder.keep().display());
        }
        let report = report?;
        if self.options.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{report}");
        }
        Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
