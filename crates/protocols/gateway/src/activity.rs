//! The report of what a gateway's workers are doing. It is worked out only when an operator asks,
//! from a bounded sample of state that the gateway keeps anyway.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use tessel_base::{ConnId, Time};
use tessel_wire::activity::{LINES, Parking, Running, Stage, Worker};
use tessel_wire::{HostId, Key, Priority};

use crate::holds::Holds;

/// The most parks that are looked at, and the most keys of each.
const PARKS: usize = 4096;
const KEYS_PER_PARK: usize = 16;

/// A call, as one part of the gateway knows it.
#[derive(Clone, Copy)]
pub struct CallSummary<'a> {
    pub priority: Priority,
    pub conn: Option<ConnId>,
    pub since: Time,
    pub attempt: u32,
    pub stage: Stage,
    pub hosts: &'a [HostId],
}

/// A parked transaction.
pub struct ParkSummary<Keys> {
    pub conn: ConnId,
    /// The priority of its rerun.
    pub priority: Priority,
    /// When it parked on this connection.
    pub since: Time,
    pub keys: Keys,
}

/// The longest-running of the calls that hold locks or are committing.
pub fn oldest<'a>(
    locking: impl Iterator<Item = CallSummary<'a>>,
    committing: impl Iterator<Item = CallSummary<'a>>,
    holds: &Holds,
    now: Time,
) -> Vec<Running> {
    let mut calls: FxHashMap<_, _> = locking.map(|call| (call.priority, call)).collect();
    for commit in committing {
        calls.entry(commit.priority).or_insert(commit).stage = Stage::Committing;
    }
    let running = |call: CallSummary| Running {
        worker: worker(call.priority, call.conn, holds),
        age_us: (now - call.since).as_micros() as u64,
        attempt: call.attempt,
        stage: call.stage,
        hosts: call.hosts.to_vec(),
    };
    first_lines(calls.into_values(), |call| (call.since, call.priority)).map(running).collect()
}

/// The keys with the most parks, estimated from a sample of the `total` parks.
pub fn most_parked(
    parks: impl Iterator<Item = ParkSummary<impl Iterator<Item = Key>>>,
    total: usize,
    holds: &Holds,
    now: Time,
) -> Vec<Parking> {
    let mut by_key = FxHashMap::<Key, (usize, (Time, Priority, ConnId))>::default();
    for ParkSummary { conn, priority, since, keys } in parks.take(PARKS) {
        let park = (since, priority, conn);
        for key in keys.take(KEYS_PER_PARK) {
            let (count, first) = by_key.entry(key).or_insert((0, park));
            (*count, *first) = (*count + 1, park.min(*first));
        }
    }
    first_lines(by_key, |&(key, (count, (since, ..)))| (Reverse(count), since, key))
        .map(|(key, (count, (since, priority, conn)))| Parking {
            key,
            count: (count * total / total.min(PARKS)) as u64,
            first: worker(priority, Some(conn), holds),
            longest_us: (now - since).as_micros() as u64,
        })
        .collect()
}

fn worker(priority: Priority, conn: Option<ConnId>, holds: &Holds) -> Worker {
    let holder = conn.and_then(|conn| holds.holder(conn));
    Worker { session: priority.session, process: holder.map(|holder| holder.process) }
}

fn first_lines<T, K: Ord>(
    all: impl IntoIterator<Item = T>,
    rank: impl FnMut(&T) -> K,
) -> impl Iterator<Item = T> {
    let mut all: Vec<_> = all.into_iter().collect();
    all.sort_unstable_by_key(rank);
    all.into_iter().take(LINES)
}
