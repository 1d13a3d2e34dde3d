//! What a cluster can be restored from: a backup or a dump, told apart by how the file begins, or
//! the folder of a continuous backup.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessel_store::archive::Archive;
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Format, WallTime};

use super::dump;
use super::replay::{Replayed, Wanted};
use super::time_left::stop_old_timers;
use crate::output::note;

pub enum Source {
    Backup(Archive),
    Dump(Box<dump::Reader>),
    Replayed(Replayed),
}

impl Source {
    pub fn open(path: &Path, at: Option<Wanted>) -> Result<Self> {
        if path.is_dir() {
            return Replayed::open(path, at).map(Self::Replayed);
        }
        let could_not = || format!("could not read {}", path.display());
        let mut input = BufReader::new(File::open(path).with_context(could_not)?);
        ensure!(
            at.is_none(),
            "{} has only one moment; `--at` needs a folder from `tessel backup --follow`",
            path.display()
        );
        if input.fill_buf().with_context(could_not)?.starts_with(&Archive::MAGIC) {
            return Ok(Self::Backup(Archive::open(path)?));
        }
        // A dump is read twice, which a pipe cannot be.
        let file = if path.is_file() {
            input.into_inner()
        } else {
            let mut copy = tempfile::tempfile().context("could not make a temporary file")?;
            io::copy(&mut input, &mut copy)
                .context("could not copy the dump to a temporary file")?;
            copy
        };
        Ok(Self::Dump(dump::Reader::open(path, file)?.into()))
    }

    /// The cluster that it was taken from, and when, in seconds since 1970.
    pub fn origin(&self) -> (ClusterId, u64) {
        match self {
            Self::Backup(archive) => (archive.contents.cluster, archive.contents.taken_at),
            Self::Replayed(it) => (it.cluster, it.time.unwrap_or(it.began).0 / 1_000_000),
            Self::Dump(reader) => (reader.cluster, reader.taken_at),
        }
    }

    /// How many hosts a cluster needs for every variable to keep its own.
    pub fn hosts(&self) -> usize {
        let last = match self {
            Self::Backup(archive) => archive.contents.hosts.iter().max().copied(),
            Self::Replayed(it) => it.last_host,
            Self::Dump(reader) => reader.last_host(),
        };
        last.map_or(0, |host| host.0 as usize)
    }

    /// The moment that was chosen from a continuous backup.
    pub fn moment(&self) -> Option<WallTime> {
        if let Self::Replayed(it) = self { it.time } else { None }
    }

    /// The oldest format that a cluster which is restored from it may have. A dump needs only what
    /// [its contents do](super::needs).
    pub fn format(&self) -> Format {
        match self {
            Self::Backup(archive) => archive.format(),
            Self::Replayed(it) => it.format,
            Self::Dump(_) => Format::OLDEST,
        }
    }

    /// The next part, or `None` once the end of a complete file has been reached.
    pub fn next_part(&mut self) -> Result<Option<Vec<Mutation>>> {
        match self {
            Self::Backup(archive) => {
                let taken_at = archive.contents.taken_at;
                Ok(archive.next_part()?.map(|(_, part)| stop_old_timers(part, taken_at)))
            }
            Self::Replayed(it) => Ok(it.next_part()),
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
