//! Checks P5: a reachable variable is never deleted, and an unreachable one is deleted in time.
//!
//! The graph comes from the [`Serial`] replay, starting at the names and at the handles that
//! programs had. It does not depend on what gateways or collectors believed.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_wire::jobs::root_of;
use tessel_wire::{Timestamp, TxId, VarId};

use super::residue::is_orphan;
use super::serial::Serial;
use crate::history::{End, History};
use crate::verdict::{Promise, Verdict};
use crate::world::World;

/// What programs could reach at `time`, by the references that there were at `timestamp`.
pub fn reachable(
    history: &History,
    serial: &Serial,
    time: Time,
    timestamp: Timestamp,
) -> BTreeSet<VarId> {
    let handles = history.handles.iter().filter(|it| it.from <= time && time <= it.until);
    reached_from(
        handles.map(|handle| handle.var).chain(serial.roots()).collect(),
        serial,
        timestamp,
    )
}

/// What a program could still reach by resolving a commit of a worker that is alive.
pub fn resolvable(world: &World, serial: &Serial) -> BTreeSet<VarId> {
    let replicas = world
        .map()
        .hosts
        .iter()
        .flat_map(|(&host, ids)| ids.iter().map(move |&id| (host, id)))
        .collect::<Vec<_>>();
    let states = replicas.into_iter().filter_map(|(host, id)| world.node(id)?.state(host));
    let mut found = Vec::new();
    let states = states.map(|it| it.state());
    for (state, (id, outcome)) in
        states.flat_map(|it| it.outcomes().map(move |record| (it, record)))
    {
        if is_in_doubt(&world.history(), id) && !is_orphan(world, id) {
            found.extend(outcome.held());
            // The model has no work queues. A lease holds the root of one, which refers to its two parts.
            for var in outcome.held() {
                let parts = state.cell(var.head()).map_or(&[][..], |it| it.content.refs());
                found.extend(parts.iter().filter(|_| parts.iter().any(|&it| root_of(it) == var)));
            }
        }
    }
    reached_from(found, serial, Timestamp::LIMIT)
}

/// Whether a program has been given this commit's id.
fn is_in_doubt(history: &History, id: TxId) -> bool {
    let end = history.commits.get(&id).and_then(|it| history.calls[it.attempt.0].end.as_ref());
    end.is_some_and(|(_, end)| *end == End::InDoubt(id))
}

fn reached_from(mut found: Vec<VarId>, serial: &Serial, timestamp: Timestamp) -> BTreeSet<VarId> {
    let mut reached = BTreeSet::new();
    while let Some(var) = found.pop() {
        if reached.insert(var) {
            found.extend(serial.refs(var, timestamp));
        }
    }
    reached
}

/// Checks that no variable was deleted while it was reachable, or was reached after its deletion.
pub fn never_early(history: &History, serial: &Serial) -> Verdict {
    let mut sweeps = BTreeMap::<Time, Vec<VarId>>::new();
    history.freed.iter().for_each(|(&var, &time)| sweeps.entry(time).or_default().push(var));
    sweeps.insert(Time::NEVER, history.freed.keys().copied().collect());
    for (time, freed) in sweeps {
        // This may include later commits, which is harmless because garbage stays garbage.
        let sent = history.commits.values().filter(|commit| commit.sent <= time);
        let timestamp = sent.filter_map(|commit| commit.timestamp()).max().unwrap_or_default();
        let reached = reachable(history, serial, time, timestamp);
        if let Some(var) = freed.iter().find(|var| reached.contains(var)) {
            let at = history.freed[var];
            return Promise::Reclaimed
                .broken(format!("{var} was deleted at {at:?}, and is reachable at {time:?}"));
        }
    }
    match history
        .handles
        .iter()
        .find(|it| history.freed.get(&it.var).is_some_and(|&at| at <= it.until))
    {
        Some(handle) => Promise::Reclaimed.broken(format!("{handle:?} is of a deleted variable")),
        None => Ok(()),
    }
}

/// Every replica has just what is `reachable`, all of it live. Every node must be up.
pub fn nothing_else(world: &World, reachable: &BTreeSet<VarId>) -> Verdict {
    for (&host, replicas) in &world.map().hosts {
        for state in replicas.iter().filter_map(|&id| Some(world.node(id)?.state(host)?.state())) {
            let mut kept = state.heap().clone().into_vars();
            if let Some(var) = kept.find(|var| !reachable.contains(var) && !var.is_inborn()) {
                let references = state.heap().references();
                let (counts, is_suspect) =
                    (references.counts(var), references.suspects().contains(var));
                let records = state.outcomes().filter(|(_, it)| it.held().any(|it| it == var));
                let records = Vec::from_iter(records.map(|(id, _)| id));
                return Promise::Reclaimed.broken(format!(
                    "no one can reach {var}, but it is kept: {counts:?}, suspect: {is_suspect}, held by {records:?}"
                ));
            }
            if state.heap().dormant_count() > 0 {
                return Promise::Reclaimed
                    .broken(format!("no one is silent, but host {host} has dormant variables"));
            }
            if *state.dooms() != Default::default() {
                return Promise::Reclaimed
                    .broken(format!("host {host} has no garbage, but has {:?}", state.dooms()));
            }
            let is_alive = |pid| world.workers().contains(&(pid as usize));
            if let Some(holder) = state.holders().values().find(|it| !is_alive(it.process.pid)) {
                return Promise::Reclaimed
                    .broken(format!("{holder:?} is dead, but still enrolled"));
            }
        }
    }
    Ok(())
}
