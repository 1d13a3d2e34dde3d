//! The references that workers hold, which are roots for garbage collection.

use tessel_base::ConnId;
use tessel_wire::{Block, NodeId, VarId};

use super::Sessions;
use crate::transport::Transport;

impl Sessions {
    /// Records the references that a worker has taken and dropped.
    ///
    /// A worker is likely to use a variable that it holds, so the driver is told to prepare a link
    /// to the variable's host.
    pub fn change_holds(
        &mut self,
        conn: ConnId,
        taken: impl IntoIterator<Item = (Block, u64)>,
        dropped: Vec<VarId>,
        transport: &Transport,
    ) {
        let taken = taken.into_iter().inspect(|&(Block(VarId { host, .. }), _)| {
            if !self.held_hosts.contains(&host)
                && let Some(replicas) = transport.map.hosts.get(&host)
            {
                self.held_hosts.insert(host);
                self.expected.extend(replicas.first().filter(|&&home| home != transport.node));
            }
        });
        self.holds.change(conn, taken, dropped);
    }

    /// The nodes to which the driver should get a link ready. Each host's home is given only once.
    pub fn take_expected(&mut self) -> impl Iterator<Item = NodeId> {
        self.expected.drain(..)
    }
}
