//! `tessel rebuild`, which gives an ordered map the present order, and finding the maps that need it.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use tessel::binding::{self, Choices, Collation, OrderedLayout};
use tessel::{Kind, Tessel};
use tessel_launch::Survey;
use tessel_wire::Found;

use crate::client::Client;
use crate::inspector::Inspector;
use crate::output::{one_line, say};
use crate::place::Place;
use crate::variables::Target;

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

impl Rebuild {
    pub fn run(self) -> Result<()> {
        let held = self.client.with_cluster(async |tessel| self.rebuild(tessel).await)?;
        let name = one_line(&self.target.name);
        Ok(match held.map(|it| it.as_millis()) {
            held if self.client.json => {
                say(json!({ "rebuilt": held.is_some(), "frozen_ms": held }))
            }
            None => say(format_args!("{name} has the present order already.")),
            Some(held) => say(format_args!(
                "{name} now has the present order. Changes to it waited for {held} ms."
            )),
        }?)
    }

    async fn rebuild(&self, tessel: &Tessel) -> Result<Option<Duration>> {
        let found = tessel.atomically(async |tx| self.target.find(tessel, tx).await).await?;
        let Place::Variable(map) = found else {
            bail!("{} is a part of a value, and not a map", one_line(&self.target.name));
        };
        let choices = Choices {
            numbers: self.number.clone(),
            texts: self.text.clone(),
            has_bytes: self.bytes,
        };
        Ok(binding::rebuild(tessel, &map, &choices).await?)
    }
}

/// The paths of the maps that have the order of release 0.3, as far as a search from the names finds them within
/// `timeout`. It also tells whether that search was complete.
pub fn old_maps(survey: &Survey, timeout: Duration) -> (Vec<String>, bool) {
    let open = || Inspector::of(survey, timeout);
    let (Some(mut searcher), mut maps) = (open(), Vec::new()) else { return (Vec::new(), false) };
    let mut is_complete = searcher.search(survey.map.name_hosts.iter().copied(), |reached| {
        if reached.id.kind() == Kind::OrderedMap {
            maps.push(reached.clone());
        }
        ControlFlow::Continue(())
    });
    let mut reader = open();
    maps.retain(|map| match reader.as_mut().and_then(|it| it.read(map.id.key())) {
        Some(Found::Value(root)) => OrderedLayout::stored_in(&root)
            .is_some_and(|it| it.orders[0].collation == Collation::V0_3),
        // The search gives a map's trees too, which begin with a count.
        found => {
            is_complete &= found.is_some();
            false
        }
    });
    (maps.iter().map(|map| map.path.to_string()).collect(), is_complete)
}

pub fn print_old_maps(paths: &[String], is_complete: bool) -> Result<()> {
    if !paths.is_empty() {
        say(
            "\nThese maps have the order of release 0.3. A range of one is refused where that is not the order of its values.",
        )?;
    }
    for path in paths {
        say(format_args!("  tessel rebuild '{}'", one_line(path).replace('\'', r"'\''")))?;
    }
    if !is_complete {
        say("\nThe search for ordered maps of release 0.3 did not reach every variable.")?;
    }
    Ok(())
}
