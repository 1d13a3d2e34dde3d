//! An allocator that hands back the small block which its thread freed last.
//!
//! Mimalloc goes through all the free blocks of a page before it reuses one, so the first write to a
//! new block often misses the processor's cache. The block that was just freed is still there.
//!
//! - Every block comes from mimalloc, and goes back to it unless a stack has room.
//! - A block on the stack for `n` words has room for `n` words, since mimalloc's sizes are whole words.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_free, mi_malloc};
use mimalloc::MiMalloc;

const WORD: usize = size_of::<usize>();
const MAX_WORDS: usize = 64;
/// A stack of 2,048 was no quicker, and each block that is kept can keep a page from being given back.
const MAX_DEPTH: usize = 64;

/// See the [module](self).
pub struct Recycler;

/// A stack for each size. The blocks are listed here and not linked, since following a link often missed the
/// cache.
struct Stacks {
    depths: [Cell<usize>; MAX_WORDS + 1],
    blocks: [[Cell<*mut u8>; MAX_DEPTH]; MAX_WORDS + 1],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            depths: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(null_mut()) }; _] }; _],
        }
    };
}

impl Stacks {
    #[inline]
    fn pop(&self, words: usize) -> Option<*mut u8> {
        let rest = self.depths[words].get().checked_sub(1)?;
        self.depths[words].set(rest);
        Some(self.blocks[words][rest].get())
    }

    /// Takes a block of `words` that no one else will use, and says whether there was room.
    #[inline]
    unsafe fn push(&self, words: usize, block: *mut u8) -> bool {
        let depth = self.depths[words].get();
        let Some(place) = self.blocks[words].get(depth) else { return false };
        place.set(block);
        self.depths[words].set(depth + 1);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for words in 0..=MAX_WORDS {
            while let Some(block) = self.pop(words) {
                // SAFETY: the block came from mimalloc, and only the stack had it.
                unsafe { mi_free(block.cast()) };
            }
        }
    }
}

#[inline]
fn words_if_small(layout: Layout) -> Option<usize> {
    Some(layout.size().div_ceil(WORD)).filter(|&words| words <= MAX_WORDS && layout.align() <= WORD)
}

// SAFETY: by the module's two invariants, a recycled block is as good as a new one from mimalloc.
unsafe impl GlobalAlloc for Recycler {
    // With these inlined into every caller, rustc 1.95 crashes in LLVM in the dev profile.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(words) = words_if_small(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let recycled = STACKS.try_with(|stacks| stacks.pop(words)).ok().flatten();
        recycled.unwrap_or_else(|| unsafe { mi_malloc(layout.size()).cast() })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let keep = |words| STACKS.try_with(|it| unsafe { it.push(words, block) }) == Ok(true);
        if !words_if_small(layout).is_some_and(keep) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(block, layout, size) }
    }
}

#[test]
fn the_block_that_was_freed_last_is_used_first_and_has_room() {
    for size in 1..=MAX_WORDS * WORD {
        // Empty the stack, so that it has room.
        let held = [(); MAX_DEPTH].map(|()| Vec::<u8>::with_capacity(size));
        let first = std::hint::black_box(vec![0_u8; size]);
        let freed = first.as_ptr();
        drop(first);
        let next = std::hint::black_box(Vec::<u8>::with_capacity(size.next_multiple_of(WORD)));
        assert_eq!(next.as_ptr(), freed);
        // SAFETY: the block came from mimalloc, and is in use.
        assert!(
            unsafe { libmimalloc_sys::mi_usable_size(next.as_ptr().cast()) } >= next.capacity()
        );
        std::hint::black_box(held);
    }
}
