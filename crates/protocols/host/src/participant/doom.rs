//! Keeping a program from bringing garbage back to life just before it is deleted.
//!
//! A handle from the feed, or from an id, may be of a variable that nothing keeps. Such a handle is adopted before
//! any call uses it. So a collection first **dooms** its garbage, and the host says which of that is **revived**:
//! adopted since the validation. The collection keeps that, and all that it refers to.
//!
//! - No transaction uses a doomed variable.
//! - Only a doomed variable is deleted. A doom ends with its leader, or when its collection does.

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::{Format, RequestId, VarId};

use super::Participant;
use super::reclaim::{Barrier, vars_of};
use crate::request::Work;
use crate::rules;

/// What a leader knows of the collections that it has validated, each by the id of its snapshot.
#[derive(Clone, Debug, Default)]
pub struct Dooms {
    pub(super) adoptions: Barrier,
    /// None of these sets is empty.
    doomed: FxHashMap<RequestId, FxHashSet<VarId>>,
}

impl Participant {
    /// Starts to record adoptions, for a collection that has just been validated.
    pub fn allow_dooms(&mut self, snapshot: RequestId) {
        self.dooms.adoptions.open(snapshot);
    }

    /// Dooms these variables, except for those that have been revived. It returns those.
    pub fn doom(&mut self, snapshot: RequestId, mut vars: Vec<VarId>) -> Vec<VarId> {
        let Dooms { adoptions, doomed } = &mut self.dooms;
        let is_revived =
            |var: &mut VarId| adoptions.has(snapshot, *var) && rules::RevivedGarbageStays.kept();
        let revived = vars.extract_if(.., is_revived).collect();
        if !vars.is_empty() {
            doomed.entry(snapshot).or_default().extend(vars);
        }
        revived
    }

    /// Ends a collection's dooms, and its right to more.
    pub fn reprieve(&mut self, snapshot: RequestId) {
        self.dooms.adoptions.close(snapshot);
        self.dooms.doomed.remove(&snapshot);
    }

    /// Ends the doom of a variable that a collection wants deleted. Returns whether it may be.
    pub fn end_doom(&mut self, var: VarId) -> bool {
        let mut was_doomed = false;
        self.dooms.doomed.retain(|_, vars| {
            was_doomed |= vars.remove(&var);
            !vars.is_empty()
        });
        was_doomed || self.timer_clocks.format() < Format::V0_4
    }

    /// Whether `work` would use a doomed variable.
    pub(crate) fn meets_doom(&self, work: &Work) -> bool {
        let doomed = &self.dooms.doomed;
        !doomed.is_empty()
            && vars_of(work).any(|var| doomed.values().any(|vars| vars.contains(&var)))
            && rules::DoomedVariablesWait.kept()
    }
}
