//! Workers that fork, and whose children use the handles that they inherited.
//!
//! A **forker** builds a chain and forks. The child does nothing until the run closes its standard
//! input, several collections later. Meanwhile the parent exits, is killed, or drops the chain. The
//! child then connects and enrols, as the Python package does for its children, and walks the
//! chain.

#![allow(unsafe_code)]

use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{self, Command, Stdio};
use std::time::Duration;
use std::{env, mem, thread};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::process::{Signal, WaitOptions, getpid, kill_process, wait};
use tessel::Error;
use tessel::binding::{self, Fork, Holder};
use tessel::blocking::{Tessel, Wait};

use crate::chain;
use crate::chain::{Action, Chain};
use crate::clock::{COLLECT_EVERY, HEALED_TIMEOUT, now};
use crate::journal::{Event, Journal};

/// The process number of the journal that a run's forkers and their children share.
pub const FORKERS: usize = usize::MAX;

const FORKED: &str = "forked";
const WALKED: &str = "walked";

#[derive(clap::Args, Debug)]
pub struct Forker {
    run: PathBuf,
    addresses: String,
    parent: Parent,
}

/// What the parent does straight after the fork.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Parent {
    Exits,
    Dies,
    Drops,
}

/// Runs one forker and its child to their end.
pub fn fork_worker(run: &Path, addresses: &[String], rng: &mut StdRng) -> Result<()> {
    let parent = Parent::value_variants().choose(rng).expect("there are some");
    let mut command = Command::new(env::current_exe()?);
    command.args(["torture", "forker"]).arg(run).arg(addresses.join(","));
    command.arg(format!("{parent:?}").to_lowercase());
    let mut forker = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut said = BufReader::new(forker.stdout.take().expect("it is piped"));
    let mut lines = String::new();
    said.read_line(&mut lines)?;
    thread::sleep(Duration::from_nanos(COLLECT_EVERY * rng.random_range(2..12)));
    forker.stdin = None;
    said.read_to_string(&mut lines)?;
    forker.wait()?;
    ensure!(lines.lines().eq([FORKED, WALKED]), "a forker that {parent:?} said only {lines:?}");
    Ok(())
}

impl Forker {
    pub fn run(&self) -> Result<()> {
        limit_life();
        let (tessel, journal) = (self.connect()?, Journal::reopen(&self.run, FORKERS)?);
        let note = |chain: &Chain, action| {
            journal.write(&Event::Chain { at: now(), id: chain::id(chain), action })
        };
        let hosts = persist(|| tessel.hosts())?;
        let build = |tx: &tessel::blocking::Tx| {
            let mut links = chain::build(tx, &hosts[..hosts.len().min(3)], true)?;
            note(&links[0], Action::Built(links.iter().map(chain::id).collect()));
            Ok(links.swap_remove(0))
        };
        let chain = persist(|| tessel.atomically(build))?;

        let (holder, mut fork) = (Holder::of(tessel.as_async()), Fork::begin());
        fork.cover(&holder);
        // SAFETY: the only other thread is the library's. It locks nothing but the allocator, which
        // allows for forks, and the parent's connection, which the child neither uses nor drops.
        let child = unsafe { libc::fork() };
        ensure!(child >= 0, "could not fork: {}", io::Error::last_os_error());
        if child == 0 {
            let locks = [holder.liveness().cloned(), fork.liveness().cloned()];
            mem::forget((tessel, holder));
            let met = self.be_child(&chain, || locks.iter().flatten().for_each(|it| it.release()));
            note(&chain, Action::Walked(met.map_err(|error| error.to_string())));
            println!("{WALKED}");
            process::exit(0);
        }
        drop((fork, chain));
        println!("{FORKED}");
        match self.parent {
            Parent::Exits => tessel.close(),
            Parent::Dies => kill_process(getpid(), Signal::KILL)?,
            Parent::Drops => drop(wait(WaitOptions::empty())?),
        }
        Ok(())
    }

    /// Returns the ids of the links that it met.
    fn be_child(&self, inherited: &Chain, release_parent: impl FnOnce()) -> Result<Vec<String>> {
        limit_life();
        io::stdin().read_to_end(&mut Vec::new())?;
        let tessel = self.connect()?;
        let chain: Chain = binding::adopt(tessel.as_async(), inherited.id()).cast()?;
        persist(|| tessel.block_on(binding::enrol(tessel.as_async())))?;
        release_parent();
        // From here on, only the child's own session keeps the chain alive.
        thread::sleep(Duration::from_nanos(COLLECT_EVERY * 4));
        Ok(persist(|| tessel.atomically(|tx| chain::walk(tx, &chain).wait()))?)
    }

    fn connect(&self) -> tessel::Result<Tessel> {
        persist(|| Tessel::connect(&self.addresses))
    }
}

/// Has the process killed if it is stuck, or if the run and its cluster have gone.
fn limit_life() {
    // SAFETY: it only sets a timer.
    unsafe { libc::alarm(2 * HEALED_TIMEOUT.as_secs() as u32) };
}

/// Repeats `step` for as long as a fault is why it fails.
fn persist<T>(step: impl Fn() -> tessel::Result<T>) -> tessel::Result<T> {
    loop {
        match step() {
            Err(Error::Connect { .. } | Error::Unreachable(_) | Error::Disconnected) => {
                thread::sleep(Duration::from_millis(50))
            }
            result => return result,
        }
    }
}
