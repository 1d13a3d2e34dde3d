//! `tessel gone`: an operator declares that some machines' workers will never be back.
//!
//! A silent worker may still be alive, so the variables that it may hold stay on disk until
//! something proves it gone. If no node will ever run on its machine again, only this command can.
//!
//! It ends the sessions that are unheard when it begins, and none that start later.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey};
use tessel_wire::reclaim::Progress;
use tessel_wire::worker::Request;
use tessel_wire::{Format, SessionId};

use crate::client::Client;
use crate::output::{counted, note, one_line, say};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The orders for thousands of machines keep a node busy, so the pause before they are repeated is
/// this many times as long as they took.
const REST_FACTOR: u32 = 4;

/// Some unheard workers, each with its machine.
type Workers = BTreeMap<SessionId, String>;

#[derive(clap::Args)]
pub struct Gone {
    /// The machines, as `tessel status` names them. A name that ends in `*` stands for all that begin
    /// so and have unheard workers now
    #[arg(required = true, value_name = "MACHINE")]
    machines: Vec<String>,
    /// Confirm the order. If one of the machines' workers does come back, variables that it holds
    /// may have been deleted, and the calls that it was committing may end in doubt
    #[arg(long)]
    for_good: bool,
    #[command(flatten)]
    client: Client,
}

/// How many unheard workers each machine has.
pub fn unheard_by_machine(progress: &Progress) -> BTreeMap<String, u64> {
    let mut machines = BTreeMap::new();
    for holder in &progress.unheard {
        *machines.entry(holder.process.machine.clone()).or_default() += 1;
    }
    machines
}

impl Gone {
    pub fn run(self) -> Result<()> {
        let (given, survey) = (self.machines.join(" or "), self.client.survey()?);
        let progress = (survey.reclaiming_everywhere())
            .context("some host has not looked for garbage yet; see `tessel status`")?;
        let mut chosen = self.choose(&progress);
        ensure!(
            !chosen.is_empty() || progress.is_cut_short(),
            "no worker of {given} is unheard; see `tessel status`"
        );
        ensure!(
            self.for_good,
            "nothing was changed: whatever only the {} can reach would be deleted, so bring them \
             back if you can, or else repeat this with --for-good",
            describe(&chosen)
        );
        if chosen.is_empty() {
            self.order(&survey, self.machines.iter().cloned().map(Request::Condemn).collect())?;
            bail!(
                "too many workers are unheard to tell whether any is of {given}; the order was \
                 given for those exact names, but it cannot be confirmed"
            );
        }
        note("Waiting for the next collections...");
        self.give_up(&mut chosen, survey)?;
        let (machines, workers) = (machines_of(&chosen), chosen.len());
        Ok(match self.client.json {
            true => {
                say(json!({ "machine": machines[0], "machines": machines, "workers": workers }))
            }
            false => say(format_args!(
                "Gave up {}. What only they held will be deleted.",
                describe(&chosen)
            )),
        }?)
    }

    fn choose(&self, progress: &Progress) -> Workers {
        let all = progress.unheard.iter().map(|it| (it.session, it.process.machine.clone()));
        all.filter(|(_, machine)| self.machines.iter().any(|it| stands_for(it, machine))).collect()
    }

    /// An order is not logged until a collection acts on it, so this repeats it until every host's
    /// has. If the list of unheard workers was cut short, those that then come to light are added.
    fn give_up(&self, chosen: &mut Workers, mut survey: Survey) -> Result<()> {
        let (mut left, mut is_cut_short) = (chosen.clone(), false);
        let (mut repeat_at, mut named) = (Instant::now(), BTreeSet::new());
        loop {
            if let Some(progress) = survey.reclaiming_everywhere() {
                left = self.choose(&progress);
                match std::mem::replace(&mut is_cut_short, progress.is_cut_short()) {
                    true => chosen.extend(left.clone()),
                    false => left.retain(|session, _| chosen.contains_key(session)),
                }
            }
            if left.is_empty() {
                return Ok(());
            }
            let began = Instant::now();
            if repeat_at <= began {
                let (mut machines, mut orders) = (machines_of(&left), Vec::new());
                if survey.map.formats.in_use >= Format::V0_4 {
                    // Only an order for its machine reaches a worker that the list has no room for.
                    machines.retain(|it| is_cut_short && named.insert(it.clone()));
                    orders.push(Request::CondemnSessions(left.keys().copied().collect()));
                }
                orders.extend(machines.into_iter().map(Request::Condemn));
                self.order(&survey, orders)?;
                repeat_at = began + began.elapsed() * REST_FACTOR;
            }
            sleep(LOOK_EVERY);
            survey = self.client.survey()?;
        }
    }

    fn order(&self, survey: &Survey, orders: Vec<Request>) -> Result<()> {
        let leader = survey.leader(tessel_wire::HostId::DIRECTORY);
        let node = leader.context("the directory is not served; see `tessel status`")?;
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        (Probe { address, cluster, node, timeout: self.client.timeout })
            .order(orders.into_iter())
            .map_err(|why| anyhow!("node {node} did not take the order ({why}); try again"))
    }
}

fn stands_for(given: &str, machine: &str) -> bool {
    given.strip_suffix('*').map_or(given == machine, |start| machine.starts_with(start))
}

fn machines_of(workers: &Workers) -> Vec<String> {
    BTreeSet::from_iter(workers.values()).into_iter().cloned().collect()
}

fn describe(chosen: &Workers) -> String {
    let workers = counted(chosen.len() as u64, "unheard worker");
    match &machines_of(chosen)[..] {
        [only] => format!("{workers} of {}", one_line(only)),
        all => format!("{workers} of {}", counted(all.len() as u64, "machine")),
    }
}
