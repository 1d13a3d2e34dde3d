//! The model takes a copied variable for one plain variable: the value of its own copy. This is the
//! register of the roots, stamps and other copies that stand behind such a variable.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tessel_base::Time;
use tessel_wire::{Key, Part, Value, VarId, Write};

/// For each copied variable, by the key that the model knows it by: its root, and what that has listed.
/// Then the times at which their copies were dropped.
#[derive(Clone, Debug, Default)]
pub struct CopiedVariables(BTreeMap<Key, (VarId, Vec<VarId>)>, Vec<(Key, Time)>);

impl CopiedVariables {
    pub fn add(&mut self, key: Key, root: VarId, content: &Value) {
        self.0.insert(key, (root, content.refs().into()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn root_of(&self, key: Key) -> Option<VarId> {
        Some(self.0.get(&key)?.0)
    }

    /// The stamps and copies that `var` refers to, if it is a root.
    pub fn listed_by(&self, var: VarId) -> impl Iterator<Item = VarId> {
        self.0.values().filter(move |it| it.0 == var).flat_map(|it| it.1.iter().copied())
    }

    /// The key that the model knows `key` by.
    pub fn modelled(&self, key: Key) -> Key {
        self.0.iter().find(|(_, it)| it.1.contains(&key.var)).map_or(key, |(key, _)| *key)
    }

    pub fn note_dropped(&mut self, var: VarId, now: Time) {
        self.1.push((self.modelled(var.head()), now));
    }

    /// Whether a copy of the variable that the model knows by `key` was dropped during `span`.
    pub fn was_dropped(&self, key: Key, span: RangeInclusive<Time>) -> bool {
        self.1.iter().any(|(of, at)| *of == key && span.contains(at))
    }

    /// Notes the copy that this part adds to a root. Returns whether there is one.
    pub fn note_extension(&mut self, part: &Part) -> bool {
        part.writes.iter().any(|write| {
            let Write::Set(key, content) = write else { return false };
            let root = self.0.values_mut().find(|it| it.0 == key.var);
            root.map(|(_, listed)| listed.extend(content.refs())).is_some()
        })
    }
}
