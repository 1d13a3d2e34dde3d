//! Large commits, which enter the log one at a time.
//!
//! A log is replicated in order, so each large entry delays every reply and every wakeup that is
//! logged after it. A gateway limits only the large commits that it sends itself. So the leader
//! makes a large commit wait here while earlier large ones are not yet durable, and small commits
//! pass it.
//!
//! - Only large parts are counted, so no stream of small commits can starve a large one.
//! - The waiting commits go oldest first. They wait only for the log, never for a transaction.
//! - A decision logs its part's writes again. It is counted, but it cannot be made to wait.

use std::collections::{BTreeMap, VecDeque};

use tessel_state::Position;
use tessel_wire::Priority;
use tessel_wire::host::Proposal;

use crate::request::{Asker, Commit};

/// A part of this weight is large.
const LARGE_BYTES: usize = 32 << 10;
/// A large commit waits while this much of the earlier ones is not durable. It is enough to keep a
/// fast link and a disk busy at once.
const MAX_UNDURABLE_BYTES: usize = 3 << 20;
/// With this much waiting, the leader hands further large commits back to their gateways.
const MAX_WAITING_BYTES: usize = 128 << 20;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct LargeCommits {
    /// Where each large part that is not yet durable ends in the log, and its weight.
    undurable: VecDeque<(Position, usize)>,
    undurable_bytes: usize,
    waiting: BTreeMap<(Priority, Asker), Commit>,
    waiting_bytes: usize,
}

impl LargeCommits {
    /// Whether a new commit must wait for the log.
    pub fn must_wait(&self, proposal: &Proposal) -> bool {
        (!self.has_room() || !self.waiting.is_empty()) && proposal.part.weight() >= LARGE_BYTES
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes >= MAX_WAITING_BYTES
    }

    pub fn add_waiter(&mut self, asker: Asker, commit: Commit) {
        self.waiting_bytes += commit.proposal.part.weight();
        self.waiting.insert((commit.proposal.priority, asker), commit);
    }

    /// Whether [`Self::next_ready`] would return a commit.
    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.has_room()
    }

    /// The oldest waiting commit, if the log has room for it.
    pub fn next_ready(&mut self) -> Option<(Asker, Commit)> {
        let ((_, asker), commit) = self.is_ready().then(|| self.waiting.pop_first())??;
        self.waiting_bytes -= commit.proposal.part.weight();
        Some((asker, commit))
    }

    pub fn waiting(&self) -> impl ExactSizeIterator<Item = Asker> {
        self.waiting.keys().map(|&(_, asker)| asker)
    }

    /// Whether the log holds large entries that are not yet durable.
    pub fn is_in_log(&self) -> bool {
        !self.undurable.is_empty()
    }

    /// Whether this proposal's writes, if they were logged now, would be large or wait behind large ones.
    pub fn would_delay(&self, proposal: &Proposal) -> bool {
        self.is_in_log() || proposal.part.weight() >= LARGE_BYTES
    }

    /// Notes that a proposal's writes have been logged, up to `position`.
    pub fn on_logged(&mut self, proposal: &Proposal, position: Position) {
        if let bytes @ LARGE_BYTES.. = proposal.part.weight() {
            self.undurable_bytes += bytes;
            self.undurable.push_back((position, bytes));
        }
    }

    pub fn on_durable(&mut self, durable: Position) {
        while let Some((_, bytes)) = self.undurable.pop_front_if(|(at, _)| *at <= durable) {
            self.undurable_bytes -= bytes;
        }
    }

    fn has_room(&self) -> bool {
        self.undurable_bytes < MAX_UNDURABLE_BYTES
    }
}
