//! The variables that are in memory, by id.
//!
//! Lone variables are many, so they are in a tree, which is compact and keeps those that were made
//! together side by side. Arrays, bags, queues and tables are few and busy, so they are hashed.

use imbl::shared_ptr::DefaultSharedPtr;
use imbl::{GenericHashMap, OrdMap};
use rustc_hash::FxBuildHasher;
use tessel_wire::VarId;
use tessel_wire::reclaim::TraceId;

use super::Variable;

#[derive(Clone, Debug, PartialEq)]
pub struct Live {
    pub variable: Variable,
    pub born: TraceId,
}

/// An id is in one of the two, never both.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Living {
    collections: GenericHashMap<VarId, Live, FxBuildHasher, DefaultSharedPtr>,
    lone: OrdMap<VarId, Live>,
}

impl Living {
    pub fn len(&self) -> usize {
        self.collections.len() + self.lone.len()
    }

    pub fn get(&self, var: &VarId) -> Option<&Live> {
        self.collections.get(var).or_else(|| self.lone.get(var))
    }

    pub fn get_mut(&mut self, var: &VarId) -> Option<&mut Live> {
        self.collections.get_mut(var).or_else(|| self.lone.get_mut(var))
    }

    pub fn insert(&mut self, var: VarId, live: Live) -> Option<Live> {
        match live.variable {
            Variable::One(_) | Variable::Timer(_) => {
                self.lone.insert(var, live).or(self.collections.remove(&var))
            }
            _ => self.collections.insert(var, live).or(self.lone.remove(&var)),
        }
    }

    pub fn remove(&mut self, var: &VarId) -> Option<Live> {
        self.collections.remove(var).or_else(|| self.lone.remove(var))
    }

    pub fn collections(&self) -> impl Iterator<Item = (VarId, &Variable)> {
        self.collections.iter().map(|(&var, live)| (var, &live.variable))
    }

    pub fn into_entries(self) -> impl Iterator<Item = (VarId, Live)> + Send {
        self.collections.into_iter().chain(self.lone)
    }
}
