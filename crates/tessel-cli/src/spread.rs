//! `tessel spread`, which gives a spread collection a part on every host.

use anyhow::{Result, bail};
use serde_json::json;
use tessel::binding::{self, Respread};
use tessel::{HostId, Id, Tessel};

use crate::client::Client;
use crate::output::{listed, one_line, say};
use crate::place::Place;
use crate::variables::Target;

#[derive(clap::Args)]
pub struct Spread {
    #[command(flatten)]
    target: Target,
    /// The hosts to spread it over [default: all, after making spare ones for the cluster to grow into]
    #[arg(long, value_delimiter = ',', value_parser = |text: &str| text.trim().parse::<u32>())]
    hosts: Vec<u32>,
    #[command(flatten)]
    client: Client,
}

impl Spread {
    pub fn run(self) -> Result<()> {
        let (id, hosts, done) =
            self.client.with_cluster(async |tessel| self.spread(tessel).await)?;
        let (name, over) = (one_line(&self.target.name), listed("host", hosts.iter().copied()));
        Ok(match done {
            _ if self.client.json => {
                let (copied, frozen_ms) = done.map(|it| (it.copied, it.frozen.as_millis())).unzip();
                say(
                    json!({ "id": id.to_string(), "hosts": hosts, "copied": copied, "frozen_ms": frozen_ms }),
                )
            }
            None => say(format_args!("{name} is on {over} already.")),
            Some(Respread { frozen, .. }) => say(format_args!(
                "{name} is now on {over}. Changes to it waited for {} ms.",
                frozen.as_millis()
            )),
        }?)
    }

    async fn spread(&self, tessel: &Tessel) -> Result<(Id, Vec<HostId>, Option<Respread>)> {
        let found = tessel.atomically(async |tx| self.target.find(tessel, tx).await).await?;
        let Place::Variable(collection) = found else {
            bail!("{} is a part of a value, and not a collection", one_line(&self.target.name));
        };
        let (id, parts) = (collection.id(), binding::parts_of_spread(tessel, &collection).await?);
        let hosts = match self.hosts.is_empty() {
            true => tessel.spread_hosts().await?,
            false => self.hosts.iter().copied().map(HostId).collect(),
        };
        let all = tessel.hosts().await?;
        if let Some(host) = hosts.iter().find(|host| !all.contains(host)) {
            bail!("the cluster has no host {host} for variables");
        }
        if parts.iter().map(|part| part.variable().host).eq(hosts.iter().copied()) {
            return Ok((id, hosts, None));
        }
        let done = binding::respread(tessel, &collection, &hosts).await?;
        Ok((id, hosts, Some(done)))
    }
}
