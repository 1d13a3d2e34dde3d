//! Committing several transactions in one round, as a batch that the combiner has formed.
//!
//! To the hosts a batch is one transaction with its own id, which makes its members' writes in
//! order. Each member keeps its own id and participants, and the hosts record it
//! when they apply the batch. So a worker resolves and releases its commit as if it had gone alone.
//!
//! - The member at index `n` commits at the batch's timestamp plus `n`.
//! - A host may take part without the last member, or without any, if the batch only relies on a
//!   read there. Its proposal then ends with the batch's own id, at the last member's place. So the host
//!   knows it for a batch, and orders its later commits after every member.
//! - No worker releases a batch, so the hosts may forget one before this gateway has heard its
//!   outcome. If they have no record of a batch, each member is therefore recovered by itself.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use tessel_base::Time;
use tessel_wire::host::{BatchMember, Decision, Proposal, Request};
use tessel_wire::*;

use super::placing::placers;
use super::round::{Origin, Phase, Round};
use super::{CONFLICT, Commit, Coordinator};
use crate::rules;
use crate::transport::Transport;

/// A batch with this many bytes of writes starts no more calls. The calls that it has started may
/// bring it up to twice as many.
const FULL_BYTES: usize = limits::TRANSACTION_BYTES / 2;

/// The commits in a batch, merged into one part for each host.
#[derive(Clone, Debug, Default)]
pub struct BatchCommit {
    members: Vec<(TxId, Priority)>,
    parts: BTreeMap<HostId, (Part, Vec<BatchMember>)>,
    /// The read conditions that are already in `parts`.
    conditions: FxHashSet<ReadCondition>,
    bytes: usize,
}

impl BatchCommit {
    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub fn has_room_for(&self, parts: &[(HostId, Part)]) -> bool {
        self.bytes + weight(parts) <= 2 * FULL_BYTES
    }

    /// The calls that the members came from.
    pub fn calls(&self) -> impl Iterator<Item = Priority> {
        self.members.iter().map(|&(_, priority)| priority)
    }

    /// Appends a commit. The hosts will check `conditions` instead of the commit's own.
    pub fn add(
        &mut self,
        id: TxId,
        priority: Priority,
        parts: &[(HostId, Part)],
        conditions: Vec<ReadCondition>,
    ) {
        let place = self.members.len() as u32;
        for (host, Part { writes, .. }) in parts {
            let (part, members) = self.parts.entry(*host).or_default();
            part.writes.extend_from_slice(writes);
            members.push(BatchMember { id, place, writes: writes.len() as u32 });
        }
        self.rely_on(conditions);
        self.members.push((id, priority));
        self.bytes += weight(parts);
    }

    /// Has the hosts check these conditions, which are on the state before the batch.
    pub fn rely_on(&mut self, conditions: Vec<ReadCondition>) {
        for condition in conditions.into_iter().filter(|&it| self.conditions.insert(it)) {
            self.parts.entry(condition.key().host()).or_default().0.conditions.push(condition);
        }
    }
}

fn weight(parts: &[(HostId, Part)]) -> usize {
    let writes = parts.iter().flat_map(|(_, part)| &part.writes);
    writes
        .map(|write| {
            if let Write::Set(_, value) | Write::Put(_, value) = write { value.weight() } else { 0 }
        })
        .sum()
}

impl Coordinator {
    /// Records that a commit has been added to a batch, whose outcome it now waits for.
    pub fn add_member(&mut self, commit: &Commit, now: Time) {
        let hosts = commit.parts.iter().map(|(host, _)| *host).collect();
        let round = Round::of_call(commit.caller, commit.call, hosts, Phase::InBatch, now);
        let placers = placers(commit.parts.iter().map(|it| (it.0, &it.1)));
        self.rounds.insert(commit.id, Round { placers, ..round });
    }

    /// Commits a batch. Whatever the outcome, the locks that `priority` has on `locked` end.
    pub fn commit_batch(
        &mut self,
        batch: BatchCommit,
        priority: Priority,
        locked: &[HostId],
        transport: &mut Transport,
        now: Time,
    ) {
        let members: Vec<_> = batch.members.iter().map(|&(id, _)| id).collect();
        // A batch does not wait for a host that is down, since most members may not need that host.
        let is_sent =
            !members.is_empty() && batch.parts.keys().all(|&host| transport.is_sound(host, now));
        for &host in locked.iter().filter(|host| !is_sent || !batch.parts.contains_key(host)) {
            transport.tell(host, Request::Leave(priority));
        }
        if !is_sent {
            return self.fail_batch(members, None, transport, now);
        }
        members.iter().for_each(|member| transport.clock.observe(member.born, now));
        let hosts: Vec<_> = batch.parts.keys().copied().collect();
        let id = TxId::new(transport.clock.draw(now), priority.session, hosts.iter().copied());
        let end = BatchMember { id, place: members.len() as u32 - 1, writes: 0 };
        let proposal = |(part, mut members): (Part, Vec<BatchMember>)| {
            if members.last().is_none_or(|last| last.place < end.place) {
                members.push(end);
            }
            Proposal { id, priority, hosts: hosts.clone(), part, members }
        };
        let placers = placers(batch.parts.iter().map(|(&host, (part, _))| (host, part)));
        let proposals = batch.parts.into_values().map(proposal).map(Into::into).collect();
        let phase = Phase::Unsent { proposals, decider: None };
        let round = Round::new(hosts.into(), phase, Origin::Batch { priority, members });
        self.rounds.insert(id, Round { placers, ..round });
        self.try_prepare(id, transport, now);
    }

    /// Reports the members of a batch that committed at `timestamp`. Leaves in `members` those on
    /// several hosts, which count as decided when the batch does.
    pub(super) fn commit_members(
        &mut self,
        (batch, members): (TxId, &mut Vec<TxId>),
        timestamp: Timestamp,
        transport: &mut Transport,
        now: Time,
    ) {
        let mut next = timestamp;
        members.retain(|&id| {
            let timestamp = next;
            next.0 += 1;
            let round = self
                .is_in_batch(id)
                .then(|| self.report_commit((id, batch), timestamp, transport, now));
            let Some(mut round) = round.filter(|round| round.hosts.len() > 1) else { return false };
            round.phase = Phase::Deciding { missing: 1, timestamp, released: false };
            self.rounds.insert(id, round);
            true
        });
    }

    /// Settles the members of a batch whose round has failed. If the batch was refused, for any
    /// reason, each member is told of a conflict and so runs again.
    pub(super) fn fail_batch(
        &mut self,
        members: Vec<TxId>,
        decision: Option<Decision>,
        transport: &mut Transport,
        now: Time,
    ) {
        let may_have_committed =
            decision == Some(Decision::Absent) && rules::MembersOutliveBatch.kept();
        for id in members {
            match self.rounds.get_mut(&id) {
                Some(round @ Round { phase: Phase::InBatch, .. }) if may_have_committed => {
                    round.query_and_fence(id, transport, now);
                }
                Some(Round { phase: Phase::InBatch, .. }) => {
                    self.stats.conflicts += 1;
                    self.fail(id, None, CONFLICT, transport, now);
                }
                _ => {}
            }
        }
    }

    fn is_in_batch(&self, id: TxId) -> bool {
        self.rounds.get(&id).is_some_and(|round| matches!(round.phase, Phase::InBatch))
    }
}
