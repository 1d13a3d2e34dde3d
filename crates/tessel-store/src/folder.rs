//! Locking a data folder, and making it a member of a cluster.
//!
//! The `store` folder is built under another name and renamed into place. So anything that is found
//! in it once belonged to a member, and it is never overwritten to found a cluster.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tessel_io::disk::{DiskEvent, Snapshot, Stored};
use tessel_wire::{ClusterMap, HostId, NodeId, Predecessors, Runs};

use crate::error::{Doing, Result, StoreError, survivable};
use crate::file::{self, OwnedDir, Owner, Reader};
use crate::log::{self, Limit};
use crate::{LEAST_FREE_BYTES, Mark, Replacing, Store, recovery, snapshot, space};

const LOCK: &str = "lock";
const TOKEN: &str = "token";
const BOOTS: &str = "boots";
const STORE: &str = "store";
const IDENTITY: &str = "identity";
const MAP: &str = "map";
pub(crate) const RUNS: &str = "runs";
pub(crate) const PREDECESSORS: &str = "predecessors";
/// How many of its machine's boots a folder remembers.
const MAX_BOOTS: usize = 64;

/// Which member of its cluster a folder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// Its number in the map.
    pub node: NodeId,
    /// See [`Folder::token`].
    pub token: u64,
}

/// Which file a process has locked in order to use a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockIdentity {
    /// Its inode and its time of birth. A copy of the folder's files has others, but a snapshot of
    /// the file system has the same.
    pub file: (u64, u64),
    /// Its file system. A snapshot is another, but the number may change at a reboot.
    pub device: u64,
}

/// A data folder that this process alone may use.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    lock: Lock,
    membership: Option<(Identity, Arc<ClusterMap>)>,
    limit: Limit,
}

impl Folder {
    /// Locks the folder, creating it if need be.
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).doing("find", path)?;
        create_durably(&path)?;
        refuse_strangers(&path)?;
        let lock = Lock::take(&path)?;
        // An earlier run may have died between a rename and the flush that makes it last.
        file::sync_folder(&path)?;
        let membership = survivable(read_membership(&path.join(STORE)))?;
        if let Err(damage) = &membership
            && path.join(STORE).exists()
        {
            tracing::warn!("{damage}; this node must ask its peers who it is");
        }
        Ok(Self { path, lock, membership: membership.ok(), limit: Limit::default() })
    }

    /// Whether a node has used the folder at `path`.
    pub fn is_at(path: &Path) -> bool {
        path.join(LOCK).exists() || path.join(STORE).join(MAP).exists()
    }

    /// Whether the folder at `path` has been made a member's. It may be in use, or damaged.
    pub fn is_member_at(path: &Path) -> bool {
        path.join(STORE).exists()
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The folder's identity and map. It is `None` if the folder is new or emptied, or either file
    /// was damaged.
    pub fn membership(&self) -> Option<(Identity, Arc<ClusterMap>)> {
        self.membership.clone()
    }

    /// A random number that is kept in the folder. By finding it in the map, a node can tell that
    /// its joining succeeded.
    pub fn token(&mut self) -> Result<u64> {
        if let Some((identity, _)) = &self.membership {
            return Ok(identity.token);
        }
        let dir = OwnedDir::new(&self.path, Owner::default());
        if let Ok(token) = survivable(dir.load(TOKEN))? {
            return Ok(token);
        }
        let token = file::draw_for(&self.path)?;
        dir.save(TOKEN, &token)?;
        Ok(token)
    }

    /// Records that the folder is in use under this boot of this hardware. Returns the latest boots
    /// of the same hardware that it has been used under, this one included.
    pub fn record_boot(&self, hardware: u64, boot: u64) -> Result<Vec<u64>> {
        let dir = OwnedDir::new(&self.path, Owner::default());
        let mut known: Vec<(u64, u64)> = survivable(dir.load(BOOTS))?.unwrap_or_default();
        if !known.contains(&(hardware, boot)) {
            known.insert(0, (hardware, boot));
            known.truncate(MAX_BOOTS);
            dir.save(BOOTS, &known)?;
        }
        Ok(known.into_iter().filter(|(on, _)| *on == hardware).map(|(_, boot)| boot).collect())
    }

    /// The runs that the node has saved. If their file is damaged, the peers tell them again.
    pub fn runs(&self) -> Result<Runs> {
        let Some((identity, map)) = &self.membership else { return Ok(Runs::new()) };
        Ok(survivable(self.dir(*identity, map).load(RUNS))?.unwrap_or_default())
    }

    /// The node's earlier processes that may still be running, or `None` if their file is damaged.
    pub fn predecessors(&self) -> Result<Option<Predecessors>> {
        match &self.membership {
            Some((identity, map)) => load_predecessors(&self.dir(*identity, map)),
            None => Ok(Some(Predecessors::default())),
        }
    }

    /// Replaces a member's predecessors, durably.
    pub fn save_predecessors(&self, predecessors: &Predecessors) -> Result<()> {
        let Some((identity, map)) = &self.membership else {
            return Err(StoreError::NotEnrolled { path: self.path.clone() });
        };
        self.dir(*identity, map).save(PREDECESSORS, predecessors)
    }

    /// Identifies the file that this process has locked.
    pub fn lock_identity(&self) -> Result<LockIdentity> {
        let file = self.lock.0.metadata().doing("examine", &self.path.join(LOCK))?;
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = born.map_or(0, |since| since.as_nanos() as u64);
        Ok(LockIdentity { file: (file.ino(), born), device: file.dev() })
    }

    /// Makes the folder a member, all or nothing. The hosts in `founded` get their founding
    /// snapshot, and its other replicas are blank.
    ///
    /// If the folder was this same member before, it keeps its replicas and founds nothing.
    pub fn enrol(
        &mut self,
        identity: Identity,
        map: &ClusterMap,
        founded: &[HostId],
    ) -> Result<()> {
        let founded = founded.iter().map(|&host| (host, Snapshot::founding(host)));
        self.enrol_with(identity, map, founded.collect())
    }

    /// As [`Folder::enrol`], for hosts that are founded with these snapshots.
    pub fn enrol_with(
        &mut self,
        identity: Identity,
        map: &ClusterMap,
        founded: Vec<(HostId, Snapshot)>,
    ) -> Result<()> {
        map.formats.check().map_err(StoreError::ClusterFormat)?;
        let dir = self.dir(identity, map);
        let is_occupied = is_occupied(&dir, !founded.is_empty())?;
        // A joiner is listed under the complement of its token until it has run, and so replaces no folder.
        let is_joiner =
            map.members.get(&identity.node).is_some_and(|it| it.token == !identity.token);
        if self.membership.is_none() && founded.is_empty() && !is_joiner {
            Mark::Replacing.write(&self.path, &Replacing::Empty)?;
        }
        if is_occupied {
            write_membership(&dir, identity, map)?;
        } else {
            let mut temporary = dir.clone();
            temporary.path.set_extension(file::UNFINISHED);
            file::remove_folder(&temporary.path)?;
            DirBuilder::new()
                .mode(0o700)
                .create(&temporary.path)
                .doing("create", &temporary.path)?;
            for (host, founding) in founded {
                snapshot::save(&temporary, host, founding, drop)?;
            }
            log::create(&temporary)?;
            write_membership(&temporary, identity, map)?;
            file::rename(&temporary.path, &dir.path)?;
            file::sync_folder(&self.path)?;
        }
        self.membership = Some((identity, Arc::new(map.clone())));
        Ok(())
    }

    /// Asks for snapshots whenever the log is over this size, however large they are. By default
    /// the limit follows the snapshots' size, from 64 MiB to 256 MiB.
    pub fn set_log_limit(&mut self, bytes: u64) {
        self.limit = Limit::Fixed(bytes);
    }

    /// Waits until the disk has the little room that a start needs. It first removes the files that
    /// a crash left unfinished, since they may be what has filled the disk.
    pub fn await_room(&self) -> Result<()> {
        let is_full = || space::free_bytes(&self.path).is_some_and(|it| it < LEAST_FREE_BYTES);
        if is_full() {
            tracing::warn!("the disk of {} is full; waiting for room", self.path.display());
            recovery::remove_temporaries(&OwnedDir::new(self.path.join(STORE), Owner::default()))?;
        }
        while is_full() {
            std::thread::sleep(file::FULL_REST);
        }
        Ok(())
    }

    /// Reads everything back, and starts the threads that write. They call `notify` with each
    /// event, or for the last time with the error that stopped them.
    pub fn start(
        self,
        notify: impl Fn(Result<DiskEvent>) + Send + Sync + 'static,
    ) -> Result<(Store, Stored)> {
        let Some((identity, map)) = &self.membership else {
            return Err(StoreError::NotEnrolled { path: self.path });
        };
        // Remove the token too. If it outlived the replicas, an emptied member could be mistaken
        // for a new one.
        if self.path.join(TOKEN).exists() {
            fs::remove_file(self.path.join(TOKEN)).doing("remove the token from", &self.path)?;
            file::sync_folder(&self.path)?;
        }
        let dir = self.dir(*identity, map);
        let (log, stored) = recovery::recover(&dir, map)?;
        Ok((Store::start(dir, log, self.limit, self.lock, Box::new(notify))?, stored))
    }

    fn dir(&self, identity: Identity, map: &ClusterMap) -> OwnedDir {
        let owner = Owner { cluster: map.cluster, node: identity.node };
        let dir = OwnedDir::new(self.path.join(STORE), owner);
        dir.set_format(map.formats.required);
        dir
    }
}

/// Held for as long as anything may write to the folder.
#[derive(Debug)]
pub(crate) struct Lock(File);

impl Lock {
    fn take(folder: &Path) -> Result<Self> {
        let path = folder.join(LOCK);
        let file = file::private().open(&path).doing("open", &path)?;
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::Error(error)) => return Err(error).doing("lock", &path),
            Err(TryLockError::WouldBlock) => {
                let pid = fs::read_to_string(&path).ok().and_then(|pid| pid.trim().parse().ok());
                return Err(StoreError::InUse { path: folder.into(), pid });
            }
        }
        let pid = format!("{:<10}\n", std::process::id());
        file.write_all_at(pid.as_bytes(), 0).doing("write", &path)?;
        fs::set_permissions(folder, Permissions::from_mode(0o700)).doing("make private", folder)?;
        Ok(Self(file))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a forked child shares the descriptor.
        _ = self.0.unlock();
    }
}

fn create_durably(path: &Path) -> Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path).doing("create", path)?;
    file::sync_folder(parent)
}

/// Fails unless the folder has been used by a node before, or is practically empty.
fn refuse_strangers(path: &Path) -> Result<()> {
    let names = file::names(path)?;
    if Folder::is_at(path) {
        return Ok(());
    }
    match names.into_iter().find(|name| name != "lost+found") {
        Some(stranger) => Err(StoreError::NotTessel { path: path.into(), stranger }),
        None => Ok(()),
    }
}

/// It is `None` if the file is damaged.
pub(crate) fn load_predecessors(dir: &OwnedDir) -> Result<Option<Predecessors>> {
    match dir.path.join(PREDECESSORS).exists() {
        true => Ok(survivable(dir.load(PREDECESSORS))?.ok()),
        false => Ok(Some(Predecessors::default())),
    }
}

fn read_membership(path: &Path) -> Result<(Identity, Arc<ClusterMap>)> {
    let mut reader = Reader::open(&path.join(IDENTITY))?;
    let identity = Identity { node: reader.owner.node, token: reader.value()? };
    let mut reader = OwnedDir::new(path, reader.owner).open(MAP)?;
    reader.expect_supported()?;
    let map: Arc<ClusterMap> = reader.value()?;
    map.formats.check().map_err(StoreError::ClusterFormat)?;
    Ok((identity, map))
}

/// The map's header gives the folder's format. It is raised before that of any other file, so a
/// build that is too old is refused before it reads or changes anything else.
pub(crate) fn save_map(dir: &OwnedDir, map: &ClusterMap) -> Result<()> {
    let raised = OwnedDir::new(&dir.path, dir.owner);
    raised.set_format(map.formats.required);
    raised.save(MAP, map)?;
    dir.set_format(raised.format());
    Ok(())
}

fn write_membership(dir: &OwnedDir, identity: Identity, map: &ClusterMap) -> Result<()> {
    save_map(dir, map)?;
    dir.save(IDENTITY, &identity.token)
}

/// Whether the directory holds anything. It is an error if the files belong to another node, or if
/// a host is about to be founded over what may be the remains of an earlier one.
fn is_occupied(dir: &OwnedDir, founding: bool) -> Result<bool> {
    let names = file::names(&dir.path)?;
    let files = names.iter().filter(|name| dir.path.join(name).is_file());
    let recognised = files.map(|name| Ok(survivable(dir.open(name))?.is_ok()));
    let recognised = recognised.collect::<Result<Vec<_>>>().map(|all| all.contains(&true));
    if founding
        && !names.is_empty()
        && !matches!(recognised, Ok(true))
        && let Err(StoreError::Damaged { path, problem }) = read_membership(&dir.path)
    {
        let problem = format!("{problem}; restore the folder, or empty it to start anew");
        return Err(StoreError::Damaged { path, problem });
    }
    recognised.map(|_| !names.is_empty())
}
