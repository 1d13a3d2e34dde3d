//! `tessel refound`: the operator's order that a joiner's host start empty, since no disk has it.
//!
//! It makes the folder that the node had just after it joined. To the cluster that is merely an old
//! folder, so any replica that does have data overrules it. If none has, the host either never had
//! any or has lost it all. No program can tell which, so the operator must accept the risk.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tessel_launch::Survey;
use tessel_placement::enrolment;
use tessel_store::{Folder, Identity, Mark, Replacing};
use tessel_wire::status::ReplicaStatus;
use tessel_wire::{HostId, NodeId, Term};

use crate::client::Client;
use crate::output::say;

#[derive(clap::Args)]
pub struct Refound {
    /// The node whose folder was lost, as `tessel status` numbers it
    node: u32,
    /// An empty folder, on which the node will then be started
    #[arg(long, value_parser = crate::typed::path_parser())]
    dir: PathBuf,
    /// Confirm the order. If the node's host ever had variables, they are lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    client: Client,
}

impl Refound {
    pub fn run(self) -> Result<()> {
        let (survey, node) = (self.client.survey()?, NodeId(self.node));
        let (map, host, dir) = (&survey.map, survey.map.own_host(node), self.dir.display());
        ensure!(
            map.members.contains_key(&node) && !map.has_dismissed(node),
            "the cluster has no node {node}"
        );
        ensure!(
            seems_unborn(&survey, host),
            "nothing was changed, since host {host} has had data; see `tessel status`"
        );
        ensure!(survey.report(node).is_none(), "node {node} is running; stop it first");
        for other in map.holders(host).filter(|&other| other != node) {
            ensure!(
                survey.report(other).is_some(),
                "nothing was changed, since node {other} may have host {host}'s data; start it first"
            );
        }
        if !self.accept_data_loss {
            bail!(
                "nothing was changed: if host {host} ever had variables they would be lost for good, \
                 so restore node {node}'s folder if you can, or else repeat this with --accept-data-loss"
            );
        }
        let mut folder = Folder::open(&self.dir)?;
        ensure!(folder.membership().is_none(), "{dir} is a node's folder; name an empty one");
        Mark::Replacing.write(folder.path(), &Replacing::Empty)?;
        folder.enrol(Identity { node, token: map.members[&node].token }, map, &[host])?;
        let address = &map.members[&node].address;
        Ok(match self.client.json {
            true => say(json!({ "node": node, "address": address })),
            false => say(format_args!(
                "{dir} is now node {node}'s folder, with host {host} empty. Start the node on it \
                 with --peers; its address was {address}."
            )),
        }?)
    }
}

/// Whether neither the map nor any replica that answered shows that `host` has ever had data. A
/// replica that has lost its log may still remember an election, the first of which is for term 2.
pub fn seems_unborn(survey: &Survey, host: HostId) -> bool {
    let is_untouched = |replica: &ReplicaStatus| replica.last_index == 0 && replica.term < Term(2);
    enrolment::may_be_unborn(&survey.map, host)
        && survey.replicas(host).all(|(_, hosted)| is_untouched(&hosted.replica))
}
