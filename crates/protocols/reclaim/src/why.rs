//! Telling an operator what keeps a variable, as far as one node knows.

use tessel_state::State;
use tessel_wire::reclaim::{Residence, Why};
use tessel_wire::{HostId, VarId};

use super::Site;

/// A host counts its references to a variable, but must search to find where they are. It searches
/// at most this many variables and pages of each host, because commits wait meanwhile.
const SEARCH: usize = 50_000;
const SHOWN: usize = 20;

impl Site<'_> {
    /// Where a variable is, if its host is led here and can tell. The host cannot tell while the
    /// commit that creates the variable is undecided, since that may have committed already.
    pub fn residence(&mut self, var: VarId) -> Option<Residence> {
        let (leader, step) = self.leader(var.host)?;
        let residence = step.speculative.state().heap().residence(var);
        let writer = leader.participant().view(&step).intents.oldest_writer(var.head());
        (residence != Residence::Gone || writer.is_none()).then_some(residence)
    }

    pub fn why(&mut self, var: VarId) -> Why {
        let mut why = Why { state: self.residence(var), ..self.gateway.why(var, self.now) };
        for (&host, hosted) in self.replicas.iter_mut() {
            let Some((_, step)) = hosted.as_leader(self.now) else { continue };
            find_names(var, host, step.speculative.state(), &mut why);
            why.partial |= find_referrers(var, step.speculative.state(), &mut why).is_none();
        }
        why
    }
}

fn find_names(var: VarId, host: HostId, state: &State, why: &mut Why) {
    let Some(table) = state.table(VarId::names(host)) else { return };
    let entries = table.values().filter(|entry| entry.refs().contains(&var));
    why.names.extend(entries.take(SHOWN.saturating_sub(why.names.len())).cloned());
}

/// Returns `None` if the search gave up.
fn find_referrers(var: VarId, state: &State, why: &mut Why) -> Option<()> {
    let (heap, mut budget) = (state.heap(), SEARCH);
    let counts = heap.references().counts(var);
    // The counts may be too low during a recount, so they cannot tell when to stop.
    let mut unfound =
        if heap.is_recounting() { u64::MAX } else { counts.in_memory + counts.spilled };
    let mut others = heap.clone().into_vars().filter(|other| !other.is_inborn());
    while let Some(other) = others.next().filter(|_| unfound > 0) {
        let (mut next, before) = (Some(0), unfound);
        while let Some(first) = next {
            budget = budget.checked_sub(1).filter(|_| why.referrers.len() < SHOWN)?;
            let found =
                |refs: &[VarId]| unfound -= refs.iter().filter(|&&it| it == var).count() as u64;
            next = heap.scan(other, first, found);
        }
        why.referrers
            .extend((unfound < before).then(|| (other, state.exports().contains_key(&other))));
    }
    Some(())
}

#[test]
fn a_referrer_is_found_while_its_references_are_being_recounted() {
    use tessel_wire::log::Mutation;
    use tessel_wire::{Shape, Timestamp, Value};

    let [bag, target] = [1, 2].map(|serial| VarId { host: HostId(1), maker: 1, serial });
    let mut state = tessel_state::SpeculativeState::new(State::founding(HostId(1)));
    state.mutation(Mutation::Create(bag, Shape::Bag, Timestamp(1)));
    for index in 1..=40_000 {
        state.mutation(Mutation::Item(bag.at(index), Some(Value::new(&[1], vec![target]))));
    }
    state.mutation(Mutation::Sleep(vec![bag]));
    while state.state().heap().is_recounting() {
        let mut why = Why::default();
        assert_eq!(find_referrers(target, state.state(), &mut why), Some(()));
        assert_eq!(why.referrers, [(bag, false)]);
        state.recount();
    }
}
