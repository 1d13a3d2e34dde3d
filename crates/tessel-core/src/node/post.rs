//! Messages on their way to other nodes.
//!
//! Packets are the cost, not messages. One that no one is waiting for stays here until a packet
//! goes to the same node anyway, or until it has waited long enough.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::Effect;
use crate::Time;
use crate::disk::DiskJob;

/// Well under the time after which anything is sent again.
const LINGER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Post {
    ready: Vec<Effect>,
    lingering: BTreeMap<NodeId, (Time, Vec<PeerMessage>)>,
    /// No later than the first of the lingering messages is due.
    due: Option<Time>,
    map: Option<Arc<ClusterMap>>,
}

impl Post {
    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.ready.push(Effect::Peer(to, message));
    }

    pub fn send_later(&mut self, to: NodeId, message: PeerMessage, now: Time) {
        self.due.get_or_insert(now + LINGER);
        self.lingering.entry(to).or_insert((now + LINGER, Vec::new())).1.push(message);
    }

    pub fn save(&mut self, map: Arc<ClusterMap>) {
        self.map = Some(map);
    }

    pub fn discard(&mut self, host: HostId) {
        self.ready.push(Effect::Disk(DiskJob::Discard(host)));
    }

    /// Adds what is ready to `effects`, of which those from `first` on are about to be carried out.
    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>, first: usize) {
        if let Some(map) = self.map.take() {
            // It comes first, as it has the addresses of new peers and the hosts of new copies.
            effects.insert(first, Effect::Disk(DiskJob::Map(map)));
        }
        effects.append(&mut self.ready);
        let mut leaving = Vec::new();
        for effect in &effects[first..] {
            if let Effect::Peer(to, _) = effect {
                leaving.extend(self.lingering.remove_entry(to));
            }
        }
        if self.due.is_some_and(|due| due <= now) {
            leaving.extend(self.lingering.extract_if(.., |_, (due, _)| *due <= now));
            self.due = self.lingering.values().map(|(due, _)| *due).min();
        }
        for (to, (_, messages)) in leaving {
            effects.extend(messages.into_iter().map(|message| Effect::Peer(to, message)));
        }
    }

    pub fn next_timer(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }
}
