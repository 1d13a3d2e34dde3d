//! `tessel rebalance`, `move`, `pin` and `unpin`, which say where hosts are led.

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_placement::balance::{self, Relief, Reports, Shift};
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::client::Client;
use crate::membership::{check_in_service, watch};
use crate::output::say;
use crate::status::load::{mebibytes, percent};

#[derive(clap::Args)]
pub struct Rebalance {
    /// Show the moves, and make none
    #[arg(long)]
    plan: bool,
    /// Give the orders, and do not wait for the hosts to move
    #[arg(long, conflicts_with = "plan")]
    no_wait: bool,
    #[command(flatten)]
    client: Client,
}

#[derive(clap::Args)]
pub struct Subject {
    /// The host's number, as `tessel status` shows it
    host: u32,
    #[command(flatten)]
    client: Client,
}

#[derive(clap::Args)]
pub struct Move {
    #[command(flatten)]
    subject: Subject,
    /// The node that is to lead it
    #[arg(long, value_name = "NODE")]
    to: u32,
    /// Keep it there, as `tessel pin` does
    #[arg(long)]
    pin: bool,
    /// Give the order, and do not wait for the host to move
    #[arg(long)]
    no_wait: bool,
}

impl Rebalance {
    pub fn run(self) -> Result<()> {
        let survey = self.client.survey()?;
        let serving = survey.nodes.values().flatten().filter(|it| survey.map.is_active(it.node));
        let reports: Reports = serving.filter_map(|it| Some((it.node, it.load.clone()?))).collect();
        let overloaded = balance::overloaded(&reports);
        let shifts = balance::shifts(&survey.map, &reports, &overloaded, |_| true);
        if !self.plan && !shifts.is_empty() {
            let map = self.client.amend_map(|map| {
                if map.epoch != survey.map.epoch {
                    return Err("the cluster changed meanwhile; run this again".into());
                }
                map.epoch += 1;
                shifts.iter().for_each(|shift| shift.order(map));
                Ok(())
            })?;
            if !self.no_wait {
                watch(&self.client, map)?;
            }
        }
        if self.client.json {
            let moves = Vec::from_iter(shifts.iter().map(to_json));
            say(json!({ "ordered": !self.plan, "moves": moves, "overloaded": overloaded }))?;
            return Ok(());
        }
        shifts.iter().try_for_each(|shift| say(self.describe(shift)))?;
        for node in overloaded.iter().filter(|&&node| shifts.iter().all(|it| it.from != node)) {
            say(format_args!("Node {node} is overloaded, but no move would relieve it now."))?;
        }
        if overloaded.is_empty() {
            say("No node is much busier than the others, or short of memory.")?;
        }
        Ok(())
    }

    fn describe(&self, Shift { host, from, to, relief }: &Shift) -> String {
        let what = match *relief {
            Relief::Lead(share) => {
                format!("The lead of host {host} ({} of a core)", percent(share))
            }
            Relief::Replica(bytes) => format!("A replica of host {host} ({})", mebibytes(bytes)),
        };
        let verb = if self.plan { "would move" } else { "was ordered" };
        format!("{what} {verb} from node {from} to node {to}.")
    }
}

fn to_json(Shift { host, from, to, relief }: &Shift) -> serde_json::Value {
    let reason = if let Relief::Lead(_) = relief { "load" } else { "memory" };
    json!({ "host": host, "from": from, "to": to, "reason": reason })
}

impl Move {
    pub fn run(self) -> Result<()> {
        let (host, node, client) =
            (HostId(self.subject.host), NodeId(self.to), &self.subject.client);
        let mut map = client.amend_map(|map| {
            check_host(map, host)?;
            check_in_service(map, node)?;
            map.hosting.heirs.insert(host, node);
            if self.pin { pin(map, host) } else { Ok(()) }
        })?;
        if !self.no_wait {
            map = watch(client, map)?;
        }
        let done = map.hosts[&host][0] == node;
        ensure!(
            done || self.no_wait,
            "host {host} cannot move to node {node} now, and will once it can; see `tessel status`"
        );
        Ok(match (client.json, done) {
            (true, _) => say(json!({ "host": host, "home": node, "done": done })),
            (_, true) => say(format_args!("Host {host} is on node {node}.")),
            (_, false) => say(format_args!("Host {host} is moving to node {node}.")),
        }?)
    }
}

impl Subject {
    pub fn set_pinned(self, pinned: bool) -> Result<()> {
        let host = HostId(self.host);
        let map = self.client.amend_map(|map| {
            check_host(map, host)?;
            map.hosting.pinned.remove(&host);
            if pinned { pin(map, host) } else { Ok(()) }
        })?;
        let home = home(&map, host);
        Ok(match (self.client.json, pinned) {
            (true, _) => say(json!({ "host": host, "home": home, "pinned": pinned })),
            (_, true) => say(format_args!("Host {host} is pinned to node {home}.")),
            (_, false) => say(format_args!("Host {host} is not pinned.")),
        }?)
    }
}

fn check_host(map: &ClusterMap, host: HostId) -> Result<(), String> {
    map.hosts.get(&host).map(drop).ok_or_else(|| format!("the cluster has no host {host}"))
}

fn pin(map: &mut ClusterMap, host: HostId) -> Result<(), String> {
    map.hosting.heirs.insert(host, home(map, host));
    map.hosting.pinned.insert(host);
    Ok(())
}

fn home(map: &ClusterMap, host: HostId) -> NodeId {
    map.home(host).unwrap_or(map.wanted(host)[0])
}
