//! Stopping cleanly, so that the next start need not wait for every other replica.
//!
//! A restarted replica asks all the others because it may have promised something to any of them
//! (`rejoin`). A replica that stops cleanly can say what it has promised. It stops voting and
//! acknowledging entries, and leaves a **stop note** with one other voter, the **custodian**. The
//! note has the replica's term and the end of its log. The custodian hands the note to the next
//! incarnation that asks, and that incarnation needs no other answer.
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
//! The note does not prove that the restarted replica's disk is up to date. It says what that disk
//! should hold. So a replica with an old or empty disk takes on the note's term, and votes for no
//! candidate whose log ends before the note's. That is safe if **the note covers every vote and
//! acknowledgement that the replica has ever given**:
//!
//! 1. The note covers the incarnations before the one that wrote it (its *writer*), since a replica
//!    writes a note only after it has caught up.
//! 2. The note covers its writer, which neither votes nor acknowledges once it has chosen a
//!    custodian.
//! 3. No other incarnation has taken part since. Before an incarnation takes part, it needs either
//!    the note or an answer from all the other replicas. Either way the custodian must have
//!    answered it, since a note has only one custodian. The custodian gives the note only to the
//!    first incarnation that it meets after the writer, and takes no note from an incarnation once
//!    it has met a later one (`peers`). The custodian keeps the note only in memory, so restarting
//!    the custodian on an old disk cannot bring a used note back.
//!
//! Step 3 assumes that the custodian is still one of the host's replicas, but a replica is not told
//! when it is removed. However, with three voters or fewer, no change of configuration can be
//! committed without the custodian or the writer. So the custodian hands the note over only if all
//! of these hold:
//!
//! - The custodian has caught up.
//! - Each of the custodian's last two configurations has at most three voters, and they include
//!   both the custodian and the writer.
//! - The writer's last configuration was one of those two.
//!
//! Then every committed configuration is in the custodian's log, and the newest names the
//! custodian.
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
    /// These voters may yet offer to keep the replica's note. If no voter is left, the replica
    /// stops without leaving a note.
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

    /// Stops waiting for `node`, which has declined this replica's note, has confirmed that it
    /// keeps the note, or has died.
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

    /// Sends the note once the log is flushed. If the note went sooner, a replica that kept its
    /// disk could restart with a log that ends before its own note does.
    pub(super) fn send_note_if_flushed(&mut self) {
        if let Stage::Leaving { custodian, is_sent: false } = self.stop_stage
            && self.is_flushed()
        {
            self.stop_stage = Stage::Leaving { custodian, is_sent: true };
            self.send_note(custodian);
        }
    }

    /// The note that `node` left here, if the incarnation of `node` that is now asking may rely on
    /// it.
    pub(super) fn note_for(&self, node: NodeId) -> Option<StopNote> {
        let note = self.peers.claimed_note(node)?;
        let is_current = self.last_configurations().iter().any(|it| it.at == note.configuration);
        (self.can_vouch_for(node) && (is_current || !Rule::NoteNeedsSameConfiguration.kept()))
            .then_some(note)
    }

    /// Whether no change of configuration can be committed without either this replica or `node`.
    /// While a change is under way, a leader may be counting votes by either of the last two
    /// configurations. So in each of them, every majority must include one of the two nodes.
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
