//! Stores dormant variables in unnamed files, which vanish when nothing in them is needed.
//!
//! These files only replace memory. The log and the snapshots have every dormant variable too, so
//! the files are never read after a restart, and a crash leaves nothing to clean up.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;

use tessel_state::{Bundle, Spilled};

use crate::descriptors::with_descriptor;
use crate::error::{Doing, Result};
use crate::file::{self, STEP_BYTES, UNFINISHED};

/// A file takes no more bundles past this size, because one variable can keep a whole file in use.
const FILE_BYTES: u64 = 16 << 20;

/// Writes bundles out.
pub struct SpillWriter {
    path: PathBuf,
    file: Weak<SpillFile>,
    written: u64,
}

/// One bundle's records, each followed by its checksum.
struct Records {
    file: Arc<SpillFile>,
    /// Where each starts, and where the last ends.
    bounds: Box<[u64]>,
}

/// One of the files. Closing it frees its blocks, which the event loop must not wait for.
struct SpillFile(Option<File>);

impl SpillFile {
    fn get(&self) -> &File {
        self.0.as_ref().expect("it is taken only to be closed")
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        let file = self.0.take();
        _ = thread::Builder::new().spawn(move || file.map(file::free));
    }
}

impl SpillWriter {
    pub fn new(folder: &Path) -> Self {
        let path = folder.join("dormant").with_extension(UNFINISHED);
        Self { path, file: Weak::new(), written: 0 }
    }

    pub fn spill(&mut self, bundle: &Bundle) -> Result<()> {
        bundle.spill(|records| {
            let file = self.file_with_room()?;
            let (mut bounds, mut bytes) = (vec![self.written], Vec::new());
            for record in records {
                bytes.extend(&record);
                bytes.extend(crc32fast::hash(&record).to_le_bytes());
                bounds.push(self.written + bytes.len() as u64);
                if bytes.len() >= STEP_BYTES {
                    self.write(file.get(), &std::mem::take(&mut bytes))?;
                }
            }
            self.write(file.get(), &bytes)?;
            Ok(Arc::new(Records { file, bounds: bounds.into() }))
        })
    }

    fn file_with_room(&mut self) -> Result<Arc<SpillFile>> {
        if let Some(file) = self.file.upgrade().filter(|_| self.written < FILE_BYTES) {
            return Ok(file);
        }
        let file = with_descriptor(|| file::private().read(true).open(&self.path))
            .doing("create", &self.path)?;
        fs::remove_file(&self.path).doing("unlink", &self.path)?;
        let file = Arc::new(SpillFile(Some(file)));
        (self.file, self.written) = (Arc::downgrade(&file), 0);
        Ok(file)
    }

    /// Writes and flushes. The data need not be durable, but a flush of the log must never find
    /// much unflushed data ahead of it.
    fn write(&mut self, file: &File, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(STEP_BYTES) {
            file.write_all_at(piece, self.written).doing("write", &self.path)?;
            let step = self.written / STEP_BYTES as u64;
            self.written += piece.len() as u64;
            if self.written / STEP_BYTES as u64 > step {
                file.sync_data().doing("flush", &self.path)?;
            }
        }
        Ok(())
    }
}

impl Spilled for Records {
    fn read(&self, slot: usize) -> Vec<u8> {
        let (start, end) = (self.bounds[slot], self.bounds[slot + 1]);
        let mut record = vec![0; (end - start) as usize];
        let read = self.file.get().read_exact_at(&mut record, start);
        let checksum = record.split_off(record.len() - size_of::<u32>());
        assert!(
            read.is_ok() && checksum == crc32fast::hash(&record).to_le_bytes(),
            "the disk has lost a dormant variable ({read:?}); a restart reads it from the log again"
        );
        record
    }
}

#[test]
#[should_panic(expected = "the disk has lost a dormant variable")]
fn a_record_with_a_flipped_bit_is_not_read_back() {
    let file = Arc::new(SpillFile(tempfile::tempfile().ok()));
    file.get().write_all_at(b"stock", 0).unwrap();
    file.get().write_all_at(&crc32fast::hash(b"stock").to_le_bytes(), 5).unwrap();
    let records = Records { file, bounds: [0, 9].into() };
    assert_eq!(records.read(0), b"stock");
    records.file.get().write_all_at(b"r", 0).unwrap();
    records.read(0);
}
