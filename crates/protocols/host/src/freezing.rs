//! Freezing the old parts of a collection while they are copied, and then deleting them.
//!
//! Workers remember a collection's parts, and their commits do not check that list. So the old parts must
//! themselves turn those workers away. The mover writes each host's [`Freeze`] three times: to freeze the
//! parts, to learn that they are still, and to delete them in the commit that changes the list.
//!
//! - No commit that uses a frozen variable is accepted.
//! - A write of the record waits for every undecided transaction that uses a frozen variable.
//! - A frozen variable can be read, except while a write of the record is undecided. That may have deleted it.
//! - No answer's validity interval starts before the record's last write, or the id of an undecided one.
//!   A copy is thus never taken to have been true before its original's last change.
//! - A freeze that lapses does so by a change of the record, so its mover can no longer commit.
//! - A snapshot that has a deleted part keeps all that the part referred to.
//! - A part that handles may name leaves a [forward](tessel_wire::forward), which only the collector deletes.
//! - Renewals wait for a freeze. However it ends, they get a while to commit before their entries expire.
//! - The log says when that while is over. Until then a new leader starts it afresh, for all its tables.

use tessel_base::Time;
use tessel_state::{Displaced, State};
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::Residence;
use tessel_wire::*;

use crate::participant::{Obstacle, Participant, Prepared};
use crate::request::Wait;
use crate::{Step, rules, timing};

/// What a leader keeps of its host's [`Freeze`].
#[derive(Clone, Debug, Default)]
pub struct Frozen {
    record: Freeze,
    version: Timestamp,
    /// No validity interval starts before this.
    pub floor: Timestamp,
    lapses: Option<Time>,
    /// When to log that the reprieves after the last freeze are over, by counting no `writes` in the record.
    settles: Option<Time>,
    /// No entry expires before this, since an earlier leader may have left a reprieve unfinished.
    inherited_reprieve: Option<Time>,
    /// The tables whose freezes have just ended, each with the time until which it expires nothing.
    reprieves: Vec<(VarId, Time)>,
}

impl Frozen {
    /// What a new leader starts with.
    pub fn of(host: HostId, state: &State, now: Time) -> Self {
        let stored = Self::stored(host, state, now);
        let is_owed = stored.record.writes > 0 && rules::RenewalsOutlastFreezes.kept();
        Self { inherited_reprieve: is_owed.then(|| now + timing::EXPIRY_REPRIEVE), ..stored }
    }

    fn stored(host: HostId, state: &State, now: Time) -> Self {
        let Some(Cell { version, content: Content::Value(value) }) = state.cell(Freeze::key(host))
        else {
            return Self::default();
        };
        let Some(record) = Freeze::stored_in(value) else { return Self::default() };
        let lapses = (!record.frozen.is_empty()).then(|| now + timing::FREEZE_LIFE);
        let settles =
            (lapses.is_none() && record.writes > 0).then(|| now + timing::EXPIRY_REPRIEVE);
        Self { record, version: *version, floor: *version, lapses, settles, ..Self::default() }
    }

    pub fn next_timer(&self) -> Time {
        self.lapses.or(self.settles).unwrap_or(Time::NEVER)
    }

    /// A timestamp after every change to `var`, if it has been deleted in this way.
    pub fn deletion_of(&self, var: VarId) -> Option<Timestamp> {
        self.record.deleted.contains(&var).then_some(self.version)
    }

    /// The same for a variable that is missing, and may be a part that the record has since forgotten.
    pub fn possible_deletion_of(&self, missing: VarId) -> Option<Timestamp> {
        let has_forgotten = self.record.deleted.len() > Freeze::DELETIONS_KEPT;
        self.deletion_of(missing).or(has_forgotten.then_some(self.version))
    }

    /// Whether the entries of `table` that are due are to stay for now.
    pub(crate) fn has_reprieve(&self, table: VarId, now: Time) -> bool {
        self.reprieves.iter().any(|&(var, until)| var == table && now < until)
            || self.inherited_reprieve.is_some_and(|until| now < until)
    }

    fn reprieve(&mut self, table: VarId, now: Time) {
        self.reprieves.retain(|&(.., until)| now < until);
        if rules::RenewalsOutlastFreezes.kept() {
            self.reprieves.push((table, now + timing::EXPIRY_REPRIEVE));
        }
    }

    fn has_any(&self, vars: impl IntoIterator<Item = VarId>) -> bool {
        self.lapses.is_some() && vars.into_iter().any(|var| self.record.frozen.contains(&var))
    }
}

impl Participant {
    pub(crate) fn check_freeze(&self, part: &Part) -> Result<(), Obstacle> {
        if self.frozen.lapses.is_none() {
            return Ok(());
        }
        // A prepare that waited here would keep its intents on the other hosts' frozen variables.
        if self.frozen.has_any(part.touched()) && rules::FrozenVariablesRefuse.kept() {
            return Err(Refusal::Conflict.into());
        }
        let mut intents = self.intents.transactions().flat_map(|prepared| &prepared.accesses);
        if part.writes.iter().any(|write| write.cell() == Freeze::key(self.host))
            && rules::FreezesAwaitIntents.kept()
            && let Some(intent) = intents.find(|it| self.frozen.has_any([it.key.var]))
        {
            return Err(Obstacle::Wait(Wait::Blocked(intent.key)));
        }
        Ok(())
    }

    /// A query that takes locks is a rerun's, which could not commit yet. So it waits for the whole freeze.
    pub(crate) fn await_thaw(&self, query: &Query) -> Result<(), Wait> {
        if self.frozen.lapses.is_none() {
            return Ok(());
        }
        let record = Freeze::key(self.host);
        let may_be_deleted = self.intents.any_on(record) && rules::ReadsAwaitDeletion.kept();
        let waits = match query {
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                may_be_deleted && self.frozen.has_any(conditions.iter().map(|it| it.key().var))
            }
            _ => {
                let locks = |it: &Ask| it.lock != Lock::None || matches!(it.want, Want::Lock(_));
                let asks = query.asks().iter().filter(|ask| may_be_deleted || locks(ask));
                self.frozen.has_any(asks.map(|ask| ask.key.var))
            }
        };
        if waits { Err(Wait::Blocked(record)) } else { Ok(()) }
    }

    /// Workers may read a copy before its host hears that the commit which lists it has been decided.
    pub(crate) fn note_undecided_freeze(&mut self, prepared: &Prepared) {
        if prepared.accesses.binary_search_by_key(&Freeze::key(self.host), |it| it.key).is_ok() {
            let born = prepared.proposal.id.born.min(self.clock.last());
            self.frozen.floor = self.frozen.floor.max(born);
        }
    }

    /// Follows a change of the record.
    pub(crate) fn on_freeze_written(&mut self, step: &mut Step) {
        let reprieves = std::mem::take(&mut self.frozen.reprieves);
        let stored = Frozen::stored(self.host, step.state(), step.now);
        let new =
            Frozen { reprieves, inherited_reprieve: self.frozen.inherited_reprieve, ..stored };
        let Freeze { mut frozen, forward, .. } = std::mem::replace(&mut self.frozen, new).record;
        frozen.retain(|&var| self.frozen.deletion_of(var).is_some() && !var.is_inborn());
        frozen
            .into_iter()
            .for_each(|part| delete_part(part, forward.clone(), self.frozen.version, step));
    }

    /// The commit that lists new parts writes the record and their lengths. They get a reprieve then. The mover
    /// has extended their delays already, but may have been held up since.
    pub(crate) fn follow_new_parts(&mut self, changed: &[Key], version: Timestamp, now: Time) {
        if self.frozen.version == version && changed.contains(&Freeze::key(self.host)) {
            let lengths = changed.iter().filter(|key| key.index == Shape::TURNOVER);
            lengths.for_each(|key| self.frozen.reprieve(key.var, now));
        }
    }

    /// Ends a freeze whose mover has fallen silent, or the reprieves after one. Returns the record's key if it did.
    pub fn thaw_if_lapsed(&mut self, step: &mut Step) -> Option<Key> {
        let (key, writes) =
            (Freeze::key(self.host), self.frozen.lapses.map_or(0, |_| self.frozen.record.writes));
        let lapses = self.frozen.lapses.as_mut().or(self.frozen.settles.as_mut())?;
        if step.now < *lapses {
            return None;
        }
        *lapses = step.now + timing::SWEEP_INTERVAL;
        if self.intents.any_on(key) {
            return None;
        }
        for table in self.frozen.record.frozen.clone() {
            self.frozen.reprieve(table, step.now);
        }
        let thawed =
            Freeze { frozen: Vec::new(), forward: None, writes, ..self.frozen.record.clone() }
                .to_value();
        let version = self.clock.next(Timestamp::NEVER, step.now);
        self.clock.raise(version, step);
        let cell = Cell { version, content: Content::Value(thawed) };
        self.change_alone(Mutation::Cell(key, cell), step);
        self.clock.note_unflushed(version, step);
        self.on_freeze_written(step);
        Some(key)
    }
}

fn delete_part(part: VarId, forward: Option<Value>, version: Timestamp, step: &mut Step) {
    let heap = step.state().heap();
    let (residence, born) = heap.birth(part);
    let referrers = Vec::from_iter(heap.references().referrers(part));
    if rules::ImagesKeepDeletedParts.kept() {
        step.speculative
            .chores()
            .displaced
            .iter_mut()
            .for_each(|it| it.push(Displaced::Part(part)));
    }
    step.speculative.mutation(Mutation::Free(vec![part]));
    let forward = forward.filter(|it| !it.refs().is_empty() && residence != Residence::Gone);
    if let Some(fill) = forward.map(Content::Value) {
        // To the collector, the forward is the same variable as the part.
        step.speculative.mutation(Mutation::Create(part, Shape::Array { len: 0, fill }, version));
        step.speculative.mutation(Mutation::Birth(part, born));
        for host in referrers {
            step.speculative.mutation(Mutation::Referrer(host, vec![part]));
        }
    }
}
