//! Where a gateway's connections meet [reclaiming](crate::reclaim).

use tessel_wire::reclaim::{TraceId, Why};
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::{NodeId, RequestId, SessionId, VarId};

use super::Gateway;
use crate::Time;
use crate::io::ConnId;
use crate::reclaim::Statement;

impl Gateway {
    /// A worker that holds a variable is likely to use it, and the next trace will mark it anyway.
    pub(super) fn change_holds(&mut self, conn: ConnId, taken: Vec<VarId>, dropped: Vec<VarId>) {
        for &VarId { host, .. } in &taken {
            if !self.held_on.contains(&host)
                && let Some(copies) = self.links.map.hosts.get(&host)
            {
                self.held_on.insert(host);
                self.expected.extend(copies.first().filter(|&&home| home != self.node));
            }
        }
        self.holds.change(conn, taken, dropped);
    }

    /// The nodes that it has lately come to expect requests for. Each host's is given only once.
    pub(crate) fn take_expected(&mut self) -> impl Iterator<Item = NodeId> {
        self.expected.drain(..)
    }

    /// Hears of a trace, and calls the roll if it has missed one.
    pub(crate) fn catch_up(&mut self, trace: TraceId, now: Time) {
        if self.holds.learn(trace) {
            for conn in self.conns.keys().copied().collect::<Vec<_>>() {
                self.respond(conn, RequestId::default(), Response::RollCall(trace), now);
            }
        }
    }

    pub(crate) fn report_holds(&mut self, now: Time) -> Statement {
        self.holds.report(|conn| self.conns.get(&conn).map_or(now, |conn| conn.heard), now)
    }

    /// A worker that is still on such a connection gets no more answers, and so makes another.
    pub(crate) fn forget_holders(&mut self, holders: &[(SessionId, u32)], now: Time) {
        for conn in self.holds.forget(holders) {
            self.handle_left(conn, now);
        }
    }

    /// Only a release is still good, whoever it comes from.
    pub(super) fn handle_forgotten(&mut self, message: FromWorker, now: Time) {
        if let Request::Release(receipt) = message.request {
            self.release(receipt.id, receipt.hosts, receipt.timestamp, now);
        }
    }

    /// Who holds `var` here, and who is parked on it.
    pub(crate) fn why(&self, var: VarId, now: Time) -> Why {
        let heard = |conn| self.conns.get(&conn).map_or(now, |conn| conn.heard);
        Why {
            holders: self.holds.holders_of(var, heard, now),
            parked: self.parks.on(var).map(|conn| self.holds.holder(conn)).collect(),
            ..Why::default()
        }
    }
}
