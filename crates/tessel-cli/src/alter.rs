//! `tessel alter`, and `tessel rebuild`, which is an alteration that adds and drops nothing.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::ArgGroup;
use serde_json::json;
use tessel::{Alteration, Dynamic, HostId, Kind, Progress, Step, TOrderedMap, Tessel};

use crate::client::Client;
use crate::output::{note, one_line, say};
use crate::place::Place;
use crate::variables::Target;

const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("change").required(true).multiple(true)))]
pub struct Alter {
    #[command(flatten)]
    rebuild: Rebuild,
    /// Add an index, such as `expiry=sku,day`. To give an index other fields, drop it too
    #[arg(long, value_name = "NAME=FIELDS", value_parser = index, group = "change")]
    add_index: Vec<(String, Vec<String>)>,
    /// Drop an index
    #[arg(long, value_name = "NAME", group = "change")]
    drop_index: Vec<String>,
    /// Build an index anew from the records
    #[arg(long, value_name = "NAME", group = "change")]
    rebuild_index: Vec<String>,
    /// Make a field a counter
    #[arg(long, value_name = "FIELD", group = "change")]
    counter: Vec<String>,
    /// Give the map a part on every host
    #[arg(long, group = "change")]
    spread: bool,
    /// Give the map a part on each of these hosts
    #[arg(long, value_delimiter = ',', group = "change")]
    hosts: Vec<u32>,
    /// Have this many of each key's first items choose its part
    #[arg(long, value_name = "ITEMS", group = "change")]
    partition_by: Option<usize>,
    /// Finish the alteration that is under way
    #[arg(long, group = "change", conflicts_with = "cancel")]
    resume: bool,
    /// Call off the alteration that is under way
    #[arg(long, group = "change")]
    cancel: bool,
}

#[derive(clap::Args)]
pub struct Rebuild {
    #[command(flatten)]
    target: Target,
    /// An indexed field that holds decimals, which are to sort by value
    #[arg(long, value_name = "FIELD")]
    number: Vec<String>,
    /// An indexed field that is to sort as text, though its text looks like numbers
    #[arg(long, value_name = "FIELD")]
    text: Vec<String>,
    /// Its values of 16 bytes are UUIDs or other bytes, and not Rust's i128 or u128
    #[arg(long)]
    bytes: bool,
    #[command(flatten)]
    client: Client,
}

fn index(text: &str) -> Result<(String, Vec<String>), &'static str> {
    let (name, fields) = text.split_once('=').unwrap_or((text, ""));
    let fields = Vec::from_iter(fields.split(',').map(String::from));
    match name.is_empty() || fields.iter().any(String::is_empty) {
        true => Err("give the index's name and its fields, as in `expiry=sku,day`"),
        false => Ok((name.into(), fields)),
    }
}

impl Alter {
    pub fn run(self) -> Result<()> {
        const NONE: &str = "has no alteration under way";
        let (mut alteration, outcomes) = match (self.resume, self.cancel) {
            (true, _) => (Alteration::new().resume(), [NONE, "has been altered"]),
            (_, true) => (Alteration::new().cancel(), [NONE, "is as it was before the alteration"]),
            _ => (Alteration::new(), ["is so already", "has been altered"]),
        };
        for (name, fields) in &self.add_index {
            alteration =
                alteration.add_index(name, &Vec::from_iter(fields.iter().map(String::as_str)));
        }
        alteration = self.counter.iter().fold(alteration, |it, field| it.counter(field));
        alteration = self.partition_by.into_iter().fold(alteration, Alteration::partition_by);
        if self.spread || !self.hosts.is_empty() {
            alteration =
                alteration.spread_over(&Vec::from_iter(self.hosts.iter().copied().map(HostId)));
        }
        alteration = self.drop_index.iter().fold(alteration, |it, name| it.drop_index(name));
        alteration = self.rebuild_index.iter().fold(alteration, |it, name| it.rebuild_index(name));
        self.rebuild.carry_out(
            alteration,
            if self.cancel { "cancelled" } else { "altered" },
            outcomes,
        )
    }
}

impl Rebuild {
    pub fn run(self) -> Result<()> {
        let outcomes = ["has the present order already", "now has the present order"];
        self.carry_out(Alteration::new(), "rebuilt", outcomes)
    }

    /// Says the second of the `outcomes` if it has changed the map. In JSON, `field` tells.
    fn carry_out(
        &self,
        mut alteration: Alteration,
        field: &str,
        outcomes: [&str; 2],
    ) -> Result<()> {
        alteration = self.number.iter().fold(alteration, |it, field| it.number(field));
        alteration = self.text.iter().fold(alteration, |it, field| it.text(field));
        alteration = if self.bytes { alteration.bytes() } else { alteration }.asking_about_digits();
        let has_changed = self.client.with_cluster(async |tessel| {
            Ok(tessel.alter(&self.map(tessel).await?, &alteration, reporter()).await?)
        })?;
        Ok(match self.client.json {
            true => say(json!({ field: has_changed })),
            false => say(format_args!(
                "{} {}.",
                one_line(&self.target.name),
                outcomes[usize::from(has_changed)]
            )),
        }?)
    }

    async fn map(&self, tessel: &Tessel) -> Result<TOrderedMap<Dynamic, Dynamic>> {
        match tessel.atomically(async |tx| self.target.find(tessel, tx).await).await? {
            Place::Variable(map) if map.kind() == Kind::OrderedMap => Ok(map.cast()?),
            _ => bail!("{} is not an ordered map", one_line(&self.target.name)),
        }
    }
}

fn reporter() -> impl FnMut(Progress) {
    let mut last = Instant::now();
    move |Progress { step, records, total, .. }| {
        if last.elapsed() >= REPORT_EVERY {
            last = Instant::now();
            let (nth, step) =
                if step == Step::Building { (1, "building") } else { (2, "checking") };
            note(format_args!("{step} (pass {nth} of 2): {records} of about {total} records"));
        }
    }
}
