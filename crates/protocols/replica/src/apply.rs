//! Applying committed entries to the state.

use tessel_wire::VarId;
use tessel_wire::log::Mutation;

use crate::Replica;

impl Replica {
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
