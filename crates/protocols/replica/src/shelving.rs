//! Keeps a follower from holding its own state and its leader's snapshot at once, if memory is strained.
//!
//! The follower saves a snapshot of its own, and drops its state from memory. The state is then **shelved**. It
//! is loaded again if the leader's snapshot will not be installed, or if the host has long had no leader.
//!
//! - While the state is shelved, the snapshot on the disk is of the last applied entry.
//! - Until it is back, the replica applies nothing, hashes nothing and does not stand for election. It still
//!   logs and votes.
//! - A replica with a shelved state saves a leader's snapshot only if that is beyond the end of its log, and
//!   takes no entries meanwhile. So the snapshot that replaces the shelved state is always installed.

use tessel_io::Effect;
use tessel_io::disk::{DiskJob, Litter, Snapshot};
use tessel_state::SpeculativeState;
use tessel_wire::HostId;
use tessel_wire::log::Point;

use super::Replica;
use super::room::Memory;
use crate::timing::SHELF_TICKS;

/// Where a replica's state is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Shelf {
    #[default]
    InMemory,
    Shelved {
        leaderless_ticks: usize,
    },
    Loading,
}

impl Replica {
    /// Whether the state is out of memory, so that [`Self::speculative`] is empty.
    pub fn is_shelved(&self) -> bool {
        self.shelf != Shelf::InMemory
    }

    /// Returns whether the next chunk of a leader's snapshot at `point` may be taken in now.
    pub(super) fn make_room_for(&mut self, point: Point) -> bool {
        let is_ahead = point.index > self.end().index;
        if self.is_shelved() {
            if !is_ahead {
                self.unshelve();
            }
            return self.shelf != Shelf::Loading;
        }
        // The node reads its map from the directory's state, which is small.
        let is_needed = self.host == HostId::DIRECTORY || self.consensus.log().is_blank();
        if is_needed || !is_ahead || !matches!(self.memory, Memory::Strained(_)) {
            return true;
        }
        if !self.writer.has_saved(self.consensus.applied()) {
            self.free_old_log();
            return false;
        }
        tracing::info!(host = %self.host, "dropping this replica's state, to make room for its leader's");
        self.shelf = Shelf::Shelved { leaderless_ticks: 0 };
        let state = std::mem::take(&mut self.speculative);
        self.outbox.push(Effect::Disk(DiskJob::Dispose(Litter::of(state))));
        true
    }

    pub(super) fn tick_shelf(&mut self) {
        let Shelf::Shelved { leaderless_ticks } = self.shelf else { return };
        let leaderless_ticks = if self.is_unattached() { leaderless_ticks + 1 } else { 0 };
        self.shelf = Shelf::Shelved { leaderless_ticks };
        let must_apply = self.consensus.has_backlog() && !self.is_receiving_snapshot();
        if (must_apply || leaderless_ticks >= SHELF_TICKS) && !self.is_installing() {
            self.give_up_snapshot();
            self.unshelve();
        }
    }

    fn unshelve(&mut self) {
        if std::mem::replace(&mut self.shelf, Shelf::Loading) != Shelf::Loading {
            self.outbox.push(Effect::Disk(DiskJob::Load(self.host)));
        }
    }

    pub(super) fn handle_loaded(&mut self, Snapshot { point, state }: Snapshot) {
        if self.shelf == Shelf::Loading {
            assert_eq!(point.index, self.consensus.applied(), "a shelved state is the applied one");
            (self.shelf, self.speculative) = (Shelf::InMemory, SpeculativeState::new(state));
        }
    }
}
