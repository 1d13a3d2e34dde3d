//! The **board**: a shared bitmap of the channels that need the node's attention, so that it need
//! not look at them all. Each channel has one bit, whose number is the channel's **seat**.
//!
//! A worker sets its bit, and then checks whether the node is asleep. The node announces that it is
//! going to sleep, and then checks the bits. So one of the two always sees the other. Only the node
//! clears its own flag, so a worker that dies before it wakes the node does not stop other workers
//! from waking it.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// How many shared-memory channels a node can have.
pub const SEATS: usize = 1 << 14;
const WORD_SEATS: usize = u64::BITS as usize;

#[repr(C)]
pub struct Board {
    asleep: AtomicU32,
    marks: [AtomicU64; SEATS / WORD_SEATS],
}

impl Board {
    /// Sets a seat's bit. Returns whether the node is asleep.
    pub fn mark(&self, seat: usize) -> bool {
        self.marks[seat / WORD_SEATS].fetch_or(1 << (seat % WORD_SEATS), SeqCst);
        self.asleep.load(SeqCst) != 0
    }

    pub fn set_asleep(&self, asleep: bool) {
        self.asleep.store(asleep.into(), SeqCst);
    }

    pub fn has_marks(&self, seats: usize) -> bool {
        self.marked_words(seats).next().is_some()
    }

    pub fn take(&self, seats: usize) -> impl Iterator<Item = usize> {
        self.marked_words(seats).flat_map(|(first, word)| {
            let rest = |bits: &u64| Some(bits & bits.checked_sub(1)?);
            let bits = std::iter::successors(Some(word.swap(0, SeqCst)), rest);
            bits.take_while(|&bits| bits != 0)
                .map(move |bits| first + bits.trailing_zeros() as usize)
        })
    }

    fn marked_words(&self, seats: usize) -> impl Iterator<Item = (usize, &AtomicU64)> {
        let words = (0..seats).step_by(WORD_SEATS).zip(&self.marks);
        words.filter(|(_, word)| word.load(SeqCst) != 0)
    }
}

/// See the test of the rings' layout.
#[test]
fn the_layout_is_that_of_release_0_2() {
    assert_eq!((std::mem::offset_of!(Board, marks), size_of::<Board>()), (8, 2056));
    assert_eq!(crate::DESCRIPTORS, 5);
}
