//! Telling workers that this node may be cut off, so that they look for a better one.
//!
//! A park sends nothing, so its gateway would never notice. But a node's replicas hear their leaders
//! all the time. Only while one of them does not are the hosts that are parked on asked for a word,
//! so a healthy node spends nothing on this, and a dead host does not set every worker searching.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::HostId;

use super::Transport;
use crate::io::ConnId;
use crate::{Time, timing};

#[derive(Clone, Debug, Default)]
pub struct CutOffCheck {
    /// When to see whether the hosts that are parked on can be reached.
    next_look: Option<Time>,
    /// Whether its node was adrift when last asked. Nothing until it first was not.
    was_partitioned: Option<bool>,
}

impl CutOffCheck {
    /// Records whether the node has any reason to think that it is cut off. Says if that changed.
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
