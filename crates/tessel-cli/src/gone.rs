//! `tessel gone`: an operator declares that a machine's workers will never be back.
//!
//! A silent worker may still be alive, so the variables that it may hold stay on disk until
//! something proves it gone. If no node will ever run on its machine again, only this command can.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey};

use crate::client::Client;
use crate::output::{counted, note, say};

const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Gone {
    /// The machine, as `tessel status` names it
    machine: String,
    /// Confirm the order. If one of the machine's workers does come back, variables that it holds
    /// may have been deleted, and the calls that it was committing may end in doubt
    #[arg(long)]
    for_good: bool,
    #[command(flatten)]
    client: Client,
}

impl Gone {
    pub fn run(self) -> Result<()> {
        let (machine, mut survey) = (&self.machine, self.client.survey()?);
        let count = self
            .unheard(&survey)
            .context("some host has not looked for garbage yet; see `tessel status`")?;
        let may_be_unlisted = survey.reclaiming_everywhere().is_some_and(|it| it.is_cut_short());
        ensure!(
            count > 0 || may_be_unlisted,
            "no worker of {machine} is unheard; see `tessel status`"
        );
        let workers = counted(count, "unheard worker");
        ensure!(
            self.for_good,
            "nothing was changed: whatever only the {workers} of {machine} can reach would be \
             deleted, so bring the machine back if you can, or else repeat this with --for-good"
        );
        note("Waiting for the next collections...");
        // The order is not logged until a collection acts on it, so repeat it until every host's
        // has.
        if count == 0 {
            self.condemn(&survey)?;
            bail!(
                "too many workers are unheard to tell whether any is {machine}'s; the order was \
                 given, but it cannot be confirmed"
            );
        }
        while self.unheard(&survey) != Some(0) {
            self.condemn(&survey)?;
            sleep(LOOK_EVERY);
            survey = self.client.survey()?;
        }
        Ok(match self.client.json {
            true => say(json!({ "machine": machine, "workers": count })),
            false => say(format_args!(
                "Gave up {workers} of {machine}. What only they held will be deleted."
            )),
        }?)
    }

    fn unheard(&self, survey: &Survey) -> Option<u64> {
        let unheard = survey.reclaiming_everywhere()?.unheard;
        Some(unheard.iter().filter(|holder| holder.process.machine == self.machine).count() as u64)
    }

    fn condemn(&self, survey: &Survey) -> Result<()> {
        let leader = survey.leader(tessel_wire::HostId::DIRECTORY);
        let node = leader.context("the directory is not served; see `tessel status`")?;
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        (Probe { address, cluster, node, timeout: self.client.timeout })
            .condemn(&self.machine)
            .map_err(|why| anyhow!("node {node} did not take the order ({why}); try again"))
    }
}
