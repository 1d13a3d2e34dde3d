//! What the gateway tells garbage collection of its workers, and does for it.

use tessel_base::Time;
use tessel_wire::reclaim::{Holder, Roots, Why};
use tessel_wire::worker::Response;
use tessel_wire::{HostId, VarId};

use crate::holds::Holds;
use crate::{Gateway, rules};

impl Gateway {
    /// The references that this gateway's workers hold.
    pub fn holds(&self) -> &Holds {
        &self.sessions.holds
    }

    /// The same, to change.
    pub fn holds_mut(&mut self) -> &mut Holds {
        &mut self.sessions.holds
    }

    /// The answer to a [`Request::Roots`](tessel_wire::reclaim::Request::Roots).
    pub fn roots(&mut self, holders: &[Holder], hosts: &[HostId], now: Time) -> Roots {
        self.sessions.holds.note_asked(holders, now);
        let heard = |conn| self.sessions.last_heard(conn, now);
        self.holds().roots(holders, hosts, self.coordinator.undecided_refs(), heard, now)
    }

    /// Forgets the closed connections that no host asks about, though all of theirs could.
    pub fn expire_holds(&mut self, now: Time) {
        let Self { sessions, transport, .. } = self;
        let is_away = |host| {
            // The answer to the probe counts in the next period.
            transport.map.hosts.contains_key(&host) && {
                transport.sound_out(host, now);
                !transport.is_sound(host, now)
            }
        };
        sessions.holds.expire(is_away, now);
    }

    /// Tells a worker that `host` has accepted its enrolment, if it is still on that connection.
    pub fn confirm_enrolment(&mut self, holder: &Holder, host: HostId, now: Time) {
        if let Some(conn) = self.holds().connection_of(holder) {
            self.sessions.notify(conn, Response::Enrolled(host), &self.transport, now);
        }
    }

    /// Ends the quiet connections of the workers that an operator has declared gone. If a worker is
    /// in fact still running, it gets no answers, and so reconnects and enrols again.
    pub fn condemn(&mut self, is_gone: impl Fn(&Holder) -> bool, now: Time) {
        for conn in
            self.holds().quiet_among(is_gone, |conn| self.sessions.last_heard(conn, now), now)
        {
            self.handle_left(conn, now);
        }
    }

    /// Ends every connection that has holds, and returns them for a deposit if that is safe.
    pub fn final_holds(&mut self, now: Time) -> Vec<(Holder, tessel_wire::reclaim::Bitmaps)> {
        if rules::DepositEndsConnections.kept() {
            self.holds().attached().into_iter().for_each(|conn| self.handle_left(conn, now));
        }
        let is_undecided = self.coordinator.undecided_refs().next().is_some();
        match is_undecided && rules::DepositWaitsForCommits.kept() {
            true => Vec::new(),
            false => self.holds().to_deposit(),
        }
    }

    /// The workers here that hold `var`, and those that are parked on it.
    pub fn why(&self, var: VarId, now: Time) -> Why {
        Why {
            holders: self.holds().holders_of(var, |conn| self.sessions.last_heard(conn, now), now),
            parked: self.parking.parked_on(var).map(|conn| self.holds().holder(conn)).collect(),
            ..Why::default()
        }
    }
}
