//! The priority that the hosts give a call. [`Priorities::assign`] is the one place that works it
//! out.
//!
//! A priority is a timestamp, and the older call wins. Workers may lie, so the gateway accepts only
//! an age that it has itself seen elapse.
//!
//! - A priority that is new to the gateway has its age capped at [`timing::MAX_CLAIMED_AGE`]. So a
//!   call that has waited that long is ahead of every forged priority that is yet to come.
//! - A first attempt takes no locks, and may be slow. So if a call's priority was young enough when
//!   one of its requests started, the gateway still accepts that priority for a while after the
//!   answer. The gateway does so only once, so that a worker cannot reuse an old priority for other
//!   calls.
//! - Just after a restart or a failover, which no worker can cause, any age is accepted of a call that
//!   began before its connection did. Workers then move between nodes, and would otherwise lose their places
//!   in the wait queues. A call that has only been waiting for admission has no place to lose. With its whole
//!   age, each call of a backlog would come back ahead of the reader that its commit had given way to.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::{Clock, ConnId, Time};
use tessel_wire::{Priority, Timestamp};

use crate::{rules, timing};

/// Why a call needs a priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// The call reads.
    Read,
    /// The call asks for its first lock, on this connection.
    Lock(ConnId),
    /// The call commits without holding any lock. It gets a new priority, because with its claimed
    /// age it would pass the read barriers that hosts raised while the commit waited to be sent.
    Commit,
    /// The call has been woken. It gets a new priority, because the one that it claims dates from
    /// when it parked. With that age it would take away the items that are reserved for calls about
    /// to commit.
    Wake,
    /// The call has overrun its hold limit, and goes to the back of every wait queue.
    Overrun,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Priorities {
    /// The last timestamp that replaced a claimed one. Each is later than the one before.
    last_capped: Timestamp,
    /// Until this time, the calls that have moved here may have any age.
    uncapped_until: Time,
    /// When each connection began.
    pub joined_at: FxHashMap<ConnId, Time>,
    /// The priorities that the gateway has seen grow old, in two generations. Each generation has
    /// its expiry time, and the newer is first.
    aged: [(Time, FxHashSet<Priority>); 2],
}

impl Priorities {
    pub fn on_failover(&mut self, now: Time) {
        self.uncapped_until = now + timing::FAILOVER_WINDOW;
    }

    pub fn accepts(
        &self,
        priority: Priority,
        conn: Option<ConnId>,
        clock: Timestamp,
        now: Time,
    ) -> bool {
        let has_moved = || {
            let joined_at = conn.and_then(|conn| self.joined_at.get(&conn));
            joined_at.is_some_and(|&at| now - at <= age(priority, clock) + timing::MAX_CLAIMED_AGE)
                || !rules::OnlyMovedCallsKeepAnyAge.kept()
        };
        priority.drawn >= oldest_accepted(clock)
            || (now < self.uncapped_until && has_moved())
            || self.knows(priority, now)
    }

    /// Remembers a priority that has grown old during a request which started at `since`.
    pub fn observe_age(&mut self, priority: Priority, since: Time, clock: Timestamp, now: Time) {
        let age = age(priority, clock);
        if age > timing::MAX_CLAIMED_AGE / 2
            && (age <= timing::MAX_CLAIMED_AGE + (now - since) || self.knows(priority, now))
        {
            if self.aged[0].0 < now + timing::AGE_MEMORY {
                self.aged[1] = std::mem::take(&mut self.aged[0]);
                self.aged[0].0 = now + 2 * timing::AGE_MEMORY;
            }
            self.aged[0].1.insert(priority);
        }
    }

    /// Forgets a priority whose call now has a record. Otherwise the call could leave and come back
    /// for ever, and be the oldest each time.
    pub fn forget(&mut self, priority: Priority) {
        self.aged.iter_mut().for_each(|(_, priorities)| _ = priorities.remove(&priority));
    }

    fn knows(&self, priority: Priority, now: Time) -> bool {
        self.aged.iter().any(|(until, priorities)| now < *until && priorities.contains(&priority))
    }

    /// Works out the priority that the hosts are to know a call by.
    pub fn assign(
        &mut self,
        claimed: Priority,
        occasion: Occasion,
        clock: &mut Clock,
        now: Time,
    ) -> Priority {
        let conn = if let Occasion::Lock(conn) = occasion { Some(conn) } else { None };
        let drawn = match occasion {
            Occasion::Read | Occasion::Lock(_)
                if self.accepts(claimed, conn, clock.read(now), now) =>
            {
                claimed.drawn
            }
            Occasion::Read | Occasion::Lock(_) => {
                self.last_capped = oldest_accepted(clock.read(now)).max(self.last_capped.next());
                self.last_capped
            }
            Occasion::Commit | Occasion::Wake | Occasion::Overrun => clock.draw(now),
        };
        Priority { drawn, ..claimed }
    }
}

fn age(priority: Priority, clock: Timestamp) -> Duration {
    Duration::from_micros(clock.0.saturating_sub(priority.drawn.0))
}

fn oldest_accepted(clock: Timestamp) -> Timestamp {
    Timestamp(clock.0.saturating_sub(timing::MAX_CLAIMED_AGE.as_micros() as u64))
}

#[test]
fn an_old_priority_is_believed_only_just_after_a_failover() {
    let (mut priorities, priority, clock) =
        (Priorities::default(), Priority::default(), Timestamp(1 << 40));
    priorities.joined_at.insert(ConnId(1), Time(0));
    let assign = |priorities: &mut Priorities, now| {
        let mut running = Clock::default();
        running.observe(clock, now);
        priorities.assign(priority, Occasion::Lock(ConnId(1)), &mut running, now)
    };
    assert_ne!(assign(&mut priorities, Time(0)), priority);
    priorities.on_failover(Time(0));
    assert_eq!(assign(&mut priorities, Time(0) + timing::FAILOVER_WINDOW / 2), priority);
    assert_ne!(assign(&mut priorities, Time(0) + timing::FAILOVER_WINDOW), priority);
}

#[test]
fn and_only_if_its_call_began_before_its_connection() {
    let (mut priorities, now, clock) = (Priorities::default(), Time(5_000_000), Timestamp(1 << 40));
    let aged = |micros| Priority { drawn: Timestamp(clock.0 - micros), ..Priority::default() };
    priorities.joined_at.insert(ConnId(1), Time(2_000_000));
    priorities.on_failover(now);
    let is_accepted = |micros| priorities.accepts(aged(micros), Some(ConnId(1)), clock, now);
    assert_eq!([4_000_000, 2_000_000].map(is_accepted), [true, false]);
}

#[test]
fn a_priority_is_believed_for_a_while_if_it_grew_old_during_a_request() {
    let (mut priorities, now, clock) = (Priorities::default(), Time(900_000), Timestamp(1 << 40));
    let aged = |micros| Priority { drawn: Timestamp(clock.0 - micros), ..Priority::default() };
    let (honest, forged) = (aged(1_000_000), aged(1_200_000));
    [honest, forged].into_iter().for_each(|it| priorities.observe_age(it, Time(0), clock, now));
    assert!(priorities.accepts(honest, None, clock, now + timing::AGE_MEMORY));
    assert!(!priorities.accepts(honest, None, clock, now + 2 * timing::AGE_MEMORY));
    assert!(!priorities.accepts(forged, None, clock, now));
}
