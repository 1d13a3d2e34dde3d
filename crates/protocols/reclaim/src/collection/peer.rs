//! One host's part in a collection: what it has said, and what it is yet to be asked.
//!
//! Following a long linked list would cost a round trip for each link. So when a collection keeps
//! asking a host about only a few variables, it also asks for more and more of their *neighbours*,
//! the variables with the nearest ids.

use std::collections::{BTreeMap, VecDeque};

use tessel_state::HOLDERS_AT_ONCE;
use tessel_wire::reclaim::{CollectionId, Enrolled, Missing, Questions, Request, Sweep};
use tessel_wire::{RequestId, SessionId, Timestamp, VarId};

use super::{MAX_SLICE, MIN_SLICE};
use crate::graph::{Graph, Index, Mark};

/// How many times a host is asked about only a few variables before prefetching starts.
const ROUNDS_BEFORE_PREFETCH: u32 = 4;

#[derive(Default)]
pub struct Peer {
    /// The vertices that the host is yet to be asked to describe, each with the offset to start
    /// from. `count` has the vertices that it is yet to be asked to count its references to.
    pub describe: VecDeque<(Index, u64)>,
    pub count: VecDeque<Index>,
    /// The vertices whose counts the outstanding request asks for. This is `None` exactly when no
    /// request to the host is outstanding.
    pub counting: Option<Vec<Index>>,
    small_rounds: u32,
    last_described: Option<VarId>,
    pub snapshot: Option<RequestId>,
    /// The pages of the host's enrolments, and where the next one starts if more are to be read.
    pub enrolled: Vec<Enrolled>,
    pub next_enrolled: Option<SessionId>,
    /// What the host is yet to be told of the pages that have been tallied. The last part goes with its
    /// validation, and any others are reported first.
    pub missing: VecDeque<Missing>,
    pub is_lost: bool,
    /// What must be kept for the sake of absentees. A variable that this host may refer to gets at
    /// least each mark here, if it was born no later than that mark's timestamp.
    pub horizons: BTreeMap<Mark, Timestamp>,
    pub doom: VecDeque<VarId>,
    pub reprieve: VecDeque<VarId>,
    pub has_dooms: bool,
    pub free: VecDeque<VarId>,
    pub spill: VecDeque<VarId>,
    pub load: VecDeque<VarId>,
    /// The garbage that this host's garbage refers to. The sweep makes the host suspect these
    /// variables, so it is then told to forget them. It also forgets the garbage that it may have a list for.
    pub forget: VecDeque<VarId>,
}

impl Peer {
    /// Gives up on the host for the rest of the collection.
    pub fn lose(&mut self) {
        *self = Self { is_lost: true, snapshot: self.snapshot, ..Self::default() };
    }

    /// Adds to what the host is to be told, in parts of at most a page.
    pub fn tally(&mut self, new: Missing) {
        let fits =
            |last: &&mut Missing| last.session_count() + new.session_count() <= HOLDERS_AT_ONCE;
        match self.missing.back_mut().filter(fits) {
            Some(last) => last.append(new),
            None => self.missing.push_back(new),
        }
    }

    /// How many things it is yet to be asked while the collection examines.
    pub fn unasked(&self) -> usize {
        self.describe.len() + self.count.len() + usize::from(self.next_enrolled.is_some())
    }

    pub(super) fn questions(&mut self, graph: &Graph, size: usize) -> Option<Questions> {
        let wanted = std::iter::from_fn(|| self.describe.pop_front());
        let unknown =
            wanted.filter(|&(index, first)| first > 0 || graph[index].residence.is_none());
        let describe: Vec<_> =
            unknown.take(size).map(|(it, first)| (graph[it].var, first)).collect();
        let counting: Vec<_> = self.count.drain(..self.count.len().min(size * 2)).collect();
        if describe.is_empty() && counting.is_empty() && self.next_enrolled.is_none() {
            return None;
        }
        let count = self.counting.insert(counting).iter().map(|&index| graph[index].var).collect();
        let prefetch = self.prefetch(&describe);
        let enrolled_from = self.snapshot.map_or(Some(SessionId(0)), |_| self.next_enrolled);
        Some(Questions { enrolled_from, describe, prefetch, count })
    }

    /// How many neighbours to ask for, in the direction that the questions have been moving.
    fn prefetch(&mut self, describe: &[(VarId, u64)]) -> i32 {
        let Some(&(var, 0)) = describe.first().filter(|_| describe.len() < MIN_SLICE) else {
            return 0;
        };
        self.small_rounds += 1;
        let Some(doublings) = self.small_rounds.checked_sub(ROUNDS_BEFORE_PREFETCH) else {
            return 0;
        };
        let each = ((8 << doublings.min(16)).min(MAX_SLICE) / describe.len()) as i32;
        if self.last_described.replace(var) > Some(var) { -each } else { each }
    }

    pub(super) fn doom_or_reprieve(&mut self, id: CollectionId, size: usize) -> Option<Request> {
        let snapshot = self.snapshot?;
        (next_slice(&mut self.doom, size).map(|vars| Request::Doom(id, snapshot, vars)))
            .or_else(|| next_slice(&mut self.reprieve, size).map(|it| Request::Reprieve(id, it)))
    }

    pub(super) fn sweep(&mut self, clock: Timestamp, size: usize) -> Option<Sweep> {
        let next = |vars| next_slice(vars, size);
        (next(&mut self.load).map(Sweep::Load))
            .or_else(|| next(&mut self.free).map(|vars| Sweep::Free(vars, clock)))
            .or_else(|| next(&mut self.spill).map(Sweep::Spill))
    }
}

pub(super) fn next_slice(vars: &mut VecDeque<VarId>, size: usize) -> Option<Vec<VarId>> {
    let mut slice = Vec::from_iter(vars.drain(..vars.len().min(size)));
    slice.sort_unstable();
    Some(slice).filter(|slice| !slice.is_empty())
}
