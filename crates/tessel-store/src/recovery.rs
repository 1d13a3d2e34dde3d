//! Reading a node's replicas back, and deciding what to do about damage.
//!
//! Nothing is changed until every replica has been judged. Each repair leaves the damage evident until
//! its last step, so a crash in the middle only means that the next start repairs it again.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, thread};

use tessel_io::disk::{Snapshot, Stored, StoredReplica};
use tessel_wire::log::{Point, Record};
use tessel_wire::{ClusterMap, HostId};

use crate::error::{Doing, Result, StoreError, survivable};
use crate::file::{self, OwnedDir};
use crate::folder::{PREDECESSORS, load_predecessors};
use crate::log::{self, Appender, History, Replay};
use crate::snapshot::{self, Saved};

/// The folder that keeps the files last found damaged, for a person to look at.
const ASIDE: &str = "damaged";

type Snapshots = BTreeMap<HostId, Result<(Snapshot, Saved)>>;

pub fn recover(dir: &OwnedDir, map: &ClusterMap) -> Result<(Appender, Stored)> {
    file::sync_folder(&dir.path)?;
    let (replay, mut snapshots) = read_all(dir)?;
    let mut replay = match replay {
        Ok(replay) => replay,
        Err(damage) => {
            snapshots.clear();
            start_over(dir, map, damage)?
        }
    };
    let mut hosts: BTreeSet<_> = map.replicas_on(dir.owner.node).collect();
    hosts.extend(snapshots.keys().chain(replay.histories.keys()));

    let (mut stored, mut damaged) = (Stored::new(), Vec::new());
    for host in hosts {
        let history = replay.histories.remove(&host).unwrap_or_default();
        let blank =
            StoredReplica { ballot: replay.ledger.ballot(host), ..StoredReplica::default() };
        let alone = is_only_replica(dir, map, host);
        match rebuild(dir, host, snapshots.remove(&host), history, alone) {
            Ok((replica, saved)) => {
                replay.ledger.note_saved(host, saved);
                stored.insert(host, replica);
            }
            Err(damage) if alone => return Err(only_replica(host, damage)),
            Err(damage) => {
                tracing::warn!(
                    "{damage}; THIS REPLICA OF HOST {host} IS LOST, and will be rebuilt"
                );
                damaged.push(snapshot::name(host));
                stored.insert(host, blank);
            }
        }
    }
    if !damaged.is_empty() {
        set_aside(dir, damaged)?;
    }
    remove_temporaries(dir)?;
    Ok((resume(dir, replay, &stored)?, stored))
}

/// Reads the log and every snapshot in parallel. The inner errors are damage.
fn read_all(dir: &OwnedDir) -> Result<(Result<Replay>, Snapshots)> {
    let names = file::names(&dir.path)?;
    thread::scope(|scope| {
        let loading: Vec<_> = (names.iter().filter_map(|name| snapshot::host_of(name)))
            .map(|host| (host, scope.spawn(move || snapshot::load(dir, host))))
            .collect();
        let replay = survivable(log::read(dir))?;
        let loaded = loading.into_iter().map(|(host, thread)| {
            Ok((host, survivable(thread.join().expect("loading does not panic"))?))
        });
        Ok((replay, loaded.collect::<Result<_>>()?))
    })
}

fn rebuild(
    dir: &OwnedDir,
    host: HostId,
    found: Option<Result<(Snapshot, Saved)>>,
    history: History,
    alone: bool,
) -> Result<(StoredReplica, Saved)> {
    let path = dir.path.join(snapshot::name(host));
    let (snapshot, saved) = found.transpose()?.unzip();
    if snapshot.is_none() && (alone || history.floor > 0) {
        return Err(StoreError::damaged(&path, "it is missing"));
    }
    let saved = saved.unwrap_or_default();
    if saved.point.index < history.floor {
        return Err(StoreError::damaged(&path, "it is older than one that was saved"));
    }
    let replica = StoredReplica::replay(snapshot, history.records);
    Ok((replica.map_err(|gap| StoreError::damaged(&path, gap))?, saved))
}

/// Sets a damaged log aside, with every replica. There is no way to tell whose records it has lost.
fn start_over(dir: &OwnedDir, map: &ClusterMap, damage: StoreError) -> Result<Replay> {
    if let Some(&host) = map.hosts.keys().find(|&&host| is_only_replica(dir, map, host)) {
        return Err(only_replica(host, damage));
    }
    tracing::warn!("{damage}; EVERY REPLICA ON THIS NODE IS LOST, and will be rebuilt");
    let mut names = file::names(&dir.path)?;
    names.retain(|name| log::owns(name) || snapshot::host_of(name).is_some());
    set_aside(dir, names)?;
    log::create(dir)?;
    log::read(dir)
}

/// Opens the log for appending. Entries that were dropped during recovery are still in it, so a
/// restart record is logged after them. That stops a later recovery from joining them to new
/// entries.
fn resume(dir: &OwnedDir, replay: Replay, stored: &Stored) -> Result<Appender> {
    let restarts: Vec<_> = (stored.iter())
        .filter(|&(&host, replica)| replica.entries.is_empty() && replay.ledger.has_entries(host))
        .map(|(&host, replica)| {
            let base =
                replica.snapshot.as_ref().map_or(Point::default(), |snapshot| snapshot.point);
            (host, vec![Record::Restart(base)])
        })
        .collect();
    let mut log = Appender::resume(dir, replay)?;
    if !restarts.is_empty() {
        log.append(&restarts)?;
    }
    let manifest = log.ledger().lock().manifest();
    manifest.save(dir)?;
    Ok(log)
}

fn is_only_replica(dir: &OwnedDir, map: &ClusterMap, host: HostId) -> bool {
    map.hosts.get(&host).is_some_and(|replicas| *replicas == [dir.owner.node])
}

fn only_replica(host: HostId, damage: StoreError) -> StoreError {
    StoreError::OnlyReplica { host, damage: Box::new(damage) }
}

/// The folder first records that it is rebuilding, or its blank replicas would pass for new ones.
fn set_aside(dir: &OwnedDir, names: Vec<String>) -> Result<()> {
    let mut predecessors = load_predecessors(dir)?.unwrap_or_default();
    predecessors.set_rebuilding(true);
    dir.save(PREDECESSORS, &predecessors)?;
    let aside = dir.path.join(ASIDE);
    file::remove_folder(&aside)?;
    fs::create_dir(&aside).doing("create", &aside)?;
    for name in names.iter().filter(|name| dir.path.join(name).exists()) {
        file::rename(&dir.path.join(name), &aside.join(name))?;
    }
    file::sync_folder(&dir.path)
}

pub fn remove_temporaries(dir: &OwnedDir) -> Result<()> {
    (file::names(&dir.path)?.iter().map(|name| dir.path.join(name)))
        .filter(|path| path.extension().is_some_and(|extension| extension == file::UNFINISHED))
        .try_for_each(|path| fs::remove_file(&path).doing("remove", &path))
}
