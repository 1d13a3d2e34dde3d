//! `tessel up`: a cluster of node processes on this machine, in the foreground.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::json;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tessel_launch::{Cluster, Node, Plan};

use crate::backup;
use crate::output::{note, say, table};
use crate::settings::log_limit;

#[derive(clap::Args)]
pub struct Up {
    /// How many nodes. With three or more, each host has three replicas
    #[arg(long, short, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// Where the cluster keeps its data and logs. A later run with the same folder continues from
    /// them
    #[arg(long, short, default_value = "data", value_parser = crate::typed::path_parser())]
    dir: PathBuf,
    /// The first node's port, with the others after it [default: any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// How large each node's log may grow before snapshots shrink it, such as 64MiB
    #[arg(long, value_name = "SIZE", value_parser = log_limit)]
    log_limit: Option<ByteSize>,
    /// Start a new cluster with the data in this file, which `tessel backup` or `tessel dump` wrote
    #[arg(long, value_name = "FILE", value_parser = crate::typed::path_parser())]
    restore: Option<PathBuf>,
    /// Merge the restored data into this many hosts [default: as many as it had]
    #[arg(long, value_name = "N", requires = "restore")]
    hosts: Option<usize>,
    /// Once ready, print one line of JSON
    #[arg(long)]
    json: bool,
}

impl Up {
    pub fn run(self) -> Result<()> {
        tessel_server::raise_file_limit();
        let binary = std::env::current_exe().context("could not find the `tessel` program")?;
        let mut plan = Plan::new(binary, &self.dir, self.nodes.into());
        (plan.first_port, plan.pages) = (self.port, true);
        plan.is_restored = self.restore.is_some();
        if let Some(limit) = self.log_limit {
            plan.args = vec!["--log-limit".to_owned(), limit.as_u64().to_string()];
        }
        // Until the handlers are installed, a signal simply ends this process, and the nodes exit
        // with it.
        let patience = plan.timeout;
        let mut cluster = plan.lay_out()?;
        if let Some(file) = &self.restore {
            (0..cluster.nodes().len()).try_for_each(|index| cluster.node_mut(index).restart())?;
            backup::restore(file, &cluster.addresses(), self.hosts, patience)?;
        }
        cluster.start()?;
        let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;

        if self.json { print_json(&cluster) } else { print_words(&cluster) }?;
        while signals.wait().all(|signal| signal == SIGCHLD) {
            report_deaths(&mut cluster);
        }
        cluster.shut_down();
        Ok(())
    }
}

/// A node that has been removed from the cluster stops as soon as it is started.
fn running(cluster: &Cluster) -> impl Iterator<Item = &Node> {
    cluster.nodes().iter().filter(|node| node.pid().is_some())
}

fn print_json(cluster: &Cluster) -> io::Result<()> {
    let nodes = running(cluster).map(|node| {
        json!({
            "node": node.id(),
            "address": node.address(),
            "page": node.page(),
            "pid": node.pid(),
            "dir": node.dir().to_string_lossy(),
            "log": node.log().to_string_lossy(),
            "command": node.command(),
        })
    });
    say(json!({ "nodes": nodes.collect::<Vec<_>>() }))
}

fn print_words(cluster: &Cluster) -> io::Result<()> {
    let rows = running(cluster).map(|node| {
        let (pid, page) = (node.pid().unwrap_or_default(), node.page().unwrap_or_default());
        format!("{}\t{}\t{page}\t{pid}\t{}", node.id(), node.address(), node.log().display())
    });
    table(["node\taddress\tlive page\tpid\tlog".to_owned()].into_iter().chain(rows))?;
    let some: Vec<_> = running(cluster).map(Node::address).take(3).collect();
    say("\nThe cluster is ready, and Ctrl-C stops it. To use it from another terminal:\n")?;
    say(format_args!("    export TESSEL_ADDRESS={}", some.join(",")))
}

/// A node that dies stays dead: restarting it is for the operator, or the test, to decide.
fn report_deaths(cluster: &mut Cluster) {
    for index in 0..cluster.nodes().len() {
        let node = cluster.node_mut(index);
        if let Some(status) = node.pid().and_then(|_| node.exit_status()) {
            let (id, command) = (node.id(), node.command().join(" "));
            note(format_args!("Node {id} ended ({status}). To start it again: {command}"));
        }
    }
}
