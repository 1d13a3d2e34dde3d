//! What can go wrong with a data folder.

use std::io;
use std::path::{Path, PathBuf};

use tessel_wire::format::Unsupported;
use tessel_wire::{ClusterId, HostId, NodeId};

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a data folder cannot be used, or cannot be used any longer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains its variant")]
pub enum StoreError {
    #[error("{path} is in use by {}; stop it, or choose another folder", process(*pid))]
    InUse { path: PathBuf, pid: Option<u32> },
    #[error("{path} is not a Tessel folder (it holds {stranger}); choose a new or empty one")]
    NotTessel { path: PathBuf, stranger: String },
    #[error("{path} is in {why}")]
    Format { path: PathBuf, why: Unsupported },
    #[error("the cluster is in {0}")]
    ClusterFormat(Unsupported),
    #[error(
        "{path} belongs to node {node} of cluster {cluster}, which this is not; \
         choose this node's own folder, or an empty one"
    )]
    Foreign { path: PathBuf, cluster: ClusterId, node: NodeId },
    #[error("{path} is not a member of a cluster; found or join one first")]
    NotEnrolled { path: PathBuf },
    #[error("{path} is damaged: {problem}")]
    Damaged { path: PathBuf, problem: String },
    #[error(
        "{damage}. Host {host} has no other replica to be rebuilt from, so nothing was changed; \
         restore the folder from a backup"
    )]
    OnlyReplica { host: HostId, damage: Box<StoreError> },
    #[error("could not {action} {path}: {error}")]
    Io { action: &'static str, path: PathBuf, error: io::Error },
}

impl StoreError {
    /// Whether a write found no room, and so may be tried again. A failed flush never may, because
    /// a second one can succeed although the data is gone.
    pub(crate) fn is_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { action, error, .. }
            if *action != "flush" && matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    pub(crate) fn damaged(path: &Path, problem: impl ToString) -> Self {
        Self::Damaged { path: path.into(), problem: problem.to_string() }
    }
}

fn process(pid: Option<u32>) -> String {
    pid.map_or("another process".into(), |pid| format!("pid {pid}"))
}

/// Says what was being done, and to which file.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| StoreError::Io { action, path: path.into(), error })
    }
}

/// What Linux reports for a bad sector, and for a file whose checksum or structure the file system
/// finds wrong: `EIO`, `EBADMSG` and `EUCLEAN`.
const UNREADABLE: [i32; 3] = [5, 74, 117];

/// As [`Doing::doing`], for opening or reading a file. A file that the disk cannot read is damaged.
/// Any other error, such as a lack of memory or of permission, says nothing of the file.
pub(crate) fn reading<T>(result: io::Result<T>, action: &'static str, path: &Path) -> Result<T> {
    match result {
        Err(error) if error.raw_os_error().is_some_and(|code| UNREADABLE.contains(&code)) => {
            Err(StoreError::damaged(path, format!("the disk cannot read it ({error})")))
        }
        result => result.doing(action, path),
    }
}

/// Separates damage, which a node may survive, from the errors that always stop it.
pub(crate) fn survivable<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Ok(_) | Err(StoreError::Damaged { .. }) => Ok(result),
        Err(fatal) => Err(fatal),
    }
}

/// The result of work that can be left undone, or `None` if the disk had no room for it.
pub(crate) fn if_room<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_full() => Ok(None),
        result => result.map(Some),
    }
}
