//! What a disk could hold if its power were cut now.
//!
//! The store writes real files, and each flush copies a file's bytes or a folder's names into this
//! model. After a cut, each sector, each length and each name is either as it was last flushed or
//! as it is now, independently of all the others. A disk with [`Cut::RuinsBlocks`] may also lose the
//! whole of any block that has been written since its last flush, even with the same bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::error::{Doing, Result};
use crate::file;

const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: usize = 4096;

/// What a power cut can do to a block that is being written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cut {
    /// Each of its sectors is old or new.
    KeepsSectors,
    /// It may also be all zeros or all noise.
    RuinsBlocks,
}

/// Runs before each flush, and may fail it.
type Hook = Box<dyn FnMut(&mut Platter) -> io::Result<()> + Send>;
type Watched = Arc<Mutex<(Platter, Hook)>>;

static DISKS: Mutex<BTreeMap<PathBuf, Watched>> = Mutex::new(BTreeMap::new());

fn disk_of(path: &Path) -> Option<Watched> {
    path.ancestors().find_map(|root| DISKS.lock().unwrap().get(root).cloned())
}

pub fn write_at(file: &File, path: &Path, bytes: &[u8], offset: u64) -> Result<()> {
    if let Some(watched) = disk_of(path) {
        let platter = &mut watched.lock().unwrap().0;
        let (number, start) = (platter.find(path).unwrap(), offset as usize);
        let blocks = start / BLOCK_BYTES..(start + bytes.len()).div_ceil(BLOCK_BYTES);
        platter.inodes.get_mut(&number).unwrap().written.extend(blocks);
    }
    file.write_all_at(bytes, offset).doing("write", path)
}

pub fn flush(_: &File, path: &Path, _: fn(&File) -> io::Result<()>) -> Result<()> {
    let Some(watched) = disk_of(path) else { return Ok(()) };
    let (platter, hook) = &mut *watched.lock().unwrap();
    hook(platter).doing("flush", path)?;
    platter.persist(path);
    Ok(())
}

/// A folder whose flushes are watched. What it holds at first is durable.
pub struct Disk {
    root: TempDir,
    watched: Watched,
}

impl Disk {
    pub fn new(root: TempDir, seed: u64) -> Self {
        Self::with(Cut::KeepsSectors, root, seed)
    }

    pub fn with(cut: Cut, root: TempDir, seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let mut platter = Platter { root: root.path().into(), inodes: BTreeMap::new(), rng, cut };
        platter.persist_all(root.path());
        let watched: Watched = Arc::new(Mutex::new((platter, Box::new(|_| Ok(())))));
        DISKS.lock().unwrap().insert(root.path().into(), watched.clone());
        Self { root, watched }
    }

    pub fn path(&self) -> &Path {
        self.root.path()
    }

    pub fn before_flush(&self, hook: impl FnMut(&mut Platter) -> io::Result<()> + Send + 'static) {
        self.watched.lock().unwrap().1 = Box::new(hook);
    }

    pub fn cut_power(&self) -> TempDir {
        self.watched.lock().unwrap().0.cut_power()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        DISKS.lock().unwrap().remove(self.root.path());
    }
}

pub struct Platter {
    root: PathBuf,
    inodes: BTreeMap<u64, Inode>,
    rng: SmallRng,
    cut: Cut,
}

struct Inode {
    /// Kept open, so that its number is not reused and it can be read after it is removed.
    file: File,
    bytes: Vec<u8>,
    names: BTreeMap<String, u64>,
    /// The blocks that the log has written since the last flush.
    written: BTreeSet<usize>,
}

impl Inode {
    fn read(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.file.rewind().and_then(|()| self.file.read_to_end(&mut bytes)).unwrap();
        bytes
    }
}

impl Platter {
    /// One of the folders that a cut could leave.
    pub fn cut_power(&mut self) -> TempDir {
        let (root, image) = (self.root.clone(), TempDir::new().unwrap());
        let landed = [0.0, 0.5, 0.9, 1.0][self.rng.random_range(0..4)];
        let inode = self.find(&root).unwrap();
        self.copy(inode, &root, image.path(), landed);
        image
    }

    fn copy(&mut self, inode: u64, from: &Path, to: &Path, landed: f64) {
        if self.inodes[&inode].file.metadata().unwrap().is_file() {
            return fs::write(to, self.tear(inode, landed)).unwrap();
        }
        fs::create_dir_all(to).unwrap();
        let (old, new) = (self.inodes[&inode].names.clone(), self.list(from));
        for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
            let names = if self.rng.random_bool(landed) { &new } else { &old };
            if let Some(&child) = names.get(name) {
                self.copy(child, &from.join(name), &to.join(name), landed);
            }
        }
    }

    fn tear(&mut self, inode: u64, landed: f64) -> Vec<u8> {
        let inode = self.inodes.get_mut(&inode).unwrap();
        let (mut bytes, new) = (inode.bytes.clone(), inode.read());
        if self.rng.random_bool(landed) {
            bytes.resize(new.len(), 0);
        }
        for (old, new) in bytes.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
            if self.rng.random_bool(landed) {
                let shared = old.len().min(new.len());
                old[..shared].copy_from_slice(&new[..shared]);
            }
        }
        if self.cut == Cut::RuinsBlocks {
            let (mut old, mut new) = (inode.bytes.chunks(BLOCK_BYTES), new.chunks(BLOCK_BYTES));
            for (number, block) in bytes.chunks_mut(BLOCK_BYTES).enumerate() {
                let is_at_risk = old.next() != new.next() || inode.written.contains(&number);
                match self.rng.random_range(0..8) {
                    0 if is_at_risk => block.fill(0),
                    1 if is_at_risk => self.rng.fill(block),
                    _ => {}
                }
            }
        }
        bytes
    }

    fn persist(&mut self, path: &Path) {
        let number = self.find(path).unwrap();
        let names = path.is_dir().then(|| self.list(path));
        let inode = self.inodes.get_mut(&number).unwrap();
        inode.written.clear();
        match names {
            Some(names) => inode.names = names,
            None => inode.bytes = inode.read(),
        }
    }

    fn persist_all(&mut self, path: &Path) {
        self.persist(path);
        if path.is_dir() {
            file::names(path).unwrap().iter().for_each(|name| self.persist_all(&path.join(name)));
        }
    }

    /// Another thread may be renaming, and a listing that overlaps a rename can miss both names.
    fn list(&mut self, folder: &Path) -> BTreeMap<String, u64> {
        let mut last = None;
        loop {
            let names = file::names(folder).unwrap().into_iter();
            let found =
                names.filter_map(|name| Some((name.clone(), self.find(&folder.join(name))?)));
            let found: BTreeMap<_, _> = found.collect();
            if last.replace(found.clone()).as_ref() == Some(&found) {
                return found;
            }
        }
    }

    fn find(&mut self, path: &Path) -> Option<u64> {
        let file = File::open(path).ok()?;
        let number = file.metadata().unwrap().ino();
        let (bytes, names, written) = Default::default();
        self.inodes.entry(number).or_insert(Inode { file, bytes, names, written });
        Some(number)
    }
}
