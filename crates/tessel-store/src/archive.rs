//! A backup's file: a chunk with its [`Contents`], chunks of each host's mutations, and one that
//! says that it is whole. It is checksummed and versioned like a data folder's files.

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Format, HostId, frame};

use crate::error::{Doing, Result, StoreError};
use crate::file::{self, Owner, Reader, Writer};

/// A backup's table of contents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The cluster that it was taken from.
    pub cluster: ClusterId,
    /// All its hosts but the directory.
    pub hosts: Vec<HostId>,
    /// Seconds since 1970, by the clock of whoever took it.
    pub taken_at: u64,
}

/// Some of a host's mutations. One host's parts are in order.
pub type Part = (HostId, Vec<Mutation>);

/// Writes a backup, which appears at `path` only once it is whole and durable. Returns its size.
///
/// `format` is the one that the cluster uses, so that any build which can run there can restore it.
pub fn write<E: From<StoreError>>(
    path: &Path,
    format: Format,
    contents: &Contents,
    parts: impl IntoIterator<Item = Result<Part, E>>,
) -> Result<u64, E> {
    format.check().map_err(StoreError::ClusterFormat)?;
    let path = std::path::absolute(path).doing("find", path)?;
    let temporary = path.with_added_extension(format!("{:x}.partial", file::draw_for(&path)?));
    let file = file::private().create_new(true).open(&temporary).doing("create", &path)?;
    let temporary = scopeguard::guard(temporary, |temporary| _ = fs::remove_file(temporary));

    let owner = Owner { cluster: contents.cluster, ..Owner::default() };
    let mut writer = Writer::start(&file, &temporary, owner, format)?;
    writer.put(&frame::encode(contents))?;
    for part in parts {
        writer.put(&frame::encode(&Some(part?)))?;
    }
    writer.put(&frame::encode(&None::<Part>))?;
    file::flush(&file, &temporary, fs::File::sync_all)?;
    file::rename(&temporary, &path)?;
    file::sync_folder(path.parent().expect("a file is in a folder"))?;
    Ok(file.metadata().doing("examine", &path)?.len())
}

/// A backup that is being read.
pub struct Archive {
    /// The backup's table of contents.
    pub contents: Contents,
    reader: Reader,
}

impl Archive {
    /// The bytes that every backup begins with.
    pub const MAGIC: [u8; 8] = file::MAGIC;

    /// Reads as far as the contents.
    pub fn open(path: &Path) -> Result<Self> {
        fs::metadata(path).doing("open", path)?;
        let mut reader = Reader::open(path)?;
        if reader.owner.node != Owner::default().node {
            return Err(reader.damage("it is one of a node's files, not a backup"));
        }
        Ok(Self { contents: reader.value()?, reader })
    }

    /// The format of the cluster that the backup was taken from.
    pub fn format(&self) -> Format {
        self.reader.format
    }

    /// The next part, or `None` once the end of a complete backup has been reached.
    pub fn next_part(&mut self) -> Result<Option<Part>> {
        self.reader.value()
    }
}
