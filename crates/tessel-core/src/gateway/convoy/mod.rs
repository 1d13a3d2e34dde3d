//! Passing busy variables from one of this node's workers to the next, without asking their hosts.
//!
//! Reruns that only read plain variables and write them back stand in their hosts' lines like any
//! other. But when one is through and has company on this [`platform`], they go as a **convoy**:
//!
//! 1. It takes the turns on their keys, just ahead of that call, and reads a [`snapshot`].
//! 2. For a moment the gateway plays host. It shows each call the snapshot as the commits so far
//!    have left it, and takes that call's commit aboard. Calls that share no key run side by side.
//! 3. Those commits, its **riders**, go to the hosts [as one](super::riders).
//!
//! So a busy key waits for a flush and a vote once a convoy, and not once a commit.
//!
//! - No safety rule rests on the turns. The hosts check the snapshot, as they would any read.
//! - A call stays in its lines until it is shown something, so one that is left behind loses nothing.
//!   One whose body is too slow for a convoy, or that keeps losing in them, goes alone from then on.
//! - Where many keys are busy, each has its own convoys, which [keep out of each other's way](Reach).
//! - A convoy's life is short, and no worker can lengthen it.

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
use super::riders::Load;
use super::{Caller, Gateway};
use crate::Time;

/// How long it may take to get its snapshot, and in how many tries. With the two below, that is
/// less than a lease, so its turns need no renewing.
const BOARDING: Duration = Duration::from_millis(50);
const MOST_READS: u32 = 3;
/// How long it goes on from call to call, and how much longer it waits for the last.
const RUN: Duration = Duration::from_millis(15);
const LAST_CALL: Duration = Duration::from_millis(15);
/// Fewer calls gain less than the snapshot costs.
const FEWEST: usize = 3;

#[derive(Clone, Debug)]
struct Convoy {
    /// The calls that it has yet to show anything, oldest first. Some may have gone since.
    calls: Vec<Seat>,
    reach: Reach,
    /// The hosts at which it may have turns.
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
    bodies: BTreeMap<Ticket, Vec<Ask>>,
    load: Load,
}

#[derive(Clone, Debug)]
pub struct Convoys {
    platform: Platform,
    /// By the ticket that hosts know each by.
    convoys: BTreeMap<Ticket, Convoy>,
    /// The convoy of each call whose body is running in one.
    shown: FxHashMap<Ticket, Ticket>,
    /// Each convoy is a session of its own, which no worker can guess.
    last_secret: Secret,
}

impl Convoys {
    pub fn new(seed: u64) -> Self {
        let (platform, convoys, shown) = Default::default();
        Self { platform, convoys, shown, last_secret: Secret(seed) }
    }

    pub fn note_closed(&mut self, caller: Caller) {
        self.platform.leave(caller);
    }

    /// The call is not going to commit what it was shown, if anything.
    pub fn go_on_without(&mut self, ticket: Ticket) {
        self.end_body(ticket);
    }

    pub fn next_timer(&self) -> Time {
        let due = |convoy: &Convoy| if convoy.stirred { Time(0) } else { convoy.deadline };
        self.convoys.values().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Takes a commit aboard, if a convoy is waiting for it and it fits.
    pub fn board(&mut self, id: TxId, ticket: Ticket, shares: &[(HostId, Share)]) -> bool {
        let Some(Running { snapshot, load, .. }) = self.end_body(ticket) else { return false };
        let facts = load.has_room_for(shares).then(|| snapshot.commit(id, shares)).flatten();
        facts.map(|facts| load.add(id, ticket, shares, facts)).is_some()
    }

    /// Takes in a host's part of a snapshot.
    pub fn gather(&mut self, ticket: Ticket, host: HostId, answer: Answer) {
        if let Some(Convoy { stage: Stage::Boarding(boarding), stirred, .. }) =
            self.convoys.get_mut(&ticket)
            && let Some((.., slot)) = boarding.parts.get_mut(&host)
        {
            *slot = Some(answer);
            *stirred = boarding.parts.values().all(|(.., answer)| answer.is_some());
        }
    }

    fn end_body(&mut self, ticket: Ticket) -> Option<&mut Running> {
        let convoy = self.convoys.get_mut(&self.shown.remove(&ticket)?)?;
        let Stage::Running(running) = &mut convoy.stage else { return None };
        running.bodies.remove(&ticket);
        convoy.stirred = true;
        Some(running)
    }
}

impl Running {
    /// Whether a call that asks this could spoil a running body, or be spoilt by one.
    fn clashes_with(&self, ask: &Ask) -> bool {
        let clash = |other: &Ask| {
            other.key == ask.key && (other.turn == Turn::Convoy || ask.turn == Turn::Convoy)
        };
        self.bodies.values().flatten().any(clash)
    }
}

impl Gateway {
    /// A query is about to go to its hosts. If it offers to, it also waits here for a convoy.
    pub(super) fn await_convoy(
        &mut self,
        caller: Caller,
        ticket: Ticket,
        queries: &[(HostId, Query)],
        now: Time,
    ) {
        self.convoys.go_on_without(ticket);
        if platform::is_offer(queries) && !self.turns.is_slow(ticket) {
            let rank = self.rank(ticket, now);
            self.convoys.platform.join(caller, (ticket, rank), queries.to_vec());
        }
    }

    /// A call is through its lines. Says whether it has given its place to a convoy instead.
    pub(super) fn lead_convoy(&mut self, leader: Caller, now: Time) -> bool {
        let Some(seat @ Seat { rank, .. }) = self.convoys.platform.take_lead(leader) else {
            return false;
        };
        let reach = self.convoys.platform.reach(seat);
        let calls = self.company(&[seat], rank, &reach, now);
        if calls.len() < FEWEST {
            return false;
        }
        self.convoys.last_secret.0 = self.convoys.last_secret.0.wrapping_add(1);
        let drawn = Stamp(rank.drawn.0.saturating_sub(1));
        let ticket = Ticket { drawn, session: self.convoys.last_secret.session() };
        let mut convoy = Convoy {
            calls,
            reach,
            hosts: Vec::new(),
            stage: Stage::Boarding(Boarding::default()),
            deadline: now + BOARDING,
            stirred: false,
        };
        self.read_snapshot(ticket, &mut convoy, 1, now);
        self.convoys.convoys.insert(ticket, convoy);
        let call = self.convoys.platform.get(seat).expect("it has just taken the lead");
        self.scatter(leader, call.ticket, call.queries.clone(), now);
        true
    }

    pub(super) fn poll_convoys(&mut self, now: Time) {
        let is_due = |_: &_, convoy: &mut Convoy| convoy.stirred || convoy.deadline <= now;
        let due: Vec<_> = self.convoys.convoys.extract_if(.., is_due).collect();
        for (ticket, mut convoy) in due {
            convoy.stirred = false;
            if now < convoy.deadline && self.advance(ticket, &mut convoy, now) {
                self.convoys.convoys.insert(ticket, convoy);
            } else {
                self.depart(ticket, convoy, now);
            }
        }
    }

    /// One call whose other host is down would keep every convoy waiting for its snapshot.
    fn company(&mut self, first: &[Seat], rank: Ticket, reach: &Reach, now: Time) -> Vec<Seat> {
        let (platform, links) = (&self.convoys.platform, &mut self.links);
        let mut seats = platform.company(first, rank, reach);
        seats.retain(|&seat| {
            let mut parts = platform.get(seat).into_iter().flat_map(|call| &call.queries);
            parts.all(|&(host, _)| links.is_sound(host, now))
        });
        seats
    }

    /// Says whether it has anything left to wait for.
    fn advance(&mut self, ticket: Ticket, convoy: &mut Convoy, now: Time) -> bool {
        if let Stage::Boarding(Boarding { reads, parts }) = &mut convoy.stage {
            let answers = std::mem::take(parts).into_values();
            let Some((snapshot, is_whole)) =
                Snapshot::of(answers.filter_map(|(_, asks, it)| Some((asks, it?))))
            else {
                return false;
            };
            if !is_whole && matches!(convoy.reach, Reach::All) && *reads < MOST_READS {
                // It had to wait, so more calls have come.
                let reads = *reads + 1;
                self.convoys.platform.unbook(&convoy.calls, ticket);
                convoy.calls = self.company(&convoy.calls, ticket, &convoy.reach, now);
                if convoy.calls.is_empty() {
                    return false;
                }
                self.read_snapshot(ticket, convoy, reads, now);
                return true;
            }
            self.convoys.platform.leave_behind(&mut convoy.calls, ticket, |key| snapshot.has(key));
            let (bodies, load) = Default::default();
            convoy.stage = Stage::Running(Running { snapshot, bodies, load });
            convoy.deadline = now + RUN + LAST_CALL;
        }
        let Stage::Running(running) = &mut convoy.stage else { unreachable!("it has boarded") };
        if now + LAST_CALL < convoy.deadline && !running.load.is_full() {
            convoy.calls.retain(|&seat| self.try_to_show(seat, ticket, running, now));
        }
        !running.bodies.is_empty()
    }

    fn read_snapshot(&mut self, ticket: Ticket, convoy: &mut Convoy, reads: u32, now: Time) {
        for younger in self.convoys.platform.book(&convoy.calls, ticket) {
            if let Some(other @ Convoy { stage: Stage::Boarding(_), .. }) =
                self.convoys.convoys.get_mut(&younger)
            {
                other.deadline = now;
            }
        }
        let (mut parts, at) = (BTreeMap::new(), self.clock.read(now));
        for (host, asks) in self.convoys.platform.union(&convoy.calls, &convoy.reach) {
            let read = Request::Query(ticket, Arc::new(Query::Read { asks: asks.clone(), at }));
            let request = self.links.ask(host, read, Purpose::Snapshot(ticket), now);
            parts.insert(host, (request, asks, None));
            if !convoy.hosts.contains(&host) {
                convoy.hosts.push(host);
            }
        }
        convoy.stage = Stage::Boarding(Boarding { reads, parts });
    }

    /// Says whether the call is still to be shown its answers.
    fn try_to_show(
        &mut self,
        seat: Seat,
        convoy: Ticket,
        running: &mut Running,
        now: Time,
    ) -> bool {
        let Some(call) = self.convoys.platform.get(seat) else { return false };
        if asks(&call.queries).any(|ask| running.clashes_with(ask)) {
            return true;
        }
        let Some(answers) = running.snapshot.answer(&call.queries) else { return false };
        let (ticket, shown) = (call.ticket, asks(&call.queries).cloned().collect());
        running.bodies.insert(ticket, shown);
        self.convoys.shown.insert(ticket, convoy);
        self.queries.abandon(seat.caller, &mut self.links);
        self.answer(seat.caller, Response::Answers(answers), now);
        false
    }

    fn depart(&mut self, ticket: Ticket, convoy: Convoy, now: Time) {
        self.convoys.platform.unbook(&convoy.calls, ticket);
        let load = match convoy.stage {
            Stage::Boarding(Boarding { parts, .. }) => {
                for (host, (request, ..)) in parts.into_iter().filter(|(_, it)| it.2.is_none()) {
                    self.links.cancel(request);
                    // No convoy waits long enough to find out that a host is down.
                    self.links.ask_for_a_word(host, now);
                }
                Load::default()
            }
            Stage::Running(Running { bodies, load, .. }) => {
                bodies.keys().for_each(|&call| self.turns.note_slow(call));
                // First, or the hosts would give the next turns to calls that no longer want them.
                bodies.into_keys().chain(load.tickets()).for_each(|call| self.lapse(call));
                load
            }
        };
        self.ship(ticket, load, &convoy.hosts, now);
    }
}
