//! The replicated state of one host: its variables, and what it remembers of transactions,
//! subscribers, holders, exports and its own replicas.
//!
//! It changes only by [`Mutation`]s and makes no decisions. A clone shares its memory with the
//! original, so a snapshot is written from a clone while commits go on.

mod alarms;
mod backlog;
mod compaction;
mod digest;
mod dooms;
mod dormant;
mod fetch;
mod heap;
mod image;
mod jobs;
mod living;
mod outcomes;
mod payloads;
mod purged_keys;
mod recount;
mod references;
mod replay;
pub mod rules;
mod set;
mod speculative;
mod timers;
mod unborn;

use std::collections::{BTreeMap, BTreeSet};

pub use backlog::Backlog;
pub use compaction::Compaction;
pub use dooms::Dooms;
pub use dormant::{Bundle, Spilled};
pub use fetch::{Fetch, Fetched};
pub use heap::{Chores, Heap};
use heap::{Place, Referrers};
pub use image::{Displaced, Image};
use imbl::{OrdMap, OrdSet};
pub use jobs::{QueueView, Surroundings};
use living::Live;
use outcomes::Outcomes;
pub use payloads::whole;
pub use purged_keys::PurgedKeys;
pub use references::References;
pub use replay::Replayer;
pub use set::VarSet;
pub use speculative::{Changed, FULL_BATCH_BYTES, Position, SpeculativeState};
pub use tessel_shapes::{Items, Table, TimerClock, Variable, page};
use tessel_wire::jobs::JobKey;
use tessel_wire::log::{Configuration, InheritedChange, Mutation, Outcome};
use tessel_wire::reclaim::{Holder, Sponsors};
use tessel_wire::{
    Cell, Content, HostId, HostTime, Key, NodeId, Priority, Recollection, Schedule, SessionId,
    Shape, Timestamp, TxId, Value, VarId,
};
pub use timers::{Armed, ArmedTimers, Deadline, Readings};
pub use unborn::Unborn;

/// Nothing limits how many connections are enrolled at a host. So they are listed, asked about and
/// answered for in pages of this many, with about one page in each turn of the event loop.
pub const HOLDERS_AT_ONCE: usize = 4096;

/// See the [module](self). The default is what a snapshot's mutations are applied to.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    variables: Heap,
    timers: ArmedTimers,
    time: HostTime,
    outcomes: Outcomes,
    votes: BTreeMap<TxId, Timestamp>,
    subscribers: BTreeSet<NodeId>,
    timestamp_bound: Timestamp,
    watermark: Timestamp,
    forgotten: Timestamp,
    led_ms: u64,
    holders: OrdMap<SessionId, Holder>,
    enrolled_at: OrdMap<SessionId, Timestamp>,
    sponsored: OrdMap<SessionId, Sponsors>,
    sponsors: OrdSet<Sponsors>,
    horizons: OrdMap<SessionId, Timestamp>,
    goodbyes: OrdSet<SessionId>,
    exports: OrdMap<VarId, u64>,
    cover_horizons: OrdMap<VarId, Timestamp>,
    pins: OrdMap<(Key, Priority), Timestamp>,
    purged_keys: PurgedKeys,
    inherited: OrdMap<Key, InheritedChange>,
    unborn: Unborn,
    dooms: Dooms,
    configuration: Box<Configuration>,
    backlog: Backlog,
    born: Option<Timestamp>,
}

/// Takes back one mutation.
#[derive(Clone, Debug)]
enum Undo {
    Mutation(Mutation),
    Create(VarId, Option<Place>),
    /// Where variables were, and the referrers that were unlisted with them.
    Places(Vec<(VarId, Place)>, Referrers),
    Referrer(HostId, Vec<VarId>),
    /// Where the backlog ended.
    Entries(u64),
    Backlog(Box<Backlog>),
    Nothing,
}

/// Prefetches each key's cell into the processor's cache. Most cells are cold, and memory can fetch
/// many at once.
pub fn prefetch<'a>(keys: impl Iterator<Item = (&'a State, Key)>) {
    // Keys in a row are mostly of one variable.
    let mut last = None;
    let element = |(state, Key { var, index }): (&'a State, Key)| {
        last = last.filter(|&(it, _)| it == var).or_else(|| Some((var, state.variable(var)?)));
        Some((last?.1, index))
    };
    tessel_shapes::prefetch(keys.filter_map(element));
}

impl State {
    /// A new host, with only its root array and its table of names.
    pub fn founding(host: HostId) -> Self {
        let mut state = Self::default();
        let shape = Shape::Array { len: VarId::ROOT_LEN, fill: Content::Value(Value::default()) };
        state.apply(Mutation::Create(VarId::root(host), shape, Timestamp(1)));
        state.apply(Mutation::Create(VarId::names(host), Shape::Table, Timestamp(1)));
        state.apply(Mutation::TimestampBound(Timestamp(1)));
        state
    }

    /// The variable with this id, of whatever shape, unless it is dormant.
    pub fn variable(&self, var: VarId) -> Option<&Variable> {
        self.variables.live(var)
    }

    /// When a session first enrolled here, if it is enrolled and that was logged.
    pub fn enrolled_at(&self, session: SessionId) -> Option<Timestamp> {
        self.enrolled_at.get(&session).copied()
    }

    /// All the variables, live and dormant.
    pub fn heap(&self) -> &Heap {
        &self.variables
    }

    /// The table with this id, unless it is dormant.
    pub fn table(&self, var: VarId) -> Option<&Table> {
        self.variable(var)?.table()
    }

    /// The table that `key` is an element of, other than its head.
    pub fn table_at(&self, key: Key) -> Option<&Table> {
        let variable = (key.index != 0).then(|| self.variable(key.var))??;
        variable
            .table()
            .filter(|_| variable.items().is_none() || JobKey::of(key.index) == JobKey::Named)
    }

    /// What the host keeps for the feed.
    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// See [`Mutation::Born`].
    pub fn born(&self) -> Option<Timestamp> {
        self.born
    }

    /// The timers that are armed.
    pub fn timers(&self) -> &ArmedTimers {
        &self.timers
    }

    /// Whether any timer or job may still be waiting for `clock` when that shows `now_us`.
    pub fn awaits(&self, clock: TimerClock, now_us: u64) -> bool {
        self.timers.awaits(clock, now_us) || self.variables.has_alarm(clock)
    }

    /// See [`Mutation::Time`]. It is the default until a leader has logged one.
    pub fn time(&self) -> HostTime {
        self.time
    }

    /// What `key` holds, unless it is an item or does not exist.
    pub fn cell(&self, key: Key) -> Option<&Cell> {
        self.variable(key.var)?.cell(key.index)
    }

    /// The version of a cell or an item; [`Timestamp::NEVER`] if there is none.
    pub fn version(&self, key: Key) -> Timestamp {
        match self.variable(key.var) {
            Some(variable) => variable.version(key.index),
            None => {
                self.variables.dormant(key.var).map_or(Timestamp::NEVER, |it| it.version(key.index))
            }
        }
    }

    /// What is remembered of a transaction.
    pub fn outcome(&self, id: TxId) -> Option<&Outcome> {
        self.outcomes.get(id)
    }

    /// Starts to load that into the processor's cache.
    #[inline]
    pub fn prefetch_outcome(&self, id: TxId) {
        self.outcomes.prefetch(id);
    }

    /// Everything remembered of transactions, in no order.
    pub fn outcomes(&self) -> impl ExactSizeIterator<Item = (TxId, &Outcome)> {
        self.outcomes.iter()
    }

    /// See [`Mutation::Vote`].
    pub fn votes(&self) -> &BTreeMap<TxId, Timestamp> {
        &self.votes
    }

    /// The nodes that a new leader announces itself to.
    pub fn subscribers(&self) -> &BTreeSet<NodeId> {
        &self.subscribers
    }

    /// See [`Mutation::TimestampBound`].
    pub fn timestamp_bound(&self) -> Timestamp {
        self.timestamp_bound
    }

    /// See [`Mutation::Watermark`].
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    /// See [`Mutation::Forgotten`].
    pub fn forgotten(&self) -> Timestamp {
        self.forgotten
    }

    /// The answer to [`Query::Recollect`](tessel_wire::Query::Recollect).
    pub fn recollect(&self, id: TxId) -> Recollection {
        let is_late = self.enrolled_at.get(&id.session).is_some_and(|&at| at > id.born)
            && rules::LateEnrolmentProvesNothing.kept();
        match self.outcome(id).and_then(Outcome::committed_at) {
            Some(timestamp) => Recollection::Committed(timestamp),
            _ if self.holders.contains_key(&id.session) && !is_late => Recollection::SessionLasts,
            _ if id.born >= self.forgotten => Recollection::NoneForgotten,
            _ => Recollection::PerhapsForgotten,
        }
    }

    /// See [`Mutation::Led`].
    pub fn led_ms(&self) -> u64 {
        self.led_ms
    }

    /// See [`Mutation::Holder`].
    pub fn holders(&self) -> &OrdMap<SessionId, Holder> {
        &self.holders
    }

    /// The next [`HOLDERS_AT_ONCE`] holders from a session on, and the session that follows them.
    pub fn holders_from(&self, first: SessionId) -> (Vec<&Holder>, Option<SessionId>) {
        let mut rest = self.holders.range(first..);
        let page = rest.by_ref().take(HOLDERS_AT_ONCE).map(|(_, holder)| holder).collect();
        (page, rest.next().map(|(&session, _)| session))
    }

    /// See [`Mutation::Sponsored`].
    pub fn sponsored(&self) -> &OrdMap<SessionId, Sponsors> {
        &self.sponsored
    }

    /// See [`Mutation::Sponsors`].
    pub fn sponsors(&self) -> &OrdSet<Sponsors> {
        &self.sponsors
    }

    /// See [`Mutation::Horizon`].
    pub fn horizons(&self) -> &OrdMap<SessionId, Timestamp> {
        &self.horizons
    }

    /// See [`Mutation::Goodbye`].
    pub fn goodbyes(&self) -> &OrdSet<SessionId> {
        &self.goodbyes
    }

    /// See [`Mutation::Export`].
    pub fn exports(&self) -> &OrdMap<VarId, u64> {
        &self.exports
    }

    /// See [`Mutation::CoverHorizon`].
    pub fn cover_horizons(&self) -> &OrdMap<VarId, Timestamp> {
        &self.cover_horizons
    }

    /// See [`Mutation::Unborn`].
    pub fn unborn(&self) -> &Unborn {
        &self.unborn
    }

    /// The deletions that collections have begun.
    pub fn dooms(&self) -> &Dooms {
        &self.dooms
    }

    /// See [`Mutation::Inherited`].
    pub fn inherited(&self) -> &OrdMap<Key, InheritedChange> {
        &self.inherited
    }

    /// See [`Mutation::PurgedKey`].
    pub fn purged_keys(&self) -> &PurgedKeys {
        &self.purged_keys
    }

    /// See [`Mutation::Pin`].
    pub fn pins(&self) -> &OrdMap<(Key, Priority), Timestamp> {
        &self.pins
    }

    /// The calls that have pinned `key`, each with the version in its pin.
    pub fn pins_on(&self, key: Key) -> impl Iterator<Item = (Priority, Timestamp)> {
        let from_key = self.pins.range((key, Priority::default())..);
        from_key.take_while(move |(it, _)| it.0 == key).map(|(it, &version)| (it.1, version))
    }

    /// The latest version that `key` may have had, if it is a value of a table that takes no room, and
    /// the table has purged any. A pin keeps this from rising as other values are purged.
    pub fn purged(&self, key: Key) -> Option<Timestamp> {
        let of_table = self.table_at(key)?.purged(key.index)?;
        Some(self.pins_on(key).next().map_or(of_table, |(_, version)| version))
    }

    /// The host's configuration, or `None` if its replicas have never moved.
    pub fn configuration(&self) -> Option<&Configuration> {
        Some(&*self.configuration).filter(|configuration| !configuration.voters.is_empty())
    }

    /// Applies a mutation permanently. A mutation of a key that does not exist does nothing.
    pub fn apply(&mut self, mutation: Mutation) {
        self.apply_without_recount(mutation);
        self.variables.recount(usize::MAX);
    }

    /// As [`Self::apply`], but it leaves any recount for later turns of the event loop.
    pub fn apply_without_recount(&mut self, mutation: Mutation) {
        self.exchange(mutation);
    }

    /// Applies several mutations, in passes that each prefetch what a later one needs. No mutation reads the table of
    /// outcomes, so that is changed first. But what an old outcome held becomes a suspect only in its own place, since
    /// the order decides whether a collection may clear that suspect.
    fn apply_all(&mut self, mut mutations: Vec<Mutation>) {
        let element = |mutation: &Mutation| match *mutation {
            Mutation::Cell(key, _) if key.index != 0 => Some((&*self, key)),
            Mutation::Outcome(id, _) => {
                self.prefetch_outcome(id);
                None
            }
            _ => None,
        };
        let on = !tessel_base::is_off(2);
        if on { prefetch(mutations.iter().filter_map(element)); }
        for mutation in &mut mutations {
            if let Mutation::Outcome(id, outcome) = mutation {
                *outcome = self.swap_outcome(*id, outcome.take());
                if on && let Some(Outcome::Prepared(to_drop)) = outcome {
                    tessel_base::cache::prefetch(&**to_drop);
                }
            }
        }
        for mutation in if on { &mutations[..] } else { &[] } {
            if let Mutation::Outcome(_, Some(Outcome::Prepared(to_drop))) = mutation {
                tessel_base::cache::prefetch(&to_drop.part.writes[..]);
            }
        }
        for mutation in mutations {
            match mutation {
                Mutation::Outcome(_, old) => self.let_go(old.as_ref()),
                Mutation::Cell(key, mut cell) if !self.backlog.is_in_part() => {
                    self.swap_cell(key, &mut cell);
                }
                _ => {
                    let undo = self.exchange(mutation);
                    self.settle(undo);
                }
            }
        }
    }

    #[inline]
    fn swap_cell(&mut self, key: Key, cell: &mut Cell) -> Option<()> {
        self.index_timer(key, cell);
        self.variables.swap_cell(key, cell)
    }

    fn set_outcome(&mut self, id: TxId, outcome: Option<Outcome>) -> Option<Outcome> {
        let old = self.swap_outcome(id, outcome);
        self.let_go(old.as_ref());
        old
    }

    /// The old outcome's references are still counted, until [`Self::let_go`].
    fn swap_outcome(&mut self, id: TxId, outcome: Option<Outcome>) -> Option<Outcome> {
        if let Some(new) = &outcome {
            self.variables.references.add_results(new);
        }
        match outcome {
            Some(new) => self.outcomes.insert(id, new),
            None => self.outcomes.remove(id),
        }
    }

    #[inline]
    fn let_go(&mut self, old: Option<&Outcome>) {
        if let Some(old) = old {
            self.variables.references.remove_results(old);
        }
    }

    /// The mutations that build this state from the default one. None is much larger than a transaction.
    pub fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let outcomes =
            self.outcomes.into_records().map(|(id, kept)| Mutation::Outcome(id, Some(kept)));
        [
            Mutation::TimestampBound(self.timestamp_bound),
            Mutation::Watermark(self.watermark),
            Mutation::Forgotten(self.forgotten),
            Mutation::Configuration(self.configuration),
        ]
        .into_iter()
        .chain([Mutation::Led(0, self.led_ms)])
        .chain((self.time != HostTime::default()).then_some(Mutation::Time(self.time)))
        .chain(self.holders.into_iter().map(|(id, holder)| Mutation::Holder(id, Some(holder))))
        .chain(self.enrolled_at.into_iter().map(|(id, at)| Mutation::EnrolledAt(id, Some(at))))
        .chain(self.sponsored.into_iter().map(|(id, by)| Mutation::Sponsored(id, Some(by))))
        .chain(self.sponsors.into_iter().map(|sponsors| Mutation::Sponsors(sponsors, true)))
        .chain(self.horizons.into_iter().map(|(id, at)| Mutation::Horizon(id, Some(at))))
        .chain(self.goodbyes.into_iter().map(|id| Mutation::Goodbye(id, true)))
        .chain(self.exports.into_iter().map(|(var, until)| Mutation::Export(var, Some(until))))
        .chain(self.pins.into_iter().map(|((key, call), at)| Mutation::Pin(key, call, Some(at))))
        .chain(self.inherited.into_iter().map(|(key, it)| Mutation::Inherited(key, Some(it))))
        .chain(
            self.purged_keys.versions.into_iter().map(|it| Mutation::PurgedKey(it.0, Some(it.1))),
        )
        .chain(self.unborn.into_entries().map(|(var, it)| Mutation::Unborn(var, Some(it))))
        .chain(self.cover_horizons.into_iter().map(|it| Mutation::CoverHorizon(it.0, Some(it.1))))
        .chain(self.dooms.into_mutations())
        .chain(self.subscribers.into_iter().map(|node| Mutation::Subscriber(node, true)))
        .chain(self.born.map(|born| Mutation::Born(Some(born))))
        .chain(self.backlog.into_mutations())
        .chain(outcomes)
        .chain(self.votes.into_iter().map(|(id, vote)| Mutation::Vote(id, Some(vote))))
        .chain(self.variables.into_mutations())
    }

    fn exchange(&mut self, mutation: Mutation) -> Undo {
        if self.backlog.is_in_part() {
            self.record(&mutation);
        }
        use std::mem::replace;
        let inverse = match mutation {
            #[cfg(next_format)]
            Mutation::Packed(_) => unreachable!("an entry is expanded as it is decoded"),
            Mutation::Create(var, shape, timestamp) => {
                if let Shape::Timer(cell) = &shape {
                    self.timers.update(var, cell, timestamp);
                }
                let live =
                    Live { variable: Variable::new(shape, timestamp), born: Timestamp::NEVER };
                // The size of a transaction bounds this work. If it were left for later, a stream
                // of commits could keep collections waiting for ever.
                let mut allowance = usize::MAX;
                let old = self.variables.put(var, Place::Live(live), &mut allowance);
                return Undo::Create(var, old);
            }
            Mutation::Cell(key, mut cell) => {
                self.swap_cell(key, &mut cell).map(|()| Mutation::Cell(key, cell))
            }
            Mutation::JobStep(key, cell) => {
                return self.step_job(key, cell).unwrap_or(Undo::Nothing);
            }
            Mutation::DeadLetter(key, record) => {
                return self.add_dead_letter(key, record).unwrap_or(Undo::Nothing);
            }
            Mutation::Cells(first, mut cells) => {
                let swap = |(index, cell)| self.variables.swap_cell(first.var.at(index), cell);
                (first.index..u64::MAX).zip(&mut cells).try_for_each(swap);
                Some(Mutation::Cells(first, cells))
            }
            Mutation::Item(key, value) => {
                self.variables.set_item(key, value).map(|old| Mutation::Item(key, old))
            }
            Mutation::Outcome(id, new) => Some(Mutation::Outcome(id, self.set_outcome(id, new))),
            Mutation::Vote(id, Some(new)) => Some(Mutation::Vote(id, self.votes.insert(id, new))),
            Mutation::Vote(id, None) => Some(Mutation::Vote(id, self.votes.remove(&id))),
            Mutation::Subscriber(node, true) => {
                Some(Mutation::Subscriber(node, !self.subscribers.insert(node)))
            }
            Mutation::Subscriber(node, false) => {
                Some(Mutation::Subscriber(node, self.subscribers.remove(&node)))
            }
            Mutation::TimestampBound(new) => {
                Some(Mutation::TimestampBound(replace(&mut self.timestamp_bound, new)))
            }
            Mutation::Watermark(new) => {
                Some(Mutation::Watermark(replace(&mut self.watermark, new)))
            }
            Mutation::Forgotten(new) => {
                Some(Mutation::Forgotten(replace(&mut self.forgotten, new)))
            }
            Mutation::Led(_, new) => Some(Mutation::Led(0, replace(&mut self.led_ms, new))),
            Mutation::Time(new) => Some(Mutation::Time(replace(&mut self.time, new))),
            Mutation::Inherited(key, Some(new)) => {
                Some(Mutation::Inherited(key, self.inherited.insert(key, new)))
            }
            Mutation::Inherited(key, None) => {
                Some(Mutation::Inherited(key, self.inherited.remove(&key)))
            }
            Mutation::PurgedKey(key, new) => {
                Some(Mutation::PurgedKey(key, self.purged_keys.set(key, new)))
            }
            Mutation::Feed(edit) => return self.edit_backlog(edit),
            Mutation::Born(new) => Some(Mutation::Born(replace(&mut self.born, new))),
            Mutation::Obsolete(..) => None,
            Mutation::Birth(var, born) => {
                self.variables.set_birth(var, born).map(|old| Mutation::Birth(var, old))
            }
            Mutation::Referrer(host, mut vars) => {
                vars.retain(|&var| self.variables.references.set_referrer(var, host, true));
                return Undo::Referrer(host, vars);
            }
            Mutation::Suspects(change) => {
                self.variables.references.change_suspects(change).map(Mutation::Suspects)
            }
            Mutation::Holder(id, Some(new)) => {
                Some(Mutation::Holder(id, self.holders.insert(id, new)))
            }
            Mutation::Holder(id, None) => Some(Mutation::Holder(id, self.holders.remove(&id))),
            Mutation::EnrolledAt(id, Some(new)) => {
                Some(Mutation::EnrolledAt(id, self.enrolled_at.insert(id, new)))
            }
            Mutation::EnrolledAt(id, None) => {
                Some(Mutation::EnrolledAt(id, self.enrolled_at.remove(&id)))
            }
            Mutation::Sponsored(id, Some(new)) => {
                Some(Mutation::Sponsored(id, self.sponsored.insert(id, new)))
            }
            Mutation::Sponsored(id, None) => {
                Some(Mutation::Sponsored(id, self.sponsored.remove(&id)))
            }
            Mutation::Sponsors(new, true) => {
                Some(Mutation::Sponsors(new, self.sponsors.insert(new).is_some()))
            }
            Mutation::Sponsors(old, false) => {
                Some(Mutation::Sponsors(old, self.sponsors.remove(&old).is_some()))
            }
            Mutation::Horizon(id, Some(new)) => {
                Some(Mutation::Horizon(id, self.horizons.insert(id, new)))
            }
            Mutation::Horizon(id, None) => Some(Mutation::Horizon(id, self.horizons.remove(&id))),
            Mutation::Goodbye(id, true) => {
                Some(Mutation::Goodbye(id, self.goodbyes.insert(id).is_some()))
            }
            Mutation::Goodbye(id, false) => {
                Some(Mutation::Goodbye(id, self.goodbyes.remove(&id).is_some()))
            }
            Mutation::Export(var, Some(new)) => {
                Some(Mutation::Export(var, self.exports.insert(var, new)))
            }
            Mutation::Export(var, None) => {
                self.variables.references.suspect_cycle(var);
                Some(Mutation::Export(var, self.exports.remove(&var)))
            }
            Mutation::Unborn(var, new) => Some(Mutation::Unborn(var, self.unborn.set(var, new))),
            Mutation::CoverHorizon(cover, Some(new)) => {
                Some(Mutation::CoverHorizon(cover, self.cover_horizons.insert(cover, new)))
            }
            Mutation::CoverHorizon(cover, None) => {
                Some(Mutation::CoverHorizon(cover, self.cover_horizons.remove(&cover)))
            }
            Mutation::Doom(id, vars, is) => {
                Some(Mutation::Doom(id, self.dooms.set_doomed(id, vars, is), !is))
            }
            Mutation::Sentence(id, host, new) => {
                Some(Mutation::Sentence(id, host, self.dooms.set_sentence((id, host), new)))
            }
            Mutation::Pin(key, call, Some(new)) => {
                Some(Mutation::Pin(key, call, self.pins.insert((key, call), new)))
            }
            Mutation::Pin(key, call, None) => {
                Some(Mutation::Pin(key, call, self.pins.remove(&(key, call))))
            }
            Mutation::Sleep(vars) => return Undo::Places(self.variables.sleep(vars), Vec::new()),
            Mutation::Wake(vars) => return Undo::Places(self.variables.wake(vars), Vec::new()),
            Mutation::Free(vars) => {
                let (places, unlisted) = self.variables.free(vars);
                return Undo::Places(places, unlisted);
            }
            Mutation::Purged(var, new) => {
                self.variables.set_purged(var, new).map(|old| Mutation::Purged(var, old))
            }
            Mutation::Configuration(new) => {
                Some(Mutation::Configuration(replace(&mut self.configuration, new)))
            }
        };
        inverse.map_or(Undo::Nothing, Undo::Mutation)
    }

    /// Keeps the index of timers in step with a cell that is about to be written.
    #[inline]
    fn index_timer(&mut self, Key { var, index }: Key, Cell { content, version }: &Cell) {
        // Most writes are ruled out without looking up their variable.
        if let (0, Content::Value(cell)) = (index, content)
            && (cell.weight() == 0 || Schedule::of(cell).is_some())
            && self.variable(var).and_then(Variable::timer).is_some()
        {
            if cell.weight() == 0 {
                // A timer that is no longer armed is no longer a root.
                self.variables.references.suspect_cycle(var);
            }
            self.timers.update(var, cell, *version)
        }
    }

    /// Notes that the mutation which `undo` would take back is now permanent.
    #[inline]
    fn settle(&mut self, undo: Undo) {
        if let Undo::Places(old, _) = undo {
            self.variables.forget(old);
        }
    }

    fn undo(&mut self, undo: Undo) {
        let mut allowance = recount::SLICE_REFS;
        match undo {
            Undo::Mutation(inverse) => self.apply_without_recount(inverse),
            Undo::Create(var, Some(old)) => drop(self.variables.put(var, old, &mut allowance)),
            Undo::Create(var, None) => {
                self.timers.update(var, &Value::default(), Timestamp::NEVER);
                self.variables.take(var, &mut allowance);
            }
            Undo::Places(old, unlisted) => {
                for (var, place) in old.into_iter().rev() {
                    if self.variables.put(var, place, &mut allowance).is_none() {
                        // Its deletion forgot whether the variable was suspected of being in a cycle.
                        self.variables.references.suspect_cycle(var);
                    }
                }
                for (var, host) in unlisted {
                    self.variables.references.set_referrer(var, host, true);
                }
            }
            Undo::Referrer(host, listed) => {
                for var in listed {
                    self.variables.references.set_referrer(var, host, false);
                }
            }
            Undo::Entries(end) => self.backlog.truncate(end),
            Undo::Backlog(old) => self.backlog = *old,
            Undo::Nothing => {}
        }
    }
}
