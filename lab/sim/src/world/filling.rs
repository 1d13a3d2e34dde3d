//! Disks and memories that fill up.
//!
//! A node is told of its fullness whenever that changes, and as it starts. An exhausted disk saves no
//! snapshot, and its runs wait for room. Its log goes on, as a real one does to the end of its segment.

use std::time::Duration;

use tessel_io::disk::DiskEvent;
use tessel_io::{Fullness, Input};
use tessel_wire::capacity::Headroom;
use tessel_wire::{HostId, NodeId};

use super::{Event, World};
use crate::dice::{ms, us};

/// The pause before a write that found the disk full is tried again.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

impl World {
    pub(super) fn is_exhausted(&mut self, node: NodeId) -> bool {
        self.machine(node).fullness == Fullness::Exhausted
    }

    pub(super) fn fill(&mut self, node: NodeId, fullness: Fullness) {
        if std::mem::replace(&mut self.machine(node).fullness, fullness) != fullness {
            self.history.borrow_mut().filled.insert(node);
            self.feed(node, Input::Fullness(fullness));
        }
    }

    /// Tells a node that its disk is exhausted, though the little that is left still takes small files.
    pub fn all_but_fill(&mut self, node: NodeId) {
        self.history.borrow_mut().filled.insert(node);
        self.feed(node, Input::Fullness(Fullness::Exhausted));
    }

    /// Tells a node how much room it has, if it is up.
    pub fn measure(&mut self, node: NodeId, headroom: Headroom) {
        if let Some(process) = &mut self.machine(node).process {
            process.node.note_headroom(&[headroom], |_| 0..=u64::MAX);
        }
    }

    pub(super) fn report_fullness_at_start(&mut self, node: NodeId) {
        let fullness = self.machine(node).fullness;
        if fullness != Fullness::Roomy {
            self.feed(node, Input::Fullness(fullness));
        }
    }

    pub(super) fn load_shelved(&mut self, node: NodeId, host: HostId) {
        self.probes.hit("shelved state loaded");
        let snapshot = self.machine(node).disk.durable_state.replicas[&host].snapshot.clone();
        let event = DiskEvent::Loaded(host, snapshot.expect("a shelved state is saved").into());
        let takes = self.dice.span(us(200), ms(30));
        self.after_disk(node, takes, |node, life| Event::Fetched(node, life, event));
    }

    /// Ends the saving of the node's oldest snapshot, in one way or the other.
    pub(super) fn save_if_room(&mut self, node: NodeId) -> Option<DiskEvent> {
        if !self.is_exhausted(node) {
            return self.machine(node).disk.finish_save();
        }
        self.probes.hit("snapshot did not fit");
        self.machine(node).disk.give_up_save()
    }
}
