//! Telling hosts which empty values of tables have calls parked on them.
//!
//! A table forgets when each removed value last changed, except for the values that are **pinned**
//! (`host/reclaiming/purge.rs`). A pin belongs to its call and is in the host's log, so it outlasts the
//! call's connection, this gateway and the host's leader. No wakeup waits for a pin or depends on one.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::host::{Pin, Request};
use tessel_wire::{HostId, Key, Priority, limits};

use crate::transport::{Purpose, Transport};

/// The pins that each host is yet to be told to set or drop, in order.
#[derive(Clone, Debug, Default)]
pub struct Pins(BTreeMap<HostId, Vec<Pin>>);

impl Pins {
    pub fn change(&mut self, keys: &[Key], call: Priority, is_wanted: bool) {
        for &key in keys {
            self.0.entry(key.host()).or_default().push(Pin { key, call, is_wanted });
        }
    }

    pub fn send(&mut self, transport: &mut Transport, now: Time) {
        for (host, pins) in std::mem::take(&mut self.0) {
            for pins in pins.chunks(limits::BATCH) {
                transport.ask(host, Request::Pin(pins.into()), Purpose::Tidy, now);
            }
        }
    }
}
