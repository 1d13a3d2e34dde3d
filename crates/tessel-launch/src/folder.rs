//! A local cluster's folder.
//!
//! ```text
//! cluster.json   the nodes' addresses, and whether the cluster has been founded
//! node-1/        a node's data
//! node-1.log     what it printed
//! ```
//!
//! `founded` is flushed before the launcher reports that the cluster is ready, and is never
//! cleared. So a cluster that may have acknowledged a commit is never founded again, whatever else
//! is lost.

use std::fs::{self, File};
use std::io::Write;
use std::path::{self, Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessel_wire::NodeId;

use crate::{Error, retry_briefly};

const LAYOUT: &str = "cluster.json";
const NODE_PREFIX: &str = "node-";

/// What a second run needs to know about the first.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub ports: Vec<u16>,
    /// The address that each node advertises, or empty if they advertise their own.
    pub advertise: Vec<String>,
    pub founded: bool,
    /// See [`Plan::is_restored`](crate::Plan::is_restored).
    #[serde(default)]
    pub is_restored: bool,
}

/// The folder, locked against other launchers.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    lock: File,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let path = path::absolute(path).map_err(Error::at(path))?;
        fs::create_dir_all(&path).map_err(Error::at(&path))?;
        let lock = File::open(&path).map_err(Error::at(&path))?;
        match retry_briefly(|| lock.try_lock().ok()) {
            Some(()) => Ok(Self { path, lock }),
            None => Err(Error::FolderInUse(path)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn data_of(&self, node: NodeId) -> PathBuf {
        self.path.join(format!("{NODE_PREFIX}{node}"))
    }

    pub fn log_of(&self, node: NodeId) -> PathBuf {
        self.data_of(node).with_extension("log")
    }

    /// The layout that an earlier run saved, or nothing if the folder is new.
    pub fn load(&self) -> Result<Option<Layout>, Error> {
        let saved = fs::read(self.path.join(LAYOUT)).ok();
        let layout = saved.and_then(|bytes| serde_json::from_slice::<Layout>(&bytes).ok());
        match (layout, self.has_data()?) {
            (None, true) => Err(Error::NoLayout(self.path.clone())),
            (None, _) if tessel_store::Folder::is_at(&self.path) || self.has_member()? => {
                Err(Error::OtherData(self.path.clone()))
            }
            (Some(Layout { founded: true, .. }), false) => Err(Error::DataGone(self.path.clone())),
            (layout, _) => Ok(layout),
        }
    }

    /// Replaces the saved layout, durably and all or nothing.
    pub fn save(&self, layout: &Layout) -> Result<(), Error> {
        let path = self.path.join(LAYOUT);
        let draft = path.with_extension("new");
        let write = || {
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec(layout)?)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            self.lock.sync_all()
        };
        write().map_err(Error::at(&path))
    }

    /// Whether any folder in this one is that of a cluster's member.
    pub fn has_member(&self) -> Result<bool, Error> {
        let entries = fs::read_dir(&self.path).map_err(Error::at(&self.path))?;
        Ok(entries.flatten().map(|entry| entry.path()).any(|path| {
            tessel_store::Folder::is_at(&path) && tessel_store::Folder::is_member_at(&path)
        }))
    }

    fn has_data(&self) -> Result<bool, Error> {
        let entries = fs::read_dir(&self.path).map_err(Error::at(&self.path))?;
        Ok(entries.flatten().any(|entry| {
            entry.file_name().to_string_lossy().starts_with(NODE_PREFIX)
                && fs::read_dir(entry.path()).is_ok_and(|mut files| files.next().is_some())
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_of_a_cluster_that_existed_never_passes_for_a_new_one() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        assert_eq!(folder.load().unwrap(), None);

        let layout = Layout {
            ports: vec![10_000],
            advertise: Vec::new(),
            founded: true,
            is_restored: false,
        };
        folder.save(&layout).unwrap();
        assert!(matches!(folder.load(), Err(Error::DataGone(_))));

        fs::create_dir_all(folder.data_of(NodeId(1)).join("log")).unwrap();
        assert_eq!(folder.load().unwrap(), Some(layout));

        fs::remove_file(dir.path().join(LAYOUT)).unwrap();
        assert!(matches!(folder.load(), Err(Error::NoLayout(_))));
    }
}
