//! What a host knows of references, for garbage collection.
//!
//! - The counts are exactly the references that the host's variables and commits' results hold, to any
//!   host's variables. They follow from those, so they are not logged. They lag during a
//!   [recount](super::recount).
//! - The list of a variable's referrers only grows, until the variable is deleted.
//! - A variable becomes a suspect when it is created. It becomes a *cycle suspect* when a reference
//!   to it is removed, or is added in a way that could close a cycle. A reference that a new
//!   variable holds from the start can close a cycle only if its target was created later.
//!   Workers send such a reference as a write, except among variables made together on one host.
//! - Taking a mutation back never removes a suspect, so replicas may differ in having extra ones.

use std::iter::once;

use imbl::OrdMap;
use tessel_wire::log::Outcome;
use tessel_wire::log::{Mutation, Suspicion};
use tessel_wire::reclaim::Counts;
use tessel_wire::{Block, HostId, VarId};

use super::VarSet;

/// Where a reference is stored.
#[derive(Clone, Copy, Debug)]
pub enum Source {
    /// In one of the two variables that every host is created with. Both are roots.
    Name,
    Memory,
    Disk,
}

impl Source {
    /// For a reference that is stored in `var`, which is in memory.
    pub fn of(var: VarId) -> Self {
        if var.is_inborn() { Self::Name } else { Self::Memory }
    }
}

/// See the module.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct References {
    /// The counts of references, for each [`Source`].
    counts: [Multiset; 3],
    /// For each block of this host's variables and each other host, the variables it has referred to.
    referrers: OrdMap<(Block, HostId), u64>,
    suspects: Suspects,
}

/// A count for each variable. Most variables are referred to once, and then take only a bit.
#[derive(Clone, Debug, Default, PartialEq)]
struct Multiset {
    members: VarSet,
    repeats: OrdMap<VarId, u64>,
    /// The references that were removed before a recount had added them.
    overdrawn: OrdMap<VarId, u64>,
}

#[derive(Clone, Debug, Default)]
struct Suspects {
    all: VarSet,
    /// The variables that have become suspects since the last collection began, perhaps for a
    /// second time.
    fresh: VarSet,
    /// The cycle suspects.
    cyclic: VarSet,
}

impl PartialEq for Suspects {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl References {
    /// The references that this host has to `var`.
    pub fn counts(&self, var: VarId) -> Counts {
        let [named, in_memory, spilled] = self.counts.each_ref().map(|counts| counts.get(var));
        Counts { named, in_memory, spilled }
    }

    /// The other hosts that have ever stored a reference to `var`.
    pub fn referrers(&self, var: VarId) -> impl Iterator<Item = HostId> {
        let (block, bit) = Block::of(var);
        let listed = self.referrers.range((block, HostId(0))..=(block, HostId(u32::MAX)));
        listed.filter(move |(_, bitmap)| *bitmap & bit != 0).map(|((_, host), _)| *host)
    }

    /// The variables that may be garbage, or may lead to garbage.
    pub fn suspects(&self) -> &VarSet {
        &self.suspects.all
    }

    /// Whether all that a suspect leads to must be examined, even if something refers to the suspect.
    pub fn is_cycle_suspect(&self, var: VarId) -> bool {
        self.suspects.cyclic.contains(var)
    }

    /// Whether any variable has become a suspect since the last [`Suspicion::Examine`].
    pub fn has_fresh_suspects(&self) -> bool {
        !self.suspects.fresh.is_empty()
    }

    /// Whether any reference has been removed that is yet to be added.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.counts.iter().any(|counts| !counts.overdrawn.is_empty())
    }

    /// Counts a change to one value of `var`.
    #[inline]
    pub(super) fn replace(&mut self, var: VarId, old: &[VarId], new: &[VarId]) {
        if old != new {
            self.add(Source::of(var), new, |_| true);
            self.remove(Source::of(var), old);
        }
    }

    /// Counts the references that `var` holds as it enters the heap.
    pub(super) fn add_initial(&mut self, var: VarId, source: Source, refs: &[VarId]) {
        // A worker's numbering of variables carries over from the serial number into the maker.
        let is_later = |to: VarId| match to.maker.wrapping_sub(var.maker) {
            _ if to.host != var.host => false,
            0 => to.serial >= var.serial,
            later => later == 1,
        };
        self.add(source, refs, is_later);
    }

    /// Counts the references in a commit's results, which keep their variables until the commit is
    /// forgotten. By then its worker has declared its own holds.
    #[inline]
    pub(super) fn add_results(&mut self, outcome: &Outcome) {
        if outcome.may_hold() {
            self.for_each_result(outcome, |this, var| this.add(Source::Name, &[var], |_| false));
        }
    }

    #[inline]
    pub(super) fn remove_results(&mut self, outcome: &Outcome) {
        if outcome.may_hold() {
            self.for_each_result(outcome, |this, var| this.remove(Source::Name, &[var]));
        }
    }

    /// Most outcomes hold nothing, so this is kept out of the code that applies them all.
    #[inline(never)]
    fn for_each_result(&mut self, outcome: &Outcome, visit: impl Fn(&mut Self, VarId)) {
        for var in outcome.held().filter(|_| crate::rules::ResultsKeepVariables.kept()) {
            visit(self, var);
        }
    }

    fn add(&mut self, source: Source, refs: &[VarId], may_close_cycle: impl Fn(VarId) -> bool) {
        for &var in refs {
            self.counts[source as usize].insert(var);
            if may_close_cycle(var) {
                self.suspect_cycle(var);
            }
        }
    }

    pub(super) fn remove(&mut self, source: Source, refs: &[VarId]) {
        for &var in refs {
            self.counts[source as usize].remove(var);
            self.suspect_cycle(var);
        }
    }

    pub(super) fn suspect(&mut self, var: VarId) {
        if !var.is_inborn() && self.suspects.fresh.insert(var) {
            self.suspects.all.insert(var);
        }
    }

    pub(super) fn suspect_cycle(&mut self, var: VarId) {
        self.suspect(var);
        self.suspects.cyclic.extend((!var.is_inborn()).then_some(var));
    }

    /// Lists `host` as a referrer of `var`, or unlists it. Returns whether that changed anything.
    pub(super) fn set_referrer(&mut self, var: VarId, host: HostId, is_listed: bool) -> bool {
        let (block, bit) = Block::of(var);
        let bitmap = self.referrers.entry((block, host)).or_default();
        let old = std::mem::replace(bitmap, if is_listed { *bitmap | bit } else { *bitmap & !bit });
        if *bitmap == 0 {
            self.referrers.remove(&(block, host));
        }
        (old & bit != 0) != is_listed
    }

    /// Forgets a variable that has been deleted. Adds the referrers that it had to `unlisted`.
    pub(super) fn forget(&mut self, var: VarId, unlisted: &mut Vec<(VarId, HostId)>) {
        let first = unlisted.len();
        unlisted.extend(self.referrers(var).map(|host| (var, host)));
        unlisted[first..].iter().for_each(|&(_, host)| _ = self.set_referrer(var, host, false));
        self.suspects.all.remove(var);
        self.suspects.fresh.remove(var);
        self.suspects.cyclic.remove(var);
    }

    /// Returns the change that takes this one back, if one is needed.
    pub(super) fn change_suspects(&mut self, change: Suspicion) -> Option<Suspicion> {
        let Suspects { all, fresh, cyclic } = &mut self.suspects;
        match change {
            Suspicion::Examine => *fresh = VarSet::default(),
            Suspicion::Clear(vars) => {
                for &var in vars.iter().filter(|&&var| !fresh.contains(var)) {
                    all.remove(var);
                    cyclic.remove(var);
                }
                return Some(Suspicion::AddCyclic(vars));
            }
            Suspicion::Reset => self.suspects = Suspects::default(),
            Suspicion::Add(vars) => vars.into_iter().for_each(|var| self.suspect(var)),
            Suspicion::AddCyclic(vars) => vars.into_iter().for_each(|var| self.suspect_cycle(var)),
        }
        None
    }

    /// The lists of referrers. They are the only part of this that replicas log and must agree on.
    pub(super) fn into_lists(self) -> impl Iterator<Item = ((Block, HostId), u64)> {
        self.referrers.into_iter()
    }

    /// The mutations that follow the variables in a snapshot.
    pub(super) fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let referrers = self.referrers.into_iter();
        let referrers = referrers
            .map(|((block, host), bitmap)| Mutation::Referrer(host, block.vars(bitmap).collect()));
        let Suspects { all, cyclic, .. } = self.suspects;
        let suspects = all.into_chunks().map(Suspicion::Add);
        let suspects = once(Suspicion::Reset)
            .chain(suspects)
            .chain(cyclic.into_chunks().map(Suspicion::AddCyclic));
        referrers.chain(suspects.map(Mutation::Suspects))
    }
}

impl Multiset {
    fn get(&self, var: VarId) -> u64 {
        if self.members.contains(var) { 1 + self.repeats.get(&var).unwrap_or(&0) } else { 0 }
    }

    fn insert(&mut self, var: VarId) {
        if !decrement(&mut self.overdrawn, var) && !self.members.insert(var) {
            *self.repeats.entry(var).or_default() += 1;
        }
    }

    fn remove(&mut self, var: VarId) {
        if !self.members.contains(var) {
            *self.overdrawn.entry(var).or_default() += 1;
        } else if !decrement(&mut self.repeats, var) {
            self.members.remove(var);
        }
    }
}

/// Takes one from a variable's count. Returns whether it had any.
fn decrement(counts: &mut OrdMap<VarId, u64>, var: VarId) -> bool {
    match counts.get(&var) {
        None => None,
        Some(1) => counts.remove(&var),
        Some(&count) => counts.insert(var, count - 1),
    }
    .is_some()
}

/// A suspect that is merely new is cleared by any reference to it, even one from its own cycle.
#[test]
fn a_deletion_that_is_taken_back_leaves_its_cycle_suspected() {
    use tessel_wire::{Content, Shape, Timestamp, Value};

    use super::{SpeculativeState, State};

    let cycle = [1, 100].map(|maker| VarId { host: HostId(1), maker, serial: 1 });
    let mut state = State::founding(HostId(1));
    for (var, other) in [(cycle[0], cycle[1]), (cycle[1], cycle[0])] {
        let content = Content::Value(Value::new(&[1], vec![other]));
        state.apply(Mutation::Create(var, Shape::One(content), Timestamp(1)));
    }
    state.apply(Mutation::Suspects(Suspicion::AddCyclic(cycle.into())));
    let mut speculative = SpeculativeState::new(state);
    speculative.mutation(Mutation::Free(cycle.into()));
    speculative.roll_back();
    let references = speculative.state().heap().references();
    assert_eq!(cycle.map(|var| references.is_cycle_suspect(var)), [true; 2]);
}

/// Random writes, some of them taken back, are compared with what the elements hold.
#[test]
fn an_array_refers_to_its_fill_only_while_an_element_holds_that() {
    use tessel_wire::{Cell, Content, Shape, Timestamp, Value};

    use super::{SpeculativeState, State};

    const LEN: u64 = 3;
    let [array, first, other] = [1, 2, 3].map(|serial| VarId { host: HostId(1), maker: 1, serial });
    let handle = |var| Content::Value(Value::new(&[1], vec![var]));
    let mut state = State::founding(HostId(1));
    state.apply(Mutation::Create(
        array,
        Shape::Array { len: LEN, fill: handle(first) },
        Timestamp(1),
    ));
    let (mut speculative, mut rng) = (SpeculativeState::new(state), fastrand::Rng::with_seed(0));
    for version in (2..2000).map(Timestamp) {
        let content = handle(if rng.u32(..3) == 0 { first } else { other });
        match rng.u32(..20) {
            0 => speculative.roll_back(),
            1 => [Mutation::Sleep, Mutation::Wake]
                .into_iter()
                .for_each(|it| speculative.mutation(it(vec![array]))),
            _ => speculative
                .mutation(Mutation::Cell(array.at(rng.u64(..LEN)), Cell { version, content })),
        }
        let state = speculative.state();
        let is_held = (0..LEN).any(|at| state.cell(array.at(at)).unwrap().content == handle(first));
        assert_eq!(state.heap().references().counts(first).in_memory, u64::from(is_held));
        let mut copy = State::default();
        state.clone().into_mutations().for_each(|it| copy.apply(it));
        assert!(copy.heap() == state.heap());
    }
}

/// A follower applies an entry's outcomes ahead of the rest, and must still keep each suspect that its leader does.
#[test]
fn a_result_that_is_released_during_a_collection_stays_a_suspect_on_a_follower() {
    use tessel_wire::log::Holding;
    use tessel_wire::{Content, SessionId, Shape, Timestamp, TxId};

    use super::{SpeculativeState, State};

    let (var, timestamp) = (VarId { host: HostId(1), maker: 1, serial: 1 }, Timestamp(1));
    let id = TxId::new(timestamp, SessionId(1), [HostId(1)]);
    let holding = Outcome::Holding(Holding { timestamp, returns: None, vars: vec![var] }.into());
    let mut follower = SpeculativeState::new(State::founding(HostId(1)));
    follower.follow(vec![
        Mutation::Create(var, Shape::One(Content::Count(0)), timestamp),
        Mutation::Outcome(id, Some(holding)),
    ]);
    follower.follow(vec![Mutation::Suspects(Suspicion::Examine), Mutation::Outcome(id, None)]);
    // The collection's snapshot still had the record.
    follower.follow(vec![Mutation::Suspects(Suspicion::Clear(vec![var]))]);
    assert!(follower.state().heap().references().suspects().contains(var));
}
