//! Stopping cleanly, so that the next start need not wait for every other replica.
//!
//! A restarted replica asks all the others because it may have promised something to any of them
//! (`rejoin`). One that stops cleanly can say what it has promised. It falls silent, and leaves a
//! **stop note** of its term and the end of its log with one other voter, the **custodian**. The
//! custodian hands the note to the next incarnation that asks, and that incarnation needs no other
//! answer.
//!
//! ```text
//! stopping replica          other voters
//!   │ Seek ──────────────────►│
//!   │◄───────── Offer, Decline│   the first to offer is the custodian, and the replica falls silent
//!   │ Leave(note) ───────────►│   once its log is flushed
//!   │◄─────────────────── Kept│
//!   ✕
//!   │ Ask ───────────────────►│   the next incarnation, with any disk
//!   │◄─────── Answer, and note│
//! ```
//!
//! The note does not say that the disk is new. It says what the disk should hold, so an old or
//! empty disk takes on the note's term and backs no log that ends before the note's. That is safe
//! if **the note covers every vote and acknowledgement that the replica has ever given**:
//!
//! 1. It covers the incarnations before its writer, since only a replica that has caught up writes
//!    one.
//! 2. It covers its writer, which takes no part once it has chosen a custodian.
//! 3. No other incarnation has taken part since. The first to do so must have been answered by the
//!    custodian: for the note, of which there is only one, or else as one of all the replicas. The
//!    custodian gives the note only to the first incarnation that it meets after the writer, and
//!    takes no note from an incarnation once it has met a later one (`peers`). It has the note only
//!    in memory, so no old disk of its own can bring a used note back.
//!
//! Step 3 needs the custodian to be among "all the replicas" still, and a replica is not told when
//! it is removed. But of three voters or fewer, the others cannot commit a change of configuration
//! without the custodian or the writer. So the custodian hands the note over only if it has caught
//! up, its last two configurations are that small and have both as voters, and the writer's last
//! was one of those two. Then every committed configuration is in the custodian's log, and the
//! newest names the custodian.
//!
//! A note that is lost or withheld costs only time: the replica waits for everyone, as after a
//! crash.

use std::collections::BTreeSet;

use tessel_wire::NodeId;
use tessel_wire::log::Configuration;
use tessel_wire::replica::{Body, CleanStop, StopNote};

use super::Replica;
use crate::rules::Rule;

/// With more voters, a majority can do without both the stopped replica and its custodian.
const MAX_VOTERS: usize = 3;

/// How far a replica has got with stopping.
#[derive(Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Running,
    /// These voters may yet offer to keep its note. If none is left, it stops without one.
    Seeking(BTreeSet<NodeId>),
    /// It has chosen its custodian, and takes no further part.
    Leaving { custodian: NodeId, is_sent: bool },
    /// The custodian has the note, or has died.
    Left,
}

impl Replica {
    /// Starts to leave a stop note. The node is about to exit, so this cannot be undone.
    pub fn begin_clean_stop(&mut self) {
        if self.stop_stage != Stage::Running {
            return;
        }
        let has_caught_up = self.rejoin.has_caught_up() || !Rule::NoteNeedsCaughtUpWriter.kept();
        let voters = self.configuration().voters.iter().copied();
        let candidates = voters.filter(|&node| has_caught_up && self.peers.is_linked(node));
        self.stop_stage = Stage::Seeking(candidates.collect());
        self.repeat_clean_stop();
    }

    /// Whether the stop note is with its custodian, or there will be none.
    pub fn has_stopped(&self) -> bool {
        match &self.stop_stage {
            Stage::Running | Stage::Leaving { .. } => false,
            Stage::Seeking(candidates) => candidates.is_empty(),
            Stage::Left => true,
        }
    }

    /// Whether this replica has given its last vote and acknowledgement.
    pub(super) fn is_silent(&self) -> bool {
        matches!(self.stop_stage, Stage::Leaving { .. } | Stage::Left)
            && Rule::SilentAfterNote.kept()
    }

    pub(super) fn handle_clean_stop(&mut self, from: NodeId, message: CleanStop) {
        match (message, &self.stop_stage) {
            (CleanStop::Seek, _) => {
                let offers = !self.retiring && self.can_vouch_for(from);
                let reply = if offers { CleanStop::Offer } else { CleanStop::Decline };
                self.tell(from, Body::CleanStop(reply));
            }
            (CleanStop::Offer, Stage::Seeking(candidates)) if candidates.contains(&from) => {
                self.stop_stage = Stage::Leaving { custodian: from, is_sent: false };
                self.fall_silent();
            }
            (CleanStop::Offer, _) if !Rule::NoteHasOneCustodian.kept() => self.send_note(from),
            (CleanStop::Offer, _) => {}
            (CleanStop::Leave(note), _) => {
                self.peers.keep_note(from, note);
                self.tell(from, Body::CleanStop(CleanStop::Kept));
            }
            (CleanStop::Decline, Stage::Leaving { .. }) => {}
            (CleanStop::Decline | CleanStop::Kept, _) => self.stop_waiting_for_custodian(from),
        }
    }

    /// `node` has said all that it will about this replica's note, or has died.
    pub(super) fn stop_waiting_for_custodian(&mut self, node: NodeId) {
        match &mut self.stop_stage {
            Stage::Seeking(candidates) => _ = candidates.remove(&node),
            Stage::Leaving { custodian, .. } if *custodian == node => self.stop_stage = Stage::Left,
            _ => {}
        }
    }

    /// Sends again whatever has not been answered. Replicas do so on each tick, as with `Ask`.
    pub(super) fn repeat_clean_stop(&mut self) {
        match &mut self.stop_stage {
            Stage::Seeking(candidates) => {
                for node in candidates.clone() {
                    self.tell(node, Body::CleanStop(CleanStop::Seek));
                }
            }
            Stage::Leaving { is_sent, .. } => *is_sent = false,
            Stage::Running | Stage::Left => {}
        }
    }

    /// The note waits for the disk, or a replica that kept its disk could come back short of its
    /// own note.
    pub(super) fn send_note_if_flushed(&mut self) {
        if let Stage::Leaving { custodian, is_sent: false } = self.stop_stage
            && self.is_flushed()
        {
            self.stop_stage = Stage::Leaving { custodian, is_sent: true };
            self.send_note(custodian);
        }
    }

    /// The note that `node` left here, if the incarnation of it that is asking may go by it.
    pub(super) fn note_for(&self, node: NodeId) -> Option<StopNote> {
        let note = self.peers.claimed_note(node)?;
        let is_current = self.last_configurations().iter().any(|it| it.at == note.configuration);
        (self.can_vouch_for(node) && (is_current || !Rule::NoteNeedsSameConfiguration.kept()))
            .then_some(note)
    }

    /// Whether no change of configuration can be committed without either this replica or `node`.
    fn can_vouch_for(&self, node: NodeId) -> bool {
        let needs_one_of_us = |configuration: &&Configuration| {
            let voters = &configuration.voters;
            voters.len() <= MAX_VOTERS && voters.contains(&self.me) && voters.contains(&node)
        };
        (self.rejoin.has_caught_up() || !Rule::NoteNeedsCaughtUpCustodian.kept())
            && (self.last_configurations().iter().all(needs_one_of_us)
                || !Rule::NoteNeedsFewVoters.kept())
    }

    /// The newest configuration known to be committed, and the one in force. They may be the same.
    fn last_configurations(&self) -> [&Configuration; 2] {
        [self.raft.store().settled_configuration(), self.configuration()]
    }

    fn fall_silent(&mut self) {
        if self.is_silent() {
            self.step_down(self.term());
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    fn send_note(&mut self, custodian: NodeId) {
        let (term, end, configuration) = (self.term(), self.end(), self.configuration().at);
        let note = StopNote { term, end, configuration };
        self.tell(custodian, Body::CleanStop(CleanStop::Leave(note)));
    }
}
