//! The written pages of an array, in a tree of two levels that clones share.
//!
//! Every trace and every snapshot takes a clone, and the next write must then copy all that leads
//! to its cell. With one flat list of pages, that held up commits for milliseconds.

use std::sync::Arc;

use tessel_wire::Cell;

const CHAPTER_PAGES: usize = 256;

pub type Page = Arc<[Cell]>;
type Chapter = [Option<Page>; CHAPTER_PAGES];

#[derive(Clone, Debug, Default)]
pub struct Pages {
    chapters: Vec<Option<Arc<Chapter>>>,
    len: usize,
}

impl Pages {
    /// No page from this one on has been written.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, number: usize) -> Option<&Page> {
        self.chapters.get(number / CHAPTER_PAGES)?.as_ref()?[number % CHAPTER_PAGES].as_ref()
    }

    /// A page's cells, which no clone shares any more.
    pub fn make_mut(&mut self, number: usize, blank: impl FnOnce() -> Page) -> &mut [Cell] {
        if self.len <= number {
            self.len = number + 1;
            self.chapters.resize(self.len.div_ceil(CHAPTER_PAGES), None);
        }
        let chapter = self.chapters[number / CHAPTER_PAGES]
            .get_or_insert_with(|| Arc::new([const { None }; CHAPTER_PAGES]));
        Arc::make_mut(Arc::make_mut(chapter)[number % CHAPTER_PAGES].get_or_insert_with(blank))
    }

    /// Each with its number. What has been passed is let go of, so writes there copy nothing.
    pub fn into_written(self) -> impl Iterator<Item = (usize, Page)> + Send {
        let chapters = (0..).step_by(CHAPTER_PAGES).zip(self.chapters);
        chapters
            .filter_map(|(first, chapter)| Some((first..).zip(Arc::unwrap_or_clone(chapter?))))
            .flatten()
            .filter_map(|(number, page)| Some((number, page?)))
    }
}
