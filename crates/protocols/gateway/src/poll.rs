//! The gateway's timers, and the work that its parts gather between two turns of the event loop.

use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_wire::worker::Response;

use crate::Gateway;
use crate::scheduler::Eviction;
use crate::sessions::Open;

type Step = fn(&mut Gateway, &mut Detector, Time);

/// The steps of a poll, in order. Admission is late, so that it knows of all that has just ended.
const STEPS: [Step; 11] = [
    |it, detector, now| it.transport.poll(detector, now),
    |it, _, now| it.poll_leases(now),
    |it, detector, now| it.combiner.poll(detector.timeout(now), now),
    |it, _, now| it.reads.poll_straddles(now),
    |it, _, now| it.coordinator.poll(&mut it.transport, now),
    |it, _, now| it.looks.poll(&mut it.transport, now),
    |it, _, now| it.parking.poll(now),
    |it, _, now| it.parking.update_watches(&mut it.transport, now),
    |it, _, now| it.poll_cut_off(now),
    Gateway::poll_admission,
    |it, _, now| it.hand_back_stuck(now),
];

impl Gateway {
    /// Runs the timers, and sends what the parts have been gathering since the last poll.
    pub fn poll(&mut self, detector: &mut Detector, now: Time) {
        while let Some((caller, request)) = self.scheduler.next_rested(now) {
            self.resume(caller, request, now);
        }
        for step in STEPS {
            step(self, detector, now);
            self.drain(now);
        }
    }

    /// When to poll again.
    pub fn next_timer(&self) -> Time {
        (self.transport.next_timer())
            .min(self.coordinator.next_timer())
            .min(self.scheduler.next_timer())
            .min(self.combiner.next_timer())
            .min(self.parking.next_timer())
            .min(self.looks.next_timer())
    }

    fn poll_leases(&mut self, now: Time) {
        if self.scheduler.begin_sweep(now) {
            self.scheduler.hurry_lock_holders(&mut self.transport, now);
            self.evict(self.scheduler.misjudged(&self.transport.clock, now), now);
            let last_heard = |conn| self.sessions.last_heard(conn, now);
            let expired = self.scheduler.expired(last_heard, now);
            self.evict(expired, now);
            self.evict(self.scheduler.over_lock_limit(), now);
        }
    }

    /// Tells the evicted calls to send their open queries again, and takes their locks away.
    fn evict(&mut self, evictions: Vec<Eviction>, now: Time) {
        for eviction in evictions {
            let is_evicted = |(_, open): &(_, Open)| matches!(open, Open::Query { priority, .. } if eviction.calls.contains(priority));
            let queries: Vec<_> =
                self.sessions.requests(eviction.conn).filter(is_evicted).collect();
            queries.into_iter().for_each(|(it, _)| self.answer_early(it, Response::Again, now));
            eviction.calls.iter().for_each(|&call| self.combiner.abandon(call));
            self.scheduler.evict(eviction, &mut self.transport, now);
        }
    }

    fn poll_admission(&mut self, detector: &mut Detector, now: Time) {
        let background = self.coordinator.recovery_load(&mut self.transport, now);
        self.scheduler.admission.poll(background, detector.timeout(now), &mut self.transport, now);
        for (caller, host) in self.scheduler.admission.take_failed() {
            self.hand_back(caller, Response::Unreachable(host), now);
        }
        while let Some((caller, request)) =
            self.scheduler.admission.next_admitted(&mut self.transport, now)
        {
            self.resume(caller, request, now);
        }
    }

    fn hand_back_stuck(&mut self, now: Time) {
        while let Some((caller, response)) =
            self.scheduler.admission.next_to_hand_back(&self.transport, now)
        {
            self.hand_back(caller, response, now);
            // A commit ends only by its event. Until then it would be handed back a second time.
            self.drain(now);
        }
        for conn in self.scheduler.admission.take_short_sessions() {
            self.sessions.notify(conn, Response::Credits, &self.transport, now);
        }
    }

    fn poll_cut_off(&mut self, now: Time) {
        let Self { cut_off, parking, sessions, transport, .. } = self;
        let parked_at = |host| parking.parked_at(host);
        for (host, conn) in cut_off.hints(parked_at, sessions.waiting(now), transport, now) {
            sessions.notify(conn, transport.hint(host), transport, now);
        }
    }
}
