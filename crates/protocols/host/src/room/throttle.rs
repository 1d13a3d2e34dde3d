//! Slowing a host's writers, while its leader has no memory for their pace.
//!
//! Snapshots, backups and followers that are catching up all keep what is overwritten or logged until they are
//! done. So they take memory at the rate at which the host is written, even if it does not grow.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::Part;

const BYTES_PER_SECOND: u64 = 1 << 20;
/// Parts up to this size have a rate of their own, so that they do not wait behind large ones.
const SMALL_BYTES: usize = 4 << 10;
/// How far ahead of the rate the writers may be.
const BURST: Duration = Duration::from_millis(100);

/// When the small parts, and the large ones, that have been accepted are paid for. It is `None` while off.
#[derive(Clone, Copy, Debug, Default)]
pub struct Throttle(Option<[Time; 2]>);

impl Throttle {
    pub fn set(&mut self, is_on: bool) {
        self.0 = is_on.then(|| self.0.unwrap_or_default());
    }

    pub(crate) fn holds_back(&self, part: &Part, now: Time) -> bool {
        self.0.is_some_and(|paid_at| paid_at[class(part)] > now + BURST)
    }

    pub(crate) fn note_accepted(&mut self, part: &Part, now: Time) {
        if let Some(paid_at) = self.0.as_mut().map(|it| &mut it[class(part)]) {
            let cost_us = part.weight() as u64 * 1_000_000 / BYTES_PER_SECOND;
            *paid_at = now.max(*paid_at) + Duration::from_micros(cost_us);
        }
    }
}

fn class(part: &Part) -> usize {
    usize::from(part.weight() > SMALL_BYTES)
}
