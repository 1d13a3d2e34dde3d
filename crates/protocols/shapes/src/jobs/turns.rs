//! The order in which a work queue's jobs would be claimed, one after another.
//!
//! The first is found in logarithmic time. A host goes on to the others only if some transaction is
//! already claiming those before them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::from_fn;

use tessel_wire::Timestamp;
use tessel_wire::jobs::Rank;

use super::order::Turn;
use crate::{Behaviour, Items};

/// A job that can be claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// The index of its record, or of its plain item.
    pub index: u64,
    /// The index of its group, if it has one.
    pub group: Option<u64>,
}

/// The group of the jobs that have none.
const LOOSE: u64 = 0;

impl Items {
    /// The jobs in the order in which they would be claimed, if one job of each of the groups in `freed`
    /// had first been finished.
    pub fn candidates<'a>(&'a self, freed: &'a [u64]) -> impl Iterator<Item = Candidate> + 'a {
        let order = self.jobs().order();
        let has_room = move |group: u64, taken: u64, limit: u32| {
            let freed = freed.iter().filter(|&&it| it == group).count() as u64;
            order.groups[&group].out() + taken < u64::from(limit) + freed
        };
        // The turns that are not in the index, each with how many of its group have gone before it.
        let mut others = BinaryHeap::new();
        let loose = self.next_loose(None).map(|it| Turn::new(LOOSE, it, order.loose.served));
        others.extend(loose.map(|turn| Reverse((turn, 0))));
        for (at, &index) in freed.iter().enumerate() {
            if let Some(group) = order.groups.get(&index).filter(|_| !freed[..at].contains(&index))
                && let Some((first, limit)) = group.ready.first()
                && group.out() >= u64::from(limit)
                && has_room(index, 0, limit)
            {
                others.push(Reverse((Turn::new(index, first, group.served), 0)));
            }
        }
        let (mut listed, mut last) = (order.turns.get_min().copied(), None::<(Turn, u64)>);
        let mut served = (Timestamp::LIMIT, 0);
        from_fn(move || {
            if let Some((turn @ Turn { group, first, .. }, before)) = last {
                if listed == Some(turn) {
                    let mut after = turn;
                    after.group += 1;
                    listed = order.turns.get_next(&after).copied();
                }
                let next = match group {
                    LOOSE => self.next_loose(Some(first)),
                    _ => (order.groups[&group].ready.iter_from(successor(first)).next())
                        .filter(|&(_, limit)| has_room(group, before + 1, limit))
                        .map(|it| it.0),
                };
                served.1 += 1;
                others.extend(next.map(|it| Reverse((Turn::new(group, it, served), before + 1))));
            }
            last = match (listed, others.peek()) {
                (Some(turn), other) if other.is_none_or(|it| turn < it.0.0) => Some((turn, 0)),
                _ => others.pop().map(|it| it.0),
            };
            let (Turn { first, group, .. }, _) = last?;
            Some(Candidate { index: first.index, group: (group != LOOSE).then_some(group) })
        })
    }

    /// Whether the job at `index` is among the [candidates](Self::candidates), if no job is finished first.
    pub fn is_candidate(&self, index: u64) -> bool {
        let Some(job) = self.jobs().job(index) else { return self.items.contains_key(&index) };
        let (order, rank) = (self.jobs().order(), job.rank(index));
        match job.group_index() {
            None => order.loose.ready.position(rank).is_some(),
            Some(group) => order.groups.get(&group).is_some_and(|group| {
                let has_room = |ahead| (ahead as u64) < group.ready.claimable(group.out());
                group.ready.position(rank).is_some_and(has_room)
            }),
        }
    }

    /// The first job with no group, or the one after `last`, whether it is a record or a plain item.
    fn next_loose(&self, last: Option<Rank>) -> Option<Rank> {
        let records = &self.jobs().order().loose.ready;
        let of_item = |index| Rank { committed: Timestamp(index), index, ..Rank::default() };
        let Some(from) = last.map(successor) else {
            let item = self.items.get_min().map(|it| of_item(it.0));
            return records.first().map(|it| it.0).into_iter().chain(item).min();
        };
        let first_item = match from.priority.0 {
            1.. => 0,
            0 => from.committed.0 + u64::from(of_item(from.committed.0) < from),
            ..0 => u64::MAX,
        };
        let item = self.items.get_next(&first_item).map(|(&index, _)| of_item(index));
        records.iter_from(from).next().map(|it| it.0).into_iter().chain(item).min()
    }

    /// A version since which a job could have been claimed without a break.
    pub fn claimable_since(&self, job: Candidate) -> Timestamp {
        let versions = [job.index].into_iter().chain(job.group).map(|index| self.version(index));
        versions.fold(Timestamp::NEVER, Timestamp::max).min(self.head.version)
    }
}

fn successor(rank: Rank) -> Rank {
    Rank { index: rank.index + 1, ..rank }
}
