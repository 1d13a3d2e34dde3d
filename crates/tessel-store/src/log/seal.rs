//! The *seal*: a file that says how many batches are durable, and so vouches for the last of them.
//!
//! It holds the header of an empty batch, with the salt of the segment in use. It is apart from the
//! segments, so that no loss of a stretch of the log takes it too. It is written over and over, so a
//! power cut may leave it old or ruined, and release 0.2 never writes it. Such a seal only vouches
//! for less.

use std::fs::{self, File};
use std::path::PathBuf;

use super::batch::Header;
use super::manifest::Segment;
use crate::descriptors::with_descriptor;
use crate::error::{Doing, Result};
use crate::file::{self, OwnedDir};

pub const NAME: &str = "seal";

pub struct Seal {
    path: PathBuf,
    file: File,
}

impl Seal {
    /// Starts an empty one, since the disk may be unable to read a block that a power cut ruined.
    pub fn create(dir: &OwnedDir) -> Result<Self> {
        let path = dir.path.join(NAME);
        let file = with_descriptor(|| file::private().truncate(true).open(&path))
            .doing("create", &path)?;
        Ok(Self { path, file })
    }

    /// Says that every batch before `next_batch` is durable.
    pub fn write(&self, segment: Segment, next_batch: u64) -> Result<()> {
        file::write_at(&self.file, &self.path, &Header::empty(next_batch).to_bytes(segment.salt), 0)
    }

    pub fn flush(&self) -> Result<()> {
        file::flush(&self.file, &self.path, File::sync_data)
    }

    /// The batch before which all were durable, if there is a seal for a log of these segments.
    pub fn read(dir: &OwnedDir, segments: &[Segment]) -> Option<u64> {
        let bytes = fs::read(dir.path.join(NAME)).ok()?;
        segments.iter().find_map(|segment| Some(Header::parse(&bytes, segment.salt)?.number))
    }
}
