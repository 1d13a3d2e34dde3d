//! Finding and fetching pages.
//!
//! Work on trees is done in **passes**, which never wait and change nothing in the attempt. A pass that lacks
//! something notes all that it needs, and is run again once that has been fetched.
//!
//! A page is first only **glimpsed**: it is fetched, but stays out of the view, so the attempt does not
//! conflict on it. A pass then relies on just those pages that its result depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::FxHashMap;
use tessel_wire::worker::Request;
use tessel_wire::{Ask, Found, Key, Lock, Value, VarId, Want, frame};
use twox_hash::XxHash64;

use super::Notes;
use super::inbox::{Inbox, Mail};
use super::page::{Page, ROOT, Span};
use crate::attempt::Halt;
use crate::snapshot::Source;
use crate::tx::State;
use crate::{Error, Stop, Tx};

/// A worker that has cached more inner pages than this forgets them all.
const CACHED_PAGES: usize = 8192;
/// After this many passes have followed stale pages, the next ones rely on every page that they follow.
const MAX_STALE_PASSES: u32 = 6;

/// The inner pages that a worker has seen. Any of them may be stale.
#[derive(Default)]
pub struct Cache(FxHashMap<Key, Arc<Page>>);

/// Why a step of a pass has no result.
pub(super) enum Pause {
    /// It has noted what it needs.
    Wait,
    Stop(Stop),
}

impl From<Error> for Pause {
    fn from(error: Error) -> Self {
        Self::Stop(error.into())
    }
}

/// The result of a step, or `None` if the pass should go on without it to find what else it needs.
pub(super) fn unless_waiting<T>(step: Result<T, Pause>) -> Result<Option<T>, Pause> {
    match step {
        Err(Pause::Wait) => Ok(None),
        other => other.map(Some),
    }
}

#[derive(Default)]
pub(super) struct Needs {
    pub glimpses: BTreeSet<Key>,
    /// What must come into the view.
    asks: BTreeMap<Key, Want>,
    /// The labels of the inboxes to list.
    pub listings: BTreeSet<Key>,
    /// The pages to forget.
    stale: BTreeSet<Key>,
}

/// A place among the entries.
#[derive(Clone, Copy)]
pub(super) enum Probe<'a> {
    At(&'a [u8]),
    JustBelow(&'a [u8]),
}

impl Probe<'_> {
    fn is_from(self, start: &[u8]) -> bool {
        match self {
            Self::At(place) => start <= place,
            Self::JustBelow(place) => start < place,
        }
    }

    fn is_in(self, span: &Span) -> bool {
        self.is_from(&span.start) && !self.is_from(&span.end)
    }
}

/// Where a search has ended.
pub(super) enum Reached {
    Page(Key, Arc<Page>),
    /// A page that has yet to be fetched, with the level and span that its parent gives it.
    Unfetched(usize, Span),
}

/// One pass.
pub(super) struct Pass<'a> {
    pub state: &'a State,
    pub notes: &'a Notes,
    cache: &'a Cache,
    /// Whether it uses only pages that are in the view.
    is_strict: bool,
    /// Whether a search needs only the inboxes of a leaf that the attempt does not rely on.
    skims: bool,
    pub needs: Needs,
    /// The pages that it has looked at, as it has changed them.
    pub pages: FxHashMap<Key, Option<Arc<Page>>>,
    pub changed: BTreeSet<Key>,
    /// The changed pages that have lost an entry.
    pub shrunk: BTreeSet<Key>,
    pub mail: Mail,
    pub drawn: u64,
}

impl Pass<'_> {
    /// Ends the pass here, if any step has had to wait.
    pub fn require_all(&self) -> Result<(), Pause> {
        let Needs { glimpses, asks, listings, stale } = &self.needs;
        let has_all =
            glimpses.is_empty() && asks.is_empty() && listings.is_empty() && stale.is_empty();
        if has_all { Ok(()) } else { Err(Pause::Wait) }
    }

    /// The result of one of the attempt's own operations.
    pub fn need<T>(&mut self, result: Result<T, Halt>) -> Result<T, Pause> {
        result.map_err(|halt| match halt {
            Halt::Stop(stop) => Pause::Stop(stop),
            Halt::Ask(asks) => {
                self.needs.asks.extend(asks);
                Pause::Wait
            }
        })
    }

    /// Reads a cell as the body would, so that the attempt relies on it.
    pub fn rely_on(&mut self, cell: Key) -> Result<Value, Pause> {
        self.need(self.state.attempt.read(cell))
    }

    pub fn is_relied_on(&self, cell: Key) -> bool {
        self.state.attempt.read(cell).is_ok()
    }

    /// The page in this cell, on which the attempt then relies.
    pub fn firm_page(&mut self, cell: Key) -> Result<Arc<Page>, Pause> {
        self.rely_on(cell)?;
        self.look(cell)?.ok_or_else(|| damaged(cell).into())
    }

    /// A page to change. The attempt must rely on it already.
    pub fn page_mut(&mut self, cell: Key) -> &mut Page {
        self.changed.insert(cell);
        let page = self.pages.get_mut(&cell).and_then(Option::as_mut);
        Arc::make_mut(page.expect("a page is read before it is changed"))
    }

    pub fn set_page(&mut self, cell: Key, page: Option<Page>) {
        self.changed.insert(cell);
        self.pages.insert(cell, page.map(Arc::new));
    }

    /// An empty cell, which `cell_for` makes from a random number. A call's attempts draw the same numbers,
    /// so that a rerun can prefetch those cells.
    pub fn free_cell(&mut self, cell_for: impl Fn(u64) -> Key) -> Result<Key, Pause> {
        let priority = frame::encode(&self.state.locks.priority);
        let nth_cell = |nth| cell_for(XxHash64::oneshot(nth, &priority));
        loop {
            self.drawn += 1;
            let cell = nth_cell(self.drawn);
            if self.needs.asks.is_empty() && !self.is_relied_on(cell) {
                // An attempt that keeps splitting pages asks for twice as many cells each time.
                (1..=self.notes.drawn)
                    .for_each(|ahead| _ = self.rely_on(nth_cell(self.drawn + ahead)));
            }
            let is_claimed = self.changed.contains(&cell) || self.mail.has_opened(cell);
            if self.rely_on(cell)?.bytes().is_empty() && !is_claimed && cell.index != ROOT {
                return Ok(cell);
            }
        }
    }

    /// The page at `level` that has `entry` in its span. The attempt may not rely on it yet.
    pub fn find(
        &mut self,
        tree: VarId,
        entry: &[u8],
        level: usize,
    ) -> Result<(Key, Arc<Page>), Pause> {
        match self.descend(tree, Probe::At(entry), level)? {
            Reached::Page(cell, page) => Ok((cell, page)),
            Reached::Unfetched(..) => Err(Pause::Wait),
        }
    }

    /// The leaf for `entry`, and its open inbox for that entry if it has one.
    pub fn find_inbox(&mut self, tree: VarId, entry: &[u8]) -> Result<(Key, Option<Inbox>), Pause> {
        self.skims = true;
        let found = self.find(tree, entry, 0);
        self.skims = false;
        let (leaf, page) = found?;
        Ok((leaf, page.inboxes.iter().find(|it| it.is_open && it.span.has(entry)).cloned()))
    }

    pub fn descend(&mut self, tree: VarId, probe: Probe, level: usize) -> Result<Reached, Pause> {
        let mut cell = tree.at(ROOT);
        let root = self.look(cell)?.filter(|it| it.level >= level && probe.is_in(&it.span));
        let Some(mut page) = root else { return Err(self.found_stale([cell; 2])) };
        while page.level > level {
            let after = page.entries.partition_point(|start| probe.is_from(start));
            let below = tree.at(page.children[after - 1]);
            let Some(child) = unless_waiting(self.look(below))? else {
                return Ok(Reached::Unfetched(page.level - 1, page.gap(after)));
            };
            let fits =
                |child: &Arc<Page>| child.level + 1 == page.level && probe.is_in(&child.span);
            let Some(child) = child.filter(fits) else {
                return Err(self.found_stale([cell, below]));
            };
            (cell, page) = (below, child);
        }
        Ok(Reached::Page(cell, page))
    }

    /// A page and its child disagree, so one of them is stale.
    fn found_stale(&mut self, cells: [Key; 2]) -> Pause {
        if cells.iter().all(|&cell| self.is_relied_on(cell)) {
            return damaged(cells[1]).into();
        }
        self.needs.stale.extend(cells);
        Pause::Wait
    }

    /// The best that is known of a page.
    fn look(&mut self, cell: Key) -> Result<Option<Arc<Page>>, Pause> {
        if let Some(page) = self.pages.get(&cell) {
            return Ok(page.clone());
        }
        let page = match self.state.attempt.read(cell) {
            Err(Halt::Ask(_)) if !self.is_strict => {
                if let Some(head) = self.fetched(cell).filter(|_| self.skims).and_then(Page::skim) {
                    return Ok(Some(head.into()));
                }
                self.guess(cell)?
            }
            firm => self.notes.page_in(cell, &self.need(firm)?)?,
        };
        self.pages.insert(cell, page.clone());
        Ok(page)
    }

    fn fetched(&self, cell: Key) -> Option<&Value> {
        let prefetched = || value_in(&self.state.prefetched.get(&cell)?.seen.found);
        self.notes.glimpsed.get(&cell).or_else(prefetched)
    }

    fn guess(&mut self, cell: Key) -> Result<Option<Arc<Page>>, Pause> {
        match (self.fetched(cell), self.cache.0.get(&cell)) {
            (Some(value), _) => Ok(self.notes.page_in(cell, value)?),
            (_, Some(cached)) => Ok(Some(cached.clone())),
            _ => {
                self.needs.glimpses.insert(cell);
                Err(Pause::Wait)
            }
        }
    }
}

impl Tx {
    /// Runs passes of `work` on these trees, until one completes.
    pub(super) async fn in_passes<T>(
        &self,
        trees: &[VarId],
        work: impl Fn(&mut Pass) -> Result<T, Pause>,
    ) -> Result<T, Stop> {
        self.run(|attempt| {
            attempt.trees.get_or_insert_default().trees.extend(trees);
            Ok(())
        })
        .await?;
        let mut stale_passes = 0;
        loop {
            let needs = match self.pass(stale_passes >= MAX_STALE_PASSES, &work)? {
                Ok(result) => return Ok(result),
                Err(needs) => needs,
            };
            stale_passes += u32::from(!needs.stale.is_empty());
            if !needs.glimpses.is_empty() && !Box::pin(self.glimpse(needs.glimpses, &[])).await? {
                stale_passes = MAX_STALE_PASSES;
            }
            if !needs.listings.is_empty() {
                Box::pin(self.list_inboxes(needs.listings)).await?;
            }
            if !needs.asks.is_empty() {
                let has_asked = AtomicBool::new(false);
                self.run(|_| match has_asked.swap(true, Ordering::Relaxed) {
                    true => Ok(()),
                    false => Err(Halt::Ask(needs.asks.clone().into_iter().collect())),
                })
                .await?;
            }
        }
    }

    /// Runs one pass, and forgets the pages that it has found stale.
    pub(super) fn pass<T>(
        &self,
        is_strict: bool,
        work: impl Fn(&mut Pass) -> Result<T, Pause>,
    ) -> Result<Result<T, Needs>, Stop> {
        self.with(|state| {
            state.attempt.trees.get_or_insert_default();
            let cache = self.worker().0.pages.read();
            let notes = state.attempt.trees.as_ref().expect("they have just been made");
            let (needs, pages, changed, shrunk, mail) = Default::default();
            // A cut never changes, so nothing is lost by relying on its pages.
            let is_strict = is_strict || !matches!(state.source, Source::Leaders);
            let drawn = notes.drawn;
            let mut pass = Pass {
                state,
                notes,
                cache: &cache,
                is_strict,
                skims: false,
                needs,
                pages,
                changed,
                shrunk,
                mail,
                drawn,
            };
            let needs = match work(&mut pass).and_then(|it| pass.require_all().map(|()| it)) {
                Ok(result) => return Ok(Ok(result)),
                Err(Pause::Stop(stop)) => return Err(stop),
                Err(Pause::Wait) => mem::take(&mut pass.needs),
            };
            drop(cache);
            needs.stale.iter().for_each(|&cell| self.forget_page(state, cell));
            Ok(Err(needs))
        })
    }

    /// Lets the calls that are queued for a page go on, since this rerun turns out not to need it.
    pub(super) fn unlock_page(&self, state: &mut State, cell: Key) {
        if state.prefetched.remove(&cell).is_some() && state.locks.give_up(cell) {
            self.worker().notify(Request::Return(state.locks.priority, cell));
        }
    }

    pub(super) fn forget_page(&self, state: &mut State, cell: Key) {
        self.unlock_page(state, cell);
        state.attempt.trees.get_or_insert_default().glimpsed.remove(&cell);
        self.worker().0.pages.write().0.remove(&cell);
    }

    /// Fetches some pages, and prefetches `others` with them. Returns false if a table is not there.
    pub(super) async fn glimpse(&self, pages: BTreeSet<Key>, others: &[Key]) -> Result<bool, Stop> {
        let ask = |&key| Ask { key, want: Want::Exact, lock: Lock::None };
        let fetched = self.fetch(others.iter().chain(&pages).map(ask).collect()).await?;
        self.with(|state| {
            if fetched.conflict {
                return Err(Stop::Conflict);
            }
            for sighting in fetched.sightings {
                let cell = sighting.key;
                if pages.contains(&cell) {
                    let Some(value) = value_in(&sighting.seen.found) else { return Ok(false) };
                    let notes = state.attempt.trees.get_or_insert_default();
                    if Page::is_inner(value)
                        && let Some(inner) = notes.page_in(cell, value)?
                    {
                        self.worker().0.pages.write().keep(cell, inner);
                    }
                    notes.glimpsed.insert(cell, value.clone());
                }
                // A rerun must ask again, with a lock, for whatever it comes to rely on.
                if state.locks.attempt == 1 {
                    state.prefetched.insert(cell, sighting);
                }
            }
            Ok(true)
        })
    }
}

impl Cache {
    fn keep(&mut self, cell: Key, page: Arc<Page>) {
        if self.0.len() >= CACHED_PAGES {
            self.0.clear();
        }
        self.0.insert(cell, page);
    }
}

fn value_in(found: &Found) -> Option<&Value> {
    match found {
        Found::Value(value) | Found::SpeculativeValue { value, .. } => Some(value),
        _ => None,
    }
}

impl Notes {
    /// The page in a cell that holds `value`. A new tree's root has not been written yet.
    fn page_in(&self, cell: Key, value: &Value) -> Result<Option<Arc<Page>>, Error> {
        if value.bytes().is_empty() {
            return Ok((cell.index == ROOT).then(|| Page::empty(0, Span::all()).into()));
        }
        if let Some((_, page)) = self.decoded.lock().get(&cell).filter(|it| it.0 == *value) {
            return Ok(Some(page.clone()));
        }
        let page = Arc::new(Page::decode(value).ok_or_else(|| damaged(cell))?);
        self.note_decoded(cell, value, page.clone());
        Ok(Some(page))
    }

    pub(super) fn note_decoded(&self, cell: Key, value: &Value, page: Arc<Page>) {
        let decoded = &mut *self.decoded.lock();
        // A snapshot may read more pages than fit in memory.
        if decoded.len() >= CACHED_PAGES {
            decoded.clear();
        }
        decoded.insert(cell, (value.clone(), page));
    }
}

pub(super) fn damaged(cell: Key) -> Error {
    Error::Invalid(format!(
        "page {} of the index in variable {} is damaged; restoring a dump rebuilds every index",
        cell.index, cell.var
    ))
}
