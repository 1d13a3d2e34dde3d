//! Keeping a program from bringing garbage back to life while it is being deleted.
//!
//! A handle from the feed, or from an id, may be of a variable that nothing keeps. Such a handle is adopted before
//! any call uses it. So a collection first **dooms** its garbage, and the host says which of that is **revived**:
//! adopted since the validation. The collection **reprieves** all that those variables lead to.
//!
//! - No transaction uses a doomed variable.
//! - Only a doomed variable is deleted.
//! - A doom is logged. It lasts until the variable is deleted or reprieved (`reclaim/src/sentences.rs`).

use tessel_state::State;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{CollectionId, Residence};
use tessel_wire::{RequestId, VarId};

use crate::participant::Participant;
use crate::reclaiming::barrier::{Barrier, vars_of};
use crate::request::Work;
use crate::{Step, rules};

/// What a leader knows of the collections that it has validated, each by the id of its snapshot.
#[derive(Clone, Debug, Default)]
pub struct Dooms {
    pub(crate) adoptions: Barrier,
}

impl Participant {
    /// Starts to record adoptions, for a collection that has just been validated.
    pub fn allow_dooms(&mut self, snapshot: RequestId) {
        self.dooms.adoptions.open(snapshot);
    }

    /// Ends a collection's right to doom variables.
    pub fn forbid_dooms(&mut self, snapshot: RequestId) {
        self.dooms.adoptions.close(snapshot);
    }

    /// Ends that right for all the collections that have been validated so far.
    pub(crate) fn forbid_all_dooms(&mut self) {
        self.dooms.adoptions = Barrier::default();
    }

    /// Dooms these variables, except for those that have been revived. It returns those, or `None` if
    /// it has not recorded the adoptions since the validation of this snapshot.
    pub fn doom(
        &mut self,
        collection: CollectionId,
        snapshot: RequestId,
        mut vars: Vec<VarId>,
        step: &mut Step,
    ) -> Option<Vec<VarId>> {
        if !self.dooms.adoptions.is_open(snapshot) {
            return None;
        }
        // For another host's variable, what is doomed is this host's list of its referrers.
        let heap = step.state().heap();
        vars.retain(|&var| var.host != self.host || heap.residence(var) != Residence::Gone);
        let is_revived = |var: &mut VarId| {
            self.dooms.adoptions.has(snapshot, *var) && rules::RevivedGarbageStays.kept()
        };
        let revived = vars.extract_if(.., is_revived).collect();
        step.speculative.mutation(Mutation::Doom(collection, vars, true));
        Some(revived)
    }

    /// Ends these dooms. The variables then count as revived, so no late request dooms them again.
    pub fn reprieve(&mut self, collection: CollectionId, vars: Vec<VarId>, step: &mut Step) {
        self.dooms.adoptions.record(vars.iter().copied());
        step.speculative.mutation(Mutation::Doom(collection, vars, false));
    }

    /// Ends every doom, because an override may have lost the reprieve of a variable that is in use.
    pub fn reprieve_all(&mut self, step: &mut Step) {
        for (collection, vars) in step.state().dooms().doomed().clone() {
            vars.into_chunks().for_each(|vars| self.reprieve(collection, vars, step));
        }
    }

    /// Whether `work` would use a doomed variable.
    pub(crate) fn meets_doom(work: &Work, state: &State) -> bool {
        !state.dooms().doomed().is_empty()
            && vars_of(work).any(|var| state.dooms().has(var))
            && rules::DoomedVariablesWait.kept()
    }
}

/// The mutations that end every doom of these variables.
pub(crate) fn end_dooms(vars: &[VarId], state: &State) -> Vec<Mutation> {
    let ends = state.dooms().doomed().iter().filter_map(|(&collection, doomed)| {
        let vars = Vec::from_iter(vars.iter().copied().filter(|&var| doomed.contains(var)));
        (!vars.is_empty()).then_some(Mutation::Doom(collection, vars, false))
    });
    ends.collect()
}
