//! What a gateway's workers are doing. It is worked out when an operator asks, from a bounded
//! part of what the gateway keeps anyway.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use tessel_wire::activity::{Activity, LINES, Parking, Running, Stage, Worker};
use tessel_wire::{HostId, Key, Priority};

use super::Gateway;
use crate::Time;
use crate::io::ConnId;

/// The most parks that are looked at, and the most keys of each.
const PARKS: usize = 4096;
const KEYS_PER_PARK: usize = 16;

/// A call, as one part of the gateway knows it.
#[derive(Clone, Copy)]
pub struct Glimpse<'a> {
    pub priority: Priority,
    pub conn: Option<ConnId>,
    pub since: Time,
    pub attempt: u32,
    pub stage: Stage,
    pub hosts: &'a [HostId],
}

impl Gateway {
    /// All of a report but the hot keys, which hosts know.
    pub fn activity(&self, now: Time) -> Activity {
        let (oldest, parked) = (self.oldest(now), self.crowded(now));
        Activity { latency: self.latency.clone(), hot: Vec::new(), oldest, parked }
    }

    fn oldest(&self, now: Time) -> Vec<Running> {
        let mut calls: FxHashMap<_, _> =
            self.locks.glimpses().map(|it| (it.priority, it)).collect();
        for commit in self.rounds.glimpses() {
            calls.entry(commit.priority).or_insert(commit).stage = Stage::Committing;
        }
        let running = |call: Glimpse| Running {
            worker: self.worker(call.priority, call.conn),
            age_us: (now - call.since).as_micros() as u64,
            attempt: call.attempt,
            stage: call.stage,
            hosts: call.hosts.to_vec(),
        };
        first_lines(calls.into_values(), |call| (call.since, call.priority)).map(running).collect()
    }

    fn crowded(&self, now: Time) -> Vec<Parking> {
        let mut crowds = FxHashMap::<Key, (usize, (Time, Priority, ConnId))>::default();
        for (conn, priority, since, keys) in self.parks.all().take(PARKS) {
            let park = (since.unwrap_or(now), priority, conn);
            for key in keys.take(KEYS_PER_PARK) {
                let (count, first) = crowds.entry(key).or_insert((0, park));
                (*count, *first) = (*count + 1, park.min(*first));
            }
        }
        let all = self.parks.len();
        first_lines(crowds, |&(key, (count, (since, ..)))| (Reverse(count), since, key))
            .map(|(key, (count, (since, priority, conn)))| Parking {
                key,
                count: (count * all / all.min(PARKS)) as u64,
                first: self.worker(priority, Some(conn)),
                longest_us: (now - since).as_micros() as u64,
            })
            .collect()
    }

    fn worker(&self, priority: Priority, conn: Option<ConnId>) -> Worker {
        let holder = conn.and_then(|conn| self.holds.holder(conn));
        Worker { session: priority.session, process: holder.map(|holder| holder.process) }
    }
}

fn first_lines<T, K: Ord>(
    all: impl IntoIterator<Item = T>,
    rank: impl FnMut(&T) -> K,
) -> impl Iterator<Item = T> {
    let mut all: Vec<_> = all.into_iter().collect();
    all.sort_unstable_by_key(rank);
    all.into_iter().take(LINES)
}
