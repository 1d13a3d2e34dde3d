//! The flood of `--overload`: client processes that keep far more calls open than the cluster can
//! commit, beside the usual workers.
//!
//! A flood has four phases:
//!
//! 1. Before the first fault, each client keeps a few calls open. That measures the **capacity**.
//! 2. Each then keeps open four times as many calls as it has ever committed in a second.
//! 3. When the faults have ended, the overload goes on for a while in a settled cluster.
//! 4. The clients make no more calls, wait for the open ones, and read their variables once more.
//!
//! There are too many calls to record each. So a client checks its own answers, in a [`Ledger`],
//! and records only what was wrong and how many calls ended in each tenth of a second.
//!
//! [`Ledger`]: ledger::Ledger

mod client;
mod ledger;
pub mod output;

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, ensure};

pub use self::client::Client;
use self::output::{Entry, Tick};
use crate::clock::{HEALED_TIMEOUT, Nanos, SECOND, now};
use crate::findings::{Findings, Promise};

const WARM_UP: Duration = Duration::from_secs(1);
const MEASURING: Duration = Duration::from_secs(3);
/// The length of the third phase, and of the stretch over which the rate of commits is judged.
pub const CALM: Nanos = 10 * SECOND;
/// How long the usual workers go on after the flood, to show that the overload has ended.
const AFTERMATH: Duration = Duration::from_secs(2);
/// About how much longer a run's load lasts for having a flood.
pub const EXTRA_SECONDS: u64 = 30;

/// All that a flood leaves for the checks.
#[derive(Debug, Default)]
pub struct FloodRecord {
    /// Of all clients, in no order.
    pub ticks: Vec<Tick>,
    /// The first phase, without its warm-up.
    pub baseline: Range<Nanos>,
    /// The second and third phases.
    pub overload: Range<Nanos>,
    /// When the last client's last call ended, or else when the run gave up on it.
    pub drained: Nanos,
}

/// The clients of a flood. Dropping it kills them.
pub struct Flood {
    run: PathBuf,
    clients: Vec<Child>,
    baseline: Range<Nanos>,
}

impl Flood {
    /// Starts a client for each list of addresses, and returns when the overload has begun.
    pub fn start(run: &Path, routes: &[String], seed: u64) -> Result<Self> {
        let mut flood = Self { run: run.into(), clients: Vec::new(), baseline: 0..0 };
        for (number, addresses) in routes.iter().enumerate() {
            let mut command = Command::new(env::current_exe()?);
            command.args(["torture", "flood", addresses]);
            command.arg((seed ^ (number as u64).rotate_right(8)).to_string());
            command.stdout(File::create(flood.path(number, "jsonl"))?);
            command.stderr(File::create(flood.path(number, "log"))?);
            flood.clients.push(command.stdin(Stdio::piped()).spawn()?);
        }
        let give_up = now() + HEALED_TIMEOUT.as_nanos() as Nanos;
        for number in 0..routes.len() {
            while flood.entries(number)?.is_empty() {
                ensure!(now() < give_up, "the flood did not start. {}", flood.said(number));
                thread::sleep(Duration::from_millis(20));
            }
        }
        thread::sleep(WARM_UP);
        let start = now();
        thread::sleep(MEASURING);
        flood.baseline = start..now();
        for orders in flood.clients.iter_mut().filter_map(|client| client.stdin.as_mut()) {
            // A client that has died is reported at the end.
            _ = writeln!(orders, "overload");
        }
        Ok(flood)
    }

    /// Ends the flood, once the cluster has been overloaded for [`CALM`] since it was `healed`.
    pub fn finish(mut self, healed: Nanos, findings: &mut Findings) -> Result<FloodRecord> {
        thread::sleep(Duration::from_nanos((healed + CALM).saturating_sub(now())));
        self.clients.iter_mut().for_each(|client| client.stdin = None);
        let (baseline, overload) = (self.baseline.clone(), self.baseline.end..now());
        let mut record = FloodRecord { baseline, overload, ..FloodRecord::default() };
        let give_up = now() + 2 * HEALED_TIMEOUT.as_nanos() as Nanos;
        for number in 0..self.clients.len() {
            while self.clients[number].try_wait()?.is_none() && now() < give_up {
                thread::sleep(Duration::from_millis(20));
            }
            let failure = match self.clients[number].try_wait()? {
                Some(status) if status.success() => None,
                Some(status) => Some(format!("stopped by itself ({status})")),
                None => Some("still had calls open long after the load".into()),
            };
            if let Some(what) = failure {
                let said = self.said(number);
                findings.broke(Promise::P6, format!("flood client {number} {what}. {said}"));
            }
            let mut drained = now();
            for entry in self.entries(number)? {
                match entry {
                    Entry::Tick(tick) => record.ticks.push(tick),
                    Entry::Wrong(promise, what) => {
                        findings.broke(promise, format!("flood client {number}: {what}"));
                    }
                    Entry::Drained(at) => drained = at,
                }
            }
            record.drained = record.drained.max(drained);
        }
        drop(self);
        thread::sleep(AFTERMATH);
        Ok(record)
    }

    /// Reads a client's output, except for a last line that is still being written.
    fn entries(&self, number: usize) -> Result<Vec<Entry>> {
        let text = fs::read_to_string(self.path(number, "jsonl"))?;
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    fn said(&self, number: usize) -> String {
        fs::read_to_string(self.path(number, "log")).unwrap_or_default().trim().into()
    }

    fn path(&self, number: usize, extension: &str) -> PathBuf {
        self.run.join(format!("flood-{number}.{extension}"))
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        for client in &mut self.clients {
            _ = client.kill();
            _ = client.wait();
        }
    }
}

impl FloodRecord {
    /// The calls that their deadlines left in doubt.
    pub fn doubts(&self) -> u64 {
        self.ticks.iter().map(|tick| tick.doubts).sum()
    }
}
