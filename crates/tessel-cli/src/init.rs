//! `tessel init`: the only command that founds a cluster out of separately started nodes.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::client::seconds;
use crate::output::{counted, note, say};

#[derive(clap::Args)]
pub struct Init {
    /// Every node of the new cluster, each running `tessel node` on an empty folder
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// How long to wait for nodes that are still starting
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let map = tessel_node::found_cluster(&self.nodes, self.timeout)?;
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
