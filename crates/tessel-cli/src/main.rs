//! The `tessel` command.
//!
//! Results go to standard output and everything else to standard error. A command that fails ends
//! with one sentence that says what to do, and a non-zero exit.

mod alter;
mod backup;
mod certs;
mod client;
mod console;
mod edit;
mod feed;
mod gone;
mod handover;
mod health;
mod identify;
mod init;
mod inspector;
mod jobs;
mod json;
mod logging;
mod logging_out;
mod membership;
mod memory;
mod moment;
mod node;
mod old_maps;
mod overrule;
mod path;
mod place;
mod rebalance;
mod refound;
mod replicas;
mod settings;
mod siblings;
mod spread;
mod status;
mod top;
mod typed;
mod up;
mod upgrade;
mod variables;
mod watch;
mod whereabouts;
mod why;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tessel_cli::output;

use crate::handover::Handover;

/// Distributed, durable software transactional memory.
#[derive(Parser)]
#[command(name = "tessel", version = tessel_cli::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Use TLS, with this folder of certificates from `tessel certs` [env: TESSEL_TLS]
    #[arg(long, global = true, value_name = "DIR", value_parser = typed::path_parser())]
    tls: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a warehouse on a throwaway cluster, kill a node, and check that nothing was lost
    Demo(Handover),
    /// Run a cluster on this machine until Ctrl-C
    Up(up::Up),
    /// Run one node
    Node(node::Node),
    /// Make the certificates for TLS
    Certs(certs::Certs),
    /// Found a cluster from running nodes. Do this only once
    Init(init::Init),
    /// Show each node and host, and what is wrong
    Status(status::Status),
    /// Show each kind of call: its rate and latency, where its time goes, and its conflicts
    Top(top::Top),
    /// Ask one node whether it is running, or ready, and fail if not
    Health(health::Health),
    /// Print a variable's value
    Get(variables::Get),
    /// Change a variable, a count, a map's entry or a record's field
    Set(edit::Set),
    /// Remove a name, a map's entry or a record's field
    Unset(edit::Unset),
    /// Print a variable's value each time it changes
    Watch(watch::Watch),
    /// Print each committed transaction as a line of JSON, or manage the consumers of that feed
    Feed(feed::Follow),
    /// List the registered names
    Names(variables::Names),
    /// Count, list, show, cancel and retry the jobs of a work queue
    #[command(subcommand)]
    Jobs(jobs::Jobs),
    /// Show whether a variable is live, dormant or gone, and what keeps it
    Why(why::Why),
    /// Find out whether a transaction that was left in doubt committed
    Resolve(variables::Resolve),
    /// Move a node's replicas elsewhere, so that it can be stopped for maintenance
    Drain(membership::Drain),
    /// Undo a drain, or a removal that has not finished
    Undrain(membership::Undrain),
    /// Take a node out of the cluster for good. Its variables get a new home
    Remove(membership::Remove),
    /// Remove a node, and make another the home of its variables
    Replace(membership::Replace),
    /// Relieve overloaded nodes now, or show how the cluster would
    Rebalance(rebalance::Rebalance),
    /// Spread a map or array anew, over the hosts that the cluster has now
    Spread(spread::Spread),
    /// Give an ordered map of release 0.3 the present order, or make one of its fields a number
    Rebuild(alter::Rebuild),
    /// Change an ordered map's indexes, counter fields, hosts or partitioning while it is in use
    Alter(alter::Alter),
    /// Make a node the home of a host
    Move(rebalance::Move),
    /// Keep the balancer from giving a host another home
    Pin(rebalance::Subject),
    /// Undo a pin
    Unpin(rebalance::Subject),
    /// Show or change how many replicas each host has
    Replicas(replicas::Replicas),
    /// Make restarted replicas stop waiting for a node that is gone for good
    Override(overrule::Override),
    /// Make a new folder for a node that lost its own before its host had any data
    Refound(refound::Refound),
    /// Declare a machine gone for good, so that variables which only its workers held are deleted
    Gone(gone::Gone),
    /// Follow and finish an upgrade to a new release
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Write a consistent snapshot of a running cluster to a file, or keep a folder current
    Backup(backup::Backup),
    /// Print all the data of a running cluster, or of a backup, as lines of JSON
    Dump(backup::Dump),
    /// Found a new cluster from running nodes, with the data of a backup or a dump
    Restore(backup::Restore),
    /// Measure a workload, and check its answers
    Bench(Handover),
    /// Check every promise while nodes, workers, disks and the network fail
    Torture(Handover),
    /// Print a script that makes a shell complete these commands
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    tessel_cli::exit_code(run(Cli::parse()).map(|()| ExitCode::SUCCESS))
}

fn run(Cli { command, tls }: Cli) -> anyhow::Result<()> {
    if let Some(folder) = &tls {
        tessel_tls::use_identity(folder)?;
    }
    match command {
        Command::Demo(lab) | Command::Bench(lab) | Command::Torture(lab) => lab.run(),
        Command::Up(up) => up.run(),
        Command::Node(node) => node.run(tls),
        Command::Certs(certs) => certs.run(),
        Command::Init(init) => init.run(),
        Command::Rebalance(rebalance) => rebalance.run(),
        Command::Rebuild(rebuild) => rebuild.run(),
        Command::Alter(alter) => alter.run(),
        Command::Spread(spread) => spread.run(),
        Command::Move(order) => order.run(),
        Command::Pin(host) => host.set_pinned(true),
        Command::Unpin(host) => host.set_pinned(false),
        Command::Health(health) => health.run(),
        Command::Status(status) => status.run(),
        Command::Top(top) => top.run(),
        Command::Get(get) => get.run(),
        Command::Set(set) => set.run(),
        Command::Unset(unset) => unset.run(),
        Command::Watch(watch) => watch.run(),
        Command::Feed(feed) => feed.run(),
        Command::Names(names) => names.run(),
        Command::Jobs(jobs) => jobs.run(),
        Command::Why(why) => why.run(),
        Command::Gone(gone) => gone.run(),
        Command::Resolve(resolve) => resolve.run(),
        Command::Drain(drain) => drain.run(),
        Command::Undrain(undrain) => undrain.run(),
        Command::Remove(remove) => remove.run(),
        Command::Replace(replace) => replace.run(),
        Command::Replicas(replicas) => replicas.run(),
        Command::Override(order) => order.run(),
        Command::Refound(refound) => refound.run(),
        Command::Upgrade(upgrade) => upgrade.run(),
        Command::Backup(backup) => backup.run(),
        Command::Dump(dump) => dump.run(),
        Command::Restore(restore) => restore.run(),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    // The generator panics if a write fails, so it is not given standard output.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "tessel", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

#[test]
fn the_flags_are_consistent() {
    Cli::command().debug_assert();
}
