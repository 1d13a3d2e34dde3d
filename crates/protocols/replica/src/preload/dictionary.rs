//! Finding preloaded bytes in an entry, as LZ77 does with a preset dictionary.
//!
//! A match is always compared byte for byte, so a missed or unlucky one costs only bandwidth.

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// The shortest match. The index lists the words of this length that start at every `STRIDE`th byte.
const WORD: usize = 32;
const STRIDE: usize = 128;
/// After this many bytes with no match, the search takes long steps.
const NEAR: usize = 4 * STRIDE;

/// See the [module](self).
pub struct Dictionary {
    pub bytes: Bytes,
    /// Where each listed word first occurs, by its hash.
    index: FxHashMap<u64, usize>,
}

/// The bytes of an entry that start `at` this place equal the dictionary's `source`.
pub struct Match {
    pub at: usize,
    pub source: Range<usize>,
}

impl Dictionary {
    pub fn new(bytes: Bytes) -> Self {
        let words = bytes.windows(WORD).enumerate().step_by(STRIDE).rev();
        Self { index: words.map(|(at, word)| (FxBuildHasher.hash_one(word), at)).collect(), bytes }
    }

    /// The matches in `data`. They are in order, and do not overlap.
    pub fn matches(&self, data: &[u8]) -> Vec<Match> {
        let mut found = Vec::new();
        let (mut at, mut matched, mut next_value) = (0, 0, 0);
        while let Some(word) = data.get(at..at + WORD) {
            // A commit's values are usually logged in their order, with a few bytes between them.
            let listed = self.index.get(&FxBuildHasher.hash_one(word)).copied();
            let mut places = [next_value].into_iter().chain(listed);
            let Some(place) = places.find(|&it| self.bytes[it..].starts_with(word)) else {
                at += if at - matched < NEAR { 1 } else { STRIDE - 1 };
                continue;
            };
            let earlier = data[matched..at].iter().rev().zip(self.bytes[..place].iter().rev());
            let before = earlier.take_while(|(a, b)| a == b).count();
            let after = common_prefix(&data[at..], &self.bytes[place..]);
            found.push(Match { at: at - before, source: place - before..place + after });
            at += after;
            (matched, next_value) = (at, place + after);
        }
        found
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<STRIDE>().0.iter().zip(b.as_chunks::<STRIDE>().0);
    let whole = STRIDE * blocks.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}
