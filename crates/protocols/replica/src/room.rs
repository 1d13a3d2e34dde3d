//! What a replica does when disks or memory are nearly full. Nothing here affects safety.
//!
//! A leader keeps entries in memory for a follower that is behind, or that is being sent a snapshot. If it is
//! short of memory, it slows its writers until that follower has caught up. Dropping the entries would cost
//! more, since the follower would then need another snapshot. Once memory is [strained](Fullness::Strained), they
//! may grow only a little more before they are dropped all the same.

use tessel_io::Fullness;
use tessel_wire::NodeId;
use tessel_wire::capacity::Resource;

use super::Replica;

/// Under strain, the entries that are kept for a snapshot may grow by one part in this many of its size.
const STRAINED_SHARE: usize = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Memory {
    #[default]
    Roomy,
    Short,
    /// With the size of the log when the strain began.
    Strained(usize),
}

impl Replica {
    /// Notes how full this replica's own node is.
    pub fn set_fullness(&mut self, fullness: Fullness) {
        self.memory = match (fullness, self.memory) {
            (Fullness::Strained, Memory::Strained(_)) => self.memory,
            (Fullness::Strained, _) => Memory::Strained(self.consensus.log().bytes()),
            (Fullness::Short(Resource::Memory), _) => Memory::Short,
            _ => Memory::Roomy,
        };
        if self.memory != Memory::Roomy {
            // A few large entries can each keep a page of the allocator's, of megabytes, from being given back.
            let needless = self.consensus.applied().min(self.oldest_needed());
            self.consensus.trim(needless, self.sizes.message_bytes);
            self.trim_log();
        }
    }

    /// Whether writes would take memory faster than the node can spare it.
    pub fn must_slow_writers(&self) -> bool {
        match self.memory {
            Memory::Roomy => false,
            Memory::Short => self.consensus.log().bytes() > 2 * self.sizes.tail_bytes,
            Memory::Strained(_) => true,
        }
    }

    /// Frees the entries that no follower needs, and those that there is no memory for.
    pub(super) fn trim_log(&mut self) {
        let (applied, needed) = (self.consensus.applied(), self.oldest_needed());
        let (tail, for_snapshots) = (self.sizes.tail_bytes, self.kept_for_snapshots());
        self.consensus.trim(applied.min(needed), tail);
        self.consensus.trim(applied, self.sizes.catch_up_bytes + for_snapshots);
        if let Memory::Strained(before) = self.memory
            && self.consensus.log().bytes() > before + 2 * tail + for_snapshots / 2 / STRAINED_SHARE
        {
            self.consensus.trim(applied, tail);
            for node in self.follower_nodes() {
                if self.follower(node).is_some_and(|it| it.snapshot_bytes > 0) {
                    self.forget_follower(node);
                }
            }
        }
    }

    /// Whether the host could go on committing if the nodes that `is_full` selects stood still.
    pub fn can_commit_without(&self, is_full: impl Fn(NodeId) -> bool) -> bool {
        let is_silent = |node| {
            let follower = self.leader_state.as_ref().and_then(|it| it.followers.get(&node));
            follower.is_some_and(|it| it.is_silent())
        };
        let goes_on =
            |node| !is_full(node) && !is_silent(node) && !self.stuck_disks.contains(&node);
        let voters = &self.configuration().voters;
        2 * voters.iter().filter(|&&node| goes_on(node)).count() > voters.len()
            && self.spread.reach(|node| goes_on(node).into()) > 0
    }
}
