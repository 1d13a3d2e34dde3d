//! Telling an operator what keeps a variable, as far as one node knows.

use tessel_wire::reclaim::{Residence, Why};
use tessel_wire::{HostId, VarId};

use super::Site;
use crate::state::{State, Variable};

/// No list of who refers to what is kept, so it is searched for: through at most this many
/// variables and pages of each host, as commits wait meanwhile.
const SEARCH: usize = 50_000;
const SHOWN: usize = 20;

impl Site<'_> {
    /// Where a variable is, if its host is led here.
    pub fn residence(&mut self, var: VarId) -> Option<Residence> {
        Some(self.reign(var.host)?.1.speculative.state().heap().residence(var))
    }

    pub fn why(&mut self, var: VarId) -> Why {
        let mut why = Why { state: self.residence(var), ..self.gateway.why(var, self.now) };
        for (&host, copy) in self.copies.iter_mut() {
            let Some((_, step)) = copy.reign(self.now) else { continue };
            find_names(var, host, step.speculative.state(), &mut why);
            why.partial |= find_referrers(var, step.speculative.state(), &mut why).is_none();
        }
        why
    }
}

fn find_names(var: VarId, host: HostId, state: &State, why: &mut Why) {
    let Some(Variable::Table(table, _)) = state.variable(VarId::names(host)) else { return };
    let entries = table.values().filter(|entry| entry.refs().contains(&var));
    why.names.extend(entries.take(SHOWN.saturating_sub(why.names.len())).cloned());
}

/// Nothing if it gave up.
fn find_referrers(var: VarId, state: &State, why: &mut Why) -> Option<()> {
    let mut budget = SEARCH;
    for (other, _) in state.heap().clone().into_births().filter(|(it, _)| !it.is_inborn()) {
        let (mut scan, mut refers) = (state.heap().scan(other), false);
        while let Some(rest) = scan.filter(|_| !refers) {
            budget = budget.checked_sub(1).filter(|_| why.referrers.len() < SHOWN)?;
            scan = rest.advance(|refs| refers |= refs.contains(&var));
        }
        why.referrers.extend(refers.then(|| (other, state.exports().contains_key(&other))));
    }
    Some(())
}
