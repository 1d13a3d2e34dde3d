//! `tessel node --nodes`: several nodes on one machine, since each has only one event loop.
//!
//! The command starts itself again for each node, and tells each process which **sibling** it is. A
//! sibling takes its folder and ports from the command's. All siblings also listen on the command's
//! own port, and the kernel spreads connections among them, so nothing passes through the first
//! process.

use std::fs::{self, File};
use std::io::{self, PipeReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::str::FromStr;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tessel_launch::LIFELINE_VARIABLE;
use tessel_server::Listener;
use tessel_store::Folder;

use crate::settings::{DEFAULT_ADDRESS, Settings};

/// It is set to `NUMBER/COUNT` for each sibling.
const SIBLING_VARIABLE: &str = "TESSEL_SIBLING";
/// One core for the event loop, part of one for the disk, and the rest for the kernel and the
/// workers.
const CORES_PER_NODE: usize = 4;
const MAX_NODES: u16 = 256;
/// The file in `--dir` that says how many nodes last ran there.
const COUNT_FILE: &str = "nodes";
/// The pause before a node that has failed is started again. It doubles while the node keeps failing.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// The value of `--nodes`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Nodes {
    Auto,
    Exactly(u16),
}

impl FromStr for Nodes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.parse()) {
            ("auto", _) => Ok(Self::Auto),
            (_, Ok(count @ 1..=MAX_NODES)) => Ok(Self::Exactly(count)),
            _ => Err(format!("expected `auto`, or a number from 1 to {MAX_NODES}")),
        }
    }
}

impl TryFrom<toml::Value> for Nodes {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::Integer(count) => count.to_string().parse(),
            other => other.as_str().unwrap_or_default().parse(),
        }
    }
}

impl Nodes {
    /// How many nodes to run in `dir`. A folder that has been used keeps its number of nodes,
    /// whatever the number of cores.
    fn count(self, dir: &Path, cores: usize) -> Result<u16> {
        let is_used = |&number: &u16| dir.join(folder_name(number)).exists();
        let used = (1..=MAX_NODES).rfind(is_used);
        match (self, used) {
            (Self::Auto, _) => {
                let fitting = (cores / CORES_PER_NODE).clamp(1, MAX_NODES.into()) as u16;
                Ok(recorded_count(dir).max(used).unwrap_or(fitting))
            }
            (Self::Exactly(count), Some(used)) if count < used => bail!(
                "{} holds {used} nodes; to run fewer, `tessel remove` the last and delete their folders",
                dir.display()
            ),
            (Self::Exactly(count), _) => Ok(count),
        }
    }
}

/// How many nodes last ran in `dir`. Their folders cannot show that, since the last may be lost.
fn recorded_count(dir: &Path) -> Option<u16> {
    let count = fs::read_to_string(dir.join(COUNT_FILE)).ok()?.trim().parse().ok();
    count.filter(|count| (1..=MAX_NODES).contains(count))
}

fn record_count(dir: &Path, count: u16) -> io::Result<()> {
    if recorded_count(dir) == Some(count) {
        return Ok(());
    }
    fs::create_dir_all(dir)?;
    let draft = dir.join(COUNT_FILE).with_extension("new");
    fs::write(&draft, format!("{count}\n"))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, dir.join(COUNT_FILE))?;
    File::open(dir)?.sync_all()
}

fn folder_name(number: u16) -> String {
    format!("node-{number}")
}

/// One of a machine's nodes. They are numbered from 1.
#[derive(Clone, Copy)]
pub struct Sibling {
    number: u16,
    count: u16,
    shared_port: u16,
}

impl Sibling {
    /// Which sibling this process is, if it is one. Its `settings` are then changed to its own.
    pub fn of_this_process(settings: &mut Settings) -> Result<Option<Self>> {
        let Ok(text) = env::var(SIBLING_VARIABLE) else { return Ok(None) };
        let parse =
            |(number, count): (&str, &str)| number.parse::<u16>().ok().zip(count.parse().ok());
        let (number, count) = (text.split_once('/').and_then(parse))
            .with_context(|| format!("only `tessel node --nodes` sets {SIBLING_VARIABLE}"))?;
        let listen = settings.listen.get_or_insert(DEFAULT_ADDRESS.into());
        let shared_port = split(listen)?.1;
        for address in settings.listen.iter_mut().chain(&mut settings.advertise) {
            *address = shift_port(address, number.into())?;
        }
        if let Some(http) = &mut settings.http {
            *http = shift_port(http, i32::from(number) - 1)?;
        }
        settings.dir.iter_mut().for_each(|dir| dir.push(folder_name(number)));
        Ok(Some(Self { number, count, shared_port }))
    }

    /// What its lines in the log begin with.
    pub fn name(self) -> String {
        folder_name(self.number)
    }

    /// Has its listener share the machine's port. With no `seeds` on other machines, it is given its
    /// siblings, from which it can learn who it is if its folder is lost.
    pub fn share_port(self, listener: Listener, seeds: &mut Vec<String>) -> Result<Listener> {
        let address_of = |number: u16| {
            shift_port(listener.address(), i32::from(number) - i32::from(self.number))
        };
        let siblings = (1..=self.count).map(address_of).collect::<Result<Vec<_>>>()?;
        let machine = address_of(0)?;
        seeds.retain(|seed| *seed != machine);
        if seeds.is_empty() {
            seeds.clone_from(&siblings);
        }
        Ok(listener.share_port(self.shared_port, siblings)?)
    }
}

fn split(address: &str) -> Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.with_context(|| format!("`{address}` is not an address; write it as HOST:PORT"))
}

fn shift_port(address: &str, by: i32) -> Result<String> {
    let (host, port) = split(address)?;
    let shifted = u16::try_from(i32::from(port) + by).ok().filter(|_| port != 0);
    let port =
        shifted.with_context(|| format!("--nodes needs fixed ports that follow {address}"))?;
    Ok(format!("{host}:{port}"))
}

/// Runs the siblings until they have been told to stop or been removed, or all have failed at once.
pub fn supervise(nodes: Nodes, settings: &Settings) -> Result<()> {
    let dir = settings.dir()?;
    ensure!(settings.core.is_none(), "--core is for one node, and cannot be used with --nodes");
    ensure!(
        !Folder::is_at(dir),
        "{} is a single node's folder; give --nodes a folder of its own",
        dir.display()
    );
    let count = nodes.count(dir, thread::available_parallelism()?.get())?;
    record_count(dir, count).with_context(|| format!("could not write to {}", dir.display()))?;
    tracing::info!("running {count} nodes");

    let (mut signals, (post, signalled)) =
        (Signals::new([SIGINT, SIGTERM, SIGCHLD])?, mpsc::channel());
    thread::spawn(move || signals.forever().try_for_each(|signal| post.send(signal)));
    // If this process is killed, the siblings see the pipe close and exit.
    let (lifeline, _held_open) = io::pipe()?;
    let mut siblings: Vec<_> = (1..=count).map(|number| Supervised::new(number, count)).collect();
    let mut is_stopping = false;
    loop {
        for sibling in &mut siblings {
            sibling.reap()?;
            sibling.start_at.take_if(|_| is_stopping);
            sibling.start_if_due(&lifeline)?;
        }
        let next_start = siblings.iter().filter_map(|sibling| sibling.start_at).min();
        if siblings.iter().all(|sibling| sibling.process.is_none()) {
            ensure!(next_start.is_none(), "every node has stopped; the lines above say why");
            return Ok(());
        }
        let wait = next_start.map_or(Duration::MAX, |at| at - Instant::now());
        if let Ok(SIGINT | SIGTERM) = signalled.recv_timeout(wait) {
            let signal = if is_stopping { Signal::INT } else { Signal::TERM };
            is_stopping = true;
            siblings.iter().for_each(|sibling| sibling.signal(signal));
        }
    }
}

struct Supervised {
    number: u16,
    count: u16,
    /// The running process, and when it was started.
    process: Option<(Child, Instant)>,
    start_at: Option<Instant>,
    pause: Duration,
}

impl Supervised {
    fn new(number: u16, count: u16) -> Self {
        Self { number, count, process: None, start_at: Some(Instant::now()), pause: Duration::ZERO }
    }

    fn start_if_due(&mut self, lifeline: &PipeReader) -> Result<()> {
        if self.start_at.take_if(|at| *at <= Instant::now()).is_some() {
            // This path names the running program, even if its file has since been replaced.
            let process = Command::new("/proc/self/exe")
                .arg0(env::args_os().next().unwrap_or_default())
                .args(env::args_os().skip(1))
                .env(SIBLING_VARIABLE, format!("{}/{}", self.number, self.count))
                .env(LIFELINE_VARIABLE, "1")
                .stdin(lifeline.try_clone()?)
                // Use a separate process group. Otherwise Ctrl-C would reach the node twice, and it
                // would stop without handing over.
                .process_group(0)
                .spawn();
            self.process = Some((process.context("could not start a node")?, Instant::now()));
        }
        Ok(())
    }

    /// Reaps the nodes that have exited. A node that exits without an error was stopped or removed,
    /// and is not restarted.
    fn reap(&mut self) -> Result<()> {
        let Some((process, started)) = &mut self.process else { return Ok(()) };
        let Some(status) = process.try_wait()? else { return Ok(()) };
        if !status.success() {
            let had_recovered = started.elapsed() > LONGEST_PAUSE;
            let doubled = if had_recovered { Duration::ZERO } else { 2 * self.pause };
            self.pause = doubled.clamp(FIRST_PAUSE, LONGEST_PAUSE);
            self.start_at = Some(Instant::now() + self.pause);
            tracing::warn!(again_in = ?self.pause, "{} ended ({status})", folder_name(self.number));
        }
        self.process = None;
        Ok(())
    }

    fn signal(&self, signal: Signal) {
        if let Some((process, _)) = &self.process {
            // Until it is reaped its pid cannot be reused, and signalling it cannot fail.
            _ = kill_process(Pid::from_child(process), signal);
        }
    }
}

#[test]
fn the_number_of_nodes_follows_the_cores_until_the_folder_has_been_used() {
    let dir = tempfile::tempdir().unwrap();
    let count = |nodes: &str, cores| nodes.parse::<Nodes>().unwrap().count(dir.path(), cores).ok();
    assert_eq!([2, 4, 32].map(|cores| count("auto", cores)), [1, 1, 8].map(Some));
    fs::create_dir(dir.path().join("node-3")).unwrap();
    assert_eq!(["auto", "2", "5"].map(|nodes| count(nodes, 32)), [Some(3), None, Some(5)]);
}
