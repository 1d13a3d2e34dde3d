//! The items of queues, which a dump sets aside until it knows which of them are dead letters.

use std::io::{BufReader, BufWriter, Read, Seek, Write};

use anyhow::{Context, Result};
use tempfile::SpooledTempFile;
use tessel_wire::{Key, Value, frame};

/// The items move to a temporary file once they take more than this.
const MEMORY_BYTES: usize = if cfg!(test) { 64 } else { 256 << 20 };
const NO_FILE: &str = "the dump is not complete, since the items of its queues need a temporary \
    file; set TMPDIR to a folder that has room for them";

pub struct Queued {
    file: BufWriter<SpooledTempFile>,
    count: u64,
}

impl Default for Queued {
    fn default() -> Self {
        Self { file: BufWriter::new(SpooledTempFile::new(MEMORY_BYTES)), count: 0 }
    }
}

impl Queued {
    pub fn push(&mut self, key: Key, item: &Value) -> Result<()> {
        let body = frame::encode(&(key, item));
        self.count += 1;
        self.file.write_all(&body.len().to_le_bytes()).context(NO_FILE)?;
        self.file.write_all(&body).context(NO_FILE)
    }

    /// The items, in the order in which they were pushed.
    pub fn into_items(self) -> Result<impl Iterator<Item = Result<(Key, Value)>>> {
        let mut file = self.file.into_inner().map_err(|it| it.into_error()).context(NO_FILE)?;
        file.rewind().context(NO_FILE)?;
        let mut file = BufReader::new(file);
        Ok((0..self.count).map(move |_| read_item(&mut file).context(NO_FILE)))
    }
}

fn read_item(file: &mut impl Read) -> Result<(Key, Value)> {
    let mut length = [0; size_of::<usize>()];
    file.read_exact(&mut length)?;
    let mut body = vec![0; usize::from_le_bytes(length)];
    file.read_exact(&mut body)?;
    Ok(frame::decode(&body)?)
}
