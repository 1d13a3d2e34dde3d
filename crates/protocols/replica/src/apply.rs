//! Applying committed entries to the state.
//!
//! A replica usually applies an entry as soon as it can. But nobody waits for a follower's state, so a
//! busy node may have its followers **leave** that work, and do it on another thread between polls.

use tessel_wire::VarId;
use tessel_wire::log::Mutation;

use crate::Replica;

/// Whether a follower leaves its entries for [`Replica::apply_what_was_left`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Applying {
    #[default]
    AtOnce,
    Later,
    /// One step for each poll was too little, so it applies at once until it has caught up.
    CatchingUp,
}

impl Replica {
    /// Sets whether this replica may leave its committed entries, for as long as it follows a leader.
    pub fn leave_applying(&mut self, may_leave: bool) {
        if self.applying != Applying::CatchingUp || !self.can_apply() {
            self.applying = if may_leave { Applying::Later } else { Applying::AtOnce };
        }
    }

    /// Whether [`Self::apply_what_was_left`] has anything to do.
    pub fn has_left_entries(&self) -> bool {
        self.leaves_entries() && self.can_apply()
    }

    /// Applies one step of the entries that it has left.
    pub fn apply_what_was_left(&mut self) {
        if self.has_left_entries() {
            self.apply_step();
            if self.can_apply() {
                self.applying = Applying::CatchingUp;
            }
        }
    }

    pub(super) fn leaves_entries(&self) -> bool {
        self.applying == Applying::Later && self.leader_state.is_none() && self.leader().is_some()
    }

    pub(super) fn apply_step(&mut self) {
        if self.can_apply() {
            self.apply_some();
            self.trim_log();
        }
    }

    fn has_backlog(&self) -> bool {
        self.consensus.has_backlog() && self.consensus.applied() < self.apply_limit()
    }

    pub(super) fn can_apply(&self) -> bool {
        self.has_backlog()
            && !self.is_shelved()
            && !(self.awaits_fetch && self.speculative.awaits_fetch())
    }

    /// Applies a bounded amount of the log. A restarted replica has its whole log to apply, and
    /// must not keep its node from other work.
    pub(super) fn apply_some(&mut self) {
        let mut bytes = 0;
        while bytes < self.sizes.message_bytes && self.has_backlog() {
            let index = self.consensus.applied() + 1;
            bytes += self.consensus.log().entry(index).data.len();
            self.awaits_fetch = !self.apply(index);
            if self.awaits_fetch {
                return;
            }
            self.patience.note_applied(self.consensus.log().entry(index).data.len());
            self.consensus.note_applied(index);
            self.hash_if_asked();
        }
    }

    /// Applies one entry, and returns whether it could.
    fn apply(&mut self, index: u64) -> bool {
        let entry = self.consensus.log().entry(index);
        match &mut self.leader_state {
            Some(leader_state) if entry.point.term == leader_state.term => {
                leader_state.settle(index, &mut self.speculative)
            }
            _ => match self.unpacker.mutations(&entry.data) {
                Ok(mutations)
                    if self.speculative.state().heap().dormant_count() > 0
                        && !self.speculative.can_wake(&woken_by(&mutations)) =>
                {
                    return false;
                }
                Ok(mutations) => self.speculative.follow(mutations),
                // Entries are checked on arrival, so the disk has damaged this one. Skipping it
                // would make the replicas differ.
                Err(error) => panic!("entry {index} of host {} is unreadable: {error}", self.host),
            },
        }
        true
    }
}

fn woken_by(mutations: &[Mutation]) -> Vec<VarId> {
    let woken = mutations
        .iter()
        .flat_map(|mutation| if let Mutation::Wake(vars) = mutation { &vars[..] } else { &[] });
    woken.copied().collect()
}
