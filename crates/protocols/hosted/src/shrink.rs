//! Decides when a replica takes a snapshot only to free the disk space of deleted variables.
//!
//! A collection deletes variables on every replica at once, and snapshots on every replica at once
//! would slow every commit. So each node waits for a different time. If a busy log causes an
//! ordinary snapshot meanwhile, no extra one is taken.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::NodeId;

use crate::timing;

/// How much must have been deleted since the last snapshot.
const FREED_BYTES: usize = 32 << 20;
const PLACES: u32 = 8;

pub struct Shrink {
    wait: Duration,
    pub due: Time,
}

impl Shrink {
    pub fn new(node: NodeId) -> Self {
        Self {
            wait: timing::SHRINK_DELAY + timing::SHRINK_STAGGER * (node.0 % PLACES),
            due: Time::NEVER,
        }
    }

    /// Returns whether to take a snapshot now.
    pub fn poll(&mut self, freed_bytes: usize, now: Time) -> bool {
        let is_worthwhile = freed_bytes >= FREED_BYTES;
        let is_due = is_worthwhile && self.due <= now;
        self.due =
            if is_worthwhile && !is_due { self.due.min(now + self.wait) } else { Time::NEVER };
        is_due
    }
}

#[test]
fn nodes_shrink_one_after_another_and_not_if_a_snapshot_came_first() {
    let second = |node, saved_at| {
        let mut shrink = Shrink::new(NodeId(node));
        let freed = |second| if second < saved_at { FREED_BYTES } else { 0 };
        (0..60).find(|&second| shrink.poll(freed(second), Time(0) + Duration::from_secs(second)))
    };
    assert_eq!([1, 2, 3].map(|node| second(node, 60)), [9, 13, 17].map(Some));
    assert_eq!([1, 2, 3].map(|node| second(node, 10)), [Some(9), None, None]);
}
