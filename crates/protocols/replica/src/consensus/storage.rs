//! Shows Raft the [`Log`].

use raft::eraftpb::{self, ConfState, HardState};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use tessel_wire::NodeId;
use tessel_wire::log::{Ballot, Entry, Point};

use super::super::log::{Log, weight};
use super::messages::{entry_to_raft, id};

pub struct Store {
    pub me: NodeId,
    pub ballot_at_start: Ballot,
    pub log: Log,
}

impl Store {
    /// What Raft needs to know of a snapshot at `point`.
    pub fn describe(&self, point: Point) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (point.term.0, point.index);
        metadata.set_conf_state(self.alone());
        snapshot
    }

    /// A configuration with only this replica.
    fn alone(&self) -> ConfState {
        ConfState::from(([id(self.me)], []))
    }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state = HardState {
            term: self.ballot_at_start.term.max(self.log.end().term).0,
            vote: self.ballot_at_start.vote.map_or(raft::INVALID_ID, id),
            commit: self.log.base().index,
            ..HardState::default()
        };
        Ok(RaftState::new(hard_state, self.alone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base().index {
            return Err(StorageError::Compacted.into());
        }
        let (limit, mut bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            bytes += weight(entry) as u64;
            bytes <= limit || entry.point.index == low
        };
        let entries = (low..high).map(|index| self.log.entry(index));
        Ok(entries.take_while(fits).cloned().map(entry_to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.log.base().index {
            Err(StorageError::Compacted.into())
        } else if index > self.log.end().index {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.log.point(index).term.0)
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.end().index)
    }

    /// Raft would send a snapshot as one message, so `snapshot_transfer` sends them instead.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
