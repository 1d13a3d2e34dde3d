//! Tessel's benchmarks: workloads that check their own answers.
//!
//! A scenario has two halves. Its **workers** are processes that make calls through the public
//! library and record what each call did. Its **controller** starts them together, and turns their
//! records into figures and a ledger. At the end it compares the ledger with the cluster's
//! contents. This crate's `README.md` describes each scenario.

pub mod churn;
pub mod dispatch;
pub mod heap;
pub mod hot;
pub mod jobs;
pub mod joined;
pub mod long;
pub mod orders;
pub mod storm;
pub mod transfer;
pub mod values;

mod arrivals;
mod body_set;
mod burst;
mod bystander;
mod clock;
mod growth;
mod harness;
mod kernel;
mod layout;
mod options;
mod order;
mod plan;
mod pool;
mod record;
mod report;
mod testbed;
mod warehouse;
mod worker;
mod workloads;

use std::process::ExitCode;

use anyhow::{Result, anyhow, bail};
use tokio::signal::unix::{SignalKind, signal};

pub use crate::burst::Burst;
pub use crate::growth::Resize;
pub use crate::options::{Common, Cores};
pub use crate::pool::WORKER_VARIABLE;
pub use crate::report::{Check, Event, Observer, Report, Second};

/// The controller mostly waits, and must not take the machine from what it measures.
const CONTROLLER_THREADS: usize = 8;

/// The scenarios of `tessel bench`.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// The main job: a warehouse submits, claims and picks jobs, and moves stock
    Dispatch(dispatch::Options),
    /// Moves stock between bins on any hosts
    Transfer(transfer::Options),
    /// Every worker uses one variable
    Hot(hot::Options),
    /// Every worker claims and finishes the jobs of one work queue
    Jobs(jobs::Options),
    /// Each body reads eight variables at once, and writes one
    Joined(joined::Options),
    /// An order service, written as the guide teaches
    Orders(orders::Options),
    /// Writes values of one size
    Values(values::Options),
    /// Long transactions among the short ones of dispatch
    Long(long::Options),
    /// Wakes many workers that are parked on one variable
    Storm(storm::Options),
    /// Makes, passes on and drops a million references a minute, while their holders fail
    Churn(churn::Options),
    /// Keeps very many small variables, and a little garbage beside them
    Heap(heap::Options),
    /// One of churn's processes. Its controller is on its standard input
    #[command(hide = true)]
    Holder,
    /// One of storm's processes on a fleet. Its controller is on its standard input
    #[command(hide = true)]
    Waiter,
    /// Forks worker processes. Its controller is on its standard input
    #[command(hide = true)]
    Worker,
}

/// Runs `command`, printing its progress and result. Call it outside any async runtime.
///
/// Workers are started as `bench worker` of the running program, which must be `tessel-lab`.
pub fn run(command: Command) -> Result<ExitCode> {
    let show = &mut |event| eprintln!("{event}");
    match &command {
        Command::Dispatch(options) => control(&options.common, dispatch::run(options, show)),
        Command::Transfer(options) => control(&options.common, transfer::run(options, show)),
        Command::Hot(options) => control(&options.common, hot::run(options, show)),
        Command::Jobs(options) => control(&options.common, jobs::run(options, show)),
        Command::Joined(options) => control(&options.common, joined::run(options, show)),
        Command::Orders(options) => control(&options.common, orders::run(options, show)),
        Command::Values(options) => control(&options.common, values::run(options, show)),
        Command::Long(options) => control(&options.common, long::run(options, show)),
        Command::Storm(options) if options.common.place != 0 => {
            options.common.validate()?;
            interruptible(storm::lend(options)).map(|()| ExitCode::SUCCESS)
        }
        Command::Storm(options) => control(&options.common, storm::run(options, show)),
        Command::Churn(options) => control(&options.common, churn::run(options, show)),
        Command::Heap(options) => control(&options.common, heap::run(options, show)),
        Command::Waiter => storm::process_main().map(|()| ExitCode::SUCCESS),
        Command::Holder => churn::holder::main().map(|()| ExitCode::SUCCESS),
        Command::Worker => worker::main::<workloads::AnyWorkload>().map(|()| ExitCode::SUCCESS),
    }
}

/// Runs `scenario` if this is place 0. Any other place only runs workers for place 0.
fn control(common: &Common, scenario: impl Future<Output = Result<Report>>) -> Result<ExitCode> {
    common.validate()?;
    if common.place != 0 {
        return interruptible(pool::relay(common)).map(|()| ExitCode::SUCCESS);
    }
    let report = interruptible(scenario)?;
    println!("{report}");
    if common.json {
        println!("{}", report.to_json());
    }
    Ok(if report.ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs `work` until it ends or a signal asks the program to stop.
///
/// `work` is dropped either way, which ends a scenario's processes and deletes its folder.
pub fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let threads = std::thread::available_parallelism()?.get().min(CONTROLLER_THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            // The error is converted to text. Otherwise a broken link to a worker would be mistaken
            // for a closed standard output.
            result = work => result.map_err(|error| anyhow!("{error:#}")),
        }
    })
}
