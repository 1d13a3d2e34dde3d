//! Committing the transactions that were undecided when a cut took its image.
//!
//! Most writes have the same effect whenever they are applied. But an item's index, a job's id and place, and
//! the end of a delay depend on the moment at which the decision arrives. That moment is the part's **placing**.
//!
//! - A snapshot's image is settled only once the leader that took it has durably placed each such part.
//! - The image then applies those parts in the same order, by the same clocks, after the same versions and beside the same rivals.
//!   So it shows them exactly as the live state does.
//! - A backup waits only if some part has jobs, since their ids and their order outlast a restore. Otherwise, if
//!   any placing is unknown, it commits every transaction at this host's vote.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use tessel_base::Time;
use tessel_state::{Position, SpeculativeState, State, Variable};
use tessel_wire::deferred::Returns;
use tessel_wire::jobs::{TALLY, bag_of, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, HostId, Key, Part, Shape, Term, Timestamp, TxId, Write, expiry};

use super::clock::HostClock;
use super::{Participant, Prepared};
use crate::jobs::rivals::Rivals;
use crate::jobs::writes::is_work_queue;
use crate::timers::clocks::TimerClocks;
use crate::{Step, rules};

/// All that decides the effect of a part, besides the part itself.
#[derive(Debug)]
pub struct Placing {
    /// How many transactions the leader had committed before.
    order: u64,
    timestamp: Timestamp,
    clock: HostClock,
    timers: TimerClocks,
    /// The versions that the heads and tallies of the part's bags and queues had.
    versions: BTreeMap<Key, Timestamp>,
    rivals: Rivals,
}

/// Where a leader leaves a part's placing for the images, with the position at which that is durable.
pub type Placed = Arc<OnceLock<(Placing, Position)>>;

/// A leader's clocks as a cut takes its image.
#[derive(Clone)]
pub struct CutClocks {
    /// The clocks for timers.
    pub timers: TimerClocks,
    term: Term,
    /// The leader's vote for each undecided transaction, or its clock if it has yet to vote.
    votes: BTreeMap<TxId, Timestamp>,
    /// Those of the transactions that need a placing.
    placings: BTreeMap<TxId, Placed>,
    /// Those that write to work queues.
    with_jobs: Vec<TxId>,
}

impl Participant {
    /// The clocks by which to settle an image that is taken now.
    pub fn cut_clocks(&mut self, state: &State) -> CutClocks {
        let (mut votes, mut placings) = (BTreeMap::new(), BTreeMap::new());
        for Prepared { proposal, vote, placed, .. } in self.intents.transactions_mut() {
            votes.insert(proposal.id, vote.unwrap_or(self.clock.last()));
            if needs_placing(&proposal.part, state) && rules::ImagesFollowPlacings.kept() {
                placings.insert(proposal.id, placed.get_or_insert_default().clone());
            }
        }
        let proposals = self.intents.transactions().map(|it| &it.proposal);
        let with_jobs = proposals.filter(|it| has_jobs(&it.part, state)).map(|it| it.id).collect();
        CutClocks { timers: self.timer_clocks.clone(), term: self.term, votes, placings, with_jobs }
    }

    /// The placing of a part that is about to be applied at `timestamp`.
    pub(super) fn placing(&self, part: &Part, timestamp: Timestamp, state: &State) -> Placing {
        let written = part.writes.iter().map(|write| write.cell().var);
        let bags = written.filter(|&var| state.variable(var).and_then(Variable::items).is_some());
        let rivals = self.rivals.frozen_at(bags.clone());
        let keys = bags.flat_map(|var| [var.head(), var.at(TALLY), dead_letters_of(var).head()]);
        Placing {
            order: self.commits,
            timestamp,
            clock: self.clock.clone(),
            timers: self.timer_clocks.clone(),
            versions: keys.map(|key| (key, state.version(key))).collect(),
            rivals,
        }
    }

    /// Returns `image` with the prepared transactions that `is_in` selects committed, by these clocks.
    pub fn commit_prepared(
        host: HostId,
        (image, clocks): (State, CutClocks),
        is_in: impl Fn(TxId) -> bool,
        returns: &BTreeMap<TxId, Arc<Returns>>,
    ) -> State {
        let mut speculative = SpeculativeState::new(image);
        let step = &mut Step { speculative: &mut speculative, now: Time(0) };
        let mut participant = Self::with_intents(host, Term(0), 0, step);
        // A placing may raise a version that one of them has read, though the content stays.
        clocks.votes.keys().for_each(|&id| participant.assert_reads_hold(id, step));
        for (id, placing, _) in clocks.placings(&is_in).unwrap_or_default() {
            participant.go_to(placing, step);
            participant.finish(id, placing.timestamp, returns.get(&id).cloned(), step);
        }
        participant.timer_clocks = clocks.timers;
        for (id, vote) in clocks.votes.into_iter().filter(|&(id, _)| is_in(id)) {
            participant.finish(id, vote, returns.get(&id).cloned(), step);
        }
        speculative.into_state()
    }

    /// Gives an image the clocks and versions of a placing.
    fn go_to(&mut self, placing: &Placing, step: &mut Step) {
        (self.clock, self.timer_clocks) = (placing.clock.clone(), placing.timers.clone());
        self.rivals = placing.rivals.clone();
        self.clock.raise(placing.clock.last(), step);
        for (&key, &version) in &placing.versions {
            if let Some(cell) = step.state().cell(key).filter(|cell| cell.version < version) {
                step.speculative.mutation(Mutation::Cell(key, Cell { version, ..cell.clone() }));
            }
        }
    }
}

impl CutClocks {
    /// The term of the leader that took the image.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Whether any of the transactions that `is_in` selects writes to a work queue.
    pub fn has_jobs(&self, is_in: impl Fn(TxId) -> bool) -> bool {
        self.with_jobs.iter().copied().any(is_in)
    }

    /// Whether the transactions that `is_in` selects are placed for good, if the leader of `term` has made
    /// the log `durable` so far.
    pub fn are_placed(
        &self,
        is_in: impl Fn(TxId) -> bool,
        term: Option<Term>,
        durable: Position,
    ) -> bool {
        let is_durable = |position| term == Some(self.term) && position <= durable;
        self.placings(is_in).is_some_and(|all| all.iter().all(|it| is_durable(it.2)))
    }

    /// The placings of those transactions in the leader's order, unless one is yet to be placed.
    fn placings(&self, is_in: impl Fn(TxId) -> bool) -> Option<Vec<(TxId, &Placing, Position)>> {
        let needed = self.placings.iter().filter(|(id, _)| is_in(**id));
        let found = needed.map(|(&id, placed)| placed.get().map(|(it, at)| (id, it, *at)));
        let mut all = found.collect::<Option<Vec<_>>>()?;
        all.sort_by_key(|(_, placing, _)| placing.order);
        Some(all)
    }
}

/// Whether what a reader sees of `part` depends on when it is applied.
fn needs_placing(part: &Part, state: &State) -> bool {
    let depends = |write: &Write| match write {
        Write::Put(..) | Write::PutResult(..) | Write::Job(..) => true,
        Write::Set(key, value) => {
            expiry::of(value).is_some()
                || state.variable(key.var).and_then(Variable::timer).is_some()
        }
        _ => false,
    };
    part.writes.iter().any(depends) || part.creates.iter().any(|it| matches!(it.1, Shape::Timer(_)))
}

fn has_jobs(part: &Part, state: &State) -> bool {
    part.writes.iter().any(|write| match *write {
        Write::Put(var, _) | Write::PutResult(var, _) => {
            is_work_queue(var, state) || is_work_queue(bag_of(var), state)
        }
        Write::Job(..) => true,
        _ => false,
    })
}
