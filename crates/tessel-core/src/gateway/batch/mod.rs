//! Passing busy variables from one of this node's workers to the next, without asking their hosts.
//!
//! Reruns that only read plain variables and write them back stand in their hosts' lines like any
//! other. But when one is through and has company on this [`platform`], they go as a **batch**:
//!
//! 1. It takes the locks on their keys, just ahead of that call, and reads a [`snapshot`].
//! 2. For a moment the gateway plays host. It shows each call the snapshot as the commits so far
//!    have left it, and takes that call's commit aboard. Calls that share no key run side by side.
//! 3. Those commits, its **members**, go to the hosts [as one](super::members).
//!
//! So a busy key waits for a flush and a vote once a batch, and not once a commit.
//!
//! - No safety rule rests on the locks. The hosts check the snapshot, as they would any read.
//! - A call stays in its lines until it is shown something, so one that is left behind loses nothing.
//!   One whose body is too slow for a batch, or that keeps losing in them, goes alone from then on.
//! - Where many keys are busy, each has its own batches, which [keep out of each other's way](Reach).
//! - A batch's life is short, and no worker can lengthen it.

mod platform;
mod snapshot;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::*;

use self::platform::{Platform, Reach, Seat, asks};
use self::snapshot::Snapshot;
use super::links::Purpose;
use super::members::Load;
use super::{Caller, Gateway};
use crate::Time;

/// How long it may take to get its snapshot, and in how many tries. With the two below, that is
/// less than a lease, so its locks need no renewing.
const BOARDING: Duration = Duration::from_millis(50);
const MOST_READS: u32 = 3;
/// How long it goes on from call to call, and how much longer it waits for the last.
const RUN: Duration = Duration::from_millis(15);
const LAST_CALL: Duration = Duration::from_millis(15);
/// Fewer calls gain less than the snapshot costs.
const FEWEST: usize = 3;

#[derive(Clone, Debug)]
struct Batch {
    /// The calls that it has yet to show anything, oldest first. Some may have gone since.
    calls: Vec<Seat>,
    reach: Reach,
    /// The hosts at which it may have locks.
    hosts: Vec<HostId>,
    stage: Stage,
    /// When it moves on, whatever it is waiting for.
    deadline: Time,
    /// Whether anything has happened since it was last looked at.
    stirred: bool,
}

#[derive(Clone, Debug)]
enum Stage {
    Boarding(Boarding),
    Running(Running),
}

#[derive(Clone, Debug, Default)]
struct Boarding {
    reads: u32,
    parts: BTreeMap<HostId, (RequestId, Vec<Ask>, Option<Answer>)>,
}

#[derive(Clone, Debug)]
struct Running {
    snapshot: Snapshot,
    /// What each call whose body is running was shown.
    bodies: BTreeMap<Priority, Vec<Ask>>,
    load: Load,
}

#[derive(Clone, Debug)]
pub struct Batches {
    platform: Platform,
    /// By the priority that hosts know each by.
    batches: BTreeMap<Priority, Batch>,
    /// The batch of each call whose body is running in one.
    shown: FxHashMap<Priority, Priority>,
    /// Each batch is a session of its own, which no worker can guess.
    last_secret: Secret,
}

impl Batches {
    pub fn new(seed: u64) -> Self {
        let (platform, batches, shown) = Default::default();
        Self { platform, batches, shown, last_secret: Secret(seed) }
    }

    pub fn note_closed(&mut self, caller: Caller) {
        self.platform.leave(caller);
    }

    /// The call is not going to commit what it was shown, if anything.
    pub fn go_on_without(&mut self, priority: Priority) {
        self.end_body(priority);
    }

    pub fn next_timer(&self) -> Time {
        let due = |batch: &Batch| if batch.stirred { Time(0) } else { batch.deadline };
        self.batches.values().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Takes a commit aboard, if a batch is waiting for it and it fits.
    pub fn board(&mut self, id: TxId, priority: Priority, parts: &[(HostId, Part)]) -> bool {
        let Some(Running { snapshot, load, .. }) = self.end_body(priority) else { return false };
        let conditions = load.has_room_for(parts).then(|| snapshot.commit(id, parts)).flatten();
        conditions.map(|conditions| load.add(id, priority, parts, conditions)).is_some()
    }

    /// Takes in a host's part of a snapshot.
    pub fn gather(&mut self, priority: Priority, host: HostId, answer: Answer) {
        if let Some(Batch { stage: Stage::Boarding(boarding), stirred, .. }) =
            self.batches.get_mut(&priority)
            && let Some((.., slot)) = boarding.parts.get_mut(&host)
        {
            *slot = Some(answer);
            *stirred = boarding.parts.values().all(|(.., answer)| answer.is_some());
        }
    }

    fn end_body(&mut self, priority: Priority) -> Option<&mut Running> {
        let batch = self.batches.get_mut(&self.shown.remove(&priority)?)?;
        let Stage::Running(running) = &mut batch.stage else { return None };
        running.bodies.remove(&priority);
        batch.stirred = true;
        Some(running)
    }
}

impl Running {
    /// Whether a call that asks this could spoil a running body, or be spoilt by one.
    fn clashes_with(&self, ask: &Ask) -> bool {
        let clash = |other: &Ask| {
            other.key == ask.key && (other.lock == Lock::Batch || ask.lock == Lock::Batch)
        };
        self.bodies.values().flatten().any(clash)
    }
}

impl Gateway {
    /// A query is about to go to its hosts. If it offers to, it also waits here for a batch.
    pub(super) fn await_batch(
        &mut self,
        caller: Caller,
        priority: Priority,
        queries: &[(HostId, Query)],
        now: Time,
    ) {
        self.batches.go_on_without(priority);
        if platform::is_offer(queries) && !self.locks.is_slow(priority) {
            let rank = self.rank(priority, now);
            self.batches.platform.join(caller, (priority, rank), queries.to_vec());
        }
    }

    /// A call is through its lines. Says whether it has given its place to a batch instead.
    pub(super) fn lead_batch(&mut self, leader: Caller, now: Time) -> bool {
        let Some(seat @ Seat { rank, .. }) = self.batches.platform.take_lead(leader) else {
            return false;
        };
        let reach = self.batches.platform.reach(seat);
        let calls = self.company(&[seat], rank, &reach, now);
        if calls.len() < FEWEST {
            return false;
        }
        self.batches.last_secret.0 = self.batches.last_secret.0.wrapping_add(1);
        let drawn = Timestamp(rank.drawn.0.saturating_sub(1));
        let priority = Priority { drawn, session: self.batches.last_secret.session() };
        let mut batch = Batch {
            calls,
            reach,
            hosts: Vec::new(),
            stage: Stage::Boarding(Boarding::default()),
            deadline: now + BOARDING,
            stirred: false,
        };
        self.read_snapshot(priority, &mut batch, 1, now);
        self.batches.batches.insert(priority, batch);
        let call = self.batches.platform.get(seat).expect("it has just taken the lead");
        self.scatter(leader, call.priority, call.queries.clone(), now);
        true
    }

    pub(super) fn poll_batches(&mut self, now: Time) {
        let is_due = |_: &_, batch: &mut Batch| batch.stirred || batch.deadline <= now;
        let due: Vec<_> = self.batches.batches.extract_if(.., is_due).collect();
        for (priority, mut batch) in due {
            batch.stirred = false;
            if now < batch.deadline && self.advance(priority, &mut batch, now) {
                self.batches.batches.insert(priority, batch);
            } else {
                self.depart(priority, batch, now);
            }
        }
    }

    /// One call whose other host is down would keep every batch waiting for its snapshot.
    fn company(&mut self, first: &[Seat], rank: Priority, reach: &Reach, now: Time) -> Vec<Seat> {
        let (platform, links) = (&self.batches.platform, &mut self.links);
        let mut seats = platform.company(first, rank, reach);
        seats.retain(|&seat| {
            let mut parts = platform.get(seat).into_iter().flat_map(|call| &call.queries);
            parts.all(|&(host, _)| links.is_sound(host, now))
        });
        seats
    }

    /// Says whether it has anything left to wait for.
    fn advance(&mut self, priority: Priority, batch: &mut Batch, now: Time) -> bool {
        if let Stage::Boarding(Boarding { reads, parts }) = &mut batch.stage {
            let answers = std::mem::take(parts).into_values();
            let Some((snapshot, is_whole)) =
                Snapshot::of(answers.filter_map(|(_, asks, it)| Some((asks, it?))))
            else {
                return false;
            };
            if !is_whole && matches!(batch.reach, Reach::All) && *reads < MOST_READS {
                // It had to wait, so more calls have come.
                let reads = *reads + 1;
                self.batches.platform.unbook(&batch.calls, priority);
                batch.calls = self.company(&batch.calls, priority, &batch.reach, now);
                if batch.calls.is_empty() {
                    return false;
                }
                self.read_snapshot(priority, batch, reads, now);
                return true;
            }
            self.batches.platform.leave_behind(&mut batch.calls, priority, |key| snapshot.has(key));
            let (bodies, load) = Default::default();
            batch.stage = Stage::Running(Running { snapshot, bodies, load });
            batch.deadline = now + RUN + LAST_CALL;
        }
        let Stage::Running(running) = &mut batch.stage else { unreachable!("it has boarded") };
        if now + LAST_CALL < batch.deadline && !running.load.is_full() {
            batch.calls.retain(|&seat| self.try_to_show(seat, priority, running, now));
        }
        !running.bodies.is_empty()
    }

    fn read_snapshot(&mut self, priority: Priority, batch: &mut Batch, reads: u32, now: Time) {
        for younger in self.batches.platform.book(&batch.calls, priority) {
            if let Some(other @ Batch { stage: Stage::Boarding(_), .. }) =
                self.batches.batches.get_mut(&younger)
            {
                other.deadline = now;
            }
        }
        let (mut parts, at) = (BTreeMap::new(), self.clock.read(now));
        for (host, asks) in self.batches.platform.union(&batch.calls, &batch.reach) {
            let read = Request::Query(priority, Arc::new(Query::Read { asks: asks.clone(), at }));
            let request = self.links.ask(host, read, Purpose::Snapshot(priority), now);
            parts.insert(host, (request, asks, None));
            if !batch.hosts.contains(&host) {
                batch.hosts.push(host);
            }
        }
        batch.stage = Stage::Boarding(Boarding { reads, parts });
    }

    /// Says whether the call is still to be shown its answers.
    fn try_to_show(
        &mut self,
        seat: Seat,
        batch: Priority,
        running: &mut Running,
        now: Time,
    ) -> bool {
        let Some(call) = self.batches.platform.get(seat) else { return false };
        if asks(&call.queries).any(|ask| running.clashes_with(ask)) {
            return true;
        }
        let Some(answers) = running.snapshot.answer(&call.queries) else { return false };
        let (priority, shown) = (call.priority, asks(&call.queries).cloned().collect());
        running.bodies.insert(priority, shown);
        self.batches.shown.insert(priority, batch);
        self.queries.abandon(seat.caller, &mut self.links);
        self.answer(seat.caller, Response::Answers(answers), now);
        false
    }

    fn depart(&mut self, priority: Priority, batch: Batch, now: Time) {
        self.batches.platform.unbook(&batch.calls, priority);
        let load = match batch.stage {
            Stage::Boarding(Boarding { parts, .. }) => {
                for (host, (request, ..)) in parts.into_iter().filter(|(_, it)| it.2.is_none()) {
                    self.links.cancel(request);
                    // No batch waits long enough to find out that a host is down.
                    self.links.ask_for_a_word(host, now);
                }
                Load::default()
            }
            Stage::Running(Running { bodies, load, .. }) => {
                bodies.keys().for_each(|&call| self.locks.note_slow(call));
                // First, or the hosts would give the next locks to calls that no longer want them.
                bodies.into_keys().chain(load.priorities()).for_each(|call| self.lapse(call));
                load
            }
        };
        self.ship(priority, load, &batch.hosts, now);
    }
}
