//! Keeps the large answers that wait for all workers together within a budget of memory.
//!
//! An answer's size is known only once it has come. So one that does not fit is dropped, and its request waits in a
//! line. When its turn comes, the worker is told to [ask again](Response::Later), and room is reserved for the answer.
//!
//! - A worker may always be owed [`ALLOWANCE_BYTES`], so small answers never wait.
//! - Workers take turns one answer at a time, and a newcomer passes no one.
//! - A worker that has stopped cannot keep others waiting. Its reservation lapses, and if it holds a part of the
//!   budget it loses its connection.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tessel_base::ConnId;
use tessel_wire::worker::{Response, ToWorker};
use tessel_wire::{RequestId, Timestamp};

use super::bulk;

const ALLOWANCE_BYTES: usize = 64 << 10;
/// How long room is reserved. The worker keeps its turn after that.
const RESERVATION: Duration = Duration::from_millis(250);
/// While others wait, a worker is dropped once it has read nothing of its large answers for this long.
pub const STALL_LIMIT: Duration = Duration::from_secs(2);

/// See the [module](self).
pub struct Turns {
    pub budget_bytes: usize,
    /// The sum of the readers' shares.
    held_bytes: usize,
    readers: FxHashMap<ConnId, Reader>,
    /// Each worker that has requests waiting, once.
    line: VecDeque<ConnId>,
    /// When each reservation lapses, whose it is, and its size. The oldest is first.
    reservations: VecDeque<(Instant, ConnId, usize)>,
}

/// A worker that is owed large answers.
#[derive(Default)]
struct Reader {
    /// The most that has been unsent since that was last within the allowance. A buffer shrinks only when it is empty.
    share_bytes: usize,
    unsent_bytes: usize,
    /// When the worker last read, or began to hold a share.
    read_at: Option<Instant>,
    /// The requests that wait, with the sizes of the answers that were dropped.
    waiting: VecDeque<(RequestId, usize)>,
    /// How many requests the worker has been told to repeat.
    turns: usize,
    /// The clock and the credits of its latest message, which a later one must not take back.
    latest: (Timestamp, u32),
}

/// What to do with a message.
pub enum Verdict {
    Send,
    SendInstead(ToWorker),
    Drop,
}

impl Turns {
    pub fn new() -> Self {
        let (readers, line, reservations) = Default::default();
        Self { budget_bytes: usize::MAX, held_bytes: 0, readers, line, reservations }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Judges a message for a worker that has `unsent` bytes.
    #[inline]
    pub fn judge(&mut self, id: ConnId, message: &ToWorker, unsent: usize) -> Verdict {
        if self.readers.is_empty() { Verdict::Send } else { self.weigh(id, message, unsent) }
    }

    #[cold]
    fn weigh(&mut self, id: ConnId, message: &ToWorker, unsent: usize) -> Verdict {
        let latest = (message.clock, message.credits);
        self.readers.entry(id).and_modify(|reader| reader.latest = latest);
        let bytes = bulk::weight(message);
        let Some(lighter) = bulk::spare(message).filter(|_| unsent + bytes > ALLOWANCE_BYTES)
        else {
            return Verdict::Send;
        };
        let has_turn = lighter.response == Response::Later && self.use_turn(id);
        let fits = match has_turn {
            true => self.held_bytes < self.budget_bytes,
            false => self.line.is_empty() && self.has_room(),
        };
        if fits {
            return Verdict::Send;
        }
        // A wakeup cannot wait, and does without what was read ahead for it.
        if lighter.response != Response::Later {
            return Verdict::SendInstead(lighter);
        }
        let reader = self.readers.entry(id).or_default();
        match (reader.waiting.is_empty(), has_turn) {
            (true, true) => self.line.push_front(id),
            (true, false) => self.line.push_back(id),
            (false, _) => {}
        }
        reader.waiting.push_back((message.id, bytes));
        reader.latest = latest;
        Verdict::Drop
    }

    fn use_turn(&mut self, id: ConnId) -> bool {
        let Some(reader) = self.readers.get_mut(&id).filter(|it| it.turns > 0) else {
            return false;
        };
        reader.turns -= 1;
        let place = self.reservations.iter().position(|&(_, owner, _)| owner == id);
        place.and_then(|place| self.reservations.remove(place));
        true
    }

    fn has_room(&self) -> bool {
        let reserved: usize = self.reservations.iter().map(|&(.., bytes)| bytes).sum();
        self.held_bytes + reserved < self.budget_bytes
    }

    /// Notes that a worker now has `unsent` bytes.
    #[inline]
    pub fn note_unsent(&mut self, id: ConnId, unsent: usize) {
        if unsent > ALLOWANCE_BYTES || !self.readers.is_empty() {
            self.recount(id, unsent);
        }
    }

    #[cold]
    fn recount(&mut self, id: ConnId, unsent: usize) {
        let reader = self.readers.entry(id).or_default();
        let share = if unsent > ALLOWANCE_BYTES { reader.share_bytes.max(unsent) } else { 0 };
        if share == 0 || reader.share_bytes == 0 || unsent < reader.unsent_bytes {
            reader.read_at = (share > 0).then(Instant::now);
        }
        self.held_bytes = self.held_bytes + share - reader.share_bytes;
        (reader.share_bytes, reader.unsent_bytes) = (share, unsent);
        // A worker may have no use for its turn, so that ends once the rush is over.
        if self.line.is_empty() && self.reservations.back().is_none_or(|it| it.0 <= Instant::now())
        {
            self.reservations.clear();
            reader.turns = 0;
        }
        if share == 0 && reader.waiting.is_empty() && reader.turns == 0 {
            self.readers.remove(&id);
        }
    }

    pub fn forget(&mut self, id: ConnId) {
        if let Some(reader) = self.readers.remove(&id) {
            self.held_bytes -= reader.share_bytes;
            self.line.retain(|&other| other != id);
        }
    }

    /// The next worker whose turn has come, and the message that tells it.
    pub fn next(&mut self, now: Instant) -> Option<(ConnId, ToWorker)> {
        while self.reservations.pop_front_if(|(until, ..)| *until <= now).is_some() {}
        let id = *self.line.front().filter(|_| self.has_room())?;
        let reader =
            self.readers.get_mut(&id).expect("a worker leaves the line as it is forgotten");
        let (request, bytes) = reader.waiting.pop_front().expect("it is in the line");
        reader.turns += 1;
        self.line.pop_front();
        self.line.extend((!reader.waiting.is_empty()).then_some(id));
        self.reservations.push_back((now + RESERVATION, id, bytes));
        let (clock, credits) = reader.latest;
        Some((id, ToWorker { id: request, clock, credits, response: Response::Later }))
    }

    /// A worker that has stopped reading, and keeps others waiting.
    pub fn stalled(&self, now: Instant) -> Option<ConnId> {
        let others_wait = |id: ConnId| self.line.iter().any(|&other| other != id);
        let mut readers = self
            .readers
            .iter()
            .filter(|(_, it)| it.read_at.is_some_and(|at| at + STALL_LIMIT <= now));
        readers.find_map(|(&id, _)| others_wait(id).then_some(id))
    }

    pub fn is_anyone_waiting(&self) -> bool {
        !self.line.is_empty()
    }

    /// When to look for turns and stalls again.
    pub fn next_timer(&self, now: Instant) -> Option<Instant> {
        self.is_anyone_waiting().then(|| now + RESERVATION / 5)
    }
}
