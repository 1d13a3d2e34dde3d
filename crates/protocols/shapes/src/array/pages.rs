//! The written elements of an array, in a tree of two levels that clones share.
//!
//! Every collection and every snapshot takes a clone, and the next write must then copy all that leads
//! to its cell. With one flat list of pages, that held up commits for milliseconds.
//!
//! A page holds only the cells that have been written. Writes are scattered, and to fill a whole
//! page for each cost more than the rest of the commit. The levels above are sparse too, so an
//! array's memory depends on how many cells are written, and not on where they are.

use std::iter::repeat_n;

use prefetch_index::prefetch_index;
use smallvec::SmallVec;
use tessel_wire::Cell;
// This `Arc` can tell that it is unshared without a locked instruction, which the standard one
// cannot.
use triomphe::Arc;

use crate::sharing::{prefetch_shared, unshare};

/// Small, because a write to a page that a snapshot shares copies the page.
pub const PAGE_CELLS: usize = u128::BITS as usize;
const CHAPTER_PAGES: usize = 256;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone, Debug, Default)]
pub struct Pages {
    /// The chapters that have a written page, in the order of their numbers.
    chapters: Vec<Chapter>,
    len: usize,
}

/// A bitmap says where each page is, since each step of a search would miss the processor's cache.
#[derive(Clone, Debug, Default)]
struct Chapter {
    number: usize,
    written: [u64; CHAPTER_PAGES / WORD_BITS],
    /// How many bits are set before each of those words.
    earlier: [u8; CHAPTER_PAGES / WORD_BITS],
    pages: Arc<Vec<Page>>,
}

#[derive(Clone, Debug)]
pub struct Page {
    /// A bit for each place.
    written: u128,
    /// The written cells in order, and then room for more.
    cells: Arc<[Cell]>,
}

impl Pages {
    /// No page from this one on has been written.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The number of the first written page from `number` on.
    pub fn next_written(&self, mut number: usize) -> Option<usize> {
        while number < self.len && self.get(number).is_none() {
            let step = if self.chapter(number).is_none() { CHAPTER_PAGES } else { 1 };
            number = (number + 1).next_multiple_of(step);
        }
        (number < self.len).then_some(number)
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<&Page> {
        let chapter = self.chapter(number)?;
        Some(&chapter.pages[chapter.find(number % CHAPTER_PAGES).ok()?])
    }

    /// The page with this number, after copying whatever a clone still shares on the way to it.
    pub fn make_mut(&mut self, number: usize, fill: &Cell) -> &mut Page {
        self.len = self.len.max(number + 1);
        let place = self.find(number / CHAPTER_PAGES).unwrap_or_else(|place| {
            let chapter = Chapter { number: number / CHAPTER_PAGES, ..Chapter::default() };
            insert(&mut self.chapters, place, chapter)
        });
        self.chapters[place].make_mut(number % CHAPTER_PAGES, fill)
    }

    /// The written pages, each with its number. The iterator drops each page as it goes, so later
    /// writes there copy nothing.
    pub fn into_written(self) -> impl Iterator<Item = (usize, Page)> + Send {
        self.chapters.into_iter().flat_map(|Chapter { number, written, pages, .. }| {
            let is_written = move |it: &usize| written[it / WORD_BITS] >> (it % WORD_BITS) & 1 == 1;
            let places = (0..CHAPTER_PAGES).filter(is_written);
            places.map(move |it| number * CHAPTER_PAGES + it).zip(Arc::unwrap_or_clone(pages))
        })
    }

    #[inline]
    fn chapter(&self, page: usize) -> Option<&Chapter> {
        Some(&self.chapters[self.find(page / CHAPTER_PAGES).ok()?])
    }

    /// Where the chapter with `number` is, or else where it belongs. No search is needed if none is
    /// missing.
    #[inline]
    fn find(&self, number: usize) -> Result<usize, usize> {
        match self.chapters.get(number) {
            Some(chapter) if chapter.number == number => Ok(number),
            _ => self.chapters.binary_search_by_key(&number, |chapter| chapter.number),
        }
    }
}

impl Chapter {
    /// Where the page for `place` is, or else where it belongs.
    #[inline]
    fn find(&self, place: usize) -> Result<usize, usize> {
        let (word, bit) = (self.written[place / WORD_BITS], 1 << (place % WORD_BITS));
        let in_word = if word == u64::MAX {
            place % WORD_BITS
        } else {
            (word & (bit - 1)).count_ones() as usize
        };
        let rank = usize::from(self.earlier[place / WORD_BITS]) + in_word;
        if word & bit != 0 { Ok(rank) } else { Err(rank) }
    }

    fn make_mut(&mut self, place: usize, fill: &Cell) -> &mut Page {
        let (found, pages) = (self.find(place), Arc::make_mut(&mut self.pages));
        let rank = found.unwrap_or_else(|rank| {
            self.written[place / WORD_BITS] |= 1 << (place % WORD_BITS);
            self.earlier[place / WORD_BITS + 1..].iter_mut().for_each(|it| *it += 1);
            insert(pages, rank, Page::new(fill))
        });
        &mut pages[rank]
    }
}

/// Returns `place`, once `new` is there.
fn insert<T>(entries: &mut Vec<T>, place: usize, new: T) -> usize {
    // A vector would otherwise begin with room for four.
    entries.reserve_exact(usize::from(entries.is_empty()));
    entries.insert(place, new);
    place
}

impl Page {
    /// A page with nothing written.
    pub fn new(fill: &Cell) -> Self {
        Self { written: 0, cells: repeat_n(fill.clone(), 2).collect() }
    }

    #[inline]
    pub fn get(&self, place: usize) -> Option<&Cell> {
        self.has(place).then(|| &self.cells[self.rank(place)])
    }

    /// A cell that was not written until now holds `fill`.
    pub fn get_mut(&mut self, place: usize, fill: &Cell) -> &mut Cell {
        let rank = self.rank(place);
        if !self.has(place) {
            let count = self.written.count_ones() as usize;
            if count == self.cells.len() {
                self.cells = self.cells.iter().chain(repeat_n(fill, count)).cloned().collect();
            }
            unshare(&mut self.cells)[rank..=count].rotate_right(1);
            self.written |= 1 << place;
        }
        &mut unshare(&mut self.cells)[rank]
    }

    /// Each run of written cells, with the place of its first.
    pub fn runs(&self) -> impl Iterator<Item = (usize, &[Cell])> {
        let mut rest = self.written;
        std::iter::from_fn(move || {
            let first = (rest != 0).then(|| rest.trailing_zeros() as usize)?;
            let len = (rest >> first).trailing_ones() as usize;
            rest &= rest.wrapping_add(1 << first);
            Some((first, &self.cells[self.rank(first)..][..len]))
        })
    }

    fn has(&self, place: usize) -> bool {
        self.written >> place & 1 == 1
    }

    /// How many cells are written before `place`.
    fn rank(&self, place: usize) -> usize {
        (self.written & ((1 << place) - 1)).count_ones() as usize
    }
}

/// Prefetches these elements into the processor's cache: first the page of each, then its cell. The loops are
/// short, so that the processor is waiting for many elements' memory at once.
pub fn prefetch(elements: &[(&Pages, usize)]) {
    let mut wanted = SmallVec::<[_; 64]>::with_capacity(elements.len());
    for &(pages, index) in elements {
        if let Some(page) = pages.get(index / PAGE_CELLS) {
            prefetch_index(std::slice::from_ref(page), 0);
            wanted.push((page, index % PAGE_CELLS));
        }
    }
    for &(page, place) in &wanted {
        prefetch_shared(&page.cells, page.rank(place));
    }
}

#[test]
fn a_page_holds_what_was_written_in_any_order_and_its_clones_keep_what_they_had() {
    use tessel_wire::{Content, Timestamp};
    let cell = |version| Cell { version: Timestamp(version), content: Content::Count(0) };
    let (mut rng, fill) = (fastrand::Rng::with_seed(1), cell(0));
    let (mut page, mut plain) = (Page::new(&fill), vec![None; PAGE_CELLS]);
    let mut clones = Vec::new();
    for version in 1..2000 {
        let place = rng.usize(..PAGE_CELLS);
        let old = std::mem::replace(page.get_mut(place, &fill), cell(version));
        assert_eq!(old, plain[place].replace(cell(version)).unwrap_or(cell(0)));
        clones.extend(rng.bool().then(|| (page.clone(), plain.clone())));
    }
    assert!(plain.iter().all(Option::is_some));
    for (page, plain) in clones {
        assert!((0..PAGE_CELLS).all(|place| page.get(place) == plain[place].as_ref()));
        let written = (0..).zip(&plain).filter_map(|(place, cell)| Some((place, cell.as_ref()?)));
        assert!(page.runs().flat_map(|(first, run)| (first..).zip(run)).eq(written));
    }
}

#[test]
fn pages_take_room_for_what_is_written_wherever_that_is() {
    use tessel_wire::{Content, Timestamp};
    let cell = |number| Cell { version: Timestamp(number as u64), content: Content::Count(0) };
    let (mut pages, last) = (Pages::default(), (1 << 21) - 1);
    let numbers = [last, 300, 1, 0, 70_000, 256];
    for number in numbers {
        *pages.make_mut(number, &cell(0)).get_mut(5, &cell(0)) = cell(number);
    }
    let of_pages = pages.chapters.iter().map(|chapter| chapter.pages.capacity());
    assert!(pages.chapters.capacity() + of_pages.sum::<usize>() <= 4 * numbers.len());

    let before = pages.clone();
    pages.make_mut(2, &cell(0));
    assert!(numbers.iter().all(|&number| pages.get(number).unwrap().get(5) == Some(&cell(number))));
    assert!([2, 44, 257, 512, last - 1].iter().all(|&number| before.get(number).is_none()));
    let written = Vec::from_iter(pages.into_written().map(|(number, _)| number));
    assert_eq!(written, [0, 1, 2, 256, 300, 70_000, last]);
}
