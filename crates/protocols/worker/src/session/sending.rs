//! What a session sends, and when it needs to be polled.
//!
//! A transaction costs the driver a poll for each round and nothing else: requests made between
//! two polls leave together, and a busy session seldom moves its timer.
//!
//! On a new connection, the requests that a wakeup may depend on go ahead of the [holds](super::holds). Those are
//! [parks](super::reparking), and requests to resolve a commit, which may be a claim that stood.

use std::hint::cold_path;
use std::mem;

use tessel_base::Time;
use tessel_wire::worker::Request;
use tessel_wire::{RequestId, frame};

use super::credits::Start;
use super::health::{Expecting, Verdict};
use super::open::Stage;
use super::reparking::{Reparking, UNWRITTEN_BYTES};
use super::{Link, NO_ID, Session};
use crate::aside::rarely;
use crate::timing;
use crate::{Error, Next};

impl Session {
    #[inline(always)]
    pub fn poll(&mut self, out: &mut Vec<u8>, now: Time) -> Next {
        self.poll_asked = false;
        self.wake_overdue_parks(now);
        // A cancellation may have made room.
        self.deferred.let_go(&mut self.unsent, now);
        while let Some((_, id)) = self.put_off.pop_front_if(|(due, _)| *due <= now) {
            cold_path();
            // It may have been cancelled meanwhile.
            self.unsent.extend(self.open.contains_key(&id).then_some(id));
        }
        let mut hang_up = false;
        if self.timer <= now {
            cold_path();
            self.timer = Time::NEVER;
            hang_up = self.run_timers(now);
        }
        if self.has_output(now) {
            self.transmit(out, now);
        }
        // This comes after sending, because a park gives its credit back as it leaves.
        if self.credits.is_in_demand() {
            rarely(|| {
                while self.use_credits(now) && self.has_output(now) {
                    self.transmit(out, now);
                }
            });
        }
        // While requests are outstanding, a timer that is too early is left to fire. Otherwise it
        // would wake a sleeping process for nothing, so it is moved once it draws near.
        let next = self.next_timer(now);
        let is_idle = self.awaited == 0 && self.link == Link::Up;
        let is_put_off = is_idle && (self.timer < now + timing::TIMER_SLACK || next == Time::NEVER);
        self.timer = if is_put_off { next } else { self.timer.min(next) };
        Next { timer: self.timer, hang_up }
    }

    /// Whether the driver needs to poll, and has not yet been asked to.
    #[inline(always)]
    pub fn ask_for_poll(&mut self, now: Time) -> bool {
        let has_work = || self.has_output(now) || self.credits.can_start(self.outstanding(), now);
        let ask = !self.poll_asked && (has_work() || self.next_timer(now) < self.timer);
        self.poll_asked |= ask;
        ask
    }

    pub fn keep_alive(&mut self, now: Time) -> Option<Time> {
        let (speak, again) = self.keeper.tick(self.last_sent, now);
        if speak && self.notices.is_empty() {
            self.notify(Request::Alive);
        }
        again
    }

    /// Starts all that there are credits for. Returns whether that has left more to send.
    #[cold]
    fn use_credits(&mut self, now: Time) -> bool {
        let unsent = self.unsent.len();
        while let Some(start) = self.credits.start_next(self.outstanding(), now) {
            match start {
                Start::Call(call) => self.woken.push(call),
                // It may have been cancelled meanwhile.
                Start::Query(id) => self.unsent.extend(self.open.contains_key(&id).then_some(id)),
            }
        }
        self.unsent.len() > unsent
    }

    #[inline(never)]
    fn has_output(&self, now: Time) -> bool {
        let due = self.releases.due().min(self.tally.due());
        let is_due = due <= now || (self.closed && due != Time::NEVER);
        let unprompted = is_due || self.holds_due().min(self.reparking.due()) <= now;
        self.link == Link::Up && (self.can_send() || !self.notices.is_empty() || unprompted)
    }

    fn holds_due(&self) -> Time {
        if self.closed { Time::NEVER } else { self.holds.due() }
    }

    fn can_send(&self) -> bool {
        !self.closed && (!self.unsent.is_empty() || self.room.next_ready().is_some())
    }

    /// Takes the next request that there is room for. Those that have waited for room go first.
    #[inline(always)]
    fn next_to_send(&mut self) -> Option<RequestId> {
        if let Some(id) = self.room.next_ready() {
            self.open[&id].need.inspect(|&need| self.room.withdraw(id, need));
            return Some(id);
        }
        let mut unsent = std::iter::from_fn(|| self.unsent.pop_front());
        unsent.find(|&id| self.open[&id].need.is_none_or(|need| self.room.admit(id, need)))
    }

    #[inline(always)]
    fn transmit(&mut self, out: &mut Vec<u8>, now: Time) {
        self.last_sent = now;
        if !mem::replace(&mut self.is_identified, true) {
            cold_path();
            put(NO_ID, &Request::Identify(self.names.secret), out);
            self.repeat_waits(out, now);
        }
        if self.tally.is_ripe(now) || (self.closed && self.tally.due() != Time::NEVER) {
            rarely(|| put(NO_ID, &Request::Report(self.tally.take_report()), out));
        }
        if !self.notices.is_empty() {
            rarely(|| self.notices.drain(..).for_each(|it| put(it.id, &it.request, out)));
        }
        if !self.closed {
            self.holds.tell(now, |request| put(NO_ID, &request, out));
        }
        self.health.limit_silence(self.holds.max_silence());
        while !self.closed
            && let Some(id) = self.next_to_send()
        {
            self.send(id, out, now);
        }
        if self.reparking.due() <= now {
            self.repark(out, now);
        }
        if self.awaited > 0 {
            self.health.asked(now);
        }
        self.releases.hold_back(|host| !self.holds.enrolments.has_accepted(host), now);
        self.releases.tell(self.names.secret, now, |request| put(NO_ID, request, out));
    }

    #[inline(always)]
    fn send(&mut self, id: RequestId, out: &mut Vec<u8>, now: Time) {
        let open = self.open.get_mut(&id).expect("an unsent request is open");
        if let Some(conflict) = open.unsendable(&self.holds) {
            cold_path();
            // The request was made for an earlier connection. Its rerun enrols this one.
            return self.advance(id, Stage::Ended(Ok(conflict)), now);
        }
        open.need.inspect(|&need| self.room.take(need));
        put(id, &open.request, out);
        self.health.sent(matches!(open.request, Request::Query { .. }));
        open.note_sent();
        let park = open.is_park();
        *self.tally(park) += 1;
    }

    /// Sends a new connection the requests that pass the holds, and leaves the others unsent.
    #[cold]
    fn repeat_waits(&mut self, out: &mut Vec<u8>, now: Time) {
        let mut parks = Vec::new();
        for id in mem::take(&mut self.unsent) {
            let open = &self.open[&id];
            match open.request {
                Request::Park(_) => parks.push(id),
                Request::Resolve { .. } => {
                    if open.need.is_none_or(|need| self.room.admit(id, need)) {
                        self.send(id, out, now);
                    }
                }
                _ => self.unsent.push_back(id),
            }
        }
        self.reparking =
            Reparking::new(parks.into_iter().map(|id| match &self.open[&id].request {
                Request::Park(park) => (id, &park.reads[..]),
                _ => unreachable!("only parks were listed"),
            }));
        self.repark(out, now);
    }

    #[cold]
    fn repark(&mut self, out: &mut Vec<u8>, now: Time) {
        while out.len() < UNWRITTEN_BYTES
            && let Some(id) = self.reparking.take_next()
        {
            self.send(id, out, now);
        }
        self.reparking.resume_at = now + timing::REPARK_INTERVAL;
    }

    #[inline(always)]
    fn expecting(&self) -> Expecting {
        match (self.awaited, self.parks) {
            (1.., 1..) => Expecting::Both,
            (1.., 0) => Expecting::Response,
            (0, 1..) => Expecting::Wakeup,
            _ => Expecting::Nothing,
        }
    }

    #[inline(never)]
    fn next_timer(&self, now: Time) -> Time {
        let check = self.health.next_check(self.expecting());
        let unreachable = match self.unsent.is_empty() {
            true => Time::NEVER,
            false => (self.lost + timing::CONNECT_TIMEOUT).max(now + timing::CONNECT_LAST_CHANCE),
        };
        let pause_ends = self.put_off.front().map_or(Time::NEVER, |&(due, _)| due);
        let overdue = self.due_parks.first().map_or(Time::NEVER, |&(at, _)| at);
        self.credits.next_timer(now).min(pause_ends.min(overdue)).min(match self.link {
            Link::Down => unreachable,
            Link::Greeting => check,
            Link::Up => {
                let output = self.releases.due().min(self.holds_due()).min(self.tally.due());
                check.min(output).min(self.reparking.due())
            }
        })
    }

    /// Whether the session has been without a node for so long that calls fail.
    pub(super) fn is_unreachable(&self, now: Time) -> bool {
        self.link != Link::Up && now - self.lost >= timing::CONNECT_TIMEOUT
    }

    /// Returns whether to hang up.
    #[cold]
    fn run_timers(&mut self, now: Time) -> bool {
        if self.is_unreachable(now) {
            self.woken.extend(self.credits.start_all());
            self.fail_unsent(now);
        }
        if self.link == Link::Down {
            return false;
        }
        let verdict = self.health.check(self.expecting(), self.parks > 0, now);
        if verdict == Verdict::Ping {
            self.notify(Request::Ping);
        }
        verdict == Verdict::HangUp
    }

    fn fail_unsent(&mut self, now: Time) {
        let stranger = self.stranger.filter(|&(_, met)| now - met < timing::CONNECT_TIMEOUT);
        let error = match stranger {
            Some((found, _)) => Error::WrongCluster { expected: self.cluster(), found },
            None => Error::Unreachable(None),
        };
        for id in mem::take(&mut self.unsent) {
            // Once another cluster has taken the addresses, nothing would ever wake a parked call.
            let open = &self.open[&id];
            let waits = open.outlasts_outage() && !(open.is_park() && stranger.is_some());
            let stage = if waits { Stage::Unsent } else { Stage::Ended(Err(error.clone())) };
            self.advance(id, stage, now);
        }
    }
}

/// Appends the frame of a [`FromWorker`](tessel_wire::worker::FromWorker) that has these fields.
#[inline(never)]
fn put(id: RequestId, request: &Request, out: &mut Vec<u8>) {
    frame::put(&(id, request), out);
}
