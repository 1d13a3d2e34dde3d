//! The holders' processes, and the faults that are injected into them and into the network.
//!
//! Each kind of fault has its own period, so the kinds overlap in every combination.

use std::collections::BTreeMap;
use std::process::Child;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tessel_torture::proxy::{End, Network};
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use super::holder::{Assignment, Note};
use super::ledger::Ledger;
use crate::clock::{Micros, SECOND, now};
use crate::options::{Common, Cores};
use crate::pool::{child, receive, send};
use crate::report::Report;

/// The period and the duration of each fault, in seconds. The longer faults last over a minute.
const KILL_EVERY: Micros = 7;
const PAUSE_EVERY: Micros = 19;
const PAUSES: [Micros; 3] = [100, 5, 30];
const LOSS_EVERY: Micros = 23;
const LOSS_LASTS: Micros = 6;
const CUT_EVERY: Micros = 110;
const CUTS: [Micros; 2] = [25, 70];
const FIRST_CUT: Micros = 40;
/// The fraction of messages between nodes that are lost during that fault.
const LOSS: f64 = 0.02;

/// Dropping it kills and reaps the processes.
pub struct Holders {
    assignment: Assignment,
    cores: Option<Cores>,
    /// The running holders by number, each with its endpoint.
    running: BTreeMap<u32, (usize, Child)>,
    notes: mpsc::UnboundedSender<(u32, Note)>,
}

impl Holders {
    pub async fn start(
        common: &Common,
        assignment: Assignment,
    ) -> Result<(Self, mpsc::UnboundedReceiver<(u32, Note)>)> {
        let ((notes, inbox), endpoints) = (mpsc::unbounded_channel(), assignment.inboxes.len());
        let mut holders = Self {
            assignment,
            cores: common.worker_cores.clone(),
            running: BTreeMap::new(),
            notes,
        };
        for number in 0..common.workers as usize {
            holders.spawn(number % endpoints).await?;
        }
        Ok((holders, inbox))
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.running.keys().copied()
    }

    pub fn kill_all(&mut self) -> Vec<u32> {
        let all: Vec<_> = self.numbers().collect();
        all.iter().for_each(|&number| _ = self.kill(number));
        all
    }

    async fn spawn(&mut self, endpoint: usize) -> Result<()> {
        let (process, ours) = child::start("holder", &[])?;
        (self.assignment.number, self.assignment.endpoint) = (self.assignment.number + 1, endpoint);
        let (number, notes, pid) =
            (self.assignment.number, self.notes.clone(), Pid::from_child(&process));
        self.running.insert(number, (endpoint, process));
        self.cores.iter().try_for_each(|cores| cores.pin_process(Some(pid)))?;
        ours.set_nonblocking(true)?;
        let mut link = BufReader::new(UnixStream::from_std(ours)?);
        send(&mut link, &self.assignment).await?;
        tokio::spawn(async move {
            while let Ok(note) = receive(&mut link).await {
                _ = notes.send((number, note));
            }
        });
        Ok(())
    }

    /// Kills a holder, and returns its endpoint.
    fn kill(&mut self, number: u32) -> Option<usize> {
        let (endpoint, mut process) = self.running.remove(&number)?;
        // These fail only for a process that has ended already.
        _ = process.kill().and_then(|()| process.wait());
        Some(endpoint)
    }

    fn signal(&self, number: u32, signal: Signal) -> Result<()> {
        let process = self.running.get(&number).map(|(_, process)| Pid::from_child(process));
        Ok(process.into_iter().try_for_each(|pid| kill_process(pid, signal))?)
    }
}

impl Drop for Holders {
    fn drop(&mut self) {
        self.kill_all();
    }
}

pub struct Faults {
    /// Present only if the run started the cluster itself.
    network: Option<Network>,
    nodes: usize,
    rng: SmallRng,
    start: Micros,
    second: Micros,
    /// Holders, and the second at which each is resumed.
    paused: BTreeMap<u32, Micros>,
    counts: BTreeMap<&'static str, usize>,
}

impl Faults {
    pub fn new(network: Option<Network>, nodes: usize, seed: u64, start: Micros) -> Self {
        let (paused, counts) = Default::default();
        Self {
            network,
            nodes,
            rng: SmallRng::seed_from_u64(seed),
            start,
            second: 0,
            paused,
            counts,
        }
    }

    /// Injects the faults that are due, and returns their descriptions.
    pub async fn strike(
        &mut self,
        holders: &mut Holders,
        ledger: &mut Ledger,
    ) -> Result<Vec<String>> {
        let mut told = Vec::new();
        while self.second < (now() - self.start) / SECOND {
            self.second += 1;
            for (holder, _) in self.paused.extract_if(.., |_, until| *until <= self.second) {
                holders.signal(holder, Signal::CONT)?;
            }
            let victim = holders.numbers().choose(&mut self.rng).expect("there are holders");
            if self.second % KILL_EVERY == 0 {
                let endpoint = holders.kill(victim).expect("it was running");
                ledger.killed(victim);
                holders.spawn(endpoint).await?;
                told.push(format!("killed holder {victim}"));
                self.count("holders_killed");
            } else if self.second % PAUSE_EVERY == 0 && !self.paused.contains_key(&victim) {
                let lasts = PAUSES[self.count("holders_paused") % PAUSES.len()];
                holders.signal(victim, Signal::STOP)?;
                self.paused.insert(victim, self.second + lasts);
                told.push(format!("paused holder {victim} for {lasts} s"));
            }
            told.extend(self.change_weather());
        }
        Ok(told)
    }

    pub fn end(&mut self, holders: &mut Holders) -> Result<()> {
        self.network
            .iter()
            .for_each(|network| network.change(|conditions| *conditions = Default::default()));
        self.paused.keys().try_for_each(|&holder| holders.signal(holder, Signal::CONT))
    }

    pub fn report(&self, report: &mut Report) {
        for name in ["holders_killed", "holders_paused", "nodes_cut_off", "lossy_seconds"] {
            report.set(name, self.counts.get(name).unwrap_or(&0));
        }
    }

    /// A node's holders reach it through its Unix socket, so they are cut off with it.
    fn change_weather(&mut self) -> Option<String> {
        let network = self.network.clone()?;
        let is_lossy = self.second % LOSS_EVERY >= LOSS_EVERY - LOSS_LASTS;
        network.change(|conditions| conditions.loss = if is_lossy { LOSS } else { 0.0 });
        is_lossy.then(|| self.count("lossy_seconds"));

        let since_first = Some(self.second - FIRST_CUT).filter(|since| *since >= 0)?;
        let (lasts, phase) =
            (CUTS[(since_first / CUT_EVERY) as usize % CUTS.len()], since_first % CUT_EVERY);
        if phase == lasts {
            network.change(|conditions| conditions.cuts.clear());
        }
        (phase == 0).then(|| {
            let node = self.rng.random_range(0..self.nodes);
            let pairs = (0..self.nodes).flat_map(|other| [(node, other), (other, node)]);
            network.change(|conditions| {
                conditions.cuts.extend(pairs.map(|(a, b)| (End::Node(a), End::Node(b))))
            });
            self.count("nodes_cut_off");
            format!("cut off node {} for {lasts} s", node + 1)
        })
    }

    /// Counts a fault, and returns how many of its kind came before.
    fn count(&mut self, name: &'static str) -> usize {
        let count = self.counts.entry(name).or_default();
        std::mem::replace(count, *count + 1)
    }
}
