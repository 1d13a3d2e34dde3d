//! Answering other hosts' looks at bags and queues that are their claims' [guard](super::guards).
//!
//! A look takes no lock and logs nothing. While there are items that are all promised, it waits.
//!
//! - "Empty" holds whichever way undecided transactions go, and is confirmed as a read is.
//! - Every later put gets a timestamp above those that the asking host's claims will have. That includes
//!   a put by one of this host's own guarded claims, so "empty" counts as a [use](super::uses).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::VarId;
use tessel_wire::deferred::{Look, Sight};
use tessel_wire::host::Reply;

use super::lines::version_of;
use super::promises::len_of;
use crate::request::Asker;
use crate::{Leader, Step, rules, timing, wake_dormant};

/// The looks that wait here, numbered in the order of their arrival.
#[derive(Clone, Debug, Default)]
pub struct Looks {
    /// Each has its deadline, and the version that its guard had when it came.
    waiting: BTreeMap<u64, (Time, Asker, Arc<Look>, u64)>,
    by_var: BTreeSet<(VarId, u64)>,
    /// The variables that have changed since their looks were last tried.
    stirred: BTreeSet<VarId>,
    arrivals: u64,
}

impl Looks {
    pub fn at(&self, var: VarId) -> impl Iterator<Item = u64> {
        self.by_var.range((var, 0)..=(var, u64::MAX)).map(|&(_, number)| number)
    }

    pub fn stir(&mut self, var: VarId) {
        if !self.waiting.is_empty() && self.at(var).next().is_some() {
            self.stirred.insert(var);
        }
    }

    fn remove(&mut self, number: u64) -> Asker {
        let (_, asker, look, _) = self.waiting.remove(&number).expect("the look is waiting");
        look.guard.iter().for_each(|&var| _ = self.by_var.remove(&(var, number)));
        asker
    }

    pub fn askers(&self) -> impl Iterator<Item = Asker> {
        self.waiting.values().map(|&(_, asker, ..)| asker)
    }

    pub fn next_timer(&self) -> Time {
        let first = self.waiting.values().next().map_or(Time::NEVER, |&(until, ..)| until);
        if self.stirred.is_empty() { first } else { Time(0) }
    }
}

impl Leader {
    pub(crate) fn on_look(&mut self, asker: Asker, look: Arc<Look>, step: &mut Step) {
        if !wake_dormant(look.guard.iter().copied(), step) {
            return self.reply(asker, Reply::Busy);
        }
        let version = version_of(look.guard.iter().copied(), step.state());
        if look.takers == 0 {
            self.participant.confirm(asker, Reply::Sight(Sight::Version(version)), step);
        } else if !self.try_look(asker, &look, step) {
            let looks = &mut self.claims.looks;
            looks.arrivals += 1;
            looks.by_var.extend(look.guard.iter().map(|&var| (var, looks.arrivals)));
            looks
                .waiting
                .insert(looks.arrivals, (step.now + timing::LOOK_TIMEOUT, asker, look, version));
        }
    }

    /// This comes at the end of a turn, so that the claims which stand here get the first of any items.
    pub(super) fn poll_looks(&mut self, step: &mut Step) {
        while let Some(var) = self.claims.looks.stirred.pop_first() {
            for number in Vec::from_iter(self.claims.looks.at(var)) {
                let (_, asker, look, version) = self.claims.looks.waiting[&number].clone();
                if self.try_look(asker, &look, step) {
                    self.claims.looks.remove(number);
                } else if look.empty_at.is_none()
                    && version != version_of(look.guard.iter().copied(), step.state())
                {
                    self.claims.looks.remove(number);
                    self.reply(asker, Reply::Sight(Sight::Nothing));
                }
            }
        }
        while let Some((&number, &(until, ..))) = self.claims.looks.waiting.first_key_value()
            && until <= step.now
        {
            let asker = self.claims.looks.remove(number);
            self.reply(asker, Reply::Sight(Sight::Nothing));
        }
    }

    /// Answers a look if it can. Returns whether it did.
    fn try_look(&mut self, asker: Asker, look: &Look, step: &mut Step) -> bool {
        let mut offered = 0;
        for &var in &look.guard {
            let wanted = look.takers as usize - offered;
            let free = self.claims.promises.free(var, step.state()).min(wanted);
            if free > 0 {
                self.claims.promises.offer(var, free, step.now);
            }
            // A take from a variable that is no bag or queue must come here, to fail.
            offered += if len_of(var, step.state()).is_some() { free } else { wanted };
        }
        if offered > 0 {
            self.reply(asker, Reply::Sight(Sight::Items(offered as u32)));
            return true;
        }
        let confirm = |at| self.participant.confirm_empty(asker, &look.guard, at, step);
        let is_empty = look.empty_at.is_some_and(confirm);
        if is_empty && rules::LooksCountAsUses.kept() {
            self.claims.uses.note_empty(&look.guard);
        }
        is_empty
    }
}
