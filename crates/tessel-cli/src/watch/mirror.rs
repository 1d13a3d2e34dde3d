//! The values that a watch keeps up to date from the feed.

use serde_json::Value;
use tessel::feed::{Change, Op};
use tessel::{AnyHandle, Attempt, Dynamic, Id, Kind, Tessel, Tx, binding};

use super::members::{Members, is_collection};
use crate::json::from_json;
use crate::path::Step;
use crate::place::{self, Place, is_array, is_map, on_map};
use crate::variables::{Sight, Start, Target};

/// All that a path passes through, apart from its name.
pub struct Route {
    /// Each place on the way that holds a handle, with the variable that it has led to.
    hops: Vec<(Mirror, Id)>,
    pub end: Mirror,
}

impl Route {
    /// Returns `None` if the path has a kind whose summary the feed cannot give, such as a work queue.
    pub async fn of(target: &Target, tessel: &Tessel, tx: &Tx) -> Attempt<Option<Self>> {
        let Start { mut variable, steps, .. } = target.start(tessel, tx).await?;
        let (mut place, mut hops, mut first) = (Place::Variable(variable.clone()), Vec::new(), 0);
        for (nth, step) in steps.iter().enumerate() {
            let Some(next) = place.step(step, tessel, tx).await? else { break };
            if let Place::Variable(handle) = &next {
                // An array's elements and a work queue's dead letters are the same for ever.
                if !is_array(variable.kind()) && variable.kind() != Kind::WorkQueue {
                    let within = steps[first..=nth].iter().filter(|it| **it != Step::Follow);
                    let mirror =
                        Mirror::of(variable, within.cloned().collect(), tessel, tx).await?;
                    let Some(mirror) = mirror else { return Ok(None) };
                    hops.push((mirror, handle.id()));
                }
                (variable, first) = (handle.clone(), nth + 1);
            }
            place = next;
        }
        let end = Mirror::of(variable, steps[first..].to_vec(), tessel, tx).await?;
        Ok(end.map(|end| Self { hops, end }))
    }

    /// The variables that the feed must follow.
    pub fn variables(&self) -> Vec<AnyHandle> {
        let mirrors = self.hops.iter().map(|it| &it.0).chain([&self.end]);
        mirrors.map(|it| it.variable.clone()).collect()
    }

    pub fn apply(&mut self, change: &Change, tessel: &Tessel) -> tessel::Result<()> {
        let mirrors = self.hops.iter_mut().map(|it| &mut it.0).chain([&mut self.end]);
        let mut changed = mirrors.filter(|it| it.variable.id() == change.variable);
        changed.try_for_each(|it| it.apply(change.clone(), tessel))
    }

    /// What `get` would show, with null for what is missing. Returns `None` if the path now leads elsewhere.
    pub fn sight(&self) -> Option<Sight> {
        let holds = |(mirror, next): &(Mirror, Id)| {
            mirror.part().as_ref().and_then(binding::unheld).is_some_and(|it| it.id() == *next)
        };
        self.end.sight().filter(|_| self.hops.iter().all(holds))
    }
}

/// A stored value that the path passes or ends in, as the feed has it so far. It is a variable's, or an entry's.
pub struct Mirror {
    pub variable: AnyHandle,
    /// What identifies the entry's key.
    key: Option<tessel_wire::Value>,
    value: Option<Dynamic>,
    /// The rest of the path, within the value.
    steps: Vec<Step>,
    /// If the path ends in a whole collection, these take the place of the value, once the feed is open.
    pub members: Option<Members>,
    /// The stored layout that the members are sorted by, if they are an ordered map's.
    pub layout: Option<tessel_wire::Value>,
}

impl Mirror {
    async fn of(
        variable: AnyHandle,
        mut steps: Vec<Step>,
        tessel: &Tessel,
        tx: &Tx,
    ) -> Attempt<Option<Self>> {
        let (key, value) = match (variable.kind(), steps.first()) {
            (Kind::Var | Kind::MVar | Kind::Copied, _) if !variable.id().variable().is_inborn() => {
                (None, place::stored(tx, variable.id()).await?)
            }
            (Kind::Counter | Kind::Sem, _) => {
                let count = Place::Variable(variable.clone()).content(tx, None).await?;
                (None, count.as_i64().map(Dynamic::from))
            }
            (kind, Some(_)) if is_map(kind) => {
                let entry = match steps.remove(0) {
                    Step::Key(key) => {
                        let key = from_json(tessel, &key)?;
                        on_map!(variable, |map| map.get(tx, &key).await?).map(|it| (key, it))
                    }
                    Step::Hash(hash) => place::entry_at(tx, variable.id(), hash).await?,
                    Step::Follow => None,
                };
                let Some((key, value)) = entry else { return Ok(None) };
                (Some(identity_of(&key, tessel)?), Some(value))
            }
            (kind, None) if is_collection(kind) && !variable.id().variable().is_inborn() => {
                (None, None)
            }
            _ => return Ok(None),
        };
        let layout = match (variable.kind(), &key) {
            (Kind::OrderedMap, None) => Some(binding::read(tx, variable.id().key()).await?),
            _ => None,
        };
        Ok(Some(Self { variable, key, value, steps, members: None, layout }))
    }

    pub fn is_of_collection(&self) -> bool {
        self.key.is_none() && is_collection(self.variable.kind())
    }

    fn apply(&mut self, change: Change, tessel: &Tessel) -> tessel::Result<()> {
        if let Some(members) = &mut self.members {
            return members.apply(&change, tessel);
        }
        if self.key.is_some() && self.key != Some(identity_of(&change.key, tessel)?) {
            return Ok(());
        }
        match (change.field, &mut self.value) {
            (Some(name), Some(Dynamic::Map(fields))) => {
                let field = fields.iter_mut().find(|it| it.0.as_str() == Some(&name));
                field.into_iter().for_each(|it| it.1 = change.value.clone());
            }
            _ => self.value = (change.op == Op::Set).then_some(change.value),
        }
        Ok(())
    }

    /// What the steps lead to.
    fn part(&self) -> Option<Dynamic> {
        self.steps.iter().try_fold(self.value.clone()?, place::part)
    }

    fn sight(&self) -> Option<Sight> {
        let id = self.variable.id();
        if let Some(members) = &self.members {
            return Some(Sight { id, value: members.summary() });
        }
        if self.key.is_none() && self.steps.is_empty() {
            return Some(Sight { id, value: place::shown(id.kind(), self.value.as_ref()) });
        }
        match self.part() {
            Some(part) if binding::unheld(&part).is_some() => None,
            part => {
                Some(Sight { id, value: part.as_ref().map_or(Value::Null, crate::json::to_json) })
            }
        }
    }
}

fn identity_of(key: &Dynamic, tessel: &Tessel) -> tessel::Result<tessel_wire::Value> {
    Ok(binding::Placing::of(tessel.cluster(), key)?.identity)
}
