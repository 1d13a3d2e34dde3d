//! Which variables of a dump are what is left of garbage.
//!
//! A collection deletes garbage in no order, so a dump can have any subset of it. A *remnant* is a variable
//! that no name leads to, and that refers to one which the dump lacks. It need not be whole.

use std::collections::{HashMap, HashSet};

use tessel_wire::VarId;

#[derive(Default)]
pub struct References {
    named: Vec<VarId>,
    /// What each variable leads to.
    targets: HashMap<VarId, Vec<VarId>>,
}

impl References {
    pub fn add_name(&mut self, var: VarId) {
        self.named.push(var);
    }

    pub fn add(&mut self, from: VarId, targets: &[VarId]) {
        if !targets.is_empty() {
            self.targets.entry(from).or_default().extend(targets);
        }
    }

    pub fn into_remnants(mut self, is_created: impl Fn(&VarId) -> bool) -> HashSet<VarId> {
        while let Some(var) = self.named.pop() {
            self.named.extend(self.targets.remove(&var).into_iter().flatten());
        }
        self.targets.retain(|_, targets| !targets.iter().all(&is_created));
        self.targets.into_keys().collect()
    }
}
