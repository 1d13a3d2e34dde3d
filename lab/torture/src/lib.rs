//! `tessel torture`: real processes under load and faults, and a check of what their clients saw.
//!
//! Workers use only the public library. Each writes a journal of every call and attempt. Once the
//! faults are healed and everything has been read once more, the journals are joined into a record
//! and judged. `docs/promises.md` says which check guards which promise.

mod chain;
mod check;
mod clock;
mod controller;
mod depot;
mod disks;
mod dock;
mod evictions;
mod faults;
mod findings;
mod flood;
mod forker;
mod journal;
mod options;
mod pool;
mod reclaim_wait;
mod record;
mod report;
mod restore;
mod retry;
mod run;
mod run_queue;
mod stalls;
mod testbed;
mod timer_group;
mod worker;
mod world;

pub use self::faults::proxy;
pub use self::faults::shim::Shim;
pub use self::run_queue::RunQueue;

use std::process::ExitCode;

use anyhow::Result;

use crate::options::Options;
use crate::report::Report;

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
    Worker(worker::orders::Worker),
    /// One of the flooding clients of --overload
    #[command(hide = true)]
    Flood(flood::Client),
    /// One of a run's processes that fork
    #[command(hide = true)]
    Forker(forker::Forker),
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
