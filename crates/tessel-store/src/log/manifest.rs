//! The list of the log's segments.
//!
//! A segment is durable before it is listed, listed before a batch is written to it, and durably
//! unlisted before it is reused.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tessel_wire::log::Ballot;
use tessel_wire::{HostId, frame};

use super::batch::{BLOCK_BYTES, HEADER_BYTES, Header};
use super::seal;
use crate::descriptors::with_descriptor;
use crate::error::{Doing, Result, StoreError, reading};
use crate::file::{self, OwnedDir, STEP_BYTES, Writer};

const MANIFEST: &str = "manifest";
const SEGMENT_PREFIX: &str = "segment-";
/// Where a segment's batches begin, past the block that says what it is.
pub const FIRST_OFFSET: u64 = BLOCK_BYTES as u64;
/// The size of a new log, which is also the minimum size of a segment.
pub const SMALLEST_SEGMENT: u64 = 32 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Oldest first. The last may be still empty.
    pub segments: Vec<Segment>,
    /// The number of the first batch in them.
    pub first_batch: u64,
    /// Every batch before this one was durable when the manifest was written.
    pub next_batch: u64,
    /// Each host's latest term and vote, which may have been logged in a segment that is gone.
    pub ballots: BTreeMap<HostId, Ballot>,
    /// The entry that each host's snapshot had reached.
    pub floors: BTreeMap<HostId, u64>,
}

impl Manifest {
    pub fn load(dir: &OwnedDir) -> Result<Self> {
        let mut reader = dir.open(MANIFEST)?;
        let manifest: Self = reader.value()?;
        if manifest.segments.is_empty() || manifest.first_batch > i64::MAX as u64 {
            return Err(reader.damage("it describes no log"));
        }
        Ok(manifest)
    }

    pub fn save(&self, dir: &OwnedDir) -> Result<()> {
        dir.with_room(|| dir.save(MANIFEST, self))
    }

    /// Prepares one more segment, and saves the manifest with that at its end.
    pub fn extend(mut self, dir: &OwnedDir, size: u64) -> Result<Segment> {
        let segment = Segment::prepare(dir, self.free_slot(0), size)?;
        self.segments.push(segment);
        self.save(dir).map(|()| segment)
    }

    /// The first slot from `least` on that no listed segment has.
    pub fn free_slot(&self, least: u64) -> u64 {
        let is_free = |slot: &u64| self.segments.iter().all(|segment| segment.slot != *slot);
        (least..).find(is_free).expect("the list is finite")
    }

    /// The names and slots of the segments' files that are not listed.
    pub fn unlisted(&self, dir: &OwnedDir) -> Result<Vec<(String, Option<u64>)>> {
        let mut names = file::names(&dir.path)?;
        names.retain(|name| self.segments.iter().all(|listed| listed.name() != *name));
        let with_slot = |name: String| {
            let slot = name.strip_prefix(SEGMENT_PREFIX)?.parse().ok();
            Some((name, slot))
        };
        Ok(names.into_iter().filter_map(with_slot).collect())
    }

    /// Fails if a segment that is not listed holds `next_batch` or a later one, as when an older
    /// manifest has been put back. Otherwise such a segment is empty, or has only dropped batches.
    pub fn expect_latest(&self, dir: &OwnedDir, next_batch: u64) -> Result<()> {
        let goes_on = |name: &String| {
            first_header(dir, name).is_some_and(|header| header.number >= next_batch)
        };
        let mut names = self.unlisted(dir)?.into_iter().map(|(name, _)| name);
        let Some(name) = names.find(goes_on) else { return Ok(()) };
        Err(StoreError::damaged(&dir.path.join(MANIFEST), format!("it is older than {name}")))
    }
}

/// One use of a segment file. A file is reused for many segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Which file it is.
    pub slot: u64,
    pub salt: u64,
    /// How much of it was filled in advance. Batches may run on past this.
    pub size: u64,
}

impl Segment {
    /// Makes a new segment in a file that is not in the manifest, and keeps the blocks that the
    /// file already has.
    pub fn prepare(dir: &OwnedDir, slot: u64, size: u64) -> Result<Self> {
        let segment = Self { slot, size, salt: file::draw_for(&dir.path)? };
        segment.create_with(dir, &[]).map(|()| segment)
    }

    /// Makes its file durable, with these batches at its start. If that fails the file is removed,
    /// since on a full disk it would take the room that the log needs.
    pub fn create_with(self, dir: &OwnedDir, batches: &[u8]) -> Result<()> {
        let remove = |_: &_| _ = std::fs::remove_file(dir.path.join(self.name()));
        self.write_file(dir, batches).inspect_err(remove)
    }

    fn write_file(self, dir: &OwnedDir, batches: &[u8]) -> Result<()> {
        let path = dir.path.join(self.name());
        let file = with_descriptor(|| file::private().open(&path)).doing("create", &path)?;
        for (offset, step) in (FIRST_OFFSET..).step_by(STEP_BYTES).zip(batches.chunks(STEP_BYTES)) {
            file.write_all_at(step, offset).doing("write", &path)?;
            file::flush(&file, &path, File::sync_data)?;
        }
        resize(&file, &path, self.size)?;
        Writer::start(&file, &path, dir.owner, dir.format())?.put(&frame::encode(&self))?;
        file::flush(&file, &path, File::sync_all)?;
        file::sync_folder(&dir.path)
    }

    /// All of its bytes.
    pub fn read(self, dir: &OwnedDir) -> Result<Vec<u8>> {
        let mut reader = dir.open(&self.name())?;
        if reader.value::<Self>()? != self {
            return Err(reader.damage("it is not the segment that the manifest lists"));
        }
        let bytes = reading(std::fs::read(&reader.path), "read", &reader.path)?;
        if (bytes.len() as u64) < self.size.max(FIRST_OFFSET) {
            return Err(reader.damage("it is cut short"));
        }
        Ok(bytes)
    }

    pub fn name(self) -> String {
        format!("{SEGMENT_PREFIX}{}", self.slot)
    }
}

/// The header of the first batch in a segment's file, if that can be read.
fn first_header(dir: &OwnedDir, name: &str) -> Option<Header> {
    let mut reader = dir.open(name).ok()?;
    let (segment, mut bytes) = (reader.value::<Segment>().ok()?, [0; HEADER_BYTES]);
    File::open(&reader.path).ok()?.read_exact_at(&mut bytes, FIRST_OFFSET).ok()?;
    Header::parse(&bytes, segment.salt)
}

/// Writes real zeros, because the first write to a hole or a merely reserved block changes metadata.
fn resize(file: &File, path: &Path, size: u64) -> Result<()> {
    let mut filled = file.metadata().doing("examine", path)?.len();
    while filled < size {
        let zeros = vec![0; STEP_BYTES.min((size - filled) as usize)];
        file.write_all_at(&zeros, filled).doing("fill", path)?;
        filled += zeros.len() as u64;
        if filled < size {
            file::flush(file, path, File::sync_data)?;
        }
    }
    file.set_len(size).doing("resize", path)
}

/// Makes an empty log.
pub fn create(dir: &OwnedDir) -> Result<()> {
    let segments = vec![Segment::prepare(dir, 0, SMALLEST_SEGMENT)?];
    Manifest { segments, ..Manifest::default() }.save(dir)
}

/// Whether a file of this name is part of the log.
pub fn owns(name: &str) -> bool {
    name == MANIFEST || name == seal::NAME || name.starts_with(SEGMENT_PREFIX)
}
