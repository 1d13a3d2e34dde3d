//! Noticing that a replica's log has stopped, whatever the cause.
//!
//! A replica is *stalled* once it has known of an entry that it has not applied, and has made no
//! progress, for [`STALL_TIMEOUT`]. Progress is applying an entry or receiving part of a snapshot. An
//! election is not progress, so leaders that take turns at failing to commit are noticed too.
//!
//! A follower that receives no entries would not know that it is missing any, so its leader tells
//! it.

use tessel_base::Time;
use tessel_wire::replica::Body;

use super::Replica;
use crate::timing::LAGGARD_TICKS;
use crate::timing::STALL_TIMEOUT;

/// See the [module](self).
#[derive(Default)]
pub struct Stall {
    /// The applied index and the count of snapshot chunks, as of the last poll.
    progress: (u64, u64),
    /// Since when the replica has had something to apply and has made no progress.
    waiting_since: Option<Time>,
    is_stalled: bool,
    /// The end of the leader's log, if a leader has said that this replica is behind it.
    leaders_end: u64,
}

impl Stall {
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn hear_of(&mut self, leaders_end: u64) {
        self.leaders_end = leaders_end;
    }

    pub fn next_timer(&self) -> Time {
        let waiting_since = self.waiting_since.filter(|_| !self.is_stalled);
        waiting_since.map_or(Time::NEVER, |since| since + STALL_TIMEOUT)
    }
}

impl Replica {
    pub(super) fn watch_for_stall(&mut self, now: Time) {
        let (applied, end) = (self.consensus.applied(), self.end().index);
        let progress = (applied, self.chunks_received());
        let stall = &mut self.stall;
        if std::mem::replace(&mut stall.progress, progress) != progress {
            // A later leader's log may be shorter. A leader that is still ahead will say so again.
            (stall.waiting_since, stall.leaders_end) = (None, 0);
        }
        let is_waiting = applied < end.max(stall.leaders_end);
        stall.waiting_since = is_waiting.then(|| stall.waiting_since.unwrap_or(now));
        stall.is_stalled = stall.waiting_since.is_some_and(|since| now - since >= STALL_TIMEOUT);
    }

    /// Tells each follower that lacks entries, and has acknowledged nothing for a second, that it
    /// is behind.
    pub(super) fn tell_laggards(&mut self) {
        let end = self.end().index;
        for node in self.follower_nodes() {
            let matched = self.consensus.progress(node).matched;
            let Some(follower) = self.follower(node) else { continue };
            let is_stuck = std::mem::replace(&mut follower.matched, matched) == matched;
            follower.stuck_ticks =
                if is_stuck && matched < end { follower.stuck_ticks + 1 } else { 0 };
            if follower.stuck_ticks % LAGGARD_TICKS == LAGGARD_TICKS - 1 {
                self.tell(node, Body::Behind { end });
            }
        }
    }
}
