//! `tessel gone`: an operator declares that some machines' workers will never be back.
//!
//! A silent worker may still be alive, so the variables that it may hold stay on disk until
//! something proves it gone. If no node will ever run on its machine again, only this command can.
//!
//! It lists the unheard sessions first, a page at a time, and then names each in its orders. So it ends none that
//! starts later.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey};
use tessel_wire::limits::UNHEARD_LISTED;
use tessel_wire::reclaim::{Holder, Progress};
use tessel_wire::worker::Request;
use tessel_wire::{NodeId, SessionId};

use crate::client::Client;
use crate::output::{counted, note, one_line, say};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The lists and orders for thousands of workers keep a node busy, so the pause before they are repeated is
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
        let chosen = self.unheard(&survey).context("nothing was changed")?;
        ensure!(!chosen.is_empty(), "no worker of {given} is unheard; see `tessel status`");
        ensure!(
            self.for_good,
            "nothing was changed: whatever only the {} can reach would be deleted, so bring them \
             back if you can, or else repeat this with --for-good",
            describe(&chosen)
        );
        note("Waiting for the next collections...");
        self.give_up(&chosen, survey)?;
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

    /// All the unheard workers of the given machines.
    fn unheard(&self, survey: &Survey) -> Result<Workers> {
        let mut workers = Workers::new();
        for (&node, report) in &survey.nodes {
            let Ok(report) = report else { continue };
            let progress = (report.reclaiming.as_ref())
                .context("some host has not looked for garbage yet; see `tessel status`")?;
            let page_from = |first| {
                (self.probe(survey, node).unheard(first)).map_err(|why| {
                    anyhow!("node {node} did not list its workers ({why}); try again")
                })
            };
            let holders = all_pages(progress.unheard.clone(), UNHEARD_LISTED, page_from)?;
            workers.extend(holders.iter().map(|it| (it.session, it.process.machine.clone())));
        }
        workers.retain(|_, machine| self.machines.iter().any(|it| stands_for(it, machine)));
        Ok(workers)
    }

    /// An order is not logged until a collection acts on it, so this repeats it until every host's has.
    fn give_up(&self, chosen: &Workers, mut survey: Survey) -> Result<()> {
        let mut left = Vec::from_iter(chosen.keys().copied());
        loop {
            let began = Instant::now();
            // A list can fail while a host changes its leader.
            if let Ok(unheard) = self.unheard(&survey) {
                left = chosen.keys().copied().filter(|it| unheard.contains_key(it)).collect();
            }
            if left.is_empty() {
                return Ok(());
            }
            self.order(&survey, &left)?;
            sleep(LOOK_EVERY.max(began.elapsed() * REST_FACTOR));
            survey = self.client.survey()?;
        }
    }

    fn order(&self, survey: &Survey, sessions: &[SessionId]) -> Result<()> {
        let leader = survey.leader(tessel_wire::HostId::DIRECTORY);
        let node = leader.context("the directory is not served; see `tessel status`")?;
        let orders = sessions.chunks(UNHEARD_LISTED).map(|it| Request::CondemnSessions(it.into()));
        (self.probe(survey, node).order(orders))
            .map_err(|why| anyhow!("node {node} did not take the order ({why}); try again"))
    }

    fn probe<'a>(&self, survey: &'a Survey, node: NodeId) -> Probe<'a> {
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        Probe { address, cluster, node, timeout: self.client.timeout }
    }
}

/// Adds the later pages to the first. Each is in the order of its sessions, and only the last is not full.
fn all_pages(
    mut all: Vec<Holder>,
    page_len: usize,
    page_from: impl Fn(SessionId) -> Result<Vec<Holder>>,
) -> Result<Vec<Holder>> {
    let mut last_len = all.len();
    while last_len >= page_len
        && let Some(next) = all.last().and_then(|it| it.session.0.checked_add(1))
    {
        let page = page_from(SessionId(next))?;
        last_len = page.len();
        all.extend(page);
    }
    Ok(all)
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

#[test]
fn every_page_of_workers_is_listed_or_none_is() {
    let holder =
        |session| Holder { session, connection: 1, node: NodeId(1), process: Default::default() };
    for count in 0..8 {
        let all = Vec::from_iter((0..count).map(|it| holder(SessionId(it * 2))));
        let page_from =
            |first| Ok(all.iter().filter(|it| it.session >= first).take(3).cloned().collect());
        let first: Vec<_> = page_from(SessionId(0)).unwrap();
        assert_eq!(all_pages(first.clone(), 3, page_from).unwrap(), all);
        assert_eq!(all_pages(first, 3, |_| Err(anyhow!("no answer"))).is_err(), count >= 3);
    }
}
