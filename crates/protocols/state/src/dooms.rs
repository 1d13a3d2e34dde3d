//! What a host has logged of the deletions that collections have begun.

use imbl::OrdMap;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::CollectionId;
use tessel_wire::{HostId, Timestamp, VarId};

use super::VarSet;

/// See [`Mutation::Doom`] and [`Mutation::Sentence`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dooms {
    /// None of these sets is empty.
    doomed: OrdMap<CollectionId, VarSet>,
    sentences: OrdMap<(CollectionId, HostId), Timestamp>,
}

impl Dooms {
    /// The variables that each collection has doomed here.
    pub fn doomed(&self) -> &OrdMap<CollectionId, VarSet> {
        &self.doomed
    }

    /// Whether any collection has doomed `var`.
    pub fn has(&self, var: VarId) -> bool {
        self.doomed.values().any(|vars| vars.contains(var))
    }

    /// The sentences of this host's own collections, for each host that may have yet to carry one out.
    pub fn sentences(&self) -> &OrdMap<(CollectionId, HostId), Timestamp> {
        &self.sentences
    }

    /// Returns those of `vars` for which this was a change.
    pub(super) fn set_doomed(
        &mut self,
        id: CollectionId,
        mut vars: Vec<VarId>,
        is_doomed: bool,
    ) -> Vec<VarId> {
        let doomed = self.doomed.entry(id).or_default();
        vars.retain(|&var| doomed.contains(var) != is_doomed);
        match is_doomed {
            true => doomed.extend(vars.iter().copied()),
            false => vars.iter().for_each(|&var| doomed.remove(var)),
        }
        if doomed.is_empty() {
            self.doomed.remove(&id);
        }
        vars
    }

    /// Returns the old sentence.
    pub(super) fn set_sentence(
        &mut self,
        id: (CollectionId, HostId),
        new: Option<Timestamp>,
    ) -> Option<Timestamp> {
        match new {
            Some(new) => self.sentences.insert(id, new),
            None => self.sentences.remove(&id),
        }
    }

    pub(super) fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let doomed = self.doomed.into_iter().flat_map(|(id, vars)| {
            vars.into_chunks().map(move |vars| Mutation::Doom(id, vars, true))
        });
        let sentence = |((id, host), clock)| Mutation::Sentence(id, host, Some(clock));
        doomed.chain(self.sentences.into_iter().map(sentence))
    }
}
