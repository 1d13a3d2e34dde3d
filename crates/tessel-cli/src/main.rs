//! The `tessel` command.
//!
//! Results go to standard output and everything else to standard error. A command that fails ends
//! with one sentence that says what to do, and a non-zero exit.

mod backup;
mod certs;
mod client;
mod console;
mod demo;
mod gone;
mod init;
mod json;
mod logging;
mod membership;
mod memory;
mod node;
mod output;
mod overrule;
mod settings;
mod siblings;
mod status;
mod up;
mod variables;
mod why;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::output::note;

/// Distributed, durable software transactional memory.
#[derive(Parser)]
#[command(name = "tessel", version)]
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
    /// Run a cluster on this machine until Ctrl-C
    Up(up::Up),
    /// Run one node
    Node(node::Node),
    /// Make the certificates for TLS
    Certs(certs::Certs),
    /// Found a cluster from running nodes, once
    Init(init::Init),
    /// Show each node and host, and what is wrong
    Status(status::Status),
    /// Print a variable's value
    Get(variables::Get),
    /// Change a variable's value, creating it if the name is new
    Set(variables::Set),
    /// Print a variable's value each time it changes
    Watch(variables::Watch),
    /// List the registered names
    Names(variables::Names),
    /// Show whether a variable is live, dormant or gone, and what keeps it
    Why(why::Why),
    /// Find out whether a transaction that was left in doubt committed
    Resolve(variables::Resolve),
    /// Move a node's leads and replicas elsewhere, so that it can be stopped for maintenance
    Drain(membership::Drain),
    /// Undo a drain, or a removal that has not finished
    Undrain(membership::Undrain),
    /// Take a node out of the cluster for good. Its variables get a new home
    Remove(membership::Remove),
    /// Remove a node, and make another the home of its variables
    Replace(membership::Replace),
    /// Make restarted replicas stop waiting for a node that is gone for good
    Override(overrule::Override),
    /// Declare a machine gone for good, so that what only its workers held is deleted
    Gone(gone::Gone),
    /// Write one state of a running cluster to a file
    Backup(backup::Backup),
    /// Found a new cluster from running nodes, with a backup's data
    Restore(backup::Restore),
    /// Measure a workload, and check its answers
    #[command(subcommand)]
    Bench(Box<tessel_bench::Command>),
    /// Check every promise while nodes, workers, disks and the network fail
    Torture(tessel_torture::Torture),
}

fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(code) => code,
        // Whoever was reading, `head` say, has had enough.
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            note(format_args!("error: {}", output::sentence(&error)));
            ExitCode::FAILURE
        }
    }
}

fn run(Cli { command, tls }: Cli) -> anyhow::Result<ExitCode> {
    if let Some(folder) = &tls {
        tessel_tls::use_identity(folder)?;
    }
    match command {
        Command::Demo => return demo::run(),
        Command::Up(up) => up.run(),
        Command::Node(node) => node.run(tls),
        Command::Certs(certs) => certs.run(),
        Command::Init(init) => init.run(),
        Command::Status(status) => status.run(),
        Command::Get(get) => get.run(),
        Command::Set(set) => set.run(),
        Command::Watch(watch) => watch.run(),
        Command::Names(names) => names.run(),
        Command::Why(why) => why.run(),
        Command::Gone(gone) => gone.run(),
        Command::Resolve(resolve) => resolve.run(),
        Command::Drain(drain) => drain.run(),
        Command::Undrain(undrain) => undrain.run(),
        Command::Remove(remove) => remove.run(),
        Command::Replace(replace) => replace.run(),
        Command::Override(order) => order.run(),
        Command::Backup(backup) => backup.run(),
        Command::Restore(restore) => restore.run(),
        Command::Bench(scenario) => return tessel_bench::run(*scenario),
        Command::Torture(torture) => return torture.run(),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

#[test]
fn the_flags_are_consistent() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
