//! `tessel replicas`: shows or changes how many replicas each host has.
//!
//! A change is one transaction on the map. The cluster does the copying, so the command only watches, and
//! interrupting it undoes nothing.

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_wire::{ClusterMap, HostId, Replication};

use crate::client::Client;
use crate::membership::watch;
use crate::output::{listed, say};

#[derive(clap::Args)]
pub struct Replicas {
    /// 3, or 5 to survive two failures at once [default: show the setting]
    count: Option<Replication>,
    /// Change the setting, and do not wait for the replicas to be copied or dropped
    #[arg(long, requires = "count")]
    no_wait: bool,
    #[command(flatten)]
    client: Client,
}

impl Replicas {
    pub fn run(self) -> Result<()> {
        let waits = self.count.is_some() && !self.no_wait;
        let mut map = match self.count {
            Some(count) => self.client.amend_map(|map| change(map, count))?,
            None => ClusterMap::clone(&self.client.survey()?.map),
        };
        if waits {
            map = watch(&self.client, map)?;
        }
        let (count, pending) = (map.replication().count(), pending(&map));
        let mut outcome = format!("Each host is to have {count} replicas.");
        if !pending.is_empty() {
            outcome += &format!(" That is not yet so of {}.", listed("host", &pending));
        }
        if self.client.json {
            say(json!({ "replicas": count, "done": pending.is_empty(), "outcome": outcome }))?;
        }
        ensure!(
            pending.is_empty() || !waits,
            "nothing more can move until a node returns or joins; see `tessel status`. {outcome}"
        );
        if !self.client.json {
            say(outcome)?;
        }
        Ok(())
    }
}

fn change(map: &mut ClusterMap, count: Replication) -> Result<(), String> {
    if count == Replication::Five {
        map.check_room_for_five()?;
    }
    map.set_replication(count);
    Ok(())
}

/// The hosts that have fewer replicas than the setting, or more than they should.
fn pending(map: &ClusterMap) -> Vec<HostId> {
    let due = |host| map.wanted_count(host).max(map.replication().count());
    map.hosts.keys().copied().filter(|&host| map.hosts[&host].len() != due(host)).collect()
}
