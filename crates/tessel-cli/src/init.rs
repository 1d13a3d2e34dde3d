//! `tessel init`: the only command that founds a cluster out of separately started nodes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tessel_launch::Survey;
use tessel_wire::{ClusterMap, Replication};

use crate::client::seconds;
use crate::output::{counted, note, say};

/// The pause between two looks at a new cluster.
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Init {
    /// Every node of the new cluster, each running `tessel node` on an empty folder
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// How many replicas each host has: 3, or 5 to survive two failures at once
    #[arg(long, value_name = "COUNT", default_value = "3")]
    replicas: Replication,
    /// How many hosts to make, if more than one for each node. Nodes that join take the others over
    #[arg(long, value_name = "COUNT")]
    hosts: Option<usize>,
    /// How long to wait for nodes that are still starting, and then for them to reach each other
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let map = tessel_server::found_cluster_with(
            &self.nodes,
            self.replicas,
            self.hosts,
            self.timeout,
        )?;
        wait_until_whole(&map, &self.nodes, self.timeout);
        if map.hosts.values().any(|replicas| replicas.len() == 1) {
            note("With fewer than three nodes each host has one replica, whose disk must survive.");
        }
        let (cluster, size) = (map.cluster.to_string(), map.members.len() as u64);
        if self.json {
            let nodes = (map.members.iter())
                .map(|(node, member)| json!({ "node": node, "address": member.address }));
            say(json!({ "cluster": cluster, "nodes": nodes.collect::<Vec<_>>() }))?;
        } else {
            say(format_args!("Founded cluster {cluster} with {}.", counted(size, "node")))?;
        }
        Ok(())
    }
}

/// Waits until a new cluster can lose a node. A replica takes no part until all the others have
/// answered it, so a node that died before then would stop its hosts.
///
/// The cluster has been founded either way, so if the time runs out this only says so.
pub fn wait_until_whole(map: &ClusterMap, addresses: &[String], timeout: Duration) {
    if map.hosts.values().all(|replicas| replicas.len() == 1) {
        return;
    }
    let deadline = Instant::now() + timeout;
    while !Survey::take(&addresses[..1], timeout).is_ok_and(|survey| survey.is_whole()) {
        if Instant::now() >= deadline {
            return note(
                "Not every replica was seen to take part. The cluster may not survive the loss of \
                 a node until `tessel status` says that it is healthy.",
            );
        }
        thread::sleep(LOOK_EVERY);
    }
}
