//! What a disk could hold if its power were cut now.
//!
//! The store writes real files, and each flush copies a file's bytes or a folder's names into this
//! model. After a cut, each sector, each length and each name is either as it was last flushed or
//! as it is now, independently of all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::error::{Doing, Result};
use crate::file;

const SECTOR_BYTES: usize = 512;

/// Runs before each flush, and may fail it.
type Hook = Box<dyn FnMut(&mut Platter) -> io::Result<()> + Send>;
type Watched = Arc<Mutex<(Platter, Hook)>>;

static DISKS: Mutex<BTreeMap<PathBuf, Watched>> = Mutex::new(BTreeMap::new());

pub fn flush(_: &File, path: &Path, _: fn(&File) -> io::Result<()>) -> Result<()> {
    let watched = path.ancestors().find_map(|root| DISKS.lock().unwrap().get(root).cloned());
    let Some(watched) = watched else { return Ok(()) };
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
        let rng = SmallRng::seed_from_u64(seed);
        let mut platter = Platter { root: root.path().into(), inodes: BTreeMap::new(), rng };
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
}

struct Inode {
    /// Kept open, so that its number is not reused and it can be read after it is removed.
    file: File,
    bytes: Vec<u8>,
    names: BTreeMap<String, u64>,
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
        bytes
    }

    fn persist(&mut self, path: &Path) {
        let number = self.find(path).unwrap();
        let names = path.is_dir().then(|| self.list(path));
        let inode = self.inodes.get_mut(&number).unwrap();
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
        self.inodes.entry(number).or_insert(Inode { file, bytes: vec![], names: BTreeMap::new() });
        Some(number)
    }
}
