//! The small files beside a folder's data, which say who has used the folder and where.

use std::fs;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel_wire::AddressClaim;

use crate::error::{Doing, Result, survivable};
use crate::file::{self, OwnedDir, Owner};

/// Why a folder's next start takes over from its node's other folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacing {
    /// It was made a member that had run before, with none of that member's data.
    Empty,
    /// It was superseded by this claim, so it starts only if an operator takes it back. The claim's
    /// generation is zero, or its address empty, if that was not known.
    Retired(AddressClaim),
}

/// One of the files. The first two may keep a node from starting, until an operator deletes them. The
/// others are of format 0.3, and an earlier build ignores them.
#[derive(Clone, Copy, Debug)]
pub enum Mark {
    /// Describes the process that is using the folder.
    Running,
    /// Says that another process has taken the node's place.
    Superseded,
    /// Says where the folder was at its last start.
    Site,
    /// Holds the [stop marks](tessel_wire::StopMarks) of the last clean stop. Since format 0.5.
    Stopped,
    /// Holds a [`Replacing`].
    Replacing,
}

impl Mark {
    fn name(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Superseded => "superseded",
            Self::Site => "site",
            Self::Stopped => "stopped",
            Self::Replacing => "replacing",
        }
    }

    /// Where the file is, in the data folder at `folder`.
    pub fn path(self, folder: &Path) -> PathBuf {
        folder.join(self.name())
    }

    /// What the file says, unless it is missing or damaged.
    pub fn read<T: DeserializeOwned>(self, folder: &Path) -> Result<Option<T>> {
        Ok(survivable(OwnedDir::new(folder, Owner::default()).load(self.name()))?.ok())
    }

    /// Creates or replaces the file, durably.
    pub fn write(self, folder: &Path, value: &impl Serialize) -> Result<()> {
        OwnedDir::new(folder, Owner::default()).save(self.name(), value)
    }

    /// Deletes the file.
    pub fn remove(self, folder: &Path) -> Result<()> {
        fs::remove_file(self.path(folder)).doing("remove", &self.path(folder))
    }

    /// Deletes the file, so that no crash can bring it back.
    pub fn remove_durably(self, folder: &Path) -> Result<()> {
        self.remove(folder).and_then(|()| file::sync_folder(folder))
    }
}
