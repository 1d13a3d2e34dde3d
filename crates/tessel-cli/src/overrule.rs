//! `tessel override`: the operator's order that restarted copies stop waiting for a node.
//!
//! A restarted copy cannot tell whether its disk is old, so it takes no part until every other copy
//! has answered it. Skipping one is safe only if the disks that remain have lost nothing. No program
//! can know that, so this command explains the risk and acts only when told that it is accepted.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey};
use tessel_wire::status::Role;
use tessel_wire::{HostId, NodeId};

use crate::client::Client;
use crate::output::{listed, note, say};

#[derive(clap::Args)]
pub struct Override {
    /// The node that will not come back
    #[arg(long, value_name = "NODE")]
    gone: u32,
    /// Only this host's copies [default: all that wait for the node]
    #[arg(long)]
    host: Option<u32>,
    /// Go ahead. If a waiting copy's disk is old or was emptied, acknowledged transactions may be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    client: Client,
}

impl Override {
    pub fn run(self) -> Result<()> {
        let (survey, gone) = (self.client.survey()?, NodeId(self.gone));
        ensure!(survey.map.members.contains_key(&gone), "the cluster has no node {gone}");
        ensure!(
            survey.report(gone).is_none(),
            "node {gone} is running, so it is not gone; check that the other nodes can reach it"
        );
        let waiting = self.waiting_copies(&survey);
        ensure!(!waiting.is_empty(), "no copy is waiting for node {gone}; see `tessel status`");
        if !self.accept_data_loss {
            bail!(
                "nothing was changed: if the disk of {} is old or was emptied, transactions that \
                 only node {gone} still has would be lost for good, so start node {gone} if you \
                 can, or else repeat this with --accept-data-loss",
                listed("node", waiting.iter().map(|(node, _)| node).collect::<BTreeSet<_>>())
            );
        }
        for (node, host) in waiting {
            let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
            (Probe { address, cluster, node, timeout: self.client.timeout })
                .stop_waiting(host, gone)
                .map_err(|why| anyhow!("node {node} did not take the order ({why}); try again"))?;
            if self.client.json {
                say(json!({ "node": node, "host": host, "gone": gone }))?;
            } else {
                say(format_args!(
                    "Node {node}'s copy of host {host} no longer waits for node {gone}."
                ))?;
            }
        }
        note(format_args!(
            "Now run `tessel remove {gone} --gone`, so that its disk never counts again."
        ));
        Ok(())
    }

    fn waiting_copies(&self, survey: &Survey) -> Vec<(NodeId, HostId)> {
        let waits =
            |role: &Role| matches!(role, Role::Waiting(on) if on.contains(&NodeId(self.gone)));
        let hosts =
            survey.map.hosts.keys().filter(|host| self.host.is_none_or(|only| only == host.0));
        (hosts.flat_map(|&host| survey.copies(host)))
            .filter(|(_, copy)| waits(&copy.replica.role))
            .map(|(node, copy)| (node, copy.host))
            .collect()
    }
}
