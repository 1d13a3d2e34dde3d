//! How a part uses each of its keys. Validation, intents and escrow all work from this.
//!
//! A prepared part's key accesses are the same whenever they are worked out, since a variable's kind
//! and capacity never change. So the log holds only the part, and a new leader restores the same intents.

pub use tessel_shapes::KeyAccess;
use tessel_shapes::is_storable;
use tessel_state::{State, Variable};
use tessel_wire::jobs::JobKey;
use tessel_wire::reclaim::Residence;
use tessel_wire::*;

use super::evaluate::is_plain;
use crate::rules;

/// A view of the state that includes the variables which a part creates.
pub struct Preview<'a> {
    state: &'a State,
    created: Vec<(VarId, Variable)>,
    /// The variable that was last found in the state. Validation asks for each several times.
    last: std::cell::Cell<Option<(VarId, &'a Variable)>>,
}

impl<'a> Preview<'a> {
    pub fn new(state: &'a State, part: &Part) -> Self {
        let create =
            |(var, shape): &(VarId, Shape)| (*var, Variable::new(shape.clone(), Timestamp::NEVER));
        let mut created: Vec<_> = part.creates.iter().map(create).collect();
        created.sort_by_key(|(var, _)| *var);
        Self { state, created, last: None.into() }
    }

    pub(crate) fn variable(&self, var: VarId) -> Option<&Variable> {
        match self.created.binary_search_by_key(&var, |(var, _)| *var) {
            Ok(at) => Some(&self.created[at].1),
            Err(_) => {
                let last = self.last.get().filter(|&(it, _)| it == var);
                self.last.set(last.or_else(|| Some((var, self.state.variable(var)?))));
                Some(self.last.get()?.1)
            }
        }
    }

    fn content(&self, key: Key) -> Result<&Content, Refusal> {
        let cell = self.variable(key.var).and_then(|variable| variable.cell(key.index));
        cell.map(|cell| &cell.content).ok_or(Refusal::Missing(key))
    }

    pub fn count(&self, key: Key) -> Result<i64, Refusal> {
        match self.content(key)? {
            Content::Count(count) => Ok(*count),
            Content::Value(_) => Err(Refusal::WrongKind(key)),
        }
    }

    /// The variables that the part arms timers to deliver to, and that are neither live nor dormant.
    pub fn absent_targets<'p>(
        &'p self,
        part: &'p Part,
    ) -> impl Iterator<Item = VarId> + use<'p, 'a> {
        let created = self.created.iter().filter_map(|(_, variable)| variable.timer());
        let written = part.writes.iter().filter_map(|write| match write {
            Write::Set(key, cell) if !cell.refs().is_empty() => {
                self.variable(key.var)?.timer().map(|_| cell)
            }
            _ => None,
        });
        created.chain(written).filter_map(|cell| Some(Delivery::of(cell)?.target)).filter(|&var| {
            self.variable(var).is_none() && self.state.heap().residence(var) == Residence::Gone
        })
    }

    /// One access for each key, in key order. A count must stay from zero to its capacity.
    pub fn accesses(&self, part: &Part) -> Result<Vec<KeyAccess>, Refusal> {
        let mut accesses = Vec::with_capacity(part.conditions.len() + part.writes.len() + 1);
        accesses
            .extend(part.creates.iter().map(|(var, _)| KeyAccess::new(var.head(), Access::WRITE)));
        accesses.extend(part.conditions.iter().map(|&condition| match condition {
            ReadCondition::Version(key, _) | ReadCondition::LeftBy(key, _) => {
                KeyAccess::new(key, Access::READ)
            }
            ReadCondition::Within(key, bounds) => {
                KeyAccess { bounds, ..KeyAccess::new(key, Access::BOUND) }
            }
        }));
        let heads = part.conditions.iter().filter_map(|&condition| head_if_missing(condition));
        accesses.extend(heads.map(|head| KeyAccess::new(head, Access::READ)));
        let created_timers = self.created.iter().filter_map(|(_, variable)| variable.timer());
        accesses.extend(created_timers.filter_map(tally_of_target));
        let mut has_jobs = false;
        for write in &part.writes {
            if write.job().is_some() {
                has_jobs = true;
                continue;
            }
            if let Write::Expect(key, _) = *write {
                accesses.push(KeyAccess::new(key, Access::READ));
                continue;
            }
            let variable = self.variable(write.cell().var).ok_or(Refusal::Missing(write.cell()))?;
            if let Write::Hold(..) = write {
                continue;
            }
            match write.stored_result().and_then(|_| write.storing(Value::default())) {
                Some(_) if !is_plain(variable) => return Err(Refusal::WrongKind(write.cell())),
                Some(stored) => variable.add_accesses(&stored, &mut accesses)?,
                None => variable.add_accesses(write, &mut accesses)?,
            }
            if let Some(old) = variable.timer() {
                accesses.extend([old].into_iter().chain(write.value()).filter_map(tally_of_target));
            }
        }
        if has_jobs {
            self.add_job_accesses(part, &mut accesses)?;
        }
        accesses.sort_by_key(|entry| entry.key);
        let mut overflowed = None;
        accesses.dedup_by(|next, entry| {
            let same = next.key == entry.key;
            if same {
                entry.access |= next.access;
                entry.bounds = entry.bounds.and(next.bounds);
                match entry.delta.checked_add(next.delta) {
                    Some(delta) => entry.delta = delta,
                    None => overflowed = Some(Refusal::Overflow(entry.key)),
                }
            }
            same
        });
        for entry in accesses.iter_mut().filter(|entry| entry.delta != 0) {
            let Key { var, index } = entry.key;
            let capacity = self.variable(var).map_or(i64::MAX, |it| it.capacity(index));
            let max = capacity.saturating_sub(entry.delta);
            let min = entry.delta.checked_neg().ok_or(Refusal::Overflow(entry.key))?;
            entry.bounds = entry.bounds.and(Bounds { min, max });
        }
        overflowed.map_or(Ok(accesses), Err)
    }
}

/// A work queue counts the jobs that timers hold for it, so arming or disarming a timer may change a tally.
fn tally_of_target(timer: &Value) -> Option<KeyAccess> {
    Some(KeyAccess::new(timer.refs().first()?.at(jobs::TALLY), Access::CHANGE))
}

/// If the condition is that a key is missing, the head of its variable. The condition rests on that
/// head, since it is the only key that the variable's creation writes.
pub fn head_if_missing(condition: ReadCondition) -> Option<Key> {
    let ReadCondition::Version(key, Timestamp::NEVER) = condition else { return None };
    rules::MissingReadsTheHead.kept().then_some(key.var.head())
}

/// Whether the part is one that a correct worker could send, whatever the state.
pub fn is_well_formed(host: HostId, part: &Part) -> bool {
    let creatable =
        |(var, shape): &(VarId, Shape)| var.host == host && Variable::is_creatable(*var, shape);
    let is_item = |key: &Key| key.index != 0 && JobKey::of(key.index) == JobKey::Item;
    let writable = |write: &Write| match write {
        Write::Set(_, value) | Write::Put(_, value) => is_storable(value),
        Write::Take(key) => is_item(key),
        Write::Job(key, value) if write.taken().is_some() => is_item(key) && value.weight() == 0,
        Write::Job(_, value) => {
            value.bytes().len() <= limits::VALUE_BYTES + jobs::HEADER_BYTES
                && value.refs().len() <= limits::VALUE_REFS
        }
        Write::Add(..) | Write::SetResult(..) | Write::PutResult(..) | Write::Expect(..) => true,
        Write::Hold(_, refs) => refs.bytes().is_empty(),
        Write::TakeFirst(_) | Write::Update(_) => false,
    };
    part.creates.iter().all(creatable)
        && part.writes.iter().all(writable)
        && are_distinct(part.creates.iter().map(|(var, _)| var.head()))
        && are_distinct(taken(part))
}

/// Whether the versions that the part read are current, the records that it expects are there, the
/// variables that it creates are new, and the items that it takes are still there.
pub fn versions_match(state: &State, part: &Part) -> bool {
    let matches = |condition: &ReadCondition| match *condition {
        ReadCondition::Version(key, version) => state.version(key) == version,
        ReadCondition::Within(..) => true,
        // The part read a speculative value of a batch that was sent without it.
        ReadCondition::LeftBy(..) => !rules::SpeculativeValueIsChecked.kept(),
    };
    let is_expected = |write: &Write| {
        let Write::Expect(key, expected) = write else { return true };
        let content = state.cell(*key).map(|cell| &cell.content);
        matches!(content, Some(Content::Value(stored)) if expected.is_true_of(stored))
    };
    let is_tally = |key: Key| key.index == jobs::TALLY && state.cell(key).is_some();
    part.conditions.iter().all(matches)
        && part.writes.iter().all(is_expected)
        && part.creates.iter().all(|(var, _)| state.variable(*var).is_none())
        && taken(part).all(|key| state.version(key) != Timestamp::NEVER && !is_tally(key))
}

/// Whether the versions that the part read are still current. Tables are left out, because purging
/// may change the version of an empty element without changing its value. So is the override mark, which
/// waits for no intent.
pub fn reads_are_current(state: &State, part: &Part) -> bool {
    part.conditions.iter().all(|condition| match *condition {
        ReadCondition::Version(key, version) => {
            state.version(key) == version
                || state.table(key.var).is_some()
                || key == Key::override_mark(key.host())
        }
        ReadCondition::Within(..) | ReadCondition::LeftBy(..) => true,
    })
}

/// Whether the queue items that the part takes are at the front. They were when they were reserved,
/// but a pop that never became durable puts an item back.
pub fn keeps_queue_order(state: &State, accesses: &[KeyAccess]) -> bool {
    let may_be_item = |entry: &KeyAccess| {
        entry.key.index != 0 && entry.delta == 0 && !entry.access.contains(Access::APPEND)
    };
    accesses.iter().enumerate().filter(|(_, entry)| may_be_item(entry)).all(|(at, entry)| {
        let Key { var, index } = entry.key;
        let ahead = state.variable(var).and_then(|variable| variable.item_ahead(index));
        ahead.is_none_or(|ahead| at > 0 && accesses[at - 1].key == var.at(ahead))
    })
}

fn taken(part: &Part) -> impl Iterator<Item = Key> + Clone {
    part.writes.iter().filter_map(Write::taken)
}

pub(crate) fn are_distinct(keys: impl Iterator<Item = Key> + Clone) -> bool {
    if keys.clone().nth(1).is_none() {
        return true;
    }
    let mut keys: Vec<_> = keys.collect();
    keys.sort();
    keys.array_windows().all(|[a, b]| a != b)
}
