//! Where a host's variables are: in memory, or dormant in a [`Bundle`].
//!
//! - A variable is in one place or the other, never both.
//! - Going dormant and waking do not change a variable's content, versions or time of creation.
//! - Every change to the variables updates the counts of [`References`], though for a large variable
//!   that may take [several turns](super::recount).

use std::iter::{from_fn, once};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tessel_shapes::SCAN_REFS;
use tessel_wire::jobs::bag_of;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::Residence;
use tessel_wire::{Cell, Content, HostId, Key, Timestamp, Value, VarId};

use super::alarms::{Alarms, Pending};
use super::living::{Live, Living};
use super::recount::{Recount, Recounts, SLICE_REFS};
use super::references::References;
use super::{Bundle, Compaction, Deadline, Displaced, Fetch, Fetched, TimerClock, Variable};

/// How many dormant variables of a snapshot share a bundle when it is read back.
const BUNDLE_LEN: usize = 256;

/// A variable of this size takes longer to drop than a commit takes.
const BULKY_BYTES: usize = 32 << 10;

/// Variables, each with a host that is listed as referring to it.
pub(super) type Referrers = Vec<(VarId, HostId)>;

/// A host's variables. It is cheap to clone: the clones share whatever neither has changed.
#[derive(Clone, Debug, Default)]
pub struct Heap {
    live: Living,
    /// This is a B-tree because, under churn, a hash trie took over half as much memory again.
    dormant: imbl::OrdMap<VarId, Sleeper>,
    alarms: Alarms,
    /// The tables in memory that have tombstones.
    purgeable: imbl::OrdSet<VarId>,
    pub(super) references: References,
    recounts: Recounts,
    pub(super) chores: Chores,
}

#[derive(Clone, Debug)]
pub(super) struct Sleeper {
    bundle: Arc<Bundle>,
    slot: usize,
    born: Timestamp,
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
    /// What has left the heap. It is listed only while some snapshot may be keeping it.
    pub displaced: Option<Vec<Displaced>>,
    /// About how much smaller the variables in memory are than they once were.
    vacated_bytes: usize,
    /// The same, since the last [`Compaction`] began.
    pub uncompacted_bytes: usize,
}

impl Chores {
    fn note_replaced(&mut self, old_bytes: usize, new_bytes: usize) {
        self.vacated_bytes = (self.vacated_bytes + old_bytes).saturating_sub(new_bytes);
        self.uncompacted_bytes = (self.uncompacted_bytes + old_bytes).saturating_sub(new_bytes);
    }
}

impl Heap {
    /// A variable that is in memory.
    pub fn live(&self, var: VarId) -> Option<&Variable> {
        self.live.get(&var).map(|live| &live.variable)
    }

    /// About how many bytes the variables in memory take.
    pub fn weight(&self) -> usize {
        self.live.weight()
    }

    /// About how much memory the variables have given up, and not taken again. The allocator may have kept it.
    pub fn vacated_bytes(&self) -> usize {
        self.chores.vacated_bytes
    }

    /// The tables in memory that have tombstones. A work queue counts, for its table of ids.
    pub fn purgeable(&self) -> &imbl::OrdSet<VarId> {
        &self.purgeable
    }

    /// Reads a dormant variable, and leaves it dormant.
    pub fn dormant(&self, var: VarId) -> Option<Variable> {
        self.dormant.get(&var).map(Sleeper::read)
    }

    /// Where a variable is, if anywhere.
    pub fn residence(&self, var: VarId) -> Residence {
        match (self.live.get(&var).is_some(), self.dormant.contains_key(&var)) {
            (true, is_dormant) => {
                debug_assert!(!is_dormant, "a variable is never both live and dormant");
                Residence::Live
            }
            (false, true) => Residence::Dormant,
            (false, false) => Residence::Gone,
        }
    }

    /// Whether a variable is dormant.
    pub fn is_dormant(&self, var: VarId) -> bool {
        self.dormant.contains_key(&var)
    }

    /// The form of a variable, if it is dormant.
    pub(super) fn dormant_form(&self, var: VarId) -> Option<tessel_wire::feed::Form> {
        self.dormant.get(&var).map(|it| it.bundle.form(it.slot))
    }

    /// How many variables are in memory. An array, bag, queue or table counts as one.
    pub fn live_count(&self) -> usize {
        self.live.len()
    }

    /// How many variables are dormant.
    pub fn dormant_count(&self) -> usize {
        self.dormant.len()
    }

    /// Every variable, in no order.
    pub fn into_vars(self) -> impl Iterator<Item = VarId> + Send {
        let live = self.live.into_entries().map(|(var, _)| var);
        live.chain(self.dormant.into_iter().map(|(var, _)| var))
    }

    /// Every variable with its birth, in no order. The dormant ones are read from the disk.
    pub(super) fn into_variables(
        self,
    ) -> impl Iterator<Item = (VarId, Timestamp, Residence, Variable)> {
        let live = |(var, it): (_, Live)| (var, it.born, Residence::Live, it.variable);
        let dormant = |(var, it): (_, Sleeper)| (var, it.born, Residence::Dormant, it.read());
        self.live.into_entries().map(live).chain(self.dormant.into_iter().map(dormant))
    }

    /// When each work queue next has a job whose stage ends by `clock`, soonest first. A
    /// deadline's `timer` is the queue's bag. A table has such a deadline for its next entry to expire.
    pub fn alarms(&self, clock: TimerClock) -> impl Iterator<Item = Deadline> {
        let rest =
            self.has_alarm(clock).then(|| self.alarms.deadlines.range(Deadline::earliest(clock)..));
        rest.into_iter().flatten().copied().take_while(move |it| it.clock == clock)
    }

    /// Whether there is any such deadline.
    pub fn has_alarm(&self, clock: TimerClock) -> bool {
        let first = || self.alarms.deadlines.get_next(&Deadline::earliest(clock));
        self.has_alarms() && first().is_some_and(|it| it.clock == clock)
    }

    /// Whether there is one on any clock.
    #[inline]
    pub fn has_alarms(&self) -> bool {
        !self.alarms.deadlines.is_empty()
    }

    /// Whether `bag` is a work queue that will add to its dead letters by itself, even if it is dormant.
    pub fn has_dying(&self, bag: VarId) -> bool {
        self.alarms.dying.contains(&bag)
    }

    fn move_alarms(&mut self, var: VarId, old: Pending, new: Pending) {
        self.alarms.replace(var, old, new);
        if old.has_dying && !new.has_dying {
            // Its dead letters no longer keep it.
            self.references.suspect_cycle(var);
        }
    }

    /// What the host knows of references.
    pub fn references(&self) -> &References {
        &self.references
    }

    /// Whether the counts of references, and the suspects, lag behind the variables.
    pub fn is_recounting(&self) -> bool {
        !self.recounts.is_empty()
    }

    /// Brings about `allowance` more references up to date in the counts.
    pub(super) fn recount(&mut self, allowance: usize) {
        let done = self.recounts.resume(&mut self.references, allowance);
        self.chores.bulky.extend(done.into_iter().filter(|it| it.weight() >= BULKY_BYTES));
    }

    pub(super) fn compact(&mut self, compaction: &mut Compaction) -> bool {
        compaction.advance(&mut self.live)
    }

    /// Where a variable is, and its [`Mutation::Birth`] or else [`Timestamp::NEVER`].
    pub fn birth(&self, var: VarId) -> (Residence, Timestamp) {
        let live = self.live.get(&var).map(|live| (Residence::Live, live.born));
        let dormant = || self.dormant.get(&var).map(|sleeper| (Residence::Dormant, sleeper.born));
        live.or_else(dormant).unwrap_or((Residence::Gone, Timestamp::NEVER))
    }

    /// As [`Variable::scan`]. It never reads the disk.
    pub fn scan(&self, var: VarId, first: u64, mut found: impl FnMut(&[VarId])) -> Option<u64> {
        match self.live(var) {
            Some(variable) => variable.scan(first, &mut found),
            None => self.dormant.get(&var)?.scan(first, found),
        }
    }

    /// The single variables with these ids, whether live or dormant.
    pub fn lone_vars(&self, ids: RangeInclusive<VarId>) -> impl Iterator<Item = VarId> {
        let dormant = self.dormant.range(ids.clone()).map(|(&var, _)| var);
        self.live.lone_vars(ids).chain(dormant)
    }

    /// The small variables whose ids are higher than `var`, or else lower, with roughly the nearest
    /// first.
    pub fn neighbours(&self, var: VarId, higher: bool) -> Box<dyn Iterator<Item = VarId> + '_> {
        match (self.is_dormant(var), higher) {
            (false, _) => self.live.neighbours(var, higher),
            (true, true) => Box::new(self.dormant.range(var..).skip(1).map(|(var, _)| *var)),
            (true, false) => Box::new(self.dormant.range(..var).rev().map(|(var, _)| *var)),
        }
    }

    /// Whether waking `var` would read the disk.
    pub(super) fn is_spilled(&self, var: VarId) -> bool {
        self.dormant.get(&var).is_some_and(|sleeper| sleeper.bundle.is_spilled())
    }

    /// The fetch for those of `vars` that are dormant, or `None` if none is.
    pub(super) fn fetch(&self, vars: impl IntoIterator<Item = VarId>) -> Option<Fetch> {
        let sleepers =
            vars.into_iter().filter_map(|var| Some((var, self.dormant.get(&var)?.clone())));
        Some(Fetch(sleepers.collect(), None)).filter(|fetch| !fetch.0.is_empty())
    }

    /// Takes in fetched variables, and returns those that are now in memory. A variable that has
    /// woken meanwhile may have changed, so its fetched content is not used.
    pub(super) fn take_in(&mut self, Fetched { sleepers, bundle, .. }: Fetched) -> Vec<VarId> {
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

    /// Exchanges `cell` with what `key` holds, if there is such a key.
    pub(super) fn swap_cell(&mut self, key: Key, cell: &mut Cell) -> Option<()> {
        let variable = &mut self.live.get_mut(&key.var)?.variable;
        let before = Pending::may_change(variable, key.index, cell).then(|| Pending::of(variable));
        let new_bytes = cell.content.weight();
        let new = (!cell.content.refs().is_empty()).then(|| cell.content.clone());
        let shared =
            (new.is_some() || variable.may_refer()).then(|| variable.shared_refs().to_vec());
        let had_tombstones = has_tombstones(variable);
        variable.make_mut().swap_cell(key.index, cell)?;
        match (had_tombstones, has_tombstones(variable)) {
            (false, true) => _ = self.purgeable.insert(key.var),
            (true, false) => _ = self.purgeable.remove(&key.var),
            _ => {}
        }
        if let Some(shared) = shared {
            self.references.replace(key.var, &shared, variable.shared_refs());
            let new = new.as_ref().map_or(&[][..], |content| variable.counted(content));
            self.references.replace(key.var, variable.counted(&cell.content), new);
        }
        self.chores.note_replaced(cell.content.weight(), new_bytes);
        let alarms = before.map(|before| (before, Pending::of(variable)));
        if let Some(displaced) = &mut self.chores.displaced {
            displaced.push(Displaced::Cell(key.var, cell.clone()));
        }
        if let Some((before, after)) = alarms {
            self.move_alarms(key.var, before, after);
        }
        Some(())
    }

    /// Sets or removes an item. Returns the old item, if the bag or queue exists.
    pub(super) fn set_item(&mut self, key: Key, new: Option<Value>) -> Option<Option<Value>> {
        let variable = &mut self.live.get_mut(&key.var)?.variable;
        variable.items()?;
        let counted = new.as_ref().filter(|value| !value.refs().is_empty()).cloned();
        let bytes =
            |item: &Option<Value>| item.as_ref().map_or(0, |it| size_of::<Cell>() + it.weight());
        let new_bytes = bytes(&new);
        let old = variable.make_mut().set_item(key.index, new);
        self.chores.note_replaced(bytes(&old), new_bytes);
        let [was, is] = [&old, &counted].map(|item| item.as_ref().map_or(&[][..], Value::refs));
        self.references.replace(key.var, was, is);
        if let (Some(displaced), Some(item)) = (&mut self.chores.displaced, &old) {
            let (version, content) = (Timestamp(key.index), Content::Value(item.clone()));
            displaced.push(Displaced::Cell(key.var, Cell { version, content }));
        }
        Some(old)
    }

    /// Sets a table's purge version. Returns the old one, if `var` is a table.
    pub(super) fn set_purged(&mut self, var: VarId, version: Timestamp) -> Option<Timestamp> {
        self.live.get_mut(&var)?.variable.make_mut().set_purged(version)
    }

    /// Sets a variable's time of creation, and returns the old one.
    pub(super) fn set_birth(&mut self, var: VarId, born: Timestamp) -> Option<Timestamp> {
        self.live.get_mut(&var).map(|live| std::mem::replace(&mut live.born, born))
    }

    /// Removes a variable. This and [`Self::put`] count as many references as `allowance` covers.
    pub(super) fn take(&mut self, var: VarId, allowance: &mut usize) -> Option<Place> {
        let live = self.live.remove(&var).map(Place::Live);
        let place = live.or_else(|| self.dormant.remove(&var).map(Place::Dormant))?;
        if matches!(&place, Place::Live(live) if has_tombstones(&live.variable)) {
            self.purgeable.remove(&var);
        }
        self.count(var, &place, false, allowance);
        self.chores.note_replaced(place.live_weight(), 0);
        self.move_alarms(var, place.pending(), Pending::default());
        if self.has_dying(bag_of(var)) {
            self.references.suspect_cycle(bag_of(var));
        }
        if let (Some(displaced), Place::Live(live)) = (&mut self.chores.displaced, &place) {
            displaced.push(Displaced::Variable(var, live.variable.weight()));
        }
        Some(place)
    }

    /// Stores a variable, and returns what it replaces.
    pub(super) fn put(&mut self, var: VarId, place: Place, allowance: &mut usize) -> Option<Place> {
        let old =
            self.residence(var).ne(&Residence::Gone).then(|| self.take(var, allowance)).flatten();
        self.count(var, &place, true, allowance);
        self.chores.note_replaced(0, place.live_weight());
        self.references.suspect(var);
        self.move_alarms(var, Pending::default(), place.pending());
        match place {
            Place::Live(live) => {
                self.purgeable.extend(has_tombstones(&live.variable).then_some(var));
                self.live.insert(var, live);
            }
            Place::Dormant(sleeper) => {
                self.dormant.insert(var, sleeper);
                self.spill_again(var);
            }
        }
        old
    }

    fn count(&mut self, var: VarId, place: &Place, is_added: bool, allowance: &mut usize) {
        if !matches!(place, Place::Live(live) if !live.variable.may_refer()) {
            let recount = Recount::new(var, place, is_added);
            self.recounts.start(recount, &mut self.references, allowance);
        }
    }

    /// Makes variables dormant. This and the next two functions return where the variables were,
    /// for an undo.
    pub(super) fn sleep(&mut self, vars: Vec<VarId>) -> Vec<(VarId, Place)> {
        let find = |var| Some((var, self.live.get(&var)?.clone()));
        let found: Vec<_> = vars.into_iter().filter_map(find).collect();
        let bundle = Bundle::new(found.iter().map(|(_, live)| live.variable.clone()).collect());
        let mut allowance = SLICE_REFS;
        let spill = |(slot, (var, Live { born, .. }))| {
            let sleeper = Sleeper { bundle: bundle.clone(), slot, born };
            Some((var, self.put(var, Place::Dormant(sleeper), &mut allowance)?))
        };
        found.into_iter().enumerate().filter_map(spill).collect()
    }

    pub(super) fn wake(&mut self, vars: Vec<VarId>) -> Vec<(VarId, Place)> {
        let mut allowance = SLICE_REFS;
        let wake = |var| {
            let sleeper = self.dormant.get(&var)?;
            let live = Live { variable: sleeper.read(), born: sleeper.born };
            Some((var, self.put(var, Place::Live(live), &mut allowance)?))
        };
        vars.into_iter().filter_map(wake).collect()
    }

    /// Deletes variables. Also returns the referrers that they had.
    pub(super) fn free(&mut self, vars: Vec<VarId>) -> (Vec<(VarId, Place)>, Referrers) {
        let mut allowance = SLICE_REFS;
        let free = |&var: &VarId| {
            let place = self.take(var, &mut allowance)?;
            self.chores.freed_bytes += match &place {
                Place::Live(live) => live.variable.weight(),
                Place::Dormant(sleeper) => sleeper.bundle.mean_weight(),
            };
            Some((var, place))
        };
        let (places, mut unlisted) = (vars.iter().filter_map(free).collect(), Vec::new());
        vars.into_iter().for_each(|var| self.references.forget(var, &mut unlisted));
        (places, unlisted)
    }

    /// Drops the old places of variables, once the mutation that moved them cannot be undone.
    pub(super) fn forget(&mut self, places: Vec<(VarId, Place)>) {
        self.chores.bulky.extend(places.into_iter().filter_map(|(_, place)| match place {
            Place::Live(live) if live.variable.weight() >= BULKY_BYTES => Some(live.variable),
            _ => None,
        }));
    }

    /// A snapshot has the dormant variables in full, so their bundles need not survive a crash.
    pub(super) fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let build = |var, variable: Variable, born| {
            variable.mutations(var).chain(once(Mutation::Birth(var, born)))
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
        let references = self.references.into_mutations().chain(self.recounts.into_suspects());
        live.chain(bundles.flatten()).chain(references)
    }
}

fn has_tombstones(variable: &Variable) -> bool {
    variable.table().is_some_and(|table| table.has_tombstones())
}

/// The references once every recount is complete.
fn exact(mut references: References, mut recounts: Recounts) -> References {
    recounts.resume(&mut references, usize::MAX);
    references
}

/// Replicas may differ in how far their recounts have come.
impl PartialEq for Heap {
    fn eq(&self, other: &Self) -> bool {
        let [ours, theirs] =
            [self, other].map(|it| exact(it.references.clone(), it.recounts.clone()));
        self.live == other.live && self.dormant == other.dormant && ours == theirs
    }
}

impl Place {
    fn live_weight(&self) -> usize {
        if let Self::Live(live) = self { live.variable.weight() } else { 0 }
    }

    fn pending(&self) -> Pending {
        match self {
            Self::Live(live) => Pending::of(&live.variable),
            Self::Dormant(sleeper) => sleeper.bundle.pending(sleeper.slot),
        }
    }

    /// A copy to scan. If a dormant variable is still in memory, its bundle may not have listed its
    /// references yet, so the copy is the variable itself.
    pub(super) fn contents(&self) -> Self {
        match self {
            Self::Dormant(it) if let Some(variable) = it.bundle.in_memory(it.slot) => {
                Self::Live(Live { variable, born: it.born })
            }
            _ => self.clone(),
        }
    }

    /// As [`Heap::scan`].
    pub(super) fn scan(&self, first: u64, mut found: impl FnMut(&[VarId])) -> Option<u64> {
        match self {
            Self::Live(live) => live.variable.scan(first, &mut found),
            Self::Dormant(sleeper) => sleeper.scan(first, found),
        }
    }
}

impl Sleeper {
    fn scan(&self, first: u64, mut found: impl FnMut(&[VarId])) -> Option<u64> {
        let rest = self.bundle.refs(self.slot).get(first as usize..)?;
        found(&rest[..rest.len().min(SCAN_REFS)]);
        (rest.len() > SCAN_REFS).then_some(first + SCAN_REFS as u64)
    }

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
