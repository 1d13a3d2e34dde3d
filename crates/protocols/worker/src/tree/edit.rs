//! Inserting and removing entries.

use std::sync::Arc;

use tessel_wire::{Key, VarId};

use super::access::{Pass, Pause, unless_waiting};
use super::inbox::{Inbox, Mail, rotates};
use super::page::{ENTRY_BYTES, Entry, Page, Span};
use crate::attempt::Halt;
use crate::error::check_size;
use crate::{Finish, Stop, Tx, rules};

/// An attempt that has made more edits than this writes to the leaves themselves, which costs less for each.
const MAX_POSTS: usize = 256;
/// A leaf opens an inbox once this many edits in a row have had to rerun for it.
const HOT_STREAK: usize = 3;
/// An insertion into a leaf with more bytes of entries than this drains the inboxes that keep it from splitting.
const MAX_LEAF_BYTES: usize = 128 << 10;

/// One change to one tree.
///
/// The caller knows from a cell of its own whether an entry is there. It inserts only entries that are absent,
/// and removes only entries that are present, unless it says that the tree is [inexact](Tx::plan_edits).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edit {
    /// The record table that the tree is in.
    pub tree: VarId,
    /// What is inserted or removed.
    pub entry: Entry,
    /// Which of those it is.
    pub is_removal: bool,
}

/// The writes that make some edits.
#[must_use = "nothing changes until the plan is applied"]
pub struct Plan {
    edits: Vec<Edit>,
    pages: Vec<(Key, Option<Arc<Page>>)>,
    mail: Mail,
    drawn: u64,
}

/// A rotation that is best made by a transaction of its own, so that the attempt need not rely on the leaf.
struct Rotation {
    leaf: Key,
    inbox: Inbox,
    entry: Entry,
}

impl Tx {
    /// Fetches in one round some cells that the attempt is about to read, and the pages that it will need if it
    /// then makes these edits. The attempt relies on none of them yet.
    pub async fn look_ahead(&self, cells: &[Key], edits: &[Edit]) -> Result<(), Stop> {
        let unread = self.with(|state| {
            let is_unread = |cell: &Key| {
                state.attempt.view.known(*cell).is_none()
                    && state.attempt.changes.created(cell.var).is_none()
                    && !state.prefetched.contains_key(cell)
            };
            let cells = if state.locks.attempt == 1 { cells } else { &[] };
            Ok(Vec::from_iter(cells.iter().copied().filter(is_unread)))
        })?;
        if unread.is_empty() {
            return Ok(());
        }
        let find_leaves = |pass: &mut Pass| {
            edits
                .iter()
                .try_for_each(|it| unless_waiting(pass.find(it.tree, &it.entry, 0)).map(drop))
        };
        match self.pass(false, find_leaves)? {
            Err(needs) if !needs.glimpses.is_empty() => {
                self.glimpse(needs.glimpses, &unread).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Reads all that these edits need, and changes nothing. A tree that `is_inexact` may have an entry that is to be
    /// inserted, or lack one that is to be removed.
    pub async fn plan_edits(
        &self,
        mut edits: Vec<Edit>,
        is_inexact: impl Fn(VarId) -> bool,
    ) -> Result<Plan, Stop> {
        edits.iter().try_for_each(|edit| check_size(edit.entry.len(), ENTRY_BYTES))?;
        edits.sort_unstable();
        let trees = Vec::from_iter(edits.chunk_by(|a, b| a.tree == b.tree).map(|it| it[0].tree));
        loop {
            match self.in_passes(&trees, |pass| pass.edit_all(&edits, &is_inexact)).await? {
                Ok(plan) => return Ok(Plan { edits, ..plan }),
                Err(rotation) => Box::pin(self.rotate_apart(rotation)).await?,
            }
        }
    }

    /// Makes a plan's writes. The attempt must not have edited its trees since the plan was made.
    pub fn apply_plan(&self, Plan { edits, pages, mail, drawn }: Plan) -> Result<(), Stop> {
        self.with(|state| {
            mail.bypassed.iter().for_each(|&leaf| self.unlock_page(state, leaf));
            let attempt = &mut state.attempt;
            let notes = attempt.trees.get_or_insert_default();
            notes.has_removed |= edits.iter().any(|edit| edit.is_removal);
            notes.edited.extend(edits.into_iter().map(|edit| edit.entry));
            notes.drawn = drawn;
            let encode = |(cell, page): (Key, Option<Arc<Page>>)| {
                let value = page.as_deref().map(Page::encode).unwrap_or_default();
                page.into_iter().for_each(|page| notes.note_decoded(cell, &value, page));
                (cell, value)
            };
            let pages = Vec::from_iter(pages.into_iter().map(encode));
            let written = pages.into_iter().try_for_each(|(cell, page)| attempt.write(cell, page));
            let stop = match written.map_err(Halt::from).and_then(|()| mail.apply(attempt)) {
                Ok(()) => return Ok(()),
                Err(Halt::Stop(Stop::Error(error))) => error.into(),
                Err(_) => Stop::Conflict,
            };
            // Half a plan must never commit, even if the body swallows the error.
            state.note(Stop::clone(&stop));
            Err(stop)
        })
    }

    /// Makes a rotation, unless another call has made it first. If it fails, a later insertion will try.
    async fn rotate_apart(&self, Rotation { leaf, inbox, entry }: Rotation) -> Result<(), Stop> {
        let find_leaf = |pass: &mut Pass| {
            let (leaf, page) = pass.find(leaf.var, &entry, 0)?;
            Ok(page.inboxes.contains(&inbox).then_some(leaf))
        };
        let rotate = |pass: &mut Pass| {
            find_leaf(pass)?
                .map(|leaf| pass.rotate(leaf, &inbox, &entry).and_then(|()| pass.finish()))
                .transpose()
        };
        let mut errand = self.worker().errand();
        while let Ok(tx) = errand.begin().await {
            let result = match tx.in_passes(&[leaf.var], rotate).await.transpose() {
                Some(plan) => plan.and_then(|plan| tx.apply_plan(plan)),
                None => break,
            };
            if errand.finish(result.is_ok()).await != Ok(Finish::Rerun) {
                break;
            }
            // A rerun locks every cell that it drains, so a call with no locks first sees whether it is needed.
            let mut look = self.worker().errand();
            let Ok(tx) = look.begin().await else { break };
            let Ok(Some(_)) = tx.in_passes(&[leaf.var], find_leaf).await else { break };
        }
        self.with(|state| {
            state.attempt.trees.get_or_insert_default().has_run_errand = true;
            self.forget_page(state, leaf);
            Ok(())
        })
    }
}

impl Pass<'_> {
    fn edit_all(
        &mut self,
        edits: &[Edit],
        is_inexact: impl Fn(VarId) -> bool,
    ) -> Result<Result<Plan, Rotation>, Pause> {
        let may_post = self.notes.edited.len() + edits.len() <= MAX_POSTS;
        for Edit { tree, entry, is_removal } in edits {
            if is_inexact(*tree)
                && rules::InexactTreesAreSearched.kept()
                && unless_waiting(self.has(*tree, entry))? != Some(*is_removal)
            {
                continue;
            }
            let step = match is_removal {
                true => self.remove(*tree, entry, may_post).map(|()| None),
                false => self.insert(*tree, entry, may_post),
            };
            if let Some(rotation) = unless_waiting(step)?.flatten() {
                return Ok(Err(rotation));
            }
        }
        self.finish().map(Ok)
    }

    /// Whether a tree has an entry. The attempt then relies on that.
    fn has(&mut self, tree: VarId, entry: &Entry) -> Result<bool, Pause> {
        let (leaf, _) = self.find(tree, entry, 0)?;
        let page = self.firm_page(leaf)?;
        let mut is_there = page.entries.binary_search(entry).is_ok();
        for inbox in page.inboxes.iter().filter(|it| it.span.has(entry)) {
            is_there |= self.rely_on(inbox.cell_for(tree, entry))?.bytes() == &entry[..];
        }
        Ok(is_there)
    }

    fn finish(&mut self) -> Result<Plan, Pause> {
        self.require_all()?;
        self.rebalance()?;
        for (tree, entry) in std::mem::take(&mut self.mail.crowded) {
            unless_waiting(self.relieve(tree, &entry))?;
        }
        let pages = self.changed.iter().map(|&cell| (cell, self.pages[&cell].clone())).collect();
        Ok(Plan {
            edits: Vec::new(),
            pages,
            mail: std::mem::take(&mut self.mail),
            drawn: self.drawn,
        })
    }

    fn insert(
        &mut self,
        tree: VarId,
        entry: &Entry,
        may_post: bool,
    ) -> Result<Option<Rotation>, Pause> {
        let (leaf, inbox) = self.find_inbox(tree, entry)?;
        let Some(inbox) = inbox.filter(|_| may_post) else {
            return self.insert_in_leaf(leaf, entry, may_post).map(|()| None);
        };
        let has_leaf = self.is_relied_on(leaf);
        // An errand could wait for a rerun's own locks.
        if rotates(entry)
            && !has_leaf
            && self.state.locks.attempt == 1
            && !self.notes.has_run_errand
        {
            return Ok(Some(Rotation { leaf, inbox, entry: entry.clone() }));
        }
        if !self.post(tree, &inbox, entry)? {
            self.insert_in_leaf(leaf, entry, may_post)?;
        } else if rotates(entry) && has_leaf {
            self.rotate(leaf, &inbox, entry)?;
        } else {
            self.bypass(leaf);
        }
        Ok(None)
    }

    /// Notes that an edit has gone to an inbox, so a rerun may not need its lock on the leaf.
    fn bypass(&mut self, leaf: Key) {
        if !self.is_relied_on(leaf) && self.state.locks.has_changed(leaf) {
            self.mail.bypassed.push(leaf);
        }
    }

    fn insert_in_leaf(&mut self, leaf: Key, entry: &Entry, may_open: bool) -> Result<(), Pause> {
        // A leaf cannot split within an inbox's span. But draining is too slow for every late insertion to do.
        // A bulk edit does not weigh the leaf, which holds all its entries until the pass ends.
        if !may_open
            || rotates(entry)
            || self.firm_page(leaf)?.weight_in(&Span::all()) > MAX_LEAF_BYTES
        {
            self.drain(leaf, |inbox| inbox.span.has(entry))?;
        }
        self.count_edit(leaf, entry, may_open)?;
        let page = self.page_mut(leaf);
        if let Err(at) = page.entries.binary_search(entry) {
            page.entries.insert(at, entry.clone());
            page.latest = at;
        }
        Ok(())
    }

    /// Counts the first edit that an attempt makes to a leaf itself, and notes if the leaf should open an inbox.
    fn count_edit(&mut self, leaf: Key, entry: &Entry, may_open: bool) -> Result<(), Pause> {
        let (value, attempt) = (self.rely_on(leaf)?, &self.state.attempt);
        if self.changed.contains(&leaf) || attempt.changes.touches(leaf) {
            return Ok(());
        }
        // A call that has read a range would conflict with its rivals anyway.
        let is_blind = !self.notes.ranges.iter().any(|it| it.trees.contains(&leaf.var));
        let has_lost = may_open
            && is_blind
            && !attempt.is_frugal
            && self.state.locks.has_lost_page(leaf, &value);
        self.firm_page(leaf)?;
        let page = self.page_mut(leaf);
        page.streak = if has_lost { (page.streak + 1).min(HOT_STREAK) } else { 0 };
        if page.streak == HOT_STREAK {
            self.drain(leaf, |it| !it.is_open || it.span.has(entry))?;
            self.mail.crowded.push((leaf.var, entry.clone()));
        }
        Ok(())
    }

    fn remove(&mut self, tree: VarId, entry: &Entry, may_post: bool) -> Result<(), Pause> {
        let (leaf, page) = self.find(tree, entry, 0)?;
        if may_post
            && page.entries.binary_search(entry).is_err()
            && self.withdraw(tree, &page.inboxes, entry)?
        {
            self.bypass(leaf);
            return Ok(());
        }
        drop(page);
        self.count_edit(leaf, entry, may_post)?;
        if self.firm_page(leaf)?.entries.binary_search(entry).is_err() {
            self.drain(leaf, |inbox| inbox.span.has(entry))?;
        }
        self.shrunk.insert(leaf);
        let page = self.page_mut(leaf);
        if let Ok(at) = page.entries.binary_search(entry) {
            page.entries.remove(at);
            page.latest -= usize::from(at < page.latest);
        }
        Ok(())
    }
}
