//! What a replica does when disks or memory are nearly full. Nothing here affects safety.
//!
//! A leader keeps entries in memory for a follower that is behind. If it is short of memory, it keeps only a
//! few, and the follower then needs a snapshot. It must still keep what is logged while that snapshot travels, so
//! it slows its writers meanwhile. Once memory is [strained](Fullness::Strained), those entries may grow only a
//! little more. If the transfer has not ended by then, it starts again.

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
        let followers = self.leader_state.iter().flat_map(|it| it.followers.values());
        match self.memory {
            Memory::Roomy => false,
            Memory::Short => followers.filter(|it| !it.is_lost()).any(|it| it.snapshot_bytes > 0),
            Memory::Strained(_) => true,
        }
    }

    /// Frees the entries that no follower needs, and those that there is no memory for.
    pub(super) fn trim_log(&mut self) {
        let (applied, needed) = (self.consensus.applied(), self.oldest_needed());
        let (tail, for_snapshots) = (self.sizes.tail_bytes, self.kept_for_snapshots());
        let may_keep = self.memory == Memory::Roomy || for_snapshots > 0;
        let for_followers = if may_keep { self.sizes.catch_up_bytes } else { tail };
        self.consensus.trim(applied.min(needed), tail);
        self.consensus.trim(applied, for_followers + for_snapshots);
        if let Memory::Strained(before) = self.memory
            && self.consensus.log().bytes() > before + 2 * tail + for_snapshots / 2 / STRAINED_SHARE
        {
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
