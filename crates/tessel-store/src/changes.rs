//! The folder of a continuous backup.
//!
//! ```text
//! N.changes   transactions from the feed. Each file goes on from where the one before was last flushed
//! N.base      an ordinary backup, which was cut as N.changes began
//! head        how far the changes are known to go
//! ```
//!
//! Each file of changes says where it starts, and each chunk where it ends. So a missing file is a gap
//! between two positions, and `head` shows whether any are missing from the end.

use std::fs::{self, File};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tessel_wire::feed::{Position, Transaction};
use tessel_wire::{ClusterId, Format, HostId, Timestamp, WallTime, frame};

use crate::error::{Doing, Result, StoreError};
use crate::file::{self, OwnedDir, Owner, Reader, Writer};

const HEAD: &str = "head";

/// A place in the feed, and a time before which every transaction is at or before that place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The place.
    pub position: Position,
    /// The time.
    pub time: WallTime,
}

/// The first chunk of a file of changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The file has the transactions that follow this position.
    pub after: Position,
    /// Where the base with the same number was cut, if one was.
    pub base: Option<Moment>,
}

/// Any other chunk of such a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The next transactions, which may be none.
    pub transactions: Vec<Transaction>,
    /// How far the file goes with them.
    pub end: Moment,
}

impl Chunk {
    /// The first chunk after a base whose time is by the hosts' clocks. Release 0.3 used the follower's
    /// clock, and finds nothing in this chunk.
    pub const DATED_BY_HOSTS: Self = Self {
        transactions: Vec::new(),
        end: Moment {
            position: Position { stamp: Timestamp::NEVER, tie: 0, place: 0 },
            time: WallTime(0),
        },
    };

    /// Records that the hosts' clocks have differed by this much since the last checkpoint. Release 0.3 finds
    /// nothing in this chunk either.
    pub fn of_skew(skew_us: u64) -> Self {
        let position = Position { stamp: Timestamp::NEVER, tie: skew_us, place: 1 };
        Self { transactions: Vec::new(), end: Moment { position, time: WallTime(0) } }
    }

    /// The skew that it records, if it is such a chunk.
    pub fn skew_us(&self) -> Option<u64> {
        Some(self.end.position.tie).filter(|&it| *self == Self::of_skew(it))
    }

    /// Records the cluster's highest host, which may have no variable yet. It is new in format 0.6.
    pub fn of_last_host(host: HostId) -> Self {
        let position = Position { stamp: Timestamp::NEVER, tie: host.0.into(), place: 2 };
        Self { transactions: Vec::new(), end: Moment { position, time: WallTime(0) } }
    }

    /// The host that it records, if it is such a chunk.
    pub fn last_host(&self) -> Option<HostId> {
        let host = HostId(self.end.position.tie.try_into().ok()?);
        (*self == Self::of_last_host(host)).then_some(host)
    }
}

/// What the file `head` holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The cluster that is followed.
    pub cluster: ClusterId,
    /// The name of the folder's consumer there.
    pub consumer: String,
    /// Everything up to here is durable.
    pub end: Option<Moment>,
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct ChangeFolder(pub PathBuf);

impl ChangeFolder {
    /// Makes the folder if need be, and keeps any other writer out until the result is dropped. Returns
    /// `None` if there is one already.
    pub fn lock(&self) -> Result<Option<File>> {
        fs::create_dir_all(&self.0).doing("create", &self.0)?;
        file::sync_folder(&self.0.join(".."))?;
        let folder = File::open(&self.0).doing("open", &self.0)?;
        match folder.try_lock() {
            Err(fs::TryLockError::WouldBlock) => Ok(None),
            locked => {
                locked.map_err(std::io::Error::from).doing("lock", &self.0).map(|()| Some(folder))
            }
        }
    }

    /// The path of the base that has this number.
    pub fn base(&self, number: u32) -> PathBuf {
        self.0.join(format!("{number:08}.base"))
    }

    /// The path of the file of changes that has this number.
    pub fn changes(&self, number: u32) -> PathBuf {
        self.0.join(format!("{number:08}.changes"))
    }

    /// The numbers that have a file of either kind, in order.
    pub fn numbers(&self) -> Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.0).doing("list", &self.0)? {
            let name = entry.doing("list", &self.0)?.file_name();
            if let Some((number, "changes" | "base")) =
                name.to_str().and_then(|it| it.split_once('.'))
            {
                numbers.extend(number.parse::<u32>());
            }
        }
        numbers.sort_unstable();
        numbers.dedup();
        Ok(numbers)
    }

    /// Deletes what a writer that was killed has left of its bases. The caller must hold the lock.
    pub fn remove_unfinished_bases(&self) -> Result<()> {
        for entry in fs::read_dir(&self.0).doing("list", &self.0)? {
            let entry = entry.doing("list", &self.0)?;
            if entry
                .file_name()
                .to_str()
                .is_some_and(|it| it.contains(".base.") && it.ends_with(".partial"))
            {
                fs::remove_file(entry.path()).doing("delete", &entry.path())?;
            }
        }
        Ok(())
    }

    /// Reads the head.
    pub fn head(&self) -> Result<Head> {
        Reader::open(&self.0.join(HEAD))?.value()
    }

    /// Replaces the head, durably.
    pub fn set_head(&self, head: &Head) -> Result<()> {
        let folder = OwnedDir::new(&self.0, owner(head.cluster));
        folder.set_format(Format::V0_3);
        folder.save(HEAD, head)
    }

    /// Begins a file of changes, durably. Only a release that knows `format` can read it.
    pub fn create(
        &self,
        number: u32,
        cluster: ClusterId,
        format: Format,
        start: &Start,
    ) -> Result<ChangeWriter> {
        let path = self.changes(number);
        let file = file::private().create_new(true).open(&path).doing("create", &path)?;
        let end = Writer::start(&file, &path, owner(cluster), format)?.end();
        let mut writer = ChangeWriter { file, path, end };
        writer.put(&frame::encode(start))?;
        writer.flush()?;
        file::sync_folder(&self.0).map(|()| writer)
    }

    /// Opens a file of changes.
    pub fn open(&self, number: u32) -> Result<ChangeReader> {
        let mut reader = Reader::open(&self.changes(number))?;
        Ok(ChangeReader {
            cluster: reader.owner.cluster,
            format: reader.format,
            start: reader.value()?,
            reader,
        })
    }

    /// The error for a file of changes that does not go on from the one before.
    pub fn gap_before(&self, number: u32) -> StoreError {
        StoreError::damaged(&self.changes(number), "the changes that come before it are missing")
    }
}

fn owner(cluster: ClusterId) -> Owner {
    Owner { cluster, ..Owner::default() }
}

/// A file of changes that is being written.
pub struct ChangeWriter {
    file: File,
    path: PathBuf,
    end: file::End,
}

impl ChangeWriter {
    /// Adds a chunk, which is durable after the next flush. Returns its size.
    pub fn append(&mut self, chunk: &Chunk) -> Result<u64> {
        let body = frame::encode(chunk);
        self.put(&body).map(|()| body.len() as u64)
    }

    /// Makes every chunk durable.
    pub fn flush(&self) -> Result<()> {
        file::flush(&self.file, &self.path, File::sync_data)
    }

    fn put(&mut self, body: &[u8]) -> Result<()> {
        let mut writer = Writer::resume(&self.file, &self.path, self.end);
        writer.put(body).map(|()| self.end = writer.end())
    }
}

/// A file of changes that is being read.
pub struct ChangeReader {
    /// The cluster that it is from.
    pub cluster: ClusterId,
    /// The format that a release must know to read it.
    pub format: Format,
    /// Its first chunk.
    pub start: Start,
    reader: Reader,
}

impl ChangeReader {
    /// The next chunk, or `None` at the file's end.
    pub fn next_chunk(&mut self) -> Result<Option<Chunk>> {
        if self.reader.is_at_end()? { Ok(None) } else { self.reader.value().map(Some) }
    }
}
