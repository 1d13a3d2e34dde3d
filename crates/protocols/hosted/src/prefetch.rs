//! Fetching what a batch of requests will use into the processor's cache, so that the misses overlap.

use smallvec::SmallVec;
use tessel_host::Leader;
use tessel_state::State;
use tessel_wire::host::{Request, ToHost};
use tessel_wire::{HostId, Key, Part, Write};

use crate::{HostedReplica, Replicas};

impl Replicas {
    /// Starts to prefetch the cells and outcomes that these requests will use.
    pub fn expect<'a>(&'a self, requests: impl Iterator<Item = &'a ToHost>) {
        expect(requests, |host| self.get(host));
    }
}

pub fn expect<'a>(
    requests: impl Iterator<Item = &'a ToHost>,
    replica_of: impl Fn(&HostId) -> Option<&'a HostedReplica>,
) {
    if tessel_base::is_off(2) { return; }
    let mut keys = SmallVec::<[_; 64]>::new();
    let mut last: Option<(&HostId, &Leader, &State)> = None;
    let mut decided = SmallVec::<[_; 32]>::new();
    for ToHost { host, request, .. } in requests {
        last = last.filter(|&(it, ..)| it == host).or_else(|| {
            let hosted = replica_of(host)?;
            Some((host, hosted.leader.as_ref()?, hosted.replica.speculative().state()))
        });
        let Some((_, leader, state)) = last else { continue };
        match (request, request.proposal()) {
            (_, Some(proposal)) => {
                state.prefetch_outcome(proposal.id);
                leader.prefetch_session(proposal.id.session);
                cells_of(&proposal.part).for_each(|key| keys.push((state, key)));
            }
            (Request::Query(_, query), _) => {
                let elements = query.asks().iter().filter(|ask| ask.key.index != 0);
                elements.for_each(|ask| keys.push((state, ask.key)));
            }
            (&Request::Decide(id, _), _) => {
                state.prefetch_outcome(id);
                decided.push((leader, state, id));
            }
            _ => {}
        }
    }
    for same_host in decided.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
        let (leader, state, _) = same_host[0];
        leader.prefetch_prepared(same_host.iter().map(|it| it.2), |part| {
            cells_of(part).for_each(|key| keys.push((state, key)))
        });
    }
    tessel_state::prefetch(keys.iter().copied());
}

/// The elements that a part writes, and the head of each queue that it takes from.
fn cells_of(part: &Part) -> impl Iterator<Item = Key> {
    let is_wanted = |it: &&Write| matches!(it, Write::TakeFirst(_)) || it.cell().index != 0;
    part.writes.iter().filter(is_wanted).map(Write::cell)
}
