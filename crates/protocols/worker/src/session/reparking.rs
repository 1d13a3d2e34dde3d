//! The parks that a new connection has yet to be sent.
//!
//! A node can take a second to read all of a worker's parks, and a wakeup must not wait for that. Many parks
//! usually have few keys between them. So the first park to have read each version of a key is its **scout**, and the
//! scouts go first. Once a scout has ended, the parks that relied on it go next.
//!
//! - Every park is sent once, whatever becomes of the scouts.
//! - Parks are sent only as fast as the connection takes them, so other requests pass those that wait.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::worker::Parked;
use tessel_wire::{Key, RequestId, Timestamp};

/// No more parks are sent while the driver has this much to write.
pub const UNWRITTEN_BYTES: usize = 256 << 10;
/// With more versions than this to watch, scouts would be too slow to help. Further parks then keep their order.
const MAX_VERSIONS: usize = 1 << 16;

/// See the [module](self).
#[derive(Default)]
pub struct Reparking {
    waiting: BTreeSet<RequestId>,
    /// Those that go ahead of the others, unless they have left `waiting` already.
    first: VecDeque<RequestId>,
    /// The parks that rely on each scout.
    followers: FxHashMap<RequestId, Vec<RequestId>>,
    /// When to send more.
    pub resume_at: Time,
}

impl Reparking {
    pub fn new<'a>(parks: impl Iterator<Item = (RequestId, &'a [Parked])>) -> Self {
        let (mut new, mut all) = (Self::default(), Vec::new());
        // For each version, the place of its scout in `first` and in `followers`.
        let mut scouts = FxHashMap::<(Key, Timestamp), usize>::default();
        let mut followers = Vec::<Vec<RequestId>>::new();
        for (id, reads) in parks {
            all.push(id);
            if scouts.len() >= MAX_VERSIONS {
                continue;
            }
            let (own, known) = (followers.len(), scouts.len());
            for read in reads {
                let scout = *scouts.entry((read.key, read.version)).or_insert(own);
                if let Some(list) = followers.get_mut(scout).filter(|it| it.last() != Some(&id)) {
                    list.push(id);
                }
            }
            if scouts.len() > known {
                new.first.push_back(id);
                followers.push(Vec::new());
            }
        }
        new.followers =
            new.first.iter().copied().zip(followers).filter(|it| !it.1.is_empty()).collect();
        new.waiting = all.into_iter().collect();
        new
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    #[inline(always)]
    pub fn due(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.resume_at }
    }

    pub fn take_next(&mut self) -> Option<RequestId> {
        let mut first = std::iter::from_fn(|| self.first.pop_front());
        let next = first.find(|id| self.waiting.remove(id)).or_else(|| self.waiting.pop_first());
        self.free_if_empty();
        next
    }

    /// Notes that a request has been answered or cancelled. If it was a scout, its key may have changed.
    #[cold]
    pub fn note_ended(&mut self, id: RequestId) {
        self.waiting.remove(&id);
        self.first.extend(self.followers.remove(&id).into_iter().flatten());
        self.free_if_empty();
    }

    fn free_if_empty(&mut self) {
        if self.is_empty() {
            *self = Self::default();
        }
    }
}
