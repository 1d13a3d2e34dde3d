//! Where a host's variables are: in memory, or dormant in a [`Bundle`].
//!
//! - A variable is in one place or the other, never both.
//! - Going dormant and waking change neither its content, its versions nor its birth.

use std::iter::{from_fn, once};
use std::sync::Arc;

use tessel_wire::VarId;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Residence, TraceId};

use super::living::{Live, Living};
use super::{Bundle, Fetch, Fetched, Variable};

/// How many dormant variables of a snapshot share a bundle when it is read back.
const BUNDLE_LEN: usize = 256;

/// A variable that weighs this much takes longer to drop than a commit takes.
const BULKY_BYTES: usize = 32 << 10;

/// Cheap to clone: the clones share whatever neither has changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Heap {
    live: Living,
    /// Under churn a hash trie took over half as much memory again.
    dormant: imbl::OrdMap<VarId, Sleeper>,
    pub(super) chores: Chores,
}

#[derive(Clone, Debug)]
pub(super) struct Sleeper {
    bundle: Arc<Bundle>,
    slot: usize,
    born: TraceId,
}

#[derive(Clone, Debug)]
pub(super) enum Place {
    Live(Live),
    Dormant(Sleeper),
}

/// What mutations have left for this replica's disk to do. It is no part of the replicated state.
#[derive(Clone, Debug, Default)]
pub struct Chores {
    /// Bundles that are still in memory.
    pub unspilled: Vec<Arc<Bundle>>,
    /// Large variables that have left the heap, and that nothing will bring back.
    pub bulky: Vec<Variable>,
    /// About how much smaller a new snapshot would be for what has been deleted since the last.
    pub freed_bytes: usize,
}

/// A walk through the references in one variable, a little at a time.
#[derive(Clone, Debug)]
pub struct Scan {
    place: Place,
    next: u64,
}

impl Heap {
    /// A variable that is in memory.
    pub fn live(&self, var: VarId) -> Option<&Variable> {
        self.live.get(&var).map(|live| &live.variable)
    }

    /// The arrays, bags, queues and tables that are in memory, in no order.
    pub fn collections(&self) -> impl Iterator<Item = (VarId, &Variable)> {
        self.live.collections()
    }

    /// Reads a dormant variable, and leaves it dormant.
    pub fn dormant(&self, var: VarId) -> Option<Variable> {
        self.dormant.get(&var).map(Sleeper::read)
    }

    /// Where a variable is, if anywhere.
    pub fn residence(&self, var: VarId) -> Residence {
        match (self.live.get(&var).is_some(), self.dormant.contains_key(&var)) {
            (true, _) => Residence::Live,
            (_, true) => Residence::Dormant,
            _ => Residence::Gone,
        }
    }

    /// Whether a variable is dormant.
    pub fn is_dormant(&self, var: VarId) -> bool {
        self.dormant.contains_key(&var)
    }

    /// How many are in memory. An array, bag, queue or table counts as one.
    pub fn live_count(&self) -> usize {
        self.live.len()
    }

    /// How many are not.
    pub fn dormant_count(&self) -> usize {
        self.dormant.len()
    }

    /// Every variable and the trace that it was born in, in no order.
    pub fn into_births(self) -> impl Iterator<Item = (VarId, TraceId)> + Send {
        let live = self.live.into_entries().map(|(var, live)| (var, live.born));
        live.chain(self.dormant.into_iter().map(|(var, sleeper)| (var, sleeper.born)))
    }

    /// Every variable with its birth, in no order. The dormant ones are read from the disk.
    pub(super) fn into_variables(
        self,
    ) -> impl Iterator<Item = (VarId, TraceId, Residence, Variable)> {
        let live = |(var, it): (_, Live)| (var, it.born, Residence::Live, it.variable);
        let dormant = |(var, it): (_, Sleeper)| (var, it.born, Residence::Dormant, it.read());
        self.live.into_entries().map(live).chain(self.dormant.into_iter().map(dormant))
    }

    /// Starts a walk through a variable's references.
    pub fn scan(&self, var: VarId) -> Option<Scan> {
        let live = self.live.get(&var).cloned().map(Place::Live);
        let place = live.or_else(|| self.dormant.get(&var).cloned().map(Place::Dormant))?;
        Some(Scan { place, next: 0 })
    }

    /// The same, taking the variable out.
    pub fn extract(&mut self, var: VarId) -> Option<Scan> {
        // Even a removal that finds nothing copies what it shares.
        self.scan(var).inspect(|_| drop(self.take(var)))
    }

    /// Whether waking `var` would read the disk.
    pub(super) fn is_spilled(&self, var: VarId) -> bool {
        self.dormant.get(&var).is_some_and(|sleeper| sleeper.bundle.is_spilled())
    }

    /// Nothing if none of them is dormant.
    pub(super) fn fetch(&self, vars: impl IntoIterator<Item = VarId>) -> Option<Fetch> {
        let sleepers =
            vars.into_iter().filter_map(|var| Some((var, self.dormant.get(&var)?.clone())));
        Some(Fetch(sleepers.collect())).filter(|fetch| !fetch.0.is_empty())
    }

    /// Returns those that it now has in memory. One that has woken meanwhile may have changed.
    pub(super) fn take_in(&mut self, Fetched { sleepers, bundle }: Fetched) -> Vec<VarId> {
        let mut taken = Vec::new();
        for (slot, (var, read)) in sleepers.into_iter().enumerate() {
            let is_same =
                |it: &Sleeper| Arc::ptr_eq(&it.bundle, &read.bundle) && it.slot == read.slot;
            if self.dormant.get(&var).is_some_and(is_same) {
                self.dormant.insert(var, Sleeper { bundle: bundle.clone(), slot, ..read });
                taken.push(var);
            }
        }
        taken
    }

    /// Sends a variable that was fetched back to the disk, with the rest of its bundle.
    pub(super) fn spill_again(&mut self, var: VarId) {
        let bundle = self.dormant.get(&var).map(|sleeper| &sleeper.bundle);
        let is_listed = |it| self.chores.unspilled.last().is_some_and(|last| Arc::ptr_eq(last, it));
        let bundle = bundle.filter(|it| !it.is_spilled() && !is_listed(it)).cloned();
        self.chores.unspilled.extend(bundle);
    }

    pub(super) fn live_mut(&mut self, var: VarId) -> Option<&mut Variable> {
        self.live.get_mut(&var).map(|live| &mut live.variable)
    }

    /// Returns what it replaces.
    pub(super) fn create(
        &mut self,
        var: VarId,
        variable: Variable,
        born: TraceId,
    ) -> Option<Place> {
        self.live.insert(var, Live { variable, born }).map(Place::Live)
    }

    /// Returns the birth that it had.
    pub(super) fn backdate(&mut self, var: VarId, born: TraceId) -> Option<TraceId> {
        self.live.get_mut(&var).map(|live| std::mem::replace(&mut live.born, born))
    }

    pub(super) fn take(&mut self, var: VarId) -> Option<Place> {
        let live = self.live.remove(&var).map(Place::Live);
        live.or_else(|| self.dormant.remove(&var).map(Place::Dormant))
    }

    pub(super) fn put(&mut self, var: VarId, place: Place) {
        self.take(var);
        match place {
            Place::Live(live) => drop(self.live.insert(var, live)),
            Place::Dormant(sleeper) => drop(self.dormant.insert(var, sleeper)),
        }
        self.spill_again(var);
    }

    /// This and the next two return where the variables were.
    pub(super) fn sleep(&mut self, vars: Vec<VarId>) -> Vec<(VarId, Place)> {
        let take = |var| Some((var, self.live.remove(&var)?));
        let taken: Vec<_> = vars.into_iter().filter_map(take).collect();
        let bundle = Bundle::new(taken.iter().map(|(_, live)| live.variable.clone()).collect());
        for (slot, &(var, Live { born, .. })) in taken.iter().enumerate() {
            self.dormant.insert(var, Sleeper { bundle: bundle.clone(), slot, born });
        }
        self.chores.unspilled.push(bundle);
        taken.into_iter().map(|(var, live)| (var, Place::Live(live))).collect()
    }

    pub(super) fn wake(&mut self, vars: Vec<VarId>) -> Vec<(VarId, Place)> {
        let wake = |var| {
            let sleeper = self.dormant.remove(&var)?;
            self.create(var, sleeper.read(), sleeper.born);
            Some((var, Place::Dormant(sleeper)))
        };
        vars.into_iter().filter_map(wake).collect()
    }

    pub(super) fn free(&mut self, vars: Vec<VarId>) -> Vec<(VarId, Place)> {
        let free = |var| {
            let place = self.take(var)?;
            self.chores.freed_bytes += match &place {
                Place::Live(live) => live.variable.weight(),
                Place::Dormant(sleeper) => sleeper.bundle.mean_weight(),
            };
            Some((var, place))
        };
        vars.into_iter().filter_map(free).collect()
    }

    /// Lets go of where variables were, once they will not be put back.
    pub(super) fn forget(&mut self, places: Vec<(VarId, Place)>) {
        self.chores.bulky.extend(places.into_iter().filter_map(|(_, place)| match place {
            Place::Live(live) if live.variable.weight() >= BULKY_BYTES => Some(live.variable),
            _ => None,
        }));
    }

    /// A snapshot has the dormant variables in full, so their bundles need not survive a crash.
    pub(super) fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let build = |var, variable: Variable, born| {
            variable.into_mutations(var).chain(once(Mutation::Born(var, born)))
        };
        let mut dormant = self.dormant.into_iter();
        let bundles = from_fn(move || {
            let sleepers: Vec<_> = dormant.by_ref().take(BUNDLE_LEN).collect();
            let sleep = Mutation::Sleep(sleepers.iter().map(|(var, _)| *var).collect());
            sleepers.first()?;
            let built =
                sleepers.into_iter().flat_map(move |(var, it)| build(var, it.read(), it.born));
            Some(built.chain(once(sleep)))
        });
        let live =
            self.live.into_entries().flat_map(move |(var, it)| build(var, it.variable, it.born));
        live.chain(bundles.flatten())
    }
}

impl Sleeper {
    pub(super) fn read(&self) -> Variable {
        self.bundle.read(self.slot)
    }
}

/// Replicas may bundle the same variables differently.
impl PartialEq for Sleeper {
    fn eq(&self, other: &Self) -> bool {
        self.born == other.born && self.read() == other.read()
    }
}

impl PartialEq for Chores {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Scan {
    /// Whether the variable was dormant.
    pub fn is_dormant(&self) -> bool {
        matches!(self.place, Place::Dormant(_))
    }

    /// Shows `found` some more of the references. Returns itself if there may be more still.
    pub fn advance(self, mut found: impl FnMut(&[VarId])) -> Option<Self> {
        match &self.place {
            Place::Live(live) => Some(Self { next: live.variable.scan(self.next, found)?, ..self }),
            Place::Dormant(sleeper) => {
                found(sleeper.bundle.refs(sleeper.slot));
                None
            }
        }
    }
}
