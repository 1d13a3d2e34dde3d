//! The layout that every file starts with, and how one is replaced.
//!
//! ```text
//! header   magic:8  format:4  cluster:8  node:4  crc:4
//! chunk    length:4  crc:4  body
//! chunk    ...
//! ```
//!
//! The header is the same in every format, and has its own checksum, so that a flipped bit is
//! never taken for another format or owner. Each chunk's checksum continues the one before, so
//! chunks cannot be dropped or reordered.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
#[cfg(next_format)]
use tessel_wire::next;
use tessel_wire::{ClusterId, Format, NodeId, frame};

use crate::descriptors::with_descriptor;
use crate::error::{Doing, Result, StoreError, reading};

/// Every build reads every file from this format on, however old a cluster it will run in. A backup
/// may be that old, and so may the snapshot of an idle host.
const OLDEST_READABLE: Format = Format(3);

pub const MAGIC: [u8; 8] = *b"TESSELDB";
/// The extension of a file or folder that is not yet in its place.
pub const UNFINISHED: &str = "new";
/// The most that a background writer leaves unflushed, and so the most that a flush of the log
/// can find ahead of it.
pub const STEP_BYTES: usize = 256 << 10;
/// The pause between two steps of freeing a file.
const FREEING_REST: Duration = Duration::from_micros(500);
/// The pause before a write that found the disk full is tried again.
pub const FULL_REST: Duration = Duration::from_millis(100);

/// The cluster and node that a file belongs to. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    pub cluster: ClusterId,
    pub node: NodeId,
}

/// A folder of one owner's files.
#[derive(Clone, Debug)]
pub struct OwnedDir {
    pub path: PathBuf,
    pub owner: Owner,
    /// What files are written in. Clones share it, since a cluster is upgraded while it runs.
    format: Arc<AtomicU16>,
    /// Whether writes [wait for room](Self::with_room). Clones share it too.
    waits_for_room: Arc<AtomicBool>,
}

impl OwnedDir {
    /// Its files are written in the oldest format, until another is set.
    pub fn new(path: impl Into<PathBuf>, owner: Owner) -> Self {
        let format = Arc::new(Format::OLDEST.0.into());
        Self { path: path.into(), owner, format, waits_for_room: Arc::default() }
    }

    pub fn set_waits_for_room(&self, waits: bool) {
        self.waits_for_room.store(waits, Ordering::SeqCst);
    }

    pub fn waits_for_room(&self) -> bool {
        self.waits_for_room.load(Ordering::SeqCst)
    }

    /// Repeats `write` for as long as it finds the disk full and the store is running.
    pub fn with_room(&self, mut write: impl FnMut() -> Result<()>) -> Result<()> {
        let mut has_warned = false;
        loop {
            match write() {
                Err(error) if error.is_full() && self.waits_for_room() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{error}; waiting for room");
                    }
                    std::thread::sleep(FULL_REST);
                }
                result => return result,
            }
        }
    }

    pub fn format(&self) -> Format {
        Format(self.format.load(Ordering::SeqCst))
    }

    pub fn set_format(&self, format: Format) {
        self.format.store(format.0, Ordering::SeqCst);
    }

    /// Replaces a file, all or nothing, with the chunks that `fill` puts. Returns its size.
    pub fn replace(&self, name: &str, fill: impl FnOnce(&mut Writer) -> Result<()>) -> Result<u64> {
        let path = self.path.join(name);
        let temporary = path.with_extension(UNFINISHED);
        let file = with_descriptor(|| private().truncate(true).open(&temporary))
            .doing("create", &temporary)?;
        let writer = Writer::start(&file, &temporary, self.owner, self.format())
            .and_then(|mut writer| fill(&mut writer).map(|()| writer))
            .inspect_err(|_| _ = fs::remove_file(&temporary))?;
        flush(&file, &temporary, File::sync_all)?;
        let old = File::options().write(true).open(&path);
        rename(&temporary, &path)?;
        sync_folder(&self.path)?;
        old.into_iter().for_each(free);
        Ok(writer.written as u64)
    }

    /// Replaces a file that holds one value.
    pub fn save(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.replace(name, |writer| writer.put(&frame::encode(value))).map(drop)
    }

    pub fn open(&self, name: &str) -> Result<Reader> {
        let reader = Reader::open(&self.path.join(name))?;
        reader.expect_owner(self.owner)?;
        Ok(reader)
    }

    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.open(name)?.value()
    }
}

/// Writes a header, then chunks.
pub struct Writer<'a> {
    file: &'a File,
    path: &'a Path,
    format: Format,
    crc: u32,
    written: usize,
}

/// Where a [`Writer`] has stopped.
#[derive(Clone, Copy)]
pub struct End(Format, u32, usize);

impl<'a> Writer<'a> {
    /// Goes on with a file that is still open where another writer left it.
    pub fn resume(file: &'a File, path: &'a Path, End(format, crc, written): End) -> Self {
        Self { file, path, format, crc, written }
    }

    pub fn end(&self) -> End {
        End(self.format, self.crc, self.written)
    }

    pub fn start(file: &'a File, path: &'a Path, owner: Owner, format: Format) -> Result<Self> {
        let mut writer = Self { file, path, format, crc: 0, written: 0 };
        writer.write_header(owner)?;
        Ok(writer)
    }

    fn write_header(&mut self, owner: Owner) -> Result<()> {
        let (cluster, node) = (owner.cluster.0.to_le_bytes(), owner.node.0.to_le_bytes());
        let fields =
            [&MAGIC[..], &u32::from(self.format.0).to_le_bytes(), &cluster, &node].concat();
        self.crc = crc32fast::hash(&fields);
        self.write(&[&fields[..], &self.crc.to_le_bytes()].concat())
    }

    pub fn put(&mut self, body: &[u8]) -> Result<()> {
        #[cfg(next_format)]
        let body = &if self.format < next::FORMAT { body.to_vec() } else { next::pack(body) };
        let length = u32::try_from(body.len()).expect("a chunk is small").to_le_bytes();
        self.crc = chain(self.crc, length, body);
        self.write(&[length, self.crc.to_le_bytes()].concat())?;
        self.write(body)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).doing("write", self.path)?;
        let step = self.written / STEP_BYTES;
        self.written += bytes.len();
        if self.written / STEP_BYTES > step {
            flush(self.file, self.path, File::sync_data)?;
        }
        Ok(())
    }
}

/// Reads a header, then chunks. A file that is missing or ends early is damaged.
pub struct Reader {
    pub path: PathBuf,
    pub owner: Owner,
    pub format: Format,
    file: File,
    crc: u32,
    buffer: Vec<u8>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = match with_descriptor(|| File::open(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(StoreError::damaged(path, "it is missing"));
            }
            opened => reading(opened, "open", path)?,
        };
        let (owner, format) = Default::default();
        let mut reader =
            Self { path: path.into(), owner, format, file, crc: 0, buffer: Vec::new() };
        reader.read_header()?;
        Ok(reader)
    }

    fn read_header(&mut self) -> Result<()> {
        let (magic, format) = (self.array::<8>()?, self.array()?);
        let (cluster, node) = (self.array()?, self.array()?);
        self.crc = crc32fast::hash(&[&magic[..], &format, &cluster, &node].concat());
        if magic != MAGIC || self.array()? != self.crc.to_le_bytes() {
            return Err(self.damage("its header is garbled"));
        }
        self.owner.cluster = ClusterId(u64::from_le_bytes(cluster));
        self.owner.node = NodeId(u32::from_le_bytes(node));
        self.format = Format(u32::from_le_bytes(format).try_into().unwrap_or(u16::MAX));
        if (OLDEST_READABLE..=Format::NEWEST).contains(&self.format) {
            return Ok(());
        }
        self.expect_supported()
    }

    /// Fails unless this build can run in a cluster that has the file's format.
    pub fn expect_supported(&self) -> Result<()> {
        self.format.check().map_err(|why| StoreError::Format { path: self.path.clone(), why })
    }

    pub fn expect_owner(&self, owner: Owner) -> Result<()> {
        if self.owner == owner {
            return Ok(());
        }
        let Owner { cluster, node } = self.owner;
        Err(StoreError::Foreign { path: self.path.clone(), cluster, node })
    }

    pub fn chunk(&mut self) -> Result<&[u8]> {
        let (length, crc) = (self.array()?, self.array()?);
        self.fill(u32::from_le_bytes(length).into())?;
        self.crc = chain(self.crc, length, &self.buffer);
        if crc != self.crc.to_le_bytes() {
            return Err(self.damage("a checksum is wrong"));
        }
        #[cfg(next_format)]
        if self.format >= next::FORMAT {
            self.buffer = next::unpack(&self.buffer).map_err(|error| self.damage(error))?;
        }
        Ok(&self.buffer)
    }

    /// The next chunk, as one value.
    pub fn value<T: DeserializeOwned>(&mut self) -> Result<T> {
        frame::decode(self.chunk()?).map_err(|error| self.damage(error))
    }

    pub fn size(&self) -> Result<u64> {
        Ok(self.file.metadata().doing("examine", &self.path)?.len())
    }

    pub fn is_at_end(&mut self) -> Result<bool> {
        Ok(self.file.stream_position().doing("examine", &self.path)? >= self.size()?)
    }

    pub fn damage(&self, problem: impl ToString) -> StoreError {
        StoreError::damaged(&self.path, problem)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.fill(N as u64)?;
        Ok(self.buffer[..].try_into().expect("just filled"))
    }

    /// The buffer grows only as bytes arrive, so a garbled length cannot exhaust memory.
    fn fill(&mut self, length: u64) -> Result<()> {
        self.buffer.clear();
        let read = (&self.file).take(length).read_to_end(&mut self.buffer);
        if reading(read, "read", &self.path)? as u64 != length {
            return Err(self.damage("it is cut short"));
        }
        Ok(())
    }
}

fn chain(previous: u32, length: [u8; 4], body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    hasher.update(&length);
    hasher.update(body);
    hasher.finalize()
}

/// Opens a file to read and write, creating it for this user alone if need be.
pub fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    options
}

pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).doing("rename", from)
}

/// Closes a file that is no longer needed, and frees its blocks a step at a time. The disk may be
/// told to erase freed blocks, and the log's flushes wait until it has.
pub fn free(file: File) {
    // If anything fails, closing it frees the rest.
    let size = file.metadata().ok().filter(|it| it.nlink() == 0).map_or(0, |it| it.len());
    for steps in (1..size / STEP_BYTES as u64).rev() {
        _ = file.set_len(steps * STEP_BYTES as u64);
        std::thread::sleep(FREEING_REST);
    }
}

/// Removes a folder and its contents, if it exists.
pub fn remove_folder(path: &Path) -> Result<()> {
    match with_descriptor(|| fs::remove_dir_all(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.doing("remove", path),
    }
}

/// Makes a folder's list of names durable.
pub fn sync_folder(path: &Path) -> Result<()> {
    flush(&with_descriptor(|| File::open(path)).doing("open", path)?, path, File::sync_all)
}

/// Every flush goes through here, so that the unit tests can fail each one, or cut the power there.
#[cfg(not(test))]
pub fn flush(file: &File, path: &Path, how: fn(&File) -> std::io::Result<()>) -> Result<()> {
    how(file).doing("flush", path)
}

/// Every write to the log goes through here, so that the unit tests know which blocks it puts at risk.
#[cfg(not(test))]
pub fn write_at(file: &File, path: &Path, bytes: &[u8], offset: u64) -> Result<()> {
    std::os::unix::fs::FileExt::write_all_at(file, bytes, offset).doing("write", path)
}

#[cfg(test)]
pub use crate::tests::disk::{flush, write_at};

/// The names in a folder, in order. A missing folder has none.
pub fn names(path: &Path) -> Result<Vec<String>> {
    let entries = match with_descriptor(|| fs::read_dir(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.doing("list", path)?,
    };
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<std::io::Result<Vec<_>>>().doing("list", path)?;
    names.sort();
    Ok(names)
}

/// A random number, to be kept in the file at `path`.
pub fn draw_for(path: &Path) -> Result<u64> {
    let drawn = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()));
    drawn.doing("draw a random number for", path)
}

#[test]
fn replacing_a_file_leaves_another_link_to_it_whole() {
    let folder = tempfile::tempdir().unwrap();
    let dir = OwnedDir::new(folder.path(), Owner::default());
    let long = vec![7_u8; 3 * STEP_BYTES];
    dir.save("file", &long).unwrap();
    fs::hard_link(dir.path.join("file"), dir.path.join("link")).unwrap();
    dir.save("file", &0).unwrap();
    assert!(dir.load::<Vec<u8>>("link").unwrap() == long);
}

#[test]
fn a_file_of_version_3_can_be_read() {
    let fields = [&MAGIC[..], &3_u32.to_le_bytes(), &[0; 12]].concat();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, [&fields[..], &crc32fast::hash(&fields).to_le_bytes()].concat()).unwrap();
    assert!(Reader::open(file.path()).is_ok());
}
