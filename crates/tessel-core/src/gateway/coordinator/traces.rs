//! Keeping a trace from overtaking a large commit.
//!
//! A host that has frozen for a trace refuses references in a commit that began before the trace.
//! A commit that spends longer on its link than the time between traces would be refused at every
//! attempt. So this node lets a trace go on to freeze only once such commits have their votes.
//! No safety rule depends on this wait.

use tessel_wire::{HostId, Part, TxId, frame};

use super::Coordinator;
use super::round::Phase;
use crate::Time;
use crate::reclaim::Pace;

/// A smaller part crosses even a link of 10 Mbit/s within the shortest time between traces.
const LARGE_PART_BYTES: usize = 64 << 10;

impl Coordinator {
    /// Remembers a new commit if it has references and may be slow to arrive.
    pub(super) fn note_if_large(&mut self, id: TxId, parts: &[(HostId, Part)], now: Time) {
        let is_large = |part: &Part| {
            part.refs().next().is_some() && frame::encoded_len(part) > LARGE_PART_BYTES
        };
        if parts.iter().any(|(_, part)| is_large(part)) {
            self.large_commits.retain(|(id, _)| self.rounds.contains_key(id));
            self.large_commits.push((id, now));
        }
    }

    /// Whether a large commit that was here when a trace `began` still lacks a vote. A commit whose
    /// host is away holds reclaiming up for no more than the usual time between traces.
    pub fn delays_trace(&self, began: Time, now: Time) -> bool {
        self.large_commits.iter().any(|&(id, since)| {
            let phase = self.rounds.get(&id).map(|round| &round.phase);
            matches!(phase, Some(Phase::Unsent { .. } | Phase::Voting { .. }))
                && since <= began
                && now - since < Pace::default().0
        })
    }
}
