//! Keeping pages near their best size, by splitting and merging them.

use std::mem;

use tessel_wire::{Key, Value};

use super::access::{Pass, Pause, damaged, unless_waiting};
use super::page::{Entry, Page, ROOT, Span};

/// The most entries in a leaf, except among its inboxes. Each edit rewrites a leaf, so they are small.
pub(super) const LEAF_ENTRIES: usize = 48;
/// The most children of an inner page.
pub(super) const CHILDREN: usize = 128;
/// Each cut stores an entry three more times, so a frugal attempt makes none in a page of up to this size.
/// That is room for the entries of two full inboxes.
const MAX_UNSPLIT_BYTES: usize = 512 << 10;

impl Page {
    fn capacity(&self) -> usize {
        if self.level == 0 { LEAF_ENTRIES } else { CHILDREN }
    }

    fn is_sparse(&self) -> bool {
        self.entries.len() < self.capacity() / 8
    }

    /// The positions at which it should be split, in order. None is within an inbox's span.
    fn cuts(&self) -> Vec<usize> {
        let len = self.entries.len();
        if len <= self.capacity() {
            return Vec::new();
        }
        let size = len.div_ceil(len.div_ceil(self.capacity() * 3 / 4));
        let mut cuts = Vec::new();
        for (at, entry) in self.entries.iter().enumerate().take(len - 1) {
            if at >= cuts.last().unwrap_or(&0) + size
                && !self.inboxes.iter().any(|it| it.span.is_split_by(entry))
            {
                cuts.push(at);
            }
        }
        cuts
    }

    /// The pages that it makes if it is split at these positions.
    fn into_pieces(mut self, cuts: &[usize]) -> Vec<Self> {
        let mut pieces = Vec::new();
        for &at in cuts.iter().rev() {
            let start = self.entries[at].clone();
            let span = Span { end: mem::replace(&mut self.span.end, start.clone()), start };
            pieces.push(Self {
                level: self.level,
                entries: self.entries.split_off(at),
                children: self.children.split_off(at.min(self.children.len())),
                inboxes: self.inboxes.extract_if(.., |it| it.span.overlaps(&span)).collect(),
                latest: self.latest.saturating_sub(at),
                streak: self.streak,
                span,
            });
        }
        pieces.push(self);
        pieces.reverse();
        pieces
    }

    fn append(&mut self, mut next: Self) {
        self.span.end = next.span.end;
        self.streak = self.streak.max(next.streak);
        self.entries.append(&mut next.entries);
        self.children.append(&mut next.children);
        self.inboxes.append(&mut next.inboxes);
    }

    fn adopt(&mut self, at: usize, index: u64, child: &Self) {
        self.entries.insert(at, child.span.start.clone());
        self.children.insert(at, index);
    }
}

impl Pass<'_> {
    /// Merges and splits the pages that the pass has changed, from the leaves up.
    pub fn rebalance(&mut self) -> Result<(), Pause> {
        for level in 0.. {
            if self
                .changed
                .iter()
                .all(|cell| self.pages[cell].as_ref().is_none_or(|it| it.level < level))
            {
                break;
            }
            for step in [Self::merge, Self::split] {
                for cell in self.changed.clone() {
                    if self.pages[&cell].as_ref().is_some_and(|page| page.level == level) {
                        unless_waiting(step(self, cell))?;
                    }
                }
            }
            self.require_all()?;
        }
        Ok(())
    }

    /// A page's parent, and its position there.
    fn parent_of(&mut self, cell: Key, page: &Page) -> Result<(Key, usize), Pause> {
        let (parent, _) = self.find(cell.var, &page.span.start, page.level + 1)?;
        let at = self.firm_page(parent)?.children.iter().position(|&child| child == cell.index);
        Ok((parent, at.ok_or_else(|| damaged(parent))?))
    }

    /// Merges a page with its siblings for as long as it is sparse. A root with one child takes that child's place.
    fn merge(&mut self, mut cell: Key) -> Result<(), Pause> {
        let mut has_merged = false;
        while self.shrunk.contains(&cell) {
            let page = self.firm_page(cell)?;
            match page.children[..] {
                [only] if cell.index == ROOT => {
                    let child = Page::clone(&*self.firm_page(cell.var.at(only))?);
                    self.set_page(cell.var.at(only), None);
                    self.set_page(cell, Some(child));
                }
                _ if cell.index == ROOT || !page.is_sparse() => break,
                // That sibling is sparse only because its entries are in its inbox.
                _ if has_merged && !page.inboxes.is_empty() => break,
                _ => match self.merge_with_sibling(cell, &page)? {
                    Some(merged) => (cell, has_merged) = (merged, true),
                    None => break,
                },
            }
        }
        Ok(())
    }

    /// Moves a page's content into a sibling, if it has one, and returns that sibling.
    fn merge_with_sibling(&mut self, cell: Key, page: &Page) -> Result<Option<Key>, Pause> {
        let (parent, at) = self.parent_of(cell, page)?;
        let beside = at.checked_sub(1).unwrap_or(1);
        let Some(&sibling) = self.firm_page(parent)?.children.get(beside) else { return Ok(None) };
        let sibling = cell.var.at(sibling);
        let other = self.firm_page(sibling)?;
        self.drain(cell, |_| true)?;
        let own = self.firm_page(cell)?;
        let [mut first, second] =
            if beside < at { [other, own] } else { [own, other] }.map(|it| Page::clone(&it));
        first.append(second);
        self.set_page(cell, None);
        self.set_page(sibling, Some(first));
        self.shrunk.extend([sibling, parent]);
        let parent = self.page_mut(parent);
        parent.entries.remove(at.max(beside));
        parent.children.remove(at);
        Ok(Some(sibling))
    }

    fn split(&mut self, cell: Key) -> Result<(), Pause> {
        let page = self.firm_page(cell)?;
        let (cuts, is_root) = (page.cuts(), cell.index == ROOT);
        let may_wait = || page.weight_in(&Span::all()) <= MAX_UNSPLIT_BYTES;
        if cuts.is_empty() || (self.state.attempt.is_frugal && may_wait()) {
            return Ok(());
        }
        let mut free = Vec::new();
        for _ in 0..cuts.len() + usize::from(is_root) {
            free.push(unless_waiting(self.free_cell(|random| cell.var.at(ROOT | random >> 2)))?);
        }
        let (parent, at) = if is_root { (cell, 0) } else { self.parent_of(cell, &page)? };
        let mut cells = free.into_iter().collect::<Option<Vec<_>>>().ok_or(Pause::Wait)?;
        let pieces = Page::clone(&page).into_pieces(&cuts);
        if is_root {
            self.set_page(cell, Some(Page::empty(page.level + 1, Span::all())));
        } else {
            // The piece that insertions are going to stays in the cell, so cached parents still lead to it.
            let busy = pieces.iter().position(|piece| piece.inboxes.iter().any(|it| it.is_open));
            cells.insert(busy.unwrap_or(cuts.partition_point(|&cut| cut <= page.latest)), cell);
            let parent = self.page_mut(parent);
            parent.entries.remove(at);
            parent.children.remove(at);
        }
        for ((cell, piece), at) in cells.into_iter().zip(pieces).zip(at..) {
            self.page_mut(parent).adopt(at, cell.index, &piece);
            self.set_page(cell, Some(piece));
        }
        Ok(())
    }
}

/// The cells of a table whose tree has just these entries, for a tool that lays one out by itself.
pub fn build(mut entries: Vec<Entry>) -> Vec<(u64, Value)> {
    entries.sort_unstable();
    let (mut root, mut cells) = (Page { entries, ..Page::empty(0, Span::all()) }, Vec::new());
    while let cuts @ [_, ..] = &root.cuts()[..] {
        let above = Page::empty(root.level + 1, Span::all());
        for (at, piece) in mem::replace(&mut root, above).into_pieces(cuts).iter().enumerate() {
            let index = ROOT + 1 + cells.len() as u64;
            root.adopt(at, index, piece);
            cells.push((index, piece.encode()));
        }
    }
    cells.push((ROOT, root.encode()));
    cells
}
