//! Telling workers that this node may be cut off, so that they look for a better one.
//!
//! A parked call sends no requests, so its gateway would never notice a partition. But a node's
//! replicas hear from their leaders all the time. While one of them does not, the gateway probes
//! the hosts that its workers are parked on. A healthy node therefore spends nothing on this, and
//! one dead host does not make every worker look for another node.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::HostId;

use super::Transport;
use crate::io::ConnId;
use crate::{Time, timing};

#[derive(Clone, Debug, Default)]
pub struct CutOffCheck {
    /// When to check whether the hosts that workers are parked on can be reached.
    next_look: Option<Time>,
    /// Whether the node seemed to be partitioned at the last check. It is `None` until the node has
    /// first been in touch with the cluster.
    was_partitioned: Option<bool>,
}

impl CutOffCheck {
    /// Records whether the node has any reason to think that it is cut off. Returns whether that
    /// changed.
    pub fn set_partitioned(&mut self, is_partitioned: bool, has_parks: bool, now: Time) -> bool {
        let has_changed = self.was_partitioned == Some(!is_partitioned);
        self.was_partitioned =
            (self.was_partitioned.is_some() || !is_partitioned).then_some(is_partitioned);
        let should_look = is_partitioned && has_parks;
        self.next_look =
            should_look.then(|| self.next_look.unwrap_or(now + timing::CUT_OFF_CHECK_INTERVAL));
        has_changed
    }

    pub fn next_timer(&self) -> Time {
        self.next_look.unwrap_or(Time::NEVER)
    }

    /// Returns the connections that are `parked` on an unreachable host, each with that host.
    pub fn poll(
        &mut self,
        parked: impl Iterator<Item = (HostId, ConnId)>,
        transport: &mut Transport,
        now: Time,
    ) -> BTreeMap<ConnId, HostId> {
        let mut cut_off = BTreeMap::new();
        if let Some(next_look) = self.next_look.as_mut().filter(|at| **at <= now) {
            *next_look = now + timing::CUT_OFF_CHECK_INTERVAL;
            for (host, conn) in parked.collect::<BTreeSet<_>>() {
                transport.sound_out(host, now);
                cut_off.extend(transport.is_unreachable(host, now).then_some((conn, host)));
            }
        }
        cut_off
    }
}
