//! Converts between Tessel's wire types and those of the `raft` crate.
//!
//! The wire has no form for a proposal, so a follower cannot forward one.

use raft::eraftpb::{self, MessageType};
use tessel_wire::log::{Entry, Point};
use tessel_wire::replica::{Body, ElectionKind};
use tessel_wire::{NodeId, Term};

pub fn id(node: NodeId) -> u64 {
    node.0.into()
}

pub fn node(id: u64) -> Option<NodeId> {
    (id != raft::INVALID_ID).then_some(NodeId(id as u32))
}

pub fn entry_to_raft(Entry { point, data }: Entry) -> eraftpb::Entry {
    eraftpb::Entry { term: point.term.0, index: point.index, data, ..Default::default() }
}

pub fn entry_from_raft(entry: &eraftpb::Entry) -> Entry {
    Entry { point: Point { term: Term(entry.term), index: entry.index }, data: entry.data.clone() }
}

/// Returns `None` if `body` is not a Raft message.
pub fn to_raft(from: NodeId, to: NodeId, term: Term, body: Body) -> Option<eraftpb::Message> {
    let mut out =
        eraftpb::Message { from: id(from), to: id(to), term: term.0, ..Default::default() };
    out.msg_type = match body {
        Body::Append { after, entries, commit } => {
            (out.log_term, out.index, out.commit) = (after.term.0, after.index, commit);
            out.entries = entries.into_iter().map(entry_to_raft).collect();
            MessageType::MsgAppend
        }
        Body::Appended { index } => {
            out.index = index;
            MessageType::MsgAppendResponse
        }
        Body::Mismatch { index, hint } => {
            (out.reject, out.index) = (true, index);
            (out.log_term, out.reject_hint) = (hint.term.0, hint.index);
            MessageType::MsgAppendResponse
        }
        Body::Heartbeat { commit, .. } => {
            out.commit = commit;
            MessageType::MsgHeartbeat
        }
        Body::Alive => MessageType::MsgHeartbeatResponse,
        Body::RequestVote { kind, end } => {
            (out.log_term, out.index) = (end.term.0, end.index);
            if kind == ElectionKind::LeaderTransfer {
                out.context = raft::CAMPAIGN_TRANSFER.into();
            }
            if kind == ElectionKind::PreVote {
                MessageType::MsgRequestPreVote
            } else {
                MessageType::MsgRequestVote
            }
        }
        Body::Vote { binding, granted } => {
            out.reject = !granted;
            if binding {
                MessageType::MsgRequestVoteResponse
            } else {
                MessageType::MsgRequestPreVoteResponse
            }
        }
        Body::TakeOver => MessageType::MsgTimeoutNow,
        Body::Resign
        | Body::Retiring
        | Body::Consistency(_)
        | Body::Behind { .. }
        | Body::Slowness { .. }
        | Body::Conditions(_)
        | Body::Tempo(_)
        | Body::Rouse
        | Body::Time { .. }
        | Body::Estimate(_)
        | Body::Preload(_)
        | Body::Check { .. }
        | Body::Checked { .. }
        | Body::Chunk(_)
        | Body::Received { .. } => return None,
    };
    Some(out)
}

pub fn from_raft(message: &eraftpb::Message) -> Body {
    let &eraftpb::Message { index, commit, reject, .. } = message;
    let point = Point { term: Term(message.log_term), index };
    match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.iter().map(entry_from_raft).collect();
            Body::Append { after: point, entries, commit }
        }
        MessageType::MsgAppendResponse if reject => {
            Body::Mismatch { index, hint: Point { index: message.reject_hint, ..point } }
        }
        MessageType::MsgAppendResponse => Body::Appended { index },
        MessageType::MsgHeartbeat => Body::Heartbeat { commit, leaders_commit: commit },
        MessageType::MsgHeartbeatResponse => Body::Alive,
        MessageType::MsgRequestPreVote => {
            Body::RequestVote { kind: ElectionKind::PreVote, end: point }
        }
        MessageType::MsgRequestVote => {
            let kind = if message.context.is_empty() {
                ElectionKind::Election
            } else {
                ElectionKind::LeaderTransfer
            };
            Body::RequestVote { kind, end: point }
        }
        MessageType::MsgRequestPreVoteResponse => Body::Vote { binding: false, granted: !reject },
        MessageType::MsgRequestVoteResponse => Body::Vote { binding: true, granted: !reject },
        other => unreachable!("Raft is given no cause to send {other:?}"),
    }
}
