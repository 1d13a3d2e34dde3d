//! Checks that once the cluster is quiet, a host's replicas are equal and no transaction state is
//! left.

use tessel_state::State;
use tessel_wire::TxId;
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::status::NodeStatus;

use crate::history::End;
use crate::verdict::{Promise, Verdict};
use crate::world::World;

/// Whether fences and dead workers' outcomes, which are swept only now and then, count as left behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Fences {
    MayStay,
    MustGo,
}

/// How far one replica's count of its host's led time may lag behind another's.
const MAX_LED_LAG_MS: u64 = 500;

/// Whether two replicas are equal, but for the newest entries that only log the time. Collections may
/// log those so often that a follower always lacks one. The replicas' digests compare them exactly.
fn are_alike((one, other): (&State, &State)) -> bool {
    let caught_up = || {
        let mut other = other.clone();
        other.apply(Mutation::Led(0, one.led_ms()));
        other
    };
    match one.led_ms().abs_diff(other.led_ms()) {
        0 => one == other,
        lag => lag <= MAX_LED_LAG_MS && *one == caught_up(),
    }
}

/// See the [module](self). Every node must be up.
pub fn check(world: &World, fences: Fences) -> Verdict {
    let node = |id| world.node(id).expect("every node is up");
    if let Some(host) = world.diverged() {
        return Promise::Tidy.broken(format!("the replicas of host {host} had different digests"));
    }
    for id in world.nodes() {
        is_idle(&node(id).status())?;
    }
    for id in world.nodes() {
        let belongs = |host| world.map().hosts.get(&host).is_some_and(|nodes| nodes.contains(&id));
        let mut replicas = node(id).status().copies.into_iter();
        if let Some(stray) = replicas.find(|replica| !belongs(replica.host)) {
            return Promise::Tidy.broken(format!("node {id} still has host {}", stray.host));
        }
    }
    for (&host, replicas) in &world.map().hosts {
        let states: Vec<_> =
            replicas.iter().map(|&id| Some(node(id).state(host)?.state())).collect();
        let is_alike = |other: &Option<&State>| states[0].zip(*other).is_some_and(are_alike);
        let Some(state) = states[0].filter(|_| states.iter().all(is_alike)) else {
            return Promise::Tidy.broken(format!("the replicas of host {host} differ"));
        };
        if state.backlog().bytes() > 0 && !state.backlog().is_recording() {
            return Promise::Tidy.broken(format!("host {host} keeps changes for no consumer"));
        }
        if !state.votes().is_empty() {
            return Promise::Tidy.broken(format!("host {host} still has {:?}", state.votes()));
        }
        let may_stay = |(id, outcome): &(TxId, &Outcome)| match outcome {
            Outcome::Prepared(..) | Outcome::Arrived(_) => false,
            Outcome::Committed(_) | Outcome::Returned(_) | Outcome::Holding(_)
                if fences == Fences::MustGo && is_orphan(world, *id) =>
            {
                false
            }
            Outcome::Committed(_) | Outcome::Returned(_) | Outcome::Holding(_) => {
                may_be_asked_about(world, *id)
            }
            Outcome::Fenced => fences == Fences::MayStay,
        };
        if let Some((id, outcome)) = state.outcomes().find(|record| !may_stay(record)) {
            return Promise::Tidy.broken(format!("host {host} still has {id:?} as {outcome:?}"));
        }
    }
    Ok(())
}

/// Checks that no table of a gateway keeps a request that has ended. That is costly, so it looks only at the first few nodes.
pub fn keeps_no_ended_request(world: &World) -> Verdict {
    let stray = |id| Some((id, world.node(id)?.stray_caller()?));
    match world.nodes().into_iter().take(16).find_map(stray) {
        Some((id, caller)) => Promise::Tidy.broken(format!("node {id} still keeps {caller}")),
        None => Ok(()),
    }
}

fn is_idle(status: &NodeStatus) -> Verdict {
    let gateway = [status.gateway.parked, status.gateway.watches, status.gateway.rounds];
    let leaders = status.copies.iter().filter_map(|replica| replica.leader.as_ref());
    let held = leaders.flat_map(|leader| [leader.watches, leader.waiting]).chain(gateway);
    match held.sum() {
        0u64 => Ok(()),
        _ => Promise::Tidy.broken(format!("a node is not idle: {status:?}")),
    }
}

pub(super) fn is_orphan(world: &World, id: TxId) -> bool {
    world.history().committer(id).is_some_and(|worker| !world.workers().contains(&worker))
}

/// Whether the cluster must assume that some worker has yet to learn this commit's outcome.
fn may_be_asked_about(world: &World, id: TxId) -> bool {
    let history = world.history();
    let Some(commit) = history.commits.get(&id) else { return false };
    let call = &history.calls[commit.attempt.0];
    let unanswered = match call.end {
        Some((_, End::InDoubt(_))) => true,
        // A worker that lives on learns the outcome itself, and releases it.
        Some((_, End::Abandoned)) => is_orphan(world, id),
        _ => false,
    };
    !world.holds_release(id) && (unanswered || world.was_disconnected(call.worker))
}
