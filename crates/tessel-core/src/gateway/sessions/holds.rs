//! The references that workers hold, which are roots for [garbage collection](crate::reclaim).

use tessel_wire::reclaim::TraceId;
use tessel_wire::worker::Response;
use tessel_wire::{NodeId, VarId};

use super::Sessions;
use crate::Time;
use crate::gateway::transport::Transport;
use crate::io::ConnId;
use crate::reclaim::Statement;

impl Sessions {
    /// Records the references that a worker has taken and dropped.
    ///
    /// The worker is likely to use a variable that it holds, and the next trace will mark the
    /// variable in any case. So the driver is told to expect traffic for the variable's host.
    pub fn change_holds(
        &mut self,
        conn: ConnId,
        taken: Vec<VarId>,
        dropped: Vec<VarId>,
        transport: &Transport,
    ) {
        for &VarId { host, .. } in &taken {
            if !self.held_hosts.contains(&host)
                && let Some(replicas) = transport.map.hosts.get(&host)
            {
                self.held_hosts.insert(host);
                self.expected.extend(replicas.first().filter(|&&home| home != transport.node));
            }
        }
        self.holds.change(conn, taken, dropped);
    }

    /// The nodes to which the driver should get a link ready. Each host's home is given only once.
    pub fn take_expected(&mut self) -> impl Iterator<Item = NodeId> {
        self.expected.drain(..)
    }

    /// Learns of a trace. If the gateway has missed one, every worker is sent a roll call.
    pub fn catch_up(&mut self, trace: TraceId, transport: &Transport, now: Time) {
        if self.holds.learn(trace) {
            for conn in self.conns.keys().copied().collect::<Vec<_>>() {
                self.notify(conn, Response::RollCall(trace), transport, now);
            }
        }
    }

    pub fn on_roll_call_answer(&mut self, conn: ConnId, trace: TraceId) {
        self.conns.get_mut(&conn).expect("an answer comes from a connection").roll_call = trace;
    }

    /// The last trace that is sure to count the holds of the worker on `conn`. Its commits carry it.
    pub fn vouch(&self, conn: ConnId) -> TraceId {
        self.holds.vouch(self.conns[&conn].roll_call)
    }

    /// This gateway's roots for the current trace.
    pub fn report_holds(&mut self, now: Time) -> Statement {
        self.holds.report(|conn| self.conns.get(&conn).map_or(now, |conn| conn.last_heard), now)
    }
}
