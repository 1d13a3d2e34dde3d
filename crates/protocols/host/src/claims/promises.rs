//! The items that are kept for a moment for calls that have been told of them.
//!
//! A promise is of some item of a bag or queue, and not of a particular one. It only keeps too many
//! calls from setting out for the same item, so no safety rule rests on it.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::{State, Variable};
use tessel_wire::{TxId, VarId};

use super::pops::Pops;
use crate::rules;
use crate::timing;

/// How many items a bag or queue has. It is `None` for any other variable.
pub fn len_of(var: VarId, state: &State) -> Option<usize> {
    Some(state.variable(var).and_then(Variable::items)?.len())
}

#[derive(Clone, Debug, Default)]
pub struct Promises {
    /// How many promises each variable has, of both kinds.
    counts: FxHashMap<VarId, usize>,
    /// The promises to commits whose other participants are preparing, and when they lapse.
    to_commits: FxHashMap<TxId, VarId>,
    lapses: VecDeque<(Time, TxId)>,
    /// When each **offer** lapses. It is a promise to whichever claim another host sends here.
    offers: BTreeMap<VarId, VecDeque<Time>>,
    pub pops: Pops,
}

impl Promises {
    /// How many of a variable's items are promised to no one.
    pub fn free(&self, var: VarId, state: &State) -> usize {
        if self.pops.have_turn(var, state) {
            return 0;
        }
        let promised = self.counts.get(&var).copied().unwrap_or(0);
        let promised = if rules::ItemsArePromised.kept() { promised } else { 0 };
        len_of(var, state).unwrap_or(0).saturating_sub(promised)
    }

    pub fn promise(&mut self, var: VarId, id: TxId, now: Time) {
        self.end(id);
        *self.counts.entry(var).or_default() += 1;
        self.to_commits.insert(id, var);
        self.lapses.push_back((now + timing::PROMISE_TIMEOUT, id));
    }

    pub fn offer(&mut self, var: VarId, items: usize, now: Time) {
        *self.counts.entry(var).or_default() += items;
        let lapses = std::iter::repeat_n(now + timing::OFFER_TIMEOUT, items);
        self.offers.entry(var).or_default().extend(lapses);
    }

    /// Ends the promise to a commit, and returns the variable that it was of.
    pub fn end(&mut self, id: TxId) -> Option<VarId> {
        self.to_commits.remove(&id).inspect(|&var| self.uncount(var))
    }

    /// Ends the oldest offer of one of `var`'s items. Returns whether there was one.
    pub fn end_offer(&mut self, var: VarId) -> bool {
        let Some(offers) = self.offers.get_mut(&var) else { return false };
        offers.pop_front();
        if offers.is_empty() {
            self.offers.remove(&var);
        }
        self.uncount(var);
        true
    }

    /// Ends a promise that has lapsed, and returns the variable that it was of.
    pub fn next_lapsed(&mut self, now: Time) -> Option<VarId> {
        let is_over =
            |(at, id): &(Time, TxId), this: &Self| *at <= now || !this.to_commits.contains_key(id);
        while let Some(&(_, id)) = self.lapses.front().filter(|it| is_over(it, self)) {
            self.lapses.pop_front();
            if let Some(var) = self.end(id) {
                return Some(var);
            }
        }
        let (&var, _) = self.offers.iter().find(|(_, lapses)| lapses[0] <= now)?;
        self.end_offer(var).then_some(var)
    }

    pub fn next_timer(&self) -> Time {
        let offers = self.offers.values().map(|lapses| lapses[0]);
        offers.chain(self.lapses.front().map(|it| it.0)).fold(self.pops.next_timer(), Time::min)
    }

    fn uncount(&mut self, var: VarId) {
        let count = self.counts.get_mut(&var).expect("each promise is counted");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&var);
        }
    }
}
