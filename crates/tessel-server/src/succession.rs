//! Deciding whether a folder may start, when another process may be running as the same node.
//!
//! The peers of a replica keep two such processes apart (`protocols/node/src/fencing.rs`). That
//! leaves two cases, and each has a file in the folder that an operator can delete to overrule it.
//!
//! - A process that was superseded leaves the file `superseded`. Otherwise its supervisor would
//!   restart it, and the two processes would take the node from each other for ever.
//! - A host's only replica has no peer to refuse an earlier process. So a running node describes
//!   itself in the file `running`, which a copy of its folder has too. A folder with such a replica
//!   starts only if the process in that file is shown to be dead. The same goes for a host with a
//!   majority of its replicas among the siblings of `--nodes`, whose folders are copied together.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tessel_store::{Folder, LockIdentity, Mark};
use tessel_wire::reclaim::Holder;
use tessel_wire::{NodeId, SessionId};

use crate::process::Machine;
use crate::{LivenessLock, NodeError, system, worker_process};

/// The process that is using a folder.
#[derive(Serialize, Deserialize)]
struct Occupant {
    /// It can be proven gone in the same ways as a worker.
    holder: Holder,
    address: String,
    lock: LockIdentity,
}

/// This process's use of a folder.
pub struct Tenure {
    path: PathBuf,
    _alive: Option<LivenessLock>,
}

impl Tenure {
    /// Fails if the member's folder must not start at `address`.
    pub fn check(folder: &Folder, address: &str, has_siblings: bool) -> Result<(), NodeError> {
        let (identity, map) = folder.membership().expect("only a member can have a rival");
        let node = identity.node;
        if Mark::Superseded.path(folder.path()).exists() {
            return Err(NodeError::Replaced { node, mark: Mark::Superseded.path(folder.path()) });
        }
        let machine_of = |node| map.members.get(&node).map(|member| &member.machine);
        let is_here = |it| it == node || (has_siblings && machine_of(it) == machine_of(node));
        let needs_no_peer = |replicas: &[NodeId]| {
            let here = replicas.iter().filter(|&&it| is_here(it)).count();
            replicas.contains(&node) && 2 * here > replicas.len()
        };
        let host = map.hosts.iter().find(|(_, replicas)| needs_no_peer(replicas));
        let Some((&host, _)) = host else { return Ok(()) };
        let Some(last) = Mark::Running.read::<Occupant>(folder.path())? else { return Ok(()) };
        let machine = Machine::of(folder)?;
        // This process holds the lock that the last one held. But a snapshot or a clone of a whole disk
        // has the same file. So the disk must be the same device in the same boot, or else the node must
        // be where it was.
        let lock = folder.lock_identity()?;
        let is_same_disk =
            last.lock.device == lock.device && last.holder.process.boot == machine.boot();
        let has_its_lock = last.lock.file == lock.file && (is_same_disk || last.address == address);
        // No one can have reached a program that did not listen, so its copy is just another one.
        if has_its_lock || last.address.is_empty() || machine.has_lost(&last.holder) {
            return Ok(());
        }
        let mark = Mark::Running.path(folder.path());
        Err(NodeError::MayBeRunning { node, host, address: last.address, mark })
    }

    /// Records in the folder that this process is using it.
    pub fn begin(folder: &Folder, address: &str) -> Result<Self, NodeError> {
        let session = SessionId(system::random());
        let (process, _alive) = worker_process(session);
        let (connection, node) = Default::default();
        let holder = Holder { session, connection, node, process: process.into() };
        let occupant = Occupant { holder, address: address.into(), lock: folder.lock_identity()? };
        Mark::Running.write(folder.path(), &occupant)?;
        Ok(Self { path: folder.path().into(), _alive })
    }

    /// Records that the node has been superseded, and returns the error that says so.
    pub fn give_way(&self, node: NodeId) -> NodeError {
        if let Err(error) = Mark::Superseded.write(&self.path, &()) {
            tracing::error!(%error, "could not mark the folder; do not start a node on it again");
        }
        NodeError::Replaced { node, mark: Mark::Superseded.path(&self.path) }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        // A file that stays only makes the next start look for proof.
        _ = Mark::Running.remove(&self.path);
    }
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
    Tenure::check(&folder, "new:1", false).unwrap();

    let mut original: Occupant = Mark::Running.read(folder.path()).unwrap().unwrap();
    original.lock.device += 1;
    Mark::Running.write(folder.path(), &original).unwrap();
    let refusal = Tenure::check(&folder, "new:1", false);
    assert!(matches!(refusal, Err(NodeError::MayBeRunning { .. })), "{refusal:?}");
}
