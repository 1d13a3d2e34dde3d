//! Keeping a connection's open requests within its gateway's limits, in number and in bytes.
//!
//! A request that asks for a lock may wait for a call of this same session. If such requests could
//! use all the room, the lock's holder could not send its commit, and none of them would ever end.
//! So each [`Class`] of request may use only a share of the room:
//!
//! - Requests for locks are sent while they use less than half. The rest wait here.
//! - A call that may hold locks already asks for more at once, until three quarters are used. Those
//!   that find even that full wait until less than half is used, so the room that a holder's answer
//!   frees is still there for its next request.
//! - Any other request waits for no call, and may use all the room.
//!
//! Small requests are not counted in bytes, so they pass the large ones that wait. Parks never wait.

use std::collections::BTreeSet;

use tessel_wire::demand::{charged_bytes, is_surely_small};
use tessel_wire::worker::Request;
use tessel_wire::{RequestId, frame, limits};

use crate::aside::rarely;
use crate::error::{Error, check_size};

/// The most that a request's id adds to its encoding.
const ID_BYTES: usize = 10;
/// No more large requests are sent while this many bytes of them are open. The last that is sent may
/// go well over. What is left of the connection's limit is for its parks.
const BYTES: usize = limits::CONNECTION_BYTES / 8 * 3;

/// What a request may have to wait for. The requests that wait here leave in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Lockless,
    MoreLocks,
    FirstLocks,
}

/// The room that one request takes.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    class: Class,
    bytes: usize,
}

impl Need {
    /// `has_locks` is whether the request's call may hold locks already. A park needs no room.
    /// It fails if the request is too large to send.
    #[inline(always)]
    pub fn of(request: &Request, has_locks: bool) -> Result<Option<Self>, Error> {
        let bytes = if is_surely_small(request) { 0 } else { measure(request)? };
        let class = match request {
            Request::Park(_) => return Ok(None),
            Request::Query { queries, .. }
                if queries
                    .iter()
                    .flat_map(|(_, query)| query.asks())
                    .any(|ask| ask.wants_lock()) =>
            {
                if has_locks {
                    Class::MoreLocks
                } else {
                    Class::FirstLocks
                }
            }
            _ => Class::Lockless,
        };
        Ok(Some(Self { class, bytes }))
    }

    fn lane(self) -> Lane {
        Lane { class: self.class, is_large: self.bytes > 0 }
    }
}

/// The bytes that a request is charged, unless it is too large.
#[cold]
fn measure(request: &Request) -> Result<usize, Error> {
    check_size(frame::encoded_len(request) + ID_BYTES, limits::TRANSACTION_BYTES)?;
    Ok(charged_bytes(request))
}

/// The requests in one lane wait for the same room, and leave oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    class: Class,
    is_large: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    count: usize,
    bytes: usize,
}

impl Load {
    fn has_room(self, quarters: usize, is_large: bool) -> bool {
        self.count < limits::OPEN_REQUESTS / 4 * quarters
            && (!is_large || self.bytes < BYTES / 4 * quarters)
    }
}

/// See the [module](self).
#[derive(Default)]
pub struct Room {
    /// The requests that have been sent and not answered, and those of them that ask for locks.
    all: Load,
    locking: Load,
    waiting: BTreeSet<(Lane, RequestId)>,
}

impl Room {
    /// How many requests are waiting.
    pub fn backlog(&self) -> usize {
        self.waiting.len()
    }

    /// Whether a request may be sent now. If not, it comes back from [`Self::next_ready`].
    #[inline(always)]
    pub fn admit(&mut self, id: RequestId, need: Need) -> bool {
        let quarters = if need.class == Class::MoreLocks { 3 } else { 2 };
        let fits = self.fits(need.lane(), quarters);
        if !fits {
            rarely(|| self.waiting.insert((need.lane(), id)));
        }
        fits
    }

    /// The waiting request to send next, if there is room for it. It waits until it is withdrawn.
    #[inline]
    pub fn next_ready(&self) -> Option<RequestId> {
        if self.waiting.is_empty() { None } else { self.first_that_fits() }
    }

    #[cold]
    fn first_that_fits(&self) -> Option<RequestId> {
        let fronts = std::iter::successors(self.waiting.first(), |&&(lane, _)| {
            self.waiting.range((lane, RequestId(u64::MAX))..).next()
        });
        let ready = fronts.filter(|(lane, _)| self.fits(*lane, 2));
        ready.min_by_key(|(lane, id)| (lane.class, *id)).map(|&(_, id)| id)
    }

    pub fn withdraw(&mut self, id: RequestId, need: Need) {
        self.waiting.remove(&(need.lane(), id));
    }

    /// Counts a request that is being sent.
    #[inline(always)]
    pub fn take(&mut self, need: Need) {
        self.change(need, |it| Load { count: it.count + 1, bytes: it.bytes + need.bytes });
    }

    /// Counts a request that has been answered or cancelled.
    #[inline(always)]
    pub fn give_back(&mut self, need: Need) {
        self.change(need, |it| Load { count: it.count - 1, bytes: it.bytes - need.bytes });
    }

    fn change(&mut self, need: Need, change: impl Fn(Load) -> Load) {
        self.all = change(self.all);
        if need.class != Class::Lockless {
            self.locking = change(self.locking);
        }
    }

    /// Whether there is room for a request, if those for locks may use this many `quarters`.
    fn fits(&self, Lane { class, is_large }: Lane, quarters: usize) -> bool {
        self.all.has_room(4, is_large)
            && (class == Class::Lockless || self.locking.has_room(quarters, is_large))
    }
}

#[test]
fn a_lock_holder_finds_room_however_many_requests_wait_for_its_lock() {
    for bytes in [0, limits::TRANSACTION_BYTES] {
        let (mut room, need) = (Room::default(), |class| Need { class, bytes });
        let mut ids = (1..).map(RequestId);
        let mut send = |room: &mut Room, class| {
            let is_sent = room.admit(ids.next().unwrap(), need(class));
            is_sent.then(|| room.take(need(class))).is_some()
        };
        for class in [Class::FirstLocks, Class::MoreLocks] {
            assert!(send(&mut room, class));
            (0..limits::OPEN_REQUESTS).for_each(|_| _ = send(&mut room, class));
        }
        // One of them is granted its lock. It asks for another, and then commits.
        room.give_back(need(Class::MoreLocks));
        assert_eq!(room.next_ready(), None);
        assert!(send(&mut room, Class::MoreLocks) && send(&mut room, Class::Lockless));
    }
}
