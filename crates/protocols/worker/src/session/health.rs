//! Distinguishing a stalled node from a slow answer.
//!
//! After a silence the worker pings its node, and if the ping goes unanswered it hangs up. The wait
//! for the answer is counted in ticks, so a pause of the worker itself counts as only one tick
//! against the node.
//!
//! A ping or its answer may wait for seconds behind a large message. So any part of a response
//! counts as an answer, and a node answers unasked while a long request is arriving.
//!
//! A **watched** node is one whose stalls the driver reports. Its silence means little, so its
//! workers keep no short timers. After a stall it is treated like any other node until it answers a
//! ping.
//!
//! An idle worker that holds references pings its node now and then. If it stayed on a dead
//! connection it would count as silent, and older garbage at its hosts could not be deleted.
//!
//! A query may wait for seconds in a wait queue behind thousands of others. Its worker's pings grow
//! further apart, because together they would take the CPU that the queue needs to move. If the worker
//! also has a parked call, they are never further apart than that call needs.
//!
//! The workers of a starved node must not all leave it together and overload the next. So each
//! session's ticks are shorter than usual by a different small amount while a ping is outstanding.

use std::mem;
use std::time::Duration;

use tessel_base::Time;

use crate::timing;

/// The most ticks of silence before a ping, when the last request sent was a query.
const MAX_TICKS_QUEUED: u32 = 16;
/// The ticks of silence before a watched node is pinged.
const TICKS_WHEN_WATCHED: u32 = 10;
/// The ticks allowed for a ping's answer. They double with each hang-up, in case every node is just
/// busy. A parked call cannot afford that, so while there is one, a ping gets only twice as long as
/// the last one took.
const MIN_PING_TICKS: u32 = timing::PING_TICKS;
const MAX_PING_TICKS: u32 = 80;

/// What the worker is waiting for from its node.
#[derive(Clone, Copy)]
pub enum Expecting {
    Nothing,
    /// The end of a park.
    Wakeup,
    Response,
    /// A response, and the end of a park too.
    Both,
}

#[derive(PartialEq)]
pub enum Verdict {
    Wait,
    Ping,
    HangUp,
}

#[derive(Default)]
pub struct Health {
    /// How much shorter this session's ticks are while a ping is outstanding.
    jitter: Duration,
    /// The start of the silence, or the last tick of it.
    since: Time,
    /// When the node was last heard. For a parked call, all the silence since then counts.
    last_heard: Time,
    /// Whether a request has been sent since the node was last heard, even if it was then
    /// cancelled.
    owed: bool,
    /// The ticks left, while the node owes an answer to a ping.
    ticks_left: Option<u32>,
    /// The ticks that the outstanding ping has taken so far, or else that the last one took.
    ticks_taken: u32,
    /// The ticks of silence before the next ping, if the last request sent was a query.
    ticks_in_line: Option<u32>,
    max_silence: Option<Duration>,
    ping_ticks: u32,
    hung_up: Time,
    watched: bool,
    stalled: bool,
}

impl Health {
    pub fn new(seed: u64) -> Self {
        let jitter = Duration::from_micros(seed % timing::MAX_PING_JITTER.as_micros() as u64);
        Self { jitter, ..Self::default() }
    }

    pub fn connected(&mut self, watched: bool, has_parks: bool, now: Time) {
        (self.watched, self.stalled) = (watched, false);
        self.probe(has_parks, now);
    }

    pub fn stalled(&mut self) {
        self.stalled = true;
    }

    pub fn ponged(&mut self) {
        self.stalled = false;
    }

    /// The node has been heard from.
    #[inline(always)]
    pub fn heard(&mut self, now: Time) {
        (self.since, self.last_heard, self.owed, self.ticks_left) = (now, now, false, None);
    }

    /// Records that a request is outstanding. If none was before, the silence so far does not count
    /// against the node.
    #[inline(always)]
    pub fn asked(&mut self, now: Time) {
        if !mem::replace(&mut self.owed, true) && self.ticks_left.is_none() {
            self.since = now;
        }
    }

    /// Records that a new request has been sent.
    pub fn sent(&mut self, is_query: bool) {
        self.ticks_in_line = is_query.then_some(1);
    }

    /// Records that the node must answer promptly, with a pong or with the welcome on a new
    /// connection.
    fn probe(&mut self, has_parks: bool, now: Time) {
        if self.ping_ticks == 0 || now - self.hung_up > timing::HANG_UP_MEMORY {
            self.ping_ticks = MIN_PING_TICKS;
        }
        let measured = (2 * mem::take(&mut self.ticks_taken)).max(MIN_PING_TICKS);
        let ticks = if has_parks { measured.min(self.ping_ticks) } else { self.ping_ticks };
        (self.since, self.ticks_left) = (now, Some(ticks));
    }

    /// From now on the node is pinged after this much silence, even if nothing is asked of it.
    pub fn limit_silence(&mut self, within: Option<Duration>) {
        self.max_silence = within;
    }

    pub fn next_check(&self, expecting: Expecting) -> Time {
        let is_trusted = self.watched && !self.stalled;
        let least = if is_trusted { TICKS_WHEN_WATCHED } else { 1 };
        match (self.ticks_left, expecting) {
            (Some(_), _) => self.since + (timing::PING_TICK - self.jitter),
            (None, Expecting::Response) => {
                self.since + timing::PING_TICK * self.ticks_in_line.unwrap_or(1).max(least)
            }
            (None, Expecting::Both) => {
                self.next_check(Expecting::Response).min(self.next_check(Expecting::Wakeup))
            }
            (None, Expecting::Wakeup) if !is_trusted => self.last_heard + timing::PARKED_SILENCE,
            (None, _) => self.max_silence.map_or(Time::NEVER, |most| self.since + most),
        }
    }

    pub fn check(&mut self, expecting: Expecting, has_parks: bool, now: Time) -> Verdict {
        if now < self.next_check(expecting) {
            return Verdict::Wait;
        }
        match self.ticks_left {
            None => {
                self.probe(has_parks, now);
                self.ticks_in_line = self.ticks_in_line.map(|n| MAX_TICKS_QUEUED.min(n * 4));
                Verdict::Ping
            }
            Some(..=1) => {
                self.ping_ticks = MAX_PING_TICKS.min(self.ping_ticks * 2);
                (self.since, self.hung_up) = (now, now);
                Verdict::HangUp
            }
            Some(ticks) => {
                (self.since, self.ticks_left) = (now, Some(ticks - 1));
                self.ticks_taken += 1;
                Verdict::Wait
            }
        }
    }
}
