//! A stream of bytes from one process to another.
//!
//! - Each side keeps its own count of bytes, and does not trust the other side's. A false count
//!   garbles the stream, but does nothing worse.
//! - A side that finds nothing to read, or no room to write, is alerted when that changes. It first
//!   sets a flag that it is waiting, and then looks once more, so no alert is lost.
//! - A writer that finds the ring empty goes back to its beginning, and both rings begin in the page of
//!   the counts. So a shared-memory channel that is keeping up uses one page, and the same few cache lines.
//!
//! Bytes are moved in atomic words, since the other side could be changing them. A word that is half
//! written is written again later, with the same first half.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use prefetch_index::prefetch_index;

use crate::memory::Shared;

/// A little more than a Unix socket's buffer. On a starved machine, each side may wait for a core every
/// time that a ring fills. Only the pages that have been written take up memory.
pub const RING_BYTES: usize = 256 << 10;
const WORD: usize = size_of::<u64>();
/// The two rings are interleaved in memory, in stripes of this many bytes.
const STRIPE: usize = 1 << 10;
const LINE: usize = 64;

#[repr(C)]
pub struct Rings {
    counts: [Counts; 2],
    stripes: [[[AtomicU64; STRIPE / WORD]; 2]; RING_BYTES / STRIPE],
}

#[repr(C, align(64))]
struct Counts {
    written: AtomicU64,
    read: AtomicU64,
    /// The count at which the writer last went back. It changes only while nothing is unread.
    origin: AtomicU64,
    /// Set if the reader has been alerted, and has not looked since.
    alerted: AtomicU32,
    wants_room: AtomicU32,
}

/// What came of a read or a write.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moved {
    /// How many bytes were moved. If that is fewer than asked, the ring is now empty or full, and
    /// there will be an alert when that changes.
    pub bytes: usize,
    /// Whether the other side is waiting, and must be alerted.
    pub alert: bool,
}

#[derive(Clone)]
struct Ring {
    rings: Arc<Shared<Rings>>,
    which: usize,
}

/// The end of a ring that bytes come out of.
pub struct Reader {
    ring: Ring,
    read: u64,
}

/// Shows whether a ring is empty, to a thread that does not read it.
pub struct Gauge(Ring);

/// The end of a ring that bytes go in at.
pub struct Writer {
    ring: Ring,
    written: u64,
    origin: u64,
}

pub fn node_ends(rings: Shared<Rings>) -> (Reader, Writer) {
    ends(rings, 0, 1)
}

pub fn worker_ends(rings: Shared<Rings>) -> (Reader, Writer) {
    ends(rings, 1, 0)
}

fn ends(rings: Shared<Rings>, incoming: usize, outgoing: usize) -> (Reader, Writer) {
    let rings = Arc::new(rings);
    let reader = Reader { ring: Ring { rings: rings.clone(), which: incoming }, read: 0 };
    (reader, Writer { ring: Ring { rings, which: outgoing }, written: 0, origin: 0 })
}

impl Ring {
    fn counts(&self) -> &Counts {
        &self.rings.counts[self.which]
    }

    /// Prefetches the counts, and the place where a short message will be.
    fn prefetch(&self) {
        prefetch_index(&self.rings.counts, self.which);
        for line in 0..3 {
            prefetch_index(&self.rings.stripes[0][self.which], line * LINE / WORD);
        }
    }

    /// Shows `visit` each word that holds some of `len` bytes from `start`, with where those are in
    /// the word and among the `len`.
    fn each_word(&self, start: u64, len: usize, mut visit: impl FnMut(&AtomicU64, Part, Part)) {
        let mut done = 0;
        while done < len {
            let at = (start as usize).wrapping_add(done) % RING_BYTES;
            let (skip, count) = (at % WORD, (WORD - at % WORD).min(len - done));
            let word = &self.rings.stripes[at / STRIPE][self.which][at % STRIPE / WORD];
            visit(word, skip..skip + count, done..done + count);
            done += count;
        }
    }
}

type Part = std::ops::Range<usize>;

impl Gauge {
    /// Whether there are bytes that the reader has not taken.
    pub fn has_unread(&self) -> bool {
        let Counts { written, read, .. } = self.0.counts();
        written.load(SeqCst) != read.load(SeqCst)
    }
}

impl Reader {
    /// A gauge for this ring.
    pub fn gauge(&self) -> Gauge {
        Gauge(self.ring.clone())
    }

    /// Makes a read that comes soon quicker.
    pub fn prefetch(&self) {
        self.ring.prefetch();
    }

    /// Fills as much of `buffer` as it can.
    #[inline(always)]
    pub fn read(&mut self, buffer: &mut [u8]) -> Moved {
        self.prefetch();
        let Counts { written, read, origin, alerted, wants_room } = self.ring.counts();
        alerted.store(0, SeqCst);
        let unread = written.load(SeqCst).wrapping_sub(self.read);
        let bytes = unread.min(buffer.len() as u64) as usize;
        if bytes == 0 {
            return Moved { bytes, alert: false };
        }
        let start = self.read.wrapping_sub(origin.load(SeqCst));
        self.ring.each_word(start, bytes, |word, within, among| {
            copy(&word.load(Relaxed).to_ne_bytes()[within], &mut buffer[among]);
        });
        self.read += bytes as u64;
        read.store(self.read, SeqCst);
        let alert = wants_room.load(SeqCst) != 0 && wants_room.swap(0, SeqCst) != 0;
        Moved { bytes, alert }
    }
}

impl Writer {
    /// Makes a write that comes soon quicker.
    pub fn prefetch(&self) {
        self.ring.prefetch();
    }

    /// Takes as much of `input` as there is room for.
    #[inline(always)]
    pub fn write(&mut self, input: &[u8]) -> Moved {
        self.prefetch();
        let Counts { written, origin, alerted, wants_room, .. } = self.ring.counts();
        let mut room = self.room();
        if room < input.len() {
            wants_room.store(1, SeqCst);
            room = self.room();
        }
        let bytes = room.min(input.len());
        if bytes == 0 {
            return Moved { bytes, alert: false };
        }
        if room == RING_BYTES {
            self.origin = self.written;
            // The reader loads this only after it has loaded the count, which is stored next.
            origin.store(self.origin, Relaxed);
        }
        self.ring.each_word(self.written - self.origin, bytes, |word, within, among| {
            let old = if within.len() < WORD { word.load(Relaxed) } else { 0 };
            let mut new = old.to_ne_bytes();
            copy(&input[among], &mut new[within]);
            word.store(u64::from_ne_bytes(new), Relaxed);
        });
        self.written += bytes as u64;
        written.store(self.written, SeqCst);
        Moved { bytes, alert: alerted.swap(1, SeqCst) == 0 }
    }

    fn room(&self) -> usize {
        let unread = self.written.wrapping_sub(self.ring.counts().read.load(SeqCst));
        (RING_BYTES as u64).saturating_sub(unread) as usize
    }
}

/// A whole word, as most are, needs no call to copy it.
#[inline]
fn copy(from: &[u8], to: &mut [u8]) {
    match (<&[u8; WORD]>::try_from(from), <&mut [u8; WORD]>::try_from(&mut *to)) {
        (Ok(from), Ok(to)) => *to = *from,
        _ => to.copy_from_slice(from),
    }
}

/// A worker of another release maps the same memory. Another layout needs a greeting of its own.
#[test]
fn the_layout_is_that_of_release_0_2() {
    use std::mem::offset_of;
    let counts =
        [offset_of!(Counts, written), offset_of!(Counts, read), offset_of!(Counts, origin)];
    let flags = [offset_of!(Counts, alerted), offset_of!(Counts, wants_room)];
    assert_eq!((counts, flags, size_of::<Counts>()), ([0, 8, 16], [24, 28], 64));
    assert_eq!((offset_of!(Rings, stripes), STRIPE, size_of::<Rings>()), (128, 1024, 524_416));
}
