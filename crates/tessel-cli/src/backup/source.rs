//! What a cluster can be restored from: a backup or a dump, told apart by how the file begins.

use std::path::Path;

use anyhow::Result;
use tessel_store::archive::Archive;
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Format};

use super::dump;
use crate::output::note;

pub enum Source {
    Backup(Archive),
    Dump(dump::Reader),
}

impl Source {
    pub fn open(path: &Path) -> Result<Self> {
        match dump::Reader::open(path)? {
            Some(reader) => Ok(Self::Dump(reader)),
            None => Ok(Self::Backup(Archive::open(path)?)),
        }
    }

    /// The cluster that it was taken from, and when, in seconds since 1970.
    pub fn origin(&self) -> (ClusterId, u64) {
        match self {
            Self::Backup(archive) => (archive.contents.cluster, archive.contents.taken_at),
            Self::Dump(reader) => (reader.cluster, reader.taken_at),
        }
    }

    /// The oldest format that a cluster which is restored from it may have.
    pub fn format(&self) -> Format {
        match self {
            Self::Backup(archive) => archive.format(),
            Self::Dump(_) => Format::V0_2,
        }
    }

    /// The next part, or `None` once the end of a complete file has been reached.
    pub fn next_part(&mut self) -> Result<Option<Vec<Mutation>>> {
        match self {
            Self::Backup(archive) => Ok(archive.next_part()?.map(|(_, mutations)| mutations)),
            Self::Dump(reader) => {
                let part = reader.next_part()?;
                if part.is_none()
                    && let Some(warning) = reader.warning()
                {
                    note(warning);
                }
                Ok(part)
            }
        }
    }
}
