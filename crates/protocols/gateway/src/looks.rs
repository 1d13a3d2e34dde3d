//! Carrying a host's [`Look`] to another host, and the answer back. A leader has no routes of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::deferred::{Look, Sight};
use tessel_wire::host::Request;
use tessel_wire::{HostId, RequestId};

use crate::timing;
use crate::transport::{Purpose, Transport};

/// The looks that are out, oldest first, each with the host that it is for.
#[derive(Clone, Debug, Default)]
pub struct Looks {
    out: BTreeMap<u64, (Time, RequestId, HostId, Arc<Look>)>,
    sent: u64,
}

impl Looks {
    pub fn send(&mut self, from: HostId, look: Arc<Look>, transport: &mut Transport, now: Time) {
        let Some(to) = look.guard.first().map(|var| var.host) else { return };
        self.sent += 1;
        let id = transport.ask(to, Request::Look(look.clone()), Purpose::Look(self.sent), now);
        self.out.insert(self.sent, (now + timing::LOST_AFTER, id, from, look));
    }

    pub fn on_sight(&mut self, number: u64, sight: Sight, transport: &mut Transport) {
        if let Some((.., host, look)) = self.out.remove(&number) {
            transport.tell(host, Request::Saw(look, sight));
        }
    }

    /// Gives up the looks that have long had no answer. Their hosts make new ones if they need to.
    pub fn poll(&mut self, transport: &mut Transport, now: Time) {
        while let Some(first) = self.out.first_entry().filter(|it| it.get().0 <= now) {
            transport.cancel(first.remove().1);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.out.values().next().map_or(Time::NEVER, |it| it.0)
    }
}
