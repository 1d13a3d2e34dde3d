//! Takes backups during the load and the faults, and restores a new cluster from the last one.
//!
//! One node of the new cluster then comes back with its folder from before the restore, and asks to
//! join. Everything that the run wrote is read three times: before that, after it, and with that
//! node dead.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tessel::{TVar, Tessel};
use tessel_launch::{Cluster, Plan};
use tokio::runtime::Runtime;

use crate::clock::{HEALED_TIMEOUT, Nanos, now};
use crate::disks;
use crate::retry::persist;
use crate::timer_group::TimerCall;
use crate::world::World;

const BACK_UP_EVERY: Duration = Duration::from_secs(3);

/// A backup, and when the command that took it ran.
pub struct Backup {
    file: PathBuf,
    pub span: Range<Nanos>,
}

/// What a restored cluster holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    /// For each timer group, how many more items and jobs had gone in than came out.
    pub left_at_timer_groups: Vec<i64>,
    /// The non-empty lists, by key.
    pub lists: HashMap<u64, Vec<i64>>,
    pub balances: Vec<i64>,
    /// By process and task.
    pub tallies: HashMap<(usize, usize), i64>,
}

/// The result of a restore.
pub struct Restored {
    /// When its backup was taken.
    pub span: Range<Nanos>,
    /// Each reading, with the circumstances in which it was made.
    pub readings: Vec<(&'static str, Contents)>,
}

/// Takes backups until `stop` is closed. Returns those that succeeded. Only the last is still on
/// disk.
pub fn keep_backing_up(addresses: &[String], run: &Path, stop: Receiver<()>) -> Vec<Backup> {
    let mut taken = Vec::<Backup>::new();
    while stop.recv_timeout(BACK_UP_EVERY) == Err(RecvTimeoutError::Timeout) {
        // A fault may make a backup fail.
        if let Ok(backup) = Backup::take(addresses, run, Duration::from_secs(1)) {
            taken.last().inspect(|earlier| _ = fs::remove_file(&earlier.file));
            taken.push(backup);
        }
    }
    taken
}

impl Backup {
    pub fn take(addresses: &[String], run: &Path, timeout: Duration) -> Result<Self> {
        let (start, seconds) = (now(), timeout.as_secs().to_string());
        let file = run.join(format!("backup-{start}"));
        tessel("backup", &file, &["--address", &addresses.join(","), "--timeout", &seconds])?;
        Ok(Self { file, span: start..now() })
    }

    /// Restores the backup into `nodes` new nodes, and reads the world named `name`.
    pub fn restore(
        &self,
        runtime: &Runtime,
        run: &Path,
        nodes: usize,
        (name, processes): (&str, usize),
    ) -> Result<Restored> {
        let mut cluster =
            Plan::new(tessel_launch::server_program()?, run.join("restored"), nodes).lay_out()?;
        (0..nodes).try_for_each(|index| cluster.node_mut(index).restart())?;
        let (victim, old_folder) = (nodes / 2, run.join("before-the-restore"));
        await_token(cluster.node(victim).dir())?;
        disks::copy(cluster.node(victim).dir(), &old_folder)?;
        tessel("restore", &self.file, &[&cluster.addresses().join(",")])?;

        let read = |cluster: &mut Cluster| {
            cluster.wait_until_settled(HEALED_TIMEOUT)?;
            let addresses = cluster.addresses();
            let reading = async {
                tokio::time::timeout(HEALED_TIMEOUT, read(&addresses, name, processes)).await
            };
            runtime.block_on(reading).context("the reading did not end")?
        };
        let mut readings = vec![("after the restore", read(&mut cluster)?)];
        // Below three nodes a host has one replica, whose disk must survive.
        if nodes >= 3 {
            let seed = cluster.node(0).address().to_owned();
            let node = cluster.node_mut(victim);
            node.kill();
            disks::copy(&old_folder, node.dir())?;
            node.add_flags(&["--join", &seed]);
            node.restart()?;
            readings.push(("once an old folder was back", read(&mut cluster)?));
            cluster.node_mut(victim).kill();
            readings.push(("once that node was dead", read(&mut cluster)?));
        }
        Ok(Restored { span: self.span.clone(), readings })
    }
}

fn tessel(command: &str, file: &Path, args: &[&str]) -> Result<()> {
    let Output { status, stderr, .. } = Command::new(tessel_launch::server_program()?)
        .arg(command)
        .arg(file)
        .args(args)
        .output()?;
    ensure!(status.success(), "{command} failed: {}", String::from_utf8_lossy(&stderr).trim());
    Ok(())
}

/// A node draws its token once it is waiting to be made part of a cluster.
fn await_token(folder: &Path) -> Result<()> {
    let deadline = Instant::now() + HEALED_TIMEOUT;
    while !folder.join("token").exists() {
        ensure!(Instant::now() < deadline, "a new node did not start");
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

async fn read(addresses: &[String], name: &str, processes: usize) -> Result<Contents> {
    let tessel = Tessel::connect(addresses).await?;
    let world: TVar<World> = persist(async || tessel.lookup(name).await).await?;
    let world = persist(async || tessel.atomically(async |tx| world.read(tx).await).await).await?;
    let balances = async |tx: &tessel::Tx| {
        try_join_all(world.accounts.iter().map(|account| account.count(tx))).await
    };
    let mut contents = Contents {
        balances: persist(async || tessel.atomically(balances).await).await?,
        tallies: world.read_tallies(&tessel, processes).await?,
        lists: HashMap::new(),
        left_at_timer_groups: Vec::new(),
    };
    for (place, timer_group) in world.timer_groups.iter().enumerate() {
        let clear = async || {
            let mut found = false;
            for timer_call in TimerCall::clearing(place) {
                let serve =
                    async |tx: &tessel::Tx| timer_group.serve(tx, timer_call, &mut None).await;
                found |= persist(async || tessel.atomically(serve).await).await?.is_some();
            }
            Ok(found)
        };
        contents.left_at_timer_groups.push(timer_group.drain(&tessel, clear).await?);
    }
    for era in 0..world.eras {
        let vars: Vec<_> = world.keys(era).map(|key| world.list(key)).collect::<Result<_, _>>()?;
        let lists = async || tessel.atomically(async |tx| tx.read_many(&vars).await).await;
        let lists = world.keys(era).zip(persist(lists).await?);
        contents.lists.extend(lists.filter(|(_, list)| !list.is_empty()));
    }
    tessel.close().await;
    Ok(contents)
}
