//! Reading a node's copies back, and deciding what to do about damage.
//!
//! Nothing is changed until every copy has been judged. Each repair leaves the damage evident until
//! its last step, so a crash in the middle only means that the next start repairs it again.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, thread};

use tessel_core::disk::{Snapshot, Stored, StoredCopy};
use tessel_wire::log::{Point, Record};
use tessel_wire::{ClusterMap, HostId};

use crate::error::{Doing, Result, StoreError, survivable};
use crate::file::{self, Shelf};
use crate::log::{self, Appender, History, Replay};
use crate::snapshot::{self, Saved};

/// The folder that keeps the files last found damaged, for a person to look at.
const ASIDE: &str = "damaged";

type Snapshots = BTreeMap<HostId, Result<(Snapshot, Saved)>>;

pub fn recover(shelf: &Shelf, map: &ClusterMap) -> Result<(Appender, Stored)> {
    file::sync_folder(&shelf.path)?;
    let (replay, mut snapshots) = read_all(shelf)?;
    let mut replay = match replay {
        Ok(replay) => replay,
        Err(damage) => {
            snapshots.clear();
            start_over(shelf, map, damage)?
        }
    };
    let mut hosts: BTreeSet<_> = map.copies_on(shelf.owner.node).collect();
    hosts.extend(snapshots.keys().chain(replay.histories.keys()));

    let (mut stored, mut damaged) = (Stored::new(), Vec::new());
    for host in hosts {
        let history = replay.histories.remove(&host).unwrap_or_default();
        let blank = StoredCopy { ballot: replay.ledger.ballot(host), ..StoredCopy::default() };
        let alone = is_only_copy(shelf, map, host);
        match rebuild(shelf, host, snapshots.remove(&host), history, alone) {
            Ok((copy, saved)) => {
                replay.ledger.note_saved(host, saved);
                stored.insert(host, copy);
            }
            Err(damage) if alone => return Err(only_copy(host, damage)),
            Err(damage) => {
                tracing::warn!("{damage}; THIS COPY OF HOST {host} IS LOST, and will be refilled");
                damaged.push(snapshot::name(host));
                stored.insert(host, blank);
            }
        }
    }
    if !damaged.is_empty() {
        set_aside(shelf, damaged)?;
    }
    remove_drafts(shelf)?;
    Ok((resume(shelf, replay, &stored)?, stored))
}

/// Reads the log and every snapshot, side by side. The inner errors are damage.
fn read_all(shelf: &Shelf) -> Result<(Result<Replay>, Snapshots)> {
    let names = file::names(&shelf.path)?;
    thread::scope(|scope| {
        let loading: Vec<_> = (names.iter().filter_map(|name| snapshot::host_of(name)))
            .map(|host| (host, scope.spawn(move || snapshot::load(shelf, host))))
            .collect();
        let replay = survivable(log::read(shelf))?;
        let loaded = loading.into_iter().map(|(host, thread)| {
            Ok((host, survivable(thread.join().expect("loading does not panic"))?))
        });
        Ok((replay, loaded.collect::<Result<_>>()?))
    })
}

fn rebuild(
    shelf: &Shelf,
    host: HostId,
    found: Option<Result<(Snapshot, Saved)>>,
    history: History,
    alone: bool,
) -> Result<(StoredCopy, Saved)> {
    let path = shelf.path.join(snapshot::name(host));
    let (snapshot, saved) = found.transpose()?.unzip();
    if snapshot.is_none() && (alone || history.floor > 0) {
        return Err(StoreError::damaged(&path, "it is missing"));
    }
    let saved = saved.unwrap_or_default();
    if saved.point.index < history.floor {
        return Err(StoreError::damaged(&path, "it is older than one that was saved"));
    }
    let copy = StoredCopy::replay(snapshot, history.records);
    Ok((copy.map_err(|gap| StoreError::damaged(&path, gap))?, saved))
}

/// There is no telling whose records a damaged log has lost, so every copy goes with it.
fn start_over(shelf: &Shelf, map: &ClusterMap, damage: StoreError) -> Result<Replay> {
    if let Some(&host) = map.hosts.keys().find(|&&host| is_only_copy(shelf, map, host)) {
        return Err(only_copy(host, damage));
    }
    tracing::warn!("{damage}; EVERY COPY ON THIS NODE IS LOST, and will be refilled");
    let mut names = file::names(&shelf.path)?;
    names.retain(|name| log::owns(name) || snapshot::host_of(name).is_some());
    set_aside(shelf, names)?;
    log::create(shelf)?;
    log::read(shelf)
}

/// Entries that were dropped in reading back are still in the log. A restart after them keeps a
/// later reading from joining them to the entries that come next.
fn resume(shelf: &Shelf, replay: Replay, stored: &Stored) -> Result<Appender> {
    let restarts: Vec<_> = (stored.iter())
        .filter(|&(&host, copy)| copy.entries.is_empty() && replay.ledger.has_entries(host))
        .map(|(&host, copy)| {
            let base = copy.snapshot.as_ref().map_or(Point::default(), |snapshot| snapshot.point);
            (host, vec![Record::Restart(base)])
        })
        .collect();
    let mut log = Appender::resume(shelf, replay)?;
    if !restarts.is_empty() {
        log.append(&restarts)?;
    }
    let manifest = log.ledger().lock().manifest();
    manifest.save(shelf)?;
    Ok(log)
}

fn is_only_copy(shelf: &Shelf, map: &ClusterMap, host: HostId) -> bool {
    map.hosts.get(&host).is_some_and(|copies| *copies == [shelf.owner.node])
}

fn only_copy(host: HostId, damage: StoreError) -> StoreError {
    StoreError::OnlyCopy { host, damage: Box::new(damage) }
}

fn set_aside(shelf: &Shelf, names: Vec<String>) -> Result<()> {
    let aside = shelf.path.join(ASIDE);
    file::remove_folder(&aside)?;
    fs::create_dir(&aside).doing("create", &aside)?;
    for name in names.iter().filter(|name| shelf.path.join(name).exists()) {
        file::rename(&shelf.path.join(name), &aside.join(name))?;
    }
    file::sync_folder(&shelf.path)
}

fn remove_drafts(shelf: &Shelf) -> Result<()> {
    (file::names(&shelf.path)?.iter().map(|name| shelf.path.join(name)))
        .filter(|path| path.extension().is_some_and(|extension| extension == file::UNFINISHED))
        .try_for_each(|path| fs::remove_file(&path).doing("remove", &path))
}
