//! Reading the log back. It changes nothing on the disk.

use std::collections::BTreeMap;

use tessel_wire::HostId;
use tessel_wire::log::Record;

use super::batch;
use super::ledger::Ledger;
use super::manifest::{FIRST_OFFSET, Manifest, Segment};
use super::seal::{self, Seal};
use crate::error::{Result, StoreError};
use crate::file::OwnedDir;

/// Everything in the log, up to any torn write at its end.
pub struct Replay {
    pub histories: BTreeMap<HostId, History>,
    pub ledger: Ledger,
    /// The last batch's bytes, if nothing shows that its flush succeeded.
    pub(super) unsealed: Vec<u8>,
}

/// What the log has of one host.
#[derive(Default)]
pub struct History {
    /// Oldest first.
    pub records: Vec<Record>,
    /// Its snapshot has reached at least this entry.
    pub floor: u64,
}

pub fn read(dir: &OwnedDir) -> Result<Replay> {
    let manifest = Manifest::load(dir)?;
    let mut replay = Replay::new(&manifest);
    // Every batch before this one is known to have been durable.
    let mut witnessed = manifest.next_batch;
    for &segment in &manifest.segments {
        let bytes = segment.read(dir)?;
        let rest = replay.take_batches(dir, segment, &bytes)?;
        witnessed = witnessed.max(batch::highest_number(rest, segment.salt).unwrap_or(0));
    }
    let next = replay.ledger.next_batch();
    let sealed = Seal::read(dir, &manifest.segments).unwrap_or(0);
    if witnessed.max(sealed) > next {
        let path = dir.path.join(replay.ledger.tail().0.name());
        let mut problem = format!("the log breaks off at batch {next}, which had been flushed");
        if witnessed <= next {
            problem += &format!(
                " (a copy of a running node's folder can end so; to accept the loss of the later \
                 commits, delete {})",
                dir.path.join(seal::NAME).display()
            );
        }
        return Err(StoreError::damaged(&path, problem));
    }
    manifest.expect_latest(dir, next)?;
    if witnessed.max(sealed) == next {
        replay.unsealed.clear();
    }
    Ok(replay)
}

impl Replay {
    fn new(manifest: &Manifest) -> Self {
        let mut histories = BTreeMap::<HostId, History>::new();
        for (&host, &ballot) in &manifest.ballots {
            histories.entry(host).or_default().records.push(Record::Ballot(ballot));
        }
        for (&host, &floor) in &manifest.floors {
            histories.entry(host).or_default().floor = floor;
        }
        Self { histories, ledger: Ledger::new(manifest), unsealed: Vec::new() }
    }

    /// Reads the consecutive batches that continue the log, and returns the bytes after them.
    fn take_batches<'a>(
        &mut self,
        dir: &OwnedDir,
        segment: Segment,
        bytes: &'a [u8],
    ) -> Result<&'a [u8]> {
        let mut rest = &bytes[FIRST_OFFSET as usize..];
        while let Some((body, room)) = batch::take(rest, segment.salt, self.ledger.next_batch()) {
            let batch = batch::decode(body)
                .map_err(|error| StoreError::damaged(&dir.path.join(segment.name()), error))?;
            self.unsealed.clear();
            self.unsealed.extend_from_slice(&rest[..room]);
            rest = &rest[room..];
            while self.ledger.tail().0 != segment && self.ledger.roll().is_some() {}
            self.ledger.note_batch(&batch, (bytes.len() - rest.len()) as u64);
            for (host, records) in batch {
                self.histories.entry(host).or_default().records.extend(records);
            }
        }
        Ok(rest)
    }
}
