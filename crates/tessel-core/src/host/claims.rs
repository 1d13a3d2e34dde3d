//! What a part needs of each key: the common ground of validating, marking and escrow.
//!
//! A prepared share's claims are the same whenever they are worked out, since a variable's kind and
//! capacity never change. So the log holds only the part, and a new leader marks the same keys.

use tessel_wire::*;

use crate::rules::Rule;
use crate::state::{State, Variable};

/// One transaction's whole use of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub key: Key,
    pub access: Access,
    /// For a count: where it must be beforehand, and what is added to it.
    pub bounds: Bounds,
    pub delta: i64,
}

impl Claim {
    fn new(key: Key, access: Access) -> Self {
        Self { key, access, bounds: Bounds::ANY, delta: 0 }
    }
}

/// A state, with the variables that a part creates.
pub struct Preview<'a> {
    state: &'a State,
    created: Vec<(VarId, Variable)>,
}

impl<'a> Preview<'a> {
    pub fn new(state: &'a State, part: &Part) -> Self {
        let create =
            |(var, shape): &(VarId, Shape)| (*var, Variable::new(shape.clone(), Timestamp::NEVER));
        let mut created: Vec<_> = part.creates.iter().map(create).collect();
        created.sort_by_key(|(var, _)| *var);
        Self { state, created }
    }

    fn variable(&self, var: VarId) -> Option<&Variable> {
        match self.created.binary_search_by_key(&var, |(var, _)| *var) {
            Ok(at) => Some(&self.created[at].1),
            Err(_) => self.state.variable(var),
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

    /// The shape of a bag or queue.
    fn collection(&self, var: VarId) -> Result<&Shape, Refusal> {
        let variable = self.variable(var).ok_or(Refusal::Missing(var.head()))?;
        variable.items().map(|items| &items.shape).ok_or(Refusal::WrongKind(var.head()))
    }

    /// The most that a count may reach.
    fn capacity(&self, key: Key) -> i64 {
        match (key.index == 0).then(|| self.collection(key.var)) {
            Some(Ok(Shape::Queue { capacity: Some(capacity) })) => *capacity,
            _ => i64::MAX,
        }
    }

    /// One claim for each key, in the order of the keys. A count must stay from zero to its capacity.
    pub fn claims(&self, part: &Part) -> Result<Vec<Claim>, Refusal> {
        let mut claims = Vec::with_capacity(part.conditions.len() + part.writes.len() + 1);
        claims.extend(part.creates.iter().map(|(var, _)| Claim::new(var.head(), Access::WRITE)));
        claims.extend(part.conditions.iter().map(|&condition| match condition {
            ReadCondition::Version(key, _) | ReadCondition::LeftBy(key, _) => {
                Claim::new(key, Access::READ)
            }
            ReadCondition::Within(key, bounds) => {
                Claim { bounds, ..Claim::new(key, Access::CHANGE) }
            }
        }));
        for write in &part.writes {
            self.claim_write(write, &mut claims)?;
        }
        claims.sort_by_key(|claim| claim.key);
        let mut overflowed = None;
        claims.dedup_by(|next, claim| {
            let same = next.key == claim.key;
            if same {
                claim.access |= next.access;
                claim.bounds = claim.bounds.and(next.bounds);
                match claim.delta.checked_add(next.delta) {
                    Some(delta) => claim.delta = delta,
                    None => overflowed = Some(Refusal::Overflow(claim.key)),
                }
            }
            same
        });
        for claim in claims.iter_mut().filter(|claim| claim.delta != 0) {
            let max = self.capacity(claim.key).saturating_sub(claim.delta);
            claim.bounds = claim.bounds.and(Bounds { min: claim.delta.saturating_neg(), max });
        }
        overflowed.map_or(Ok(claims), Err)
    }

    fn claim_write(&self, write: &Write, claims: &mut Vec<Claim>) -> Result<(), Refusal> {
        let change = |key, access, delta| Claim { delta, ..Claim::new(key, access) };
        let at_end = |var, end| match self.collection(var)? {
            Shape::Bag => Ok(Access::CHANGE),
            _ => Ok(end),
        };
        match *write {
            Write::Set(key, _) => match self.content(key)? {
                Content::Value(_) => claims.push(Claim::new(key, Access::WRITE)),
                Content::Count(_) => return Err(Refusal::WrongKind(key)),
            },
            Write::Add(key, delta) => {
                let variable = self.variable(key.var).ok_or(Refusal::Missing(key))?;
                match (variable.items(), variable.cell(key.index).map(|cell| &cell.content)) {
                    (None, Some(Content::Count(_))) => {
                        claims.push(change(key, Access::CHANGE, delta))
                    }
                    (None, None) => return Err(Refusal::Missing(key)),
                    _ => return Err(Refusal::WrongKind(key)),
                }
            }
            Write::Put(var, _) => claims.push(change(var.head(), at_end(var, Access::PUSH)?, 1)),
            Write::Take(key) => {
                claims.push(change(key.var.head(), at_end(key.var, Access::POP)?, -1));
                claims.push(Claim::new(key, Access::WRITE));
            }
        }
        Ok(())
    }
}

/// Whether the part keeps the rules that a correct worker keeps, whatever the state.
pub fn is_well_formed(host: HostId, part: &Part) -> bool {
    let fits = |value: &Value| value.bytes().len() <= limits::VALUE_BYTES;
    let holdable = |content: &Content| match content {
        Content::Value(value) => fits(value),
        Content::Count(count) => *count >= 0,
    };
    let creatable = |(var, shape): &(VarId, Shape)| {
        var.host == host
            && match shape {
                Shape::One(content) => holdable(content),
                Shape::Array { len, fill } => *len <= limits::ARRAY_LEN && holdable(fill),
                Shape::Bag | Shape::Table => true,
                Shape::Queue { capacity } => capacity.is_none_or(|capacity| capacity >= 0),
            }
    };
    let writable = |write: &Write| match write {
        Write::Set(_, value) | Write::Put(_, value) => fits(value),
        Write::Take(key) => key.index != 0,
        Write::Add(..) => true,
    };
    part.creates.iter().all(creatable)
        && part.writes.iter().all(writable)
        && are_distinct(part.creates.iter().map(|(var, _)| var.head()))
        && are_distinct(taken(part))
}

/// Whether the versions that the part relies on stand, and the items that it takes are its to take.
pub fn versions_stand(state: &State, part: &Part) -> bool {
    let stands = |condition: &ReadCondition| match *condition {
        ReadCondition::Version(key, version) => state.version(key) == version,
        ReadCondition::Within(..) => true,
        // Its batch has left without it.
        ReadCondition::LeftBy(..) => !Rule::DraftIsChecked.kept(),
    };
    part.conditions.iter().all(stands)
        && part.creates.iter().all(|(var, _)| state.variable(*var).is_none())
        && taken(part).all(|key| state.version(key) != Timestamp::NEVER)
}

/// Whether the items of queues that are claimed are at their fronts. They were when they were lent,
/// but a pop that was never durable puts an item back.
pub fn keeps_order(state: &State, claims: &[Claim]) -> bool {
    let may_be_item = |claim: &Claim| claim.key.index != 0 && claim.delta == 0;
    claims.iter().enumerate().filter(|(_, claim)| may_be_item(claim)).all(|(at, claim)| {
        let Key { var, index } = claim.key;
        let queue = state.variable(var).and_then(Variable::items).filter(|items| items.is_queue());
        let ahead = queue.and_then(|queue| queue.items.get_prev(&(index - 1)));
        ahead.is_none_or(|(&ahead, _)| at > 0 && claims[at - 1].key == var.at(ahead))
    })
}

fn taken(part: &Part) -> impl Iterator<Item = Key> + Clone {
    part.writes
        .iter()
        .filter_map(|write| if let Write::Take(key) = write { Some(*key) } else { None })
}

fn are_distinct(keys: impl Iterator<Item = Key> + Clone) -> bool {
    if keys.clone().nth(1).is_none() {
        return true;
    }
    let mut keys: Vec<_> = keys.collect();
    keys.sort();
    keys.array_windows().all(|[a, b]| a != b)
}
