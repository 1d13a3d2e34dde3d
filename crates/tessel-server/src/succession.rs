//! Deciding whether a folder may start, when another process may be running as the same node.
//!
//! The peers of a replica keep two such processes apart (`fencing.rs` in `tessel-node`). This module
//! gives them what they need from the folder. If [`provenance`](crate::provenance) cannot prove that
//! the folder is in place, the folder begins a new lineage, and records the process that it takes
//! over from as a predecessor. That leaves two cases, and each has a file in the folder that an
//! operator can delete to overrule it.
//!
//! - A process that was superseded leaves the file `superseded`, so that it is refused at once when
//!   its supervisor restarts it. Without that file the folder starts as a replacement.
//! - A host's only replica has no peer to refuse an earlier process. So a running node describes
//!   itself in the file `running`, which a copy of its folder has too. A folder with such a replica
//!   starts only if the process in that file is shown to be dead. The same goes for a host with a
//!   majority of its replicas among the siblings of `--nodes`, whose folders are copied together. Other
//!   nodes find out from each other's answers that they were copied together (`replica/rejoin/verdict.rs`).

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use tessel_node::{Origin, add_predecessors, confirmed_claim};
use tessel_process::{LivenessLock, worker_process};
use tessel_store::{Folder, Mark, Replacing};
use tessel_wire::reclaim::Holder;
use tessel_wire::{AddressClaim, NodeId, Predecessor, PredecessorId, SessionId, StopMarks};

use crate::process::{Machine, machine_of};
use crate::provenance::{LastStart, Occupant, Site, presence};
use crate::{NodeError, machines, relocation, system};

/// This process's use of a folder.
pub struct Tenure {
    path: PathBuf,
    _alive: Option<LivenessLock>,
    _present: Option<LivenessLock>,
}

impl Tenure {
    /// Makes a member's folder ready to start at `address`, or fails if it must not.
    pub fn prepare(
        folder: &mut Folder,
        address: &str,
        seeds: &[String],
        has_siblings: bool,
    ) -> Result<(), NodeError> {
        let (identity, mut map) = folder.membership().expect("only a member can have a rival");
        let (node, path) = (identity.node, folder.path().to_owned());
        let (origin, rival) = match Mark::Replacing.read(&path)? {
            None => (None, AddressClaim::default()),
            Some(Replacing::Empty) => (Some(Origin::Empty), AddressClaim::default()),
            Some(Replacing::Retired(rival)) => (Some(Origin::TakenBack), rival),
        };
        if Mark::Superseded.path(&path).exists() {
            return Err(replaced(&path, node, address, &rival));
        }
        machines::check(&map, node, seeds)?;
        let (machine, last) = (machine_of(folder)?, LastStart::read(&path)?);
        if let Some(occupant) = last.as_ref().and_then(|last| last.occupant.as_ref()) {
            check_lone_replicas(folder, &machine, occupant, address, has_siblings)?;
        }
        let found = last.as_ref().map_or(Ok(Origin::InPlace), |it| it.origin(folder, &machine))?;
        let (is_marked, origin) = (origin.is_some(), origin.unwrap_or(found));
        if let Some(confirmed) = confirmed_claim(&map, node, &folder.runs()?) {
            Arc::make_mut(&mut map).accept(node, confirmed);
            folder.enrol(identity, &map, &[])?;
        }
        let (own, saved) = (map.claim(node).unwrap_or_default(), folder.predecessors()?);
        let mut predecessors = saved.clone().unwrap_or_default();
        let (mut latest, mut claim) = (own.clone(), None);
        if origin.must_claim(&map, node, address) {
            latest = relocation::latest_claim(&map, node, seeds)?;
            latest.generation = latest.generation.max(rival.generation);
            let (clock, nonce) = (SystemTime::now().into(), system::random());
            let next = origin.next_claim(address, &own, &latest, &mut predecessors, clock, nonce);
            claim = Some(next.ok_or_else(|| retire(&path, node, address, &latest))?);
            relocation::check_vacated([&own, &latest], address, map.cluster, node)?;
        }

        // Each step is saved before the next, so a crash only makes the next start repeat some.
        // A folder that has run, and has no record of where, may hold a copy of another's `store`.
        let is_untraced = last.is_none() && folder.runs()?.contains_key(&node);
        // Another boot may be that of a clone, whose original is only frozen.
        let original = last.filter(|it| found != Origin::InPlace || it.site.boot != machine.boot());
        let original =
            original.map(|it| describe(folder, &machine, node, it, &own.address)).transpose()?;
        let other = (is_marked || latest > own).then(|| unseen(latest.address));
        // A file that cannot be read may have named anyone.
        let unread = (saved.is_none() || is_untraced).then(|| unseen(own.address));
        // No one can have reached a program that did not listen.
        let new = [unread, original, other].into_iter().flatten();
        add_predecessors(
            &mut predecessors,
            new.filter(|it| !it.address.is_empty()),
            origin,
            &map,
            node,
        );
        if is_untraced || saved.is_none() {
            predecessors.set_rebuilding(true);
        }
        if saved.as_ref() != Some(&predecessors) {
            folder.save_predecessors(&predecessors)?;
        }
        if let Some(claim) = claim {
            tracing::info!(?origin, address, "this node takes over from its earlier processes");
            let mut map = (*map).clone();
            map.accept(node, claim);
            folder.enrol(identity, &map, &[])?;
        }
        Site::record(folder, &machine)?;
        if is_marked {
            Mark::Replacing.remove_durably(&path)?;
        }
        Ok(())
    }

    /// Records in the folder that this process is using it.
    pub fn begin(folder: &Folder, address: &str) -> Result<Self, NodeError> {
        let session = SessionId(system::random());
        let (process, _alive) = worker_process(session);
        let (connection, node) = Default::default();
        let holder = Holder { session, connection, node, process: process.into() };
        let occupant = Occupant { holder, address: address.into(), lock: folder.lock_identity()? };
        Mark::Running.write(folder.path(), &occupant)?;
        let _present = LivenessLock::take(presence(occupant.lock)).ok();
        Ok(Self { path: folder.path().into(), _alive, _present })
    }

    /// The stop marks that the folder has from its last clean stop.
    pub fn stop_marks(&self) -> Result<StopMarks, NodeError> {
        Ok(Mark::Stopped.read(&self.path)?.unwrap_or_default())
    }

    /// Records that the node has stopped cleanly, with these `marks`.
    pub fn end(&self, marks: &StopMarks) {
        if self.stop_marks().ok().as_ref() != Some(marks)
            && let Err(error) = Mark::Stopped.write(&self.path, marks)
        {
            tracing::warn!(%error, "could not record the stop, so a reboot may need an operator");
        }
    }

    /// Records that the node, which is at `address`, has been superseded by a process with the claim
    /// `rival`. Returns the error that says so.
    pub fn give_way(&self, node: NodeId, address: &str, rival: &AddressClaim) -> NodeError {
        retire(&self.path, node, address, rival)
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        // A file that stays only makes the next start look for proof.
        _ = Mark::Running.remove(&self.path);
    }
}

/// Fails if the folder could serve a host without any other machine, and `last` may be running.
fn check_lone_replicas(
    folder: &Folder,
    machine: &Machine,
    last: &Occupant,
    address: &str,
    has_siblings: bool,
) -> Result<(), NodeError> {
    let (identity, map) = folder.membership().expect("only a member has replicas");
    let node = identity.node;
    let machine_of = |node| map.members.get(&node).map(|member| &member.machine);
    let is_here = |it| it == node || (has_siblings && machine_of(it) == machine_of(node));
    let needs_no_peer = |replicas: &[NodeId]| {
        let here = replicas.iter().filter(|&&it| is_here(it)).count();
        replicas.contains(&node) && 2 * here > replicas.len()
    };
    let host = map.hosts.iter().find(|(_, replicas)| needs_no_peer(replicas));
    let Some((&host, _)) = host else { return Ok(()) };
    // This is weaker than being in place, or a lone node in a container could not start by itself after
    // a power cut. The disk must be the same device in the same boot, or else the node must be where it
    // was.
    let lock = folder.lock_identity()?;
    let is_same_disk =
        last.lock.device == lock.device && last.holder.process.boot == machine.boot();
    let has_its_lock = last.lock.file == lock.file && (is_same_disk || last.address == address);
    // No one can have reached a program that did not listen, so its copy is just another one.
    if has_its_lock || last.address.is_empty() || machine.has_lost(&last.holder) {
        return Ok(());
    }
    let mark = Mark::Running.path(folder.path());
    Err(NodeError::MayBeRunning { node, host, address: last.address.clone(), mark })
}

/// The process that last used this folder, or the one that it was copied from.
fn describe(
    folder: &Folder,
    here: &Machine,
    node: NodeId,
    last: LastStart,
    address: &str,
) -> Result<Predecessor, NodeError> {
    let running = last.occupant.filter(|occupant| !here.has_lost(&occupant.holder));
    let pid = running.map(|occupant| occupant.holder.process.pid);
    let (run, machine) = (folder.runs()?.remove(&node), Some(last.site.machine));
    let started_us = run.filter(|_| pid.is_some()).map(|run| run.generation);
    Ok(Predecessor { machine, pid, started_us, ..unseen(address.into()) })
}

/// A process on a folder of which this one knows only the address.
fn unseen(address: String) -> Predecessor {
    let id = PredecessorId(system::random() as u32);
    Predecessor { id, address, machine: None, pid: None, started_us: None }
}

fn retire(folder: &Path, node: NodeId, address: &str, rival: &AddressClaim) -> NodeError {
    // In this order, since the second file without the first would let the folder take the node back.
    let replacing = Replacing::Retired(rival.clone());
    let marked = Mark::Superseded
        .write(folder, &())
        .and_then(|()| Mark::Replacing.write(folder, &replacing));
    if let Err(error) = marked {
        tracing::error!(%error, "could not mark the folder; do not start a node on it again");
    }
    replaced(folder, node, address, rival)
}

fn replaced(folder: &Path, node: NodeId, address: &str, rival: &AddressClaim) -> NodeError {
    let address = Some(rival.address.clone()).filter(|it| it != address && !it.is_empty());
    NodeError::Replaced { node, address, mark: Mark::Superseded.path(folder) }
}

/// A snapshot's lock has the inode of the original's, which is still locked on another device.
#[test]
fn a_mounted_snapshot_of_a_running_nodes_disk_is_a_copy() {
    use tessel_store::Identity;
    use tessel_wire::{ClusterId, Member};

    let dir = tempfile::tempdir().unwrap();
    let mut folder = Folder::open(dir.path()).unwrap();
    let member = Member { permanent: true, ..Member::default() };
    let map = tessel_placement::found(ClusterId(1), vec![member]);
    folder.enrol(Identity { node: NodeId(1), token: 1 }, &map, &[]).unwrap();
    let _original = Tenure::begin(&folder, "old:1").unwrap();
    Tenure::prepare(&mut folder, "new:1", &[], false).unwrap();

    let mut original: Occupant = Mark::Running.read(folder.path()).unwrap().unwrap();
    original.lock.device += 1;
    Mark::Running.write(folder.path(), &original).unwrap();
    let refusal = Tenure::prepare(&mut folder, "new:1", &[], false);
    assert!(matches!(refusal, Err(NodeError::MayBeRunning { .. })), "{refusal:?}");
}
