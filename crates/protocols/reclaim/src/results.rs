//! The references in the results of deferred operations. A commit's record keeps those variables until its worker
//! releases it. They count as names, unless that worker is unheard: what only it can reach belongs on disk.

use std::collections::BTreeMap;

use tessel_state::State;
use tessel_wire::VarId;

use super::collector::Unheard;

/// How many references to each variable the results of these sessions have.
pub fn of_sessions(sessions: &Unheard, state: &State) -> BTreeMap<VarId, u64> {
    let mut counts = BTreeMap::new();
    for (id, outcome) in state.outcomes().take_while(|_| !sessions.is_empty()) {
        if sessions.contains_key(&id.session) {
            outcome.held().for_each(|var| *counts.entry(var).or_default() += 1);
        }
    }
    counts
}
