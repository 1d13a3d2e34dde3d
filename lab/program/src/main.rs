//! `tessel-lab`: the program that runs `tessel demo`, `tessel bench` and `tessel torture`.
//!
//! `tessel` replaces itself with this program, and passes on its arguments unchanged. The nodes that
//! this program starts are `tessel node`, so what is measured and tested is the server that ships.

mod allocator;
mod demo;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Tessel's demo, benchmarks and fault tests.
#[derive(Parser)]
#[command(name = "tessel-lab", version = tessel_cli::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Use TLS, with this folder of certificates from `tessel certs` [env: TESSEL_TLS]
    #[arg(long, global = true, value_name = "DIR")]
    tls: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a warehouse on a throwaway cluster, kill a node, and check that nothing was lost
    Demo,
    /// Measure a workload, and check its answers
    #[command(subcommand)]
    Bench(Box<tessel_bench::Command>),
    /// Check every promise while nodes, workers, disks and the network fail
    Torture(tessel_torture::Torture),
}

fn main() -> ExitCode {
    tessel_cli::exit_code(run(Cli::parse()))
}

fn run(Cli { command, tls }: Cli) -> anyhow::Result<ExitCode> {
    tls.as_deref().map(tessel_tls::use_identity).transpose()?;
    match command {
        Command::Demo => demo::run(),
        Command::Bench(scenario) => tessel_bench::run(*scenario),
        Command::Torture(torture) => torture.run(),
    }
}

#[test]
fn the_flags_are_consistent() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
