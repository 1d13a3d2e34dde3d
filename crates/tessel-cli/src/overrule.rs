//! `tessel override`: the operator's order that restarted replicas stop waiting for a node.
//!
//! A restarted replica cannot tell whether its disk is old, so it takes no part until every other replica
//! has answered it. Skipping one is safe only if the disks that remain have lost nothing. No program
//! can know that, so this command explains the risk and acts only when told that it is accepted.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey};
use tessel_wire::status::{Hindrance, ReplicaStatus, Role};
use tessel_wire::{HostId, NodeId};

use crate::client::Client;
use crate::output::{listed, note, say};

#[derive(clap::Args)]
pub struct Override {
    /// The node that will not come back: its number or, if it is not a member, its address in
    /// --peers
    #[arg(long, value_name = "NODE")]
    gone: String,
    /// Only this host's replicas [default: all that wait for the node]
    #[arg(long)]
    host: Option<u32>,
    /// Confirm the order. If a waiting replica's disk is old or was emptied, acknowledged
    /// transactions may be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    client: Client,
}

impl Override {
    pub fn run(self) -> Result<()> {
        let (survey, gone) = (self.client.survey()?, &self.gone);
        let member = gone.parse().ok().map(NodeId);
        if let Some(node) = member {
            ensure!(survey.map.members.contains_key(&node), "the cluster has no node {gone}");
            ensure!(
                survey.report(node).is_none(),
                "node {gone} is running, so it is not gone; check that the other nodes can reach it"
            );
        }
        let waiting = self.waiting_replicas(&survey, member);
        ensure!(!waiting.is_empty(), "no replica is waiting for node {gone}; see `tessel status`");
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
            let probe = Probe { address, cluster, node, timeout: self.client.timeout };
            match member {
                Some(gone) => probe.stop_waiting(host, gone),
                None => probe.stop_waiting_for_seed(gone),
            }
            .map_err(|why| anyhow!("node {node} did not take the order ({why}); try again"))?;
            if self.client.json {
                let gone = member.map_or(json!(gone), |node| json!(node));
                say(json!({ "node": node, "host": host, "gone": gone }))?;
            } else {
                say(format_args!(
                    "Node {node}'s replica of host {host} no longer waits for node {gone}."
                ))?;
            }
        }
        note(match member {
            Some(_) => format!(
                "Node {gone} may come back if every waiting node had its own folder, just as it left \
                 it. Otherwise run `tessel remove {gone} --gone`, so that its disk never counts again."
            ),
            None => format!("Now take {gone} out of --peers, or the next start will wait again."),
        });
        Ok(())
    }

    fn waiting_replicas(&self, survey: &Survey, member: Option<NodeId>) -> Vec<(NodeId, HostId)> {
        let waits = |hosted: &ReplicaStatus| match (member, &hosted.role, &hosted.hindrance) {
            (None, ..) => hosted.unheard_seeds.contains(&self.gone),
            (Some(gone), Role::Waiting(on), _)
            | (Some(gone), _, Some(Hindrance::Witnesses(on))) => on.contains(&gone),
            _ => false,
        };
        let hosts =
            survey.map.hosts.keys().filter(|host| self.host.is_none_or(|only| only == host.0));
        (hosts.flat_map(|&host| survey.replicas(host)))
            .filter(|(_, hosted)| waits(&hosted.replica))
            .map(|(node, hosted)| (node, hosted.host))
            .collect()
    }
}
